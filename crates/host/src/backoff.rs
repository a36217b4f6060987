//! Exponential back-off: the pauses between attempts at something that keeps failing.

use std::time::Duration;

/// A series of pauses, each twice the last, up to a maximum. Keep the start of the series in a
/// constant, and assign it again after a success. Callers that could fall into step add jitter.
#[derive(Clone, Debug)]
pub struct Backoff {
    next: Duration,
    max: Duration,
}

impl Backoff {
    /// The series that starts with `first`.
    pub const fn new(first: Duration, max: Duration) -> Self {
        assert!(!first.is_zero() && first.as_nanos() <= max.as_nanos());
        Self { next: first, max }
    }

    /// The pause to make now.
    pub fn next_pause(&mut self) -> Duration {
        let pause = self.next;
        self.next = pause.saturating_mul(2).min(self.max);
        pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_up_to_the_maximum() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        assert_eq!([(); 5].map(|()| backoff.next_pause().as_secs()), [1, 2, 4, 5, 5]);
    }
}
