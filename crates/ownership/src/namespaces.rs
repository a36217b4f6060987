//! The crate's front door: what a router can ask of this node's namespaces.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_cache::{Cache, Load, Residency};
use freshet_cluster::{Cluster, Incarnation};
use freshet_governor::{Governor, Stage, Tenant};
use freshet_host::{Account, Host, apart, vital};
use freshet_model::request::{QueryRequest, RecallRequest, WriteRequest};
use freshet_model::{
    CopyRequest, Error, MeasuredRecall, Metadata, MetadataUpdate, Name, NamePage, Overview,
    Pinning, PinningStatus, PurgeChange, PurgeStatus, QueryOutcome, Recall, Schema, Size,
    WriteOutcome,
};
use freshet_namespace::{
    Call, Context, Failure, FirstBinding, Identity, Part, PartStatus, Settings,
};
use freshet_search::Purpose;
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::SavedHead;
use freshet_storage::indexer::Indexer;
use freshet_storage::list;
use serde::{Deserialize, Serialize};

use crate::cleanup::census;
use crate::cleanup::dead_pulses;
use crate::cleanup::ended_digests;
use crate::cleanup::live_keys;
use crate::cleanup::sweep::Sweeper;
use crate::follower_rpc::{self, Following, start_follower};
use crate::placement::ReplicaSet;
use crate::registry::Registry;
use crate::registry::intent::{Creation, Intent};
use crate::registry::owned::Owned;
use crate::{controller, copy, overview, peer_service, revocation, stocktaking};

/// An open namespace, for operators.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Its name.
    pub name: Name,
    /// The epoch of this node's ownership.
    pub epoch: u64,
    /// How many segments it has.
    pub segments: usize,
    /// How much it holds.
    pub size: Size,
    /// What the node's caches hold of it.
    #[serde(default)]
    pub cache: Residency,
    /// The other nodes that answer its queries.
    #[serde(default)]
    pub followers: Vec<Incarnation>,
    /// The least number of replicas that it was pinned to, or zero.
    #[serde(default)]
    pub pinned_replicas: usize,
    /// What this node's audits have shown of each vector attribute.
    #[serde(default)]
    pub recall: Vec<MeasuredRecall>,
    /// Which nodes search its segments, if it is spread.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<PartStatus>,
}

/// The namespaces that this node owns. Cheap to clone.
#[derive(Clone)]
pub struct Namespaces {
    pub(crate) registry: Arc<Registry>,
    sweeper: Arc<Sweeper>,
    pub(crate) local_indexer: Indexer,
}

impl Namespaces {
    /// Starts with nothing open.
    pub fn start(
        host: Host,
        bucket: Bucket,
        cache: Cache,
        cluster: Cluster,
        settings: Settings,
    ) -> Self {
        let local_indexer = Indexer::new(host.clone(), bucket.clone(), settings.local_job_bytes());
        let context = Context::new(host.clone(), bucket, cache, cluster, settings);
        let registry = Registry::new(context, follower_rpc::upstream);
        let sweeper = Sweeper::new(registry.clone());
        host.detach(vital::task("controller", controller::run(registry.clone())));
        let audits = freshet_namespace::audit_cache(registry.context.clone());
        let revocations = revocation::run(registry.clone());
        host.detach(vital::task("audits and revocations", async {
            _ = futures::join!(audits, revocations)
        }));
        host.detach(vital::task("sweeps", sweeper.clone().run()));
        host.detach(vital::task("stocktaking", stocktaking::run(registry.clone())));
        host.detach(vital::task("wanted openings", registry.clone().open_wanted()));
        host.detach(vital::task("digests", ended_digests::run(registry.context.clone())));
        host.detach(vital::task("census", census::run(registry.context.clone(), sweeper.clone())));
        host.detach(vital::task("live keys", live_keys::run(registry.context.clone())));
        host.detach(vital::task("dead pulses", dead_pulses::run(registry.context.clone())));
        Self { registry, sweeper, local_indexer }
    }

    /// How much is asked of this node's caches.
    pub fn cache_load(&self) -> Load {
        self.registry.context.cache.load()
    }

