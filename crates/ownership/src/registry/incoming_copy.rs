//! The copy that a namespace is receiving, which outlives the request that began it.
//!
//! Requests and the work that they start take turns at it. So a resend waits for the work that its
//! earlier attempt left running, and then finds the results.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_host::{Instant, Task};
use freshet_model::{CopyRequest, LifeId};
use freshet_namespace::{Context, MAX_RESEND_WAIT, SnapshotId, Source, StagedCopy};
use freshet_storage::receipts::RequestHash;
use freshet_storage::retention::copies::CopyId;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

/// One for each namespace, so a copy from another source takes the place of an abandoned one.
#[derive(Default)]
pub(crate) struct IncomingCopy {
    progress: Arc<AsyncMutex<Progress>>,
    /// The request of a call without a key that has begun during another's turn.
    new_call: Mutex<Option<CopyRequest>>,
}

/// The sole right to go on with the copy.
pub(crate) type Turn = OwnedMutexGuard<Progress>;

#[derive(Default)]
pub(crate) struct Progress {
    pub staged: StagedCopy,
    /// The request that its snapshot was taken for, with its idempotency key if it has one.
    pub taken_for: Option<(CopyRequest, Option<RequestHash>)>,
    /// The life of the source that the snapshot is of, and the copy that is held to it. A swap gives later
    /// copies other ids, even if its request is not there to clear this.
    pub life: Option<(LifeId, CopyId)>,
    /// Which state of that life it is.
    pub snapshot: SnapshotId,
    /// That snapshot, until all of it is staged.
    pub unstaged: Option<HeldSnapshot>,
    /// What the last staging found damaged or missing, if anything.
    pub damage: Option<String>,
    /// When it was first found with nobody at work on it.
    idle_since: Option<Instant>,
    /// Likewise, but attempts that stage nothing do not start it again.
    pub unchanged_since: Option<Instant>,
}

/// A snapshot whose objects are kept between attempts too. If the source is deleted, they are all that
/// is left of it.
pub(crate) struct HeldSnapshot {
    pub source: Source,
    /// What the source knows the copy as.
    pub copy: Option<CopyId>,
    /// How often staging it has failed.
    pub failures: u32,
    /// Tells the source so, until it is dropped.
    pub _renewals: Option<Task<Infallible>>,
}

impl Progress {
    /// Whether it has a whole snapshot, or can still get one without the source's owner.
    pub fn has_snapshot(&self) -> bool {
        self.staged.is_complete() || self.unstaged.is_some()
    }
}

impl IncomingCopy {
    pub async fn take_turn(&self) -> Turn {
        let mut turn = self.progress.clone().lock_owned().await;
        turn.idle_since = None;
        if let Some(request) = self.new_call.lock().take() {
            turn.taken_for.take_if(|earlier| *earlier == (request, None));
        }
        turn
    }

    /// Keeps the resends of this new call from finishing the snapshot of an earlier one that was like it.
    pub fn note_new_call(&self, request: &CopyRequest) {
        *self.new_call.lock() = Some(request.clone());
    }

    /// Whether a request would have to wait for its turn.
    pub fn is_busy(&self) -> bool {
        self.progress.try_lock().is_err()
    }

    /// Abandons a copy that nobody has come back for, and says whether one is still under way.
    /// Its rows may have been deleted from the source, so attempts that hang up keep it for a limited time.
    pub fn expire_or_is_under_way(&self, now: Instant, context: &Context) -> bool {
        let Ok(mut progress) = self.progress.try_lock() else { return true };
        let longest = (context.settings.collect_within() / 4).max(2 * MAX_RESEND_WAIT);
        let unwanted = *progress.idle_since.get_or_insert(now) + MAX_RESEND_WAIT;
        let is_over = unwanted.min(*progress.unchanged_since.get_or_insert(now) + longest) <= now;
        if progress.has_snapshot() && context.cluster.is_in_outage() {
            // Its attempts are refused before they get here, and nothing could be collected anyway.
            progress.idle_since = None;
        } else if is_over {
            *progress = Progress::default();
        }
        progress.has_snapshot() || !progress.staged.is_empty()
    }
}
