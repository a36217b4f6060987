//! A slot's two keys, and what they mean together. Only this module reads or seals them one by one.
//!
//! An entry counts if either key holds it, whatever the other holds. It is acknowledged only once both
//! have, so the loss of one loses nothing, and one seal is enough to prevent that acknowledgment.
//! No key is ever overwritten. So an entry with a seal beside it, which nobody has acknowledged but a successor
//! is about to show, gets its second copy under a third key. That *spare* never decides whether a slot counts.
//!
//! No seal is under a customer's key. So a key that the store refuses to decrypt holds an entry, which cannot be had
//! for now. That is [`Error::KeyRefused`], and never damage.

use bytes::Bytes;
use freshet_bucket::{Bucket, Created, Object};
use freshet_format::envelope;
use freshet_governor::StepCost;
use freshet_host::{Host, Lane};
use freshet_model::{Error, Name};
use futures::future::{Either, select, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use super::entry::{Form, encode_seal};
use super::{Entry, Record, Room, SEAL_BYTES};
use crate::errors::{
    damaged, missing, read_twice_if_damaged, unavailable, unreachable, unreadable,
};
use crate::head::claims::Claims;
use crate::head::old_entries::OldEntries;
use crate::paths::{Part, Side};
use crate::position::Position;

/// Decoding less than this takes less time than handing it to another thread.
const INLINE_DECODE_BYTES: usize = 32 << 10;

/// Decoded, a stored byte of ordinary rows takes about one, and a byte of the tiniest values this many.
const MOST_DECODED_PER_BYTE: u64 = 32;

/// Entries read at once: ten seconds of a busy namespace's log in one round trip.
pub(crate) const CONCURRENT_ENTRY_READS: usize = 256;

/// What one key holds.
type Held = Result<Option<Record>, Error>;

/// What tells a namespace's own entries from those of another history. See [`Entry::check_claim`].
pub type Lineage<'a> = (&'a Claims, &'a OldEntries);

/// What counts in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Measured {
    /// The size of its entry, or else of a seal.
    pub bytes: u64,
    /// False for an entry with one key, which nobody is known to have applied. It never counts if that key is lost.
    pub is_settled: bool,
}

/// Reads the slots of one namespace.
#[derive(Clone, Copy)]
pub(crate) struct Slots<'a> {
    pub host: &'a Host,
    pub bucket: &'a Bucket,
    pub name: &'a Name,
    pub room: &'a Room,
    /// If given, another history's entry counts as a damaged object.
    pub lineage: Option<Lineage<'a>>,
}

/// What a slot's keys hold between them.
#[derive(Debug, Default)]
pub(crate) struct Reading {
    /// The entry, if either key holds one. Failing that, the seal.
    pub record: Option<Record>,
    /// A key that holds nothing.
    pub empty: Option<Side>,
    /// What is wrong with one of the keys.
    pub damage: Option<Error>,
    /// Whether either key holds a seal.
    pub has_seal: bool,
}

impl Reading {
    /// Of a slot that has only one key.
    pub fn whole(record: Option<Record>) -> Self {
        Self { record, ..Self::default() }
    }

    /// Fails if either key could not be read, or both are damaged.
    fn of(keys: [Held; 2]) -> Result<Self, Error> {
        let (mut reading, mut refusal) = (Self::default(), None);
        for (side, held) in Side::BOTH.into_iter().zip(keys) {
            reading.has_seal |= matches!(held, Ok(Some(Record::Seal(_))));
            match held {
                Ok(None) => reading.empty = Some(side),
                Ok(_) if reading.has_entry() => {}
                Ok(record) => reading.record = record,
                Err(damage @ Error::Damaged(_)) => match reading.damage {
                    Some(first) => return Err(first),
                    None => reading.damage = Some(damage),
                },
                Err(error @ Error::KeyRefused(_)) => refusal = Some(error),
                Err(error) => return Err(error),
            }
        }
        refusal.filter(|_| !reading.has_entry()).map_or(Ok(reading), Err)
    }

    pub fn has_entry(&self) -> bool {
        matches!(self.record, Some(Record::Entry(_)))
    }

    /// Fails if a damaged object is all that there is.
    pub fn into_record(self) -> Held {
        match self {
            Self { record: None, damage: Some(damage), .. } => Err(damage),
            Self { record, .. } => Ok(record),
        }
    }
}

