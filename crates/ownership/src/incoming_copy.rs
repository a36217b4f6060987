//! The copy that a namespace is receiving, which outlives the request that began it.
//!
//! Requests and the work that they start take turns at it. So a resend waits for the work that its
//! earlier attempt left running, and then finds the results.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::CopyRequest;
use freshet_namespace::StagedCopy;
use freshet_storage::receipts::RequestHash;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

/// How long a copy's objects are kept once nothing works on it. The SDKs resend within 8 s.
const MAX_RESEND_WAIT: Duration = Duration::from_secs(30);

/// One for each namespace, so a copy from another source takes the place of an abandoned one.
#[derive(Default)]
pub(crate) struct IncomingCopy(Arc<AsyncMutex<Progress>>);

/// The sole right to go on with the copy.
pub(crate) type Turn = OwnedMutexGuard<Progress>;

#[derive(Default)]
pub(crate) struct Progress {
    pub staged: StagedCopy,
    /// The request that its snapshot was taken for, if that has an idempotency key.
    pub taken_for: Option<(CopyRequest, RequestHash)>,
    /// When it was first found with nobody at work on it.
    idle_since: Option<Instant>,
}

impl IncomingCopy {
    pub async fn take_turn(&self) -> Turn {
        let mut turn = self.0.clone().lock_owned().await;
        turn.idle_since = None;
        turn
    }

    /// Abandons a copy that nobody has come back for, and says whether one is still under way.
    pub fn expire_or_is_under_way(&self, now: Instant) -> bool {
        let Ok(mut progress) = self.0.try_lock() else { return true };
        if *progress.idle_since.get_or_insert(now) + MAX_RESEND_WAIT <= now {
            *progress = Progress::default();
        }
        !progress.staged.is_empty()
    }
}
