//! The bucket: conditional writes with settled outcomes, and hedged reads.
//!
//! A [`Store`] makes single requests. A [`Bucket`] turns them into calls that end in bounded time
//! and say truthfully what happened.

mod attempts;
mod bucket;
mod cloud;
pub mod doctor;
mod doubt;
mod genuine;
mod memory_store;
mod pace;
mod probe;
mod rewrites;
mod settle;
mod store;
mod upload_note;

pub use attempts::Unreachable;
pub use bucket::{Bucket, PART_BYTES};
pub use cloud::{BadSettings, CloudStore};
pub use doubt::Doubt;
pub use memory_store::MemoryStore;
pub use probe::ProbeError;
pub use settle::{Created, Swapped};
pub use store::{Listed, Object, Precondition, Store, StoreError, Tag};
pub use upload_note::parse_upload_note;
