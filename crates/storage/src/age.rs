//! A namespace's age: a clock that its owners pass on to one another, by which receipts expire.
//!
//! Nodes share no time of day, so a successor cannot tell how old an inherited receipt is. Instead
//! each owner adds the time that passes on its own monotonic clock to the age that it inherited, and
//! saves the sum with every head and every receipt. The next owner goes on from the greatest age
//! that it finds. Time with no owner, and time since a failed owner last saved anything, counts only if
//! the next owner has measured it itself. So the age never gains on real time, and a receipt may expire
//! late but never early.

use std::ops::Add;
use std::time::Duration;

use freshet_host::Instant;
use serde::{Deserialize, Serialize};

/// How much time its owners know to have passed in a namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age(pub Duration);

impl Add<Duration> for Age {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

/// Converts between one owner's monotonic clock and the namespace's age.
#[derive(Clone, Copy, Debug)]
pub struct AgeClock {
    inherited: Age,
    started: Instant,
}

impl AgeClock {
    /// Goes on from `inherited`. Earlier owners must be unable to save anything after `now`.
    pub fn resume(inherited: Age, now: Instant) -> Self {
        Self { inherited, started: now }
    }

    /// When it was resumed.
    pub fn started(self) -> Instant {
        self.started
    }

    /// The namespace's age at `time`, by this owner's clock.
    pub fn age_at(self, time: Instant) -> Age {
        self.inherited + (time - self.started)
    }

    /// When the namespace reaches `age`, or when this owner started if it was older already.
    pub fn time_of(self, age: Age) -> Instant {
        self.started + age.0.saturating_sub(self.inherited.0)
    }
}
