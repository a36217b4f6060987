//! The two ends of a copy of a namespace: describing a snapshot, and storing it under another name.
//!
//! Segments are immutable, so the store copies them as they are, and each copy is then read once
//! to check it. Only the tail is built, into a few more segments. Every copy gets a name in the destination's
//! epoch, so the two namespaces share no object, and the destination collects what it abandons like
//! the output of any job. Hidden rows come along, and are purged when they would have been in the
//! source. Nothing is visible until all of it is swapped in at once.

use std::collections::{BTreeMap, VecDeque};
use std::future::ready;
use std::sync::Arc;

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_host::{Instant, planted};
use freshet_model::{Affected, CopyRequest, Error, Name, Properties, Schema, Size, WriteOutcome};
use freshet_search::{Checkpoint, Purpose, SegmentInfo};
use freshet_storage::errors::{damaged, missing, read_twice_if_damaged, unavailable, unreachable};
use freshet_storage::head::Contents;
use freshet_storage::indexer::Indexer;
use freshet_storage::job::{Inputs, Work};
use freshet_storage::paths::{self, Part};
use freshet_storage::purging::{AT_ONCE, Purging, wait_ms};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::collect::{Collector, Output};
use crate::failure::Failure;
use crate::index::{RunOn, run_job};
use crate::purge_times::purge_times;
use crate::state::{Documents, Live, State, TailEntry};
use crate::tenure::Tenure;
use crate::write::Replacement;

/// Segments that the store copies at once, for one namespace. Most have fewer than this.
const CONCURRENT_COPIES: usize = 32;
/// A fold of the tail takes no more entries past this size.
const FULL_FOLD_BYTES: u64 = 64 << 20;

/// A namespace at one instant.
#[derive(Clone, Serialize, Deserialize)]
pub struct Description {
    schema: Arc<Schema>,
    properties: Properties,
    size: Size,
    /// Oldest first.
    segments: Vec<SegmentInfo>,
    /// Their hidden rows, which spares the destination comparing all their ids.
    hidden: Checkpoint,
    /// When each of those that have hidden rows or spent tombstones is due to be purged, as a time of day.
    purge_times: Vec<(ObjectId, i64)>,
    /// The tail, oldest first.
    folds: Vec<Work>,
}

