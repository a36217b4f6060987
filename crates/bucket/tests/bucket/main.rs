//! The crate through its public interface: on virtual time over a scripted store, and for real
//! over S3 servers and disks.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic")]

mod cache;
mod contract;
mod disk;
mod hedging;
mod scripted;
mod segment;
mod settling;
