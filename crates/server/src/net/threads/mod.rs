//! The threads that serve clients and peers, and that run brief searches.
//!
//! Waking threads, each of which starts with cold caches, would be most of a small query's cost.
//! So one thread, the *leader*, waits for all the sockets, and takes a query from its first byte to
//! its reply without telling any other. Further threads, the *helpers*, are woken only when that
//! would make others wait: when work piles up, or when the leader has stalled.
//! The `agenda` has those rules.
//!
//! Membership, the bucket's client and the namespaces' own tasks run on Tokio's threads, which never
//! search. Tasks here use Tokio's channels all the same, and its timers for all but short waits.

mod agenda;
mod line;
mod poller;
mod pool;
mod ready;
mod socket;
#[cfg(test)]
mod tests;
mod time_slice;
mod timers;

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_task::Task;
use freshet_governor::Tenant;
use freshet_host::{Host, Instant, Lane, Machine};
use futures::FutureExt;
use futures::future::BoxFuture;

use self::pool::Pool;
use self::ready::Place;
pub(super) use self::ready::Priority;
pub(super) use self::socket::Lookout;
use super::Io;

/// The threads that serve connections. Cheap to clone.
#[derive(Clone)]
pub struct NetworkThreads(Arc<Pool>);

impl NetworkThreads {
    /// Starts `count` threads, which last as long as the current Tokio runtime. There are never fewer
    /// than two, so that a leader which stalls can be replaced.
    pub fn start(count: usize) -> io::Result<Self> {
        Pool::start(count.max(2)).map(Self)
    }

    /// A host like `host`, except that its [brief searches](Lane::Brief) run on these threads.
    pub fn searching_for(&self, host: &Host) -> Host {
        Host::new(Arc::new(Searching { machine: host.machine(), pool: self.0.clone() }))
    }

    #[cfg(test)]
    pub(super) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> Task<()> {
        self.spawn_with(|| Priority::Begun, task)
    }

    /// Starts a task, whose `priority` may change. Dropping its handle cancels it.
    pub(super) fn spawn_with<T: Send + 'static>(
        &self,
        priority: impl Fn() -> Priority + Send + Sync + 'static,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.0.spawn(move |_| priority().into(), task)
    }

    /// The same, for one that runs in the turns of `tenant`.
    pub(super) fn spawn_for(
        &self,
        tenant: Tenant,
        priority: Priority,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> Task<()> {
        self.0.spawn(move |_| Place(priority, tenant), task)
    }

    /// The same, for a client's connection. One that `is_in_a_crowd` waits for those that are open.
    pub(super) fn spawn_client(
        &self,
        tenant: Tenant,
        is_in_a_crowd: bool,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> Task<()> {
        let is_new = AtomicBool::new(true);
        let priority = move |is_from_socket| match is_new.swap(false, Relaxed) {
            true if is_in_a_crowd => Priority::Newcomer,
            true => Priority::Arrival,
            false if is_from_socket => Priority::Arrival,
            false => Priority::Begun,
        };
        let key = Arc::new(AtomicU64::new(tenant.0));
        let task = KEY.scope(key.clone(), task);
        self.0.spawn(move |it| Place(priority(it), Tenant(key.load(Relaxed))), task)
    }

    /// Makes a connection usable by these threads' tasks.
    pub(super) fn adopt(&self, stream: TcpStream) -> io::Result<(Box<dyn Io>, Lookout)> {
        let socket = self.0.sockets.adopt(stream)?;
        let lookout = socket.lookout();
        Ok((Box::new(socket), lookout))
    }
}

tokio::task_local! {
    /// The [`Tenant`] in whose turns a client's connection is served.
    static KEY: Arc<AtomicU64>;
}

/// From now on, the connection that is being polled is served in the turns of `tenant`.
pub(super) fn take_turns_as(tenant: Tenant) {
    let _ = KEY.try_with(|key| key.store(tenant.0, Relaxed));
}

struct Searching {
    machine: Arc<dyn Machine>,
    pool: Arc<Pool>,
}

impl Machine for Searching {
    fn compute(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        match lane {
            Lane::Brief => self.pool.search(work),
            _ => self.machine.compute(lane, work),
        }
    }

    fn compute_at_once(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        self.machine.compute_at_once(lane, work);
    }

    fn has_real_threads(&self) -> bool {
        self.machine.has_real_threads()
    }

    fn unread_requests(&self) -> usize {
        self.pool.arrivals.load(Relaxed)
    }

    fn now(&self) -> Instant {
        self.machine.now()
    }

    fn thread_time(&self) -> Duration {
        self.machine.thread_time()
    }

    fn process_time(&self) -> Duration {
        self.machine.process_time()
    }

    fn wall_time(&self) -> i64 {
        self.machine.wall_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match self.pool.short_timer(duration) {
            Some(timer) => timer.map(drop).boxed(),
            None => self.machine.sleep(duration),
        }
    }

    fn random(&self) -> u64 {
        self.machine.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.machine.spawn(task);
    }
}
