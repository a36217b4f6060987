//! Keeps jobs that kill indexers from killing them for ever. It does no I/O and reads no clock.
//!
//! Jobs that keep being lost are *set aside* for a pause, so that other namespaces still get theirs done.
//! But a bad network loses jobs too, and so do indexers that die of something else, and indexing must
//! resume soon after that ends. So a pause grows long only on evidence: an indexer that had lived through
//! the pause died with the job, either at once as the last did, or after about the job's usual time.
//!
//! An owner cannot tell an outage from the work of another namespace's deadly job. It need not: a job is
//! tried only once some indexer has lived as long as its pause, and deaths without the job cut the pause
//! to a little more than the indexers then live. While they die anyway, that keeps it short. If they die only
//! of jobs that are set aside, each lives longer than the last, however many such jobs there are.

use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::Instant;

/// After so many losses in a row, each brings a pause that is twice the last.
const MAX_LOST_JOBS: u32 = 5;
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const MAX_PAUSE_WITHOUT_EVIDENCE: Duration = Duration::from_secs(20);
const MAX_PAUSE: Duration = Duration::from_secs(3600);

/// An indexer that has lived this long may be sent any job whose pause is over, and its death cuts no pause.
const LONG_LIFE: Duration = Duration::from_secs(300);
/// A pause is cut to this many times the life of indexers that died without the job.
const PAUSE_PER_LIFE: f64 = 1.25;
/// With each loss, an unusually long run counts for less.
const RUN_DECAY: f64 = 63.0 / 64.0;
/// The part of a pause that needs evidence is stretched by up to this share, at random.
const MAX_STAGGER: f64 = 0.25;

/// How often the indexers are looked at during a pause.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// One namespace's jobs of one kind that were lost since the last one succeeded.
#[derive(Default)]
pub(super) struct Losses {
    count: u32,
    /// When the latest pause began, its length, and that of the one before.
    paused_at: Instant,
    pause: Duration,
    earlier_pause: Duration,
    /// Without it, a sound job that was lost beside a deadly one would be tried beside it every time.
    random: u64,
    /// The indexers at the last look, each with when it was first seen.
    indexers: Vec<(Incarnation, Instant)>,
    watched_at: Instant,
    /// The age of the oldest indexer when one last died.
    last_life: Duration,
    /// The indexers that there were when a job was last sent, and when those were first sent one.
    exposed: Vec<Incarnation>,
    exposed_at: Instant,
    /// For how long jobs have run before they brought a pause.
    last_run: Duration,
    longest_run: Duration,
    /// Once one of the exposed has gone, how old it was when it was sent the job.
    victim_age: Option<Duration>,
}

impl Losses {
    pub fn new(random: u64) -> Self {
        Self { random, ..Self::default() }
    }

    /// Follows the [look](Self::watch) that allowed it.
    pub fn note_sent(&mut self, indexers: &[Incarnation]) {
        if indexers != self.exposed {
            indexers.clone_into(&mut self.exposed);
            (self.exposed_at, self.victim_age) = (self.watched_at, None);
        }
    }

    /// A job was built, or the indexers have been given more memory.
    pub fn clear(&mut self) {
        (self.count, self.pause, self.longest_run) = Default::default();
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
        // A death that was coming anyway comes the sooner, the later the job is sent. So do those that
        // other jobs bring about, which is why it is compared with the longest run and not with the last.
        let run = now - self.exposed_at;
        let is_prompt = run.max(std::mem::replace(&mut self.last_run, run)) < self.pause / 8;
        let is_timely = run.abs_diff(self.longest_run) < (self.pause / 8).max(run / 10);
        self.longest_run = run.max(self.longest_run.mul_f64(RUN_DECAY));
        let longest = if is_prompt || is_timely {
            MAX_PAUSE
        } else {
            MAX_PAUSE_WITHOUT_EVIDENCE.max(self.pause)
        };
        self.earlier_pause = self.pause;
        self.random = self.random.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (self.paused_at, self.pause) = (now, (self.pause * 2).clamp(FIRST_PAUSE, longest));
        Some(self.pause)
    }

    /// Looks at the cluster's `indexers`, and gives the time before which no job may be sent. It should
    /// be called again then.
    pub fn watch(&mut self, indexers: &[Incarnation], now: Instant) -> Instant {
        self.note_changes(indexers, now);
        let has_had_time_to_die = now >= self.paused_at + MAX_PAUSE_WITHOUT_EVIDENCE;
        if has_had_time_to_die && self.exposed_at <= self.paused_at {
            let longest = match self.victim_age {
                None => Duration::ZERO,
                // Among several indexers, it may have met the one that keeps dying.
                Some(age) if age < self.earlier_pause.min(LONG_LIFE) / 2 => self.earlier_pause,
                Some(_) => MAX_PAUSE,
            };
            self.cut_pause(longest);
        }
        let ends = self.paused_at + self.staggered(self.pause).min(MAX_PAUSE);
        // Indexers that never live long enough may still live long enough for the job.
        let oldest = self.indexers.iter().map(|(_, since)| *since).min();
        let has_lived = oldest.map_or(ends, |it| (it + self.needed_life()).min(ends + MAX_PAUSE));
        ends.max(has_lived).clamp(now, now + WATCH_INTERVAL)
    }

    fn note_changes(&mut self, indexers: &[Incarnation], now: Instant) {
        let gone = Vec::from_iter(self.indexers.iter().filter(|it| !indexers.contains(&it.0)));
        if !gone.is_empty() {
            let victim = gone.iter().find(|it| self.exposed.contains(&it.0)).map(|it| it.1);
            let life =
                self.indexers.iter().map(|(_, since)| now - *since).max().unwrap_or_default();
            // One short life proves little: jobs that are tried together may kill two in quick succession.
            let longer = life.max(std::mem::replace(&mut self.last_life, life));
            if let Some(since) = victim.filter(|_| self.victim_age.is_none()) {
                self.victim_age = Some(self.exposed_at - since);
            } else if longer < LONG_LIFE {
                self.cut_pause(longer.mul_f64(PAUSE_PER_LIFE));
            }
        }
        let since =
            |indexer| self.indexers.iter().find(|it| it.0 == indexer).map_or(now, |it| it.1);
        self.indexers = indexers.iter().map(|it| (*it, since(*it))).collect();
        self.watched_at = now;
    }

    fn cut_pause(&mut self, longest: Duration) {
        self.pause = self.pause.min(longest.max(MAX_PAUSE_WITHOUT_EVIDENCE));
    }

    fn needed_life(&self) -> Duration {
        self.staggered(self.pause.min(LONG_LIFE))
    }

    fn staggered(&self, pause: Duration) -> Duration {
        let share = MAX_STAGGER * self.random as f64 / u64::MAX as f64;
        pause + pause.saturating_sub(MAX_PAUSE_WITHOUT_EVIDENCE).mul_f64(share)
    }
}

#[cfg(test)]
mod tests;
