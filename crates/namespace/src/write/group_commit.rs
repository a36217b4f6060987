//! Group commit: once per commit interval, the waiting batches are put in order and become one entry.
//!
//! A batch is never split between entries, and never sequenced once its writer has gone.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Instant, Lane};
use freshet_model::{Batch, Error, Schema, WriteOutcome};
use freshet_storage::errors::unavailable;
use freshet_storage::position::Position;
use freshet_storage::receipts::{Receipt, read_receipts};
use futures::future::try_join_all;
use tokio::sync::{OwnedMutexGuard, RwLock, mpsc};

use super::commit::{Commit, Draft};
use super::duplicates::{Attempt, Receipts, Verdict};
use super::resolve::{Resolved, Sequenced, Unresolved, Writes, reads_documents, resolve};
use super::writer::Reply;
use super::{Identity, MAX_WAITING_BATCHES, Submission, backlog_bytes};
use crate::failure::no_longer_owner;
use crate::loader::Loader;
use crate::state::State;
use crate::tenure::Namespace;

/// An entry takes no more batches past this size, so that one PUT stays near one round trip.
const FULL_ENTRY_BYTES: u64 = 4 << 20;

/// Resolving this few rows by id takes less time than handing them to another thread.
const INLINE_RESOLVE_ROWS: usize = 256;

/// What has been sequenced, committed or not.
pub struct Sequencer {
    next: Position,
    schema: Option<Arc<Schema>>,
    /// The entries that may not be in the snapshot yet.
    pending: VecDeque<(Position, Arc<Writes>)>,
    /// Each group holds a read guard until it has replied, so a writer waits for them all.
    unsettled: Arc<RwLock<()>>,
    pub(super) receipts: Receipts,
    /// The head's receipts are read when first needed, which in most namespaces is never.
    has_head_receipts: bool,
}

/// The batches of one entry.
#[derive(Default)]
struct Group {
    writes: Arc<Writes>,
    schema_changed: bool,
    receipts: Vec<Receipt>,
    reserved_bytes: u64,
    replies: Vec<(Reply, Result<WriteOutcome, Error>)>,
}

pub(super) async fn run(
    namespace: &Arc<Namespace>,
    mut submissions: mpsc::Receiver<Submission>,
    commits: mpsc::Sender<Commit>,
) -> Result<std::convert::Infallible, Error> {
    let (host, interval) = (&namespace.context.host, namespace.context.settings.commit_interval);
    let mut next_turn = Instant::default();
    loop {
        let first = submissions.recv().await.ok_or_else(no_longer_owner)?;
        if host.now() < next_turn {
            host.sleep_until(next_turn).await;
        }
        let place = commits.reserve().await.map_err(|_| no_longer_owner())?;
        let mut sequencer = namespace.sequencer.lock().await;
        let started = host.now();
        sequencer.receipts.expire(namespace.age());
        let mut group = Group::default();
        let waiting = std::iter::from_fn(|| submissions.try_recv().ok()).take(MAX_WAITING_BATCHES);
        for submission in std::iter::once(first).chain(waiting) {
            sequencer.add(namespace, &mut group, submission).await;
            // Slow batches must not hold back the replies of those before them.
            if group.reserved_bytes >= FULL_ENTRY_BYTES || host.now() > started + interval {
                break;
            }
        }
        let is_full = group.reserved_bytes >= FULL_ENTRY_BYTES;
        let commit = sequencer.close(namespace, group).await?;
        if commit.has_entry() && !is_full {
            next_turn = started + interval;
        }
        place.send(commit);
    }
}

impl Sequencer {
    pub fn new(state: &State, receipt_window: Duration) -> Self {
        let mut receipts = Receipts::new(receipt_window);
        state.tail_receipts().cloned().for_each(|receipt| receipts.remember(receipt));
        Self {
            next: state.end,
            schema: state.documents.snapshot().map(|snapshot| snapshot.schema().clone()),
            pending: VecDeque::new(),
            unsettled: Arc::default(),
            receipts,
            has_head_receipts: false,
        }
    }

