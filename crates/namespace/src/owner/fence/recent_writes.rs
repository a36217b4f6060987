//! Notices a store that has this process's latest pulse, but lacks a namespace's latest writes.
//!
//! Objects are replicated one by one, so a copy of the bucket can be like that, and so can a bucket that is
//! partly put back. A swap of the floor would show it, but an entry with a mark waits for none. So its owner
//! reads back the last things that it stored.

use freshet_model::Error;
use freshet_storage::lineage::floor::Floor;
use freshet_storage::log::has_any_key;
use freshet_storage::position::Position;

use super::floor_keeper::FloorKeeper;
use crate::replica::Replica;
use crate::state::State;

/// Whether the store has the `previous` entry, and the floor if that has been saved since.
pub(super) async fn are_there(
    replica: &Replica,
    floor: &FloorKeeper,
    previous: Option<Position>,
) -> Result<bool, Error> {
    let saved = floor.saved().filter(|saved| previous.is_none_or(|it| it < saved.applied));
    let (has_entry, has_floor) =
        futures::try_join!(has_entry(replica, previous), has_floor(replica, saved))?;
    Ok(has_entry && has_floor)
}

/// The floor cannot speak for it, since a late swap may have brought only that to a copy.
async fn has_entry(replica: &Replica, entry: Option<Position>) -> Result<bool, Error> {
    // Any other may have been collected.
    let is_unindexed = |entry| {
        let start = |state: &State| state.tail.front().map_or(state.end, |it| it.position);
        replica.read(start).is_ok_and(|start| start <= entry)
    };
    let Some(entry) = entry.filter(|it| is_unindexed(*it)) else { return Ok(true) };
    Ok(has_any_key(&replica.context().bucket, replica.name(), entry).await? || !is_unindexed(entry))
}

async fn has_floor(replica: &Replica, saved: Option<Floor>) -> Result<bool, Error> {
    let (bucket, name) = (&replica.context().bucket, replica.name());
    let Some(saved) = saved else { return Ok(true) };
    let found = match Floor::read(bucket, name).await {
        Err(Error::Damaged(_)) => None,
        found => found?,
    };
    saved.still_holds(bucket, name, found).await
}
