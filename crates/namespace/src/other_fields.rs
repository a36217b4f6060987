//! What the tail keeps of a log entry only so that it can be stored again, should the bucket lose it.

use std::num::NonZeroU64;
use std::sync::Arc;

use freshet_model::Schema;
use freshet_storage::head::claims::Stamp;
use freshet_storage::log::{Entry, NameHash};

/// What an [`Entry`] has beside all that the tail keeps for other reasons.
#[derive(Clone, Default)]
pub(crate) struct OtherFields {
    pub committed: u64,
    pub schema: Option<Arc<Schema>>,
    pub null_bytes: Option<NonZeroU64>,
    pub namespace: Option<NameHash>,
    pub claim: Option<Stamp>,
}

impl OtherFields {
    pub fn of(entry: &Entry) -> Self {
        let Entry { committed, null_bytes, namespace, claim, .. } = *entry;
        Self { committed: committed.0, schema: entry.schema.clone(), null_bytes, namespace, claim }
    }
}
