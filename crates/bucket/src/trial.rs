//! Trials: harmless requests that are like one which has failed, and that any process can make.
//!
//! A process may fail only some of its requests, such as the large ones behind a wrong MTU. Its peers may
//! have had no such request to make, so that they are well shows nothing. Only the same trial, failing here
//! and passing there, shows that the fault is this process's own.

use serde::{Deserialize, Serialize};

/// No namespace has this name, and nothing is ever stored there.
pub(crate) const REFUSED_UNDER: &str = "namespaces/~check/";
/// It is deleted at once, or else by the next trial.
pub(crate) const WRITTEN_KEY: &str = "probes/trial";
/// Enough for any limit on packets, and for the usual limit of a proxy on bodies.
pub(crate) const MAX_BYTES: u64 = 2 << 20;

/// A request that stands for one which failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trial {
    /// Reads the start of the same object.
    Read {
        /// The object's.
        key: String,
    },
    /// Makes a PUT that cannot succeed to the same folder of no namespace, and stores as many zeros elsewhere.
    Write {
        /// Such as `log`.
        folder: String,
        /// The size of the object that was not stored.
        bytes: u64,
    },
}

impl Trial {
    pub(crate) fn of_read(key: &str) -> Option<Self> {
        folder_of(key).map(|_| Self::Read { key: key.into() })
    }

    pub(crate) fn of_write(key: &str, bytes: usize) -> Option<Self> {
        Some(Self::Write { folder: folder_of(key)?.into(), bytes: bytes as u64 })
    }
}

/// `None` unless `key` is that of a namespace's data.
fn folder_of(key: &str) -> Option<&str> {
    key.strip_prefix("namespaces/")?.split('/').nth(1)
}
