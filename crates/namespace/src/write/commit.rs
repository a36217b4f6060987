//! Entries are PUT side by side, and applied and acknowledged strictly in slot order.
//!
//! A slot is never reused or skipped: its PUT is resent until it is settled. If a seal holds the
//! slot, or settling fails, ownership ends and the waiting writers are told that their outcome is
//! unknown. Even a seal does not prove otherwise, since the entry may have landed, been replayed by a
//! successor and been collected before a slower successor sealed its slot.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Created};
use freshet_host::{Lane, Task, planted};
use freshet_model::{Changes, Error, Schema, WriteOutcome};
use freshet_search::Chunk;
use freshet_storage::errors::{damaged, unavailable};
use freshet_storage::log::{Entry, Record};
use freshet_storage::paths::Part;
use freshet_storage::position::{Position, Slot};
use freshet_storage::receipts::Receipt;
use tokio::sync::{OwnedRwLockReadGuard, mpsc};

use super::resolve::Writes;
use super::writer::Reply;
use crate::context::Context;
use crate::failure::{no_longer_owner, unsettled};
use crate::state::{Documents, Live, TailEntry};
use crate::tenure::Namespace;

/// How long replies that wrote nothing wait for their proof.
const PROOF_LIMIT: Duration = Duration::from_secs(10);

type Replies = Vec<(Reply, Result<WriteOutcome, Error>)>;

/// An entry that has its slot.
pub(super) struct Draft {
    pub position: Position,
    pub committed: Slot,
    pub schema: Arc<Schema>,
    pub schema_changed: bool,
    pub writes: Arc<Writes>,
    pub receipts: Vec<Receipt>,
    pub reserved_bytes: u64,
}

/// An entry that is in the bucket.
struct Appended {
    entry: TailEntry,
    schema: Arc<Schema>,
    chunk: Chunk,
    written_at: i64,
}

/// Replies, and the entry that they wait for.
pub(super) struct Commit {
    append: Option<Task<Result<Appended, Error>>>,
    replies: Replies,
    _unsettled: OwnedRwLockReadGuard<()>,
}

impl Commit {
    /// Sends the entry at once, without waiting for earlier ones.
    pub fn new(
        namespace: &Arc<Namespace>,
        draft: Option<Draft>,
        mut replies: Replies,
        unsettled: OwnedRwLockReadGuard<()>,
    ) -> Self {
        let append = draft.map(|draft| {
            let (position, append) = (draft.position, append(namespace.clone(), draft));
            if planted("ack-out-of-order") {
                return crate::planted::acknowledge_unordered(
                    namespace,
                    position,
                    append,
                    &mut replies,
                );
            }
            namespace.context.host.spawn(append)
        });
        Self { append, replies, _unsettled: unsettled }
    }

    pub fn has_entry(&self) -> bool {
        self.append.is_some()
    }
}

pub(super) async fn run(
    namespace: &Arc<Namespace>,
    mut commits: mpsc::Receiver<Commit>,
) -> Result<std::convert::Infallible, Error> {
    loop {
        let mut commit = commits.recv().await.ok_or_else(no_longer_owner)?;
        let Some(append) = commit.append.take() else {
            reply_once_proved(namespace, commit.replies);
            continue;
        };
        let applied = async { Box::pin(apply(namespace, append.await?)).await };
        if let Err(error) = applied.await {
            // Ownership must end before anyone takes this entry for settled.
            namespace.stop_serving();
            tracing::warn!(namespace = %namespace.name, %error, "an entry was not committed");
            return Err(error);
        }
        // The entry got in before any seal, which proves these replies fresh.
        for (reply, result) in commit.replies {
            let _ = reply.send(result);
        }
    }
}

