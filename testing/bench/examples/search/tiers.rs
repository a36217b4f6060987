//! What queries read, and the CPU time that they take, when memory does not hold everything.
//!
//! No device is involved. Reads are counted as a cache would issue them, and their bytes are
//! copied and verified as they would be.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use freshet_format::{
    Block, BlockKey, BlockSource, HEADER_BYTES, ObjectId, ReadError, Reader, RecordRef, Tier,
};
use freshet_model::{Answer, Query};
use freshet_search::Search;

use crate::table::{Blocks, Table};

/// Ranges this near to each other are read together, as in `crates/cache/src/runs.rs`.
const DISK_GAP_BYTES: u64 = 1 << 10;
const BUCKET_GAP_BYTES: u64 = 128 << 10;

/// What is not in memory, and where it is instead.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum State {
    RowsOnDisk,
    DetailOnDisk,
    CodesOnDisk,
    RowsInBucket,
}

/// The total of some queries' reads.
#[derive(Default)]
pub struct Reads {
    pub rounds: usize,
    pub requests: usize,
    /// As a device would move them, with sectors of 512 bytes and of 4,096.
    pub small_sector_bytes: u64,
    pub large_sector_bytes: u64,
}

/// The blocks that are in memory, and the tier that has the others.
pub struct Memory {
    blocks: Blocks,
    others: Tier,
}

impl BlockSource for Memory {
    fn get(&self, key: BlockKey) -> Option<Block> {
        self.blocks.get(&key).cloned()
    }

    fn tier(&self, _object: ObjectId, _offset: u64) -> Tier {
        self.others
    }
}

impl Memory {
    pub fn new(table: &Table, state: State) -> Arc<Self> {
        let mut blocks = Blocks::default();
        for (segment, _) in table.snapshot.segments() {
            let info = segment.info();
            let codes =
                if let State::CodesOnDisk = state { info.front.codes.clone() } else { 0..0 };
            let start = match state {
                State::RowsOnDisk | State::RowsInBucket => info.row_part().end,
                State::DetailOnDisk | State::CodesOnDisk => info.index_offset,
            };
            let is_kept = |key: &BlockKey| {
                key.object == info.contents
                    && (start..info.bytes).contains(&key.offset)
                    && !codes.contains(&key.offset)
            };
            let kept = table.blocks.iter().filter(|(key, _)| is_kept(key));
            blocks.extend(kept.map(|(key, block)| (*key, block.clone())));
        }
        let others = if let State::RowsInBucket = state { Tier::Bucket } else { Tier::Disk };
        Arc::new(Self { blocks, others })
    }

    /// Answers `query`, and adds what that had to read to `reads`.
    pub fn answer(
        self: &Arc<Self>,
        table: &Table,
        query: &Query,
        reads: &mut Reads,
    ) -> Result<Answer> {
        let reader = Reader::new(self.clone());
        let mut search = Search::new(table.snapshot.clone(), query.clone());
        loop {
            match search.run(&reader) {
                Err(ReadError::Missing) => reads.rounds += 1,
                answer => return Ok(answer?),
            }
            let mut ranges = Vec::new();
            for (object, RecordRef { block, record }) in reader.take_missing_records() {
                ranges.push((object, record.range()));
                if record == block {
                    let mut stored = Vec::new();
                    Block::store(block.key(object), &table.blocks[&block.key(object)], &mut stored);
                    reader.pin([(block.key(object), Block::copy_of(&stored[HEADER_BYTES..]))]);
                    continue;
                }
                let start = (record.offset - block.offset) as usize - HEADER_BYTES;
                let stored = &table.blocks[&block.key(object)][start..];
                let stored = stored.get(..HEADER_BYTES + record.payload_bytes as usize);
                reader.pin(Block::split(record.key(object), stored.context("no such record")?)?);
            }
            for (object, block) in reader.take_missing() {
                reader.pin([(block.key(object), table.blocks[&block.key(object)].clone())]);
                ranges.push((object, block.range()));
            }
            reads.add(ranges, self.others);
        }
    }
}

impl Reads {
    fn add(&mut self, mut ranges: Vec<(ObjectId, Range<u64>)>, tier: Tier) {
        let gap_bytes = if tier == Tier::Bucket { BUCKET_GAP_BYTES } else { DISK_GAP_BYTES };
        ranges.sort_unstable_by_key(|(object, range)| (*object, range.start));
        let are_near = |left: &(_, Range<u64>), right: &(_, Range<u64>)| {
            left.0 == right.0 && right.1.start <= left.1.end + gap_bytes
        };
        for run in ranges.chunk_by(are_near) {
            let (start, end) = (run[0].1.start, run[run.len() - 1].1.end);
            let in_sectors = |bytes: u64| end.next_multiple_of(bytes) - start / bytes * bytes;
            self.requests += 1;
            self.small_sector_bytes += in_sectors(512);
            self.large_sector_bytes += in_sectors(4096);
        }
    }
}
