//! Shares a node's threads fairly among keys and namespaces, and refuses the queries that they cannot serve.
//!
//! All that a namespace computes waits here, in a fair `queue` for its lane, so admission sees
//! only work that wants a thread. A query that waits for the bucket or for a takeover is in no queue: it
//! delays nobody and causes no refusal. Queries are refused at the router's [`Gate`], on arrival, or from a queue that turns out to be overloaded.
//!
//! Nobody waits for the end of another's long work. In a lane with threads of its own a key keeps at most
//! as many threads busy as there are cores, and a namespace that has none gets one more at once. The
//! kernel then shares the cores among those threads. The network threads take only brief searches, and only
//! while the medium lane is asleep or crowded: see [`wake_ups`].
//! A brief or medium search that turns out to be long is interrupted, and its query is run again in the query lane.

mod arrears;
mod delay;
mod door;
mod fanout_turns;
mod fifo;
mod gate;
mod growth;
mod idle_cores;
mod queue;
mod refusals;
mod surge;
#[cfg(test)]
mod tests;
mod wake_ups;

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_governor::{Refusal, Tenant, supervise_steps, with_crew};
use freshet_host::{Account, Host, Instant, Lane, Machine, Share, Stop};
use freshet_model::Error;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use arrears::Arrears;
use delay::SearchDelay;
pub(crate) use fanout_turns::{FanoutTurn, FanoutTurns};
use fifo::{Fifo, LONG_WAIT, LONGEST_BURST, Outlook};
pub(crate) use gate::Gate;
use growth::Growth;
use idle_cores::{IdleCores, Team};
use queue::{Places, Queue, Round};
use surge::Surge;
use wake_ups::WakeUps;

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// The processor time that a search may use in each of the faster lanes. Both are ten times the greatest
/// forecast or more, since on a slow machine sound searches take several times theirs, and would run twice.
const MAX_BRIEF_SEARCH: Duration = Duration::from_millis(4);
const MAX_MEDIUM_SEARCH: Duration = Duration::from_millis(20);
/// While searches wait longer than this for a thread, none gets helpers.
const CALM_DELAY: Duration = Duration::from_millis(1);
/// A lane that has refused nothing for this long takes its next excess for a burst. Otherwise, on a
/// machine that often stalls for a moment, each stall would pass for the last overload going on.
const RESPITE: Duration = Duration::from_millis(100);

type Work = Box<dyn FnOnce() + Send>;
type Lines<T> = Round<Tenant, Round<u64, Fifo<T>>>;
type Path = (Tenant, (u64, ()));

fn path(share: Share) -> Path {
    (share.tenant, (share.namespace, ()))
}

/// The threads that one lane may use: for all keys together, and for each.
fn places(cores: usize) -> [Places; 2] {
    [Places { usual: 3 * cores, most: 8 * cores }, Places { usual: cores, most: 2 * cores }]
}

/// A [`Machine`] like the one that it wraps, but with fair lanes.
pub(crate) struct Admission {
    machine: Arc<dyn Machine>,
    brief: Arc<FairLane>,
    medium: Arc<FairLane>,
    query: Arc<FairLane>,
    write: Arc<FairLane>,
    searching: Arc<Searching>,
    surge: Surge,
}

struct Queued {
    work: Work,
    query: Option<Arc<Account>>,
    since: Instant,
    /// It waits among the [`Arrears`].
    is_late: bool,
}

struct FairLane {
    host: Host,
    machine: Arc<dyn Machine>,
    lane: Lane,
    places: [Places; 2],
    longest_burst: Duration,
    waiting: Mutex<Waiting>,
    queued: AtomicUsize,
    /// `None` for the write lane.
    searching: Option<Arc<Searching>>,
    /// For the query lane of a real machine.
    idle_cores: Option<IdleCores>,
    /// For the medium lane of a real machine, whose searches wait a moment for the threads that are at work.
    is_patient: bool,
}

#[derive(Default)]
struct Waiting {
    lines: Lines<Queued>,
    growth: Growth,
    last_refusal: Instant,
    threads: WakeUps,
}

/// How busy the node is with searches.
struct Searching {
    delay: SearchDelay,
    arrears: Arrears,
    busy_microseconds: AtomicU64,
    busy: metrics::Counter,
}

