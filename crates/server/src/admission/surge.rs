//! Tells a rise in demand from the burst that follows a stall, sooner than any queue could.
//!
//! Both bring many queries at once. But a burst only makes up for the lull before it, so it leaves the
//! last second's count as it was. In a *surge*, that count leaps from a steady level. Queues then have no
//! hope of draining, and are kept short from the start. A node that was nearly idle knows of no surges, since it
//! cannot tell one from a batch of queries, or from being put into service.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::Instant;
use parking_lot::Mutex;

/// The rates are brought up to date after so many queries.
const QUERIES_IN_A_STEP: u64 = 16;
/// The times over which the recent and the usual rate are averaged.
const RECENT: Duration = Duration::from_secs(1);
const USUAL: Duration = Duration::from_secs(8);
/// Demand is steady while the first is at most this many times the second.
const STEADY: f64 = 1.25;
/// A stall of a second gives 1.4, and a doubling of demand, as when one node of two is lost, 1.53.
const SURGING: f64 = 1.6;
/// By then the queues know for themselves whether they are overloaded.
const LONGEST_SURGE: Duration = Duration::from_secs(2);
/// Roughly a tenth of what a core serves.
const MIN_RATE_PER_CORE: f64 = 100.0;

pub(super) struct Surge {
    min_rate: f64,
    queries: AtomicU64,
    /// Spares the lock while demand is steady.
    has_leapt: AtomicBool,
    rates: Mutex<Rates>,
}

#[derive(Default)]
struct Rates {
    recent: f64,
    usual: f64,
    updated: Instant,
    surge_ends: Instant,
}

impl Surge {
    pub fn new(cores: usize) -> Self {
        let (queries, has_leapt, rates) = Default::default();
        Self { min_rate: MIN_RATE_PER_CORE * cores as f64, queries, has_leapt, rates }
    }

    /// Counts a client's query.
    pub fn count(&self, now: Instant) {
        if !self.queries.fetch_add(1, Relaxed).is_multiple_of(QUERIES_IN_A_STEP) {
            return;
        }
        let rates = &mut *self.rates.lock();
        let elapsed = now - rates.updated;
        let step = |rate: f64, span: Duration| {
            rate * (-elapsed.div_duration_f64(span)).exp()
                + QUERIES_IN_A_STEP as f64 / span.as_secs_f64()
        };
        (rates.recent, rates.usual) = (step(rates.recent, RECENT), step(rates.usual, USUAL));
        rates.updated = now.max(rates.updated);
        if rates.usual >= self.min_rate && rates.recent <= STEADY * rates.usual {
            rates.surge_ends = now + LONGEST_SURGE;
        }
        self.has_leapt
            .store(rates.recent > SURGING * rates.usual && now < rates.surge_ends, Relaxed);
    }

    pub fn is_under_way(&self, now: Instant) -> bool {
        self.has_leapt.load(Relaxed) && now < self.rates.lock().surge_ends
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONSET: u64 = 60_000;

    /// How many milliseconds after the onset a surge shows, given the queries in each before and after it.
    fn first_surge(before: u64, after: impl Fn(u64) -> u64) -> Option<u64> {
        let surge = Surge::new(1);
        let shows = |millisecond: &u64| {
            let now = Instant::after_boot(Duration::from_millis(*millisecond));
            (0..millisecond.checked_sub(ONSET).map_or(before, &after))
                .for_each(|_| surge.count(now));
            surge.is_under_way(now)
        };
        (0..2 * ONSET).find(shows).map(|millisecond| millisecond - ONSET)
    }

    #[test]
    fn the_steeper_a_rise_the_sooner_it_shows() {
        assert!((70..100).contains(&first_surge(1, |_| 10).unwrap()));
        assert!((200..300).contains(&first_surge(1, |_| 4).unwrap()));
    }

    #[test]
    fn a_stall_a_doubling_and_a_start_from_nothing_are_no_surges() {
        let stalled = |millisecond| match millisecond {
            0..1_000 => 0,
            1_000 => 1_000,
            _ => 1,
        };
        assert_eq!(
            [first_surge(1, stalled), first_surge(1, |_| 2), first_surge(0, |_| 10)],
            [None; 3]
        );
    }
}
