//! Reading the log as a bystander: onward from a position, across seals, and sealing nothing.
//!
//! An empty slot may be the end of the log, or one that was collected. Only a head can tell which.
//! Nor is a seal final, since an entry may yet land under the slot's other key. So what was read across one
//! must [agree with](RecordedEnds::agree_with) a head that is read afterwards.

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_host::{Host, Lane};
use freshet_model::{Error, Name};
use futures::TryFutureExt;
use futures::future::{Either, ok, try_join_all};

use super::{Entry, LOOKAHEAD_SLOTS, Record, SEAL_BYTES, read_record};
use crate::errors::{unavailable, unreachable, unreadable};
use crate::head::mirroring::RecordedEnds;
use crate::paths::Side;
use crate::position::{Epoch, Position};

/// Slots read at once. Each window that is full is followed by a larger one.
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 256;
const WINDOW_GROWTH: usize = 8;
/// A reader that is further behind should start from a newer head.
const MAX_ROUNDS: usize = 16;

/// A peek that has found more entries stops there, short of the end of the log.
pub const MAX_PEEKED_ENTRIES: usize = 256;
/// How much of a slot a peek reads. An entry that is smaller needs no second round trip.
const PEEK_BYTES: u64 = 8 << 10;

/// A stretch of the log.
pub struct Onward<T> {
    /// In order.
    pub entries: Vec<T>,
    /// The slot after them.
    pub end: Position,
    /// If that was empty, the later slots that were seen to be filled.
    beyond: Vec<(Position, Found<T>)>,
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

impl Onward<Peeked> {
    /// Whether the log may go on at its end.
    pub fn is_cut_short(&self) -> bool {
        self.entries.len() > MAX_PEEKED_ENTRIES
    }

    /// The last entry beyond the end whose evidence takes a download.
    pub fn last_large_beyond(&self) -> Option<Position> {
        let is_large = |found: &_| matches!(found, Found::Entry(Peeked { body: None, .. }));
        self.beyond.iter().rfind(|(_, found)| is_large(found)).map(|(slot, _)| *slot)
    }

    /// How far the other records beyond the end show the log to have been filled. Entries overtake each
    /// other, so the gap alone is no loss.
    pub async fn take_evidence(
        &mut self,
        host: &Host,
        name: &Name,
    ) -> Result<Option<Position>, Error> {
        if self.beyond.is_empty() {
            return Ok(None);
        }
        let (beyond, name) = (std::mem::take(&mut self.beyond), name.clone());
        let confirms = move |(slot, found): (Position, _)| match found {
            Found::Entry(Peeked { body: Some(body), .. }) => {
                Record::decode_stored(&body, &name, slot)
                    .map(|record| record.confirms())
                    .map_err(|_| unavailable("an entry beyond the end of the log cannot be read"))
            }
            Found::Seal => Ok(slot),
            _ => Ok(slot.epoch.start()),
        };
        let furthest = move || {
            beyond.into_iter().map(confirms).try_fold(None, |most, it| Ok(most.max(Some(it?))))
        };
        host.compute(Lane::Write, furthest).await
    }
}

/// Reads from `from` to the first empty slot, or to `until`, which is the start of an epoch.
/// It takes one round trip if there are about the `expected` number of entries.
pub async fn read_onward(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    (from, ends): (Position, &RecordedEnds),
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
    walk((from, ends), (Some(until), usize::MAX), (expected, None), read).await
}

/// Likewise finds the entries up to the first empty slot, but downloads only the start of each.
/// With a `lookahead` it also reads far beyond that one, and as far into the next epoch, unless that is later than the
/// one given. Such a look is only for evidence of several losses, so it passes over the mirrors.
pub async fn peek_onward(
    bucket: &Bucket,
    name: &Name,
    (from, ends): (Position, &RecordedEnds),
    expected: usize,
    lookahead: Option<Epoch>,
) -> Result<Onward<Peeked>, Error> {
    let peek_key = |position, side: Side| async move {
        let key = side.key(name, position);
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
    let peek = |position| async move {
        let [first, mirror] = Side::BOTH.map(|side| peek_key(position, side));
        if lookahead.is_none() {
            return either(futures::join!(first, mirror));
        }
        match first.await {
            damage @ Err(Error::Damaged(_)) => either((damage, mirror.await)),
            found => found,
        }
    };
    walk((from, ends), (None, MAX_PEEKED_ENTRIES), (expected, lookahead), peek).await
}

/// What a slot holds, given what its two keys do.
fn either<T>(keys: (Result<Found<T>, Error>, Result<Found<T>, Error>)) -> Result<Found<T>, Error> {
    let weight = |found: &Result<Found<T>, Error>| match found {
        Ok(Found::Nothing) => 0,
        Err(Error::Damaged(_)) => 1,
        Ok(Found::Seal) => 2,
        Err(_) => 3,
        Ok(Found::Entry(_)) => 4,
    };
    std::cmp::max_by_key(keys.1, keys.0, weight)
}

async fn walk<T, Read: Future<Output = Result<Found<T>, Error>>>(
    (from, ends): (Position, &RecordedEnds),
    (until, max_entries): (Option<Position>, usize),
    (expected, lookahead): (usize, Option<Epoch>),
    read: impl Fn(Position) -> Read,
) -> Result<Onward<T>, Error> {
    let read = |slot| match ends.is_end(slot) {
        true => Either::Left(ok(Found::Seal)),
        false => Either::Right(read(slot)),
    };
    let mut log = Onward { entries: Vec::new(), end: from, beyond: Vec::new() };
    let mut window = MAX_WINDOW.min(MIN_WINDOW + expected + expected / 2);
    for _ in 0..MAX_ROUNDS {
        // The next epoch's first slot is read too, so that meeting a seal costs no round trip.
        let (window_end, next_epoch) =
            (log.end.advance(window as u64), log.end.epoch.next().start());
        let beyond = |is_wanted| if is_wanted { LOOKAHEAD_SLOTS } else { 0 };
        let (here, next) = (beyond(lookahead.is_some()), beyond(lookahead > Some(log.end.epoch)));
        let slots = (0..window as u64 + here).map(|index| log.end.advance(index));
        let slots = slots.chain((0..=next).map(|index| next_epoch.advance(index)));
        let slots = slots.filter(|slot| Some(*slot) != until);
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
                Found::Seal => log.end = slot.epoch.next().start(),
                // The next round starts here, and shows what lies beyond.
                Found::Nothing if slot >= window_end && slot != next_epoch => break,
                Found::Nothing => {
                    let filled = window_read.filter(|(_, found)| !matches!(found, Found::Nothing));
                    return Ok(Onward { beyond: filled.collect(), ..log });
                }
            }
        }
        if Some(log.end) == until || log.entries.len() > max_entries {
            return Ok(log);
        }
        let wanted = (max_entries - log.entries.len()).max(MIN_WINDOW);
        window = MAX_WINDOW.min(window * WINDOW_GROWTH).min(wanted.saturating_add(1));
    }
    Err(unavailable("the log is too long to read to its end"))
}
