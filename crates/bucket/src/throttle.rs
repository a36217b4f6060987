//! Spends the process's [rate](crate::rate) of requests, the most urgent first.
//!
//! A store that is asked for more than it serves refuses at random. Work that needs several requests then seldom
//! ends, begins again, and keeps the store overloaded after the cause has gone. So the excess waits here instead,
//! where it can be put in order, and retries wait with it. Until the store objects, nothing waits.
//!
//! A store may also throttle only some keys, and one tenant's trouble must not slow down the rest. So the rate binds
//! only the folders in which something was refused lately. It binds all once the roster's reads are refused too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Instant};
use metrics::{counter, gauge};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::StoreError;
use crate::queue::Priority;
use crate::rate::{Rate, Sent};

/// Stands for every key.
pub(crate) const EVERYWHERE: &str = "";
/// The rate binds a folder for this long after a refusal.
const BOUND_FOR: Duration = Duration::from_secs(20);
/// Refusals in further folders still cut the rate.
const MAX_FOLDERS: usize = 4096;
/// The turns of this much time may be saved up, or owed.
const BURST: Duration = Duration::from_millis(100);
/// A store that has served nothing for this long is not throttling, but down.
const DOWN_AFTER: Duration = Duration::from_secs(2);
/// After this long, no queue explains its silence.
const GONE_AFTER: Duration = Duration::from_secs(6);
/// The roster is read several times in this long.
const OBJECTING_FOR: Duration = Duration::from_secs(1);
/// Requests go in bunches, up to this far apart. A store gives each turn that it earns to whoever asks next, so a
/// process that sent quickly and evenly would get them all, and slower ones would be refused everything.
const BUNCHING: Duration = Duration::from_millis(50);

/// Commits and lookups may take so many turns in a row from other requests that are overdue. A thousand replays
/// that came together would otherwise hold up each of a write's requests for seconds.
const MAX_OVERTAKES: u32 = 3;

/// A waiter's due time, and then its number.
type Place = (Instant, u64);

pub(crate) struct Throttle(Mutex<State>);

struct State {
    rate: Rate,
    /// When the requests so far will have been paid for.
    paid_at: Instant,
    /// Until when the rate binds each folder.
    bound: BTreeMap<String, Instant>,
    /// When the store last refused or queued a request.
    last_objection: Instant,
    arrivals: u64,
    /// Each has a turn in the [queue](crate::queue), which bounds their number.
    waiting: BTreeMap<Place, Arc<Notify>>,
    /// Those of them that give way to none.
    urgent: BTreeSet<Place>,
    overtakes: u32,
}

/// A request gives way to more urgent ones that come up to this much later. So none waits for ever.
fn deference(priority: Priority) -> Duration {
    use Priority::*;
    Duration::from_secs(match priority {
        Commit | Lookup => 0,
        // Until one fill has come, each query asks for dozens of records.
        Replay | AwaitedFill | Fill => 1,
        Range | Blocks | Records => 3,
        Deferrable | Write | Upkeep => 6,
    })
}

/// Such as `namespaces/a/log`, or all of a shorter key.
fn folder(key: &str) -> &str {
    key.match_indices('/').nth(2).map_or(key, |(end, _)| &key[..end])
}

impl State {
    /// The time in which a turn is earned, if the rate binds `key`.
    fn price(&self, key: &str, now: Instant) -> Option<Duration> {
        let rate = self.rate.limit()?;
        let is_bound = |folder| self.bound.get(folder).is_some_and(|until| now < *until);
        (is_bound(EVERYWHERE) || is_bound(folder(key))).then(|| Duration::from_secs_f64(1.0 / rate))
    }

    fn pay(&mut self, price: Option<Duration>, now: Instant) {
        self.rate.note_sent(now);
        if let Some(price) = price {
            self.paid_at = (self.paid_at.max(now) + price).min(now + 2 * BURST + price);
        }
    }

    /// How long it is until the next turn.
    fn pause(&self, now: Instant) -> Duration {
        (self.paid_at.max(now) - now).saturating_sub(BURST)
    }

    fn ahead_of(&self, priority: Priority, now: Instant) -> impl Iterator {
        self.waiting.range(..=(now + deference(priority), u64::MAX))
    }

    /// The waiter whose turn is next.
    fn next(&self) -> Option<Place> {
        let urgent = self.urgent.first().filter(|_| self.overtakes < MAX_OVERTAKES);
        urgent.or(self.waiting.keys().next()).copied()
    }

    fn bind(&mut self, folder: &str, now: Instant) {
        self.last_objection = now;
        if self.bound.len() >= MAX_FOLDERS {
            self.bound.retain(|_, until| now < *until);
        }
        if self.bound.len() < MAX_FOLDERS || folder == EVERYWHERE {
            self.bound.insert(folder.to_owned(), now + BOUND_FOR);
        }
    }
}

impl Throttle {
    pub fn new() -> Self {
        let (paid_at, bound, last_objection, arrivals, waiting) = Default::default();
        let (rate, urgent, overtakes) = (Rate::new(), BTreeSet::new(), 0);
        Self(Mutex::new(State {
            rate,
            paid_at,
            bound,
            last_objection,
            arrivals,
            waiting,
            urgent,
            overtakes,
        }))
    }

