//! Segments of long vectors, whose codes have refinements.

use std::sync::Arc;

use freshet_format::{Block, ReadError, Reader, RowRecord, Tier};
use freshet_model::{Effort, Metric, Vector};

use super::fixture::*;
use crate::{Nearest, Neighbor, Parts, Rotation};

const DIMENSIONS: usize = 500;
const ROWS: usize = 9000;

/// Leaves in memory only the fronts, and perhaps one block of refinements in so many.
fn cache(fixture: &mut Fixture, tier: Tier, refinements_one_in: Option<usize>) {
    let mut blocks = fixture.fronts.clone();
    for (index, step) in fixture.segments.iter().filter_map(|it| Some((&it.0, refinements_one_in?)))
    {
        let array = index.directory.refinements().unwrap();
        let keys = array.blocks().step_by(step).map(|block| block.key(index.object));
        blocks.extend(keys.map(|key| (key, fixture.blocks[&key].clone())));
    }
    (fixture.cached, fixture.tier) = (Arc::new(blocks), tier);
}

fn answer(fixture: &Fixture, query: &[f32], count: usize, one_in: usize) -> Vec<Neighbor> {
    fixture.search(query, count, false, &|at| at.is_multiple_of(one_in)).unwrap().neighbors
}

#[test]
fn pages_are_exact_whichever_refinements_are_in_memory() {
    let two_segments = attribute(DIMENSIONS, Metric::EuclideanSquared);
    for mut fixture in [
        Fixture::new(two_segments, noise(ROWS, DIMENSIONS, 1), &[4800, 4200]),
        Fixture::with_mapping(attribute(DIMENSIONS, Metric::Cosine), noise(ROWS, DIMENSIONS, 1)),
    ] {
        let queries = noise(45, DIMENSIONS, 2);
        let answers = |it: &Fixture, count| {
            let filtered = queries.iter().zip([1, 2, 20].into_iter().cycle());
            Vec::from_iter(filtered.map(|(query, one_in)| answer(it, query, count, one_in)))
        };
        fixture.effort = Effort::Exact;
        let deep = answers(&fixture, 50);
        fixture.effort = Effort::Page;
        for cached in [
            None,
            Some((Tier::Disk, Some(1))),
            Some((Tier::Bucket, Some(2))),
            Some((Tier::Disk, None)),
        ] {
            if let Some((tier, one_in)) = cached {
                cache(&mut fixture, tier, one_in);
            }
            for count in [1, 10, 50] {
                let fit = answers(&fixture, count)
                    .iter()
                    .zip(&deep)
                    .all(|(it, deep)| deep.starts_with(it));
                assert!(fit, "the first {count} with {cached:?}");
            }
        }
    }
}

#[test]
fn refinements_halve_the_rows_that_are_read_and_leave_the_highest_recall_target_met() {
    let (vectors, queries) = (noise(ROWS, DIMENSIONS, 1), noise(100, DIMENSIONS, 2));
    let mut fixture = Fixture::new(attribute(DIMENSIONS, Metric::Cosine), vectors, &[ROWS]);
    for tier in [Tier::Disk, Tier::Bucket] {
        let [without, with] = [None, Some(1)].map(|one_in| {
            cache(&mut fixture, tier, one_in);
            let search = |query: &Vec<f32>| fixture.search(query, 10, false, &|_| true).unwrap();
            queries.iter().map(|query| search(query).fetched_bytes).sum::<usize>()
        });
        assert!(2 * with < without, "{with} bytes against {without}, from {tier:?}");
    }
    let distances = Vec::from_iter(queries.iter().map(|query| fixture.distances(query)));
    for count in [10, 100] {
        let recall =
            |(query, it): (&Vec<_>, &Vec<_>)| fixture.recall((query, it), count, false, &|_| true);
        let mean = queries.iter().zip(&distances).map(recall).sum::<f64>() / queries.len() as f64;
        assert!(mean >= 0.99, "{mean} at top {count}");
    }
}

/// Their attributes would otherwise cost another round trip.
#[test]
fn a_cold_search_that_needs_one_wave_keeps_its_rows_however_little_room_it_has() {
    let (attribute, vectors) = (attribute(DIMENSIONS, Metric::Cosine), topics(5000, DIMENSIONS, 1));
    let fixture = Fixture::new(attribute, vectors, &[5000]);
    let index = &fixture.segments[0].0;
    let parts = Parts { segments: &[(index, &Everything(5000))], tail: &[] };
    let keeps_its_rows = |query: &Vec<f32>| {
        let reader = Reader::new(Arc::new(fixture.fronts.clone())).with_windows_divided_by(3);
        let mut nearest =
            Nearest::new(&fixture.attribute, Vector(query[..].into()), 10, Effort::USUAL);
        assert_eq!(nearest.run(&parts, &reader).err(), Some(ReadError::Missing));
        reader.take_missing();
        // These fill over half of its window.
        let keys = index.rows.blocks().map(|block| block.key(index.object));
        reader.pin(keys.map(|key| (key, fixture.blocks[&key].clone())));
        let is_kept =
            |it: &Neighbor| index.rows.get(it.row, RowRecord::Attributes, &reader).is_ok();
        nearest.run(&parts, &reader).is_ok_and(|found| found.iter().all(is_kept))
    };
    let kept = topics(20, DIMENSIONS, 2).into_iter().filter(keeps_its_rows).count();
    assert!(kept >= 18, "{kept} of 20");
}

#[test]
fn segments_that_earlier_builds_must_read_have_no_refinements() {
    let (attribute, vectors) = (attribute(DIMENSIONS, Metric::Cosine), noise(5000, DIMENSIONS, 1));
    let fixture = Fixture::with_rotation(attribute, vectors, &[5000], Rotation::Mixing);
    assert!(fixture.segments[0].0.directory.refinements.is_none());
}

#[test]
fn refinements_of_garbage_never_cause_a_panic() {
    let (attribute, vectors) = (attribute(DIMENSIONS, Metric::Cosine), noise(5000, DIMENSIONS, 1));
    let mut fixture = Fixture::new(attribute, vectors, &[5000]);
    let index = &fixture.segments[0].0;
    let key = index.directory.refinements().unwrap().block_of(0).unwrap().key(index.object);
    for (byte, lacking) in [(0, 0), (0x7f, 0), (0xfe, 0), (0xff, 0), (0, 1)] {
        let mut blocks = (*fixture.blocks).clone();
        blocks.insert(key, Block::copy_of(&vec![byte; blocks[&key].len() - lacking]));
        fixture.cached = Arc::new(blocks);
        let found = fixture.search(&fixture.vectors[0], 100, false, &|_| true);
        assert_eq!(found.is_err(), lacking > 0, "only a block of the wrong size is refused");
    }
}
