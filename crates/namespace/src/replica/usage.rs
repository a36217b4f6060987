//! How much a replica is used. A request only adds to counters, so it takes no lock here.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshet_host::Host;

/// Counts one replica's requests and the time spent searching it.
#[derive(Default)]
pub struct Usage {
    /// Both are since the activity was last taken.
    requests: AtomicU64,
    search_nanos: AtomicU64,
}

/// What a replica has done since it was last asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    /// The requests that began.
    pub requests: u64,
    /// The time that threads spent searching.
    pub searching: Duration,
}

impl Usage {
    /// Counts a client's request.
    pub fn note_request(&self) {
        self.requests.fetch_add(1, Ordering::Relaxed);
    }

    /// Runs `search`, and counts the time that it takes.
    pub(super) fn timed<T>(&self, host: &Host, search: impl FnOnce() -> T) -> T {
        let started = host.now();
        let output = search();
        self.search_nanos.fetch_add((host.now() - started).as_nanos() as u64, Ordering::Relaxed);
        output
    }

    /// Reads the counters and sets them back to zero.
    pub(super) fn take_activity(&self) -> Activity {
        Activity {
            requests: self.requests.swap(0, Ordering::Relaxed),
            searching: Duration::from_nanos(self.search_nanos.swap(0, Ordering::Relaxed)),
        }
    }
}
