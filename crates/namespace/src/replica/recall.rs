//! Measures recall: the share of the truly nearest rows that an approximate search finds.
//!
//! The best query to measure with is the caller's own. Without one, stored vectors stand in, and
//! they flatter the index: a row lies in one cluster with its copies and drafts, so a search finds
//! them all at once, and they may be the whole answer. Each sampled row is therefore left out of
//! both searches together with its copies, as if it had been held back when the data was loaded.

use std::sync::Arc;

use freshet_host::{Instant, Lane};
use freshet_model::request::RecallRequest;
use freshet_model::{
    Effort, Error, Field, Filter, GroundTruth, Output, Projection, Query, Ranking, Recall,
    RecallQuery, Row, Vector, VectorId,
};
use freshet_search::Snapshot;
use futures::future::OptionFuture;

use super::Replica;
use super::overlap::{distances, share_found};
use super::query::Freshness;
use crate::failure::Failure;
use crate::loader::Loader;

/// The most rows that are left out for one sample. A larger group of copies is not recognised.
const MAX_COPIES: usize = 4096;

/// A sample's nearest rows count as its copies if they are all within this share of the distance to
/// the next row. A ratio suits every metric and scale, where a fixed distance would not.
const COPY_DISTANCE_SHARE: f32 = 0.5;

/// Compares approximate with exact search, on one snapshot.
pub(crate) async fn measure_recall(
    replica: &Arc<Replica>,
    freshness: &impl Freshness,
    deadline: Instant,
    request: &RecallRequest,
) -> Result<Recall, Failure> {
    let snapshot = replica.fresh(freshness, deadline).await?.snapshot;
    // Binding a filter, and copying one, can take too long for an async thread.
    let (host, asked, schema) = (&replica.context.host, request.clone(), snapshot.schema().clone());
    let RecallQuery { filter, own_query } =
        host.compute(Lane::Query, move || asked.bind(&schema)).await?;
    let filter = filter.map(Arc::new);
    let copy_filter = || {
        let copy = |filter: Arc<Filter>| host.compute(Lane::Query, move || Filter::clone(&filter));
        OptionFuture::from(filter.clone().map(copy))
    };
    let mut loader = Loader::for_query(&replica.context, &replica.name, replica.cache.clone());
    let _hold = replica.context.holds.for_query(&snapshot);
    let max_copies = if own_query.is_some() { 0 } else { MAX_COPIES };
    let vectors = match own_query {
        Some(own_query) => vec![own_query],
        None => {
            let sampled = sample(replica, &mut loader, &snapshot, request.samples).await;
            if matches!(sampled, Err(Error::Damaged(_))) {
                replica.check_not_collected(freshness, deadline, &snapshot).await?;
            }
            sampled?
        }
    };
    let (mut recall, mut ann_rows, mut exact_rows) = (0.0, 0, 0);
    let mut ground_truth = request.include_ground_truth.then(Vec::new);
    for (attribute, vector) in &vectors {
        let query = nearest(
            *attribute,
            vector,
            Effort::Exact,
            max_copies + request.top_k,
            copy_filter().await,
        );
        let (exact, _) = replica.search(freshness, deadline, &mut loader, &snapshot, query).await?;
        let mut exact = exact.into_rows();
        let copies = count_copies(&distances(&exact), request.top_k);
        let others = without(copy_filter().await, exact.drain(..copies));
        exact.truncate(request.top_k);

        let target = snapshot.schema().vector(*attribute).map(|it| Effort::Target(it.target()));
        let query =
            nearest(*attribute, vector, target.unwrap_or(Effort::USUAL), request.top_k, others);
        let (found, _) = replica.search(freshness, deadline, &mut loader, &snapshot, query).await?;
        let found = found.into_rows();
        recall += share_found(&distances(&found), &distances(&exact));
        ann_rows += found.len();
        exact_rows += exact.len();
        if let Some(ground_truth) = &mut ground_truth {
            exact.shrink_to_fit();
            ground_truth.push(GroundTruth { query: vector.clone(), nearest: exact });
        }
    }
    let count = vectors.len().max(1) as f64;
    Ok(Recall {
        recall: if vectors.is_empty() { 1.0 } else { recall / count },
        ann_rows: ann_rows as f64 / count,
        exact_rows: exact_rows as f64 / count,
        ground_truth,
    })
}

/// Up to `count` stored vectors, shared evenly among the vector attributes.
async fn sample(
    replica: &Replica,
    loader: &mut Loader<'_>,
    snapshot: &Snapshot,
    count: usize,
) -> Result<Vec<(VectorId, Vector)>, Error> {
    let attributes = snapshot.schema().vector_ids().count();
    let mut samples = Vec::new();
    for (place, attribute) in snapshot.schema().vector_ids().enumerate() {
        let share = (place..count).step_by(attributes).len();
        let (snapshot, seed) = (snapshot.clone(), replica.context.host.random());
        let read = move |reader: &_| snapshot.sample_vectors(attribute, share, seed, reader);
        let vectors = loader.run(Some(Lane::Query), read).await?;
        samples.extend(vectors.into_iter().map(|vector| (attribute, vector)));
    }
    Ok(samples)
}

fn nearest(
    attribute: VectorId,
    vector: &Vector,
    effort: Effort,
    limit: usize,
    filter: Option<Filter>,
) -> Query {
    let ranking = Ranking::Nearest { attribute, vector: vector.clone(), effort, after: None };
    let output = Output::Rows { ranking, offset: 0, limit, projection: Projection::default() };
    Query { filter, output }
}

/// Narrows `filter` so that it matches none of `rows`.
fn without(filter: Option<Filter>, rows: impl Iterator<Item = Row>) -> Option<Filter> {
    let mut ids: Vec<_> = rows.map(|row| row.document.id).collect();
    if ids.is_empty() {
        return filter;
    }
    ids.sort_unstable();
    let listed = Filter::In(Field::Id, ids.into_iter().map(|id| id.0).collect());
    Some(Filter::And(filter.into_iter().chain([Filter::Not(Box::new(listed))]).collect()))
}

/// How many of a sample's nearest rows, whose `distances` ascend, are the sample or copies of it:
/// all those before the last wide gap that still leaves `top_k` rows to search for.
fn count_copies(distances: &[f32], top_k: usize) -> usize {
    let is_gap = |&next: &usize| distances[next - 1] < COPY_DISTANCE_SHARE * distances[next];
    (1..=distances.len().saturating_sub(top_k)).rev().find(is_gap).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_end_at_the_last_wide_gap_that_leaves_a_full_answer() {
        let distances = [0.0, 0.0, 0.01, 0.012, 0.3, 0.31, 0.35];
        assert_eq!(count_copies(&distances, 3), 4);
        assert_eq!(count_copies(&distances, 4), 2);
        assert_eq!(count_copies(&distances, 7), 0);
        assert_eq!(count_copies(&distances[4..], 1), 0);
    }
}