    /// Waits until everything sequenced is applied, and gives the end of the log.
    async fn settle(&mut self, namespace: &Namespace) -> Result<Position, Error> {
        drop(self.unsettled.write().await);
        if namespace.read(|state| state.end)? != self.next {
            return Err(no_longer_owner());
        }
        self.pending.clear();
        Ok(self.next)
    }

    /// Goes on from contents that replaced everything sequenced so far.
    pub(super) fn restart(&mut self, schema: Option<Arc<Schema>>) {
        self.schema = schema;
    }

    /// Decides by the receipts whether an attempt may be applied. The verdict holds for as long as
    /// the sequencer stays locked.
    pub(super) async fn judge(
        &mut self,
        namespace: &Namespace,
        identity: &Identity,
        arrived: Instant,
    ) -> Result<Verdict, Error> {
        let attempt = namespace.identify(identity, arrived).await;
        if attempt == Attempt::Unmatched {
            return Ok(Verdict::Apply(attempt));
        }
        if !self.has_head_receipts {
            Box::pin(self.read_head_receipts(namespace)).await?;
        }
        self.receipts.judge(attempt, namespace.age())
    }

    async fn read_head_receipts(&mut self, namespace: &Namespace) -> Result<(), Error> {
        // Held while reading, so that none of them expires and is collected meanwhile.
        let saved = namespace.head.lock().await;
        let (files, now) = (saved.head.receipts.iter(), namespace.age());
        let reads = files
            .filter(|info| !self.receipts.is_expired(info.last_issued, now))
            .map(|info| read_receipts(&namespace.context.bucket, &namespace.name, info.object));
        let files = try_join_all(reads).await?;
        files.into_iter().flatten().for_each(|receipt| self.receipts.remember(receipt));
        self.has_head_receipts = true;
        Ok(())
    }

    pub(super) fn remember(&mut self, namespace: &Namespace, receipt: Receipt) {
        namespace.last_resend.note(&receipt);
        self.receipts.remember(receipt);
    }

    async fn add(&mut self, namespace: &Namespace, group: &mut Group, submission: Submission) {
        match self.sequence(namespace, group, &submission).await {
            // These say nothing about the documents, so they need not wait for any commit.
            Err(error @ (Error::Overloaded { .. } | Error::Unavailable(_) | Error::Overtaken)) => {
                let _ = submission.reply.send(Err(error));
            }
            result => group.replies.push((submission.reply, result)),
        }
    }

    async fn sequence(
        &mut self,
        namespace: &Namespace,
        group: &mut Group,
        submission: &Submission,
    ) -> Result<WriteOutcome, Error> {
        let Submission { request, identity, arrived, .. } = submission;
        let context = &namespace.context;
        let attempt = match self.judge(namespace, identity, *arrived).await? {
            Verdict::Repeat(outcome) => return Ok(outcome),
            Verdict::Apply(attempt) => attempt,
        };
        let batch = if is_same(&submission.bound_to, &self.schema) {
            Some(submission.batch.clone())
        } else {
            namespace.bind(request, &self.schema).await?
        };
        let Some(batch) = batch else { return Ok(request.empty_outcome()) };
        let before = self.sequenced(namespace, group)?;
        let Resolved { writes, outcome } =
            namespace.resolve(batch.clone(), request.empty_outcome(), before).await?;

        // Nothing waits from here on, so the writer is still there when its batch gets its place.
        let now = context.host.now();
        let schema_changed = !is_same(&Some(batch.schema.clone()), &self.schema);
        let bytes = writes.iter().map(|(id, document)| backlog_bytes(id, document.as_ref())).sum();
        if !writes.is_empty() || schema_changed || attempt.may_leave_receipt() {
            namespace.backlog.lock().reserve(bytes, now)?;
        }
        let abandoned = submission.reply.is_closed()
            || context.cluster.last_pause().has_held(submission.arrived);
        if abandoned || !submission.ticket.take() {
            namespace.backlog.lock().unreserve(bytes);
            return Err(unavailable("the write was held for too long"));
        }
        group.reserved_bytes += bytes;
        group.schema_changed |= schema_changed;
        Arc::make_mut(&mut group.writes).extend(writes);
        self.schema = Some(batch.schema.clone());
        if let Some(receipt) = self.receipts.issue(attempt, &outcome, namespace.age()) {
            self.remember(namespace, receipt.clone());
            group.receipts.push(receipt);
        }
        Ok(outcome)
    }

