//! The last steps of an owner that gives its namespace up, whether to nobody or to a successor.
//!
//! Whoever comes next waits out no quarantine, so the owner must be silent *before* its last head can
//! land. It therefore settles its writes, stops its replica, and only then sends the swap. Stopping
//! is final, since a swap whose outcome is unknown may land at any later time.

use freshet_host::{Instant, planted};
use freshet_model::Error;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::position::Position;
use tokio::sync::MutexGuard;

use crate::failure::no_longer_owner;
use crate::tenure::{Ending, Tenure};
use crate::write::{PausedWrites, Writer};

/// An owner whose log and head stand still, and which still answers queries.
/// Dropping it before [`Self::stop_and_swap`] lets the owner carry on.
pub struct Leaving<'a> {
    tenure: &'a Tenure,
    paused: PausedWrites,
    saved: MutexGuard<'a, SavedHead>,
}

impl<'a> Leaving<'a> {
    pub(crate) async fn begin(
        tenure: &'a Tenure,
        writer: &Writer,
        deadline: Instant,
    ) -> Result<Self, Error> {
        let paused = writer.pause(deadline).await?;
        Ok(Self { tenure, paused, saved: tenure.head.lock().await })
    }

    /// The first empty slot of the owner's log.
    pub fn end_of_log(&self) -> Position {
        self.paused.end
    }

    /// How a release would end the tenure.
    pub fn ending_by_release(&self) -> Ending {
        self.tenure.ending_by_release(&self.saved.head)
    }

    /// The next head, naming no owner.
    pub fn released_head(&self) -> Head {
        self.tenure.revise(&self.saved).released(self.paused.end)
    }

    /// Stops answering, and swaps in `head`. The caller then [ends](Tenure::end) the tenure.
    pub async fn stop_and_swap(&mut self, head: Head) -> Result<SavedHead, Error> {
        assert_ne!(
            head.owner,
            Some(self.tenure.incarnation),
            "the last head names another or none"
        );
        if planted("handover-serves-through-swap") && head.owner.is_some()
            || planted("release-serves-through-swap") && head.owner.is_none()
        {
            self.tenure.swap_head(&mut self.saved, head).await?;
            self.tenure.replica.stop();
            return Ok(self.saved.clone());
        }
        if !self.tenure.replica.stop() {
            return Err(no_longer_owner());
        }
        self.tenure.swap_head(&mut self.saved, head).await?;
        Ok(self.saved.clone())
    }
}
