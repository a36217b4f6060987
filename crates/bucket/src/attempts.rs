//! The attempts of one call: sent again when they fail, are slow or hang, until a time limit.
//!
//! A read hangs only when no bytes arrive, and its time limit runs from the last that did. So a full
//! link makes calls slow, but wastes none of their work. Nor does a store that throttles: every attempt
//! waits for its [turn](crate::throttle), and the call gets more time.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use freshet_host::{Backoff, Host, Instant};
use futures::FutureExt;
use futures::future::BoxFuture;
use metrics::{counter, histogram};
use parking_lot::Mutex;

use crate::health::Access;
use crate::link::Link;
use crate::pace::{Pace, Timeouts, longest_transfer};
use crate::queue::{Cost, Permit, Priority};
use crate::rate::Sent;
use crate::resends::Cause;
use crate::{Progress, StoreError};

/// With the queue's limits and the budget of resends, this bounds connections.
const MAX_OUTSTANDING: usize = 3;
/// The maximum is short enough that service resumes within a second of the bucket's return.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(600));
/// How soon an attempt that hangs asks again for a resend that it was refused.
const DENIED_PAUSE: Duration = Duration::from_millis(250);
/// A read that trickles is given up after this many times the longest time for an upload of its size.
const MAX_TRICKLING: u32 = 8;
/// The parts of an upload that are sent before the first one ends.
const MAX_UNSEEN_BYTES: u64 = 32 << 20;
/// The time of a call that moves no more than this says how far away the bucket is.
const SMALL_BYTES: u64 = 128 << 10;
/// So many failed attempts are no longer bad luck. The call then logs the store's error, since its caller
/// may not wait for its end. If the store calls the write unacceptable, it ends there.
const LASTING_FAILURES: u32 = 3;
/// An outage fails every call, so each kind logs only this often.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// A call gets this much longer if the store throttles, since to fail would only have its work begun again.
const THROTTLED_EXTENSION: Duration = Duration::from_secs(25);

const TOO_MANY: &str = "too many requests are waiting";
pub(crate) const NO_REPLY: &str = "no reply in time";

/// The bucket did not answer within the bounded retries, or will not serve this one object.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the bucket is unreachable: {reason}")]
pub struct Unreachable {
    /// What the last attempt met.
    pub reason: String,
    /// The store is well, but refuses the customer's key that the object is under.
    pub is_key_refused: bool,
    /// Nothing was sent, because the store throttles requests and too many are waiting.
    pub is_shed: bool,
}

impl Unreachable {
    /// For any other reason than a key.
    pub fn new(reason: String) -> Self {
        Self { reason, is_key_refused: false, is_shed: false }
    }

    pub(crate) fn shed() -> Self {
        counter!("freshet_bucket_shed_total").increment(1);
        Self { is_shed: true, ..Self::new(TOO_MANY.into()) }
    }

    fn under_refused_key(reason: String) -> Self {
        Self { is_key_refused: true, ..Self::new(reason) }
    }
}

/// Calls that are alike in cost and urgency.
pub(crate) struct Kind {
    name: &'static str,
    /// Where they queue, unless their caller has a turn already.
    priority: Priority,
    /// Set for calls that somebody waits for. Their slow attempts are hedged, and they count for health.
    access: Option<Access>,
    pace: Mutex<Pace>,
    logged_at: Mutex<Option<Instant>>,
}

impl Kind {
    /// Calls that are never taken to hang before `hanging_seconds`.
    pub(crate) fn new(
        name: &'static str,
        priority: Priority,
        access: Option<Access>,
        hanging_seconds: u64,
    ) -> Self {
        let pace = Mutex::new(Pace::new(Duration::from_secs(hanging_seconds)));
        Self { name, priority, access, pace, logged_at: Mutex::default() }
    }

