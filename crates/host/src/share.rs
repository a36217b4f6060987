//! On whose behalf a task computes, so that a node can share its threads and its memory fairly.
//!
//! A task says so once, by running in a [scope](Share::scope). Whatever it then passes to
//! [`Host::compute`](crate::Host::compute) counts against that share, however deep the call.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use freshet_governor::{Refusal, Reservation, Stage, Stages, Tenant};
use futures::task::AtomicWaker;
use parking_lot::Mutex;

use crate::Instant;

tokio::task_local! {
    static CURRENT: (Share, Option<Arc<Account>>);
}

/// A key, and one of the namespaces that it uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The key.
    pub tenant: Tenant,
    /// A hash of the name. Two namespaces of one key that collide only have a share in common.
    pub namespace: u64,
}

impl Share {
    /// For the node's own work.
    pub const NOBODY: Self = Self { tenant: Tenant::NOBODY, namespace: 0 };

    /// The share of `tenant` in the namespace `name`.
    pub fn new(tenant: Tenant, name: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        Self { tenant, namespace: hasher.finish() }
    }

    /// That of the task which is being polled.
    pub fn current() -> Self {
        CURRENT.try_with(|(share, _)| *share).unwrap_or(Self::NOBODY)
    }

    /// Makes this the share of `future`. A task that it spawns does not inherit it.
    pub fn scope<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        CURRENT.scope((self, None), future)
    }
}

/// One run of a query. A query changes nothing, so it can be stopped at any point, and run again.
pub struct Account {
    /// Covers all that its computations [hold](freshet_governor::hold).
    pub memory: Reservation,
    /// An earlier run was stopped as [too long](Stop::TooLong), so this one takes no short cut.
    pub is_long: bool,
    received: OnceLock<Instant>,
    first_work: OnceLock<Instant>,
    steps: AtomicU32,
    /// Where its time has gone, and since when a thread has been working for it, if one is.
    stages: Mutex<(Stages, Option<Instant>)>,
    stop: OnceLock<Stop>,
    waker: AtomicWaker,
}

/// Why a run was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It had waited too long in an overloaded queue.
    Shed,
    /// It was taken for a brief one, and was holding others up.
    TooLong,
    /// It needs more memory than its key may have.
    Memory(Refusal),
}

impl Account {
    /// For a run that has not begun.
    pub fn new(memory: Reservation, is_long: bool) -> Arc<Self> {
        Arc::new(Self {
            memory,
            is_long,
            received: OnceLock::new(),
            first_work: OnceLock::new(),
            steps: AtomicU32::new(0),
            stages: Mutex::default(),
            stop: OnceLock::new(),
            waker: AtomicWaker::new(),
        })
    }

    /// That of the query which is being polled, if one is.
    pub fn current() -> Option<Arc<Self>> {
        CURRENT.try_with(|(_, account)| account.clone()).ok()?
    }

    /// Runs `query` in `share` and on this account, until it ends or is [stopped](Self::stop).
    pub async fn run<F: Future + Unpin>(
        self: &Arc<Self>,
        share: Share,
        query: F,
    ) -> Result<F::Output, Stop> {
        let mut query = std::pin::pin!(CURRENT.scope((share, Some(self.clone())), query));
        let poll = |context: &mut std::task::Context<'_>| {
            if self.stop.get().is_none()
                && let Poll::Ready(output) = query.as_mut().poll(context)
            {
                return Poll::Ready(Ok(output));
            }
            self.waker.register(context.waker());
            self.stop.get().map_or(Poll::Pending, |stop| Poll::Ready(Err(*stop)))
        };
        std::future::poll_fn(poll).await
    }

    /// Notes that the query which is being polled, if one is, has got further: it has begun a round
    /// of reads, or ended a search.
    pub fn note_step() {
        let _ = CURRENT.try_with(|(_, it)| it.as_ref().map(|it| it.steps.fetch_add(1, Relaxed)));
    }

    /// Notes that the query had `waited` for so long when it came here `now`.
    pub fn note_arrival(&self, waited: Duration, now: Instant) {
        let since_boot = (now - Instant::default()).saturating_sub(waited);
        let _ = self.received.set(Instant::after_boot(since_boot));
    }

    /// How long it had waited when this was first asked. Zero unless its arrival was noted.
    pub fn wait_for_first_work(&self, now: Instant) -> Duration {
        self.received.get().map_or(Duration::ZERO, |it| *self.first_work.get_or_init(|| now) - *it)
    }

    /// How many [steps](Self::note_step) it has taken.
    pub fn steps(&self) -> u32 {
        self.steps.load(Relaxed)
    }

    /// Counts `time` for the query which is being polled, if one is.
    pub fn note(stage: Stage, time: Duration) {
        let add = |account: &Arc<Self>| account.stages.lock().0.add(stage, time);
        let _ = CURRENT.try_with(|(_, account)| account.as_ref().map(add));
    }

    /// A thread has begun work for it that was queued at `since`.
    pub fn begin_work(&self, since: Instant, now: Instant) {
        let (stages, working_since) = &mut *self.stages.lock();
        stages.add(Stage::Queue, now - since);
        if let Some(earlier) = working_since.replace(now) {
            stages.add(Stage::Cpu, since - earlier);
        }
    }

    /// The work that `began` then has ended. It may have passed its result on already, and more may have begun.
    pub fn end_work(&self, began: Instant, now: Instant) {
        let (stages, working_since) = &mut *self.stages.lock();
        if working_since.take_if(|since| *since == began).is_some() {
            stages.add(Stage::Cpu, now - began);
        }
    }

    /// Where its time has gone until `now`.
    pub fn stages(&self, now: Instant) -> Stages {
        let (mut stages, working_since) = *self.stages.lock();
        stages.add(Stage::Cpu, now - working_since.unwrap_or(now));
        stages
    }

    /// Adds the times of work that another node has done for it.
    pub fn include(&self, stages: Stages) {
        self.stages.lock().0.include(stages);
    }

    /// Takes over the times of an `earlier` run of the same query.
    pub fn follow(&self, mut earlier: Stages) {
        earlier.restart();
        self.stages.lock().0 = earlier;
    }

    /// Ends the run. Only the first reason counts.
    pub fn stop(&self, reason: Stop) {
        let _ = self.stop.set(reason);
        self.waker.wake();
    }
}
