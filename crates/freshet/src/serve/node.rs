//! `freshet node`: serves the API, routes requests and owns namespaces.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_cache::{Cache, Disk, IoMode, LocalDisk};
use freshet_cluster::{ClusterConfig, Role, SponsorSettings};
use freshet_host::vital;
use freshet_namespace::Settings;
use freshet_server::net::{NetworkThreads, Peers, Server};
use freshet_server::{Limits, Node, NodeSettings, Parts};
use freshet_storage::retention::kept_versions;

use super::audit::AuditArguments;
use super::budget::{Budget, check_size, default_cache_bytes};
use super::{Member, MemberArguments, Stop};
use crate::{allocator, process, units};

/// Those threads talk to the bucket, and run the tasks of membership and of namespaces.
const CORES_FOR_A_TASK_THREAD: usize = 4;

/// The flags of `freshet node`.
#[derive(clap::Args)]
pub struct NodeArguments {
    #[command(flatten)]
    pub(super) member: MemberArguments,
    /// A folder for the disk cache, which may be lost at any time. Without it, only memory is used.
    // The disk serves data that does not fit in memory: with memory for a tenth of it, a query's
    // p50 was 1.8 ms, before queries waited for the roster. The gain over having no disk was not
    // measured there. It is off because only the operator knows of a fast, local folder; the image
    // sets one. Turn it on when the data in use outgrows the memory cache. See
    // journal/cache-disk.md.
    #[arg(long, env = "FRESHET_CACHE_DIR", value_name = "DIR")]
    pub(super) cache_dir: Option<PathBuf>,
    /// The most memory to use. Requests and unindexed writes get what the cache leaves, and are
    /// refused beyond that [default: the limit of the process's control group, or the machine's memory].
    #[arg(long, env = "FRESHET_MEMORY", value_name = "BYTES", value_parser = units::bytes)]
    pub(super) memory: Option<u64>,
    /// The size of the memory cache [default: a quarter of --memory].
    #[arg(long, env = "FRESHET_CACHE_MEMORY", value_name = "BYTES", value_parser = units::bytes)]
    cache_memory: Option<u64>,
    /// The size of the disk cache [default: nine tenths of the room on its disk].
    #[arg(long, env = "FRESHET_CACHE_DISK", value_name = "BYTES", value_parser = units::bytes)]
    pub(super) cache_disk: Option<u64>,
    /// How the disk cache is read. If the system refuses one way, the next is used.
    #[arg(long, env = "FRESHET_CACHE_IO", value_name = "MODE", default_value = "io-uring")]
    cache_io: CacheIo,
    /// Divides the default cache sizes among this many nodes, and leaves more of the disk for
    /// the emulated bucket that such nodes usually share it with.
    #[arg(long, env = "FRESHET_NODES_ON_MACHINE", value_name = "N")]
    pub(super) nodes_on_machine: Option<NonZeroU64>,
    /// Unindexed bytes in a namespace beyond which its writes are refused.
    #[arg(long, env = "FRESHET_BACKLOG_LIMIT", value_name = "BYTES", value_parser = units::bytes)]
    #[arg(default_value_t = Settings::default().backlog_limit_bytes)]
    backlog_limit: u64,
    /// How long an object that is no longer needed stays in the bucket. The value that the
    /// cluster was created with is a minimum.
    #[arg(long, env = "FRESHET_GRACE", value_name = "DURATION", value_parser = units::duration)]
    #[arg(default_value = units::duration_text(Settings::default().grace))]
    grace: Duration,
    /// How soon deleted rows leave the bucket.
    #[arg(long, env = "FRESHET_PURGE_WITHIN", value_name = "DURATION", value_parser = units::period)]
    #[arg(default_value = units::duration_text(Settings::default().purge_within))]
    purge_within: Duration,
    /// The bucket is on Google, has soft delete turned off, and holds no deleted object or old version. Nodes cannot
    /// see that, so without this they call no purge done there.
    #[arg(long, env = "FRESHET_SOFT_DELETE_IS_OFF", value_name = "BOOL")]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1)]
    #[arg(default_value_t = false, default_missing_value = "true")]
    soft_delete_is_off: bool,
    /// How long each namespace's past is kept, so that a copy can be taken as of any time in it. Deleted rows
    /// then stay for that much longer. Without it, only a namespace's deletion can be undone, for 15 minutes.
    #[arg(long, env = "FRESHET_RETENTION", value_name = "DURATION", value_parser = units::period)]
    retention: Option<Duration>,
    /// How long the node keeps a namespace that nobody uses.
    #[arg(long, env = "FRESHET_IDLE_RELEASE", value_name = "DURATION", value_parser = units::duration)]
    #[arg(default_value = units::duration_text(Settings::default().idle_release))]
    idle_release: Duration,
    /// How long a stopping node may take to move its namespaces. It exits 30 s later at most.
    #[arg(long, env = "FRESHET_DRAIN_LIMIT", value_name = "DURATION", value_parser = units::duration)]
    #[arg(default_value = units::duration_text(Settings::default().drain_limit))]
    pub(super) drain_limit: Duration,
    /// The most namespaces to have open. Past seven eighths of it, the least recently used are released.
    #[arg(long, env = "FRESHET_MAX_OPEN_NAMESPACES")]
    #[arg(default_value_t = Settings::default().max_open_namespaces)]
    #[arg(value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..))]
    max_open_namespaces: usize,
    /// Spread a namespace over other nodes before it reaches this size, even if the caches could hold it.
    #[arg(long, env = "FRESHET_PART_LIMIT", value_name = "BYTES", value_parser = units::bytes)]
    part_limit: Option<u64>,
    /// Log PUTs a second. Past this many, busy namespaces group their small writes for up to 750 ms, to save requests.
    #[arg(long, env = "FRESHET_LOG_PUT_BUDGET", value_name = "PUTS")]
    #[arg(default_value_t = Settings::default().log_put_budget)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    log_put_budget: u32,
    /// This node's share of the namespaces, relative to the others'. With 0 it only routes.
    #[arg(long, env = "FRESHET_WEIGHT", default_value_t = 100)]
    weight: u32,
    /// The largest request body, after decompression.
    #[arg(long, env = "FRESHET_MAX_BODY", value_name = "BYTES", value_parser = units::bytes)]
    #[arg(default_value_t = Limits::default().max_body_bytes)]
    max_body: u64,
    /// Refuse every change that neither has an Idempotency-Key header nor comes from a current SDK.
    // It is the only way to stop a delayed attempt that has no header from undoing a later write;
    // no effect on speed was measured. It is off because it refuses `curl` and older SDKs. Turn it on
    // once those send keys, above all if a proxy hides hang-ups. See journal/one-rule-for-resends.md.
    #[arg(long, env = "FRESHET_REQUIRE_IDEMPOTENCY_KEY", value_name = "BOOL")]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1)]
    #[arg(default_value_t = false, default_missing_value = "true")]
    require_idempotency_key: bool,
    /// Move each busy namespace to the node that its requests are sent to.
    // It saves those requests a hop between nodes. It is off because a client that knows only one node would gather
    // its namespaces there. Turn it on behind a load balancer that hashes the namespace. See journal/short-path.md.
    #[arg(long, env = "FRESHET_FOLLOW_LOAD_BALANCER", value_name = "BOOL")]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1)]
    #[arg(default_value_t = false, default_missing_value = "true")]
    follow_load_balancer: bool,
    /// The most threads that serve connections and run brief searches [default: --threads].
    #[arg(long, env = "FRESHET_NETWORK_THREADS", value_parser = clap::value_parser!(u16).range(1..))]
    network_threads: Option<u16>,
    /// A file that names the models which embed and rerank, with their endpoints. Give all nodes the same.
    #[arg(long, env = "FRESHET_MODELS", value_name = "FILE")]
    models: Option<PathBuf>,
    #[command(flatten)]
    audit: AuditArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum CacheIo {
    /// Direct I/O, in batches through io_uring.
    IoUring,
    /// Direct I/O, on a pool of threads.
    Threads,
    /// Through the page cache, on a pool of threads.
    Buffered,
}

impl From<CacheIo> for IoMode {
    fn from(flag: CacheIo) -> Self {
        match flag {
            CacheIo::IoUring => Self::Uring,
            CacheIo::Threads => Self::Threads,
            CacheIo::Buffered => Self::Buffered,
        }
    }
}

/// How long past `--drain-limit` slow clients are waited for. The rest of the stop's margin is for leaving.
const LAST_REPLIES_MARGIN: Duration = Duration::from_secs(10);

/// Serves until SIGTERM or Ctrl-C, then hands every namespace over and leaves.
pub fn run_node(arguments: NodeArguments) -> Result<()> {
    arguments.suit_allocator();
    let arguments = Arc::new(arguments);
    arguments.clone().member.run(
        arguments.task_threads(),
        arguments.drain_limit,
        async move |stop| {
            let sponsors = arguments.member.sponsors.settings(arguments.cache_dir.as_deref());
            if let Some(started) = stop.or(arguments.start(sponsors)).await? {
                arguments.serve(started, &stop).await;
            }
            Ok(())
        },
    )
}

impl NodeArguments {
    /// Call it before any thread starts, since each reads the options once.
    pub(super) fn suit_allocator(&self) {
        // A smaller cache than usual only leaves more room.
        allocator::suit(self.usual_cache_bytes().max(self.cache_memory.unwrap_or(0)));
    }

