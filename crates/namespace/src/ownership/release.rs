//! Giving a namespace up: settle the appends, stop taking snapshots, then swap the head.
//! Once the swap is sent the release is final, whatever its outcome, so a successor needs no quarantine.

use std::time::Duration;

use freshet_host::planted;
use freshet_model::Error;

use crate::failure::no_longer_owner;
use crate::head::SavedHead;
use crate::namespace::{Ending, Namespace};
use crate::position::Position;

/// Writes that do not settle in this time keep the namespace here for now.
pub(super) const PAUSE_LIMIT: Duration = Duration::from_secs(5);

impl Namespace {
    pub(super) async fn release(&self) -> Result<(), Error> {
        let (_paused, end) = self.pause_writes(self.context.host.now() + PAUSE_LIMIT).await?;
        self.release_paused(&mut *self.head.lock().await, end).await
    }

    /// The caller has paused writes, and the log ends at `end`.
    pub(super) async fn release_paused(
        &self,
        saved: &mut SavedHead,
        end: Position,
    ) -> Result<(), Error> {
        let ending = if self.is_tidy(&saved.head) { Ending::Tidy } else { Ending::Untidy };
        let head = self.revise(saved).released(end);
        if !planted("release-serves-through-swap") {
            self.stop_serving().ok_or_else(no_longer_owner)?;
        }
        self.swap_head(saved, head).await?;
        self.end(ending);
        metrics::counter!("freshet_releases_total", "kind" => "free").increment(1);
        Ok(())
    }
}