    fn log_failure(&self, error: &str, now: Instant) {
        let mut logged_at = self.logged_at.lock();
        if logged_at.is_none_or(|then| now - then >= LOG_INTERVAL) {
            *logged_at = Some(now);
            tracing::warn!(kind = self.name, error, "requests to the bucket fail");
        }
    }

    /// Whether they are for the roster, heads or the log, and so count no bytes against the window.
    fn is_vital(&self) -> bool {
        matches!(self.priority, Priority::Commit | Priority::Lookup)
    }

    /// Whether they are the reads that can fill the link.
    fn is_bulk_read(&self) -> bool {
        self.access == Some(Access::Read) && !self.is_vital()
    }
}

/// Waits for the turn of one call.
pub(crate) async fn turn(
    host: &Host,
    link: &Link,
    kind: &Kind,
    cost: Cost,
) -> Result<Permit, Unreachable> {
    let permit = link.enter(host, kind.priority, cost).await;
    permit.ok_or_else(|| give_up(kind, TOO_MANY))
}

/// Makes a bulk read in its turn among the [transfers](crate::transfers), and anew whenever it is cut off.
/// That takes newly late reads of the roster each time, and never befalls the oldest transfers.
pub(crate) async fn transfer<'a, T>(
    host: &Host,
    link: &Link,
    kind: &Kind,
    key: &str,
    progress: &Progress,
    attempt: impl Fn() -> BoxFuture<'a, Result<T, StoreError>>,
) -> Result<T, Unreachable> {
    let (transfer, joined) = (link.transfers.join(), host.now());
    loop {
        let allowed = link.while_reads_end(host, transfer.until_allowed(true)).await;
        allowed.ok_or_else(|| give_up(kind, TOO_MANY))?;
        let mut attempts = Attempts::start(host, link, kind, key, progress, |_| attempt());
        attempts.waited = host.now() - joined;
        tokio::select! {
            biased;
            output = attempts.success() => return output,
            () = transfer.until_allowed(false) => {}
        }
    }
}

struct Attempt<'a, T> {
    reply: BoxFuture<'a, Result<T, StoreError>>,
    /// Where its latency is counted from. A hedge counts from the attempt it backs up, or slow
    /// calls would go unseen and the threshold sink. A retry counts afresh, or an outage would
    /// pass for slowness and delay the recovery from it.
    since: Instant,
    sent: Sent,
    /// `None` for the first.
    cause: Option<Cause>,
}

/// One call in progress. Dropping it abandons its attempts, which may still be applied.
pub(crate) struct Attempts<'a, T, Make> {
    host: &'a Host,
    link: &'a Link,
    kind: &'a Kind,
    key: &'a str,
    progress: &'a Progress,
    /// Makes an attempt, told whether an earlier one is at all likely to have been applied.
    make: Make,
    /// Oldest first.
    outstanding: Vec<Attempt<'a, T>>,
    started: Instant,
    /// Before that, for a turn among the transfers. The window must not take such a read for a quick one.
    waited: Duration,
    last_sent: Instant,
    /// What had been received when we last looked, and when that was last seen to grow.
    received_bytes: u64,
    last_progress: Instant,
    /// When the body began to arrive.
    first_arrival: Option<Instant>,
    hedges_denied: u32,
    /// Set while a resend of an attempt that hangs has been refused.
    denied_until: Instant,
    retry_at: Option<Instant>,
    backoff: Backoff,
    /// Set while the next attempt waits for the throttle. Nothing is outstanding then.
    is_held: bool,
    /// Of its time limit.
    extension: Duration,
    was_throttled: bool,
    has_sent: bool,
    answered: bool,
    failures: u32,
    /// Why the fate of some attempt will never be known.
    doubt: Option<String>,
}

