//! The writer's handle, and a write's own task.
//!
//! The sequencer is the one step that writes cannot take side by side. So each write does all that
//! it can here first: it is hashed and bound, and the blocks that it will read are fetched.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Instant, planted};
use freshet_model::request::WriteRequest;
use freshet_model::{Batch, Error, WriteOutcome};
use freshet_search::Snapshot;
use freshet_storage::errors::unavailable;
use freshet_storage::head::Head;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Mutex as AsyncMutex, mpsc, oneshot};

use super::bind::{FirstBinding, bind};
use super::commit::{self, MAX_ENTRIES_IN_FLIGHT};
use super::duplicates::{Attempt, Verdict};
use super::group_commit::{self, GroupCommit, PausedWrites};
use super::identity::Identity;
use super::queue::{MAX_WAITING_BATCHES, Submission, Ticket};
use super::resends::LastResend;
use super::resolve::{Sequenced, fetch_and_resolve, reads_documents};
use super::sequencer::Sequencer;
use crate::call::Call;
use crate::collect::Collector;
use crate::failure::{Failure, no_longer_owner, unsettled};
use crate::state::{State, backlog_bytes};
use crate::tenure::Tenure;

/// The only way to add to a namespace's log.
pub(crate) struct Writer {
    pub(super) tenure: Arc<Tenure>,
    queue: mpsc::Sender<Submission>,
    group_commit: Arc<AsyncMutex<GroupCommit>>,
    last_resend: Arc<LastResend>,
}

impl Writer {
    /// Starts the task that sequences and commits. The tenure begins with `head` and `state`.
    pub fn start(
        tenure: Arc<Tenure>,
        collector: Arc<Collector>,
        head: &Head,
        state: &State,
    ) -> Self {
        let last_resend = Arc::new(LastResend::inherit(head, state.tail_receipts()));
        let sequencer = Sequencer::new(state, tenure.context.settings.idempotency_window);
        let group_commit =
            GroupCommit::new(tenure.clone(), collector.clone(), last_resend.clone(), sequencer);
        let group_commit = Arc::new(AsyncMutex::new(group_commit));
        let (queue, submissions) = mpsc::channel(MAX_WAITING_BATCHES);
        let writer =
            Self { tenure: tenure.clone(), queue, group_commit: group_commit.clone(), last_resend };
        writer.tenure.run_until_ended(async move {
            let (sender, receiver) = mpsc::channel(MAX_ENTRIES_IN_FLIGHT);
            tokio::select! {
                biased;
                Err(error) = commit::run(&tenure, &collector, receiver) => error,
                Err(error) = group_commit::run(&tenure, &group_commit, submissions, sender) => error,
            }
        });
        writer
    }

    /// Applies a write. Dropping the future before the write is sequenced withdraws it.
    pub async fn write(
        &self,
        call: &Call,
        request: Arc<WriteRequest>,
        identity: Identity,
        first: Option<FirstBinding>,
    ) -> Result<WriteOutcome, Failure> {
        let (tenure, host) = (&self.tenure, &self.tenure.context.host);
        let attempt = self.last_resend.identify(tenure, &identity, call.arrived).await;
        let is_keyed = matches!(attempt, Attempt::Keyed(_));
        // A write that reaches the log need not wait for a silence to end, so this counts only below.
        let may_reply = tenure.check_not_silent();
        let committed = self.committed_snapshot(call.deadline).await?;
        let bound_to = committed.as_ref().map(|snapshot| snapshot.schema().clone());
        let bound = match first.filter(|_| bound_to.is_none()) {
            Some(first) => first.into_batch().await,
            None => bind(host, &tenure.name, &request, &bound_to).await,
        };
        let Ok(Some(batch)) = bound else {
            // An earlier attempt may have been applied to a namespace that was deleted since.
            if is_keyed
                && let Some(outcome) = Box::pin(self.earlier_outcome(call, &identity)).await?
            {
                return Ok(outcome);
            }
            // This reply is drawn from the state, like a query's.
            may_reply?;
            if !planted("absent-write-unproved") {
                tenure.prove(call.deadline).await?;
            }
            return Ok(bound.map(|_| request.empty_outcome())?);
        };
        self.prepare(call, &batch, committed, is_keyed).await?;

        let (ticket, (reply, replied)) = (Ticket::default(), oneshot::channel());
        let (arrived, theirs) = (call.arrived, ticket.clone());
        self.enqueue(Submission {
            request,
            batch,
            bound_to,
            identity,
            arrived,
            ticket: theirs,
            reply,
        })?;
        match host.until(call.deadline, replied).await {
            Ok(Ok(result)) => Ok(result?),
            _ if ticket.take() => Err(unavailable("the write did not get its turn").into()),
            _ => Err(unsettled().into()),
        }
    }

    /// `None` if the namespace does not exist.
    async fn committed_snapshot(&self, deadline: Instant) -> Result<Option<Snapshot>, Failure> {
        let mut documents = self.tenure.replica.documents()?;
        if documents.existing().is_err() {
            // If we have been superseded, what looks like damage may be a successor's collection.
            documents = self.tenure.fresh_documents(deadline).await?;
        }
        Ok(documents.existing()?.map(|live| live.snapshot.clone()))
    }

    /// Spares the sequencer what can be done or decided beforehand.
    async fn prepare(
        &self,
        call: &Call,
        batch: &Arc<Batch>,
        committed: Option<Snapshot>,
        is_keyed: bool,
    ) -> Result<(), Error> {
        let (tenure, host) = (&self.tenure, &self.tenure.context.host);
        if reads_documents(batch) {
            // A dry run brings the blocks into memory, so that the sequencer does not wait for them.
            let before = Sequenced { committed, pending: Vec::new() };
            let dry_run = fetch_and_resolve(tenure, batch.clone(), WriteOutcome::default(), before);
            let _ = host.until(call.deadline, Box::pin(dry_run)).await;
        } else if !is_keyed {
            // Under a surge, refuse at once rather than hold the batch until its turn. One with a
            // key may be a repeat, which needs no room and is owed its first outcome.
            let upserts = batch.upserts.iter().map(|row| backlog_bytes(&row.id, Some(row)));
            let bytes = upserts.sum();
            tenure.backlog.lock().check(bytes, host.now())?;
        }
        Ok(())
    }

    fn enqueue(&self, submission: Submission) -> Result<(), Error> {
        self.queue.try_send(submission).map_err(|error| match error {
            TrySendError::Closed(_) => no_longer_owner(),
            TrySendError::Full(_) => Error::Overloaded {
                reason: "too many writes are waiting for this namespace".into(),
                retry_after: Duration::from_secs(1),
            },
        })
    }

    /// Holds back new writes, and waits until those in flight are applied.
    pub async fn pause(&self, deadline: Instant) -> Result<PausedWrites, Error> {
        let paused = PausedWrites::begin(self.group_commit.clone());
        let paused = self.tenure.context.host.until(deadline, paused).await;
        paused.map_err(|_| unavailable("earlier writes are not settled yet"))?
    }

    /// The outcome of an earlier change with this key, once that change is committed. An attempt
    /// that a resend has overtaken is refused.
    pub async fn earlier_outcome(
        &self,
        call: &Call,
        identity: &Identity,
    ) -> Result<Option<WriteOutcome>, Failure> {
        let mut paused = self.pause(call.deadline).await?;
        let verdict = paused.group_commit.judge(identity, call.arrived).await?;
        self.tenure.fresh_documents(call.deadline).await?;
        Ok(match verdict {
            Verdict::Repeat(outcome) => Some(outcome),
            Verdict::Apply(_) => None,
        })
    }
}
