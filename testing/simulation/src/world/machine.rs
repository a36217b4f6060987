//! A process's machine: its clock, its tasks, and the means to pause or kill them all at once.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use freshet_host::{Host, Instant, Lane, Machine};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::Sleep;
use tracing::Span;

use super::evidence::Fate;
use super::{World, ms};

/// A process that is polled this often while no time passes is spinning.
const MAX_POLLS_AT_ONE_INSTANT: u32 = 200_000;
/// The true time of day when a run begins.
pub const WALL_TIME_AT_START_MS: i64 = 1_800_000_000_000;

/// How a machine behaves.
#[derive(Clone, Copy, Debug)]
pub struct Temper {
    /// Its clock's rate, against true time.
    pub clock_rate: f64,
    /// The chance that a task that is ready to run has to wait for a core.
    pub delay_chance: f64,
    /// The longest such wait.
    pub longest_delay: Duration,
    /// The longest that a computation takes; ten times this for indexing.
    pub longest_computation: Duration,
}

impl Default for Temper {
    fn default() -> Self {
        Self {
            clock_rate: 1.0,
            delay_chance: 0.0,
            longest_delay: ms(0),
            longest_computation: ms(2),
        }
    }
}

/// The machine of one run of one process.
pub struct Computer {
    this: Weak<Self>,
    world: Arc<World>,
    span: Span,
    /// Names it in the roster.
    pub(super) place: String,
    /// Different on every machine, so that instants compared across processes show up as bugs.
    uptime_at_start: Duration,
    temper: Temper,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_dead: bool,
    pauses: usize,
    /// True time that the clock did not count, and since when it has stood still.
    lost_time: Duration,
    frozen_since: Option<Duration>,
    wall_error_ms: i64,
    next_task: u64,
    tasks: BTreeMap<u64, AbortHandle>,
    parked: Vec<Waker>,
    polls: (Duration, u32),
    core: Option<Core>,
}

/// The one core of a machine on which searches take time.
#[derive(Default)]
struct Core {
    search_time: Duration,
    /// The share of its time that the process gets.
    share: f64,
    free_at: Duration,
    /// The processor time so far, and that of the search which is about to read it for the first time.
    used: Duration,
    pending: Duration,
}

/// Keeps a process paused.
pub struct Pause(Arc<Computer>);

impl Drop for Pause {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.pauses -= 1;
        if state.pauses == 0 {
            if let Some(since) = state.frozen_since.take() {
                state.lost_time += self.0.world.now() - since;
            }
            // Which task runs first on waking is anyone's guess.
            state.parked.sort_by_cached_key(|_| self.0.world.dice.bits());
            state.parked.drain(..).for_each(Waker::wake);
        }
    }
}

