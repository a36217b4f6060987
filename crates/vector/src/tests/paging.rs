//! Answers of different sizes from a segment that has a sieve. It is noise, so most of an answer's rows
//! only just belong in it, and lie in clusters that are sifted.

use std::sync::Arc;

use freshet_format::Block;
use freshet_model::Metric;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::fixture::*;
use crate::sieve::TILE_ROWS;
use crate::{Neighbor, RowCounts};

const ROWS: usize = TILE_ROWS as usize + 9001;
const DIMENSIONS: usize = 128;

fn sifted_noise(metric: Metric) -> Fixture {
    Fixture::new(attribute(DIMENSIONS, metric), noise(ROWS, DIMENSIONS, 1), &[ROWS])
}

/// Flips one sign in sixteen, so that the sieve wrongly fails rows far more often.
fn make_unlucky(fixture: &mut Fixture) {
    let (index, mut blocks) = (&fixture.segments[0].0, (*fixture.blocks).clone());
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for tile in &index.directory.sieve.as_ref().unwrap().tiles {
        let block = blocks.get_mut(&tile.key(index.object)).unwrap();
        let (mut bytes, most_bounds_bytes) = (block.to_vec(), block.len() * 3 / DIMENSIONS);
        for byte in &mut bytes[most_bounds_bytes..] {
            *byte ^= (1u16 << random.random_range(0..16)) as u8;
        }
        *block = Block::copy_of(&bytes);
    }
    fixture.cached = Arc::new(blocks);
}

/// Its rows in the order that pages are cut from.
fn answer(fixture: &Fixture, query: &[f32], count: usize, one_in: usize) -> Vec<u32> {
    let mut found = fixture.search(query, count, false, &|at| at.is_multiple_of(one_in)).unwrap();
    found.neighbors.sort_by_key(Neighbor::rank);
    found.neighbors.iter().map(|it| it.row).collect()
}

#[test]
fn the_answer_for_fewer_rows_is_the_start_of_that_for_more_however_the_sieve_errs() {
    let further = attribute(DIMENSIONS, Metric::Cosine);
    let further = Fixture::with_mapping(further, noise(ROWS, DIMENSIONS, 1));
    for mut fixture in METRICS.map(sifted_noise).into_iter().chain([further]) {
        make_unlucky(&mut fixture);
        let before = RowCounts::of_this_thread();
        for (number, query) in noise(300, DIMENSIONS, 2).iter().enumerate() {
            let answers = [1, 2, 10, 11, 20, 50, 100]
                .map(|count| answer(&fixture, query, count, 1 + number % 3));
            for (fewer, more) in answers.iter().zip(&answers[1..]) {
                assert!(more.starts_with(fewer), "query {number}");
            }
        }
        assert!(RowCounts::of_this_thread().since(before).signs > 0);
    }
}

#[test]
fn the_floors_of_a_sieve_leave_the_highest_recall_target_met() {
    for fixture in METRICS.map(sifted_noise) {
        let (queries, mut sums) = (noise(300, DIMENSIONS, 2), [0.0; 3]);
        for query in &queries {
            let distances = fixture.distances(query);
            for (sum, count) in sums.iter_mut().zip([1, 10, 100]) {
                *sum += fixture.recall((query, &distances), count, false, &|_| true);
            }
        }
        let recalls = sums.map(|sum| sum / queries.len() as f64);
        assert!(recalls.iter().all(|&recall| recall >= 0.99), "{recalls:?}");
    }
}

#[test]
#[should_panic(expected = "known bug pages_across_warming")]
fn an_answer_is_the_same_whether_or_not_its_sieve_is_in_memory() {
    let (mut fixture, queries) = (sifted_noise(Metric::Cosine), noise(500, DIMENSIONS, 2));
    let warm = Vec::from_iter(queries.iter().map(|query| answer(&fixture, query, 100, 1)));
    let (index, mut blocks) = (&fixture.segments[0].0, (*fixture.blocks).clone());
    for tile in &index.directory.sieve.as_ref().unwrap().tiles {
        blocks.remove(&tile.key(index.object));
    }
    fixture.cached = Arc::new(blocks);
    let pairs = queries.iter().zip(&warm);
    let differing = pairs.filter(|(query, warm)| answer(&fixture, query, 100, 1) != **warm).count();
    assert!(differing == 0, "known bug pages_across_warming: {differing} answers differ");
}
