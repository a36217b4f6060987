//! Segments in memory and on a local disk, over the bucket.
//!
//! A segment has up to four [parts](Part): codes that every search by vector scans, detail that makes
//! that search cheaper, an index of everything else, and rows of which a query reads a few dozen.
//!
//! Memory and disk each hold whole parts, for whole namespaces, and go to
//! the namespaces with the most recent use for their bytes. What a query lacks in memory is read in
//! one batch, a record at a time, from the disk or else from the bucket. So as a namespace's share
//! of the traffic falls it passes through four [states](State), each somewhat slower than the last.
//!
//! A block's name is never reused and its checksum covers that name. Nothing here is ever
//! invalidated, and whatever a disk returns is either the right bytes or refused. The state of the
//! caches can therefore cost time, but never change an answer.

mod cache;
mod disk;
mod entry;
mod fetch;
mod fetched;
mod fill;
mod holdings;
mod keeper;
mod line;
mod local;
mod memory;
mod namespace;
mod part;
mod patience;
mod plan;
mod read;
mod report;
mod runs;
mod single_flight;
mod space;
mod splitter;
mod standby;
mod tiers;
mod usage;
mod view;
mod whereabouts;

pub use cache::Cache;
pub use disk::{Disk, DiskActivity, NewFile};
pub use fetched::{FetchError, Fetched};
pub use holdings::Holder;
pub use line::Line;
pub use local::{IoMode, LocalDisk};
pub use namespace::NamespaceCache;
pub use part::{FileName, Part, SegmentRef};
pub use read::{Accepted, Read};
pub use report::{Load, OwnLoad, Residency, State, TierLoad};
pub use standby::STANDBY_KEPT_FOR;
pub use whereabouts::Whereabouts;
