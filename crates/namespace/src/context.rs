//! What all of a node's namespaces share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_cache::Cache;
use freshet_cluster::Cluster;
use freshet_host::{Host, Lane};
use freshet_model::Error;
use freshet_search::Segment;
use tokio::sync::Semaphore;

use crate::Settings;
use crate::pins::Pins;
use crate::write::InheritedReceipts;

/// Namespaces warmed in the background at once. More would only share the same bandwidth.
const CONCURRENT_WARMINGS: usize = 8;

/// How long an owner tries to settle a write to the bucket before it gives the namespace up.
const SETTLE_LIMIT: Duration = Duration::from_secs(120);

/// The pause between rounds of settling, each of which has quick retries of its own.
const SETTLE_PAUSE: Duration = Duration::from_millis(100);

/// Longer than all but the slowest queries, which would only have to fetch the blocks again.
const FORGET_DELAY: Duration = Duration::from_secs(1);

pub struct Context {
    pub host: Host,
    pub bucket: Bucket,
    pub cache: Cache,
    pub cluster: Cluster,
    pub settings: Settings,
    /// The sum of the namespaces' backlogs.
    pub backlog_bytes: Arc<AtomicU64>,
    pub warming: Semaphore,
    pub pins: Pins,
    pub inherited_receipts: InheritedReceipts,
}

impl Context {
    pub fn new(
        host: Host,
        bucket: Bucket,
        cache: Cache,
        cluster: Cluster,
        settings: Settings,
    ) -> Self {
        let (backlog_bytes, warming) = (Arc::default(), Semaphore::new(CONCURRENT_WARMINGS));
        let pins = Pins::new(cache.memory_bytes());
        let inherited_receipts = InheritedReceipts::default();
        Self {
            host,
            bucket,
            cache,
            cluster,
            settings,
            backlog_bytes,
            pins,
            warming,
            inherited_receipts,
        }
    }

    /// Frees the cache space of replaced segments, once the queries that hold them have had time to finish.
    pub fn forget(&self, segments: Vec<Arc<Segment>>) {
        if segments.is_empty() {
            return;
        }
        let (host, cache) = (self.host.clone(), self.cache.clone());
        self.host.detach(async move {
            host.sleep(FORGET_DELAY).await;
            let forget = move || {
                segments.iter().for_each(|old| cache.forget(old.info().contents, &old.blocks()))
            };
            host.compute(Lane::Background, forget).await;
        });
    }

    /// Repeats `attempt` for as long as the bucket is unreachable, up to the settling limit.
    pub async fn persist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, Error> {
        let give_up = self.host.now() + SETTLE_LIMIT;
        loop {
            match attempt().await {
                Err(Error::Unavailable(_)) if self.host.now() < give_up => {}
                result => return result,
            }
            self.host.sleep(self.host.jitter(SETTLE_PAUSE)).await;
        }
    }
}
