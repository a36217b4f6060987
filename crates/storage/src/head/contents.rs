//! The part of a head that says what has been indexed.

use std::sync::Arc;

use freshet_model::Schema;
use freshet_search::SegmentInfo;
use serde::{Deserialize, Serialize};

/// The indexed part of a namespace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    /// As of `updated_at`, which may be later than the head's position.
    pub schema: Arc<Schema>,
    /// Oldest first.
    pub segments: Vec<SegmentInfo>,
    /// The commit stamp of the namespace's creation, in milliseconds since 1970.
    pub created_at: i64,
    /// That of the last change that had been applied when this was saved.
    pub updated_at: i64,
}
