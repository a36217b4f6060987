//! Indexing: the owner plans jobs, indexers turn them into segments, and only the owner publishes.
//!
//! Every attempt at a job writes under a fresh name and changes nothing else, so an indexer may die,
//! hang or repeat itself at any point.
//!
//! The [`publisher`] is the task. It asks the [`schedule`] what is due, which applies the [`policy`].
//! It then [`dispatch`]es each job, and [`publish`]es what comes back.

mod dispatch;
mod fold;
mod losses;
mod merge;
mod policy;
mod publish;
mod publisher;
mod running;
mod schedule;
mod tombstones;
#[cfg(test)]
mod write_cost;

pub(crate) use dispatch::{RunOn, run_job};
pub(crate) use merge::merge_limit_bytes;
pub(crate) use policy::is_merged;
pub(crate) use publisher::PublisherHandle;
