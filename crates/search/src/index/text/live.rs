//! BM25's statistics for exactly the live rows, without counting them afresh for every query.
//!
//! A term's live count is its list's, less the postings that are hidden. For a common word that takes
//! longer than the search. So each segment's index keeps a *history* of the rows that it has lately seen
//! hidden, and remembers how far along that each term was counted. A query looks only for the rows since.
//! The result is the same whatever is remembered, for snapshots older than the history too.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use foldhash::HashMap;
use freshet_format::Damaged;

use super::cursor::Cursor;
use super::lengths::{Lengths, Totals};
use super::list::List;
use crate::Hidden;

/// A term that no query has had while so many rows were hidden is counted afresh.
const MAX_RECENT_ROWS: usize = 8192;
/// Looking a row up in a list costs about as much as testing this many of its postings.
const POSTINGS_PER_LOOKUP: usize = 16;
/// A list of fewer groups is counted in a few microseconds, and is not worth remembering.
const MIN_REMEMBERED_GROUPS: usize = 8;
/// Bounds an index's memory to about a hundred kilobytes. With more, all are forgotten.
const MAX_REMEMBERED_TERMS: usize = 3500;

/// What one index remembers between queries. Nothing under its lock can be interrupted.
#[derive(Default)]
pub(crate) struct Remembered(Mutex<History>);

#[derive(Default)]
struct History {
    /// The most that any query has had hidden, and their totals.
    hidden: Hidden,
    totals: Totals,
    /// The last of those to be hidden, in order.
    recent: VecDeque<u32>,
    /// Names that set. It grows by one for each row that joins `recent`.
    version: u64,
    /// By where a list's positions start: how many hidden rows it had, and at which version.
    counts: HashMap<u64, (u32, u64)>,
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
    let rows = LazyCell::new(|| Vec::from_iter(hidden.rows()));
    let count_afresh = |list: &List| match is_worth_looking_up(hidden.count() as usize, list) {
        true => count_listed(list, rows.iter().copied()),
        false => count_postings(list, |row| hidden.contains(row)),
    };
    let caught_up = remembered.and_then(|it| Some((it, it.history().catch_up(hidden, lengths)?)));
    let Some((remembered, (version, totals, ahead))) = caught_up else {
        let counts = lists.iter().map(count_afresh).collect::<Result<_, _>>()?;
        return Ok((totals_of(&rows, lengths), counts));
    };
    let count = |list: &List| {
        // A list that unites several has no positions, by which it could be known again.
        if list.groups().len() < MIN_REMEMBERED_GROUPS || list.positions.is_empty() {
            return count_afresh(list);
        }
        let (known, in_ahead) = (
            remembered.history().recall(list, version),
            count_listed(list, ahead.iter().copied())?,
        );
        let count = match known {
            Some((count, mut since)) => {
                since.sort_unstable();
                count.saturating_add(count_listed(list, since.into_iter())?)
            }
            None => count_afresh(list)?.saturating_add(in_ahead),
        };
        remembered.history().remember(list, count, version);
        Ok(count.saturating_sub(in_ahead))
    };
    let counts = lists.iter().map(count).collect::<Result<_, _>>()?;
    Ok((totals.minus(totals_of(&ahead, lengths)), counts))
}

impl Remembered {
    fn history(&self) -> MutexGuard<'_, History> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl History {
    /// Takes in the rows of `hidden`. Gives the version and the totals that it then has, and the ascending rows by
    /// which it is ahead, as it is of an old snapshot. `None` if it is of no use to this query.
    fn catch_up(&mut self, hidden: &Hidden, lengths: &Lengths) -> Option<(u64, Totals, Vec<u32>)> {
        if self.hidden.is_shared_with(hidden) {
            return Some((self.version, self.totals, Vec::new()));
        }
        if self.hidden.count().saturating_sub(hidden.count()) as usize > MAX_RECENT_ROWS {
            return None;
        }
        let (added, ahead) = (hidden.beyond(&self.hidden), self.hidden.beyond(hidden));
        if hidden.count() < self.hidden.count() {
            return added.is_empty().then_some((self.version, self.totals, ahead));
        }
        self.totals =
            self.totals.plus(totals_of(&added, lengths)).minus(totals_of(&ahead, lengths));
        self.hidden = hidden.clone();
        self.version += (added.len() + ahead.len()) as u64;
        if ahead.is_empty() && added.len() <= MAX_RECENT_ROWS {
            self.recent.drain(..(self.recent.len() + added.len()).saturating_sub(MAX_RECENT_ROWS));
            self.recent.extend(added);
        } else {
            // No count from before can be brought up to date.
            self.recent.clear();
        }
        Some((self.version, self.totals, Vec::new()))
    }

