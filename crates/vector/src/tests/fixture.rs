use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use freshet_format::{
    Block, BlockKey, BlockSource, BlockWriter, HEADER_BYTES, ObjectId, ReadError, Reader,
    RecordRef, RowTable, RowWriter, Tier,
};
use freshet_model::{Effort, Metric, Precision, RecallTarget, Vector, VectorAttribute};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

use crate::*;

pub const METRICS: [Metric; 2] = [Metric::EuclideanSquared, Metric::Cosine];
type Blocks = HashMap<BlockKey, Block>;

thread_local! {
    /// The kind of rotation that this thread's fixtures get.
    pub static ROTATION: Cell<Rotation> = const { Cell::new(Rotation::Drawn(0)) };
}

pub fn attribute(dimensions: usize, metric: Metric) -> VectorAttribute {
    VectorAttribute::new("vector", dimensions as u32, Precision::F32, metric)
}

pub fn noise(rows: usize, dimensions: usize, seed: u64) -> Vec<Vec<f32>> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    (0..rows).map(|_| (0..dimensions).map(|_| random.sample(StandardNormal)).collect()).collect()
}

/// Overlapping topics in a space of few dimensions, with a little noise in all the others.
pub fn topics(rows: usize, dimensions: usize, seed: u64) -> Vec<Vec<f32>> {
    let (basis, topics) = (noise(16, dimensions, 1), noise(40, 16, 2));
    let mut vectors = noise(rows, dimensions, seed);
    for (row, (vector, spread)) in vectors.iter_mut().zip(noise(rows, 16, !seed)).enumerate() {
        for ((axis, spread), center) in basis.iter().zip(spread).zip(&topics[row * 40 / rows]) {
            vector
                .iter_mut()
                .zip(axis)
                .for_each(|(value, axis)| *value += (center + spread) * axis);
        }
    }
    vectors
}

pub fn distance(metric: Metric, left: &[f32], right: &[f32]) -> f64 {
    let pairs = || left.iter().zip(right).map(|(&a, &b)| (f64::from(a), f64::from(b)));
    if metric == Metric::EuclideanSquared {
        return pairs().map(|(a, b)| (a - b) * (a - b)).sum();
    }
    let sums = |(dot, aa, bb), (a, b)| (dot + a * b, aa + a * a, bb + b * b);
    let (dot, aa, bb): (f64, f64, f64) = pairs().fold((0.0, 0.0, 0.0), sums);
    if aa == 0.0 || bb == 0.0 { 1.0 } else { 1.0 - dot / aa.sqrt() / bb.sqrt() }
}

/// Which rows match, and how many words of that have been asked for.
#[derive(Default)]
pub struct Matches(Vec<bool>, Cell<usize>);

impl Matches {
    /// The rows at those `positions` that pass `filter`.
    pub fn of(positions: &[usize], filter: &dyn Fn(usize) -> bool) -> Self {
        Self(positions.iter().map(|&position| filter(position)).collect(), Cell::new(0))
    }
}

/// All of so many rows.
pub struct Everything(pub u32);

impl Candidates for Everything {
    fn estimate(&self) -> u32 {
        self.0
    }

    fn fill(&self, _first_word: usize, words: &mut [u64]) -> Result<(), ReadError> {
        words.fill(u64::MAX);
        Ok(())
    }
}

/// The blocks in memory, and where the others are.
struct Source {
    blocks: Arc<Blocks>,
    tier: Tier,
}

impl BlockSource for Source {
    fn get(&self, key: BlockKey) -> Option<Block> {
        BlockSource::get(&*self.blocks, key)
    }

    fn tier(&self, _object: ObjectId, _offset: u64) -> Tier {
        self.tier
    }
}

impl Candidates for Matches {
    fn estimate(&self) -> u32 {
        self.0.iter().filter(|matches| **matches).count() as u32
    }

    fn fill(&self, first_word: usize, words: &mut [u64]) -> Result<(), ReadError> {
        assert!(first_word + words.len() <= self.0.len().div_ceil(64));
        self.1.update(|filled| filled + words.len());
        for (word, index) in words.iter_mut().zip(first_word..) {
            // Bits beyond the last row are set, since a search must ignore them.
            let bit = |bit| u64::from(*self.0.get(index * 64 + bit).unwrap_or(&true)) << bit;
            *word = (0..64).map(bit).sum();
        }
        Ok(())
    }
}

/// Vectors, known by their position, spread over segments and tail chunks.
pub struct Fixture {
    pub attribute: VectorAttribute,
    pub vectors: Vec<Vec<f32>>,
    pub segments: Vec<(Index, Vec<usize>)>,
    tail: Vec<(TailVectors, Vec<usize>)>,
    pub blocks: Arc<Blocks>,
    /// The blocks that are in memory when a search starts.
    pub cached: Arc<Blocks>,
    /// Where the others are.
    pub tier: Tier,
    pub fronts: Blocks,
    /// That of its searches which are not exact.
    pub effort: Effort,
}

