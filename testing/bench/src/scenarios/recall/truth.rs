//! A fixed set of queries with their exact answers, found by brute force, and the judging of answers
//! against them. The namespace must hold exactly its loaded rows.

use anyhow::{Result, anyhow, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;

use crate::check::ledger::Window;
use crate::check::recall::recall;
use crate::check::{Answered, Hit, Query};
use crate::data::RowKey;
use crate::data::attributes::Attributes;
use crate::data::filter::{CLASSES, Filter};
use crate::data::metric::{Metric, dot, squared_distance};
use crate::report::recall::TOP_KS;
use crate::target::Target;

pub const QUERIES: usize = 512;
/// This many queries share each pass over the rows, which is otherwise bound by memory.
const QUERIES_PER_PASS: usize = 16;
const DEEPEST: usize = TOP_KS[TOP_KS.len() - 1];

pub struct Truth(Vec<Solved>);

struct Solved {
    vector: Vec<f32>,
    /// For each class: a filter, and the distance and id of the nearest rows that match it.
    by_class: Vec<(Filter, Vec<(f32, u32)>)>,
}

impl Truth {
    pub fn new(target: &Target) -> Self {
        let (data, ids) = (&target.data, 0..target.data.sizes()[0]);
        let points: Vec<_> = ids.clone().into_par_iter().map(|id| row_point(target, id)).collect();
        let attributes: Vec<_> = ids.map(|id| data.attributes(loaded(id))).collect();
        let pass = |_| {
            let mut rng = SmallRng::from_rng(&mut rand::rng());
            let queries: Vec<_> = (0..QUERIES_PER_PASS).map(|_| data.query(0, &mut rng)).collect();
            let from = queries.iter().map(|(vector, _)| point(target.wire.metric, vector.clone()));
            let rankings = rank(&from.collect::<Vec<_>>(), &points);
            let solve = |((vector, topic), ranking): ((Vec<f32>, u8), Vec<_>)| {
                let filters = CLASSES.iter().map(|class| class.draw(data, 0, topic, &mut rng));
                let by_class = filters.map(|filter| nearest(filter, &ranking, &attributes));
                Solved { vector, by_class: by_class.collect() }
            };
            queries.into_iter().zip(rankings).map(solve).collect::<Vec<_>>()
        };
        Self((0..QUERIES / QUERIES_PER_PASS).into_par_iter().flat_map_iter(pass).collect())
    }

    pub fn query(&self, index: usize, class: usize, top_k: usize) -> Query {
        let Solved { vector, by_class } = &self.0[index];
        Query { namespace: 0, vector: vector.clone(), filter: by_class[class].0.clone(), top_k }
    }

    /// The recall of an answer to [`Self::query`], or `None` if no row matches. An answer that
    /// breaks any promise but that of recall is an error.
    pub fn judge(
        &self,
        target: &Target,
        (index, class, top_k): (usize, usize, usize),
        hits: Vec<Hit>,
    ) -> Result<Option<f64>> {
        let exact = &self.0[index].by_class[class].1;
        let exact = &exact[..top_k.min(exact.len())];
        let (query, window) = (self.query(index, class, top_k), Window { sent: 0, answered: 0 });
        let answer = Answered { query, window, hits };
        let checked = answer.check_rows(&target.data, target.wire.metric);
        checked.map_err(|wrong| anyhow!("wrong answer: {wrong}"))?;
        let Answered { query, hits, .. } = answer;
        ensure!(hits.len() == exact.len(), "wrong answer: {} rows of {}", hits.len(), exact.len());

        let from = point(target.wire.metric, query.vector);
        let distance = |hit: &Hit| match exact.iter().find(|(_, id)| *id == hit.id) {
            Some((distance, _)) => *distance,
            None => squared_distance(&from, &row_point(target, hit.id)),
        };
        let mut found: Vec<f32> = hits.iter().map(distance).collect();
        found.sort_by(f32::total_cmp);
        let missed = exact.iter().filter(|(_, id)| hits.iter().all(|hit| hit.id != *id));
        Ok(recall(&found, missed.map(|(distance, _)| *distance).collect()))
    }
}

pub fn loaded(id: u32) -> RowKey {
    RowKey { namespace: 0, id, version: 0 }
}

fn row_point(target: &Target, id: u32) -> Vec<f32> {
    let mut vector = Vec::new();
    target.data.vector(loaded(id), &mut vector);
    point(target.wire.metric, vector)
}

/// A point whose squared distances order as the metric's do. Subtracting a cosine from 1 instead
/// would round away the differences between near copies.
fn point(metric: Metric, mut vector: Vec<f32>) -> Vec<f32> {
    let length = dot(&vector, &vector).sqrt();
    if metric == Metric::Cosine && length > 0.0 {
        vector.iter_mut().for_each(|value| *value /= length);
    }
    vector
}

/// For each query, the distance and id of every point, nearest first.
fn rank(queries: &[Vec<f32>], points: &[Vec<f32>]) -> Vec<Vec<(f32, u32)>> {
    let mut rankings = vec![Vec::new(); queries.len()];
    for (point, id) in points.iter().zip(0..) {
        for (query, ranking) in queries.iter().zip(&mut rankings) {
            ranking.push((squared_distance(query, point), id));
        }
    }
    for ranking in &mut rankings {
        // Floats that are not negative order as their bits do.
        ranking.sort_unstable_by_key(|(distance, _)| distance.to_bits());
    }
    rankings
}

fn nearest(
    filter: Filter,
    ranking: &[(f32, u32)],
    rows: &[Attributes],
) -> (Filter, Vec<(f32, u32)>) {
    let matching = ranking.iter().filter(|(_, id)| filter.matches(*id, &rows[*id as usize]));
    let nearest = matching.take(DEEPEST).copied().collect();
    (filter, nearest)
}
