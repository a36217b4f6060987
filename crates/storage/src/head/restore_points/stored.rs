//! How a head stores its restore points. They have most segments and schemas in common, so each is stored once.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_model::{LifeId, Schema};
use freshet_search::SegmentInfo;
use serde::{Deserialize, Serialize};

use super::point::RestorePoint;
use crate::head::contents::Contents;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredPoints {
    schemas: Vec<Arc<Schema>>,
    segments: Vec<SegmentInfo>,
    points: Vec<RestorePoint<SharedContents>>,
}

/// [`Contents`], by their places in the two lists.
#[derive(Serialize, Deserialize)]
struct SharedContents {
    schema: usize,
    segments: Vec<usize>,
    created_at: i64,
    updated_at: i64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    given_life: Option<LifeId>,
}

impl StoredPoints {
    pub fn new(points: Vec<RestorePoint>) -> Self {
        let (mut stored, mut places) = (Self::default(), BTreeMap::new());
        for point in points {
            let Contents { ref schema, ref segments, created_at, updated_at, given_life } =
                *point.past.contents;
            if stored.schemas.last() != Some(schema) {
                stored.schemas.push(schema.clone());
            }
            let place_of = |info: &SegmentInfo| {
                *places.entry(info.object).or_insert_with(|| {
                    stored.segments.push(info.clone());
                    stored.segments.len() - 1
                })
            };
            let segments = segments.iter().map(place_of).collect();
            let schema = stored.schemas.len() - 1;
            let contents = SharedContents { schema, segments, created_at, updated_at, given_life };
            stored.points.push(point.with_contents(contents));
        }
        stored
    }

    /// `None` if a place is out of range.
    pub fn into_points(self) -> Option<Vec<RestorePoint>> {
        let expand = |point: RestorePoint<SharedContents>| {
            let SharedContents { schema, ref segments, created_at, updated_at, given_life } =
                point.past.contents;
            let schema = self.schemas.get(schema)?.clone();
            let segments = segments.iter().map(|place| self.segments.get(*place).cloned());
            let segments = segments.collect::<Option<_>>()?;
            let contents = Contents { schema, segments, created_at, updated_at, given_life };
            Some(point.with_contents(Arc::new(contents)))
        };
        self.points.into_iter().map(expand).collect()
    }
}
