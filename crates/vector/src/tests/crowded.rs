//! Many rows that are all but equally far from the query, so that luck decides their estimates.

use freshet_format::Tier;
use freshet_model::Metric;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::fixture::*;

#[test]
pub fn recall_holds_when_the_least_estimates_are_only_the_luckiest() {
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
    let fixture = Fixture::new(attribute, rows, &[ROWS, QUERIES]);
    let distances = Vec::from_iter(queries.iter().map(|query| fixture.distances(query)));
    let recall = |(query, distances): (&Vec<f32>, &Vec<f64>)| {
        fixture.recall((query, distances), 10, false, &|_| true)
    };
    let recall = queries.iter().zip(&distances).map(recall).sum::<f64>() / QUERIES as f64;
    assert!(recall >= 0.93, "{recall}");
}

#[test]
pub fn fewer_than_one_answer_in_a_hundred_lacks_half_of_its_rows_among_near_copies() {
    const ROWS: usize = 24_000;
    const QUERIES: usize = 2000;
    // A segment's copies have one code, so they are lucky together, and can rule out another segment's.
    let originals = noise(200, 511, 1);
    let vary = |number: usize, size: f32, jitter: Vec<f32>| {
        let original = originals[number % originals.len()].iter();
        Vec::from_iter(original.zip(jitter).map(|(it, by)| it + size * by))
    };
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let sources = Vec::from_iter((0..ROWS).map(|_| random.random_range(0..originals.len())));
    let copy =
        |(&source, jitter)| vary(source, 10_f32.powf(random.random_range(-3.0..-1.0)), jitter);
    let rows = Vec::from_iter(sources.iter().zip(noise(ROWS, 511, 2)).map(copy));
    let fixture = Fixture::new(attribute(511, Metric::Cosine), rows, &[ROWS / 3; 3]);
    let is_poor = |(number, jitter): (usize, Vec<f32>)| {
        let query = vary(number, 0.7, jitter);
        let is_copy = |row: usize| sources[row] == number % originals.len();
        let nearest = fixture.search(&query, 5, true, &is_copy).unwrap().rows;
        let found = fixture.search(&query, 5, false, &|_| true).unwrap().rows;
        found.iter().filter(|row| nearest.contains(row)).count() < 3
    };
    let poor = noise(QUERIES, 511, 3).into_iter().enumerate().map(is_poor).filter(|&it| it).count();
    assert!(100 * poor < QUERIES, "{poor} of {QUERIES}");
}

#[test]
fn rows_that_no_code_can_tell_apart_are_scored_once_and_measured_once() {
    const ROWS: usize = 30_000;
    let mut rows = noise(ROWS, 128, 1);
    rows.iter_mut().for_each(|row| row[0] = 0.0);
    let fixture = Fixture::new(attribute(128, Metric::Cosine), rows, &[ROWS]);
    for mut query in noise(5, 128, 2) {
        query[0] = 1000.0;
        let before = crate::RowCounts::of_this_thread();
        let recall = fixture.recall((&query, &fixture.distances(&query)), 10, false, &|_| true);
        let counts = crate::RowCounts::of_this_thread().since(before);
        assert!(recall >= 0.9, "{recall}");
        assert!(counts.scored - counts.centroids <= ROWS as u64, "{counts:?}");
        assert!((ROWS / 2..=ROWS).contains(&(counts.reranked as usize)), "{counts:?}");
    }
}

#[test]
fn where_codes_rule_out_nothing_few_are_scored_and_the_answer_is_that_of_a_cold_search() {
    const ROWS: usize = 60_000;
    let mut rows = noise(ROWS, 128, 1);
    rows.iter_mut().for_each(|row| row[0] = 0.0);
    let mut fixture = Fixture::new(attribute(128, Metric::Cosine), rows, &[ROWS]);
    for (mut query, one_in) in noise(3, 128, 2).into_iter().zip(1..) {
        query[0] = 1000.0;
        let matches = |row: usize| row.is_multiple_of(one_in);
        (fixture.cached, fixture.tier) = (fixture.blocks.clone(), Tier::Memory);
        let before = crate::RowCounts::of_this_thread();
        let warm = fixture.search(&query, 10, false, &matches).unwrap();
        let counts = crate::RowCounts::of_this_thread().since(before);
        assert!(counts.scored - counts.centroids < (ROWS / one_in / 4) as u64, "{counts:?}");
        (fixture.cached, fixture.tier) = (Default::default(), Tier::Bucket);
        assert_eq!(warm.rows, fixture.search(&query, 10, false, &matches).unwrap().rows);
    }
}