    /// How long a query would wait here for a thread and for the disk. Routers choose replicas by it.
    pub fn query_delay(&self) -> Duration {
        let context = &self.registry.context;
        context.host.search_delay() + context.cache.disk_delay()
    }

    /// What they share.
    pub fn context(&self) -> &Context {
        &self.registry.context
    }

    /// The node's memory.
    pub fn memory(&self) -> &Governor {
        &self.registry.context.memory
    }

    /// Whether this node owns `name`, and has opened it.
    pub fn owns(&self, name: &Name) -> bool {
        self.registry.is_opening(name) == Some(false)
    }

    /// Whether this node owns `name` or is opening it.
    pub fn holds(&self, name: &Name) -> bool {
        self.registry.holds(name)
    }

    /// Whether a request for `name` had best wait here. An opening, such as a sweep's, will probably
    /// only find the owner that this node is following, and takes a read of the head to do so.
    pub fn is_likely_owner(&self, name: &Name) -> bool {
        match self.registry.is_opening(name) {
            Some(true) => self.followed_owner(name).is_none(),
            Some(false) => true,
            None => false,
        }
    }

    /// Answers one query or several from one snapshot.
    pub async fn query(
        &self,
        call: &Call,
        request: &QueryRequest,
    ) -> Result<QueryOutcome, Failure> {
        match self.registry.serving(&call.name) {
            Some(owned) => owned.for_request().query(call, request, false).await,
            None => apart(|| self.open_and_query(call, request)).await,
        }
    }

    /// Counts queries that were refused on their way to this node's replica of `name`, if it has one.
    pub fn note_refusals(&self, name: &Name, count: u64) {
        if let Some(owned) = self.registry.serving(name) {
            owned.owner.replica().usage().note_refusals(count);
        } else if let Some(follower) = self.registry.follower(name) {
            follower.replica().usage().note_refusals(count);
        }
    }

    /// Notes that a load balancer sent a request for `name` to `node`. If it keeps doing so, the namespace moves there.
    pub fn note_entrance(&self, name: &Name, node: Incarnation) {
        self.registry.entrances.lock().note(name, node, self.registry.context.host.now());
    }

    /// Starts following `name` in the background, unless this node owns or follows it already.
    /// That lasts through changes of `owner`, until it is ended or this node becomes the owner.
    pub fn follow(&self, name: &Name, owner: Incarnation) {
        let mut followed = self.registry.followed.write();
        if self.registry.serving(name).is_none() {
            followed.insert(name, None, || start_follower(&self.registry, name.clone(), owner));
        }
    }

    /// Stops following `name`.
    pub fn unfollow(&self, name: &Name) {
        self.registry.followed.write().remove(name);
    }

    /// Whether this node follows `name`, and has warmed and caught up. It stays so while the owner
    /// is away, since it then probes the bucket.
    pub fn is_ready_follower(&self, name: &Name) -> bool {
        self.registry.followed.read().get(name).is_some_and(|follower| follower.is_ready())
    }

    /// The member that this node's follower of `name` last heard to be its owner, if that is another.
    pub fn followed_owner(&self, name: &Name) -> Option<Incarnation> {
        let owner = self.registry.followed.read().get(name)?.owner()?;
        let view = self.registry.context.cluster.view();
        (view.member(owner).is_some() && view.me != Some(owner)).then_some(owner)
    }

    /// The namespaces that this node follows.
    pub fn following(&self) -> Vec<Following> {
        self.registry.followed.read().all().map(|follower| Following::of(follower)).collect()
    }

    /// The nodes that answer for `name`, if there are several and this node is one of them.
    pub fn replica_set(&self, name: &Name) -> Option<Arc<ReplicaSet>> {
        if let Some(owned) = self.registry.serving(name) {
            return owned.replica_set();
        }
        let set = self.registry.followed.read().assignment(name)?.set.clone();
        set.followers.contains(&self.registry.context.cluster.view().me?).then_some(set)
    }

