//! The one verdict on whether this process's path to the bucket is sound, and the clock that runs only while it is.
//! No I/O.
//!
//! A bucket that fails in part leaves some processes lucky and others unlucky for a second or two. So one answer shows
//! nothing, and a process may hold trouble against a peer, or against its own work, only if nearly all of its last
//! few seconds were free of it. The evidence is a sample of the single reads, such as the roster's. Those are never
//! retried, and busy and idle processes make them alike. See `journal/partial-outages.md`.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

/// A little less than the roster's period, so the sample spans three seconds however many reads are made.
const SPACING: Duration = Duration::from_millis(190);
const SAMPLED_READS: usize = 16;
/// A read is late if it takes twice as long as the quick ones, and this much more.
const LATE_MARGIN: Duration = Duration::from_millis(150);

/// How far this process's path to the bucket can be relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Soundness {
    /// Several recent reads have failed or were late, or some kind of request keeps failing.
    Unsound,
    /// One has, as happens with any store.
    Sound,
    /// None has.
    #[default]
    Flawless,
}

#[derive(Clone, Copy)]
enum Outcome {
    Awaited,
    Failed,
    Took(Duration),
}

/// When each of the last sampled reads was sent, and how it ended. Oldest first.
#[derive(Default)]
pub(crate) struct Sample(VecDeque<(Instant, Outcome)>);

impl Sample {
    /// Says whether the read that leaves `now` is sampled.
    pub fn note_sent(&mut self, now: Instant) -> bool {
        let is_due = self.0.back().is_none_or(|(sent, _)| now >= *sent + SPACING);
        if is_due {
            if self.0.len() == SAMPLED_READS {
                self.0.pop_front();
            }
            self.0.push_back((now, Outcome::Awaited));
        }
        is_due
    }

    pub fn note_end(&mut self, sent: Instant, is_answered: bool, now: Instant) {
        if let Some((_, outcome)) = self.0.iter_mut().find(|(it, _)| *it == sent) {
            *outcome = if is_answered { Outcome::Took(now - sent) } else { Outcome::Failed };
        }
    }

    /// A store that is evenly slow is sound.
    pub fn soundness(&self, now: Instant) -> Soundness {
        // This runs twenty times a second, even in an idle process, so it allocates nothing.
        let (mut delays, mut count) = ([Duration::ZERO; SAMPLED_READS], 0);
        for (_, outcome) in &self.0 {
            if let Outcome::Took(delay) = outcome {
                (delays[count], count) = (*delay, count + 1);
            }
        }
        let delays = &mut delays[..count];
        delays.sort_unstable();
        let limit = delays.get(delays.len() / 4).copied().unwrap_or_default() * 2 + LATE_MARGIN;
        let is_missed = |(sent, outcome): &&(Instant, Outcome)| match *outcome {
            Outcome::Awaited => now - *sent > limit,
            Outcome::Failed => true,
            Outcome::Took(delay) => delay > limit,
        };
        match self.0.iter().filter(is_missed).count() {
            0 => Soundness::Flawless,
            1 => Soundness::Sound,
            _ => Soundness::Unsound,
        }
    }
}

/// Counts the time between two readings only if the path was sound at both.
#[derive(Default)]
pub(crate) struct SoundClock {
    elapsed: Duration,
    sound_at: Option<Instant>,
}

impl SoundClock {
    pub fn read(&mut self, soundness: Soundness, now: Instant) -> Duration {
        let sound_at = (soundness > Soundness::Unsound).then_some(now);
        if let (Some(then), Some(_)) = (std::mem::replace(&mut self.sound_at, sound_at), sound_at) {
            self.elapsed += now.max(then) - then;
        }
        self.elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::Soundness::{Flawless, Sound, Unsound};
    use super::*;

    fn at(milliseconds: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(milliseconds))
    }

    /// Just as the last of some reads is sent, 200 ms apart. Each takes so many milliseconds, or with 0 fails.
    fn verdict(delays: &[&[u64]]) -> Soundness {
        let (mut sample, delays) = (Sample::default(), delays.concat());
        let now = 200 * (delays.len() as u64 - 1);
        for (sent, delay) in (0..).step_by(200).zip(delays) {
            assert!(sample.note_sent(at(sent)) && !sample.note_sent(at(sent + 10)));
            if sent + delay <= now {
                sample.note_end(at(sent), delay > 0, at(sent + delay));
            }
        }
        sample.soundness(at(now))
    }

    #[test]
    fn two_reads_that_fail_lag_or_hang_make_a_path_unsound_for_three_seconds() {
        for bad in [0, 1_000, 60_000] {
            assert_eq!(verdict(&[&[150; 20], &[bad], &[150; 4]]), Sound);
            assert_eq!(verdict(&[&[150; 20], &[bad; 2], &[150; 4]]), Unsound);
            assert_eq!(verdict(&[&[bad; 20], &[150; 14]]), Unsound);
            assert_eq!(verdict(&[&[bad; 20], &[150; 16]]), Flawless);
        }
    }

    #[test]
    fn a_store_that_is_evenly_slow_is_sound() {
        assert_eq!(verdict(&[&[150; 20], &[1_500; 20]]), Flawless);
    }

    #[test]
    fn the_clock_stands_still_while_the_path_is_unsound() {
        let mut clock = SoundClock::default();
        let readings = [(Flawless, 0), (Sound, 5), (Unsound, 20), (Sound, 90), (Sound, 92)];
        let read = readings.map(|(soundness, now)| clock.read(soundness, at(now)).as_millis());
        assert_eq!(read, [0, 5, 5, 5, 7]);
    }
}
