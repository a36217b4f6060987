//! The owner of a namespace: a replica, with a writer, a publisher and a collector.
//!
//! This type only starts those parts and passes requests to them. Each runs in a task of its own,
//! which no client's hang-up can cancel. If the writer or the publisher stops, the [`Tenure`] ends.

pub(crate) mod backlog;
pub(crate) mod collect;
pub(crate) mod copy;
mod deletion;
pub(crate) mod description;
pub(crate) mod digests;
pub(crate) mod early_receipts;
pub(crate) mod ending;
pub(crate) mod fence;
pub(crate) mod head_change;
pub(crate) mod index;
mod inherited_keys;
pub(crate) mod leaving;
mod live_keys;
pub(crate) mod load;
mod load_notes;
mod outlines;
mod overdue;
pub(crate) mod part;
pub(crate) mod purge;
mod query;
mod recovered_receipts;
pub(crate) mod renewals;
pub(crate) mod retention;
pub(crate) mod saved_receipts;
pub(crate) mod spreader;
pub(crate) mod tenure;
pub(crate) mod write;

use std::sync::Arc;

use freshet_cluster::Incarnation;
use freshet_format::ObjectId;
use freshet_governor::Tenant;
use freshet_host::Instant;
use freshet_model::request::{LoadId, QueryRequest, RecallRequest, WriteRequest};
use freshet_model::{
    CopyRequest, Error, Metadata, MetadataUpdate, Overview, Pinning, PinningStatus, PurgeChange,
    PurgeStatus, QueryOutcome, Recall, Schema, Size, WriteOutcome,
};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::{Aspect, Head, SavedHead};
use freshet_storage::indexer::Indexer;
use freshet_storage::position::Position;
use freshet_storage::retention::copies::{CopyId, FinishedCopy};
use freshet_storage::retention::loan::Loan;
use freshet_storage::retention::purging::AT_ONCE;
use serde::de::DeserializeOwned;

use crate::call::Call;
use crate::failure::{Failure, unsettled};
use crate::feed::{Applied, Confirmation, News, Pull};
use crate::owner::collect::Collector;
use crate::owner::copy::borrowing::Borrower;
use crate::owner::copy::choice::Asker;
use crate::owner::copy::incoming::StagedCopy;
use crate::owner::copy::outgoing::OutgoingCopies;
use crate::owner::copy::rewind::{Rewind, Source};
use crate::owner::early_receipts::EarlyReceipts;
use crate::owner::fence::floor_keeper::FirstFloor;
use crate::owner::head_change::{HeadChange, change_head, record_creation};
use crate::owner::index::PublisherHandle;
use crate::owner::leaving::Leaving;
use crate::owner::load::Loads;
use crate::owner::tenure::Tenure;
use crate::owner::write::{FirstBinding, Writer};
use crate::receipts::descriptions::described;
use crate::receipts::identity::Identity;
use crate::replica::{Replica, measure_recall};
use crate::spread::layout::PartStatus;
use crate::state::{Documents, State};

/// A namespace that this node may answer for and change.
pub struct Owner {
    replica: Arc<Replica>,
    tenure: Arc<Tenure>,
    writer: Writer,
    publisher: PublisherHandle,
    collector: Arc<Collector>,
    outgoing_copies: Arc<OutgoingCopies>,
    borrower: Arc<Borrower>,
    loads: Arc<Loads>,
}

impl Owner {
    /// Starts serving. `saved` names this node, no earlier owner can still answer or commit, and
    /// `replica` holds all that they did commit. It is consumed, so it serves for one tenure only.
    /// After a handover, `handed_over_at` is where the last owner's log ended.
    pub fn start(
        replica: Replica,
        saved: SavedHead,
        floor: FirstFloor,
        handed_over_at: Option<Position>,
    ) -> Self {
        let state = replica.read(State::clone).expect("a replica is loaded before it is promoted");
        let (replica, head) = (Arc::new(replica), saved.head.clone());
        let tenure = Arc::new(Tenure::new(replica.clone(), &state, (saved, floor), handed_over_at));
        let collector = Collector::start(tenure.clone());
        outlines::complete_inherited(&tenure, &collector, &state);
        let writer = Writer::start(tenure.clone(), collector.clone(), &state, &head);
        let publisher = PublisherHandle::start(tenure.clone(), collector.clone(), &head);
        let outgoing_copies = OutgoingCopies::start(tenure.clone(), collector.clone(), &head);
        let borrower = Borrower::new(tenure.clone(), collector.clone());
        if !state.documents.borrowed_segments().is_empty() {
            borrower.start();
        }
        let loads = Arc::new(Loads::new(tenure.clone(), collector.clone()));
        Self { replica, tenure, writer, publisher, collector, outgoing_copies, borrower, loads }
    }

