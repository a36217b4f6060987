//! Recall on data as uneven as real data is: copies, imports on other subjects, dense points.

use std::sync::Arc;

use freshet_model::Metric;

use super::fixture::*;

/// `vector` moved by `share` of `direction`.
fn moved(vector: &[f32], direction: &[f32], share: f32) -> Vec<f32> {
    vector.iter().zip(direction).map(|(value, step)| value + share * step).collect()
}

/// Requires the promised mean recall at three depths, and that few answers are mostly wrong.
fn assert_recall(name: &str, fixture: &Fixture, queries: &[Vec<f32>]) {
    let mut recalls = std::collections::BTreeMap::<_, Vec<f64>>::new();
    for query in queries {
        let distances = fixture.distances(query);
        for (count, modulus) in [(1, 1), (10, 1), (100, 1), (10, 7)] {
            let filter = |position: usize| position.is_multiple_of(modulus);
            let recall = fixture.recall((query, &distances), count, false, &filter);
            recalls.entry((count, modulus)).or_default().push(recall);
        }
    }
    for ((count, modulus), recalls) in recalls {
        let mean = recalls.iter().sum::<f64>() / queries.len() as f64;
        let poor = recalls.iter().filter(|recall| **recall < 0.5).count();
        assert!(
            mean >= 0.92 && (count != 10 || 100 * poor < queries.len()),
            "{name}, top {count} of 1 in {modulus}: recall {mean:.3}, with {poor} poor answers"
        );
    }
}

/// Queries that are further from the rows than the rows are from each other, as questions are.
fn questions(count: usize, dimensions: usize) -> Vec<Vec<f32>> {
    let pairs = topics(count, dimensions, 4).into_iter().zip(noise(count, dimensions, 5));
    pairs.map(|(passage, direction)| moved(&passage, &direction, 4.0)).collect()
}

#[test]
pub fn recall_holds_when_every_passage_has_a_dozen_copies() {
    let (passages, changes) = (topics(4000, 96, 3), noise(48_000, 96, 6));
    for (name, share, metric, segments) in [
        ("exact copies", 0.0, Metric::Cosine, &[48_000][..]),
        ("near copies", 0.2, Metric::EuclideanSquared, &[36_000, 12_000]),
    ] {
        let copy = |(passage, change): (&Vec<f32>, &Vec<f32>)| moved(passage, change, share);
        let vectors = passages.iter().cycle().zip(&changes).map(copy).collect();
        let fixture = Fixture::new(attribute(96, metric), vectors, segments);
        assert_recall(name, &fixture, &questions(300, 96));
    }
}

#[test]
pub fn recall_holds_when_some_passages_have_thousands_of_copies() {
    let mut vectors = topics(20_000, 96, 3);
    for (copy, change) in noise(20_000, 96, 6).iter().enumerate() {
        // Half of the copies are of one passage, a quarter of another, and so on.
        let original = 1000 * (copy + 1).trailing_zeros() as usize;
        vectors.push(moved(&vectors[original], change, 0.1));
    }
    let fixture = Fixture::new(attribute(96, Metric::Cosine), vectors, &[40_000]);
    assert_recall("boilerplate", &fixture, &questions(200, 96));
}

#[test]
pub fn a_row_that_was_indexed_among_an_import_on_another_subject_is_found_by_its_own_vector() {
    const OLD_ROWS: usize = 60_000;
    let (mut vectors, subject) = (topics(OLD_ROWS, 96, 3), &noise(1, 96, 8)[0]);
    let everyday = topics(50, 96, 4);
    vectors.extend(everyday.iter().cloned());
    vectors.extend(noise(15_000, 96, 5).iter().map(|spread| moved(spread, subject, 4.0)));
    for metric in METRICS {
        let fixture = Fixture::new(attribute(96, metric), vectors.clone(), &[OLD_ROWS, 15_050]);
        for position in (OLD_ROWS..OLD_ROWS + 200).chain((0..OLD_ROWS).step_by(200)) {
            let found = fixture.search(&vectors[position], 1, false, &|_| true).unwrap();
            assert_eq!(found.rows[0].0, position, "{metric:?}");
        }
    }
}

#[test]
pub fn recall_holds_for_points_that_are_closer_together_than_codes_can_tell() {
    // Towns on a map: rounding a query to bytes moves it further than a town is wide.
    for dimensions in [2, 3, 8] {
        let towns = noise(8, dimensions, 1);
        let homes = |count, seed| -> Vec<Vec<f32>> {
            let offsets = noise(count, dimensions, seed);
            towns.iter().cycle().zip(&offsets).map(|(town, at)| moved(town, at, 0.001)).collect()
        };
        let attribute = attribute(dimensions, Metric::EuclideanSquared);
        let fixture = Fixture::new(attribute, homes(40_000, 2), &[40_000]);
        assert_recall(&format!("{dimensions} dimensions"), &fixture, &homes(60, 3));
    }
}

#[test]
pub fn thousands_of_identical_rows_all_tie() {
    for (dimensions, metric) in [2, 32, 300].into_iter().flat_map(|it| METRICS.map(|m| (it, m))) {
        let mut vectors = topics(20_000, dimensions, 3);
        let copied = vectors[7].clone();
        vectors.iter_mut().skip(7).step_by(4).for_each(|vector| vector.clone_from(&copied));
        let fixture = Fixture::new(attribute(dimensions, metric), vectors, &[15_000, 5000]);
        let is_copy = |position: usize| position >= 7 && position % 4 == 3;
        let near = moved(&copied, &noise(1, dimensions, 4)[0], 0.5);
        for (query, count) in [(&copied, 1), (&copied, 100), (&near, 10), (&near, 2000)] {
            let found = fixture.search(query, count, false, &|_| true).unwrap().rows;
            let copies = found.iter().filter(|(position, _)| is_copy(*position)).count();
            let expected = fixture.search(query, count, true, &|_| true).unwrap().rows;
            let expected = expected.iter().filter(|(position, _)| is_copy(*position)).count();
            assert_eq!(copies, expected, "top {count}, {dimensions} dimensions, {metric:?}");
        }
    }
}