    fn sequenced(&mut self, namespace: &Namespace, group: &Group) -> Result<Sequenced, Error> {
        let (committed, end) =
            namespace.read(|state| (state.documents.snapshot().cloned(), state.end))?;
        self.pending.retain(|(position, _)| *position >= end);
        let pending = self.pending.iter().map(|(_, writes)| writes).chain([&group.writes]);
        Ok(Sequenced { committed, pending: pending.cloned().collect() })
    }

    /// Gives the group its slot, if it has anything to write, and sends the entry.
    async fn close(&mut self, namespace: &Arc<Namespace>, group: Group) -> Result<Commit, Error> {
        let unsettled = self.unsettled.clone().read_owned().await;
        let Group { writes, schema_changed, receipts, reserved_bytes, replies } = group;
        let has_entry = !writes.is_empty() || schema_changed || !receipts.is_empty();
        let Some(schema) = self.schema.clone().filter(|_| has_entry) else {
            return Ok(Commit::new(namespace, None, replies, unsettled));
        };
        let (position, committed) = (self.next, namespace.read(|state| state.end.slot)?);
        self.next = position.next();
        self.pending.push_back((position, writes.clone()));
        let upserts = writes.values().flatten().count();
        namespace.backlog.lock().add_entry(upserts, namespace.context.host.now());
        let draft =
            Draft { position, committed, schema, schema_changed, writes, receipts, reserved_bytes };
        Ok(Commit::new(namespace, Some(draft), replies, unsettled))
    }
}

impl Namespace {
    /// Holds back new writes and settles those in flight. Gives the end of the log, which stays
    /// the end for as long as the guard is held.
    pub async fn pause_writes(
        &self,
        deadline: Instant,
    ) -> Result<(OwnedMutexGuard<Sequencer>, Position), Error> {
        let paused = async {
            let mut sequencer = self.sequencer.clone().lock_owned().await;
            let end = sequencer.settle(self).await?;
            Ok((sequencer, end))
        };
        let paused = self.context.host.until(deadline, paused).await;
        paused.map_err(|_| unavailable("earlier writes are not settled yet"))?
    }

    pub(super) async fn resolve(
        &self,
        batch: Arc<Batch>,
        outcome: WriteOutcome,
        before: Sequenced,
    ) -> Result<Resolved, Error> {
        let rows = batch.upserts.len() + batch.deletes.len();
        let lane = (reads_documents(&batch) || rows > INLINE_RESOLVE_ROWS).then_some(Lane::Write);
        let room_bytes = self.backlog.lock().limit_bytes() / 2;
        let mut loader = Loader::new(&self.context, &self.name);
        let committed = before.committed.clone();
        let resolved = loader.run(lane, move |reader| {
            match resolve(&batch, outcome.clone(), &before, room_bytes, reader) {
                Ok(resolved) => Ok(Ok(resolved)),
                Err(Unresolved::Refused(error)) => Ok(Err(error)),
                Err(Unresolved::Read(error)) => Err(error),
            }
        });
        match (resolved.await, committed) {
            (Err(Error::Damaged(_)), Some(old)) if !self.documents()?.has_segments_of(&old) => {
                Err(unavailable("the write outlasted its snapshot"))
            }
            (resolved, _) => resolved?,
        }
    }
}

fn is_same(a: &Option<Arc<Schema>>, b: &Option<Arc<Schema>>) -> bool {
    a.as_ref().map(Arc::as_ptr) == b.as_ref().map(Arc::as_ptr)
}
