//! Merging: adjacent segments become one, which hides in older segments all that they hid.
//!
//! A hidden row leaves no tombstone behind, since whatever hid it is newer than the output, or
//! in it, and hides the same id in older segments too.

use std::sync::Arc;

use freshet_format::{Block, ObjectId, ReadError, Reader, RowRecord};
use freshet_model::Schema;
use freshet_vector::Rotation;

use super::build::{Version, build, survey};
use super::{Built, Segment, SegmentInfo};
use crate::blocks::ensure;
use crate::dictionary::PAGE_KEYS;
use crate::index::text::{TextInput, read_reusable, searchable};
use crate::index::{Inputs, Kind, Origin, Source};
use crate::row::StoredRow;
use crate::{Hidden, Round, bitmap};

/// The postings of rows that a merge does not take may have one part in this many of its memory.
const UNUSED_TEXT_ONE_IN: u64 = 6;

/// What a merge makes its text indexes from. The bytes are the same.
#[derive(Clone, Copy)]
pub enum TextSource {
    /// Its inputs' indexes, where they fit.
    Indexes,
    /// The text, which is slower, but succeeds even if such an index is damaged.
    Rows,
}

/// Merges adjacent segments, leaving out their hidden rows; `None` if nothing is left.
/// It reads only the blocks that hold live rows. Tombstones may be dropped only if the namespace's
/// oldest segment is among them.
pub fn merge(
    object: ObjectId,
    schema: &Schema,
    inputs: &[(SegmentInfo, Hidden)],
    keep_tombstones: bool,
    reader: &Reader,
) -> Result<Option<Built>, ReadError> {
    let needless = keep_tombstones.then_some(&[][..]);
    let output = (object, Rotation::drawn_for(object));
    merge_with(TextSource::Indexes, output, schema, inputs, needless, u64::MAX, reader)
}

/// The same, leaving out each input's `needless` tombstones, or with `None` all of them. It also leaves
/// out text indexes that would take it well past the `memory_bytes` that it was forecast to take.
pub fn merge_with(
    text_source: TextSource,
    (object, rotation): (ObjectId, Rotation),
    schema: &Schema,
    inputs: &[(SegmentInfo, Hidden)],
    needless: Option<&[Hidden]>,
    memory_bytes: u64,
    reader: &Reader,
) -> Result<Option<Built>, ReadError> {
    let keep_tombstones = needless.is_some();
    let (mut round, mut opened, mut loaded) = (Round::default(), Vec::new(), Vec::new());
    for (info, hidden) in inputs {
        opened.extend(round.attempt(Opened::new(info, hidden, reader))?);
    }
    for input in &opened {
        loaded.extend(round.attempt(Input::load(schema, input, keep_tombstones, reader))?);
    }
    let mut old_texts = Vec::new();
    if matches!(text_source, TextSource::Indexes) && opened.len() == inputs.len() {
        let texts = Vec::from_iter(opened.iter().map(|input| input.texts(schema, reader)));
        let attributes = searchable(schema).map(|(id, _)| id);
        let read = read_reusable(attributes, &texts, memory_bytes / UNUSED_TEXT_ONE_IN);
        old_texts = round.attempt(read)?.unwrap_or_default();
    }
    round.finish()?;
    let mut completers = Vec::from_iter(loaded.iter().map(|it| it.segment.completer(schema)));
    // Growing it would hold two copies of the largest list that a merge has.
    let entries = |it: &Input| it.live.len() + it.tombstones.len() * PAGE_KEYS;
    let mut versions = Vec::with_capacity(loaded.iter().map(entries).sum());
    for ((input, completer), source) in loaded.iter().zip(&mut completers).zip(0..) {
        let needless = needless.and_then(|each| each.get(source as usize));
        input.list_tombstones(schema, needless, &mut versions)?;
        let first_row = versions.len();
        input.list_rows(schema, source, &mut versions)?;
        if let Some(completer) = completer {
            completer.complete_all(&mut versions[first_row..])?;
        }
    }
    let sources: Vec<_> = loaded.iter().map(|input| Source::Segment(&input.indexes)).collect();
    // Such a merge was forecast for the worst text. Were it to give up too, it would be repeated for ever.
    let is_last_resort = loaded.iter().all(|input| input.segment.has_unindexed_text(schema));
    let room_bytes =
        if is_last_resort { u64::MAX } else { text_room_bytes(memory_bytes, &loaded, &versions) };
    Ok(build(
        object,
        rotation,
        schema,
        &sources,
        versions,
        keep_tombstones,
        (&old_texts, room_bytes),
    )?)
}

/// What the rows that are read and written leave of a merge's forecast, with some tolerance. A forecast
/// takes all of a segment's rows to be alike, and a new analysis to find as many terms as the old one.
fn text_room_bytes(memory_bytes: u64, inputs: &[Input<'_>], versions: &[Version<'_>]) -> u64 {
    const SPARE_BYTES: u64 = 4 << 20;
    let read = inputs.iter().flat_map(|input| &input.rows).map(|block| block.len());
    let written = versions.iter().filter_map(|version| Some(version.document?.0.0.len()));
    let tolerated = memory_bytes.saturating_add(memory_bytes / 4 + SPARE_BYTES);
    tolerated.saturating_sub(read.chain(written).sum::<usize>() as u64)
}

