//! Works on several segments at once, if the search is long and there are [cores to spare](Helpers).
//!
//! Other threads use only what is in memory. Each stage keeps its place when a block is missing, so whatever
//! they leave undone, the search's own thread takes up as if it had come that far itself.

use freshet_format::{ReadError, Reader, Round, Tier};
use freshet_governor::Helpers;

use super::scope::{Scope, SegmentScope};
use crate::Snapshot;

/// Helpers for work on `snapshot` that would take one thread roughly `nanos`. A cold search gets none,
/// since it waits for blocks and not for the processor.
#[inline]
pub(super) fn helpers(
    snapshot: &Snapshot,
    reader: &Reader,
    nanos: impl FnOnce() -> u64,
) -> Option<Helpers> {
    Helpers::ask(snapshot.live_segments().len(), || {
        let mut infos = snapshot.segments().map(|(segment, _)| segment.info());
        let is_warm = infos.all(|it| {
            reader.tier(it.contents, it.index_part().start) == Tier::Memory
                && reader.tier(it.contents, it.row_part().start) != Tier::Bucket
        });
        if is_warm { nanos() } else { 0 }
    })
}

/// Takes `step` in each segment, with that one's item of `states`, as far as the blocks in memory allow.
pub(super) fn advance<S: Send>(
    helpers: Helpers,
    Scope { snapshot, filter, selections, window }: &mut Scope,
    reader: &Reader,
    states: impl Iterator<Item = S>,
    step: impl Fn(S, &mut SegmentScope<'_>) -> Result<(), ReadError> + Sync,
) -> Result<(), ReadError> {
    let (schema, filter, new_reader) =
        (snapshot.schema(), filter.as_ref(), reader.for_other_threads());
    let pieces = snapshot.live_segments().iter().zip(selections).zip(states);
    let results = helpers.map(pieces, |((live, selection), state)| {
        let (reader, mut own) = (&new_reader(), window.fork());
        let mut scope = SegmentScope { schema, live, filter, selection, window: &mut own, reader };
        (step(state, &mut scope), own)
    });
    results.into_iter().try_for_each(|(result, own)| {
        window.absorb(own);
        Round::default().attempt(result).map(drop)
    })
}
