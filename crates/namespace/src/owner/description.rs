//! What the destination of a copy is told of its source: all that it needs in order to store one snapshot.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use freshet_format::ObjectId;
use freshet_format::envelope::{self, Stored};
use freshet_host::planted;
use freshet_model::{Error, Properties, Schema, Size};
use freshet_search::{Checkpoint, SegmentInfo};
use freshet_storage::age::Age;
use freshet_storage::errors::unreadable;
use freshet_storage::indexer::job::{Inputs, Work};
use freshet_storage::paths::Part;
use freshet_storage::retention::copies::SpareSummary;
use freshet_storage::retention::purging::{AT_ONCE, Purging};
use serde::{Deserialize, Serialize};

use crate::owner::tenure::Tenure;
use crate::purge_times::purge_times;
use crate::state::{State, TailEntry};

/// A fold of the tail is no larger than this, unless a single entry is.
const FULL_FOLD_BYTES: u64 = 64 << 20;

/// A namespace at one instant.
#[derive(Clone, Serialize, Deserialize)]
pub struct Description {
    pub(crate) schema: Arc<Schema>,
    pub(crate) properties: Properties,
    pub(crate) size: Size,
    /// Oldest first.
    pub(crate) segments: Vec<SegmentInfo>,
    /// Their hidden rows, which spares the destination comparing all their ids.
    pub(crate) hidden: Checkpoint,
    /// When each of those that have hidden rows or spent tombstones is due to be purged, as a time of day.
    pub(crate) purge_times: Vec<(ObjectId, i64)>,
    /// The tail, oldest first.
    pub(crate) folds: Vec<Work>,
    /// For a spare, the source's age when it was deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    kept_since: Option<Age>,
}

impl Stored for Description {
    const MAGIC: [u8; 4] = SpareSummary::MAGIC;
}

impl Description {
    pub(crate) fn of(tenure: &Tenure, state: State, purging: &Purging) -> Result<Self, Error> {
        let (context, State { documents, tail, properties, .. }) = (&tenure.context, state);
        let (ceiling, now) = (context.settings.purge_within, context.host.wall_time());
        let snapshot = documents.into_live(&tenure.name)?.snapshot;
        let mut purge_times = purge_times(&snapshot, purging, ceiling, now);
        if purging.request.is_some() {
            purge_times.iter_mut().for_each(|(_, due)| *due = AT_ONCE);
        }
        let schema = snapshot.schema().clone();
        let mut keep_tombstones = snapshot.segments().any(|(_, hidden)| hidden > 0);
        if planted("copy-drops-tombstones") {
            keep_tombstones = false;
        }
        let fold = |(place, entries): (usize, Vec<&TailEntry>)| {
            let text_bytes = entries.iter().map(|entry| entry.text_bytes).sum();
            let old_entries = TailEntry::old_among(entries.iter().copied());
            let entries = entries.into_iter().map(TailEntry::position_and_bytes);
            // The segments of the earlier folds are older too.
            let work = Work::fold(schema.clone(), entries, keep_tombstones || place > 0);
            Work { claims: tenure.claims.clone(), old_entries, ..work.with_text(text_bytes) }
        };
        Ok(Self {
            size: snapshot.size(),
            segments: snapshot.segments().map(|(segment, _)| segment.info().clone()).collect(),
            hidden: snapshot.checkpoint(),
            purge_times,
            folds: divide(&tail).into_iter().enumerate().map(fold).collect(),
            schema,
            properties,
            kept_since: None,
        })
    }

    /// Its objects and its stored form, as a [spare](freshet_storage::retention::copies). The hidden rows are left
    /// out, since they are large and can be worked out again.
    pub(crate) fn into_spare(self, now: Age) -> (Vec<Part>, Bytes) {
        let spare = Self { hidden: Checkpoint::default(), kept_since: Some(now), ..self };
        (spare.parts(), envelope::encode(&spare))
    }

    /// Reads a spare that was found in the object at `key`.
    pub(crate) fn decode_spare(bytes: &[u8], key: &str) -> Result<Self, Error> {
        envelope::decode(bytes).map_err(|error| unreadable(key, error))
    }

    /// The source's objects that a copy reads.
    pub fn parts(&self) -> Vec<Part> {
        let mut parts = Vec::from_iter(self.segments.iter().map(|info| Part::Segment(info.object)));
        for fold in &self.folds {
            if let Inputs::Log { positions, .. } = &fold.inputs {
                parts.extend(positions.iter().copied().map(Part::Log));
            }
        }
        parts
    }
}

/// Cuts `tail` into runs that an indexer can fold. A run that reached across the adding of a vector
/// would give each earlier row a stand-in, which nothing has counted.
fn divide(tail: &VecDeque<TailEntry>) -> Vec<Vec<&TailEntry>> {
    let (mut runs, mut run_bytes, mut vectors) = (Vec::<Vec<_>>::new(), 0, None);
    for entry in tail {
        let adds_vector = entry.may_add_vector && entry.vectors > vectors;
        vectors = vectors.max(entry.vectors);
        let fits = run_bytes + entry.backlog_bytes <= FULL_FOLD_BYTES;
        match runs.last_mut() {
            Some(run) if !adds_vector && fits => run.push(entry),
            _ => {
                runs.push(vec![entry]);
                run_bytes = 0;
            }
        }
        run_bytes += entry.backlog_bytes;
    }
    runs
}
