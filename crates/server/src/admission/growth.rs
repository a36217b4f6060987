//! Tells a steep overload from a burst before either has lasted for long. It is told the time.
//!
//! Each query that waits holds a connection, so its client opens another, which costs the node several
//! times what a refusal does. A second's patience with a steep overload would thus leave it no time to answer.
//! A node that is slow for a moment must refuse nothing, though. So an overload is *steep* only if for some
//! time far more arrives than has lately been served at the best of times.

use std::time::Duration;

use freshet_host::Instant;

const PERIOD: Duration = Duration::from_millis(100);
/// What has gathered during a stall may take two periods to arrive.
const EXCESSIVE_PERIODS: u32 = 3;
/// A period's arrivals are excessive beyond this many times the most that was served, and these few more.
const EXCESS: f64 = 1.25;
const CHANCE_ARRIVALS: f64 = 16.0;
/// That record fades to this share in a second.
const RECORD_KEPT: f64 = 0.8;
/// A queue that would be served within this many periods is given the chance to drain.
const PERIODS_OF_BACKLOG: f64 = 3.0;

#[derive(Default)]
pub(super) struct Growth {
    period_began: Instant,
    queued_then: usize,
    served_since: usize,
    most_served: f64,
    excessive_periods: u32,
    is_steep: bool,
}

impl Growth {
    pub fn note_served(&mut self) {
        self.served_since += 1;
    }

    /// What is arriving has gathered elsewhere, and so says nothing of the demand.
    pub fn note_burst(&mut self) {
        self.excessive_periods = 0;
    }

    /// Whether a queue of this length was running away in the last whole period.
    pub fn is_steep(&mut self, queued: usize, now: Instant) -> bool {
        let elapsed = now - self.period_began;
        if elapsed < PERIOD {
            return self.is_steep;
        }
        let in_a_period = |count: usize| count as f64 * PERIOD.div_duration_f64(elapsed);
        let arrived = in_a_period((self.served_since + queued).saturating_sub(self.queued_then));
        let faded = self.most_served * RECORD_KEPT.powf(elapsed.as_secs_f64());
        self.most_served = faded.max(in_a_period(self.served_since));
        let is_excessive = arrived > EXCESS * self.most_served + CHANCE_ARRIVALS;
        self.excessive_periods = if is_excessive { self.excessive_periods + 1 } else { 0 };
        self.is_steep = self.excessive_periods >= EXCESSIVE_PERIODS
            && queued as f64 > PERIODS_OF_BACKLOG * self.most_served;
        (self.period_began, self.queued_then, self.served_since) = (now, queued, 0);
        self.is_steep
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The millisecond in which the growth is first steep, given what arrives and what is served in each.
    fn first_steep(flow: impl Fn(u64) -> (usize, usize)) -> Option<u64> {
        let (mut growth, mut queued) = (Growth::default(), 0);
        (0..5_000).find(|&millisecond| {
            let (arrived, room) = flow(millisecond);
            let served = room.min(queued + arrived);
            queued = queued + arrived - served;
            (0..served).for_each(|_| growth.note_served());
            growth.is_steep(queued, Instant::after_boot(Duration::from_millis(millisecond)))
        })
    }

    #[test]
    fn the_steeper_an_overload_the_sooner_it_shows_and_a_burst_or_a_slow_spell_is_none() {
        assert_eq!(first_steep(|_| (50, 10)), Some(300));
        assert_eq!(first_steep(|_| (15, 10)), Some(600));
        assert_eq!(first_steep(|ms| (if ms < 150 { 60 } else { 7 }, 10)), None);
        assert_eq!(first_steep(|ms| (7, if (1_000..2_000).contains(&ms) { 1 } else { 10 })), None);
    }
}
