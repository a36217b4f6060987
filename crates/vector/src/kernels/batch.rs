//! Coded rows from anywhere in memory, scored in one pass that loads ahead of itself.
//!
//! A selective filter leaves a row or two in each cluster. Scoring those cluster by cluster would
//! wait for memory each time.

use std::marker::PhantomData;
use std::mem::MaybeUninit;

use super::layout::{CodeLayout, CodeRows, Factors, Weights, prefetch, split_row};
use super::simd::vectorised;
use crate::recycled::Recycled;

/// The kernels take this many rows at a time.
pub(super) const STEP_ROWS: usize = 16;
/// How many rows are compared with a panel of centroids at a time.
pub(super) const PANEL_ROWS: usize = 8;
/// How far ahead of a scan its rows are requested from memory.
pub(super) const PREFETCH_BYTES: usize = 6144;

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

    /// Scores four rows at a time, given their fields' dot products with the weights.
    #[inline(always)]
    pub(super) fn score_fours(
        &mut self,
        weights: Weights<'_>,
        scores: &mut [f32],
        dots: impl Fn([&[u8]; 4]) -> [i32; 4],
    ) {
        let offset = self.shape.width.top() * weights.sum;
        let (ahead, rows) = (self.rows_ahead(), scores.len());
        for (scores, at) in scores.chunks_mut(4).zip((0..).step_by(4)) {
            (at + ahead..rows.min(at + ahead + 4)).for_each(|place| prefetch(self.row(place)));
            let row = |lane: usize| split_row(self.row((at + lane).min(rows - 1)));
            let four = [row(0), row(1), row(2), row(3)];
            let dots = dots([four[0].0, four[1].0, four[2].0, four[3].0]);
            for (lane, score) in scores.iter_mut().enumerate() {
                let Factors { bias, scale } = four[lane].1;
                *score += bias - scale * (weights.gain * (2 * dots[lane] - offset) as f32);
                self.scales[at + lane] = scale;
            }
        }
    }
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
