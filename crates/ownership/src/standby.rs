//! Standbys: replicas of other nodes' namespaces, kept warm for a takeover or a handover.
//!
//! They hold segments and no state, so they cannot answer. Losing one costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_model::{Error, Name};
use freshet_namespace::{Context, Replica};
use freshet_search::SegmentInfo;
use parking_lot::Mutex;

/// Beyond this many a standby is dropped. Its segments then stay cached until they are evicted.
const MAX_STANDBYS: usize = 1024;

#[derive(Default)]
pub(crate) struct Standbys(Mutex<BTreeMap<Name, Replica>>);

impl Standbys {
    /// The namespace's standby, or else a new replica, for the caller alone.
    pub fn take(&self, context: &Arc<Context>, name: &Name) -> Replica {
        let standby = self.0.lock().remove(name);
        standby.unwrap_or_else(|| Replica::new(context.clone(), name.clone()))
    }

    /// Has the namespace's standby keep `segments` warm, in place of any that it had.
    pub async fn warm(
        &self,
        context: &Arc<Context>,
        name: &Name,
        segments: Vec<SegmentInfo>,
    ) -> Result<(), Error> {
        let standby = self.take(context, name);
        standby.prefetch(segments).await?;
        let mut standbys = self.0.lock();
        if standbys.len() >= MAX_STANDBYS {
            standbys.pop_first();
        }
        standbys.insert(name.clone(), standby);
        Ok(())
    }
}
