//! Indexing: the owner plans jobs, indexers turn them into segments, and only the owner publishes.
//!
//! Every attempt at a job writes under a fresh name and changes nothing else, so an indexer may die,
//! hang or repeat itself at any point.

mod dispatch;
mod policy;
mod publish;
mod schedule;

pub use policy::is_merged;
pub use schedule::run;
