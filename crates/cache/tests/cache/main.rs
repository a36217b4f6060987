//! The cache through its public interface: on virtual time over a scripted store, and on real disks.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic")]

mod cache;
mod disk;
mod segment;
