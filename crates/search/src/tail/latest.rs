//! Finds the latest change to an id in the tail.
//!
//! It is a log-structured merge tree in memory: a few sorted runs, which snapshots share. A persistent B-tree
//! would copy a node for nearly every id of an entry, since those are scattered.

use std::sync::Arc;

use freshet_model::Id;

use super::Chunk;

/// A run is merged into the one before it unless that is more than this many times as long.
const GROWTH: usize = 2;

/// A change to an id.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Change {
    /// Counts entries from the first that this tail ever held, so that folding renumbers nothing.
    pub sequence: u64,
    /// `None` for a delete.
    pub row: Option<u32>,
}

/// The latest changes among some consecutive entries, in ascending order of id.
type Run = Arc<Vec<(Id, Change)>>;

/// Its runs, oldest first.
#[derive(Clone, Default)]
pub(super) struct LatestChanges(Vec<Run>);

impl LatestChanges {
    pub fn get(&self, id: &Id) -> Option<Change> {
        let find = |run: &Run| Some(run[run.binary_search_by(|it| it.0.cmp(id)).ok()?].1);
        self.0.iter().rev().find_map(find)
    }

    /// Adds the `chunk` of the newest entry.
    pub fn add(&mut self, chunk: &Chunk, sequence: u64) {
        let changes = chunk.ids().map(|(id, row)| (id.clone(), Change { sequence, row }));
        let mut run = Vec::from_iter(changes);
        run.sort_by(|left, right| left.0.cmp(&right.0));
        self.add_run(run);
    }

    fn add_run(&mut self, mut run: Vec<(Id, Change)>) {
        while let Some(older) = self.0.pop_if(|older| older.len() <= GROWTH * run.len()) {
            run = merge(&older, run);
        }
        self.0.extend((!run.is_empty()).then(|| Arc::new(run)));
    }

    /// Without the changes of the entries before `sequence`.
    pub fn since(&self, sequence: u64) -> Self {
        let (mut rest, is_kept) = (Self::default(), |it: &&(Id, Change)| it.1.sequence >= sequence);
        for run in &self.0 {
            // The runs after one that keeps anything are newer than all of it.
            if rest.0.is_empty() {
                rest.add_run(run.iter().filter(is_kept).cloned().collect());
            } else {
                rest.0.push(run.clone());
            }
        }
        rest
    }
}

fn merge(older: &[(Id, Change)], newer: Vec<(Id, Change)>) -> Vec<(Id, Change)> {
    let mut merged = Vec::with_capacity(older.len() + newer.len());
    let mut older = older.iter().peekable();
    for change in newer {
        while let Some(before) = older.next_if(|it| it.0 < change.0) {
            merged.push(before.clone());
        }
        older.next_if(|it| it.0 == change.0);
        merged.push(change);
    }
    merged.extend(older.cloned());
    merged
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::hash::BuildHasher;

    use freshet_model::Scalar;

    use super::*;

    #[test]
    fn it_agrees_with_a_map_through_entries_and_folds_of_any_size_and_keeps_few_runs() {
        let random = |seed: (u64, u64)| foldhash::quality::FixedState::default().hash_one(seed);
        let id = |number| Id(Scalar::Uint(number % 500));
        let (mut latest, mut model) = (LatestChanges::default(), BTreeMap::new());
        for sequence in 0..2_000 {
            let rows = random((sequence, 0)) % (1 << (sequence / 50 % 9));
            let ids = BTreeSet::from_iter((1..=rows).map(|row| id(random((sequence, row)))));
            let run =
                Vec::from_iter(ids.into_iter().map(|id| (id, Change { sequence, row: None })));
            model.extend(run.clone());
            latest.add_run(run);
            if sequence % 37 == 0 {
                let first = (sequence + 1).saturating_sub(random((0, sequence)) % 60);
                model.retain(|_, change| change.sequence >= first);
                latest = latest.since(first);
            }
            assert!((0..500).map(id).all(|id| latest.get(&id) == model.get(&id).copied()));
            assert!(latest.0.len() <= 10, "{}", latest.0.len());
        }
    }
}
