//! The destination's side of a copy that its client starts, and then polls.
//!
//! The start is a change like any other: it is judged by its client's key or count, and leaves a receipt. It is
//! answered only once the copy has its snapshot. The copy itself goes by the key in its token, and is held to the
//! snapshot that its token names: whatever is lost meanwhile, it gives those rows or fails.

use std::sync::Arc;

use freshet_model::{CopyRequest, Error, WriteOutcome};
use freshet_namespace::{Call, CopyStart, Failure, Identity, SnapshotId};
use freshet_storage::errors::unavailable;
use freshet_storage::indexer::Indexer;
use freshet_storage::receipts::Refusal;

use super::attempt::{Attempt, Staging};
use crate::registry::Registry;

/// What an attempt at such a copy has besides its request.
pub struct Background {
    /// The client's own identity, if the attempt is only to start the copy.
    pub starter: Option<Identity>,
    /// False once its receipt could have expired. The copy that is under way can still be finished.
    pub may_begin: bool,
    /// What the copy gets, unless it has ended already.
    pub refusal: Option<Error>,
    /// That with which its start was answered.
    pub snapshot: SnapshotId,
}

/// See [`Namespaces::copy_in_background`](crate::Namespaces::copy_in_background).
pub(crate) async fn in_background(
    registry: &Arc<Registry>,
    local: &Indexer,
    asked: (&Call, &CopyRequest),
    identity: Identity,
    Background { starter, may_begin, refusal, snapshot }: Background,
) -> Result<(WriteOutcome, i64), Failure> {
    let mut attempt = Attempt::begin(registry, local, asked, identity).await?;
    (attempt.may_begin, attempt.refusal, attempt.promised) = (may_begin, refusal, snapshot);
    let (host, owner, call) = (&registry.context.host, &attempt.owned.owner, asked.0);
    let Some(starter) = starter else {
        let outcome = attempt.run().await?;
        let stamp = attempt.recorded_end().await.ok().flatten().map(|finished| finished.stamp);
        return Ok((outcome, stamp.unwrap_or_else(|| host.wall_time())));
    };
    if let Some(first) = owner.earlier_outcome(call, starter).await? {
        return Ok((first.repeated(), host.wall_time()));
    }
    let begun = host.until(call.deadline, attempt.begin_staging()).await;
    let is_busy = |_| unavailable("the copy has no snapshot yet; send the request again");
    let snapshot = match begun.map_err(is_busy)? {
        Ok(Staging::Begun(_, snapshot)) => snapshot,
        Ok(Staging::Complete(turn)) => turn.snapshot,
        Ok(Staging::Repeat(_)) => SnapshotId::default(),
        Err(failure) => match attempt.fail(failure).await {
            // That is its ending, which a poll will tell.
            Err(Failure::Error(ending)) if Refusal::of(&ending).is_some() => SnapshotId::default(),
            ended => ended.map(|_| SnapshotId::default())?,
        },
    };
    let started_ms = registry.context.bucket.time_of_day();
    let start = CopyStart { snapshot, started_ms, is_repeat: false };
    let started = owner.note_start(&attempt.renewed_call(), starter, start.into_outcome()).await?;
    Ok((started, host.wall_time()))
}
