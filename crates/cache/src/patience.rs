//! How long a query waits for its turn at a device.
//!
//! A queue that is served in order of arrival can grow until each query gets its turn just as its
//! client gives up. The device is then busy, nothing is answered, and the clients' resends keep it so.
//! So a query that has waited for a small part of its time is refused, before it has cost anything.
//! After that, its [line](crate::line) refuses on arrival those who would fare no better.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use freshet_host::{Host, Instant};

use crate::fetched::FetchError;
use crate::line::Line;

/// A read that waits on purpose, for a fill that is about to end, may wait this many times as long.
const DEFERRED_FACTOR: u32 = 3;

/// The queries that wait at each of the devices' queues, which move at their own paces.
#[derive(Default)]
pub(crate) struct Lines {
    pub blocks: Line,
    pub records: Line,
    pub deferred_at_bucket: Line,
    pub deferred_at_disk: Line,
}

/// That of one round of reads.
#[derive(Clone, Copy)]
pub(crate) struct Patience<'a> {
    host: &'a Host,
    began: Instant,
    /// `None` for work that cannot be refused, such as opening a namespace.
    limit: Option<Duration>,
}

/// Whether the [loads](crate::single_flight) that a round has started are all still waiting. A large
/// round's later loads wait behind its own first ones, which is no reason to refuse it.
#[derive(Clone, Default)]
pub(crate) struct Unbegun(Arc<AtomicBool>);

impl Unbegun {
    pub(crate) fn set(&self, is_unbegun: bool) {
        self.0.store(is_unbegun, Relaxed);
    }
}

impl<'a> Patience<'a> {
    pub(crate) fn new(host: &'a Host, limit: Option<Duration>) -> Self {
        Self { host, began: host.now(), limit }
    }

    pub(crate) fn deferred(self) -> Self {
        Self { limit: self.limit.map(|limit| limit * DEFERRED_FACTOR), ..self }
    }

    /// The same again from now, for a round that has had one turn and needs another.
    pub(crate) fn renewed(self) -> Self {
        Self::new(self.host, self.limit)
    }

    pub(crate) async fn wait_for<T>(
        self,
        line: &Line,
        turn: impl Future<Output = T>,
    ) -> Result<T, FetchError> {
        let Some(limit) = self.limit else { return Ok(turn.await) };
        line.wait_for(self.host, self.began, limit, turn).await
    }

    /// Waits for `loads` to end, provided that they begin in time.
    pub(crate) async fn wait_for_loads<T>(
        self,
        line: &Line,
        loads: impl Future<Output = Result<T, FetchError>>,
        unbegun: &Unbegun,
    ) -> Result<T, FetchError> {
        let mut loads = std::pin::pin!(loads);
        if !unbegun.0.load(Relaxed) {
            return loads.await;
        }
        // A load begins only when it is polled, so this needs no waking of its own.
        let turn = poll_fn(|context| match loads.as_mut().poll(context) {
            Poll::Pending if unbegun.0.load(Relaxed) => Poll::Pending,
            Poll::Pending => Poll::Ready(None),
            Poll::Ready(loaded) => Poll::Ready(Some(loaded)),
        });
        match self.wait_for(line, turn).await {
            Ok(Some(loaded)) => loaded,
            Err(crowded) if unbegun.0.load(Relaxed) => Err(crowded),
            Ok(None) | Err(_) => loads.await,
        }
    }
}
