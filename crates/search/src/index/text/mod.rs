//! Text indexes: for each term of an attribute, the rows that hold it, how often, and where.
//!
//! An attribute has one if it had `full_text_search` when its segment or chunk was made, and the
//! index records how the text was analysed. That setting can change at any time, so a query that
//! finds no index of the analysis that it needs reads the rows instead, until a merge builds one.
//! Chunks, folds and merges all rely on that: they leave out an index that outgrows the memory which was
//! set aside for it. The merge that then builds it is forecast for the worst text that there can be.

mod check;
mod cursor;
mod entry;
mod extent;
mod invert;
mod lengths;
mod lexicon;
mod list;
mod live;
mod matching;
mod merge;
mod outdated;
mod phrases;
mod places;
mod plain_phrase;
mod positions;
mod reusable;
mod sets;
mod stored;
mod table;
mod tail;
mod unchanged;
mod unstemmed;
mod view;
mod writer;

use std::sync::Arc;

use freshet_format::{BlockRef, BlockWriter, Damaged, ObjectId, ReadError, Reader, RowTable};
use freshet_model::text::Analysis;
use freshet_model::{AttributeId, Document, Schema};

pub(crate) use self::cursor::Cursor;
use self::invert::{COPIES, Inverted, Inverter};
pub(crate) use self::lengths::{Lengths, RUN_ROWS, Totals};
pub(crate) use self::list::{Ceiling, GROUP_POSTINGS, List, Posting};
pub(crate) use self::matching::matching;
pub(crate) use self::outdated::OutdatedText;
pub(crate) use self::reusable::{OldIndex, TextInput, read_reusable};
use self::stored::{StoredText, Version};
use self::tail::TailText;
pub(crate) use self::view::{Terms, TextView};
use super::kind::{Benefit, Builder, Kind, NewRows, Prefetch, Source, cover};
use crate::blocks::{Blocks, ensure};
use crate::row::Cells;

/// An index has a length for every row, even if only one has any text. The backlog's charge for a row
/// covers this many. A chunk indexes further attributes only if they have a byte of text for each row,
/// and otherwise their few words are soon read.
const ALWAYS_INDEXED: usize = 16;
/// About half of what an index takes that has no terms and no rows.
const EMPTY_INDEX_BYTES: usize = 256;
/// Rows times text indexes in a fold, which cannot be split. It leaves further indexes to a merge, which can.
const MAX_FOLDED_LENGTHS: usize = 16 << 20;

/// What indexing takes for each byte of a text in which no word repeats, and of any ordinary one.
const MOST_ROOM_PER_BYTE: u64 = 40;
const USUAL_ROOM_PER_BYTE: u64 = 4;
/// Room for a large vocabulary, which even a short text may have.
const VOCABULARY_BYTES: u64 = 32 << 20;
/// Each string counts for this much more than its length, since it may well be a term of its own.
const BYTES_PER_STRING: u64 = 16;

/// The size of the text that `documents` have in the attributes that pass `counts`.
pub fn text_bytes(documents: &[Document], counts: impl Fn(AttributeId) -> bool) -> u64 {
    let values = documents.iter().flat_map(|it| &it.attributes).filter(|(id, _)| counts(*id));
    values.flat_map(|(_, it)| it.texts()).map(|text| text.len() as u64 + BYTES_PER_STRING).sum()
}

/// The most memory that a chunk or a fold takes for the indexes of so many [`text_bytes`].
pub fn text_room_bytes(text_bytes: u64) -> u64 {
    (text_bytes * MOST_ROOM_PER_BYTE).min(VOCABULARY_BYTES + text_bytes * USUAL_ROOM_PER_BYTE)
}

/// The [`text_bytes`] of the attributes that `schema` makes searchable.
pub(crate) fn searchable_bytes(schema: &Schema, documents: &[Document]) -> u64 {
    text_bytes(documents, |id| schema[id].full_text_search.is_some())
}

/// The text indexes of a segment's attributes, in ascending order of attribute.
pub(crate) struct Texts {
    object: ObjectId,
    indexes: Vec<(AttributeId, StoredText)>,
}

/// The text indexes of a chunk.
pub(crate) struct TailTexts(Vec<(AttributeId, TailText)>);

