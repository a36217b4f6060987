//! Group commit: once per commit interval, the waiting batches are put in order and become one entry.
//!
//! This is the async shell around the [`Sequencer`]: it fetches what a decision needs, asks for the
//! decision, and sends the entry. Whoever holds its lock decides what is written next, so a deletion,
//! a copy and a release each [pause](PausedWrites) writes by taking it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Instant, planted};
use freshet_model::{Error, WriteOutcome};
use freshet_storage::errors::unavailable;
use freshet_storage::position::Position;
use freshet_storage::receipts::read_receipts;
use futures::future::try_join_all;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, RwLock, mpsc};

use super::bind::bind;
use super::commit::{Commit, Replies};
use super::duplicates::{Attempt, Verdict};
use super::identity::Identity;
use super::lookups::too_many_lookups;
use super::queue::{MAX_WAITING_BATCHES, Reply, Submission};
use super::resends::LastResend;
use super::resolve::{Resolution, Resolved};
use super::sequencer::{Candidate, Sequencer};
use crate::collect::Collector;
use crate::failure::no_longer_owner;
use crate::tenure::Tenure;

/// A batch that reads rows may be costly. Those that have waited this long behind one another are
/// refused, so that the queue drains however slow they are.
const MAX_WAIT_TO_READ: Duration = Duration::from_secs(5);

pub(super) struct GroupCommit {
    pub tenure: Arc<Tenure>,
    pub collector: Arc<Collector>,
    pub last_resend: Arc<LastResend>,
    pub sequencer: Sequencer,
    /// Each group holds a read guard until it has replied, so a pause can wait for them all.
    unsettled: Arc<RwLock<()>>,
    /// The head's receipts are read when first needed, which in most namespaces is never.
    has_head_receipts: bool,
}

/// While this is held, all that was sequenced is applied, and nothing more is sequenced.
pub(crate) struct PausedWrites {
    pub(super) group_commit: OwnedMutexGuard<GroupCommit>,
    /// The first empty slot of the log.
    pub end: Position,
}

impl PausedWrites {
    pub(super) async fn begin(group_commit: Arc<AsyncMutex<GroupCommit>>) -> Result<Self, Error> {
        let mut group_commit = group_commit.lock_owned().await;
        drop(group_commit.unsettled.write().await);
        let end = group_commit.tenure.replica.read(|state| state.end)?;
        if !group_commit.sequencer.is_settled(end) {
            return Err(no_longer_owner());
        }
        Ok(Self { group_commit, end })
    }
}

/// Sequences the queue's batches until the tenure ends.
pub(super) async fn run(
    tenure: &Tenure,
    group_commit: &AsyncMutex<GroupCommit>,
    mut queue: mpsc::Receiver<(Submission, Reply)>,
    commits: mpsc::Sender<Commit>,
) -> Result<Infallible, Error> {
    let (host, interval) = (&tenure.context.host, tenure.context.settings.commit_interval);
    let mut next_turn = Instant::default();
    loop {
        let first = queue.recv().await.ok_or_else(no_longer_owner)?;
        if host.now() < next_turn {
            host.sleep_until(next_turn).await;
        }
        // Taken first, so that nothing is sequenced and then has to wait to be sent.
        let place = commits.reserve().await.map_err(|_| no_longer_owner())?;
        let mut turn = group_commit.lock().await;
        let (started, mut replies) = (host.now(), Replies::new());
        turn.sequencer.receipts.expire(tenure.age());
        let waiting = std::iter::from_fn(|| queue.try_recv().ok()).take(MAX_WAITING_BATCHES);
        for (submission, mut reply) in std::iter::once(first).chain(waiting) {
            if reply.is_closed() {
                continue;
            }
            let Submission { identity, arrived, .. } = &submission;
            if planted("repeat-before-commit")
                && let Identity::Keyed(_) = identity
                && let Ok(Verdict::Repeat(outcome)) = turn.judge(identity, *arrived).await
            {
                let _ = reply.send(Ok(outcome));
                continue;
            }
            match submission.share.scope(turn.sequence(&submission, &mut reply)).await.transpose() {
                None => {}
                // These say nothing about the documents, so they need not wait for any commit.
                Some(Err(
                    error @ (Error::Overloaded { .. } | Error::Unavailable(_) | Error::Overtaken),
                )) => {
                    let _ = reply.send(Err(error));
                }
                Some(result) => {
                    submission.reading.iter().for_each(|reading| reading.place.leave());
                    replies.push((reply, result));
                }
            }
            // Slow batches must not hold back the replies of those before them.
            if turn.sequencer.is_full() || host.now() > started + interval {
                break;
            }
        }
        let is_full = turn.sequencer.is_full();
        let commit = turn.close(replies).await?;
        if commit.has_entry() && !is_full {
            next_turn = started + interval;
        }
        place.send(commit);
    }
}

impl GroupCommit {
    pub fn new(
        tenure: Arc<Tenure>,
        collector: Arc<Collector>,
        last_resend: Arc<LastResend>,
        sequencer: Sequencer,
    ) -> Self {
        let unsettled = Arc::default();
        Self { tenure, collector, last_resend, sequencer, unsettled, has_head_receipts: false }
    }

