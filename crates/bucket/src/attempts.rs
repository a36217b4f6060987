//! The attempts of one call: sent again when they fail, are slow or hang, until a time limit.
//!
//! Each [`Kind`] of call has its own bound on calls in flight, so none queues behind another.

use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use freshet_host::{Backoff, Host, Instant};
use futures::FutureExt;
use futures::future::BoxFuture;
use metrics::{counter, histogram};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::StoreError;
use crate::pace::{Pace, Timeouts};

/// With the bounds on calls, this bounds connections: under 14,000 even if every request hangs.
const MAX_OUTSTANDING: usize = 3;
/// The maximum is short enough that service resumes within a second of the bucket's return.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(600));
/// A call that cannot even start within this time fails.
const MAX_QUEUEING: Duration = Duration::from_secs(10);

pub(crate) const NO_REPLY: &str = "no reply in time";

/// The bucket did not answer within the bounded retries.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the bucket is unreachable: {0}")]
pub struct Unreachable(pub String);

/// Calls that are alike in cost and urgency.
pub(crate) struct Kind {
    name: &'static str,
    calls: Semaphore,
    hedged: bool,
    pace: Mutex<Pace>,
}

impl Kind {
    /// Calls that somebody waits for, whose slow attempts are hedged.
    pub(crate) fn urgent(name: &'static str, max_calls: usize) -> Self {
        Self { hedged: true, ..Self::unhedged(name, max_calls, Duration::from_secs(1)) }
    }

    /// Calls that can fill the link. One that is slow may only be waiting behind the others, and a
    /// second copy would lengthen that queue.
    pub(crate) fn bulky(name: &'static str, max_calls: usize) -> Self {
        let pace = Mutex::new(Pace::frugal(Duration::from_secs(3)));
        Self { pace, ..Self::urgent(name, max_calls) }
    }

    /// Calls that are sent again only if they fail, or take longer than `hanging`.
    pub(crate) fn unhedged(name: &'static str, max_calls: usize, hanging: Duration) -> Self {
        Self {
            name,
            calls: Semaphore::new(max_calls),
            hedged: false,
            pace: Mutex::new(Pace::new(hanging)),
        }
    }
}

struct Attempt<'a, T> {
    reply: BoxFuture<'a, Result<T, StoreError>>,
    /// Where its latency is counted from. A hedge counts from the attempt it backs up, or slow
    /// calls would go unseen and the threshold sink. A retry counts afresh, or an outage would
    /// pass for slowness and delay the recovery from it.
    since: Instant,
}

/// One call in progress. Dropping it abandons its attempts, which may still be applied.
pub(crate) struct Attempts<'a, T, Make> {
    host: &'a Host,
    kind: &'a Kind,
    /// The size of the body, which a read may learn on the way.
    bytes: &'a AtomicU64,
    /// Makes an attempt, told whether an earlier one may have been applied.
    make: Make,
    /// Oldest first.
    outstanding: Vec<Attempt<'a, T>>,
    started: Instant,
    last_sent: Instant,
    hedges_denied: u32,
    retry_at: Option<Instant>,
    backoff: Backoff,
    answered: bool,
    /// Why the fate of some attempt will never be known.
    doubt: Option<String>,
    _permit: SemaphorePermit<'a>,
}

