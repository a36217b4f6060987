//! Open-loop load: requests start on a Poisson schedule whether or not earlier ones have ended,
//! and a request's latency runs from the time it was due.

mod alarm;
pub mod bulk;
pub mod observations;
mod popularity;
mod sender;
pub mod visitor;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;

use anyhow::{Result, anyhow};
use tokio::sync::Semaphore;

use crate::check::ledger::Mix;
use crate::clock::{self, Micros};
use crate::data::filter::Filters;
use crate::plan::Plan;
use crate::target::Target;
use observations::Observations;
pub use popularity::Popularity;
use worker::Worker;

/// Requests in flight, and so connections, in all and for one namespace. The second keeps a
/// stalled namespace from using up the first. Time spent waiting for either counts as latency.
const MAX_IN_FLIGHT: usize = 12_000;
const MAX_QUERIES_PER_NAMESPACE: usize = 2_000;
const MAX_WRITES_PER_NAMESPACE: usize = 4_000;

/// What one thread is given when the number of threads is not: about a third of what it can do.
const ROWS_AND_QUERIES_PER_THREAD: f64 = 8_000.0;

/// Requests of one kind, arriving at a steady mean rate.
pub struct Stream {
    pub name: &'static str,
    /// Requests a second, over all shards.
    pub rate: f64,
    pub popularity: Popularity,
    pub work: Work,
}

#[derive(Clone, Copy)]
pub enum Work {
    /// Each with a filter from a class chosen evenly.
    Queries { top_k: usize, filters: Filters },
    /// The same, ranked by a few words. If they are hybrid, that is fused with the vector's ranking.
    Keywords { top_k: usize, filters: Filters, is_hybrid: bool },
    /// Batch sizes are uniform from one row to twice the mean.
    Writes { mean_rows: f64, mix: Mix },
}

/// What a plan's queries rank by.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ranking {
    Vector,
    Keywords,
    Hybrid,
}

/// What the threads of one run share.
struct Shared {
    target: Arc<Target>,
    streams: Vec<Stream>,
    threads: usize,
    /// Each stream of writes is followed by at most this many probes a second.
    probe_rate: f64,
    resends: u8,
    defers: bool,
    /// Requests due before this are the warm-up.
    measured_from: Micros,
    ends_at: AtomicU64,
    connections: Semaphore,
    /// For each namespace: its queries, then its writes.
    in_flight: Vec<[Semaphore; 2]>,
    progress: [AtomicU64; 2],
}

impl Shared {
    fn new(target: Arc<Target>, streams: Vec<Stream>, plan: &Plan, threads: usize) -> Arc<Self> {
        let limits = [MAX_QUERIES_PER_NAMESPACE, MAX_WRITES_PER_NAMESPACE];
        Arc::new(Self {
            in_flight: target.ledgers.iter().map(|_| limits.map(Semaphore::new)).collect(),
            target,
            streams,
            threads,
            probe_rate: plan.probe_rate,
            resends: plan.resends,
            defers: plan.defers,
            measured_from: clock::now() + clock::micros(plan.warm_up_seconds),
            ends_at: AtomicU64::new(Micros::MAX),
            connections: Semaphore::new(MAX_IN_FLIGHT),
            progress: Default::default(),
        })
    }

    /// Of a run that ended at `end`, before any thread's are added.
    fn no_observations(&self, end: Micros) -> Observations {
        Observations {
            span: self.measured_from..end,
            streams: self.streams.iter().map(|stream| (stream.name, stream.work)).collect(),
            ..Observations::default()
        }
    }
}

/// A load that is being offered.
pub struct Running {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Result<Observations>>>,
}

impl Running {
    pub fn start(
        target: Arc<Target>,
        streams: Vec<Stream>,
        plan: &Plan,
        threads: Option<usize>,
    ) -> Result<Self> {
        let threads =
            threads.unwrap_or_else(|| default_threads(&streams, &target, plan.resends)).max(1);
        let threads = if streams.iter().any(|stream| stream.rate > 0.0) { threads } else { 0 };
        let shared = Shared::new(target, streams, plan, threads);
        let spawn = |_| {
            let shared = shared.clone();
            std::thread::Builder::new().name("load".into()).spawn(|| Worker::run(shared))
        };
        let threads = (0..threads).map(spawn).collect::<Result<_, _>>()?;
        Ok(Self { shared, threads })
    }

    pub fn measured_from(&self) -> Micros {
        self.shared.measured_from
    }

    /// Requests answered and missed since the last call.
    pub fn take_progress(&self) -> [u64; 2] {
        self.shared.progress.each_ref().map(|count| count.swap(0, Ordering::Relaxed))
    }

    /// Offers nothing more from now on, and returns that time.
    pub fn stop(&self) -> Micros {
        let now = clock::now();
        self.shared.ends_at.fetch_min(now, Ordering::Relaxed).min(now)
    }

    /// Stops, and blocks until every request has ended.
    pub fn finish(mut self) -> Result<Observations> {
        let mut all = self.shared.no_observations(self.stop());
        for thread in self.threads.drain(..) {
            all.absorb(thread.join().map_err(|_| anyhow!("a load thread panicked"))??);
        }
        Ok(all)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop();
    }
}

fn default_threads(streams: &[Stream], target: &Target, resends: u8) -> usize {
    let cost = |stream: &Stream| match stream.work {
        Work::Queries { top_k, .. } => stream.rate * (top_k as f64 / 20.0).max(1.0),
        Work::Keywords { top_k, .. } => stream.rate * top_k as f64,
        Work::Writes { mean_rows, .. } => stream.rate * (mean_rows / 10.0).max(1.0),
    };
    let width = (target.data.dimensions() as f64 / 256.0).max(1.0);
    let own_cost = |stream: &Stream| cost(stream) * stream.popularity.share_of(target.shard);
    let total = streams.iter().map(own_cost).sum::<f64>() * width;
    let total = total * f64::from(resends.saturating_add(1));
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    ((total / ROWS_AND_QUERIES_PER_THREAD).ceil() as usize).min(cores)
}
