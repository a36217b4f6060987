//! Markers, and the rule that keeps a late PUT from escaping collection.
//!
//! A PUT can land long after its sender has died or been replaced, and so after a sweep has looked.
//! A sweep therefore looks twice, a *watch period* apart, before it deletes a marker. In return, a
//! process sends data only during the first quarter of a period that it knows to be still ahead.
//! Even with clocks that run 10% off, that leaves each PUT half a period in which to land, whatever
//! becomes of its sender.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_host::{Host, Instant};
use freshet_model::{Error, Name};

use crate::errors::unreachable;
use crate::paths::{self, Marker};
use crate::position::Epoch;

/// However soon orphans are to be collected, a quarter of the period must be ample for saving a marker.
const MIN_WATCH_PERIOD: Duration = Duration::from_secs(20);

/// The least time between a sweep's first and last looks at a marker's namespace.
pub fn watch_period(collect_within: Duration) -> Duration {
    (collect_within / 2).max(MIN_WATCH_PERIOD)
}

/// Until when data may be sent, if no sweep could start to watch before `start`.
pub fn last_time_to_put(start: Instant, watch_period: Duration) -> Instant {
    start + watch_period / 4
}

/// Saves a marker under a new id, since a sweep may be about to delete any earlier one.
pub async fn put_marker(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    epoch: Epoch,
) -> Result<ObjectId, Error> {
    let marker = epoch.object_id(host.token());
    bucket.put(&paths::marker(name, marker), Bytes::new()).await.map_err(unreachable)?;
    Ok(marker)
}

/// Saves a marker that no sweep acts on before `due`. It watches for no PUT, so one visit is enough.
pub async fn put_reminder(
    bucket: &Bucket,
    name: &Name,
    id: ObjectId,
    due: i64,
) -> Result<(), Error> {
    let reminder = Marker { id, due: Some(due) };
    bucket.put(&reminder.key(name), Bytes::new()).await.map_err(unreachable)
}

/// Runs `put`, but only before `allowed_until`. After that it is held back, retries and further parts
/// included, until `renew` has given a later time.
pub async fn put_while_watched<T, Renewal: Future<Output = Result<Instant, Error>>>(
    host: &Host,
    mut allowed_until: Instant,
    renew: impl Fn() -> Renewal,
    put: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let mut put = pin!(put);
    loop {
        // The clock is read before every step, since a timer may fire late after a pause.
        let step = poll_fn(|context| match host.now() < allowed_until {
            true => put.as_mut().poll(context).map(Some),
            false => Poll::Ready(None),
        });
        match step.await {
            Some(result) => return result,
            None => allowed_until = renew().await?,
        }
    }
}