/// What a search found, and how many blocks and records it fetched in each round.
pub struct Found {
    pub rows: Vec<(usize, f64)>,
    pub neighbors: Vec<Neighbor>,
    pub rounds: Vec<usize>,
    pub fetched_bytes: usize,
    /// How many words of the segments' filters it evaluated.
    pub filled_words: usize,
    /// The most that it had pinned at once.
    pub pinned_bytes: u64,
}

impl Fixture {
    /// The first vectors go to segments of `segment_rows`, and the rest to chunks of 500.
    pub fn new(attribute: VectorAttribute, vectors: Vec<Vec<f32>>, segment_rows: &[usize]) -> Self {
        Self::with_rotation(attribute, vectors, segment_rows, ROTATION.get())
    }

    pub fn with_rotation(
        attribute: VectorAttribute,
        vectors: Vec<Vec<f32>>,
        segment_rows: &[usize],
        rotation: Rotation,
    ) -> Self {
        Self::build(attribute, vectors, segment_rows, rotation, false)
    }

    /// One segment of a further vector, whose rows are not in the order of its codes.
    pub fn with_mapping(attribute: VectorAttribute, vectors: Vec<Vec<f32>>) -> Self {
        let rows = vectors.len();
        Self::build(attribute, vectors, &[rows], ROTATION.get(), true)
    }

    fn build(
        attribute: VectorAttribute,
        vectors: Vec<Vec<f32>>,
        segment_rows: &[usize],
        rotation: Rotation,
        has_mapping: bool,
    ) -> Self {
        let (mut blocks, mut fronts) = (Blocks::default(), Blocks::default());
        let mut start = 0;
        let mut segments = Vec::new();
        for (object, rows) in (0..).map(ObjectId).zip(segment_rows) {
            let inputs: Vec<&[f32]> = vectors[start..][..*rows].iter().map(|v| &v[..]).collect();
            let rotation = if let Rotation::Drawn(_) = rotation {
                Rotation::drawn_for(object)
            } else {
                rotation
            };
            let mut builder = IndexBuilder::new(&attribute, &inputs, 7, rotation);
            let order =
                if has_mapping { (0..*rows as u32).collect() } else { builder.order().to_vec() };
            let positions = order.iter().map(|&input| start + input as usize).collect();
            let mut writer = BlockWriter::new(object);
            let mut table = RowWriter::new(builder.place_in_record(0), &writer);
            for &input in &order {
                let mut record = Vec::new();
                builder.append_vector(input as usize, &mut record);
                table.push(&record, &[], &mut writer);
            }
            table.flush(&mut writer);
            builder.write_detail(&mut writer);
            builder.write_bulk(&mut writer);
            let index_offset = writer.offset();
            let table = RowTable::open(object, *rows as u32, table.finish(&mut writer)).unwrap();
            builder.write_front(&mut writer);
            let front = index_offset..writer.offset();
            if has_mapping {
                builder.write_mapping(&order, &mut writer);
            }
            let index = Index::open(object, table.into(), builder.write_back(&mut writer)).unwrap();
            let written = Block::split(BlockKey { object, offset: 0 }, &writer.finish()).unwrap();
            fronts.extend(written.iter().filter(|(key, _)| front.contains(&key.offset)).cloned());
            blocks.extend(written);
            segments.push((index, positions));
            start += rows;
        }
        let chunk = |positions: Range<usize>| {
            let chunk = vectors[positions.clone()].iter().map(|v| Vector(v[..].into())).collect();
            (TailVectors::new(&attribute, chunk).unwrap(), positions.collect())
        };
        let starts = (start..vectors.len()).step_by(500);
        let tail = starts.map(|start| chunk(start..vectors.len().min(start + 500))).collect();
        let blocks = Arc::new(blocks);
        Self {
            attribute,
            vectors,
            segments,
            tail,
            cached: blocks.clone(),
            tier: Tier::Bucket,
            blocks,
            fronts,
            effort: Effort::Target(RecallTarget::HIGHEST),
        }
    }

    /// Makes `times` segments of its only one, each under a name of its own.
    pub fn repeat_segment(&mut self, times: usize) {
        let (index, positions) = self.segments.pop().expect("it has a segment");
        let mut blocks = Blocks::default();
        for object in (0..).map(ObjectId).take(times) {
            // They share the table of rows, which stays under the first name.
            let copy = Index::open(object, index.rows.clone(), index.directory.clone()).unwrap();
            self.segments.push((copy, positions.clone()));
            let renamed =
                self.blocks.iter().map(|(key, it)| (BlockKey { object, ..*key }, it.clone()));
            blocks.extend(renamed);
        }
        self.blocks = Arc::new(blocks);
    }

    /// The vectors at `positions` that an unfiltered search for one row does not find.
    pub fn missed_by_own_vector(&self, positions: impl Iterator<Item = usize>) -> Vec<usize> {
        let all = |rows: &Vec<usize>| Everything(rows.len() as u32);
        let sets = Vec::from_iter(self.segments.iter().map(|(index, rows)| (index, all(rows))));
        let segments = Vec::from_iter(sets.iter().map(|(index, set)| (*index, set as _)));
        let reader = Reader::new(self.blocks.clone());
        let is_missed = |&position: &usize| {
            let query = Vector(self.vectors[position][..].into());
            let mut nearest =
                Nearest::new(&self.attribute, query, 1, Effort::Target(RecallTarget::LOWEST));
            let found = nearest.run(&Parts { segments: &segments, tail: &[] }, &reader).unwrap();
            !found.iter().any(|found| match found.part {
                Part::Segment(at) => self.segments[at as usize].1[found.row as usize] == position,
                Part::Chunk(_) => false,
            })
        };
        positions.filter(is_missed).collect()
    }

