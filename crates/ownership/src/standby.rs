//! Keeping another owner's segments in our caches, ready for a takeover or a handover.
//! It changes only what is cached, so it can never affect an answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_model::{Error, Name};
use freshet_namespace::loader::Loader;
use freshet_search::{Segment, SegmentInfo};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::registry::Registry;

/// Namespaces whose warmed segments are tracked, so that replaced ones can leave memory early.
const MAX_STANDBYS: usize = 1024;

/// Opening reads small segments whole, and as urgently as a query would. A hundred handovers at once
/// would take every core and the queries' share of the bucket, so only this much is opened at a time.
const OPENING_BYTES: u32 = 32 << 20;

pub(crate) struct Standbys {
    warmed: Mutex<BTreeMap<Name, Vec<Arc<Segment>>>>,
    opening: Semaphore,
}

impl Default for Standbys {
    fn default() -> Self {
        Self { warmed: Mutex::default(), opening: Semaphore::new(OPENING_BYTES as usize) }
    }
}

impl Registry {
    /// Warms `segments`, and forgets those warmed for this namespace before that are not among them.
    pub async fn stand_by(&self, name: &Name, mut segments: Vec<SegmentInfo>) -> Result<(), Error> {
        let known = self.standbys.warmed.lock().remove(name).unwrap_or_default();
        let (mut kept, replaced): (Vec<_>, _) =
            known.into_iter().partition(|old| segments.contains(old.info()));
        if self.serving(name).is_none() {
            self.context.forget(replaced);
        }
        segments.retain(|info| kept.iter().all(|old| old.info() != info));
        segments.iter().for_each(|info| self.context.cache.hold_back(info.contents, info.bytes));
        let mut loader = Loader::new(&self.context, name);
        let bytes = segments.iter().map(|info| info.bytes).fold(0, u64::saturating_add);
        let turn = self.standbys.opening.acquire_many(bytes.min(OPENING_BYTES.into()) as u32).await;
        let new = loader.open(&segments, |opened, _| Ok(opened)).await?;
        drop(turn);
        loader.warm(&new).await?;
        kept.extend(new);
        let mut standbys = self.standbys.warmed.lock();
        if standbys.len() >= MAX_STANDBYS {
            standbys.pop_first();
        }
        standbys.insert(name.clone(), kept);
        Ok(())
    }
}
