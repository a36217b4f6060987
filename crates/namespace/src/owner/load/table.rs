//! The loads that one owner keeps, and for how long. Dropping one abandons all that it has stored.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::request::{LoadId, LoadRefusal, LoadStatus, LoadTerms};

use super::build::Builder;
use super::draft::Draft;
use crate::owner::collect::Output;
use crate::owner::copy::choice::MAX_RESEND_WAIT;

/// Only one can commit. Beyond this many, the one that was used least lately makes way.
const MAX_LOADS: usize = 4;

/// How long a load waits for its client to come back: a quarter of the time for collecting, within these bounds.
const MIN_PATIENCE: Duration = MAX_RESEND_WAIT;
const MAX_PATIENCE: Duration = Duration::from_secs(600);

pub(super) struct Load {
    /// Their `since` is set.
    pub terms: LoadTerms,
    pub draft: Draft<Output>,
    pub builder: Builder,
}

impl Load {
    pub fn status(&self, id: LoadId) -> LoadStatus {
        let ((end, digest), (indexed_rows, is_ready)) =
            (self.draft.frontier(), self.builder.progress());
        let (since, rows) = (self.terms.since.unwrap_or_default(), self.draft.total().rows);
        LoadStatus { id, since, end, digest, rows, indexed_rows, is_ready }
    }
}

struct Entry {
    /// One that has ended stays a while, so that its client is told why.
    load: Result<Load, LoadRefusal>,
    used_at: Instant,
}

impl Entry {
    /// Ends the load if it can no longer commit, now that the namespace's last change has the stamp `since`.
    fn review(&mut self, since: Option<i64>) {
        match &self.load {
            Ok(load) if load.terms.since != since => self.load = Err(LoadRefusal::Overtaken),
            Ok(load) if load.builder.has_failed() => self.load = Err(LoadRefusal::Failed),
            _ => {}
        }
    }
}

#[derive(Default)]
pub(super) struct Table(BTreeMap<LoadId, Entry>);

impl Table {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps under `id` either the `fresh` load, or an earlier one that it can take up. That one loses its old id, so
    /// no part that its last client left on the way can join it.
    pub fn begin(&mut self, id: LoadId, fresh: Load, now: Instant) -> &Load {
        let is_alike = |load: &Load| load.terms.label.is_some() && load.terms == fresh.terms;
        let earlier = self.0.extract_if(.., |_, it| it.load.as_ref().is_ok_and(is_alike)).next();
        let earlier = earlier.and_then(|(_, entry)| entry.load.ok());
        let resume = |mut it: Load| (!it.builder.has_failed() && it.draft.rewind()).then_some(it);
        let load = earlier.and_then(resume).unwrap_or(fresh);
        if self.0.len() >= MAX_LOADS {
            let spare = self.0.iter().min_by_key(|(_, it)| (it.load.is_ok(), it.used_at));
            let spare = *spare.expect("it is not empty").0;
            self.0.remove(&spare);
        }
        self.0.insert(id, Entry { load: Ok(load), used_at: now });
        self.0[&id].load.as_ref().expect("it has just been put there")
    }

    /// The load, if it can still commit. `since` is the stamp of the namespace's last change.
    pub fn get(&mut self, id: LoadId, since: i64, now: Instant) -> Result<&mut Load, LoadRefusal> {
        let entry = self.0.get_mut(&id).ok_or(LoadRefusal::Unknown)?;
        entry.review(Some(since));
        entry.used_at = now;
        entry.load.as_mut().map_err(|refusal| *refusal)
    }

    pub fn remove(&mut self, id: LoadId) {
        self.0.remove(&id);
    }

    pub fn cancel(&mut self) {
        self.0.values_mut().for_each(|entry| entry.load = Err(LoadRefusal::Cancelled));
    }

    /// Says whether any load is left that has stored something.
    pub fn expire(&mut self, since: Option<i64>, now: Instant, collect_within: Duration) -> bool {
        let patience = (collect_within / 4).clamp(MIN_PATIENCE, MAX_PATIENCE);
        self.0.retain(|_, entry| now < entry.used_at + patience);
        self.0.values_mut().for_each(|entry| entry.review(since));
        self.0.values().any(|it| it.load.as_ref().is_ok_and(|load| load.draft.frontier().0 > 0))
    }
}
