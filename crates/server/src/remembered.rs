//! Which node last answered for each recently used namespace. Only ever a hint.

use foldhash::HashMap;
use freshet_cluster::Incarnation;
use freshet_model::Name;
use parking_lot::RwLock;

/// A name is forgotten once between this many and twice as many others have been used since.
const GENERATION_NAMES: usize = 32_768;

/// The young generation, then the old.
#[derive(Default)]
pub(crate) struct RememberedOwners(RwLock<[HashMap<Name, Incarnation>; 2]>);

impl RememberedOwners {
    pub(crate) fn get(&self, name: &Name) -> Option<Incarnation> {
        self.0.read().iter().find_map(|generation| generation.get(name).copied())
    }

    pub(crate) fn set(&self, name: &Name, owner: Incarnation) {
        if self.0.read()[0].get(name) == Some(&owner) {
            return;
        }
        let [young, old] = &mut *self.0.write();
        if young.len() >= GENERATION_NAMES {
            *old = std::mem::take(young);
        }
        young.insert(name.clone(), owner);
    }

    pub(crate) fn forget(&self, name: &Name) {
        for generation in &mut *self.0.write() {
            generation.remove(name);
        }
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
        for number in 1..3 * GENERATION_NAMES {
            remembered.set(&name(number), owner);
            if number % 1000 == 0 {
                remembered.set(&name(0), owner);
            }
        }
        assert_eq!((remembered.get(&name(0)), remembered.get(&name(1))), (Some(owner), None));
    }
}
