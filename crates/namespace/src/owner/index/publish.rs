//! Publishing: making a head name the segments that jobs have built.
//!
//! A job takes seconds, in which the namespace may be deleted or replaced by a copy. Publishing its
//! segment then would bring deleted rows back.
//!
//! So a fold is published only if it starts at the head's position, and a merge only if all its
//! inputs are still listed side by side. Anything else is dropped. A segment can come back after a deletion, with
//! other rows hidden, so a merge or a checkpoint is also dropped if the contents were replaced meanwhile.

use std::ops::Range;

use freshet_format::ObjectId;
use freshet_model::Error;
use freshet_search::SegmentInfo;
use freshet_storage::head::checkpoint::CheckpointInfo;
use freshet_storage::head::{Contents, Head, ReceiptsInfo};
use freshet_storage::position::Position;
use freshet_storage::retention::purging::{AT_ONCE, PurgeRequest};

use super::dispatch::Product;
use super::tombstones::{KeptFor, pass_dates_on};
use crate::owner::collect::{Collector, Output};
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::tenure::Tenure;
use crate::replica::{Step, Update};
use crate::state::{Documents, State};

/// What a job's segment takes the place of.
#[derive(Clone, Debug)]
pub(super) enum Replaces {
    Entries {
        first: Position,
        count: usize,
    },
    /// `known` lists all the segments that there were when the merge started, and `indexed_to` is
    /// where the log that they covered ended.
    Segments {
        inputs: Vec<ObjectId>,
        known: Vec<ObjectId>,
        indexed_to: Position,
        kept_for: KeptFor,
    },
    /// The head's checkpoint, with one that was taken when the log ended at `taken_at`.
    Checkpoint {
        info: CheckpointInfo,
        taken_at: Position,
    },
    /// The head's request to purge, which is done.
    PurgeRequest,
}

impl Replaces {
    /// Whether its result depends on which rows were hidden.
    pub fn knows_hidden_rows(&self) -> bool {
        matches!(self, Self::Segments { .. } | Self::Checkpoint { .. })
    }

    /// Whether it may go into a head that has this `position`.
    ///
    /// A checkpoint hides the rows that the tail had replaced. A follower may answer from a head
    /// without that tail, and would then have neither the old version of a row nor the new one.
    pub fn may_be_published_at(&self, position: Position) -> bool {
        !matches!(self, Self::Checkpoint { taken_at, .. } if *taken_at > position)
    }
}

pub(super) struct Finished {
    pub replaces: Replaces,
    /// One, or one for each share of a split merge.
    pub products: Vec<Product>,
    /// The receipts of the entries that a fold replaces, if they have any.
    pub receipts: Vec<(ReceiptsInfo, Output)>,
}

/// The next head, and the steps that bring the replica in line with it.
struct Publication {
    head: Head,
    steps: Vec<Step>,
    outputs: Vec<Output>,
}

impl Publication {
    /// `finished` has its folds in log order.
    fn plan(mut head: Head, state: &State, finished: Vec<Finished>, now: i64) -> Self {
        let mut segments = head.segments().to_vec();
        let (mut steps, mut folded_entries, mut outputs) = (Vec::new(), 0, Vec::new());
        for Finished { replaces, products, receipts } in finished {
            let mut built = Vec::from_iter(products.iter().filter_map(|it| it.segment.clone()));
            let infos = built.iter().map(|segment| segment.info().clone());
            match replaces {
                Replaces::Entries { first, count }
                    if state.position_after(folded_entries) == first =>
                {
                    folded_entries += count;
                    segments.extend(infos);
                    head.receipts.extend(receipts.iter().map(|(info, _)| *info));
                    steps.push(Step::Fold(count, built.pop()));
                }
                Replaces::Entries { .. } => continue,
                Replaces::Segments { inputs, known, kept_for, .. } => {
                    let Some(run) = find_run(&segments, &inputs) else { continue };
                    segments.splice(run.clone(), infos);
                    let (outputs, newer) = segments[run.start..].split_at(built.len());
                    kept_for.date_outputs(&mut head.purging, &segments[..run.start], outputs);
                    pass_dates_on(&mut head.purging, &state.documents, &inputs, newer, now);
                    steps.push(Step::Merge { run, outputs: built, known });
                }
                Replaces::Checkpoint { info, taken_at } => {
                    assert!(taken_at <= state.position_after(0), "its tail is indexed");
                    if !is_useful(&info, &segments) {
                        continue;
                    }
                    head.checkpoint = Some(info);
                }
                Replaces::PurgeRequest => head.finish_purge(now),
            }
            outputs.extend(products.into_iter().map(|product| product.output));
            outputs.extend(receipts.into_iter().map(|(_, file)| file));
        }
        head.position = state.position_after(folded_entries);
        let has_tombstones = |id| segments.iter().any(|it| it.object == id && it.tombstones > 0);
        head.purging.tombstones_since.retain(|(segment, _)| has_tombstones(*segment));
        // One that was just taken stays for now, since its output is kept.
        let is_new = |id| outputs.iter().any(|output: &Output| output.id() == id);
        head.checkpoint.take_if(|info| !is_useful(info, &segments) && !is_new(info.object));
        if let Documents::Live(live) = &state.documents {
            head.contents = Some(Contents { segments, ..live.contents() });
        }
        Self { head, steps, outputs }
    }
}

