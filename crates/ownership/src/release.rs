//! Giving a namespace up: settle the appends, stop taking snapshots, then swap the head.
//! Once the swap is sent the release is final, whatever its outcome, so a successor needs no quarantine.

use std::time::Duration;

use freshet_host::planted;
use freshet_model::Error;
use freshet_namespace::failure::no_longer_owner;
use freshet_namespace::tenure::{Ending, Namespace};
use freshet_storage::head::SavedHead;
use freshet_storage::position::Position;

/// Writes that do not settle in this time keep the namespace here for now.
pub(crate) const PAUSE_LIMIT: Duration = Duration::from_secs(5);

pub(crate) async fn release(namespace: &Namespace) -> Result<(), Error> {
    let (_paused, end) = namespace.pause_writes(namespace.context.host.now() + PAUSE_LIMIT).await?;
    release_paused(namespace, &mut *namespace.head.lock().await, end).await
}

/// The caller has paused writes, and the log ends at `end`.
pub(crate) async fn release_paused(
    namespace: &Namespace,
    saved: &mut SavedHead,
    end: Position,
) -> Result<(), Error> {
    let ending = if namespace.is_tidy(&saved.head) { Ending::Tidy } else { Ending::Untidy };
    let head = namespace.revise(saved).released(end);
    if !planted("release-serves-through-swap") {
        namespace.stop_serving().ok_or_else(no_longer_owner)?;
    }
    namespace.swap_head(saved, head).await?;
    namespace.end(ending);
    metrics::counter!("freshet_releases_total", "kind" => "free").increment(1);
    Ok(())
}
