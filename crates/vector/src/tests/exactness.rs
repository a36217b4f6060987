use freshet_model::Metric;

use super::fixture::*;

/// Data on which codes are least informative, by name.
fn awkward(rows: usize, dimensions: usize) -> Vec<(&'static str, Vec<Vec<f32>>)> {
    let base = noise(rows, dimensions, dimensions as u64);
    let changed = |change: &dyn Fn(usize, usize, f32) -> f32| -> Vec<Vec<f32>> {
        let row = |row: usize| (0..dimensions).map(|at| change(row, at, base[row][at])).collect();
        (0..rows).map(row).collect()
    };
    let magnitudes = [1.0, 1e-40, 1e-20, 1e-7, 0.0, 1e7, 1e16, 1e30, 5e37];
    vec![
        ("noise", base.clone()),
        ("duplicates", changed(&|row, at, _| base[row % 7][at])),
        ("near-duplicates", changed(&|row, at, value| base[row % 3][at] + 1e-6 * value)),
        ("small integers", changed(&|_, _, value| value.round())),
        ("far from the origin", changed(&|_, _, value| 1e4 + value)),
        (
            "one dominant dimension",
            changed(&|_, at, value| if at == 0 { 1e3 * value } else { value }),
        ),
        ("some zeros", changed(&|row, _, value| if row % 3 == 0 { 0.0 } else { value })),
        ("one outlier", changed(&|row, _, value| if row == 17 { 1e30 } else { value })),
        ("tiny", changed(&|_, _, value| 1e-25 * value)),
        ("huge", changed(&|_, _, value| f32::MAX.copysign(value) / (1.0 + value.abs().floor()))),
        ("all magnitudes", changed(&|row, _, value| value * magnitudes[row % magnitudes.len()])),
    ]
}

/// The least recall of searches of several kinds, from stored rows and from elsewhere.
fn least_recall(fixture: &Fixture, exact: bool) -> f64 {
    let dimensions = fixture.vectors[0].len();
    let mut queries: Vec<_> = fixture.vectors.iter().step_by(13).take(9).cloned().collect();
    queries.extend([vec![0.0; dimensions], vec![f32::MAX; dimensions]]);
    queries.extend(noise(2, dimensions, 99));
    let mut least = 1.0f64;
    for query in &queries {
        let distances = fixture.distances(query);
        for (count, modulus) in [(1, 1), (10, 1), (10, 3), (10, 200), (100, 2), (10_000, 1)] {
            let filter = |position: usize| position.is_multiple_of(modulus);
            least = least.min(fixture.recall((query, &distances), count, exact, &filter));
        }
    }
    least
}

fn assert_exact(rows: usize, segment_rows: &[usize], exact: bool) {
    for metric in METRICS {
        for dimensions in [1, 2, 17, 128, 200] {
            for (name, vectors) in awkward(rows, dimensions) {
                let fixture = Fixture::new(attribute(dimensions, metric), vectors, segment_rows);
                assert_eq!(least_recall(&fixture, exact), 1.0, "{name}, {dimensions}, {metric:?}");
            }
        }
    }
}

#[test]
fn the_tail_equals_brute_force_on_awkward_data() {
    assert_exact(1001, &[], false);
}

#[test]
fn an_exact_search_equals_brute_force_on_awkward_data() {
    assert_exact(900, &[500, 0, 1, 200], true);
}

#[test]
pub fn an_approximate_search_of_few_rows_equals_brute_force_on_awkward_data() {
    assert_exact(900, &[500, 0, 1, 200], false);
}

#[test]
fn the_longest_vectors_are_searched_like_any_other() {
    for metric in METRICS {
        let fixture = Fixture::new(attribute(10_752, metric), noise(300, 10_752, 1), &[200]);
        assert_eq!(least_recall(&fixture, false), 1.0);
    }
}

#[test]
pub fn every_row_that_ties_with_the_last_is_returned() {
    let base = noise(10, 32, 1);
    let vectors: Vec<_> = (0..900).map(|row| base[row % 10].clone()).collect();
    let fixture = Fixture::new(attribute(32, Metric::Cosine), vectors, &[300, 100]);
    for exact in [false, true] {
        let found = fixture.search(&base[3], 5, exact, &|_| true).unwrap().rows;
        assert_eq!(found.len(), 90);
        assert!(found.iter().all(|(position, _)| position % 10 == 3));
    }
}

#[test]
pub fn an_approximate_search_of_few_short_vectors_is_exact_too() {
    for (dimensions, seed) in
        [2, 4, 8, 17].into_iter().flat_map(|it| (0..100).map(move |seed| (it, seed)))
    {
        let attribute = attribute(dimensions, Metric::EuclideanSquared);
        let fixture = Fixture::new(attribute, noise(30, dimensions, seed), &[30]);
        for query in noise(200, dimensions, !seed) {
            let recall = fixture.recall((&query, &fixture.distances(&query)), 1, false, &|_| true);
            assert_eq!(recall, 1.0, "{dimensions} dimensions, seed {seed}");
        }
    }
}

#[test]
fn scattered_rows_are_each_measured_once_though_some_have_just_left_memory() {
    let mut fixture = Fixture::new(attribute(128, METRICS[0]), noise(9000, 128, 1), &[9000]);
    fixture.tier = freshet_format::Tier::Memory;
    for lost in [0, 2] {
        let (index, mut blocks) = (&fixture.segments[0].0, (*fixture.blocks).clone());
        index
            .rows
            .blocks()
            .skip(1)
            .step_by(2)
            .take(lost)
            .for_each(|it| drop(blocks.remove(&it.key(index.object))));
        fixture.cached = blocks.into();
        for (query, one_in) in noise(3, 128, 2).iter().zip([2, 30, 400]) {
            let (before, distances) =
                (crate::RowCounts::of_this_thread(), fixture.distances(query));
            assert_eq!(
                fixture.recall((query, &distances), 20, true, &|at| at.is_multiple_of(one_in)),
                1.0
            );
            let measured = crate::RowCounts::of_this_thread().since(before).reranked;
            assert_eq!(measured as usize, 9000_usize.div_ceil(one_in));
        }
    }
}
