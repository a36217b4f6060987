//! Whole clusters on one thread, with seeded faults and checked histories.
//!
//! The real node, indexer and router code runs in a [`world`]. A seed draws a [`Plan`]; clients
//! then work through every node while faults strike. What they sent and got back must be
//! linearizable against a plain map, and once the faults stop the cluster must recover, finish
//! indexing, rid the bucket of garbage, and survive the loss of every process and disk.
#![allow(clippy::disallowed_methods, reason = "this crate is what stands behind Host")]

mod aftermath;
mod checker;
pub mod client;
mod embedding;
mod faults;
pub mod fleet;
mod following;
mod history;
mod plan;
pub mod planted;
pub mod reference;
mod seeds;
mod tally;
mod upgrade;
mod versions;
mod wire;
mod workload;
pub mod world;

pub use aftermath::{dead_cache_files, purge_deadline};
pub use plan::Plan;
pub use seeds::{
    FIRST_SEED_ACROSS, FIRST_SEED_FOLLOWED, FIRST_SEED_WITH_BACKUPS, FIRST_SPREADING, Failure,
    LONG_FAULTS_PERIOD, SPREADING_PERIOD, Summary, run_seed, run_seeds,
};
pub use tally::{Counters, Tally, unreached_marks};
pub use wire::{BALLAST_ID, NOISY_BALLAST_ID, noise};