    /// An earlier count of `list`, and the rows that were hidden from then up to `version`, unless those are many.
    fn recall(&self, list: &List, version: u64) -> Option<(u32, Vec<u32>)> {
        let (count, counted_at) = *self.counts.get(&list.positions.start)?;
        let place = |version| self.recent.len().checked_sub((self.version - version) as usize);
        let since = place(counted_at)?..place(version)?;
        let suits = counted_at <= version && is_worth_looking_up(since.len(), list);
        suits.then(|| (count, self.recent.range(since).copied().collect()))
    }

    fn remember(&mut self, list: &List, count: u32, version: u64) {
        if self.counts.len() > MAX_REMEMBERED_TERMS {
            self.counts.clear();
        }
        let known = self.counts.entry(list.positions.start).or_insert((count, version));
        if known.1 < version {
            *known = (count, version);
        }
    }
}

fn totals_of(rows: &[u32], lengths: &Lengths) -> Totals {
    Totals::of(rows.iter().map(|row| lengths.get(*row)))
}

pub(super) fn is_worth_looking_up(rows: usize, list: &List) -> bool {
    rows * POSTINGS_PER_LOOKUP <= list.count as usize
}

/// How many of the list's postings are of a row that `is_meant`.
pub(super) fn count_postings(list: &List, is_meant: impl Fn(u32) -> bool) -> Result<u32, Damaged> {
    let mut count = 0;
    Cursor::new(list).for_each_group(|rows| {
        count += rows.iter().filter(|row| is_meant(**row)).count() as u32;
    })?;
    Ok(count)
}

/// How many of the ascending `rows` the list has.
pub(super) fn count_listed(list: &List, rows: impl Iterator<Item = u32>) -> Result<u32, Damaged> {
    let mut rows = rows.peekable();
    if list.count == 0 || rows.peek().is_none() {
        return Ok(0);
    }
    let mut cursor = Cursor::new(list);
    rows.map(|row| Ok(u32::from(cursor.seek(row)?.is_some()))).sum()
}

#[cfg(test)]
mod tests {
    use super::super::list::Posting;
    use super::*;

    const ROWS: u32 = 200_000;

    fn list_of_every(step: u32) -> List {
        let posting = |row| Posting { row, frequency: 1, length: 1, position_bytes: 0 };
        let postings = Vec::from_iter((0..ROWS).step_by(step as usize).map(posting));
        let mut list = List::of(&postings, ROWS).unwrap();
        list.positions = u64::from(step)..u64::from(step) + 1;
        list
    }

    #[test]
    fn counts_are_exact_in_any_order_of_snapshots_and_of_terms() {
        let mut state = 1_u64;
        let mut draw = |below: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % below
        };
        let lengths = Lengths::new(&Vec::from_iter((0..ROWS).map(|row| row % 7)));
        let (steps, remembered) = ([1, 2, 3, 50, 5000], Remembered::default());
        let (lists, mut snapshots) = (steps.map(list_of_every), vec![Hidden::default()]);
        for _ in 0..400 {
            // Mostly the newest goes on. An older one that does has rows which later ones lack.
            let back = if draw(4) == 0 { draw(snapshots.len().min(6)) } else { 0 };
            let mut hidden = snapshots[snapshots.len() - 1 - back].clone();
            let more = if draw(100) == 0 { 2 * MAX_RECENT_ROWS } else { [0, 1, 9, 300][draw(4)] };
            (0..more).for_each(|_| hidden.hide(draw(ROWS as usize) as u32));
            let (term, rows) = (draw(steps.len()), Vec::from_iter(hidden.rows()));
            let (totals, counts) =
                count_hidden(Some(&remembered), &hidden, &lengths, &lists[term..=term]).unwrap();
            let expected = rows.iter().filter(|row| *row % steps[term] == 0).count() as u32;
            assert_eq!((totals, counts.iter().sum()), (totals_of(&rows, &lengths), expected));
            snapshots.push(hidden);
        }
    }
}
