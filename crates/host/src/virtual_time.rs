//! A machine for tests: on a paused Tokio runtime, the same seed gives the same run.
#![allow(clippy::disallowed_methods, reason = "this is what Host wraps")]

use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{Instant, Lane, Machine};

pub(crate) struct VirtualTime {
    boot: tokio::time::Instant,
    random: Mutex<StdRng>,
}

impl VirtualTime {
    pub(crate) fn new(seed: u64) -> Self {
        Self { boot: tokio::time::Instant::now(), random: Mutex::new(StdRng::seed_from_u64(seed)) }
    }
}

impl Machine for VirtualTime {
    fn now(&self) -> Instant {
        Instant::after_boot(self.boot.elapsed())
    }

    fn wall_time(&self) -> i64 {
        self.boot.elapsed().as_millis() as i64
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn random(&self) -> u64 {
        self.random.lock().random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn compute(&self, _: Lane, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}
