//! Decides what to do about one namespace. It does no I/O and reads no clock.
//!
//! No choice here can make an answer wrong: a release or a handover is safe at any time.

use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::Instant;

use crate::owned::Record;

/// A namespace unused for this long is not worth warming a successor for.
const COLD_AFTER: Duration = Duration::from_secs(120);

/// An idle namespace that no indexer has compacted in this time is released as it is.
const COMPACTION_LIMIT: Duration = Duration::from_secs(600);

/// A damaged namespace is opened afresh this often, in case its objects have been restored.
const DAMAGED_RELEASE: Duration = Duration::from_secs(10);

/// One namespace at one moment.
#[derive(Clone)]
pub(super) struct Facts<'a> {
    pub now: Instant,
    pub record: &'a Record,
    /// The incarnation that owns it.
    pub me: Incarnation,
    /// The node that placement prefers for it.
    pub preferred: Option<Incarnation>,
    /// The node is draining, or has too many namespaces.
    pub must_go: bool,
    pub is_damaged: bool,
    pub idle_from: Instant,
    /// Its publisher has been asked to compact it.
    pub is_retiring: bool,
    /// It is idle, nothing is left to index or merge, and no purge is due yet.
    pub is_compacted: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Action {
    Release,
    HandOver {
        successor: Incarnation,
        as_guest: bool,
    },
    /// An idle namespace is first compacted, so that it opens quickly and needs no sweep for now.
    SetRetiring(bool),
}

pub(super) fn choose(facts: Facts) -> Option<Action> {
    let Facts { now, record, me, preferred, must_go, idle_from, .. } = facts;
    if facts.is_damaged {
        return (must_go || record.owned_for(now) >= DAMAGED_RELEASE).then_some(Action::Release);
    }
    let is_warm = record.is_pinned || record.last_used.is_some_and(|used| now - used < COLD_AFTER);
    let stays = record.is_guest && is_warm && !must_go;
    let home = preferred.filter(|node| *node != me && !stays);
    if let Some(successor) = home.or(record.shed_to) {
        let hand_over = Action::HandOver { successor, as_guest: Some(successor) != preferred };
        return Some(if is_warm { hand_over } else { Action::Release });
    }
    let is_idle = now >= idle_from && !record.is_pinned;
    if must_go || is_idle && (facts.is_compacted || now >= idle_from + COMPACTION_LIMIT) {
        return Some(Action::Release);
    }
    (is_idle != facts.is_retiring).then_some(Action::SetRetiring(is_idle))
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    const ME: Incarnation = Incarnation { admitted: RosterVersion(1), token: 1 };
    const PEER: Incarnation = Incarnation { admitted: RosterVersion(2), token: 2 };

    fn at(second: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(second))
    }

    /// Opened and last used at second 0.
    fn record() -> Record {
        Record { first_seen: Some(at(0)), last_used: Some(at(0)), ..Record::default() }
    }

    /// It is where it belongs, and idle from second 900.
    fn facts(second: u64, record: &Record) -> Facts<'_> {
        Facts {
            now: at(second),
            record,
            me: ME,
            preferred: Some(ME),
            must_go: false,
            is_damaged: false,
            idle_from: at(900),
            is_retiring: false,
            is_compacted: false,
        }
    }

    fn hand_over(as_guest: bool) -> Option<Action> {
        Some(Action::HandOver { successor: PEER, as_guest })
    }

    #[test]
    fn a_misplaced_namespace_is_handed_over_if_warm_and_otherwise_released() {
        let record = record();
        let misplaced = |second| Facts { preferred: Some(PEER), ..facts(second, &record) };
        assert_eq!(choose(facts(1, &record)), None);
        assert_eq!(choose(misplaced(119)), hand_over(false));
        assert_eq!(choose(misplaced(120)), Some(Action::Release));
    }

    #[test]
    fn a_shed_namespace_becomes_a_guest_and_stays_one_while_it_is_used() {
        assert_eq!(choose(facts(1, &Record { shed_to: Some(PEER), ..record() })), hand_over(true));
        let guest = Record { is_guest: true, ..record() };
        let away = |second| Facts { preferred: Some(PEER), ..facts(second, &guest) };
        assert_eq!(choose(away(1)), None);
        assert_eq!(choose(Facts { must_go: true, ..away(1) }), hand_over(false));
        assert_eq!(choose(away(120)), Some(Action::Release));
    }

    #[test]
    fn an_idle_namespace_is_compacted_and_then_released_unless_it_is_used_again() {
        let record = record();
        let retiring = |second| Facts { is_retiring: true, ..facts(second, &record) };
        assert_eq!(choose(facts(900, &record)), Some(Action::SetRetiring(true)));
        assert_eq!(choose(retiring(901)), None);
        assert_eq!(choose(Facts { is_compacted: true, ..retiring(901) }), Some(Action::Release));
        assert_eq!(choose(retiring(1500)), Some(Action::Release));
        let used_again = Facts { idle_from: at(1800), ..retiring(902) };
        assert_eq!(choose(used_again), Some(Action::SetRetiring(false)));
    }

    #[test]
    fn a_damaged_namespace_is_never_handed_over_but_soon_released() {
        let record = record();
        let damaged =
            |second| Facts { is_damaged: true, preferred: Some(PEER), ..facts(second, &record) };
        assert_eq!(choose(damaged(9)), None);
        assert_eq!(choose(damaged(10)), Some(Action::Release));
    }
}
