//! The order of a sweep's visits. It does no I/O and reads no clock.
//!
//! Most visits find nothing to do: each marker is visited twice, and a reminder that lies far ahead is
//! visited early. On a crowded node they take long, and a purge must not wait behind them.
//! All that is kept here is a hint. Losing it changes the order, and leaves nothing out.

use std::collections::{BTreeMap, BTreeSet};

use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_storage::paths::Marker;

/// Most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// There is a tail to index or a purge to do.
    Due,
    /// There may be, since this node knows nothing of some marker.
    Unknown,
    CanWait,
    /// It has only reminders for later, which this node has left or seen to.
    Early,
}

/// What this node knows of the markers in the bucket. Every sweep drops those that have gone, which
/// bounds the table.
#[derive(Default)]
pub(crate) struct SweepOrder(BTreeMap<(Name, ObjectId), Known>);

#[derive(Clone, Copy)]
struct Known {
    /// When this node last left the marker, or set out to visit it.
    seen: Instant,
    /// The time of day then. If the clock has been set back since, `due` means nothing.
    seen_at: i64,
    /// When work falls due, as a time of day, if that is known.
    due: Option<i64>,
}

impl SweepOrder {
    /// This node has given up a namespace that keeps `marker`, and has work that is `due` then, if any.
    pub fn note_release(
        &mut self,
        name: &Name,
        marker: ObjectId,
        due: Option<i64>,
        (seen, seen_at): (Instant, i64),
    ) {
        self.0.insert((name.clone(), marker), Known { seen, seen_at, due });
    }

    /// A visit that has `succeeded` leaves what is still due to the owner's own marker.
    pub fn note_visit(
        &mut self,
        name: &Name,
        markers: &[Marker],
        succeeded: bool,
        (seen, seen_at): (Instant, i64),
    ) {
        for marker in markers {
            let known = self.0.get(&(name.clone(), marker.id));
            let due = known.and_then(|known| known.due).filter(|_| !succeeded);
            self.0.insert((name.clone(), marker.id), Known { seen, seen_at, due });
        }
    }

    pub fn knows(&self, name: &Name, marker: ObjectId) -> bool {
        self.0.contains_key(&(name.clone(), marker))
    }

    pub fn keep_only(&mut self, listed: &[(Name, Marker)]) {
        let present = BTreeSet::from_iter(listed.iter().map(|(name, marker)| (name, marker.id)));
        self.0.retain(|(name, marker), _| present.contains(&(name, *marker)));
    }

    fn known(&self, name: &Name, marker: &Marker, wall_time: i64) -> Option<&Known> {
        self.0.get(&(name.clone(), marker.id)).filter(|it| it.seen_at <= wall_time)
    }

    /// Whether work is due, or may be since a wrong clock has dated a reminder. Any reminder among the `markers`
    /// that is not due lies further ahead than a purge waits.
    pub fn is_hurried(&self, name: &Name, markers: &[Marker], wall_time: i64) -> bool {
        let may_be_misdated =
            |it: &Marker| it.due.is_some() && self.known(name, it, wall_time).is_none();
        self.rank(name, markers, wall_time).0 == Urgency::Due || markers.iter().any(may_be_misdated)
    }

    /// Namespaces are visited in the order of this. Among equals, the one that was seen last goes last, so
    /// sweeps that are cut short still come to all.
    pub fn rank(
        &self,
        name: &Name,
        markers: &[Marker],
        wall_time: i64,
    ) -> (Urgency, Option<Instant>) {
        let known = |marker: &Marker| self.known(name, marker, wall_time);
        let urgency = |marker: &Marker| match known(marker) {
            _ if marker.due.is_some_and(|due| due <= wall_time) => Urgency::Due,
            Some(Known { due: Some(due), .. }) if *due <= wall_time => Urgency::Due,
            Some(_) if marker.due.is_some() => Urgency::Early,
            Some(_) => Urgency::CanWait,
            None => Urgency::Unknown,
        };
        let last_seen = markers.iter().filter_map(known).map(|known| known.seen).max();
        (markers.iter().map(urgency).min().unwrap_or(Urgency::CanWait), last_seen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_far_reminder_is_hurried_unless_it_was_left_by_the_clock_that_still_runs() {
        let (name, id) = (Name::new("cases").expect("it is valid"), ObjectId(1));
        let (mut order, reminder) = (SweepOrder::default(), [Marker { id, due: Some(900) }]);
        assert!(order.is_hurried(&name, &reminder, 0));
        assert!(!order.is_hurried(&name, &[Marker { id, due: None }], 0));
        order.note_release(&name, id, Some(900), (Instant::default(), 700));
        assert!(!order.is_hurried(&name, &reminder, 701));
        assert!(order.is_hurried(&name, &reminder, 1), "the clock has been set back");
    }
}
