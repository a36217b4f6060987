//! What a stretch of work cost: CPU, memory, and the traffic of the cache disk and the bucket.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use freshet_local::{Client, Counts, KeyKind, LocalCluster, Process, Stats, Usage};
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};

use crate::clock::{self, Micros};
use crate::cores;
use crate::drive::DeviceReads;
use crate::report::Run;
use crate::target::Target;

const MEBIBYTE: f64 = (1 << 20) as f64;
const AUDIT_METRIC: &str = "freshet_recall_audit_microseconds_total";
const EVICTIONS_METRIC: &str = "freshet_evictions_total";
const HEALTH_METRIC: &str = "freshet_health_changes_total";
const CROSS_ZONE_METRIC: &str = "freshet_cross_zone_bytes_total";
/// S3's list prices. A listing costs as much as a PUT, and a deletion nothing.
const DOLLARS_PER_PUT: f64 = 5e-6;
const DOLLARS_PER_GET: f64 = 0.4e-6;
const SECONDS_PER_MONTH: f64 = 2.63e6;
const SCRAPE_LIMIT: Duration = Duration::from_millis(250);

/// Names of the figures that scenarios read back from a run. Freshness probes count as queries, and
/// the work done for writes is included.
pub const CPU_MS_A_QUERY: &str = "node CPU ms a query";
pub const DISK_KB_A_QUERY: &str = "KB read from disk a query";
pub const DISK_READS_A_QUERY: &str = "device reads a query";
pub const DEVICE_SHARE: &str = "nodes' share of the bytes read from the device";
pub const GETS_A_QUERY: &str = "segment GETs a query";
pub const BUCKET_KB_A_QUERY: &str = "segment KB fetched a query";
pub const REQUEST_DOLLARS: &str = "dollars a month for requests";
pub const NODE_CORES: &str = "node cores";
pub const INDEXER_CORES: &str = "indexer cores";
pub const NEIGHBOUR_CORES: &str = "neighbour cores";
pub const PEAK_NODE_MIB: &str = "peak node MiB";

/// The counters at one moment.
pub struct Reading {
    time: Micros,
    generator_cpu_seconds: f64,
    /// Only a local cluster can be seen into.
    cluster: Option<ClusterReading>,
}

struct ClusterReading {
    nodes: Group,
    indexers: Group,
    emulator: Group,
    emulator_seconds_waited: Option<f64>,
    bucket: Stats,
    hot_log_puts: u64,
    /// The nodes' requests for segments, which leaves out the indexers'.
    segments: Counts,
    device: Option<DeviceReads>,
    /// Microseconds of audits, evictions, withdrawals, and bytes between zones.
    counters: Option<[f64; 4]>,
}

/// What the nodes have asked of segments in the bucket. Only the GETs are filled in.
pub fn segment_reads(cluster: &LocalCluster, stats: &Stats) -> Counts {
    let mut sum = Counts::default();
    for traffic in cluster.nodes().iter().filter_map(|node| stats.by_client.get(node.name())) {
        sum.get += traffic.of(KeyKind::Segments).get;
        sum.get_bytes += traffic.of(KeyKind::Segments).get_bytes;
    }
    sum
}

/// The sums of the nodes' `counters`. `None` if a node is down or paused.
pub async fn sum_counters<const N: usize>(
    cluster: &LocalCluster,
    counters: [&str; N],
) -> Option<[f64; N]> {
    let nodes = (0..cluster.nodes().len()).map(|node| read_counters(cluster, node, counters));
    let nodes = join_all(nodes).await.into_iter().collect::<Option<Vec<_>>>()?;
    Some(std::array::from_fn(|counter| nodes.iter().map(|it| it[counter]).sum()))
}

/// The same for one node.
pub async fn read_counters<const N: usize>(
    cluster: &LocalCluster,
    node: usize,
    counters: [&str; N],
) -> Option<[f64; N]> {
    scrape(&cluster.client(node).with_timeout(SCRAPE_LIMIT), counters).await
}

