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
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::oneshot;

use super::resolve::{Sequenced, reads_documents};
use super::{IdempotencyKey, backlog_bytes};
use crate::Call;
use crate::failure::{Failure, no_longer_owner, unavailable, unsettled};
use crate::namespace::Namespace;

/// Binding less than this takes less time than handing it to another thread.
const INLINE_BIND_BYTES: u64 = 256 << 10;

pub(super) type Reply = oneshot::Sender<Result<WriteOutcome, Error>>;

/// A write waiting to be sequenced.
pub(crate) struct Submission {
    pub(super) request: Arc<WriteRequest>,
    /// The request bound to `bound_to`, which spares the sequencer if that is still the schema.
    pub(super) batch: Arc<Batch>,
    pub(super) bound_to: Option<Arc<Schema>>,
    pub(super) key: Option<IdempotencyKey>,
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
        key: Option<IdempotencyKey>,
    ) -> Result<WriteOutcome, Failure> {
        let host = &self.context.host;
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
                if key.is_some()
                    && let Some(outcome) = Box::pin(self.committed_receipt(call, key)).await?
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
        } else if key.is_none() {
            drop(committed);
            // Under a surge, refuse at once rather than hold the batch until its turn.
            let upserts = batch.upserts.iter().map(|row| backlog_bytes(&row.id, Some(row)));
            self.backlog.lock().check(upserts.sum(), host.now())?;
        }

        let (ticket, (reply, replied)) = (Ticket::default(), oneshot::channel());
        let arrived = call.arrived;
        let submission =
            Submission { request, batch, bound_to, key, arrived, ticket: ticket.clone(), reply };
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
