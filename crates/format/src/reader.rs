//! How synchronous code reads blocks that may not be in memory.
//!
//! A computation asks a [`Reader`] for blocks. If some are absent it notes all that it can foresee
//! and stops with [`ReadError::Missing`]; its async shell fetches them together, pins them and runs
//! it again. Pinned blocks cannot be evicted, so every round makes progress however small the cache.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use freshet_governor::spend;

use crate::{
    Block, BlockKey, BlockMap, BlockRef, Damaged, DecodeError, ObjectId, Record, RecordRef,
    Unsupported,
};

/// A computation borrows from the block maps of this many objects, which is more than a namespace
/// usually has segments. It finds the blocks of any others one by one.
const MAX_BLOCK_MAPS: usize = 64;
/// Most namespaces need no more than these, so room for the rest is made only on demand.
const FIRST_BLOCK_MAPS: usize = 8;
const OTHER_BLOCK_MAPS: usize = MAX_BLOCK_MAPS - FIRST_BLOCK_MAPS;

/// What a record costs beyond its bytes: to keep track of, and to read if no neighbour is read too.
const RECORD_COST_BYTES: u64 = 256;
const READ_COST_BYTES: u64 = 16 << 10;
/// What a pinned block or record takes beyond its bytes, which for a short vector is most of it.
const PIN_COST_BYTES: u64 = 128;

/// Roughly what is done with a block once it is found. Counting here lets every loop over blocks
/// be interrupted.
const BLOCK_NANOS: u64 = 1_000;

/// What a source says of one object, for a computation that will want many of its blocks.
#[derive(Clone, Default)]
pub struct Outline {
    /// Some or all of its blocks.
    pub block_map: Option<Arc<BlockMap>>,
    /// The offsets at which it is not worth [asking](BlockSource::get) for any other block.
    pub unkept: Range<u64>,
}

type BorrowedMap = (ObjectId, Outline);

#[derive(Default)]
struct BlockMaps {
    first: [OnceCell<BorrowedMap>; FIRST_BLOCK_MAPS],
    rest: OnceCell<Vec<OnceCell<BorrowedMap>>>,
}

/// Where an object's bytes are to be had. It steers how they are asked for, and never an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// Nothing is likely to be missing.
    Memory,
    /// A round is quick, so it pays to ask for little at a time.
    Disk,
    /// A round is slow, so it pays to ask at once for all that may be needed.
    Bucket,
}

/// Blocks that can be had without waiting.
pub trait BlockSource: Send + Sync {
    /// The block, if it is in memory.
    fn get(&self, key: BlockKey) -> Option<Block>;

    /// What it has of the object now.
    fn outline(&self, _object: ObjectId) -> Outline {
        Outline::default()
    }

    /// Where the object's bytes at `offset` are.
    fn tier(&self, _object: ObjectId, _offset: u64) -> Tier {
        Tier::Bucket
    }
}

impl BlockSource for HashMap<BlockKey, Block> {
    fn get(&self, key: BlockKey) -> Option<Block> {
        HashMap::get(self, &key).cloned()
    }
}

/// Why a computation over blocks stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Fetch what [`Reader::take_missing`] lists and run it again.
    #[error("blocks are not in memory")]
    Missing,
    /// Running it again will not help.
    #[error(transparent)]
    Damaged(#[from] Damaged),
    /// The segment is sound, but only another version can open it.
    #[error(transparent)]
    Unsupported(#[from] Unsupported),
    /// The data is sound, but the query has no answer on it.
    #[error(transparent)]
    Undefined(#[from] Undefined),
}

/// Why a query has no answer on the rows that it met, such as a division by zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Undefined(pub &'static str);

impl From<DecodeError> for ReadError {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::Damaged(damaged) => damaged.into(),
            DecodeError::Unsupported(unsupported) => unsupported.into(),
        }
    }
}

/// One computation's access to blocks.
pub struct Reader {
    source: Arc<dyn BlockSource>,
    /// On the heap, because a reader is moved through every future that a query passes through.
    block_maps: Box<BlockMaps>,
    pinned: RefCell<HashMap<BlockKey, Block>>,
    missing: RefCell<Vec<(ObjectId, BlockRef)>>,
    missing_records: RefCell<Vec<(ObjectId, RecordRef)>>,
    missing_cost: Cell<u64>,
    window_divisor: u32,
}

impl Reader {
    /// A reader with nothing pinned.
    pub fn new(source: Arc<dyn BlockSource>) -> Self {
        Self {
            source,
            block_maps: Box::default(),
            pinned: RefCell::default(),
            missing: RefCell::default(),
            missing_records: RefCell::default(),
            missing_cost: Cell::default(),
            window_divisor: 1,
        }
    }