pub(crate) struct TextsBuilder<'a> {
    rows: NewRows<'a>,
    /// The indexes to build at most.
    limit: usize,
    /// Of some attributes, the index in every source that has text in them.
    pub old: &'a [OldIndex<'a>],
}

/// Each attribute that has `full_text_search`, with its analysis.
pub(crate) fn searchable(schema: &Schema) -> impl Iterator<Item = (AttributeId, Analysis)> {
    let attributes = schema.attributes.iter().zip(0..=u16::MAX);
    attributes.filter_map(|(it, id)| Some((AttributeId(id), it.text_options()?.analysis())))
}

impl Texts {
    /// Whether `attribute` has an index, of whatever analysis.
    pub fn has_any(&self, attribute: AttributeId) -> bool {
        self.indexes.iter().any(|(id, _)| *id == attribute)
    }

    /// What a merge under `schema` takes for each row, for the indexes that only other inputs may have.
    pub fn merge_bytes_lacking(&self, schema: &Schema) -> u64 {
        let wanted = schema.attributes.iter().filter(|it| it.full_text_search.is_some()).count();
        let kept = self.indexes.iter().filter(|(id, _)| {
            schema.attribute_at(*id).is_some_and(|it| it.full_text_search.is_some())
        });
        ((wanted - kept.count()) * size_of::<u32>()) as u64
    }

    pub fn get(&self, attribute: AttributeId, analysis: &Analysis) -> Option<&StoredText> {
        let place = self.indexes.binary_search_by_key(&attribute, |(id, _)| *id).ok()?;
        Some(&self.indexes[place].1)
            .filter(|index| index.version_of(analysis) == Some(Version::Current))
    }

    /// The index that an earlier build made with the options of `analysis`.
    pub fn outdated(
        &self,
        attribute: AttributeId,
        analysis: &Analysis,
    ) -> Option<OutdatedText<'_>> {
        let place = self.indexes.binary_search_by_key(&attribute, |(id, _)| *id).ok()?;
        let index = &self.indexes[place].1;
        let version = index.version_of(analysis).filter(|it| *it != Version::Current)?;
        Some(OutdatedText { index, analysis: *analysis, version })
    }
}

impl TailTexts {
    pub fn resident_bytes(&self) -> u64 {
        self.0.iter().map(|(_, index)| index.resident_bytes()).sum()
    }

    pub fn get(&self, attribute: AttributeId, analysis: &Analysis) -> Option<TextView<'_>> {
        let found =
            self.0.iter().find(|(id, it)| *id == attribute && it.index.analysis == *analysis);
        found.map(|(_, index)| TextView::Memory(index))
    }
}

impl Kind for Texts {
    type Layout = Vec<(AttributeId, StoredText)>;
    /// Whether an index is of use depends on all the inputs, so they are [read together](read_reusable).
    type Input = ();
    type Builder<'a> = TextsBuilder<'a>;
    type Tail = TailTexts;

