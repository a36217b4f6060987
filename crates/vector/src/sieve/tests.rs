use std::sync::Arc;

use freshet_format::{Block, BlockWriter, HEADER_BYTES, ObjectId, ReadError, Reader};
use freshet_model::{Metric, Vector};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::codes::RoundedQuery;
use crate::kernels::sift::{BUNDLE_ROWS, Bits, LINE_BUNDLES, LINE_ROWS, Line, STEPS};
use crate::kernels::{CodeLayout, Width, floats, for_each_instruction_set};
use crate::leeway::Leeway;
use crate::target::Target;
use crate::tests::fixture::*;
use crate::tiles::{Listed, STRIP_WORDS};
use crate::top_k::TopK;
use crate::{Index, Rotation, RowCounts};

/// The share of rotations under which a row fails at any depth, if it has just the cosine of the worst of `steps`.
/// The query and the row lie in the plane of two unit vectors that are `across` each other.
fn worst_failure_rate(across: &[Vec<f32>; 2], steps: &[usize]) -> f64 {
    const ROTATIONS: u32 = 8000;
    let mut failures = vec![0u32; steps.len()];
    for id in 0..ROTATIONS {
        let rotation = Rotation::drawn_for(ObjectId(id.into()));
        let [query, other] = across.clone().map(|mut point| {
            rotation.apply(&mut point);
            point
        });
        let shape = CodeLayout::new(Width::Two, query.len());
        let (space, mut room) = (SignSpace::new(rotation, shape).unwrap(), Vec::new());
        let sifter = Sifter::new(&RoundedQuery::new(&query), shape, space, Leeway::Wide);
        for (&step, failures) in steps.iter().zip(&mut failures) {
            let (cosine, mut row) = (step as f32 / STEPS as f32, query.clone());
            floats::scale(&mut row, cosine);
            floats::add_scaled(&mut row, &other, (1.0 - cosine * cosine).sqrt());
            *failures += u32::from(
                sifter.failures(space.coordinates(&row, &mut room), step).contains(&true),
            );
        }
    }
    f64::from(*failures.iter().max().unwrap()) / f64::from(ROTATIONS)
}

#[test]
fn a_row_on_the_edge_of_an_answer_rarely_fails_however_few_coordinates_it_uses() {
    for (dimensions, used) in [(128, 1), (128, 2), (128, 64), (192, 1), (768, 1), (768, 384)] {
        let unit = |start: usize| {
            let mut vector = vec![0.0; dimensions];
            vector[start..start + used].fill((used as f32).powf(-0.5));
            vector
        };
        let rate =
            worst_failure_rate(&[unit(0), unit(dimensions - used)], &[1, 12, 24, 36, 48, 60]);
        // It aims at 0.003. This is the worst of 6 samples, each of which is off by about 0.0007.
        assert!((0.002..0.006).contains(&rate), "{rate} with {used} of {dimensions}");
    }
}

/// How many rows the sieve fails, when each in turn is exactly on the edge of an answer. Rows lie around
/// subjects by `spread`, and each query is so far on the way from a subject to its row.
fn failures_on_the_edge(dimensions: usize, spread: f32, way: f32, trials: usize) -> usize {
    const ROWS: usize = 20_000;
    let (subjects, own) = (noise(ROWS / 80, dimensions, 1), noise(ROWS, dimensions, 2));
    let point = |number: usize, share: f32| {
        let mut point = subjects[number % subjects.len()].clone();
        floats::add_scaled(&mut point, &own[number], share * spread);
        point
    };
    let vectors = (0..ROWS).map(|number| point(number, 1.0)).collect();
    let fixture = Fixture::new(attribute(dimensions, Metric::Cosine), vectors, &[ROWS]);
    let ((index, numbers), reader) = (&fixture.segments[0], Reader::new(fixture.blocks.clone()));
    let fails = |&row: &usize| {
        let mut best =
            TopK::new(Metric::Cosine, Vector(point(numbers[row], way).into()), 1, Leeway::Wide);
        best.offer(crate::Part::Segment(0), 0, &fixture.vectors[numbers[row]]).unwrap();
        let words = Default::default();
        let target = Target::new(0, index, (&Everything(ROWS as u32), &words), &best, &reader);
        let (mut distances, mut listed) = (Vec::new(), Listed::default());
        target.measure(&Vec::from_iter(0..index.directory.clusters()), &mut distances).unwrap();
        listed
            .add_strips(&target, &[(row / 64 / STRIP_WORDS) as u32], &distances, best.radius())
            .unwrap();
        !listed.rows.contains(&(row as u32))
    };
    (0..ROWS).step_by(ROWS / trials).filter(fails).count()
}

