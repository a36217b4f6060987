//! Writes a segment from rows that are already in their stored form.
//!
//! The rows are borrowed and columns are inverted one at a time, so little is held beside the
//! input and the output.

use freshet_format::{BlockWriter, Damaged, Kinds, ObjectId, RowWriter, Unknown, envelope};
use freshet_model::{Attribute, AttributeId, Schema};

use super::{AttributeIndex, Built, Directory, SegmentInfo, ensure, front};
use crate::dictionary::Dictionary;
use crate::index::column::Column;
use crate::key::Key;
use crate::postings::Postings;
use crate::row::{Cell, Items, StoredRow};
use freshet_vector::{IndexBuilder, VectorEncoder, stored_bytes};

/// What one entry or one segment says of an id.
pub(super) struct Version<'a> {
    pub id: Key<'a>,
    /// The row and its vector (empty if the namespace has none), or `None` for a delete.
    pub document: Option<(StoredRow<'a>, &'a [f32])>,
}

/// Builds the segment that holds the newest of each id's `versions`, which come oldest first.
pub(super) fn build(
    object: ObjectId,
    schema: &Schema,
    mut versions: Vec<Version<'_>>,
    keep_tombstones: bool,
) -> Result<Option<Built>, Damaged> {
    versions.sort_by_key(|version| version.id);
    let (mut ids, mut stored, mut vectors) = (Vec::new(), Vec::new(), Vec::new());
    let mut tombstones = Vec::new();
    for history in versions.chunk_by(|left, right| left.id == right.id) {
        let newest = &history[history.len() - 1];
        if let Some((row, vector)) = newest.document {
            ids.push(newest.id);
            stored.push(row);
            vectors.push(vector);
        } else if keep_tombstones {
            tombstones.push((newest.id, 0));
        }
    }
    drop(versions);
    if ids.is_empty() && tombstones.is_empty() {
        return Ok(None);
    }
    let rows = u32::try_from(ids.len()).map_err(Damaged::new)?;

    // Room that is never written costs nothing, while growing would copy gigabytes.
    let generous =
        |(row, vector): (&StoredRow<'_>, &&[f32])| 64 + 3 * row.0.len() + 6 * vector.len();
    let mut writer = BlockWriter::new(object);
    writer.reserve(stored.iter().zip(&vectors).map(generous).sum());
    let mut index =
        schema.vector.as_ref().map(|vector| IndexBuilder::new(vector, &vectors, object.0 as u64));
    let order = index.as_ref().map_or_else(|| (0..rows).collect(), |index| index.order().to_vec());
    let mut row_numbers = vec![0; order.len()];
    order.iter().zip(0..).for_each(|(by_id, row)| row_numbers[*by_id as usize] = row);

    let in_order = order.iter().map(|&by_id| (stored[by_id as usize], vectors[by_id as usize]));
    let table = write_rows(schema, in_order, &mut writer);
    let index_offset = writer.offset();
    let table = table.finish(&mut writer);
    let ends = index_offset..writer.offset();
    index.iter_mut().for_each(|index| index.write_front(&mut writer));
    let vector_front = ends.end..writer.offset();
    let tombstones = Dictionary::write(&Postings::new(tombstones), &mut writer)?;
    let ids = Postings::new(ids.into_iter().zip(row_numbers.iter().copied()).collect());
    let ids = Column::write(rows, &ids, None, &mut writer)?;
    let (populated, logical_bytes) = survey(schema, &stored)?;
    let attributes = write_columns(schema, &populated, &stored, &row_numbers, &mut writer)?;
    let vectors = index.map(|index| index.write_back(&mut writer));

    let directory = Directory { rows, logical_bytes, table, ids, tombstones, attributes, vectors };
    let directory_block = writer.push(&envelope::encode(&directory));
    let info = SegmentInfo {
        object,
        contents: object,
        bytes: writer.offset(),
        rows,
        tombstones: directory.tombstones.end().code,
        index_offset,
        directory: directory_block,
        front: front::choose(&directory, ends, vector_front, directory_block),
        family: None,
        unknown: Unknown::NONE,
    };
    Ok(Some(Built { info, bytes: writer.finish() }))
}

/// Writes the row part.
fn write_rows<'a>(
    schema: &Schema,
    rows: impl Iterator<Item = (StoredRow<'a>, &'a [f32])>,
    writer: &mut BlockWriter,
) -> RowWriter {
    let declared = schema.vector.as_ref();
    let vector_bytes = declared.map_or(0, |it| stored_bytes(it.precision, it.dimensions as usize));
    let mut encoder = declared.map(|declared| VectorEncoder::new(declared.precision));
    let mut table = RowWriter::new(vector_bytes as u32, writer);
    for (row, vector) in rows {
        let vector = encoder.as_mut().map_or(&[][..], |encoder| encoder.encode(vector));
        table.push(vector, row.0, writer);
    }
    table.flush(writer);
    table
}

