//! How much a replica is used. A request only adds to counters, so it takes no lock here.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshet_host::Host;

/// Counts one replica's requests and the time spent searching it.
#[derive(Default)]
pub struct Usage {
    /// These four are since the activity was last taken.
    requests: AtomicU64,
    queries: AtomicU64,
    refusals: AtomicU64,
    search_nanos: AtomicU64,
    /// The time of the searches before that.
    earlier_search_nanos: AtomicU64,
    /// The searches that have begun and not ended, most of which are waiting for blocks.
    running: AtomicU64,
}

/// Counts a search as running until it is dropped.
pub(crate) struct Running<'a>(&'a Usage);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.running.fetch_sub(1, Ordering::Relaxed);
    }
}

/// What a replica has done since it was last asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    /// The requests that began.
    pub requests: u64,
    /// The queries that got as far as a search.
    pub queries: u64,
    /// The queries that were refused, here or by the routers that would have sent them here.
    pub refusals: u64,
    /// The processor time of the searches.
    pub searching: Duration,
    /// The reads of the cache disk.
    pub disk_reads: u64,
    /// Whether a search is still running. A cold one can outlast the time after which a namespace
    /// counts as idle.
    pub is_searching: bool,
}

impl Usage {
    /// Counts a client's request.
    pub fn note_request(&self) {
        self.requests.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn note_query(&self) {
        self.queries.fetch_add(1, Ordering::Relaxed);
    }

    /// Counts queries that were refused.
    pub fn note_refusals(&self, count: u64) {
        self.refusals.fetch_add(count, Ordering::Relaxed);
    }

    /// Whether there has been no request and no search since the activity was last taken.
    pub fn is_quiet(&self) -> bool {
        [&self.requests, &self.running].iter().all(|count| count.load(Ordering::Relaxed) == 0)
    }

    pub(crate) fn begin_search(&self) -> Running<'_> {
        self.running.fetch_add(1, Ordering::Relaxed);
        Running(self)
    }

    /// Runs `search`, and counts its processor time. The clock's would grow whenever cores are short.
    pub(crate) fn timed<T>(&self, host: &Host, search: impl FnOnce() -> T) -> T {
        let started = host.thread_time();
        let output = search();
        let took = host.thread_time().saturating_sub(started);
        self.search_nanos.fetch_add(took.as_nanos() as u64, Ordering::Relaxed);
        output
    }

    /// About all the time that threads have spent searching it.
    pub(crate) fn search_time(&self) -> Duration {
        let counts = [&self.earlier_search_nanos, &self.search_nanos];
        Duration::from_nanos(counts.iter().map(|count| count.load(Ordering::Relaxed)).sum())
    }

    /// Reads the counters and sets them back to zero.
    pub(super) fn take_activity(&self, disk_reads: u64) -> Activity {
        let search_nanos = self.search_nanos.swap(0, Ordering::Relaxed);
        self.earlier_search_nanos.fetch_add(search_nanos, Ordering::Relaxed);
        Activity {
            requests: self.requests.swap(0, Ordering::Relaxed),
            queries: self.queries.swap(0, Ordering::Relaxed),
            refusals: self.refusals.swap(0, Ordering::Relaxed),
            searching: Duration::from_nanos(search_nanos),
            disk_reads,
            is_searching: self.running.load(Ordering::Relaxed) > 0,
        }
    }
}
