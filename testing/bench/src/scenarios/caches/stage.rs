//! Loads the data, and then gives the nodes caches of whatever size a run calls for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use freshet_local::{KeyKind, LocalCluster};
use futures::future::join_all;

use crate::drive::{DeviceReads, PageEvictor};
use crate::meter::segment_reads;
use crate::plan::Plan;
use crate::saved::Corpus;
use crate::session::Session;
use crate::target::Target;

/// Each node's threads for searching. It is fixed so that figures do not depend on the machine.
const NODE_THREADS: usize = 8;
const ROOMY_PURGE_DELAY_MS: u64 = 20_000;

/// While loading, merged segments are collected early, so that the live ones can soon be counted.
const LOADING_GRACE_MS: u64 = 3_000;
const USUAL_GRACE_MS: u64 = 30_000;
/// Longer than a namespace waits before its last merges, and than those take to write anything.
pub const MERGES_ARE_OVER: Duration = Duration::from_secs(12);
const MAX_MERGING: Duration = Duration::from_secs(300);

/// Caches are warm once queries have fetched nothing for this long.
const FETCHES_ARE_OVER: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct Stage {
    pub cluster: Arc<LocalCluster>,
    pub target: Arc<Target>,
    /// The size of all segments after loading.
    pub stored_bytes: u64,
    evictor: Option<PageEvictor>,
}

impl Stage {
    /// Loads namespaces of these sizes unless they were kept, and waits until merging is over.
    pub async fn load(session: &mut Session, label: &str, sizes: Vec<u32>) -> Result<Self> {
        let cluster = session.cluster()?;
        ensure_drive(&cluster)?;
        session.report.is_brief = true;
        stop_nodes(&cluster).await;
        cluster.nodes().iter().for_each(|it| it.set_variable("FRESHET_GRACE", LOADING_GRACE_MS));
        cluster.start_all().await?;
        let (source, metric) = (session.source(), session.arguments.data.metric);
        let corpus = Corpus { label: label.to_owned(), source, sizes, metric };
        let target = session.populate_with(corpus).await?;
        let stored_bytes = stored_bytes(session, &target).await?;
        session.report.note("stored segments, MB", stored_bytes as f64 / 1e6);
        Ok(Self { cluster, target, stored_bytes, evictor: None })
    }

    /// Gives the nodes their caches first, and then loads the plan's namespaces. The shares are
    /// of `data_bytes`, so that builds which store rows differently get the same caches.
    pub async fn load_through_caches(
        session: &mut Session,
        data_bytes: u64,
        memory_share: f64,
        disk_share: f64,
    ) -> Result<Self> {
        let cluster = session.cluster()?;
        ensure_drive(&cluster)?;
        let bytes = |share: f64| (data_bytes as f64 * share) as u64;
        let evictor = restart_with(&cluster, bytes(memory_share), bytes(disk_share)).await?;
        let target = session.populate().await?;
        Ok(Self { cluster, target, stored_bytes: data_bytes, evictor: Some(evictor) })
    }

    /// Stops the nodes in good order, which releases their namespaces, and empties their disks.
    pub async fn wipe(&self) -> Result<()> {
        stop_nodes(&self.cluster).await;
        self.cluster.nodes().iter().try_for_each(|node| node.wipe())
    }

    /// Starts the nodes afresh, each with caches of these shares of the stored segments.
    pub async fn restart(&mut self, memory_share: f64, disk_share: f64) -> Result<()> {
        let (memory_bytes, disk_bytes) = (self.bytes(memory_share), self.bytes(disk_share));
        self.evictor = Some(restart_with(&self.cluster, memory_bytes, disk_bytes).await?);
        Ok(())
    }

    pub fn bytes(&self, share: f64) -> u64 {
        (self.stored_bytes as f64 * share) as u64
    }

    /// Offers the plan's queries until they need nothing more from the bucket, or for `limit`.
    pub async fn warm(&self, session: &mut Session, name: &str, limit: Duration) -> Result<()> {
        let plan = session.plan;
        let mut streams = super::traffic(&plan, plan.query_rate);
        streams.truncate(1);
        let fetches = async || Ok(segment_reads(&self.cluster, &self.cluster.stats().await?).get);
        let warm = await_steady(fetches, FETCHES_ARE_OVER, limit);
        session.plan = Plan { seconds: 0.0, warm_up_seconds: 0.0, recall_samples: 0, ..plan };
        session.measure_during(name, &self.target, streams, warm).await?;
        session.plan = plan;
        Ok(())
    }
}

/// Starts the nodes afresh with these caches, and any other process that is not running.
pub async fn restart_with(
    cluster: &LocalCluster,
    memory_bytes: u64,
    disk_bytes: u64,
) -> Result<PageEvictor> {
    stop_nodes(cluster).await;
    let nodes = cluster.nodes();
    for node in &nodes {
        node.set_variable("FRESHET_CACHE_MEMORY", memory_bytes);
        node.set_variable("FRESHET_CACHE_DISK", disk_bytes);
        node.set_variable("FRESHET_THREADS", NODE_THREADS);
        node.set_variable("FRESHET_GRACE", USUAL_GRACE_MS);
        // A node on a small machine makes its allocator thrifty and slow, unless this is set. These
        // nodes stand for large ones, so they get the delay that those have.
        node.set_variable("MIMALLOC_PURGE_DELAY", ROOMY_PURGE_DELAY_MS);
    }
    let folders = nodes.iter().map(|node| node.directory().to_owned()).collect();
    cluster.start_all().await?;
    Ok(PageEvictor::start(folders))
}

fn ensure_drive(cluster: &LocalCluster) -> Result<()> {
    ensure!(
        DeviceReads::under(cluster.node(0).directory()).is_some(),
        "the disk cache must be on a drive: name a folder with --cache-dir"
    );
    Ok(())
}

pub async fn stop_nodes(cluster: &LocalCluster) {
    join_all(cluster.nodes().iter().map(|node| node.terminate())).await;
}

/// Kept data is measured only once. Later the bucket may hold segments that await collection, and
/// every command should give the nodes the same caches.
async fn stored_bytes(session: &Session, target: &Target) -> Result<u64> {
    let cluster = session.cluster()?;
    let keep = session.arguments.data.keep.as_ref();
    let note = keep.map(|folder| folder.join(format!("{}stored-bytes", target.wire.prefix)));
    if let Some(text) = note.as_ref().and_then(|path| std::fs::read_to_string(path).ok()) {
        return Ok(text.parse()?);
    }
    let activity = async || {
        let segments = cluster.stats().await?.all.of(KeyKind::Segments);
        Ok(segments.requests())
    };
    ensure!(await_steady(activity, MERGES_ARE_OVER, MAX_MERGING).await?, "merging does not end");
    let objects = cluster.objects(&format!("namespaces/{}", target.wire.prefix)).await?;
    let segments = objects.iter().filter(|(key, _)| key.contains("/segments/"));
    let bytes: u64 = segments.map(|(_, bytes)| bytes).sum();
    if let Some(path) = note {
        std::fs::write(path, bytes.to_string())?;
    }
    Ok(bytes)
}

/// Waits until `count` has not changed for `quiet`. Returns false if `limit` passes first.
pub async fn await_steady(
    count: impl AsyncFn() -> Result<u64>,
    quiet: Duration,
    limit: Duration,
) -> Result<bool> {
    let started = Instant::now();
    let (mut last, mut changed) = (count().await?, started);
    while changed.elapsed() < quiet {
        if started.elapsed() > limit {
            return Ok(false);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        let now = count().await?;
        if now != last {
            (last, changed) = (now, Instant::now());
        }
    }
    Ok(true)
}