impl Slots<'_> {
    /// What the slot holds, if anything. An entry under the first key does not wait for the second.
    pub async fn read(self, position: Position) -> Held {
        let read = || async move {
            let first = Box::pin(self.read_key(position, Side::Primary));
            let (first, start) = match select(first, Box::pin(self.peek_mirror(position))).await {
                Either::Left((entry @ Ok(Some(Record::Entry(_))), _)) => return entry,
                Either::Left((first, start)) => (first, start.await),
                Either::Right((start, first)) => (first.await, start),
            };
            match first {
                Ok(Some(Record::Entry(_))) => first,
                _ => self.complete(position, first, start?).await?.into_record(),
            }
        };
        read_twice_if_damaged(read).await
    }

    /// Looks at both keys side by side, but downloads an entry only once.
    pub async fn read_both(self, position: Position) -> Result<Reading, Error> {
        let (first, start) =
            futures::join!(self.read_key(position, Side::Primary), self.peek_mirror(position));
        self.complete(position, first, start?).await
    }

    /// Downloads and checks what both keys hold.
    pub async fn check_both(self, position: Position) -> Result<Reading, Error> {
        let read = |side| read_twice_if_damaged(move || self.read_key(position, side));
        Reading::of(futures::join!(read(Side::Primary), read(Side::Mirror)).into())
    }

    /// Enough of the mirror to hold a seal, and to tell an entry from one.
    async fn peek_mirror(self, position: Position) -> Result<Option<Bytes>, Error> {
        let key = Side::Mirror.key(self.name, position);
        peek(self.bucket, &key, SEAL_BYTES + 1).await
    }

    /// Goes on from what the `first` key holds and the mirror's `start`.
    async fn complete(
        self,
        position: Position,
        first: Held,
        start: Option<Bytes>,
    ) -> Result<Reading, Error> {
        let mirror = match (&first, start) {
            (Err(error), _) if !matches!(error, Error::Damaged(_) | Error::KeyRefused(_)) => {
                Ok(None)
            }
            (_, None) => Ok(None),
            (_, Some(whole)) if whole.len() as u64 <= SEAL_BYTES => {
                self.decode(position, Side::Mirror, whole).await.map(Some)
            }
            (Ok(Some(Record::Entry(_))), Some(_)) => return first.map(Reading::whole),
            _ => Box::pin(self.read_key(position, Side::Mirror)).await,
        };
        Reading::of([first, mirror])
    }

    pub async fn read_key(self, position: Position, side: Side) -> Held {
        match self.room.get(self.bucket, &side.key(self.name, position)).await? {
            Some(Object { body, .. }) => self.decode(position, side, body).await.map(Some),
            None => Ok(None),
        }
    }

    /// The entry of a slot that is known to count. A further key is read only if those before it fail.
    pub async fn read_committed(self, position: Position) -> Result<Entry, Error> {
        let record = match self.read_key(position, Side::Primary).await {
            Ok(None | Some(Record::Seal(_))) | Err(Error::Damaged(_)) => {
                Box::pin(self.read(position)).await
            }
            first => first,
        };
        let loss = match record {
            Ok(Some(Record::Entry(entry))) => return Ok(entry),
            Ok(other) => lost_entry(self.name, position, other.is_some()),
            Err(damage @ Error::Damaged(_)) => damage,
            Err(error) => return Err(error),
        };
        Box::pin(self.read_spare(position)).await?.ok_or(loss)
    }

    /// Reads and checks all three keys. A damaged one with no entry beside it held none that was acknowledged, unless
    /// the slot `is_committed`.
    pub(super) async fn measure(
        self,
        position: Position,
        is_committed: bool,
    ) -> Result<Option<Measured>, Error> {
        let read = |side: Side| async move {
            let object = self.room.get(self.bucket, &side.key(self.name, position)).await?;
            let Some(Object { body, .. }) = object else { return Ok(None) };
            let bytes = body.len() as u64;
            self.decode(position, side, body).await.map(|_| Some(bytes))
        };
        let size = |side| async move {
            match read_twice_if_damaged(|| read(side)).await {
                Err(Error::Damaged(_)) => Ok(None),
                size => size,
            }
        };
        let (first, mirror, spare) =
            futures::try_join!(size(Side::Primary), size(Side::Mirror), size(Side::Spare))?;
        let copies = [first, mirror, spare].into_iter().filter(|it| *it > Some(SEAL_BYTES)).count();
        let bytes = first.max(mirror).max(spare.filter(|_| is_committed));
        Ok(bytes.map(|bytes| Measured { bytes, is_settled: is_committed || copies != 1 }))
    }

    /// The copy of an entry that had a seal beside it, if there is a sound one.
    pub async fn read_spare(self, position: Position) -> Result<Option<Entry>, Error> {
        match read_twice_if_damaged(|| self.read_key(position, Side::Spare)).await {
            Ok(Some(Record::Entry(entry))) => Ok(Some(entry)),
            Ok(_) | Err(Error::Damaged(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Copies an entry that has only one key to the other, or to the spare if a seal gets there first.
    pub async fn repair(self, position: Position) -> Result<(), Error> {
        let read = |side: Side| async move {
            let object = self.room.get(self.bucket, &side.key(self.name, position)).await?;
            let Some(Object { body, .. }) = object else { return Ok::<_, Error>(None) };
            let record = self.decode(position, side, body.clone()).await;
            Ok(matches!(record, Ok(Record::Entry(_))).then_some((side.other(), body)))
        };
        let (first, mirror) = futures::try_join!(read(Side::Primary), read(Side::Mirror))?;
        let gone = || unavailable("a log entry has changed since it was read");
        let (other, body) = first.or(mirror).ok_or_else(gone)?;
        metrics::counter!("freshet_log_repairs_total").increment(1);
        if !create(self.bucket, other.key(self.name, position), body.clone()).await? {
            create(self.bucket, Side::Spare.key(self.name, position), body).await?;
        }
        Ok(())
    }

    async fn decode(self, position: Position, side: Side, body: Bytes) -> Result<Record, Error> {
        let Self { host, name, room, lineage, .. } = self;
        let unreadable = |error| unreadable(&side.key(name, position), error);
        let checksum = envelope::checksum(&body);
        let cost = |bytes: usize, copies: u64| StepCost {
            likely_bytes: bytes as u64 * copies,
            most_bytes: bytes as u64 * MOST_DECODED_PER_BYTE,
        };
        // A step goes with its computation, which outlasts a caller that gives up.
        let (is_small, step) =
            (body.len() < INLINE_DECODE_BYTES, room.step(cost(body.len(), 2)).await?);
        let decode = move || (envelope::decode::<Form>(&body), drop(step)).0;
        let form = if is_small { decode() } else { host.compute(Lane::Write, decode).await };
        let form = form.map_err(unreadable)?;
        let record = if form.is_plain() {
            form.into_record(Some(name), position)
        } else {
            // A compressed entry may be far larger than it looks.
            let (name, step) = (name.clone(), room.step(cost(form.compressed_bytes(), 3)).await?);
            let expand = move || (form.into_record(Some(&name), position), step);
            host.compute(Lane::Write, expand).await.0
        };
        let mut record = record.map_err(unreadable)?;
        if let Record::Entry(entry) = &mut record {
            entry.old_checksum = checksum.filter(|_| entry.namespace.is_none());
            let checked =
                lineage.map_or(Ok(()), |(claims, old)| entry.check_claim(name, claims, old));
            if checked.is_err() && side == Side::Mirror {
                return Err(damaged(&side.key(name, position), "it is from another history"));
            }
            checked?;
        }
        Ok(record)
    }
}

/// What the slot holds, if anything. A seal may be one of two, beside which an entry can still come to count.
pub async fn read_record(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    position: Position,
) -> Result<Option<Record>, Error> {
    read_record_within(host, bucket, name, position, &Room::default()).await
}

/// The same, once there is `room` for it.
pub async fn read_record_within(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    position: Position,
    room: &Room,
) -> Result<Option<Record>, Error> {
    Slots { host, bucket, name, room, lineage: None }.read(position).await
}

/// Reads an entry that is known to be committed, once there is `room` for it.
pub async fn read_entry_within(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    position: Position,
    room: &Room,
) -> Result<Entry, Error> {
    Slots { host, bucket, name, room, lineage: None }.read_committed(position).await
}

/// Reads entries that are known to be committed.
pub async fn read_entries(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    positions: Vec<Position>,
    lineage: Option<Lineage<'_>>,
) -> Result<Vec<Entry>, Error> {
    let (bucket, room) = (&bucket.replaying(), &Room::default());
    let slots = Slots { host, bucket, name, room, lineage };
    let read = |position| slots.read_committed(position);
    stream::iter(positions).map(read).buffered(CONCURRENT_ENTRY_READS).try_collect().await
}

/// Whether either key of the slot holds anything.
pub async fn is_filled(bucket: &Bucket, name: &Name, position: Position) -> Result<bool, Error> {
    Ok(!start_sizes(bucket, name, position).await?.is_empty())
}

/// As [`is_filled`], for a slot that almost certainly is. It reads the second key only if the first is empty.
pub async fn has_any_key(bucket: &Bucket, name: &Name, position: Position) -> Result<bool, Error> {
    let has_first = match bucket.has(&Side::Primary.key(name, position)).await {
        Err(error) if error.is_key_refused => true,
        has_first => has_first.map_err(unreachable)?,
    };
    Ok(has_first || is_filled(bucket, name, position).await?)
}

/// What the bucket has lost of a committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The other still holds it.
    OneKey,
    /// Both keys are empty.
    BothKeys,
}

/// Looks at both keys of a committed entry.
pub async fn find_loss(
    bucket: &Bucket,
    name: &Name,
    position: Position,
) -> Result<Option<Loss>, Error> {
    Ok(match start_sizes(bucket, name, position).await?[..] {
        [] => Some(Loss::BothKeys),
        [only] if only > SEAL_BYTES => Some(Loss::OneKey),
        _ => None,
    })
}

/// Stores the `body` of a committed entry that has lost both its keys. Fails if anything else gets to both first.
pub async fn restore_entry(
    bucket: &Bucket,
    name: &Name,
    position: Position,
    body: Bytes,
) -> Result<(), Error> {
    metrics::counter!("freshet_log_repairs_total").increment(1);
    let creations = Side::BOTH.map(|side| create(bucket, side.key(name, position), body.clone()));
    let is_back = try_join_all(creations).await?.contains(&true);
    is_back.then_some(()).ok_or_else(|| lost_entry(name, position, true))
}

/// Copies an entry that has lost one key to that key.
pub async fn restore_key(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    position: Position,
) -> Result<(), Error> {
    Slots { host, bucket, name, room: &Room::default(), lineage: None }.repair(position).await
}

/// Whether the slot holds an entry. Sizes decide, unless only one key is too large for a seal, since that may be damage.
pub async fn holds_entry(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    position: Position,
) -> Result<bool, Error> {
    let sizes = start_sizes(bucket, name, position).await?;
    let large = sizes.into_iter().filter(|bytes| *bytes > SEAL_BYTES).count();
    if large != 1 {
        return Ok(large > 0);
    }
    match read_record(host, bucket, name, position).await {
        Err(Error::Damaged(_)) => Ok(false),
        Err(Error::KeyRefused(_)) => Ok(true),
        record => Ok(matches!(record?, Some(Record::Entry(_)))),
    }
}

/// The size of each of the slot's objects, as far as it takes to tell an entry from a seal.
async fn start_sizes(bucket: &Bucket, name: &Name, position: Position) -> Result<Vec<u64>, Error> {
    let keys = Side::BOTH.map(|side| side.key(name, position));
    let starts = try_join_all(keys.iter().map(|key| peek(bucket, key, SEAL_BYTES + 1))).await?;
    Ok(starts.iter().flatten().map(|start| start.len() as u64).collect())
}

/// Puts a seal under each key of `position`. False if anything else got to one of them first.
pub async fn seal(
    bucket: &Bucket,
    name: &Name,
    position: Position,
    is_mirrored: bool,
) -> Result<bool, Error> {
    let seal = |side: &Side| create(bucket, side.key(name, position), encode_seal(name, position));
    Ok(!try_join_all(Side::of_slot(is_mirrored).iter().map(seal)).await?.contains(&false))
}

/// The first `bytes` of what `key` holds. No seal is under a customer's key, so what the store refuses to decrypt is
/// an entry. Zeros stand for its start.
async fn peek(bucket: &Bucket, key: &str, bytes: u64) -> Result<Option<Bytes>, Error> {
    match bucket.get_range(key, 0..bytes).await {
        Err(error) if error.is_key_refused => Ok(Some(vec![0; bytes as usize].into())),
        read => read.map_err(unreachable),
    }
}

/// Whether `key` came to hold `body`.
async fn create(bucket: &Bucket, key: String, body: Bytes) -> Result<bool, Error> {
    match bucket.create(&key, body).await {
        Created::Ours(_) => Ok(true),
        Created::Theirs(_) => Ok(false),
        Created::Unknown(error) => Err(unreachable(error)),
    }
}

/// Finds a slot's seals. Of an entry it reads only the first bytes, and then calls the slot damaged.
pub(super) async fn read_seals(
    bucket: &Bucket,
    name: &Name,
    position: Position,
    is_mirrored: bool,
) -> Result<Reading, Error> {
    let read = |side: Side| async move {
        let key = side.key(name, position);
        let start = peek(bucket, &key, SEAL_BYTES).await?;
        let seal = start.map(|bytes| Record::decode_stored(&bytes, name, position));
        seal.transpose().map_err(|_| damaged(&key, "the entry was not read"))
    };
    if !is_mirrored {
        return read(Side::Primary).await.map(Reading::whole);
    }
    let (first, mirror) = futures::try_join!(read(Side::Primary), read(Side::Mirror))?;
    Reading::of([Ok(first), Ok(mirror)])
}

/// The error for a log that ends too soon at `end`.
pub fn lost_entry(name: &Name, end: Position, is_sealed: bool) -> Error {
    let key = Part::Log(end).key(name);
    if is_sealed { damaged(&key, "a seal has taken the place of an entry") } else { missing(&key) }
}