    /// As [`Self::query`], on a follower. After [`Failure::Elsewhere`], or the loss of its snapshot, the
    /// owner must be asked.
    pub async fn query_follower(
        &self,
        call: &Call,
        request: &QueryRequest,
    ) -> Result<QueryOutcome, Failure> {
        let follower = self.registry.follower(&call.name).ok_or(Failure::Elsewhere(None))?;
        follower.query(call, request).await
    }

    async fn open_and_query(
        &self,
        call: &Call,
        request: &QueryRequest,
    ) -> Result<QueryOutcome, Failure> {
        self.registry.context.cluster.check_no_outage()?;
        let mut is_in_doubt = false;
        if let Some(follower) = self.registry.stand_in(&call.name) {
            match follower.query(call, request).await {
                // Only an owner can answer, and the claim will say why there is none.
                Err(Failure::Elsewhere(_) | Failure::Error(Error::SnapshotLost)) => {
                    is_in_doubt = follower.last_probed() > call.arrived;
                }
                answer => return answer,
            }
        }
        let purpose = if request.ranks_by_score() { Purpose::Keywords } else { Purpose::Query };
        if let Some(released) = self.registry.open_unclaimed(call, request, purpose).await
            && let Some(answer) = Box::pin(released.query(call, request)).await
        {
            return answer;
        }
        let answer = async {
            self.open_for(purpose, call).await?.for_request().query(call, request, true).await
        };
        match self.beside_dry_run(&call.name, request, answer).await {
            // A stand-in may answer it, once it has caught up.
            Err(Failure::Lasting(error)) if !is_in_doubt => Err(error.into()),
            answer => answer,
        }
    }

    async fn open_for(&self, purpose: Purpose, call: &Call) -> Result<Arc<Owned>, Failure> {
        let intent = Intent { purpose, ..Intent::existing(call.may_claim) };
        let host = &self.registry.context.host;
        let began = host.now();
        let opened = self.registry.open(&call.name, intent, call.deadline).await;
        Account::note(Stage::Bucket, host.now() - began);
        opened
    }

    /// A fresh snapshot for a query across namespaces, and whether this one had to be opened first.
    pub async fn part(&self, call: &Call, request: &QueryRequest) -> Result<(Part, bool), Failure> {
        match self.registry.serving(&call.name) {
            Some(owned) => Ok((owned.for_request().part(call).await?, false)),
            None => Ok((Box::pin(self.open_part(call, request)).await?, true)),
        }
    }

    async fn open_part(&self, call: &Call, request: &QueryRequest) -> Result<Part, Failure> {
        self.registry.context.cluster.check_no_outage()?;
        let purpose = if request.ranks_by_score() { Purpose::KeywordPart } else { Purpose::Part };
        match self.registry.open_unclaimed(call, request, purpose).await {
            Some(released) => Ok(released.into_part(call)),
            None => self.open_for(purpose, call).await?.for_request().part(call).await,
        }
    }

    /// Whether the namespace is marked as a legal hold, which is known even if its rows cannot be read.
    pub async fn is_marked_as_hold(&self, call: &Call) -> Result<bool, Failure> {
        self.open_for(Purpose::Part, call).await?.for_request().is_marked_as_hold(call).await
    }

