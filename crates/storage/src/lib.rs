//! What the bucket holds of a namespace, and how to read, build and check it.
//!
//! A namespace is one mutable [`head`], and immutable objects under its own [prefix](paths): the
//! entries of its [`log`], the segments that an [`indexer`] builds, and [`receipts`]. Nothing here
//! keeps state between calls or knows who owns a namespace, so any process may use it.

pub mod age;
pub mod attempts;
pub mod backup_notes;
pub mod changes;
pub mod errors;
pub mod features;
pub mod head;
pub mod indexer;
pub mod key_trial;
pub mod lineage;
pub mod list;
pub mod log;
pub mod paths;
pub mod position;
pub mod receipts;
pub mod retention;
pub mod staged;
#[cfg(test)]
mod stored_tests;
pub mod unloaded_log;
pub mod verify;
