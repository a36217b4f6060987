//! Which tombstones a merge keeps.
//!
//! A tombstone holds the id of a deleted row, which must leave the bucket as the row does. It is needed
//! just while an older segment holds a row with that id. Merges only take rows away from those
//! segments, so one that is needless in any snapshot is needless for good.

use freshet_format::{ReadError, Reader, Round};

use super::{LiveSegment, Segment};
use crate::Hidden;

/// The tombstones of `segment` whose ids none of the `older` segments holds, by their ordinals.
pub(crate) fn needless_tombstones(
    segment: &Segment,
    older: &[LiveSegment],
    reader: &Reader,
) -> Result<Hidden, ReadError> {
    // A row that a tombstone names is hidden.
    let older = older.iter().filter(|live| live.hidden.count() > 0).map(|live| &live.segment);
    let dictionary = segment.tombstones();
    let (mut round, mut needless, mut ordinals) = (Round::default(), Hidden::default(), 0..);
    for (index, block) in segment.through(reader).get_all(&dictionary.pages)?.iter().enumerate() {
        let keys = dictionary.page(index, block)?.keys;
        let ids = (0..keys.len()).map(|place| keys.get(place)).collect::<Result<Vec<_>, _>>()?;
        let mut is_held = vec![false; ids.len()];
        for holder in older.clone() {
            let found = |place, _| is_held[place] = true;
            round.attempt(holder.ids().find_ids(&ids, holder.through(reader), found))?;
        }
        let unheld = is_held.into_iter().zip(&mut ordinals).filter(|(is_held, _)| !is_held);
        unheld.for_each(|(_, ordinal)| needless.hide(ordinal));
    }
    round.finish().map(|()| needless)
}
