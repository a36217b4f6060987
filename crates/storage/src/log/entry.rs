//! What a log slot holds: an entry or a seal.

use std::num::NonZeroU64;
use std::sync::Arc;

use bytes::Bytes;
use freshet_bucket::{Bucket, Unreachable};
use freshet_format::envelope::{self, PiecewiseCheck, Stored};
use freshet_format::{Damaged, DecodeError, Feature, encoding, packed};
use freshet_model::{Changes, Error, Name, Schema};
use serde::{Deserialize, Serialize};

use super::halves::Halved;
use crate::errors::{damaged, unreachable};
use crate::features;
use crate::head::claims::{Claims, Stamp};
use crate::head::old_entries::OldEntries;
use crate::paths::{Part, Side};
use crate::position::{Position, Slot};
use crate::receipts::Receipt;

/// Every seal has this size and every entry is larger, so a listing tells them apart.
/// Most of it is padding, which leaves a seal room to gain fields.
pub const SEAL_BYTES: u64 = 128;

/// Enough of an entry's end to hold its claim and the checksums after that.
const END_BYTES: u64 = 16;

/// The contents of one slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// Writes.
    Entry(Entry),
    /// Ends the epoch. All seals of one slot say the same: it does not matter whose lands.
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
    /// Its commit stamp: when it was sent, in milliseconds since 1970, but later than that of any earlier
    /// change, whatever the clocks did. An entry that holds only receipts repeats that of the last change.
    pub written_at: i64,
    /// The schema afterwards, if the entry changes it or creates the namespace.
    pub schema: Option<Arc<Schema>>,
    /// The rows that it writes and deletes.
    #[serde(with = "packed")]
    pub changes: Changes,
    /// What must be remembered of its batches to stop their duplicates.
    #[serde(with = "packed")]
    pub receipts: Vec<Receipt>,
    /// What the nullable vectors that its rows lack add to the backlog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub null_bytes: Option<NonZeroU64>,
    /// Whose entry it is. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub namespace: Option<NameHash>,
    /// The claim under which it was written. Earlier builds did not say. It is stored last, where it can be
    /// read without the rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<Stamp>,
    /// That of the object from which it was read, if it does not say whose it is.
    #[serde(skip)]
    pub old_checksum: Option<u32>,
}

impl Entry {
    fn required_features(&self) -> Vec<Feature> {
        let is_new = self.schema.as_ref().is_some_and(|it| it.needs_format_8())
            || self.changes.upserts.first().is_some_and(|it| it.is_stamped());
        let is_newest = self.schema.as_ref().is_some_and(|it| it.needs_format_9());
        let needs = [is_new.then_some(features::FORMAT_8), is_newest.then_some(features::FORMAT_9)];
        needs.into_iter().flatten().collect()
    }

    /// Fails if one of `claims` began the entry's epoch, and another claim wrote it. An entry from before
    /// those claims is held against the `old` ones instead.
    pub fn check_claim(&self, name: &Name, claims: &Claims, old: &OldEntries) -> Result<(), Error> {
        if claims.stamp_of(self.position.epoch).is_some_and(|ours| self.claim != Some(ours)) {
            let reason = "it is from another cluster, or the head is not the latest";
            return Err(damaged(&Part::Log(self.position).key(name), reason));
        }
        old.check(name, self.position, self.old_checksum)
    }
}

impl AsRef<Changes> for Entry {
    fn as_ref(&self) -> &Changes {
        &self.changes
    }
}

impl AsMut<Changes> for Entry {
    fn as_mut(&mut self) -> &mut Changes {
        &mut self.changes
    }
}

/// Stands for a namespace's name, for which a seal has no room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameHash(u64);

impl NameHash {
    /// 64-bit FNV-1a, which is part of the format.
    pub fn of(name: &Name) -> Self {
        let step = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
        Self(name.as_str().bytes().fold(0xcbf2_9ce4_8422_2325, step))
    }
}

impl Stored for Record {
    const MAGIC: [u8; 4] = *b"FRLG";
    const FEATURES: &[Feature] = features::ALL;

    fn required_features(&self) -> Vec<Feature> {
        if let Self::Entry(entry) = self { entry.required_features() } else { Vec::new() }
    }
}

/// A [`Record`] in any of the forms in which it is stored.
#[derive(Serialize, Deserialize)]
pub(super) enum Form {
    Entry(Entry),
    Seal(Position),
    SealOf(NameHash, Position),
    Compressed(super::compression::Compressed),
    Halved(Halved<Entry>),
}

