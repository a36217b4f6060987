//! Changes that are not written to the log: deletion, the end of a copy, and changes of settings.
//!
//! Each pauses writes and swaps the head, within the owner's epoch. So every write is either committed
//! before it, or judged after it. Each also leaves a receipt as a write does, or a late duplicate could
//! delete a new namespace, or lift a legal hold that was placed since.
//!
//! One that turns out to change nothing ends its pause at once. It needs a proof or a receipt, which
//! take a round trip, and a few such requests a second would otherwise stop all writes.
//!
//! A deletion or a copy moves the head's position past the log that it replaces, like a publish, so
//! seals and collection need no special case.

use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use freshet_format::ObjectId;
use freshet_model::{Error, Metadata, MetadataUpdate, Properties, PurgeChange, WriteOutcome};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::features::FORMAT_8;
use freshet_storage::head::Head;
use freshet_storage::head::{Deletion, ReceiptsInfo};
use freshet_storage::receipts::Receipt;
use freshet_storage::retention::purging::PurgeRequest;
use tokio::sync::oneshot;

use super::group_commit::{GroupCommit, PausedWrites};
use super::queue::Target;
use super::replacement::Replacement;
use super::writer::Writer;
use crate::call::Call;
use crate::context::Context;
use crate::context::SETTLE_LIMIT;
use crate::failure::{Failure, no_longer_owner, unsettled};
use crate::owner::deletion::{self, is_log_foreign};
use crate::owner::digests::find_earlier;
use crate::owner::fence::Saved;
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::retention::{check_room, chosen_period};
use crate::owner::saved_receipts::{
    Salvage, find_lost_receipts, find_unloaded_receipts, gaps_for, store_receipts_of_swap,
};
use crate::owner::tenure::Tenure;
use crate::owner::{overdue, purge};
use crate::receipts::descriptions;
use crate::receipts::duplicates::Verdict;
use crate::receipts::identity::Identity;
use crate::receipts::ledger::Issued;
use crate::replica::{Freshness, Update};
use crate::state::{Documents, State};

enum Change {
    Replace(Box<Replacement>),
    Metadata(MetadataUpdate),
    Purging(PurgeChange),
}

impl Writer {
    /// Deletes the namespace. That is how a damaged one is repaired, so it also drops any receipts
    /// that cannot be read, which would fail every later write that has to be judged by them.
    /// A [gap](Receipt::gap) takes their place.
    pub async fn delete(&self, call: &Call, identity: Identity) -> Result<(), Failure> {
        Box::pin(deletion::prepare(&self.tenure, call.deadline)).await?;
        let (lost, mut unloaded_receipts) = self.survey_receipts(call, true).await?;
        let salvage = Salvage::new(&lost, &unloaded_receipts);
        unloaded_receipts.extend(gaps_for(&lost));
        let allowed = |state: &State| match state.documents {
            Documents::Absent if lost.is_empty() => Err(not_found(&call.name)),
            _ => state.properties.check_writable().map(|()| true),
        };
        let nothing = Replacement {
            documents: Documents::Absent,
            properties: Properties::default(),
            hidden_since: vec![],
            outputs: vec![],
            unloaded_receipts,
            outcome: WriteOutcome::default(),
            undoes: None,
            loan: None,
            is_polled: false,
        };
        let mut is_repeat = true;
        let change = || {
            is_repeat = false;
            Change::Replace(Box::new(nothing))
        };
        let tests = (allowed, ready(false));
        self.change(call, identity, &salvage, tests, ready(Ok(None)), change).await?;
        // The swap has seen to its own delay, but not to that of its confirmation. And the answer to a resend
        // may be the first that the client gets, whichever owner made the deletion.
        let taken = self.tenure.context.host.now() - call.arrived;
        if is_repeat || taken > deletion::SLOW_DELETION {
            self.renew_point(call, taken).await?;
        }
        Ok(())
    }

    /// Sees that the latest deletion has its whole retention before it. This attempt has `taken` so long.
    async fn renew_point(&self, call: &Call, taken: Duration) -> Result<(), Failure> {
        let host = &self.tenure.context.host;
        let (tenure, collector) = (self.tenure.clone(), self.collector.clone());
        let (done, finished) = oneshot::channel();
        host.detach(async move {
            let mut saved = tenure.head.lock().await;
            let _ = done.send(deletion::renew_point(&tenure, &collector, &mut saved, taken).await);
        });
        match host.until(call.deadline, finished).await {
            Ok(Ok(Ok(()))) => Ok(()),
            _ => Err(unsettled().into()),
        }
    }

