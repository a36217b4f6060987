//! What an administrator may ask about [purging](freshet_storage::retention::purging), and is told of it.

use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::{Error, Overview, PurgeChange, PurgeStatus, refuse};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::{Aspect, Head};
use freshet_storage::retention::purging::wait_ms;

use crate::failure::Failure;
use crate::owner::retention::chosen_period;
use crate::owner::tenure::Tenure;
use crate::settings::Settings;
use crate::state::State;

const KEEPS_VERSIONS: &str = "no purge is running, but deleted rows remain in the old versions that \
    the bucket keeps: let those expire, or turn versioning off, delete them, restart the nodes \
    and delete the object `kept-versions`. On Google, also turn soft delete off, and say so with \
    --soft-delete-is-off";

/// Refuses a time that is over the operator's, or that sweeps could not keep to for a namespace that
/// nobody owns.
pub(crate) fn check_change(change: PurgeChange, settings: &Settings) -> Result<(), Error> {
    let (least, most) = (settings.collect_within(), settings.purge_within);
    if matches!(change, PurgeChange::Within(Some(time)) if !(least..=most).contains(&time)) {
        refuse!("`within_seconds` must be from {} to {}", least.as_secs(), most.as_secs());
    }
    Ok(())
}

/// The head, and the state that goes with it. No proof vouches for them yet.
async fn read(tenure: &Tenure, deadline: Instant) -> Result<(Head, State), Error> {
    let saved = tenure.context.cluster.wait_for_bucket(deadline, tenure.head.lock()).await;
    let saved = saved.ok_or_else(|| unavailable("the namespace's head is being changed"))?;
    Ok((saved.head.clone(), tenure.replica.read(State::clone)?))
}

/// How purging will stand after `change`. Call it while writes are paused, so that no other change comes between.
pub(crate) async fn foresee(
    tenure: &Tenure,
    change: PurgeChange,
    deadline: Instant,
) -> Result<PurgeStatus, Error> {
    let (mut head, State { documents, .. }) = read(tenure, deadline).await?;
    if let PurgeChange::Within(time) = change {
        head.purging.within = time;
    }
    let status = describe(tenure, &head, &documents.with_hidden_rows());
    Ok(PurgeStatus { is_purging: status.is_purging || change == PurgeChange::Now, ..status })
}

/// Whether a purge would end anything that a client could still restore. Call it while writes are paused.
pub(crate) async fn has_history(tenure: &Tenure, deadline: Instant) -> Result<bool, Error> {
    let (head, state) = read(tenure, deadline).await?;
    let keeps_log =
        chosen_period(&tenure.context, &head.properties).is_some_and(|it| !it.is_zero());
    let has_point = head.restore_points.all().iter().any(|point| point.retained.is_some());
    Ok(has_point || keeps_log && !state.tail.is_empty())
}

/// How purging stands, with every change that has been acknowledged.
pub(crate) async fn status(tenure: &Tenure, deadline: Instant) -> Result<PurgeStatus, Failure> {
    let (head, State { documents, has_remains, was_deleted, .. }) = read(tenure, deadline).await?;
    tenure.before_reply(Aspect::Settings, deadline).await?;
    let with_hidden_rows = documents.with_hidden_rows();
    if documents.existing()?.is_none() && !has_remains && !was_deleted {
        return Err(not_found(&tenure.name).into());
    }
    let status = describe(tenure, &head, &with_hidden_rows);
    if (!status.is_purging || status.purged_at.is_some()) && can_never_finish(tenure).await? {
        return Err(Error::Invalid(KEEPS_VERSIONS.into()).into());
    }
    Ok(status)
}

/// Whether the bucket keeps what a purge deletes.
pub(crate) async fn can_never_finish(tenure: &Tenure) -> Result<bool, Error> {
    tenure.context.may_keep_deleted().await
}

/// How purging stands after a change of it has been answered.
pub(crate) async fn status_after_change(
    tenure: &Tenure,
    deadline: Instant,
) -> Result<PurgeStatus, Error> {
    let saved = tenure.context.host.until(deadline, tenure.head.lock()).await;
    let saved =
        saved.map_err(|_| Error::Unsettled("the new status could not be read back".into()))?;
    let summary = tenure.replica.summary_after_update()?;
    let status = describe(tenure, &saved.head, &summary.with_hidden_rows);
    drop(saved);
    tenure.await_floor_after_change(deadline).await?;
    Ok(status)
}

fn describe(tenure: &Tenure, head: &Head, with_hidden_rows: &[ObjectId]) -> PurgeStatus {
    let (host, settings) = (&tenure.context.host, &tenure.context.settings);
    let (purging, Overview { deleted_at, purged_at, .. }) = (&head.purging, head.overview());
    let dates = purging.dates_of(with_hidden_rows, host.wall_time());
    let within = purging.within(settings.purge_within);
    let in_log = tenure.replica.read(State::hidden_in_log_since).ok().flatten();
    let in_log = in_log.map(|since| since.min(host.wall_time()));
    let oldest = dates.into_iter().map(|(_, since)| since).chain(in_log).min();
    let deadline = oldest
        .map(|since| since.saturating_add(wait_ms(within).saturating_mul(2)).max(host.wall_time()));
    PurgeStatus { within, deadline, is_purging: purging.request.is_some(), deleted_at, purged_at }
}
