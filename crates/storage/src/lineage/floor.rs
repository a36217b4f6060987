//! Floors: a second record of how far a namespace has come.
//!
//! Nothing in a head shows that it is the latest, and nothing in an empty slot shows that it was never
//! filled. So an owner notes both in another object. It does that before it acknowledges them, or for an entry
//! whose [mark](freshet_cluster::Mark) its sponsors hold, within a second. A head or a log
//! that falls short of that is damage. A floor only ever lags, so it raises no false alarm, and it never goes down.

use freshet_bucket::{Bucket, Swapped, Tag};
use freshet_format::envelope::{self, Stored};
use freshet_format::{Damaged, DecodeError};
use freshet_model::{Error, Name};
use serde::{Deserialize, Serialize};

use crate::errors::{unavailable, unreachable, unreadable};
use crate::head::claims::Stamp;
use crate::head::{Head, SavedHead};
use crate::log::lost_entry;
use crate::paths;
use crate::position::{Epoch, Position, Slot};

/// A swap is lost only to an earlier owner's last one, or to a late copy of our own.
const MAX_SWAPS: usize = 4;

/// The size of every floor that says that its namespace was deleted. Any other floor is smaller, so
/// it cannot come to this size by being cut short. It is odd, which is all that earlier builds look at.
pub(crate) const DELETED_FLOOR_BYTES: u64 = 511;

/// What is known to have been in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// A head of this revision was saved.
    pub revision: u64,
    /// Whether that head had contents.
    pub exists: bool,
    /// The log was stored up to here, without a gap. Its owner applies it only afterwards.
    pub applied: Position,
    /// That head's [origin](crate::head::Head::origin).
    #[serde(default)]
    pub origin: Option<u64>,
    /// The stamp of that head's latest [claim](crate::head::claims).
    #[serde(default)]
    pub claim: Option<Stamp>,
    /// That head's count of [replacements](Head::replacements). Earlier builds leave it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replacements: Option<u64>,
    /// Whether that head [was new](Head::is_new), and so may have been followed by a creation in the log alone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_new: bool,
}

#[derive(Serialize, Deserialize)]
struct FloorFile {
    name: Name,
    floor: Floor,
}

impl Stored for FloorFile {
    const MAGIC: [u8; 4] = *b"FRFL";
}

/// What the bucket held at some moment. There is no tag if it held nothing.
#[derive(Clone, Default)]
pub struct SavedFloor {
    floor: Option<Floor>,
    tag: Option<Tag>,
    /// Whether the next swap can go by those two.
    is_known: bool,
    /// Whether the bucket was ever found to hold less than it did before.
    has_gone_back: bool,
    /// The start of the epoch whose owner raises it, if one does.
    own_start: Option<Position>,
    /// Where that owner found the earlier owners' log to end, if they tell the floor only of entries that count.
    inherited_end: Option<Position>,
}

impl Floor {
    /// Says only that there has been a head.
    pub const LOWEST: Self = Self {
        revision: 0,
        exists: true,
        applied: Position { epoch: Epoch(1), slot: Slot(0) },
        origin: None,
        claim: None,
        replacements: None,
        is_new: false,
    };

    /// Refuses every head, until an operator puts the right head and floor back.
    pub const HIGHEST: Self = Self { revision: u64::MAX, ..Self::LOWEST };

    /// What is known once `head` has been saved.
    pub fn of(head: &Head) -> Self {
        Self {
            revision: head.revision,
            exists: head.contents.is_some(),
            applied: head.stored_end(),
            origin: head.origin,
            claim: head.claims.stamp(),
            replacements: Some(head.replacements()),
            is_new: head.is_new(),
        }
    }

    /// Whether a creation may have been acknowledged on its strength.
    pub fn may_exist(self) -> bool {
        self.exists || self.is_new
    }

    /// All that the two say.
    pub fn merged(self, other: Self) -> Self {
        let newer = if other.revision > self.revision { other } else { self };
        Self { applied: self.applied.max(other.applied), ..newer }
    }

    /// Whether `other` says nothing new.
    pub fn covers(self, other: Self) -> bool {
        self.merged(other) == self
    }

