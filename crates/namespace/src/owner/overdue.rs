//! Holding back a change whose [restore point](super::retention) would keep deleted rows past their deadline.
//!
//! No indexer rewrites a point, and none is cut short. So the change waits for the rewriting, and is then refused.

use std::time::Duration;

use freshet_cluster::Role;
use freshet_model::Error;
use freshet_storage::head::Head;
use freshet_storage::retention::purging::wait_ms;

use crate::context::Context;
use crate::owner::retention::{chosen_period, period};
use crate::owner::tenure::Tenure;
use crate::purge_times::{has_deleted_before, is_rewritten};

/// How long a request waits for segments to be rewritten, and the pause between its looks.
const REWRITING_LIMIT: Duration = Duration::from_secs(15);
const REWRITING_POLL: Duration = Duration::from_millis(100);

/// A point may keep rows that were deleted this lately, since every deadline has a minute to spare.
const ALWAYS_KEPT: Duration = Duration::from_secs(20);

/// Waits a while for [`check_deletion`] to pass.
pub(crate) async fn before_deletion(tenure: &Tenure, head: &Head) {
    let Context { host, settings, .. } = &*tenure.context;
    // More than is due, or in a busy namespace the next segment could always be due by then.
    let before = host.wall_time() - wait_ms(head.purging.within(settings.purge_within)) / 2;
    let hasten = |time: &mut i64| std::mem::replace(time, before.max(*time)) < before;
    let is_refused = |head: &Head| {
        check_deletion(tenure, head)
            .inspect_err(|_| _ = tenure.hastened.send_if_modified(hasten))
            .is_err()
    };
    outlast(tenure, is_refused).await;
}

/// Refuses a deletion that would keep what is overdue, or being purged on request. The caller holds the head's lock.
pub(crate) fn check_deletion(tenure: &Tenure, head: &Head) -> Result<(), Error> {
    let documents = tenure.replica.documents()?;
    let kept = documents.snapshot().filter(|_| period(&tenure.context, head, true).is_some());
    if kept.is_some_and(|it| !is_rewritten(it, &head.purging))
        || would_keep_overdue(tenure, head, true)
    {
        return Err(refusal());
    }
    Ok(())
}

/// Call it with the `head` that an undeletion or a copy has just saved. Its rows may have been deleted a retention ago.
pub(crate) fn note_filled(tenure: &Tenure, head: &Head) {
    let is_overdue = would_keep_overdue(tenure, head, false);
    *tenure.filled_overdue.lock() = is_overdue.then(|| tenure.context.host.now());
}

/// Holds a write back until those rows are rewritten, or until that has taken so long that it must have met a fault.
pub(crate) async fn before_write(tenure: &Tenure) -> Result<(), Error> {
    let Context { host, settings, .. } = &*tenure.context;
    let Some(filled) = *tenure.filled_overdue.lock() else { return Ok(()) };
    let must_wait = |head: &Head| {
        host.now() < filled + settings.collect_within() && would_keep_overdue(tenure, head, false)
    };
    if !Box::pin(outlast(tenure, must_wait)).await {
        return Err(refusal());
    }
    tenure.filled_overdue.lock().take_if(|it| *it == filled);
    Ok(())
}

/// Says whether `holds` ceased to be true of the head in time.
async fn outlast(tenure: &Tenure, holds: impl Fn(&Head) -> bool) -> bool {
    let host = &tenure.context.host;
    let ceased = async {
        while holds(&tenure.head.lock().await.head) {
            host.sleep(REWRITING_POLL).await;
        }
    };
    host.timeout(REWRITING_LIMIT, ceased).await.is_ok()
}

fn would_keep_overdue(tenure: &Tenure, head: &Head, is_deletion: bool) -> bool {
    let context @ Context { settings, host, cluster, .. } = &*tenure.context;
    // The deadline counts only from when there is an indexer again, and the point ends within that.
    let has_indexer = cluster.view().roster.members.iter().any(|it| it.role == Role::Indexer);
    if !has_indexer || period(context, head, is_deletion).is_none() {
        return false;
    }
    let mut allowed = head.purging.within(settings.purge_within);
    // Only a retention that was set lengthens the deadline. Else the time to undelete and a sweep must fit into it.
    if chosen_period(context, &head.properties).is_none() {
        allowed = allowed.saturating_sub(settings.collect_within() / 2);
    }
    let allowed_ms = i64::try_from(allowed.max(ALWAYS_KEPT).as_millis()).unwrap_or(i64::MAX);
    let before = host.wall_time().saturating_sub(allowed_ms);
    let documents = tenure.replica.documents();
    documents.is_ok_and(|it| {
        it.snapshot().is_some_and(|it| has_deleted_before(it, &head.purging, before))
    })
}

fn refusal() -> Error {
    let reason = "deleted rows must be purged before this state can be kept for undoing: try again \
                  later, or set `retention_seconds` to 0 to keep nothing";
    Error::Overloaded { reason: reason.into(), retry_after: Duration::from_secs(1) }
}
