//! Bit-sliced signatures: the index that spares globs, regular expressions and fuzzy filters most rows.
//!
//! Each [trigram](freshet_model::text::trigrams) hashes to one of a zone's *slices*, and a slice is the set of
//! the rows that have some trigram of that hash. About a third of a slice's rows are set, so each trigram
//! that a pattern needs rules out two thirds of those that lack it. The rest are read, and tested.

use std::sync::Arc;

use freshet_format::{
    BlockRef, BlockWriter, Damaged, HEADER_BYTES, ObjectId, ReadError, Reader, Round, RowTable,
};
use freshet_governor::spend;
use freshet_model::text::{Required, Trigram, trigrams};
use freshet_model::{AttributeId, Document, Schema};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::kind::{Benefit, Builder, Kind, NewRows, Prefetch, Source};
use crate::bitmap::{self, words_for};
use crate::blocks::{Blocks, ensure};
use crate::row::Cells;

/// Rows are indexed in zones of this many, which bounds what a builder holds. One slice then fills a block.
const ZONE_ROWS: u32 = 1 << 17;
const MAX_SLICES: u32 = 4096;
/// The trigrams that one edit can spoil.
const SPOILT_BY_EDIT: usize = 3;

/// A segment's signatures: for each attribute that takes patterns, its zones.
pub(crate) struct Signatures(<Self as Kind>::Layout);

/// Slices of equal size, end to end in blocks that each hold a power of two of them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Zone {
    offset: u64,
    rows: u32,
    /// A power of two.
    slices: u32,
}

impl Zone {
    fn slice_of(self, trigram: Trigram) -> usize {
        ((u64::from(trigram) * u64::from(self.slices)) >> Trigram::BITS) as usize
    }

    fn slices_per_block(self) -> usize {
        self.slices.min(ZONE_ROWS / self.rows.next_power_of_two().max(u64::BITS)) as usize
    }

    fn block(self, number: usize) -> BlockRef {
        let payload_bytes = self.slices_per_block() as u64 * bitmap::bytes_for(self.rows);
        let before = number as u64 * (HEADER_BYTES as u64 + payload_bytes);
        BlockRef { offset: self.offset.saturating_add(before), payload_bytes: payload_bytes as u32 }
    }

    fn blocks(self) -> impl Iterator<Item = BlockRef> {
        (0..self.slices as usize / self.slices_per_block()).map(move |number| self.block(number))
    }

    /// Takes 1.5 to 3 bits for each byte of text.
    fn write(
        attribute: AttributeId,
        rows: &mut [Cells<'_>],
        writer: &mut BlockWriter,
    ) -> Result<Self, Damaged> {
        let cells =
            rows.iter_mut().map(|row| row.seek(attribute)).collect::<Result<Vec<_>, _>>()?;
        let bytes: usize = cells.iter().flatten().map(|cell| cell.stored_bytes()).sum();
        let slices = (3 * bytes / (2 * rows.len())).min(MAX_SLICES as usize).next_power_of_two();
        let zone = Self { offset: writer.offset(), rows: rows.len() as u32, slices: slices as u32 };
        let words = words_for(zone.rows);
        // Bits are set in one word of every slice, side by side, since those fit the fastest cache.
        let (mut matrix, mut column) = (vec![0u64; slices * words], vec![0u64; slices]);
        for (word, cells) in cells.chunks(u64::BITS as usize).enumerate() {
            for (bit, cell) in cells.iter().enumerate() {
                for text in cell.map(|it| it.texts()).transpose()?.into_iter().flatten() {
                    trigrams(text).for_each(|it| column[zone.slice_of(it)] |= 1 << bit);
                }
            }
            for (slice, bits) in matrix.chunks_mut(words).zip(&mut column) {
                slice[word] = std::mem::take(bits);
            }
        }
        for block in matrix.chunks(zone.slices_per_block() * words) {
            writer.push(block.as_bytes());
        }
        Ok(zone)
    }

    /// Takes out of `rows` those that lack what is `required`. A missing block is noted, and rules out none.
    fn narrow(
        self,
        rows: &mut [u64],
        required: &Required,
        blocks: Blocks<'_>,
        round: &mut Round,
    ) -> Result<(), ReadError> {
        match required {
            Required::All(parts) => {
                parts.iter().try_for_each(|part| self.narrow(rows, part, blocks, round))?;
            }
            Required::Any(parts) => {
                let before = rows.to_vec();
                rows.fill(0);
                for part in parts {
                    let mut some = before.clone();
                    self.narrow(&mut some, part, blocks, round)?;
                    bitmap::unite(rows, &some);
                }
            }
            Required::Run { trigrams, edits } => {
                // For each count of trigrams, the rows that have that many but for the edits so far.
                let mut reached = vec![vec![0; rows.len()]; trigrams.len() + 1];
                for _ in 0..=*edits {
                    let mut next = vec![rows.to_vec()];
                    for (done, trigram) in trigrams.iter().enumerate() {
                        let mut further = next[done].clone();
                        if let Some(trigram) = trigram {
                            round.attempt(self.intersect(&mut further, *trigram, blocks))?;
                        }
                        let before_edit = (done + 1).saturating_sub(SPOILT_BY_EDIT);
                        bitmap::unite(&mut further, &reached[before_edit]);
                        spend(rows.len() as u64);
                        next.push(further);
                    }
                    reached = next;
                }
                rows.copy_from_slice(&reached[trigrams.len()]);
            }
        }
        Ok(())
    }

    fn intersect(
        self,
        rows: &mut [u64],
        trigram: Trigram,
        blocks: Blocks<'_>,
    ) -> Result<(), ReadError> {
        let (slice, per_block) = (self.slice_of(trigram), self.slices_per_block());
        let block = blocks.get(self.block(slice / per_block))?;
        bitmap::intersect(rows, &block.array()?[slice % per_block * rows.len()..]);
        Ok(())
    }
}

impl Signatures {
    /// Every row, hidden or not, whose `attribute` may have what is `required`. `None` if it has no index.
    pub fn candidates(
        &self,
        attribute: AttributeId,
        required: &Required,
        blocks: Blocks<'_>,
    ) -> Option<Result<Vec<u64>, ReadError>> {
        let (_, zones) = self.0.iter().find(|(indexed, _)| *indexed == attribute)?;
        let mut rows = vec![u64::MAX; zones.iter().map(|zone| words_for(zone.rows)).sum()];
        let mut round = Round::default();
        let mut parts = zones.iter().zip(rows.chunks_mut(words_for(ZONE_ROWS)));
        let narrowed =
            parts.try_for_each(|(zone, rows)| zone.narrow(rows, required, blocks, &mut round));
        Some(narrowed.and(round.finish()).map(|()| rows))
    }

