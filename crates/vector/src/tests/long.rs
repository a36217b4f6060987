//! Long vectors, whose codes have one bit a dimension, and which have corrections.

use std::sync::Arc;

use freshet_format::{Block, Tier};
use freshet_model::Metric;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::fixture::*;
use crate::RowCounts;

const DIMENSIONS: usize = 500;
const ROWS: usize = 12_000;

/// Rows that are almost equally far from any query, so that one bit cannot tell them apart.
fn noisy(metric: Metric) -> Fixture {
    Fixture::new(attribute(DIMENSIONS, metric), noise(ROWS, DIMENSIONS, 1), &[ROWS - 2000, 2000])
}

#[test]
fn corrections_spare_most_full_vectors_and_cost_no_recall() {
    for metric in METRICS {
        let (mut fixture, queries) = (noisy(metric), noise(40, DIMENSIONS, 2));
        let distances = Vec::from_iter(queries.iter().map(|query| fixture.distances(query)));
        let [refined, plain] =
            [(*fixture.blocks).clone(), fixture.without_detail()].map(|cached| {
                fixture.cached = Arc::new(cached);
                let before = RowCounts::of_this_thread();
                let recall = |(query, distances): (&Vec<f32>, &Vec<f64>)| {
                    fixture.recall((query, distances), 10, false, &|at| at % 6 == 0)
                };
                let recall = queries.iter().zip(&distances).map(recall).sum::<f64>() / 40.0;
                (recall, RowCounts::of_this_thread().since(before).reranked)
            });
        let is_better = refined.0 >= plain.0 - 0.01 && 3 * refined.1 < plain.1;
        assert!(is_better, "{refined:?} against {plain:?}");
    }
}

#[test]
fn corrections_are_read_from_disk_only_to_spare_requests_to_the_bucket() {
    let mut fixture =
        Fixture::new(attribute(DIMENSIONS, Metric::Cosine), noise(ROWS, DIMENSIONS, 1), &[ROWS]);
    let query = &noise(1, DIMENSIONS, 2)[0];
    let search = |fixture: &Fixture| fixture.search(query, 10, false, &|at| at % 8 == 0).unwrap();
    let warm = search(&fixture);
    fixture.cached = Arc::new(fixture.fronts.clone());
    let cold = search(&fixture);
    fixture.on_disk_from = fixture.segments[0].0.corrections.unwrap().offset;
    let refined = search(&fixture);
    assert_eq!((cold.rounds.len(), refined.rounds.len()), (1, 2));
    assert!(3 * refined.rounds[1] < cold.rounds[0], "{:?}, {:?}", refined.rounds, cold.rounds);
    assert_eq!(refined.rows, warm.rows);

    fixture.tier = Tier::Disk;
    // The first wave is of rows, each of which is two records.
    assert_eq!(search(&fixture).rounds[0], 2 * 15);
}

#[test]
fn a_long_row_is_found_by_its_own_vector_among_near_copies_at_the_least_effort() {
    let mut vectors = topics(ROWS, DIMENSIONS, 1);
    for (row, jitter) in noise(2000, DIMENSIONS, 2).into_iter().enumerate() {
        let size = [1e-4, 0.01, 0.3][row % 3];
        let copy =
            vectors[5000 + row % 3].iter().zip(jitter).map(|(it, jitter)| it + size * jitter);
        vectors[row] = copy.collect();
    }
    let attribute = attribute(DIMENSIONS, Metric::EuclideanSquared);
    let fixture = Fixture::new(attribute, vectors, &[ROWS]);
    assert_eq!(fixture.missed_by_own_vector((0..ROWS).step_by(7)), [0usize; 0]);
}

#[test]
fn corrections_of_garbage_leave_a_full_answer_with_true_distances() {
    let mut fixture = noisy(Metric::Cosine);
    let (index, mut random) = (&fixture.segments[0].0, Xoshiro256PlusPlus::seed_from_u64(1));
    let array = index.corrections.unwrap();
    let places = Vec::from_iter(array.blocks().map(|at| (at.key(index.object), at)));
    for (trial, query) in noise(20, DIMENSIONS, 2).iter().enumerate() {
        let mut blocks = (*fixture.blocks).clone();
        for (key, place) in &places {
            let byte = |_| if trial == 0 { 255 } else { random.random() };
            blocks
                .insert(*key, Block::copy_of(&Vec::from_iter((0..place.payload_bytes).map(byte))));
        }
        fixture.cached = Arc::new(blocks);
        fixture.recall((query, &fixture.distances(query)), 10, false, &|_| true);
    }
}
