//! The searches of the headline benchmark: its thousand namespaces, and its mix of queries.
//!
//! One namespace searched over and over stays in the processor's caches. Here, as on a node, most
//! queries find their data in main memory.

use std::iter::once;
use std::sync::Arc;

use anyhow::Result;
use freshet_bench::data::filter::CLASSES;
use freshet_bench::data::{Dataset, Source, layout};
use freshet_model::Query;
use freshet_vector::RowCounts;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use rustix::time::ClockId;

use crate::classes::{answer, distances, recall};
use crate::table::{Shape, Table};
use crate::{Options, kept, timed};

const NAMESPACES: usize = 1000;
/// All the rows and those of the hot namespace, times the dimensions.
const NUMBERS: u64 = 5_000_000 * 128;
const HOT_NUMBERS: u64 = 1_000_000 * 128;
/// Results are shown for the namespaces up to each of these ranks.
const RANKS: [usize; 5] = [1, 7, 60, 250, NAMESPACES];

/// One query, and what it came to.
struct Sample {
    namespace: usize,
    class: usize,
    query: Query,
    exact: Query,
    seconds: f64,
    recall: f64,
    counts: RowCounts,
}

pub fn measure(source: &Source, options: &Options, queries: usize) -> Result<()> {
    let dimensions = options.dimensions as u64;
    let sizes = layout::heavy_tailed(NAMESPACES, NUMBERS / dimensions, HOT_NUMBERS / dimensions);
    let data = Arc::new(Dataset::new(source, sizes.clone(), options.seed)?);
    let load = |(namespace, &rows)| Table::load(data.clone(), &shape(namespace, rows), options);
    let tables: Vec<Table> = sizes.iter().enumerate().map(load).collect::<Result<_>>()?;

    let mut samples = draw(&tables, options, queries)?;
    let truths = kept::truths(options, &format!("mix-{queries}"), || {
        let truth = |it: &Sample| distances(answer(&tables[it.namespace], &it.exact)?);
        samples.par_iter().map(truth).collect()
    })?;
    for _ in 0..options.turns {
        for (sample, truth) in samples.iter_mut().zip(&truths) {
            if !options.has_class(&CLASSES[sample.class]) {
                continue;
            }
            let before = RowCounts::of_this_thread();
            let search = || answer(&tables[sample.namespace], &sample.query);
            let (found, seconds) = timed(ClockId::ThreadCPUTime, search);
            sample.counts = RowCounts::of_this_thread().since(before);
            sample.seconds = sample.seconds.min(seconds);
            sample.recall = recall(&distances(found?)?, truth);
        }
    }
    samples.retain(|sample| sample.seconds.is_finite());
    report(&samples);
    Ok(())
}

/// About what the headline's writes keep a namespace of so many rows in.
fn shape(namespace: usize, rows: u32) -> Shape {
    if namespace == 0 {
        let segments = [80, 15, 3, 1, 1].map(|percent| rows / 100 * percent).into();
        return Shape { namespace, segments, tail: rows / 80, tail_entry_rows: 400 };
    }
    let recent = 800 / (namespace as u32 + 1) / 10 * 10;
    Shape { namespace, segments: vec![rows, 4 * recent], tail: recent, tail_entry_rows: 10 }
}

/// Queries by Zipf's law in every class of filter.
fn draw(tables: &[Table], options: &Options, queries: usize) -> Result<Vec<Sample>> {
    let popularity = WeightedIndex::new((1..=NAMESPACES).map(|rank| 1.0 / rank as f64))?;
    let mut random = SmallRng::seed_from_u64(options.seed);
    let sample = |number: usize| {
        let (namespace, class) = (random.sample(&popularity), number % CLASSES.len());
        let table = &tables[namespace];
        let (vector, topic) = table.data.query(namespace, &mut random);
        let filter = CLASSES[class].draw(&table.data, namespace, topic, &mut random);
        let query = |kind| table.query(kind, &vector, &filter, options.top_k[0]);
        let (seconds, counts) = (f64::INFINITY, RowCounts::NONE);
        let (query, exact) = (query("ANN")?, query("kNN")?);
        Ok(Sample { namespace, class, query, exact, seconds, recall: 0.0, counts })
    };
    (0..queries).map(sample).collect()
}

fn report(samples: &[Sample]) {
    println!("namespaces up to ranks {RANKS:?}, then all");
    println!("each: recall, us, lines of signs, codes, rows measured");
    let names = CLASSES.iter().map(|class| class.name).chain(["all"]);
    for (class, name) in names.enumerate() {
        if name != "all" && samples.iter().all(|sample| sample.class != class) {
            continue;
        }
        print!("{name:13}");
        let starts = [0].into_iter().chain(RANKS);
        for ranks in starts.zip(RANKS).map(|(start, end)| start..end).chain(once(0..NAMESPACES)) {
            let is_shown = |sample: &&Sample| {
                ranks.contains(&sample.namespace) && (sample.class == class || name == "all")
            };
            let shown = Vec::from_iter(samples.iter().filter(is_shown));
            let mean = |value: fn(&Sample) -> f64| {
                shown.iter().map(|sample| value(sample)).sum::<f64>() / shown.len() as f64
            };
            print!(
                " | {:.4} {:6.1} {:5.0} {:5.0} {:3.0}",
                mean(|sample| sample.recall),
                mean(|sample| 1e6 * sample.seconds),
                mean(|sample| sample.counts.signs as f64 / 512.0),
                mean(|sample| sample.counts.scored as f64),
                mean(|sample| sample.counts.reranked as f64),
            );
        }
        println!();
    }
    let mut seconds = Vec::from_iter(samples.iter().map(|sample| sample.seconds));
    seconds.sort_by(f64::total_cmp);
    let quantile = |percent: usize| 1e6 * seconds[seconds.len() * percent / 100];
    println!("p50 {:.0} us, p99 {:.0} us", quantile(50), quantile(99));
}
