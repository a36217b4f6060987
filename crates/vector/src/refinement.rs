//! A *refinement* adds a second bit to each dimension of a code that has one, which halves its error.
//!
//! One bit is the cheapest to scan and to keep in memory, but leaves five times the answer's rows to be
//! read in full. So the rows that their codes admit are tested again with both bits, and most then fail.
//!
//! Like the [sieve](crate::sieve), refinements only save time: they are used if they are in memory, and
//! never fetched. A row that lacks its refinement is measured in full.

use std::borrow::Cow;
use std::iter::repeat_n;

use freshet_format::{Block, ReadError, Reader};

use crate::codes::{RoundedQuery, weight_of_code};
use crate::errors::{Errors, Scored};
use crate::index::Index;
use crate::kernels::Batch;
use crate::leeway::Leeway;
use crate::paged_array::PagedArray;
use crate::recycled::Recycled;
use crate::shortlist::Entry;

/// One query's use of one segment's refinements.
pub struct Refiner<'a> {
    index: &'a Index,
    array: PagedArray,
    query: &'a RoundedQuery,
    errors: Errors,
    reader: &'a Reader,
}

impl<'a> Refiner<'a> {
    /// `None` if the segment has no refinements.
    pub fn new(
        index: &'a Index,
        query: &'a RoundedQuery,
        leeway: Leeway,
        reader: &'a Reader,
    ) -> Option<Self> {
        let (array, errors) =
            (index.directory.refinements()?, Errors::refined(index, query, leeway)?);
        Some(Self { index, array, query, errors, reader })
    }

    /// Refines those `entries` whose refinements are in memory. Their codes have these `scales`.
    pub fn refine_at_hand(
        &self,
        entries: &mut [Entry],
        scales: impl Iterator<Item = f32>,
    ) -> Result<(), ReadError> {
        let Self { index, array, reader, .. } = *self;
        let shape = index.directory.code_shape();
        // Neighbours mostly share a block.
        let mut runs: Vec<(Option<Cow<'_, Block>>, usize)> = Vec::new();
        for run in
            entries.chunk_by(|it, next| array.block_number(it.row) == array.block_number(next.row))
        {
            runs.push((reader.find(index.object, array.block_of(run[0].row)?)?, run.len()));
        }
        let blocks = || runs.iter().flat_map(|(block, rows)| repeat_n(block.as_deref(), *rows));
        let (mut batch, mut scores) = (Batch::new(shape), Recycled::<f32>::default());
        for (&Entry { row, .. }, block) in entries.iter().zip(blocks()) {
            if let Some(block) = block {
                batch.push(array.view(shape, row, block), &[row]);
                scores.push(0.0);
            }
        }
        batch.score(self.query.weights(), &mut scores);
        let found = entries.iter_mut().zip(scales).zip(blocks()).filter(|(_, it)| it.is_some());
        for (((entry, code_scale), _), (&score, &scale)) in
            found.zip(scores.iter().zip(batch.scales()))
        {
            *entry = self.combine((entry, code_scale), (score, scale));
        }
        Ok(())
    }

    /// The entry that both bits give, from that of the code and the score of the refinement.
    fn combine(&self, (entry, code_scale): (&Entry, f32), (score, scale): (f32, f32)) -> Entry {
        let Some(centroid_distance) = entry.unrefined else { return *entry };
        let of_code = weight_of_code(code_scale, scale) * (entry.estimate - centroid_distance);
        let estimate = centroid_distance + of_code + score;
        self.errors.entry(entry.segment, entry.row, Scored { centroid_distance, estimate, scale })
    }
}
