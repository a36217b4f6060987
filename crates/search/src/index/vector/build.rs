//! Clusters each vector attribute of a new segment, and writes its index.

use freshet_format::{BlockWriter, Damaged, RowWriter};
use freshet_model::{Document, VectorId};
use freshet_vector::{AllVectors, Directory, IndexBuilder, invert};

use crate::index::kind::{Benefit, Builder, NewRows, Origin, Prefetch, Source, cover};

pub(crate) struct VectorsBuilder<'a> {
    rows: NewRows<'a>,
    /// By [`VectorId`]. The segment's rows take the order of the first.
    indexes: Vec<IndexBuilder<'a>>,
    /// The size of all of a row's full vectors, which are one record of the row table.
    record_bytes: u32,
}

impl<'a> VectorsBuilder<'a> {
    pub fn new(
        rows: NewRows<'a>,
        sources: &[Source<'a, Vec<AllVectors>>],
    ) -> Result<Self, Damaged> {
        let (mut indexes, mut record_bytes) = (Vec::new(), 0);
        for (id, attribute) in VectorId::all().zip(&rows.schema.vectors) {
            let vectors = gather(id, rows.origins, sources)?;
            let mut index = IndexBuilder::new(attribute, &vectors, rows.seed);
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
}

impl Builder for VectorsBuilder<'_> {
    type Layout = Vec<Directory>;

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
    ) -> Result<Vec<Directory>, Damaged> {
        // What is prefetched comes before all the large codes, so that it joins into one range.
        for index in self.indexes.iter_mut().skip(1) {
            let start = writer.offset();
            index.write_mapping(row_numbers, writer);
            let middle = writer.offset();
            index.write_front(writer);
            let ranges = [start..middle, middle..writer.offset()];
            prefetches
                .extend(ranges.map(|range| Prefetch { benefit: Benefit::StartsSearch, range }));
        }
        let back = writer.offset();
        let layout = Vec::from_iter(self.indexes.into_iter().map(|index| index.write_back(writer)));
        // A head is read before it is known which vector a query will search, so the first is presumed.
        let codes = || layout.iter().take(1).flat_map(Directory::code_blocks);
        if let Some(block) = codes().next().filter(|block| block.offset >= back) {
            let block_bytes = (block.range().end - block.offset) as u32;
            prefetches
                .push(Prefetch { benefit: Benefit::Bulk { block_bytes }, range: cover(codes()) });
        }
        Ok(layout)
    }
}

/// The vector that each of `origins` has for `attribute`.
fn gather<'a>(
    attribute: VectorId,
    origins: &[Origin],
    sources: &[Source<'a, Vec<AllVectors>>],
) -> Result<Vec<&'a [f32]>, Damaged> {
    let of_document = |document: &'a Document| Some(&*document.vectors.get(attribute)?.0);
    let of_source = |source: &Source<'a, Vec<AllVectors>>| match *source {
        Source::Log(documents) => documents.iter().map(of_document).collect(),
        Source::Segment(loaded) => Some(loaded.get(usize::from(attribute.0))?.iter().collect()),
    };
    let sources: Option<Vec<Vec<&[f32]>>> = sources.iter().map(of_source).collect();
    let sources = sources.ok_or_else(|| Damaged::new("a row lacks a vector"))?;
    Ok(origins.iter().map(|it| sources[it.source as usize][it.place as usize]).collect())
}
