//! When this node last answered each change that had neither a key nor a retry count.
//!
//! Such a change leaves no receipt. A match here costs only a [probe](super::presence), so a wrong one is
//! harmless, and a short hash will do. Nothing is stored: a new owner probes instead.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_host::Instant;
use parking_lot::Mutex;

/// Enough for two windows at 8,000 changes a second.
const MAX_BYTES: u64 = 80 << 20;
/// A B-tree's nodes are at least half full.
const CHANGE_BYTES: u64 = 2 * size_of::<(u32, u32)>() as u64;

pub(crate) struct RecentChanges {
    window: Duration,
    max_span_changes: usize,
    spans: Mutex<Spans>,
}

#[derive(Default)]
struct Spans {
    /// It takes the place of `older` when it is full, or one window old.
    newer: Span,
    older: Span,
    /// No change that has been forgotten was answered after this.
    forgotten_until: Option<Instant>,
}

#[derive(Default)]
struct Span {
    began: Instant,
    last_answer: Option<Instant>,
    /// By fingerprint, the microseconds since it began.
    answers: BTreeMap<u32, u32>,
}

impl RecentChanges {
    pub fn new(window: Duration, room_bytes: u64) -> Self {
        let max_span_changes = (room_bytes.min(MAX_BYTES) / CHANGE_BYTES / 2) as usize;
        let window = window.min(Duration::from_micros(u32::MAX.into()));
        Self { window, max_span_changes, spans: Mutex::default() }
    }

    pub fn remember(&self, fingerprint: u32, now: Instant) {
        // A whole span takes milliseconds to free, so that is done after the lock is given up.
        let forgotten;
        let Spans { newer, older, forgotten_until } = &mut *self.spans.lock();
        if now >= newer.began + self.window || newer.answers.len() >= self.max_span_changes {
            let ended = std::mem::replace(newer, Span { began: now, ..Span::default() });
            forgotten = std::mem::replace(older, ended);
            *forgotten_until = forgotten.last_answer.max(*forgotten_until);
        }
        let micros = newer.answers.entry(fingerprint).or_default();
        *micros = ((now - newer.began).as_nanos().div_ceil(1000) as u32).max(*micros);
        newer.last_answer = newer.last_answer.max(Some(now));
    }

    /// No change with this fingerprint was answered after that time.
    pub fn last_answered(&self, fingerprint: u32) -> Option<Instant> {
        let spans = self.spans.lock();
        let find = |span: &Span| {
            Some(span.began + Duration::from_micros((*span.answers.get(&fingerprint)?).into()))
        };
        find(&spans.newer).or_else(|| find(&spans.older)).or(spans.forgotten_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(300);

    fn at(second: u32) -> Instant {
        Instant::after_boot(Duration::from_secs(second.into()))
    }

    /// With one change a second, for 1,000 seconds.
    fn filled(room_bytes: u64) -> RecentChanges {
        let table = RecentChanges::new(WINDOW, room_bytes);
        (0..1_000).for_each(|second| table.remember(second, at(second)));
        table
    }

    #[test]
    fn a_table_that_overflows_takes_no_change_for_older_than_it_is() {
        let table = filled(1024);
        assert!((0..1_000).all(|second| table.last_answered(second) >= Some(at(second))));
        let spans = table.spans.lock();
        assert!(
            (spans.newer.answers.len() + spans.older.answers.len()) as u64 * CHANGE_BYTES <= 1024
        );
    }

    #[test]
    fn one_with_room_forgets_only_what_is_older_than_the_window() {
        let table = filled(MAX_BYTES);
        assert!((699..1_000).all(|second| table.last_answered(second) == Some(at(second))));
        assert_eq!(table.last_answered(5_000), Some(at(599)));
    }
}
