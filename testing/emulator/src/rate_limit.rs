//! A limit on the requests that the store serves in a second, from all clients together.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An idle store saves up its turns for this long.
const BURST: Duration = Duration::from_millis(250);
/// A request that would queue for longer is refused.
const MAX_QUEUEING: Duration = Duration::from_secs(10);

/// How many requests the store serves, and what it does with the rest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateLimit {
    /// Of every kind together.
    pub per_second: std::num::NonZeroU32,
    /// Whether the rest wait in one line. If not, they get a 503 `SlowDown` at once.
    #[serde(default)]
    pub queues: bool,
}

/// The turns that a store has given out under a limit. No clock, so the simulation uses it too.
#[derive(Default)]
pub struct Turns {
    booked_until: Duration,
}

impl Turns {
    /// How long a request that comes `now` waits. `None` if it is refused.
    pub fn book(&mut self, limit: RateLimit, now: Duration) -> Option<Duration> {
        let begins = self.booked_until.max(now);
        let wait = (begins - now).saturating_sub(BURST);
        if wait > if limit.queues { MAX_QUEUEING } else { Duration::ZERO } {
            return None;
        }
        self.booked_until = begins + Duration::from_secs(1) / limit.per_second.get();
        Some(wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_served_for_a_quarter_of_a_second_and_then_refused_or_queued() {
        let waits = |queues| {
            let limit = RateLimit { per_second: 100.try_into().unwrap(), queues };
            let mut turns = Turns::default();
            Vec::from_iter((0..2_000).filter_map(|_| turns.book(limit, Duration::ZERO)))
        };
        assert_eq!(waits(false), [Duration::ZERO; 26]);
        assert_eq!((waits(true).len(), waits(true).last()), (1_026, Some(&MAX_QUEUEING)));
    }
}
