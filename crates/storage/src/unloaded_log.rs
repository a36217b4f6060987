//! Reading only the receipts of a log that its owner has not loaded.
//!
//! A namespace that is damaged or set aside can be deleted. The latest receipts are in its log, and
//! without them a resend would create it again, with rows that were deleted. Whatever cannot be had
//! is reported, so that a [gap](Receipt::gap) can take its place.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_bucket::Bucket;
use freshet_governor::{Governor, Pool};
use freshet_host::Host;
use freshet_model::{Error, Name};
use futures::future::try_join_all;

use crate::head::Head;
use crate::lineage::floor::Floor;
use crate::list::list_where;
use crate::log::{ListedSlot, Room, SEAL_BYTES, Slots};
use crate::paths;
use crate::position::{Epoch, Position};
use crate::receipts::{Gap, Receipt};

/// What is read at once, unless one entry is larger. The log may be far larger than the node's memory.
const MAX_BATCH_BYTES: u64 = 16 << 20;
const MAX_BATCH_ENTRIES: usize = 256;
/// Whole answers are kept up to one part in this many of what a key may have, since saving makes copies.
const ANSWERS_ONE_IN: usize = 4;

/// The first seal of each epoch.
type Seals = BTreeMap<Epoch, Position>;

/// What could be had of a log's receipts.
pub struct UnloadedReceipts {
    /// Among them is a gap if there was no room to keep them all.
    pub receipts: Vec<Receipt>,
    /// Why an entry was not read, if one was not. The age of its receipts is unknown.
    pub unread_entry: Option<Gap>,
}

/// The receipts in the sealed epochs that `head` needs. An entry that is damaged, or that alone is too
/// large for the node, is passed over, since the deletion is the way out of both. For one whose key is
/// refused, its outline stands in.
///
/// A far larger node may have issued them. So they lose their answers once those take much of this node's
/// memory for receipts, and the oldest go if even that is not enough.
pub async fn read_unloaded_receipts(
    (host, memory): (&Host, &Governor),
    bucket: &Bucket,
    name: &Name,
    head: &Head,
) -> Result<UnloadedReceipts, Error> {
    let bucket = &bucket.replaying();
    let has_run_out = AtomicBool::new(false);
    let read = async |position| {
        let room = Room::new(host, memory);
        let lineage = Some((&head.claims, &head.old_entries));
        let slots = Slots { host, bucket, name, room: &room, lineage };
        let receipts = match slots.read_committed(position).await {
            Err(Error::KeyRefused(_)) => slots.read_outline(position).await,
            entry => entry.map(|it| it.receipts),
        };
        match receipts {
            Ok(receipts) => Ok(Some((position, receipts))),
            Err(Error::Damaged(_) | Error::KeyRefused(_)) => Ok(None),
            Err(_) if room.has_run_out() => {
                has_run_out.store(true, Relaxed);
                Ok(None)
            }
            Err(error) => Err(error),
        }
    };
    let limit_bytes = memory.largest_bytes(Pool::Receipts) as usize;
    let (mut kept, mut kept_bytes) = (VecDeque::new(), 0);
    let (mut read_slots, mut last_dropped) = (BTreeSet::new(), None);
    let (batches, seals) = list_in_batches(bucket, name, head).await?;
    for batch in batches {
        let entries = try_join_all(batch.into_iter().map(read)).await?;
        read_slots.extend(entries.iter().flatten().map(|(position, _)| *position));
        for receipt in entries.into_iter().flatten().flat_map(|(_, receipts)| receipts) {
            let fits = kept_bytes + receipt.memory_bytes() <= limit_bytes / ANSWERS_ONE_IN;
            let receipt = if fits { receipt } else { receipt.without_answer() };
            kept_bytes += receipt.memory_bytes();
            kept.push_back(receipt);
            while kept_bytes > limit_bytes
                && let Some(oldest) = kept.pop_front()
            {
                kept_bytes -= oldest.memory_bytes();
                last_dropped = last_dropped.max(Some(oldest.issued));
            }
        }
    }
    kept.extend(last_dropped.map(|issued| Receipt::gap(Gap::NoRoom, issued)));
    let floor = match Floor::read(bucket, name).await {
        Err(Error::Damaged(_)) => None,
        floor => floor?,
    };
    let gap = if has_run_out.into_inner() { Gap::NoRoom } else { Gap::Lost };
    let unread_entry = (!is_whole(head, floor, &read_slots, &seals)).then_some(gap);
    Ok(UnloadedReceipts { receipts: kept.into(), unread_entry })
}

/// Whether the entries that were `read` lead up to the seal of every epoch.
fn is_whole(head: &Head, floor: Option<Floor>, read: &BTreeSet<Position>, seals: &Seals) -> bool {
    let is_below_floor = |slot: Position| {
        floor.is_some_and(|floor| floor.applied.epoch == slot.epoch && slot < floor.applied)
    };
    (head.position.epoch.0..head.epoch.0).map(Epoch).all(|epoch| {
        let mut end = head.position.max(epoch.start());
        while read.contains(&end) {
            end = end.next();
        }
        // A seal may have taken the place of an entry.
        seals.get(&epoch) == Some(&end) && !head.has_filled(end) && !is_below_floor(end)
    })
}

/// The entries that count, and the seals that end them. Only a listing finds the entries behind one
/// that is lost, and gives their sizes.
async fn list_in_batches(
    bucket: &Bucket,
    name: &Name,
    head: &Head,
) -> Result<(Vec<Vec<Position>>, Seals), Error> {
    let is_unindexed = |it: &freshet_bucket::Listed| {
        paths::Side::parse(name, &it.key).is_some_and(|(_, slot)| slot >= head.position)
    };
    let listed = list_where(bucket, &paths::prefix(name), is_unindexed).await?;
    let (mut batches, mut batch_bytes, mut seals) = (Vec::<Vec<_>>::new(), 0, Seals::new());
    let ends = head.recorded_ends();
    for slot in ListedSlot::all(name, head, listed) {
        let (position, Some(bytes)) = (slot.position, slot.likely_bytes()) else { continue };
        if !(head.position..head.epoch.start()).contains(&position) {
            continue;
        }
        if bytes == SEAL_BYTES || ends.is_end(position) {
            seals.entry(position.epoch).or_insert(position);
        }
        if seals.contains_key(&position.epoch) {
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
    Ok((batches, seals))
}
