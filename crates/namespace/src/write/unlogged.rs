//! Changes that are not written to the log: deletion, the end of a copy, and changes of settings.
//!
//! Each pauses writes and swaps the head, within the owner's epoch. So every write is either committed
//! before it, or judged after it. Each also leaves a receipt as a write does, or a late duplicate could
//! delete a new namespace, or lift a legal hold that was placed since.
//!
//! A deletion or a copy moves the head's position past the log that it replaces, like a publish, so
//! seals and collection need no special case.

use freshet_format::ObjectId;
use freshet_host::planted;
use freshet_model::{Error, MetadataUpdate, Properties, PurgeChange, WriteOutcome};
use freshet_storage::errors::not_found;
use freshet_storage::purging::PurgeRequest;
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
use crate::state::{Documents, Live, State};

/// What takes the place of a namespace's documents.
pub(crate) struct Replacement {
    /// They have no tail.
    pub documents: Documents,
    pub properties: Properties,
    /// From when each segment that has hidden rows counts as having waited to be purged.
    pub hidden_since: Vec<(ObjectId, i64)>,
    /// Their segments.
    pub outputs: Vec<Output>,
    /// What the client is told.
    pub outcome: WriteOutcome,
}

enum Change {
    Replace(Box<Replacement>),
    Metadata(MetadataUpdate),
    Purging(PurgeChange),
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
            properties: Properties::default(),
            hidden_since: vec![],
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
        let allowed = |state: &State| {
            state.properties.check_writable()?;
            allowed(&state.documents)
        };
        self.change(call, identity, allowed, || Change::Replace(Box::new(replacement()))).await
    }

    /// Changes the namespace's settings, all in one step.
    pub async fn update_metadata(
        &self,
        call: &Call,
        identity: &Identity,
        update: MetadataUpdate,
    ) -> Result<(), Failure> {
        let allowed = |state: &State| match &state.documents {
            // Otherwise a read-only namespace that is damaged could never be deleted.
            Documents::Damaged(_) if update.read_only == Some(false) => Ok(()),
            documents => documents.clone().into_live(&call.name).map(drop),
        };
        self.change(call, identity, allowed, || Change::Metadata(update)).await.map(drop)
    }

    /// Changes when deleted rows are purged.
    pub async fn change_purging(
        &self,
        call: &Call,
        identity: &Identity,
        change: PurgeChange,
    ) -> Result<(), Failure> {
        let allowed = |state: &State| state.documents.clone().into_live(&call.name).map(drop);
        self.change(call, identity, allowed, || Change::Purging(change)).await.map(drop)
    }

    async fn change(
        &self,
        call: &Call,
        identity: &Identity,
        allowed: impl Fn(&State) -> Result<(), Error>,
        change: impl FnOnce() -> Change,
    ) -> Result<WriteOutcome, Failure> {
        let (tenure, context) = (&self.tenure, &self.tenure.context);
        let mut paused = self.pause(call.deadline).await?;
        let verdict = paused.group_commit.judge(identity, call.arrived).await?;
        // A repeat or a refusal swaps nothing, so only a proof shows that it was judged on fresh state.
        let permission = tenure.replica.read(allowed)?;
        if !planted("delete-unproved") {
            tenure.prove(call.deadline).await?;
        }
        let attempt = match verdict {
            Verdict::Repeat(outcome) => return Ok(outcome),
            Verdict::Apply(attempt) => attempt,
        };
        permission?;
        context.cluster.last_pause().check_change_held_since(call.arrived)?;
        let change = change();
        let outcome = match &change {
            Change::Replace(replacement) => replacement.outcome.clone(),
            Change::Metadata(_) | Change::Purging(_) => WriteOutcome::default(),
        };
        let receipt = paused.group_commit.sequencer.receipts.issue(attempt, &outcome, tenure.age());
        // In its own task, so that a client hanging up cannot leave the head and the replica apart.
        let (done, finished) = oneshot::channel();
        context.host.detach(async move {
            let _ = done.send(swap(paused, change, receipt).await);
        });
        match context.host.until(call.deadline, finished).await {
            Ok(Ok(swapped)) => {
                swapped?;
                tenure.await_floor(call.deadline).await;
                Ok(outcome)
            }
            _ => Err(unsettled().into()),
        }
    }
}

async fn swap(
    mut paused: PausedWrites,
    change: Change,
    receipt: Option<Receipt>,
) -> Result<(), Error> {
    let GroupCommit { tenure, collector, sequencer, last_resend, .. } = &mut *paused.group_commit;
    let mut saved = tenure.head.lock().await;
    let mut head = tenure.revise(&saved);
    let mut receipts = Vec::new();
    let (update, mut outputs) = match change {
        Change::Replace(replacement) => {
            let Replacement { documents, properties, hidden_since, outputs, .. } = *replacement;
            // Receipts outlive the documents, or a late duplicate would create the namespace again.
            receipts = tenure.replica.read(|state| state.tail_receipts().cloned().collect())?;
            if planted("delete-drops-tail-receipts") {
                receipts.clear();
            }
            head.position = paused.end;
            head.replace_contents(documents.existing()?.map(Live::contents));
            head.properties = properties;
            head.purging.hidden_since = hidden_since;
            (Update::Replace(documents), outputs)
        }
        Change::Metadata(update) => {
            if !head.update_metadata(update) && receipt.is_none() {
                return Ok(());
            }
            (Update::Publish(Vec::new()), Vec::new())
        }
        Change::Purging(change) => {
            match change {
                PurgeChange::Within(time) => head.purging.within = time,
                PurgeChange::Now => head.purging.request = Some(PurgeRequest::Index(paused.end)),
            }
            (Update::Publish(Vec::new()), Vec::new())
        }
    };
    let is_replacement = matches!(update, Update::Replace(_));
    collector.ensure_marker().await?;
    receipts.extend(receipt.clone());
    if planted("metadata-leaves-no-receipt") && !is_replacement {
        receipts.clear();
    }
    if !receipts.is_empty() {
        let (info, output) = collector.store_receipts(receipts).await?;
        head.receipts.push(info);
        outputs.push(output);
    }
    let (revision, schema) = (head.revision, head.contents.as_ref().map(|it| it.schema.clone()));
    let change = HeadChange { head, outputs, update };
    let changed = change_head(tenure, collector, &mut saved, change).await;
    // Once the swap is saved the change stands, even if the tenure has ended meanwhile.
    if saved.head.revision != revision {
        return changed;
    }
    if is_replacement {
        sequencer.restart(schema);
    }
    if let Some(receipt) = receipt {
        last_resend.note(&receipt);
        sequencer.receipts.remember(receipt);
    }
    Ok(())
}
