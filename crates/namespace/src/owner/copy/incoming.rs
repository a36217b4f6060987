//! The destination's side of a copy of a namespace: storing a described snapshot under another name.
//!
//! Segments are immutable, so the store copies them as they are, and each copy is then read once
//! to check it. Only the tail is built, into a few more segments. Every copy gets a name in the destination's
//! epoch, so the two namespaces share no object, and the destination collects what it abandons like
//! the output of any job. Hidden rows come along, and are purged when they would have been in the
//! source. Nothing is visible until all of it is swapped in at once.
//!
//! Undoing a deletion is a copy from the namespace's own past, whose segments are already where they belong.
//! A legal hold [borrows](super::borrowing) its segments at first.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_model::{
    Affected, CopyKind, CopyRequest, Encryption, Error, Name, Schema, Size, WriteOutcome, refuse,
};
use freshet_search::{Purpose, SegmentInfo};
use freshet_storage::errors::{damaged, missing, read_twice_if_damaged, unreachable};
use freshet_storage::head::Contents;
use freshet_storage::head::past::UNDATED;
use freshet_storage::indexer::Indexer;
use freshet_storage::paths::{self, Part};
use freshet_storage::retention::loan::Loan;
use freshet_storage::retention::purging::{date_without_delay, wait_ms};
use futures::{StreamExt, TryStreamExt, stream};

use super::rewind::Source;
use crate::owner::collect::{Collector, Output};
use crate::owner::description::Description;
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::index::{RunOn, run_job};
use crate::owner::recovered_receipts::recover_receipts;
use crate::owner::tenure::Tenure;
use crate::owner::write::{Offer, Provenance, Replacement};
use crate::state::{Documents, Live};

/// Segments that the store copies at once, for one namespace. Most have fewer than this.
pub(super) const CONCURRENT_COPIES: usize = 32;

/// What a destination has of a copy so far. Dropping it abandons its objects.
#[derive(Default)]
pub struct StagedCopy {
    /// The copy of each segment, by its name in the source.
    segments: BTreeMap<ObjectId, Output>,
    /// That of those copies.
    encryption: Encryption,
    /// All that is needed besides them, once a whole snapshot is here.
    rest: Option<Offer>,
}

