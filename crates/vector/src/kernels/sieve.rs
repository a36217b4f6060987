//! Scores the [signs](crate::signs) of many rows, and clears those that are too far from a bitmap.
//!
//! Signs lie in *tiles* of 16 rows. A tile has the first byte of each of its rows, then the second,
//! and so on, and ends with the rows' factors. Four signs choose one of 16 sums of the query's values,
//! so one shuffle of a table scores four dimensions of every row. A filter is only a mask over the rows.

use std::marker::PhantomData;

use zerocopy::{FromBytes, IntoBytes};

use super::batch::{PREFETCH_BYTES, STEP_ROWS};
use super::layout::{LINE_BYTES, Weights, prefetch_line};
use super::simd::{Simd, vectorised};
use crate::recycled::Recycled;

/// The kernels take a *pair* of a tile's lines at a time, which hold this many dimensions.
pub const PAIR_DIMENSIONS: usize = 64;
/// The tiles that one word of a bitmap covers.
const WORD_TILES: usize = 64 / STEP_ROWS;
/// The greatest entry of a table. A pair adds up four of them in a byte.
const MAX_ENTRY: i32 = 63;

pub(super) type Line = [u8; LINE_BYTES];

/// The size of a tile, whose `dimensions` are a multiple of [`PAIR_DIMENSIONS`].
fn tile_bytes(dimensions: usize) -> usize {
    STEP_ROWS * (dimensions / 8 + size_of::<u32>())
}

/// The size of the tiles of 64 rows.
pub fn word_bytes(dimensions: usize) -> usize {
    WORD_TILES * tile_bytes(dimensions)
}

/// Stores `row` among `tiles`. Each of its `signs` has a bit for each of eight dimensions.
pub fn store(tiles: &mut [u8], row: usize, signs: &[u8], (bias, scale): (f32, f32)) {
    let tile = &mut tiles[row / STEP_ROWS * tile_bytes(8 * signs.len())..];
    let (bytes, factors) = tile.split_at_mut(STEP_ROWS * signs.len());
    bytes[row % STEP_ROWS..]
        .iter_mut()
        .step_by(STEP_ROWS)
        .zip(signs)
        .for_each(|(to, it)| *to = *it);
    let packed = round_factor(bias).to_bits() | round_factor(scale).to_bits() >> 16;
    factors.as_chunks_mut().0[row % STEP_ROWS] = packed.to_le_bytes();
}

/// The nearest number that a tile can hold as a factor: it has the upper half of an `f32`.
pub fn round_factor(factor: f32) -> f32 {
    f32::from_bits(factor.to_bits().wrapping_add(0x8000) & 0xffff_0000)
}

/// The query's side of a score, which is `bias - scale * (gain * sum - offset)`.
pub struct Tables {
    /// For each line of a tile, the four tables of its low nibbles and then those of its high ones.
    entries: Recycled<i8>,
    pub(super) gain: f32,
    pub(super) offset: f32,
}

impl Tables {
    /// For signs of the first so many `dimensions`. Rounding the entries adds a hundredth to their
    /// squared error.
    pub fn new(weights: Weights<'_>, dimensions: usize) -> Self {
        let mut entries = Recycled::<i8>::default();
        entries.resize(4 * dimensions, 0);
        let (unit, total) = fill_tables(&weights.values[..dimensions], &mut entries);
        Self { entries, gain: 2.0 * weights.gain * unit, offset: weights.gain * total }
    }

    /// The tables for each pair of lines.
    #[inline(always)]
    pub(super) fn pairs(&self) -> &[[[Line; 2]; 2]] {
        FromBytes::ref_from_bytes(self.entries.as_bytes()).expect("they are for whole pairs")
    }
}

/// The tiles of some *runs* of rows, such as clusters, to be scored in one pass.
#[derive(Default)]
pub struct Sieve<'a> {
    /// The pairs of lines in each tile.
    pub(super) pairs: usize,
    /// Each points to a whole tile that lives for `'a`.
    pub(super) tiles: Recycled<*const u8>,
    /// For each, the place of its 16 bits in the bitmap.
    pub(super) places: Recycled<u32>,
    /// For each run, where its tiles end, and what is added to its rows' scores.
    pub(super) ends: Recycled<u32>,
    pub(super) distances: Recycled<f32>,
    rows: PhantomData<&'a [u8]>,
}

