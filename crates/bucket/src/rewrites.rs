//! Spaces out this process's swaps of each key, for a store that limits how often a key is written.
//!
//! Such a store fails the excess, and a failed swap leaves its outcome in doubt, so waiting is
//! cheaper. Other processes' writes are not known here. A swap that meets one of those is retried.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

/// The swaps that were saved within the last `interval`. So the rate of swaps bounds its size.
pub(crate) struct RecentSwaps {
    interval: Duration,
    /// Each key, with when it may be written again. Earliest first.
    resting: VecDeque<(Instant, String)>,
}

impl RecentSwaps {
    pub(crate) fn new(interval: Duration) -> Self {
        Self { interval, resting: VecDeque::new() }
    }

    /// When `key` may next be swapped, if that is later than `now`.
    pub(crate) fn ready_at(&self, key: &str, now: Instant) -> Option<Instant> {
        let (ready, _) = self.resting.iter().rfind(|(_, resting)| resting == key)?;
        (*ready > now).then_some(*ready)
    }

    pub(crate) fn note_saved(&mut self, key: &str, now: Instant) {
        while self.resting.pop_front_if(|(ready, _)| *ready <= now).is_some() {}
        if !self.interval.is_zero() {
            self.resting.push_back((now + self.interval, key.to_owned()));
        }
    }
}
