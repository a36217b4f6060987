//! What a network thread does next, and when another must join in. No threads, clock or I/O.
//!
//! There is always one leader. When it has nothing to do it listens to the sockets, while a helper
//! with nothing to do parks. While searches are being run, a watchdog looks in regularly. Work that
//! waits behind a stalled thread goes to a parked one within two of its looks.
//!
//! A task costs several times as much on a thread that has just woken, or whose core has yet to fetch its
//! state from another. So a helper is woken only once a good deal of work is waiting.
//!
//! Tasks go before searches. They are shorter, and an excess of queries then gathers in front of the
//! searches, where admission sees it, and not in the sockets, where it would delay everything.

use std::collections::VecDeque;

use freshet_governor::Tenant;

use super::ready::{Place, Priority, Ready};

/// A brief search takes about as long as this many tasks.
const TASKS_IN_A_SEARCH: usize = 4;
/// More waiting work than this, in tasks, is worth waking another thread for. Half of it takes 0.3 ms
/// off a busy node's queries, for 2% more CPU. See `journal/search-threads.md`.
const MAX_WORK_WITHOUT_HELP: usize = 16;
/// Threads that never run out of work look at the sockets after this much of it.
const WORK_BETWEEN_POLLS: usize = 16;
/// Searches go on at this pace even when there is no end to the tasks.
const MAX_TASKS_BETWEEN_SEARCHES: usize = 64;
/// Admission decides whose search is run in each turn. Within so many, it comes to a key that has few.
const HURRIED_SEARCHES: usize = 8;

/// The tasks `T` and the searches `S` that are ready to run, and the threads, by their numbers.
pub(super) struct Agenda<T, S> {
    tasks: Ready<T>,
    searches: VecDeque<S>,
    tasks_since_search: usize,
    /// So many of the searches do not wait for tasks.
    hurried_searches: usize,
    work_since_poll: usize,
    leader: usize,
    /// The leader is waiting for the sockets, and nobody has called it yet.
    is_leader_listening: bool,
    /// The one that parked last comes last. It is woken first, since its caches are the warmest.
    parked: Vec<usize>,
    /// A thread that has been woken and has not yet arrived. It will wake the next if need be.
    waking: Option<usize>,
    searching: Vec<usize>,
    /// Whether the leader has taken a step, and any thread begun a search, since the watchdog looked.
    has_leader_stepped: bool,
    has_searched: bool,
    is_watched: bool,
}

/// What a thread is to do, before it asks again.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step<T, S> {
    Task(T),
    Search(S),
    /// Take the sockets' events without waiting.
    Poll,
    /// Wait for the sockets' events.
    Listen,
    Park,
}

/// Whom the caller must wake, once it has let go of the agenda.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wake {
    Listener,
    Parked(usize),
    Watchdog,
}

impl<T, S> Agenda<T, S> {
    /// Thread 0 starts as the leader.
    pub fn new() -> Self {
        Self {
            tasks: Ready::new(),
            searches: VecDeque::new(),
            tasks_since_search: 0,
            hurried_searches: 0,
            work_since_poll: 0,
            leader: 0,
            is_leader_listening: false,
            parked: Vec::new(),
            waking: None,
            searching: Vec::new(),
            has_leader_stepped: false,
            has_searched: false,
            is_watched: false,
        }
    }

    pub fn add_task(&mut self, task: T, place: impl Into<Place>) {
        self.tasks.push(task, place);
    }

    /// How many clients' connections are waiting to be read.
    pub fn arrivals(&self) -> usize {
        self.tasks.count(Priority::Arrival) + self.tasks.count(Priority::Newcomer)
    }

    pub fn add_search(&mut self, search: S) {
        self.searches.push_back(search);
    }

    /// Call it after adding a search of `tenant`, which must not wait for other keys' flood of tasks.
    pub fn hurry_past_flood(&mut self, tenant: Tenant) {
        if self.tasks.is_flooded_by_others(tenant) {
            self.hurried_searches = self.searches.len().min(HURRIED_SEARCHES);
        }
    }

    /// Makes sure that the leader comes back to the agenda. Unless it is listening, it will anyway.
    pub fn call_leader(&mut self) -> Option<Wake> {
        std::mem::take(&mut self.is_leader_listening).then_some(Wake::Listener)
    }

