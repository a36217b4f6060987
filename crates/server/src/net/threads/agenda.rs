//! What a network thread does next, and when a sleeping one must be woken. No threads and no I/O.
//!
//! Tasks go before searches. They are short, and an excess of queries then gathers in front of the
//! searches, where admission sees it, and not in the sockets, where it would delay everything.

use std::collections::VecDeque;

/// More tasks than this are worth waking another thread for, since a wake-up costs about one task.
const TASKS_FOR_ONE_THREAD: usize = 8;
/// Searches go on at this pace even when there is no end to the tasks.
const MAX_TASKS_BETWEEN_SEARCHES: usize = 64;

/// The tasks `T` and the searches `S` that are ready to run, and the threads' states.
pub(super) struct Agenda<T, S> {
    tasks: VecDeque<T>,
    searches: VecDeque<S>,
    /// How many more searches may run at once.
    free_places: usize,
    tasks_since_search: usize,
    sleeping_threads: usize,
    /// A thread has been woken, and has not yet said so. One at a time is enough, since it will
    /// wake the next if need be.
    is_waking: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step<T, S> {
    Task(T),
    /// To be followed by [`Agenda::end_search`].
    Search(S),
    /// To be followed by [`Agenda::end_sleep`].
    Sleep,
}

impl<T, S> Agenda<T, S> {
    pub fn new(max_searches: usize) -> Self {
        Self {
            tasks: VecDeque::new(),
            searches: VecDeque::new(),
            free_places: max_searches,
            tasks_since_search: 0,
            sleeping_threads: 0,
            is_waking: false,
        }
    }

    pub fn add_task(&mut self, task: T) {
        self.tasks.push_back(task);
    }

    pub fn add_search(&mut self, search: S) {
        self.searches.push_back(search);
    }

    /// A thread's next step, and whether it must wake another first.
    pub fn next(&mut self) -> (Step<T, S>, bool) {
        let is_due = self.tasks.is_empty() || self.tasks_since_search >= MAX_TASKS_BETWEEN_SEARCHES;
        if is_due
            && self.free_places > 0
            && let Some(search) = self.searches.pop_front()
        {
            self.free_places -= 1;
            self.tasks_since_search = 0;
            // A search may take any time, so nothing that is ready may be left to wait for it.
            return (Step::Search(search), self.take_wake_up());
        }
        if let Some(task) = self.tasks.pop_front() {
            self.tasks_since_search += usize::from(!self.searches.is_empty());
            let needs_help = self.tasks.len() > TASKS_FOR_ONE_THREAD;
            return (Step::Task(task), needs_help && self.take_wake_up());
        }
        self.sleeping_threads += 1;
        (Step::Sleep, false)
    }

    /// Whether the caller, which will not do the work that is ready itself, must wake a thread.
    pub fn take_wake_up(&mut self) -> bool {
        let may_search = self.free_places > 0 && !self.searches.is_empty();
        let has_work = may_search || !self.tasks.is_empty();
        let must_wake = has_work && self.sleeping_threads > 0 && !self.is_waking;
        self.is_waking |= must_wake;
        must_wake
    }

    /// Some thread has received the wake-up, and will ask for its next step.
    pub fn end_wake_up(&mut self) {
        self.is_waking = false;
    }

    pub fn end_sleep(&mut self) {
        self.sleeping_threads -= 1;
    }

    pub fn end_search(&mut self) {
        self.free_places += 1;
    }
}
