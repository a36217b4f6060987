//! Points in a process's elapsed time. Subtraction saturates, so it never panics.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of a [`Host`](crate::Host)'s clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(Duration);

impl Instant {
    /// The instant `elapsed` after the machine started.
    pub const fn after_boot(elapsed: Duration) -> Self {
        Self(elapsed)
    }
}

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl Sub for Instant {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