    /// The objects of receipts that are lost, if the change `passes_gaps`, and the receipts of a log that is not loaded.
    async fn survey_receipts(
        &self,
        call: &Call,
        passes_gaps: bool,
    ) -> Result<(Vec<ReceiptsInfo>, Vec<Receipt>), Error> {
        let unloaded = Box::pin(find_unloaded_receipts(&self.tenure));
        let lost = async {
            if passes_gaps { find_lost_receipts(&self.tenure).await } else { Ok(Vec::new()) }
        };
        let found = Box::pin(futures::future::try_join(lost, unloaded));
        // A damaged namespace is soon released, and its receipts age only while it has an owner.
        tokio::select! {
            biased;
            _ = self.tenure.ended() => Err(no_longer_owner()),
            found = self.tenure.context.host.until(call.deadline, found) => {
                found.map_err(|_| unavailable("the receipts could not be read"))?
            }
        }
    }

    /// Replaces everything, if `allowed` accepts what is there. `replacement` is called only once
    /// nothing can refuse the change, so that a refusal does not cost a copy its segments.
    pub async fn replace(
        &self,
        call: &Call,
        identity: Identity,
        allowed: impl Fn(&State) -> Result<(), Error>,
        replacement: impl FnOnce() -> Replacement,
    ) -> Result<WriteOutcome, Failure> {
        let allowed = |state: &State| allowed(state).map(|()| true);
        let Tenure { context, live_keys, .. } = &*self.tenure;
        let raised = self.tenure.await_first_floor(call.deadline);
        let stored = async {
            let stored =
                context.cluster.wait_for_bucket(call.deadline, live_keys.store_next()).await;
            stored.unwrap_or_else(|| Err(unavailable("the namespace's name is being saved")))
        };
        let (raised, stored) = futures::join!(raised, stored);
        raised.and(stored)?;
        let change = || Change::Replace(Box::new(replacement()));
        let tests = (allowed, ready(false));
        self.change(call, identity, &Salvage::default(), tests, ready(Ok(None)), change).await
    }

    /// Changes the namespace's settings, all in one step. `describe` says how it will be afterwards.
    pub async fn update_metadata(
        &self,
        call: &Call,
        identity: Identity,
        update: MetadataUpdate,
        describe: impl Future<Output = Option<Metadata>>,
    ) -> Result<WriteOutcome, Failure> {
        let allowed = |state: &State| {
            // Otherwise a read-only namespace that is damaged could never be deleted.
            let is_damaged = matches!(state.documents, Documents::Damaged(_));
            if !is_damaged || update.read_only != Some(false) {
                state.documents.clone().into_live(&call.name)?;
            }
            let pinned = self.tenure.pinned_replicas();
            Ok(update.read_only.is_some_and(|it| it != state.properties.read_only)
                || update.retention.is_some_and(|it| it != state.properties.retention)
                || update.pinned_replicas.is_some_and(|it| usize::from(it) != pinned))
        };
        let describe = async { Ok(describe.await.as_ref().map(descriptions::encode)) };
        let mut salvage = Salvage::default();
        if update.read_only == Some(false) {
            let (lost, unloaded) = self.survey_receipts(call, !identity.may_be_old()).await?;
            salvage = Salvage::new(&lost, &unloaded);
        }
        let tests = (allowed, ready(false));
        self.change(call, identity, &salvage, tests, describe, || Change::Metadata(update)).await
    }

    /// Changes when deleted rows are purged.
    pub async fn change_purging(
        &self,
        call: &Call,
        identity: Identity,
        change: PurgeChange,
    ) -> Result<WriteOutcome, Failure> {
        let may_be_deleted = change == PurgeChange::Now;
        let allowed = |state: &State| {
            let may_have_garbage = state.has_remains || state.was_deleted;
            if state.documents.existing()?.is_none() && !(may_be_deleted && may_have_garbage) {
                return Err(not_found(&call.name));
            }
            Ok(change != PurgeChange::Within(self.tenure.purge_within()))
        };
        let status = purge::foresee(&self.tenure, change, call.deadline);
        let describe = async { Ok(Some(descriptions::encode(&status.await?))) };
        let is_harmless = async {
            matches!((change, identity), (PurgeChange::Now, Identity::Numbered { .. }))
                && purge::has_history(&self.tenure, call.deadline).await == Ok(false)
        };
        self.change(call, identity, &Salvage::default(), (allowed, is_harmless), describe, || {
            Change::Purging(change)
        })
        .await
    }

