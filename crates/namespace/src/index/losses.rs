//! Keeps a job that kills indexers from killing them for ever. It does no I/O and reads no clock.
//!
//! Jobs that keep being lost are *set aside* for a pause, so that other namespaces still get theirs done.
//! But a bad network loses jobs too, and so do indexers that die of something else, and indexing must
//! resume soon after that ends. So a pause grows long only on evidence: an indexer was gone after it had
//! the job, and those that came after it lived for as long as the job was held back.

use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::Instant;

/// After so many losses in a row, each brings a pause that is twice the last.
const MAX_LOST_JOBS: u32 = 5;
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const MAX_PAUSE_WITHOUT_EVIDENCE: Duration = Duration::from_secs(20);
const MAX_PAUSE: Duration = Duration::from_secs(3600);

/// How often the indexers are looked at during a pause.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// One namespace's jobs of one kind that were lost since the last one succeeded.
#[derive(Default)]
pub(super) struct Losses {
    count: u32,
    /// When the latest pause began, and its length.
    paused_at: Instant,
    pause: Duration,
    /// The indexers that there were when a job was last sent.
    exposed: Vec<Incarnation>,
    /// Those that have come since, which have had no job of ours.
    spared: Vec<Incarnation>,
    /// What the latest pause has shown: one of the exposed has gone, and one of the spared has.
    has_killed: bool,
    is_acquitted: bool,
}

impl Losses {
    pub fn note_sent(&mut self, indexers: &[Incarnation]) {
        indexers.clone_into(&mut self.exposed);
    }

    pub fn note_built(&mut self) {
        *self = Self { exposed: std::mem::take(&mut self.exposed), ..Self::default() };
    }

    /// Says for how long jobs are now set aside, if they are.
    pub fn note_lost(&mut self, now: Instant) -> Option<Duration> {
        // It was under way before the pause began, and so says nothing new.
        if now < self.paused_at + self.pause {
            return None;
        }
        self.count = self.count.saturating_add(1);
        if self.count < MAX_LOST_JOBS {
            return None;
        }
        let is_deadly = self.has_killed && !self.is_acquitted;
        let longest = if is_deadly { MAX_PAUSE } else { MAX_PAUSE_WITHOUT_EVIDENCE };
        (self.paused_at, self.pause) = (now, (self.pause * 2).clamp(FIRST_PAUSE, longest));
        (self.spared, self.has_killed, self.is_acquitted) = (Vec::new(), false, false);
        Some(self.pause)
    }

    /// Looks at the cluster's `indexers`, and gives the time before which no job may be sent. It should
    /// be called again then.
    pub fn watch(&mut self, indexers: &[Incarnation], now: Instant) -> Instant {
        if now >= self.paused_at + self.pause {
            return now;
        }
        let is_gone = |indexer| !indexers.contains(indexer);
        self.has_killed = self.exposed.iter().any(is_gone);
        self.is_acquitted |= self.spared.iter().any(is_gone);
        self.spared = indexers.iter().filter(|it| !self.exposed.contains(it)).copied().collect();
        let has_had_time_to_die = now >= self.paused_at + MAX_PAUSE_WITHOUT_EVIDENCE;
        if self.is_acquitted || has_had_time_to_die && !self.has_killed {
            self.pause = self.pause.min(MAX_PAUSE_WITHOUT_EVIDENCE);
        }
        (self.paused_at + self.pause).min(now + WATCH_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    /// The seconds between the last two of twenty tries, each of which is lost at once. `indexer` numbers
    /// the only indexer, given the second and the tries so far. From the nineteenth try on, only tries kill.
    fn last_pause(indexer: impl Fn(u64, u64) -> u64) -> u64 {
        let (mut losses, mut tries) = (Losses::default(), Vec::new());
        for second in 0.. {
            let admitted =
                RosterVersion(indexer(*tries.get(18).unwrap_or(&second), tries.len() as u64));
            let indexers = &[Incarnation { admitted, token: 0 }];
            let now = Instant::after_boot(Duration::from_secs(second));
            if losses.watch(indexers, now) <= now {
                losses.note_sent(indexers);
                losses.note_lost(now);
                tries.push(second);
            }
            if tries.len() == 20 {
                break;
            }
        }
        tries[19] - tries[18]
    }

    #[test]
    fn a_pause_grows_long_only_if_indexers_die_with_the_job_and_live_without_it() {
        assert_eq!(last_pause(|_, tries| tries), 3600);
        assert_eq!(last_pause(|_, _| 0), 20, "only its links broke");
        assert_eq!(last_pause(|second, _| second / 3), 20, "they die anyway");
        assert!(last_pause(|second, tries| second / 30 + tries) <= 40, "they die of both");
    }

    #[test]
    #[should_panic(expected = "known bug two_deadly_jobs")]
    fn two_jobs_that_each_kill_indexers_are_tried_ever_more_seldom() {
        let (mut jobs, mut deaths) = ([Losses::default(), Losses::default()], 0);
        for second in 0..3600 {
            let now = Instant::after_boot(Duration::from_secs(second));
            // Each death brings a new indexer. The second namespace's job is first due a little later.
            for losses in &mut jobs[..if second < 10 { 1 } else { 2 }] {
                let indexers = &[Incarnation { admitted: RosterVersion(deaths), token: 0 }];
                if losses.watch(indexers, now) <= now {
                    losses.note_sent(indexers);
                    losses.note_lost(now);
                    deaths += 1;
                }
            }
        }
        // Alone, each kills 14 in its first hour.
        assert!(deaths <= 60, "known bug two_deadly_jobs: {deaths} indexers died");
    }
}