    pub(super) fn task_threads(&self) -> usize {
        self.member.threads().div_ceil(CORES_FOR_A_TASK_THREAD).max(2)
    }

    pub(super) async fn serve(&self, (server, node, cache): (Server, Node, Cache), stop: &Stop) {
        let patience = self.drain_limit.saturating_add(LAST_REPLIES_MARGIN);
        server.run_node(node, stop.asked(), patience).await;
        cache.close().await;
    }

    /// Call it once, since it locks the cache folder.
    pub(super) async fn start(&self, sponsors: SponsorSettings) -> Result<(Server, Node, Cache)> {
        let memory_bytes = self.memory_bytes();
        check_size(memory_bytes)?;
        self.audit.prepare()?;
        let models =
            self.models.as_deref().map(super::models::load).transpose()?.unwrap_or_default();
        let threads = NetworkThreads::start(self.network_threads())?;
        let Member { host, bucket, server, threads, keys, config } =
            self.member.prepare(Role::Node, self.weight, memory_bytes, threads).await?;
        let cache_bytes = self.cache_memory.unwrap_or(self.usual_cache_bytes());
        let budget = Budget::new(memory_bytes, cache_bytes, self.backlog_limit);
        freshet_server::limit_arriving_messages(budget.request_bytes);
        let cache = Cache::start(host.clone(), bucket.clone(), cache_bytes, self.open_disk()).await;
        // After the cache has set its own limits, which go by its size alone.
        bucket.limit_reads(budget.read_bytes);
        cache.preload().await;
        let transport = Arc::new(Peers::new(host.clone(), threads.clone()));
        let limits = Limits {
            max_body_bytes: self.max_body,
            requires_idempotency_key: self.require_idempotency_key,
            follows_load_balancer: self.follow_load_balancer,
        };
        let records = self.audit.settings(config.name.clone());
        let cluster = ClusterConfig { grace: self.grace, sponsors, ..config };
        if self.member.keys_file.is_some() {
            let earlier = freshet_server::EarlierPrefixes::read(&bucket).await;
            let earlier = earlier.context("cannot read the tenants' earlier prefixes")?;
            earlier.apply_to(&keys);
            let following = earlier.follow(host.clone(), bucket.clone(), keys.clone());
            host.detach(vital::task("earlier prefixes", following));
        }
        let settings = NodeSettings { cluster, namespaces: self.settings(&budget), keys, limits };
        let versions = kept_versions::note_once_seen(host.clone(), bucket.clone());
        let parts = Parts { host: host.clone(), bucket, cache: cache.clone(), transport, models };
        let node = Node::start(parts, settings).await?;
        node.keep_records(records);
        self.cache_dir.iter().for_each(|it| node.spool_bodies_in(it.join("freshet-bodies")));
        host.detach(vital::finite_task("old versions", versions));
        host.detach(vital::task(
            "memory watch",
            budget.watch(host.clone(), node.namespaces().memory().clone(), cache.clone()),
        ));
        Ok((server, node, cache))
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.memory.unwrap_or_else(process::memory_bytes)
    }