#[test]
fn a_row_on_the_edge_rarely_fails_however_tight_its_cluster_and_near_the_query() {
    for (dimensions, spread, way) in [(768, 0.56, 0.6), (128, 0.35, 1.5), (128, 0.02, 50.0)] {
        let before = RowCounts::of_this_thread();
        let failures = failures_on_the_edge(dimensions, spread, way, 4000);
        assert!(RowCounts::of_this_thread().since(before).signs > 0);
        assert!(failures <= 20, "{failures} at {dimensions} dimensions, {spread} and {way}");
    }
}

#[test]
fn a_row_on_the_edge_rarely_fails_among_the_shortest_vectors_that_have_a_sieve() {
    for (dimensions, spread, way) in [(33, 0.35, 1.5), (48, 0.02, 50.0), (64, 0.56, 0.6)] {
        let axis = |axis| Vec::from_iter((0..dimensions).map(|it| f32::from(it == axis)));
        let rate = worst_failure_rate(&[0, dimensions - 1].map(axis), &[1, 12, 24, 36, 48, 60]);
        assert!(rate < 0.006, "{rate} at {dimensions} dimensions");
        let before = RowCounts::of_this_thread();
        let failures = failures_on_the_edge(dimensions, spread, way, 4000);
        assert!(RowCounts::of_this_thread().since(before).signs > 0);
        assert!(failures <= 20, "{failures} at {dimensions} dimensions");
    }
}

#[test]
fn a_bundles_bound_holds_for_each_of_its_rows_at_every_gap() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let space = SignSpace::new(Rotation::DrawnTwice(1), CodeLayout::new(Width::Two, 128)).unwrap();
    for spread in [0.01, 0.5, 12.0] {
        let mut scaled = |mut vector: Vec<f32>| {
            let size = 10_f32.powf(random.random_range(-spread..spread));
            floats::scale(&mut vector, if random.random_bool(0.01) { 0.0 } else { size });
            vector
        };
        let pairs = noise(LINE_ROWS, 128, 1).into_iter().zip(noise(LINE_ROWS, 128, 2));
        let rows =
            Vec::from_iter(pairs.map(|(residual, centroid)| (scaled(residual), scaled(centroid))));
        let mut builder = SieveBuilder::with_capacity(space, LINE_ROWS);
        rows.iter().for_each(|(residual, centroid)| builder.push(residual, centroid));
        // Clusters that end within bundles and between them. Their centroids' lengths only shift the gaps.
        let (starts, mut writer) =
            ([0, 1, 2, 16, 23, 40, 48, 49, 300, 512], BlockWriter::new(ObjectId(0)));
        let layout = builder.write(&vec![Vec::new(); 9], &starts, &mut writer);
        let block = Block::copy_of(&writer.finish()[HEADER_BYTES..]);
        let bounds = &Tile::new(&block, 1, space.planes).unwrap().bounds[0];
        for (row, (residual, centroid)) in rows.iter().enumerate() {
            let square = floats::squared_error(residual, centroid, -1.0);
            let radius = floats::wide_dot(residual, residual).sqrt();
            for share in [-2.0, -1.0, -0.9, -0.1, 0.0, 0.1, 1.0, 1e3_f32] {
                let bound = f64::from(square) * (1.0 + f64::from(share)) / radius;
                // The row needs just under this step, so the least excess in its bound shows.
                let (step, length) = if bound > 0.0 {
                    (32, bound * 1.000_001)
                } else {
                    (1, 1e-3 * f64::from(square) / radius)
                };
                let gaps = Gaps::new(&RoundedQuery::new(&[length as f32]));
                let (distance, within) =
                    (share.max(0.0) * square, ((-share).max(0.0) * square).sqrt());
                let (mut clusters, mut bundles) = ([0.0; 9], [0.0; LINE_BUNDLES + SPREAD_BUNDLES]);
                gaps_of(gaps, layout.by_cluster(), &[distance; 9], within, &mut clusters);
                spread_over_bundles(&clusters, &starts[1..], &mut bundles);
                let found = Bits::steps(bounds, bundles.first_chunk().unwrap(), gaps.unit)
                    [row / BUNDLE_ROWS];
                assert!(found < step, "step {found} for row {row} at {share}");
            }
        }
    }
}

/// One segment of a tile and a part of another.
fn sifted_topics(dimensions: usize, metric: Metric) -> Fixture {
    let rows = TILE_ROWS as usize + 9001;
    Fixture::new(attribute(dimensions, metric), topics(rows, dimensions, 3), &[rows])
}