    /// Like a head's, the size is even exactly when the namespace exists.
    pub(crate) fn encode(self, name: &Name) -> bytes::Bytes {
        let file = FloorFile { name: name.clone(), floor: self };
        envelope::encode_padded(&file, |bytes| match self.exists {
            true => bytes % 2,
            false if self.is_new => (bytes + 1) % 2,
            false => DELETED_FLOOR_BYTES as usize - bytes,
        })
    }

    /// As earlier builds stored it.
    #[cfg(test)]
    pub(crate) fn encode_by_parity(self, name: &Name) -> bytes::Bytes {
        let (file, parity) = (FloorFile { name: name.clone(), floor: self }, !self.exists);
        envelope::encode_padded(&file, |bytes| (bytes + usize::from(parity)) % 2)
    }

    /// Reads the floor of `name` from its object.
    pub fn decode(bytes: &[u8], name: &Name) -> Result<Self, DecodeError> {
        let file: FloorFile = envelope::decode(bytes)?;
        if file.name != *name {
            return Err(Damaged::new("it is the floor of another namespace").into());
        }
        Ok(file.floor)
    }

    /// `None` if there is none: earlier builds wrote no floors.
    pub async fn read(bucket: &Bucket, name: &Name) -> Result<Option<Self>, Error> {
        let key = paths::floor(name);
        let object = bucket.get(&key).await.map_err(unreachable)?;
        let floor = object.map(|object| Self::decode(&object.body, name));
        floor.transpose().map_err(|error| unreadable(&key, error))
    }

