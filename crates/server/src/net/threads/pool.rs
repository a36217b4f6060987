//! The threads themselves, which do what the [`Agenda`] tells them, and their watchdog.

use std::cell::Cell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{
    AtomicBool, AtomicUsize,
    Ordering::{Relaxed, SeqCst},
};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use async_task::{Runnable, Task};
use freshet_host::{Share, vital};
use mio::{Token, Waker};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::agenda::{Agenda, Step, Wake};
use super::poller::Poller;
use super::ready::Place;
use super::socket::Sockets;
use super::time_slice;
use super::timers::{MAX_SHORT_WAIT, Timers};

/// A leader that stays at one step is replaced after one to two of these. Each look is a wake-up, and
/// at half of this they take 4% of the time of a node with tiny namespaces.
const WATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Marks the events of [`Pool::listener`]. Those of sockets carry their descriptors.
const WAKE_UP: Token = Token(usize::MAX);

type Search = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The pool that this thread belongs to. What it adds to that pool, it will find there itself.
    static OWN_POOL: Cell<*const Pool> = const { Cell::new(std::ptr::null()) };
    /// Whether the tasks that this thread wakes are woken by their sockets.
    static IS_POLLING: Cell<bool> = const { Cell::new(false) };
}

pub(super) struct Pool {
    agenda: Mutex<Agenda<Runnable, Search>>,
    /// A copy of [`Agenda::arrivals`], which every query reads.
    pub arrivals: AtomicUsize,
    pub sockets: Arc<Sockets>,
    timers: Mutex<Timers>,
    poller: Poller,
    /// Wakes the thread that is waiting in the poller.
    listener: Waker,
    /// Each is set by its thread, before that first looks at the agenda.
    threads: Vec<OnceLock<Thread>>,
    watchdog: OnceLock<Thread>,
    is_stopped: AtomicBool,
}

impl Pool {
    pub fn start(threads: usize) -> io::Result<Arc<Self>> {
        let poller = Poller::new()?;
        let pool = Arc::new(Self {
            agenda: Mutex::new(Agenda::new()),
            arrivals: AtomicUsize::new(0),
            sockets: Sockets::new(poller.registry.try_clone()?),
            listener: Waker::new(&poller.registry, WAKE_UP)?,
            timers: Mutex::default(),
            poller,
            threads: vec![OnceLock::new(); threads],
            watchdog: OnceLock::new(),
            is_stopped: AtomicBool::new(false),
        });

        // Tasks use the runtime's timers, so the threads must end when it does.
        let stop = StopOnDrop(pool.clone());
        tokio::spawn(async move {
            let _stop = stop;
            std::future::pending::<()>().await;
        });

        let watched = pool.clone();
        let watchdog = vital::thread("watchdog", move || watched.watch())?;
        pool.watchdog.get_or_init(|| watchdog.thread().clone());
        for number in 0..threads {
            let (pool, runtime) = (pool.clone(), Handle::current());
            vital::thread("network", move || {
                let _in_runtime = runtime.enter();
                pool.work(number);
            })?;
        }
        Ok(pool)
    }

    /// `place` is asked each time that the task becomes ready, and told whether a socket has woken it.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        place: impl Fn(bool) -> Place + Send + Sync + 'static,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let pool = self.clone();
        let schedule =
            move |task| pool.add(|agenda| agenda.add_task(task, place(IS_POLLING.get())));
        let (runnable, task) = async_task::spawn(future, schedule);
        runnable.schedule();
        task
    }

    pub fn search(&self, search: Search) {
        let tenant = Share::current().tenant;
        self.add(|agenda| {
            agenda.add_search(search);
            agenda.hurry_past_flood(tenant);
        });
    }

    /// `None` unless the wait is short, and it is one of these threads that asks.
    pub fn short_timer(&self, wait: Duration) -> Option<oneshot::Receiver<()>> {
        if wait > MAX_SHORT_WAIT || !std::ptr::eq(OWN_POOL.get(), self) {
            return None;
        }
        let timer = self.timers.lock().add(Instant::now() + wait);
        let wake = self.agenda.lock().call_leader();
        wake.into_iter().for_each(|whom| self.wake(whom));
        Some(timer)
    }

    fn add(&self, add: impl FnOnce(&mut Agenda<Runnable, Search>)) {
        let mut agenda = self.agenda.lock();
        add(&mut agenda);
        let wake = if std::ptr::eq(OWN_POOL.get(), self) { None } else { agenda.call_leader() };
        drop(agenda);
        wake.into_iter().for_each(|whom| self.wake(whom));
    }

    fn wake(&self, whom: Wake) {
        let thread = match whom {
            Wake::Listener => return self.listener.wake().expect("the poller is open"),
            Wake::Parked(number) => self.threads[number].get(),
            Wake::Watchdog => self.watchdog.get(),
        };
        thread.into_iter().for_each(Thread::unpark);
    }

    fn work(&self, number: usize) {
        OWN_POOL.set(self);
        time_slice::shorten();
        self.threads[number].get_or_init(thread::current);
        while !self.is_stopped.load(SeqCst) {
            let mut agenda = self.agenda.lock();
            let (step, wakes) = agenda.next(number);
            self.arrivals.store(agenda.arrivals(), Relaxed);
            drop(agenda);
            wakes.into_iter().flatten().for_each(|whom| self.wake(whom));
            // A panic has been logged, and whoever waited for the work sees that it was dropped.
            match step {
                Step::Task(task) => drop(catch_unwind(AssertUnwindSafe(|| task.run()))),
                Step::Search(search) => drop(catch_unwind(AssertUnwindSafe(search))),
                Step::Listen => self.listen(number),
                Step::Poll => self.poll(number, Some(Duration::ZERO)),
                Step::Park => thread::park(),
            }
        }
        // This thread may have taken the wake-up that was to stop the leader.
        self.wake(Wake::Listener);
    }

    /// Waits for the sockets' events, or for the next timer.
    fn listen(&self, number: usize) {
        let timeout = self.timers.lock().time_to_next();
        self.poll(number, timeout);
    }

    /// Adds the tasks that were waiting for the sockets' events, or for timers, to the agenda.
    fn poll(&self, number: usize, timeout: Option<Duration>) {
        let mut has_work_for_leader = false;
        IS_POLLING.set(true);
        self.poller.take_events(timeout, |event| match event.token {
            WAKE_UP => has_work_for_leader = true,
            _ => self.sockets.notify(event),
        });
        IS_POLLING.set(false);
        std::iter::from_fn(|| self.timers.lock().take_due()).for_each(drop);
        // Any thread that polls may get the leader's wake-up, and must then pass it on.
        if has_work_for_leader && !self.agenda.lock().is_leader(number) {
            self.wake(Wake::Listener);
        }
    }

    fn watch(&self) {
        time_slice::shorten();
        while !self.is_stopped.load(SeqCst) {
            if !self.agenda.lock().is_watched() {
                thread::park();
                continue;
            }
            thread::sleep(WATCH_INTERVAL);
            let has_events = self.poller.has_events(Duration::ZERO);
            let mut agenda = self.agenda.lock();
            let wake = agenda.watch().or_else(|| has_events.then(|| agenda.note_events())?);
            drop(agenda);
            wake.into_iter().for_each(|whom| self.wake(whom));
        }
    }
}

struct StopOnDrop(Arc<Pool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        let pool = &self.0;
        pool.is_stopped.store(true, SeqCst);
        let parked = (0..pool.threads.len()).map(Wake::Parked);
        parked.chain([Wake::Listener, Wake::Watchdog]).for_each(|whom| pool.wake(whom));
    }
}
