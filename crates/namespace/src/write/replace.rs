//! Changes of a whole namespace at once: creation, deletion and the end of a copy.
//!
//! Each is one swap of the head by the owner, within its epoch. Like a publish, the last two
//! move the position past the log that they replace, so seals and collection need no special case.

use std::sync::Arc;

use freshet_host::planted;
use freshet_model::{Error, WriteOutcome};
use freshet_storage::errors::not_found;
use freshet_storage::head::SavedHead;
use freshet_storage::paths::Part;
use freshet_storage::receipts::Receipt;

use super::duplicates::Verdict;
use super::{Identity, Sequencer, store_receipts};
use crate::Call;
use crate::collect::Output;
use crate::failure::{Failure, unsettled};
use crate::state::{Documents, Live};
use crate::tenure::Namespace;

/// What takes the place of a namespace's documents.
pub struct Replacement {
    /// They have no tail.
    pub documents: Documents,
    /// Their segments.
    pub outputs: Vec<Output>,
    pub outcome: WriteOutcome,
}

impl Namespace {
    /// Makes the head say that the namespace exists, which is what listing goes by. It follows the
    /// first entry, so that a failed first write never leaves an empty namespace behind.
    pub async fn record_creation(&self, saved: &mut SavedHead, live: &Live) -> Result<(), Error> {
        let mut head = self.revise(saved);
        head.replace_contents(Some(live.contents()));
        self.swap_head(saved, head).await
    }

    /// Deletes the namespace.
    pub async fn delete(self: &Arc<Self>, call: &Call, identity: Identity) -> Result<(), Failure> {
        let allowed = |documents: &Documents| match documents {
            Documents::Absent => Err(not_found(&call.name)),
            Documents::Live(_) | Documents::Damaged(_) => Ok(()),
        };
        let nothing = Replacement {
            documents: Documents::Absent,
            outputs: vec![],
            outcome: WriteOutcome::default(),
        };
        self.replace(call, &identity, allowed, nothing).await.map(drop)
    }

    /// The outcome of an earlier write with this key, once that write is committed. An attempt that
    /// a resend has overtaken is refused.
    pub async fn committed_receipt(
        &self,
        call: &Call,
        identity: &Identity,
    ) -> Result<Option<WriteOutcome>, Failure> {
        let (mut sequencer, _) = self.pause_writes(call.deadline).await?;
        let verdict = sequencer.judge(self, identity, call.arrived).await?;
        self.fresh_documents(call.deadline).await?;
        Ok(match verdict {
            Verdict::Repeat(outcome) => Some(outcome),
            Verdict::Apply(_) => None,
        })
    }

    /// Replaces everything, if `allowed` accepts what is there.
    pub async fn replace(
        self: &Arc<Self>,
        call: &Call,
        identity: &Identity,
        allowed: impl Fn(&Documents) -> Result<(), Error>,
        Replacement { documents, outputs, outcome }: Replacement,
    ) -> Result<WriteOutcome, Failure> {
        let (mut sequencer, _) = self.pause_writes(call.deadline).await?;
        let verdict = sequencer.judge(self, identity, call.arrived).await?;
        let current = self.documents()?;
        if !planted("delete-unproved") {
            self.prove(call.deadline).await?;
        }
        let attempt = match verdict {
            Verdict::Repeat(outcome) => return Ok(outcome),
            Verdict::Apply(attempt) => attempt,
        };
        allowed(&current)?;
        self.context.cluster.last_pause().check_change_held_since(call.arrived)?;
        let receipt = sequencer.receipts.issue(attempt, &outcome, self.age());
        // In its own task, so that a client hanging up cannot leave the head and the state apart.
        let (namespace, (done, finished)) = (self.clone(), tokio::sync::oneshot::channel());
        self.context.host.detach(async move {
            let _ = done
                .send(namespace.swap_contents(&mut sequencer, documents, outputs, receipt).await);
        });
        match self.context.host.until(call.deadline, finished).await {
            Ok(Ok(swapped)) => Ok(swapped.map(|()| outcome)?),
            _ => Err(unsettled().into()),
        }
    }

    async fn swap_contents(
        self: &Arc<Self>,
        sequencer: &mut Sequencer,
        documents: Documents,
        mut outputs: Vec<Output>,
        receipt: Option<Receipt>,
    ) -> Result<(), Error> {
        let context = &self.context;
        let mut saved = self.head.lock().await;
        self.mark_chores().await?;
        let (end, mut receipts) =
            self.read(|state| (state.end, state.tail_receipts().cloned().collect::<Vec<_>>()))?;
        receipts.retain(|_| !planted("delete-drops-tail-receipts"));
        receipts.extend(receipt.clone());

        let mut head = self.revise(&saved);
        head.position = end;
        head.replace_contents(documents.existing()?.map(Live::contents));
        // Receipts outlive the documents, or a late duplicate would create the namespace again.
        if !receipts.is_empty() {
            let file = self.new_output(Part::Receipts);
            head.receipts.push(store_receipts(self, file.id(), receipts).await?);
            outputs.push(file);
        }
        let replaced = saved.head.clone();
        let _applying = self.applying.lock().await;
        if !planted("copy-cleans-unknown-swap") {
            outputs.drain(..).for_each(Output::keep);
        }
        self.swap_head(&mut saved, head).await?;
        outputs.into_iter().for_each(Output::keep); // Empty, unless that bug is planted.

        sequencer.restart(documents.snapshot().map(|snapshot| snapshot.schema().clone()));
        let now = context.host.now();
        if let Some(receipt) = receipt {
            sequencer.remember(self, receipt);
        }
        let old = self.update(|state| {
            (std::mem::replace(&mut state.documents, documents), std::mem::take(&mut state.tail))
        });
        // The swap is saved, so the change stands even if ownership has ended meanwhile.
        let Ok((old, tail)) = old else { return Ok(()) };
        let tail = Vec::from(tail);
        self.discard_replaced(&replaced, &saved.head, &tail, old.segments());
        self.backlog.lock().drain(&tail, now);
        if matches!(old, Documents::Damaged(_)) {
            // We never learnt which log entries there are. The next sweep lists them.
            self.chores.leave_to_sweep();
        }
        Ok(())
    }
}