impl<'a, T, Make> Attempts<'a, T, Make>
where
    Make: FnMut(bool) -> BoxFuture<'a, Result<T, StoreError>>,
{
    /// Sends the first attempt, unless the throttle holds it. The caller has a turn in the queue.
    pub(crate) fn start(
        host: &'a Host,
        link: &'a Link,
        kind: &'a Kind,
        key: &'a str,
        progress: &'a Progress,
        make: Make,
    ) -> Self {
        let started = host.now();
        let mut attempts = Self {
            host,
            link,
            kind,
            key,
            progress,
            make,
            outstanding: Vec::new(),
            started,
            waited: Duration::ZERO,
            last_sent: started,
            received_bytes: 0,
            last_progress: started,
            first_arrival: None,
            hedges_denied: 0,
            denied_until: started,
            retry_at: None,
            backoff: BACKOFF,
            is_held: false,
            extension: Duration::ZERO,
            was_throttled: false,
            has_sent: false,
            answered: false,
            failures: 0,
            doubt: None,
        };
        attempts.send_or_hold(started);
        attempts
    }

    /// The bucket's next definite answer, `None` for a refusal. Sends attempts as they fall due.
    pub(crate) async fn answer(&mut self) -> Result<Option<T>, Unreachable> {
        loop {
            if self.is_held {
                Box::pin(self.send_in_turn()).await?;
            }
            let timeouts = self.timeouts();
            if self.outstanding.is_empty() {
                self.back_off();
            }
            let wake = self.next_due(timeouts).min(self.deadline(timeouts));
            match self.host.until(wake, self.next_ended()).await {
                Ok(Ok(output)) => return Ok(Some(output)),
                Ok(Err(StoreError::Refused)) => return Ok(None),
                Ok(Err(StoreError::KeyRefused(reason))) => {
                    return Err(Unreachable::under_refused_key(reason));
                }
                Ok(Err(StoreError::Unacceptable(reason))) if self.failures >= LASTING_FAILURES => {
                    return Err(give_up(self.kind, &reason));
                }
                Ok(Err(_)) => self.back_off(),
                Err(_) => self.send_if_due()?,
            }
        }
    }

    /// As `answer`, for a call that is simply repeated if it is refused.
    pub(crate) async fn success(&mut self) -> Result<T, Unreachable> {
        loop {
            if let Some(output) = self.answer().await? {
                return Ok(output);
            }
        }
    }

    /// Sends nothing more. Gives the first success among the outstanding attempts, or `None` once
    /// all have ended or the time is up.
    pub(crate) async fn outstanding_success(&mut self) -> Option<T> {
        let deadline = self.deadline(self.timeouts());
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
        let bytes = self.progress.size_bytes();
        let unseen_bytes = match (self.kind.access, self.kind.priority) {
            (Some(Access::Read), _) => 0,
            // An upload in parts shows progress, but only as each part ends.
            (_, Priority::Write) => bytes.min(MAX_UNSEEN_BYTES),
            _ => bytes,
        };
        self.kind.pace.lock().timeouts(bytes, unseen_bytes)
    }

    fn deadline(&self, timeouts: Timeouts) -> Instant {
        let longest = longest_transfer(self.progress.size_bytes()) * MAX_TRICKLING;
        self.last_progress.min(self.started + longest) + timeouts.limit + self.extension
    }

    fn hangs_at(&self, timeouts: Timeouts) -> Instant {
        (self.last_sent.max(self.last_progress) + timeouts.hanging).max(self.denied_until)
    }

    fn next_due(&self, timeouts: Timeouts) -> Instant {
        let hedge_at = self.last_sent + timeouts.slow + timeouts.slow * self.hedges_denied / 4;
        let may_hedge = self.kind.access.is_some() && self.outstanding.len() < MAX_OUTSTANDING;
        let hangs_at = self.hangs_at(timeouts);
        self.retry_at.unwrap_or(if may_hedge { hedge_at.min(hangs_at) } else { hangs_at })
    }

    fn send_if_due(&mut self) -> Result<(), Unreachable> {
        // Asked afresh: the body may have turned out to be large while we slept.
        let (timeouts, now) = (self.timeouts(), self.host.now());
        if self.progress.received_bytes() > self.received_bytes {
            self.received_bytes = self.progress.received_bytes();
            self.last_progress = now;
        }
        if self.link.throttle.is_on(now) {
            self.extension = THROTTLED_EXTENSION;
        }
        if now >= self.deadline(timeouts) {
            return Err(give_up(self.kind, self.doubt.as_deref().unwrap_or(NO_REPLY)));
        }
        if now < self.next_due(timeouts) {
            return Ok(());
        }
        let cause = if self.retry_at.is_some() {
            Cause::Retry
        } else if now >= self.hangs_at(timeouts) {
            if !self.link.transfers.are_draining(now) {
                self.note_trouble();
            }
            Cause::Hang
        } else {
            Cause::Hedge { is_overdue: self.hedges_denied > 0 }
        };
        match (self.may_resend(cause, now), cause) {
            (true, Cause::Retry) if self.outstanding.is_empty() => self.send_or_hold(now),
            (true, _) => {
                let slow = self.outstanding.last().filter(|_| matches!(cause, Cause::Hedge { .. }));
                self.link.throttle.charge(self.key, now);
                self.send_another(Some(cause), slow.map_or(now, |slow| slow.since));
            }
            (false, Cause::Hedge { .. }) => self.hedges_denied += 1,
            (false, Cause::Hang) => self.denied_until = now + self.host.jitter(DENIED_PAUSE),
            (false, Cause::Retry) => self.retry_at = Some(now + self.host.jitter(DENIED_PAUSE)),
        }
        Ok(())
    }

    fn may_resend(&self, cause: Cause, now: Instant) -> bool {
        let Link { throttle, queue, resends, .. } = self.link;
        let is_bound = throttle.binds(self.key, now);
        let is_futile = match cause {
            // The rate pays for it, in place of the budget.
            Cause::Retry if is_bound && self.outstanding.is_empty() => return true,
            Cause::Hedge { .. } | Cause::Hang if throttle.is_in_line(self.last_sent, now) => true,
            // On a busy link, bytes that arrive slowly are taking turns with others. So would a copy.
            Cause::Hedge { .. } => is_bound || self.received_bytes > 0 && queue.is_busy(),
            Cause::Retry | Cause::Hang => !throttle.allows_another(self.key, now),
        };
        let bytes = self.progress.size_bytes();
        // While nothing at all is answered, a few copies find the outage's end as soon as a copy of each would.
        let is_vital = self.kind.is_vital() && !(cause == Cause::Hang && throttle.is_gone(now));
        !is_futile && resends.lock().take(cause, is_vital, bytes, now)
    }

    /// For the first attempt, or a retry with nothing outstanding.
    fn send_or_hold(&mut self, now: Instant) {
        self.is_held = !self.link.throttle.try_take(self.key, self.kind.priority, now);
        if !self.is_held {
            self.send_another(self.has_sent.then_some(Cause::Retry), now);
        }
    }

    /// The wait does not count against the time limit. Safe to cancel.
    async fn send_in_turn(&mut self) -> Result<(), Unreachable> {
        let (held_at, latest) = (self.host.now(), self.last_progress + THROTTLED_EXTENSION);
        let turn = self.link.throttle.take(self.host, self.kind.priority, self.started);
        let turn = self.host.until(latest, turn).await;
        turn.map_err(|_| give_up(self.kind, self.doubt.as_deref().unwrap_or(TOO_MANY)))?;
        let now = self.host.now();
        self.extension = THROTTLED_EXTENSION.min(self.extension + (now - held_at));
        self.is_held = false;
        self.send_another(self.has_sent.then_some(Cause::Retry), now);
        Ok(())
    }

    fn send_another(&mut self, cause: Option<Cause>, since: Instant) {
        if self.outstanding.len() == MAX_OUTSTANDING {
            // The oldest stays: if the bucket is merely slow, it is the nearest to its end.
            drop(self.outstanding.remove(1));
            self.doubt.get_or_insert_with(|| NO_REPLY.into());
        }
        let label = cause.map_or("first", Cause::label);
        counter!("freshet_bucket_requests_total", "kind" => self.kind.name, "cause" => label)
            .increment(1);
        let (in_doubt, now) = (!self.all_refused() && !self.was_throttled, self.host.now());
        let sent = self.link.throttle.number(now);
        self.outstanding.push(Attempt { reply: (self.make)(in_doubt), since, sent, cause });
        (self.last_sent, self.retry_at, self.hedges_denied, self.has_sent) = (now, None, 0, true);
    }

    fn back_off(&mut self) {
        if self.retry_at.is_none() {
            self.retry_at = Some(self.host.now() + self.host.jitter(self.backoff.next_pause()));
        }
    }

    /// Never completes if nothing is outstanding. Safe to cancel.
    async fn next_ended(&mut self) -> Result<T, StoreError> {
        let (index, result) = poll_fn(|context| {
            let received_bytes = self.progress.received_bytes();
            let mut attempts = self.outstanding.iter_mut().enumerate();
            let ended =
                attempts.find_map(|(index, attempt)| match attempt.reply.poll_unpin(context) {
                    Poll::Ready(result) => Some((index, result)),
                    Poll::Pending => None,
                });
            if self.kind.is_bulk_read() && self.progress.received_bytes() > received_bytes {
                let now = self.host.now();
                self.link.transfers.note_arrival(*self.first_arrival.get_or_insert(now), now);
            }
            ended.map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        let Attempt { since, sent, cause, .. } = self.outstanding.remove(index);
        let is_small = self.kind.access.is_some() && self.progress.size_bytes() <= SMALL_BYTES;
        self.link.throttle.note(self.key, &result, is_small, sent, self.host.now());
        self.was_throttled = matches!(result, Err(StoreError::Throttled(_)));
        if let Err(
            StoreError::Failed(reason)
            | StoreError::Throttled(reason)
            | StoreError::Unacceptable(reason),
        ) = &result
        {
            counter!("freshet_bucket_request_errors_total", "kind" => self.kind.name).increment(1);
            self.doubt = Some(reason.clone());
            self.failures += 1;
            if self.failures >= LASTING_FAILURES {
                self.kind.log_failure(reason, self.host.now());
            }
            self.note_trouble();
        } else if !std::mem::replace(&mut self.answered, true) {
            self.note_first_answer(since, cause);
        }
        result
    }

    /// Under a limit on the whole store, a run of refusals is bad luck, and no reason to resign.
    fn note_trouble(&self) {
        if let Some(access) = self.kind.access
            && !self.link.throttle.is_on(self.host.now())
        {
            self.link.monitor.lock().note_trouble(access, self.key, self.host.now());
        }
    }

    fn note_first_answer(&self, since: Instant, cause: Option<Cause>) {
        let (bytes, now) = (self.progress.size_bytes(), self.host.now());
        self.kind.pace.lock().record(bytes, now - since);
        self.link.resends.lock().note_answer(cause, self.kind.is_vital(), bytes);
        if let Some(access) = self.kind.access {
            let mut monitor = self.link.monitor.lock();
            monitor.note_answer(access, self.key);
            if self.kind.is_vital() && bytes <= SMALL_BYTES {
                monitor.note_delay(now - since);
            }
        }
        if self.kind.is_bulk_read() {
            self.link.note_read(bytes, now - since + self.waited, now);
        }
        histogram!("freshet_bucket_call_seconds", "kind" => self.kind.name)
            .record((now - self.started).as_secs_f64());
        counter!("freshet_bucket_bytes_total", "kind" => self.kind.name).increment(bytes);
    }
}

fn give_up(kind: &Kind, reason: &str) -> Unreachable {
    counter!("freshet_bucket_calls_failed_total", "kind" => kind.name).increment(1);
    Unreachable::new(reason.into())
}