    /// Call it if the replica was a follower's, so that no replay has looked at the keys of its tail.
    pub fn check_inherited_keys(&self) {
        let check = inherited_keys::check(self.tenure.clone(), self.collector.clone());
        self.tenure.context.host.detach(check);
    }

    /// Spares the first change its read of the receipts.
    pub fn with_receipts(self, early: Option<EarlyReceipts>) -> Self {
        *self.tenure.early_receipts.lock() = early;
        self
    }

    /// Its copy of the namespace.
    pub fn replica(&self) -> &Arc<Replica> {
        &self.replica
    }

    /// Its right to the namespace, which is also what vouches for the replica's freshness.
    pub fn tenure(&self) -> &Arc<Tenure> {
        &self.tenure
    }

    /// What deletes its garbage.
    pub fn collector(&self) -> &Arc<Collector> {
        &self.collector
    }

    /// See [`Replica::query`].
    pub fn query(
        &self,
        call: &Call,
        request: &QueryRequest,
        was_cold: bool,
    ) -> impl Future<Output = Result<QueryOutcome, Failure>> {
        query::answer(&self.tenure, call, request, was_cold)
    }

    /// A fresh snapshot, for a query across namespaces.
    pub async fn part(&self, call: &Call) -> Result<part::Part, Failure> {
        part::Part::new(&self.tenure, call).await
    }

    /// Whether it is marked as a legal hold, which is known even if its rows cannot be read.
    pub async fn is_marked_as_hold(&self, call: &Call) -> Result<bool, Failure> {
        part::is_marked_as_hold(&self.tenure, call).await
    }

    /// Spreads the namespace over other nodes if it has outgrown this one. Call it now and then.
    pub fn spread_if_large(&self) {
        self.tenure.spreader.start_if_needed();
    }

    /// Where its parts are, if it is spread.
    pub fn parts(&self) -> Vec<PartStatus> {
        let layout = self.tenure.context.spreads.layout(&self.tenure.name);
        layout.map_or_else(Vec::new, |layout| layout.parts(self.tenure.incarnation))
    }

    /// Answers a follower's question exactly as it would a query.
    pub async fn confirm(&self, deadline: Instant) -> Result<Confirmation, Failure> {
        let tenure = &self.tenure;
        let applied = tenure.look(deadline, Applied::of).await?;
        tenure.before_reply(Aspect::Contents, deadline).await?;
        Ok(Confirmation { applied, handed_over_at: tenure.feed.handed_over_at })
    }

    /// What has happened since a follower last asked. If nothing has, it waits a little.
    pub async fn pull(&self, pull: Pull) -> Result<News, Error> {
        self.tenure.feed.pull(pull).await
    }

    /// Keeps the feed's first items for the last owner's follower, which is about to ask for them.
    pub fn expect_follower(&self, follower: Incarnation) {
        self.tenure.feed.expect(follower);
    }

    /// Describes the namespace, schema included.
    pub async fn metadata(&self, call: &Call) -> Result<Metadata, Failure> {
        let metadata = self.replica.metadata(&*self.tenure, call.deadline).await?;
        self.tenure.await_floor(call.deadline).await?;
        Ok(metadata)
    }

    /// Has the writes so far indexed promptly, however many small folds the node is making.
    pub fn hasten_indexing(&self) {
        self.publisher.note_awaited(self.tenure.context.host.now());
    }

