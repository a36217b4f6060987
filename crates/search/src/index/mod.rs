//! The kinds of index: columns for filters and orderings, vectors for nearest neighbours, texts
//! for keywords, and signatures for patterns.
//!
//! Each kind has a folder with its builder, its reader and its form in the tail, and implements
//! [`Kind`]. This file is the only list of the kinds. Segments and the tail handle them all as one,
//! through the types here, and only a query asks for a particular kind.
//!
//! To add a kind, write its folder, give it a variant of [`Layout`] and a field in each struct
//! here, and follow the compiler's errors. Older builds skip a variant that they do not know.

pub(crate) mod column;
mod kind;
mod signatures;
pub(crate) mod text;
pub(crate) mod vector;

use std::sync::Arc;

use freshet_format::{
    BlockRef, BlockWriter, Damaged, Kinds, ObjectId, ReadError, Reader, RowTable,
};
use freshet_model::{Document, Schema};
use serde::{Deserialize, Serialize};

use self::column::Columns;
pub(crate) use self::kind::{Benefit, Builder, Kind, NewRows, Origin, Prefetch, Source, cover};
use self::signatures::Signatures;
use self::text::Texts;
use self::vector::VectorIndexes;

/// What a segment's directory says of one kind.
#[derive(Serialize, Deserialize)]
pub(crate) enum Layout {
    Columns(<Columns as Kind>::Layout),
    Vectors(Vec<freshet_vector::Directory>),
    /// Indexes under the earlier name have another layout. They are skipped, and so built again.
    #[serde(rename = "TextsV2")]
    Texts(<Texts as Kind>::Layout),
    /// Those that have more tokens than words, which older builds would take for damage.
    TextsWithReadings(<Texts as Kind>::Layout),
    /// In the place of `Vectors`, if a dropped vector comes before another.
    VectorsWithGaps(<VectorIndexes as Kind>::Layout),
    Signatures(<Signatures as Kind>::Layout),
}

/// All of a segment's indexes.
pub(crate) struct Indexes {
    pub columns: Columns,
    pub vectors: VectorIndexes,
    pub texts: Texts,
    pub signatures: Signatures,
}

/// What a merge reads of all a segment's indexes.
pub(crate) struct Inputs {
    columns: <Columns as Kind>::Input,
    vectors: <VectorIndexes as Kind>::Input,
    texts: <Texts as Kind>::Input,
}

/// The builders of all a new segment's indexes.
pub(crate) struct Builders<'a> {
    columns: <Columns as Kind>::Builder<'a>,
    /// This one also chooses the order of the rows.
    pub vectors: <VectorIndexes as Kind>::Builder<'a>,
    pub texts: <Texts as Kind>::Builder<'a>,
    signatures: <Signatures as Kind>::Builder<'a>,
}

/// All the indexes of one log entry.
pub(crate) struct TailIndexes {
    pub columns: <Columns as Kind>::Tail,
    pub vectors: <VectorIndexes as Kind>::Tail,
    pub texts: <Texts as Kind>::Tail,
}

impl Kind for Indexes {
    type Layout = Kinds<Layout>;
    type Input = Inputs;
    type Builder<'a> = Builders<'a>;
    type Tail = TailIndexes;

