//! Lends a node's idle cores to its long searches, and takes them back as soon as other work wants them.
//!
//! A *helper* is a thread that works for one search on a core that the query lane is not using. It takes no
//! place in that lane, so nothing queues behind it. Whenever it counts its time it looks whether the lane
//! has come to need its core, and if so it sleeps. Brief searches and writes need no such rule: their
//! threads have a higher priority than the lane's, which a helper inherits.

use std::cell::RefCell;
use std::panic::resume_unwind;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use freshet_governor::{Crew, Reservation, spend, supervise};
use freshet_host::Host;

/// A search gets one helper for each such span of its work. Starting one takes about a tenth of that.
const WORK_PER_HELPER: Duration = Duration::from_millis(1);
/// How often a thread that waits looks whether it still must.
const POLL: Duration = Duration::from_millis(1);

pub(super) struct IdleCores {
    cores: usize,
    /// The query lane's threads that are at work, and the helpers that are.
    used: AtomicUsize,
}

/// Counts one core as used until it is dropped.
pub(super) struct Core<'a>(&'a IdleCores);

impl Drop for Core<'_> {
    fn drop(&mut self) {
        self.0.used.fetch_sub(1, SeqCst);
    }
}

impl IdleCores {
    pub(super) fn new(cores: usize) -> Self {
        Self { cores, used: AtomicUsize::new(0) }
    }

    /// For a thread of the query lane, which never waits for a helper.
    pub(super) fn occupy(&self) -> Core<'_> {
        self.used.fetch_add(1, SeqCst);
        Core(self)
    }

    fn borrow(&self) -> Option<Core<'_>> {
        let one_more = |used| (used < self.cores).then_some(used + 1);
        self.used.fetch_update(SeqCst, SeqCst, one_more).ok().map(|_| Core(self))
    }

    fn are_overdrawn(&self) -> bool {
        self.used.load(SeqCst) > self.cores
    }
}

/// The helpers of one computation of one query.
pub(super) struct Team<'a> {
    cores: &'a IdleCores,
    host: &'a Host,
    /// The query's.
    memory: &'a Reservation,
    has_helped: AtomicBool,
    helped_nanos: AtomicU64,
}

/// How the thread that has started some helpers is getting on.
#[derive(Default)]
struct Leader {
    /// It is only waiting for them, and none has taken over its core yet. So one can always go on.
    has_free_core: AtomicBool,
    has_left: AtomicBool,
}

