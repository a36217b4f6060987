//! A namespace in one node's memory. It can answer queries, and cannot write to the bucket.
//!
//! A replica does not know by itself whether it has every acknowledged write. So each method that
//! answers a client takes a [`Freshness`], which vouches for the state that it answers from. That is
//! what lets one type stand for all of these:
//!
//! - a *preview* of a namespace that is opening, which lacks the log and can only
//!   make a [dry run](Replica::dry_run) of a query;
//! - the final state of a handover, which waits to hear that the handover took place;
//! - the owner's own copy, for which its proof vouches;
//! - a *follower's* copy, for which the owner or the bucket vouches, anew for each query;
//! - a [released](crate::released) namespace, for which a read of its head vouches, for one query.
//!
//! Only the last three have a `Freshness` to give, so only they ever answer.

mod audit;
mod freeing;
mod key_lease;
mod overlap;
mod planning;
mod query;
mod recall;
mod shared_scan;
pub(crate) mod subqueries;
mod summary;
mod together;
mod update;
mod usage;
pub(crate) mod work;

use std::sync::{Arc, OnceLock};

use freshet_cache::{NamespaceCache, Residency};
use freshet_model::{Error, MeasuredRecall, Name, Schema};
use freshet_storage::head::Head;
use parking_lot::RwLock;
use tokio::sync::{Mutex as AsyncMutex, watch};

pub(crate) use self::audit::consider_part;
pub(crate) use self::planning::{bind, named};
pub use self::query::Freshness;
pub(crate) use self::recall::measure_recall;
use self::shared_scan::SharedScans;
use self::summary::{Summarised, Summary};
pub(crate) use self::update::{Committed, Step, Superseded, Update};
pub use self::usage::{Activity, Usage};
use crate::context::Context;
use crate::failure::no_longer_owner;
use crate::recall::Measurements;
use crate::state::{Documents, State};
use crate::warming;

/// One node's copy of one namespace.
pub struct Replica {
    context: Arc<Context>,
    name: Name,
    /// `None` until it is loaded, and again once the replica has stopped.
    state: RwLock<Option<State>>,
    /// Of the state that it had when it stopped.
    last_summary: OnceLock<Summarised>,
    /// Held while the next state is derived from the current one. Queries never wait for it.
    updating: AsyncMutex<()>,
    updated: watch::Sender<()>,
    cache: NamespaceCache,
    scans: Arc<SharedScans>,
    usage: Arc<Usage>,
    measurements: Measurements,
    /// The process's count of them when the replica was made, which is before any claim that it serves.
    pub(crate) first_blind_spots: u64,
}

impl Replica {
    /// A replica that holds nothing yet.
    pub fn new(context: Arc<Context>, name: Name) -> Self {
        let usage = Arc::<Usage>::default();
        Self {
            state: RwLock::new(None),
            last_summary: OnceLock::new(),
            updating: AsyncMutex::new(()),
            updated: watch::Sender::new(()),
            cache: context.cache.namespace(&name),
            scans: Arc::new(SharedScans::new(context.host.clone(), usage.clone())),
            usage,
            measurements: Measurements::default(),
            first_blind_spots: context.cluster.blind_spots(),
            context,
            name,
        }
    }

    /// The replica, holding `state`. An owner's replica gets one only in this way, before it is
    /// shared, which is why [stopping](Self::stop) is final.
    pub fn with_state(self, state: State) -> Self {
        warming::adopt(&self.cache, &self.name, &state.documents.segments());
        self.with_unlisted_state(state)
    }

    /// The same, without telling the cache that these segments are the namespace's. They may be out of date.
    pub(crate) fn with_unlisted_state(self, state: State) -> Self {
        self.measurements.follow(state.generation);
        Self { state: RwLock::new(Some(state)), ..self }
    }

    /// Tells the cache again that this replica's segments are the namespace's. The cache believes
    /// whoever spoke last, which may have been a follower that was behind.
    pub async fn list_segments_again(&self) {
        let _updating = self.updating.lock().await;
        if let Ok(documents) = self.documents() {
            warming::adopt(&self.cache, &self.name, &documents.segments());
        }
    }

    /// What the node's caches hold of it.
    pub fn residency(&self) -> Residency {
        self.cache.residency()
    }

    /// Whether its segments are cached and searched by their holders, and not by each replica.
    pub fn is_spread(&self) -> bool {
        self.context.spreads.layout(&self.name).is_some()
    }

    /// What it shares with the node's other namespaces.
    pub fn context(&self) -> &Arc<Context> {
        &self.context
    }

    /// The namespace.
    pub fn name(&self) -> &Name {
        &self.name
    }

    pub(crate) fn cache(&self) -> &NamespaceCache {
        &self.cache
    }

    /// How much it is being used.
    pub fn usage(&self) -> &Arc<Usage> {
        &self.usage
    }

    /// Counts a query towards its place in the caches, and towards more replicas.
    pub(crate) fn note_query(&self) {
        self.cache.note_query();
        self.usage.note_query();
    }

    /// What it has done since it was last asked. Its searching earns the node time for audits, and
    /// its refusals count in the caches, or a namespace that is slow for lack of room would stay so.
    pub fn take_activity(&self) -> Activity {
        let activity = self.usage.take_activity(self.cache.take_disk_reads());
        self.context.audit_budget.earn(activity.searching);
        self.cache.note_refusals(activity.refusals);
        activity
    }

