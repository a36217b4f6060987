//! What the bucket holds of a namespace, and how to read, build and check it.
//!
//! A namespace is one mutable [`head`], and immutable objects under its own [prefix](paths): the
//! entries of its [`log`], the segments that an [`indexer`] builds, and [`receipts`]. Nothing here
//! keeps state between calls or knows who owns a namespace, so any process may use it.

pub mod age;
pub mod checkpoint;
pub mod claims;
pub mod copies;
pub mod current_head;
pub mod encrypted_answers;
pub mod errors;
pub mod failed_opens;
pub mod features;
pub mod floor;
pub mod head;
pub mod indexer;
pub mod job;
mod job_queue;
pub mod list;
pub mod log;
pub mod marker;
pub mod newer_objects;
pub mod old_entries;
pub mod paths;
pub mod position;
pub mod purging;
pub mod receipts;
pub mod scrub;
#[cfg(test)]
mod stored_tests;
pub mod verify;
