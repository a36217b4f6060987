//! Keeping the head's [notes of unfinished loads](freshet_storage::head::loads).

use std::sync::Arc;

use freshet_host::Instant;
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::head::loads::UnfinishedLoads;
use freshet_storage::head::{Head, SavedHead};
use tokio::sync::oneshot;

use crate::owner::collect::Collector;
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::tenure::Tenure;

/// Runs `work` in its own task, so that a client hanging up cannot leave the head's swap in doubt.
pub(crate) async fn detached<T: Send + 'static>(
    tenure: &Tenure,
    deadline: Instant,
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    let (done, finished) = oneshot::channel();
    tenure.context.host.detach(async move { _ = done.send(work.await) });
    let finished = tenure.context.cluster.wait_for_bucket(deadline, finished).await;
    finished.and_then(Result::ok).ok_or_else(busy)?
}

/// Swaps the head if `edit` changes what it says of loads or of staging. The caller holds the head's lock.
pub(crate) async fn edit_head<T>(
    tenure: &Tenure,
    collector: &Collector,
    saved: &mut SavedHead,
    edit: impl FnOnce(&mut Head) -> T,
) -> Result<T, Error> {
    // Once the tenure has ended, the head may be a successor's.
    tenure.replica.read(|_| ())?;
    let mut head = tenure.revise(saved);
    let (before, edited) = (head.clone(), edit(&mut head));
    if head != before {
        // No client can see the note, so it is safe to ask again.
        let unsaved = |_| unavailable("the note of a load could not be saved");
        change_head(tenure, collector, saved, HeadChange::bare(head)).await.map_err(unsaved)?;
    }
    Ok(edited)
}

/// Has `edit` change the notes, whether or not the caller waits for it.
pub(crate) async fn edit(
    (tenure, collector): (&Arc<Tenure>, &Arc<Collector>),
    deadline: Instant,
    edit: impl FnOnce(&mut UnfinishedLoads) + Send + 'static,
) -> Result<(), Error> {
    let (own, collector) = (tenure.clone(), collector.clone());
    let edit = |head: &mut Head| edit(&mut head.loads);
    let work = async move { edit_head(&own, &collector, &mut *own.head.lock().await, edit).await };
    detached(tenure, deadline, work).await
}

/// Ends the loads of a name that has no namespace to delete, if it has any and the deletion `is_awaited`.
pub(crate) async fn cancel(
    owner @ (tenure, _): (&Arc<Tenure>, &Arc<Collector>),
    deadline: Instant,
    is_awaited: impl FnOnce() -> Result<(), Error>,
) -> Result<(), Error> {
    let saved = tenure.context.cluster.wait_for_bucket(deadline, tenure.head.lock()).await;
    if !saved.ok_or_else(busy)?.head.loads.are_under_way() {
        return Ok(());
    }
    is_awaited()?;
    edit(owner, deadline, UnfinishedLoads::cancel).await
}

fn busy() -> Error {
    unavailable("the namespace's head is being changed")
}
