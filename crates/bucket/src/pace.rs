//! When a request is slow, and when it hangs: thresholds learnt from recent latencies. No clock, no I/O.

use std::time::Duration;

/// Latencies remembered for each size class: enough to place the 97th percentile.
const WINDOW: usize = 256;
/// The threshold is worked out afresh after this many samples, and first after as many.
const RELEARN_EVERY: usize = 16;
/// About 3% of calls are hedged in calm weather, which leaves budget for bad spells.
const SLOW_PERCENTILE: usize = 97;
/// When many calls are slow, the percentile falls among them. The median does not.
const SLOW_TIMES_MEDIAN: u32 = 2;
/// Assumed until latencies are known.
const FIRST_THRESHOLD: Duration = Duration::from_millis(300);
/// Below this, lateness is more likely our own scheduler's than the bucket's.
const MIN_THRESHOLD: Duration = Duration::from_millis(25);
/// Upper ends of the size classes but the last. Bodies of unlike size are not compared.
const SIZE_CLASSES: [u64; 4] = [128 << 10, 1 << 20, 4 << 20, 16 << 20];
/// What one connection to S3 carries.
const USUAL_BYTES_PER_SECOND: f64 = (95 << 20) as f64;
/// An upload shows no progress. One that is slower than this is taken to hang, unless its like have
/// been as slow lately.
const SLOW_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// A transfer that is slower than this is given up.
const MIN_BYTES_PER_SECOND: f64 = (128 << 10) as f64;

/// A call lasts at most this many times as long as an attempt takes to count as hanging.
const HANGS_PER_CALL: u32 = 5;

/// How long to wait for the attempts of one call.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    /// After this an attempt may be hedged, budget allowing.
    pub slow: Duration,
    /// After this long without progress an attempt is taken to hang.
    pub hanging: Duration,
    /// After this long without progress the call fails.
    pub limit: Duration,
}

#[derive(Default)]
struct Latencies {
    /// Less the usual transfer time, oldest overwritten first.
    window: Vec<Duration>,
    seen: usize,
    threshold: Option<Duration>,
}

impl Latencies {
    fn record(&mut self, latency: Duration) {
        match self.window.get_mut(self.seen % WINDOW) {
            Some(oldest) => *oldest = latency,
            None => self.window.push(latency),
        }
        self.seen += 1;
        if self.seen.is_multiple_of(RELEARN_EVERY) {
            let mut sorted = self.window.clone();
            sorted.sort_unstable();
            let percentile = |rank: usize| sorted[sorted.len() * rank / 100];
            let threshold = percentile(SLOW_PERCENTILE).min(percentile(50) * SLOW_TIMES_MEDIAN);
            self.threshold = Some(threshold.max(MIN_THRESHOLD));
        }
    }
}

/// What is known about one kind of request.
pub(crate) struct Pace {
    least_hanging: Duration,
    classes: [Latencies; SIZE_CLASSES.len() + 1],
}

impl Pace {
    /// For requests that are never taken to hang before `least_hanging`.
    pub(crate) fn new(least_hanging: Duration) -> Self {
        Self { least_hanging, classes: Default::default() }
    }

    /// Notes that the bucket answered a call after `latency`.
    pub(crate) fn record(&mut self, bytes: u64, latency: Duration) {
        let latency = latency.saturating_sub(transfer(bytes, USUAL_BYTES_PER_SECOND));
        self.classes[size_class(bytes)].record(latency);
    }

    /// The waits for a call that moves `bytes`, of which `unseen_bytes` show no progress.
    pub(crate) fn timeouts(&self, bytes: u64, unseen_bytes: u64) -> Timeouts {
        let this_and_smaller = self.classes[..=size_class(bytes)].iter().rev();
        let threshold =
            this_and_smaller.filter_map(|class| class.threshold).next().unwrap_or(FIRST_THRESHOLD);
        // Latencies learnt as an outage ends are long. They must not make the next one slow to notice.
        let most_hanging = self.least_hanging * 2 + longest_transfer(unseen_bytes);
        let hanging = (threshold * 2).clamp(self.least_hanging, most_hanging);
        Timeouts {
            slow: threshold + transfer(bytes, USUAL_BYTES_PER_SECOND),
            hanging: hanging + transfer(unseen_bytes, SLOW_BYTES_PER_SECOND),
            limit: self.least_hanging * HANGS_PER_CALL + longest_transfer(unseen_bytes),
        }
    }
}

/// The most time that is allowed for moving `bytes`.
pub(crate) fn longest_transfer(bytes: u64) -> Duration {
    transfer(bytes, MIN_BYTES_PER_SECOND)
}

fn size_class(bytes: u64) -> usize {
    SIZE_CLASSES.partition_point(|&end| end < bytes)
}

/// In whole milliseconds, as timers are.
fn transfer(bytes: u64, bytes_per_second: f64) -> Duration {
    Duration::from_millis((bytes as f64 / bytes_per_second * 1000.0) as u64)
}
