//! Splits a merge that is too large for one indexer into *shares*, by region of the vector space.
//!
//! Each share is an ordinary merge of all the inputs, in which the other shares' rows are hidden
//! too. Every live row is in exactly one share, so the outputs have no id in common, and together
//! they are what the whole merge would have built. A query then finds most of them far away.
//!
//! Only the first share may keep tombstones. In a later one they would hide, in its siblings, the
//! rows that were written after them.

use std::ops::Range;
use std::sync::Arc;

use freshet_format::{ReadError, Reader, Round};
use freshet_model::{Attribute, AttributeId, Field, Schema};
use freshet_vector::{WeightedPoint, divide};

use super::live::LiveSegment;
use super::{Access, Segment, SegmentInfo};
use crate::index::Kind;
use crate::{Hidden, prorate};

/// Beside its inputs and its output, a merge holds lists of this much for each row or tombstone.
const LIST_BYTES_PER_ENTRY: u64 = 170;

/// What a text index is taken to need for each byte of its rows' attributes, until there is one to go by.
/// Prose needs under two, but this is the merge that cannot give up, so it allows for words that never repeat.
const NEW_TEXT_INDEX_FACTOR: u64 = 24;
/// Every stored row has at least this much beside its vectors and attributes.
const ROW_FRAME_BYTES: u64 = 12;
/// What a new column needs for each byte, whose keys are copied twice. Each short element of an array is a posting too.
const NEW_COLUMN_FACTOR: u64 = 2;
const NEW_ARRAY_COLUMN_FACTOR: u64 = 12;

/// Shares are planned to take this much of a job's memory on average, and this much more than the
/// average at most. The slack lets a boundary go around a dense region.
const MEAN_FILL_PERCENT: u64 = 80;
const MAX_EXCESS_PERCENT: u64 = 15;
/// A cluster is cut up if it is more than one part in this many of a share.
const MIN_PARCELS_PER_SHARE: u64 = 16;
/// A block is read whole, and its rows are copied, so shares that are smaller than this many of the
/// largest would only be more numerous. One huge row must not turn a small merge into hundreds of jobs.
const MIN_BLOCKS_PER_SHARE: u64 = 4;
/// Blocks at the edges of a share are read whole. If that makes one too large, the merge is divided
/// again into more, at most this often.
const MAX_ATTEMPTS: usize = 3;
/// A share that is still a quarter too large is halved, unless it is too small to harm any indexer.
const HARMLESS_BYTES: u64 = 8 << 20;

/// Into about how many shares a merge that needs `bytes` is split, if a job may have `job_bytes`.
pub fn share_count(bytes: u64, job_bytes: u64) -> usize {
    if bytes <= job_bytes {
        return 1;
    }
    bytes.div_ceil((job_bytes / 100 * MEAN_FILL_PERCENT).max(1)) as usize
}

impl Segment {
    /// About the most memory that it adds to a merge under `schema`, if so many of its rows are `hidden`.
    pub fn merge_bytes(&self, schema: &Schema, hidden: u32) -> u64 {
        let rows = self.merge_bytes_for_rows(schema, self.rows().saturating_sub(hidden));
        self.info.row_part().end
            + rows
            + self.new_text_bytes(schema, 0..self.rows())
            + self.merge_bytes_for_tombstones()
    }

    /// The part of that which is for its tombstones, and cannot be split.
    pub fn merge_bytes_for_tombstones(&self) -> u64 {
        let stored = self.tombstones().pages.iter().map(|page| u64::from(page.payload_bytes));
        3 * stored.sum::<u64>() + u64::from(self.info.tombstones) * LIST_BYTES_PER_ENTRY
    }

    /// Whether it has text for which it has no index. One of another analysis is about the size of its successor.
    pub(super) fn has_unindexed_text(&self, schema: &Schema) -> bool {
        self.unindexed_texts(schema).next().is_some()
    }

