//! Moving a command's bytes over a link, or to a disk, of any speed.
//!
//! A request that shares a narrow link with hundreds looks as if it hung, and resending it only narrows the link
//! further. So we keep as much in flight as ends within two seconds, down to one request, and hedge none.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Precondition, StoreError, Tag};
use freshet_host::{Backoff, Host};
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Short enough that a renewal of the lock gets through in time, even if it waits behind all that is in flight.
const TARGET_TIME: Duration = Duration::from_secs(2);
const FIRST_WINDOW_BYTES: u64 = 256 << 10;
/// What a request counts for beside its body.
const OVERHEAD_BYTES: u64 = 4 << 10;
const MAX_REQUESTS: usize = 512;

/// An attempt gets this long, and the time for its bytes at [`SLOW_BYTES_PER_SECOND`].
const BASE_LIMIT: Duration = Duration::from_secs(10);
const SLOW_BYTES_PER_SECOND: u64 = 128 << 10;
/// That limit doubles whenever an attempt reaches it, up to this many times.
const MAX_PATIENCE: u32 = 16;
/// A request that has failed twice begins no further attempt after this time.
const RETRY_TIME: Duration = Duration::from_secs(5);
const PAUSES: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(600));

/// One command's requests in one direction.
pub(crate) struct Pacer {
    host: Host,
    window: Mutex<Window>,
    /// Held by the request that goes next.
    front: tokio::sync::Mutex<()>,
    one_ended: Notify,
}

struct Window {
    limit_bytes: u64,
    used_bytes: u64,
    requests: usize,
    patience: u32,
}

/// One attempt's share of the window.
struct Turn<'a> {
    pacer: &'a Pacer,
    bytes: u64,
    /// All that was in flight when it began, itself included.
    load_bytes: u64,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut window = self.pacer.window.lock();
        window.used_bytes -= self.bytes;
        window.requests -= 1;
        self.pacer.one_ended.notify_one();
    }
}

impl Window {
    /// Resizes it by an attempt that `took` so long.
    fn learn(&mut self, turn: &Turn<'_>, took: Duration) {
        let in_target_time =
            |bytes: u64| (bytes as f64 * TARGET_TIME.div_duration_f64(took)) as u64;
        self.limit_bytes = if took > TARGET_TIME {
            self.limit_bytes.min(in_target_time(turn.load_bytes.max(self.used_bytes)))
        } else {
            // A small request that overtakes large ones says little about the link.
            let moved_bytes = turn.load_bytes.min(turn.bytes * self.requests as u64);
            let bearable = in_target_time(moved_bytes).min(2 * turn.load_bytes);
            bearable.clamp(self.limit_bytes, self.limit_bytes + turn.bytes)
        };
    }
}

impl Pacer {
    pub fn new(host: Host) -> Self {
        let window =
            Window { limit_bytes: FIRST_WINDOW_BYTES, used_bytes: 0, requests: 0, patience: 1 };
        Self { host, window: window.into(), front: Default::default(), one_ended: Notify::new() }
    }

    /// Stores what `body` gives for each attempt, of which there is one at a time. `None` if the last was refused,
    /// which an earlier one may have caused.
    pub async fn put(
        &self,
        bucket: &Bucket,
        key: &str,
        body: impl Fn() -> Bytes,
        when: &Precondition,
    ) -> Result<Option<Tag>, Error> {
        let put = || async {
            match bucket.put_plainly(key, body(), when.clone()).await {
                Err(StoreError::Refused) if *when != Precondition::None => Ok(None),
                reply => reply.map(Some),
            }
        };
        self.repeat(key, body().len() as u64, put).await
    }

    /// Stores an object in parts.
    pub async fn put_large(&self, bucket: &Bucket, key: &str, body: &Bytes) -> Result<(), Error> {
        self.repeat(key, body.len() as u64, || bucket.put_large_plainly(key, body.clone())).await
    }

    /// Part of an object, cut short at its end.
    pub async fn get(
        &self,
        bucket: &Bucket,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Error> {
        self.repeat(key, range.end - range.start, || bucket.get_plainly(key, range.clone())).await
    }

    async fn repeat<T, Reply: Future<Output = Result<T, StoreError>>>(
        &self,
        key: &str,
        bytes: u64,
        send: impl Fn() -> Reply,
    ) -> Result<T, Error> {
        let (mut pauses, mut gives_up_at) = (PAUSES, None);
        loop {
            match self.attempt(bytes, send()).await {
                Ok(reply) => return Ok(reply),
                Err(StoreError::KeyRefused(reason)) => return Err(Error::KeyRefused(reason)),
                Err(StoreError::Unacceptable(reason)) if gives_up_at.is_some() => {
                    return Err(Error::Invalid(format!("the store will not take {key}: {reason}")));
                }
                Err(error) => {
                    let now = self.host.now();
                    if now >= *gives_up_at.get_or_insert(now + RETRY_TIME) {
                        return Err(unavailable(format!("{key}: {error}")));
                    }
                }
            }
            self.host.sleep(self.host.jitter(pauses.next_pause())).await;
        }
    }

    async fn attempt<T>(
        &self,
        bytes: u64,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let turn = self.turn(bytes + OVERHEAD_BYTES).await;
        let usual_limit = BASE_LIMIT + Duration::from_secs(turn.bytes / SLOW_BYTES_PER_SECOND);
        // No link is so slow that a tiny request needs longer.
        let is_tiny = turn.bytes < 2 * OVERHEAD_BYTES;
        let patience = if is_tiny { 1 } else { self.window.lock().patience };
        let began = self.host.now();
        let reply = self.host.timeout(usual_limit * patience, request).await;
        let (took, mut window) = (self.host.now() - began, self.window.lock());
        window.learn(&turn, took);
        if reply.is_err() && !is_tiny {
            window.patience = MAX_PATIENCE.min(patience * 2);
        } else if took < usual_limit && !is_tiny {
            window.patience = 1;
        }
        drop(window);
        reply.unwrap_or_else(|_| Err(StoreError::Failed("no reply in time".into())))
    }

    /// Waits for those in flight, each of which has a time limit, to leave room for so many `bytes`.
    async fn turn(&self, bytes: u64) -> Turn<'_> {
        let _front = self.front.lock().await;
        loop {
            {
                let mut window = self.window.lock();
                let load_bytes = window.used_bytes + bytes;
                if window.requests == 0
                    || load_bytes <= window.limit_bytes && window.requests < MAX_REQUESTS
                {
                    (window.used_bytes, window.requests) = (load_bytes, window.requests + 1);
                    return Turn { pacer: self, bytes, load_bytes };
                }
            }
            self.one_ended.notified().await;
        }
    }
}