impl Searching {
    fn add(&self, time: Duration) {
        self.busy_microseconds.fetch_add(time.as_micros() as u64, Relaxed);
        self.busy.increment(time.as_micros() as u64);
    }
}

impl Admission {
    /// Without sponsors, a follower's queries come to the threads in bursts.
    pub(crate) fn new(host: &Host, cores: usize, has_prompt_proofs: bool) -> Arc<Self> {
        let searching = Arc::new(Searching {
            delay: SearchDelay::new(!has_prompt_proofs),
            // Without prompt proofs every query has waited.
            arrears: Arrears::new(if has_prompt_proofs { cores } else { 0 }),
            busy_microseconds: AtomicU64::new(0),
            busy: metrics::counter!("freshet_search_microseconds_total"),
        });
        let longest_burst = if has_prompt_proofs { Duration::ZERO } else { LONGEST_BURST };
        let lane = |lane, places| {
            Arc::new(FairLane {
                host: host.clone(),
                machine: host.machine(),
                lane,
                places,
                longest_burst,
                waiting: Mutex::default(),
                queued: AtomicUsize::new(0),
                searching: (lane != Lane::Write).then(|| searching.clone()),
                idle_cores: (lane == Lane::Query && host.machine().has_real_threads())
                    .then(|| IdleCores::new(cores)),
                is_patient: lane == Lane::Medium && host.machine().has_real_threads(),
            })
        };
        Arc::new(Self {
            machine: host.machine(),
            brief: lane(Lane::Brief, [Places::UNLIMITED; 2]),
            medium: lane(Lane::Medium, places(cores)),
            query: lane(Lane::Query, places(cores)),
            write: lane(Lane::Write, places(cores)),
            searching,
            surge: Surge::new(cores),
        })
    }

    /// Notes that a client has sent this node a query, and says whether those are [surging](surge).
    pub(crate) fn note_demand(&self, is_resend: bool, now: Instant) -> bool {
        if !is_resend {
            self.surge.count(now);
        }
        self.surge.is_under_way(now)
    }

    /// Lets a query in, unless its share of a lane is full.
    pub(crate) fn admit(&self, share: Share, now: Instant) -> Result<(), Error> {
        let is_surging = self.surge.is_under_way(now);
        self.search_lanes().try_for_each(|lane| lane.admit(share, is_surging, now))
    }

    fn search_lanes(&self) -> impl Iterator<Item = &FairLane> {
        [&*self.brief, &*self.medium, &*self.query].into_iter()
    }

    /// The same for a query that its router has held for this long. After a takeover many such come together.
    pub(crate) fn admit_held(
        &self,
        share: Share,
        time: Duration,
        now: Instant,
    ) -> Result<(), Error> {
        if time > LONG_WAIT {
            self.search_lanes().for_each(|it| it.waiting.lock().growth.note_burst());
        }
        if self.searching.arrears.note_held(time, now) { Ok(()) } else { self.admit(share, now) }
    }

    /// The searches that are waiting for a thread.
    pub(crate) fn queued(&self) -> usize {
        self.search_lanes().map(|lane| lane.queued.load(Relaxed)).sum()
    }

    /// The time that threads have spent searching since the node started.
    pub(crate) fn busy(&self) -> Duration {
        Duration::from_micros(self.searching.busy_microseconds.load(Relaxed))
    }
}

pub(crate) fn too_many_queries() -> Error {
    Error::Overloaded { reason: "too many concurrent queries".into(), retry_after: RETRY_AFTER }
}

