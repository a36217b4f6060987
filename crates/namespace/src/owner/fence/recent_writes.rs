//! Notices a store that has this process's latest pulse, but lacks a namespace's latest writes.
//!
//! Objects are replicated one by one, so a copy of the bucket can be like that. A swap of the floor would
//! show it, but an entry with two keys waits for none. So it reads back the last thing that its owner stored.

use freshet_bucket::Bucket;
use freshet_model::{Error, Name};
use freshet_storage::lineage::floor::Floor;
use freshet_storage::log::is_filled;
use freshet_storage::position::Position;

use super::floor_keeper::FloorKeeper;

/// Whether the store has the `previous` entry, or else a floor that is no older than the last one saved.
pub(super) async fn are_there(
    bucket: &Bucket,
    name: &Name,
    floor: &FloorKeeper,
    previous: Option<Position>,
) -> Result<bool, Error> {
    // Such an entry cannot have been collected.
    let is_beyond_floor = |entry| floor.saved().is_none_or(|saved| saved.applied <= entry);
    if let Some(last) = previous.filter(|last| is_beyond_floor(*last)) {
        let is_there = is_filled(bucket, name, last).await?;
        if is_there || is_beyond_floor(last) {
            return Ok(is_there);
        }
    }
    let Some(saved) = floor.saved() else { return Ok(true) };
    let found = match Floor::read(bucket, name).await {
        Err(Error::Damaged(_)) => None,
        found => found?,
    };
    saved.still_holds(bucket, name, found).await
}
