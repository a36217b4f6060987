//! Folding: a run of log entries becomes one segment, in which the last write of each id wins.
//!
//! A delete becomes a *tombstone*: an id with no row, which hides that id in older segments.

use freshet_format::{Damaged, ObjectId};
use freshet_model::{Changes, Schema};
use freshet_vector::Rotation;

use super::Built;
use super::build::{Version, build};
use crate::index::text::{searchable_bytes, text_room_bytes};
use crate::index::{Origin, Source};
use crate::key::Key;
use crate::row::{self, StoredRow};
use crate::validate;

/// Folds consecutive entries' changes, oldest first, into a segment; `None` if nothing is left.
/// Deterministic, given `object`. Tombstones may be dropped only if there is no older segment.
pub fn fold(
    object: ObjectId,
    schema: &Schema,
    changes: Vec<Changes>,
    keep_tombstones: bool,
) -> Result<Option<Built>, Damaged> {
    fold_within(object, Rotation::drawn_for(object), schema, changes, keep_tombstones, u64::MAX)
}

/// The same, under a given `rotation`. Text indexes get no more than `spare_bytes`, even if their text would.
pub fn fold_within(
    object: ObjectId,
    rotation: Rotation,
    schema: &Schema,
    mut changes: Vec<Changes>,
    keep_tombstones: bool,
    spare_bytes: u64,
) -> Result<Option<Built>, Damaged> {
    let (mut bytes, mut ends) = (Vec::new(), vec![0]);
    let derivations = schema.derivations(0);
    for entry in &mut changes {
        validate::check_changes(schema, entry)?;
        for document in &mut entry.upserts {
            derivations.complete(document);
            row::encode(document, &mut bytes);
            ends.push(bytes.len());
        }
    }
    let mut rows = ends.windows(2).map(|ends| StoredRow(&bytes[ends[0]..ends[1]]));
    let mut versions = Vec::new();
    for (entry, source) in changes.iter().zip(0..) {
        let upserts = entry.upserts.iter().zip(&mut rows).zip(0..);
        versions.extend(upserts.map(|((document, stored), place)| Version {
            id: Key::of(&document.id.0),
            document: Some((stored, Origin { source, place })),
        }));
        let deletes = entry.deletes.iter();
        versions.extend(deletes.map(|id| Version { id: Key::of(&id.0), document: None }));
    }
    let sources: Vec<_> = changes.iter().map(|entry| Source::Log(&entry.upserts)).collect();
    let text_bytes = changes.iter().map(|entry| searchable_bytes(schema, &entry.upserts)).sum();
    let room_bytes = text_room_bytes(text_bytes).min(spare_bytes);
    build(object, rotation, schema, &sources, versions, keep_tombstones, (&[], room_bytes))
}
