//! Changes of a whole namespace at once: deletion, and the end of a copy.
//!
//! Neither is written to the log. Each pauses writes and swaps the head, within the owner's epoch.
//! Like a publish, the swap moves the head's position past the log that it replaces, so seals and
//! collection need no special case.

use freshet_host::planted;
use freshet_model::{Error, WriteOutcome};
use freshet_storage::errors::not_found;
use freshet_storage::receipts::Receipt;
use tokio::sync::oneshot;

use super::duplicates::Verdict;
use super::group_commit::{GroupCommit, PausedWrites};
use super::identity::Identity;
use super::writer::Writer;
use crate::call::Call;
use crate::collect::Output;
use crate::failure::{Failure, unsettled};
use crate::head_change::{HeadChange, change_head};
use crate::replica::Update;
use crate::state::{Documents, Live};

/// What takes the place of a namespace's documents.
pub(crate) struct Replacement {
    /// They have no tail.
    pub documents: Documents,
    /// Their segments.
    pub outputs: Vec<Output>,
    /// What the client is told.
    pub outcome: WriteOutcome,
}

impl Writer {
    /// Deletes the namespace.
    pub async fn delete(&self, call: &Call, identity: Identity) -> Result<(), Failure> {
        let allowed = |documents: &Documents| match documents {
            Documents::Absent => Err(not_found(&call.name)),
            Documents::Live(_) | Documents::Damaged(_) => Ok(()),
        };
        let nothing = || Replacement {
            documents: Documents::Absent,
            outputs: vec![],
            outcome: WriteOutcome::default(),
        };
        self.replace(call, &identity, allowed, nothing).await.map(drop)
    }

    /// Replaces everything, if `allowed` accepts what is there. `replacement` is called only once
    /// nothing can refuse the change, so that a refusal does not cost a copy its segments.
    pub async fn replace(
        &self,
        call: &Call,
        identity: &Identity,
        allowed: impl Fn(&Documents) -> Result<(), Error>,
        replacement: impl FnOnce() -> Replacement,
    ) -> Result<WriteOutcome, Failure> {
        let (tenure, context) = (&self.tenure, &self.tenure.context);
        let mut paused = self.pause(call.deadline).await?;
        let verdict = paused.group_commit.judge(identity, call.arrived).await?;
        // A repeat or a refusal swaps nothing, so only a proof shows that it was judged on fresh state.
        let current = tenure.replica.documents()?;
        if !planted("delete-unproved") {
            tenure.prove(call.deadline).await?;
        }
        let attempt = match verdict {
            Verdict::Repeat(outcome) => return Ok(outcome),
            Verdict::Apply(attempt) => attempt,
        };
        allowed(&current)?;
        context.cluster.last_pause().check_change_held_since(call.arrived)?;
        let Replacement { documents, outputs, outcome } = replacement();
        let receipt = paused.group_commit.sequencer.receipts.issue(attempt, &outcome, tenure.age());
        // In its own task, so that a client hanging up cannot leave the head and the replica apart.
        let (done, finished) = oneshot::channel();
        context.host.detach(async move {
            let _ = done.send(swap_contents(paused, documents, outputs, receipt).await);
        });
        match context.host.until(call.deadline, finished).await {
            Ok(Ok(swapped)) => Ok(swapped.map(|()| outcome)?),
            _ => Err(unsettled().into()),
        }
    }
}

async fn swap_contents(
    mut paused: PausedWrites,
    documents: Documents,
    mut outputs: Vec<Output>,
    receipt: Option<Receipt>,
) -> Result<(), Error> {
    let GroupCommit { tenure, collector, sequencer, last_resend, .. } = &mut *paused.group_commit;
    let mut saved = tenure.head.lock().await;
    collector.ensure_marker().await?;
    let mut receipts: Vec<_> =
        tenure.replica.read(|state| state.tail_receipts().cloned().collect())?;
    receipts.retain(|_| !planted("delete-drops-tail-receipts"));
    receipts.extend(receipt.clone());

    let mut head = tenure.revise(&saved);
    head.position = paused.end;
    head.replace_contents(documents.existing()?.map(Live::contents));
    // Receipts outlive the documents, or a late duplicate would create the namespace again.
    if !receipts.is_empty() {
        let (info, output) = collector.store_receipts(receipts).await?;
        head.receipts.push(info);
        outputs.push(output);
    }
    let (revision, schema) = (head.revision, head.contents.as_ref().map(|it| it.schema.clone()));
    let change = HeadChange { head, outputs, update: Update::Replace(documents) };
    let changed = change_head(tenure, collector, &mut saved, change).await;
    // Once the swap is saved the change stands, even if the tenure has ended meanwhile.
    if saved.head.revision != revision {
        return changed;
    }
    sequencer.restart(schema);
    if let Some(receipt) = receipt {
        last_resend.note(&receipt);
        sequencer.receipts.remember(receipt);
    }
    Ok(())
}
