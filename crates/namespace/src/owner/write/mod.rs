//! The writer: it turns many clients' batches into one log.
//!
//! A PUT takes 100-200 ms, so batches are grouped into entries, and entries are sent side by side.
//! A write passes through three tasks:
//!
//! 1. its own ([`writer`]), which binds it to the schema, does its [`lookups`], and then waits in a queue;
//! 2. [`group_commit`], which puts the waiting batches in order, as the [`sequencer`] decides;
//! 3. [`commit`], which applies entries in slot order as their PUTs land, and answers the writers.
//!
//! A write is acknowledged only once its entry, and every entry before it, is in the bucket and in
//! the replica. A refusal means that the write was never sequenced. An attempt that changes nothing
//! takes the same path if it must leave a receipt, to stop its [duplicates](crate::receipts::duplicates).

mod bind;
mod commit;
mod group_commit;
mod late_attempts;
mod lookups;
mod partial;
mod queue;
mod replacement;
mod resolve;
mod sequenced;
mod sequencer;
mod store;
mod subqueries;
mod swap;
mod unlogged;
mod writer;

pub use bind::FirstBinding;
pub(crate) use bind::bind;
pub(crate) use group_commit::PausedWrites;
pub(crate) use replacement::{Offer, Provenance, Replacement};
pub(crate) use writer::Writer;
