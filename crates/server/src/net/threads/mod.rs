//! The threads that serve connections: three designs, of which `FRESHET_NETWORK_DESIGN` picks one.

mod agenda;
mod pool;
mod socket;

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::{Host, Instant, Lane, Machine};
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle};

use self::pool::Pool;
use super::Io;
use super::repoll::repolling;

thread_local! {
    static INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

/// The threads that serve connections. Cheap to clone.
#[derive(Clone)]
pub struct NetworkThreads(Design);

#[derive(Clone)]
enum Design {
    Stealing(Handle),
    RuntimeEach(Arc<[Handle]>, Arc<AtomicUsize>),
    SharedPoll(Arc<Pool>),
}

pub(super) enum Running {
    Tokio(tokio::task::JoinHandle<()>),
    Pool(async_task::Task<()>),
}

impl Running {
    pub(super) fn detach(self) {
        if let Self::Pool(task) = self {
            task.detach();
        }
    }

    pub(super) fn cancel(self) {
        if let Self::Tokio(task) = self {
            task.abort();
        }
    }
}

impl NetworkThreads {
    /// Starts them, for as long as the current Tokio runtime lasts.
    pub fn start(searching: usize, spare: usize) -> io::Result<Self> {
        let runtime = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            std::thread::Builder::new().name("network".into()).spawn(move || {
                INDEX.set(Some(index));
                runtime.block_on(std::future::pending::<()>());
            })?;
            io::Result::Ok(handle)
        };
        Ok(Self(match std::env::var("FRESHET_NETWORK_DESIGN").as_deref() {
            Ok("stealing") => Design::Stealing(Handle::current()),
            Ok("runtime-each") => Design::RuntimeEach(
                (0..spare).map(runtime).collect::<Result<_, _>>()?,
                Arc::default(),
            ),
            _ => Design::SharedPoll(Pool::start(searching.max(2))?),
        }))
    }

    /// How many searches may run within a task.
    pub fn inline_searches(&self, spare: usize) -> usize {
        match self.0 {
            Design::Stealing(_) => spare / 2,
            Design::RuntimeEach(..) => spare,
            Design::SharedPoll(_) => 0,
        }
    }

    /// A host like `host`, whose searches run on these threads.
    pub fn searching_for(&self, host: &Host) -> Host {
        match &self.0 {
            Design::SharedPoll(pool) => {
                Host::new(Arc::new(Searching(host.machine(), pool.clone())))
            }
            _ => host.clone(),
        }
    }

    pub(super) fn link_sets(&self) -> usize {
        if let Design::RuntimeEach(all, _) = &self.0 { all.len() + 1 } else { 1 }
    }

    pub(super) fn link_set(&self) -> usize {
        INDEX.get().map_or(0, |index| index + 1)
    }

    pub(super) fn spawn_connection(&self, task: impl Future<Output = ()> + Send + 'static) {
        match &self.0 {
            Design::Stealing(runtime) => drop(runtime.spawn(repolling(task))),
            Design::RuntimeEach(all, next) => {
                drop(all[next.fetch_add(1, Relaxed) % all.len()].spawn(task))
            }
            Design::SharedPoll(pool) => pool.spawn(task).detach(),
        }
    }

    pub(super) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> Running {
        match &self.0 {
            Design::SharedPoll(pool) => Running::Pool(pool.spawn(task)),
            _ => Running::Tokio(tokio::spawn(task)),
        }
    }

    pub(super) fn adopt(&self, socket: std::net::TcpStream) -> io::Result<Box<dyn Io>> {
        Ok(match &self.0 {
            Design::SharedPoll(pool) => Box::new(pool.adopt(socket)?),
            _ => Box::new(tokio::net::TcpStream::from_std(socket)?),
        })
    }
}

struct Searching(Arc<dyn Machine>, Arc<Pool>);

impl Machine for Searching {
    fn compute(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        match lane {
            Lane::Brief => self.1.search(work),
            _ => self.0.compute(lane, work),
        }
    }

    fn now(&self) -> Instant {
        self.0.now()
    }

    fn wall_time(&self) -> i64 {
        self.0.wall_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }
}
