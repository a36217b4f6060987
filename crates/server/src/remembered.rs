//! Which node last answered for each recently used namespace. Only ever a hint.

use freshet_cluster::Incarnation;
use freshet_model::Name;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};

const MAX_NAMES: usize = 65_536;

pub(crate) struct RememberedOwners(Cache<Name, Incarnation>);

impl Default for RememberedOwners {
    /// Clients choose the names, so their hashes are seeded at random. With a single shard, what is
    /// evicted does not depend on the hashes, and a simulation still replays.
    fn default() -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(MAX_NAMES)
            .weight_capacity(MAX_NAMES as u64)
            .shards(1)
            .build()
            .expect("the options are complete");
        let (hasher, lifecycle) = (Default::default(), DefaultLifecycle::default());
        Self(Cache::with_options(options, UnitWeighter, hasher, lifecycle))
    }
}

impl RememberedOwners {
    pub(crate) fn get(&self, name: &Name) -> Option<Incarnation> {
        self.0.get(name)
    }

    pub(crate) fn set(&self, name: &Name, owner: Incarnation) {
        // Nearly every answer confirms what is known, which takes only the lock for reading.
        if self.get(name) != Some(owner) {
            self.0.insert(name.clone(), owner);
        }
    }

    pub(crate) fn forget(&self, name: &Name) {
        self.0.remove(name);
    }
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    #[test]
    fn names_in_use_outlive_a_flood_of_others() {
        let owner = Incarnation { admitted: RosterVersion(1), token: 7 };
        let name = |number: usize| Name::new(&number.to_string()).unwrap();
        let remembered = RememberedOwners::default();
        for number in 1..3 * MAX_NAMES {
            remembered.set(&name(number), owner);
            if number % 1000 == 0 {
                remembered.set(&name(0), owner);
            }
        }
        assert_eq!(remembered.get(&name(0)), Some(owner));
        assert!(remembered.0.len() <= MAX_NAMES);
    }
}
