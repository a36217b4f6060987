//! How long searches have lately waited for a thread, which is the measure of how busy a node is.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::Instant;

/// The delay is a moving average over about this many searches.
const AVERAGED_SEARCHES: u64 = 32;
/// One search counts for at most this, so that a single stall does not make the node look busy.
const MAX_SAMPLE: Duration = Duration::from_millis(40);
/// A node that has not had to queue a search for this long has no delay.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct SearchDelay {
    average_micros: AtomicU64,
    /// When a search last began after a wait, since boot.
    last_wait_micros: AtomicU64,
}

fn micros(instant: Instant) -> u64 {
    (instant - Instant::default()).as_micros() as u64
}

impl SearchDelay {
    /// Concurrent calls may lose a sample, which an average can afford.
    pub(super) fn note(&self, waited: Duration, now: Instant) {
        let average = self.average_micros.load(Relaxed);
        let sum = average * (AVERAGED_SEARCHES - 1) + waited.min(MAX_SAMPLE).as_micros() as u64;
        self.average_micros.store(sum / AVERAGED_SEARCHES, Relaxed);
        if !waited.is_zero() {
            self.last_wait_micros.store(micros(now), Relaxed);
        }
    }

    pub(super) fn get(&self, is_queue_empty: bool, now: Instant) -> Duration {
        let calm_micros = micros(now).saturating_sub(self.last_wait_micros.load(Relaxed));
        if is_queue_empty && Duration::from_micros(calm_micros) > FORGOTTEN_AFTER {
            return Duration::ZERO;
        }
        Duration::from_micros(self.average_micros.load(Relaxed))
    }
}