/// Whether a checkpoint covers any pair of `segments`.
fn is_useful(checkpoint: &CheckpointInfo, segments: &[SegmentInfo]) -> bool {
    segments.iter().filter(|info| checkpoint.segments.contains(&info.object)).count() >= 2
}

/// Where `inputs` stand side by side among `segments`.
fn find_run(segments: &[SegmentInfo], inputs: &[ObjectId]) -> Option<Range<usize>> {
    let start = segments.iter().position(|info| Some(&info.object) == inputs.first())?;
    let run = start..start + inputs.len();
    segments.get(run.clone())?.iter().map(|info| &info.object).eq(inputs).then_some(run)
}

/// Publishes what still applies of `finished`, drops the `expired` receipts, and moves an
/// `indexed_request` to purge on. In any case it dates the segments that have hidden rows, and moves
/// the head's position past sealed epochs that hold no more of the tail.
pub(super) async fn publish(
    tenure: &Tenure,
    collector: &Collector,
    (mut finished, replacements): (Vec<Finished>, u64),
    expired: &[ObjectId],
    indexed_request: Option<PurgeRequest>,
) -> Result<(), Error> {
    let mut saved = tenure.head.lock().await;
    let is_replaced = saved.head.replacements() != replacements;
    finished.retain(|job| !(is_replaced && job.replaces.knows_hidden_rows()));
    let state = tenure.replica.read(State::clone)?;
    let now = tenure.context.host.wall_time();
    let Publication { mut head, steps, outputs } =
        Publication::plan(tenure.revise(&saved), &state, finished, now);
    let mut with_hidden_rows = state.documents.with_hidden_rows();
    with_hidden_rows.retain(|segment| head.segments().iter().any(|it| it.object == *segment));
    head.purging.hidden_since = head.purging.dates_of(&with_hidden_rows, now);
    if indexed_request.is_some() && head.purging.request == indexed_request {
        let with_ids = head.receipts.iter().filter(|info| !info.holds_no_ids);
        let objects = with_hidden_rows.into_iter().chain(with_ids.map(|info| info.object));
        head.purging.request = Some(PurgeRequest::Rewrite(objects.collect()));
        let with_tombstones = head.segments().iter().filter(|info| info.tombstones > 0);
        head.purging.tombstones_since = with_tombstones.map(|it| (it.object, AT_ONCE)).collect();
    }
    // The swap takes long, and the state would keep a whole tail in memory.
    drop(state);
    head.receipts.retain(|info| !expired.contains(&info.object));
    let old = &saved.head;
    let is_unchanged = head.position == old.position
        && head.receipts == old.receipts
        && head.checkpoint == old.checkpoint
        && head.purging == old.purging;
    if steps.is_empty() && is_unchanged {
        return Ok(());
    }
    let change = HeadChange { head, outputs, update: Update::Publish(steps) };
    change_head(tenure, collector, &mut saved, change).await?;
    metrics::counter!("freshet_publishes_total").increment(1);
    Ok(())
}

#[cfg(test)]
mod tests {
    use freshet_storage::position::Epoch;

    use super::*;

    #[test]
    fn a_checkpoint_waits_until_the_tail_that_it_saw_is_indexed() {
        let at = |slot| Epoch(3).start().advance(slot);
        let info = CheckpointInfo { object: ObjectId(1), segments: Vec::new() };
        let checkpoint = Replaces::Checkpoint { info, taken_at: at(5) };
        assert_eq!([4, 5, 6].map(|it| checkpoint.may_be_published_at(at(it))), [false, true, true]);
    }

    /// The publisher drops such folds, but a deletion can come just after it has looked.
    #[test]
    fn a_fold_that_a_deletion_has_overtaken_is_not_published() {
        let at = |slot| Epoch(3).start().advance(slot);
        let head = Head { position: at(5), ..Head::unwritten() };
        let state = State {
            documents: Documents::Absent,
            tail: Default::default(),
            properties: Default::default(),
            pinned_replicas: 0,
            has_remains: true,
            was_deleted: true,
            erasures: 0,
            end: head.position,
            generation: head.generation,
            revision: head.revision,
        };
        let replaces = Replaces::Entries { first: at(2), count: 3 };
        let fold = Finished { replaces, products: Vec::new(), receipts: Vec::new() };
        assert!(Publication::plan(head, &state, vec![fold], 0).steps.is_empty());
    }
}
