//! What a namespace has besides its schema and its documents, and what a copy makes of that.

use std::ops::RangeInclusive;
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
    /// Whether it was made as a [hold](Self::is_hold), and has not been lifted since.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub made_as_hold: bool,
    /// While its last change has this commit stamp, it has just the rows of a hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub held_stamp: Option<i64>,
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

    /// Whether it is a legal hold, which keeps another namespace's past, and is not merely read-only. `stamps` are
    /// those of its creation and its last change.
    pub fn is_hold(&self, stamps: RangeInclusive<i64>) -> bool {
        self.read_only && self.has_held_rows(stamps)
    }

    /// Whether locking it would make it a hold. A branch that was never written needs no mark for that.
    fn has_held_rows(&self, stamps: RangeInclusive<i64>) -> bool {
        let (created_at, updated_at) = stamps.into_inner();
        self.made_as_hold
            || self.held_stamp == Some(updated_at)
            || self.branching.is_some() && updated_at == created_at
    }

    /// With a `held_stamp` just if it has held rows. An undeletion or a restore then puts its own stamp there.
    pub fn marked(&self, stamps: RangeInclusive<i64>) -> Self {
        let held_stamp = Some(*stamps.end()).filter(|_| self.has_held_rows(stamps));
        Self { held_stamp, ..self.clone() }
    }

    /// Locks or lifts a namespace whose last change has this commit `stamp`.
    pub fn set_read_only(&mut self, read_only: bool, stamp: i64) {
        self.read_only = read_only;
        if !read_only && std::mem::take(&mut self.made_as_hold) {
            self.held_stamp = Some(stamp);
        }
    }

    /// Those of the copy that `request` makes of a namespace with these.
    pub fn of_copy(&self, request: &CopyRequest) -> Self {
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
            made_as_hold: request.read_only.unwrap_or(self.made_as_hold),
            held_stamp: None,
        }
    }
}