    /// Changes the namespace's settings. Once it is read-only, no write commits. The reply gives
    /// `status` as that of any pinning.
    pub async fn update_metadata(
        &self,
        call: &Call,
        identity: Identity,
        update: MetadataUpdate,
        status: PinningStatus,
    ) -> Result<Metadata, Failure> {
        let describe_after = |update: MetadataUpdate| async move {
            let MetadataUpdate { pinned_replicas, read_only, makes_hold, retention } = update;
            let mut metadata = self.metadata_for_update(call).await?;
            let replicas = pinned_replicas.map_or(self.tenure.pinned_replicas(), usize::from);
            metadata.pinning = (replicas > 0).then_some(Pinning { replicas, status });
            metadata.properties.read_only = read_only.unwrap_or(metadata.properties.read_only);
            metadata.properties.made_as_hold |= makes_hold;
            metadata.properties.retention = retention.unwrap_or(metadata.properties.retention);
            Ok::<_, Error>(metadata)
        };
        let describe = async { describe_after(update).await.ok() };
        let outcome = self.writer.update_metadata(call, identity, update, describe).await?;
        Ok(self.reply_to_update(call, &outcome, describe_after(MetadataUpdate::default())).await?)
    }

    /// A hold can be lifted though its documents cannot be read. The head then describes them.
    async fn metadata_for_update(&self, call: &Call) -> Result<Metadata, Error> {
        match self.replica.summary_after_update() {
            Err(damage @ Error::Damaged(_)) => {
                let saved = self.tenure.context.host.until(call.deadline, self.tenure.head.lock());
                metadata_of_head(&saved.await.map_err(|_| unsettled())?.head).ok_or(damage)
            }
            summary => Ok(summary?.metadata),
        }
    }

    /// The reply to an update of the schema, which this owner has just answered with `outcome`.
    pub async fn schema_after_update(
        &self,
        call: &Call,
        outcome: &WriteOutcome,
    ) -> Result<Arc<Schema>, Error> {
        let present = async { Ok(self.replica.summary_after_update()?.metadata.schema) };
        self.reply_to_update(call, outcome, present).await
    }

    /// The description that came with `outcome`. Failing that, the `present` one, which may show a later change.
    async fn reply_to_update<T: DeserializeOwned>(
        &self,
        call: &Call,
        outcome: &WriteOutcome,
        present: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if let Some(description) = described(outcome) {
            return Ok(description);
        }
        let description = present.await?;
        self.tenure.await_floor_after_change(call.deadline).await?;
        Ok(description)
    }

    /// Says how the purging of deleted rows stands.
    pub async fn purge_status(&self, call: &Call) -> Result<PurgeStatus, Failure> {
        purge::status(&self.tenure, call.deadline).await
    }

    /// Saves `change` in the head. The publisher then acts on it, under this owner or a later one.
    pub async fn change_purging(
        &self,
        call: &Call,
        identity: Identity,
        change: PurgeChange,
    ) -> Result<PurgeStatus, Failure> {
        purge::check_change(change, &self.tenure.context.settings)?;
        let can_never_finish = purge::can_never_finish(&self.tenure).await?;
        let status = match described(&self.writer.change_purging(call, identity, change).await?) {
            Some(status) => status,
            None => purge::status_after_change(&self.tenure, call.deadline).await?,
        };
        let purged_at = status.purged_at.filter(|_| !can_never_finish);
        Ok(PurgeStatus { is_purging: status.is_purging || can_never_finish, purged_at, ..status })
    }

    /// Compares approximate with exact search, on one snapshot.
    pub async fn recall(&self, call: &Call, request: &RecallRequest) -> Result<Recall, Failure> {
        measure_recall(&self.replica, &*self.tenure, call.deadline, request).await
    }

    /// Starts bringing the namespace into the caches, if it exists.
    pub async fn warm(&self, call: &Call) -> Result<(), Failure> {
        self.replica.fresh(&*self.tenure, call.deadline).await?;
        self.replica.start_warming();
        Ok(())
    }

    /// Takes the namespace out of the caches, if it exists.
    pub async fn purge_cache(&self, call: &Call) -> Result<(), Failure> {
        self.replica.fresh(&*self.tenure, call.deadline).await?;
        self.replica.purge_cache();
        Ok(())
    }