    /// `allowed` refuses the change, or says whether it would change anything. A deletion drops the objects
    /// of receipts that its `salvage` lacks. `describe` is run while writes are paused, and so is
    /// `is_harmless`, which says that no client could tell if the change were made twice.
    async fn change(
        &self,
        call: &Call,
        identity: Identity,
        salvage: &Salvage,
        (allowed, is_harmless): (
            impl Fn(&State) -> Result<bool, Error>,
            impl Future<Output = bool>,
        ),
        describe: impl Future<Output = Result<Option<Bytes>, Error>>,
        change: impl FnOnce() -> Change,
    ) -> Result<WriteOutcome, Failure> {
        let earlier = find_earlier(&self.tenure, identity, call.deadline).await;
        let mut paused = self.pause(call.deadline).await?;
        let mut verdict = paused.group_commit.judge_with(salvage, identity, &earlier).await;
        if matches!(verdict, Ok(Verdict::Ambiguous(_))) && is_harmless.await {
            verdict = Ok(Verdict::Apply);
        }
        let answer = match (verdict, self.tenure.replica.read(allowed)?) {
            (Ok(Verdict::Apply), Ok(true)) => {
                paused.group_commit.check_presence(call.presence, identity)?;
                let description = describe.await?;
                return self
                    .apply(call, identity, salvage.lost.clone(), paused, description, change)
                    .await;
            }
            (Ok(Verdict::Repeat(answer)), _) => answer,
            (Ok(verdict), Ok(true)) => verdict.check_applies().map(|()| WriteOutcome::default()),
            (Ok(_), Ok(_)) => {
                Ok(WriteOutcome { description: describe.await?, ..WriteOutcome::default() })
            }
            (Err(error), _) | (_, Err(error)) => Err(error),
        };
        drop(paused);
        self.answer_unchanged_at(Target::Head, call, identity, answer).await
    }

    /// Swaps the head. That fails if there is a successor, unless the bucket has put our head back,
    /// so the change is then confirmed like an entry.
    async fn apply(
        &self,
        call: &Call,
        identity: Identity,
        lost: Vec<ObjectId>,
        paused: PausedWrites,
        description: Option<Bytes>,
        change: impl FnOnce() -> Change,
    ) -> Result<WriteOutcome, Failure> {
        let (tenure, context) = (&self.tenure, &self.tenure.context);
        context.cluster.last_pause().check_change_held_since(call.arrived)?;
        let change = change();
        let outcome = match &change {
            Change::Replace(replacement) => replacement.outcome.clone(),
            Change::Metadata(_) | Change::Purging(_) => {
                WriteOutcome { description, ..WriteOutcome::default() }
            }
        };
        let issued = Issued::new(identity, Ok(&outcome), true, tenure.age());
        let issued = issued.into_receipts().collect();
        // In its own task, so that a client hanging up cannot leave the head and the replica apart.
        let (done, finished) = oneshot::channel();
        let (payer, bytes) = (call.payer.clone(), outcome.logical_bytes);
        context.host.detach(async move {
            let swapped = swap(paused, (change, identity), issued, &lost).await;
            payer.iter().filter(|_| swapped.is_ok()).for_each(|payer| payer.charge(bytes));
            let _ = done.send(swapped);
        });
        let swapped = context.host.until(call.deadline, finished).await.ok().and_then(Result::ok);
        if let Some(Err(Error::Damaged(_))) = swapped {
            // That is no damage if a successor has swept what we had staged.
            tenure.read(&tenure.replica, call.deadline, |_| ()).await?;
        }
        swapped.ok_or_else(unsettled)??;
        let confirmed = tenure.fence.before_acknowledging(Saved::Change);
        match context.host.until(call.deadline, Box::pin(confirmed)).await {
            Ok(Ok(())) => Ok(outcome),
            _ => Err(unsettled().into()),
        }
    }
}

fn update_metadata(context: &Context, head: &mut Head, update: MetadataUpdate) {
    head.update_metadata(update);
    if let (Some(_), Some(contents)) = (update.retention, &head.contents) {
        let period = chosen_period(context, &head.properties).unwrap_or_default();
        head.restore_points.set_period(contents, period);
    }
}

