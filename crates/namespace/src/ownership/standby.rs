//! Keeping another owner's segments in our caches, ready for a takeover or a handover.
//! It changes only what is cached, so it can never affect an answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_model::{Error, Name};
use freshet_search::{Segment, SegmentInfo};
use parking_lot::Mutex;

use super::Registry;
use crate::loader::Loader;

/// Namespaces whose warmed segments are tracked, so that replaced ones can leave memory early.
const MAX_STANDBYS: usize = 1024;

#[derive(Default)]
pub(super) struct Standbys(Mutex<BTreeMap<Name, Vec<Arc<Segment>>>>);

impl Registry {
    /// Warms `segments`, and forgets those warmed for this namespace before that are not among them.
    pub async fn stand_by(&self, name: &Name, mut segments: Vec<SegmentInfo>) -> Result<(), Error> {
        let known = self.standbys.0.lock().remove(name).unwrap_or_default();
        let (mut kept, replaced): (Vec<_>, _) =
            known.into_iter().partition(|old| segments.contains(old.info()));
        if self.serving(name).is_none() {
            self.context.forget(replaced);
        }
        segments.retain(|info| kept.iter().all(|old| old.info() != info));
        segments.iter().for_each(|info| self.context.cache.hold_back(info.object, info.bytes));
        let mut loader = Loader::new(&self.context, name);
        let new = loader.open(&segments, |opened, _| Ok(opened)).await?;
        loader.warm(&new).await?;
        kept.extend(new);
        let mut standbys = self.standbys.0.lock();
        if standbys.len() >= MAX_STANDBYS {
            standbys.pop_first();
        }
        standbys.insert(name.clone(), kept);
        Ok(())
    }
}
