//! How well this process reaches the bucket. No clock, no I/O.
//!
//! It cannot tell a bad path from a bad bucket. Only a comparison with other processes can.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

use crate::Trial;
use crate::soundness::{Sample, SoundClock, Soundness};

/// The roster's reads alone supply this many in three seconds.
const RECENT_CALLS: usize = 16;
/// Longer than a few unlucky attempts in a row take.
const MIN_FAILING: Duration = Duration::from_secs(3);
/// Trouble that no answer has ended after this long is looked into.
const MIN_DOUBTED: Duration = Duration::from_secs(1);

/// The state of a process's path to the bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// The median time of the last few small calls.
    pub delay: Duration,
    /// Whether all reads other than the roster's, or all writes, have failed or hung for some seconds.
    pub is_failing: bool,
}

/// A store may allow one and refuse the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
}

/// The attempts that have failed or hung since one was answered.
#[derive(Clone, Copy)]
struct Spell {
    first: Instant,
    last: Instant,
    /// Some were for a namespace's data. A store may refuse all of that, and still serve heads, floors and notes.
    is_of_data: bool,
}

impl Spell {
    fn is_lasting(&self) -> bool {
        self.last - self.first >= MIN_FAILING
    }
}

fn is_data(key: &str) -> bool {
    key.starts_with("namespaces/")
}

#[derive(Default)]
pub(crate) struct Monitor {
    delays: VecDeque<Duration>,
    /// For each access.
    trouble: [Option<Spell>; 2],
    pub sample: Sample,
    clock: SoundClock,
    /// The last trial of a write, if it failed. A store that is full still answers the path's checks.
    pub failed_trial: Option<Trial>,
    pub is_checking: bool,
    /// For the last call that failed.
    pub trial: Option<Trial>,
}

impl Monitor {
    pub(crate) fn note_delay(&mut self, delay: Duration) {
        if self.delays.len() == RECENT_CALLS {
            self.delays.pop_front();
        }
        self.delays.push_back(delay);
    }

    pub(crate) fn note_answer(&mut self, access: Access, key: &str) {
        self.trouble[access as usize].take_if(|spell| is_data(key) || !spell.is_of_data);
    }

    pub(crate) fn note_trouble(&mut self, access: Access, key: &str, now: Instant) {
        let new = Spell { first: now, last: now, is_of_data: false };
        let spell = self.trouble[access as usize].get_or_insert(new);
        spell.last = now;
        spell.is_of_data |= is_data(key);
    }

    /// That of which all attempts have failed or hung for some seconds, if any.
    pub(crate) fn failing_access(&self) -> Option<Access> {
        let is_failing = |it: &Access| self.trouble[*it as usize].is_some_and(|it| it.is_lasting());
        [Access::Write, Access::Read].into_iter().find(is_failing)
    }

    /// The verdict, and the reading of the clock that goes by it.
    pub(crate) fn judge(&mut self, now: Instant) -> (Soundness, Duration) {
        let is_failing = self.failing_access().is_some() || self.failed_trial.is_some();
        let soundness = if is_failing { Soundness::Unsound } else { self.sample.soundness(now) };
        (soundness, self.clock.read(soundness, now))
    }

    /// Whether a call should be made just to see if the trouble is over.
    pub(crate) fn is_in_doubt(&self, now: Instant) -> bool {
        self.trouble.iter().flatten().any(|spell| now - spell.first >= MIN_DOUBTED)
    }

    pub(crate) fn health(&self) -> Health {
        let mut delays = Vec::from(self.delays.clone());
        delays.sort_unstable();
        Health {
            delay: delays.get(delays.len() / 2).copied().unwrap_or_default(),
            is_failing: self.failing_access().is_some(),
        }
    }
}
