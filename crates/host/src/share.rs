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
    times: Mutex<Times>,
    stop: OnceLock<Stop>,
    waker: AtomicWaker,
}

#[derive(Default)]
struct Times {
    /// Where a run's time has gone.
    stages: Stages,
    /// Set while a thread is working for it.
    working_since: Option<Instant>,
    /// When the last such work ended.
    worked_until: Instant,
    /// When the last wait [beyond its work](Account::note_beyond_work) did.
    waited_until: Instant,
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
            times: Mutex::default(),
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
        let add = |account: &Arc<Self>| account.times.lock().stages.add(stage, time);
        let _ = CURRENT.try_with(|(_, account)| account.as_ref().map(add));
    }

    /// The same for a wait from `began` until `now`, of which only what came after its work counts.
    pub fn note_beyond_work(stage: Stage, began: Instant, now: Instant) {
        let add = |account: &Arc<Self>| {
            let mut times = account.times.lock();
            let since = began.max(times.worked_until);
            if times.working_since.is_none() {
                times.stages.add(stage, now - since);
                times.waited_until = now;
            }
        };
        let _ = CURRENT.try_with(|(_, account)| account.as_ref().map(add));
    }

    /// A thread has begun work for it that was queued at `since`.
    pub fn begin_work(&self, since: Instant, now: Instant) {
        let Times { stages, working_since, waited_until, .. } = &mut *self.times.lock();
        stages.add(Stage::Queue, now - since.max(*waited_until));
        if let Some(earlier) = working_since.replace(now) {
            stages.add(Stage::Cpu, since - earlier);
        }
    }

    /// The work that `began` then has ended. It may have passed its result on already, and more may have begun.
    pub fn end_work(&self, began: Instant, now: Instant) {
        let Times { stages, working_since, worked_until, .. } = &mut *self.times.lock();
        if working_since.take_if(|since| *since == began).is_some() {
            stages.add(Stage::Cpu, now - began);
            *worked_until = now;
        }
    }

    /// Where its time has gone until `now`.
    pub fn stages(&self, now: Instant) -> Stages {
        let Times { mut stages, working_since, .. } = *self.times.lock();
        stages.add(Stage::Cpu, now - working_since.unwrap_or(now));
        stages
    }

    /// Adds the times of work that another node has done for it.
    pub fn include(&self, stages: Stages) {
        self.times.lock().stages.include(stages);
    }

    /// Takes over the times of an `earlier` run of the same query.
    pub fn follow(&self, mut earlier: Stages) {
        earlier.restart();
        self.times.lock().stages = earlier;
    }

    /// Ends the run. Only the first reason counts.
    pub fn stop(&self, reason: Stop) {
        let _ = self.stop.set(reason);
        self.waker.wake();
    }
}

#[cfg(test)]
mod tests {
    use freshet_governor::{Governor, Pool};

    use super::*;

    fn at(millisecond: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(millisecond))
    }

    /// The milliseconds of waiting, queueing and working, if a wait lasts until 10 beside this `work`.
    async fn stages_beside(work: std::ops::Range<u64>) -> Vec<f64> {
        let memory = Governor::new(1, 1).reserve(Pool::Requests, Tenant::NOBODY);
        let (account, began) = (Account::new(memory, false), at(work.start));
        let query = std::pin::pin!(async {
            for now in 0..20 {
                match now {
                    _ if now == work.start => account.begin_work(at(0), began),
                    _ if now == work.end => account.end_work(began, at(now)),
                    10 => Account::note_beyond_work(Stage::Freshness, at(0), at(now)),
                    _ => {}
                }
            }
        });
        account.run(Share::NOBODY, query).await.unwrap();
        account.stages(at(20)).milliseconds().take(3).map(|(_, time)| time).collect()
    }

    #[tokio::test]
    async fn a_wait_beside_a_search_counts_no_time_twice() {
        assert_eq!(stages_beside(1..4).await, [6.0, 1.0, 3.0]);
        assert_eq!(stages_beside(8..12).await, [0.0, 8.0, 4.0]);
        assert_eq!(stages_beside(13..15).await, [10.0, 3.0, 2.0]);
    }
}
