//! The tools that know a cluster only through its API: [`import`], [`export`], [`embed`], [`erase`] and [`status`].
//!
//! `source` turns files into records, and `remote` is the one place where requests are resent.

#![allow(clippy::disallowed_methods, reason = "the tools never run under simulation")]

mod declarations;
pub mod embed;
pub mod erase;
pub mod export;
pub mod import;
mod many;
pub mod progress;
mod remote;
mod scope;
mod source;
pub mod status;

pub use scope::Scope;
pub use source::Npy;
