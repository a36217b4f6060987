//! What has been written to one namespace, and so what a query may see of each row.
//!
//! A row never has two writes in flight, and is never written again after a write of unknown
//! outcome. Its changes therefore have one order, and no answer needs a search for an explanation.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::clock::Micros;

/// Half of all overwrites and deletes go to this many newest ids, to meet rows not yet indexed.
const RECENT_IDS: u32 = 20_000;
/// After meeting this many rows that cannot be written, a batch inserts instead.
const PICK_ATTEMPTS: usize = 8;

/// The shares of written rows that overwrite and that delete. The rest insert.
#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub overwrites: f64,
    pub deletes: f64,
}

/// What a row is: a version, or absent.
pub type State = Option<u32>;

/// One row of a batch. A version is used once, even if its write is refused.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Change {
    pub id: u32,
    pub version: u32,
    pub deletes: bool,
}

/// A write that has been entered in the ledger, and must be settled there.
pub struct Batch {
    number: u32,
    pub changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    /// In flight, or lost: it may take effect at any time, or never.
    Unknown,
    Refused,
    Acknowledged(Micros),
}

/// From before a query was sent until after its answer came.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub sent: Micros,
    pub answered: Micros,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    change: Change,
    batch: u32,
    /// The same row's previous entry.
    previous: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Ledger {
    loaded_rows: u32,
    /// The newest entry of each id that has one. Loaded rows cost nothing until they are changed.
    newest: BTreeMap<u32, u32>,
    entries: Vec<Entry>,
    /// When each batch was begun, and what became of it.
    batches: Vec<(Micros, Fate)>,
}

impl Ledger {
    pub fn new(loaded_rows: u32) -> Self {
        Self { loaded_rows, newest: BTreeMap::new(), entries: Vec::new(), batches: Vec::new() }
    }

    /// One more than the highest id ever used.
    pub fn id_limit(&self) -> u32 {
        self.loaded_rows.max(self.newest.last_key_value().map_or(0, |(id, _)| id + 1))
    }

    /// Those of `ids` that are as they were loaded, and those that have been written since.
    pub fn loaded_and_written(&self, ids: Range<u32>) -> (Vec<u32>, Vec<u32>) {
        let written = Vec::from_iter(self.newest.range(ids.clone()).map(|(&id, _)| id));
        let loaded = ids.filter(|id| *id < self.loaded_rows && written.binary_search(id).is_err());
        (loaded.collect(), written)
    }

    /// Chooses a batch of `rows` random changes. Call it before sending anything.
    pub fn begin(&mut self, rows: usize, mix: Mix, now: Micros, rng: &mut SmallRng) -> Batch {
        let mut batch = self.open(now);
        for _ in 0..rows {
            let kind: f64 = rng.random();
            let existing = (kind < mix.overwrites + mix.deletes).then(|| self.pick(rng)).flatten();
            let id = existing.unwrap_or(self.id_limit());
            self.add(&mut batch, id, existing.is_some() && kind < mix.deletes);
        }
        batch
    }

    /// Enters a batch of given ids, each with whether it is deleted. Busy rows are left out.
    pub fn begin_with(&mut self, rows: &[(u32, bool)], now: Micros) -> Batch {
        let mut batch = self.open(now);
        for &(id, deletes) in rows {
            if self.is_settled(id) {
                self.add(&mut batch, id, deletes);
            }
        }
        batch
    }

    pub fn settle(&mut self, batch: &Batch, fate: Fate) {
        self.batches[batch.number as usize].1 = fate;
    }

    /// Moves every time into the past, for a process whose clock starts afresh.
    pub fn forget_times(&mut self) {
        for (begun, fate) in &mut self.batches {
            *begun = 0;
            if let Fate::Acknowledged(time) = fate {
                *time = 0;
            }
        }
    }

    /// Every state that a query in `window` may see the row in, newest first.
    pub fn states(&self, id: u32, window: Window) -> impl Iterator<Item = State> {
        let changed = self.history(id).filter_map(move |entry| {
            let (begun, fate) = self.batches[entry.batch as usize];
            let state = (!entry.change.deletes).then_some(entry.change.version);
            let hides_older = matches!(fate, Fate::Acknowledged(time) if time < window.sent);
            (begun <= window.answered && fate != Fate::Refused).then_some((state, hides_older))
        });
        let loaded = ((id < self.loaded_rows).then_some(0), true);
        changed.chain([loaded]).scan(false, |hidden, (state, hides_older)| {
            (!std::mem::replace(hidden, hides_older)).then_some(state)
        })
    }

    /// The row's state, if no write to it overlapped `window`.
    pub fn certain_state(&self, id: u32, window: Window) -> Option<State> {
        let mut states = self.states(id, window);
        states.next().filter(|_| states.next().is_none())
    }

    /// What became of the write of this version, if there was one.
    pub fn fate_of(&self, id: u32, version: u32) -> Option<Fate> {
        if version == 0 && id < self.loaded_rows {
            return Some(Fate::Acknowledged(0));
        }
        let entry = self.history(id).find(|entry| entry.change.version == version)?;
        Some(self.batches[entry.batch as usize].1)
    }

    fn history(&self, id: u32) -> impl Iterator<Item = &Entry> {
        let entry = |index: Option<u32>| index.map(|index| &self.entries[index as usize]);
        let newest = self.newest.get(&id).copied();
        std::iter::successors(entry(newest), move |newer| entry(newer.previous))
    }

    fn is_settled(&self, id: u32) -> bool {
        let newest = self.history(id).next();
        newest.is_none_or(|entry| self.batches[entry.batch as usize].1 != Fate::Unknown)
    }

    fn pick(&self, rng: &mut SmallRng) -> Option<u32> {
        let limit = self.id_limit().max(1);
        let oldest = if rng.random() { 0 } else { limit.saturating_sub(RECENT_IDS) };
        (0..PICK_ATTEMPTS).map(|_| rng.random_range(oldest..limit)).find(|id| self.is_settled(*id))
    }

    fn open(&mut self, now: Micros) -> Batch {
        self.batches.push((now, Fate::Unknown));
        Batch { number: self.batches.len() as u32 - 1, changes: Vec::new() }
    }

    fn add(&mut self, batch: &mut Batch, id: u32, deletes: bool) {
        let version = self.history(id).next().map_or(1, |entry| entry.change.version + 1);
        let change = Change { id, version, deletes };
        let previous = self.newest.insert(id, self.entries.len() as u32);
        self.entries.push(Entry { change, batch: batch.number, previous });
        batch.changes.push(change);
    }
}
