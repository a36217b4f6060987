//! Gives inherited log entries back a key that they have lost.
//!
//! A replay does that for what it reads. But an owner that was a follower has its tail already, and reads none of it.

use std::sync::Arc;
use std::time::Duration;

use freshet_model::Error;
use freshet_storage::log::{has_lost_key, restore_key};
use freshet_storage::position::Position;
use futures::{StreamExt, stream};

use super::collect::Collector;
use super::tenure::Tenure;

/// Most tails are indexed by then, and need no look.
const CHECK_AFTER: Duration = Duration::from_secs(5);
const CONCURRENT_ENTRIES: usize = 8;

/// Runs in the background, until it is done or the tenure ends.
pub(super) async fn check(tenure: Arc<Tenure>, collector: Arc<Collector>) {
    let (tenure, collector) = (&*tenure, &collector);
    let check_all = async {
        tenure.context.host.sleep(CHECK_AFTER).await;
        let head = tenure.saved_head().await.head;
        let tail =
            tenure.replica.read(|state| Vec::from_iter(state.tail.iter().map(|it| it.position)));
        let mut inherited = tail.unwrap_or_default();
        inherited.retain(|it| it.epoch < tenure.epoch && head.mirrors(it.epoch));
        let check_one = |position| async move {
            if let Err(error) = tenure.context.persist(|| repair(tenure, collector, position)).await
            {
                tracing::warn!(namespace = %tenure.name, %error, "could not check a log entry's keys");
            }
        };
        stream::iter(inherited).for_each_concurrent(CONCURRENT_ENTRIES, check_one).await;
    };
    tokio::select! {
        biased;
        _ = tenure.ended() => {}
        () = check_all => {}
    }
}

async fn repair(
    tenure: &Tenure,
    collector: &Arc<Collector>,
    position: Position,
) -> Result<(), Error> {
    let Tenure { context, name, replica, .. } = tenure;
    let is_needed =
        || replica.read(|state| state.tail.front().is_some_and(|it| it.position <= position));
    if !is_needed()? || !has_lost_key(&context.bucket, name, position).await? || !is_needed()? {
        return Ok(());
    }
    // The entry may be indexed and collected before the copy lands, so a sweep must look for that.
    let _marked = collector.keep_marker();
    collector.ensure_marker().await?;
    collector.leave_to_sweep();
    let put = |bucket| async move { restore_key(&context.host, &bucket, name, position).await };
    collector.put_watched(&tenure.encryption()?, put).await
}
