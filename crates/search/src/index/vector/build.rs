//! Clusters each vector attribute of a new segment, and writes its index.

use freshet_format::{BlockWriter, Damaged, RowWriter};
use freshet_model::request::limits::MAX_DIMENSIONS;
use freshet_model::{Document, VectorAttribute, VectorId};
use freshet_vector::{AllVectors, Directory, IndexBuilder, invert};

use crate::index::kind::{Benefit, Builder, NewRows, Origin, Prefetch, Source, cover};

/// Stands in for a nullable vector that no row has.
static ZEROS: [f32; MAX_DIMENSIONS] = [0.0; MAX_DIMENSIONS];

pub(crate) struct VectorsBuilder<'a> {
    rows: NewRows<'a>,
    /// In order of [`VectorId`], without the dropped vectors. The segment's rows take the order of the first.
    indexes: Vec<IndexBuilder<'a>>,
    /// The size of all of a row's full vectors, which are one record of the row table.
    record_bytes: u32,
}

impl<'a> VectorsBuilder<'a> {
    pub fn new(
        rows: NewRows<'a>,
        sources: &[Source<'a, Vec<Option<AllVectors>>>],
    ) -> Result<Self, Damaged> {
        let (mut indexes, mut record_bytes) = (Vec::new(), 0);
        // Indexes are found by their place, and only a dropped vector may leave a gap: older builds
        // could not read one.
        let is_held = |it: &VectorAttribute| {
            !it.dropped && it.presence.is_none_or(|id| rows.populated.contains(&id))
        };
        let count = rows.schema.vectors.iter().rposition(is_held).map_or(0, |last| last + 1);
        for (id, attribute) in
            rows.schema.live_vectors().filter(|(id, _)| usize::from(id.0) < count)
        {
            let vectors = gather(id, attribute, rows, sources)?;
            let mut index = IndexBuilder::new(attribute, &vectors, rows.seed, rows.rotation);
            record_bytes = index.place_in_record(record_bytes);
            indexes.push(index);
        }
        Ok(Self { rows, indexes, record_bytes })
    }

    /// The number that each of the new rows gets. Without vectors, they stay in order of id.
    pub fn row_numbers(&self) -> Vec<u32> {
        match self.indexes.first() {
            Some(first) => invert(first.order()),
            None => (0..self.rows.stored.len() as u32).collect(),
        }
    }

    /// Writes the segment's row table: each row's full vectors, beside its id and attributes.
    pub fn write_rows(&self, writer: &mut BlockWriter) -> RowWriter {
        let (mut table, mut record) = (RowWriter::new(self.record_bytes, writer), Vec::new());
        for row in 0..self.rows.stored.len() {
            let by_id = self.indexes.first().map_or(row, |first| first.order()[row] as usize);
            record.clear();
            self.indexes.iter().for_each(|index| index.append_vector(by_id, &mut record));
            table.push(&record, self.rows.stored[by_id].0, writer);
        }
        table.flush(writer);
        table
    }

    /// Writes the segment's detail part, which may be empty.
    pub fn write_detail(&mut self, writer: &mut BlockWriter) {
        self.indexes.iter_mut().for_each(|index| index.write_detail(writer));
    }

    /// Writes the codes that are too large for the front.
    pub fn write_bulk(&mut self, writer: &mut BlockWriter) {
        self.indexes.iter_mut().for_each(|index| index.write_bulk(writer));
    }
}

impl Builder for VectorsBuilder<'_> {
    type Layout = Vec<Option<Directory>>;

    fn write_front(&mut self, writer: &mut BlockWriter) {
        if let Some(first) = self.indexes.first_mut() {
            first.write_front(writer);
        }
    }

    fn finish(
        mut self,
        row_numbers: &[u32],
        writer: &mut BlockWriter,
        prefetches: &mut Vec<Prefetch>,
    ) -> Result<Vec<Option<Directory>>, Damaged> {
        // What is prefetched comes before all the sieves, so that it joins into one range.
        for index in self.indexes.iter_mut().skip(1) {
            let start = writer.offset();
            index.write_mapping(row_numbers, writer);
            let middle = writer.offset();
            index.write_front(writer);
            let ranges = [start..middle, middle..writer.offset()];
            prefetches
                .extend(ranges.map(|range| Prefetch { benefit: Benefit::StartsSearch, range }));
        }
        let layout = Vec::from_iter(self.indexes.into_iter().map(|index| index.write_back(writer)));
        // A head is read before it is known which vector a query will search, so the first is presumed.
        let codes =
            || layout.iter().take(1).filter(|it| it.has_bulk()).flat_map(Directory::code_blocks);
        if let Some(block) = codes().next() {
            let block_bytes = (block.range().end - block.offset) as u32;
            prefetches
                .push(Prefetch { benefit: Benefit::Bulk { block_bytes }, range: cover(codes()) });
        }
        let mut by_id = Vec::new();
        for (id, directory) in self.rows.schema.vector_ids().zip(layout) {
            by_id.resize_with(id.0.into(), || None);
            by_id.push(Some(directory));
        }
        Ok(by_id)
    }
}

/// The vector that each of the `rows` has for the `attribute` with that `id`, or else a stand-in.
fn gather<'a>(
    id: VectorId,
    attribute: &VectorAttribute,
    rows: NewRows<'a>,
    sources: &[Source<'a, Vec<Option<AllVectors>>>],
) -> Result<Vec<&'a [f32]>, Damaged> {
    let of_document = |document: &'a Document| Some(&*document.vectors.get(id)?.0);
    let of_source = |source: &Source<'a, Vec<Option<AllVectors>>>| match *source {
        Source::Log(documents) => documents.iter().map(of_document).collect(),
        Source::Segment(loaded) => loaded
            .get(usize::from(id.0))
            .into_iter()
            .flatten()
            .flat_map(|all| all.iter().map(Some))
            .collect(),
    };
    let sources: Vec<Vec<Option<&[f32]>>> = sources.iter().map(of_source).collect();
    let mut own = Vec::with_capacity(rows.origins.len());
    for (Origin { source, place }, stored) in rows.origins.iter().zip(rows.stored) {
        let vector = sources[*source as usize].get(*place as usize).copied().flatten();
        own.push(match attribute.presence {
            // An old stand-in is never carried over, since it may be a deleted row's vector.
            Some(presence) if stored.cell(presence)?.is_none() => None,
            _ => Some(vector.ok_or_else(|| Damaged::new("a row lacks a vector"))?),
        });
    }
    // Other rows' vectors leave the index's centre and scale as they would be. Zeros would not.
    let mut stand_ins = own.iter().flatten().copied().cycle();
    let zeros = ZEROS.get(..attribute.dimensions as usize).unwrap_or_default();
    Ok(own.iter().map(|vector| vector.or_else(|| stand_ins.next()).unwrap_or(zeros)).collect())
}
