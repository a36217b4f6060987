//! One command's cluster, data and report: the parts that scenarios are composed of.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use freshet_local::{Client, LocalCluster, Options};
use parking_lot::RwLock;
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::block_in_place;

use crate::arguments::Arguments;
use crate::check::ledger::{Ledger, Window};
use crate::check::statistics::Statistics;
use crate::client::nodes::Nodes;
use crate::client::wire::Wire;
use crate::data::hard::Copies;
use crate::data::{Dataset, Source};
use crate::load::bulk::Bulk;
use crate::load::observations::Observations;
use crate::load::{Ranking, Running, Stream};
use crate::meter::{NEIGHBOUR_CORES, Reading};
use crate::neighbour::Neighbour;
use crate::plan::Plan;
use crate::report::{Report, Run};
use crate::saved::{Corpus, Saved};
use crate::target::Target;
use crate::{clock, cores, progress};

/// The disk cache that a local cluster's nodes divide among them. It is fixed, so that figures
/// depend neither on the free space nor on the defaults of the program measured. A quarter of it
/// holds all that one of the headline's nodes owns and follows.
const CACHE_DISK_BYTES: u64 = 24 << 30;

pub struct Session {
    pub arguments: Arguments,
    pub plan: Plan,
    pub report: Report,
    cluster: Option<Arc<LocalCluster>>,
    /// Each family of namespaces that has been loaded, with its seed.
    loaded: Vec<(Corpus, u32, Arc<Target>)>,
    /// Holds a local cluster's data unless that is to be kept.
    scratch: Option<TempDir>,
    /// Holds the nodes' disk caches, if they are apart from the other data. It is never kept.
    caches: Option<TempDir>,
    /// Those that `--neighbour` disturbs. They are read before this process is pinned to fewer.
    shared_cores: Option<Vec<usize>>,
}

impl Session {
    /// Tells `story` in a new session, and publishes the report. It is an error if any answer was wrong.
    pub async fn play(
        plan: Plan,
        arguments: Arguments,
        cache_memory_bytes: u64,
        story: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let directory = arguments.output_directory();
        let mut session = Self::open(plan, arguments, cache_memory_bytes).await?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let ended = tokio::select! {
            ended = story(&mut session) => ended,
            _ = interrupt.recv() => Err(anyhow!("interrupted")),
            _ = terminate.recv() => Err(anyhow!("terminated")),
        };
        // What was measured before a failure often explains it.
        let report = session.close(ended.is_ok()).await?;
        report.publish(&directory).and(ended)
    }

    /// Starts a local cluster, unless the arguments name a running one.
    async fn open(plan: Plan, arguments: Arguments, cache_memory_bytes: u64) -> Result<Self> {
        let report = Report { plan: format!("{plan:?}"), ..Report::default() };
        let mut session = Self {
            shared_cores: arguments.cluster.neighbour.then(cores::allowed).transpose()?,
            arguments,
            plan,
            report,
            cluster: None,
            loaded: Vec::new(),
            scratch: None,
            caches: None,
        };
        if let Some(directory) = &session.arguments.data.keep {
            std::fs::create_dir_all(directory)?;
        }
        if session.arguments.cluster.urls.is_empty() {
            session.start_cluster(cache_memory_bytes).await?;
        }
        Ok(session)
    }

