//! The loads that one owner keeps, and for how long. Dropping one abandons all that it has stored.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::request::{LoadId, LoadRefusal, LoadStatus, LoadTerms};
use freshet_storage::head::loads::Basis;

use super::build::Builder;
use super::draft::Draft;
use crate::owner::collect::Output;
use crate::owner::copy::choice::MAX_RESEND_WAIT;
use crate::owner::write::{Offer, Provenance};

/// Only one can commit. Beyond this many, the one that was used least lately makes way.
const MAX_LOADS: usize = 4;

/// How long a load waits for its client to come back: a quarter of the time for collecting, within these bounds.
const MIN_PATIENCE: Duration = MAX_RESEND_WAIT;
const MAX_PATIENCE: Duration = Duration::from_secs(600);

pub(super) struct Load {
    /// Their `since` is that of the `basis`.
    pub terms: LoadTerms,
    pub basis: Basis,
    pub draft: Draft<Output>,
    pub builder: Builder,
    /// What the builder has made, from the first attempt to commit on.
    pub offer: Option<Offer>,
}

impl Load {
    pub fn status(&self, id: LoadId) -> LoadStatus {
        let ((end, digest), (indexed_rows, is_built)) =
            (self.draft.frontier(), self.builder.progress());
        let (since, rows) = (self.basis.since, self.draft.total().rows);
        let is_ready = is_built || self.offer.is_some();
        LoadStatus { id, since, end, digest, rows, indexed_rows, is_ready }
    }

    /// What its commit would swap in. `None` until it is ready.
    pub fn offer(&mut self, id: LoadId) -> Option<Offer> {
        let provenance = Provenance::Load(id);
        let new = |built| Offer::new(built, provenance);
        self.offer = self.offer.take().or_else(|| self.builder.results().take().map(new));
        // It may have been taken up under another id since.
        self.offer.as_mut()?.provenance = provenance;
        self.offer.clone()
    }
}

struct Entry {
    /// One that has ended stays a while, so that its client is told why.
    load: Result<Load, LoadRefusal>,
    /// The idempotency key that it was begun under.
    key: Option<u128>,
    used_at: Instant,
}

impl Entry {
    /// Ends the load if it can no longer commit, now that the name is in the `present` state.
    fn review(&mut self, present: Basis) {
        let Ok(load) = &self.load else { return };
        let is_committed = load.offer.as_ref().is_some_and(|offer| offer.with(|_| ()).is_none());
        let failed = load.builder.has_failed().then_some(LoadRefusal::Failed);
        let committed = is_committed.then_some(LoadRefusal::Unknown);
        if let Some(refusal) = committed.or(load.basis.check(present).err()).or(failed) {
            self.load = Err(refusal);
        }
    }

    fn end(&mut self) -> Result<Load, LoadRefusal> {
        std::mem::replace(&mut self.load, Err(LoadRefusal::Unknown))
    }
}

#[derive(Default)]
pub(super) struct Table(BTreeMap<LoadId, Entry>);

impl Table {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The load that a request with this idempotency key has begun.
    pub fn begun_under(&self, key: u128) -> Option<LoadId> {
        self.0.iter().find(|(_, entry)| entry.key == Some(key)).map(|(id, _)| *id)
    }

    /// Keeps under `id` either the `fresh` load, or an earlier one that it can take up. That one loses its old id, so
    /// no part that its last client left on the way can join it.
    pub fn begin(&mut self, (id, key): (LoadId, Option<u128>), fresh: Load, now: Instant) -> &Load {
        let is_alike = |load: &Load| {
            load.terms.label.is_some() && (&load.terms, load.basis) == (&fresh.terms, fresh.basis)
        };
        let earlier = self.0.values_mut().find(|it| it.load.as_ref().is_ok_and(is_alike));
        let earlier = earlier.and_then(|it| it.end().ok());
        let resume = |mut it: Load| (!it.builder.has_failed() && it.draft.rewind()).then_some(it);
        let load = earlier.and_then(resume).unwrap_or(fresh);
        if self.0.len() >= MAX_LOADS {
            let spare = self.0.iter().min_by_key(|(_, it)| (it.load.is_ok(), it.used_at));
            let spare = *spare.expect("it is not empty").0;
            self.0.remove(&spare);
        }
        self.0.insert(id, Entry { load: Ok(load), key, used_at: now });
        self.0[&id].load.as_ref().expect("it has just been put there")
    }

    /// The load, if it can still commit in the name's `present` state.
    pub fn get(
        &mut self,
        id: LoadId,
        present: Basis,
        now: Instant,
    ) -> Result<&mut Load, LoadRefusal> {
        let entry = self.0.get_mut(&id).ok_or(LoadRefusal::Unknown)?;
        entry.review(present);
        entry.used_at = now;
        entry.load.as_mut().map_err(|refusal| *refusal)
    }

    /// Ends a load. A late copy of its beginning is then refused, and begins no other.
    pub fn end(&mut self, id: LoadId) {
        self.0.entry(id).and_modify(|entry| _ = entry.end());
    }

    /// Says whether any load is left that has stored something.
    pub fn expire(
        &mut self,
        present: Option<Basis>,
        now: Instant,
        collect_within: Duration,
    ) -> bool {
        let patience = (collect_within / 4).clamp(MIN_PATIENCE, MAX_PATIENCE);
        self.0.retain(|_, entry| now < entry.used_at + patience);
        for entry in self.0.values_mut() {
            match present {
                Some(present) => entry.review(present),
                None => _ = entry.end(),
            }
        }
        self.0.values().any(|it| it.load.as_ref().is_ok_and(|load| load.draft.frontier().0 > 0))
    }
}
