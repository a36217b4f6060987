//! Search alone, on one core, with no cluster: the recall, time and cold reads of each class of
//! filter, or with `--scan` the speed of the tail's exact scan. Rows and filters are the headline's.
//!
//! `cargo run --release -p freshet-bench --example search -- --help`

mod classes;
mod kept;
mod mix;
mod peer;
mod rows;
mod scan;
mod table;
mod tiers;

use std::borrow::Cow;
use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use freshet_bench::data::filter::Class;
use freshet_bench::data::metric::Metric;
use freshet_bench::data::{Dataset, Source};
use rustix::time::{ClockId, clock_gettime};

use table::{Shape, Table};

/// As in a node. Its huge pages matter to a search that jumps about in memory.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    /// The rows of each segment, oldest first; 0 for none.
    #[arg(long, value_delimiter = ',', default_value = "1000000")]
    segments: Vec<u32>,
    /// Merge the segments with jobs that have this many MiB, as an owner would split the merge.
    #[arg(long, value_name = "MIB")]
    merge_within: Option<u64>,
    /// Give every segment all the topics. Otherwise they drift, so each has a third of them.
    #[arg(long)]
    no_drift: bool,
    /// Rows in the tail, in entries of 500.
    #[arg(long, default_value_t = 0)]
    tail: u32,
    /// Hide every second row of the segments.
    #[arg(long)]
    hide_half: bool,
    #[arg(long, default_value_t = 128)]
    dimensions: usize,
    #[arg(long, default_value = "cosine")]
    metric: Metric,
    /// Gaussian noise rather than topics.
    #[arg(long)]
    noise: bool,
    /// A `.npy` file of vectors rather than generated ones.
    #[arg(long)]
    vectors: Option<PathBuf>,
    /// A `.npy` file of held-out queries.
    #[arg(long, requires = "vectors")]
    queries: Option<PathBuf>,
    #[command(flatten)]
    distortions: rows::Distortions,
    /// Search for stored rows by their own vectors: every hundredth, from the last one backwards.
    #[arg(long)]
    own_vectors: bool,
    /// Each of these is measured in turn.
    #[arg(long, value_delimiter = ',', default_value = "10")]
    top_k: Vec<usize>,
    /// Search only this share of the clusters.
    #[arg(long)]
    cluster_share: Option<f64>,
    /// Queries in each class.
    #[arg(long, default_value_t = 200)]
    samples: usize,
    /// Only these classes of filter.
    #[arg(long, value_delimiter = ',')]
    classes: Vec<String>,
    /// Give each row this much text, which queries return.
    #[arg(long, default_value_t = 0)]
    text_bytes: usize,
    /// Search a second vector attribute. The first, which orders the rows, has nothing to do with it.
    #[arg(long)]
    further: bool,
    /// Also measure each class with its data in each of these states.
    #[arg(long, value_delimiter = ',')]
    states: Vec<tiers::State>,
    /// Compare the tail's scan, alone and shared, with a scan of full vectors.
    #[arg(long)]
    scan: bool,
    /// Take turns with another engine, whose script finds the same rows and queries in this folder.
    #[arg(long, value_name = "DIR")]
    peer: Option<PathBuf>,
    /// The headline's namespaces and its mix of this many queries, in place of one namespace.
    #[arg(long, value_name = "QUERIES")]
    mix: Option<usize>,
    /// Keep segments and exact answers in this folder, for later runs on the same data.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Each timing is the least of this many turns.
    #[arg(long, default_value_t = 3)]
    turns: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Options {
    fn has_class(&self, class: &Class) -> bool {
        self.classes.is_empty() || self.classes.iter().any(|name| name == class.name)
    }

    /// A name for where the queries come from.
    fn query_source(&self) -> Cow<'_, str> {
        let file = self.queries.as_ref().and_then(|path| path.file_stem());
        match file {
            _ if self.own_vectors => "own".into(),
            Some(file) => file.to_string_lossy(),
            None => "drawn".into(),
        }
    }

    fn shape(&self) -> Shape {
        let (segments, tail) = (self.segments.clone(), self.tail);
        Shape { namespace: 0, segments, tail, tail_entry_rows: table::ENTRY_ROWS }
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    let Options { dimensions, .. } = options;
    let source = match options.vectors.clone() {
        Some(vectors) => {
            Source::File { vectors, queries: options.queries.clone(), attributes: None }
        }
        None if options.noise => Source::Gaussian { dimensions },
        None => Source::Generated { dimensions },
    };
    if let Some(queries) = options.mix {
        return mix::measure(&source, &options, queries);
    }
    let rows = options.segments.iter().sum::<u32>() + options.tail;
    // Topics go once round their ring in as many rows as the data set is said to have.
    let rows = if options.no_drift { 1024 } else { rows };
    let data = Dataset::new(&source, vec![rows], options.seed)?;
    if let Some(folder) = &options.peer {
        return peer::take_turns(data, &options, folder);
    }
    let table = Table::load(data.into(), &options.shape(), &options)?;
    if options.scan {
        return scan::compare(&table, &options);
    }
    options.top_k.iter().try_for_each(|&top_k| classes::measure(&table, &options, top_k))
}

/// What `work` returns, and the seconds that it takes by `clock`.
fn timed<T>(clock: ClockId, work: impl FnOnce() -> T) -> (T, f64) {
    let start = clock_gettime(clock);
    let output = work();
    let spent = clock_gettime(clock) - start;
    (output, spent.tv_sec as f64 + spent.tv_nsec as f64 * 1e-9)
}
