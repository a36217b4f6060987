//! Progress as plain lines on standard error, which read as well in a log as on a terminal.

use std::time::{Duration, Instant};

/// The time between two lines.
pub const INTERVAL: Duration = Duration::from_secs(5);

pub struct Progress {
    label: &'static str,
    done: usize,
    total: usize,
    started: Instant,
    shown: Instant,
}

impl Progress {
    pub fn new(label: &'static str, total: usize) -> Self {
        Self { label, done: 0, total, started: Instant::now(), shown: Instant::now() }
    }

    pub fn advance(&mut self) {
        self.done += 1;
        if self.done == self.total || self.shown.elapsed() >= INTERVAL {
            self.shown = Instant::now();
            let Self { label, done, total, started, .. } = self;
            eprintln!("{label}: {done} of {total} after {:.1} s", started.elapsed().as_secs_f64());
        }
    }
}
