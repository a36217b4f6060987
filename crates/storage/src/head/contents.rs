//! The part of a head that says what has been indexed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use freshet_model::{LifeId, Schema};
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
    /// Drawn by a restore, which keeps another life's `created_at`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given_life: Option<LifeId>,
}

impl Contents {
    /// Has every row count as written at `stamp`. It needs `format-8`.
    pub fn stamp_rows(&mut self, stamp: i64) {
        for info in &mut self.segments {
            info.written_at = Some(stamp);
            Arc::make_mut(&mut self.schema).stamps_rows = true;
        }
    }

    /// Those of a namespace whose first write has this `schema` and commit `stamp`.
    pub fn created(schema: Arc<Schema>, stamp: i64) -> Self {
        let (created_at, updated_at) = (stamp, stamp);
        Self { schema, segments: Vec::new(), created_at, updated_at, given_life: None }
    }

    /// From that of the creation to that of the last change.
    pub fn stamps(&self) -> RangeInclusive<i64> {
        self.created_at..=self.updated_at
    }

    /// The life that they belong to.
    pub fn life(&self) -> LifeId {
        LifeId::of(self.given_life, self.created_at)
    }
}
