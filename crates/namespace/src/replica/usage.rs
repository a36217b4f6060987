//! How much each namespace is used. Requests only add to counters; housekeeping does the rest.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_format::ObjectId;
use freshet_host::Instant;
use parking_lot::Mutex;

/// About what parsing a request and rendering its reply cost the owner.
const REQUEST_WORK: Duration = Duration::from_micros(20);

/// Rates are averaged over about this long, so that a burst moves no namespace.
const SMOOTHING: Duration = Duration::from_secs(3);

/// For this long after a search, another is expected.
const SEARCHED_LATELY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Usage {
    /// All three since the last tick.
    requests: AtomicU64,
    search_nanos: AtomicU64,
    was_searched: AtomicBool,
    /// Requests that may outlast many ticks, and would have to start again after a move.
    long_requests: AtomicU64,
    pub record: Mutex<Record>,
}

/// What housekeeping knows of a namespace.
#[derive(Clone, Default)]
pub struct Record {
    pub first_seen: Option<Instant>,
    last_seen: Option<Instant>,
    /// `None` if only a sweep has wanted it.
    pub last_used: Option<Instant>,
    last_searched: Option<Instant>,
    pub requests_per_second: f64,
    /// The cores that it keeps busy.
    pub load: f64,
    /// An overloaded node shed it here, so it stays, whatever placement says, while it is in use.
    pub is_guest: bool,
    /// Where this node has decided to shed it.
    pub shed_to: Option<Incarnation>,
    pub is_acting: bool,
    /// The visits by sweeps that are under way. A release would make them start again.
    pub visits: u32,
    pub next_action: Instant,
    /// Who was last asked to warm what.
    pub standby: Option<(Incarnation, Vec<ObjectId>)>,
}

/// Keeps a namespace in use until it is dropped.
pub struct LongRequest<'a>(&'a Usage);

impl Drop for LongRequest<'_> {
    fn drop(&mut self) {
        self.0.long_requests.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Keeps housekeeping from giving a namespace up while a sweep visits it.
pub struct Visiting<'a>(&'a Usage);

impl Drop for Visiting<'_> {
    fn drop(&mut self) {
        self.0.record.lock().visits -= 1;
    }
}

impl Usage {
    /// While the request lasts, the namespace is neither idle nor shed.
    pub fn begin_long_request(&self) -> LongRequest<'_> {
        self.note_request();
        self.long_requests.fetch_add(1, Ordering::Relaxed);
        LongRequest(self)
    }

    pub fn has_long_request(&self) -> bool {
        self.long_requests.load(Ordering::Relaxed) > 0
    }

    pub fn begin_visit(&self) -> Visiting<'_> {
        self.record.lock().visits += 1;
        Visiting(self)
    }

    pub fn note_request(&self) {
        self.requests.fetch_add(1, Ordering::Relaxed);
    }

    pub fn note_search(&self, took: Duration) {
        self.search_nanos.fetch_add(took.as_nanos() as u64, Ordering::Relaxed);
        self.was_searched.store(true, Ordering::Relaxed);
    }

    pub fn is_being_searched(&self, now: Instant) -> bool {
        self.was_searched.load(Ordering::Relaxed)
            || self.record.lock().last_searched.is_some_and(|then| now < then + SEARCHED_LATELY)
    }

    /// Brings the record up to date.
    pub fn tick(&self, now: Instant) -> Record {
        let requests = self.requests.swap(0, Ordering::Relaxed);
        let searching = Duration::from_nanos(self.search_nanos.swap(0, Ordering::Relaxed));
        let work = searching.as_secs_f64() + REQUEST_WORK.as_secs_f64() * requests as f64;
        let mut record = self.record.lock();
        record.first_seen.get_or_insert(now);
        if requests > 0 || self.has_long_request() {
            record.last_used = Some(now);
        }
        if self.was_searched.swap(false, Ordering::Relaxed) {
            record.last_searched = Some(now);
        }
        let elapsed = now - record.last_seen.replace(now).unwrap_or(now);
        let span = (SMOOTHING + elapsed).as_secs_f64();
        let smooth = |rate: f64, amount: f64| (rate * SMOOTHING.as_secs_f64() + amount) / span;
        record.requests_per_second = smooth(record.requests_per_second, requests as f64);
        record.load = smooth(record.load, work);
        record.clone()
    }
}

impl Record {
    pub fn owned_for(&self, now: Instant) -> Duration {
        now - self.first_seen.unwrap_or(now)
    }
}
