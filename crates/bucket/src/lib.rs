//! The bucket: conditional writes with settled outcomes, and hedged reads.
//!
//! A [`Store`] makes single requests. A [`Bucket`] turns them into calls that end in bounded time
//! and say truthfully what happened. All of a process's calls share one [`queue`], one budget for
//! sending requests again, and one rate if the store throttles them.

mod attempts;
mod bucket;
mod cloud;
mod digest;
pub mod doctor;
mod doubt;
mod encryption;
mod folder_store;
mod foreign_keys;
mod genuine;
mod hashing;
mod health;
mod link;
mod memory_store;
mod pace;
mod probe;
pub mod queue;
mod rate;
mod resends;
mod rewrites;
mod runs;
mod settle;
mod sparing;
mod store;
mod store_clock;
mod throttle;
mod transfers;
mod trial;
mod uncommitted;
mod upload_note;
mod window;

pub use attempts::Unreachable;
pub use bucket::{Bucket, LARGE_PUT_BYTES, PART_BYTES};
pub use cloud::{BadSettings, CloudStore, is_hidden_folder, may_be_hidden};
pub use doubt::Doubt;
pub use encryption::{KEY_TRIALS, NAMESPACES};
pub use folder_store::{FolderStore, is_partial_file};
pub use genuine::test_body;
pub use health::Health;
pub use link::{CONCURRENT_LARGE_PUTS, read_cost};
pub use memory_store::MemoryStore;
pub use probe::ProbeError;
pub use settle::{Created, Swapped};
pub use store::{Listed, Object, OldVersions, Precondition, Progress, Store, StoreError, Tag};
pub use trial::Trial;
pub use upload_note::parse_upload_note;
