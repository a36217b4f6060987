//! Telling from the bucket alone whether a namespace exists.
//!
//! Normally its head says so. But the first write to a [new](Head::is_new) name is acknowledged as soon as
//! it is in the log, two round trips before the head and the floor can have followed. Its owner may die in
//! between. So while a head is new, the log decides. The floor says when that is worth asking.

use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_model::{Error, Name};

use crate::head::Head;
use crate::lineage::current_head::read_current_head;
use crate::log::holds_entry;
use crate::position::Epoch;

/// Whether the namespace existed when `head` was read, or has come to since.
pub async fn exists(host: &Host, bucket: &Bucket, name: &Name, head: &Head) -> Result<bool, Error> {
    if !head.is_new() || !head.has_open_log() {
        return Ok(head.contents.is_some());
    }
    let ends = head.recorded_ends();
    let first_slots = (head.position.epoch.0..=head.epoch.0).map(|epoch| Epoch(epoch).start());
    for slot in first_slots.filter(|slot| !ends.is_end(*slot)) {
        if holds_entry(host, bucket, name, slot).await? {
            return Ok(true);
        }
    }
    // The entry may have been indexed and collected since the head was read.
    Ok(read_current_head(bucket, name).await?.is_some_and(|saved| saved.head.contents.is_some()))
}
