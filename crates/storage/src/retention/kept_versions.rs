//! Remembering that the bucket has kept old versions, in which purged rows remain.
//!
//! Turning versioning off deletes none, and no reply shows them afterwards. So a node that meets it leaves an empty
//! note, which only the operator deletes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use freshet_bucket::{Bucket, OldVersions};
use freshet_model::Error;
use tokio::sync::OnceCell;

use crate::errors::unreachable;
use crate::paths::KEPT_VERSIONS;

/// Some stores name versions and have none, so only so many writes wait for the reading of one.
const MAX_READS: u64 = 3;

/// Leaves the note before a process writes, since versioning and the process may both end before the next purge.
#[derive(Default)]
pub struct VersionWatch {
    reads: AtomicU64,
    noted: OnceCell<bool>,
}

impl VersionWatch {
    /// It makes only a few requests in a process's life, and none if no reply has named a version.
    pub async fn note_if_kept(&self, bucket: &Bucket) -> Result<(), Error> {
        if bucket.old_versions() == OldVersions::Named
            && self.reads.fetch_add(1, Relaxed) < MAX_READS
        {
            // If that fails, a purge asks again.
            let _ = Box::pin(bucket.keeps_versions()).await;
        }
        if bucket.old_versions() == OldVersions::Kept {
            Box::pin(self.noted.get_or_try_init(|| may_remain(bucket))).await?;
        }
        Ok(())
    }
}

/// Whether this process has seen the bucket keep versions, or another has noted that.
pub async fn may_remain(bucket: &Bucket) -> Result<bool, Error> {
    let (are_kept, note) = futures::try_join!(bucket.keeps_versions(), bucket.get(KEPT_VERSIONS))
        .map_err(unreachable)?;
    if are_kept && note.is_none() {
        bucket.put(KEPT_VERSIONS, Bytes::new()).await.map_err(unreachable)?;
    }
    Ok(are_kept || note.is_some())
}
