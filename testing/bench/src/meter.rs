//! What a stretch of work cost: CPU, memory and bucket traffic.

use std::sync::Arc;

use anyhow::Result;
use freshet_local::{KeyKind, LocalCluster, Process, Stats, Usage};
use rustix::time::{ClockId, clock_gettime};

use crate::clock::{self, Micros};
use crate::report::Run;
use crate::target::Target;

const MEBIBYTE: f64 = (1 << 20) as f64;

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
    bucket: Stats,
    hot_log_puts: u64,
}

/// Each live process's id and usage.
struct Group(Vec<(u32, Usage)>);

impl Group {
    fn read(processes: &[Arc<Process>]) -> Self {
        Self(processes.iter().filter_map(|it| Some((it.pid()?, it.usage().ok()?))).collect())
    }

    /// `None` if a process has ended since, taking its counters with it.
    fn cpu_seconds_since(&self, earlier: &Self) -> Option<f64> {
        let total = |group: &Self| group.0.iter().map(|it| it.1.cpu.as_secs_f64()).sum::<f64>();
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
            reading.cluster = Some(ClusterReading {
                nodes: Group::read(&cluster.nodes()),
                indexers: Group::read(&cluster.indexers()),
                emulator: Group::read(&[cluster.bucket()]),
                bucket: cluster.stats().await?,
                hot_log_puts: cluster.traffic(&target.wire.name(0)).await?.of(KeyKind::Log).put,
            });
        }
        Ok(reading)
    }

    pub fn seconds_since(&self, earlier: &Self) -> f64 {
        clock::seconds(self.time - earlier.time)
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
        run.note("generator cores", generator / seconds);
        let (Some(now), Some(then)) = (&self.cluster, &earlier.cluster) else { return };
        let cores = |now: &Group, then| Some(now.cpu_seconds_since(then)? / seconds);
        run.note("emulator cores", cores(&now.emulator, &then.emulator));
        let (nodes, indexers) =
            (cores(&now.nodes, &then.nodes), cores(&now.indexers, &then.indexers));
        run.note("node cores", nodes);
        run.note("indexer cores", indexers);
        let answered = run.per_second(run.queries_in_time);
        run.note("queries/s per core", nodes.zip(indexers).map(|(a, b)| answered / (a + b)));
        run.note("peak node MiB", now.nodes.peak_mebibytes());
        run.note("peak indexer MiB", now.indexers.peak_mebibytes());
        let (all, before) = (&now.bucket.all, &then.bucket.all);
        run.note("bucket GET/s", (all.total.get - before.total.get) as f64 / seconds);
        run.note("bucket PUT/s", (all.total.put - before.total.put) as f64 / seconds);
        run.note("listings", (all.total.list - before.total.list) as f64);
        run.note(
            "roster PUTs",
            (all.of(KeyKind::Roster).put - before.of(KeyKind::Roster).put) as f64,
        );
        run.note("hot log PUT/s", (now.hot_log_puts - then.hot_log_puts) as f64 / seconds);
        let rows = run.series.iter().map(|series| series.total.rows_accepted).sum();
        run.note("write amplification", self.write_amplification(earlier, rows, target));
    }
}
