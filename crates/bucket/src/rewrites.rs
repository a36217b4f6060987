//! Spaces out this process's swaps of each key, for a store that limits how often a key is written.
//!
//! Such a store fails the excess, and a failed swap leaves its outcome in doubt, so waiting is
//! cheaper. Other processes' writes are not known here. A swap that meets one of those is retried.
//!
//! Some stores are known to have that limit. Others speak S3's protocol, as R2 does, and show it only by refusing.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

/// The limit that is assumed of a store which has refused so many early swaps in a row, and for how long.
const LEARNT_INTERVAL: Duration = Duration::from_secs(1);
const CONVINCING_REFUSALS: u32 = 8;
const LEARNT_FOR: Duration = Duration::from_secs(120);
/// The store counts from before its reply came. So only a swap that passes this soon shows that it has no limit.
const SURELY_EARLY: Duration = Duration::from_millis(600);

/// The swaps that were saved within the last interval. So the rate of swaps bounds its size.
pub(crate) struct RecentSwaps {
    /// Zero unless the store is known to have a limit.
    known_interval: Duration,
    early_refusals: u32,
    learnt_until: Instant,
    /// When each key was saved. Earliest first.
    saved: VecDeque<(Instant, String)>,
}

impl RecentSwaps {
    pub(crate) fn new(known_interval: Duration) -> Self {
        Self {
            known_interval,
            early_refusals: 0,
            learnt_until: Instant::default(),
            saved: VecDeque::new(),
        }
    }

    /// When `key` may next be swapped, if that is later than `now`.
    pub(crate) fn ready_at(&self, key: &str, now: Instant) -> Option<Instant> {
        let learnt = if now < self.learnt_until { LEARNT_INTERVAL } else { Duration::ZERO };
        self.end_of(self.known_interval.max(learnt), key, now)
    }

    pub(crate) fn note_saved(&mut self, key: &str, now: Instant) {
        if self.early_refusals > 0 && self.end_of(SURELY_EARLY, key, now).is_some() {
            self.early_refusals = 0;
        }
        let kept_for = self.known_interval.max(LEARNT_INTERVAL);
        while self.saved.pop_front_if(|(saved, _)| *saved + kept_for <= now).is_some() {}
        self.saved.push_back((now, key.to_owned()));
    }

    /// A swap that was `sent` then was told to slow down. Says whether its key had just been saved, which may explain that.
    pub(crate) fn note_refusal(&mut self, key: &str, sent: Instant) -> bool {
        let is_early = self.end_of(LEARNT_INTERVAL, key, sent).is_some();
        self.early_refusals += u32::from(is_early);
        if self.early_refusals == CONVINCING_REFUSALS {
            (self.early_refusals, self.learnt_until) = (0, sent + LEARNT_FOR);
        }
        is_early
    }

    /// That of an `interval` from the last swap of `key`, if it is later than `now`.
    fn end_of(&self, interval: Duration, key: &str, now: Instant) -> Option<Instant> {
        let mut recent = self.saved.iter().rev().take_while(|(saved, _)| *saved + interval > now);
        recent.find(|(_, it)| it == key).map(|(saved, _)| *saved + interval)
    }
}