/// Replies drawn from state that write nothing obey the freshness rule, like queries.
fn reply_once_proved(namespace: &Arc<Namespace>, replies: Replies) {
    if replies.is_empty() {
        return;
    }
    let namespace = namespace.clone();
    let host = namespace.context.host.clone();
    let deadline = host.now() + PROOF_LIMIT;
    host.detach(async move {
        let proof = namespace.context.cluster.prove(namespace.incarnation, deadline);
        let proof = if planted("skipped-write-unproved") { Ok(()) } else { proof.await };
        for (reply, result) in replies {
            let _ = reply.send(proof.map_err(unavailable).and(result));
        }
    });
}

async fn append(namespace: Arc<Namespace>, draft: Draft) -> Result<Appended, Error> {
    let host = &namespace.context.host;
    let (position, schema, reserved_bytes) =
        (draft.position, draft.schema.clone(), draft.reserved_bytes);
    let (started, written_at) = (host.now(), host.wall_time());
    let (entry, body, changes) = host
        .compute(Lane::Write, move || {
            let entry = draft.into_entry(written_at);
            let tail_entry = TailEntry::of(&entry, started);
            let record = Record::Entry(entry);
            let body = record.encode();
            let Record::Entry(Entry { changes, .. }) = record else { unreachable!("built above") };
            (tail_entry, body, changes)
        })
        .await;
    // Batches that overwrote one another take less room together than apart.
    namespace.backlog.lock().unreserve(reserved_bytes - entry.backlog_bytes);
    metrics::counter!("freshet_log_entries_total").increment(1);
    metrics::counter!("freshet_log_bytes_total").increment(body.len() as u64);

    let key = Part::Log(position).key(&namespace.name);
    let chunk_schema = schema.clone();
    let chunk = async {
        let chunk = host.compute(Lane::Write, move || Chunk::new(&chunk_schema, changes)).await;
        chunk.map_err(|error| damaged(&key, error))
    };
    let marked = namespace.context.persist(|| namespace.mark_chores());
    let stored = namespace.put_watched(|bucket| put(&namespace.context, bucket, &key, body));
    let ((), (), chunk) = futures::try_join!(stored, marked, chunk)?;
    Ok(Appended { entry, schema, chunk, written_at })
}

impl Draft {
    fn into_entry(self, written_at: i64) -> Entry {
        let Self { position, committed, schema, schema_changed, writes, receipts, .. } = self;
        let mut changes = Changes::default();
        for (id, document) in writes.iter() {
            match document {
                Some(document) => changes.upserts.push(document.clone()),
                None => changes.deletes.push(id.clone()),
            }
        }
        Entry {
            position,
            committed,
            written_at,
            schema: schema_changed.then_some(schema),
            changes,
            receipts,
        }
    }
}

async fn put(context: &Context, bucket: Bucket, key: &str, body: Bytes) -> Result<(), Error> {
    context
        .persist(|| async {
            match bucket.create(key, body.clone()).await {
                Created::Ours(_) => Ok(()),
                Created::Theirs(_) => Err(unsettled()),
                Created::Unknown(error) => Err(unavailable(error)),
            }
        })
        .await
}

async fn apply(namespace: &Namespace, appended: Appended) -> Result<(), Error> {
    let Appended { entry, schema, chunk, written_at } = appended;
    let Namespace { context, name, .. } = namespace;
    let creates = matches!(namespace.documents()?, Documents::Absent);
    let mut head = if creates { Some(namespace.head.lock().await) } else { None };
    let _applying = namespace.applying.lock().await;
    let before = namespace.documents()?.existing()?.cloned();
    let append = || {
        Live::append(context, name, before.clone(), schema.clone(), vec![chunk.clone()], written_at)
    };
    let live = context.persist(append).await?;
    if let Some(saved) = &mut head {
        namespace.record_creation(saved, &live).await?;
    }
    namespace.update(|state| {
        assert_eq!(state.end, entry.position, "entries are applied in slot order");
        state.end = entry.position.next();
        state.tail.push_back(entry);
        state.documents = Documents::Live(live);
    })
}
