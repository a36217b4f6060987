//! Divides a node's one limit on memory, and watches that the process stays within it.
//!
//! What the cache leaves is split in three: for requests, for unindexed writes, and slack. The slack is
//! for receipts, which may take half of it, and all that nobody is charged for: connections, open
//! namespaces, followers' tails (up to half of it), bytes on their way to and from the bucket, and what
//! the allocator has not yet given back. Under 1 GiB the slack is more than a third, since the program
//! itself is no smaller there.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_cache::Cache;
use freshet_governor::{Gauge, Governor};
use freshet_host::{Host, Lane, vital};
use freshet_namespace::Settings;

use crate::process;

/// Memory is touched at a few gigabytes a second at most, so little comes between two looks.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const TRIM_INTERVAL: Duration = Duration::from_millis(250);
/// The backlogs' memory for four full ones, as a multiple of one's limit. A successor has to replay
/// them all, so more memory than this would only make takeovers longer.
const BACKLOG_MEMORY_PER_LIMIT_BYTE: u64 = 16;

const MOST_CONNECTIONS: u32 = 16_384;

/// The program's code, its threads and the allocator's own pages, whatever the node's size.
const FIXED_BYTES: u64 = 64 << 20;
/// With less, those would leave no room for work.
const MIN_MEMORY_BYTES: u64 = 200 << 20;
const MIN_REST_BYTES: u64 = 192 << 20;
/// What a pool, and the reads, keep beside a cache that has been given nearly all of the memory.
const MIN_POOL_BYTES: u64 = 20 << 20;
const MIN_READ_BYTES: u64 = 32 << 20;
/// How far below its limit a small node is tight, and short of memory.
const MIN_TIGHT_MARGIN_BYTES: u64 = 80 << 20;
const MIN_SHORT_MARGIN_BYTES: u64 = 64 << 20;

/// Refuses a limit that no node could keep.
pub fn check_size(memory_bytes: u64) -> Result<()> {
    let (given, least) = (memory_bytes >> 20, MIN_MEMORY_BYTES >> 20);
    ensure!(
        memory_bytes >= MIN_MEMORY_BYTES,
        "a node needs at least {least} MiB of memory, and --memory or its container allows {given}"
    );
    Ok(())
}

/// A quarter, unless that would leave too little for all else.
pub fn default_cache_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 4).min(memory_bytes.saturating_sub(MIN_REST_BYTES))
}

/// Anybody can make a connection hold 80 KB that nothing is charged for, and a little more with TLS.
/// This many then take about a sixth of the memory, which the slack has room for.
pub fn max_connections(memory_bytes: u64) -> u32 {
    (memory_bytes / (512 << 10)).clamp(256, MOST_CONNECTIONS.into()) as u32
}

/// Callers with no key leave a quarter of the usual places to those with one.
pub fn max_strangers(memory_bytes: u64) -> u32 {
    max_connections(memory_bytes) / 4 * 3
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    pub request_bytes: u64,
    pub backlog_bytes: u64,
    /// The part of the slack for reads of the bucket, their connections, and the blocks that they pin.
    pub read_bytes: u64,
    /// With this much resident, memory is tight. With the next, the process is short of it.
    tight_from_bytes: u64,
    short_from_bytes: u64,
    /// No replay of a log takes it further than this.
    full_from_bytes: u64,
    /// So much of the cache's room is not [counted](Self::counted_bytes), since the margins can take it.
    uncounted_room_bytes: u64,
}

impl Budget {
    pub fn new(memory_bytes: u64, cache_bytes: u64, backlog_limit_bytes: u64) -> Self {
        let rest_bytes = memory_bytes.saturating_sub(cache_bytes).max(memory_bytes / 8);
        let can_keep_limit = cache_bytes + rest_bytes <= memory_bytes;
        if !can_keep_limit {
            tracing::warn!(
                memory_bytes,
                "the cache leaves too little memory for the node to keep its limit"
            );
        }
        let usual_bytes = Settings::default().backlog_memory_bytes;
        let useful_bytes = backlog_limit_bytes.saturating_mul(BACKLOG_MEMORY_PER_LIMIT_BYTE);
        let read_bytes = (rest_bytes / 4).max(MIN_READ_BYTES);
        let pool_bytes = rest_bytes.saturating_sub(FIXED_BYTES + read_bytes) / 2;
        let pool_bytes = pool_bytes.max(MIN_POOL_BYTES).min(rest_bytes / 3);
        // What is under way when memory runs short does not shrink with the node, so neither do these.
        let tight_margin_bytes =
            MIN_TIGHT_MARGIN_BYTES.clamp(rest_bytes / 16 * 4, rest_bytes / 16 * 6);
        let short_margin_bytes =
            MIN_SHORT_MARGIN_BYTES.clamp(rest_bytes / 16 * 3, rest_bytes / 16 * 5);
        Self {
            request_bytes: pool_bytes,
            backlog_bytes: pool_bytes.min(useful_bytes.max(usual_bytes)),
            read_bytes,
            tight_from_bytes: cache_bytes + rest_bytes - tight_margin_bytes,
            short_from_bytes: cache_bytes + rest_bytes - short_margin_bytes,
            full_from_bytes: cache_bytes + rest_bytes / 32 * 31,
            uncounted_room_bytes: if can_keep_limit { short_margin_bytes / 2 } else { u64::MAX },
        }
    }

