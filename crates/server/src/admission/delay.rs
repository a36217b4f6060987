//! How long searches have lately waited for a thread, which is the measure of how busy a node is.
//!
//! Without sponsors, one reply from the bucket releases all the queries that were waiting for a proof. They
//! then wait for each other, though the threads are idle between such bursts and more would help little.
//! So there the delay counts only while some search or other is waiting for most of the time.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::Instant;

/// The delay is a moving average over about this many searches.
const AVERAGED_SEARCHES: u64 = 32;
/// One search counts for at most this, so that a single stall does not make the node look busy.
const MAX_SAMPLE: Duration = Duration::from_millis(40);
/// A node that has not had to queue a search for this long has no delay.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(250);
/// The time in which searches wait is added up over periods this long, each several bursts.
const PERIOD: Duration = Duration::from_millis(500);
/// They wait for most of the time if they do for this share of a period.
const CROWDED_SHARE: f64 = 0.75;
/// What the waits within bursts count for at most: too little for the node to be busy.
const MAX_BURST_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct SearchDelay {
    comes_in_bursts: bool,
    period_start_micros: AtomicU64,
    /// For how much of this period any search has been waiting, and whether they did for most of the last.
    waiting_micros: AtomicU64,
    was_crowded: AtomicBool,
    average_micros: AtomicU64,
    /// When a search last began after a wait, since boot.
    last_wait_micros: AtomicU64,
}

fn micros(instant: Instant) -> u64 {
    (instant - Instant::default()).as_micros() as u64
}

impl SearchDelay {
    pub(super) fn new(comes_in_bursts: bool) -> Self {
        Self { comes_in_bursts, ..Self::default() }
    }

    /// Concurrent calls may lose a sample, which an average can afford.
    pub(super) fn note(&self, waited: Duration, now: Instant) {
        let average = self.average_micros.load(Relaxed);
        let sum = average * (AVERAGED_SEARCHES - 1) + waited.min(MAX_SAMPLE).as_micros() as u64;
        self.average_micros.store(sum / AVERAGED_SEARCHES, Relaxed);
        if !waited.is_zero() {
            let last_wait_micros = self.last_wait_micros.swap(micros(now), Relaxed);
            // Waits overlap, and each moment counts once.
            let new_micros = micros(now).saturating_sub(last_wait_micros);
            self.add_waiting(new_micros.min(waited.as_micros() as u64), now);
        }
    }

    fn add_waiting(&self, new_micros: u64, now: Instant) {
        let waiting_micros = self.waiting_micros.fetch_add(new_micros, Relaxed) + new_micros;
        let period_micros = micros(now).saturating_sub(self.period_start_micros.load(Relaxed));
        if Duration::from_micros(period_micros) >= PERIOD {
            let is_crowded = waiting_micros as f64 >= CROWDED_SHARE * period_micros as f64;
            self.was_crowded.store(is_crowded, Relaxed);
            self.period_start_micros.store(micros(now), Relaxed);
            self.waiting_micros.store(0, Relaxed);
        }
    }

    pub(super) fn get(&self, is_queue_empty: bool, now: Instant) -> Duration {
        let calm_micros = micros(now).saturating_sub(self.last_wait_micros.load(Relaxed));
        if is_queue_empty && Duration::from_micros(calm_micros) > FORGOTTEN_AFTER {
            return Duration::ZERO;
        }
        let average = Duration::from_micros(self.average_micros.load(Relaxed));
        let is_only_bursts = self.comes_in_bursts && !self.was_crowded.load(Relaxed);
        if is_only_bursts { average.min(MAX_BURST_DELAY) } else { average }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The greatest delay in the last second of three, in which so many searches of 1 ms are released
    /// to one thread every 100 ms.
    fn delay_under_bursts(delay: &SearchDelay, searches: u64) -> Duration {
        let at = |milliseconds| Instant::default() + Duration::from_millis(milliseconds);
        let mut greatest = Duration::ZERO;
        for (released, place) in (0..30).flat_map(|it| (0..searches).map(move |at| (100 * it, at)))
        {
            delay.note(Duration::from_millis(place), at(released + place));
            if released >= 2000 {
                greatest = greatest.max(delay.get(false, at(released + place)));
            }
        }
        greatest
    }

    #[test]
    fn a_node_that_waits_for_proofs_is_not_busy_while_its_thread_is_half_idle() {
        let busy = Duration::from_millis(2);
        assert!(delay_under_bursts(&SearchDelay::new(true), 50) < busy);
        assert!(delay_under_bursts(&SearchDelay::new(true), 95) > busy);
        assert!(delay_under_bursts(&SearchDelay::new(false), 50) > busy);
    }
}