/// Reads every id, row, vector and tombstone as a merge would, and builds nothing. Of filter
/// indexes and codes it checks only that their blocks are there. `reader` holds every block.
pub fn check(schema: &Schema, info: &SegmentInfo, reader: &Reader) -> Result<(), ReadError> {
    let opened = Opened::new(info, &Hidden::default(), reader)?;
    let input = Input::load(schema, &opened, true, reader)?;
    input.segment.through(reader).get_all(&input.segment.blocks())?;
    input.segment.table().check(reader)?;
    input.segment.indexes().check(reader)?;
    let mut versions = Vec::new();
    input.list_tombstones(schema, None, &mut versions)?;
    input.list_rows(schema, 0, &mut versions)?;
    versions.sort_unstable_by_key(|version| version.id);
    ensure(versions.is_sorted_by(|left, right| left.id < right.id), "an id is listed twice")?;
    let rows: Vec<_> = versions.iter().filter_map(|version| Some(version.document?.0)).collect();
    let (_, sizes) = survey(schema, &rows, |id| input.segment.indexes().vectors.has(id))?;
    let logical_bytes: u64 = sizes.into_iter().map(u64::from).sum();
    Ok(ensure(logical_bytes == input.segment.logical_bytes(), "rows differ from their total")?)
}

/// An input whose directory has been read.
struct Opened {
    segment: Arc<Segment>,
    /// The rows that are not hidden, ascending.
    live: Vec<u32>,
}

impl Opened {
    fn new(info: &SegmentInfo, hidden: &Hidden, reader: &Reader) -> Result<Self, ReadError> {
        let segment = Segment::open(info, reader)?;
        Ok(Self { live: bitmap::ones(&hidden.live(segment.rows())).collect(), segment })
    }

    fn texts<'a>(&'a self, schema: &Schema, reader: &'a Reader) -> TextInput<'a> {
        let Self { segment, live } = self;
        let (texts, populated) = (&segment.indexes().texts, &segment.directory.attributes);
        let current =
            searchable(schema).filter_map(|(id, it)| Some((id, texts.get(id, &it)?))).collect();
        TextInput { current, blocks: segment.through(reader), populated, live }
    }
}

/// The blocks of one input, from which the output's rows are borrowed.
struct Input<'a> {
    segment: &'a Segment,
    /// The rows that are not hidden, ascending, and the blocks that hold any.
    live: &'a [u32],
    rows: Vec<Block>,
    tombstones: Vec<Block>,
    indexes: Inputs,
}

impl<'a> Input<'a> {
    /// Tombstones that are not kept are not needed, since the rows that they hide are hidden.
    fn load(
        schema: &Schema,
        Opened { segment, live }: &'a Opened,
        keep_tombstones: bool,
        reader: &Reader,
    ) -> Result<Self, ReadError> {
        let (table, blocks) = (segment.table(), segment.through(reader));
        let places: Result<Vec<_>, _> =
            table.runs(live).map(|run| table.block_of(run[0])).collect();
        let rows = blocks.get_all(&places?);
        let tombstones =
            blocks.get_all(if keep_tombstones { &segment.tombstones().pages } else { &[] });
        let indexes = segment.indexes().load(schema, live, reader)?;
        Ok(Self { segment, live, rows: rows?, tombstones: tombstones?, indexes })
    }

    fn list_tombstones<'b>(
        &'b self,
        schema: &Schema,
        needless: Option<&Hidden>,
        versions: &mut Vec<Version<'b>>,
    ) -> Result<(), ReadError> {
        let mut ordinals = 0..;
        for (index, block) in self.tombstones.iter().enumerate() {
            let keys = self.segment.tombstones().page(index, block)?.keys;
            for (place, ordinal) in (0..keys.len()).zip(&mut ordinals) {
                if needless.is_some_and(|needless| needless.contains(ordinal)) {
                    continue;
                }
                let id = keys.get(place)?;
                id.to_id(schema.id)?;
                versions.push(Version { id, document: None });
            }
        }
        Ok(())
    }

    /// `source` is this input's place among those of the merge.
    fn list_rows<'b>(
        &'b self,
        schema: &Schema,
        source: u32,
        versions: &mut Vec<Version<'b>>,
    ) -> Result<(), ReadError> {
        let table = self.segment.table();
        let runs = table.runs(self.live).zip(&self.rows);
        let rows = runs.flat_map(|(run, block)| run.iter().map(move |&row| (row, block)));
        for ((row, block), place) in rows.zip(0..) {
            let stored = StoredRow(&block[table.locate(block, row, RowRecord::Attributes)?]);
            let id = stored.id_key(schema)?;
            versions.push(Version { id, document: Some((stored, Origin { source, place })) });
        }
        Ok(())
    }
}