impl FairLane {
    fn admit(&self, share: Share, is_surging: bool, now: Instant) -> Result<(), Error> {
        if self.queued.load(Relaxed) == 0 {
            return Ok(());
        }
        let mut waiting = self.waiting.lock();
        let late = self.searching.as_ref().map_or(0, |it| it.arrears.queued());
        let is_hurried =
            waiting.growth.is_steep(self.queued.load(Relaxed).saturating_sub(late), now)
                || is_surging;
        let has_had_respite = !is_hurried && now - waiting.last_refusal > RESPITE;
        let longest_burst = if has_had_respite { LONGEST_BURST } else { self.longest_burst };
        let outlook = Outlook { is_hurried, longest_burst };
        if !waiting.lines.refuses(&path(share), &self.places, outlook, now) {
            return Ok(());
        }
        waiting.last_refusal = now;
        let shed = waiting.lines.shed(&path(share), now);
        drop(waiting);
        // What is no query's search cannot be refused, so it goes to the back instead.
        for queued in shed {
            self.queued.fetch_sub(1, Relaxed);
            match &queued.query {
                Some(query) => query.stop(Stop::Shed),
                None => self.push(share, queued, now),
            }
        }
        Err(too_many_queries())
    }

    fn push(&self, share: Share, queued: Queued, now: Instant) {
        self.queued.fetch_add(1, Relaxed);
        self.waiting.lock().lines.push(&path(share), queued, now);
    }

    /// The network threads decide when to search, and then take whichever search is first.
    fn offer_turn(self: &Arc<Self>) {
        let this = self.clone();
        let turn = move || {
            let now = this.host.now();
            // There is a turn for each search queued, even if it has been shed since.
            let first = this.waiting.lock().lines.pop(&this.places, now);
            if let Some((path, queued)) = first {
                this.run(&path, queued, now);
            }
        };
        self.machine.compute(Lane::Brief, Box::new(turn));
    }

    /// Whether a brief search should join this lane.
    fn has_room(&self) -> bool {
        let [_, Places { usual: cores, .. }] = self.places;
        self.is_patient && self.waiting.lock().threads.has_room(self.queued.load(Relaxed), cores)
    }

    /// Gives a thread to all the work that has a place, and should wait no longer.
    fn start_threads(self: &Arc<Self>, now: Instant) {
        while let Some(first) = self.pop_for_new_thread(now) {
            let this = self.clone();
            self.machine.compute_at_once(self.lane, Box::new(move || this.work(first)));
        }
    }

    fn pop_for_new_thread(&self, now: Instant) -> Option<(Path, Queued)> {
        let Waiting { lines, threads, .. } = &mut *self.waiting.lock();
        if self.is_patient && !threads.is_due(lines.queued(), now) {
            return None;
        }
        lines.pop(&self.places, now).inspect(|_| threads.note_woken())
    }

    fn pop_for_own_thread(&self, now: Instant) -> Option<(Path, Queued)> {
        let Waiting { lines, threads, .. } = &mut *self.waiting.lock();
        let next = lines.pop(&self.places, now);
        threads.note_taken(lines.queued());
        if next.is_none() {
            threads.note_idle();
        }
        next
    }

    fn work(self: Arc<Self>, first: (Path, Queued)) {
        let mut next = Some(first);
        while let Some((path, queued)) = next {
            let ended = self.run(&path, queued, self.host.now());
            // This thread takes the place that it has freed, which spares waking another.
            next = self.pop_for_own_thread(ended);
            if next.is_some() {
                self.start_threads(ended);
            }
        }
    }

    /// Returns when the work ended.
    fn run(
        self: &Arc<Self>,
        path: &Path,
        Queued { work, query, since, is_late }: Queued,
        began: Instant,
    ) -> Instant {
        self.queued.fetch_sub(1, Relaxed);
        if let Some(searching) = &self.searching {
            searching.delay.note(began - since, began);
            if is_late {
                searching.arrears.leave();
            }
        }
        let core = self.idle_cores.as_ref().map(IdleCores::occupy);
        match &query {
            Some(query) => {
                query.begin_work(since, began);
                self.run_with_helpers(query, work, began).unwrap_or_else(|stop| query.stop(stop))
            }
            None => work(),
        }
        drop(core);
        let ended = self.host.now();
        query.inspect(|query| query.end_work(began, ended));
        let cost = ended - began;
        if let Some(searching) = &self.searching {
            searching.add(cost);
        }
        let mut waiting = self.waiting.lock();
        waiting.lines.charge(path, cost, ended);
        waiting.growth.note_served();
        ended
    }

