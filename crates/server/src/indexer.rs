//! An indexer process, without its sockets: a member of the cluster that runs owners' jobs.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_cluster::{
    Callee, Cluster, ClusterConfig, Detour, Incarnation, JoinError, Service, Transport,
};
use freshet_host::Host;
use freshet_storage::indexer::Indexer;
use freshet_storage::lineage::marks::BucketFloors;

/// A running indexer. Cheap to clone.
#[derive(Clone)]
pub struct IndexerNode {
    host: Host,
    cluster: Cluster,
    indexer: Indexer,
}

impl IndexerNode {
    /// Joins the cluster. `memory_bytes` bounds the jobs that run at once.
    pub async fn start(
        host: Host,
        bucket: Bucket,
        transport: Arc<dyn Transport>,
        config: ClusterConfig,
        memory_bytes: u64,
    ) -> Result<Self, JoinError> {
        let config = ClusterConfig { memory_bytes: Some(memory_bytes), ..config };
        let cluster = Cluster::join(host.clone(), bucket.clone(), transport, config).await?;
        cluster.raise_floors_with(BucketFloors(bucket.clone()));
        Ok(Self { cluster, indexer: Indexer::new(host.clone(), bucket, memory_bytes), host })
    }

    /// Its membership.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Leaves the cluster. Owners send the jobs that it had begun to another indexer.
    pub async fn stop(&self) {
        self.cluster.leave().await;
    }
}

#[async_trait]
impl Callee for IndexerNode {
    async fn answer(&self, to: Incarnation, service: Service, body: Bytes) -> Option<Bytes> {
        if self.cluster.view().me != Some(to) {
            return None;
        }
        if let Some(detour) = Detour::asked_by(&body) {
            return Some(self.cluster.pass_on(service, detour, self.host.now()).await);
        }
        match service {
            Service::Cluster => Some(self.cluster.handle(body).await),
            Service::Job => Some(self.indexer.handle(body).await),
            Service::Echo => Some(body),
            Service::Forward | Service::Namespace => None,
        }
    }
}
