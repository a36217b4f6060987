//! What a ledger would do if it served one request at a time, as the API describes it.
//!
//! Some steps have several legal results, so the checker's state is the set of those still open.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Deserialize;

use crate::record::{Exchange, Micros};
use crate::request::{Batch, Condition, OLDEST_ROWS};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row {
    pub stamp: u64,
    pub tag: u64,
    pub patched: Option<u64>,
}

pub type Rows = BTreeMap<u64, Row>;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Contents {
    pub rows: Rows,
    pub markers: u64,
}

/// `None` while the namespace does not exist.
type Ledger = Option<Contents>;

/// What a write says it did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct Counts {
    rows_upserted: u64,
    rows_patched: u64,
    rows_deleted: u64,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// A change by filter may miss the `racing` rows, which others wrote meanwhile.
    Write {
        batch: Batch,
        counts: Option<Counts>,
        racing: BTreeSet<u64>,
    },
    Drop,
    Exists(bool),
    Listed(bool),
    All(Contents),
    Markers(u64),
    Tagged(u64, Rows),
    Sum(u64),
    Row(u64, Rows),
    Oldest(Rows),
}

#[derive(Clone, Debug)]
pub struct Step {
    pub action: Action,
    /// It may never have happened.
    pub in_doubt: bool,
    pub sent: Micros,
    /// If the client gave up on it, it cannot follow a write that was sent after this.
    pub expires: Micros,
    /// Set once the search has found a place for it, which locates a violation.
    pub placed: Arc<AtomicBool>,
}

