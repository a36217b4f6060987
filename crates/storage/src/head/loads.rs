//! What a head says of bulk loads that have begun and not ended.
//!
//! A load's rows live in its owner's memory, but its condition is here. So a write, a deletion or a purge refuses it
//! whichever owner saw that, and whether or not its client was running at the time.

use freshet_model::request::{LoadId, LoadRefusal, LoadTerms};
use serde::{Deserialize, Serialize};

/// Beyond this many, the oldest makes way.
const MAX_NOTES: usize = 16;
/// A load that nobody has begun again for so long is forgotten.
const NOTE_LIFETIME_MS: i64 = 24 * 3_600_000;

/// The state of a name that a load began after, and that it alone may replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// The commit stamp of the last change, or 0 if there was no namespace. Stamps never repeat.
    pub since: i64,
    /// See [`UnfinishedLoads::erasures`].
    pub erasures: u64,
}

impl Basis {
    /// Refuses a load that began after this state, if the name is no longer in it.
    pub fn check(self, present: Self) -> Result<(), LoadRefusal> {
        if self.erasures != present.erasures || self.since != 0 && present.since == 0 {
            return Err(LoadRefusal::Cancelled);
        }
        if self.since == present.since { Ok(()) } else { Err(LoadRefusal::Overtaken) }
    }
}

/// One request to begin a load.
#[derive(Clone, Copy)]
pub struct Beginning<'a> {
    /// What the load will be called.
    pub id: LoadId,
    /// What the client has asked for.
    pub terms: &'a LoadTerms,
    /// Stands for its idempotency key, if it has one.
    pub key: Option<u128>,
    /// The store's time of day.
    pub now: i64,
}

/// The latest beginning under one label, or under none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Note {
    id: u64,
    /// A checksum, since no purge would remove the text.
    label: Option<u32>,
    basis: Basis,
    began_at: i64,
    /// The key of the beginning that was told of its end, or 0 if that had none.
    refused: Option<u64>,
}

/// The loads that a client may yet begin again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UnfinishedLoads {
    erasures: u64,
    /// Oldest first.
    notes: Vec<Note>,
}

impl UnfinishedLoads {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Counts the name's deletions and purges on request.
    pub fn erasures(&self) -> u64 {
        self.erasures
    }

    /// Whether a deletion or a purge would end any.
    pub fn are_under_way(&self) -> bool {
        self.notes.iter().any(|note| note.basis.erasures == self.erasures)
    }

    /// Ends them all, since somebody wants the name's rows gone.
    pub fn cancel(&mut self) {
        self.erasures = self.erasures.wrapping_add(1);
    }

    /// Notes a load that begins after the change with the stamp `since`, unless it goes on from one that has been
    /// overtaken or cancelled. A client that names no `since` is told that once, and its next beginning is a new load.
    pub fn begin(&mut self, beginning: Beginning, since: i64) -> Result<Basis, LoadRefusal> {
        let Beginning { id, terms, key, now } = beginning;
        let present = Basis { since, erasures: self.erasures };
        let label = terms.label.as_ref().map(|label| crc32fast::hash(label.as_bytes()));
        let key = key.map(|key| key as u64);
        self.expire(now);
        let goes_on = |note: &&mut Note| {
            let is_unheard = note.refused.is_none() || note.refused == key;
            let is_meant = terms.since.map_or(label.is_some(), |it| it == note.basis.since);
            note.label == label && is_meant && is_unheard
        };
        if let Some(note) = self.notes.iter_mut().find(goes_on) {
            let refuse = |_: &_| note.refused = Some(key.unwrap_or_default());
            note.basis.check(present).inspect_err(refuse)?;
        }
        Basis { since: terms.since.unwrap_or(since), ..present }.check(present)?;
        self.notes.retain(|note| note.label != label);
        self.notes.drain(..self.notes.len().saturating_sub(MAX_NOTES - 1));
        self.notes.push(Note { id: id.0, label, basis: present, began_at: now, refused: None });
        Ok(present)
    }

    /// Forgets a load that is committed or given up.
    pub fn end(&mut self, id: LoadId) {
        self.notes.retain(|note| note.id != id.0);
    }

    /// Forgets those that are too old at this time of day.
    pub fn expire(&mut self, now: i64) {
        self.notes.retain(|note| now < note.began_at.saturating_add(NOTE_LIFETIME_MS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(
        loads: &mut UnfinishedLoads,
        (label, named): (Option<&str>, Option<i64>),
        key: u128,
        since: i64,
    ) -> Result<(), LoadRefusal> {
        let terms = LoadTerms { label: label.map(Into::into), replaces: true, since: named };
        let beginning = Beginning { id: LoadId(key as u64), terms: &terms, key: Some(key), now: 0 };
        loads.begin(beginning, since).map(drop)
    }

    #[test]
    fn a_later_run_is_told_of_a_write_once_however_often_it_resends() {
        let (mut loads, run) = (UnfinishedLoads::default(), (Some("files"), None));
        begin(&mut loads, run, 1, 10).unwrap();
        begin(&mut loads, (Some("other files"), None), 2, 11).unwrap();
        for _ in 0..2 {
            assert_eq!(begin(&mut loads, run, 3, 11), Err(LoadRefusal::Overtaken));
        }
        begin(&mut loads, run, 4, 11).unwrap();
    }

    #[test]
    fn an_erasure_refuses_only_those_who_go_on_from_before_it() {
        for label in [None, Some("files")] {
            let mut loads = UnfinishedLoads::default();
            begin(&mut loads, (label, None), 1, 0).unwrap();
            loads.cancel();
            assert_eq!(begin(&mut loads, (label, Some(0)), 2, 0), Err(LoadRefusal::Cancelled));
            begin(&mut loads, (label, None), 3, 0).unwrap();
            begin(&mut loads, (label, Some(0)), 4, 0).unwrap();
        }
    }

    #[test]
    fn a_load_that_has_ended_refuses_no_later_one() {
        let (mut loads, run) = (UnfinishedLoads::default(), (Some("files"), None));
        begin(&mut loads, run, 1, 10).unwrap();
        loads.end(LoadId(1));
        assert!(!loads.are_under_way());
        begin(&mut loads, run, 2, 11).unwrap();
    }
}