impl Stored for Form {
    const MAGIC: [u8; 4] = Record::MAGIC;
    const FEATURES: &[Feature] = features::ALL;

    fn required_features(&self) -> Vec<Feature> {
        match self {
            Self::Entry(entry) => entry.required_features(),
            Self::Seal(_) | Self::SealOf(..) => Vec::new(),
            Self::Halved(_) => vec![features::FORMAT_8],
            Self::Compressed(_) => vec![features::COMPRESSED_LOG],
        }
    }
}

impl Form {
    pub(super) fn is_plain(&self) -> bool {
        matches!(self, Self::Entry(_) | Self::Seal(_) | Self::SealOf(..))
    }

    /// The size of the bytes that are still to be decoded.
    pub(super) fn compressed_bytes(&self) -> usize {
        match self {
            Self::Compressed(compressed) => compressed.plain_bytes(),
            Self::Halved(halved) => 2 * halved.vector_bytes(),
            _ => 0,
        }
    }

    pub(super) fn into_record(
        self,
        name: Option<&Name>,
        expected: Position,
    ) -> Result<Record, DecodeError> {
        let mut namespace = None;
        let record = match self {
            Self::Entry(entry) => Record::Entry(entry),
            Self::Halved(halved) => Record::Entry(halved.into_entry()?),
            Self::Seal(position) => Record::Seal(position),
            Self::SealOf(hash, position) => {
                namespace = Some(hash);
                Record::Seal(position)
            }
            Self::Compressed(compressed) => match envelope::decode(&compressed.expand()?)? {
                Self::Entry(entry) => Record::Entry(entry),
                Self::Halved(halved) => Record::Entry(halved.into_entry()?),
                _ => return Err(Damaged::new("what is compressed is no entry").into()),
            },
        };
        if let Record::Entry(entry) = &record {
            namespace = entry.namespace;
        }
        if namespace.zip(name).is_some_and(|(its, name)| its != NameHash::of(name)) {
            return Err(Damaged::new("written for another namespace").into());
        }
        let (Record::Entry(Entry { position, .. }) | Record::Seal(position)) = &record;
        if *position == expected {
            Ok(record)
        } else {
            Err(Damaged::new("written for another slot").into())
        }
    }
}

impl Record {
    /// The slots of its epoch before this one were filled by the time that it was sent.
    pub fn confirms(&self) -> Position {
        match *self {
            Self::Entry(Entry { position, committed, .. }) => {
                Position { slot: committed.min(position.slot), ..position }
            }
            // A seal goes into the first empty slot.
            Self::Seal(position) => position,
        }
    }

    /// The form that is not compressed.
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Entry(_) => encode_entry(self),
            Self::Seal(_) => pad_seal(self),
        }
    }

    /// The form that is stored, which is compressed if that is worthwhile.
    pub fn encode_compactly(&self) -> Bytes {
        let plain = self.encode();
        if let Self::Entry(entry) = self
            && let Some(compressed) = super::compression::Compressed::new(&plain, &entry.changes)
        {
            return encode_entry(&Form::Compressed(compressed));
        }
        plain
    }

    /// For `format-8`: the form in which `f16` vectors take 16 bits, unless it has too few. `schema` is the one after it.
    pub fn encode_halved(&self, schema: &Schema) -> Option<Bytes> {
        let Self::Entry(entry) = self else { return None };
        let halved = Halved::new(entry, schema)?;
        let (vector_bytes, plain) = (halved.vector_bytes(), encode_entry(&Form::Halved(halved)));
        if let Some(compressed) =
            super::compression::Compressed::beside_vectors(&plain, vector_bytes)
        {
            return Some(encode_entry(&Form::Compressed(compressed)));
        }
        Some(plain)
    }

    /// The record that `bytes` hold, provided that it was written for the `expected` slot.
    pub fn decode(bytes: &[u8], expected: Position) -> Result<Self, DecodeError> {
        envelope::decode::<Form>(bytes)?.into_record(None, expected)
    }

    /// The same for bytes from the bucket, which must also have been written for this namespace.
    pub fn decode_stored(bytes: &[u8], name: &Name, slot: Position) -> Result<Self, DecodeError> {
        envelope::decode::<Form>(bytes)?.into_record(Some(name), slot)
    }
}

