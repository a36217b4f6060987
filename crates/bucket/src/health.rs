//! How well this process reaches the bucket. No clock, no I/O.
//!
//! It cannot tell a bad path from a bad bucket. Only a comparison with other processes can.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

use crate::Trial;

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

#[derive(Default)]
pub(crate) struct Monitor {
    delays: VecDeque<Duration>,
    /// For each access, the first and the last attempt that failed or hung since one was answered.
    trouble: [Option<(Instant, Instant)>; 2],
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

    pub(crate) fn note_answer(&mut self, access: Access) {
        self.trouble[access as usize] = None;
    }

    pub(crate) fn note_trouble(&mut self, access: Access, now: Instant) {
        self.trouble[access as usize].get_or_insert((now, now)).1 = now;
    }

    /// Whether a call should be made just to see if the trouble is over.
    pub(crate) fn is_in_doubt(&self, now: Instant) -> bool {
        self.trouble.iter().flatten().any(|(first, _)| now - *first >= MIN_DOUBTED)
    }

    pub(crate) fn health(&self) -> Health {
        let mut delays = Vec::from(self.delays.clone());
        delays.sort_unstable();
        let mut spells = self.trouble.iter().flatten();
        Health {
            delay: delays.get(delays.len() / 2).copied().unwrap_or_default(),
            is_failing: spells.any(|(first, last)| *last - *first >= MIN_FAILING),
        }
    }
}
