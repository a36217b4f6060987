//! Answering queries.

pub mod query;
mod recall;
pub mod shared_scan;
pub mod usage;
