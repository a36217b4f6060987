use freshet_model::Metric;

use super::fixture::*;

const QUERIES: usize = 40;

/// Requires the promised recall of each class of filter, at two depths, under both metrics.
fn assert_recall(vectors: &[Vec<f32>], queries: &[Vec<f32>], segment_rows: &[usize]) {
    let rows = vectors.len();
    for metric in METRICS {
        let fixture =
            Fixture::new(attribute(queries[0].len(), metric), vectors.to_vec(), segment_rows);
        let mut sums = std::collections::BTreeMap::new();
        for query in queries {
            let distances = fixture.distances(query);
            // Filters exclude whole groups of rows, as an attribute would, by their mean distance.
            let reach: Vec<f64> = distances.chunks(250).map(|group| group.iter().sum()).collect();
            let mut sorted = reach.clone();
            sorted.sort_by(f64::total_cmp);
            let classes: [(&str, &dyn Fn(usize) -> bool); 8] = [
                ("all", &|_| true),
                ("50%", &|position| position % 2 == 0),
                ("10%", &|position| position % 10 == 0),
                ("1%", &|position| position % 100 == 0),
                ("0.1%", &|position| position % 1000 == 0),
                ("a range", &|position| position * 5 / rows == 2),
                ("not the nearest 10%", &|position| {
                    reach[position / 250] > sorted[reach.len() / 10]
                }),
                ("not the nearest 50%", &|position| {
                    reach[position / 250] > sorted[reach.len() / 2]
                }),
            ];
            for ((name, filter), count) in
                classes.iter().flat_map(|class| [(class, 10), (class, 100)])
            {
                let recall = fixture.recall((query, &distances), count, false, filter);
                *sums.entry((*name, count)).or_insert(0.0) += recall / queries.len() as f64;
            }
        }
        assert!(sums.values().all(|recall| *recall >= 0.92), "{metric:?}: {sums:.3?}");
    }
}

#[test]
pub fn recall_holds_on_overlapping_topics() {
    assert_recall(&topics(60_000, 96, 3), &topics(QUERIES, 96, 4), &[60_000]);
}

#[test]
pub fn recall_holds_on_noise() {
    assert_recall(&noise(20_000, 64, 3), &noise(QUERIES, 64, 4), &[20_000]);
}

#[test]
pub fn recall_holds_across_segments_of_very_different_sizes() {
    assert_recall(&topics(30_000, 400, 3), &topics(QUERIES, 400, 4), &[24_000, 4_000, 900, 30]);
}

#[test]
pub fn recall_holds_for_queries_unlike_the_stored_rows() {
    let vectors = topics(40_000, 64, 3);
    assert_recall(&vectors, &noise(QUERIES, 64, 4), &[40_000]);
    let (mut between, others) = (topics(QUERIES, 64, 5), topics(QUERIES, 64, 6));
    for (query, other) in between.iter_mut().zip(others.iter().rev()) {
        query.iter_mut().zip(other).for_each(|(value, other)| *value = value.midpoint(*other));
    }
    assert_recall(&vectors, &between, &[30_000, 10_000]);
}

#[test]
fn recall_holds_when_most_vectors_are_zero() {
    for dimensions in [48, 128, 400] {
        let mut vectors = noise(1_000, dimensions, 3);
        vectors.resize(20_000, vec![0.0; dimensions]);
        let fixture = Fixture::new(attribute(dimensions, Metric::Cosine), vectors, &[20_000]);
        let recall =
            |it: &Vec<f32>| fixture.recall((it, &fixture.distances(it)), 10, false, &|_| true);
        let mean = noise(QUERIES, dimensions, 4).iter().map(recall).sum::<f64>() / QUERIES as f64;
        assert!(mean >= 0.98, "{mean} at {dimensions} dimensions");
    }
}