    async fn start_cluster(&mut self, cache_memory_bytes: u64) -> Result<()> {
        let directory = match &self.arguments.data.keep {
            Some(directory) => directory,
            None => self.scratch.insert(TempDir::with_prefix("freshet-bench-")?).path(),
        };
        let wanted = &self.arguments.cluster;
        let binary = wanted.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let words = |flags: &str| flags.split_whitespace().map(String::from).collect();
        let share = |(name, bytes): (&str, u64)| {
            (name.to_owned(), (bytes / self.plan.nodes.max(1) as u64).to_string())
        };
        let caches = [
            ("FRESHET_CACHE_MEMORY", cache_memory_bytes),
            ("FRESHET_CACHE_DISK", CACHE_DISK_BYTES),
        ];
        if let Some(parent) = &wanted.cache_dir {
            std::fs::create_dir_all(parent)?;
            self.caches = Some(TempDir::with_prefix_in("freshet-caches-", parent)?);
        }
        let node_cores = Some(self.plan.node_cores).filter(|cores| *cores > 0);
        let threads = node_cores.map(|cores| ("FRESHET_THREADS".to_owned(), cores.to_string()));
        // The emulator stands in for other machines, so the nodes' use of this disk must not slow it.
        let disposable =
            ("FRESHET_DISPOSABLE".to_owned(), self.arguments.data.keep.is_none().to_string());
        // The emulator stands for Amazon S3, to which a process sends this by default.
        let checksum = ("AWS_CHECKSUM_ALGORITHM".into(), "crc64nvme".into());
        let options = Options {
            caches: self.caches.as_ref().map(|folder| folder.path().to_owned()),
            environment: caches
                .map(share)
                .into_iter()
                .chain(threads)
                .chain([disposable, checksum])
                .collect(),
            nodes: self.plan.nodes,
            indexers: self.plan.indexers,
            latency: wanted.latency,
            node_flags: words(&format!("{} {}", self.plan.node_flags, wanted.node_flags)),
            indexer_flags: words(&wanted.indexer_flags),
            has_exclusive_names: true,
            ..Options::new(binary, directory)
        };
        eprintln!("starting {} nodes in {}", options.nodes, directory.display());
        let started = clock::now();
        self.cluster = Some(Arc::new(LocalCluster::start(options).await?));
        self.report.note("seconds to start the cluster", clock::seconds(clock::now() - started));
        let cluster = self.cluster()?;
        cluster.bucket().pid().into_iter().for_each(cores::raise_priority_of);
        node_cores.map_or(Ok(()), |each| cores::keep_nodes_apart(&cluster, each))
    }

    /// For scenarios that do things to processes.
    pub fn cluster(&self) -> Result<Arc<LocalCluster>> {
        self.cluster.clone().context("this scenario needs a local cluster: leave out --urls")
    }

    /// A client of each node, whether the cluster is local or not.
    pub fn clients(&self) -> Vec<Client> {
        let (urls, api_key) = self.urls_and_key();
        let bearer = format!("Bearer {api_key}");
        urls.iter().map(|url| Client::new(url).with_header("authorization", &bearer)).collect()
    }

    fn urls_and_key(&self) -> (Vec<String>, String) {
        let given = &self.arguments.cluster;
        match &self.cluster {
            Some(cluster) => (cluster.urls(), cluster.api_key().to_owned()),
            None => (given.urls.clone(), given.api_key.clone()),
        }
    }

    pub fn wants(&self, run: &str) -> bool {
        self.arguments.only.as_ref().is_none_or(|parts| parts.split(',').any(|it| run.contains(it)))
    }

    /// The vectors that the command line asks for.
    pub fn source(&self) -> Source {
        let (data, dimensions) = (&self.arguments.data, self.plan.dimensions);
        let (queries, attributes) = (data.queries.clone(), data.attributes.clone());
        let source = match data.vectors.clone() {
            Some(vectors) => Source::File { vectors, queries, attributes },
            None if data.gaussian => Source::Gaussian { dimensions },
            None => Source::Generated { dimensions },
        };
        let source = match data.copies {
            Some(rows) => source.copied(Copies { rows, spread: data.copy_spread }),
            None => source,
        };
        if self.plan.has_text { Source::WithText(source.into()) } else { source }
    }

    /// Loads the plan's namespaces, and waits until they are indexed.
    pub async fn populate(&mut self) -> Result<Arc<Target>> {
        let (source, sizes, metric) =
            (self.source(), self.plan.sizes(), self.arguments.data.metric);
        self.populate_with(Corpus { label: "bench".into(), source, sizes, metric }).await
    }

