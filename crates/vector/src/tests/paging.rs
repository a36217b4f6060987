//! Pages and targets on segments that have a sieve. They are noise, so most of an answer's rows only just
//! belong in it, and lie in clusters that are sifted.

use std::sync::Arc;

use freshet_format::Tier;
use freshet_model::{Effort, Metric, RecallTarget};

use super::fixture::*;
use crate::sieve::TILE_ROWS;
use crate::{Neighbor, RowCounts};

const ROWS: usize = TILE_ROWS as usize + 9001;
const DIMENSIONS: usize = 128;

fn sifted_noise(metric: Metric) -> Fixture {
    Fixture::new(attribute(DIMENSIONS, metric), noise(ROWS, DIMENSIONS, 1), &[ROWS])
}

/// Each of `queries` has one of three filters.
fn answers(fixture: &Fixture, queries: &[Vec<f32>], count: usize) -> Vec<Vec<Neighbor>> {
    let answer = |(query, one_in): (&Vec<f32>, usize)| {
        fixture.search(query, count, false, &|at| at.is_multiple_of(one_in)).unwrap().neighbors
    };
    queries.iter().zip((1..=3).cycle()).map(answer).collect()
}

#[test]
fn a_page_of_any_size_is_the_start_of_the_true_ranking() {
    let further = attribute(DIMENSIONS, Metric::Cosine);
    let further = Fixture::with_mapping(further, noise(ROWS, DIMENSIONS, 1));
    let short = [2, 5, 16, 33].map(|dimensions| {
        let attribute = attribute(dimensions, Metric::EuclideanSquared);
        Fixture::new(attribute, noise(ROWS, dimensions, 1), &[ROWS])
    });
    let before = RowCounts::of_this_thread();
    for mut fixture in METRICS.map(sifted_noise).into_iter().chain([further]).chain(short) {
        let queries = noise(300, fixture.vectors[0].len(), 2);
        fixture.effort = Effort::Exact;
        let truths = answers(&fixture, &queries, 100);
        fixture.effort = Effort::Page;
        for count in [1, 2, 10, 11, 20, 50, 100] {
            let pages = answers(&fixture, &queries, count);
            assert!(truths.iter().zip(&pages).all(|(truth, page)| truth.starts_with(page)));
        }
    }
    assert!(RowCounts::of_this_thread().since(before).signs > 0);
}

#[test]
fn each_target_is_met_and_a_lower_one_costs_less() {
    for mut fixture in METRICS.map(sifted_noise) {
        let (queries, mut costs) = (noise(300, DIMENSIONS, 2), Vec::new());
        let distances = Vec::from_iter(queries.iter().map(|query| fixture.distances(query)));
        for target in [92, 97, 99].map(RecallTarget::from) {
            fixture.effort = Effort::Target(target);
            let before = RowCounts::of_this_thread();
            for count in [1, 10, 100] {
                let recall = |(query, it): (&Vec<_>, &Vec<_>)| {
                    fixture.recall((query, it), count, false, &|_| true)
                };
                let mean = queries.iter().zip(&distances).map(recall).sum::<f64>() / 300.0;
                assert!(mean >= target.share(), "{mean} at top {count}, for {target:?}");
            }
            costs.push(RowCounts::of_this_thread().since(before).scored);
        }
        assert!(costs.is_sorted_by(|lower, higher| lower < higher), "{costs:?}");
    }
}

#[test]
fn a_page_is_the_same_whichever_blocks_are_in_memory() {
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
    for mut fixture in fixtures {
        fixture.effort = Effort::Page;
        let queries = noise(40, DIMENSIONS, 2);
        let warm = answers(&fixture, &queries, 30);
        for (tier, cached_in_7) in
            [(Tier::Bucket, 0), (Tier::Disk, 0), (Tier::Bucket, 3), (Tier::Disk, 6)]
        {
            let mut blocks = (*fixture.blocks).clone();
            blocks.retain(|key, _| key.offset % 7 < cached_in_7);
            (fixture.cached, fixture.tier) = (Arc::new(blocks), tier);
            assert!(
                answers(&fixture, &queries, 30) == warm,
                "with {cached_in_7} blocks in 7, and the others in {tier:?}"
            );
        }
    }
}