    /// Nothing stops the cache from filling. So its room counts as taken, or open namespaces could use it first.
    fn counted_bytes(&self, resident_bytes: u64, unfilled_cache_bytes: u64) -> u64 {
        resident_bytes + unfilled_cache_bytes.saturating_sub(self.uncounted_room_bytes)
    }

    /// Tells `governor` whenever the slack is nearly used up. Runs for ever.
    pub async fn watch(self, host: Host, governor: Governor, cache: Cache) {
        governor.set_gauge(Gauge {
            resident_bytes: process::resident_bytes,
            crowded_limit_bytes: self.short_from_bytes,
            limit_bytes: self.full_from_bytes,
        });
        let (tidier, pressed) = (host.clone(), governor.clone());
        let _returning = host.spawn(vital::task(
            "memory trimming",
            return_freed_memory(tidier, pressed, crate::allocator::trim),
        ));
        let counted =
            || Some(self.counted_bytes(process::resident_bytes()?, cache.unfilled_bytes()));
        self.keep_telling(&host, &governor, counted).await;
    }

    /// A measurement fails while the process has no file descriptor to spare.
    async fn keep_telling(
        &self,
        host: &Host,
        governor: &Governor,
        mut measure: impl FnMut() -> Option<u64>,
    ) {
        let is_short_gauge = metrics::gauge!("freshet_short_of_memory");
        loop {
            if let Some(counted_bytes) = measure() {
                governor.set_tight(counted_bytes >= self.tight_from_bytes);
                let is_short = counted_bytes >= self.short_from_bytes;
                if is_short && !governor.is_short() {
                    tracing::warn!(counted_bytes, "short of memory: refusing large requests");
                }
                governor.set_short(is_short);
                is_short_gauge.set(u8::from(is_short));
            }
            host.sleep(WATCH_INTERVAL).await;
        }
    }
}

/// The allocator returns freed memory only while it is being used, and a node that refuses its work
/// hardly uses it. This is a task of its own, so that the watch never waits for a thread.
async fn return_freed_memory(host: Host, governor: Governor, trim: fn()) {
    loop {
        host.sleep(TRIM_INTERVAL).await;
        if governor.is_tight() {
            host.compute(Lane::Write, trim).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[tokio::test(start_paused = true)]
    async fn the_watch_of_memory_outlasts_a_measurement_that_fails() {
        let (host, governor) = (Host::virtual_time(0), Governor::new(GIB, GIB));
        let mut readings = [Some(0), None, Some(GIB)].into_iter();
        let budget = Budget::new(GIB, GIB / 4, GIB / 4);
        let watch = budget.keep_telling(&host, &governor, || readings.next()?);
        let _ = host.timeout(10 * WATCH_INTERVAL, watch).await;
        assert!(governor.is_short());
    }

    #[test]
    fn a_port_full_of_unfinished_headers_takes_a_small_share_of_the_memory() {
        for memory_bytes in [GIB / 4, GIB, 4 * GIB, 128 * GIB] {
            assert!(u64::from(max_connections(memory_bytes)) * 80_000 < memory_bytes / 6);
        }
        assert_eq!(max_connections(8 * GIB), 16_384);
    }

    #[test]
    fn the_program_and_the_reads_are_taken_off_the_pools_and_a_margin_is_left() {
        for memory_bytes in [MIN_MEMORY_BYTES, GIB / 4, GIB / 2, GIB, 4 * GIB] {
            let cache_bytes = default_cache_bytes(memory_bytes);
            let it = Budget::new(memory_bytes, cache_bytes, GIB / 4);
            let pools_bytes = it.request_bytes + it.backlog_bytes;
            assert!(FIXED_BYTES + cache_bytes + pools_bytes + it.read_bytes <= memory_bytes);
            assert!(it.short_from_bytes <= memory_bytes / 8 * 7);
        }
    }

    #[test]
    fn a_node_is_short_of_memory_before_its_empty_cache_could_take_it_past_its_limit() {
        const MIB: u64 = 1 << 20;
        let budget = Budget::new(GIB, GIB / 4, GIB / 4);
        let is_short = |resident_mib, unfilled_mib| {
            budget.counted_bytes(resident_mib * MIB, unfilled_mib * MIB) >= budget.short_from_bytes
        };
        assert!(is_short(780, 208) && !is_short(780, 0) && !is_short(700, 208));
    }

    #[test]
    fn a_small_node_gets_small_pools_and_a_large_one_no_longer_takeovers() {
        let pools = |memory_bytes| {
            let budget = Budget::new(memory_bytes, default_cache_bytes(memory_bytes), GIB / 4);
            [budget.request_bytes / GIB, budget.backlog_bytes / GIB]
        };
        assert_eq!([pools(4 * GIB), pools(128 * GIB)], [[1, 1], [32, 4]]);
    }
}
