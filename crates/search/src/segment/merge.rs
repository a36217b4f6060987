//! Merging: adjacent segments become one, which hides in older segments all that they hid.
//!
//! A hidden row leaves no tombstone behind, since whatever hid it is newer than the output, or
//! in it, and hides the same id in older segments too.

use freshet_format::{Block, ObjectId, ReadError, Reader, RowRecord};
use freshet_model::Schema;

use super::build::{Version, build, survey};
use super::{Built, Segment, SegmentInfo, ensure};
use crate::row::StoredRow;
use crate::{Hidden, Round, fit};
use freshet_vector::AllVectors;

/// Merges adjacent segments, leaving out their hidden rows; `None` if nothing is left.
/// `reader` holds every block of the inputs. Tombstones may be dropped only if the namespace's
/// oldest segment is among them.
pub fn merge(
    object: ObjectId,
    schema: &Schema,
    inputs: &[(SegmentInfo, Hidden)],
    keep_tombstones: bool,
    reader: &Reader,
) -> Result<Option<Built>, ReadError> {
    let mut round = Round::default();
    let mut loaded = Vec::new();
    for (info, hidden) in inputs {
        loaded.extend(round.attempt(Input::load(schema, info, hidden, reader))?);
    }
    round.finish()?;
    let mut versions = Vec::new();
    for input in &loaded {
        input.list_tombstones(schema, &mut versions)?;
        input.list_rows(schema, &mut versions)?;
    }
    Ok(build(object, schema, versions, keep_tombstones)?)
}

/// Reads every id, row, vector and tombstone as a merge would, and builds nothing. Of filter
/// indexes and codes it checks only that their blocks are there. `reader` holds every block.
pub fn check(schema: &Schema, info: &SegmentInfo, reader: &Reader) -> Result<(), ReadError> {
    let nothing_hidden = Hidden::default();
    let input = Input::load(schema, info, &nothing_hidden, reader)?;
    input.segment.through(reader).get_all(&input.segment.blocks())?;
    input.segment.table().check(reader)?;
    let mut versions = Vec::new();
    input.list_tombstones(schema, &mut versions)?;
    input.list_rows(schema, &mut versions)?;
    versions.sort_unstable_by_key(|version| version.id);
    ensure(versions.is_sorted_by(|left, right| left.id < right.id), "an id is listed twice")?;
    let rows: Vec<_> = versions.iter().filter_map(|version| Some(version.document?.0)).collect();
    let (_, logical_bytes) = survey(schema, &rows)?;
    Ok(ensure(logical_bytes == input.segment.logical_bytes(), "rows differ from their total")?)
}

/// The blocks of one input, from which the output's rows are borrowed.
struct Input<'a> {
    segment: std::sync::Arc<Segment>,
    hidden: &'a Hidden,
    rows: Vec<Block>,
    tombstones: Vec<Block>,
    vectors: Option<AllVectors>,
}

impl<'a> Input<'a> {
    fn load(
        schema: &Schema,
        info: &SegmentInfo,
        hidden: &'a Hidden,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        let segment = Segment::open(info, reader)?;
        let rows = segment.through(reader).get_all(&Vec::from_iter(segment.table().blocks()));
        let tombstones = segment.through(reader).get_all(&segment.tombstones().pages);
        let vectors = match schema.vector {
            Some(_) => Some(segment.vectors()?.all_vectors(reader)?),
            None => None,
        };
        Ok(Self { segment, hidden, rows: rows?, tombstones: tombstones?, vectors })
    }

    fn list_tombstones<'b>(
        &'b self,
        schema: &Schema,
        versions: &mut Vec<Version<'b>>,
    ) -> Result<(), ReadError> {
        for (index, block) in self.tombstones.iter().enumerate() {
            let keys = self.segment.tombstones().page(index, block)?.keys;
            for place in 0..keys.len() {
                let id = keys.get(place)?;
                id.to_id(schema.id)?;
                versions.push(Version { id, document: None });
            }
        }
        Ok(())
    }

    fn list_rows<'b>(
        &'b self,
        schema: &Schema,
        versions: &mut Vec<Version<'b>>,
    ) -> Result<(), ReadError> {
        let dimensions = schema.vector.as_ref().map_or(0, |vector| vector.dimensions as usize);
        let mut vectors = self.vectors.iter().flat_map(AllVectors::iter);
        let (table, blocks) = (self.segment.table(), self.rows.iter().enumerate());
        let records =
            blocks.flat_map(|(at, block)| table.records(at, block, RowRecord::Attributes));
        for (record, row) in records.zip(0..) {
            let vector = vectors.next().unwrap_or_default();
            if self.hidden.contains(row) {
                continue;
            }
            let fits = vector.len() == dimensions && fit::all_finite(vector);
            ensure(fits, "vector does not fit the schema")?;
            let stored = StoredRow(record?);
            let id = stored.id_key(schema)?;
            versions.push(Version { id, document: Some((stored, vector)) });
        }
        Ok(())
    }
}
