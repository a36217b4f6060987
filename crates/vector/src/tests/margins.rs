//! What a row is allowed for its code's error: enough for the promised chance, and not much more.

use std::sync::Arc;

use freshet_format::{Block, BlockKey, BlockSource, ObjectId, ReadError, Reader, Tier};
use freshet_model::{Effort, Metric, Vector};

use super::fixture::*;
use crate::errors::{Errors, Scored};
use crate::kernels::Batch;
use crate::leeway::Leeway;
use crate::target::{Target, Words};
use crate::top_k::TopK;
use crate::{Nearest, Parts};

const METRIC: Metric = Metric::EuclideanSquared;
const ROWS: usize = 5000;

/// The share of each query's `nearest` rows that their codes would rule out, were each on the answer's very edge.
fn lost_on_the_edge(fixture: &Fixture, queries: &[Vec<f32>], nearest: usize) -> f64 {
    let ((index, positions), reader) = (&fixture.segments[0], Reader::new(fixture.blocks.clone()));
    let lost = |query: &Vec<f32>| {
        let distances = fixture.distances(query);
        let square_of = |row: u32| distances[positions[row as usize]] as f32;
        let mut rows = Vec::from_iter(0..positions.len() as u32);
        rows.sort_by_key(|&row| square_of(row).to_bits());
        rows.truncate(nearest);
        rows.sort_unstable();

        let best = TopK::new(METRIC, Vector(query[..].into()), 1, Leeway::Usual);
        let (all, words) = (Everything(positions.len() as u32), Words::new());
        let target = Target::new(0, index, (&all, &words), &best, &reader);
        let (mut centroids, mut batch) = (Vec::new(), Batch::new(index.directory.code_shape()));
        target.measure_for_rows(&rows, &mut centroids).unwrap();
        index.codes.runs(&rows).for_each(|run| target.gather(run, &mut batch).unwrap());
        let mut estimates = centroids.clone();
        batch.score(target.query.weights(), &mut estimates);
        let errors = Errors::new(index, &target.query, Leeway::Usual);
        let is_lost = |&at: &usize| {
            let (estimate, scale, square) =
                (estimates[at], batch.scales()[at], square_of(rows[at]));
            let entry =
                errors.entry(0, 0, Scored { centroid_distance: centroids[at], estimate, scale });
            entry.estimate - entry.slack > square + entry.uncertainty * square.sqrt()
        };
        (0..rows.len()).filter(is_lost).count()
    };
    queries.iter().map(lost).sum::<usize>() as f64 / (queries.len() * nearest) as f64
}

/// At 2.5 deviations that is 0.62%. To allow for the whole distance, and not only its part across the
/// residual, would lose far fewer, and have a sixth more rows read.
#[test]
fn codes_lose_as_many_rows_on_the_edge_as_their_deviations_say() {
    for dimensions in [120, 384, 768] {
        for (name, make) in [("noise", noise as fn(_, _, _) -> _), ("topics", topics)] {
            let fixture =
                Fixture::new(attribute(dimensions, METRIC), make(ROWS, dimensions, 1), &[ROWS]);
            let lost = lost_on_the_edge(&fixture, &make(400, dimensions, 2), 100);
            assert!((0.003..0.009).contains(&lost), "{lost} of {name} in {dimensions} dimensions");
        }
    }
}

/// Their residuals are mostly the error of a centroid's code, whose coordinates are not normally distributed.
#[test]
fn codes_lose_no_more_among_near_copies() {
    for dimensions in [128, 768] {
        for spread in [1e-3, 1e-2, 0.1, 0.5] {
            let originals = noise(50, dimensions, 1);
            let copies = |rows, seed| {
                let mut rows = noise(rows, dimensions, seed);
                for (row, original) in rows.iter_mut().zip(originals.iter().cycle()) {
                    row.iter_mut().zip(original).for_each(|(it, at)| *it = at + spread * *it);
                }
                rows
            };
            let fixture = Fixture::new(attribute(dimensions, METRIC), copies(ROWS, 2), &[ROWS]);
            let lost = lost_on_the_edge(&fixture, &copies(400, 3), 50);
            assert!(lost < 0.01, "{lost} at a spread of {spread} in {dimensions} dimensions");
        }
    }
}

/// A fixture's blocks, but for its rows, which are on disk.
struct RowsOnDisk(foldhash::HashMap<BlockKey, Block>, u64);

impl BlockSource for RowsOnDisk {
    fn get(&self, key: BlockKey) -> Option<Block> {
        self.0.get(&key).filter(|_| key.offset >= self.1).cloned()
    }

    fn tier(&self, _object: ObjectId, offset: u64) -> Tier {
        if offset < self.1 { Tier::Disk } else { Tier::Memory }
    }
}

/// How many rows of its one segment a search for ten reads from the disk, if one in so many matches. The answer must be exact.
fn rows_read(fixture: &Fixture, query: &[f32], one_in: usize, is_few: bool) -> usize {
    let (index, positions) = &fixture.segments[0];
    let rows_end = index.rows.blocks().last().unwrap().range().end;
    let reader = Reader::new(Arc::new(RowsOnDisk((*fixture.blocks).clone(), rows_end)));
    let matches = Matches::of(positions, &|at| at.is_multiple_of(one_in));
    let mut nearest = Nearest::new(&fixture.attribute, Vector(query.into()), 10, Effort::USUAL);
    if is_few {
        nearest.make_exact(positions.len().div_ceil(one_in) as u64, [index].into_iter(), &reader);
    }
    let mut read = 0;
    let found = loop {
        match nearest.run(&Parts { segments: &[(index, &matches)], tail: &[] }, &reader) {
            Err(ReadError::Missing) => {
                let fetched = fixture.fetch(&reader);
                read += fetched.iter().filter(|(_, record)| !record.is_empty()).count();
                reader.pin(fetched);
            }
            outcome => break outcome.unwrap(),
        }
    };
    assert!(!nearest.is_approximate());
    assert_eq!(
        found,
        fixture.search(query, 10, true, &|at| at.is_multiple_of(one_in)).unwrap().neighbors
    );
    read
}

#[test]
fn codes_in_memory_spare_an_exact_search_of_few_matches_half_of_its_reads() {
    let fixture = Fixture::new(attribute(768, Metric::Cosine), topics(6000, 768, 1), &[6000]);
    let read: usize = topics(40, 768, 2).iter().map(|it| rows_read(&fixture, it, 100, true)).sum();
    assert!(read < 40 * 30, "{read} rows for 40 queries of 60 matches");
}

#[test]
fn a_small_segment_of_long_vectors_is_searched_exactly_with_few_reads() {
    let fixture = Fixture::new(attribute(768, Metric::Cosine), topics(1000, 768, 1), &[1000]);
    let read: usize = topics(40, 768, 2).iter().map(|it| rows_read(&fixture, it, 1, false)).sum();
    assert!(read < 40 * 25, "{read} rows for 40 queries");
}