    fn unindexed_texts<'a>(&self, schema: &'a Schema) -> impl Iterator<Item = &'a Attribute> {
        let attributes = schema.attributes.iter().zip((0..=u16::MAX).map(AttributeId));
        let searchable = attributes.filter(|(it, _)| it.full_text_search.is_some());
        searchable
            .filter(|(_, id)| self.holds(*id) && !self.indexes.texts.has_any(*id))
            .map(|it| it.0)
    }

    /// For the text indexes that it lacks, over the blocks that hold `rows`. One row may have nearly all
    /// of a block's text, so nothing is taken off for its other rows, or for hidden ones.
    fn new_text_bytes(&self, schema: &Schema, rows: Range<u32>) -> u64 {
        if rows.is_empty() || !self.has_unindexed_text(schema) {
            return 0;
        }
        let (around, bytes) = self.table().blocks_around(rows);
        let others = around.len() as u64 * (self.table().vector_bytes() as u64 + ROW_FRAME_BYTES);
        let options = self.unindexed_texts(schema).filter_map(Attribute::text_options);
        let terms = options.map(|it| it.analysis().vocabulary_factor()).max();
        let factor = NEW_TEXT_INDEX_FACTOR * terms.unwrap_or(1);
        (bytes.end - bytes.start).saturating_sub(others) * factor
    }

    /// The size of `rows`, and their [new text indexes](Self::new_text_bytes). They count for the whole of
    /// the blocks that they fill, and in proportion for the one at either end.
    fn bytes_of(&self, schema: &Schema, rows: Range<u32>) -> (u64, u64) {
        let block_of = |row: u32| self.table().blocks_around(row..row + 1).0;
        let second = block_of(rows.start).end.min(rows.end);
        let last = block_of(rows.end - 1).start.max(second);
        let parts = [rows.start..second, second..last, last..rows.end];
        parts.into_iter().filter(|part| !part.is_empty()).fold((0, 0), |(read, for_text), part| {
            let (around, bytes) = self.table().blocks_around(part.clone());
            let own = |bytes| prorate(bytes, part.len() as u32, around.len() as u32);
            let more_for_text = own(self.new_text_bytes(schema, part.clone()));
            (read + own(bytes.end - bytes.start), for_text + more_for_text)
        })
    }

    /// The memory for so many of its `rows`, apart from the blocks that they are read from and new text indexes.
    fn merge_bytes_for_rows(&self, schema: &Schema, rows: u32) -> u64 {
        let all =
            self.info.bytes + self.indexes.merge_bytes(self.rows()) + self.new_column_bytes(schema);
        // Rows that take the segment's stamp are copied, and get a column for it.
        let copied_bytes = self
            .logical_bytes()
            .saturating_sub(self.table().vector_bytes() as u64 * u64::from(self.rows()));
        let all = all
            + self
                .info
                .written_at
                .map_or(0, |_| 2 * copied_bytes + u64::from(self.rows()) * LIST_BYTES_PER_ENTRY);
        // A column of arrays has a bit for every row, whichever input the arrays come from.
        let arrays = schema.attributes.iter().filter(|it| it.array && it.filterable).count() as u64;
        let each = LIST_BYTES_PER_ENTRY
            + self.indexes.vectors.merge_bytes_lacking(schema)
            + self.indexes.texts.merge_bytes_lacking(schema)
            + arrays / 4;
        prorate(all, rows, self.rows()) + u64::from(rows) * each
    }

    /// For the columns that it lacks, such as that of an attribute which was made filterable since.
    fn new_column_bytes(&self, schema: &Schema) -> u64 {
        let attributes = schema.attributes.iter().zip((0..=u16::MAX).map(AttributeId));
        let lacking = attributes.filter(|(it, id)| {
            it.filterable && matches!(self.access(Field::Attribute(*id), schema), Access::Rows)
        });
        let factor = |is_array| if is_array { NEW_ARRAY_COLUMN_FACTOR } else { NEW_COLUMN_FACTOR };
        let dimensions = schema.live_vectors().filter(|(_, it)| it.presence.is_none());
        let dimensions: u64 = dimensions.map(|(_, it)| u64::from(it.dimensions)).sum();
        let vector_bytes = u64::from(self.rows()) * dimensions * size_of::<f32>() as u64;
        let factor = lacking.map(|(it, _)| factor(it.array)).max().unwrap_or(0);
        self.logical_bytes().saturating_sub(vector_bytes) * factor
    }
}

/// Consecutive rows of one input, some of which are live.
struct Piece {
    input: usize,
    rows: Range<u32>,
    /// Which of the centroids is theirs.
    cluster: usize,
    /// Its live rows, or if they are unusually large, as many average ones as they come to.
    weight_rows: u32,
    memory_bytes: u64,
}

/// What one job merges.
pub struct Share {
    /// The inputs, each with the rows to leave out.
    pub inputs: Vec<(SegmentInfo, Hidden)>,
    /// About the most memory that it takes.
    pub memory_bytes: u64,
}

/// A merge of adjacent segments, as one or more shares.
pub struct Split {
    schema: Arc<Schema>,
    inputs: Vec<LiveSegment>,
    /// Each share's pieces, in stored order. Empty if the merge is not split.
    shares: Vec<Vec<Piece>>,
}

