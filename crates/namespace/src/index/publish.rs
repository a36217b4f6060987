//! Publishing: one swap of the head, then one change of the snapshot.
//!
//! A fold is published only if it starts at the head's position, and a merge only if all its inputs
//! are still listed side by side. Anything else was overtaken by a deletion or a copy, and is dropped.

use std::ops::Range;
use std::sync::Arc;

use freshet_format::{ObjectId, ReadError, Reader};
use freshet_host::{Lane, planted};
use freshet_model::Error;
use freshet_search::{Segment, SegmentInfo, Snapshot};
use freshet_storage::head::{Contents, Head, ReceiptsInfo};
use freshet_storage::position::Position;

use super::dispatch::Product;
use crate::collect::Output;
use crate::loader::Loader;
use crate::state::{Documents, State};
use crate::tenure::Namespace;

/// What a job's segment takes the place of.
#[derive(Clone, Debug)]
pub(super) enum Replaces {
    Entries { first: Position, count: usize },
    Segments(Vec<ObjectId>),
}

pub(super) struct Finished {
    pub replaces: Replaces,
    pub product: Product,
    /// The receipts of the entries that a fold replaces, if they have any.
    pub receipts: Option<(ReceiptsInfo, Output)>,
}

/// One change to the snapshot.
#[derive(Clone)]
enum Step {
    Fold(usize, Option<Arc<Segment>>),
    Merge(Range<usize>, Option<Arc<Segment>>),
}

/// The next head, and the steps that bring the snapshot in line with it.
struct Publication {
    head: Head,
    steps: Vec<Step>,
    folded_entries: usize,
    outputs: Vec<Output>,
}

impl Publication {
    /// `finished` has its folds in log order.
    fn plan(mut head: Head, state: &State, finished: Vec<Finished>) -> Self {
        let mut segments = head.segments().to_vec();
        let (mut steps, mut folded_entries, mut outputs) = (Vec::new(), 0, Vec::new());
        for Finished { replaces, product: Product { segment, output }, receipts } in finished {
            let info = segment.as_ref().map(|segment| segment.info().clone());
            match replaces {
                Replaces::Entries { first, count }
                    if state.position_after(folded_entries) == first
                        || planted("publish-overtaken-fold") =>
                {
                    folded_entries += count;
                    segments.extend(info);
                    if !planted("publish-without-receipts") {
                        head.receipts.extend(receipts.as_ref().map(|(info, _)| *info));
                    }
                    steps.push(Step::Fold(count, segment));
                }
                Replaces::Entries { .. } => continue,
                Replaces::Segments(inputs) => {
                    let Some(run) = find_run(&segments, &inputs) else { continue };
                    segments.splice(run.clone(), info);
                    steps.push(Step::Merge(run, segment));
                }
            }
            outputs.extend([output].into_iter().chain(receipts.map(|(_, file)| file)));
        }
        head.position = state.position_after(folded_entries);
        if let Documents::Live(live) = &state.documents {
            head.contents = Some(Contents { segments, ..live.contents() });
        }
        Self { head, steps, folded_entries, outputs }
    }
}

/// Where `inputs` stand side by side among `segments`.
fn find_run(segments: &[SegmentInfo], inputs: &[ObjectId]) -> Option<Range<usize>> {
    let start = segments.iter().position(|info| Some(&info.object) == inputs.first())?;
    let run = start..start + inputs.len();
    segments.get(run.clone())?.iter().map(|info| &info.object).eq(inputs).then_some(run)
}

impl Namespace {
    /// Publishes what still applies of `finished`, and drops the `expired` receipts. Even with
    /// neither, it moves the head's position past sealed epochs that hold no more of the tail.
    pub(super) async fn publish(
        &self,
        finished: Vec<Finished>,
        expired: &[ObjectId],
    ) -> Result<(), Error> {
        let Self { context, name, .. } = self;
        let mut saved = self.head.lock().await;
        let old = saved.head.clone();
        let state = self.read(State::clone)?;
        let Publication { mut head, steps, folded_entries, mut outputs } =
            Publication::plan(self.revise(&saved), &state, finished);
        head.receipts.retain(|info| !expired.contains(&info.object));
        let old_segments = state.documents.segments();
        drop(state);
        if steps.is_empty() && head.position == old.position && head.receipts == old.receipts {
            return Ok(());
        }
        if !planted("clean-up-unknown-swap") {
            outputs.drain(..).for_each(Output::keep);
        }
        self.swap_head(&mut saved, head).await?;
        outputs.into_iter().for_each(Output::keep); // Empty, unless that bug is planted.

        // Commits went on during the swap. From here they wait, but queries do not.
        let _applying = self.applying.lock().await;
        let mut documents = self.documents()?;
        if let Documents::Live(live) = &mut documents {
            let take_steps = || async {
                let (snapshot, steps) = (live.snapshot.clone(), steps.clone());
                let mut loader = Loader::new(context, name);
                loader
                    .run(Some(Lane::Write), move |reader| take_steps(&snapshot, &steps, reader))
                    .await
            };
            live.snapshot = context.persist(take_steps).await?;
            assert_eq!(
                live.contents().segments,
                saved.head.segments(),
                "the snapshot follows the head"
            );
        }
        let (_replaced, folded) = self.update(|state| {
            let folded: Vec<_> = state.tail.drain(..folded_entries).collect();
            (std::mem::replace(&mut state.documents, documents), folded)
        })?;
        self.discard_replaced(&old, &saved.head, &folded, old_segments);
        if !folded.is_empty() {
            self.backlog.lock().drain(&folded, context.host.now());
        }
        metrics::counter!("freshet_publishes_total").increment(1);
        Ok(())
    }
}

fn take_steps(snapshot: &Snapshot, steps: &[Step], reader: &Reader) -> Result<Snapshot, ReadError> {
    steps.iter().cloned().try_fold(snapshot.clone(), |snapshot, step| match step {
        Step::Fold(entries, segment) => snapshot.publish_fold(entries, segment, reader),
        Step::Merge(run, segment) => snapshot.publish_merge(run, segment, reader),
    })
}
