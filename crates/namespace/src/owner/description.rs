//! What the destination of a copy is told of its source: all that it needs in order to store one snapshot.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_model::{Error, LifeId, Properties, Schema, Size};
use freshet_search::{Checkpoint, SegmentInfo};
use freshet_storage::head::claims::Claims;
use freshet_storage::indexer::job::{Inputs, Work};
use freshet_storage::paths::Part;
use freshet_storage::retention::purging::{AT_ONCE, Purging};
use serde::{Deserialize, Serialize};

use crate::owner::tenure::Tenure;
use crate::purge_times::purge_times;
use crate::state::{State, TailEntry};

/// A fold of the tail is no larger than this, unless a single entry is.
const FULL_FOLD_BYTES: u64 = 64 << 20;

/// A job's time limit counts only bytes, while a restore point may have any number of tiny entries.
const MAX_FOLD_ENTRIES: usize = 2048;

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
    /// An earlier build does not say.
    #[serde(default)]
    pub(crate) life: Option<LifeId>,
    /// The commit stamp of its last change. Nor does it say that.
    #[serde(default)]
    pub(crate) stamp: Option<i64>,
    /// The source's own time to purge, if it was given one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) purge_within: Option<Duration>,
    /// The stamp of the entry that created a past which is [undated](freshet_storage::head::past::UNDATED).
    #[serde(skip)]
    pub(crate) created_at: Option<i64>,
}

impl Description {
    pub(crate) fn of(tenure: &Tenure, state: State, purging: &Purging) -> Result<Self, Error> {
        let (context, State { documents, tail, mut properties, .. }) = (&tenure.context, state);
        let (ceiling, now) = (context.settings.purge_within, context.host.wall_time());
        let live = documents.into_live(&tenure.name)?;
        // A copy is no branch, so only the mark can show it to be a hold.
        properties.made_as_hold = properties.is_hold(live.created_at..=live.updated_at);
        let (life, stamp, snapshot) = (Some(live.life()), Some(live.updated_at), live.snapshot);
        let mut purge_times = purge_times(&snapshot, purging, ceiling, now);
        if purging.request.is_some() {
            purge_times.iter_mut().for_each(|(_, due)| *due = AT_ONCE);
        }
        let schema = snapshot.schema().clone();
        let keep_tombstones = snapshot.segments().any(|(_, hidden)| hidden > 0);
        Ok(Self {
            size: snapshot.size(),
            segments: snapshot.segments().map(|(segment, _)| segment.info().clone()).collect(),
            hidden: snapshot.checkpoint(),
            purge_times,
            folds: plan_folds(&schema, &tail, &tenure.claims, keep_tombstones),
            schema,
            properties,
            life,
            stamp,
            purge_within: purging.within,
            created_at: None,
        })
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

/// The jobs that index `tail`, which `claims` wrote. It must `keep_tombstones` if it may hide a segment's rows.
pub(crate) fn plan_folds(
    schema: &Arc<Schema>,
    tail: &VecDeque<TailEntry>,
    claims: &Claims,
    keep_tombstones: bool,
) -> Vec<Work> {
    let fold = |(place, entries): (usize, Vec<&TailEntry>)| {
        let text_bytes = entries.iter().map(|entry| entry.text_bytes).sum();
        let old_entries = TailEntry::old_among(entries.iter().copied());
        let entries = entries.into_iter().map(TailEntry::position_and_bytes);
        // The segments of the earlier folds are older too.
        let work = Work::fold(schema.clone(), entries, keep_tombstones || place > 0);
        Work { claims: claims.clone(), old_entries, ..work.with_text(text_bytes) }
    };
    divide(tail).into_iter().enumerate().map(fold).collect()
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
            Some(run) if !adds_vector && fits && run.len() < MAX_FOLD_ENTRIES => run.push(entry),
            _ => {
                runs.push(vec![entry]);
                run_bytes = 0;
            }
        }
        run_bytes += entry.backlog_bytes;
    }
    runs
}
