//! The framing of everything stored: no byte is used before its checksum has been verified.
//!
//! Small objects that are read whole are [`envelope`]s. Segments, which are read by byte range,
//! are runs of [`Block`]s, some of which hold [`Record`]s that can be read alone. Envelopes and
//! peers' messages share an [`encoding`] that lets their types change.

mod block;
mod block_map;
pub mod encoding;
pub mod envelope;
mod error;
mod feature;
mod reader;
mod record;
mod round;
mod rows;

pub use block::{Block, BlockKey, BlockRef, BlockWriter, HEADER_BYTES, ObjectId};
pub use block_map::BlockMap;
pub use encoding::{Kinds, Unknown, lossless, packed};
pub use error::{Damaged, DecodeError, Unsupported};
pub use feature::Feature;
pub use reader::{BlockSource, Outline, ReadError, Reader, Tier, Undefined};
pub use record::{Record, RecordRef};
pub use round::Round;
pub use rows::{FoundRow, RowLayout, RowRecord, RowTable, RowWriter};