    pub fn is_leader(&self, thread: usize) -> bool {
        thread == self.leader
    }

    /// The next step of the thread with this number, and whom it must wake first.
    pub fn next(&mut self, thread: usize) -> (Step<T, S>, [Option<Wake>; 2]) {
        // Parking may end for no reason.
        if !self.is_leader(thread) && self.parked.contains(&thread) {
            return (Step::Park, [None; 2]);
        }
        self.searching.retain(|searcher| *searcher != thread);
        self.waking.take_if(|waking| *waking == thread);
        if self.is_leader(thread) {
            self.is_leader_listening = false;
            self.has_leader_stepped = true;
        }

        let step = self.take_work(thread).unwrap_or_else(|| self.rest(thread));
        let helper = if self.work() > MAX_WORK_WITHOUT_HELP { self.wake_helper() } else { None };
        let starts_watch = self.has_searched && !self.is_watched;
        self.is_watched |= starts_watch;
        (step, [helper, starts_watch.then_some(Wake::Watchdog)])
    }

    fn take_work(&mut self, thread: usize) -> Option<Step<T, S>> {
        let may_search = !self.searches.is_empty();
        let is_poll_due = if may_search || !self.tasks.is_empty() {
            self.work_since_poll >= WORK_BETWEEN_POLLS
        } else {
            // A helper looks before it parks, or it might at once have to be woken again.
            !self.is_leader(thread) && self.work_since_poll > 0
        };
        if is_poll_due && !self.is_leader_listening {
            self.work_since_poll = 0;
            return Some(Step::Poll);
        }

        let is_overdue = (self.tasks_since_search >= MAX_TASKS_BETWEEN_SEARCHES
            || self.hurried_searches > 0)
            && self.tasks.count(Priority::Membership) == 0;
        if may_search && (self.tasks.is_empty() || is_overdue) {
            self.work_since_poll += TASKS_IN_A_SEARCH;
            return self.take_search(thread);
        }
        let task = self.tasks.pop()?;
        self.tasks_since_search += usize::from(!self.searches.is_empty());
        self.work_since_poll += 1;
        Some(Step::Task(task))
    }

    fn take_search(&mut self, thread: usize) -> Option<Step<T, S>> {
        let search = self.searches.pop_front()?;
        self.tasks_since_search = 0;
        self.hurried_searches = self.hurried_searches.saturating_sub(1);
        self.has_searched = true;
        self.searching.push(thread);
        Some(Step::Search(search))
    }

    fn rest(&mut self, thread: usize) -> Step<T, S> {
        if self.is_leader(thread) {
            self.is_leader_listening = true;
            self.work_since_poll = 0;
            return Step::Listen;
        }
        self.parked.push(thread);
        Step::Park
    }

    /// The work that is waiting, in tasks.
    fn work(&self) -> usize {
        self.tasks.len() + self.searches.len() * TASKS_IN_A_SEARCH
    }

    fn wake_helper(&mut self) -> Option<Wake> {
        if self.waking.is_some() {
            return None;
        }
        self.waking = self.parked.pop();
        self.waking.map(Wake::Parked)
    }

    /// The watchdog's regular look, which makes up for threads that have stalled.
    pub fn watch(&mut self) -> Option<Wake> {
        let has_leader_stepped = std::mem::take(&mut self.has_leader_stepped);
        let has_searched = std::mem::take(&mut self.has_searched);
        let is_idle = self.is_leader_listening && self.work() == 0 && self.searching.is_empty();
        self.is_watched = has_searched || !is_idle;

        if self.is_leader_listening {
            // A helper may have stalled with work behind it.
            let has_work = self.work() > 0;
            return if has_work { self.wake_helper().or_else(|| self.call_leader()) } else { None };
        }
        if has_leader_stepped || self.waking == Some(self.leader) {
            return None;
        }
        self.leader = self.parked.pop()?;
        self.waking = Some(self.leader);
        Some(Wake::Parked(self.leader))
    }

    /// The watchdog has seen events that no thread has taken. A leader that is listening has been woken by
    /// those, but may not have got a core. Unless it takes a step, the next look replaces it.
    pub fn note_events(&mut self) -> Option<Wake> {
        self.is_watched = true;
        self.call_leader()
    }

    /// If not, the watchdog may sleep until it is woken.
    pub fn is_watched(&self) -> bool {
        self.is_watched
    }
}
