//! Shares the query threads fairly among keys and namespaces, and refuses what they cannot serve.
//!
//! Every search waits here, in one queue, so admission sees only work that wants a thread.
//! A query that waits for the bucket or for a takeover is in no queue: it delays nobody and causes
//! no refusal. Queries are refused on arrival, or from the queue when it turns out to be overloaded.
//!
//! For each search, a *turn* is sent to the machine: a call that runs whichever search is then first.
//! A brief search's turn goes to the network threads. But while long searches are waiting it could get
//! one of those, so then it goes to [`Lane::Query`] like theirs, which has a lower priority. A turn on a network
//! thread that gets a long search all the same passes it on, so that sockets never wait for one.

mod delay;
mod fifo;
mod queue;
mod refusals;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::{Host, Instant, Lane, Machine, planted_cost};
use freshet_model::{Error, Name};
use freshet_namespace::Failure;
use futures::FutureExt;
use futures::future::{AbortHandle, BoxFuture, abortable};
use parking_lot::Mutex;

use crate::keys::Tenant;
use delay::SearchDelay;
use fifo::Fifo;
use queue::{Queue, Round};
pub(crate) use refusals::Refusals;

const RETRY_AFTER: Duration = Duration::from_millis(250);

type Work = Box<dyn FnOnce() + Send>;
type Searches<T> = Round<Tenant, Round<Option<Name>, Fifo<T>>>;
/// Whose share a search uses.
type Share = (Tenant, (Option<Name>, ()));

/// For work on the lane that no request is waiting for.
const NOBODY: Share = (Tenant(0), (None, ()));

tokio::task_local! {
    /// The share of the query being polled, and the means to refuse it after all.
    static QUERY: (Share, AbortHandle);
}

/// A [`Machine`] like the one that it wraps, but with a fair query lane.
pub(crate) struct Admission {
    machine: Arc<dyn Machine>,
    lane: Arc<FairLane>,
}

struct Queued {
    work: Work,
    query: Option<AbortHandle>,
    since: Instant,
    is_brief: bool,
}

struct FairLane {
    host: Host,
    searches: Mutex<Searches<Queued>>,
    delay: SearchDelay,
    queued: AtomicUsize,
    /// The turns that are waiting on [`Lane::Query`].
    slow_turns: AtomicUsize,
    busy_microseconds: AtomicU64,
    busy: metrics::Counter,
}

impl Admission {
    pub(crate) fn new(host: &Host) -> Arc<Self> {
        let lane = FairLane {
            host: host.clone(),
            searches: Mutex::default(),
            delay: SearchDelay::default(),
            queued: AtomicUsize::new(0),
            slow_turns: AtomicUsize::new(0),
            busy_microseconds: AtomicU64::new(0),
            busy: metrics::counter!("freshet_search_microseconds_total"),
        };
        Arc::new(Self { machine: host.machine(), lane: Arc::new(lane) })
    }

    /// Lets a query in, unless the share of `tenant` and `name` is full.
    pub(crate) fn admit(
        &self,
        tenant: Tenant,
        name: &Name,
        now: Instant,
    ) -> Result<Admitted, Error> {
        let share = (tenant, (Some(name.clone()), ()));
        if self.queued() == 0 {
            return Ok(Admitted(share));
        }
        let mut searches = self.lane.searches.lock();
        if !searches.refuses(&share, false, now) {
            return Ok(Admitted(share));
        }
        let shed = searches.shed(&share, now);
        drop(searches);
        self.lane.queued.fetch_sub(shed.len(), Relaxed);
        shed.into_iter().filter_map(|queued| queued.query).for_each(|query| query.abort());
        Err(too_many_queries())
    }

    /// The searches that are waiting for a thread.
    pub(crate) fn queued(&self) -> usize {
        self.lane.queued.load(Relaxed)
    }

    /// The time that threads have spent searching since the node started.
    pub(crate) fn busy(&self) -> Duration {
        Duration::from_micros(self.lane.busy_microseconds.load(Relaxed))
    }
}

/// A query that has been let in.
pub(crate) struct Admitted(Share);

impl Admitted {
    /// Runs `query`, whose searches then count against its share.
    pub(crate) fn run<T>(
        self,
        query: impl Future<Output = Result<T, Failure>>,
    ) -> impl Future<Output = Result<T, Failure>> {
        let (query, handle) = abortable(query);
        let refused = |_| Err(Failure::Error(too_many_queries()));
        QUERY.scope((self.0, handle), query).map(move |ended| ended.unwrap_or_else(refused))
    }
}

pub(crate) fn too_many_queries() -> Error {
    Error::Overloaded { reason: "too many concurrent queries".into(), retry_after: RETRY_AFTER }
}

impl FairLane {
    fn run_next(self: Arc<Self>, lane: Lane) {
        let now = self.host.now();
        // There is a turn for each search queued, even if it has been shed since.
        let Some((share, queued)) = self.searches.lock().pop(now) else { return };
        if queued.is_brief || lane == Lane::Query {
            return self.run(&share, queued, now);
        }
        let machine = self.host.machine();
        machine.compute(Lane::Query, Box::new(move || self.run(&share, queued, self.host.now())));
    }

    fn run(&self, share: &Share, queued: Queued, began: Instant) {
        self.queued.fetch_sub(1, Relaxed);
        self.delay.note(began - queued.since, began);
        (queued.work)();
        let cost = self.host.now() - began;
        if queued.is_brief { freshet_host::probe!("brief-wait", began - queued.since); freshet_host::probe!("brief-run", cost); } else { freshet_host::probe!("slow-wait", began - queued.since); freshet_host::probe!("slow-run", cost); }
        self.busy_microseconds.fetch_add(cost.as_micros() as u64, Relaxed);
        self.busy.increment(cost.as_micros() as u64);
        self.searches.lock().charge(share, cost, began + cost);
    }
}

impl Machine for Admission {
    fn compute(&self, lane: Lane, work: Work) {
        if !matches!(lane, Lane::Query | Lane::Brief) {
            return self.machine.compute(lane, work);
        }
        let (share, query) = QUERY.try_with(Clone::clone).ok().unzip();
        let (share, now) = (share.unwrap_or(NOBODY), self.now());
        self.lane.queued.fetch_add(1, Relaxed);
        let is_brief = lane == Lane::Brief && !planted_cost("search-on-another-thread");
        self.lane.searches.lock().push(&share, Queued { work, query, since: now, is_brief }, now);
        let fair = self.lane.clone();
        if is_brief && fair.slow_turns.load(Relaxed) == 0 {
            return self.machine.compute(Lane::Brief, Box::new(move || fair.run_next(Lane::Brief)));
        }
        fair.slow_turns.fetch_add(1, Relaxed);
        let turn = move || {
            fair.slow_turns.fetch_sub(1, Relaxed);
            fair.run_next(Lane::Query);
        };
        self.machine.compute(Lane::Query, Box::new(turn));
    }

    fn search_delay(&self) -> Duration {
        self.lane.delay.get(self.queued() == 0, self.now())
    }

    fn now(&self) -> Instant {
        self.machine.now()
    }

    fn thread_time(&self) -> Duration {
        self.machine.thread_time()
    }

    fn wall_time(&self) -> i64 {
        self.machine.wall_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.machine.sleep(duration)
    }

    fn random(&self) -> u64 {
        self.machine.random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.machine.spawn(task);
    }
}
