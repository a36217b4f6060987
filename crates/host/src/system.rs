//! The real machine. Its clock counts suspended time, which the lease depends on.
#![allow(clippy::disallowed_methods, reason = "this is what Host wraps")]

use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};

use crate::pool::Pool;
use crate::{Instant, Lane, Machine};

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
/// On macOS the monotonic clock is the one that counts sleep.
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// When the cores are all busy, the network and task threads come first: they serve the lease and
/// the many short queries, while the lanes do the long work of a few namespaces.
const WRITE_NICENESS: i32 = 5;
const QUERY_NICENESS: i32 = 8;
const BACKGROUND_NICENESS: i32 = 10;

pub(crate) struct System {
    runtime: tokio::runtime::Handle,
    threads: usize,
    pools: [OnceLock<Pool>; 3],
}

impl System {
    pub(crate) fn new(threads: usize) -> Self {
        Self { runtime: tokio::runtime::Handle::current(), threads, pools: Default::default() }
    }
}

impl Machine for System {
    fn now(&self) -> Instant {
        let time = clock_gettime(CLOCK);
        Instant::after_boot(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    fn thread_time(&self) -> Duration {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn wall_time(&self) -> i64 {
        SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).map_or(0, |d| d.as_millis() as i64)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn compute(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        let (pool, name, niceness) = match lane {
            Lane::Brief => return work(),
            Lane::Query => (&self.pools[0], "query", QUERY_NICENESS),
            Lane::Write => (&self.pools[1], "write", WRITE_NICENESS),
            Lane::Background => (&self.pools[2], "background", BACKGROUND_NICENESS),
        };
        pool.get_or_init(|| Pool::start(name, self.threads, niceness)).run(work);
    }
}
