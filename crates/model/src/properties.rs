//! What a namespace has besides its schema and its documents, and what a copy makes of that.

use serde::{Deserialize, Serialize};

use crate::{Error, Name, refuse};

/// What a namespace's head says of it, and that ends when it is deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Properties {
    /// While this is set, the namespace can be neither written nor deleted.
    pub read_only: bool,
    /// `None` unless it was made as a branch.
    pub branching: Option<Branching>,
}

/// Where a branch came from. It is only a record: the two share nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branching {
    /// The namespace that it was branched from, which may be gone by now.
    pub parent: Name,
    /// One more than its parent's, which is zero if that is no branch.
    pub depth: u32,
}

/// A request to fill an empty namespace from another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyRequest {
    /// The namespace to copy.
    pub source: Name,
    /// Whether the copy is to be recorded as a branch of its source.
    pub is_branch: bool,
    /// Takes the place of the source's number of shards.
    pub shards: Option<u16>,
}

impl Properties {
    /// Whether they are those of a new namespace.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Refuses a change to a read-only namespace, in turbopuffer's words, which clients look for.
    pub fn check_writable(&self) -> Result<(), Error> {
        if self.read_only {
            refuse!("Writes not permitted. This namespace is read-only.");
        }
        Ok(())
    }

    /// Those of the copy that `request` makes of a namespace with these.
    pub fn of_copy(&self, request: &CopyRequest) -> Self {
        let depth = self.branching.as_ref().map_or(0, |branching| branching.depth);
        let branching =
            Branching { parent: request.source.clone(), depth: depth.saturating_add(1) };
        Self { read_only: self.read_only, branching: request.is_branch.then_some(branching) }
    }
}
