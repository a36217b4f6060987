//! Divides a node's one limit on memory, and watches that the process stays within it.
//!
//! What the cache leaves is split in three: for requests, for unindexed writes, and slack. The slack is
//! for receipts, which may take half of it, and all that nobody is charged for: connections, open
//! namespaces, followers' tails (up to half of it), bytes on their way to and from the bucket, and what
//! the allocator has not yet given back.

use std::time::Duration;

use freshet_governor::{Gauge, Governor};
use freshet_host::{Host, Lane};
use freshet_namespace::Settings;

use crate::process;

/// Memory is touched at a few gigabytes a second at most, so little comes between two looks.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
const TRIM_INTERVAL: Duration = Duration::from_millis(250);
/// The backlogs' memory for four full ones, as a multiple of one's limit. A successor has to replay
/// them all, so more memory than this would only make takeovers longer.
const BACKLOG_MEMORY_PER_LIMIT_BYTE: u64 = 16;

const MOST_CONNECTIONS: u32 = 16_384;

pub fn default_cache_bytes(memory_bytes: u64) -> u64 {
    memory_bytes / 4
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
    /// With this much resident, memory is tight. With the next, the process is short of it.
    tight_from_bytes: u64,
    short_from_bytes: u64,
    /// No replay of a log takes it further than this.
    full_from_bytes: u64,
}

impl Budget {
    pub fn new(memory_bytes: u64, cache_bytes: u64, backlog_limit_bytes: u64) -> Self {
        let rest_bytes = memory_bytes.saturating_sub(cache_bytes).max(memory_bytes / 8);
        if cache_bytes + rest_bytes > memory_bytes {
            tracing::warn!(
                memory_bytes,
                "the cache leaves too little memory for the node to keep its limit"
            );
        }
        let usual_bytes = Settings::default().backlog_memory_bytes;
        let useful_bytes = backlog_limit_bytes.saturating_mul(BACKLOG_MEMORY_PER_LIMIT_BYTE);
        Self {
            request_bytes: rest_bytes / 3,
            backlog_bytes: (rest_bytes / 3).min(useful_bytes.max(usual_bytes)),
            tight_from_bytes: cache_bytes + rest_bytes / 8 * 6,
            short_from_bytes: cache_bytes + rest_bytes / 8 * 7,
            full_from_bytes: cache_bytes + rest_bytes / 32 * 31,
        }
    }

    /// Tells `governor` whenever the slack is nearly used up. Runs for as long as that can be measured.
    pub async fn watch(self, host: Host, governor: Governor) {
        governor.set_gauge(Gauge {
            resident_bytes: process::all_resident_bytes,
            crowded_limit_bytes: self.short_from_bytes,
            limit_bytes: self.full_from_bytes,
        });
        let (tidier, pressed) = (host.clone(), governor.clone());
        let _returning = host.spawn(return_freed_memory(tidier, pressed, crate::allocator::trim));
        let is_short_gauge = metrics::gauge!("freshet_short_of_memory");
        while let Some(resident_bytes) = process::resident_bytes() {
            governor.set_tight(resident_bytes >= self.tight_from_bytes);
            let is_short = resident_bytes >= self.short_from_bytes;
            if is_short && !governor.is_short() {
                tracing::warn!(resident_bytes, "short of memory: refusing large requests");
            }
            governor.set_short(is_short);
            is_short_gauge.set(u8::from(is_short));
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

    #[test]
    fn a_port_full_of_unfinished_headers_takes_a_small_share_of_the_memory() {
        for memory_bytes in [GIB / 4, GIB, 4 * GIB, 128 * GIB] {
            assert!(u64::from(max_connections(memory_bytes)) * 80_000 < memory_bytes / 6);
        }
        assert_eq!(max_connections(8 * GIB), 16_384);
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
