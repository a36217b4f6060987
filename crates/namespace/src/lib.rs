//! Heads, logs, ownership, publishing and collection.
//!
//! [`Namespaces`] serves the namespaces that a node owns, each of them linearizably,
//! [`Indexer`] builds their segments, and [`Verifier`] checks what the bucket holds of them.
//! Routing a request to the owner is the caller's part.

mod age;
mod collect;
mod context;
mod copy;
mod failure;
mod head;
mod index;
mod keys;
mod list;
mod loader;
mod log;
mod namespace;
mod namespaces;
mod ownership;
mod passes;
mod peer;
mod pins;
mod planted;
mod position;
mod query;
mod recall;
mod settings;
mod state;
#[cfg(test)]
mod stored_tests;
mod verify;
mod write;

pub use failure::Failure;
pub use head::HeadSummary;
pub use index::Indexer;
pub use namespaces::{Call, Namespaces, Status};
pub use settings::Settings;
pub use verify::{Verification, Verifier};
pub use write::{Identity, NumberedAttempt, RequestHash};