impl Step {
    pub fn new(first: &Exchange, action: Action) -> Self {
        let (sent, expires) = (first.sent, Micros::MAX);
        Self { action, in_doubt: false, sent, expires, placed: Arc::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    possible: BTreeSet<Ledger>,
    /// The latest time at which a write that has been applied was sent.
    newest_write: Micros,
}

#[derive(Clone, Debug)]
pub struct Model;

impl porcupine_rs::Model for Model {
    type State = State;
    type Op = Step;
    /// The step's line in the record.
    type Metadata = usize;

    fn init() -> State {
        State { possible: BTreeSet::from([None]), newest_write: 0 }
    }

    fn step(before: &State, step: &Step) -> (bool, State) {
        let mut possible = if step.in_doubt { before.possible.clone() } else { BTreeSet::new() };
        if before.newest_write <= step.expires {
            possible.extend(before.possible.iter().flat_map(|ledger| step.action.results(ledger)));
        }
        let wrote = matches!(step.action, Action::Write { .. }) && !step.in_doubt;
        let newest_write = before.newest_write.max(if wrote { step.sent } else { 0 });
        step.placed.fetch_or(!possible.is_empty(), Ordering::Relaxed);
        (!possible.is_empty(), State { possible, newest_write })
    }
}

impl Action {
    fn results(&self, ledger: &Ledger) -> Vec<Ledger> {
        let legal = match (self, ledger) {
            (Self::Write { batch, counts, racing }, _) => {
                let outcomes = write(ledger.clone().unwrap_or_default(), batch, racing);
                let agrees = |did: &Counts| counts.is_none_or(|said| said.describes(*did, batch));
                let outcomes = outcomes.into_iter().filter(|(_, did)| agrees(did));
                return outcomes.map(|(contents, _)| Some(contents)).collect();
            }
            (Self::Exists(exists) | Self::Listed(exists), _) => *exists == ledger.is_some(),
            (_, None) => false,
            (Self::Drop, Some(_)) => return vec![None],
            (Self::All(seen), Some(contents)) => seen == contents,
            (Self::Markers(seen), Some(contents)) => *seen == contents.markers,
            (Self::Tagged(tag, seen), Some(Contents { rows, .. })) => {
                rows.iter().filter(|(_, row)| row.tag == *tag).eq(seen)
            }
            (Self::Sum(sum), Some(Contents { rows, .. })) => {
                *sum == rows.values().map(|row| row.stamp).sum::<u64>()
            }
            (Self::Row(id, seen), Some(Contents { rows, .. })) => rows.range(id..=id).eq(seen),
            (Self::Oldest(seen), Some(Contents { rows, .. })) => *seen == oldest(rows),
        };
        if legal { vec![ledger.clone()] } else { Vec::new() }
    }
}

fn oldest(rows: &Rows) -> Rows {
    let mut rows: Vec<_> = rows.clone().into_iter().collect();
    rows.sort_by_key(|(id, row)| (row.stamp, *id));
    rows.into_iter().take(OLDEST_ROWS).collect()
}

impl Counts {
    /// An unconditional delete by id may count a row that was not there.
    fn describes(self, did: Self, batch: &Batch) -> bool {
        let unread =
            if batch.delete_if_tagged().is_none() { batch.deletes.len() as u64 } else { 0 };
        (self.rows_upserted, self.rows_patched) == (did.rows_upserted, did.rows_patched)
            && (did.rows_deleted..=did.rows_deleted + unread).contains(&self.rows_deleted)
    }
}

/// One outcome for each choice of the racing rows that the filters miss.
fn write(contents: Contents, batch: &Batch, racing: &BTreeSet<u64>) -> Vec<(Contents, Counts)> {
    let mut choices = vec![Vec::new()];
    for (id, row) in contents.rows.iter().filter(|(id, _)| racing.contains(id)) {
        if [batch.delete_tagged, batch.patch_tagged].contains(&Some(row.tag)) {
            let with_it: Vec<_> = choices.iter().map(|ids| [ids, &[*id][..]].concat()).collect();
            choices.extend(with_it);
        }
    }
    choices.iter().map(|missed| apply(contents.clone(), batch, missed)).collect()
}

fn apply(
    Contents { mut rows, markers }: Contents,
    batch: &Batch,
    missed: &[u64],
) -> (Contents, Counts) {
    let mut counts = Counts { rows_upserted: 1, ..Counts::default() };
    let Batch { stamp, tag, .. } = *batch;
    let tagged = |rows: &Rows, old: Option<u64>| -> Vec<u64> {
        let matching = rows.iter().filter(|(id, row)| Some(row.tag) == old && !missed.contains(id));
        matching.map(|(id, _)| *id).collect()
    };
    let named = |rows: &Rows, ids: &[u64], only: Option<u64>| -> Vec<u64> {
        let passes = |row: &Row| only.is_none_or(|old| row.tag == old);
        ids.iter().copied().filter(|id| rows.get(id).is_some_and(passes)).collect()
    };
    let mut delete = |rows: &mut Rows, ids: Vec<u64>| {
        counts.rows_deleted += ids.len() as u64;
        rows.retain(|id, _| !ids.contains(id));
    };
    let mut patch = |rows: &mut Rows, ids: Vec<u64>| {
        counts.rows_patched += ids.len() as u64;
        for (_, row) in rows.iter_mut().filter(|(id, _)| ids.contains(id)) {
            (row.tag, row.patched) = (tag, Some(stamp));
        }
    };
    let ids = tagged(&rows, batch.delete_tagged);
    delete(&mut rows, ids);
    let ids = tagged(&rows, batch.patch_tagged);
    patch(&mut rows, ids);
    let deletes = named(&rows, &batch.deletes, batch.delete_if_tagged());
    let patches = named(&rows, &batch.patches, batch.patch_if_tagged());
    delete(&mut rows, deletes);
    patch(&mut rows, patches);
    for id in &batch.upserts {
        let applies = rows.get(id).zip(batch.upsert_if).is_none_or(|(row, test)| match test {
            Condition::Absent => false,
            Condition::Older => row.stamp < stamp,
            Condition::Tagged(old) => row.tag == old,
        });
        if applies {
            rows.insert(*id, Row { stamp, tag, patched: None });
            counts.rows_upserted += 1;
        }
    }
    (Contents { rows, markers: markers + 1 }, counts)
}
