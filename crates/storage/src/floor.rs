//! Floors: a second record of how far a namespace has come.
//!
//! Nothing in a head shows that it is the latest, and nothing in an empty slot shows that it was never
//! filled. So an owner notes both in another object, just after the fact. A head or a log that falls
//! short of that is damage. A floor only ever lags, so it raises no false alarm, and it never goes down.

use freshet_bucket::{Bucket, Swapped, Tag};
use freshet_format::envelope::{self, Stored};
use freshet_format::{Damaged, DecodeError};
use freshet_model::{Error, Name};
use serde::{Deserialize, Serialize};

use crate::errors::{unavailable, unreachable, unreadable};
use crate::paths;
use crate::position::{Epoch, Position, Slot};

/// A swap is lost only to an earlier owner's last one, or to a late copy of our own.
const MAX_SWAPS: usize = 4;

/// What is known to have been in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// A head of this revision was saved.
    pub revision: u64,
    /// Whether that head had contents.
    pub exists: bool,
    /// An owner had applied the log up to here.
    pub applied: Position,
    /// That head's [origin](crate::head::Head::origin).
    #[serde(default)]
    pub origin: Option<u64>,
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
}

impl Floor {
    /// Says only that there has been a head.
    pub const LOWEST: Self = Self {
        revision: 0,
        exists: true,
        applied: Position { epoch: Epoch(1), slot: Slot(0) },
        origin: None,
    };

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
    fn encode(self, name: &Name) -> bytes::Bytes {
        let (file, parity) = (FloorFile { name: name.clone(), floor: self }, !self.exists);
        envelope::encode_padded(&file, |bytes| (bytes + usize::from(parity)) % 2)
    }

    fn decode(bytes: &[u8], name: &Name) -> Result<Self, DecodeError> {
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
}

impl SavedFloor {
    /// Makes the bucket's floor cover `wanted`. A damaged one is replaced. Pass the result to the next
    /// call, which then needs no read.
    pub async fn raise(
        mut known: Option<Self>,
        bucket: &Bucket,
        name: &Name,
        wanted: Floor,
    ) -> Result<Self, Error> {
        let key = paths::floor(name);
        for _ in 0..MAX_SWAPS {
            let saved = match known.take() {
                Some(saved) => saved,
                None => Self::read(bucket, name).await?,
            };
            if saved.floor.is_some_and(|floor| floor.covers(wanted)) {
                return Ok(saved);
            }
            let floor = saved.floor.map_or(wanted, |floor| floor.merged(wanted));
            match bucket.swap(&key, saved.tag.as_ref(), floor.encode(name)).await {
                Swapped::Saved(tag) => return Ok(Self { floor: Some(floor), tag: Some(tag) }),
                Swapped::NotSaved => {}
                Swapped::Unknown(error) => return Err(unreachable(error)),
            }
        }
        Err(unavailable("the floor keeps changing"))
    }

    async fn read(bucket: &Bucket, name: &Name) -> Result<Self, Error> {
        let key = paths::floor(name);
        let Some(object) = bucket.get(&key).await.map_err(unreachable)? else {
            return Ok(Self::default());
        };
        let floor = match Floor::decode(&object.body, name) {
            Ok(floor) => Some(floor),
            Err(DecodeError::Damaged(_)) => None,
            Err(error) => return Err(unreadable(&key, error)),
        };
        Ok(Self { floor, tag: Some(object.tag) })
    }
}