/// A row stays if its score, less `margin` for each unit of its scale, is at most `limit`.
#[derive(Clone, Copy)]
pub struct Threshold {
    pub margin: f32,
    pub limit: f32,
}

impl<'a> Sieve<'a> {
    /// Empties it, to take tiles of so many `dimensions`.
    pub fn reset(&mut self, dimensions: usize) {
        self.pairs = dimensions / PAIR_DIMENSIONS;
        self.tiles.clear();
        self.places.clear();
        self.ends.clear();
        self.distances.clear();
    }

    /// Adds a run whose rows are the bits of `words`, which lie at `first_word` in the bitmap.
    /// `bytes` start with their tiles, of which those without a row are never read.
    #[inline]
    pub fn push(&mut self, bytes: &'a [u8], words: &[u64], first_word: usize, distance: f32) {
        let (stride, most) = (tile_bytes(self.pairs * PAIR_DIMENSIONS), words.len() * WORD_TILES);
        assert!(most * stride <= bytes.len(), "rows outside their signs");
        self.tiles.reserve(most);
        self.places.reserve(most);
        let (tiles, places) = (self.tiles.as_mut_ptr(), self.places.as_mut_ptr());
        let (mut tile, mut place) = (bytes.as_ptr(), (first_word * WORD_TILES) as u32);
        let mut length = self.tiles.len();
        // SAFETY: both lists have that length and room for every tile, and each that counts is written.
        unsafe {
            for word in words {
                for quarter in 0..WORD_TILES {
                    tiles.add(length).write(tile);
                    places.add(length).write(place);
                    length += usize::from((word >> (quarter * STEP_ROWS)) as u16 != 0);
                    (tile, place) = (tile.wrapping_add(stride), place + 1);
                }
            }
            self.tiles.set_len(length);
            self.places.set_len(length);
        }
        self.ends.push(length as u32);
        self.distances.push(distance);
    }

    /// Starts to load the first tiles, and gives `kernel` the 16 bits of each in `bitmap`.
    #[inline(always)]
    pub(super) fn run(&mut self, bitmap: &mut [u64], kernel: impl FnOnce(&Self, &mut [u16])) {
        const { assert!(cfg!(target_endian = "little"), "a word's first bits come first") };
        let masks = <[u16]>::mut_from_bytes(bitmap.as_mut_bytes()).expect("they are whole words");
        let Some(&last) = self.tiles.last() else { return };
        // Repeating the last tile spares the loop a test for the end when it looks ahead.
        let ahead = tiles_ahead(self.pairs);
        self.tiles.extend(std::iter::repeat_n(last, ahead));
        self.tiles[..ahead].iter().for_each(|&tile| prefetch_tile(tile, self.pairs));
        kernel(self, masks);
        self.tiles.truncate(self.places.len());
    }

    /// The signs, the factors and the place of each of `tiles`, while later ones are being loaded.
    /// `pairs` must be the sieve's. It is passed so that it can be a constant.
    #[inline(always)]
    pub(super) fn each(
        &self,
        tiles: std::ops::Range<usize>,
        pairs: usize,
    ) -> impl Iterator<Item = (&'a [[Line; 2]], &'a Line, u32)> {
        assert_eq!(pairs, self.pairs);
        let later = &self.tiles[tiles_ahead(pairs)..][tiles.clone()];
        let all = self.tiles[tiles.clone()].iter().zip(later).zip(&self.places[tiles]);
        all.map(move |((&tile, &later), &place)| {
            prefetch_tile(later, pairs);
            let signs = tile.cast::<[Line; 2]>();
            // SAFETY: `push` checked that a whole tile starts there, which lives for `'a`.
            unsafe { (std::slice::from_raw_parts(signs, pairs), &*signs.add(pairs).cast(), place) }
        })
    }

