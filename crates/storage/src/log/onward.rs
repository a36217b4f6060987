//! Reading the log as a bystander: onward from a position, across seals, and sealing nothing.
//!
//! An empty slot may be the end of the log, or one that was collected. Only a head can tell which.

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_host::{Host, planted};
use freshet_model::{Error, Name};
use futures::TryFutureExt;
use futures::future::try_join_all;

use super::{Entry, Record, SEAL_BYTES, read_record};
use crate::errors::{unavailable, unreachable, unreadable};
use crate::paths::Part;
use crate::position::Position;

/// Slots read at once. Each window that is full is followed by a larger one.
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 256;
const WINDOW_GROWTH: usize = 8;
/// A reader that is further behind should start from a newer head.
const MAX_ROUNDS: usize = 16;

/// How much of a slot a peek reads. An entry that is smaller needs no second round trip.
const PEEK_BYTES: u64 = 8 << 10;

/// A stretch of the log.
pub struct Onward<T> {
    /// In order.
    pub entries: Vec<T>,
    /// The slot after them.
    pub end: Position,
    /// If that was empty, the first later slot that was seen to be filled.
    pub beyond: Option<Position>,
}

/// An entry that is known to be in the bucket.
pub struct Peeked {
    /// Its slot.
    pub position: Position,
    /// Its stored form, if that is small.
    pub body: Option<Bytes>,
}

/// What a slot holds.
enum Found<T> {
    Entry(T),
    Seal,
    Nothing,
}

/// Reads from `from` to the first empty slot, or to `until`, which is the start of an epoch.
/// It takes one round trip if there are about the `expected` number of entries.
pub async fn read_onward(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    from: Position,
    until: Position,
    expected: usize,
) -> Result<Onward<Entry>, Error> {
    let bucket = &bucket.replaying();
    let read = |position| async move {
        Ok(match read_record(host, bucket, name, position).await? {
            Some(Record::Entry(entry)) => Found::Entry(entry),
            Some(Record::Seal(_)) => Found::Seal,
            None => Found::Nothing,
        })
    };
    walk(from, Some(until), expected, read).await
}

/// Likewise finds the entries up to the first empty slot, but downloads only the start of each.
pub async fn peek_onward(
    bucket: &Bucket,
    name: &Name,
    from: Position,
    expected: usize,
) -> Result<Onward<Peeked>, Error> {
    let peek = |position| async move {
        let key = Part::Log(position).key(name);
        let Some(start) = bucket.get_range(&key, 0..PEEK_BYTES).await.map_err(unreachable)? else {
            return Ok(Found::Nothing);
        };
        let bytes = start.len() as u64;
        if bytes <= SEAL_BYTES {
            // Every entry is larger. The checksum tells a seal from an entry that was cut short.
            Record::decode_stored(&start, name, position)
                .map_err(|error| unreadable(&key, error))?;
            return Ok(Found::Seal);
        }
        Ok(Found::Entry(Peeked { position, body: (bytes < PEEK_BYTES).then_some(start) }))
    };
    walk(from, None, expected, peek).await
}

/// How far the log is shown to have been filled by the last of the records that follow on from `first`.
pub async fn confirmed_from(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    first: Position,
) -> Result<Option<Position>, Error> {
    let log = peek_onward(bucket, name, first, 0).await?;
    let last = log.entries.last().map_or(first, |entry| entry.position);
    Ok(read_record(host, bucket, name, last).await?.map(|record| record.confirms()))
}

async fn walk<T, Read: Future<Output = Result<Found<T>, Error>>>(
    from: Position,
    until: Option<Position>,
    expected: usize,
    read: impl Fn(Position) -> Read,
) -> Result<Onward<T>, Error> {
    let mut log = Onward { entries: Vec::new(), end: from, beyond: None };
    let mut window = MAX_WINDOW.min(MIN_WINDOW + expected + expected / 2);
    for _ in 0..MAX_ROUNDS {
        // The next epoch's first slot is read too, so that meeting a seal costs no round trip.
        let slots = (0..window as u64).map(|index| log.end.advance(index));
        let slots = slots.chain([log.end.epoch.next().start()]).filter(|slot| Some(*slot) != until);
        let reads = slots.map(|slot| read(slot).map_ok(move |found| (slot, found)));
        let mut window_read = try_join_all(reads).await?.into_iter();
        while let Some((slot, found)) = window_read.next() {
            match found {
                // It lies beyond a seal, or this epoch goes on beyond the window.
                _ if slot != log.end => {}
                Found::Entry(entry) => {
                    log.entries.push(entry);
                    log.end = slot.next();
                }
                Found::Seal if planted("seal-is-the-end") && until.is_none() => return Ok(log),
                Found::Seal => log.end = slot.epoch.next().start(),
                Found::Nothing => {
                    let filled = window_read.find(|(_, found)| !matches!(found, Found::Nothing));
                    return Ok(Onward { beyond: filled.map(|(slot, _)| slot), ..log });
                }
            }
        }
        if Some(log.end) == until {
            return Ok(log);
        }
        window = MAX_WINDOW.min(window * WINDOW_GROWTH);
    }
    Err(unavailable("the log is too long to read to its end"))
}
