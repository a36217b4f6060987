//! What a namespace has besides its schema and its documents, and what a copy makes of that.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Encryption, Error, Name, refuse};

/// What a namespace's head says of it, and that ends when it is deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Properties {
    /// While this is set, the namespace can be neither written nor deleted.
    pub read_only: bool,
    /// `None` unless it was made as a branch.
    pub branching: Option<Branching>,
    /// For how long its past is kept, if that was set for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention: Option<Duration>,
    /// Whether it was made as a [hold](Self::is_hold), and has not been lifted since. It needs `format-7`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub made_as_hold: bool,
}

/// Where a branch came from. It is only a record: the two share nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branching {
    /// The namespace that it was branched from, which may be gone by now.
    pub parent: Name,
    /// One more than its parent's, which is zero if that is no branch.
    pub depth: u32,
}

/// A request to fill an empty namespace from another, or a deleted one from its own past.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyRequest {
    /// The namespace to copy.
    pub source: Name,
    /// How it was asked for.
    pub kind: CopyKind,
    /// Takes the place of the source's number of shards.
    pub shards: Option<u16>,
    /// Takes the place of the source's key.
    pub encryption: Option<Encryption>,
    /// Leaves out the changes whose commit stamps are later than this, in milliseconds since 1970.
    pub as_of: Option<i64>,
    /// Takes the place of the source's `read_only`.
    pub read_only: Option<bool>,
    /// Whether the destination may lose the attributes that the source lacks.
    pub may_drop: bool,
}

/// The calls that fill a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyKind {
    /// A copy that its client waits for.
    Copy,
    /// One that its client polls.
    Background,
    /// One that is recorded as a branch of its source.
    Branch,
    /// The undoing of the namespace's own deletion.
    Undelete,
}

impl CopyRequest {
    /// Asks for `source` as it is, or as it last was.
    pub fn new(source: Name, kind: CopyKind) -> Self {
        Self {
            source,
            kind,
            shards: None,
            encryption: None,
            as_of: None,
            read_only: None,
            may_drop: true,
        }
    }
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

    /// Whether it is a legal hold, which keeps another namespace's past, and is not merely read-only. A read-only
    /// branch that `is_unwritten` since it was made is one, whichever build made it.
    pub fn is_hold(&self, is_unwritten: bool) -> bool {
        self.read_only && (self.made_as_hold || self.branching.is_some() && is_unwritten)
    }

    /// Those of the copy that `request` makes of a namespace with these.
    pub fn of_copy(&self, request: &CopyRequest, marks_holds: bool) -> Self {
        if request.kind == CopyKind::Undelete {
            return self.clone();
        }
        let depth = self.branching.as_ref().map_or(0, |branching| branching.depth);
        let branching =
            Branching { parent: request.source.clone(), depth: depth.saturating_add(1) };
        Self {
            read_only: request.read_only.unwrap_or(self.read_only),
            branching: (request.kind == CopyKind::Branch).then_some(branching),
            retention: None,
            made_as_hold: marks_holds && request.read_only.unwrap_or(self.made_as_hold),
        }
    }
}