    fn builder<'a>(
        rows: NewRows<'a>,
        sources: &[Source<'a, ()>],
    ) -> Result<TextsBuilder<'a>, Damaged> {
        let is_fold = sources.iter().any(|source| matches!(source, Source::Log(_)));
        let in_a_fold = (MAX_FOLDED_LENGTHS / rows.stored.len().max(1)).max(ALWAYS_INDEXED);
        Ok(TextsBuilder { rows, limit: if is_fold { in_a_fold } else { usize::MAX }, old: &[] })
    }

    fn open(
        indexes: Self::Layout,
        object: ObjectId,
        table: &Arc<RowTable>,
    ) -> Result<Self, Damaged> {
        ensure(indexes.is_sorted_by(|left, right| left.0 < right.0), "text indexes out of order")?;
        indexes.iter().try_for_each(|(_, index)| index.check(table.rows()))?;
        Ok(Self { object, indexes })
    }

    fn blocks(&self) -> Vec<BlockRef> {
        self.indexes.iter().flat_map(|(_, index)| index.blocks()).collect()
    }

    fn load(&self, _: &Schema, _: &[u32], _: &Reader) -> Result<(), ReadError> {
        Ok(())
    }

    /// Attributes are inverted one at a time, so the largest counts. The others are copied when the
    /// output grows.
    fn merge_bytes(&self, _rows: u32) -> u64 {
        let indexes = self.indexes.iter().map(|(_, index)| index);
        let beyond_copy = indexes.clone().map(|it| it.merge_bytes() - it.stored_bytes());
        beyond_copy.fold(0, u64::max) + indexes.map(StoredText::stored_bytes).sum::<u64>()
    }

    fn check(&self, reader: &Reader) -> Result<(), ReadError> {
        let blocks = Blocks { object: self.object, reader };
        self.indexes.iter().try_for_each(|(_, index)| check::check(index, blocks))
    }

    fn tail(schema: &Schema, documents: &[Document]) -> Result<TailTexts, Damaged> {
        let (mut indexes, mut sizes, mut room_bytes) = (Vec::new(), None, None);
        for (place, (attribute, analysis)) in searchable(schema).enumerate() {
            if place >= ALWAYS_INDEXED {
                let sizes = sizes.get_or_insert_with(|| text_sizes(schema, documents));
                if sizes[usize::from(attribute.0)] < documents.len() + EMPTY_INDEX_BYTES {
                    continue;
                }
            }
            let room_bytes = room_bytes
                .get_or_insert_with(|| text_room_bytes(searchable_bytes(schema, documents)));
            let mut inverter = Inverter::new(analysis, documents.len() as u32, *room_bytes);
            for (document, row) in documents.iter().zip(0..) {
                if let Some(value) = document.get(attribute) {
                    inverter.add(row, value.texts());
                }
            }
            if let Some(index) = inverter.finish()? {
                *room_bytes = room_bytes.saturating_sub(COPIES * index.bytes());
                indexes.push((attribute, TailText::new(index)));
            }
        }
        Ok(TailTexts(indexes))
    }
}

/// The bytes of text that `documents` have in each attribute.
fn text_sizes(schema: &Schema, documents: &[Document]) -> Vec<usize> {
    let mut sizes = vec![0; schema.attributes.len()];
    for (attribute, value) in documents.iter().flat_map(Document::own_attributes) {
        sizes[usize::from(attribute.0)] += value.texts().map(str::len).sum::<usize>();
    }
    sizes
}

/// Analyses the texts of one attribute, which must come after any that `rows` were read for.
fn invert(
    (attribute, analysis): (AttributeId, Analysis),
    rows: &mut [Cells<'_>],
    room_bytes: u64,
) -> Result<Option<Inverted>, Damaged> {
    let mut inverter = Inverter::new(analysis, rows.len() as u32, room_bytes);
    for (cells, row) in rows.iter_mut().zip(0..) {
        if let Some(cell) = cells.seek(attribute)? {
            inverter.add(row, cell.texts()?);
        }
    }
    inverter.finish()
}

impl Builder for TextsBuilder<'_> {
    type Layout = Vec<(AttributeId, StoredText)>;

    fn finish(
        self,
        row_numbers: &[u32],
        writer: &mut BlockWriter,
        prefetches: &mut Vec<Prefetch>,
    ) -> Result<Self::Layout, Damaged> {
        let NewRows { schema, populated, origins, mut text_room_bytes, .. } = self.rows;
        let (mut indexes, mut rows) = (Vec::new(), Vec::new());
        let wanted = searchable(schema).filter(|(id, _)| populated.contains(id));
        for (attribute, analysis) in wanted.take(self.limit) {
            let old = Vec::from_iter(self.old.iter().filter(|it| it.attribute == attribute));
            let index = if old.is_empty() {
                if rows.is_empty() {
                    rows = self.rows.numbered_cells(row_numbers)?;
                }
                invert((attribute, analysis), &mut rows, text_room_bytes)?
            } else {
                merge::merge(analysis, &old, (origins, row_numbers), text_room_bytes)?
            };
            let Some(index) = index else { continue };
            text_room_bytes = text_room_bytes.saturating_sub(COPIES * index.bytes());
            // Growing a page at a time would copy this index too. The margin is for headers and lengths.
            writer.reserve(index.bytes() as usize / 32 * 33 + origins.len() * size_of::<u32>());
            let index = StoredText::write(&index, writer)?;
            let dictionary = cover(index.dictionary_pages());
            if !dictionary.is_empty() {
                prefetches.push(Prefetch { benefit: Benefit::SavesRequest, range: dictionary });
            }
            indexes.push((attribute, index));
        }
        Ok(indexes)
    }
}
