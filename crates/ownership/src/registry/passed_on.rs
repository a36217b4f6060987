//! Which namespaces this node has passed to a [larger one](crate::controller::larger_node), and when it may do so again.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_cluster::{Incarnation, View};
use freshet_host::Instant;
use freshet_model::Name;
use parking_lot::Mutex;

/// For so long this node leaves the claim to the larger one.
pub(crate) const TIME_TO_CLAIM: Duration = Duration::from_secs(10);
/// A namespace that comes back unopened may have killed that node, so each pause is twice the last.
const MAX_PAUSE: Duration = Duration::from_secs(3600);
const MAX_REMEMBERED: usize = 4096;

/// The namespaces that this node has passed on, and that nobody is known to have opened since.
#[derive(Default)]
pub(crate) struct PassedOn(Mutex<BTreeMap<Name, Passing>>);

#[derive(Clone, Copy)]
struct Passing {
    to: Incarnation,
    at: Instant,
    /// Before the next.
    pause: Duration,
}

impl PassedOn {
    /// The node that is about to claim `name`.
    pub fn claimant(&self, name: &Name, view: &View, now: Instant) -> Option<Incarnation> {
        let Passing { to, at, .. } = *self.0.lock().get(name)?;
        (now < at + TIME_TO_CLAIM && view.member(to).is_some()).then_some(to)
    }

    pub fn may_pass(&self, name: &Name, now: Instant) -> bool {
        self.0.lock().get(name).is_none_or(|last| now >= last.at + last.pause)
    }

    pub fn forget(&self, name: &Name) {
        self.0.lock().remove(name);
    }

    /// False if there is no room to remember it.
    pub fn note(&self, name: &Name, to: Incarnation, now: Instant) -> bool {
        let mut passed = self.0.lock();
        passed.retain(|_, last| now < last.at + MAX_PAUSE * 2);
        let pause = passed.remove(name).map_or(TIME_TO_CLAIM, |last| MAX_PAUSE.min(last.pause * 2));
        let has_room = passed.len() < MAX_REMEMBERED;
        passed.extend(has_room.then(|| (name.clone(), Passing { to, at: now, pause })));
        has_room
    }
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    #[test]
    fn a_namespace_that_keeps_coming_back_is_passed_on_ever_more_seldom() {
        let (passed, name) = (PassedOn::default(), Name::new("tenant").unwrap());
        let node = Incarnation { admitted: RosterVersion(1), token: 1 };
        let times = (0..3 * 3600).map(|second| Instant::after_boot(Duration::from_secs(second)));
        let passes =
            times.filter(|now| passed.may_pass(&name, *now) && passed.note(&name, node, *now));
        assert_eq!(passes.count(), 11);
    }
}
