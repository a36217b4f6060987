//! The order of tiles, and a search that is told to look only into the nearest clusters.

use freshet_format::Tier;
use freshet_model::{ClusterShare, Effort, Metric};

use super::fixture::*;
use crate::RowCounts;

fn effort(share: f64) -> Effort {
    Effort::NearestClusters(ClusterShare::parse(Some(share)).unwrap())
}

/// Three segments, of which two have several tiles.
fn fixture() -> Fixture {
    let segments = [100_000, 70_000, 10_000];
    let mut fixture =
        Fixture::new(attribute(64, Metric::Cosine), topics(180_000, 64, 3), &segments);
    fixture.tier = Tier::Memory;
    fixture
}

/// The mean recall at top 10, and the signs that were read.
fn measure(fixture: &Fixture) -> (f64, u64) {
    let (queries, before) = (topics(30, 64, 4), RowCounts::of_this_thread());
    let recall = |it: &Vec<f32>| fixture.recall((it, &fixture.distances(it)), 10, false, &|_| true);
    let recall = queries.iter().map(recall).sum::<f64>() / queries.len() as f64;
    (recall, RowCounts::of_this_thread().since(before).signs)
}

#[test]
fn it_reads_about_its_share_and_finds_the_rows_that_lie_near() {
    let mut fixture = fixture();
    fixture.effort = Effort::USUAL;
    let whole = measure(&fixture);
    fixture.effort = effort(1.0);
    assert_eq!(measure(&fixture), whole);
    fixture.effort = effort(0.05);
    let (recall, signs) = measure(&fixture);
    assert!(recall > 0.9 && signs > 0 && signs < whole.1 / 3, "{recall}, {signs} of {whole:?}");
}

#[test]
fn the_answer_is_full_however_small_the_share_warm_or_cold() {
    let (mut fixture, query) = (fixture(), &topics(1, 64, 4)[0]);
    fixture.effort = effort(0.001);
    let cold = (fixture.fronts.clone().into(), Tier::Bucket);
    for state in [(fixture.blocks.clone(), Tier::Memory), cold] {
        (fixture.cached, fixture.tier) = state;
        for (count, one_in) in [(1, 1), (10, 20), (1000, 20), (5000, 1), (100, 3000)] {
            let found = fixture.search(query, count, false, &|at| at % one_in == 0).unwrap();
            assert_eq!(found.rows.len(), count.min(180_000 / one_in), "one in {one_in}");
            assert!(found.rows.iter().all(|(at, _)| at % one_in == 0));
        }
    }
}

#[test]
fn tiles_that_take_turns_leave_fewer_codes_and_the_same_pages() {
    let (mut fixture, queries) = (fixture(), topics(20, 64, 4));
    fixture.effort = Effort::Page;
    let [stored, nearest] = [Tier::Disk, Tier::Memory].map(|tier| {
        fixture.tier = tier;
        let before = RowCounts::of_this_thread();
        let search = |it: &Vec<f32>| fixture.search(it, 10, false, &|at| at % 3 > 0).unwrap().rows;
        let pages = Vec::from_iter(queries.iter().map(search));
        (pages, RowCounts::of_this_thread().since(before).scored)
    });
    assert!(stored.0 == nearest.0 && nearest.1 < stored.1, "{} of {}", nearest.1, stored.1);
}