impl<'a, T, Make> Attempts<'a, T, Make>
where
    Make: FnMut(bool) -> BoxFuture<'a, Result<T, StoreError>>,
{
    /// Waits for a turn, then sends the first attempt.
    pub(crate) async fn start(
        host: &'a Host,
        kind: &'a Kind,
        bytes: &'a AtomicU64,
        make: Make,
    ) -> Result<Self, Unreachable> {
        let Ok(Ok(permit)) = host.timeout(MAX_QUEUEING, kind.calls.acquire()).await else {
            return Err(give_up(kind, "too many requests are waiting"));
        };
        let started = host.now();
        let mut attempts = Self {
            host,
            kind,
            bytes,
            make,
            outstanding: Vec::new(),
            started,
            last_sent: started,
            hedges_denied: 0,
            retry_at: None,
            backoff: BACKOFF,
            answered: false,
            doubt: None,
            _permit: permit,
        };
        attempts.send_another("first", started);
        Ok(attempts)
    }

    /// The bucket's next definite answer, `None` for a refusal. Sends attempts as they fall due.
    pub(crate) async fn answer(&mut self) -> Result<Option<T>, Unreachable> {
        loop {
            let timeouts = self.timeouts();
            if self.outstanding.is_empty() {
                self.back_off();
            }
            let wake = self.next_due(timeouts).min(self.started + timeouts.limit);
            match self.host.until(wake, self.next_ended()).await {
                Ok(Ok(output)) => return Ok(Some(output)),
                Ok(Err(StoreError::Refused)) => return Ok(None),
                Ok(Err(StoreError::Failed(_))) => self.back_off(),
                Err(_) => self.send_if_due()?,
            }
        }
    }

    /// Sends nothing more. Gives the first success among the outstanding attempts, or `None` once
    /// all have ended or the time is up.
    pub(crate) async fn outstanding_success(&mut self) -> Option<T> {
        let deadline = self.started + self.timeouts().limit;
        while !self.outstanding.is_empty() {
            if let Ok(output) = self.host.until(deadline, self.next_ended()).await.ok()? {
                return Some(output);
            }
        }
        None
    }

    /// Whether the bucket has definitely turned down every attempt, given that none succeeded.
    pub(crate) fn all_refused(&self) -> bool {
        self.outstanding.is_empty() && self.doubt.is_none()
    }

    fn timeouts(&self) -> Timeouts {
        self.kind.pace.lock().timeouts(self.bytes.load(Ordering::Relaxed))
    }

    fn next_due(&self, timeouts: Timeouts) -> Instant {
        let hedge = timeouts.slow + timeouts.slow * self.hedges_denied / 4;
        let may_hedge = self.kind.hedged && self.outstanding.len() < MAX_OUTSTANDING;
        let wait = if may_hedge { hedge.min(timeouts.hanging) } else { timeouts.hanging };
        self.retry_at.unwrap_or(self.last_sent + wait)
    }

    fn send_if_due(&mut self) -> Result<(), Unreachable> {
        // Asked afresh: the body may have turned out to be large while we slept.
        let (timeouts, now) = (self.timeouts(), self.host.now());
        if now - self.started >= timeouts.limit {
            return Err(give_up(self.kind, self.doubt.as_deref().unwrap_or(NO_REPLY)));
        }
        if now < self.next_due(timeouts) {
            return Ok(());
        }
        if self.retry_at.is_some() {
            self.send_another("retry", now);
        } else if now - self.last_sent >= timeouts.hanging {
            self.send_another("hang", now);
        } else if self.kind.pace.lock().take_hedge(self.hedges_denied > 0) {
            self.send_another("hedge", self.outstanding.last().map_or(now, |slow| slow.since));
        } else {
            self.hedges_denied += 1;
        }
        Ok(())
    }

    fn send_another(&mut self, cause: &'static str, since: Instant) {
        if self.outstanding.len() == MAX_OUTSTANDING {
            // The oldest stays: if the bucket is merely slow, it is the nearest to its end.
            drop(self.outstanding.remove(1));
            self.doubt.get_or_insert_with(|| NO_REPLY.into());
        }
        counter!("freshet_bucket_requests_total", "kind" => self.kind.name, "cause" => cause)
            .increment(1);
        let in_doubt = !self.all_refused();
        self.outstanding.push(Attempt { reply: (self.make)(in_doubt), since });
        (self.last_sent, self.retry_at, self.hedges_denied) = (self.host.now(), None, 0);
    }

    fn back_off(&mut self) {
        if self.retry_at.is_none() {
            self.retry_at = Some(self.host.now() + self.host.jitter(self.backoff.next_pause()));
        }
    }

    /// Never completes if nothing is outstanding. Safe to cancel.
    async fn next_ended(&mut self) -> Result<T, StoreError> {
        let (index, result) = poll_fn(|context| {
            let mut attempts = self.outstanding.iter_mut().enumerate();
            let ended =
                attempts.find_map(|(index, attempt)| match attempt.reply.poll_unpin(context) {
                    Poll::Ready(result) => Some((index, result)),
                    Poll::Pending => None,
                });
            ended.map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        let since = self.outstanding.remove(index).since;
        if let Err(StoreError::Failed(reason)) = &result {
            counter!("freshet_bucket_request_errors_total", "kind" => self.kind.name).increment(1);
            self.doubt = Some(reason.clone());
        } else if !std::mem::replace(&mut self.answered, true) {
            self.note_first_answer(since);
        }
        result
    }

    fn note_first_answer(&self, since: Instant) {
        let (bytes, now) = (self.bytes.load(Ordering::Relaxed), self.host.now());
        self.kind.pace.lock().record(bytes, now - since);
        histogram!("freshet_bucket_call_seconds", "kind" => self.kind.name)
            .record((now - self.started).as_secs_f64());
        counter!("freshet_bucket_bytes_total", "kind" => self.kind.name).increment(bytes);
    }
}

fn give_up(kind: &Kind, reason: &str) -> Unreachable {
    counter!("freshet_bucket_calls_failed_total", "kind" => kind.name).increment(1);
    Unreachable(reason.into())
}
