//! The *outline* of an entry that is under a customer's key: its receipts, without the answers that hold ids or
//! values, in an object outside that key.
//!
//! A namespace can be deleted while its key is revoked. Without outlines, nothing would then say which calls its
//! unindexed log had applied, and the name would have to refuse every idempotency key that it does not know.
//! An outline says nothing of whether its entry counts, so it is read only for one that does.

use freshet_bucket::Bucket;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use serde::{Deserialize, Serialize};

use super::{NameHash, Slots};
use crate::errors::{damaged, missing, unreachable, unreadable};
use crate::head::claims::{Claims, Stamp};
use crate::paths::Part;
use crate::position::Position;
use crate::receipts::Receipt;

/// It says whose it is as its entry does, since another's would let a resend pass for a new call.
#[derive(Serialize, Deserialize)]
struct Outline {
    namespace: NameHash,
    position: Position,
    claim: Option<Stamp>,
    #[serde(with = "freshet_format::packed")]
    receipts: Vec<Receipt>,
}

impl Stored for Outline {
    const MAGIC: [u8; 4] = *b"FROL";
}

/// Stores the outline of the entry at `position`, which has these `receipts`.
pub async fn put_outline(
    bucket: &Bucket,
    (name, claims): (&Name, &Claims),
    position: Position,
    receipts: &[Receipt],
) -> Result<(), Error> {
    let body = envelope::encode(&Outline {
        namespace: NameHash::of(name),
        position,
        claim: claims.stamp_of(position.epoch),
        receipts: receipts.iter().cloned().map(Receipt::without_answer).collect(),
    });
    bucket.put(&Part::Outline(position).key(name), body).await.map(drop).map_err(unreachable)
}

impl Slots<'_> {
    /// The receipts in the outline of the entry at `position`. One that is missing is damage.
    pub async fn read_outline(self, position: Position) -> Result<Vec<Receipt>, Error> {
        let key = Part::Outline(position).key(self.name);
        let object = self.room.get(self.bucket, &key).await?.ok_or_else(|| missing(&key))?;
        let outline: Outline =
            envelope::decode(&object.body).map_err(|error| unreadable(&key, error))?;
        let claim = self.lineage.and_then(|(claims, _)| claims.stamp_of(position.epoch));
        let is_ours = (outline.namespace, outline.position) == (NameHash::of(self.name), position)
            && claim.is_none_or(|ours| outline.claim == Some(ours));
        if is_ours { Ok(outline.receipts) } else { Err(damaged(&key, "it is another entry's")) }
    }
}
