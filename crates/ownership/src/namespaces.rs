//! The crate's front door: what a router can ask of this node's namespaces.

use std::sync::Arc;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_cache::Cache;
use freshet_cluster::Cluster;
use freshet_host::Host;
use freshet_model::request::{QueryRequest, RecallRequest, WriteRequest};
use freshet_model::{Error, Metadata, Name, NamePage, QueryOutcome, Recall, Size, WriteOutcome};
use freshet_namespace::context::Context;
use freshet_namespace::tenure::Namespace;
use freshet_namespace::{Call, Failure, Identity, Settings, replica::query};
use freshet_storage::indexer::Indexer;
use freshet_storage::list;
use serde::{Deserialize, Serialize};

use crate::claim::Intent;
use crate::registry::Registry;
use crate::{copy, housekeeping, peer, sweep};

/// The memory for copies that a node does itself because the cluster has no indexer.
const LOCAL_JOB_BYTES: u64 = 512 << 20;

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
}

/// The namespaces that this node owns. Cheap to clone.
#[derive(Clone)]
pub struct Namespaces {
    registry: Arc<Registry>,
    local_indexer: Indexer,
}

impl Namespaces {
    /// Starts with nothing open. No request is made until a namespace is asked for.
    pub fn start(
        host: Host,
        bucket: Bucket,
        cache: Cache,
        cluster: Cluster,
        settings: Settings,
    ) -> Self {
        let local_indexer = Indexer::new(host.clone(), bucket.clone(), LOCAL_JOB_BYTES);
        let registry = Registry::new(Context::new(host.clone(), bucket, cache, cluster, settings));
        host.detach(housekeeping::keep_house(registry.clone()));
        host.detach(sweep::run(registry.clone()));
        Self { registry, local_indexer }
    }

    /// Whether this node owns `name` or is opening it.
    pub fn holds(&self, name: &Name) -> bool {
        self.registry.holds(name)
    }

    /// Answers one query or several from one snapshot.
    pub async fn query(
        &self,
        call: &Call,
        request: &QueryRequest,
    ) -> Result<QueryOutcome, Failure> {
        match self.registry.serving(&call.name) {
            Some(namespace) => {
                namespace.usage.note_request();
                namespace.query(call, request, false).await
            }
            None => Box::pin(self.open_and_query(call, request)).await,
        }
    }

    async fn open_and_query(
        &self,
        call: &Call,
        request: &QueryRequest,
    ) -> Result<QueryOutcome, Failure> {
        let answer = async { self.open(call, false).await?.query(call, request, true).await };
        // It goes on beside the real search, which then shares the reads that it has in flight.
        let rehearsal = async {
            if let Some(preview) = self.registry.preview(&call.name).await {
                let _ = query::rehearse(&self.registry.context, &call.name, preview, request).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            never = rehearsal => never,
        }
    }

    /// Applies a write or a schema update. Dropping the future withdraws one not yet sequenced.
    pub async fn write(
        &self,
        call: &Call,
        request: Arc<WriteRequest>,
        identity: Identity,
    ) -> Result<WriteOutcome, Failure> {
        if let Some(namespace) = self.registry.serving(&call.name) {
            namespace.usage.note_request();
            return namespace.write(call, request, identity).await;
        }
        // A write that would not create the namespace must not leave a head behind.
        let unwritten = request.bind(&call.name, None).map(|batch| batch.is_none());
        let creates = unwritten == Ok(false);
        match self.open(call, creates).await {
            Ok(namespace) => Box::pin(namespace.write(call, request, identity)).await,
            Err(Failure::Error(Error::NotFound(_))) => {
                Ok(unwritten.map(|_| request.empty_outcome())?)
            }
            Err(failure) => Err(failure),
        }
    }

    /// Copies `source` into the call's namespace.
    pub async fn copy(
        &self,
        call: &Call,
        source: &Name,
        identity: Identity,
    ) -> Result<WriteOutcome, Failure> {
        Box::pin(copy::copy(&self.registry, &self.local_indexer, call, source, identity)).await
    }

    /// Deletes the namespace.
    pub async fn delete(&self, call: &Call, identity: Identity) -> Result<(), Failure> {
        Box::pin(self.open(call, false).await?.delete(call, identity)).await
    }

    /// Describes the namespace, schema included.
    pub async fn metadata(&self, call: &Call) -> Result<Metadata, Failure> {
        self.open(call, false).await?.metadata(call).await
    }

    /// Opens the namespace, and starts bringing the rest of it into the caches.
    pub async fn warm(&self, call: &Call) -> Result<(), Failure> {
        let namespace = self.open(call, false).await?;
        namespace.fresh_documents(call.deadline).await?.into_live(&call.name)?;
        namespace.start_warming();
        Ok(())
    }

    /// Measures recall.
    pub async fn recall(&self, call: &Call, request: &RecallRequest) -> Result<Recall, Failure> {
        Box::pin(self.open(call, false).await?.recall(call, request)).await
    }

    /// Up to `limit` names that start with `prefix` and come after `after`. Any node can list.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<NamePage, Error> {
        list::list(&self.registry.context.bucket, prefix, after, limit).await
    }

    /// The open namespaces. This is for operators, and is not proved fresh.
    pub fn status(&self) -> Vec<Status> {
        let status = |namespace: Arc<Namespace>| {
            let documents = namespace.documents().ok()?;
            let snapshot = documents.snapshot()?;
            let (name, epoch) = (namespace.name.clone(), namespace.epoch.0.into());
            Some(Status {
                name,
                epoch,
                segments: snapshot.segments().count(),
                size: snapshot.size(),
            })
        };
        self.registry.all_serving().into_iter().filter_map(status).collect()
    }

    /// Answers a `Service::Namespace` call.
    pub async fn handle(&self, body: Bytes) -> Bytes {
        Box::pin(peer::answer(&self.registry, &body)).await
    }

    /// Hands every namespace over. Call it after `Cluster::set_weight(0)` and before `leave`.
    pub async fn drain(&self) {
        housekeeping::drain(&self.registry).await;
    }

    async fn open(&self, call: &Call, may_create: bool) -> Result<Arc<Namespace>, Failure> {
        let intent = Intent { may_claim: call.may_claim, may_create };
        let namespace = self.registry.open(&call.name, intent, call.deadline).await?;
        namespace.usage.note_request();
        Ok(namespace)
    }
}
