//! Writes a segment from rows that are already in their stored form.
//!
//! The rows are borrowed from their sources, so little is held beside the input and the output.

use freshet_format::{BlockWriter, Damaged, ObjectId, Unknown, envelope};
use freshet_model::{AttributeId, Schema, VectorId};
use freshet_vector::Rotation;

use super::{Built, Directory, RowSizes, SegmentInfo, front};
use crate::blocks::ensure;
use crate::dictionary::Dictionary;
use crate::index::column::Column;
use crate::index::text::OldIndex;
use crate::index::{Builder, Indexes, Inputs, Kind, NewRows, Origin, Source};
use crate::key::Key;
use crate::postings::Postings;
use crate::row::{ROWS_AHEAD, StoredRow};

/// Fewer codes do not pay for a request and a file of their own.
const MIN_CODE_PART_BYTES: u64 = 1 << 20;

/// What one entry or one segment says of an id.
pub(super) struct Version<'a> {
    pub id: Key<'a>,
    /// The row and where it comes from, or `None` for a delete.
    pub document: Option<(StoredRow<'a>, Origin)>,
}

/// The newest version of each id, in ascending order of id. The first three lists run in parallel.
#[derive(Default)]
struct Newest<'a> {
    ids: Vec<Key<'a>>,
    stored: Vec<StoredRow<'a>>,
    origins: Vec<Origin>,
    tombstones: Vec<Key<'a>>,
}

impl<'a> Newest<'a> {
    fn of(mut versions: Vec<Version<'a>>, keep_tombstones: bool) -> Self {
        // The sort is stable, so each id's versions stay oldest first.
        versions.sort_by_key(|version| version.id);
        let mut newest = Self::default();
        for history in versions.chunk_by(|left, right| left.id == right.id) {
            let Version { id, document } = history[history.len() - 1];
            if let Some((row, origin)) = document {
                newest.ids.push(id);
                newest.stored.push(row);
                newest.origins.push(origin);
            } else if keep_tombstones {
                newest.tombstones.push(id);
            }
        }
        newest
    }
}