impl Split {
    pub(crate) fn whole(schema: &Arc<Schema>, inputs: &[LiveSegment]) -> Self {
        Self { schema: schema.clone(), inputs: inputs.to_vec(), shares: Vec::new() }
    }

    /// Divides it so that no share takes more than `job_bytes`, as far as rows can be divided.
    pub fn within(&self, job_bytes: u64, seed: u64, reader: &Reader) -> Result<Self, ReadError> {
        let (mut split, total) = (Self::whole(&self.schema, &self.inputs), self.whole_bytes());
        let blocks = self.inputs.iter().flat_map(|live| live.segment.table().blocks());
        let largest_block = blocks.map(|block| u64::from(block.payload_bytes)).max().unwrap_or(0);
        let has_new_text = self.inputs.iter().any(|it| it.segment.has_unindexed_text(&self.schema));
        let for_text = if has_new_text { largest_block * NEW_TEXT_INDEX_FACTOR } else { 0 };
        let least_bytes = MIN_BLOCKS_PER_SHARE * largest_block;
        let job_bytes =
            job_bytes.max(least_bytes).max((MIN_BLOCKS_PER_SHARE * for_text).min(HARMLESS_BYTES));
        let mut count = share_count(total, job_bytes);
        if count == 1 {
            return Ok(split);
        }
        let (mut round, mut clusters) = (Round::default(), Vec::new());
        for (input, LiveSegment { segment, .. }) in self.inputs.iter().enumerate() {
            let found = match segment.indexes.vectors.first() {
                Some(index) => round.attempt(index.clusters(reader))?.unwrap_or_default(),
                None => vec![(0..segment.rows(), Vec::new())],
            };
            clusters.extend(found.into_iter().map(|(rows, centroid)| (input, rows, centroid)));
        }
        round.finish()?;
        // The rows of a segment that has no vectors yet all stand at the origin.
        let dimensions = clusters.iter().map(|(.., centroid)| centroid.len()).max().unwrap_or(0);
        clusters.iter_mut().for_each(|(.., centroid)| centroid.resize(dimensions, 0.0));
        for _ in 0..MAX_ATTEMPTS {
            split.shares = self.divide(&clusters, count, seed);
            if (0..split.count()).all(|number| split.memory_bytes(number) <= job_bytes) {
                break;
            }
            count += count.div_ceil(8);
        }
        split.halve_shares_over((job_bytes + job_bytes / 4).max(HARMLESS_BYTES));
        Ok(split)
    }

    /// Pieces that are few and large may not divide evenly. It makes at most a share for each piece.
    ///
    /// A share that takes little more than its heaviest piece stays whole. Every piece in the block of a
    /// huge row is charged for all of that block, so halving would only go on until each had its own job.
    fn halve_shares_over(&mut self, limit_bytes: u64) {
        let mut number = 0;
        while number < self.shares.len() {
            let (pieces, bytes) = (&self.shares[number], self.memory_bytes(number));
            let heaviest_bytes =
                || pieces.chunks(1).map(|it| self.bytes_for(it)).max().unwrap_or(0);
            let count = pieces.len();
            if count > 1 && bytes > limit_bytes && bytes > heaviest_bytes() + limit_bytes / 5 {
                let half = self.shares[number].split_off(count / 2);
                self.shares.push(half);
            } else {
                number += 1;
            }
        }
    }

    /// How many shares there are: at least one.
    pub fn count(&self) -> usize {
        self.shares.len().max(1)
    }

    /// One of the shares.
    pub fn share(&self, number: usize) -> Share {
        let inputs = self.inputs.iter().enumerate().map(|(input, live)| {
            let hidden = match self.shares.get(number) {
                Some(pieces) => {
                    let own = pieces.iter().filter(|piece| piece.input == input);
                    live.hidden.and_outside(own.map(|it| it.rows.clone()), live.segment.rows())
                }
                None => live.hidden.clone(),
            };
            (live.segment.info().clone(), hidden)
        });
        Share { inputs: inputs.collect(), memory_bytes: self.memory_bytes(number) }
    }

    fn whole_bytes(&self) -> u64 {
        self.inputs
            .iter()
            .map(|live| live.segment.merge_bytes(&self.schema, live.hidden.count()))
            .sum()
    }

    fn tombstone_bytes(&self) -> u64 {
        self.inputs.iter().map(|live| live.segment.merge_bytes_for_tombstones()).sum()
    }

    /// About the most memory that one of the shares takes.
    pub fn memory_bytes(&self, number: usize) -> u64 {
        let Some(pieces) = self.shares.get(number) else { return self.whole_bytes() };
        self.bytes_for(pieces) + if number == 0 { self.tombstone_bytes() } else { 0 }
    }

