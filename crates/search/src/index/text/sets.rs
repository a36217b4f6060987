//! Sets of rows from posting lists.
//!
//! Lists are intersected from the shortest up, so a common word is decoded only where the rarer ones
//! have left candidates.

use std::borrow::Borrow;

use freshet_format::Damaged;
use freshet_governor::spend;

use super::cursor::Cursor;
use super::list::List;
use crate::bitmap;

/// A rare term's group may span a whole segment. Beyond this many words of rows, it is decoded sooner
/// than they are searched for a candidate.
const MOST_TESTED_WORDS: usize = 1024;

/// Those of the `candidates` that are in any of the `lists`.
pub(super) fn holding_any(
    lists: impl Iterator<Item = Result<impl Borrow<List>, Damaged>>,
    candidates: &[u64],
) -> Result<Vec<u64>, Damaged> {
    spend(candidates.len() as u64);
    let mut holding = vec![0; candidates.len()];
    for list in lists {
        let list = list?;
        let list = list.borrow();
        let mut cursor = Cursor::new(list);
        for index in 0..list.groups().len() {
            let rows = list.rows_of(index);
            let words = rows.start as usize / 64..bitmap::words_for(rows.end);
            spend(words.len().min(MOST_TESTED_WORDS) as u64 / 2);
            if words.len() > MOST_TESTED_WORDS || candidates[words].iter().any(|it| *it != 0) {
                bitmap::set_each(&mut holding, cursor.rows(index)?);
            }
        }
    }
    bitmap::intersect(&mut holding, candidates);
    Ok(holding)
}

/// Those of the `candidates` that hold all of the `terms`.
pub(super) fn holding_all(
    mut terms: Vec<&[List]>,
    candidates: Vec<u64>,
) -> Result<Vec<u64>, Damaged> {
    terms.sort_by_key(|lists| lists.iter().map(|list| u64::from(list.count)).sum::<u64>());
    // A phrase may repeat a word.
    terms.dedup_by(|next, kept| std::ptr::eq(*next, *kept));
    terms
        .into_iter()
        .try_fold(candidates, |candidates, lists| holding_any(lists.iter().map(Ok), &candidates))
}

pub(super) fn has_any(list: &List, candidates: &[u64]) -> Result<bool, Damaged> {
    let mut has_any = false;
    Cursor::new(list).for_each_group(|rows| {
        has_any = has_any || rows.iter().any(|row| bitmap::contains(candidates, *row));
    })?;
    Ok(has_any)
}
