//! Describing a past state for a copy. Only the entries know their commit stamps, so the destination reads them.

use std::collections::VecDeque;

use freshet_model::{Error, LifeId, Name, Size, WriteOutcome};
use freshet_search::Checkpoint;
use freshet_storage::head::claims::Claims;
use freshet_storage::head::past::Past;
use freshet_storage::log::{Room, read_entry_within};
use freshet_storage::retention::purging::AT_ONCE;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::choice::too_early;
use crate::context::Context;
use crate::owner::description::{Description, plan_folds};
use crate::receipts::descriptions;
use crate::state::TailEntry;

/// Each entry's rows are let go as soon as it has been read.
const CONCURRENT_READS: usize = 128;

/// What a copy is made from.
#[derive(Clone)]
pub enum Source {
    /// The namespace as its owner has it.
    Present(Description),
    /// The namespace as it was.
    Past(Rewind),
}

impl Source {
    /// Which of the namespaces that have had its name it is of, if that is known.
    pub fn life(&self) -> Option<LifeId> {
        match self {
            Self::Present(description) => description.life,
            Self::Past(rewind) => Some(rewind.past.contents.life()),
        }
    }

    /// How to ask for the same rows again.
    pub fn id(&self) -> SnapshotId {
        let stamp = if let Self::Present(description) = self { description.stamp } else { None };
        SnapshotId { life: self.life(), stamp }
    }
}

/// Which state of its source a copy was promised. What is not known is not promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    /// Which of the namespaces that have had the source's name.
    pub life: Option<LifeId>,
    /// The commit stamp of its last change. A state that was already past needs none, since it cannot change.
    pub stamp: Option<i64>,
}

/// How a copy in the background was started. The receipt keeps this, so every resend of the start names one copy.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CopyStart {
    /// What it is to copy.
    pub snapshot: SnapshotId,
    /// When, by the bucket's time of day. It is 0 if the receipt has expired.
    pub started_ms: i64,
    /// Whether an earlier attempt did that.
    pub is_repeat: bool,
}

impl CopyStart {
    /// The outcome of the request that starts the copy.
    pub fn into_outcome(self) -> WriteOutcome {
        WriteOutcome { description: Some(descriptions::encode(&self)), ..WriteOutcome::default() }
    }

    /// What such an `outcome` says.
    pub fn of(outcome: &WriteOutcome) -> Self {
        Self {
            is_repeat: outcome.is_repeat,
            ..descriptions::described(outcome).unwrap_or_default()
        }
    }
}

/// A namespace as of one commit stamp.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rewind {
    pub(crate) past: Past,
    /// No later change belongs to it.
    pub(crate) as_of: i64,
    /// Those of the source's head, one of which must have written each entry.
    pub(crate) claims: Claims,
}

impl Rewind {
    /// It does not know its size, nor which rows are hidden. It comes with the entries of its log.
    pub(crate) async fn describe(
        self,
        context: &Context,
        source: &Name,
    ) -> Result<(Description, VecDeque<TailEntry>), Error> {
        let Self { past, as_of, claims } = &self;
        let room = &Room::new(&context.host, &context.memory);
        let bucket = &context.bucket.replaying();
        let read_once = move |at| async move {
            let entry = read_entry_within(&context.host, bucket, source, at, room).await?;
            entry.check_claim(source, claims, &past.old_entries)?;
            Ok((TailEntry::of(&entry, context.host.now()), entry.written_at, entry.schema))
        };
        let read = move |at| context.persist(move || read_once(at));
        let positions = Vec::from_iter(past.log.iter());
        let mut entries = stream::iter(positions).map(read).buffered(CONCURRENT_READS);
        let (mut tail, mut schema) = (VecDeque::new(), past.contents.schema.clone());
        let (mut first_write, mut last_stamp) = (None, past.first_stamp());
        while let Some((entry, stamp, new_schema)) = entries.try_next().await? {
            if stamp > *as_of && first_write.is_none() && past.is_undated() {
                return Err(too_early(source, stamp));
            } else if stamp > *as_of {
                break;
            }
            first_write.get_or_insert(stamp);
            last_stamp = last_stamp.max(stamp);
            schema = new_schema.unwrap_or(schema);
            tail.push_back(entry);
        }

        // A row that the head had not dated was hidden by this log.
        let since = first_write.unwrap_or(past.first_stamp());
        let (ceiling, now) = (context.settings.purge_within, context.host.wall_time());
        let (segments, purging) = (past.contents.segments.clone(), &past.purging);
        let due = |segment| {
            let since = purging.since(segment, now).unwrap_or(since.min(now));
            let for_rows = purging.due(segment, ceiling, since);
            let due = purging.tombstones_due(segment, ceiling, now).unwrap_or(for_rows);
            (segment, if purging.request.is_some() { AT_ONCE } else { due.min(for_rows) })
        };
        let description = Description {
            folds: plan_folds(&schema, &tail, claims, !segments.is_empty()),
            purge_times: segments.iter().map(|info| due(info.object)).collect(),
            properties: past.properties.marked(past.contents.created_at..=last_stamp),
            size: Size::default(),
            hidden: Checkpoint::default(),
            life: Some(past.contents.life()),
            stamp: Some(last_stamp),
            purge_within: purging.within,
            created_at: first_write.filter(|_| past.is_undated()),
            schema,
            segments,
        };
        Ok((description, tail))
    }
}
