//! Bounds what a node spends on probes, over all the namespaces that it follows.
//!
//! A probe makes about 40 reads, which take as much CPU as dozens of queries. When nodes are short of
//! CPU, owners answer late. If that set off probes, they would answer later still, and the cluster would
//! collapse. So a busy node does not probe, and an idle one spends only a part of its time on it.
//! Nor does one probe a store that throttles, where it would take the requests that the owner or its successor needs.
//! Queries wait meanwhile, for a turn or for an owner. See `journal/late-owners.md`.

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_host::{Host, Instant};
use tokio::sync::Mutex;

/// About a seventh of a thread's time, and enough for one namespace at its full pace.
const PROBES_PER_THREAD_SECOND: usize = 12;
/// Beyond this many, the limit would be the store's, which must be left to the writes.
const MAX_THREADS: usize = 4;
/// The turns of this much time may be saved up, for the moment when an owner fails.
const BURST: Duration = Duration::from_secs(1);
/// A node is busy while its searches wait this long for a thread.
const BUSY_SEARCH_DELAY: Duration = Duration::from_millis(5);

/// A token bucket, whose turns go to followers in the order in which they ask.
pub(super) struct ProbeBudget {
    host: Host,
    bucket: Bucket,
    interval: Duration,
    /// When all the probes so far will have been paid for. The lock is fair, so it is the queue.
    paid_at: Mutex<Instant>,
}

impl ProbeBudget {
    pub fn new(host: Host, bucket: Bucket, search_threads: usize) -> Self {
        let per_second = PROBES_PER_THREAD_SECOND * search_threads.clamp(1, MAX_THREADS);
        let interval = Duration::from_secs(1) / per_second as u32;
        Self { host, bucket, interval, paid_at: Mutex::default() }
    }

    /// Waits until a probe may begin, and counts it. It gives up once the probe is not wanted.
    pub async fn await_turn(&self, is_wanted: impl Fn() -> bool) -> bool {
        let mut paid_at = self.paid_at.lock().await;
        while is_wanted() {
            let now = self.host.now();
            if !self.bucket.is_congested()
                && let Some(later) = pay(*paid_at, self.interval, self.host.search_delay(), now)
            {
                *paid_at = later;
                return true;
            }
            self.host.sleep(self.interval).await;
        }
        false
    }
}

/// When one more probe would be paid for, if it may begin `now`.
fn pay(paid_at: Instant, price: Duration, search_delay: Duration, now: Instant) -> Option<Instant> {
    let paid_at = paid_at.max(now) + price;
    (search_delay < BUSY_SEARCH_DELAY && paid_at <= now + BURST).then_some(paid_at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_node_saves_up_one_second_of_probes_and_a_busy_one_makes_none() {
        let now = Instant::after_boot(Duration::from_secs(60));
        let turns = |delay| {
            let next = |paid_at: &Instant| pay(*paid_at, Duration::from_millis(100), delay, now);
            std::iter::successors(next(&Instant::default()), next).count()
        };
        assert_eq!([Duration::ZERO, BUSY_SEARCH_DELAY].map(turns), [10, 0]);
    }
}
