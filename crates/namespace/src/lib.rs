//! One open namespace: its state, queries, writes, publishing and collection.

#![allow(missing_docs)]

pub mod backlog;
mod call;
pub mod collect;
pub mod context;
pub mod failure;
pub mod index;
pub mod loader;
pub mod pins;
pub mod planted;
pub mod replica;
mod settings;
pub mod state;
pub mod tenure;
pub mod write;

pub use call::Call;
pub use failure::Failure;
pub use settings::Settings;
pub use write::{Identity, NumberedAttempt};
