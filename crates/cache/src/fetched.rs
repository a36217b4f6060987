//! What a fetch gives.

use std::sync::Arc;

use freshet_bucket::Unreachable;
use freshet_format::{Block, BlockKey, Damaged};

pub(crate) type Blocks = Vec<(BlockKey, Block)>;

/// Why blocks could not be had.
#[derive(Clone, Debug, thiserror::Error)]
pub enum FetchError {
    /// Try later.
    #[error(transparent)]
    Unreachable(#[from] Unreachable),
    /// So many reads are waiting that this one would not have had its turn in time.
    #[error("too many queries are waiting to read what is not cached")]
    Crowded,
    /// The bucket has no object with this key.
    #[error("object {0} is missing")]
    Gone(Arc<str>),
    /// The bucket's copy of the object with this key is corrupt.
    #[error("object {0}: {1}")]
    Damaged(Arc<str>, Damaged),
}

impl FetchError {
    /// Only the bucket has it, which the caller would not have read.
    pub(crate) fn not_cached() -> Self {
        Unreachable::new("it is not cached".into()).into()
    }

    /// A task that we waited for was dropped.
    pub(crate) fn stopping() -> Self {
        Unreachable::new("the process is stopping".into()).into()
    }
}

/// Verified blocks and records.
#[derive(Clone, Default)]
pub struct Fetched {
    /// At least those asked for. A record's whole block may stand in for it.
    pub blocks: Vec<(BlockKey, Block)>,
    /// How many came from the bucket rather than from a cache.
    pub from_bucket: usize,
}

impl Fetched {
    pub(crate) fn add_from_bucket(&mut self, blocks: Blocks) {
        self.from_bucket += blocks.len();
        self.blocks.extend(blocks);
    }
}
