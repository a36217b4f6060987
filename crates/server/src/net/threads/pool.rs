//! Threads that all sleep in one epoll, and run what they find there to its end.
//!
//! Linux wakes one of them for an event, the one that fell asleep last, whose caches are the warmest.
//! That thread reads the request, searches and writes the reply, and tells no other thread of any of
//! it. Meanwhile the others still listen, so no connection waits for it.

use std::cell::Cell;
use std::io;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_task::{Runnable, Task};
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use tokio::runtime::Handle;

use super::agenda::{Agenda, Step};
use super::socket::{Socket, Sockets};

/// The most events that a thread takes at once.
const MAX_EVENTS: usize = 64;
/// A thread that never runs out of work looks at the sockets after this many tasks,
const TASKS_BETWEEN_POLLS: usize = 32;
/// in which a search counts as this many.
const TASKS_IN_A_SEARCH: usize = 16;
/// Marks the events of [`Pool::wake_up`]. Those of sockets carry their descriptors.
const WAKE_UP: u64 = u64::MAX;

type Search = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The pool for which this thread is running tasks or polling. It will come back to that pool's
    /// agenda within microseconds, so what it adds there needs no wake-up.
    static ATTENDED: Cell<*const Pool> = const { Cell::new(std::ptr::null()) };
}

pub(super) struct Pool {
    agenda: Mutex<Agenda<Runnable, Search>>,
    sockets: Arc<Sockets>,
    /// An eventfd. It is never read: each write is an event of its own.
    wake_up: OwnedFd,
    is_stopped: AtomicBool,
}

impl Pool {
    pub fn start(max_searches: usize, spare_threads: usize) -> io::Result<Arc<Self>> {
        assert!(max_searches > 0 && spare_threads > 0, "some thread is always free to listen");
        let sockets = Sockets::new()?;
        let wake_up = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let flags = EventFlags::IN | EventFlags::ET;
        epoll::add(&sockets.epoll, &wake_up, EventData::new_u64(WAKE_UP), flags)?;
        let agenda = Mutex::new(Agenda::new(max_searches));
        let pool = Arc::new(Self { agenda, sockets, wake_up, is_stopped: AtomicBool::new(false) });

        // Tasks use the runtime's timers, so the threads must end when it does.
        let stop = StopOnDrop(pool.clone());
        tokio::spawn(async move {
            let _stop = stop;
            std::future::pending::<()>().await;
        });
        for _ in 0..max_searches + spare_threads {
            let (pool, runtime) = (pool.clone(), Handle::current());
            std::thread::Builder::new().name("network".into()).spawn(move || {
                let _in_runtime = runtime.enter();
                pool.work();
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
        let must_wake = !std::ptr::eq(ATTENDED.get(), self) && agenda.take_wake_up();
        drop(agenda);
        if must_wake {
            self.wake_one();
        }
    }

    fn wake_one(&self) {
        rustix::io::write(&self.wake_up, &1_u64.to_ne_bytes()).expect("64 bits do not run out");
    }

    fn work(&self) {
        ATTENDED.set(self);
        let mut events = Vec::with_capacity(MAX_EVENTS);
        let mut tasks_since_poll = 0;
        while !self.is_stopped.load(Relaxed) {
            let (step, must_wake) = self.agenda.lock().next();
            if must_wake {
                self.wake_one();
            }
            // The panic has been logged, and whoever waited for the work sees it dropped.
            match step {
                Step::Task(task) => {
                    let _ = catch_unwind(AssertUnwindSafe(|| task.run()));
                    tasks_since_poll += 1;
                }
                Step::Search(search) => {
                    let _ = catch_unwind(AssertUnwindSafe(search));
                    self.agenda.lock().end_search();
                    tasks_since_poll += TASKS_IN_A_SEARCH;
                }
                Step::Sleep => {
                    self.poll(&mut events, None);
                    self.agenda.lock().end_sleep();
                    tasks_since_poll = 0;
                }
            }
            if tasks_since_poll >= TASKS_BETWEEN_POLLS {
                self.poll(&mut events, Some(&Timespec::default()));
                tasks_since_poll = 0;
            }
        }
        self.wake_one();
    }

    /// Waits for events, and adds the tasks that were waiting for them to the agenda.
    fn poll(&self, events: &mut Vec<Event>, timeout: Option<&Timespec>) {
        match epoll::wait(&self.sockets.epoll, spare_capacity(events), timeout) {
            // A process that was stopped and continued is interrupted.
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => unreachable!("the epoll is open and the buffer valid: {error}"),
        }
        for event in events.drain(..) {
            match event.data.u64() {
                WAKE_UP => self.agenda.lock().end_wake_up(),
                descriptor => self.sockets.notify(descriptor, event.flags),
            }
        }
    }
}

struct StopOnDrop(Arc<Pool>);

impl Drop for StopOnDrop {
    /// Each thread wakes the next as it ends.
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Relaxed);
        self.0.wake_one();
    }
}