async fn swap(
    mut paused: PausedWrites,
    (change, identity): (Change, Identity),
    mut issued: Vec<Receipt>,
    lost: &[ObjectId],
) -> Result<(), Error> {
    let GroupCommit { tenure, collector, sequencer, .. } = &mut *paused.group_commit;
    let is_deletion =
        matches!(&change, Change::Replace(it) if matches!(it.documents, Documents::Absent));
    let mut saved = tenure.head.lock().await;
    // Deleting what is absent only drops lost receipts. The deletion that can be undone stays the latest.
    let is_repeat = is_deletion && matches!(tenure.replica.documents()?, Documents::Absent);
    let mut head = tenure.revise(&saved);
    if is_deletion {
        overdue::check_deletion(tenure, &head)?;
        let cluster = tenure.context.cluster.view().roster.cluster_id();
        let pulse = Some(tenure.context.cluster.pulse_mark());
        let is_on = tenure.context.cluster.view().roster.is_on(FORMAT_8);
        let dated = is_on.then(|| (tenure.age(), tenure.context.bucket.time_of_day()));
        head.deletion = Some(Deletion { cluster, pulse, end: paused.end, dated });
        head.receipts.retain(|info| !lost.contains(&info.object));
    }
    let mut receipts = Vec::new();
    let (update, mut outputs) = match change {
        Change::Replace(mut replacement) => {
            check_room(tenure, &head)?;
            issued.append(&mut replacement.unloaded_receipts);
            // Receipts outlive the documents, or a late duplicate would create the namespace again.
            receipts = tenure.replica.read(|state| state.tail_receipts().cloned().collect())?;
            if is_deletion && tenure.replica.documents()?.existing().is_err() {
                // This is the repair, so whatever does not fit the earlier claims may go too.
                head.claims.forget_earlier();
            }
            head.position = paused.end;
            let now = tenure.context.host.wall_time();
            let stamp =
                head.deleted_at.filter(|_| is_repeat).unwrap_or_else(|| sequencer.stamp(now));
            if tenure.context.tracks_changes() {
                Box::pin(replacement.stamp_rows(tenure, stamp)).await?;
            }
            replacement.install(&mut head, stamp, tenure.context.bucket.time_of_day())?;
            // A purge that is running now covers these rows too, and so must wait for their late PUTs.
            if is_deletion && !is_repeat && head.purging.request.is_some() {
                head.purging.asked_at = Some(tenure.context.bucket.time_of_day());
            }
            if !is_deletion && replacement.undoes.is_none() {
                head.last_copy = Some(head.generation);
            }
            head.filled_by = replacement.record(identity, stamp).or(head.filled_by);
            (Update::Replace(replacement.documents), replacement.outputs)
        }
        Change::Metadata(update) => {
            update_metadata(&tenure.context, &mut head, update);
            (Update::Publish(Vec::new()), Vec::new())
        }
        Change::Purging(change) => {
            match change {
                PurgeChange::Within(time) => head.purging.within = time,
                PurgeChange::Now => {
                    head.purging.asked_at = Some(tenure.context.bucket.time_of_day());
                    head.purging.request = Some(PurgeRequest::Index(paused.end));
                    head = head.without_history();
                }
            }
            (Update::Publish(Vec::new()), Vec::new())
        }
    };
    let replacement = match &update {
        Update::Replace(documents) => Some(documents.clone()),
        _ => None,
    };
    // Those of settings hold nothing of any row.
    let encryption = if replacement.is_some() { tenure.encryption()? } else { None };
    receipts.extend(issued.clone());
    // If we die with only the receipts stored, the census finds them.
    let stored = store_receipts_of_swap(collector, &encryption, receipts, is_deletion);
    let tail = |state: &State| Vec::from_iter(state.tail.iter().map(|entry| entry.position));
    let tail = tenure.replica.read(tail).unwrap_or_default();
    let is_foreign = async { is_deletion && Box::pin(is_log_foreign(tenure, &tail)).await };
    let (marked, stored, is_foreign) =
        futures::join!(collector.ensure_marker(), stored, is_foreign);
    marked?;
    if is_foreign {
        head.foreign_log_before = Some(paused.end);
    }
    for (info, output) in stored? {
        head.receipts.push(info);
        outputs.push(output);
    }
    let revision = head.revision;
    let change = HeadChange { head, outputs, update };
    let changed = change_head(tenure, collector, &mut saved, change).await;
    // Once the swap is saved the change stands, even if the tenure has ended meanwhile.
    if saved.head.revision != revision {
        return changed;
    }
    if let Some(documents) = &replacement {
        sequencer.restart(documents);
        overdue::note_filled(tenure, &saved.head);
    }
    for receipt in issued {
        sequencer.ledger.table.remember(receipt);
    }
    if is_deletion && !is_repeat {
        // Under the same lock, or the point could be expired first.
        Box::pin(deletion::renew_point(tenure, collector, &mut saved, SETTLE_LIMIT))
            .await
            .map_err(|_| unsettled())?;
    }
    drop(saved);
    paused.group_commit.charge_receipts();
    Ok(())
}
