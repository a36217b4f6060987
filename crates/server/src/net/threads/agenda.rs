//! What a network thread does next, and when another must join in. No threads, clock or I/O.
//!
//! One thread, the *leader*, waits for the sockets and does all the work for as long as it keeps up.
//! When work piles up it wakes helpers, which park again as soon as none is left. If the leader
//! stays at one step for too long, a watchdog makes another thread the leader.
//!
//! Tasks go before searches. They are shorter, and an excess of queries then gathers in front of the
//! searches, where admission sees it, and not in the sockets, where it would delay everything.

use std::collections::VecDeque;

/// A brief search takes about as long as this many tasks.
const TASKS_IN_A_SEARCH: usize = 4;
/// More work than this, in tasks, is worth waking another thread for.
static WORK_FOR_ONE_THREAD: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
    std::env::var("FRESHET_HELP_AT").ok().and_then(|it| it.parse().ok()).unwrap_or(12)
});
static QUEUE_PER_HELPER: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
    std::env::var("FRESHET_QUEUE_PER_HELPER").ok().and_then(|it| it.parse().ok()).unwrap_or(0)
});
/// While searches keep more than this share of one thread busy, the leader leaves them to helpers.
const MAX_LEADERS_SEARCH_LOAD: f32 = 0.3;
/// That load is a moving average over about this many of the watchdog's looks.
const AVERAGED_LOOKS: f32 = 128.0;
/// Threads that never run out of work look at the sockets after this much of it.
const WORK_BETWEEN_POLLS: usize = 16;
/// Searches go on at this pace even when there is no end to the tasks.
const MAX_TASKS_BETWEEN_SEARCHES: usize = 64;

/// The tasks `T` and the searches `S` that are ready to run, and the threads, by their numbers.
pub(super) struct Agenda<T, S> {
    tasks: VecDeque<T>,
    searches: VecDeque<S>,
    tasks_since_search: usize,
    work_since_poll: usize,
    leader: usize,
    is_leader_listening: bool,
    /// The one that parked last comes last. It is woken first, since its caches are the warmest.
    parked: Vec<usize>,
    /// A thread that has been woken and has not yet arrived. It will wake the next if need be.
    waking: Option<usize>,
    /// Whether the leader has taken a step, and any thread begun a search, since the watchdog looked.
    has_leader_stepped: bool,
    has_searched: bool,
    is_watched: bool,
    searching: Vec<usize>,
    search_load: f32,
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
            tasks: VecDeque::new(),
            searches: VecDeque::new(),
            tasks_since_search: 0,
            work_since_poll: 0,
            leader: 0,
            is_leader_listening: false,
            parked: Vec::new(),
            waking: None,
            has_leader_stepped: false,
            has_searched: false,
            is_watched: false,
            searching: Vec::new(),
            search_load: 0.0,
        }
    }

    pub fn add_task(&mut self, task: T) {
        self.tasks.push_back(task);
    }

    pub fn add_search(&mut self, search: S) {
        self.searches.push_back(search);
    }

    /// Makes sure that the leader comes back to the agenda. Unless it is listening, it will anyway.
    pub fn call_leader(&mut self) -> Option<Wake> {
        std::mem::take(&mut self.is_leader_listening).then_some(Wake::Listener)
    }

    /// The next step of the thread with this number.
    pub fn next(&mut self, thread: usize) -> (Step<T, S>, Option<Wake>) {
        // Parking may end for no reason.
        if thread != self.leader && self.parked.contains(&thread) {
            return (Step::Park, None);
        }
        self.searching.retain(|searcher| *searcher != thread);
        self.waking.take_if(|waking| *waking == thread);
        if thread == self.leader {
            self.is_leader_listening = false;
            self.has_leader_stepped = true;
        }

        let step = self.take_work(thread).unwrap_or_else(|| self.rest(thread));
        let work_left = self.tasks.len() + self.searches.len() * TASKS_IN_A_SEARCH;
        let wake = if self.has_searched && !self.is_watched {
            self.is_watched = true;
            Some(Wake::Watchdog)
        } else if work_left > *WORK_FOR_ONE_THREAD {
            self.wake_helper()
        } else if self.is_delegating()
            && self.searches.len() > self.searching.len() * *QUEUE_PER_HELPER
        {
            self.wake_helper()
        } else {
            None
        };
        (step, wake)
    }

    fn take_work(&mut self, thread: usize) -> Option<Step<T, S>> {
        let is_poll_due = if self.has_work() {
            self.work_since_poll >= WORK_BETWEEN_POLLS
        } else {
            // A helper looks before it parks, or it would soon have to be woken again.
            thread != self.leader && self.work_since_poll > 0
        };
        if is_poll_due && !self.is_leader_listening {
            self.work_since_poll = 0;
            return Some(Step::Poll);
        }
        let is_turn =
            self.tasks.is_empty() || self.tasks_since_search >= MAX_TASKS_BETWEEN_SEARCHES;
        let is_covered = self.waking.is_some() || !self.parked.is_empty();
        let is_delegated = thread == self.leader && self.is_delegating() && is_covered;
        if is_turn
            && !is_delegated
            && let Some(search) = self.searches.pop_front()
        {
            self.tasks_since_search = 0;
            self.work_since_poll += TASKS_IN_A_SEARCH;
            self.has_searched = true;
            self.searching.push(thread);
            return Some(Step::Search(search));
        }
        let task = self.tasks.pop_front()?;
        self.tasks_since_search += usize::from(!self.searches.is_empty());
        self.work_since_poll += 1;
        Some(Step::Task(task))
    }

    fn is_delegating(&self) -> bool {
        self.search_load > MAX_LEADERS_SEARCH_LOAD
    }

    fn has_work(&self) -> bool {
        !self.tasks.is_empty() || !self.searches.is_empty()
    }

    fn rest(&mut self, thread: usize) -> Step<T, S> {
        if thread == self.leader {
            self.is_leader_listening = true;
            self.work_since_poll = 0;
            return Step::Listen;
        }
        self.parked.push(thread);
        Step::Park
    }

    fn wake_helper(&mut self) -> Option<Wake> {
        if self.waking.is_some() {
            return None;
        }
        self.waking = self.parked.pop();
        self.waking.map(Wake::Parked)
    }

    /// The watchdog's regular look.
    pub fn watch(&mut self) -> Option<Wake> {
        let has_leader_stepped = std::mem::take(&mut self.has_leader_stepped);
        let has_searched = std::mem::take(&mut self.has_searched);
        self.is_watched = has_searched
            || !self.is_leader_listening
            || self.has_work()
            || !self.searching.is_empty();
        self.search_load += (self.searching.len() as f32 - self.search_load) / AVERAGED_LOOKS;
        if !self.is_watched {
            self.search_load *= 0.9;
        }
        if self.is_leader_listening {
            // A helper that has stalled may have left work behind.
            return if self.has_work() {
                self.wake_helper().or_else(|| self.call_leader())
            } else {
                None
            };
        }
        if has_leader_stepped || self.waking == Some(self.leader) {
            return None;
        }
        self.leader = self.parked.pop()?;
        self.waking = Some(self.leader);
        Some(Wake::Parked(self.leader))
    }

    pub fn is_leader(&self, thread: usize) -> bool {
        thread == self.leader
    }

    /// If not, the watchdog may sleep until it is woken.
    pub fn is_watched(&self) -> bool {
        self.is_watched
    }
}