/// The same for a node of any cluster.
pub async fn scrape<const N: usize>(node: &Client, counters: [&str; N]) -> Option<[f64; N]> {
    let reply = node.get("/metrics").await.ok()?;
    let text = str::from_utf8(&reply.body).ok()?;
    let value = |line: &str, name| line.strip_prefix(name)?.rsplit(' ').next()?.parse::<f64>().ok();
    Some(counters.map(|name| text.lines().filter_map(|line| value(line, name)).sum()))
}

/// Each live process's id and usage.
struct Group(Vec<(u32, Usage)>);

impl Group {
    fn read(processes: &[Arc<Process>]) -> Self {
        Self(processes.iter().filter_map(|it| Some((it.pid()?, it.usage().ok()?))).collect())
    }

    fn cpu_seconds_since(&self, earlier: &Self) -> Option<f64> {
        self.growth_since(earlier, |usage| usage.cpu.as_secs_f64())
    }

    /// `None` if a process has ended since, taking its counters with it.
    fn growth_since(&self, earlier: &Self, counter: fn(&Usage) -> f64) -> Option<f64> {
        let total = |group: &Self| group.0.iter().map(|it| counter(&it.1)).sum::<f64>();
        let survives = |(pid, _): &(u32, Usage)| self.0.iter().any(|now| now.0 == *pid);
        earlier.0.iter().all(survives).then(|| total(self) - total(earlier))
    }

    fn peak_mebibytes(&self) -> Option<f64> {
        self.0.iter().map(|it| it.1.peak_resident_bytes).max().map(|bytes| bytes as f64 / MEBIBYTE)
    }
}

impl Reading {
    pub async fn take(cluster: Option<&LocalCluster>, target: &Target) -> Result<Self> {
        let own = clock_gettime(ClockId::ProcessCPUTime);
        let generator_cpu_seconds = own.tv_sec as f64 + own.tv_nsec as f64 / 1e9;
        let mut reading = Self { time: clock::now(), generator_cpu_seconds, cluster: None };
        if let Some(cluster) = cluster {
            let bucket = cluster.stats().await?;
            reading.cluster = Some(ClusterReading {
                segments: segment_reads(cluster, &bucket),
                device: cluster.nodes().first().and_then(|it| DeviceReads::under(it.directory())),
                nodes: Group::read(&cluster.nodes()),
                indexers: Group::read(&cluster.indexers()),
                emulator: Group::read(&[cluster.bucket()]),
                emulator_seconds_waited: cluster.bucket().pid().and_then(cores::seconds_waited),
                bucket,
                hot_log_puts: cluster.traffic(&target.wire.name(0)).await?.of(KeyKind::Log).put,
                counters: sum_counters(
                    cluster,
                    [AUDIT_METRIC, EVICTIONS_METRIC, HEALTH_METRIC, CROSS_ZONE_METRIC],
                )
                .await,
            });
        }
        Ok(reading)
    }

    pub fn seconds_since(&self, earlier: &Self) -> f64 {
        clock::seconds(self.time - earlier.time)
    }

    /// That of the nodes, and that of the indexers.
    pub fn cpu_seconds_since(&self, earlier: &Self) -> [Option<f64>; 2] {
        let (Some(now), Some(then)) = (&self.cluster, &earlier.cluster) else { return [None; 2] };
        [now.nodes.cpu_seconds_since(&then.nodes), now.indexers.cpu_seconds_since(&then.indexers)]
    }

    /// Bytes put in the bucket for each byte of f32 vectors in `rows` rows.
    pub fn write_amplification(&self, earlier: &Self, rows: u64, target: &Target) -> Option<f64> {
        let put_bytes = |reading: &Self| Some(reading.cluster.as_ref()?.bucket.all.total.put_bytes);
        let vector_bytes = rows * (size_of::<f32>() * target.data.dimensions()) as u64;
        let put = put_bytes(self)? - put_bytes(earlier)?;
        (rows > 0).then(|| put as f64 / vector_bytes as f64)
    }

