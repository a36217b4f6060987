//! Which of its namespace's past an owner keeps in [restore points](freshet_storage::head::restore_points),
//! and for how long.
//!
//! A purge that is asked for ends every retention, and until it is done only a deletion is retained. A deletion
//! always is, for its whole time, unless the retention is 0. It [prepares](super::deletion) for that.
//!
//! Points are dated and expired by the store's time of day, so that no node's clock can shorten a retention.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_model::{Error, Properties, ScalarType, Schema};
use freshet_storage::head::past::{Past, Positions, UNDATED};
use freshet_storage::head::restore_points::{RestorePoint, Retained, SPANS_PER_RETENTION};
use freshet_storage::head::{Contents, Head};
use freshet_storage::retention::copies::CopyId;

use crate::context::Context;
use crate::owner::tenure::Tenure;
use crate::purge_times::is_rewritten;
use crate::state::State;

/// Reading an entry takes about as long as indexing this much, however small it is.
const MIN_ENTRY_BYTES: u64 = 64 << 10;

/// Without a retention, the slack must come out of the minute that every deadline has to spare.
const MAX_DEFAULT_SLACK: Duration = Duration::from_secs(5);

/// The retention that was set for a namespace with these `properties`, or else for all.
pub(crate) fn chosen_period(context: &Context, properties: &Properties) -> Option<Duration> {
    properties.retention.or(context.settings.retention)
}

/// For how long the states under `head` are kept once they are left behind. `None` if they are not.
pub(crate) fn period(context: &Context, head: &Head, is_deletion: bool) -> Option<Duration> {
    let is_purging = head.purging.request.is_some() && !is_deletion;
    let by_default = || is_deletion.then(|| context.settings.time_to_undelete());
    let period = chosen_period(context, &head.properties).or_else(by_default)?;
    (!is_purging && !period.is_zero()).then_some(period)
}

/// What is added to a deletion's `period`, since it is dated before it is saved and acknowledged. Its point never
/// grows, so the time that the deadline allows for growing serves for that.
pub(crate) fn slack(period: Duration, is_by_default: bool) -> Duration {
    let slack = period / SPANS_PER_RETENTION;
    if is_by_default { slack.min(MAX_DEFAULT_SLACK) } else { slack }
}

/// Refuses to delete or replace the namespace while its `head` has no room for the past that this would leave.
pub(crate) fn check_room(tenure: &Tenure, head: &Head, is_deletion: bool) -> Result<(), Error> {
    let Some(full_until) = head.restore_points.full_until() else { return Ok(()) };
    let Some(rows) = tenure.replica.documents()?.snapshot().map(|it| it.size().rows) else {
        return Ok(());
    };
    let period = chosen_period(&tenure.context, &head.properties);
    if period.map_or(is_deletion || rows == 0, |it| it.is_zero()) {
        return Ok(());
    }
    let reason = "this name has been deleted too often within its retention: wait for its oldest \
                  past to end, purge it, or set its `retention_seconds` to 0";
    let wait_ms = full_until.saturating_sub(tenure.context.bucket.time_of_day()).max(1_000);
    Err(Error::Overloaded {
        reason: reason.into(),
        retry_after: Duration::from_millis(wait_ms as u64),
    })
}

/// What `head` keeps by itself, given the `state` that follows it. `None` if there is nothing to read.
pub(crate) fn past_of(head: &Head, state: &State) -> Option<Past> {
    state.documents.snapshot()?;
    let log = state.tail.iter().map(|entry| entry.position).collect();
    Some(past_with(head, head.contents.clone()?, log))
}

fn past_with(head: &Head, contents: Contents, log: Positions) -> Past {
    Past {
        contents: Arc::new(contents),
        log,
        properties: head.properties.clone(),
        purging: head.purging.clone(),
        old_entries: head.old_entries.clone(),
    }
}

/// The same for a namespace that could not be loaded, and that is deleted with this commit `stamp`.
fn unloaded_past(tenure: &Tenure, head: &Head, stamp: i64) -> Option<Past> {
    let log = tenure.unloaded_log.get()?.clone();
    // If only its log says that it exists, the first entry brings the schema and the date.
    let created = || {
        let schema = Schema::new(ScalarType::Uint, Vec::new(), Vec::new());
        let has_date = head.is_new() && log.iter().next().is_some();
        Contents::created(schema.into(), if has_date { UNDATED } else { stamp.saturating_sub(1) })
    };
    Some(past_with(head, head.contents.clone().unwrap_or_else(created), log))
}

