//! Judges the direct link to one peer, and chooses the way for a call.
//!
//! When only the link between two members is cut or slow, neither is evicted, since witnesses reach both.
//! Each would then fail or delay all its calls to the other. So those take a *detour* through a third.
//!
//! A slow reply may only mean slow work, and a cut link gives no reply at all. So a link is judged by
//! pings, for as long as it is in use or bad.

use std::time::Duration;

use freshet_host::Instant;

use crate::Incarnation;

/// A round trip that takes longer has met a lost packet, a full queue or a cut.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_millis(150);
/// One ping counts in each such interval, however many are sent.
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(400);
/// It is bad once this many of the last eight were slow, and until none of them was.
const MAX_SLOW_PINGS: u32 = 3;

/// How a call is to reach a member. An incarnation stands for the direct way to it.
#[derive(Clone, Copy, Debug)]
pub struct Way {
    /// The callee.
    pub to: Incarnation,
    /// The member that is to pass the call on, if any.
    pub via: Option<Incarnation>,
    /// For a client's change: since when this process has held it. Each process on the way then drops it
    /// if it may have held it through a [pause](crate::LastPause).
    pub change_held_since: Option<Instant>,
}

impl From<Incarnation> for Way {
    fn from(to: Incarnation) -> Self {
        Self { to, via: None, change_held_since: None }
    }
}

/// Who can reach the far end of a bad link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bridge {
    /// Nobody has been asked yet.
    Unknown,
    Member(Incarnation),
    Nobody,
}

#[derive(Default)]
pub(crate) struct Link {
    /// `None` while the link is good.
    pub(super) detour: Option<Bridge>,
    /// A call has wanted it since the last sample.
    pub(super) is_used: bool,
    /// One bit for each of the last eight samples.
    slow_pings: u8,
    next_sample: Instant,
}

impl Link {
    pub(super) fn needs_pings(&self) -> bool {
        self.is_used || self.slow_pings != 0 || self.detour.is_some()
    }

    /// Whether the ping that is sent `now` counts.
    pub(super) fn take_sample(&mut self, now: Instant) -> bool {
        let is_due = self.needs_pings() && now >= self.next_sample;
        if is_due {
            (self.is_used, self.next_sample) = (false, now + SAMPLE_INTERVAL);
        }
        is_due
    }

    /// Returns whether to look for a bridge.
    pub(super) fn on_sample(&mut self, is_slow: bool) -> bool {
        self.slow_pings = self.slow_pings << 1 | u8::from(is_slow);
        if self.slow_pings == 0 {
            self.detour = None;
        } else if self.slow_pings.count_ones() >= MAX_SLOW_PINGS && self.detour.is_none() {
            metrics::counter!("freshet_slow_links_total").increment(1);
            self.on_failure();
        }
        is_slow && self.detour.is_some()
    }

    pub(super) fn on_failure(&mut self) {
        self.detour.get_or_insert(Bridge::Unknown);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_bad_from_its_third_slow_ping_until_eight_in_a_row_are_quick() {
        let mut link = Link::default();
        let mut is_bad_after = |pings: &[bool]| {
            pings.iter().for_each(|is_slow| _ = link.on_sample(*is_slow));
            link.detour.is_some()
        };
        assert!(!is_bad_after(&[true, false, true]));
        assert!(is_bad_after(&[true]));
        assert!(is_bad_after(&[false; 7]));
        assert!(!is_bad_after(&[false]));
    }
}