impl StagedCopy {
    /// Whether nothing would be lost by dropping it.
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty() && !self.is_complete()
    }

    /// Whether it holds a whole snapshot.
    pub fn is_complete(&self) -> bool {
        self.with_rest(|_| ()).is_some()
    }

    fn with_rest<T>(&self, work: impl FnOnce(&mut Replacement) -> T) -> Option<T> {
        self.rest.as_ref()?.with(work)
    }

    /// That of its snapshot, once it is complete.
    pub fn schema(&self) -> Option<Arc<Schema>> {
        self.with_rest(|rest| Some(rest.documents.snapshot()?.schema().clone()))?
    }

    /// The segments that its source must lend before it can be swapped in.
    pub fn to_borrow(&self) -> Vec<ObjectId> {
        self.with_rest(|rest| rest.to_borrow()).unwrap_or_default()
    }

    /// Notes that the source has lent them on these terms.
    pub fn note_loan(&mut self, loan: Loan) {
        self.with_rest(|rest| rest.loan = Some(loan));
    }

    /// Completes it with the described snapshot, reusing the segments that an earlier one also had.
    pub(crate) async fn fill(
        &mut self,
        tenure: &Tenure,
        collector: &Arc<Collector>,
        request: &CopyRequest,
        described: Source,
        fallback: &Indexer,
    ) -> Result<(), Error> {
        let Tenure { context, name, .. } = tenure;
        let (source, is_undelete) = (&request.source, request.kind == CopyKind::Undelete);
        self.rest = None;
        let (mut within, mut unloaded_receipts) = (tenure.purge_within(), Vec::new());
        let (size, undoes, description) = match described {
            Source::Present(description) => (Some(description.size), None, description),
            Source::Past(mut rewind) => {
                // An owner that had not loaded the log may have given the deletion an earlier stamp than an entry's.
                let undoes = is_undelete.then(|| std::mem::replace(&mut rewind.as_of, i64::MAX));
                within = if is_undelete { rewind.past.purging.within } else { within };
                let (description, log) = Box::pin(rewind.describe(context, source)).await?;
                let own_log = if is_undelete { log } else { Default::default() };
                unloaded_receipts = Box::pin(recover_receipts(tenure, own_log)).await?;
                (None, undoes, description)
            }
        };
        let Description {
            mut schema,
            properties,
            segments,
            hidden,
            purge_times,
            folds,
            purge_within,
            created_at,
            ..
        } = description;
        let encryption = choose_encryption(tenure, request, &schema.encryption).await?;
        Box::pin(note_staging(tenure, collector)).await?;
        let keeps_key = encryption == schema.encryption;
        if !keeps_key {
            Arc::make_mut(&mut schema).encryption.clone_from(&encryption);
        }
        if std::mem::replace(&mut self.encryption, encryption) != self.encryption {
            self.segments.clear();
        }
        let borrows =
            request.read_only == Some(true) && keeps_key && may_borrow(tenure, &segments).await;
        let foreign = if is_undelete || borrows { &[][..] } else { &segments };
        self.segments.retain(|object, _| foreign.iter().any(|info| info.object == *object));
        // One at a time, since with no indexer they take this node's memory.
        let folds = async {
            let mut done = (Vec::new(), Vec::new());
            for mut work in folds {
                work.schema = schema.clone();
                done.extend([
                    run_job(tenure, collector, source, work, RunOn::AnyOr(fallback)).await?
                ]);
            }
            Ok::<_, Error>(done)
        };
        // A fold that fails does not cancel the copying, whose results serve the next attempt too.
        let (copied, folded) =
            futures::join!(self.copy_segments(tenure, collector, source, foreign), folds);
        copied?;
        let (folded, outputs) = folded?;

        let rename = |object| self.segments.get(&object).map_or(object, Output::id);
        let renamed = |info: SegmentInfo| match self.segments.get(&info.object) {
            Some(copy) => SegmentInfo { object: copy.id(), lender: None, ..info },
            None if borrows && info.lender.is_none() => {
                SegmentInfo { lender: Some(source.clone()), ..info }
            }
            None => info,
        };
        let mut segments = Vec::from_iter(segments.into_iter().map(renamed));
        segments.extend(folded.into_iter().flatten());
        if request.shards.is_some() {
            Arc::make_mut(&mut schema).shards = request.shards;
        }
        // It gets its commit stamp when it is swapped in.
        let contents =
            Contents { segments, ..Contents::created(schema, created_at.unwrap_or(UNDATED)) };
        let hidden = ready(hidden.renamed(|object| Some(rename(object))));
        let live = Live::open_from(hidden, context, name, &contents, Purpose::Write).await?;
        let size = size.unwrap_or(live.snapshot.size());
        if live.snapshot.size().rows != size.rows {
            return Err(damaged(&paths::prefix(source), "its copy has another number of rows"));
        }
        // Each is dated so that the destination's own wait ends when the source's would have.
        let (ceiling, now) = (context.settings.purge_within, context.host.wall_time());
        let wait = wait_ms(within.map_or(ceiling, |own| own.min(ceiling)));
        // A longer wait would also delay the rows' tombstones by more.
        let longer_by = (wait - wait_ms(purge_within.unwrap_or(ceiling))).max(0);
        let date = |(segment, due): (_, i64)| {
            (rename(segment), date_without_delay(due.saturating_sub(wait), longer_by).min(now))
        };
        let mut hidden_since = Vec::from_iter(purge_times.into_iter().map(date));
        let dirty = with_deleted_rows(&live);
        hidden_since.retain(|(segment, _)| dirty.contains(segment));
        let rest = Replacement {
            hidden_since,
            documents: Documents::Live(live),
            outputs,
            unloaded_receipts,
            properties: properties.of_copy(request),
            outcome: outcome(request, size),
            undoes,
            loan: None,
            is_polled: request.kind == CopyKind::Background,
        };
        let provenance = if source == name { Provenance::OwnPast } else { Provenance::Elsewhere };
        self.rest = Some(Offer::new(rest, provenance));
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
        let copies =
            lacking.map(|info| copy_segment(tenure, collector, source, info, &self.encryption));
        let mut copies = stream::iter(Vec::from_iter(copies)).buffer_unordered(CONCURRENT_COPIES);
        while let Some((original, output)) = copies.try_next().await? {
            self.segments.insert(original, output);
        }
        Ok(())
    }

    /// Offers a complete copy to a head. It stays complete unless that head is sent.
    pub(crate) fn offer(&mut self) -> Offer {
        let segments = std::mem::take(&mut self.segments);
        self.with_rest(|rest| rest.outputs.extend(segments.into_values()));
        self.rest.clone().expect("only a complete copy is swapped in")
    }
}

