//! The staged parts of a bulk load: rows that wait in the bucket for an indexer.
//!
//! No head ever names one, and their client still has the rows. So each is stored once, and losing one fails only its load.

use bytes::Bytes;
use freshet_bucket::Object;
use freshet_format::envelope::{self, Stored};
use freshet_format::{ObjectId, packed};
use freshet_host::{Host, Lane};
use freshet_model::{Changes, Error, Name};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::errors::{damaged, missing, unreadable};
use crate::paths::Part;

/// Parts of a few megabytes each, so that a job's reads take a round trip or two.
const CONCURRENT_READS: usize = 32;

#[derive(Serialize, Deserialize)]
struct StagedFile {
    /// Its own id, which no other namespace has.
    object: ObjectId,
    #[serde(with = "packed")]
    changes: Changes,
}

impl Stored for StagedFile {
    const MAGIC: [u8; 4] = *b"FRST";
}

/// The stored form of a part.
pub fn encode_staged(object: ObjectId, changes: Changes) -> Bytes {
    envelope::encode(&StagedFile { object, changes })
}

/// Reads `parts` with `get`, and gives them in the same order.
pub(crate) async fn read_staged<Get: Future<Output = Result<Option<Object>, Error>>>(
    (host, lane): (&Host, Lane),
    get: impl Fn(String) -> Get,
    name: &Name,
    parts: Vec<ObjectId>,
) -> Result<Vec<Changes>, Error> {
    let get = &get;
    let read = |id| async move {
        let key = Part::Staged(id).key(name);
        let body = get(key.clone()).await?.ok_or_else(|| missing(&key))?.body;
        let decoded = host.compute(lane, move || envelope::decode(&body)).await;
        let StagedFile { object, changes } = decoded.map_err(|error| unreadable(&key, error))?;
        if object == id { Ok(changes) } else { Err(damaged(&key, "it holds another part")) }
    };
    stream::iter(parts).map(read).buffered(CONCURRENT_READS).try_collect().await
}
