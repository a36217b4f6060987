//! Entries are PUT side by side, and applied and acknowledged strictly in slot order.
//!
//! A successor reads the log only up to its first empty slot. An entry beyond that slot does not
//! count, so acknowledging one before all those ahead of it have landed could lose a confirmed write.
//!
//! A slot is never reused or skipped: its PUT is resent until it is settled. If a seal holds the
//! slot, or settling fails, the tenure ends and the waiting writers are told that their outcome is
//! unknown. Even a seal does not prove otherwise, since the entry may have landed, been replayed by a
//! successor and been collected before a slower successor sealed its slot.
//!
//! Each entry is [stored and confirmed](super::store) in its own task.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_host::{Lane, Task};
use freshet_model::{Error, WriteOutcome};
use freshet_search::Chunk;
use freshet_storage::errors::damaged;
use freshet_storage::features::FORMAT_8;
use freshet_storage::head::life::Filling;
use freshet_storage::head::{Contents, SavedHead};
use freshet_storage::log::{Entry, LOOKAHEAD_SLOTS, NameHash, Record};
use freshet_storage::paths::Part;
use tokio::sync::{MutexGuard, OwnedRwLockReadGuard, mpsc};

use super::queue::Reply;
use super::sequencer::Draft;
use super::store::store;
use crate::call::Payer;
use crate::failure::no_longer_owner;
use crate::owner::collect::Collector;
use crate::owner::fence::{PROOF_LIMIT, Saved};
use crate::owner::head_change::{HeadChange, change_head, record_creation};
use crate::owner::outlines;
use crate::owner::tenure::Tenure;
use crate::replica::{Committed, Update};
use crate::state::{Documents, TailEntry};

/// Entries that are sent and not applied. At the default commit interval this rides out a commit that takes a second.
pub(super) const MAX_ENTRIES_IN_FLIGHT: usize = 24;
const _: () = assert!(MAX_ENTRIES_IN_FLIGHT as u64 + 2 <= LOOKAHEAD_SLOTS);

pub(super) type Replies = Vec<(Reply, Result<WriteOutcome, Error>)>;

/// Who pays for how many of an entry's logical bytes.
pub(super) type Charges = Vec<(Arc<dyn Payer>, u64)>;

/// Replies, and the entry that they wait for.
pub(super) struct Commit {
    append: Option<Task<Result<Committed, Error>>>,
    /// Whether the entry has more than receipts.
    is_change: bool,
    replies: Replies,
    charges: Charges,
    _unsettled: OwnedRwLockReadGuard<()>,
}

impl Commit {
    /// Sends the entry at once, without waiting for earlier ones.
    pub fn send(
        tenure: &Arc<Tenure>,
        collector: &Arc<Collector>,
        draft: Option<Draft>,
        replies: Replies,
        charges: Charges,
        unsettled: OwnedRwLockReadGuard<()>,
    ) -> Self {
        let is_change = draft.as_ref().is_some_and(Draft::is_change);
        if is_change {
            tenure.context.expect_change();
        }
        let append = draft.map(|draft| {
            let append = tenure.share().scope(append(tenure.clone(), collector.clone(), draft));
            tenure.context.host.spawn(append)
        });
        Self { append, is_change, replies, charges, _unsettled: unsettled }
    }

    pub fn has_entry(&self) -> bool {
        self.append.is_some()
    }
}

pub(super) async fn run(
    tenure: &Arc<Tenure>,
    collector: &Collector,
    mut commits: mpsc::Receiver<Commit>,
    forget_applied: impl Fn(),
) -> Result<Infallible, Error> {
    loop {
        forget_applied();
        let mut commit = commits.recv().await.ok_or_else(no_longer_owner)?;
        let Some(append) = commit.append.take() else {
            reply_once_proved(tenure, commit.replies);
            continue;
        };
        let append = with_live_keys(tenure, append);
        let applied = async {
            let lagging_head = Box::pin(apply(tenure, collector, append.await?)).await?;
            if commit.is_change {
                tenure.context.note_change(&tenure.name);
                tenure.context.await_change_note(&tenure.name).await?;
            }
            Ok::<_, Error>(lagging_head)
        };
        let lagging_head = tenure.share().scope(applied).await.inspect_err(|error| {
            // The replica must stop before anyone takes this entry for settled.
            tenure.replica.stop();
            tracing::warn!(namespace = %tenure.name, %error, "an entry was not committed");
        })?;
        tenure.charge_excess();
        commit.charges.iter().for_each(|(payer, bytes)| payer.charge(*bytes));
        // The entry got in before any seal, which proves these replies fresh.
        for (reply, result) in commit.replies {
            let _ = reply.send(result);
        }
        if let Some(saved) = lagging_head {
            Box::pin(record_creation(tenure, collector, saved)).await?;
        }
    }
}