    /// Whether the bucket still has what this floor showed, now that it has the one `found`. A floor may be lost or
    /// damaged alone, so without one the head decides.
    pub async fn still_holds(
        self,
        bucket: &Bucket,
        name: &Name,
        found: Option<Self>,
    ) -> Result<bool, Error> {
        if let Some(found) = found {
            return Ok(found.covers(self));
        }
        match Box::pin(SavedHead::read(bucket, name)).await {
            Ok(saved) => Ok(saved.is_some_and(|it| it.head.revision >= self.revision)),
            Err(Error::Damaged(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Whether the floor is sound, and says that the namespace does not exist.
    pub(crate) async fn confirms_deletion(bucket: &Bucket, name: &Name) -> Result<bool, Error> {
        let object = bucket.get(&paths::floor(name)).await.map_err(unreachable)?;
        Ok(object
            .is_some_and(|it| Self::decode(&it.body, name).is_ok_and(|floor| !floor.may_exist())))
    }
}

impl SavedFloor {
    /// For the owner of `epoch`.
    pub fn for_owner(epoch: Epoch) -> Self {
        Self { own_start: Some(epoch.start()), ..Self::default() }
    }

    /// From now on, a floor that mentions an earlier owner's entry at `end` or beyond is damage, and is left as it is.
    pub fn note_inherited_end(&mut self, end: Option<Position>) {
        self.inherited_end = end;
    }

    /// Fails unless a read has shown that the floor mentions no entry that our claim has missed.
    pub fn check_inherited_end(&self) -> Result<(), Error> {
        let has_missed = self.floor.is_some_and(|it| self.missed_entry(it).is_some());
        if has_missed || !self.is_known {
            return Err(unavailable("the floor may have been raised since the head was read"));
        }
        Ok(())
    }

    /// Whether the floor has a later claim than `ours`.
    pub fn has_overtaken(&self, ours: Floor) -> bool {
        self.floor.is_some_and(|it| it.revision > ours.revision && it.claim != ours.claim)
    }

    /// Makes the bucket's floor cover `wanted`. A damaged one is replaced. Further calls need no read,
    /// unless a swap is lost.
    pub async fn raise(
        &mut self,
        bucket: &Bucket,
        name: &Name,
        wanted: Floor,
    ) -> Result<(), Error> {
        self.raise_watching(bucket, name, wanted, || {}).await
    }

    /// The same, but calls `on_gone_back` before it repairs a floor that has gone back, since that removes the sign.
    /// The bucket is then a copy, or has been rolled back, and may lack more than the floor.
    pub async fn raise_watching(
        &mut self,
        bucket: &Bucket,
        name: &Name,
        wanted: Floor,
        on_gone_back: impl Fn(),
    ) -> Result<(), Error> {
        let key = paths::floor(name);
        for lost_swaps in 0..MAX_SWAPS {
            if !self.is_known || lost_swaps > 0 {
                self.read(bucket, name).await?;
            }
            if self.has_gone_back {
                on_gone_back();
            }
            if self.floor.is_some_and(|floor| floor.covers(wanted)) {
                return Ok(());
            }
            let ours = self.floor.filter(|floor| !self.is_of_other_history(*floor, wanted));
            if let Some(end) = ours.and_then(|floor| self.missed_entry(floor)) {
                return Err(lost_entry(name, end, true));
            }
            let floor = ours.map_or(wanted, |floor| floor.merged(wanted));
            match bucket.swap(&key, self.tag.as_ref(), floor.encode(name)).await {
                Swapped::Saved(tag) => {
                    (self.floor, self.tag) = (Some(floor), Some(tag));
                    return Ok(());
                }
                Swapped::NotSaved => {}
                Swapped::Unknown(error) => {
                    self.is_known = false;
                    return Err(unreachable(error));
                }
            }
        }
        Err(unavailable("the floor keeps changing"))
    }

    /// The first entry that `found` mentions and our claim did not find. A replaced owner's last swap may land
    /// after the claim has read the floor.
    fn missed_entry(&self, found: Floor) -> Option<Position> {
        let is_earlier_entry = found.applied.slot.0 > 0 && Some(found.applied) < self.own_start;
        self.inherited_end.filter(|end| is_earlier_entry && *end < found.applied)
    }

    /// Whether `found` passes for an earlier floor, but no earlier owner can have written it. Merging would
    /// put our name to a log that never was. One that passes for a later floor keeps its own name.
    fn is_of_other_history(&self, found: Floor, wanted: Floor) -> bool {
        let is_in_our_epoch = self.own_start.is_some_and(|start| found.applied > start);
        found.revision < wanted.revision
            && (found.origin.zip(wanted.origin).is_some_and(|(its, ours)| its != ours)
                || is_in_our_epoch && found.claim != wanted.claim)
    }

    /// Spares the next [`Self::raise`] its read.
    pub async fn read(&mut self, bucket: &Bucket, name: &Name) -> Result<(), Error> {
        let key = paths::floor(name);
        let object = bucket.get(&key).await.map_err(unreachable)?;
        let floor = match object.as_ref().map(|object| Floor::decode(&object.body, name)) {
            Some(Ok(floor)) => Some(floor),
            None | Some(Err(DecodeError::Damaged(_))) => None,
            Some(Err(error)) => return Err(unreadable(&key, error)),
        };
        if let Some(earlier) = self.floor {
            self.has_gone_back |= !earlier.still_holds(bucket, name, floor).await?;
        }
        (self.floor, self.tag) = (floor, object.map(|object| object.tag));
        self.is_known = true;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::head::claims::Claims;

    #[test]
    fn the_largest_floor_of_a_namespace_that_exists_is_smaller_than_that_of_a_deleted_one() {
        let name = Name::within(Some(freshet_model::TenantId::new(1)), &"n".repeat(128)).unwrap();
        let mut claims = Claims::default();
        claims.add(Epoch(1), 1, u64::MAX);
        let largest = Floor {
            revision: u64::MAX,
            exists: true,
            applied: Position { epoch: Epoch(u32::MAX), slot: Slot(u64::MAX) },
            origin: Some(u64::MAX),
            claim: claims.stamp(),
            replacements: Some(u64::MAX),
            is_new: true,
        };
        assert!((largest.encode(&name).len() as u64) < DELETED_FLOOR_BYTES);
        let deleted = Floor { exists: false, is_new: false, ..largest };
        assert_eq!(deleted.encode(&name).len() as u64, DELETED_FLOOR_BYTES);
        assert_eq!(Floor::decode(&deleted.encode(&name), &name), Ok(deleted));
    }
}
