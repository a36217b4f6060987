//! Keeps a namespace that kills whoever opens it from killing nodes for ever.
//!
//! A process that dies records nothing. So each takeover counts itself in the head beforehand, with the
//! swap that it makes anyway, and an owner that has opened the namespace clears the count. Once that has
//! gone on for long, claimants *set the namespace aside*: they own it without loading it, so it can still
//! be deleted. After a pause one of them tries again. Pauses are random, so that a namespace which only
//! had the bad luck to be opened beside a deadly one is next tried without it.
//!
//! Openings also fail because the bucket or the network does, and that must set nothing aside. So the head
//! names the processes that tried. One that finds itself there has survived, and starts the count afresh.
//! So does one that sees from the floor that its predecessor loaded the namespace, and only failed to say so.
//!
//! And nodes die of other things. So the first pause is short, and only a process that has itself lived
//! through a pause tries again. While nodes keep dying without the namespace, its pause does not grow.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A count alone would not do: while a network fails, healthy nodes are evicted many times in a row.
/// This is also as long as receipts last, so deleting the unread log forgets none that is still owed.
const MAX_FAILING_TIME: Duration = Duration::from_secs(300);
/// One gap between two failures counts for at most this, since the two clocks may differ.
const MAX_GAP: Duration = Duration::from_secs(30);
/// With its random part this stays under a minute, which is how soon service resumes after a fault.
const FIRST_PAUSE: Duration = Duration::from_secs(45);
/// A process that has lived this long is in no crash loop. A restart must not begin a long pause anew.
const MAX_PROBATION: Duration = Duration::from_secs(300);
const MAX_PAUSE: Duration = Duration::from_secs(6 * 3600);
/// Placement sends a namespace to a few nodes, so one that has survived soon has its turn again.
const MAX_PROCESSES: usize = 16;

/// The takeovers in a row whose nodes are not known to have survived them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedOpens {
    /// How many.
    pub count: u32,
    /// For how long they have gone on since the second, in which time nothing was served.
    failing_ms: u64,
    /// When the last began, and when the next may. Both are in milliseconds since 1970.
    tried_at: i64,
    retry_at: i64,
    /// The random ids of the latest processes that tried, oldest first. Evictions do not change them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    processes: Vec<u64>,
}

impl FailedOpens {
    /// Whether there have been none.
    pub fn is_none(&self) -> bool {
        self.count == 0
    }

    /// Whether an owner that has opened the namespace should say so before it serves. After an ordinary
    /// failover that can wait for its next swap, which spares a PUT for each namespace.
    pub fn is_worth_clearing(&self) -> bool {
        self.count > 1
    }

    /// For how much longer the namespace is set aside, if it is, for a process that has run for `uptime`.
    pub fn time_aside(&self, now: i64, uptime: Duration) -> Option<Duration> {
        let pause = self.pause()?;
        let since = |time: i64| {
            self.retry_at.saturating_sub(time).try_into().ok().map(Duration::from_millis)
        };
        // Any longer, and one of the two clocks was wrong.
        let left = since(now).filter(|left| *left <= 2 * pause);
        let probation = since(self.tried_at).map(|length| length.min(MAX_PROBATION));
        left.max(probation.and_then(|probation| probation.checked_sub(uptime)))
    }

    /// Whether they have gone on for so long that no receipt in the log is still owed.
    pub fn have_outlasted_receipts(&self) -> bool {
        self.pause().is_some()
    }

    /// Whether the namespace was set aside, and its pause is over.
    pub fn is_pause_over(&self, now: i64, uptime: Duration) -> bool {
        self.pause().is_some() && self.time_aside(now, uptime).is_none()
    }

    /// Those that the running `process` has reason to take for deaths: none, if it made one of them.
    pub fn seen_by(&self, process: u64) -> Self {
        if self.processes.contains(&process) { Self::default() } else { self.clone() }
    }

    /// Those that still count if the floor has reached the last one's claim. An owner raises it only once it has
    /// loaded the namespace. A list call or a restore may do so too, so this ends no pause.
    pub fn with_floor_raised(self) -> Self {
        if self.is_worth_clearing() && self.pause().is_none() { Self::default() } else { self }
    }

