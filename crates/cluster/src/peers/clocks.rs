//! Notices, by the clocks of its peers, that this process's own clock has stood still.
//!
//! Each reply to a ping says how long its sender has been up. Two replies from one peer were made
//! between our sending the first ping and our getting the second reply. If its clock counts much more
//! between them than ours does for that whole span, we were frozen. A slow network or a slow peer only
//! lengthens our span, so neither passes for a freeze.
//!
//! Only an owner's clock is sure to have run while it acknowledged a later write, and a router cannot
//! know the owner before it has the request. So each node keeps a recent reading of every other.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_host::Instant;

use crate::{Incarnation, Role, View};

/// A reading that is older leaves too much room for the drift of clocks.
pub(crate) const MAX_READING_AGE: Duration = Duration::from_secs(1);
/// Bounds the calls of one round.
const MAX_RENEWED: usize = 64;
/// What a freeze of a second still shows of itself, after drift and round trips are allowed for.
const MIN_LOST_TIME: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
struct Reading {
    uptime: Duration,
    /// By our own clock.
    asked: Instant,
    /// From then until this one, there has always been a recent reading.
    unbroken_since: Instant,
    /// A pause has been taken into account since it was made.
    predates_pause: bool,
}

/// The latest reading of each member's clock.
#[derive(Default)]
pub(crate) struct PeerClocks(BTreeMap<Incarnation, Reading>);

impl PeerClocks {
    /// Takes in the `uptime` that `peer` gave when it was `asked`, and says whether we have lost time.
    pub(crate) fn shows_freeze(
        &mut self,
        peer: Incarnation,
        uptime: Duration,
        asked: Instant,
        now: Instant,
    ) -> bool {
        // No check goes by an old reading, and this one would show a known pause again.
        let is_spent = |it: &Reading| it.predates_pause && now - it.asked >= MAX_READING_AGE;
        let before = self.0.get(&peer).copied().filter(|it| !is_spent(it));
        let Some(theirs) = uptime.checked_sub(before.map_or(uptime, |it| it.uptime)) else {
            return false; // A later reply has overtaken it.
        };
        let ours = now - before.map_or(now, |it| it.asked);
        // The margin covers one clock that is 10% slow and one that is 10% fast.
        let was_frozen = theirs >= ours + ours / 4 + MIN_LOST_TIME;
        if was_frozen {
            // Each of the others would show the same freeze again.
            self.0.clear();
        }
        let unbroken_since = self.watched_since(peer, now);
        self.0.insert(peer, Reading { uptime, asked, unbroken_since, predates_pause: false });
        was_frozen
    }

    /// Call it on learning in another way that this process may have been frozen.
    pub(crate) fn on_pause(&mut self) {
        self.0.values_mut().for_each(|reading| reading.predates_pause = true);
    }

    /// Since when the clock of `peer` would have shown any freeze.
    pub(crate) fn watched_since(&self, peer: Incarnation, now: Instant) -> Instant {
        let recent = self.0.get(&peer).filter(|reading| now - reading.asked < MAX_READING_AGE);
        recent.map_or(now, |reading| reading.unbroken_since)
    }

    /// Whose clock to read before a change goes to `callee`. Its own is best, since it acknowledges
    /// nothing while it is frozen too.
    pub(crate) fn best_for(&self, callee: Incarnation, now: Instant) -> Option<Incarnation> {
        let recent = self.0.iter().filter(|(_, reading)| now - reading.asked < MAX_READING_AGE);
        let best = recent.max_by_key(|(peer, reading)| (**peer == callee, reading.asked));
        best.map(|(peer, _)| *peer)
    }

    /// Forgets those who have left. Gives the nodes whose clocks to read: the next in the roster.
    pub(super) fn on_view(&mut self, view: &View) -> Vec<Incarnation> {
        self.0.retain(|peer, _| view.member(*peer).is_some());
        let nodes = view.roster.members.iter().filter(|it| it.role == Role::Node);
        let nodes = nodes.map(|node| node.incarnation);
        let Some(place) = nodes.clone().position(|it| Some(it) == view.me) else {
            return Vec::new();
        };
        nodes.clone().skip(place + 1).chain(nodes.take(place)).take(MAX_RENEWED).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RosterVersion;

    #[test]
    fn only_lost_time_passes_for_a_freeze() {
        let peer = Incarnation { admitted: RosterVersion(1), token: 1 };
        let ms = Duration::from_millis;
        let mut clocks = PeerClocks::default();
        let mut read = |uptime, asked, now| {
            let [asked, now] = [asked, now].map(|it| Instant::after_boot(ms(it)));
            clocks.shows_freeze(peer, ms(uptime), asked, now)
        };
        assert!(!read(50_000, 0, 5_000), "the reply was slow");
        assert!(!read(60_000, 5_000, 10_000), "the ping was slow");
        assert!(!read(55_000, 4_000, 10_000), "it was overtaken");
        assert!(!read(182_000, 110_000, 110_001), "the peer's clock is fast");
        assert!(read(183_150, 110_150, 110_151));
        assert!(!read(183_300, 110_300, 110_301));
    }

    #[test]
    fn only_an_old_reading_from_before_a_known_pause_is_not_believed() {
        let peer = Incarnation { admitted: RosterVersion(1), token: 1 };
        for (is_known, later, is_shown) in [(true, 20, false), (true, 0, true), (false, 20, true)] {
            let (mut clocks, start) = (PeerClocks::default(), Instant::default());
            clocks.shows_freeze(peer, Duration::ZERO, start, start);
            if is_known {
                clocks.on_pause();
            }
            let now = start + Duration::from_secs(later);
            assert_eq!(clocks.shows_freeze(peer, Duration::from_secs(60), now, now), is_shown);
        }
    }
}
