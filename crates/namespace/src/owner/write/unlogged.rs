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

use std::future::{Ready, ready};
use std::time::Duration;

use bytes::Bytes;
use freshet_format::ObjectId;
use freshet_model::{Error, Metadata, MetadataUpdate, Properties, PurgeChange, WriteOutcome};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::ReceiptsInfo;
use freshet_storage::receipts::Receipt;
use tokio::sync::oneshot;

use super::group_commit::PausedWrites;
use super::queue::Target;
use super::replacement::{Offer, Provenance, Replacement};
use super::swap::{Change, swap};
use super::writer::Writer;
use crate::call::Call;
use crate::failure::{Failure, no_longer_owner, unsettled};
use crate::owner::digests::find_earlier;
use crate::owner::fence::Saved;
use crate::owner::saved_receipts::{Salvage, find_lost_receipts, find_unloaded_receipts, gaps_for};
use crate::owner::tenure::Tenure;
use crate::owner::{deletion, load_notes, purge};
use crate::receipts::descriptions;
use crate::receipts::duplicates::Verdict;
use crate::receipts::identity::Identity;
use crate::receipts::ledger::Issued;
use crate::receipts::recent::Scope;
use crate::replica::Freshness;
use crate::state::{Documents, State};

/// How a change is judged, once writes are paused.
struct Tests<A, H> {
    /// Refuses it, or says whether it would change anything.
    allowed: A,
    /// Says that no client could tell if it were made twice.
    is_harmless: H,
    /// Whether it ends the name's bulk loads even if it finds no namespace.
    ends_loads: bool,
    /// What it could undo, if it is late.
    scope: Scope,
}

impl<A> Tests<A, Ready<bool>> {
    fn new(allowed: A) -> Self {
        Self { allowed, is_harmless: ready(false), ends_loads: false, scope: Scope::Rows }
    }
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
            Change::Replace(Offer::new(nothing, Provenance::Elsewhere))
        };
        let tests = Tests { ends_loads: true, ..Tests::new(allowed) };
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
            let renewed = match saved.head.contents {
                None => deletion::renew_point(&tenure, &collector, &mut saved, taken).await,
                Some(_) => Ok(()),
            };
            let _ = done.send(renewed);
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

    /// Replaces everything, if `allowed` accepts what is there. Only then is `offer` called.
    pub async fn replace(
        &self,
        call: &Call,
        identity: Identity,
        allowed: impl Fn(&State) -> Result<(), Error>,
        offer: impl FnOnce() -> Offer,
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
        let (change, tests) = (|| Change::Replace(offer()), Tests::new(allowed));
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
        let tests = Tests { scope: Scope::Settings, ..Tests::new(allowed) };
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
        let tests = Tests { allowed, is_harmless, ends_loads: false, scope: Scope::Settings };
        let change = || Change::Purging(change);
        self.change(call, identity, &Salvage::default(), tests, describe, change).await
    }

    /// Nothing takes effect before the receipts' verdict. A deletion drops the objects of receipts that its
    /// `salvage` lacks. `describe` is run while writes are paused.
    async fn change(
        &self,
        call: &Call,
        identity: Identity,
        salvage: &Salvage,
        tests: Tests<impl Fn(&State) -> Result<bool, Error>, impl Future<Output = bool>>,
        describe: impl Future<Output = Result<Option<Bytes>, Error>>,
        change: impl FnOnce() -> Change,
    ) -> Result<WriteOutcome, Failure> {
        let Tests { allowed, is_harmless, ends_loads, scope } = tests;
        let earlier = find_earlier(&self.tenure, identity, call.deadline).await;
        let mut paused = self.pause(call.deadline).await?;
        let mut verdict = paused.group_commit.judge_with(salvage, identity, &earlier).await;
        if matches!(verdict, Ok(Verdict::Ambiguous(_))) && is_harmless.await {
            verdict = Ok(Verdict::Apply);
        }
        let answer = match (verdict, self.tenure.replica.read(allowed)?) {
            (Ok(Verdict::Apply), Ok(true)) => {
                paused.group_commit.check_presence(call.presence, identity, scope)?;
                let description = describe.await?;
                return self
                    .apply(call, identity, salvage.lost.clone(), paused, description, change)
                    .await;
            }
            (Ok(Verdict::Apply), Err(absent @ Error::NotFound(_))) if ends_loads => {
                let is_awaited =
                    || paused.group_commit.check_presence(call.presence, identity, scope);
                let owner = (&self.tenure, &self.collector);
                Box::pin(load_notes::cancel(owner, call.deadline, is_awaited)).await?;
                Err(absent)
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
            Change::Replace(offer) => offer.draft()?.outcome,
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
