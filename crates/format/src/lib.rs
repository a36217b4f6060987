//! The framing of everything stored: no byte is used before its checksum has been verified.
//!
//! Small objects that are read whole are [`envelope`]s. Segments, which are read by byte range,
//! are runs of [`Block`]s, some of which hold [`Record`]s that can be read alone.

mod block;
pub mod envelope;
mod reader;
mod record;
mod round;

pub use block::{Block, BlockKey, BlockRef, BlockWriter, HEADER_BYTES, ObjectId};
pub use reader::{BlockSource, ReadError, Reader, Shelf, Tier};
pub use record::{Record, RecordRef};
pub use round::Round;

/// Stored bytes are not what was written, or come from a format this build does not know.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("damaged data: {0}")]
pub struct Damaged(pub String);

impl Damaged {
    /// Says what was wrong.
    pub fn new(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }
}