    /// Notes in `run` what was spent since `earlier`.
    pub fn account(&self, earlier: &Self, run: &mut Run, target: &Target) {
        let seconds = self.seconds_since(earlier);
        let generator = self.generator_cpu_seconds - earlier.generator_cpu_seconds;
        // The neighbour's threads are in this process.
        run.note(
            "generator cores",
            generator / seconds - run.figure(NEIGHBOUR_CORES).unwrap_or(0.0),
        );
        let (Some(now), Some(then)) = (&self.cluster, &earlier.cluster) else { return };
        let cores = |now: &Group, then| Some(now.cpu_seconds_since(then)? / seconds);
        run.note("emulator cores", cores(&now.emulator, &then.emulator));
        let waited = now.emulator_seconds_waited.zip(then.emulator_seconds_waited);
        let waiting = waited.map(|(now, then)| (now - then).max(0.0) / seconds);
        run.note("emulator threads waiting for a core", waiting);
        let (nodes, indexers) =
            (cores(&now.nodes, &then.nodes), cores(&now.indexers, &then.indexers));
        run.note(NODE_CORES, nodes);
        let counters = now.counters.zip(then.counters).filter(|_| nodes.is_some());
        let [audit_micros, evictions, withdrawals, crossed] =
            [0, 1, 2, 3].map(|index| counters.map(|(now, then)| now[index] - then[index]));
        run.note("of those, auditing recall", audit_micros.map(|micros| micros / 1e6 / seconds));
        if let Some(bytes) = crossed.filter(|bytes| *bytes > 0.0) {
            run.note("KB/s between zones", bytes / 1e3 / seconds);
        }
        run.note(INDEXER_CORES, indexers);
        let answered = run.per_second(run.queries_in_time);
        run.note("queries/s per core", nodes.zip(indexers).map(|(a, b)| answered / (a + b)));
        run.note(PEAK_NODE_MIB, now.nodes.peak_mebibytes());
        run.note("peak indexer MiB", now.indexers.peak_mebibytes());
        let (all, before) = (&now.bucket.all, &then.bucket.all);
        run.note("bucket GET/s", (all.total.get - before.total.get) as f64 / seconds);
        run.note("bucket PUT/s", (all.total.put - before.total.put) as f64 / seconds);
        run.note("listings", (all.total.list - before.total.list) as f64);
        let dollars = |it: &Counts| {
            (it.put + it.list) as f64 * DOLLARS_PER_PUT + it.get as f64 * DOLLARS_PER_GET
        };
        let spent = dollars(&all.total) - dollars(&before.total);
        run.note(REQUEST_DOLLARS, spent / seconds * SECONDS_PER_MONTH);
        run.note(
            "roster PUTs",
            (all.of(KeyKind::Roster).put - before.of(KeyKind::Roster).put) as f64,
        );
        run.note("evictions and withdrawals", evictions.zip(withdrawals).map(|(a, b)| a + b));
        run.note("hot log PUT/s", (now.hot_log_puts - then.hot_log_puts) as f64 / seconds);
        let rows = run.series.iter().map(|series| series.total.rows_accepted).sum();
        run.note("write amplification", self.write_amplification(earlier, rows, target));
        now.account_for_each_query(then, run);
    }
}

impl ClusterReading {
    fn account_for_each_query(&self, earlier: &Self, run: &mut Run) {
        let queries = (run.queries().answered() + run.probes_answered()) as f64;
        if queries == 0.0 {
            return;
        }
        let cpu_seconds = self.nodes.cpu_seconds_since(&earlier.nodes);
        run.note(CPU_MS_A_QUERY, cpu_seconds.map(|seconds| 1e3 * seconds / queries));
        let fetched = self.segments.get_bytes - earlier.segments.get_bytes;
        run.note(GETS_A_QUERY, (self.segments.get - earlier.segments.get) as f64 / queries);
        run.note(BUCKET_KB_A_QUERY, fetched as f64 / 1e3 / queries);
        let bytes = self.nodes.growth_since(&earlier.nodes, |usage| usage.read_bytes as f64);
        let Some(bytes) = bytes.filter(|bytes| *bytes > 0.0) else { return };
        run.note(DISK_KB_A_QUERY, bytes / 1e3 / queries);
        // Linux counts reads for each device but not for each process, so the nodes are charged
        // with the share of the reads that they have of the bytes.
        if let Some((now, then)) = self.device.zip(earlier.device) {
            let share = (bytes / (now.bytes - then.bytes) as f64).min(1.0);
            run.note(DISK_READS_A_QUERY, share * (now.reads - then.reads) as f64 / queries);
            run.note(DEVICE_SHARE, share);
        }
    }
}