    /// As [`Self::run_for`], and lends it any idle cores if the node is calm.
    fn run_with_helpers(
        self: &Arc<Self>,
        query: &Account,
        work: Work,
        now: Instant,
    ) -> Result<(), Stop> {
        let (Some(cores), Some(searching)) = (&self.idle_cores, &self.searching) else {
            return self.run_for(query, work);
        };
        let is_idle = self.queued.load(Relaxed) == 0;
        if query.is_long || searching.delay.get(is_idle, now) > CALM_DELAY {
            return self.run_for(query, work);
        }
        let team = Team::new(cores, &self.host, &query.memory);
        let ended = with_crew(&team, || self.run_for(query, work));
        let Some(helped) = team.helped() else { return ended.unwrap_or(Err(Stop::TooLong)) };
        metrics::counter!("freshet_helped_searches_total").increment(1);
        searching.add(helped);
        // Several threads hold more memory than one. A query that is run again gets no helpers, so
        // whether it fits does not depend on them.
        ended.and_then(Result::ok).ok_or(Stop::TooLong)
    }

    /// Runs a part of `query`, within the memory of its key and the time that suits this lane.
    fn run_for(self: &Arc<Self>, query: &Account, work: Work) -> Result<(), Stop> {
        // The thread's own time leaves out waits for a core, which are not the search's fault. But reading
        // it is a system call, so the first half of the limit goes by the clock, and few searches outlast that.
        let (first_check, halfway) = (OnceCell::new(), OnceCell::new());
        let limit = if self.lane == Lane::Medium { MAX_MEDIUM_SEARCH } else { MAX_BRIEF_SEARCH };
        let is_long = || {
            let now = self.host.now();
            if now - *first_check.get_or_init(|| now) <= limit / 2 {
                return false;
            }
            let used = self.host.thread_time();
            used.saturating_sub(*halfway.get_or_init(|| used)) > limit / 2
        };
        let has_slower_lane = self.lane != Lane::Query;
        // Memory that nobody was charged for has most likely been taken by the long queries.
        let must_stop = |counted: Duration| {
            // No timer watches over the searches that wait for this one.
            if self.is_patient && self.queued.load(Relaxed) > 0 {
                self.start_threads(self.host.now());
            }
            (has_slower_lane || query.memory.governor().is_short())
                && (counted > limit || is_long())
        };
        let stop = if has_slower_lane { Stop::TooLong } else { Stop::Memory(Refusal::NotNow) };
        query.memory.cover(|| supervise_steps(must_stop, work)).map_err(Stop::Memory)?.ok_or(stop)
    }
}

impl Machine for Admission {
    fn compute(&self, lane: Lane, work: Work) {
        let query = Account::current();
        let is_long = query.as_ref().is_some_and(|query| query.is_long);
        let fair = match lane {
            Lane::Background => return self.machine.compute(lane, work),
            Lane::Brief if !is_long && self.medium.has_room() => &self.medium,
            Lane::Brief if !is_long => &self.brief,
            Lane::Medium if !is_long => &self.medium,
            Lane::Brief | Lane::Medium | Lane::Query => &self.query,
            Lane::Write => &self.write,
        };
        let now = self.now();
        // A query may load state that others then share, and so must not be stopped for its own sake.
        let query = query.filter(|_| lane != Lane::Write);
        let share = Share::current();
        let waited = query.as_ref().map_or(Duration::ZERO, |query| query.wait_for_first_work(now));
        let late_line = self.searching.arrears.join(share, waited, now);
        let queued = Queued { work, query, since: now, is_late: late_line.is_some() };
        // Arrears keep the cores full, so they must not take those from the lanes of a lower priority.
        let fair = if late_line.is_some() { &self.query } else { fair };
        fair.push(late_line.unwrap_or(share), queued, now);
        if fair.lane == Lane::Brief { fair.offer_turn() } else { fair.start_threads(now) }
    }

    fn search_delay(&self) -> Duration {
        self.searching.delay.get(self.queued() == 0, self.now())
    }

    fn unread_requests(&self) -> usize {
        self.machine.unread_requests()
    }

    fn now(&self) -> Instant {
        self.machine.now()
    }

    fn thread_time(&self) -> Duration {
        self.machine.thread_time()
    }

    fn process_time(&self) -> Duration {
        self.machine.process_time()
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
