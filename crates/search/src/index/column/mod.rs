//! Columns: the indexes that serve filters, orderings, sums and look-ups by id.

mod bitmap;
mod stored;
mod tail;

pub(crate) use self::bitmap::{LoadedBitmap, StoredBitmap};
pub(crate) use self::stored::{Column, Frequent, Shape, Step};
pub(crate) use self::tail::Columns;
