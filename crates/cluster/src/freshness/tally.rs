//! The sponsors that a node may count, and the tickets for which a quorum of them has said yes.
//!
//! Those that count are always among those that the bucket's roster names, whichever swaps have landed.
//! So a sponsor stops counting, and a higher quorum starts, *before* the swap that says so is sent. A new
//! sponsor or a lower quorum counts only once a roster shows it, and the roster's floor has reached that
//! version: an older roster that was put back would let a successor overlook it.

use crate::{Incarnation, Roster, RosterVersion, Sponsorship};

/// For one incarnation.
#[derive(Default)]
pub(super) struct Tally {
    /// That of the newest record seen.
    revision: u64,
    /// Whether a successor of that record may have been sent.
    has_proposed: bool,
    quorum: usize,
    /// Each with the last ticket that had been drawn when a call was sent to which it said yes.
    counted: Vec<(Incarnation, u64)>,
    passed: u64,
    /// What will count once the floor has reached this version.
    pending: Option<(RosterVersion, Sponsorship)>,
}

impl Tally {
    pub(super) fn on_record(&mut self, roster: &Roster, record: &Sponsorship) {
        if record.revision > self.revision {
            (self.revision, self.has_proposed) = (record.revision, false);
            self.pending = Some((roster.version, record.clone()));
        }
        self.narrow_to(record);
        self.counted.retain(|(sponsor, _)| roster.member(*sponsor).is_some());
    }

    /// Call it before `record` is sent anywhere.
    pub(super) fn on_proposal(&mut self, record: &Sponsorship) {
        self.has_proposed = true;
        self.narrow_to(record);
    }

    /// A proposal may land at any later time, so what it took away returns only with a new revision.
    pub(super) fn needs_new_revision(&self) -> bool {
        self.has_proposed
    }

    pub(super) fn awaited_floor(&self) -> Option<RosterVersion> {
        self.pending.as_ref().map(|(version, _)| *version)
    }

    pub(super) fn on_floor(&mut self, floor: RosterVersion) {
        if let Some((_, record)) = self.pending.take_if(|(version, _)| *version <= floor) {
            self.count(&record);
        }
    }

    fn count(&mut self, record: &Sponsorship) {
        let seat = |&sponsor: &_| (sponsor, self.last_yes(sponsor));
        self.counted = record.sponsors.iter().map(seat).collect();
        self.quorum = record.quorum;
        self.recount();
    }

    fn narrow_to(&mut self, record: &Sponsorship) {
        self.counted.retain(|(sponsor, _)| record.sponsors.contains(sponsor));
        self.quorum = self.quorum.max(record.quorum);
        if let Some((_, pending)) = &mut self.pending {
            pending.sponsors.retain(|sponsor| record.sponsors.contains(sponsor));
            pending.quorum = pending.quorum.max(record.quorum);
        }
    }

    /// `sponsor` said yes to a call that was sent after `ticket` was drawn.
    pub(super) fn on_yes(&mut self, sponsor: Incarnation, ticket: u64) {
        if let Some((_, last)) = self.counted.iter_mut().find(|(it, _)| *it == sponsor) {
            *last = ticket.max(*last);
        }
        self.recount();
    }

    fn recount(&mut self) {
        let quorum = self.quorum();
        let tickets = self.counted.iter().map(|(_, ticket)| *ticket);
        let has_quorum = |least: &u64| tickets.clone().filter(|it| it >= least).count() >= quorum;
        self.passed = tickets.clone().filter(has_quorum).fold(self.passed, u64::max);
    }

    pub(super) fn sponsors(&self) -> impl ExactSizeIterator<Item = Incarnation> + Clone {
        self.counted.iter().map(|(sponsor, _)| *sponsor)
    }

    pub(super) fn quorum(&self) -> usize {
        self.quorum.max(1)
    }

    /// The last ticket that has a quorum.
    pub(super) fn passed(&self) -> u64 {
        self.passed
    }

    pub(super) fn last_yes(&self, sponsor: Incarnation) -> u64 {
        self.counted.iter().find(|(it, _)| *it == sponsor).map_or(0, |(_, ticket)| *ticket)
    }
}
