//! Remembering that the bucket has kept old versions, in which purged rows remain.
//!
//! Turning versioning off deletes none, and no reply shows them afterwards. So a node that meets it leaves an empty
//! note, which only the operator deletes.

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_model::Error;

use crate::errors::unreachable;
use crate::paths::KEPT_VERSIONS;

/// Whether this process has seen the bucket keep versions, or another has noted that.
pub async fn may_remain(bucket: &Bucket) -> Result<bool, Error> {
    let (are_kept, note) = futures::try_join!(bucket.keeps_versions(), bucket.get(KEPT_VERSIONS))
        .map_err(unreachable)?;
    if are_kept && note.is_none() {
        bucket.put(KEPT_VERSIONS, Bytes::new()).await.map_err(unreachable)?;
    }
    Ok(are_kept || note.is_some())
}
