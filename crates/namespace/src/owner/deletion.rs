//! What a deletion does before and after its swap, so that it leaves
//! a [restore point](super::retention) from which it can be undone.

use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::head::restore_points::Retained;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::lineage::newer_objects::has_foreign_entry;
use freshet_storage::log::{Replay, Room};
use freshet_storage::position::Position;

use crate::context::Context;
use crate::failure::no_longer_owner;
use crate::owner::collect::Collector;
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::overdue;
use crate::owner::retention::{period, slack};
use crate::owner::tenure::Tenure;

/// How long it waits to see whether its log is still its own.
const LOG_CHECK_LIMIT: Duration = Duration::from_secs(2);

/// No deletion that takes less is dated anew.
pub(crate) const SLOW_DELETION: Duration = Duration::from_secs(1);

/// Writes go on meanwhile.
pub(crate) async fn prepare(tenure: &Tenure, deadline: Instant) -> Result<(), Error> {
    tokio::select! {
        biased;
        _ = tenure.ended() => Err(no_longer_owner()),
        done = tenure.context.host.until(deadline, prepare_point(tenure)) => {
            done.unwrap_or_else(|_| Err(unavailable("the namespace's past could not be kept")))
        }
    }
}

async fn prepare_point(tenure: &Tenure) -> Result<(), Error> {
    let head = tenure.saved_head().await.head;
    if period(&tenure.context, &head, true).is_none() {
        return Ok(());
    }
    if let Err(failure) = tenure.replica.documents()?.existing() {
        return find_unloaded_log(tenure, &head, failure).await;
    }
    if !head.properties.read_only {
        overdue::before_deletion(tenure, &head).await;
    }
    Ok(())
}

/// A restore point needs only the places of the entries, and the claim has sealed those.
async fn find_unloaded_log(tenure: &Tenure, head: &Head, failure: Error) -> Result<(), Error> {
    let Context { host, bucket, .. } = &*tenure.context;
    if tenure.unloaded_log.get().is_none() {
        let log = Replay::positions_unread(host, bucket, &tenure.name, head).await?;
        // Another cluster's rows must never be brought back as this namespace's.
        if !(matches!(failure, Error::Damaged(_)) && is_log_foreign(tenure, &log).await) {
            let _ = tenure.unloaded_log.set(log.into_iter().collect());
        }
    }
    Ok(())
}

/// Whether the bucket has put another cluster's entry at one of these places. A deletion is the repair for
/// that, so it goes on if this cannot be found out.
pub(crate) async fn is_log_foreign(tenure: &Tenure, log: &[Position]) -> bool {
    let Tenure { context, name, claims, .. } = tenure;
    let (host, room) = (&context.host, Room::new(&context.host, &context.memory));
    let found = has_foreign_entry(host, &context.bucket, name, (log, claims), &room);
    matches!(host.timeout(LOG_CHECK_LIMIT, found).await, Ok(Ok(true)))
}

/// Dates the point of a deletion or a replacement anew, if its slack is used up. The swap for that may be late by as much again,
/// up to `most_delay`. The caller holds the head's lock.
pub(crate) async fn renew_point(
    tenure: &Tenure,
    collector: &Collector,
    saved: &mut SavedHead,
    most_delay: Duration,
) -> Result<(), Error> {
    let now = tenure.context.bucket.time_of_day();
    // It may have expired meanwhile.
    let point = saved.head.restore_points.before_deletion(saved.head.stamp(), i64::MIN);
    let Some((id, kept)) = point.and_then(|it| Some((it.id, it.retained?))) else { return Ok(()) };
    let used = Duration::from_millis(now.saturating_sub(kept.grown_at).max(0) as u64);
    if used <= slack(kept.period.saturating_sub(used), kept.is_by_default).max(SLOW_DELETION) {
        return Ok(());
    }
    // Once the tenure has ended, the head may be a successor's.
    tenure.replica.read(|_| ())?;
    let renewed = Retained { grown_at: now, period: kept.period + used.min(most_delay), ..kept };
    let mut head = tenure.revise(saved);
    head.restore_points.edit(|point| {
        if point.id == id {
            point.retained = Some(renewed);
        }
    });
    change_head(tenure, collector, saved, HeadChange::bare(head)).await
}
