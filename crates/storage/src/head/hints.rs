//! What a head says only so that it can be reported. An earlier build may have carried it through a change,
//! so each part names the state that it is true of.

use freshet_model::{Overview, Size};
use serde::{Deserialize, Serialize};

use super::contents::Contents;
use crate::position::Generation;

/// How much the namespace held, with its tail, when an owner last revised the head.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SizeHint {
    rows: u64,
    logical_bytes: u64,
    /// The commit stamp of the last change that it counts.
    stamp: i64,
}

impl SizeHint {
    /// For the state with this commit `stamp`.
    pub fn new(Size { rows, logical_bytes, .. }: Size, stamp: i64) -> Self {
        Self { rows, logical_bytes, stamp }
    }
}

/// A purge on request has found nothing left of a deleted namespace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    /// The one that the deletion began.
    pub generation: Generation,
    /// When, in milliseconds since 1970.
    pub purged_at: i64,
}

/// The sizes of `contents`. Without a `hint` that is true of them, overwritten rows count until they are merged away.
pub(super) fn measure(contents: &Contents, hint: Option<SizeHint>) -> Overview {
    let segments = || contents.segments.iter();
    let hint = hint.filter(|hint| hint.stamp >= contents.updated_at).unwrap_or_else(|| {
        let rows: i64 = segments().map(|it| i64::from(it.rows) - i64::from(it.tombstones)).sum();
        let logical_bytes = segments().map(|it| it.row_part().end).sum();
        SizeHint { rows: rows.max(0) as u64, logical_bytes, stamp: contents.updated_at }
    });
    Overview {
        rows: hint.rows,
        logical_bytes: hint.logical_bytes,
        stored_bytes: segments().map(|it| it.bytes).sum(),
        updated_at: Some(hint.stamp),
        ..Overview::default()
    }
}
