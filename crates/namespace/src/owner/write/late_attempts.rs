//! Stops an attempt that the receipts let through, but that its client may have given up.
//!
//! Such an attempt would undo what the client has done since. One with no key must show its client's [`Presence`], and
//! a late fetch must undo nothing that has [changed lately](crate::receipts::recent).

use freshet_governor::Pool;
use freshet_host::{Instant, Share};
use freshet_model::{Error, Schema};

use super::group_commit::GroupCommit;
use super::sequencer::Candidate;
use crate::receipts::identity::Identity;
use crate::receipts::presence::{Late, Presence};
use crate::receipts::recent::{Print, Scope, print};

impl GroupCommit {
    /// For a change that is not written to the log, and that is made next unless this refuses it.
    pub fn check_presence(
        &mut self,
        presence: Option<Presence>,
        identity: Identity,
        scope: Scope,
    ) -> Result<(), Error> {
        self.check_undoes_nothing(presence, identity, scope)?;
        self.recent.note_unlogged(
            scope,
            identity.key_of_whole_call(),
            self.tenure.context.host.now(),
        );
        Ok(())
    }

    /// The same, but it notes nothing.
    pub(super) fn check_undoes_nothing(
        &self,
        presence: Option<Presence>,
        identity: Identity,
        scope: Scope,
    ) -> Result<(), Error> {
        let Some(presence) = presence else { return Ok(()) };
        self.check_connection(presence, identity)?;
        if self.needs_redirect(Some(presence), identity) {
            return Err(Error::MayBeAbandoned);
        }
        let (key, now) = (identity.key_of_whole_call(), self.tenure.context.host.now());
        let Some(late) = presence.lateness(now).map(Late::at_worst) else { return Ok(()) };
        let inherited = self.last_inherited.filter(|_| scope == Scope::Settings);
        let may_undo = self.recent.may_be_undone_in(scope, key, late, now)
            || inherited
                .is_some_and(|it| late.was_given_up_before(self.tenure.least_time_since(it)));
        if may_undo { Err(too_late()) } else { Ok(()) }
    }

    /// For a write that is admitted next unless this refuses it.
    pub(super) fn check_write(
        &self,
        presence: Option<Presence>,
        candidate: &Candidate,
    ) -> Result<(), Error> {
        let Some(presence) = presence else { return Ok(()) };
        self.check_connection(presence, candidate.identity)?;
        let now = self.tenure.context.host.now();
        let Some(late) = presence.lateness(now) else { return Ok(()) };
        // To add an attribute undoes nothing but its dropping.
        let old = self.sequencer.schema().as_deref();
        let is_new = |name: &&str| old.is_none_or(|it| it.names_in_use().all(|it| it != *name));
        let names = candidate.schema.names_in_use();
        let added =
            names.filter(|_| !self.sequencer.has_schema(Some(&candidate.schema))).filter(is_new);
        let parts = self.parts_of(candidate).chain(added.map(print));
        if self.recent.may_be_undone_by(parts, late, now) { Err(too_late()) } else { Ok(()) }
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

    /// The rows that it changes, and the existing attributes.
    fn parts_of<'a>(&self, candidate: &'a Candidate) -> impl Iterator<Item = Print> + use<'a> {
        let (sequencer, new) = (&self.sequencer, &candidate.schema);
        let old = sequencer.schema().as_ref().filter(|_| !sequencer.has_schema(Some(new)));
        let attributes = old.map(|old| altered(old, new)).unwrap_or_default();
        candidate.resolved.writes.keys().map(print).chain(attributes)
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

/// The names of the attributes and vectors of `old` that `new` has changed or dropped. Each keeps its place.
fn altered(old: &Schema, new: &Schema) -> Vec<Print> {
    let attributes = old.attributes.iter().zip(&new.attributes).filter(|(old, new)| old != new);
    let vectors = old.vectors.iter().zip(&new.vectors).filter(|(old, new)| old != new);
    let names = attributes.map(|(it, _)| &it.name).chain(vectors.map(|(it, _)| &it.name));
    names.map(|name| print(name.as_str())).collect()
}

/// Another fetch of its token may be on its way, so the outcome is unknown.
fn too_late() -> Error {
    metrics::counter!("freshet_late_fetches_total").increment(1);
    Error::Ambiguous
}
