//! Remembering that the bucket has kept old versions, in which purged rows remain.
//!
//! Turning versioning off deletes none, and no reply shows them afterwards. So a node that meets it leaves an empty
//! note, which only the operator deletes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, OldVersions};
use freshet_host::{Backoff, Host};
use freshet_model::Error;
use tokio::sync::OnceCell;

use crate::errors::unreachable;
use crate::paths::KEPT_VERSIONS;

/// Some stores name versions and have none, so only so many writes wait for the reading of one.
const MAX_READS: u64 = 3;

/// Between looks at what the replies have shown, which cost no request.
const LOOK_PERIOD: Duration = Duration::from_millis(250);
const RETRIES: Backoff = Backoff::new(LOOK_PERIOD, Duration::from_secs(60));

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

/// Leaves the note even if no client writes, since collections and restores leave old versions too. The replies
/// to the process's pulse show them. Returns once the note is there, or the store has said that it has no versions.
pub async fn note_once_seen(host: Host, bucket: Bucket) {
    while bucket.old_versions() == OldVersions::Unseen {
        host.sleep(LOOK_PERIOD).await;
    }
    let mut retries = RETRIES;
    while !matches!(bucket.keeps_versions().await, Ok(false)) {
        // A read that failed gives true as well, and is no ground for a lasting note.
        if bucket.old_versions() == OldVersions::Kept && may_remain(&bucket).await.is_ok() {
            return;
        }
        host.sleep(retries.next_pause()).await;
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