    /// Decides by the receipts whether an attempt may be applied. The verdict holds for as long as
    /// the lock is held.
    pub async fn judge(&mut self, identity: &Identity, arrived: Instant) -> Result<Verdict, Error> {
        let attempt = self.last_resend.identify(&self.tenure, identity, arrived).await;
        if attempt == Attempt::Unmatched {
            return Ok(Verdict::Apply(attempt));
        }
        if !self.has_head_receipts {
            Box::pin(self.read_head_receipts()).await?;
        }
        self.sequencer.receipts.judge(attempt, self.tenure.age())
    }

    async fn read_head_receipts(&mut self) -> Result<(), Error> {
        let (tenure, receipts) = (&self.tenure, &mut self.sequencer.receipts);
        // Held while reading, so that none of them expires and is collected meanwhile.
        let saved = tenure.head.lock().await;
        let (objects, now) = (saved.head.receipts.iter(), tenure.age());
        let reads = objects
            .filter(|info| !receipts.is_expired(info.last_issued, now))
            .map(|info| read_receipts(&tenure.context.bucket, &tenure.name, info.object));
        let objects = try_join_all(reads).await?;
        objects.into_iter().flatten().for_each(|receipt| receipts.remember(receipt));
        self.has_head_receipts = true;
        Ok(())
    }

    /// `None` if the write is to be handed back, or its client has gone.
    async fn sequence(
        &mut self,
        submission: &Submission,
        reply: &mut Reply,
    ) -> Result<Option<WriteOutcome>, Error> {
        let Submission { request, bound_to, identity, arrived, ticket, .. } = submission;
        let attempt = match self.judge(identity, *arrived).await? {
            Verdict::Repeat(outcome) => return Ok(Some(outcome)),
            Verdict::Apply(attempt) => attempt,
        };
        let Self { tenure, sequencer, last_resend, .. } = self;
        let context = &tenure.context;
        // Only a holder of our lock changes this, so it still stands when the batch gets its place.
        if !planted("write-while-read-only") {
            tenure.replica.read(|state| state.properties.check_writable())??;
        }
        let batch = if sequencer.has_schema(bound_to.as_ref()) {
            Some(submission.batch.clone())
        } else {
            bind(&context.host, &tenure.name, request, sequencer.schema()).await?
        };
        let Some(batch) = batch else { return Ok(Some(request.empty_outcome())) };
        let (committed, applied) =
            tenure.replica.read(|state| (state.documents.snapshot().cloned(), state.end))?;
        let (schema, before) = (batch.schema.clone(), sequencer.view(committed, applied));
        let resolution = Resolution::new(tenure, batch, request.empty_outcome(), before);
        let resolved = tokio::select! {
            biased;
            resolved = resolve(tenure, resolution, submission) => resolved?,
            () = reply.closed() => None,
        };
        let Some(resolved) = resolved else { return Ok(None) };

        // Nothing waits from here on, so the client is still there when its batch gets its place.
        let confirm = || {
            if !planted("sequence-after-pause") {
                context.cluster.last_pause().check_change_held_since(*arrived)?;
            }
            let is_awaited = !reply.is_closed() && ticket.take();
            is_awaited.then_some(()).ok_or_else(|| unavailable("the write was held for too long"))
        };
        let (candidate, now) = (Candidate { schema, resolved, attempt }, context.host.now());
        let time = (now, tenure.clock.age_at(now));
        let mut backlog = tenure.backlog.lock();
        backlog.set_tenant(submission.share.tenant);
        let (outcome, receipt) = sequencer.admit(candidate, &mut backlog, time, confirm)?;
        receipt.inspect(|receipt| last_resend.note(receipt));
        Ok(Some(outcome))
    }

    /// Closes the group, and sends its entry if it has one.
    async fn close(&mut self, replies: Replies) -> Result<Commit, Error> {
        let unsettled = self.unsettled.clone().read_owned().await;
        let Self { tenure, collector, sequencer, .. } = self;
        let committed = tenure.replica.read(|state| state.end.slot)?;
        let draft =
            sequencer.close(committed, &mut tenure.backlog.lock(), tenure.context.host.now());
        Ok(Commit::send(tenure, collector, draft, replies, unsettled))
    }
}

/// `None` if the write must first fetch more.
async fn resolve(
    tenure: &Tenure,
    resolution: Resolution,
    submission: &Submission,
) -> Result<Option<Resolved>, Error> {
    let Some(reading) = &submission.reading else {
        return resolution.without_fetching(tenure, None).await;
    };
    if tenure.context.host.now() - reading.queued_at > MAX_WAIT_TO_READ {
        return Err(too_many_lookups());
    }
    if reading.may_hand_back {
        return resolution.without_fetching(tenure, Some(&reading.fetched)).await;
    }
    let mut fetched = reading.fetched.clone();
    Box::pin(resolution.fetching(tenure, &mut fetched, |resolved| resolved)).await?.map(Some)
}
