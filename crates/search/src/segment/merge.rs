//! Merging: adjacent segments become one, which hides in older segments all that they hid.
//!
//! A hidden row leaves no tombstone behind, since whatever hid it is newer than the output, or
//! in it, and hides the same id in older segments too.

use freshet_format::{Block, ObjectId, ReadError, Reader};
use freshet_model::{ScalarType, Schema};

use super::build::{Version, build};
use super::{Built, Segment, SegmentInfo, ensure};
use crate::key::Key;
use crate::{Hidden, Round, fit};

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

/// The blocks of one input, from which the output's rows are borrowed.
struct Input<'a> {
    segment: std::sync::Arc<Segment>,
    hidden: &'a Hidden,
    rows: Vec<Block>,
    tombstones: Vec<Block>,
    vectors: Vec<f32>,
}

impl<'a> Input<'a> {
    fn load(
        schema: &Schema,
        info: &SegmentInfo,
        hidden: &'a Hidden,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        let segment = Segment::open(info, reader)?;
        let rows = segment.through(reader).get_all(&segment.store().blocks);
        let tombstones = segment.through(reader).get_all(&segment.tombstones().pages);
        let vectors = match schema.vector {
            Some(_) => segment.vectors()?.all_vectors(reader)?,
            None => Vec::new(),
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
                let fits = matches!(id, Key::Number(_)) == (schema.id == ScalarType::Uint);
                ensure(fits, "tombstone of the wrong type")?;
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
        let fits = self.vectors.len() == self.segment.rows() as usize * dimensions;
        ensure(fits && fit::all_finite(&self.vectors), "vectors do not fit the schema")?;
        let store = self.segment.store();
        for (index, block) in self.rows.iter().enumerate() {
            for row in store.rows_of(index).filter(|row| !self.hidden.contains(*row)) {
                let stored = store.row(index, block, row)?;
                let vector = &self.vectors[row as usize * dimensions..][..dimensions];
                let id = stored.id_key(schema)?;
                versions.push(Version { id, document: Some((stored, vector)) });
            }
        }
        Ok(())
    }
}