#[test]
fn it_spares_most_codes_and_holds_the_highest_recall_target() {
    for (dimensions, metric) in [(100, Metric::EuclideanSquared), (768, Metric::Cosine)] {
        let (fixture, queries) = (sifted_topics(dimensions, metric), topics(60, dimensions, 4));
        let distances = Vec::from_iter(queries.iter().map(|query| fixture.distances(query)));
        for (count, one_in) in [(1, 1), (10, 1), (10, 3), (100, 1)] {
            let (before, filter) =
                (RowCounts::of_this_thread(), |at: usize| at.is_multiple_of(one_in));
            let recalls = queries
                .iter()
                .zip(&distances)
                .map(|it| fixture.recall((it.0, it.1), count, false, &filter));
            let recall = recalls.sum::<f64>() / queries.len() as f64;
            let scored = RowCounts::of_this_thread().since(before).scored as usize / queries.len();
            assert!(recall >= 0.99, "{recall} at top {count} of {dimensions} dimensions");
            assert!(scored < fixture.vectors.len() / one_in / 4, "{scored} at top {count}");
        }
    }
}

#[test]
fn every_instruction_set_leaves_the_same_rows() {
    let (fixture, mut outcomes) = (sifted_topics(128, Metric::Cosine), Vec::new());
    for_each_instruction_set(|| {
        let before = RowCounts::of_this_thread();
        let search = |query: &Vec<f32>| fixture.search(query, 10, false, &|_| true).unwrap().rows;
        let answers = Vec::from_iter(topics(10, 128, 4).iter().map(search));
        let RowCounts { signs, scored, .. } = RowCounts::of_this_thread().since(before);
        outcomes.push((answers, signs, scored));
    });
    assert!(outcomes[0].1 > 0 && outcomes.iter().all(|outcome| *outcome == outcomes[0]));
}

#[test]
fn a_tile_that_is_not_in_memory_is_done_without() {
    let mut fixture = sifted_topics(128, Metric::Cosine);
    let (index, query) = (&fixture.segments[0].0, fixture.vectors[0].clone());
    for tile in &index.directory.sieve.as_ref().unwrap().tiles {
        let mut blocks = (*fixture.blocks).clone();
        blocks.remove(&tile.key(index.object));
        fixture.cached = Arc::new(blocks);
        assert!(fixture.search(&query, 10, false, &|_| true).unwrap().rounds.is_empty());
        assert_eq!(fixture.recall((&query, &fixture.distances(&query)), 10, false, &|_| true), 1.0);
    }
}

#[test]
fn rows_that_cannot_be_measured_early_are_measured_once_at_the_end() {
    let mut fixture = sifted_topics(128, Metric::Cosine);
    let (index, mut blocks) = (&fixture.segments[0].0, (*fixture.blocks).clone());
    index
        .rows
        .blocks()
        .skip(1)
        .step_by(2)
        .for_each(|it| drop(blocks.remove(&it.key(index.object))));
    fixture.cached = Arc::new(blocks);
    let recall = |it: &Vec<f32>| fixture.recall((it, &fixture.distances(it)), 10, false, &|_| true);
    assert!(topics(40, 128, 4).iter().map(recall).sum::<f64>() / 40.0 >= 0.99);
}

#[test]
fn a_damaged_sieve_never_causes_a_panic() {
    let mut fixture = sifted_topics(128, Metric::Cosine);
    let (index, mut random) = (&fixture.segments[0].0, Xoshiro256PlusPlus::seed_from_u64(1));
    let key = index.directory.sieve.as_ref().unwrap().tiles[0].key(index.object);
    let (mut blocks, length) = ((*fixture.blocks).clone(), fixture.blocks[&key].len());
    for garbage in
        [vec![0; length], vec![255; length], (0..length).map(|_| random.random()).collect()]
    {
        blocks.insert(key, Block::copy_of(&garbage));
        fixture.cached = Arc::new(blocks.clone());
        assert_eq!(
            fixture.search(&fixture.vectors[0], 10, false, &|_| true).unwrap().rows.len(),
            10
        );
    }

    let open = |change: fn(&mut SieveLayout)| {
        let mut directory = index.directory.clone();
        change(directory.sieve.as_mut().unwrap());
        Index::open(index.object, index.rows.clone(), directory)
    };
    assert!(open(|sieve| sieve.tiles.truncate(1)).is_err());
    assert!(open(|sieve| sieve.centroid_squares.truncate(1)).is_err());
    assert!(open(|sieve| sieve.greatest_squares.clear()).is_err());
    fixture.segments[0].0 = open(|sieve| sieve.tiles[0].payload_bytes = 640).unwrap();
    blocks.insert(key, Block::copy_of(&[0; 640]));
    fixture.cached = Arc::new(blocks);
    let found = fixture.search(&fixture.vectors[0], 10, false, &|_| true);
    assert!(matches!(found, Err(ReadError::Damaged(_))));
}
