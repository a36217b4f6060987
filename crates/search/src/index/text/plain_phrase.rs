//! Finds a phrase that has one reading, whose tokens each have one list and stand for one word.
//!
//! It is by far the commonest test of positions, so it has a way of its own, which gives up on a row at
//! the first word that does not fit.

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::spend;
use freshet_model::text::Position;

use super::lexicon::Lexicon;
use super::list::List;
use super::positions::{ListPositions, POSITION_NANOS};
use crate::bitmap;

/// The rows that have each of the `tokens` at its distance from the first.
pub(super) fn holding_phrase(
    lexicon: Lexicon<'_>,
    mut tokens: Vec<(&List, Position)>,
) -> Result<Vec<u64>, ReadError> {
    tokens.sort_by_key(|(list, _)| list.count);
    let (mut round, mut stored) = (Round::default(), Vec::new());
    for (list, _) in &tokens {
        stored.extend(round.attempt(lexicon.positions(list))?);
    }
    round.finish()?;
    let words =
        tokens.iter().zip(&stored).map(|(it, stored)| (ListPositions::new(it.0, stored), it.1));
    let (mut words, mut matched) =
        (Vec::from_iter(words), vec![0; bitmap::words_for(lexicon.rows)]);
    let ((rarest, offset), others) = words.split_first_mut().expect("a phrase has a token");
    let (mut rows, mut starts) = (Vec::new(), Vec::new());
    for group in 0..rarest.cursor.list().groups().len() {
        rarest.cursor.rows(group)?.clone_into(&mut rows);
        for (posting, &row) in rows.iter().enumerate() {
            // A word's list costs less to look into than its positions do, so the next is asked first.
            if let Some((next, _)) = others.first_mut()
                && next.cursor.seek(row)?.is_none()
            {
                continue;
            }
            starts.clear();
            rarest.visit((group, posting), |at| starts.extend(at.checked_sub(*offset)))?;
            spend((starts.len() * (others.len() + 1)) as u64 * POSITION_NANOS);
            if narrow_starts(&mut starts, others, row)? {
                bitmap::set(&mut matched, row);
            }
        }
    }
    Ok(matched)
}

/// Keeps those of a phrase's ascending `starts` at which `row` has each of `words` at its offset.
/// Says whether any is left.
#[inline]
fn narrow_starts(
    starts: &mut Vec<Position>,
    words: &mut [(ListPositions<'_>, Position)],
    row: u32,
) -> Result<bool, Damaged> {
    for (word, offset) in words {
        let Some(place) = word.cursor.seek(row)? else { return Ok(false) };
        let (mut next, mut kept) = (0, 0);
        word.visit(place, |at| {
            while let Some(&start) = starts.get(next)
                && start.saturating_add(*offset) <= at
            {
                starts[kept] = start;
                kept += usize::from(start.saturating_add(*offset) == at);
                next += 1;
            }
        })?;
        starts.truncate(kept);
        if kept == 0 {
            break;
        }
    }
    Ok(!starts.is_empty())
}
