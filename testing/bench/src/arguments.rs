//! The command line.

use std::path::PathBuf;

use freshet_local::Latency;

use crate::client::wire::Encoding;
use crate::data::metric::Metric;
use crate::scenarios::{Part, Scenario};
use crate::target::Shard;

/// What `freshet bench` is asked to do. A size or rate that is not given is the scenario's.
#[derive(Clone, clap::Args)]
pub struct Arguments {
    pub(crate) scenario: Scenario,
    /// For `merge`: the report.json of each shard.
    pub(crate) reports: Vec<PathBuf>,
    /// Only those of the scenario's runs whose name contains this, or one of these with commas between.
    #[arg(long)]
    pub(crate) only: Option<String>,
    /// For `scorecard`: which parts to run, with commas between [default: all but
    /// `small-disk` and `bursts`].
    #[arg(long, value_delimiter = ',')]
    pub(crate) parts: Vec<Part>,
    /// For `scorecard`: the commit of the program measured, to be kept with its figures.
    #[arg(long, default_value = "unknown")]
    pub(crate) commit: String,
    /// Where report.json and the plots go [default: target/bench/SCENARIO].
    #[arg(long, value_name = "DIR")]
    pub(crate) out: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) data: DataArguments,
    #[command(flatten)]
    pub(crate) load: LoadArguments,
    #[command(flatten)]
    pub(crate) cluster: ClusterArguments,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Data")]
pub struct DataArguments {
    /// Multiplies the scenario's namespaces, rows and rates.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    #[arg(long)]
    pub namespaces: Option<usize>,
    /// In all namespaces together.
    #[arg(long)]
    pub rows: Option<u64>,
    /// The rows of the largest namespace, which is also the busiest.
    #[arg(long)]
    pub largest: Option<u64>,
    #[arg(long, value_parser = clap::value_parser!(u16).range(8..=10_752))]
    pub dimensions: Option<u16>,
    #[arg(long, default_value = "cosine")]
    pub metric: Metric,
    /// Gaussian noise in place of generated topics.
    #[arg(long, conflicts_with = "vectors")]
    pub gaussian: bool,
    /// A .npy file of f16 or f32 rows in place of generated topics.
    #[arg(long, value_name = "FILE")]
    pub vectors: Option<PathBuf>,
    /// A .npy file of held-out queries.
    #[arg(long, value_name = "FILE", requires = "vectors")]
    pub queries: Option<PathBuf>,
    /// A CSV file with a header and a line for each row. The `correlated` filters use its first column.
    #[arg(long, value_name = "FILE", requires = "vectors")]
    pub attributes: Option<PathBuf>,
    /// Makes the loaded rows groups of this many copies. From 100 up, half of the rows stay distinct.
    #[arg(long, value_name = "ROWS", value_parser = clap::value_parser!(u32).range(2..=1_000_000))]
    pub copies: Option<u32>,
    /// How far each copy is moved from its original, as a share of its length.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", requires = "copies")]
    pub copy_spread: f32,
    /// Fixes the rows that are loaded [default: random]. Queries and arrival times are always new.
    #[arg(long)]
    pub seed: Option<u32>,
    /// Keeps the record of what was written, and a local cluster's data, so that the next command
    /// given this folder skips loading.
    #[arg(long, value_name = "DIR")]
    pub keep: Option<PathBuf>,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct LoadArguments {
    /// The measured length of each run.
    #[arg(long)]
    pub seconds: Option<f64>,
    /// Seconds of load before each run. Its worst second and its misses are reported apart.
    #[arg(long, default_value_t = 5.0)]
    pub warm_up: f64,
    /// Queries a second, over all namespaces.
    #[arg(long)]
    pub query_rate: Option<f64>,
    /// The exponent of Zipf's law, by which requests are spread over namespaces. With 0, evenly.
    #[arg(long)]
    pub zipf: Option<f64>,
    /// Batches a second into the largest namespace.
    #[arg(long)]
    pub write_rate: Option<f64>,
    /// The mean size of those batches.
    #[arg(long, default_value_t = 2.5)]
    pub rows_per_batch: f64,
    #[arg(long, default_value_t = 10)]
    pub top_k: usize,
    /// How vectors are written in requests.
    #[arg(long, default_value = "base64")]
    pub encoding: Encoding,
    /// For `overload`: the queries a second that the cluster can serve [default: found by a sweep].
    #[arg(long)]
    pub capacity: Option<f64>,
    /// How often a refused request is sent again, as the SDKs do four times [default: 4 for
    /// `overload`, otherwise 0].
    #[arg(long)]
    pub resends: Option<u8>,
    /// Send writes as a current SDK does: each gets a 202, and is then fetched.
    #[arg(long)]
    pub deferred: bool,
    /// For `recall`: leave out the cold queries, which take most of its time.
    #[arg(long)]
    pub warm_only: bool,
    /// For `first-query` and `visit`: how many times each namespace is made cold.
    #[arg(long, default_value_t = 6)]
    pub rounds: usize,
    /// Threads that offer load [default: by the rates].
    #[arg(long)]
    pub threads: Option<usize>,
    /// Offer only this generator's part of the load, as INDEX/COUNT. `merge` adds the reports up.
    #[arg(long, default_value = "0/1", requires = "urls")]
    pub shard: Shard,
    /// Once the data is loaded, wait for this Unix time, so that shards run together.
    #[arg(long)]
    pub start_at: Option<u64>,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArguments {
    /// The nodes of a running cluster, with commas between [default: start a local cluster].
    #[arg(long, value_delimiter = ',')]
    pub urls: Vec<String>,
    /// The key of that cluster.
    #[arg(long, env = "FRESHET_API_KEY", default_value = "", hide_env_values = true)]
    pub api_key: String,
    /// The `freshet` program that a local cluster runs [default: this one].
    #[arg(long, value_name = "PATH", conflicts_with = "urls")]
    pub binary: Option<PathBuf>,
    #[arg(long, conflicts_with = "urls")]
    pub nodes: Option<usize>,
    #[arg(long, conflicts_with = "urls")]
    pub indexers: Option<usize>,
    /// Pins each node to so many cores of its own, and all else to the rest. 0 pins nothing.
    #[arg(long, conflicts_with = "urls")]
    pub node_cores: Option<usize>,
    /// Of each bucket request, as MIN-MAX in milliseconds.
    #[arg(long, default_value_t = Latency::REFERENCE)]
    pub latency: Latency,
    /// A folder on the drive that the nodes' disk caches should use [default: beside the bucket].
    #[arg(long, value_name = "DIR", conflicts_with = "urls")]
    pub cache_dir: Option<PathBuf>,
    /// For the scenarios beyond memory: the memory cache, as a share of the stored segments, or
    /// for `matters` and `casewise` of the vectors and text.
    #[arg(long, value_name = "SHARE")]
    pub memory_share: Option<f64>,
    /// The same for the disk cache.
    #[arg(long, value_name = "SHARE")]
    pub disk_share: Option<f64>,
    /// During each run, takes a tenth of each core in bursts of 10-50 ms. It needs root on Linux.
    #[arg(long, conflicts_with = "urls")]
    pub neighbour: bool,
    /// Further arguments for each local node, such as "--sponsors 0".
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    pub node_flags: String,
    /// Further arguments for each local indexer.
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    pub indexer_flags: String,
}

impl Arguments {
    pub(crate) fn output_directory(&self) -> PathBuf {
        let name = clap::ValueEnum::to_possible_value(&self.scenario).unwrap_or_default();
        self.out.clone().unwrap_or_else(|| PathBuf::from("target/bench").join(name.get_name()))
    }
}