    /// Applies a write. Dropping the future before the write is sequenced withdraws it.
    pub async fn write(
        &self,
        call: &Call,
        request: Arc<WriteRequest>,
        identity: Identity,
        first: Option<FirstBinding>,
    ) -> Result<WriteOutcome, Failure> {
        self.writer.write(call, request, identity, first).await
    }

    /// Refuses a change for a reason that may not last, and stops its other attempts. If one of those
    /// has been answered already, the receipts decide instead.
    pub async fn refuse(
        &self,
        call: &Call,
        identity: Identity,
        refusal: Error,
    ) -> Result<WriteOutcome, Failure> {
        self.writer.answer_unchanged(call, identity, Err(refusal)).await
    }

    /// The answer that this attempt's key has had. If it has had none, the outcome is unknown, and nothing is saved.
    pub async fn recall_answer(
        &self,
        call: &Call,
        identity: Identity,
    ) -> Result<WriteOutcome, Error> {
        self.writer.recall_answer(call, identity).await
    }

    /// Refuses a write of about this size, if the backlog has no room for it at present. It reserves nothing.
    pub fn check_backlog(&self, tenant: Tenant, bytes: u64) -> Result<(), Error> {
        let mut backlog = self.tenure().backlog.lock();
        backlog.set_tenant(tenant);
        // The size is a guess, which must not refuse a write for good.
        backlog.check(bytes.min(backlog.batch_limit_bytes() / 2), self.tenure().context.host.now())
    }

    /// Saves the receipt of an attempt that fails because a customer's key is refused.
    pub async fn note_unserved(&self, call: &Call, identity: Identity) -> Result<(), Error> {
        self.writer.note_unserved(call, identity).await
    }

    /// Saves the receipt of a request that starts a copy in the background, unless the receipts refuse it.
    pub async fn note_start(
        &self,
        call: &Call,
        identity: Identity,
        outcome: WriteOutcome,
    ) -> Result<WriteOutcome, Error> {
        self.writer.note_start(call, identity, outcome).await
    }

    /// Deletes the namespace.
    pub async fn delete(&self, call: &Call, identity: Identity) -> Result<(), Failure> {
        self.writer.delete(call, identity).await
    }

    /// The bulk loads that it is receiving.
    pub fn loads(&self) -> &Arc<Loads> {
        &self.loads
    }

    /// Swaps in a load that is ready, unless the namespace has changed since that began. A replacement needs `may_replace`.
    pub async fn commit_load(
        &self,
        call: &Call,
        (id, identity): (LoadId, Identity),
        may_replace: Result<(), Error>,
    ) -> Result<WriteOutcome, Failure> {
        self.loads.commit(&self.writer, call, (id, identity), may_replace).await
    }

    /// Records a copy, and describes a snapshot for it.
    pub async fn describe(&self, asker: Asker, deadline: Instant) -> Result<Source, Failure> {
        if let Some(stamp) = asker.as_of {
            self.writer.close_stamp(stamp, deadline).await?;
        }
        self.outgoing_copies.describe(asker, deadline).await
    }

    /// The namespace as it was when it was deleted, if that is kept and its name is free.
    pub async fn describe_deleted(&self, deadline: Instant) -> Result<Source, Error> {
        let Tenure { context, name, claims, .. } = &*self.tenure;
        let describe = |head: &Head| match head.undeletable(context.bucket.time_of_day()) {
            Some(point) => {
                let (past, claims) = (point.past.clone(), claims.clone());
                Ok(Source::Past(Rewind { past, as_of: head.stamp(), claims }))
            }
            None if head.contents.is_some() => Err(Error::NameInUse(name.to_string())),
            None => Err(not_found(name)),
        };
        self.read_head(deadline, describe).await?
    }

    /// The latest copy into the namespace that ran in the background.
    pub async fn filled_by(&self, deadline: Instant) -> Result<Option<FinishedCopy>, Error> {
        self.read_head(deadline, |head| head.filled_by).await
    }

    /// Looks at a head that has every acknowledged change.
    async fn read_head<T>(&self, deadline: Instant, look: impl Fn(&Head) -> T) -> Result<T, Error> {
        let saved = self.tenure.context.host.until(deadline, self.tenure.head.lock()).await;
        let seen = saved.map(|saved| look(&saved.head));
        let seen = seen.map_err(|_| unavailable("the namespace's head is being changed"))?;
        self.tenure.before_reply(Aspect::Settings, deadline).await?;
        Ok(seen)
    }

