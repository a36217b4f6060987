//! One node's marks, as that node or a sponsor holds them.
//!
//! A table has a fixed number of *places*, which bounds it and every message about it. The node numbers
//! each change of a place, so a copy is kept up by sending it what has changed, in any order.

use std::collections::BTreeMap;

use freshet_model::Name;
use serde::{Deserialize, Serialize};

/// The namespaces of one node whose floors can lag at once. Writes to any more wait for theirs.
pub(super) const PLACES: usize = 1024;

/// An epoch, and the first of its slots that is not known to be filled.
pub type LogEnd = (u32, u64);

/// Says that a log is in the bucket up to some slot, without a gap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Whose log it is.
    pub namespace: Name,
    /// How far it goes.
    pub end: LogEnd,
}

/// What one place holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Note {
    place: u16,
    pub(super) serial: u64,
    pub(crate) mark: Mark,
    /// The floor has it, or no longer needs it. It is kept for followers until its place is wanted.
    pub(super) is_settled: bool,
    /// Its owner cannot be counted on to raise the floor.
    #[serde(skip)]
    pub(super) is_due: bool,
}

#[derive(Default)]
pub(super) struct Table {
    notes: BTreeMap<u16, Note>,
    /// The highest of them.
    serial: u64,
}

impl Table {
    pub(super) fn serial(&self) -> u64 {
        self.serial
    }

    /// Takes in what is new among `notes`.
    pub(super) fn merge(&mut self, notes: impl IntoIterator<Item = Note>) {
        for note in notes.into_iter().filter(|it| usize::from(it.place) < PLACES) {
            if self.notes.get(&note.place).is_none_or(|held| held.serial < note.serial) {
                self.serial = self.serial.max(note.serial);
                self.notes.insert(note.place, note);
            }
        }
    }

    pub(super) fn changed_since(&self, serial: u64) -> Vec<Note> {
        if serial >= self.serial {
            return Vec::new();
        }
        self.notes.values().filter(|it| it.serial > serial).cloned().collect()
    }

    pub(super) fn unsettled(&self) -> impl Iterator<Item = &Note> {
        self.notes.values().filter(|it| !it.is_settled)
    }

    /// The furthest mark of `namespace`, among the notes that `count`.
    pub(super) fn end_of(&self, namespace: &Name, counts: fn(&Note) -> bool) -> Option<LogEnd> {
        let notes = self.notes.values().filter(|it| counts(it) && it.mark.namespace == *namespace);
        notes.map(|it| it.mark.end).max()
    }

    pub(super) fn make_due(&mut self) {
        self.notes.values_mut().for_each(|it| it.is_due = true);
    }

    /// Settles `note` in this copy alone, unless its place has changed.
    pub(super) fn on_raised(&mut self, note: &Note) {
        if let Some(held) = self.notes.get_mut(&note.place).filter(|it| it.serial == note.serial) {
            held.is_settled = true;
        }
    }
}

/// The changes that only the node itself makes, to its own table.
#[derive(Default)]
pub(super) struct Places(BTreeMap<Name, u16>);

impl Places {
    /// Gives the serial of the note that has `mark`, or a further one. `None` if no place is free.
    pub(super) fn put(&mut self, table: &mut Table, mark: Mark) -> Option<u64> {
        let place = match self.note_of(table, &mark.namespace) {
            Some(held) if held.mark.end >= mark.end => return Some(held.serial),
            Some(held) => held.place,
            None => self.assign(table, &mark.namespace)?,
        };
        let serial = table.serial + 1;
        table.merge([Note { place, serial, mark, is_settled: false, is_due: false }]);
        Some(serial)
    }

    /// The floor of `namespace` has reached `end`.
    pub(super) fn settle(&self, table: &mut Table, namespace: &Name, end: LogEnd) {
        let serial = table.serial + 1;
        let held = self.note_of(table, namespace);
        if let Some(note) = held.filter(|it| !it.is_settled && it.mark.end <= end) {
            (note.is_settled, note.serial) = (true, serial);
            table.serial = serial;
        }
    }

    pub(super) fn note_of<'a>(&self, table: &'a mut Table, name: &Name) -> Option<&'a mut Note> {
        table.notes.get_mut(self.0.get(name)?)
    }

    /// A new place, or else the one that has been settled for longest.
    fn assign(&mut self, table: &Table, namespace: &Name) -> Option<u16> {
        let place = if table.notes.len() < PLACES {
            table.notes.len() as u16
        } else {
            let oldest =
                table.notes.values().filter(|it| it.is_settled).min_by_key(|it| it.serial)?;
            self.0.remove(&oldest.mark.namespace);
            oldest.place
        };
        self.0.insert(namespace.clone(), place);
        Some(place)
    }
}