    fn zones(&self) -> impl Iterator<Item = Zone> {
        self.0.iter().flat_map(|(_, zones)| zones).copied()
    }
}

impl Kind for Signatures {
    type Layout = Vec<(AttributeId, Vec<Zone>)>;
    /// To hash the texts again costs less than to move each bit to its new row.
    type Input = ();
    type Builder<'a> = SignaturesBuilder<'a>;
    type Tail = ();

    fn builder<'a>(rows: NewRows<'a>, _: &[Source<'a, ()>]) -> Result<Self::Builder<'a>, Damaged> {
        Ok(SignaturesBuilder(rows))
    }

    fn open(layout: Self::Layout, _: ObjectId, table: &Arc<RowTable>) -> Result<Self, Damaged> {
        let rows = table.rows();
        for (_, zones) in &layout {
            let expected = (0..rows).step_by(ZONE_ROWS as usize).map(|it| ZONE_ROWS.min(rows - it));
            ensure(zones.iter().map(|zone| zone.rows).eq(expected), "zones of the wrong size")?;
            let is_valid = |zone: &Zone| zone.slices.is_power_of_two() && zone.slices <= MAX_SLICES;
            ensure(zones.iter().all(is_valid), "wrong number of slices")?;
        }
        Ok(Self(layout))
    }

    fn blocks(&self) -> Vec<BlockRef> {
        self.zones().flat_map(Zone::blocks).collect()
    }

    fn load(&self, _: &Schema, _: &[u32], _: &Reader) -> Result<(), ReadError> {
        Ok(())
    }

    /// One zone is held at a time. The rows in order take less than the columns' postings, which are gone by then.
    fn merge_bytes(&self, _: u32) -> u64 {
        self.zones().map(|it| u64::from(it.slices) * bitmap::bytes_for(it.rows)).max().unwrap_or(0)
    }

    fn tail(_: &Schema, _: &[Document]) -> Result<(), Damaged> {
        Ok(())
    }
}

pub(crate) struct SignaturesBuilder<'a>(NewRows<'a>);

impl Builder for SignaturesBuilder<'_> {
    type Layout = <Signatures as Kind>::Layout;

    fn finish(
        self,
        row_numbers: &[u32],
        writer: &mut BlockWriter,
        prefetches: &mut Vec<Prefetch>,
    ) -> Result<Self::Layout, Damaged> {
        let NewRows { schema, populated, .. } = self.0;
        let takes_patterns = |id: &&AttributeId| {
            let declared = &schema[**id];
            declared.glob || declared.regex || declared.fuzzy
        };
        let (mut layout, mut in_order) = (Vec::new(), Vec::new());
        for &attribute in populated.iter().filter(takes_patterns) {
            if in_order.is_empty() {
                in_order = self.0.numbered_cells(row_numbers)?;
            }
            let start = writer.offset();
            let zones = in_order.chunks_mut(ZONE_ROWS as usize);
            let zones = zones.map(|rows| Zone::write(attribute, rows, writer));
            layout.push((attribute, zones.collect::<Result<_, _>>()?));
            prefetches
                .push(Prefetch { benefit: Benefit::SavesRequest, range: start..writer.offset() });
        }
        Ok(layout)
    }
}
