//! The last steps of an owner that gives its namespace up, whether to nobody or to a successor.
//!
//! The owner first settles its writes, so that its log and its head stand still. After a release,
//! whoever comes next waits for nothing, so the owner stops answering *before* it sends the swap. In a
//! handover it answers through the swap, as far as its [fence](super::fence) allows, and stops before
//! anybody is told. Stopping is final, since a swap whose outcome is unknown may land at any later time.

use freshet_host::Instant;
use freshet_model::Error;
use freshet_storage::age::AgeClock;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::position::Position;
use tokio::sync::MutexGuard;

use crate::failure::no_longer_owner;
use crate::owner::ending::Ending;
use crate::owner::fence::AskSuccessor;
use crate::owner::tenure::Tenure;
use crate::owner::write::{PausedWrites, Writer};

/// An owner whose log and head stand still, and which still answers queries.
/// Dropping it before either swap lets the owner carry on.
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

    /// Stops answering, and swaps in a head that names nobody. The caller then [ends](Tenure::end)
    /// the tenure.
    pub async fn release(&mut self) -> Result<(), Error> {
        let head = self.released_head();
        if !self.tenure.replica.stop() {
            return Err(no_longer_owner());
        }
        // Its receipts go on ageing until this node opens it again.
        let context = &self.tenure.context;
        context.inherited_receipts.clock(&head, AgeClock::resume(head.age, context.host.now()));
        self.tenure.swap_head(&mut self.saved, head).await
    }

    /// Swaps in `head`, which names the successor, and then stops answering. The caller may now tell
    /// the successor, and then ends the tenure.
    pub async fn hand_over(&mut self, head: Head, ask: AskSuccessor) -> Result<SavedHead, Error> {
        let Tenure { replica, incarnation, fence, .. } = self.tenure;
        assert!(head.owner.is_some_and(|it| it != *incarnation), "it names another node");
        if !replica.is_serving() {
            return Err(no_longer_owner());
        }
        fence.begin_overlap(ask);
        // A swap that fails has ended the tenure, and so has stopped the replica too.
        self.tenure.swap_head(&mut self.saved, head).await?;
        replica.stop();
        Ok(self.saved.clone())
    }
}
