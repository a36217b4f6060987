//! The threads themselves, which do what the [`Agenda`] tells them, and their watchdog.

use std::cell::Cell;
use std::io;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use async_task::{Runnable, Task};
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use tokio::runtime::Handle;

use super::agenda::{Agenda, Step, Wake};
use super::socket::{Socket, Sockets};

/// The most events that a thread takes at once.
const MAX_EVENTS: usize = 64;
/// A thread that stays at one step is replaced after one to two of these.
const WATCH_INTERVAL: Duration = Duration::from_micros(500);
/// Marks the events of [`Pool::wake_up`]. Those of sockets carry their descriptors.
const WAKE_UP: u64 = u64::MAX;

type Search = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The pool that this thread belongs to. What it adds to that pool, it will find there itself.
    static OWN_POOL: Cell<*const Pool> = const { Cell::new(std::ptr::null()) };
}

pub(super) struct Pool {
    agenda: Mutex<Agenda<Runnable, Search>>,
    sockets: Arc<Sockets>,
    /// An eventfd that wakes the listener. It is never read: each write is an event of its own.
    wake_up: OwnedFd,
    /// Each is set by its thread, before that first looks at the agenda.
    threads: Vec<OnceLock<Thread>>,
    watchdog: OnceLock<Thread>,
    is_stopped: AtomicBool,
}

impl Pool {
    pub fn start(threads: usize) -> io::Result<Arc<Self>> {
        assert!(threads > 0, "some thread must listen");
        let sockets = Sockets::new()?;
        let wake_up = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let flags = EventFlags::IN | EventFlags::ET;
        epoll::add(&sockets.epoll, &wake_up, EventData::new_u64(WAKE_UP), flags)?;
        let pool = Arc::new(Self {
            agenda: Mutex::new(Agenda::new()),
            sockets,
            wake_up,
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
        let watchdog =
            thread::Builder::new().name("watchdog".into()).spawn(move || watched.watch())?;
        pool.watchdog.get_or_init(|| watchdog.thread().clone());
        for number in 0..threads {
            let (pool, runtime) = (pool.clone(), Handle::current());
            thread::Builder::new().name("network".into()).spawn(move || {
                let _in_runtime = runtime.enter();
                pool.work(number);
            })?;
        }
        Ok(pool)
    }

    /// Starts a task. Dropping the handle cancels it.
    pub fn spawn(self: &Arc<Self>, future: impl Future<Output = ()> + Send + 'static) -> Task<()> {
        let pool = self.clone();
        let schedule = move |task| pool.add(|agenda| agenda.add_task(task));
        let (runnable, task) = async_task::spawn(future, schedule);
        runnable.schedule();
        task
    }

    pub fn search(&self, search: Search) {
        self.add(|agenda| agenda.add_search(search));
    }

    pub fn adopt(&self, stream: TcpStream) -> io::Result<Socket> {
        self.sockets.adopt(stream)
    }

    fn add(&self, add: impl FnOnce(&mut Agenda<Runnable, Search>)) {
        let mut agenda = self.agenda.lock();
        add(&mut agenda);
        let wake = if std::ptr::eq(OWN_POOL.get(), self) { None } else { agenda.call_leader() };
        drop(agenda);
        self.wake(wake);
    }

    fn wake(&self, whom: Option<Wake>) {
        let thread = match whom {
            None => None,
            Some(Wake::Parked(number)) => self.threads[number].get(),
            Some(Wake::Watchdog) => self.watchdog.get(),
            Some(Wake::Listener) => {
                let written = rustix::io::write(&self.wake_up, &1_u64.to_ne_bytes());
                written.expect("an eventfd counts to 2^64");
                None
            }
        };
        thread.into_iter().for_each(Thread::unpark);
    }

    fn work(&self, number: usize) {
        OWN_POOL.set(self);
        ask_for_short_turns();
        self.threads[number].get_or_init(thread::current);
        let mut events = Vec::with_capacity(MAX_EVENTS);
        while !self.is_stopped.load(SeqCst) {
            let (step, wake) = self.agenda.lock().next(number);
            self.wake(wake);
            // A panic has been logged, and whoever waited for the work sees that it was dropped.
            match step {
                Step::Task(task) => drop(catch_unwind(AssertUnwindSafe(|| task.run()))),
                Step::Search(search) => drop(catch_unwind(AssertUnwindSafe(search))),
                Step::Poll => self.poll(number, &mut events, Some(&Timespec::default())),
                Step::Listen => self.poll(number, &mut events, None),
                Step::Park => thread::park(),
            }
        }
    }

    /// Adds the tasks that were waiting for the sockets' events to the agenda.
    fn poll(&self, number: usize, events: &mut Vec<Event>, timeout: Option<&Timespec>) {
        match epoll::wait(&self.sockets.epoll, spare_capacity(events), timeout) {
            // A process that was stopped and continued is interrupted.
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => unreachable!("the epoll is open and the buffer valid: {error}"),
        }
        for event in events.drain(..) {
            match event.data.u64() {
                // Any thread that polls may get the leader's wake-up, and must pass it on.
                WAKE_UP if !self.agenda.lock().is_leader(number) => {
                    self.wake(Some(Wake::Listener));
                }
                WAKE_UP => {}
                descriptor => self.sockets.notify(descriptor, event.flags),
            }
        }
    }

    fn watch(&self) {
        while !self.is_stopped.load(SeqCst) {
            if !self.agenda.lock().is_watched() {
                thread::park();
                continue;
            }
            thread::sleep(WATCH_INTERVAL);
            let wake = self.agenda.lock().watch();
            self.wake(wake);
        }
    }
}

struct StopOnDrop(Arc<Pool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        let pool = &self.0;
        pool.is_stopped.store(true, SeqCst);
        let parked = (0..pool.threads.len()).map(Wake::Parked);
        parked.chain([Wake::Listener, Wake::Watchdog]).for_each(|whom| pool.wake(Some(whom)));
    }
}

#[allow(unsafe_code, reason = "a system call that no safe wrapper offers")]
fn ask_for_short_turns() {
    let Some(nanos) = std::env::var("FRESHET_SLICE_NANOS").ok().and_then(|it| it.parse().ok())
    else {
        return;
    };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: 0,
        sched_nice: 0,
        sched_priority: 0,
        sched_runtime: nanos,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the structure, whose size it is given.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
