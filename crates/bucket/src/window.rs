//! How many bytes may be on their way from the bucket: a congestion window, steered by delay. No I/O.
//!
//! A bucket that answers in 150 ms needs hundreds of megabytes in flight to fill a fast link. On a
//! slow link as much is a queue of many seconds, in which every request times out and is sent
//! again, the reads of the roster among them. So the window grows only while reads end about as
//! fast as they do on an idle link, and shrinks when they do not.

use std::time::Duration;

const MIN_BYTES: u64 = 2 << 20;
/// A link of 200 MB/s carries this in a round trip.
pub(crate) const FIRST_BYTES: u64 = 32 << 20;
/// This fills 50 Gbit/s.
const MAX_BYTES: u64 = 1 << 30;
/// In one round trip the window grows at most so many times.
const MAX_GROWTH: f64 = 3.0;

/// A read should take this many times as long as the quickest, within these bounds. The lower one is
/// well under the second within which the roster must be read again over the same link.
const TARGET_TIMES_QUICKEST: u32 = 3;
const MIN_TARGET: Duration = Duration::from_millis(400);
const MAX_TARGET: Duration = Duration::from_secs(2);
/// A store that is slower than that by itself would otherwise be read one part at a time, for as long as it stayed so.
const LEAST_TIMES_QUICKEST: f64 = 1.5;

pub(crate) struct Window {
    bytes: u64,
    /// How long a read takes when it does not queue.
    quickest: Duration,
}

impl Window {
    pub(crate) fn new() -> Self {
        Self { bytes: FIRST_BYTES, quickest: Duration::ZERO }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The link has turned out to be far narrower than the window.
    pub(crate) fn collapse(&mut self) {
        self.bytes = MIN_BYTES;
    }

    /// Notes that a read of `bytes` ended after `took`. A window's worth of such reads scales the
    /// window to the size at which they would have taken the target time.
    pub(crate) fn note_read(&mut self, bytes: u64, took: Duration, travelling_bytes: u64) {
        // With the least on its way, the delay is the bucket's own, however long it has become.
        let is_unloaded =
            self.bytes == MIN_BYTES && travelling_bytes <= MIN_BYTES + bytes.max(MIN_BYTES);
        self.quickest = if is_unloaded { took } else { self.quickest.min(took) };
        let target = (self.quickest * TARGET_TIMES_QUICKEST).clamp(MIN_TARGET, MAX_TARGET);
        let target = target.max(self.quickest.mul_f64(LEAST_TIMES_QUICKEST));
        let scale = target.div_duration_f64(took).min(MAX_GROWTH);
        // A window that is half empty has not been tried, and only recovers its first size.
        let is_tried = 2 * travelling_bytes > self.bytes;
        let most_bytes = if is_tried { MAX_BYTES } else { self.bytes.max(FIRST_BYTES) };
        let resized = self.bytes as f64 + bytes as f64 * (scale - 1.0);
        self.bytes = (resized as u64).clamp(MIN_BYTES, most_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::PART_BYTES;

    /// The longest delay, and the mean rate, over the later rounds of a download.
    fn settle(round_trip_ms: u64, link_bytes_per_second: f64) -> (Duration, f64) {
        let mut window = Window::new();
        let mut rounds = Vec::new();
        for _ in 0..40 {
            let in_flight = window.bytes();
            let on_the_link = Duration::from_secs_f64(in_flight as f64 / link_bytes_per_second);
            let took = on_the_link.max(Duration::from_millis(round_trip_ms));
            (0..in_flight / PART_BYTES).for_each(|_| window.note_read(PART_BYTES, took, in_flight));
            rounds.push((took, in_flight));
        }
        let later = &rounds[20..];
        let seconds: f64 = later.iter().map(|(took, _)| took.as_secs_f64()).sum();
        let bytes: u64 = later.iter().map(|(_, bytes)| bytes).sum();
        (later.iter().map(|(took, _)| *took).max().unwrap(), bytes as f64 / seconds)
    }

    #[test]
    fn a_slow_link_is_kept_full_with_a_short_queue() {
        for link in [20e6, 100e6, 400e6, 2e9] {
            let (delay, rate) = settle(150, link);
            assert!(delay < Duration::from_millis(500) && rate > 0.9 * link, "{delay:?} {rate}");
        }
    }

    #[test]
    fn a_bucket_that_takes_seconds_to_answer_is_still_read_many_parts_at_a_time() {
        assert!(settle(3_000, 1e10).1 > 50e6);
    }

    #[test]
    fn a_distant_bucket_is_not_taken_for_a_slow_link() {
        assert!(settle(700, 1e10).1 > 0.9 * MAX_BYTES as f64 / 0.7);
    }
}