    /// The terms on which this namespace would borrow another's segments.
    pub async fn terms_of_loan(&self) -> Result<Loan, Error> {
        self.borrower.terms().await
    }

    /// Keeps `segments` for as long as a borrower may need them. False if they are no longer there to lend.
    pub async fn lend(&self, segments: Vec<ObjectId>, loan: Loan) -> Result<bool, Error> {
        self.outgoing_copies.lend(segments, loan).await
    }

    /// Notes that a copy of this namespace is still running.
    pub fn renew_copy(&self, copy: &CopyId) {
        self.outgoing_copies.renew(copy);
    }

    /// Identifies a copy into this namespace. `None` if that has documents or is read-only, so that it
    /// will be refused.
    pub async fn copy_id(&self, request: &CopyRequest, identity: Identity) -> Option<CopyId> {
        let id = self.any_copy_id(request, identity).await;
        let if_empty = |state: &State| {
            state.properties.check_writable().ok()?;
            let live = state.documents.existing().ok()?;
            live.is_none_or(|live| live.snapshot.size().rows == 0).then_some(())
        };
        self.replica().read(if_empty).ok()??;
        Some(id)
    }

    /// The same, though it be refused.
    pub async fn any_copy_id(&self, request: &CopyRequest, identity: Identity) -> CopyId {
        let Tenure { name, head, .. } = &*self.tenure;
        let generation = head.lock().await.head.last_copy.unwrap_or_default();
        let key = identity.stored_key();
        let request = key.is_none().then(|| CopyId::checksum(request));
        CopyId { destination: name.clone(), generation, key, request }
    }

    /// Stops keeping anything for a copy of this namespace.
    pub async fn forget_copy(&self, copy: CopyId) -> Result<(), Error> {
        self.outgoing_copies.forget(copy).await
    }

    /// Makes `staged` hold the described snapshot of the source. Its tail is folded by an indexer, or by
    /// `fallback` if the cluster has none. After a failure, `staged` keeps the segments that it got.
    pub async fn stage_copy(
        &self,
        staged: &mut StagedCopy,
        request: &CopyRequest,
        source: Source,
        fallback: &Indexer,
    ) -> Result<(), Error> {
        staged.fill(&self.tenure, &self.collector, request, source, fallback).await
    }

    /// Swaps in a complete `staged` copy, if `allowed` accepts the documents that are there.
    pub async fn finish_copy(
        &self,
        call: &Call,
        identity: Identity,
        allowed: impl Fn(&State) -> Result<(), Error>,
        staged: &mut StagedCopy,
    ) -> Result<WriteOutcome, Failure> {
        self.borrower.start();
        self.writer.replace(call, identity, allowed, || staged.offer()).await
    }

    /// The outcome of an earlier change with this idempotency key, once that change is committed.
    /// An attempt that may not be applied is refused.
    pub async fn earlier_outcome(
        &self,
        call: &Call,
        identity: Identity,
    ) -> Result<Option<WriteOutcome>, Failure> {
        self.writer.earlier_outcome(call, identity).await
    }

    /// Makes the head say that the namespace exists, if its creator died between the first entry
    /// and that swap. Listing goes by the head, so this must come before any answer.
    pub async fn finish_creation(&self) -> Result<(), Error> {
        record_creation(&self.tenure, &self.collector, self.tenure.head.lock().await).await
    }

    /// Makes the head say what opening the namespace has shown: that it can be opened, if earlier failures
    /// have put that in doubt, what the entries of an earlier build were, and where the earlier epochs end.
    pub async fn record_opening(&self) -> Result<(), Error> {
        let mut saved = self.tenure.head.lock().await;
        let has_unrecorded_entries = saved.head.old_entries.is_empty()
            && self.tenure.old_entries().is_some_and(|it| !it.is_empty());
        if (saved.head.failed_opens.is_worth_clearing()
            || has_unrecorded_entries
            || saved.head.has_unrecorded_ends())
            && self.replica.documents()?.existing().is_ok()
        {
            let head = self.tenure.revise(&saved);
            let change = HeadChange::bare(head);
            change_head(&self.tenure, &self.collector, &mut saved, change).await?;
        }
        Ok(())
    }

