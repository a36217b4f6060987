//! One request's passage through the faults: its cuts, its delay, its bandwidth and its mishap.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::faults::{Defect, Fate, Faults, Latency, Mishap, Operation};
use crate::links::{Direction, Links, SLICE_BYTES};
use crate::quirks::HANG_UP_HEADER;
use crate::rate_limit::Turns;
use crate::stats::{Counters, Counts};
use crate::store::Store;

/// Tokio rounds timers up to this, so a shorter wait is better skipped.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// What all requests share.
pub(crate) struct Shared {
    pub store: Store,
    pub latency: Latency,
    pub faults: watch::Sender<Faults>,
    pub counters: Mutex<Counters>,
    pub links: Links,
    pub started: Instant,
    pub turns: Mutex<Turns>,
}

/// The access key that a request came with.
#[derive(Clone)]
pub(crate) struct Client(pub Arc<str>);

/// A request that has reached the bucket, with its fate drawn.
#[derive(Clone)]
pub(crate) struct Call {
    shared: Arc<Shared>,
    client: Client,
    key: Arc<str>,
    fate: Fate,
}

impl Call {
    /// Waits out any cut, counts the request, and waits for its turn under any limit on the rate.
    pub async fn admit(shared: &Arc<Shared>, client: Client, call: Operation, key: &str) -> Self {
        wait_while(shared, |faults| faults.holds_requests(&client.0)).await;
        shared.counters.lock().count_request(&client.0, call, key);
        let mut fate = shared.faults.borrow().draw(shared.latency, &client.0, call, key);
        let limit = shared.faults.borrow().rate_limit;
        match limit.map(|limit| shared.turns.lock().book(limit, shared.started.elapsed())) {
            Some(Some(wait)) => sleep_until(Instant::now() + wait).await,
            Some(None) => {
                (fate.mishap, fate.reply_after) = (Some(Mishap::Unavailable), Duration::ZERO);
            }
            None => {}
        }
        Self { shared: Arc::clone(shared), client, key: key.into(), fate }
    }

    pub fn meets(&self, defect: Defect) -> bool {
        self.fate.defect == Some(defect)
    }

    /// Whether a bit of its body is flipped on the way.
    pub fn is_damaged(&self) -> bool {
        self.fate.mishap == Some(Mishap::DamagedPut)
    }

    pub fn count(&self, add: impl Fn(&mut Counts)) {
        self.shared.counters.lock().count(&self.client.0, &self.key, add);
    }

    /// Waits until the connection could have carried `bytes` since `start`.
    pub async fn pace(&self, start: Instant, bytes: u64) {
        if self.fate.bandwidth_mib_s > 0 {
            let seconds = bytes as f64 / f64::from(self.fate.bandwidth_mib_s) / f64::from(1 << 20);
            sleep_until(start + Duration::from_secs_f64(seconds)).await;
        }
    }

    /// Waits until some of `bytes` have passed the links that connections share, and says how many.
    pub async fn carry(&self, direction: Direction, bytes: usize) -> usize {
        let caps = self.shared.faults.borrow().caps_mb_s(&self.client.0);
        if caps == [None; 2] {
            return bytes;
        }
        let bytes = bytes.min(SLICE_BYTES);
        let mut passed_at = Instant::now();
        for (owner, cap) in [Some(self.client.0.clone()), None].into_iter().zip(caps) {
            if let Some(cap) = cap {
                passed_at = passed_at.max(self.shared.links.book((owner, direction), cap, bytes));
            }
        }
        sleep_until(passed_at).await;
        bytes
    }

    /// Runs `effect` at its instant within the delay, and replies at the end of the delay.
    pub async fn perform<T>(&self, effect: impl Future<Output = S3Result<T>>) -> S3Result<T> {
        let start = Instant::now();
        let outcome = self.take_effect(start, effect).await;
        self.reply(start, outcome).await
    }

    /// As [`Self::perform`], for a change: it is made even if the client hangs up meanwhile.
    pub async fn perform_change<T: Send + 'static>(
        &self,
        effect: impl Future<Output = S3Result<T>> + Send + 'static,
    ) -> S3Result<T> {
        let (call, start) = (self.clone(), Instant::now());
        let change = tokio::spawn(async move { call.take_effect(start, effect).await });
        let outcome = match self.fate.mishap {
            Some(Mishap::LatePut) => Err(hang_up()),
            Some(Mishap::DroppedReply) => change.await.map_err(internal).and(Err(hang_up())),
            _ => change.await.map_err(internal).flatten(),
        };
        self.reply(start, outcome).await
    }

    async fn take_effect<T>(
        &self,
        start: Instant,
        effect: impl Future<Output = S3Result<T>>,
    ) -> S3Result<T> {
        match self.fate.mishap {
            Some(Mishap::Unavailable) => Err(s3_error!(SlowDown, "injected")),
            Some(Mishap::Conflict) => Err(conflict()),
            _ => {
                sleep_until(start + self.fate.effect_after).await;
                wait_while(&self.shared, |faults| faults.holds_requests(&self.client.0)).await;
                effect.await
            }
        }
    }

    async fn reply<T>(&self, start: Instant, outcome: T) -> T {
        sleep_until(start + self.fate.reply_after).await;
        self.wait_to_send().await;
        outcome
    }

    /// Waits out any cut on the way back to the client.
    pub async fn wait_to_send(&self) {
        wait_while(&self.shared, |faults| faults.holds_replies(&self.client.0)).await;
    }
}

async fn wait_while(shared: &Shared, held: impl Fn(&Faults) -> bool) {
    if held(&shared.faults.borrow()) {
        // The sender lives in `shared`, so the channel cannot close.
        let _ = shared.faults.subscribe().wait_for(|faults| !held(faults)).await;
    }
}

async fn sleep_until(deadline: Instant) {
    if deadline >= Instant::now() + TIMER_RESOLUTION {
        tokio::time::sleep_until(deadline).await;
    }
}

fn conflict() -> S3Error {
    let code = S3ErrorCode::from_bytes(b"ConditionalRequestConflict");
    let mut error =
        S3Error::with_message(code.unwrap_or(S3ErrorCode::OperationAborted), "injected");
    error.set_status_code(http::StatusCode::CONFLICT);
    error
}

fn hang_up() -> S3Error {
    let mut error = s3_error!(InternalError);
    let marker = (http::HeaderName::from_static(HANG_UP_HEADER), http::HeaderValue::from(1));
    error.set_headers([marker].into_iter().collect());
    error
}

/// A failure of the emulator itself, such as a full disk.
pub(crate) fn internal(error: impl std::fmt::Display) -> S3Error {
    tracing::warn!(%error, "request failed");
    s3_error!(InternalError, "{error:#}")
}