/// Checks `rows` against the schema. Gives the attributes that any holds, and their logical size.
pub(super) fn survey(
    schema: &Schema,
    rows: &[StoredRow<'_>],
) -> Result<(Vec<AttributeId>, u64), Damaged> {
    let mut populated = vec![None; schema.attributes.len()];
    let dimensions = schema.vector.as_ref().map_or(0, |vector| u64::from(vector.dimensions));
    let mut logical_bytes = rows.len() as u64 * dimensions * size_of::<f32>() as u64;
    for row in rows {
        let (id, cells) = row.split()?;
        logical_bytes += id.logical_bytes();
        let mut previous = None;
        for cell in cells {
            let cell = cell?;
            let index = usize::from(cell.attribute.0);
            let fits = schema.attributes.get(index).is_some_and(|known| known.array == cell.array);
            ensure(fits && previous < Some(index), "row does not fit the schema")?;
            previous = Some(index);
            populated[index] = Some(cell.attribute);
            for element in cell.elements() {
                logical_bytes += element?.logical_bytes();
            }
        }
    }
    Ok((populated.into_iter().flatten().collect(), logical_bytes))
}

fn write_columns(
    schema: &Schema,
    populated: &[AttributeId],
    rows: &[StoredRow<'_>],
    row_numbers: &[u32],
    writer: &mut BlockWriter,
) -> Result<Vec<(AttributeId, Kinds<AttributeIndex>)>, Damaged> {
    // Each row's cells that no column has taken yet: attributes ascend here as they do in a row.
    let cells = rows.iter().map(|row| Ok(row.split()?.1));
    let mut unread: Vec<Items<'_, Cell<'_>>> = cells.collect::<Result<_, Damaged>>()?;
    let mut attributes = Vec::new();
    for &attribute in populated {
        let mut cells = Vec::new();
        for (unread, row) in unread.iter_mut().zip(row_numbers) {
            let mut rest = unread.clone();
            if let Some(cell) = rest.next().transpose()?.filter(|cell| cell.attribute == attribute)
            {
                cells.push((cell, *row));
                *unread = rest;
            }
        }
        let declared = &schema.attributes[usize::from(attribute.0)];
        let write = || write_column(declared, cells, rows.len() as u32, writer);
        let column = declared.filterable.then(write).transpose()?;
        attributes.push((attribute, column.map(AttributeIndex::Column).into_iter().collect()));
    }
    Ok(attributes)
}

fn write_column(
    declared: &Attribute,
    cells: Vec<(Cell<'_>, u32)>,
    rows: u32,
    writer: &mut BlockWriter,
) -> Result<Column, Damaged> {
    let (mut pairs, mut arrays) = (Vec::with_capacity(cells.len()), Vec::new());
    for (cell, row) in cells {
        if declared.array {
            arrays.push(row);
            for element in cell.elements() {
                pairs.push((element?.key(declared.element)?, row));
            }
        } else {
            pairs.push((cell.scalar()?.key(declared.element)?, row));
        }
    }
    Column::write(rows, &Postings::new(pairs), declared.array.then_some(&arrays), writer)
}