    /// Whether the namespace was set aside, and its pause is over.
    pub fn is_due_for_another_try(&self) -> bool {
        let context = &self.tenure.context;
        let (now, uptime) = (context.host.wall_time(), context.host.now() - context.started);
        let is_over = |saved: &SavedHead| saved.head.failed_opens.is_pause_over(now, uptime);
        matches!(self.replica.documents(), Ok(Documents::Damaged(Error::SetAside { .. })))
            && self.tenure.head.try_lock().is_ok_and(|saved| is_over(&saved))
    }

    /// Whether the namespace was set aside as too large for this node.
    pub fn lacks_memory(&self) -> bool {
        let is_too_large = |state: &State| match state.documents {
            Documents::Damaged(Error::SetAside { lacks_memory, .. }) => lacks_memory,
            _ => false,
        };
        self.replica.read(is_too_large) == Ok(true)
    }

    /// Whether the publisher has been asked to index the tail without its usual delays.
    pub fn is_retiring(&self) -> bool {
        self.publisher.is_retiring()
    }

    /// Asks for that, because the namespace is about to be released; or takes the request back.
    pub fn set_retiring(&self, is_retiring: bool) {
        self.publisher.set_retiring(is_retiring);
    }

    /// Whether the log still holds rows that an earlier owner did not get to index.
    pub fn has_inherited_backlog(&self) -> bool {
        let oldest = self.replica.read(|state| state.tail.front().map(|it| it.position.epoch));
        oldest.is_ok_and(|epoch| epoch.is_some_and(|epoch| epoch < self.tenure.epoch))
    }

    /// When there is next something to index, purge or look for, as a time of day. In doubt, that is at once.
    pub fn next_work(&self) -> Option<i64> {
        if self.collector.is_in_doubt() {
            return Some(AT_ONCE);
        }
        match self.tenure.head.try_lock() {
            Ok(saved) if self.replica.read(|state| state.tail.is_empty()) == Ok(true) => {
                self.tenure.purge_due(&saved.head).unwrap_or(Some(AT_ONCE))
            }
            _ => Some(AT_ONCE),
        }
    }

    /// Whether all is indexed, no purge is due yet, nothing is kept for a copy, and no merge is worth doing.
    pub fn is_compacted(&self) -> bool {
        let Ok(saved) = self.tenure.head.try_lock() else { return false };
        let now = self.tenure.context.host.wall_time();
        let can_wait = |due: Option<i64>| due.is_none_or(|due| due > now);
        let limit_bytes = index::merge_limit_bytes(&self.tenure);
        let look = |state: &State| {
            let is_merged = |snapshot| index::is_merged(snapshot, limit_bytes);
            state.tail.is_empty() && state.documents.snapshot().is_none_or(is_merged)
        };
        self.tenure.purge_due(&saved.head).is_ok_and(can_wait)
            && !saved.head.restore_points.serve_copies()
            && self.replica.read(look) == Ok(true)
    }

    /// Settles the writes in flight and holds back all changes, as the first step of giving the
    /// namespace up. It fails if they do not settle by `deadline`.
    pub async fn begin_leaving(&self, deadline: Instant) -> Result<Leaving<'_>, Error> {
        Leaving::begin(&self.tenure, &self.writer, deadline).await
    }
}

/// The namespace as a listing sees it. `None` if it has no documents.
fn metadata_of_head(head: &Head) -> Option<Metadata> {
    let contents = head.contents.as_ref()?;
    let Overview { rows, logical_bytes, updated_at, properties, .. } = head.overview();
    Some(Metadata {
        schema: contents.schema.clone(),
        size: Size { rows, logical_bytes, unindexed_rows: 0, unindexed_bytes: 0 },
        up_to_date: false,
        life: Some(contents.life()),
        created_at: contents.created_at,
        updated_at: updated_at.unwrap_or(contents.updated_at),
        pinning: None,
        recall: Vec::new(),
        properties,
    })
}
