//! Coded rows from anywhere in memory, scored in one pass that loads ahead of itself.
//!
//! A selective filter leaves a row or two in each cluster. Scoring those cluster by cluster would
//! wait for memory each time.

use std::marker::PhantomData;
use std::mem::MaybeUninit;

use super::layout::{
    CodeLayout, CodeRows, Factors, LINE_BYTES, Weights, prefetch, prefetch_line, split_row,
};
use super::simd::vectorised;
use crate::recycled::Recycled;

/// The kernels take this many rows at a time.
pub(super) const STEP_ROWS: usize = 16;
/// How many rows are compared with a panel of centroids at a time.
pub(super) const PANEL_ROWS: usize = 8;
/// How far ahead of a scan its rows are requested from memory.
pub(super) const PREFETCH_BYTES: usize = 6144;

/// Turns the scores of [`Panel::ROWS`](super::Panel::ROWS) rows into distances.
pub struct Offsets {
    /// What is added to each row's scores.
    pub added: [f32; PANEL_ROWS],
    /// No distance is less.
    pub least: f32,
}

/// Four bytes from each of [`STEP_ROWS`] rows, which fill one register.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct Line(pub [[u8; 4]; STEP_ROWS]);

/// Says that `bytes` of something else come before every two to the power of `shift` rows.
#[derive(Clone, Copy)]
pub struct Gaps {
    pub shift: u32,
    pub bytes: u32,
}

impl Gaps {
    pub const NONE: Self = Self { shift: 0, bytes: 0 };
}

pub struct Batch<'a> {
    pub(super) shape: CodeLayout,
    /// Each points to a whole row of `shape` that lives for `'a`.
    pub(super) starts: Recycled<*const u8>,
    /// The scale of each row, once they have been scored.
    pub(super) scales: Recycled<f32>,
    rows: PhantomData<&'a [u8]>,
}

impl<'a> Batch<'a> {
    pub fn new(shape: CodeLayout) -> Self {
        Self { shape, starts: Recycled::default(), scales: Recycled::default(), rows: PhantomData }
    }

    /// Empties it, to take rows of `shape`.
    pub fn reset(&mut self, shape: CodeLayout) {
        self.shape = shape;
        self.starts.clear();
    }

    /// Appends `rows`, which must be among `codes`.
    #[inline]
    pub fn push(&mut self, codes: CodeRows<'a>, rows: &[u32]) {
        self.push_with_gaps(codes, Gaps::NONE, rows);
    }

    /// As [`Self::push`], for codes that do not lie end to end.
    #[inline]
    pub fn push_with_gaps(&mut self, codes: CodeRows<'a>, gaps: Gaps, rows: &[u32]) {
        assert_eq!(codes.shape, self.shape);
        self.starts.reserve(rows.len());
        let room = &mut self.starts.spare_capacity_mut()[..rows.len()];
        let end = locate(codes, gaps, rows, room);
        assert!(rows.is_empty() || end <= codes.bytes.len(), "row outside its codes");
        let length = self.starts.len() + rows.len();
        // SAFETY: `locate` wrote a start for each row.
        unsafe { self.starts.set_len(length) };
    }

    /// The scale of each row, as of the last [scoring](Self::score).
    pub fn scales(&self) -> &[f32] {
        &self.scales[..self.starts.len()]
    }

    #[inline(always)]
    pub(super) fn row(&self, place: usize) -> &'a [u8] {
        // SAFETY: `push` checked that a whole row starts there.
        unsafe { std::slice::from_raw_parts(self.starts[place], self.shape.row_bytes()) }
    }

    /// Starts to load the first rows. Scoring keeps ahead of itself from there.
    pub fn prefetch(&self) {
        (0..self.rows_ahead().min(self.starts.len())).for_each(|place| prefetch(self.row(place)));
    }

    #[inline(always)]
    pub(super) fn rows_ahead(&self) -> usize {
        (PREFETCH_BYTES / self.shape.row_bytes()).clamp(4, 64)
    }

    /// Scores four rows at a time, given their fields' dot products with the weights. `code_bytes` is
    /// that of its shape. If it is a constant, the loops unroll.
    #[inline(always)]
    pub(super) fn score_fours(
        &mut self,
        code_bytes: usize,
        weights: Weights<'_>,
        scores: &mut [f32],
        dots: impl Fn([&[u8]; 4]) -> [i32; 4],
    ) {
        assert_eq!(code_bytes, self.shape.code_bytes());
        let (offset, row_bytes) =
            (self.shape.width.top() * weights.sum, code_bytes + size_of::<Factors>());
        let (ahead, rows) = (self.rows_ahead(), self.starts.len());
        let Some(&last) = self.starts.last() else { return };
        // Repeating the last row spares the loop any test for the end, also when it looks ahead.
        self.starts.resize(rows + ahead + STEP_ROWS, last);
        let fours =
            self.starts.as_chunks::<4>().0.iter().zip(self.starts[ahead..].as_chunks::<4>().0);
        let outputs = scores.chunks_mut(4).zip(self.scales.as_chunks_mut::<4>().0);
        for ((starts, later), (scores, scales)) in fours.zip(outputs) {
            later.iter().for_each(|&start| prefetch_row(start, row_bytes));
            let row = |lane: usize| {
                // SAFETY: `push` checked that a whole row starts there.
                split_row(unsafe { std::slice::from_raw_parts(starts[lane], row_bytes) })
            };
            let four = [row(0), row(1), row(2), row(3)];
            let (dots, mut terms) = (dots([four[0].0, four[1].0, four[2].0, four[3].0]), [0.0; 4]);
            for lane in 0..4 {
                let (Factors { bias, scale }, dot) = (four[lane].1, dots[lane]);
                let dot = dot.wrapping_add(dot).wrapping_sub(offset);
                (terms[lane], scales[lane]) = (bias - scale * (weights.gain * dot as f32), scale);
            }
            let add = |scores: &mut [f32]| {
                scores.iter_mut().zip(terms).for_each(|(it, term)| *it += term)
            };
            match scores.first_chunk_mut::<4>() {
                Some(four) => add(four),
                None => add(scores),
            }
        }
        self.starts.truncate(rows);
    }
}

/// As [`prefetch`], but with no branch that depends on where the row starts.
#[inline(always)]
pub(super) fn prefetch_row(start: *const u8, row_bytes: usize) {
    (0..row_bytes / LINE_BYTES + 1)
        .for_each(|line| prefetch_line(start.wrapping_add(line * LINE_BYTES)));
    prefetch_line(start.wrapping_add(row_bytes - 1));
}

vectorised! {
    /// Writes where each of `rows` starts, and returns the offset at which the furthest ends.
    pub fn locate(codes: CodeRows<'_>, gaps: Gaps, rows: &[u32], starts: &mut [MaybeUninit<*const u8>]) -> usize {
        let row_bytes = codes.shape.row_bytes() as u32;
        let offset = |index: u32| {
            index as usize * row_bytes as usize + (index >> gaps.shift) as usize * gaps.bytes as usize
                + gaps.bytes as usize
        };
        let mut furthest = 0;
        for (start, row) in starts.iter_mut().zip(rows) {
            let index = row.wrapping_sub(codes.first_row);
            furthest = furthest.max(index);
            start.write(codes.bytes.as_ptr().wrapping_add(offset(index)));
        }
        offset(furthest) + row_bytes as usize
    }
}
