//! A write's own task: it does what can be done in parallel, then waits for its turn and its reply.
//!
//! The writer and the sequencer race for one ticket, so a writer that gives up knows for certain
//! whether its batch can still be applied.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use freshet_host::{Instant, Lane, planted};
use freshet_model::request::WriteRequest;
use freshet_model::{Batch, Error, Schema, WriteOutcome};
use freshet_storage::errors::unavailable;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::oneshot;

use super::duplicates::Attempt;
use super::resolve::{Sequenced, reads_documents};
use super::{Identity, backlog_bytes};
use crate::Call;
use crate::failure::{Failure, no_longer_owner, unsettled};
use crate::tenure::Namespace;

/// Binding less than this takes less time than handing it to another thread.
const INLINE_BIND_BYTES: u64 = 256 << 10;

pub(super) type Reply = oneshot::Sender<Result<WriteOutcome, Error>>;

/// A write waiting to be sequenced.
pub struct Submission {
    pub(super) request: Arc<WriteRequest>,
    /// The request bound to `bound_to`, which spares the sequencer if that is still the schema.
    pub(super) batch: Arc<Batch>,
    pub(super) bound_to: Option<Arc<Schema>>,
    pub(super) identity: Identity,
    pub(super) arrived: Instant,
    pub(super) ticket: Ticket,
    pub(super) reply: Reply,
}

/// Taken by the sequencer to sequence a batch, or by its writer to withdraw it.
#[derive(Clone, Default)]
pub(super) struct Ticket(Arc<AtomicBool>);

impl Ticket {
    pub fn take(&self) -> bool {
        !self.0.swap(true, Ordering::SeqCst)
    }
}

impl Namespace {
    /// Applies a write. Dropping the future before the write is sequenced withdraws it.
    pub async fn write(
        &self,
        call: &Call,
        request: Arc<WriteRequest>,
        identity: Identity,
    ) -> Result<WriteOutcome, Failure> {
        let host = &self.context.host;
        // Any hash is made here, beside other writes', so that the sequencer finds it ready.
        let is_keyed = matches!(self.identify(&identity, call.arrived).await, Attempt::Keyed(_));
        let documents = self.documents()?;
        if documents.existing().is_err() {
            // If we have been superseded, what looks like damage may be a successor's collection.
            self.prove(call.deadline).await?;
        }
        let committed = documents.existing()?.map(|live| live.snapshot.clone());
        let bound_to = committed.as_ref().map(|snapshot| snapshot.schema().clone());
        drop(documents);
        let batch = match self.bind(&request, &bound_to).await {
            Ok(Some(batch)) => batch,
            unwritten => {
                // An earlier attempt may have been applied to a namespace that was deleted since.
                if is_keyed
                    && let Some(outcome) = Box::pin(self.committed_receipt(call, &identity)).await?
                {
                    return Ok(outcome);
                }
                if !planted("absent-write-unproved") {
                    self.prove(call.deadline).await?;
                }
                return Ok(unwritten.map(|_| request.empty_outcome())?);
            }
        };
        if reads_documents(&batch) {
            // A rehearsal brings the blocks into memory, so that the sequencer does not wait for them.
            let before = Sequenced { committed, pending: Vec::new() };
            let rehearsal = Box::pin(self.resolve(batch.clone(), WriteOutcome::default(), before));
            let _ = host.until(call.deadline, rehearsal).await;
        } else if !is_keyed {
            drop(committed);
            // Under a surge, refuse at once rather than hold the batch until its turn.
            let upserts = batch.upserts.iter().map(|row| backlog_bytes(&row.id, Some(row)));
            self.backlog.lock().check(upserts.sum(), host.now())?;
        }

        let (ticket, (reply, replied)) = (Ticket::default(), oneshot::channel());
        let arrived = call.arrived;
        let submission = Submission {
            request,
            batch,
            bound_to,
            identity,
            arrived,
            ticket: ticket.clone(),
            reply,
        };
        self.inbox.try_send(submission).map_err(|error| match error {
            TrySendError::Closed(_) => no_longer_owner(),
            TrySendError::Full(_) => Error::Overloaded {
                reason: "too many writes are waiting for this namespace".into(),
                retry_after: Duration::from_secs(1),
            },
        })?;
        match host.until(call.deadline, replied).await {
            Ok(Ok(result)) => Ok(result?),
            _ if ticket.take() => Err(unavailable("the write did not get its turn").into()),
            _ => Err(unsettled().into()),
        }
    }

    /// Hashes a numbered request only if it is a resend, or some resend could have overtaken it.
    pub(super) async fn identify(&self, identity: &Identity, arrived: Instant) -> Attempt {
        let window = self.context.settings.idempotency_window;
        let has_resends = || self.last_resend.get().is_some_and(|last| self.age() < last + window);
        match identity {
            Identity::Keyed(hash) => Attempt::Keyed(*hash),
            Identity::Numbered(numbered) if numbered.retry_count > 0 || has_resends() => {
                let (retry_count, arrived) = (numbered.retry_count, self.clock.age_at(arrived));
                Attempt::Numbered { hash: numbered.hash().await, retry_count, arrived }
            }
            Identity::Numbered(_) | Identity::Anonymous => Attempt::Unmatched,
        }
    }

    pub(super) async fn bind(
        &self,
        request: &Arc<WriteRequest>,
        schema: &Option<Arc<Schema>>,
    ) -> Result<Option<Arc<Batch>>, Error> {
        let batch = if request.logical_bytes() < INLINE_BIND_BYTES {
            request.bind(&self.name, schema.as_ref())
        } else {
            let (request, name, schema) = (request.clone(), self.name.clone(), schema.clone());
            self.context
                .host
                .compute(Lane::Write, move || request.bind(&name, schema.as_ref()))
                .await
        };
        Ok(batch?.map(Arc::new))
    }
}
