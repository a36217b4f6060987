//! Whole clusters on one thread, with seeded faults and checked histories.
#![allow(clippy::disallowed_methods, reason = "this crate is what stands behind Host")]

pub mod world;
