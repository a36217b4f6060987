//! A cluster of real processes on loopback: the bucket emulator, nodes and indexers.
//!
//! `freshet dev`, the end-to-end tests, benchmarks and fault runs all start their processes here.
//! Each process keeps its address across restarts, and none outlives the program that started it.
//! Nothing is restarted unasked.

#![allow(clippy::disallowed_methods, reason = "real processes never run under simulation")]

mod azurite;
mod cluster;
mod identity;
mod launch;
mod port;
mod process;
mod seaweed;

pub use azurite::Azurite;
pub use cluster::{BUCKET_NAME, ExternalBucket, LocalCluster, Options};
pub use freshet_client::{Client, Reply};
pub use freshet_emulator::{
    Counts, EVERYONE, Faults, KeyKind, Latency, Profile, RateLimit, Stats, Traffic,
};
pub use launch::die_with_launcher;
pub use port::Port;
pub use process::{Process, Usage};
pub use seaweed::Seaweed;