    pub async fn populate_with(&mut self, corpus: Corpus) -> Result<Arc<Target>> {
        let kept = self.kept_path(&corpus).map(|path| Saved::take(&path, &corpus));
        let kept = kept.transpose()?.flatten();
        let needs_loading = kept.is_none();
        let seed = self.arguments.data.seed.unwrap_or_else(rand::random);
        let Saved { corpus, seed, ledgers } =
            kept.unwrap_or_else(|| Saved::unwritten(corpus, seed));
        let target = Arc::new(self.aim(&corpus, seed, ledgers)?);
        let (bulk, before) = (Bulk::new(target.clone()), self.read_meters(&target).await?);
        if needs_loading {
            bulk.load().await?;
        }
        bulk.await_indexing().await?;
        if needs_loading {
            let after = self.read_meters(&target).await?;
            let rows = target.own_namespaces().map(|index| u64::from(corpus.sizes[index])).sum();
            let amplification = after.write_amplification(&before, rows, &target);
            let (label, rate) = (&corpus.label, rows as f64 / after.seconds_since(&before));
            self.report.note(format!("{label} rows loaded and indexed a second"), rate);
            self.report.note(format!("{label} write amplification of loading"), amplification);
        }
        self.report.seeds.push(seed);
        self.loaded.push((corpus, seed, target.clone()));
        if let Some(start) = self.arguments.load.start_at.take() {
            let start = SystemTime::UNIX_EPOCH + Duration::from_secs(start);
            let wait = start.duration_since(SystemTime::now());
            tokio::time::sleep(wait.context("loading went on past --start-at")?).await;
        }
        Ok(target)
    }

    /// New namespaces, for a scenario that loads them in its own way. They are never kept.
    pub fn unloaded(&mut self, corpus: &Corpus) -> Result<Arc<Target>> {
        let seed = self.arguments.data.seed.unwrap_or_else(rand::random);
        let Saved { corpus, seed, ledgers } = Saved::unwritten(corpus.clone(), seed);
        self.report.seeds.push(seed);
        Ok(Arc::new(self.aim(&corpus, seed, ledgers)?))
    }

    fn aim(&self, corpus: &Corpus, seed: u32, ledgers: Vec<Ledger>) -> Result<Target> {
        let (urls, api_key) = self.urls_and_key();
        // Names decide placement, so they are the same each time unless they might be taken.
        let prefix = match self.scratch {
            Some(_) => format!("{}-", corpus.label),
            None => format!("{}-{seed}-", corpus.label),
        };
        let encoding = self.arguments.load.encoding;
        let data = Dataset::new(&corpus.source, corpus.sizes.clone(), seed.into())?;
        let returns_text = data.has_text();
        let indexes_text = self.plan.ranking != Ranking::Vector;
        let now = Window { sent: clock::now() + 1, answered: clock::now() + 1 };
        let searched = ledgers.par_iter().enumerate().filter(|_| indexes_text);
        let shard = self.arguments.load.shard;
        let statistics = searched.map(|(namespace, ledger)| match shard.owns(namespace) {
            true => Statistics::of(&data, namespace, ledger, now),
            false => Statistics::default(),
        });
        Ok(Target {
            statistics: statistics.collect(),
            nodes: Nodes::new(&urls)?,
            wire: Wire {
                api_key,
                prefix,
                metric: corpus.metric,
                encoding,
                returns_text,
                indexes_text,
            },
            data,
            ledgers: ledgers.into_iter().map(RwLock::new).collect(),
            shard,
        })
    }

    /// Gives the runs that follow these lengths, unless the command line names another.
    pub fn set_lengths(&mut self, warm_up_seconds: f64, seconds: f64) {
        self.plan.warm_up_seconds = warm_up_seconds.min(self.arguments.load.warm_up);
        self.plan.seconds = self.arguments.load.seconds.unwrap_or(seconds);
    }

    /// Offers `streams` for the plan's time, and adds the run to the report.
    pub async fn measure(
        &mut self,
        name: &str,
        target: &Arc<Target>,
        streams: Vec<Stream>,
    ) -> Result<&mut Run> {
        Ok(self.measure_during(name, target, streams, async { Ok(()) }).await?.run)
    }