    fn builder<'a>(
        rows: NewRows<'a>,
        sources: &[Source<'a, Inputs>],
    ) -> Result<Builders<'a>, Damaged> {
        Ok(Builders {
            columns: Columns::builder(rows, &narrow(sources, |inputs| &inputs.columns))?,
            vectors: VectorIndexes::builder(rows, &narrow(sources, |inputs| &inputs.vectors))?,
            texts: Texts::builder(rows, &narrow(sources, |inputs| &inputs.texts))?,
            signatures: Signatures::builder(rows, &[])?,
        })
    }

    fn open(
        layouts: Kinds<Layout>,
        object: ObjectId,
        table: &Arc<RowTable>,
    ) -> Result<Self, Damaged> {
        let ((mut columns, mut vectors), mut texts) = (Default::default(), Vec::new());
        let mut signatures = Vec::new();
        for layout in layouts.0 {
            match layout {
                Layout::Columns(layout) => columns = layout,
                Layout::Vectors(layout) => vectors = layout.into_iter().map(Some).collect(),
                Layout::VectorsWithGaps(layout) => vectors = layout,
                Layout::Texts(layout) | Layout::TextsWithReadings(layout) => texts.extend(layout),
                Layout::Signatures(layout) => signatures = layout,
            }
        }
        texts.sort_by_key(|(attribute, _)| *attribute);
        Ok(Self {
            columns: Columns::open(columns, object, table)?,
            vectors: VectorIndexes::open(vectors, object, table)?,
            texts: Texts::open(texts, object, table)?,
            signatures: Signatures::open(signatures, object, table)?,
        })
    }

    fn blocks(&self) -> Vec<BlockRef> {
        let Self { columns, vectors, texts, signatures } = self;
        [vectors.blocks(), columns.blocks(), texts.blocks(), signatures.blocks()].concat()
    }

    fn load(&self, schema: &Schema, rows: &[u32], reader: &Reader) -> Result<Inputs, ReadError> {
        // Every kind is tried before the first error, so that all missing blocks are noted.
        let columns = self.columns.load(schema, rows, reader);
        let vectors = self.vectors.load(schema, rows, reader);
        let texts = self.texts.load(schema, rows, reader);
        Ok(Inputs { columns: columns?, vectors: vectors?, texts: texts? })
    }

    fn merge_bytes(&self, rows: u32) -> u64 {
        let Self { columns, vectors, texts, signatures } = self;
        columns.merge_bytes(rows)
            + vectors.merge_bytes(rows)
            + texts.merge_bytes(rows)
            + signatures.merge_bytes(rows)
    }

    fn check(&self, reader: &Reader) -> Result<(), ReadError> {
        let Self { columns, vectors, texts, signatures } = self;
        columns.check(reader)?;
        texts.check(reader)?;
        signatures.check(reader)?;
        vectors.check(reader)
    }

    fn tail(schema: &Schema, documents: &[Document]) -> Result<TailIndexes, Damaged> {
        Ok(TailIndexes {
            columns: Columns::tail(schema, documents)?,
            vectors: VectorIndexes::tail(schema, documents)?,
            texts: Texts::tail(schema, documents)?,
        })
    }
}

impl Builder for Builders<'_> {
    type Layout = Kinds<Layout>;

    fn write_front(&mut self, writer: &mut BlockWriter) {
        let Self { columns, vectors, texts, signatures } = self;
        columns.write_front(writer);
        vectors.write_front(writer);
        texts.write_front(writer);
        signatures.write_front(writer);
    }

    fn finish(
        self,
        row_numbers: &[u32],
        writer: &mut BlockWriter,
        prefetches: &mut Vec<Prefetch>,
    ) -> Result<Kinds<Layout>, Damaged> {
        let Self { columns, vectors, texts, signatures } = self;
        let mut layouts = vec![
            Layout::Columns(columns.finish(row_numbers, writer, prefetches)?),
            match vectors.finish(row_numbers, writer, prefetches)? {
                some if some.iter().any(Option::is_none) => Layout::VectorsWithGaps(some),
                all => Layout::Vectors(all.into_iter().flatten().collect()),
            },
        ];
        let texts = texts.finish(row_numbers, writer, prefetches)?;
        let (newer, texts): (Vec<_>, Vec<_>) =
            texts.into_iter().partition(|(_, it)| it.has_readings);
        layouts.extend((!texts.is_empty()).then_some(Layout::Texts(texts)));
        layouts.extend((!newer.is_empty()).then_some(Layout::TextsWithReadings(newer)));
        let signatures = signatures.finish(row_numbers, writer, prefetches)?;
        layouts.extend((!signatures.is_empty()).then_some(Layout::Signatures(signatures)));
        Ok(Kinds(layouts))
    }
}

/// `sources` as one kind sees them.
fn narrow<'a, Input>(
    sources: &[Source<'a, Inputs>],
    of_kind: fn(&Inputs) -> &Input,
) -> Vec<Source<'a, Input>> {
    let narrow = |source: &Source<'a, Inputs>| match *source {
        Source::Log(documents) => Source::Log(documents),
        Source::Segment(inputs) => Source::Segment(of_kind(inputs)),
    };
    sources.iter().map(narrow).collect()
}
