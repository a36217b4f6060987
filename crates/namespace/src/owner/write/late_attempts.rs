//! Stops an attempt that the receipts let through, but that its client may have given up.
//!
//! Such an attempt would undo what the client has done since. One with no key must show its client's [`Presence`], and
//! a late fetch must touch nothing that has [changed lately](crate::receipts::recent).

use freshet_governor::Pool;
use freshet_host::{Instant, Share};
use freshet_model::{Error, Id};

use super::group_commit::GroupCommit;
use super::sequencer::Candidate;
use crate::receipts::identity::Identity;
use crate::receipts::presence::Presence;

impl GroupCommit {
    /// For a change that is not written to the log, and that is made next unless this refuses it.
    pub fn check_presence(
        &mut self,
        presence: Option<Presence>,
        identity: Identity,
    ) -> Result<(), Error> {
        self.check_undoes_nothing(presence, identity)?;
        self.recent.note_unlogged(identity.key_of_whole_call(), self.tenure.context.host.now());
        Ok(())
    }

    /// For a change that could undo any other.
    pub(super) fn check_undoes_nothing(
        &self,
        presence: Option<Presence>,
        identity: Identity,
    ) -> Result<(), Error> {
        let Some(presence) = presence else { return Ok(()) };
        self.check_connection(presence, identity)?;
        if self.needs_redirect(Some(presence), identity) {
            return Err(Error::MayBeAbandoned);
        }
        let (key, now) = (identity.key_of_whole_call(), self.tenure.context.host.now());
        match presence.late_age(now) {
            Some(age) if self.recent.has_any_within(key, age, now) => Err(too_late()),
            _ => Ok(()),
        }
    }

    /// For a write that is admitted next unless this refuses it.
    pub(super) fn check_write(
        &self,
        presence: Option<Presence>,
        candidate: &Candidate,
    ) -> Result<(), Error> {
        let Some(presence) = presence else { return Ok(()) };
        self.check_connection(presence, candidate.identity)?;
        let (parts, now) = (self.parts_of(candidate), self.tenure.context.host.now());
        match presence.late_age(now) {
            Some(age) if self.recent.may_be_undone_by(parts, age, now) => Err(too_late()),
            _ => Ok(()),
        }
    }

    /// Notes a write that is about to be admitted. If the backlog then refuses it, [`Self::forget_write`] must follow.
    pub(super) fn note_write(&mut self, candidate: &Candidate) {
        let (context, parts) = (&self.tenure.context, self.parts_of(candidate));
        let has_room =
            |bytes| context.memory.has_ample_room(Pool::Receipts, Share::current().tenant, bytes);
        self.recent.note_write(parts, context.host.now(), has_room);
    }

    /// Takes that back, or a write that was refused for want of room would stop its own next fetch.
    pub(super) fn forget_write(&mut self) {
        self.recent.forget_last_write();
    }

    /// The ids of the rows that it changes, and `None` if it changes the schema.
    fn parts_of<'a>(
        &self,
        candidate: &'a Candidate,
    ) -> impl Iterator<Item = Option<&'a Id>> + use<'a> {
        let schema = (!self.sequencer.has_schema(Some(&candidate.schema))).then_some(None);
        candidate.resolved.writes.keys().map(Some).chain(schema)
    }

    /// Whether it may change nothing until its client has been heard from through its proxy.
    pub(super) fn needs_redirect(&self, presence: Option<Presence>, identity: Identity) -> bool {
        presence.is_some_and(|it| it.needs_redirect(|| self.last_answered(identity)))
    }

    /// Refuses an attempt that may have been given up for another, if no key can tell: that one had none, or its
    /// receipt is missing.
    fn check_connection(&self, presence: Presence, identity: Identity) -> Result<(), Error> {
        let (receipts, tenure) = (&self.sequencer.ledger.table, &self.tenure);
        if let Some(end) = receipts.end_of_gap().filter(|_| receipts.has_gap(tenure.age())) {
            presence
                .check_call_is_newer(tenure.least_time_since(end), tenure.context.host.now())?;
            presence.check_after(tenure.clock.time_of(end))?;
        }
        self.last_answered(identity).map_or(Ok(()), |answered| presence.check_after(answered))
    }

    /// When the same bytes were last answered, if it has no key.
    fn last_answered(&self, identity: Identity) -> Option<Instant> {
        let (Identity::Plain { request } | Identity::Numbered { request, .. }) = identity else {
            return None;
        };
        let answers = self.sequencer.ledger.table.dated(request, self.tenure.age());
        answers.map(|(_, (issued, _))| issued).max().map(|it| self.tenure.clock.time_of(it))
    }
}

/// Another fetch of its token may be on its way, so the outcome is unknown.
fn too_late() -> Error {
    metrics::counter!("freshet_late_fetches_total").increment(1);
    Error::Ambiguous
}
