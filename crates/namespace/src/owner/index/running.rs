//! The jobs that a publisher has started, and has yet to publish.

use freshet_format::ObjectId;
use freshet_host::{Instant, Task};
use freshet_storage::indexer::job::JobError;
use freshet_storage::position::Position;
use futures::future::MaybeDone;

use super::publish::{Finished, Replaces};
use super::schedule::JobKind;
use crate::state::State;

/// A job. Dropping it cancels the job, and abandons its segment.
pub(super) struct Running {
    pub replaces: Replaces,
    pub times_out_at: Instant,
    /// For a merge that is not urgent: from when a purge no longer waits for it, but has it sent anew.
    pub gives_way_at: Option<Instant>,
    pub result: MaybeDone<Task<Result<Finished, JobError>>>,
}

impl Running {
    /// `None` if no indexer is involved.
    pub fn kind(&self) -> Option<JobKind> {
        match self.replaces {
            Replaces::Entries { .. } => Some(JobKind::Fold),
            Replaces::Segments { .. } => Some(JobKind::Merge),
            Replaces::Checkpoint { .. } | Replaces::PurgeRequest => None,
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.result, MaybeDone::Done(_))
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.result, MaybeDone::Done(Err(_)))
    }

    /// Where it begins, if it is a fold.
    pub fn first(&self) -> Option<Position> {
        if let Replaces::Entries { first, .. } = self.replaces { Some(first) } else { None }
    }

    /// How many of the tail's entries it folds.
    pub fn entries(&self) -> usize {
        match self.replaces {
            Replaces::Entries { count, .. } => count,
            Replaces::Segments { .. } | Replaces::Checkpoint { .. } | Replaces::PurgeRequest => 0,
        }
    }

    pub fn merges(&self, segment: ObjectId) -> bool {
        matches!(&self.replaces, Replaces::Segments { inputs, .. } if inputs.contains(&segment))
    }
}

/// How many entries each of the `folds` has up to the first gap, and where in the tail that ends.
pub(super) fn folds_before_gap(folds: &[Running], state: &State) -> (Vec<usize>, Option<usize>) {
    let (mut counts, mut folded) = (Vec::new(), 0);
    for fold in folds {
        if fold.first() != Some(state.position_after(folded)) {
            let gap_end = state.tail.partition_point(|it| Some(it.position) < fold.first());
            return (counts, Some(gap_end));
        }
        counts.push(fold.entries());
        folded += fold.entries();
    }
    (counts, None)
}
