//! Checkpoints of hidden rows, which save an open from comparing the ids of every pair of segments.
//!
//! A row that a committed write hides is hidden for good, so a checkpoint is never wrong, only
//! incomplete. It holds nothing that cannot be worked out again, so losing one costs only time.

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use freshet_search::Checkpoint;
use serde::{Deserialize, Serialize};

use crate::errors::{damaged, missing, unreachable, unreadable};
use crate::paths::Part;

/// What a head says of its checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointInfo {
    /// The object.
    pub object: ObjectId,
    /// The segments that it covers, some of which may have been replaced since.
    pub segments: Vec<ObjectId>,
}

#[derive(Serialize, Deserialize)]
struct CheckpointFile {
    checkpoint: Checkpoint,
    /// Its own id, which no other namespace has. Earlier builds did not say.
    #[serde(default)]
    object: Option<ObjectId>,
}

impl Stored for CheckpointFile {
    const MAGIC: [u8; 4] = *b"FRCP";
}

/// The stored form of `checkpoint`. For a large namespace this takes milliseconds.
pub fn encode_checkpoint(id: ObjectId, checkpoint: Checkpoint) -> bytes::Bytes {
    envelope::encode(&CheckpointFile { checkpoint, object: Some(id) })
}

/// Reads the checkpoint that a head names.
pub async fn read_checkpoint(
    bucket: &Bucket,
    name: &Name,
    id: ObjectId,
) -> Result<Checkpoint, Error> {
    let key = Part::Checkpoint(id).key(name);
    let object = bucket.get(&key).await.map_err(unreachable)?.ok_or_else(|| missing(&key))?;
    let CheckpointFile { checkpoint, object } =
        envelope::decode(&object.body).map_err(|error| unreadable(&key, error))?;
    if object.is_some_and(|its| its != id) {
        return Err(damaged(&key, "it holds another checkpoint"));
    }
    Ok(checkpoint)
}