    /// For a process with little memory: makes each [window](Self::window) so many times smaller.
    pub fn with_windows_divided_by(self, window_divisor: u32) -> Self {
        Self { window_divisor, ..self }
    }

    /// Makes readers of the same source, with nothing pinned.
    pub fn for_other_threads(&self) -> impl Fn() -> Self + Sync + use<> {
        let (source, divisor) = (self.source.clone(), self.window_divisor);
        move || Self::new(source.clone()).with_windows_divided_by(divisor)
    }

    /// What one round may [cost](Self::missing_cost), for work that takes `usual_bytes` where memory is ample.
    pub fn window(&self, usual_bytes: u64) -> u64 {
        usual_bytes / u64::from(self.window_divisor)
    }

    /// The block, or else a note that it is missing.
    pub fn get(&self, object: ObjectId, block: BlockRef) -> Result<Block, ReadError> {
        self.borrow(object, block).map(Cow::into_owned)
    }

    /// As [`Self::get`], but cheaper for a block that is not kept beyond this round.
    pub fn borrow(&self, object: ObjectId, block: BlockRef) -> Result<Cow<'_, Block>, ReadError> {
        self.find(object, block)?.ok_or_else(|| {
            let mut missing = self.missing.borrow_mut();
            if missing.last() != Some(&(object, block)) {
                missing.push((object, block));
                self.missing_cost.update(|cost| cost + u64::from(block.payload_bytes));
            }
            ReadError::Missing
        })
    }

    /// The block if it is at hand. It is not noted as missing if it is not.
    #[inline]
    pub fn find(
        &self,
        object: ObjectId,
        block: BlockRef,
    ) -> Result<Option<Cow<'_, Block>>, Damaged> {
        spend(BLOCK_NANOS);
        match self.block_map(object).and_then(|block_map| block_map.get(block.offset)) {
            Some(mapped) => of_size(Cow::Borrowed(mapped), block).map(Some),
            None => self.find_unmapped(object, block),
        }
    }

    #[inline(never)]
    fn find_unmapped(
        &self,
        object: ObjectId,
        block: BlockRef,
    ) -> Result<Option<Cow<'_, Block>>, Damaged> {
        let key = block.key(object);
        let is_unkept = || self.outline(object).is_some_and(|it| it.unkept.contains(&block.offset));
        let ask = || if is_unkept() { None } else { self.source.get(key) };
        let found = self.find_pinned(key).or_else(ask);
        found.map(|found| of_size(Cow::Owned(found), block)).transpose()
    }

    /// The record, from its block if that is at hand. Otherwise only the record is noted as missing.
    pub fn record(&self, object: ObjectId, place: RecordRef) -> Result<Record<'_>, ReadError> {
        match self.find(object, place.block)? {
            Some(block) => Ok(Record::new(block, place.bytes())?),
            None => self.record_alone(object, place),
        }
    }

    /// As [`Self::record`], for a caller that has just failed to [find](Self::find) the block.
    pub fn record_alone(
        &self,
        object: ObjectId,
        place: RecordRef,
    ) -> Result<Record<'_>, ReadError> {
        let Some(record) = self.find_pinned(place.record.key(object)) else {
            let mut missing = self.missing_records.borrow_mut();
            let is_near =
                missing.last().is_some_and(|last| (last.0, last.1.block) == (object, place.block));
            let overhead = if is_near { RECORD_COST_BYTES } else { READ_COST_BYTES };
            self.missing_cost
                .update(|cost| cost + overhead + u64::from(place.record.payload_bytes));
            missing.push((object, place));
            return Err(ReadError::Missing);
        };
        let bytes = 0..record.len();
        Ok(Record::new(of_size(Cow::Owned(record), place.record)?, bytes)?)
    }

    /// Where the object's bytes at `offset` are.
    pub fn tier(&self, object: ObjectId, offset: u64) -> Tier {
        self.source.tier(object, offset)
    }

    fn find_pinned(&self, key: BlockKey) -> Option<Block> {
        HashMap::get(&self.pinned.borrow(), &key).cloned()
    }

    /// Those of the object's blocks that can be borrowed, if any can.
    #[inline]
    pub fn block_map(&self, object: ObjectId) -> Option<&BlockMap> {
        self.outline(object)?.block_map.as_deref()
    }

    #[inline]
    fn outline(&self, object: ObjectId) -> Option<&Outline> {
        let BlockMaps { first, rest } = &*self.block_maps;
        let rest = || rest.get_or_init(|| vec![OnceCell::new(); OTHER_BLOCK_MAPS]);
        let among_rest = || {
            // Ids are random, so most objects find their cell at the first try.
            let (before, after) = rest().split_at(object.0 as usize % OTHER_BLOCK_MAPS);
            self.block_map_among(after, object).or_else(|| self.block_map_among(before, object))
        };
        self.block_map_among(first, object).or_else(among_rest).map(|(_, outline)| outline)
    }

    /// The cell of `object`, which takes the first free one if it has none yet.
    fn block_map_among<'a>(
        &self,
        cells: &'a [OnceCell<BorrowedMap>],
        object: ObjectId,
    ) -> Option<&'a BorrowedMap> {
        let ask = || (object, self.source.outline(object));
        cells.iter().map(|cell| cell.get_or_init(ask)).find(|(mapped, _)| *mapped == object)
    }

    /// Notes a block that will be needed soon, so that it is fetched in the same round.
    pub fn want(&self, object: ObjectId, block: BlockRef) {
        let _ = self.borrow(object, block);
    }

    /// Notes a block that is not at hand, and is not worth a place in a cache. It is fetched as a record is.
    pub fn want_once(&self, object: ObjectId, block: BlockRef) {
        let _ = self.record_alone(object, RecordRef { block, record: block });
    }

    /// What has been noted as missing in this round, in bytes, with an allowance for each small
    /// read. A computation that may want a great deal stops asking once this fills its window.
    pub fn missing_cost(&self) -> u64 {
        self.missing_cost.get()
    }

    /// Counts each missing block once in the [cost](Self::missing_cost), however often it was noted.
    pub fn forget_repeated_blocks(&self) {
        let mut missing = self.missing.borrow_mut();
        missing.sort_unstable();
        missing.dedup_by(|next, kept| {
            let repeated_bytes = if next == kept { next.1.payload_bytes } else { 0 };
            self.missing_cost.update(|cost| cost.saturating_sub(repeated_bytes.into()));
            next == kept
        });
    }

    /// The records to fetch before the next round, sorted, each once. For each, either the record
    /// or its whole block must be [pinned](Self::pin).
    pub fn take_missing_records(&self) -> Vec<(ObjectId, RecordRef)> {
        self.missing_cost.set(0);
        let mut missing = self.missing_records.take();
        missing.sort_unstable();
        missing.dedup();
        missing
    }

    /// The blocks to fetch before the next round, sorted, each once. They include the block of
    /// each missing record that has not been [taken](Self::take_missing_records).
    pub fn take_missing(&self) -> Vec<(ObjectId, BlockRef)> {
        self.missing_cost.set(0);
        let mut missing = self.missing.take();
        let records = self.missing_records.take();
        missing.extend(records.into_iter().map(|(object, place)| (object, place.block)));
        missing.sort_unstable();
        missing.dedup();
        missing
    }

    /// Puts back what was taken as missing, if it has not been fetched after all.
    pub fn restore_missing(
        &self,
        blocks: Vec<(ObjectId, BlockRef)>,
        records: Vec<(ObjectId, RecordRef)>,
    ) {
        self.missing.replace(blocks);
        self.missing_records.replace(records);
    }

    /// Lets go of the block maps, which would otherwise hold whole segments while blocks are fetched.
    pub fn release_block_maps(&mut self) {
        *self.block_maps = BlockMaps::default();
    }

    /// Keeps fetched blocks and records at hand.
    pub fn pin(&self, blocks: impl IntoIterator<Item = (BlockKey, Block)>) {
        self.pinned.borrow_mut().extend(blocks);
    }

    /// The pinned blocks, for another reader.
    pub fn pinned(&self) -> Vec<(BlockKey, Block)> {
        self.pinned.borrow().iter().map(|(key, block)| (*key, block.clone())).collect()
    }

    /// The memory that the pinned blocks take.
    pub fn pinned_bytes(&self) -> u64 {
        self.pinned.borrow().values().map(|block| block.len() as u64 + PIN_COST_BYTES).sum()
    }

    /// Lets go of pinned blocks. A long scan calls this once it has saved its progress.
    pub fn unpin_all(&self) {
        self.pinned.take();
    }
}

#[inline]
fn of_size(found: Cow<'_, Block>, block: BlockRef) -> Result<Cow<'_, Block>, Damaged> {
    if found.len() == block.payload_bytes as usize {
        Ok(found)
    } else {
        Err(Damaged::new("block differs in size from its reference"))
    }
}
