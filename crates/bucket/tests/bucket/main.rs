//! The crate through its public interface: on virtual time over a scripted store, and for real
//! over S3 servers.
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic")]

mod contract;
mod credentials;
mod encryption;
mod evidence;
mod health;
mod hedging;
mod quirks;
mod relaying;
mod settling;
mod sparing;
mod throttling;