/// Sets a flag when it is dropped, however its thread ends.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// The core that a helper works on.
enum Seat<'a> {
    Borrowed { _core: Core<'a> },
    Leaders { _freed: SetOnDrop<'a> },
}

impl<'a> Team<'a> {
    pub(super) fn new(cores: &'a IdleCores, host: &'a Host, memory: &'a Reservation) -> Self {
        Self { cores, host, memory, has_helped: false.into(), helped_nanos: 0.into() }
    }

    /// The processor time that its helpers have used, unless it had none.
    pub(super) fn helped(&self) -> Option<Duration> {
        self.has_helped.load(SeqCst).then(|| Duration::from_nanos(self.helped_nanos.load(SeqCst)))
    }

    /// Runs `work` as a helper, within the query's memory. False if it was interrupted.
    fn help(&self, core: Core<'a>, leader: &Leader, work: &(dyn Fn() + Sync)) -> bool {
        let seat = RefCell::new(Some(Seat::Borrowed { _core: core }));
        let must_stop = || {
            let mut seat = seat.borrow_mut();
            seat.take_if(|it| matches!(it, Seat::Borrowed { .. }) && self.cores.are_overdrawn());
            while seat.is_none() && !leader.has_left.load(SeqCst) {
                thread::sleep(POLL);
                *seat = match leader.has_free_core.swap(false, SeqCst) {
                    true => Some(Seat::Leaders { _freed: SetOnDrop(&leader.has_free_core) }),
                    false => self.cores.borrow().map(|core| Seat::Borrowed { _core: core }),
                };
            }
            leader.has_left.load(SeqCst)
        };
        let began = self.host.thread_time();
        let ended = self.memory.cover(|| supervise(must_stop, work));
        let took = self.host.thread_time().saturating_sub(began);
        self.helped_nanos.fetch_add(took.as_nanos() as u64, SeqCst);
        ended == Ok(Some(()))
    }
}

impl Crew for Team<'_> {
    fn helpers_for(&self, time: Duration) -> usize {
        let idle = self.cores.cores.saturating_sub(self.cores.used.load(SeqCst));
        let useful = time.div_duration_f64(WORK_PER_HELPER) as usize;
        if self.memory.governor().is_tight() { 0 } else { idle.min(useful.saturating_sub(1)) }
    }

    fn run(&self, helpers: usize, work: &(dyn Fn() + Sync)) -> bool {
        let leader = &Leader::default();
        // Nothing is sent: the channel closes when the last helper has ended.
        let (running, all_ended) = mpsc::channel::<()>();
        thread::scope(|scope| {
            // If this thread is interrupted, the scope still waits for the helpers.
            let _leaving = SetOnDrop(&leader.has_left);
            let start = |core| {
                self.has_helped.store(true, SeqCst);
                let running = running.clone();
                let help = move || {
                    let _running = running;
                    self.help(core, leader, work)
                };
                thread::Builder::new().name("query-helper".into()).spawn_scoped(scope, help).ok()
            };
            let cores = std::iter::from_fn(|| self.cores.borrow()).take(helpers);
            let helpers = Vec::from_iter(cores.map_while(start));
            drop(running);
            work();
            leader.has_free_core.store(true, SeqCst);
            while all_ended.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) {
                spend(POLL.as_nanos() as u64);
            }
            helpers.into_iter().all(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use freshet_governor::{Governor, Helpers, Pool, Tenant, hold, with_crew};

    use super::*;

    const LONG: u64 = 1_000_000_000;

    /// Runs `work` as a thread of the query lane would.
    fn lead<T>(cores: &IdleCores, work: impl FnOnce() -> T) -> Option<T> {
        let memory = Governor::new(1 << 20, 0).reserve(Pool::Requests, Tenant(1));
        let (_core, host) = (cores.occupy(), Host::virtual_time(0));
        with_crew(&Team::new(cores, &host, &memory), work)
    }

    /// Gives one piece to this thread, and one to a helper.
    fn beside(own: impl Fn() + Sync, helpers: impl Fn() + Sync) {
        let (both, leader) = (Barrier::new(2), thread::current().id());
        Helpers::ask(2, || LONG).unwrap().map(0..2, |_| {
            both.wait();
            if thread::current().id() == leader { own() } else { helpers() }
        });
    }

    fn work_until(is_done: impl Fn() -> bool) {
        while !is_done() {
            spend(LONG);
            thread::yield_now();
        }
    }

    #[tokio::test]
    async fn only_long_work_gets_helpers_and_only_while_cores_are_idle() {
        let cores = IdleCores::new(2);
        let is_helped = |nanos| lead(&cores, || Helpers::ask(9, || nanos).is_some()).unwrap();
        assert!(is_helped(LONG) && !is_helped(1_000_000));
        let _other = cores.occupy();
        assert!(!is_helped(LONG));
    }

    #[tokio::test]
    async fn a_helper_gives_up_its_core_to_another_query_and_finishes_on_its_leaders() {
        let (cores, has_given_way) = (IdleCores::new(2), AtomicBool::new(false));
        let other = std::sync::OnceLock::new();
        let meet_another_query = || {
            other.get_or_init(|| cores.occupy());
            work_until(|| !cores.are_overdrawn());
            has_given_way.store(true, SeqCst);
        };
        let help = || work_until(|| has_given_way.load(SeqCst));
        assert!(lead(&cores, || beside(meet_another_query, help)).is_some());
        assert_eq!(cores.used.load(SeqCst), 1);
    }

    #[tokio::test]
    async fn an_interruption_of_either_thread_ends_both() {
        let cores = IdleCores::new(2);
        assert!(lead(&cores, || beside(|| (), || hold(1 << 30))).is_none());
        let given_up = || supervise(|| true, || beside(|| (), || work_until(|| false)));
        assert_eq!(lead(&cores, given_up), Some(None));
        assert_eq!(cores.used.load(SeqCst), 0);
    }
}
