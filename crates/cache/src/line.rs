//! Refuses on arrival a query that would only wait until its time was up.
//!
//! A limit on waiting bounds a queue, but tells each client late. So once a wait has run out, the line
//! knows its pace, and takes only as many queries as it can serve well within their limit. Each short wait
//! doubles that number, so refusals end with the overload.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::{Host, Instant, Share};
use parking_lot::Mutex;

use crate::fetched::FetchError;

/// A device may give many turns at once and then none for seconds, so one wait does not show its pace.
const MARK_INTERVAL: Duration = Duration::from_secs(4);

/// A pace that would serve this many within their limit is no overload.
const FORGOTTEN_AT_WAITERS: u32 = 4096;

/// The queries that are waiting for one thing.
#[derive(Default)]
pub struct Line(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each key that has any.
    waiting: BTreeMap<Tenant, u32>,
    served: u64,
    /// Two earlier counts of those, the older first.
    marks: [(Instant, u64); 2],
    /// While it is overloaded, the time between two turns.
    pace: Option<Duration>,
}

/// A query's place in the line, which it leaves when this is dropped.
struct Place<'a>(&'a Line, Tenant);

impl State {
    /// How many would go before a newcomer of `tenant`, since keys take turns.
    fn in_front_of(&self, tenant: Tenant) -> u32 {
        let own = self.waiting.get(&tenant).copied().unwrap_or(0);
        self.waiting.values().map(|count| (*count).min(own + 1)).sum()
    }
}

impl Line {
    /// Waits for `turn` until `limit` after `began`, unless that is hopeless.
    pub async fn wait_for<T>(
        &self,
        host: &Host,
        began: Instant,
        limit: Duration,
        turn: impl Future<Output = T>,
    ) -> Result<T, FetchError> {
        let joined = host.now();
        // A query that has only looked again at what it lacks keeps its place at the device.
        let is_newcomer = joined - began < limit / 8;
        let (_place, served_before) = {
            let mut state = self.0.lock();
            let tenant = Share::current().tenant;
            let is_hopeless = |pace| pace * state.in_front_of(tenant) > limit / 2;
            if is_newcomer && state.pace.is_some_and(is_hopeless) {
                return Err(FetchError::Crowded);
            }
            *state.waiting.entry(tenant).or_default() += 1;
            (Place(self, tenant), state.served)
        };
        let outcome = host.until(began + limit, turn).await;
        let (now, mut state) = (host.now(), self.0.lock());
        state.served += u64::from(outcome.is_ok());
        if now - state.marks[1].0 >= MARK_INTERVAL {
            state.marks = [state.marks[1], (now, state.served)];
        }
        let pace_since = |(then, served): (Instant, u64)| {
            (now - then).div_f64((state.served - served).max(1) as f64)
        };
        let pace = pace_since((joined, served_before)).min(pace_since(state.marks[0]));
        state.pace = match outcome {
            // One short wait may be luck, as when a slow device gives several turns at once.
            Ok(_) if now - began < limit / 8 => {
                state.pace.map(|pace| pace / 2).filter(|pace| *pace > limit / FORGOTTEN_AT_WAITERS)
            }
            // Only a whole wait shows the pace.
            _ if !is_newcomer => state.pace,
            Ok(_) => state.pace.and(Some(pace)),
            Err(_) => Some(pace),
        };
        outcome.map_err(|_| FetchError::Crowded)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let waiting = &mut self.0.0.lock().waiting;
        match waiting.get_mut(&self.1) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(waiting.remove(&self.1)),
        }
    }
}
