//! How many bytes of downloads may be in flight: a congestion window, steered by delay. No I/O.
//!
//! A bucket that answers in 150 ms needs hundreds of megabytes in flight to fill a fast link. On a
//! slow link as much is a queue of many seconds, in which every request times out and is sent
//! again, the reads of the roster among them. So the window grows only while pieces arrive about as
//! fast as they do on an idle link, and shrinks when they do not.

use std::time::Duration;

use freshet_bucket::PART_BYTES;

const MIN_BYTES: u64 = 2 * PART_BYTES;
/// A link of 20 MB/s carries this within a lease, and one of 100 MB/s in a round trip.
const FIRST_BYTES: u64 = 16 << 20;

/// A piece is late once it has taken this many times as long as the quickest, within these bounds.
/// The lower one is well under the lease, which the roster's reads must renew through this queue.
const LATE_TIMES_QUICKEST: u32 = 3;
const MIN_LATE: Duration = Duration::from_millis(400);
const MAX_LATE: Duration = Duration::from_secs(2);

pub(crate) struct Window {
    bytes: u64,
    max_bytes: u64,
    /// How long a piece takes when it does not queue.
    quickest: Duration,
}

impl Window {
    pub(crate) fn new(max_bytes: u64) -> Self {
        assert!(max_bytes >= MIN_BYTES);
        Self { bytes: FIRST_BYTES.min(max_bytes), max_bytes, quickest: Duration::ZERO }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Notes that a piece arrived, or failed, after `took`.
    pub(crate) fn note_piece(&mut self, bytes: u64, took: Duration, in_flight_bytes: u64) {
        // With the least in flight, the delay is the bucket's own, however long it has become.
        self.quickest = if self.bytes == MIN_BYTES { took } else { self.quickest.min(took) };
        if took > (self.quickest * LATE_TIMES_QUICKEST).clamp(MIN_LATE, MAX_LATE) {
            // A window's worth of late pieces halves it.
            self.bytes = self.bytes.saturating_sub(bytes / 2).max(MIN_BYTES);
        } else if 2 * in_flight_bytes > self.bytes {
            // And one of prompt pieces doubles it. A window that is half empty has not been tried.
            self.bytes = (self.bytes + bytes).min(self.max_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_BYTES: u64 = 256 << 20;

    /// The longest delay, and the mean rate, over the later rounds of a download.
    fn settle(round_trip_ms: u64, link_bytes_per_second: f64) -> (Duration, f64) {
        let mut window = Window::new(MAX_BYTES);
        let mut rounds = Vec::new();
        for _ in 0..40 {
            let in_flight = window.bytes();
            let on_the_link = Duration::from_secs_f64(in_flight as f64 / link_bytes_per_second);
            let took = on_the_link.max(Duration::from_millis(round_trip_ms));
            (0..in_flight / PART_BYTES)
                .for_each(|_| window.note_piece(PART_BYTES, took, in_flight));
            rounds.push((took, in_flight));
        }
        let later = &rounds[20..];
        let seconds: f64 = later.iter().map(|(took, _)| took.as_secs_f64()).sum();
        let bytes: u64 = later.iter().map(|(_, bytes)| bytes).sum();
        (later.iter().map(|(took, _)| *took).max().unwrap(), bytes as f64 / seconds)
    }

    #[test]
    fn a_slow_link_is_kept_full_with_a_short_queue() {
        for link in [20e6, 100e6, 400e6] {
            let (delay, rate) = settle(150, link);
            assert!(delay < Duration::from_millis(1300) && rate > 0.9 * link, "{delay:?} {rate}");
        }
    }

    #[test]
    fn a_distant_bucket_is_not_taken_for_a_slow_link() {
        assert!(settle(700, 1e10).1 > 0.9 * MAX_BYTES as f64 / 0.7);
    }
}
