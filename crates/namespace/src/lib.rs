//! One open namespace: its state, queries, writes, publishing and collection.

#![allow(missing_docs)]

mod call;
pub mod collect;
pub mod context;
pub mod failure;
pub mod index;
pub mod loader;
pub mod namespace;
pub mod pins;
pub mod planted;
pub mod query;
mod recall;
mod settings;
pub mod shared_scan;
pub mod state;
pub mod usage;
pub mod write;

pub use call::Call;
pub use failure::Failure;
pub use settings::Settings;
pub use write::{Identity, NumberedAttempt};
