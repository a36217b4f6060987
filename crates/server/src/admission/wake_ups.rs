//! When a search is worth waking another thread for. No threads, clock or I/O.
//!
//! A thread that has just woken searches with cold caches, and waking it costs as much as a small search.
//! So a search waits a moment for a thread that is at work already. For the same reason a brief search
//! goes to such a thread if there is one: among the network threads' tasks it would push their state out
//! of the caches, which costs as much again as the search. See `journal/search-threads.md`.

use std::time::Duration;

use freshet_host::Instant;

/// How long searches wait for the threads that are at work, before one more is woken.
const PATIENCE: Duration = Duration::from_micros(300);
/// More than this are a burst, which gets its threads at once.
const MAX_PATIENT_SEARCHES: usize = 8;

/// The threads of one lane.
#[derive(Default)]
pub(super) struct WakeUps {
    at_work: usize,
    /// Since when some search has been waiting, and no thread has been woken.
    waiting_since: Option<Instant>,
}

impl WakeUps {
    /// Whether to wake a thread for the `queued` searches. It must be asked when one is added.
    pub fn is_due(&mut self, queued: usize, now: Instant) -> bool {
        queued > 0
            && (self.at_work == 0
                || queued > MAX_PATIENT_SEARCHES
                || now - *self.waiting_since.get_or_insert(now) >= PATIENCE)
    }

    pub fn note_woken(&mut self) {
        self.at_work += 1;
        self.waiting_since = None;
    }

    /// A thread that was at work has taken its next search, and left so many `queued`.
    pub fn note_taken(&mut self, queued: usize) {
        self.waiting_since.take_if(|_| queued == 0);
    }

    /// A thread has found nothing more to do.
    pub fn note_idle(&mut self) {
        self.at_work -= 1;
    }

    /// Whether one more search would be run soon, and most likely by a thread that is at work. If the
    /// threads fill the `cores`, it would have to compete with them.
    pub fn has_room(&self, queued: usize, cores: usize) -> bool {
        (1..cores).contains(&self.at_work) && queued < MAX_PATIENT_SEARCHES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(patiences: f32) -> Instant {
        Instant::after_boot(PATIENCE.mul_f32(patiences))
    }

    fn with_one_at_work() -> WakeUps {
        let mut threads = WakeUps::default();
        assert!(threads.is_due(1, at(0.0)), "the first search waits for nothing");
        threads.note_woken();
        threads
    }

    #[test]
    fn searches_that_keep_waiting_get_one_more_thread_for_each_spell() {
        let mut threads = with_one_at_work();
        assert!(!threads.is_due(1, at(1.0)) && !threads.is_due(2, at(1.9)));
        threads.note_taken(1);
        assert!(threads.is_due(2, at(2.1)));
        threads.note_woken();
        assert!(!threads.is_due(1, at(2.1)) && threads.is_due(1, at(3.2)));
    }

    #[test]
    fn a_thread_that_keeps_up_stays_alone_until_a_burst_comes() {
        let mut threads = with_one_at_work();
        for spell in 1..100 {
            assert!(!threads.is_due(1, at(spell as f32)));
            threads.note_taken(0);
        }
        assert!(threads.is_due(MAX_PATIENT_SEARCHES + 1, at(100.0)));
    }

    #[test]
    fn a_brief_search_neither_wakes_the_first_thread_nor_joins_a_crowd() {
        let mut threads = with_one_at_work();
        assert!(threads.has_room(0, 2));
        assert!(!threads.has_room(0, 1) && !threads.has_room(MAX_PATIENT_SEARCHES, 2));
        threads.note_idle();
        assert!(!threads.has_room(0, 2) && threads.is_due(1, at(0.0)));
    }
}
