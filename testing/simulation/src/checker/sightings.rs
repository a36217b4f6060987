//! Which reads saw which rows.
//!
//! A row is made once, by the write whose stamp it bears. So a write whose row was seen did take
//! effect, and a row that is replaced is never seen again. Only the template's rows can come back,
//! and those of a write that was resent with no key, which may be applied more than once.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Event, Moment};
use crate::reference::{Operation, Row, TEMPLATE_STAMP};

#[derive(Default)]
pub(super) struct Sightings {
    readers: BTreeMap<(u64, Row), Vec<usize>>,
    /// By stamp, the earliest end of a read that saw it.
    first_seen: BTreeMap<u64, Moment>,
    /// If so, the rows of a deleted namespace can come back too.
    pub(super) may_undelete: bool,
}

impl Sightings {
    pub(super) fn of(events: &[Event]) -> Self {
        let may_undelete = events.iter().any(|event| event.operation == Operation::Undelete);
        let mut sightings = Self { may_undelete, ..Self::default() };
        let mut repeatable = BTreeSet::from([TEMPLATE_STAMP]);
        for Event { operation, ended, numbered, .. } in events {
            if let (Operation::Write(batch), None, Some(_)) = (operation, ended, numbered) {
                repeatable.insert(batch.stamp);
            }
        }
        for (index, event) in events.iter().enumerate() {
            let Some((ended, answer)) = &event.ended else { continue };
            for &(id, row) in
                answer.rows().iter().filter(|(_, row)| !repeatable.contains(&row.stamp))
            {
                sightings.readers.entry((id, row)).or_default().push(index);
                let first = sightings.first_seen.entry(row.stamp).or_insert(*ended);
                *first = (*first).min(*ended);
            }
        }
        sightings
    }

    pub(super) fn readers(&self, id: u64, row: Row) -> &[usize] {
        self.readers.get(&(id, row)).map_or(&[], Vec::as_slice)
    }

    /// By when the event at `index` has taken effect, if it is known to have.
    pub(super) fn deadline(&self, events: &[Event], index: usize) -> Option<Moment> {
        let event = &events[index];
        match (&event.ended, &event.operation) {
            (Some((ended, _)), _) => Some(*ended),
            // The walk decides when such an attempt becomes possible at all.
            (None, Operation::Write(batch)) => self.first_seen.get(&batch.stamp).copied(),
            (None, _) => None,
        }
    }
}
