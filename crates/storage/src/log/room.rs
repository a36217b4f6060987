//! The memory for one replay. Each entry is downloaded, decoded and indexed only once the
//! [governor](freshet_governor::Step) has room for that step, so no backlog takes a node past its limit.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use freshet_bucket::{Bucket, Object, Progress};
use freshet_governor::{Governor, Lack, Step, StepCost};
use freshet_host::Host;
use freshet_model::Error;
use tokio::sync::Mutex;

use crate::errors::{unavailable, unreachable};

/// A node that is full for other reasons still opens backlogs of about this size.
const HARMLESS_BYTES: u64 = 4 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// In this time the allocator has been made to return what it had kept.
const PATIENCE: Duration = Duration::from_millis(600);

/// One replay's way to the node's memory. The default has no limit.
#[derive(Default)]
pub struct Room {
    node: Option<(Host, Governor)>,
    /// Held by the step that is next. The others wait here, and measure nothing.
    line: Mutex<()>,
    asked_bytes: AtomicU64,
    has_run_out: AtomicBool,
    has_given_way: AtomicBool,
}

/// Why a replay gave way to other backlogs. It may be tried again.
pub fn short_of_memory() -> Error {
    unavailable("this node is short of memory")
}

impl Room {
    /// For a replay on the node that has this `governor`.
    pub fn new(host: &Host, governor: &Governor) -> Self {
        Self { node: Some((host.clone(), governor.clone())), ..Self::default() }
    }

    /// Whether the backlog has proved too large for the node, even with no other beside it.
    pub fn has_run_out(&self) -> bool {
        self.has_run_out.load(Relaxed)
    }

    /// Whether every further step will fail.
    fn is_closed(&self) -> bool {
        self.has_run_out() || self.has_given_way.load(Relaxed)
    }

    /// Waits for other steps to make room for one, each of which ends in bounded time.
    pub async fn step(&self, cost: StepCost) -> Result<Option<Step>, Error> {
        let Some((host, governor)) = &self.node else { return Ok(None) };
        let asked_bytes =
            self.asked_bytes.fetch_add(cost.likely_bytes, Relaxed) + cost.likely_bytes;
        let likely_bytes = if asked_bytes <= HARMLESS_BYTES { 0 } else { cost.likely_bytes };
        if let Ok(step) = self.try_step(cost) {
            return Ok(step);
        }
        let (_line, mut lacking_since) = (self.line.lock().await, None);
        while !self.is_closed() {
            let lack = match governor.begin_step(StepCost { likely_bytes, ..cost }) {
                Ok(step) => return Ok(Some(step)),
                Err(lack) => lack,
            };
            let now = host.now();
            if lack != Lack::OtherSteps && now > *lacking_since.get_or_insert(now) + PATIENCE {
                let ending =
                    if lack == Lack::Memory { &self.has_run_out } else { &self.has_given_way };
                ending.store(true, Relaxed);
            }
            host.sleep(POLL_INTERVAL).await;
        }
        Err(short_of_memory())
    }

    /// Begins a step if there is room at once, and none is ahead of it.
    fn try_step(&self, cost: StepCost) -> Result<Option<Step>, Lack> {
        let Some((_, governor)) = &self.node else { return Ok(None) };
        let _line =
            self.line.try_lock().ok().filter(|_| !self.is_closed()).ok_or(Lack::OtherSteps)?;
        governor.begin_step(cost).map(Some)
    }

    /// Downloads an object. If it turns out to be too large for now, it hangs up and waits for room.
    pub(super) async fn get(&self, bucket: &Bucket, key: &str) -> Result<Option<Object>, Error> {
        let (progress, mut step) = (Progress::default(), None);
        let cost = |bytes| StepCost { likely_bytes: bytes, most_bytes: bytes };
        let first_try = {
            let mut get = pin!(bucket.get_watched(key, &progress));
            let watched = poll_fn(|task| {
                let polled = get.as_mut().poll(task);
                if polled.is_pending() && step.is_none() && progress.size_bytes() > 0 {
                    let Ok(begun) = self.try_step(cost(progress.size_bytes())) else {
                        return Poll::Ready(None);
                    };
                    step = Some(begun);
                }
                polled.map(Some)
            });
            watched.await
        };
        if let Some(found) = first_try {
            return found.map_err(unreachable);
        }
        let _step = self.step(cost(progress.size_bytes())).await?;
        Box::pin(bucket.get(key)).await.map_err(unreachable)
    }
}