    /// [`Self::sift`], given the sum of the entries that each row's signs choose.
    #[inline(always)]
    pub(super) fn sift_by(
        &self,
        tables: &Tables,
        Threshold { margin, limit }: Threshold,
        masks: &mut [u16],
        sums: impl Fn(&[[Line; 2]], &Tables) -> [i32; STEP_ROWS],
    ) {
        let mut start = 0;
        for (&end, &distance) in self.ends.iter().zip(self.distances.iter()) {
            // For each lane, its least score and the place of the first tile that has it.
            let (mut least, mut least_at) = ([f32::INFINITY; STEP_ROWS], [0; STEP_ROWS]);
            for (signs, factors, place) in self.each(start..end as usize, self.pairs) {
                let factors: [u32; STEP_ROWS] = zerocopy::transmute!(*factors);
                let (sums, mask) = (sums(signs, tables), u32::from(masks[place as usize]));
                let mut kept = 0;
                for lane in 0..STEP_ROWS {
                    let bias = f32::from_bits(factors[lane] & 0xffff_0000);
                    let scale = f32::from_bits(factors[lane] << 16);
                    let reach = tables.gain * sums[lane] as f32 + (margin - tables.offset);
                    let score = bias - scale * reach;
                    let is_better = (mask & (1 << lane) != 0) & (score < least[lane]);
                    least[lane] = if is_better { score } else { least[lane] };
                    least_at[lane] = if is_better { place } else { least_at[lane] };
                    kept |= if score <= limit - distance { 1 << lane } else { 0 };
                }
                masks[place as usize] = (mask & kept) as u16;
            }
            let best = least.iter().copied().fold(f32::INFINITY, f32::min);
            let lane = least.iter().position(|&score| score == best && best < f32::INFINITY);
            if let Some(lane) = lane {
                masks[least_at[lane] as usize] |= 1 << lane;
            }
            start = end as usize;
        }
    }
}

#[inline(always)]
fn tiles_ahead(pairs: usize) -> usize {
    PREFETCH_BYTES.div_ceil(tile_bytes(pairs * PAIR_DIMENSIONS))
}

#[inline(always)]
fn prefetch_tile(tile: *const u8, pairs: usize) {
    (0..2 * pairs + 1).for_each(|line| prefetch_line(tile.wrapping_add(line * LINE_BYTES)));
}

#[inline(always)]
pub(super) fn portable_sums(signs: &[[Line; 2]], tables: &Tables) -> [i32; STEP_ROWS] {
    let mut sums = [0; STEP_ROWS];
    for (line, [low, high]) in signs.as_flattened().iter().zip(tables.pairs().as_flattened()) {
        let tables = low.as_chunks::<16>().0.iter().zip(high.as_chunks::<16>().0);
        for (bytes, (low, high)) in line.as_chunks::<STEP_ROWS>().0.iter().zip(tables) {
            for (sum, &byte) in sums.iter_mut().zip(bytes) {
                *sum += i32::from(low[usize::from(byte & 15)] + high[usize::from(byte >> 4)]);
            }
        }
    }
    sums
}

vectorised! {
    /// Sets each entry to the total size of those of its four `weights` whose signs agree with its
    /// number's bits. Returns the unit in which that is counted, and the total size of all the weights.
    pub fn fill_tables(weights: &[i8], entries: &mut [i8]) -> (f32, f32) {
        let fours = weights.as_chunks::<4>().0;
        let size = |four: &[i8; 4]| four.iter().map(|&weight| i32::from(weight).abs()).sum::<i32>();
        let unit = fours.iter().map(size).fold(1, i32::max) as f32 / MAX_ENTRY as f32;
        let (tables, inverse) = (entries.as_chunks_mut::<16>().0, 1.0 / unit);
        for (number, four) in fours.iter().enumerate() {
            let (line, byte, nibble) = (number / 8, number % 8 / 2, number % 2);
            let mut sums = [0.0f32; 16];
            for (bit, &weight) in four.iter().enumerate() {
                let (if_set, if_clear) = (f32::from(weight).max(0.0), (-f32::from(weight)).max(0.0));
                for (signs, sum) in sums.iter_mut().enumerate() {
                    *sum += if signs >> bit & 1 == 1 { if_set } else { if_clear };
                }
            }
            tables[8 * line + 4 * nibble + byte] =
                sums.map(|sum| (sum * inverse + super::floats::ROUNDER).to_bits() as i8);
        }
        (unit, fours.iter().map(size).sum::<i32>() as f32)
    }

    /// Sets `signs` to 1 or -1 for each of `values`, and `bytes` to their bits.
    pub fn take_signs(values: &[f32], signs: &mut [f32], bytes: &mut [u8]) {
        for (sign, &value) in signs.iter_mut().zip(values) {
            *sign = if value > 0.0 { 1.0 } else { -1.0 };
        }
        for (bytes, values) in bytes.as_chunks_mut().0.iter_mut().zip(values.as_chunks::<32>().0) {
            let bit = |at: usize| if values[at] > 0.0 { 1u32 << at } else { 0 };
            *bytes = (0..32).fold(0, |all, at| all | bit(at)).to_le_bytes();
        }
    }
}