    /// What a share of these `pieces` takes, without tombstones.
    fn bytes_for(&self, pieces: &[Piece]) -> u64 {
        let mut bytes = 0;
        for pieces in pieces.chunk_by(|left, right| left.input == right.input) {
            let segment = &self.inputs[pieces[0].input].segment;
            let read = pieces.iter().map(|it| segment.table().blocks_around(it.rows.clone()).0);
            let mut read = Vec::from_iter(read);
            crate::coalesce(&mut read);
            for rows in read {
                let blocks = segment.table().blocks_around(rows.clone()).1;
                bytes += blocks.end - blocks.start + segment.new_text_bytes(&self.schema, rows);
            }
            bytes += segment
                .merge_bytes_for_rows(&self.schema, pieces.iter().map(|it| it.weight_rows).sum());
        }
        bytes
    }

    /// The pieces of each of up to `count` shares. Only the first share may have none.
    fn divide(
        &self,
        clusters: &[(usize, Range<u32>, Vec<f32>)],
        count: usize,
        seed: u64,
    ) -> Vec<Vec<Piece>> {
        let largest_piece = (self.whole_bytes() / count as u64 / MIN_PARCELS_PER_SHARE).max(1);
        let pieces = self.cut(clusters, largest_piece);
        let item = |it: &Piece| WeightedPoint {
            centroid: &clusters[it.cluster].2,
            weight: it.memory_bytes,
        };
        let items = Vec::from_iter(pieces.iter().map(item));
        let total = self.tombstone_bytes() + items.iter().map(|it| it.weight).sum::<u64>();
        let mut capacities = vec![total / count as u64 * (100 + MAX_EXCESS_PERCENT) / 100; count];
        capacities[0] = capacities[0].saturating_sub(self.tombstone_bytes());
        let mut shares = Vec::from_iter((0..count).map(|_| Vec::new()));
        for (piece, region) in pieces.into_iter().zip(divide(&items, &capacities, seed)) {
            shares[region].push(piece);
        }
        let mut numbers = 0..;
        shares.retain(|pieces| numbers.next() == Some(0) || !pieces.is_empty());
        shares
    }

    /// Cuts `clusters` into pieces that take up to about `largest_bytes`.
    fn cut(&self, clusters: &[(usize, Range<u32>, Vec<f32>)], largest_bytes: u64) -> Vec<Piece> {
        const SAMPLE_ROWS: u32 = 1 << 16;
        let sampled =
            |live: &LiveSegment| live.segment.merge_bytes_for_rows(&self.schema, SAMPLE_ROWS);
        let sampled_bytes = Vec::from_iter(self.inputs.iter().map(sampled));
        let mut pieces = Vec::new();
        for (cluster, &(input, ref rows, _)) in clusters.iter().enumerate() {
            let LiveSegment { segment, hidden, .. } = &self.inputs[input];
            if rows.is_empty() {
                continue;
            }
            let table_bytes = segment.table().blocks_around(0..segment.rows()).1;
            let mean_bytes = (table_bytes.end - table_bytes.start).div_ceil(segment.rows().into());
            let piece = |rows: Range<u32>| {
                let live_rows = hidden.live_among(rows.clone());
                let (read, for_text) = segment.bytes_of(&self.schema, rows.clone());
                let by_size = (prorate(read, live_rows, rows.len() as u32) / mean_bytes) as u32;
                let weight_rows = if by_size / 2 > live_rows { by_size } else { live_rows };
                let memory_bytes =
                    1 + read + for_text + prorate(sampled_bytes[input], weight_rows, SAMPLE_ROWS);
                Piece { input, rows, cluster, weight_rows, memory_bytes }
            };
            // Rows differ in size, so a part may have to be cut again. Each is shorter than its whole.
            let mut uncut = vec![(piece(rows.clone()), largest_bytes)];
            while let Some((whole, limit_bytes)) = uncut.pop() {
                let Range { start, end } = whole.rows;
                if whole.memory_bytes <= limit_bytes || end - start == 1 {
                    pieces.extend((whole.weight_rows > 0).then_some(whole));
                    continue;
                }
                let cuts = whole.memory_bytes.div_ceil(largest_bytes);
                let step = u64::from(end - start).div_ceil(cuts) as u32;
                let starts = (start..end).step_by(step as usize).rev();
                let parts = starts.map(|start| piece(start..end.min(start.saturating_add(step))));
                uncut.extend(parts.map(|part| (part, largest_bytes.saturating_mul(2))));
            }
        }
        pieces
    }
}