    fn lock(&self, now: Instant) -> MutexGuard<'_, State> {
        let mut state = self.0.lock();
        if state.rate.limit().is_some() && state.waiting.is_empty() {
            state.rate.lift_if_calm(now);
        }
        state
    }

    /// Whether the store as a whole limits our rate, and serves some requests.
    pub fn is_on(&self, now: Instant) -> bool {
        let state = self.lock(now);
        state.price(EVERYWHERE, now).is_some() && now < state.rate.last_answer() + DOWN_AFTER
    }

    /// Whether the store has just refused or queued a request, though it serves some.
    pub fn is_objecting(&self, now: Instant) -> bool {
        let state = self.0.lock();
        let is_recent = !state.bound.is_empty() && now < state.last_objection + OBJECTING_FOR;
        is_recent && now < state.rate.last_answer() + GONE_AFTER
    }

    /// Whether the store has answered nothing for some seconds.
    pub fn is_gone(&self, now: Instant) -> bool {
        now >= self.0.lock().rate.last_answer() + GONE_AFTER
    }

    pub fn is_late(&self) -> bool {
        self.0.lock().rate.is_late()
    }

    pub fn last_objection(&self) -> Instant {
        self.0.lock().last_objection
    }

    pub fn binds(&self, key: &str, now: Instant) -> bool {
        self.lock(now).price(key, now).is_some()
    }

    /// Whether a request may be sent beside one that seems to hang. It may borrow a turn, but not while the other is
    /// more likely waiting in the store's queue.
    pub fn allows_another(&self, key: &str, now: Instant) -> bool {
        let state = self.lock(now);
        let is_queued = state.rate.is_queueing() && now < state.rate.last_answer() + DOWN_AFTER;
        state.price(key, now).is_none() || !is_queued && state.pause(now) < BURST
    }

    /// Whether a request that was `sent` then waits in a queue that moves. A copy would only wait behind it.
    pub fn is_in_line(&self, sent: Instant, now: Instant) -> bool {
        let rate = &self.0.lock().rate;
        rate.is_in_line(sent) && now < rate.last_answer() + DOWN_AFTER
    }

    /// How long a request for any key would wait, if no more urgent one came meanwhile.
    pub fn wait(&self, priority: Priority, now: Instant) -> Duration {
        let state = self.lock(now);
        let wait = |price| price * state.ahead_of(priority, now).count() as u32;
        state.price(EVERYWHERE, now).map_or(Duration::ZERO, wait)
    }

    /// Counts a request that goes whatever the rate.
    pub fn charge(&self, key: &str, now: Instant) {
        let mut state = self.lock(now);
        let price = state.price(key, now);
        state.pay(price, now);
    }

    /// Takes a turn, if there is no need to wait for it.
    pub fn try_take(&self, key: &str, priority: Priority, now: Instant) -> bool {
        let mut state = self.lock(now);
        let price = state.price(key, now);
        let may_go = price.is_none()
            || state.pause(now).is_zero() && state.ahead_of(priority, now).next().is_none();
        if may_go {
            state.pay(price, now);
        }
        may_go
    }

    /// Waits for a turn for a call that `began` then. So a retry goes ahead of later calls.
    pub async fn take(&self, host: &Host, priority: Priority, began: Instant) {
        counter!("freshet_bucket_held_requests_total").increment(1);
        let wake = Arc::new(Notify::new());
        let waiting = {
            let mut state = self.0.lock();
            state.arrivals += 1;
            let place = (began + deference(priority), state.arrivals);
            state.waiting.insert(place, wake.clone());
            if deference(priority).is_zero() {
                state.urgent.insert(place);
            }
            Waiting(self, place)
        };
        loop {
            match self.take_if_first(waiting.1, host.now()) {
                Some(Duration::ZERO) => return,
                Some(pause) => host.sleep(pause + host.jitter(BUNCHING)).await,
                None => wake.notified().await,
            }
        }
    }

    /// How much longer the first waiter must wait. `None` for any other.
    fn take_if_first(&self, place: Place, now: Instant) -> Option<Duration> {
        let mut state = self.0.lock();
        state.next().filter(|next| *next == place)?;
        let pause = state.pause(now);
        if pause.is_zero() {
            let price = state.rate.limit().map(|rate| Duration::from_secs_f64(1.0 / rate));
            state.pay(price, now);
            let overtakes = state.waiting.keys().next() != Some(&place);
            state.overtakes = if overtakes { state.overtakes + 1 } else { 0 };
        }
        Some(pause)
    }

    /// Call it as each request leaves whose reply is to be [noted](Self::note).
    pub fn number(&self, now: Instant) -> Sent {
        self.0.lock().rate.number(now)
    }

    /// Learns from the `reply` to a request for `key`.
    pub fn note<T>(
        &self,
        key: &str,
        reply: &Result<T, StoreError>,
        is_small: bool,
        sent: Sent,
        now: Instant,
    ) {
        let mut state = self.lock(now);
        match reply {
            Err(StoreError::Throttled(_)) => {
                counter!("freshet_bucket_throttled_requests_total").increment(1);
                state.rate.note_refusal(sent, now);
                state.bind(folder(key), now);
            }
            Err(StoreError::Failed(_)) => state.rate.note_failure(sent.at, now),
            _ => state.rate.note_answer(is_small, sent.at, now),
        }
        if state.rate.is_queueing() && state.rate.last_answer() == now {
            state.bind(EVERYWHERE, now);
        }
        if key == EVERYWHERE {
            gauge!("freshet_bucket_rate_limit").set(state.rate.limit().unwrap_or(0.0));
        }
    }
}

/// A place among the waiters, which is given up when this is dropped.
struct Waiting<'a>(&'a Throttle, Place);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.waiting.remove(&self.1);
        state.urgent.remove(&self.1);
        if let Some(next) = state.next() {
            state.waiting[&next].notify_one();
        }
    }
}
