//! Answers of different sizes from a segment that has a sieve. It is noise, so most of an answer's rows
//! only just belong in it, and lie in clusters that are sifted.

use std::sync::Arc;

use freshet_format::Tier;
use freshet_model::Metric;

use super::fixture::*;
use crate::kernels::{CodeLayout, Width};
use crate::sieve::{FORCED_SCHEDULE, Schedule, SignSpace, TILE_ROWS};
use crate::{Neighbor, Rotation, RowCounts};

const ROWS: usize = TILE_ROWS as usize + 9001;
const DIMENSIONS: usize = 128;

fn sifted_noise(metric: Metric) -> Fixture {
    Fixture::new(attribute(DIMENSIONS, metric), noise(ROWS, DIMENSIONS, 1), &[ROWS])
}

/// Makes this thread's sieves wrongly fail rows far more often.
fn make_unlucky() {
    let space = SignSpace::new(Rotation::DrawnTwice(0), CodeLayout::new(Width::Two, DIMENSIONS));
    FORCED_SCHEDULE.set(Some(Box::leak(Schedule::new(space.unwrap(), 40.0, 1.0).into())));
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
    make_unlucky();
    for fixture in METRICS.map(sifted_noise).into_iter().chain([further]) {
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

/// The tests that rely on that would otherwise show nothing.
#[test]
fn an_unlucky_sieve_does_change_answers() {
    let (fixture, queries) = (sifted_noise(Metric::Cosine), noise(100, DIMENSIONS, 2));
    let usual = Vec::from_iter(queries.iter().map(|query| answer(&fixture, query, 10, 1)));
    make_unlucky();
    let pairs = queries.iter().zip(&usual);
    let changed = pairs.filter(|(query, usual)| answer(&fixture, query, 10, 1) != **usual).count();
    assert!(changed >= 10, "{changed}");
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
    assert!(differing == 0, "{differing} answers differ");
}

#[test]
fn an_answer_is_the_same_whichever_blocks_are_in_memory_however_the_sieve_errs() {
    // The last has so many clusters that they form groups.
    let fixtures = [
        sifted_noise(Metric::EuclideanSquared),
        Fixture::with_mapping(attribute(DIMENSIONS, Metric::Cosine), noise(ROWS, DIMENSIONS, 1)),
        Fixture::new(
            attribute(DIMENSIONS, Metric::Cosine),
            noise(220_000, DIMENSIONS, 1),
            &[200_000, 20_000],
        ),
    ];
    make_unlucky();
    for mut fixture in fixtures {
        let queries = noise(40, DIMENSIONS, 2);
        let answers = |it: &Fixture| {
            Vec::from_iter((0..queries.len()).map(|at| answer(it, &queries[at], 30, 1 + at % 3)))
        };
        let warm = answers(&fixture);
        for (tier, cached_in_7) in
            [(Tier::Bucket, 0), (Tier::Disk, 0), (Tier::Bucket, 3), (Tier::Disk, 6)]
        {
            let mut blocks = (*fixture.blocks).clone();
            blocks.retain(|key, _| key.offset % 7 < cached_in_7);
            (fixture.cached, fixture.tier) = (Arc::new(blocks), tier);
            assert!(
                answers(&fixture) == warm,
                "with {cached_in_7} blocks in 7, and the others in {tier:?}"
            );
        }
    }
}
