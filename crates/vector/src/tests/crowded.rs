//! Many rows that are all but equally far from the query, so that luck decides their estimates.

use std::sync::Arc;

use freshet_model::Metric;

use super::fixture::*;

#[test]
fn recall_holds_when_the_least_estimates_are_only_the_luckiest() {
    const ROWS: usize = 200_000;
    const QUERIES: usize = 24;
    // Each query lies far along an axis of its own, which no other row uses. It is stored too, so the
    // answer's first row widens no allowance.
    let pad = |vector: Vec<f32>| {
        let length = crate::dot(&vector, &vector).sqrt();
        Vec::from_iter(vector.iter().map(|it| it / length).chain([0.0; QUERIES]))
    };
    let mut rows = Vec::from_iter(noise(ROWS, 128 - QUERIES, 1).into_iter().map(pad));
    let mut queries = Vec::from_iter(noise(QUERIES, 128 - QUERIES, 2).into_iter().map(pad));
    for (axis, query) in queries.iter_mut().enumerate() {
        query.iter_mut().for_each(|it| *it /= 50.0);
        query[127 - axis] = 4.0;
    }
    rows.extend(queries.iter().cloned());
    let attribute = attribute(128, Metric::EuclideanSquared);
    let mut fixture = Fixture::new(attribute, rows, &[ROWS, QUERIES]);
    let distances = Vec::from_iter(queries.iter().map(|query| fixture.distances(query)));
    for cached in [(*fixture.blocks).clone(), fixture.without_detail()] {
        fixture.cached = Arc::new(cached);
        let recall = |(query, distances): (&Vec<f32>, &Vec<f64>)| {
            fixture.recall((query, distances), 10, false, &|_| true)
        };
        let recall = queries.iter().zip(&distances).map(recall).sum::<f64>() / QUERIES as f64;
        assert!(recall >= 0.93, "{recall}");
    }
}