#[test]
fn a_cold_search_reads_a_long_shortlist_a_window_at_a_time() {
    let vectors = vec![noise(1, 4096, 1).remove(0); 6000];
    let mut fixture = Fixture::new(attribute(4096, Metric::Cosine), vectors, &[6000]);
    fixture.cached = Arc::new(fixture.fronts.clone());
    let found = fixture.search(&fixture.vectors[0], 1, false, &|_| true).unwrap();
    assert_eq!(found.rows.len(), 6000);
    // A row is two records, and 3,000 of these rows are 48 MiB.
    assert!(found.rounds.iter().all(|records| *records < 2 * 3000), "{:?}", found.rounds);
}

#[test]
fn a_cold_search_that_must_measure_most_rows_reads_neighbours_together() {
    let fixture = Fixture::new(attribute(400, Metric::Cosine), noise(60_000, 400, 1), &[60_000]);
    assert_neighbours_are_read_together(fixture, 5);
}

#[test]
fn a_cold_search_of_a_further_vector_reads_neighbours_together_too() {
    let fixture = Fixture::with_mapping(attribute(400, Metric::Cosine), noise(60_000, 400, 1));
    // The mapping takes a round before the first window, and one before the others.
    assert_neighbours_are_read_together(fixture, 7);
}

fn assert_neighbours_are_read_together(mut fixture: Fixture, max_rounds: usize) {
    let query = noise(1, 400, 2).remove(0);
    let warm = fixture.search(&query, 100, false, &|_| true).unwrap();
    fixture.cached = Arc::new(fixture.fronts.clone());
    let cold = fixture.search(&query, 100, false, &|_| true).unwrap();
    assert_eq!(cold.rows, warm.rows);
    assert!(
        cold.rounds.iter().sum::<usize>() > 20_000 && cold.rounds.len() <= max_rounds,
        "{:?}",
        cold.rounds
    );
}

#[test]
fn a_deep_cold_search_holds_only_a_window_of_rows() {
    let mut fixture =
        Fixture::new(attribute(2048, Metric::Cosine), noise(16_000, 2048, 1), &[16_000]);
    fixture.cached = Arc::new(fixture.fronts.clone());
    let found = fixture.search(&noise(1, 2048, 2)[0], 5000, false, &|_| true).unwrap();
    assert!(found.pinned_bytes < 80 << 20, "{}", found.pinned_bytes);
}

#[test]
fn a_cold_search_among_copies_gives_the_warm_answer() {
    let vectors = topics(15_000, 128, 3).into_iter().cycle().take(150_000).collect();
    let mut fixture = Fixture::new(attribute(128, Metric::Cosine), vectors, &[150_000]);
    let (fronts, codes) = (Arc::new(fixture.fronts.clone()), fixture.blocks.clone());
    for query in questions(40, 128).into_iter().chain(noise(40, 128, 9)) {
        let [cold, warm] = [fronts.clone(), codes.clone()].map(|cached| {
            fixture.cached = cached;
            fixture.search(&query, 10, false, &|_| true).unwrap().rows
        });
        assert_eq!(cold, warm);
    }
}

#[test]
pub fn recall_holds_far_from_tight_groups_of_very_different_sizes() {
    // Small groups share a cluster, so their estimates are far worse than those of large groups.
    let (centers, offsets) = (noise(400, 128, 1), noise(30_000, 128, 2));
    let row = |(row, offset): (usize, &Vec<f32>)| {
        let group = 400f64.powf((row * 7919 % 30_000) as f64 / 30_000.0) as usize;
        moved(&centers[group], offset, 0.01)
    };
    let vectors = offsets.iter().enumerate().map(row).collect();
    let fixture = Fixture::new(attribute(128, Metric::EuclideanSquared), vectors, &[22_000, 8000]);
    assert_recall("tight groups", &fixture, &noise(300, 128, 3));
}

#[test]
pub fn a_point_in_a_town_is_found_by_its_own_vector() {
    const ROWS: usize = 60_000;
    for (dimensions, widest) in [(2, 0.3), (2, 2.0), (3, 0.3)] {
        // The towns' sizes follow Zipf's law, and their widths differ a thousandfold.
        let (towns, offsets) = (noise(256, dimensions, 1), noise(ROWS, dimensions, 2));
        let home = |(row, offset): (usize, &Vec<f32>)| {
            let town = 256f64.powf((row * 7919 % ROWS) as f64 / ROWS as f64) as usize - 1;
            let tightness = 1.0 - (town * 37 % 100) as f32 / 100.0;
            moved(&towns[town], offset, widest / 1000f32.powf(tightness))
        };
        let vectors = offsets.iter().enumerate().map(home).collect();
        let attribute = attribute(dimensions, Metric::EuclideanSquared);
        let fixture = Fixture::new(attribute, vectors, &[50_000, 8000, 1700, 300]);
        let is_missed = |position: &usize| {
            let found = fixture.search(&fixture.vectors[*position], 1, false, &|_| true).unwrap();
            found.rows[0].1 > 0.0
        };
        let missed = Vec::from_iter((0..ROWS).step_by(29).filter(is_missed));
        assert!(missed.is_empty(), "{dimensions} dimensions: {missed:?}");
    }
}
