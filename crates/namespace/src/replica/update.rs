//! The three ways in which a replica's state moves on.
//!
//! Each takes two steps. The next documents are derived first, which may fetch blocks, while queries
//! go on reading the old ones. They are then installed together with the tail's list of entries,
//! which takes no time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use freshet_format::{ObjectId, ReadError, Reader};
use freshet_host::Lane;
use freshet_model::{Error, Name, Schema};
use freshet_search::{Chunk, IdLookups, Segment, Snapshot};

use crate::context::Context;
use crate::loader::Loader;
use crate::state::{Documents, Live, State, TailEntry};

/// Something that has happened in the bucket, for a replica to follow.
pub(crate) enum Update {
    /// The next entry of the log was committed.
    Append(Committed),
    /// A saved head names new segments, if any. No query's answer changes.
    Publish(Vec<Step>),
    /// A saved head has replaced everything with these documents, which have no tail.
    Replace(Documents),
}

/// An entry that is in the bucket, prepared for scanning.
#[derive(Clone)]
pub(crate) struct Committed {
    pub entry: TailEntry,
    /// The schema after it.
    pub schema: Arc<Schema>,
    pub chunk: Chunk,
    pub written_at: i64,
}

/// New segments taking the place of their inputs. There are none if no row was left.
#[derive(Clone)]
pub(crate) enum Step {
    /// In place of so many of the tail's oldest entries.
    Fold(usize, Option<Arc<Segment>>),
    /// In place of the segments at `run`. The merge knew of all that the `known` segments hide.
    Merge { run: Range<usize>, outputs: Vec<Arc<Segment>>, known: Vec<ObjectId> },
}

/// What an update has left behind.
pub(crate) struct Superseded {
    /// The documents before it.
    pub documents: Documents,
    /// The entries that have left the tail.
    pub entries: Vec<TailEntry>,
}

impl Update {
    pub(super) async fn documents_after(
        &self,
        context: &Context,
        name: &Name,
        before: &Documents,
    ) -> Result<Documents, Error> {
        match (self, before) {
            (Self::Append(Committed { schema, chunk, written_at, .. }), _) => {
                let (before, chunks) = (before.existing()?.cloned(), vec![chunk.clone()]);
                let stamps = *written_at..=*written_at;
                let live = Live::append(context, name, before, schema.clone(), chunks, stamps);
                Ok(Documents::Live(live.await?))
            }
            (Self::Publish(steps), Documents::Live(live)) => {
                let (mut snapshot, mut steps) =
                    (live.snapshot.clone(), VecDeque::from(steps.clone()));
                let (mut loader, mut lookups) = Loader::for_ids(context, name);
                let take_steps = move |reader: &Reader| {
                    while let Some(step) = steps.front() {
                        snapshot = step.take(&snapshot, &mut lookups, reader)?;
                        steps.pop_front();
                    }
                    Ok(snapshot.clone())
                };
                let snapshot = loader.run(Some(Lane::Write), take_steps).await?;
                Ok(Documents::Live(Live { snapshot, ..*live }))
            }
            (Self::Publish(_), documents) | (Self::Replace(documents), _) => Ok(documents.clone()),
        }
    }

    /// Gives the entries that leave the tail.
    pub(super) fn install(self, state: &mut State, documents: Documents) -> Vec<TailEntry> {
        let leaving = match self {
            Self::Append(Committed { entry, .. }) => {
                assert_eq!(state.end, entry.position, "entries are applied in slot order");
                state.end = entry.position.next();
                state.tail.push_back(entry);
                0
            }
            Self::Publish(steps) => steps.iter().map(Step::folded_entries).sum(),
            Self::Replace(_) => state.tail.len(),
        };
        let left = state.tail.drain(..leaving).collect();
        state.documents = documents;
        left
    }
}

impl Step {
    fn folded_entries(&self) -> usize {
        match self {
            Self::Fold(entries, _) => *entries,
            Self::Merge { .. } => 0,
        }
    }

    fn take(
        &self,
        snapshot: &Snapshot,
        lookups: &mut IdLookups,
        reader: &Reader,
    ) -> Result<Snapshot, ReadError> {
        match self {
            Self::Fold(entries, segment) => {
                snapshot.publish_fold(*entries, segment.clone(), lookups, reader)
            }
            Self::Merge { run, outputs, known } => {
                snapshot.publish_merge(run.clone(), outputs, known, lookups, reader)
            }
        }
    }
}