/// Builds the segment that holds the newest of each id's `versions`, which come oldest first.
pub(super) fn build(
    object: ObjectId,
    rotation: Rotation,
    schema: &Schema,
    sources: &[Source<'_, Inputs>],
    versions: Vec<Version<'_>>,
    keep_tombstones: bool,
    (old_texts, text_room_bytes): (&[OldIndex<'_>], u64),
) -> Result<Option<Built>, Damaged> {
    let Newest { ids, mut stored, origins, tombstones } = Newest::of(versions, keep_tombstones);
    if ids.is_empty() && tombstones.is_empty() {
        return Ok(None);
    }
    let rows = u32::try_from(ids.len()).map_err(Damaged::new)?;
    let is_kept = |id| schema.vector(id).is_some_and(|vector| !vector.dropped);
    let (mut attributes, mut sizes) = survey(schema, &stored, is_kept)?;
    let mut stripped = Vec::new();
    if attributes.iter().any(|attribute| schema.is_dropped(*attribute)) {
        stored = without_dropped(schema, &stored, &mut stripped)?;
        (attributes, sizes) = survey(schema, &stored, is_kept)?;
    }
    let seed = object.0 as u64;
    let new_rows = NewRows {
        schema,
        stored: &stored,
        populated: &attributes,
        origins: &origins,
        seed,
        rotation,
        text_room_bytes,
    };
    let mut indexes = Indexes::builder(new_rows, sources)?;
    indexes.texts.old = old_texts;
    let row_numbers = indexes.vectors.row_numbers();
    assert_eq!(row_numbers.len(), ids.len(), "every row has a number");
    let logical_bytes = sizes.iter().copied().map(u64::from).sum();
    let row_sizes = Some(RowSizes::new(&sizes, &row_numbers));
    drop(sizes);

    let mut writer = BlockWriter::new(object);
    writer.reserve(generous_size(schema, &stored));
    let table = indexes.vectors.write_rows(&mut writer);
    let detail_offset = writer.offset();
    indexes.vectors.write_detail(&mut writer);
    let index_offset = writer.offset();
    indexes.vectors.write_bulk(&mut writer);
    let front_offset = writer.offset();
    let table = table.finish(&mut writer);
    indexes.write_front(&mut writer);
    let always = front_offset..writer.offset();
    let has_detail = detail_offset < index_offset;
    // Members that know of no second rotation know of no code part either.
    let is_divided = matches!(rotation, Rotation::DrawnTwice(_))
        && (has_detail || always.end - index_offset >= MIN_CODE_PART_BYTES);
    let tombstones = Postings::of_sorted(tombstones.into_iter().map(|id| (id, 0)));
    let tombstones = Dictionary::write(&tombstones, &mut writer)?;
    let ids = Postings::of_sorted(ids.into_iter().zip(row_numbers.iter().copied()));
    let ids = Column::write(rows, &ids, None, &mut writer)?;
    let mut prefetches = Vec::new();
    let indexes = indexes.finish(&row_numbers, &mut writer, &mut prefetches)?;

    let known_attributes = (!schema.derivations(0).is_empty()).then_some(schema.attributes.len());
    let directory = Directory {
        rows,
        logical_bytes,
        row_sizes,
        table,
        ids,
        tombstones,
        attributes,
        known_attributes,
        indexes,
    };
    let directory_block = writer.push(&envelope::encode(&directory));
    let info = SegmentInfo {
        object,
        contents: object,
        bytes: writer.offset(),
        rows,
        tombstones: directory.tombstones.end().ordinal,
        detail_offset: has_detail.then_some(detail_offset),
        index_offset,
        codes_end: is_divided.then_some(always.end),
        directory: directory_block,
        front: front::choose(
            &directory.ids,
            &directory.tombstones,
            always,
            prefetches,
            directory_block,
        ),
        family: None,
        lender: None,
        written_at: None,
        unknown: Unknown::NONE,
    };
    Ok(Some(Built { info, bytes: writer.finish() }))
}

/// Copies of `rows` in `bytes`, without the values of dropped attributes.
fn without_dropped<'a>(
    schema: &Schema,
    rows: &[StoredRow<'_>],
    bytes: &'a mut Vec<u8>,
) -> Result<Vec<StoredRow<'a>>, Damaged> {
    let mut ends = vec![0];
    for row in rows {
        row.append_without_dropped(schema, bytes)?;
        ends.push(bytes.len());
    }
    Ok(ends.windows(2).map(|ends| StoredRow(&bytes[ends[0]..ends[1]])).collect())
}

/// More than the segment is likely to take. Room that is never written costs nothing, while
/// growing would copy gigabytes.
fn generous_size(schema: &Schema, rows: &[StoredRow<'_>]) -> usize {
    let fixed = 64 * schema.vectors.len().max(1) + 6 * schema.total_dimensions();
    rows.iter().map(|row| fixed + 3 * row.0.len()).sum()
}

/// Checks `rows` against the schema. Gives the attributes that any holds, and the logical size of each
/// with those of its vectors that `is_stored`.
pub(super) fn survey(
    schema: &Schema,
    rows: &[StoredRow<'_>],
    is_stored: impl Fn(VectorId) -> bool,
) -> Result<(Vec<AttributeId>, Vec<u32>), Damaged> {
    let mut populated = vec![None; schema.attributes.len()];
    let mut written_at = None;
    let vector_bytes = |presence: Option<AttributeId>| -> u64 {
        let vectors = VectorId::all().zip(&schema.vectors);
        let vectors = vectors.filter(|(id, it)| it.presence == presence && is_stored(*id));
        vectors.map(|(_, it)| u64::from(it.dimensions) * size_of::<f32>() as u64).sum()
    };
    let (mut sizes, bytes_of_every_row) = (Vec::with_capacity(rows.len()), vector_bytes(None));
    let has_nullable = schema.vectors.iter().any(|it| it.presence.is_some());
    for (place, row) in rows.iter().enumerate() {
        rows.get(place + ROWS_AHEAD).inspect(|later| later.prefetch());
        let (id, cells) = row.split()?;
        let mut logical_bytes = bytes_of_every_row + id.logical_bytes();
        let mut previous = None;
        for cell in cells {
            let cell = cell?;
            let index = usize::from(cell.attribute.0);
            let fits =
                schema.attribute_at(cell.attribute).is_some_and(|known| known.array == cell.array);
            ensure(fits && previous < Some(index), "row does not fit the schema")?;
            previous = Some(index);
            if cell.attribute == AttributeId::WRITTEN_AT {
                written_at = Some(cell.attribute);
                continue;
            }
            populated[index] = Some(cell.attribute);
            logical_bytes += if has_nullable { vector_bytes(Some(cell.attribute)) } else { 0 };
            for element in cell.elements() {
                logical_bytes += element?.logical_bytes();
            }
        }
        sizes.push(u32::try_from(logical_bytes).map_err(Damaged::new)?);
    }
    Ok((populated.into_iter().flatten().chain(written_at).collect(), sizes))
}
