//! The real machine. Its clock counts suspended time, by which a pause is noticed.
#![allow(clippy::disallowed_methods, reason = "this is what Host wraps")]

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

/// When the cores are all busy, the network and task threads come first: they serve the roster and
/// the many short queries, while the lanes do the long work of a few namespaces.
const MEDIUM_NICENESS: i32 = 3;
const WRITE_NICENESS: i32 = 5;
const QUERY_NICENESS: i32 = 8;
const BACKGROUND_NICENESS: i32 = 10;

pub(crate) struct System {
    runtime: tokio::runtime::Handle,
    bounded: Lanes,
    unbounded: Lanes,
}

impl System {
    pub(crate) fn new(threads: usize) -> Self {
        Self {
            runtime: tokio::runtime::Handle::current(),
            bounded: Lanes::new(threads),
            unbounded: Lanes::new(usize::MAX),
        }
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

    fn process_time(&self) -> Duration {
        let time = clock_gettime(ClockId::ProcessCPUTime);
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
        self.bounded.run(lane, work);
    }

    fn has_real_threads(&self) -> bool {
        true
    }

    fn compute_at_once(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        self.unbounded.run(lane, work);
    }
}

struct Lanes {
    medium: Pool,
    query: Pool,
    write: Pool,
    background: Pool,
}

impl Lanes {
    fn new(max_threads: usize) -> Self {
        Self {
            medium: Pool::new("search", max_threads, MEDIUM_NICENESS),
            query: Pool::new("query", max_threads, QUERY_NICENESS),
            write: Pool::new("write", max_threads, WRITE_NICENESS),
            background: Pool::new("background", max_threads, BACKGROUND_NICENESS),
        }
    }

    fn run(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        match lane {
            Lane::Brief => work(),
            Lane::Medium => self.medium.run(work),
            Lane::Query => self.query.run(work),
            Lane::Write => self.write.run(work),
            Lane::Background => self.background.run(work),
        }
    }
}