    /// Awaits `answer`. If that opens the namespace, what `request` will need is fetched meanwhile.
    pub async fn beside_dry_run<T>(
        &self,
        name: &Name,
        request: &QueryRequest,
        answer: impl Future<Output = T>,
    ) -> T {
        // It goes on beside the real search, which then shares the reads that it has in flight.
        let dry_run = async {
            if let Some(preview) = self.registry.preview(name).await {
                let _ = preview.dry_run(request).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            never = dry_run => never,
        }
    }

    /// Applies a write. Dropping the future withdraws one not yet sequenced.
    pub async fn write(
        &self,
        call: &Call,
        request: Arc<WriteRequest>,
        identity: Identity,
    ) -> Result<WriteOutcome, Failure> {
        match self.registry.serving(&call.name) {
            Some(owned) => owned.for_request().write(call, request, identity, None).await,
            None => Ok(Box::pin(self.open_and_write(call, request, identity)).await?.0),
        }
    }

    /// Gives the namespace too, unless there is none and the write would create none.
    async fn open_and_write(
        &self,
        call: &Call,
        request: Arc<WriteRequest>,
        identity: Identity,
    ) -> Result<(WriteOutcome, Option<Arc<Owned>>), Failure> {
        let first = FirstBinding::new(&self.registry.context, call, request.clone());
        let purpose = if request.reads_rows() { Purpose::Query } else { Purpose::Write };
        let intent = Intent::to_change(call.may_claim, Creation::ByWrite(first.clone()), identity);
        let intent = Intent { purpose, ..intent };
        match self.registry.open(&call.name, intent, call.deadline).await {
            Ok(owned) => {
                let outcome =
                    owned.for_request().write(call, request, identity, Some(first)).await?;
                Ok((outcome, Some(owned)))
            }
            Err(Failure::Error(Error::NotFound(_))) => {
                assert!(!first.creates().await?, "a write that creates is never told 'not found'");
                Ok((request.empty_outcome(), None))
            }
            Err(failure) => Err(failure),
        }
    }

    /// Fills the call's namespace with a copy or a branch of another.
    pub async fn copy(
        &self,
        call: &Call,
        request: &CopyRequest,
        identity: Identity,
        refusal: Option<Error>,
    ) -> Result<WriteOutcome, Failure> {
        Box::pin(copy::copy(&self.registry, &self.local_indexer, call, request, identity, refusal))
            .await
    }

    /// The same for a copy that its client polls, with the time at which it ended.
    pub async fn copy_in_background(
        &self,
        call: &Call,
        request: &CopyRequest,
        identity: Identity,
        background: copy::Background,
    ) -> Result<(WriteOutcome, i64), Failure> {
        let (registry, local) = (&self.registry, &self.local_indexer);
        Box::pin(copy::in_background(registry, local, (call, request), identity, background)).await
    }

    /// Deletes the namespace.
    pub async fn delete(&self, call: &Call, identity: Identity) -> Result<(), Failure> {
        Box::pin(self.open_to_change(call, identity).await?.for_request().delete(call, identity))
            .await
    }

    /// Refuses a change for a reason that may not last, and stops its other attempts. If one of those
    /// was applied, this gives its outcome instead.
    pub async fn refuse(
        &self,
        call: &Call,
        identity: Identity,
        refusal: Error,
    ) -> Result<WriteOutcome, Failure> {
        if !identity.may_be_resend() {
            return Err(refusal.into());
        }
        self.open_to_change(call, identity)
            .await?
            .for_request()
            .refuse(call, identity, refusal)
            .await
    }

    /// The answer that this attempt's key has had, for one whose body is gone.
    pub async fn recall_answer(
        &self,
        call: &Call,
        identity: Identity,
    ) -> Result<WriteOutcome, Failure> {
        let owned = self.open_to_change(call, identity).await?;
        Ok(owned.for_request().recall_answer(call, identity).await?)
    }

    /// Refuses a write of about this size, if this node owns `name` and its backlog has no room at present.
    pub fn check_backlog(&self, name: &Name, tenant: Tenant, bytes: u64) -> Result<(), Error> {
        self.registry.serving(name).map_or(Ok(()), |owned| owned.owner.check_backlog(tenant, bytes))
    }

    /// Keeps the other attempts at a change whose customer's key was refused from undoing anything later.
    pub async fn note_unserved(&self, call: &Call, identity: Identity) -> Result<(), Failure> {
        if !identity.may_be_resend() {
            return Ok(());
        }
        let owned = self.open_to_change(call, identity).await?;
        Ok(owned.for_request().note_unserved(call, identity).await?)
    }

    /// How much the namespace holds.
    pub async fn size(&self, call: &Call) -> Result<Size, Failure> {
        Ok(self.open(call).await?.for_request().metadata(call).await?.size)
    }

    /// Describes the namespace, schema included, to a client that may be waiting for its index.
    pub async fn metadata(&self, call: &Call) -> Result<Metadata, Failure> {
        let owned = self.open(call).await?;
        let metadata = owned.for_request().metadata(call).await?;
        if !metadata.up_to_date {
            owned.owner.hasten_indexing();
        }
        let status = self.pinning_status(&owned);
        Ok(Metadata { pinning: metadata.pinning.map(|it| Pinning { status, ..it }), ..metadata })
    }

    fn pinning_status(&self, owned: &Owned) -> PinningStatus {
        owned.plan.lock().status(self.registry.context.host.wall_time())
    }

    /// Applies a schema update, and gives the schema after it.
    pub async fn update_schema(
        &self,
        call: &Call,
        update: Arc<WriteRequest>,
        identity: Identity,
    ) -> Result<Arc<Schema>, Failure> {
        let (outcome, owned) = Box::pin(self.open_and_write(call, update, identity)).await?;
        let owned = owned.ok_or_else(|| not_found(&call.name))?;
        Ok(owned.owner.schema_after_update(call, &outcome).await?)
    }

    /// Changes the namespace's settings, and describes it after that.
    pub async fn update_metadata(
        &self,
        call: &Call,
        update: MetadataUpdate,
        identity: Identity,
    ) -> Result<Metadata, Failure> {
        if update == MetadataUpdate::default() && !matches!(identity, Identity::Keyed { .. }) {
            return self.metadata(call).await;
        }
        let owned = self.open_to_change(call, identity).await?;
        let status = self.pinning_status(&owned);
        owned.for_request().update_metadata(call, identity, update, status).await
    }

    /// Says how the purging of deleted rows stands.
    pub async fn purge_status(&self, call: &Call) -> Result<PurgeStatus, Failure> {
        // It asks the bucket whether that keeps old versions.
        self.registry.context.cluster.check_no_outage()?;
        let opened = self.open(call).await;
        self.or_deleted(call, opened).await?.for_request().purge_status(call).await
    }

    /// Changes when deleted rows are purged, and then says how that stands.
    pub async fn change_purging(
        &self,
        call: &Call,
        change: PurgeChange,
        identity: Identity,
    ) -> Result<PurgeStatus, Failure> {
        let mut opened = self.open_to_change(call, identity).await;
        if change == PurgeChange::Now {
            opened = self.or_deleted(call, opened).await;
        }
        opened?.for_request().change_purging(call, identity, change).await
    }

    /// Opens a deleted namespace whose head keeps nothing, which other requests are spared.
    async fn or_deleted(
        &self,
        call: &Call,
        opened: Result<Arc<Owned>, Failure>,
    ) -> Result<Arc<Owned>, Failure> {
        if let Err(Failure::Error(Error::NotFound(_))) = &opened
            && let Some(saved) = SavedHead::read(&self.registry.context.bucket, &call.name).await?
            && saved.head.is_deleted()
        {
            let intent = Intent { creation: Creation::Always, ..Intent::existing(call.may_claim) };
            return self.registry.open(&call.name, intent, call.deadline).await;
        }
        opened
    }

    /// Opens the namespace, and starts bringing the rest of it into the caches.
    pub async fn warm(&self, call: &Call) -> Result<(), Failure> {
        self.open(call).await?.for_request().warm(call).await
    }

    /// Takes the namespace out of this node's caches.
    pub async fn purge_cache(&self, call: &Call) -> Result<(), Failure> {
        self.open(call).await?.for_request().purge_cache(call).await
    }

    /// Measures recall.
    pub async fn recall(&self, call: &Call, request: &RecallRequest) -> Result<Recall, Failure> {
        Box::pin(self.open(call).await?.for_request().recall(call, request)).await
    }

    /// Up to `limit` of the `wanted` names that come after `after`. Any node can list.
    pub async fn list(
        &self,
        wanted: list::Wanted<'_>,
        after: Option<&str>,
        limit: usize,
    ) -> Result<NamePage, Error> {
        let context = &self.registry.context;
        context.cluster.check_no_outage()?;
        let listing =
            list::list(&context.host, &context.bucket, self.with_index(wanted), after, limit);
        context.cluster.unless_outage(Box::pin(listing)).await?
    }

    /// The same for those that have changed at or after `since`, with the time from which the next call may go on.
    pub async fn list_changed(
        &self,
        (wanted, since): (list::Wanted<'_>, i64),
        after: Option<&str>,
        limit: usize,
    ) -> Result<(NamePage, i64), Error> {
        let context = &self.registry.context;
        context.cluster.check_no_outage()?;
        let listing = crate::changed::list(context, (self.with_index(wanted), since), after, limit);
        context.cluster.unless_outage(Box::pin(listing)).await?
    }

    /// Describes each of `names` without opening it. Any node can.
    pub async fn overviews(&self, names: &[Name]) -> Result<Vec<Result<Overview, Error>>, Error> {
        let Context { host, cluster, .. } = &*self.registry.context;
        let gathering = Box::pin(overview::gather(&self.registry, names));
        let gathered = cluster.wait_for_bucket(host.now() + overview::MAX_TIME, gathering).await;
        gathered.unwrap_or_else(|| Err(unavailable("the namespaces' heads could not be read")))
    }

    /// How many `wanted` names there are, up to `limit`.
    pub async fn count(&self, wanted: list::Wanted<'_>, limit: usize) -> Result<usize, Error> {
        let context = &self.registry.context;
        context.cluster.check_no_outage()?;
        let counting = list::count(&context.host, &context.bucket, self.with_index(wanted), limit);
        context.cluster.unless_outage(Box::pin(counting)).await?
    }

    fn with_index<'a>(&self, wanted: list::Wanted<'a>) -> list::Wanted<'a> {
        list::Wanted {
            have_live_keys: self.context().cluster.view().roster.has_live_keys,
            ..wanted
        }
    }

