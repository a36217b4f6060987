//! How much a replica is used. A request only adds to counters, so it takes no lock here.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshet_host::Host;

/// Counts one replica's requests and the time spent searching it.
#[derive(Default)]
pub struct Usage {
    /// These three are since the activity was last taken.
    requests: AtomicU64,
    search_nanos: AtomicU64,
    /// Requests that may take minutes, and would have to start again after a change of owner.
    long_requests: AtomicU64,
}

/// What a replica has done since it was last asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    /// The requests that began.
    pub requests: u64,
    /// The time that threads spent searching.
    pub searching: Duration,
    /// Whether a [`LongRequest`] is under way.
    pub has_long_request: bool,
}

/// Keeps a namespace in use until it is dropped.
pub struct LongRequest<'a>(&'a Usage);

impl Drop for LongRequest<'_> {
    fn drop(&mut self) {
        self.0.long_requests.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Usage {
    /// Counts a client's request.
    pub fn note_request(&self) {
        self.requests.fetch_add(1, Ordering::Relaxed);
    }

    /// Counts a request during which the namespace should be neither released as idle nor shed.
    pub fn begin_long_request(&self) -> LongRequest<'_> {
        self.note_request();
        self.long_requests.fetch_add(1, Ordering::Relaxed);
        LongRequest(self)
    }

    /// Whether a [`LongRequest`] is under way.
    pub fn has_long_request(&self) -> bool {
        self.long_requests.load(Ordering::Relaxed) > 0
    }

    /// Runs `search`, and counts the time that it takes.
    pub(super) fn timed<T>(&self, host: &Host, search: impl FnOnce() -> T) -> T {
        let started = host.now();
        let output = search();
        self.search_nanos.fetch_add((host.now() - started).as_nanos() as u64, Ordering::Relaxed);
        output
    }

    /// Reads the counters and sets them back to zero.
    pub fn take_activity(&self) -> Activity {
        Activity {
            requests: self.requests.swap(0, Ordering::Relaxed),
            searching: Duration::from_nanos(self.search_nanos.swap(0, Ordering::Relaxed)),
            has_long_request: self.has_long_request(),
        }
    }
}
