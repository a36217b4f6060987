//! What a listing says of a log's slots, for the readers that need sizes, or the entries behind one that is lost.
//!
//! Sizes tell an entry, but no seal: that may be an entry that was cut short, or stand in the place of one that has
//! lost its key and still has its spare.

use std::collections::BTreeMap;

use freshet_bucket::{Bucket, Listed};
use freshet_host::Host;
use freshet_model::{Error, Name};

use super::{Measured, Room, SEAL_BYTES, Slots};
use crate::head::Head;
use crate::paths::Side;
use crate::position::Position;

/// One slot in a listing.
pub struct ListedSlot {
    /// Which it is.
    pub position: Position,
    /// Of its first key and its mirror, as far as they were listed.
    sizes: Vec<u64>,
    spare: Option<u64>,
    is_mirrored: bool,
    /// Whether the head or its floor says that it has an entry.
    is_committed: bool,
}

impl ListedSlot {
    /// One of which the listing had no key.
    pub fn empty(head: &Head, position: Position) -> Self {
        let mut ends =
            head.recorded_ends().of(position.epoch).into_iter().chain([head.stored_end()]);
        Self {
            position,
            sizes: Vec::new(),
            spare: None,
            is_mirrored: head.mirrors(position.epoch),
            is_committed: ends.any(|end| end.epoch == position.epoch && position < end),
        }
    }

    /// Those of the `listed` objects of the namespace that has this `head`, in order.
    pub fn all(name: &Name, head: &Head, listed: impl IntoIterator<Item = Listed>) -> Vec<Self> {
        let mut slots = BTreeMap::new();
        for Listed { key, bytes } in listed {
            let Some((side, position)) = Side::parse(name, &key) else { continue };
            let slot = slots.entry(position).or_insert_with(|| Self::empty(head, position));
            match side {
                Side::Spare => slot.spare = Some(bytes),
                Side::Primary | Side::Mirror => slot.sizes.push(bytes),
            }
        }
        slots.into_values().collect()
    }

    /// The size of its entry, or else of a seal, if no object is damaged.
    pub(crate) fn likely_bytes(&self) -> Option<u64> {
        let sizes = self.sizes.iter().copied().chain(self.spare.filter(|_| self.is_committed));
        sizes.max_by_key(|bytes| (*bytes != SEAL_BYTES, *bytes))
    }

    /// `None` if it has nothing sound. Its keys are read only if the listing leaves a doubt.
    pub async fn measure(
        &self,
        host: &Host,
        bucket: &Bucket,
        name: &Name,
    ) -> Result<Option<Measured>, Error> {
        let bytes = match self.sizes[..] {
            [only] if !self.is_mirrored && only > SEAL_BYTES => only,
            [first, second] if first == second && first > SEAL_BYTES => first,
            _ => {
                let slots = Slots { host, bucket, name, room: &Room::default(), lineage: None };
                return slots.measure(self.position, self.is_committed || !self.is_mirrored).await;
            }
        };
        Ok(Some(Measured { bytes, is_settled: true }))
    }
}
