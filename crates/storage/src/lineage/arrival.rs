//! The note that a copy, a load or an undeletion leaves once its head is saved.
//!
//! Such a change writes no log entry, and its segments are named before the swap. So under an earlier head they would
//! look like those of an attempt that was abandoned, and be collected. The note is stored only after the swap, and its
//! key names that head's revision. A listing therefore [rules out](super::newer_objects) every earlier head.

use freshet_bucket::Bucket;
use freshet_format::envelope::{self, Stored};
use freshet_model::{Error, Name};
use serde::{Deserialize, Serialize};

use crate::errors::unreachable;
use crate::paths::Part;
use crate::position::Arrival;

/// Only its key counts.
#[derive(Serialize, Deserialize)]
struct ArrivalNote {}

impl Stored for ArrivalNote {
    const MAGIC: [u8; 4] = *b"FRAN";
}

/// Stores the note. The head that it names must have been saved.
pub async fn put_arrival(bucket: &Bucket, name: &Name, arrival: Arrival) -> Result<(), Error> {
    let (key, body) = (Part::Arrival(arrival).key(name), envelope::encode(&ArrivalNote {}));
    bucket.put(&key, body).await.map(drop).map_err(unreachable)
}
