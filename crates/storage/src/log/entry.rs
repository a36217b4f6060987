//! What a log slot holds: an entry or a seal.

use std::sync::Arc;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::envelope::{self, Stored};
use freshet_format::{Damaged, DecodeError, packed};
use freshet_host::{Host, Lane};
use freshet_model::{Changes, Error, Name, Schema};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::errors::{missing, unreachable, unreadable};
use crate::paths::Part;
use crate::position::{Position, Slot};
use crate::receipts::Receipt;

/// Every seal has this size and every entry is larger, so a listing tells them apart.
/// Most of it is padding, which leaves a seal room to gain fields.
pub const SEAL_BYTES: u64 = 128;

/// Decoding less than this takes less time than handing it to another thread.
const INLINE_DECODE_BYTES: usize = 32 << 10;

/// Entries read at once: ten seconds of a busy namespace's log in one round trip.
const CONCURRENT_READS: usize = 256;

/// The contents of one slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// Writes.
    Entry(Entry),
    /// Ends the epoch. All seals of one slot are the same bytes: it does not matter whose lands.
    Seal(Position),
}

/// The net effect of the batches that were committed together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Only one owner writes an epoch, and never two entries for one slot, so the position also
    /// makes the body unique.
    pub position: Position,
    /// The slots before this were committed when the entry was sent. That lets a replay tell a
    /// lost object from the end of the log.
    pub committed: Slot,
    /// When it was sent, in milliseconds since 1970.
    pub written_at: i64,
    /// The schema afterwards, if the entry changes it or creates the namespace.
    pub schema: Option<Arc<Schema>>,
    /// The rows that it writes and deletes.
    #[serde(with = "packed")]
    pub changes: Changes,
    /// What must be remembered of its batches to stop their duplicates.
    #[serde(with = "packed")]
    pub receipts: Vec<Receipt>,
}

impl Stored for Record {
    const MAGIC: [u8; 4] = *b"FRLG";
}

impl Record {
    /// Pads the record, so that its size tells a seal from an entry.
    pub fn encode(&self) -> Bytes {
        let least_bytes = SEAL_BYTES as usize + usize::from(matches!(self, Self::Entry(_)));
        envelope::encode_padded(self, |bytes| least_bytes.saturating_sub(bytes))
    }

    /// Checks the bytes, and that they were written for the slot at `expected`.
    pub fn decode(bytes: &[u8], expected: Position) -> Result<Self, DecodeError> {
        let record = envelope::decode(bytes)?;
        let (Self::Entry(Entry { position, .. }) | Self::Seal(position)) = &record;
        if *position == expected {
            Ok(record)
        } else {
            Err(Damaged::new("written for another slot").into())
        }
    }
}

/// What the slot holds, if anything.
pub async fn read_record(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    position: Position,
) -> Result<Option<Record>, Error> {
    let key = Part::Log(position).key(name);
    let Some(object) = bucket.get(&key).await.map_err(unreachable)? else { return Ok(None) };
    let inline = object.body.len() < INLINE_DECODE_BYTES;
    let decode = move || Record::decode(&object.body, position);
    let record = if inline { decode() } else { host.compute(Lane::Write, decode).await };
    record.map(Some).map_err(|error| unreadable(&key, error))
}

/// Reads entries that are known to be committed.
pub async fn read_entries(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    positions: Vec<Position>,
) -> Result<Vec<Entry>, Error> {
    let read = |position| async move {
        match read_record(host, bucket, name, position).await? {
            Some(Record::Entry(entry)) => Ok(entry),
            _ => Err(missing(&Part::Log(position).key(name))),
        }
    };
    stream::iter(positions).map(read).buffered(CONCURRENT_READS).try_collect().await
}