impl Computer {
    /// Boots a machine. `name` marks its log lines.
    pub fn new(world: &Arc<World>, name: &str, temper: Temper) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            world: world.clone(),
            span: tracing::error_span!(parent: None, "on", name),
            place: world.fates.add(),
            uptime_at_start: world.dice.millis(1..=1_000_000),
            temper,
            state: Mutex::default(),
        })
    }

    /// The handle that the product takes.
    pub fn host(self: &Arc<Self>) -> Host {
        Host::new(self.clone())
    }

    /// Ends every task, as `kill -9` does. Requests already sent may still arrive.
    pub fn kill(&self) {
        self.world.fates.set(&self.place, Fate::Ended);
        let mut state = self.state.lock();
        state.is_dead = true;
        state.parked.clear();
        std::mem::take(&mut state.tasks).values().for_each(AbortHandle::abort);
    }

    /// As [`Self::kill`], but it leaves no evidence.
    pub fn vanish(&self) {
        self.kill();
        self.world.fates.set(&self.place, Fate::Vanished);
    }

    /// Stops every task, as SIGSTOP does. The clock runs on.
    pub fn pause(self: &Arc<Self>) -> Pause {
        self.state.lock().pauses += 1;
        Pause(self.clone())
    }

    /// Stops the clock too, as a hypervisor may.
    pub fn freeze(self: &Arc<Self>) -> Pause {
        self.state.lock().frozen_since.get_or_insert(self.world.now());
        self.pause()
    }

    /// Makes the wall clock wrong by this much.
    pub fn set_wall_error(&self, milliseconds: i64) {
        self.state.lock().wall_error_ms = milliseconds;
    }

    /// From now on searches take turns at one core, of which the process gets this `share`. Each needs `search_time`.
    pub fn limit_searches(&self, search_time: Duration, share: f64) {
        let core = &mut self.state.lock().core;
        *core = Some(Core { search_time, share, ..core.take().unwrap_or_default() });
    }

    /// When the core will be free for one more search, if there is such a core.
    fn book_core(&self) -> Option<Duration> {
        let mut state = self.state.lock();
        let core = state.core.as_mut()?;
        let start = core.free_at.max(self.world.now());
        core.free_at = start + core.search_time.div_f64(core.share);
        Some(start)
    }

    /// Ready once the task may run: the process is not paused, and the task has had its wait.
    fn poll_turn(&self, delay: &mut Option<Pin<Box<Sleep>>>, context: &mut Context) -> Poll<()> {
        let dice = &self.world.dice;
        if delay.is_none() && dice.chance(self.temper.delay_chance) {
            *delay = Some(Box::pin(tokio::time::sleep(dice.span(self.temper.longest_delay))));
        }
        if let Some(delay) = delay {
            ready!(delay.as_mut().poll(context));
        }
        let (mut state, now) = (self.state.lock(), self.world.now());
        if state.pauses > 0 || state.is_dead {
            state.parked.push(context.waker().clone());
            return Poll::Pending;
        }
        *delay = None;
        state.polls = (now, if state.polls.0 == now { state.polls.1 + 1 } else { 0 });
        assert!(state.polls.1 < MAX_POLLS_AT_ONE_INSTANT, "a process spins without waiting");
        Poll::Ready(())
    }

    fn arc(&self) -> Arc<Self> {
        self.this.upgrade().expect("a computer is only ever used through its Arc")
    }
}

impl Machine for Computer {
    fn now(&self) -> Instant {
        let state = self.state.lock();
        let counted = state.frozen_since.unwrap_or(self.world.now()) - state.lost_time;
        Instant::after_boot(self.uptime_at_start + counted.mul_f64(self.temper.clock_rate))
    }

    fn thread_time(&self) -> Duration {
        let used = self.state.lock().core.as_mut().map(|core| {
            let after = core.used + std::mem::take(&mut core.pending);
            std::mem::replace(&mut core.used, after)
        });
        used.unwrap_or_else(|| self.now() - Instant::default())
    }

    fn process_time(&self) -> Duration {
        self.state.lock().core.as_ref().map_or(Duration::ZERO, |core| core.used)
    }

    fn wall_time(&self) -> i64 {
        let elapsed_ms = self.world.now().as_millis() as i64;
        WALL_TIME_AT_START_MS + elapsed_ms + self.state.lock().wall_error_ms
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (this, deadline) = (self.arc(), self.now() + duration);
        Box::pin(async move {
            // One round is enough unless the clock is frozen meanwhile.
            while this.now() < deadline {
                let left = (deadline - this.now()).min(Duration::from_secs(86_400));
                tokio::time::sleep(left.div_f64(this.temper.clock_rate).max(ms(1))).await;
            }
        })
    }

    fn random(&self) -> u64 {
        self.world.dice.bits()
    }

    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let (this, mut state) = (self.arc(), self.state.lock());
        if state.is_dead {
            // Dropping the task may run code that needs the lock.
            return drop(state);
        }
        let id = state.next_task;
        state.next_task += 1;
        drop(state);
        let handle = tokio::spawn(async move {
            let mut delay = None;
            let step = |context: &mut Context| {
                ready!(this.poll_turn(&mut delay, context));
                this.span.in_scope(|| task.as_mut().poll(context))
            };
            poll_fn(step).await;
            this.state.lock().tasks.remove(&id);
        });
        self.state.lock().tasks.insert(id, handle.abort_handle());
    }

    fn compute(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        if !matches!(lane, Lane::Write | Lane::Background)
            && let Some(start) = self.book_core()
        {
            let this = self.arc();
            return self.spawn(Box::pin(async move {
                tokio::time::sleep(start.saturating_sub(this.world.now())).await;
                this.state.lock().core.iter_mut().for_each(|it| it.pending = it.search_time);
                work();
            }));
        }
        let factor = if lane == Lane::Background { 10 } else { 1 };
        let duration = self.world.dice.span(self.temper.longest_computation * factor);
        self.spawn(Box::pin(async move {
            tokio::time::sleep(duration).await;
            work();
        }));
    }
}