    fn usual_cache_bytes(&self) -> u64 {
        default_cache_bytes(self.memory_bytes()) / self.nodes_on_machine.map_or(1, u64::from)
    }

    fn network_threads(&self) -> usize {
        self.network_threads.map_or_else(|| self.member.threads(), usize::from)
    }

    /// The cache disk, unless there is to be none or it cannot be used.
    fn open_disk(&self) -> Option<Arc<dyn Disk>> {
        let folder = self.cache_dir.as_ref()?;
        let limit_bytes = self.cache_disk.unwrap_or_else(|| self.default_cache_disk(folder));
        if limit_bytes == 0 {
            return None;
        }
        let disk = LocalDisk::open(folder, limit_bytes, self.cache_io.into()).inspect_err(|error| {
            metrics::counter!("freshet_cache_disk_failures_total", "operation" => "open").increment(1);
            tracing::warn!(%error, directory = %folder.display(), "running without a disk cache");
        });
        Some(Arc::new(disk.ok()?))
    }

    fn default_cache_disk(&self, folder: &Path) -> u64 {
        let room_bytes = process::disk_room_bytes(folder);
        match self.nodes_on_machine {
            None => room_bytes / 10 * 9,
            Some(nodes) => room_bytes / nodes.get().saturating_mul(8),
        }
    }

    fn settings(&self, budget: &Budget) -> Settings {
        let usual = Settings::default();
        Settings {
            backlog_limit_bytes: self.backlog_limit,
            backlog_memory_bytes: budget.backlog_bytes,
            request_memory_bytes: budget.request_bytes,
            read_memory_bytes: budget.read_bytes,
            grace: self.grace,
            purge_within: self.purge_within,
            soft_delete_is_off: self.soft_delete_is_off,
            retention: self.retention,
            idle_release: self.idle_release,
            drain_limit: self.drain_limit,
            max_open_namespaces: self.max_open_namespaces,
            part_limit_bytes: self.part_limit.unwrap_or(usual.part_limit_bytes),
            log_put_budget: self.log_put_budget,
            search_threads: self.member.threads(),
            ..usual
        }
    }
}

/// The size of the memory cache of a node that has the machine to itself.
#[cfg(feature = "bench")]
pub fn default_cache_memory() -> u64 {
    default_cache_bytes(process::memory_bytes())
}