/// The segments that have hidden rows or tombstones.
fn with_deleted_rows(live: &Live) -> Vec<ObjectId> {
    let segments = live.snapshot.segments().map(|(segment, hidden)| (segment.info(), hidden));
    segments.filter(|(it, hidden)| *hidden > 0 || it.tombstones > 0).map(|it| it.0.object).collect()
}

/// Lets whoever erases a prefix find the name, in case the copy is abandoned.
async fn note_staging(tenure: &Tenure, collector: &Collector) -> Result<(), Error> {
    let mut saved = tenure.head.lock().await;
    // Once the tenure has ended, the head may be a successor's.
    tenure.replica.read(|_| ())?;
    let mut head = tenure.revise(&saved);
    if !head.note_staging() {
        return Ok(());
    }
    // Every upload waits for the marker, and tries again if this fails. So the swap takes no time of its own.
    let changed = change_head(tenure, collector, &mut saved, HeadChange::bare(head));
    futures::join!(changed, collector.ensure_marker()).0
}

/// What the request asks for. Failing that, the key of the empty namespace that it fills, or else the source's.
async fn choose_encryption(
    tenure: &Tenure,
    request: &CopyRequest,
    of_source: &Encryption,
) -> Result<Encryption, Error> {
    let own = tenure.encryption()?;
    let chosen = request.encryption.clone().unwrap_or_else(|| own.clone().or(of_source.clone()));
    if own.is_some() && chosen != own {
        refuse!("the destination is under another key: delete it first");
    }
    if request.kind == CopyKind::Branch && chosen.is_none() && of_source.is_some() {
        refuse!("a branch has its source's key: to go without, copy the namespace");
    }
    tenure.check_may_encrypt(&chosen).await.map(|()| chosen)
}

/// A loan ends when its borrower keeps none of the segments. One that keeps any already may be doing so for
/// a loan of its own, and the two would wait for each other for ever.
async fn may_borrow(tenure: &Tenure, segments: &[SegmentInfo]) -> bool {
    let saved = tenure.head.lock().await;
    !segments.iter().any(|info| saved.head.needs(Part::Segment(info.object)))
}

/// As in turbopuffer's API, a copy counts as writing every row, and a branch as writing none.
fn outcome(request: &CopyRequest, Size { rows, logical_bytes, .. }: Size) -> WriteOutcome {
    if matches!(request.kind, CopyKind::Branch | CopyKind::Undelete) {
        return WriteOutcome::default();
    }
    let upserted = Some(Affected { rows, ids: Vec::new() });
    WriteOutcome { upserted, logical_bytes, ..WriteOutcome::default() }
}

/// Gives the original's name, and the copy.
pub(super) async fn copy_segment(
    tenure: &Tenure,
    collector: &Arc<Collector>,
    source: &Name,
    original: &SegmentInfo,
    encryption: &Encryption,
) -> Result<(ObjectId, Output), Error> {
    let output = collector.new_output(Part::Segment);
    let from = &paths::segment(source, original);
    let to = &Part::Segment(output.id()).key(&tenure.name);
    let copy = |bucket: Bucket| async move {
        let was_there = bucket.copy(from, to, original.bytes).await.map_err(unreachable)?;
        if was_there { Ok(()) } else { Err(missing(from)) }
    };
    let attempt = || async {
        collector.ensure_marker().await?;
        collector.put_watched(encryption, copy).await
    };
    tenure.context.persist(attempt).await?;
    // The store copies damage too, which the source's caches may hide until the original is gone.
    let scrub = || tenure.context.persist(|| tenure.context.scrubber.scrub(to, original, from));
    read_twice_if_damaged(scrub).await?;
    Ok((original.object, output))
}