    /// With one more, which `process` is about to begin.
    pub fn and_another(
        &self,
        process: u64,
        now: i64,
        jitter: impl FnOnce(Duration) -> Duration,
    ) -> Self {
        let forgotten = (self.processes.len() + 1).saturating_sub(MAX_PROCESSES);
        let max_gap =
            if self.is_worth_clearing() { self.pause().unwrap_or(MAX_GAP) } else { Duration::ZERO };
        let gap_ms = now.saturating_sub(self.tried_at).clamp(0, max_gap.as_millis() as i64);
        let most_ms =
            if self.pause().is_some() { u64::MAX } else { MAX_FAILING_TIME.as_millis() as u64 };
        let next = Self {
            count: self.count.saturating_add(1),
            failing_ms: self.failing_ms.saturating_add(gap_ms as u64).min(most_ms),
            tried_at: now,
            retry_at: 0,
            processes: [&self.processes[forgotten..], &[process]].concat(),
        };
        let retry_at = |pause: Duration| {
            now.saturating_add((pause / 2 + jitter(pause / 2)).as_millis() as i64)
        };
        Self { retry_at: next.pause().map_or(0, retry_at), ..next }
    }

    /// Longer than the first by all the pauses so far, so each about doubles the next.
    fn pause(&self) -> Option<Duration> {
        let paused = Duration::from_millis(self.failing_ms).checked_sub(MAX_FAILING_TIME)?;
        Some((FIRST_PAUSE + paused).min(MAX_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The uptime of a process that has outlived any probation.
    const LONG: Duration = MAX_PAUSE;

    fn after(seconds: impl IntoIterator<Item = i64>) -> FailedOpens {
        let fail = |failed: FailedOpens, second| {
            failed.and_another(second as u64, second * 1000, |pause| pause)
        };
        seconds.into_iter().fold(FailedOpens::default(), fail)
    }

    #[test]
    fn neither_a_brief_storm_nor_wrong_clocks_set_a_namespace_aside() {
        assert_eq!(after(0..200).time_aside(200_000, LONG), None);
        assert_eq!(after((0..10).map(|day| day * 86_400)).pause(), None);
    }

    #[test]
    fn a_process_that_has_survived_its_own_attempt_does_not_take_the_others_for_deaths() {
        let failed = after(0..=301);
        assert!(failed.seen_by(999).time_aside(302_000, LONG).is_some());
        assert!(failed.seen_by(295).is_none());
        assert_eq!(failed.processes.len(), MAX_PROCESSES);
    }

    #[test]
    fn a_raised_floor_clears_the_count_but_ends_no_pause() {
        assert!(after(0..200).with_floor_raised().is_none());
        assert_eq!(after(0..=301).with_floor_raised(), after(0..=301));
    }

    #[test]
    fn pauses_begin_after_five_minutes_and_double_and_no_clock_makes_them_endless() {
        let seconds_aside = |failed: FailedOpens, second: i64| {
            failed.time_aside(second * 1000, LONG).map(|it| it.as_secs())
        };
        assert_eq!(seconds_aside(after(0..=301), 302), Some(44));
        assert_eq!(seconds_aside(after((0..=301).chain([347])), 347), Some(90));
        assert_eq!([347, -1000].map(|second| seconds_aside(after(0..=301), second)), [None; 2]);
    }

    #[test]
    fn a_process_that_was_slow_to_restart_lives_through_a_pause_before_it_tries() {
        let seconds_aside = |failed: FailedOpens, uptime| {
            failed.time_aside(1 << 40, Duration::from_secs(uptime)).map(|it| it.as_secs())
        };
        assert_eq!([5, 46].map(|uptime| seconds_aside(after(0..=301), uptime)), [Some(40), None]);
        let for_days = after((0..=301).chain((1..20).map(|day| day * 86_400)));
        assert_eq!(for_days.pause(), Some(MAX_PAUSE));
        assert_eq!(seconds_aside(for_days, 5), Some(295));
    }
}