impl Description {
    fn of(tenure: &Tenure, state: State, purging: &Purging) -> Result<Self, Error> {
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
            let entries = entries.into_iter().map(TailEntry::position_and_bytes);
            // The segments of the earlier folds are older too.
            Work::fold(schema.clone(), entries, keep_tombstones || place > 0)
        };
        Ok(Self {
            size: snapshot.size(),
            segments: snapshot.segments().map(|(segment, _)| segment.info().clone()).collect(),
            hidden: snapshot.checkpoint(),
            purge_times,
            folds: divide(&tail).into_iter().enumerate().map(fold).collect(),
            schema,
            properties,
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

/// Cuts `tail` into runs that an indexer can fold. A run that reached across the adding of a vector
/// would give each earlier row a stand-in, which nothing has counted.
fn divide(tail: &VecDeque<TailEntry>) -> Vec<Vec<&TailEntry>> {
    let (mut runs, mut run_bytes, mut vectors) = (Vec::<Vec<_>>::new(), 0, None);
    for entry in tail {
        let adds_vector = entry.may_add_vector && entry.vectors > vectors;
        vectors = vectors.max(entry.vectors);
        match runs.last_mut() {
            Some(run) if !adds_vector && run_bytes < FULL_FOLD_BYTES => run.push(entry),
            _ => {
                runs.push(vec![entry]);
                run_bytes = 0;
            }
        }
        run_bytes += entry.backlog_bytes;
    }
    runs
}

/// The source's side. Like a query's answer, the description has every acknowledged write.
pub(crate) async fn describe(tenure: &Tenure, deadline: Instant) -> Result<Description, Failure> {
    let Tenure { context, name, .. } = tenure;
    // Under the head's lock no swap is under way, and the state is in line with the head.
    let saved = context.cluster.wait_for_bucket(deadline, tenure.head.lock()).await;
    let saved = saved.ok_or_else(|| unavailable("the source's head is being changed"))?;
    let state = tenure.look(deadline, State::clone).await?;
    let description = Description::of(tenure, state, &saved.head.purging);
    drop(saved);
    // Held before the proof, which may take long enough for a merge to be published and collected.
    if let Ok(description) = &description {
        context.holds.extend(name, &description.parts(), context.host.now());
    }
    tenure.prove(deadline).await?;
    Ok(description?)
}

/// What a destination has of a copy so far. Dropping it abandons its objects.
#[derive(Default)]
pub struct StagedCopy {
    /// The copy of each segment, by its name in the source.
    segments: BTreeMap<ObjectId, Output>,
    /// All that is needed besides them, once a whole snapshot is here.
    rest: Option<Replacement>,
}

impl StagedCopy {
    /// Whether nothing would be lost by dropping it.
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && self.rest.is_none()
    }

    /// Whether it holds a whole snapshot.
    pub fn is_complete(&self) -> bool {
        self.rest.is_some()
    }

    /// Completes it with the described snapshot, reusing the segments that an earlier one also had.
    pub(crate) async fn fill(
        &mut self,
        tenure: &Tenure,
        collector: &Arc<Collector>,
        request: &CopyRequest,
        Description { mut schema, properties, size, segments, hidden, purge_times, folds }: Description,
        fallback: &Indexer,
    ) -> Result<(), Error> {
        let Tenure { context, name, .. } = tenure;
        let source = &request.source;
        self.rest = None;
        self.segments.retain(|object, _| segments.iter().any(|info| info.object == *object));
        // One at a time, since with no indexer they take this node's memory.
        let folds = async {
            let mut done = (Vec::new(), Vec::new());
            for work in folds {
                done.extend([
                    run_job(tenure, collector, source, work, RunOn::AnyOr(fallback)).await?
                ]);
            }
            Ok::<_, Error>(done)
        };
        // A fold that fails does not cancel the copying, whose results serve the next attempt too.
        let (copied, folded) =
            futures::join!(self.copy_segments(tenure, collector, source, &segments), folds,);
        copied?;
        let (folded, outputs) = folded?;

        let rename = |object| self.segments.get(&object).map(Output::id);
        let renamed = |info: SegmentInfo| SegmentInfo {
            object: rename(info.object).expect("every segment is copied"),
            ..info
        };
        let mut segments = Vec::from_iter(segments.into_iter().map(renamed));
        segments.extend(folded.into_iter().flatten());
        if request.shards.is_some() {
            Arc::make_mut(&mut schema).shards = request.shards;
        }
        let now = context.host.wall_time();
        let contents = Contents { schema, segments, created_at: now, updated_at: now };
        let hidden = ready(hidden.renamed(rename));
        let live = Live::open_from(hidden, context, name, &contents, Purpose::Write).await?;
        if live.snapshot.size().rows != size.rows {
            return Err(damaged(&paths::prefix(source), "its copy has another number of rows"));
        }
        // The destination has the usual wait, so its dates are set back by as much as the source's was shorter.
        let wait = wait_ms(context.settings.purge_within);
        let date = |(segment, due): (_, i64)| {
            Some((rename(segment)?, due.saturating_sub(wait).max(AT_ONCE)))
        };
        let hidden_since = purge_times.into_iter().filter_map(date).collect();
        self.rest = Some(Replacement {
            hidden_since,
            documents: Documents::Live(live),
            outputs,
            properties: properties.of_copy(request),
            outcome: outcome(request, size),
        });
        Ok(())
    }

    /// Copies those of `segments` that it lacks, and keeps each one as soon as it is done.
    async fn copy_segments(
        &mut self,
        tenure: &Tenure,
        collector: &Arc<Collector>,
        source: &Name,
        segments: &[SegmentInfo],
    ) -> Result<(), Error> {
        let lacking = segments.iter().filter(|info| !self.segments.contains_key(&info.object));
        let copies = lacking.map(|info| copy_segment(tenure, collector, source, info));
        let mut copies = stream::iter(Vec::from_iter(copies)).buffer_unordered(CONCURRENT_COPIES);
        while let Some((original, output)) = copies.try_next().await? {
            self.segments.insert(original, output);
        }
        Ok(())
    }

    /// Empties a complete copy. Its objects can so be offered to only one head.
    pub(crate) fn take(&mut self) -> Replacement {
        let Self { segments, rest } = std::mem::take(self);
        let mut replacement = rest.expect("only a complete copy is swapped in");
        replacement.outputs.extend(segments.into_values());
        replacement
    }
}

/// As in turbopuffer's API, a copy counts as writing every row, and a branch as writing none.
fn outcome(request: &CopyRequest, Size { rows, logical_bytes, .. }: Size) -> WriteOutcome {
    if request.is_branch {
        return WriteOutcome::default();
    }
    let upserted = Some(Affected { rows, ids: Vec::new() });
    WriteOutcome { upserted, logical_bytes, ..WriteOutcome::default() }
}

/// Gives the original's name, and the copy.
async fn copy_segment(
    tenure: &Tenure,
    collector: &Arc<Collector>,
    source: &Name,
    original: &SegmentInfo,
) -> Result<(ObjectId, Output), Error> {
    let output = collector.new_output(Part::Segment);
    let from = &Part::Segment(original.object).key(source);
    let to = &Part::Segment(output.id()).key(&tenure.name);
    let copy = |bucket: Bucket| async move {
        let was_there = bucket.copy(from, to, original.bytes).await.map_err(unreachable)?;
        if was_there { Ok(()) } else { Err(missing(from)) }
    };
    let attempt = || async {
        collector.ensure_marker().await?;
        collector.put_watched(copy).await
    };
    tenure.context.persist(attempt).await?;
    // The store copies damage too, which the source's caches may hide until the original is gone.
    let scrub = || tenure.context.persist(|| tenure.context.scrubber.scrub(to, original, from));
    read_twice_if_damaged(scrub).await?;
    Ok((original.object, output))
}
