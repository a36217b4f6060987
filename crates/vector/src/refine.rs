//! Further bits of each row's code, which shorten the shortlist before any full vector is read.
//!
//! A code of one bit a dimension leaves a shortlist of several times the answer, and of hundreds where
//! rows are almost equally far. So a row also has a *correction*: two bits a dimension that say where
//! it lies between its code's levels. Together they err a quarter as much.
//!
//! If the code leaves the error `e` and the correction stands for `d`, the estimate is lowered by
//! `2 (p - x) . d` for the query `p` and the row `x`. What is left is `2 (p - x) . (e - d)`, which like
//! the [first error](crate::codes) shrinks with the true distance. The correction's bias is `2 x . d`.
//!
//! Corrections only save reads. They are used from memory, or from the disk if that spares requests to
//! the bucket, and otherwise the shortlist stays as it is.

use freshet_format::{ReadError, Record, Round, Tier};

use crate::kernels::{Batch, CodeRows};
use crate::recycled::Recycled;
use crate::shortlist::Entry;
use crate::target::Target;

/// Corrections are not read from the disk for a longer shortlist, which bounds what one round reads. From
/// memory they are always used, or a deeper search could miss a row that a shallower one found.
const MAX_ENTRIES: usize = 4096;

/// Improves the estimates of those `entries` whose corrections can be had, and says if there were any.
/// Their errors are then allowed so many `deviations`. If it must wait for blocks, it changes none.
pub fn refine(
    targets: &[Target<'_>],
    entries: &mut [Entry],
    deviations: f32,
) -> Result<bool, ReadError> {
    if targets.iter().all(|it| it.index.corrections.is_none()) {
        return Ok(false);
    }
    let may_read = entries.len() <= MAX_ENTRIES;
    let (mut round, mut found) = (Round::default(), Vec::with_capacity(entries.len()));
    for (number, target) in targets.iter().enumerate() {
        // A row that may equal the query keeps the estimate by which it is sure to stay.
        let is_refined = |it: &Entry| it.segment == target.segment && it.estimate > it.slack;
        let mut own = entries.iter().enumerate().filter(|(_, entry)| is_refined(entry)).peekable();
        if own.peek().map_or(Ok(false), |(_, first)| is_at_hand(target, first.row, may_read))? {
            for (place, entry) in own {
                let correction = round.attempt(read(target, entry.row))?;
                found.extend(correction.map(|correction| (number, place, correction)));
            }
        }
    }
    round.finish()?;

    let mut changes = Recycled::<f32>::default();
    for run in found.chunk_by(|left, right| left.0 == right.0) {
        let Target { index, query, .. } = &targets[run[0].0];
        let shape = index.directory.correction_shape();
        let mut batch = Batch::new(shape);
        for (_, place, (first_row, bytes)) in run {
            batch.push(CodeRows { shape, first_row: *first_row, bytes }, &[entries[*place].row]);
        }
        changes.clear();
        changes.resize(run.len(), 0.0);
        batch.score(query.weights(), &mut changes);
        let (reach, error) = (index.directory.reach(deviations), index.directory.correction_error);
        for ((&(_, place, _), change), scale) in run.iter().zip(&*changes).zip(batch.scales()) {
            // Only damage makes these other than finite.
            if change.is_finite() && scale.is_finite() {
                entries[place].estimate += change;
                entries[place].uncertainty = reach * (error * scale.abs() + query.error);
            }
        }
    }
    Ok(!found.is_empty())
}

/// Whether the corrections of `target` are worth using, judging by that of `row`.
fn is_at_hand(
    Target { index, reader, .. }: &Target<'_>,
    row: u32,
    may_read: bool,
) -> Result<bool, ReadError> {
    let Some(array) = &index.corrections else { return Ok(false) };
    Ok(reader.find(index.object, array.block_of(row)?)?.is_some()
        || may_read
            && reader.tier(index.object, array.offset) == Tier::Disk
            && index.rows.tier(reader) == Tier::Bucket)
}

/// The piece that has the correction of `row`, and its first row.
fn read<'a>(target: &Target<'a>, row: u32) -> Result<(u32, Record<'a>), ReadError> {
    let piece = target.index.corrections.as_ref().expect("they are at hand").piece_of(row)?;
    Ok((piece.rows.start, target.reader.record(target.index.object, piece.place)?))
}