/// The stored form of a seal that says whose it is.
pub(super) fn encode_seal(name: &Name, position: Position) -> Bytes {
    pad_seal(&Form::SealOf(NameHash::of(name), position))
}

fn pad_seal(seal: &impl Stored) -> Bytes {
    envelope::encode_padded(seal, |bytes| {
        (SEAL_BYTES as usize).checked_sub(bytes).expect("a seal fits its size")
    })
}

fn encode_entry(entry: &impl Stored) -> Bytes {
    envelope::encode_padded(entry, |bytes| (SEAL_BYTES as usize + 1).saturating_sub(bytes))
}

/// False if the slot, whose entry has so many `bytes`, is shown to hold no sound entry but that of the claim with
/// this `stamp`. It takes little memory, however large the entry is.
pub(crate) async fn may_be_of_other_claim(
    bucket: &Bucket,
    name: &Name,
    (position, bytes): (Position, u64),
    stamp: Stamp,
) -> Result<bool, Error> {
    let (key, range) = (Part::Log(position).key(name), bytes.saturating_sub(END_BYTES)..bytes);
    let look = async {
        if bucket.get_range(&key, range).await?.is_some_and(|end| shows_claim(&end, stamp)) {
            return Ok(false);
        }
        let mut ends = Vec::new();
        for side in Side::BOTH {
            ends.extend(end_if_sound(bucket, &side.key(name, position)).await?);
        }
        Ok(!ends.is_empty() && !ends.iter().any(|end| shows_claim(end, stamp)))
    };
    match look.await.map_err(unreachable) {
        Err(Error::KeyRefused(_)) => Ok(true),
        found => found,
    }
}

/// The last bytes under `key`, if its checksum holds.
async fn end_if_sound(bucket: &Bucket, key: &str) -> Result<Option<Bytes>, Unreachable> {
    const PIECE_BYTES: u64 = 1 << 20;
    let (mut check, mut start) = (PiecewiseCheck::default(), 0);
    // The reads overlap, so that the last has the whole end.
    while let Some(piece) = bucket.get_range(key, start..start + PIECE_BYTES + END_BYTES).await? {
        if (piece.len() as u64) < PIECE_BYTES + END_BYTES {
            check.add(&piece);
            return Ok(check.holds().then_some(piece));
        }
        check.add(&piece[..PIECE_BYTES as usize]);
        start += PIECE_BYTES;
    }
    Ok(None)
}

/// A plain entry has one checksum after its claim. A compressed one has two, and LZ4 leaves those last bytes
/// as they are unless the same ones came shortly before.
fn shows_claim(end: &[u8], stamp: Stamp) -> bool {
    let mut encoded = Vec::new();
    encoding::write(&stamp, &[], &mut encoded);
    // The first byte is the empty header.
    let claim = &encoded[1..];
    [1, 2].into_iter().any(|checksums| {
        end[..end.len().saturating_sub(checksums * size_of::<u32>())].ends_with(claim)
    })
}

#[cfg(test)]
mod tests {
    use freshet_model::{Id, Scalar};

    use super::*;
    use crate::position::Epoch;

    #[test]
    fn the_end_of_an_entry_shows_its_own_claim_and_no_other() {
        let stamp = |number: u32| {
            let mut encoded = Vec::new();
            encoding::write(&number, &[], &mut encoded);
            encoding::read::<Stamp>(&encoded, &[]).unwrap()
        };
        let name = Name::new("claims").unwrap();
        for number in (1..200).map(|it| u32::MAX / it / it / it) {
            let ids = (0..1000).map(|it| Id(Scalar::String(format!("a claim {it:04}").into())));
            let changes = Changes { upserts: Vec::new(), deletes: ids.collect() };
            let plain = Record::Entry(Entry {
                position: Epoch(1).start(),
                committed: Slot(0),
                written_at: 0,
                schema: None,
                changes: changes.clone(),
                receipts: Vec::new(),
                null_bytes: None,
                namespace: Some(NameHash::of(&name)),
                claim: Some(stamp(number)),
                old_checksum: None,
            })
            .encode();
            let forms = [
                encode_entry(&Form::Compressed(
                    crate::log::compression::Compressed::new(&plain, &changes).unwrap(),
                )),
                plain,
            ];
            for stored in forms {
                let end = &stored[stored.len() - END_BYTES as usize..];
                assert!(shows_claim(end, stamp(number)) && !shows_claim(end, stamp(!number)));
            }
        }
    }
}
