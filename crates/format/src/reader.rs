//! How synchronous code reads blocks that may not be in memory.
//!
//! A computation asks a [`Reader`] for blocks. If some are absent it notes all that it can foresee
//! and stops with [`ReadError::Missing`]; its async shell fetches them together, pins them and runs
//! it again. Pinned blocks cannot be evicted, so every round makes progress however small the cache.

use std::borrow::Cow;
use std::cell::{OnceCell, RefCell};
use std::sync::Arc;

use foldhash::HashMap;

use crate::{Block, BlockKey, BlockRef, Damaged, ObjectId};

/// A computation borrows from the shelves of this many objects, which is more than a namespace
/// usually has segments. It finds the blocks of any others one by one.
const SHELVES: usize = 12;

/// Blocks of one object, by offset. Unlike a cache it never changes, so reading from it takes no
/// lock and touches no reference count, and the processor can overlap one look-up with the next.
pub type Shelf = HashMap<u64, Block>;

/// Blocks that can be had without waiting.
pub trait BlockSource: Send + Sync {
    /// The block, if it is in memory.
    fn get(&self, key: BlockKey) -> Option<Block>;

    /// Some or all of the object's blocks, for a computation that will want many.
    fn shelf(&self, _object: ObjectId) -> Option<Arc<Shelf>> {
        None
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
}

/// One computation's access to blocks.
pub struct Reader {
    source: Arc<dyn BlockSource>,
    shelves: [OnceCell<(ObjectId, Option<Arc<Shelf>>)>; SHELVES],
    pinned: RefCell<HashMap<BlockKey, Block>>,
    missing: RefCell<Vec<(ObjectId, BlockRef)>>,
}

impl Reader {
    /// A reader with nothing pinned.
    pub fn new(source: Arc<dyn BlockSource>) -> Self {
        let (shelves, pinned, missing) = Default::default();
        Self { source, shelves, pinned, missing }
    }

    /// The block, or else a note that it is missing.
    pub fn get(&self, object: ObjectId, block: BlockRef) -> Result<Block, ReadError> {
        self.borrow(object, block).map(Cow::into_owned)
    }

    /// As [`Self::get`], but cheaper for a block that is not kept beyond this round.
    pub fn borrow(&self, object: ObjectId, block: BlockRef) -> Result<Cow<'_, Block>, ReadError> {
        let key = block.key(object);
        let shelved = self.shelf(object).and_then(|shelf| shelf.get(&block.offset));
        let pinned = || HashMap::get(&self.pinned.borrow(), &key).cloned();
        let elsewhere = || pinned().or_else(|| self.source.get(key)).map(Cow::Owned);
        match shelved.map(Cow::Borrowed).or_else(elsewhere) {
            Some(found) if found.len() == block.payload_bytes as usize => Ok(found),
            Some(_) => Err(Damaged::new("block differs in size from its reference").into()),
            None => {
                self.missing.borrow_mut().push((object, block));
                Err(ReadError::Missing)
            }
        }
    }

    fn shelf(&self, object: ObjectId) -> Option<&Shelf> {
        let ask = || (object, self.source.shelf(object));
        let mut known = self.shelves.iter().map(|cell| cell.get_or_init(ask));
        known.find(|(shelved, _)| *shelved == object)?.1.as_deref()
    }

    /// Notes a block that will be needed soon, so that it is fetched in the same round.
    pub fn want(&self, object: ObjectId, block: BlockRef) {
        let _ = self.borrow(object, block);
    }

    /// The blocks to fetch before the next round, sorted, each once.
    pub fn take_missing(&self) -> Vec<(ObjectId, BlockRef)> {
        let mut missing = self.missing.take();
        missing.sort_unstable();
        missing.dedup();
        missing
    }

    /// Lets go of the shelves, which would otherwise hold whole segments while blocks are fetched.
    pub fn return_shelves(&mut self) {
        self.shelves = Default::default();
    }

    /// Keeps fetched blocks at hand.
    pub fn pin(&self, blocks: impl IntoIterator<Item = (BlockKey, Block)>) {
        self.pinned.borrow_mut().extend(blocks);
    }

    /// The size of the pinned blocks.
    pub fn pinned_bytes(&self) -> u64 {
        self.pinned.borrow().values().map(|block| block.len() as u64).sum()
    }

    /// Lets go of pinned blocks. A long scan calls this once it has saved its progress.
    pub fn unpin_all(&self) {
        self.pinned.take();
    }
}
