//! Folding: a run of log entries becomes one segment, in which the last write of each id wins.
//!
//! A delete becomes a *tombstone*: an id with no row, which hides that id in older segments.

use std::borrow::Cow;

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

/// What a fold derives may take one part in this many of its rows' size, or else the second of these.
const DERIVED_ONE_IN: u64 = 2;
const MIN_DERIVED_BYTES: u64 = 256 << 10;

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
    changes.iter().try_for_each(|entry| validate::check_changes(schema, entry))?;
    let schema = &*complete(schema, &mut changes);
    for document in changes.iter().flat_map(|entry| &entry.upserts) {
        row::encode(document, &mut bytes);
        ends.push(bytes.len());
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

/// Gives the rows what has been derived since they were written, and says under which schema to build them.
///
/// The fold was given memory for the rows as they were logged, and cannot divide an entry. So if their paths turn out
/// to take much more, it stores no paths. Its segment then [lags](super::lagging), until a merge, which can divide it.
fn complete<'a>(schema: &'a Schema, changes: &mut [Changes]) -> Cow<'a, Schema> {
    let derivations = schema.derivations(0);
    if derivations.is_empty() {
        return Cow::Borrowed(schema);
    }
    let mut rows = Vec::from_iter(changes.iter_mut().flat_map(|entry| &mut entry.upserts));
    let logged_bytes: u64 = rows.iter().map(|row| row.logical_bytes()).sum();
    let room_bytes = (logged_bytes / DERIVED_ONE_IN).max(MIN_DERIVED_BYTES);
    let mut derived_bytes = 0;
    let all_fit = rows.iter_mut().filter(|row| derivations.concern(row)).all(|row| {
        let before_bytes = row.resident_bytes();
        derivations.complete(row);
        derived_bytes += row.resident_bytes().saturating_sub(before_bytes);
        derived_bytes <= room_bytes
    });
    if all_fit {
        return Cow::Borrowed(schema);
    }
    let widenings = schema.derivations(0).among(|source| schema.is_dropped(source));
    rows.into_iter().for_each(|row| widenings.complete(row));
    let mut underived = schema.clone();
    for (id, attribute) in schema.live_attributes() {
        match attribute.as_path() {
            Some(_) => underived.drop_attribute(id),
            None => underived.attributes[usize::from(id.0)].source = None,
        }
    }
    Cow::Owned(underived)
}
