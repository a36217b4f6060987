//! BM25's statistics for exactly the live rows, without counting them afresh for every query.
//!
//! A term's live count is its list's, less the postings that are hidden. For a common word that takes
//! longer than the search. So each segment's index remembers the counts under one set of hidden rows,
//! its *base*, and a query corrects them for the few rows in which its own set differs. The result
//! is the same whatever is remembered, for snapshots older than the base too.

use std::sync::{Arc, Mutex, PoisonError};

use foldhash::HashMap;
use freshet_format::Damaged;

use super::cursor::Cursor;
use super::lengths::{Lengths, Totals};
use super::list::List;
use crate::Hidden;

/// Each differing row may cost a group's decoding in each list. Beyond this many, the base moves.
const MAX_DIFFERENCES: usize = 512;
/// A list of fewer groups is counted in a few microseconds, and is not worth remembering.
const MIN_REMEMBERED_GROUPS: usize = 8;
/// Bounds an index's memory to some tens of kilobytes. Later terms are counted every time.
const MAX_REMEMBERED_TERMS: usize = 4096;

/// What one index remembers between queries.
#[derive(Default)]
pub(crate) struct Remembered(Mutex<Option<Arc<Base>>>);

struct Base {
    hidden: Hidden,
    /// Those of the hidden rows.
    totals: Totals,
    /// How many hidden rows each list has, by where its positions start.
    counts: Mutex<HashMap<u64, u32>>,
}

/// The totals of the rows that are `hidden`, and if there are any, how many of them each list has.
pub(super) fn count_hidden(
    remembered: Option<&Remembered>,
    hidden: &Hidden,
    lengths: &Lengths,
    lists: &[List],
) -> Result<(Totals, Vec<u32>), Damaged> {
    if hidden.count() == 0 {
        return Ok(Default::default());
    }
    let totals_of = |rows: &[u32]| Totals::of(rows.iter().map(|row| lengths.get(*row)));
    let Some(remembered) = remembered.filter(|_| hidden.count() as usize > MAX_DIFFERENCES) else {
        let rows = Vec::from_iter(hidden.rows());
        let counts = lists.iter().map(|list| count_listed(list, &rows));
        return Ok((totals_of(&rows), counts.collect::<Result<_, _>>()?));
    };
    let (base, added, removed) = remembered.base_near(hidden, lengths);
    let count = |list: &List| {
        let with_added = base.count(list)? + count_listed(list, &added)?;
        Ok(with_added.saturating_sub(count_listed(list, &removed)?))
    };
    let counts = lists.iter().map(count).collect::<Result<_, Damaged>>()?;
    Ok((base.totals.plus(totals_of(&added)).minus(totals_of(&removed)), counts))
}

impl Remembered {
    /// A base, the rows that `hidden` has beyond it, and those that it lacks.
    fn base_near(&self, hidden: &Hidden, lengths: &Lengths) -> (Arc<Base>, Vec<u32>, Vec<u32>) {
        let current = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let is_near = |base: &&Arc<Base>| {
            base.hidden.count().abs_diff(hidden.count()) as usize <= MAX_DIFFERENCES
        };
        if let Some(base) = current.as_ref().filter(is_near) {
            return (base.clone(), hidden.beyond(&base.hidden), base.hidden.beyond(hidden));
        }
        let totals = Totals::of(hidden.rows().map(|row| lengths.get(row)));
        let base = Arc::new(Base { hidden: hidden.clone(), totals, counts: Mutex::default() });
        // Rows are only ever added, so a query on an old snapshot must not displace a newer base.
        if current.is_none_or(|current| current.hidden.count() < hidden.count()) {
            *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(base.clone());
        }
        (base, Vec::new(), Vec::new())
    }
}

impl Base {
    fn count(&self, list: &List) -> Result<u32, Damaged> {
        let counts = || self.counts.lock().unwrap_or_else(PoisonError::into_inner);
        // A list that unites several has no positions, by which it could be known again.
        let is_long = list.groups().len() >= MIN_REMEMBERED_GROUPS && !list.positions.is_empty();
        if is_long && let Some(count) = counts().get(&list.positions.start) {
            return Ok(*count);
        }
        let mut count = 0;
        Cursor::new(list).for_each_group(|rows| {
            count += rows.iter().filter(|row| self.hidden.contains(**row)).count() as u32;
        })?;
        if is_long && counts().len() < MAX_REMEMBERED_TERMS {
            counts().insert(list.positions.start, count);
        }
        Ok(count)
    }
}

/// How many of the ascending `rows` the list has.
fn count_listed(list: &List, rows: &[u32]) -> Result<u32, Damaged> {
    if list.count == 0 || rows.is_empty() {
        return Ok(0);
    }
    let mut cursor = Cursor::new(list);
    rows.iter().map(|row| Ok(u32::from(cursor.seek(*row)?.is_some()))).sum()
}