/// Settings have no commit stamps, so a copy of the `past` inherits those of the present. If that namespace
/// is gone, any hold on it had been lifted. `point` keeps that past, unless the head itself does.
pub(crate) fn inherit_settings(past: &mut Past, point: Option<u64>, head: &Head) {
    let mut own = head.contents.iter().flat_map(|it| head.restore_points.leading_to(it));
    if point.is_none_or(|id| own.any(|it| it.id == id)) {
        past.properties = head.properties.clone();
    } else {
        past.properties.read_only = false;
    }
}

/// Has the `new` head keep what is still wanted of the `old` one. The caller holds the head's lock.
pub(crate) fn keep_what_is_wanted(
    tenure: &Tenure,
    old: &Head,
    new: &mut Head,
) -> Result<(), Error> {
    let is_unloaded = tenure.replica.read(|it| it.documents.existing().is_err()) == Ok(true);
    let is_unchanged = (old.position, &old.contents) == (new.position, &new.contents);
    if is_unchanged || old.contents.is_none() && !is_unloaded {
        return Ok(());
    }
    let (context, points) = (&tenure.context, &old.restore_points);
    // A load that replaces rows is a deletion and a creation in one swap.
    let life = |head: &Head| head.contents.as_ref().map(Contents::life);
    let has_rows = |it: &State| it.documents.snapshot().is_some_and(|it| it.size().rows > 0);
    let is_deletion =
        new.contents.is_none() || life(new) != life(old) && tenure.replica.read(has_rows)?;
    let copies_that = |test: &dyn Fn(&CopyId) -> bool| {
        BTreeSet::from_iter(old.copies.all().map(|it| &it.id).filter(|it| test(it)).cloned())
    };
    let is_reading = |copy: &CopyId| tenure.renewals.is_reading(copy, tenure.age());
    let readers = copies_that(&|copy| points.read_by(copy).is_none() && is_reading(copy));
    // A copy keeps to the life that it began in. If a deletion of that was undone, this one leaves a later state.
    let is_of_this_life = |point: &RestorePoint| Some(point.past.contents.life()) == life(old);
    let fallback_for =
        copies_that(&|copy| is_deletion && points.fallback_for(copy).is_none_or(is_of_this_life));
    let period = period(context, old, is_deletion).filter(|_| new.stamp() > old.stamp());
    if readers.is_empty() && fallback_for.is_empty() && period.is_none() {
        return Ok(());
    }

    let state = tenure.replica.read(State::clone)?;
    let past =
        if is_unloaded { unloaded_past(tenure, old, new.stamp()) } else { past_of(old, &state) };
    let Some(mut past) = past else { return Ok(()) };
    // A request stays in a point only while that has some of what was to be purged.
    if state.documents.snapshot().is_some_and(|it| is_rewritten(it, &old.purging)) {
        past.purging.request = None;
    }
    let indexed = state.tail.iter().take_while(|entry| entry.position < new.position);
    let log_bytes = indexed.map(|entry| entry.backlog_bytes.max(MIN_ENTRY_BYTES)).sum();
    let (until_stamp, now) = (new.stamp(), context.bucket.time_of_day());
    let is_by_default = chosen_period(context, &old.properties).is_none();
    let period = period.map(|it| if is_deletion { it + slack(it, is_by_default) } else { it });
    let retain = |period| Retained {
        until_stamp,
        taken_at: now,
        grown_at: now,
        period,
        log_bytes,
        is_by_default,
    };
    // A log that holds another cluster's entries cannot be restored.
    let retained = period.filter(|_| new.foreign_log_before == old.foreign_log_before).map(retain);
    let (point, deleted) =
        (RestorePoint::new(old.revision, past), is_deletion.then(|| tenure.age()));
    let absent_until = deleted.and(new.contents.as_ref()).map(|it| it.updated_at);
    new.restore_points.add(RestorePoint {
        deleted,
        absent_until,
        retained,
        readers,
        fallback_for,
        ..point
    });
    Ok(())
}
