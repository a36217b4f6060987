//! Counts and times clients' requests, for Prometheus and for the cluster's status.
//!
//! No metric names a namespace or a key. Those of queries and writes are looked up once, at start.

use std::time::Duration;

use freshet_host::Instant;
use metrics::{Counter, Histogram, counter, histogram};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How many seconds count as recent.
const RECENT_SECONDS: u64 = 5;
/// Latencies are kept to within a fifth, from 1 µs to a minute.
const STEPS_PER_DOUBLING: f32 = 4.0;
const STEPS: usize = 104;

/// The meters of one kind of request.
pub(crate) struct Meter {
    label: &'static str,
    succeeded: Counter,
    refused: Counter,
    latency: Histogram,
    /// The recent seconds, and the one under way.
    seconds: Mutex<[Second; RECENT_SECONDS as usize + 1]>,
}

#[derive(Clone, Copy)]
struct Second {
    number: u64,
    failed: u32,
    succeeded: [u32; STEPS],
}

impl Second {
    const fn new(number: u64) -> Self {
        Self { number, failed: 0, succeeded: [0; STEPS] }
    }
}

/// The last few seconds of one kind of request. Latencies are those of successes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recent {
    per_second: f64,
    /// 429s and 5xxs.
    failed_per_second: f64,
    p50_ms: Option<f32>,
    p99_ms: Option<f32>,
}

fn requests(label: &'static str, status: u16) -> Counter {
    counter!("freshet_requests_total", "operation" => label, "status" => status.to_string())
}

fn latency(label: &'static str) -> Histogram {
    histogram!("freshet_request_seconds", "operation" => label)
}

/// Records a request of a kind too rare to have a [`Meter`].
pub(crate) fn record(label: &'static str, status: u16, took: Duration) {
    requests(label, status).increment(1);
    if status == 200 {
        latency(label).record(took);
    }
}

impl Meter {
    pub(crate) fn new(label: &'static str) -> Self {
        Self {
            label,
            succeeded: requests(label, 200),
            refused: requests(label, 429),
            latency: latency(label),
            seconds: Mutex::new([Second::new(0); _]),
        }
    }

    pub(crate) fn record(&self, status: u16, took: Duration, now: Instant) {
        match status {
            200 => {
                self.succeeded.increment(1);
                self.latency.record(took);
            }
            429 => self.refused.increment(1),
            _ => requests(self.label, status).increment(1),
        }
        let step = ((took.as_micros() as f32).log2() * STEPS_PER_DOUBLING).ceil() as usize;
        let number = second_of(now);
        let mut seconds = self.seconds.lock();
        let second = &mut seconds[(number % (RECENT_SECONDS + 1)) as usize];
        if second.number != number {
            *second = Second::new(number);
        }
        match status {
            200 => second.succeeded[step.min(STEPS - 1)] += 1,
            429 | 500.. => second.failed += 1,
            _ => {}
        }
    }

    pub(crate) fn recent(&self, now: Instant) -> Recent {
        let recent = second_of(now).saturating_sub(RECENT_SECONDS)..second_of(now);
        let mut sum = Second::new(0);
        for second in self.seconds.lock().iter().filter(|second| recent.contains(&second.number)) {
            sum.failed += second.failed;
            sum.succeeded.iter_mut().zip(second.succeeded).for_each(|(sum, count)| *sum += count);
        }
        let total = f64::from(sum.succeeded.iter().sum::<u32>());
        let quantile_ms = |share: f64| {
            let mut below = 0.0;
            let step = sum.succeeded.iter().position(|count| {
                below += f64::from(*count);
                below > total * share
            });
            step.map(|step| (step as f32 / STEPS_PER_DOUBLING).exp2() / 1000.0)
        };
        Recent {
            per_second: total / RECENT_SECONDS as f64,
            failed_per_second: f64::from(sum.failed) / RECENT_SECONDS as f64,
            p50_ms: quantile_ms(0.5),
            p99_ms: quantile_ms(0.99),
        }
    }
}

fn second_of(instant: Instant) -> u64 {
    (instant - Instant::default()).as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_figures_cover_the_last_whole_seconds() {
        let at = |seconds| Instant::after_boot(Duration::from_secs(seconds));
        let meter = Meter::new("query");
        for request in 0..100 {
            meter.record(200, Duration::from_millis(if request < 97 { 2 } else { 80 }), at(10));
        }
        meter.record(503, Duration::from_secs(10), at(11));
        let recent = meter.recent(at(12));
        assert_eq!((recent.per_second, recent.failed_per_second), (20.0, 0.2));
        assert!((2.0..2.4).contains(&recent.p50_ms.unwrap()));
        assert!((80.0..96.0).contains(&recent.p99_ms.unwrap()));
        assert_eq!(meter.recent(at(16)).p50_ms, None);
    }
}
