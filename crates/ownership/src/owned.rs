//! A namespace that this node owns, with the record from which its future here is decided.

use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::Name;
use freshet_namespace::{Activity, Owner};
use parking_lot::Mutex;

/// About what parsing a request and rendering its reply cost the owner.
const REQUEST_WORK: Duration = Duration::from_micros(20);

/// Rates are averaged over about this long, so that a burst moves no namespace.
const SMOOTHING: Duration = Duration::from_secs(3);

pub(crate) struct Owned {
    pub owner: Owner,
    pub record: Mutex<Record>,
}

/// What housekeeping knows of a namespace.
#[derive(Clone, Default)]
pub(crate) struct Record {
    pub first_seen: Option<Instant>,
    pub last_seen: Option<Instant>,
    /// `None` if only a sweep has wanted it.
    pub last_used: Option<Instant>,
    pub requests_per_second: f64,
    /// The cores that it keeps busy.
    pub load: f64,
    /// An overloaded node shed it here, so it stays, whatever placement says, while it is in use.
    pub is_guest: bool,
    /// Where this node has decided to shed it.
    pub shed_to: Option<Incarnation>,
    /// A release, a handover or the warming of a standby is under way.
    pub is_acting: bool,
    /// The visits by sweeps that are under way. A release would make them start again.
    pub visits: u32,
    /// No action starts before this, because the last one failed.
    pub next_action: Instant,
    /// Who was last asked to warm what.
    pub standby: Option<(Incarnation, Vec<ObjectId>)>,
}

/// Keeps housekeeping from giving a namespace up while a sweep visits it.
pub(crate) struct Visiting<'a>(&'a Owned);

impl Drop for Visiting<'_> {
    fn drop(&mut self) {
        self.0.record.lock().visits -= 1;
    }
}

impl Owned {
    pub fn new(owner: Owner, is_guest: bool) -> Self {
        Self { owner, record: Mutex::new(Record { is_guest, ..Record::default() }) }
    }

    pub fn name(&self) -> &Name {
        self.owner.replica().name()
    }

    pub fn is_serving(&self) -> bool {
        self.owner.replica().is_serving()
    }

    /// The owner, for a client's request, which counts as use of the namespace.
    pub fn for_request(&self) -> &Owner {
        self.owner.replica().usage().note_request();
        &self.owner
    }

    pub fn begin_visit(&self) -> Visiting<'_> {
        self.record.lock().visits += 1;
        Visiting(self)
    }

    /// Brings the record up to date, and gives a copy.
    pub fn update_record(&self, now: Instant) -> Record {
        let activity = self.owner.replica().usage().take_activity();
        let mut record = self.record.lock();
        record.add(activity, now);
        record.clone()
    }
}

impl Record {
    fn add(&mut self, Activity { requests, searching, has_long_request }: Activity, now: Instant) {
        self.first_seen.get_or_insert(now);
        if requests > 0 || has_long_request {
            self.last_used = Some(now);
        }
        let work = searching.as_secs_f64() + REQUEST_WORK.as_secs_f64() * requests as f64;
        let elapsed = now - self.last_seen.replace(now).unwrap_or(now);
        let span = (SMOOTHING + elapsed).as_secs_f64();
        let smooth = |rate: f64, amount: f64| (rate * SMOOTHING.as_secs_f64() + amount) / span;
        self.requests_per_second = smooth(self.requests_per_second, requests as f64);
        self.load = smooth(self.load, work);
    }

    pub fn owned_for(&self, now: Instant) -> Duration {
        now - self.first_seen.unwrap_or(now)
    }
}