/// Replies drawn from state that write nothing obey the freshness rule, like queries. One may also
/// acknowledge an earlier attempt, which was saved but never confirmed.
fn reply_once_proved(tenure: &Arc<Tenure>, replies: Replies) {
    if replies.is_empty() {
        return;
    }
    let tenure = tenure.clone();
    let host = tenure.context.host.clone();
    let deadline = host.now() + PROOF_LIMIT;
    host.detach(async move {
        let proof = tenure.fence.before_acknowledging(Saved::Earlier { deadline }).await;
        for (reply, result) in replies {
            let _ = reply.send(proof.clone().and(result));
        }
    });
}

async fn append(
    tenure: Arc<Tenure>,
    collector: Arc<Collector>,
    draft: Draft,
) -> Result<Committed, Error> {
    let host = &tenure.context.host;
    let (position, schema, reserved_bytes) =
        (draft.position, draft.schema.clone(), draft.reserved_bytes);
    let (started, written_at) = (host.now(), draft.written_at);
    let namespace = Some(NameHash::of(&tenure.name));
    let claim = tenure.claims.stamp();
    let halving = tenure.context.cluster.view().roster.is_on(FORMAT_8).then(|| schema.clone());
    let (entry, body, changes) = host
        .compute(Lane::Write, move || {
            let entry = Entry { namespace, claim, ..draft.into_entry() };
            let tail_entry = TailEntry::of(&entry, started);
            let record = Record::Entry(entry);
            let halved = halving.and_then(|schema| record.encode_halved(&schema));
            let body = halved.unwrap_or_else(|| record.encode_compactly());
            let Record::Entry(Entry { changes, .. }) = record else { unreachable!("built above") };
            (tail_entry, body, changes)
        })
        .await;
    // Batches that overwrote one another take less room together than apart.
    tenure.backlog.lock().unreserve(reserved_bytes - entry.backlog_bytes);
    metrics::counter!("freshet_log_entries_total").increment(1);
    metrics::counter!("freshet_log_bytes_total").increment(body.len() as u64);

    tenure.feed.send_entry(position, &schema, &body);

    let key = Part::Log(position).key(&tenure.name);
    let chunk_schema = schema.clone();
    let chunk = async {
        let chunk = host.compute(Lane::Write, move || Chunk::new(&chunk_schema, changes)).await;
        chunk.map_err(|error| damaged(&key, error))
    };
    let stored = Box::pin(store(&tenure, &collector, position, (body, &schema.encryption)));
    let outline = outlines::send(&tenure, &collector, &entry, &schema.encryption);
    let ((), (), chunk) = futures::try_join!(stored, outline, chunk)?;
    Ok(Committed { entry, schema, chunk, written_at })
}

/// If the entry has created the namespace and the head has yet to say so, this keeps the head locked.
async fn apply<'a>(
    tenure: &'a Tenure,
    collector: &Collector,
    committed: Committed,
) -> Result<Option<MutexGuard<'a, SavedHead>>, Error> {
    if !matches!(tenure.replica.documents()?, Documents::Absent) {
        return tenure.replica.apply(Update::Append(committed), None).await.map(|_| None);
    }
    let mut saved = tenure.head.lock().await;
    // The floor of a new name sends the list call to the log.
    let is_listed = saved.head.is_new() && tenure.floor.saved().is_some_and(|it| it.is_new);
    if is_listed {
        return tenure.replica.apply(Update::Append(committed), None).await.map(|_| Some(saved));
    }
    // Otherwise it goes by the head, which must say that the namespace exists. That swap follows the
    // first entry, so that a first write which fails never leaves an empty namespace behind.
    let (schema, now) = (committed.schema.clone(), committed.written_at);
    let mut head = tenure.revise(&saved);
    head.fill(Filling::by_write(Contents::created(schema, now)));
    head.applied = Some(committed.entry.position.next());
    let creation = HeadChange { head, outputs: vec![], update: Update::Append(committed) };
    change_head(tenure, collector, &mut saved, creation).await?;
    drop(saved);
    // Should the head be damaged, listing goes by the floor.
    tenure.fence.before_acknowledging(Saved::Creation).await.map(|()| None)
}

/// Awaits an entry. If that creates the namespace, its live keys are stored beside it.
async fn with_live_keys<T>(
    tenure: &Tenure,
    append: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    if !matches!(tenure.replica.documents(), Ok(Documents::Absent)) {
        return append.await;
    }
    let (appended, stored) = futures::join!(append, tenure.live_keys.store_next());
    appended.and_then(|entry| stored.map(|()| entry))
}
