//! Segments that are large enough to have groups, and so share one walk.

use std::sync::Arc;

use freshet_format::Reader;
use freshet_model::Metric;

use super::fixture::*;
use crate::RowCounts;

/// A few more than it takes to have groups.
const ROWS: usize = 170_000;
const DIMENSIONS: usize = 32;

fn two_segments(vectors: Vec<Vec<f32>>) -> Fixture {
    let fixture =
        Fixture::new(attribute(DIMENSIONS, Metric::EuclideanSquared), vectors, &[ROWS; 2]);
    assert!(fixture.segments.iter().all(|(index, _)| index.directory.groups.count() > 0));
    fixture
}

#[test]
pub fn recall_holds_across_large_segments() {
    const QUERIES: usize = 30;
    let fixture = two_segments(topics(2 * ROWS, DIMENSIONS, 3));
    let filters: [&dyn Fn(usize) -> bool; 3] =
        [&|_| true, &|at| at % 100 == 0, &|at| at >= ROWS || at % 50 == 0];
    let mut recalls = [0.0; 3];
    for query in topics(QUERIES, DIMENSIONS, 4) {
        let distances = fixture.distances(&query);
        for (recall, filter) in recalls.iter_mut().zip(filters) {
            *recall += fixture.recall((&query, &distances), 10, false, filter) / QUERIES as f64;
        }
    }
    assert!(recalls.iter().all(|recall| *recall >= 0.92), "{recalls:.3?}");
}

#[test]
pub fn a_stray_row_is_found_by_its_own_vector_though_another_segment_is_full_of_its_neighbours() {
    let mut vectors = topics(ROWS, DIMENSIONS, 3);
    let is_stray = |row: &usize| row.is_multiple_of(1000);
    for (row, mut vector) in topics(ROWS, DIMENSIONS, 5).into_iter().enumerate() {
        if !is_stray(&row) {
            vector.iter_mut().for_each(|value| *value += 15.0);
        }
        vectors.push(vector);
    }
    let fixture = two_segments(vectors);
    for position in (0..ROWS).filter(is_stray).map(|row| ROWS + row) {
        let found = fixture.search(&fixture.vectors[position], 1, false, &|_| true).unwrap();
        assert_eq!(found.rows[0].0, position);
    }
}

#[test]
fn centroids_can_be_compared_across_segments() {
    let mut vectors = noise(2000, DIMENSIONS, 3);
    vectors[1000..].iter_mut().for_each(|vector| vector[0] += 100.0);
    let fixture =
        Fixture::new(attribute(DIMENSIONS, Metric::EuclideanSquared), vectors, &[1000; 2]);
    let reader = Reader::new(fixture.blocks.clone());
    let [near, far] = [0, 1].map(|at| fixture.segments[at].0.clusters(&reader).unwrap());
    for ((_, near), (_, far)) in near.iter().zip(&far) {
        let apart = distance(Metric::EuclideanSquared, near, far).sqrt();
        assert!((95.0..105.0).contains(&apart), "{apart}");
    }
}

#[test]
pub fn a_point_in_a_town_of_many_groups_is_found_by_its_own_vector() {
    let (towns, mut vectors) = (noise(3, 2, 1), noise(ROWS + 8000, 2, 2));
    for (town, home) in towns.iter().cycle().zip(&mut vectors) {
        home.iter_mut().zip(town).for_each(|(value, centre)| *value = centre + 0.0003 * *value);
    }
    let fixture = Fixture::new(attribute(2, Metric::EuclideanSquared), vectors, &[ROWS, 8000]);
    assert!(fixture.segments[0].0.directory.groups.count() > 0);
    for position in (0..ROWS).step_by(1700) {
        let found = fixture.search(&fixture.vectors[position], 1, false, &|_| true).unwrap();
        assert_eq!(found.rows[0].1, 0.0, "row {position}");
    }
}

#[test]
fn clusters_without_a_match_are_dropped_unmeasured_and_a_cold_search_drops_the_same() {
    // A twentieth of each segment's rows match, and are on a subject of their own.
    let filter = |at: usize| at.is_multiple_of(20);
    let mut vectors = topics(2 * ROWS, DIMENSIONS, 3);
    vectors.iter_mut().step_by(20).flatten().for_each(|value| *value += 15.0);
    let mut fixture = two_segments(vectors);
    let all: u32 = fixture.segments.iter().map(|(index, _)| index.directory.clusters()).sum();
    let (mut recall, mut centroids) = (0.0, 0);
    for query in topics(20, DIMENSIONS, 4).iter().take(9) {
        let (before, distances) = (RowCounts::of_this_thread(), fixture.distances(query));
        fixture.cached = fixture.blocks.clone();
        recall += fixture.recall((query, &distances), 10, false, &filter) / 9.0;
        centroids += RowCounts::of_this_thread().since(before).centroids / 9;
        let warm = fixture.search(query, 10, false, &filter).unwrap();
        fixture.cached = Arc::new(fixture.fronts.clone());
        assert_eq!(fixture.search(query, 10, false, &filter).unwrap().rows, warm.rows);
    }
    assert!(recall >= 0.92 && 4 * centroids < 3 * u64::from(all), "{recall}, {centroids} of {all}");
}
