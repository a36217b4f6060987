//! The tail's exact scan, alone and shared, against a SIMD scan of the same rows as `f32`.

use anyhow::{Result, ensure};
use freshet_bench::data::RowKey;
use freshet_bench::data::filter::Filter;
use freshet_bench::data::metric::{Metric, dot};
use freshet_format::Reader;
use freshet_model::{Id, Scalar};
use freshet_search::Search;
use freshet_vector::dot as simd_dot;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::time::ClockId;

use crate::classes::{ids, warm};
use crate::table::Table;
use crate::{Options, timed};

const SHARING: usize = 8;
const TURNS: usize = 5;

pub fn compare(table: &Table, options: &Options) -> Result<()> {
    ensure!(options.segments == [0], "a scan is of the tail alone: pass --segments 0");
    let matrix = Matrix::new(table, options);
    let mut random = SmallRng::seed_from_u64(options.seed);
    println!("ms a query:  f32 (GB/s)    alone (times faster)    {SHARING} sharing (times faster)");
    for _ in 0..TURNS {
        let vectors = [(); SHARING].map(|()| table.data.query(0, &mut random).0);
        let queries =
            vectors.iter().map(|vector| table.query("ANN", vector, &Filter::All, options.top_k[0]));
        let queries: Vec<_> = queries.collect::<Result<_>>()?;
        let (nearest, plain) =
            each(|| Ok(vectors.iter().map(|vector| matrix.nearest(vector)).collect()))?;
        let (answers, alone) = each(|| queries.iter().map(|query| warm(table, query)).collect())?;
        let (shared_answers, shared) = each(|| {
            let start = |query| {
                (Search::new(table.snapshot.clone(), query), Reader::new(table.blocks.clone()))
            };
            let mut searches: Vec<_> = queries.into_iter().map(start).collect();
            let mut searches: Vec<_> =
                searches.iter_mut().map(|(search, reader)| (search, &*reader)).collect();
            Search::run_together(&mut searches).into_iter().map(|answer| ids(answer?)).collect()
        })?;
        ensure!(
            answers == shared_answers && answers.iter().map(|ids| &ids[0]).eq(&nearest),
            "the scans disagree"
        );
        let speed = size_of_val(&matrix.values[..]) as f64 / plain / 1e6;
        let (gain, shared_gain) = (plain / alone, plain / shared);
        println!(
            "{plain:16.1} ({speed:4.1}) {alone:8.1} ({gain:4.1}) {shared:20.1} ({shared_gain:4.1})"
        );
    }
    Ok(())
}

/// The answers, and the milliseconds of CPU for each.
fn each<T>(answer_all: impl FnOnce() -> Result<Vec<T>>) -> Result<(Vec<T>, f64)> {
    let (answers, seconds) = timed(ClockId::ThreadCPUTime, answer_all);
    Ok((answers?, 1e3 * seconds / SHARING as f64))
}

/// The rows end to end, prepared so that one dot product ranks each.
struct Matrix {
    values: Vec<f32>,
    halved_squares: Vec<f32>,
}

impl Matrix {
    fn new(table: &Table, options: &Options) -> Self {
        let (mut values, mut halved_squares, mut vector) = (Vec::new(), Vec::new(), Vec::new());
        values.reserve(options.tail as usize * table.data.dimensions());
        for id in 0..options.tail {
            table.data.vector(RowKey { namespace: 0, id, version: 0 }, &mut vector);
            let square = dot(&vector, &vector);
            let scale = if options.metric == Metric::Cosine { square.powf(-0.5) } else { 1.0 };
            values.extend(vector.iter().map(|value| scale * value));
            halved_squares.push(scale * scale * square / 2.0);
        }
        Self { values, halved_squares }
    }

    fn nearest(&self, query: &[f32]) -> Id {
        let rows = self.values.chunks_exact(query.len()).zip(&self.halved_squares);
        let scores = rows.map(|(row, halved_square)| halved_square - simd_dot(row, query));
        let best = scores.zip(0..).min_by(|left, right| left.0.total_cmp(&right.0));
        Id(Scalar::Uint(best.map_or(0, |(_, id)| id)))
    }
}
