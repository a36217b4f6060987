//! Measures one namespace under every class of filter, at every depth.
//!
//! Queries go where they are needed: a cell gets twice as many until its mean is clearly above or
//! below the target, or it has had the most that are allowed.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::truth::{QUERIES, Truth};
use crate::data::filter::CLASSES;
use crate::load::bulk::Bulk;
use crate::report::recall::{Cell, RecallRow, TOP_KS};
use crate::target::Target;

/// Queries in flight. Cold ones spend most of their time waiting for the bucket.
const IN_FLIGHT: usize = 32;

/// The least and the most queries for a cell.
#[derive(Clone, Copy)]
pub struct Sampling {
    least: usize,
    most: usize,
}

impl Sampling {
    pub const WARM: Self = Self { least: 64, most: QUERIES };
    /// Each of these reads megabytes from the bucket.
    pub const COLD: Self = Self { least: 8, most: 128 };
}

pub async fn measure(
    name: String,
    target: &Arc<Target>,
    truth: &Arc<Truth>,
    sampling: Sampling,
) -> Result<RecallRow> {
    let cells = CLASSES.iter().flat_map(|class| TOP_KS.map(|top_k| Cell::new(class.name, top_k)));
    let mut cells: Vec<Cell> = cells.collect();
    let (mut queries, mut hit_ratios) = (0..sampling.least, Vec::new());
    while queries.end <= sampling.most {
        let round = ask(target, truth, &mut cells, queries.clone()).await;
        hit_ratios.extend(round.with_context(|| name.clone())?);
        queries = queries.end..2 * queries.end;
    }
    let hit_ratio = hit_ratios.iter().sum::<f64>() / hit_ratios.len() as f64;
    Ok(RecallRow { name, cells, figures: vec![("cache hit ratio".into(), Some(hit_ratio))] })
}

/// Puts `queries` to each cell that is still in doubt, and returns the answers' cache hit ratios.
async fn ask(
    target: &Arc<Target>,
    truth: &Arc<Truth>,
    cells: &mut [Cell],
    queries: Range<usize>,
) -> Result<Vec<f64>> {
    let bulk = Bulk::new(target.clone());
    let doubtful: Vec<_> = (0..cells.len()).filter(|&cell| cells[cell].is_in_doubt()).collect();
    let questions = doubtful.into_iter().flat_map(|cell| queries.clone().map(move |it| (cell, it)));
    let tasks = stream::iter(questions).map(|(cell, query)| {
        let (bulk, target, truth) = (bulk.clone(), target.clone(), truth.clone());
        let (class, top_k) = (cell / TOP_KS.len(), TOP_KS[cell % TOP_KS.len()]);
        // Each cell starts elsewhere among the queries, so that cells do not share their luck.
        let index = (query + cell * QUERIES / (CLASSES.len() * TOP_KS.len())) % QUERIES;
        tokio::spawn(async move {
            let (hits, performance) = bulk.search(&truth.query(index, class, top_k), 0).await?;
            let recall = truth.judge(&target, (index, class, top_k), hits)?;
            anyhow::Ok((cell, recall, performance.cache_hit_ratio))
        })
    });
    let (mut answers, mut hit_ratios) = (tasks.buffer_unordered(IN_FLIGHT), Vec::new());
    while let Some(answer) = answers.try_next().await? {
        let (cell, recall, hit_ratio) = answer?;
        cells[cell].recalls.extend(recall);
        hit_ratios.push(hit_ratio);
    }
    Ok(hit_ratios)
}
