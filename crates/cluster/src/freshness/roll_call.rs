//! When to call which sponsor. It bears only on speed: the [tally](super::tally) says what a yes is worth.
//!
//! One roll call is open at a time, and stands for all the tickets that were drawn before it. It goes to
//! the quickest sponsors that make a quorum, and to another if one is late or says no.
//!
//! A roll call begins when a ticket is drawn after a quiet moment, or else when some request has nothing
//! left to do but wait for it. Its four messages cost more than a small search. So if it is shared by
//! several requests, the next is *held* back for more to gather. A lone client is never held up.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_host::Instant;

use super::tally::Tally;
use crate::Incarnation;

/// A roll call for which nobody is waiting yet begins no sooner than this after the last.
const SPACING: Duration = Duration::from_millis(1);
/// Each further ticket that a roll call stands for holds the next back by this much, up to `SPACING`.
/// So however few clients take turns, holding leaves them over 3,000 requests a second.
const HOLD_PER_TICKET: Duration = Duration::from_micros(400);
/// A sponsor is late once it has taken this much longer than it usually does, or `MAX_PATIENCE`.
const LATE_BY: Duration = Duration::from_millis(2);
const MAX_PATIENCE: Duration = Duration::from_millis(8);
const PAUSE_AFTER_NO: Duration = Duration::from_millis(50);
/// Calls stop this long after the last ticket was drawn or waited for. The roster is being read by then.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);

/// One call from a node to one of its sponsors.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SponsorCall {
    pub(crate) node: Incarnation,
    pub(crate) sponsor: Incarnation,
    /// The last that was drawn before the call.
    pub(super) ticket: u64,
    sent: Instant,
}

#[derive(Clone, Copy, Default)]
struct Sponsor {
    in_flight: Option<SponsorCall>,
    /// A moving average.
    round_trip: Duration,
    rests_until: Instant,
}

#[derive(Default)]
pub(super) struct RollCalls {
    /// The last ticket that was drawn, that was waited for, and that a roll call stands for.
    drawn: u64,
    awaited: u64,
    called: u64,
    wanted_at: Instant,
    called_at: Instant,
    held_until: Instant,
    sponsors: BTreeMap<Incarnation, Sponsor>,
}

impl RollCalls {
    pub(super) fn draw(&mut self, now: Instant) -> u64 {
        (self.drawn, self.wanted_at) = (self.drawn + 1, now);
        self.drawn
    }

    pub(super) fn on_wait(&mut self, ticket: u64, now: Instant) {
        (self.awaited, self.wanted_at) = (self.awaited.max(ticket), now);
    }

    /// When the next roll call may begin, unless it may already.
    pub(super) fn held_until(&self, now: Instant) -> Option<Instant> {
        (now < self.held_until).then_some(self.held_until)
    }

    /// Whether there are tickets that calls could yet pass.
    pub(super) fn is_busy(&self, tally: &Tally, now: Instant) -> bool {
        self.drawn > tally.passed() && now < self.wanted_at + GIVE_UP_AFTER
    }

    /// A call to send now. Ask again until there is none.
    pub(super) fn next(
        &mut self,
        node: Incarnation,
        tally: &Tally,
        now: Instant,
    ) -> Option<SponsorCall> {
        if !self.is_busy(tally, now) {
            return None;
        }
        if self.called <= tally.passed() {
            let is_awaited = self.awaited > tally.passed();
            if now < if is_awaited { self.held_until } else { self.called_at + SPACING } {
                return None;
            }
            let further = u32::try_from(self.drawn - tally.passed() - 1).unwrap_or(u32::MAX);
            self.held_until = now + SPACING.min(HOLD_PER_TICKET * further);
            (self.called, self.called_at) = (self.drawn, now);
        }
        let state = |sponsor| self.sponsors.get(&sponsor).copied().unwrap_or_default();
        let silent = tally.sponsors().filter(|it| tally.last_yes(*it) < self.called);
        let said_yes = tally.sponsors().len() - silent.clone().count();
        let expected = silent.clone().filter(|it| state(*it).is_expected(self.called, now));
        if said_yes + expected.count() >= tally.quorum() {
            return None;
        }
        let free = silent.filter(|it| state(*it).is_free(now));
        let sponsor = free.min_by_key(|it| state(*it).round_trip)?;
        let call = SponsorCall { node, sponsor, ticket: self.drawn, sent: now };
        self.sponsors.entry(sponsor).or_default().in_flight = Some(call);
        Some(call)
    }

    /// Every call must end here, answered or not.
    pub(super) fn on_end(&mut self, call: SponsorCall, is_yes: bool, tally: &Tally, now: Instant) {
        let sponsor = self.sponsors.entry(call.sponsor).or_default();
        let rests_until = if is_yes { now } else { now + PAUSE_AFTER_NO };
        // A refusal may come quickly, and must not make its sender the first choice.
        let round_trip = (sponsor.round_trip * 7 + (rests_until - call.sent)) / 8;
        *sponsor = Sponsor { in_flight: None, round_trip, rests_until };
        self.sponsors.retain(|name, it| {
            it.in_flight.is_some() || tally.sponsors().any(|counted| counted == *name)
        });
    }
}

impl Sponsor {
    /// Whether its yes for `ticket` should be here any moment.
    fn is_expected(&self, ticket: u64, now: Instant) -> bool {
        let patience = MAX_PATIENCE.min(self.round_trip + LATE_BY);
        self.in_flight.is_some_and(|call| call.ticket >= ticket && now < call.sent + patience)
    }

    fn is_free(&self, now: Instant) -> bool {
        self.in_flight.is_none() && now >= self.rests_until
    }
}