    /// What audits have shown of each vector attribute. It is not proved fresh.
    pub fn measured_recall(&self) -> Vec<MeasuredRecall> {
        self.schema().map_or_else(Vec::new, |schema| self.measurements.measured(&schema))
    }

    /// The lowest of those figures that rests on enough audits to raise an alert.
    pub fn lowest_recall(&self) -> Option<f64> {
        self.measurements.lowest_recall()
    }

    /// The least by which any kind of query is above its attribute's recall target, or 1 if that is not known.
    pub fn recall_margin(&self) -> f64 {
        self.schema().map_or(1.0, |schema| self.measurements.margin(&schema))
    }

    fn schema(&self) -> Option<Arc<Schema>> {
        self.read(|state| Some(state.documents.snapshot()?.schema().clone())).ok().flatten()
    }

    /// Looks at the current state, which may be stale. To answer a client, use a [`Freshness`].
    pub fn read<T>(&self, look: impl FnOnce(&State) -> T) -> Result<T, Error> {
        self.state.read().as_ref().map(look).ok_or_else(no_longer_owner)
    }

    /// The current documents, which may be stale.
    pub fn documents(&self) -> Result<Documents, Error> {
        self.read(|state| state.documents.clone())
    }

    /// Describes the namespace to a client whose update has just been answered, even if the replica
    /// has stopped since. The update is done, so no error says that nothing was.
    pub(crate) fn summary_after_update(&self) -> Result<Summary, Error> {
        let last = || self.last_summary.get().cloned();
        // An unknown outcome has a keyed update sent again, which helps only if another owner could do better.
        let mut summary = match self.read(Summary::of).ok().or_else(last) {
            Some(Ok(Some(summary))) => summary,
            Some(Ok(None)) => return Err(Error::Ambiguous),
            Some(Err(error)) => {
                let reason = "the update has taken effect, but the namespace cannot be described";
                return Err(Error::Damaged(format!("{reason}: {error}")));
            }
            None => return Err(Error::Unsettled("the update could not be read back".into())),
        };
        summary.metadata.recall = self.measurements.measured(&summary.metadata.schema);
        Ok(summary)
    }

    /// Whether it has a state to read.
    pub fn is_serving(&self) -> bool {
        self.state.read().is_some()
    }

    /// Drops the state for good, so that no further request can read it. False if there was none.
    pub fn stop(&self) -> bool {
        let mut held = self.state.write();
        let state = held.take().inspect(|state| _ = self.last_summary.set(Summary::of(state)));
        drop(held);
        self.updated.send_replace(());
        state.is_some()
    }

    /// Moves to the next state in one step, so that a query sees all of the update or none.
    /// `head` is the saved head that the update follows, unless it follows only an entry.
    pub(crate) async fn apply(
        &self,
        update: Update,
        head: Option<&Head>,
    ) -> Result<Superseded, Error> {
        let Self { context, name, .. } = self;
        let _updating = self.updating.lock().await;
        let before = self.documents()?;
        let after = context.persist(|| update.documents_after(context, name, &before)).await?;
        if !matches!(update, Update::Append { .. }) {
            warming::adopt(&self.cache, name, &after.segments());
            freeing::retire(context, &before);
        }
        head.inspect(|head| self.measurements.follow(head.generation));
        let entries = self.change(|state| {
            if let Some(head) = head {
                (state.generation, state.revision) = (head.generation, head.revision);
                state.properties.clone_from(&head.properties);
                state.pinned_replicas = head.pinned_replicas;
                state.has_remains = head.has_remains();
                state.was_deleted = head.is_deleted();
                state.erasures = head.loads.erasures();
            }
            update.install(state, after)
        })?;
        Ok(Superseded { documents: before, entries })
    }

    /// Edits the state in place. It must take no time, since queries wait for it.
    pub(crate) fn change<T>(&self, edit: impl FnOnce(&mut State) -> T) -> Result<T, Error> {
        let output = self.state.write().as_mut().map(edit).ok_or_else(no_longer_owner)?;
        self.updated.send_replace(());
        Ok(output)
    }

    /// Gives a follower's replica a state with other segments. An owner's is never given one, or
    /// it could serve again after it has stopped.
    pub(crate) fn reload(&self, state: State) {
        warming::adopt(&self.cache, &self.name, &state.documents.segments());
        self.measurements.follow(state.generation);
        let old = self.state.write().replace(state);
        old.iter().for_each(|old| freeing::retire(&self.context, &old.documents));
        self.updated.send_replace(());
    }

    /// Is told of every update from now on.
    pub(crate) fn watch(&self) -> watch::Receiver<()> {
        self.updated.subscribe()
    }

    /// Brings the segments into the caches in the background, as far as there is room.
    pub fn start_warming(&self) {
        self.cache.expect_queries();
    }

    /// Takes the segments out of the caches, so that the next query reads the bucket.
    pub(crate) fn purge_cache(&self) {
        self.cache.purge();
    }

    /// See [`NamespaceCache::keep_warm`].
    pub fn keep_warm(&self, heat: f64) {
        self.cache.keep_warm(heat);
    }

    /// See [`NamespaceCache::count_as_followed`].
    pub fn count_as_followed(self: &Arc<Self>) {
        self.cache.count_as_followed(Arc::<Self>::downgrade(self));
    }

    /// See [`NamespaceCache::give_way`].
    pub fn give_way(&self) {
        self.cache.give_way();
    }

    /// Frees what queries that were given up have left behind. Call it now and then.
    pub fn drop_abandoned_searches(&self) {
        self.scans.drop_abandoned();
    }
}
