//! Reading only the receipts of a log that its owner has not loaded.
//!
//! A namespace that is damaged or set aside can be deleted. The latest receipts are in its log, and
//! without them a resend would create it again, with rows that were deleted.

use std::collections::{BTreeSet, VecDeque};

use freshet_bucket::{Bucket, Listed};
use freshet_governor::{Governor, Pool};
use freshet_host::Host;
use freshet_model::{Error, Name};
use futures::future::try_join_all;

use super::{Record, Room, SEAL_BYTES, read_record_within};
use crate::head::Head;
use crate::list::list_all;
use crate::paths::{self, Part};
use crate::position::Position;
use crate::receipts::Receipt;

/// What is read at once, unless one entry is larger. The log may be far larger than the node's memory.
const MAX_BATCH_BYTES: u64 = 16 << 20;
const MAX_BATCH_ENTRIES: usize = 256;
/// Whole answers are kept up to one part in this many of what a key may have, since saving makes copies.
const ANSWERS_ONE_IN: usize = 4;

/// The receipts in the sealed epochs that `head` needs. An entry that is damaged, or that alone is too
/// large for the node, is passed over, since the deletion is the way out of both.
///
/// A far larger node may have issued them. So they lose their answers once those take much of this node's
/// memory for receipts, and the oldest go if even that is not enough.
pub async fn read_unloaded_receipts(
    (host, memory): (&Host, &Governor),
    bucket: &Bucket,
    name: &Name,
    head: &Head,
) -> Result<Vec<Receipt>, Error> {
    let bucket = &bucket.replaying();
    let read = async |position| {
        let room = Room::new(host, memory);
        let record = read_record_within(host, bucket, name, position, &room).await;
        match record {
            Ok(Some(Record::Entry(entry)))
                if entry.check_claim(name, &head.claims, &head.old_entries).is_ok() =>
            {
                Ok(entry.receipts)
            }
            Ok(_) | Err(Error::Damaged(_)) => Ok(Vec::new()),
            Err(_) if room.has_run_out() => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    };
    let limit_bytes = memory.largest_bytes(Pool::Receipts) as usize;
    let (mut kept, mut kept_bytes) = (VecDeque::new(), 0);
    for batch in list_in_batches(bucket, name, head).await? {
        for receipt in try_join_all(batch.into_iter().map(read)).await?.into_iter().flatten() {
            let fits = kept_bytes + receipt.memory_bytes() <= limit_bytes / ANSWERS_ONE_IN;
            let Some(receipt) = (if fits { Some(receipt) } else { receipt.without_answer() })
            else {
                continue;
            };
            kept_bytes += receipt.memory_bytes();
            kept.push_back(receipt);
            while kept_bytes > limit_bytes
                && let Some(oldest) = kept.pop_front()
            {
                kept_bytes -= oldest.memory_bytes();
            }
        }
    }
    Ok(kept.into())
}

/// The entries that count. Only a listing finds those behind one that is lost, and gives their sizes.
async fn list_in_batches(
    bucket: &Bucket,
    name: &Name,
    head: &Head,
) -> Result<Vec<Vec<Position>>, Error> {
    let listed = list_all(bucket, &paths::prefix(name)).await?;
    let (mut batches, mut batch_bytes, mut sealed) = (Vec::<Vec<_>>::new(), 0, BTreeSet::new());
    // Keys sort as the log does.
    for Listed { key, bytes, .. } in listed {
        let Some(Part::Log(position)) = Part::parse(name, &key) else { continue };
        if !(head.position..head.epoch.start()).contains(&position) {
            continue;
        }
        if bytes == SEAL_BYTES {
            sealed.insert(position.epoch);
        }
        if sealed.contains(&position.epoch) {
            continue;
        }
        batch_bytes += bytes;
        match batches.last_mut() {
            Some(batch) if batch.len() < MAX_BATCH_ENTRIES && batch_bytes <= MAX_BATCH_BYTES => {
                batch.push(position);
            }
            _ => {
                batches.push(vec![position]);
                batch_bytes = bytes;
            }
        }
    }
    Ok(batches)
}