    /// Each open namespace for which `counts` holds, with the replicas that are pinned.
    pub fn pins(&self, counts: impl Fn(&Name) -> bool) -> Vec<(Name, usize)> {
        let counted = self.registry.all_serving().into_iter().filter(|owned| counts(owned.name()));
        counted
            .map(|owned| (owned.name().clone(), owned.owner.tenure().pinned_replicas()))
            .collect()
    }

    /// The open namespaces. This is for operators, and is not proved fresh.
    pub fn status(&self) -> Vec<Status> {
        let status = |owned: Arc<Owned>| {
            let documents = owned.owner.replica().documents().ok()?;
            let snapshot = documents.snapshot()?;
            let (name, epoch) = (owned.name().clone(), owned.owner.tenure().epoch.0.into());
            Some(Status {
                name,
                epoch,
                segments: snapshot.segments().count(),
                size: snapshot.size(),
                cache: owned.owner.replica().residency(),
                followers: owned.replica_set().map_or_else(Vec::new, |set| set.followers.clone()),
                pinned_replicas: owned.owner.tenure().pinned_replicas(),
                recall: owned.owner.replica().measured_recall(),
                parts: owned.owner.parts(),
            })
        };
        self.registry.all_serving().into_iter().filter_map(status).collect()
    }

    /// Answers a `Service::Namespace` call.
    pub async fn handle(&self, body: Bytes) -> Bytes {
        peer_service::answer(&self.registry, &self.sweeper, body).await
    }

    /// Hands every namespace over, and waits until its followers are not needed.
    /// Call it after `Cluster::set_weight(0)` and before `leave`.
    pub async fn drain(&self) {
        controller::drain(&self.registry).await;
    }

    pub(crate) async fn open(&self, call: &Call) -> Result<Arc<Owned>, Failure> {
        if self.registry.serving(&call.name).is_none() {
            self.registry.context.cluster.check_no_outage()?;
        }
        self.registry.open(&call.name, Intent::existing(call.may_claim), call.deadline).await
    }

    pub(crate) async fn open_to_change(
        &self,
        call: &Call,
        identity: Identity,
    ) -> Result<Arc<Owned>, Failure> {
        let intent = Intent::to_change(call.may_claim, Creation::Never, identity);
        self.registry.open(&call.name, intent, call.deadline).await
    }
}