    /// The same, with `event` happening meanwhile. The run goes on until the event is over.
    pub async fn measure_during<T>(
        &mut self,
        name: &str,
        target: &Arc<Target>,
        streams: Vec<Stream>,
        event: impl Future<Output = Result<T>>,
    ) -> Result<Measured<'_, T>> {
        let neighbour = self.shared_cores.as_deref().map(Neighbour::start).transpose()?;
        let running =
            Running::start(target.clone(), streams, &self.plan, self.arguments.load.threads)?;
        let measure = async {
            tokio::time::sleep_until(clock::instant(running.measured_from())).await;
            let before = self.read_meters(target).await?;
            let event = event.await?;
            let end = running.measured_from() + clock::micros(self.plan.seconds);
            tokio::time::sleep_until(clock::instant(end)).await;
            running.stop();
            anyhow::Ok((before, event, self.read_meters(target).await?))
        };
        let (before, event, after) = tokio::select! {
            measured = measure => measured?,
            never = show_progress(name, &running) => match never {},
        };
        let seen = block_in_place(|| running.finish())?;
        let neighbour_cores = block_in_place(|| neighbour.map(Neighbour::stop).transpose())?;
        let mut run = block_in_place(|| Run::new(name, &seen, target, self.plan.recall_samples));
        if self.plan.resends > 0 {
            let measured = seen.refusals.iter().filter(|it| seen.span.contains(&it.due));
            run.note("429s, with those that were resent", measured.count() as f64);
        }
        neighbour_cores.into_iter().for_each(|cores| run.note(NEIGHBOUR_CORES, cores));
        after.account(&before, &mut run, target);
        Ok(Measured { run: self.report.runs.push_mut(run), seen, event })
    }

    /// Saves what `--keep` asks for, if the scenario ran to its end, and ends a local cluster.
    async fn close(mut self, is_complete: bool) -> Result<Report> {
        if let (Some(cluster), None) = (&self.cluster, &self.scratch) {
            cluster.stop().await;
        }
        for (corpus, seed, target) in std::mem::take(&mut self.loaded) {
            if let Some(path) = self.kept_path(&corpus).filter(|_| is_complete) {
                let take =
                    |it: &RwLock<Ledger>| std::mem::replace(&mut *it.write(), Ledger::new(0));
                Saved { corpus, seed, ledgers: target.ledgers.iter().map(take).collect() }
                    .put(&path)?;
            }
        }
        if let Some(cluster) = &self.cluster {
            // The logs explain a bad run, and would otherwise vanish with the scratch folder.
            let logs = self.arguments.output_directory().join("logs");
            std::fs::create_dir_all(&logs)?;
            for process in cluster.processes() {
                std::fs::copy(process.log(), logs.join(format!("{}.log", process.name())))?;
            }
        }
        Ok(self.report)
    }

    fn kept_path(&self, corpus: &Corpus) -> Option<PathBuf> {
        let shard = self.arguments.load.shard;
        let name = format!("{}-{}-of-{}.ledger", corpus.label, shard.index, shard.count);
        Some(self.arguments.data.keep.as_ref()?.join(name))
    }

    async fn read_meters(&self, target: &Target) -> Result<Reading> {
        Reading::take(self.cluster.as_deref(), target).await
    }
}

/// A run that is in the report, with what a scenario needs to say more about it.
pub struct Measured<'a, T> {
    pub run: &'a mut Run,
    pub seen: Observations,
    pub event: T,
}

async fn show_progress(name: &str, running: &Running) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(progress::INTERVAL).await;
        let rates = running.take_progress().map(|it| it as f64 / progress::INTERVAL.as_secs_f64());
        let elapsed = clock::seconds(clock::now()) - clock::seconds(running.measured_from());
        eprintln!("{name} at {elapsed:.0} s: {:.0} done/s, {:.0} missed/s", rates[0], rates[1]);
    }
}
