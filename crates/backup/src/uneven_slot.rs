//! What a backup makes of a log slot whose two keys differ.
//!
//! An entry with one key may have been acknowledged and have lost the other, so it cannot be left out. But it may
//! also be under way, and would never count if its one key were lost. So the backup waits for that to be settled.

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_host::{Backoff, Host, Lane};
use freshet_model::{Error, Name};
use freshet_storage::errors::{read_twice_if_damaged, unreachable, unreadable};
use freshet_storage::head::Head;
use freshet_storage::log::{Record, SEAL_BYTES};
use freshet_storage::paths::Side;
use freshet_storage::position::Position;

/// Longer than a takeover. After that the cluster is probably down, and the entry is taken.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(10);
const PAUSES: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));

/// The size of what counts in the slot: an entry, or else a seal. A damaged key with no entry beside it held none
/// that was acknowledged, unless `head` or its floor says so.
pub(crate) async fn settled_size(
    host: &Host,
    bucket: &Bucket,
    (name, head): (&Name, &Head),
    position: Position,
) -> Result<Option<u64>, Error> {
    let ends = [head.recorded_ends().of(position.epoch), Some(head.stored_end())];
    let is_known = !head.mirrors(position.epoch)
        || ends.into_iter().flatten().any(|end| end.epoch == position.epoch && position < end);
    let size = |side: Side| sound_size(host, bucket, name, position, side);
    let (gives_up_at, mut pauses) = (host.now() + MAX_SETTLING_TIME, PAUSES);
    loop {
        let (first, mirror, spare) =
            futures::try_join!(size(Side::Primary), size(Side::Mirror), size(Side::Spare))?;
        if is_known {
            return Ok(first.max(mirror).max(spare));
        }
        let copies = [first, mirror, spare].into_iter().filter(|it| *it > Some(SEAL_BYTES));
        if copies.count() != 1 || host.now() >= gives_up_at {
            return Ok(first.max(mirror));
        }
        host.sleep(pauses.next_pause()).await;
    }
}

/// `None` if that key is empty or damaged.
async fn sound_size(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    position: Position,
    side: Side,
) -> Result<Option<u64>, Error> {
    let read = || async move {
        let (key, name) = (side.key(name, position), name.clone());
        let Some(object) = bucket.get(&key).await.map_err(unreachable)? else { return Ok(None) };
        let bytes = object.body.len() as u64;
        let check = move || Record::decode_stored(&object.body, &name, position).map(drop);
        host.compute(Lane::Write, check).await.map_err(|error| unreadable(&key, error))?;
        Ok(Some(bytes))
    };
    match read_twice_if_damaged(read).await {
        Err(Error::Damaged(_)) => Ok(None),
        size => size,
    }
}