    pub fn search(
        &self,
        query: &[f32],
        count: usize,
        exact: bool,
        filter: &dyn Fn(usize) -> bool,
    ) -> Result<Found, ReadError> {
        let matches = |positions: &[usize]| Matches::of(positions, filter);
        let sets: Vec<_> = self.segments.iter().map(|(part, p)| (part, matches(p))).collect();
        let tail: Vec<_> = self.tail.iter().map(|(part, p)| (part, matches(p))).collect();
        let segments: Vec<_> = sets.iter().map(|(part, set)| (*part, set as _)).collect();
        let tail: Vec<_> = tail.iter().map(|(part, set)| (*part, set as _)).collect();

        let effort = if exact { Effort::Exact } else { self.effort };
        let mut nearest = Nearest::new(&self.attribute, Vector(query.into()), count, effort);
        let reader = Reader::new(Arc::new(Source { blocks: self.cached.clone(), tier: self.tier }));
        let (mut rounds, mut fetched_bytes, mut pinned_bytes) = (Vec::new(), 0, 0);
        let neighbors = loop {
            match nearest.run(&Parts { segments: &segments, tail: &tail }, &reader) {
                Err(ReadError::Missing) => {
                    let fetched = self.fetch(&reader);
                    assert!(!fetched.is_empty(), "a round must ask for something");
                    rounds.push(fetched.len());
                    fetched_bytes += fetched.iter().map(|(_, block)| block.len()).sum::<usize>();
                    reader.pin(fetched);
                    pinned_bytes = reader.pinned_bytes().max(pinned_bytes);
                }
                other => break other?,
            }
        };
        let rows = neighbors.iter().map(|&Neighbor { part, row, distance, .. }| match part {
            Part::Segment(at) => (self.segments[at as usize].1[row as usize], distance),
            Part::Chunk(at) => (self.tail[at as usize].1[row as usize], distance),
        });
        let filled_words = sets.iter().map(|(_, set)| set.1.get()).sum();
        Ok(Found {
            rows: rows.collect(),
            neighbors,
            rounds,
            fetched_bytes,
            filled_words,
            pinned_bytes,
        })
    }

    /// What `reader` lacks. Each record is verified as it would be if it were read alone.
    pub fn fetch(&self, reader: &Reader) -> Vec<(BlockKey, Block)> {
        let mut fetched = Vec::new();
        for (object, RecordRef { block, record }) in reader.take_missing_records() {
            if record == block {
                fetched.push((block.key(object), self.blocks[&block.key(object)].clone()));
                continue;
            }
            let place = |offset: u64| (offset - block.offset) as usize - HEADER_BYTES;
            let stored =
                &self.blocks[&block.key(object)][place(record.offset)..place(record.range().end)];
            fetched.extend(Block::split(record.key(object), stored).unwrap());
        }
        let keys = reader.take_missing().into_iter().map(|(object, block)| block.key(object));
        fetched.extend(keys.map(|key| (key, self.blocks[&key].clone())));
        fetched
    }

    /// Every vector's distance from `query`.
    pub fn distances(&self, query: &[f32]) -> Vec<f64> {
        self.vectors.iter().map(|vector| distance(self.attribute.metric, query, vector)).collect()
    }

    /// Searches, checks all that holds of any answer, and returns the share of it that is right.
    pub fn recall(
        &self,
        (query, distances): (&[f32], &[f64]),
        count: usize,
        exact: bool,
        filter: &dyn Fn(usize) -> bool,
    ) -> f64 {
        let found = self.search(query, count, exact, filter).unwrap().rows;
        let mut truth: Vec<f64> =
            (0..distances.len()).filter(|&p| filter(p)).map(|p| distances[p]).collect();
        let count = count.min(truth.len());
        assert!(found.len() >= count, "{} rows of {count}", found.len());
        assert!(found.is_sorted_by(|left, right| left.1 <= right.1 && left.0 != right.0));
        for &(position, distance) in &found {
            assert!(filter(position));
            assert!((distance - distances[position]).abs() <= 1e-6 * distance + 1e-12);
            assert!(distance <= found[count - 1].1, "extra rows are ties");
        }
        let Some(last) = count.checked_sub(1) else { return 1.0 };
        let last = *truth.select_nth_unstable_by(last, f64::total_cmp).1;
        let rounding = if self.attribute.metric == Metric::Cosine { 1e-12 } else { 0.0 };
        let limit = last + 3e-7 * last.abs() + rounding;
        let right = found[..count].iter().filter(|(position, _)| distances[*position] <= limit);
        right.count() as f64 / count as f64
    }
}
