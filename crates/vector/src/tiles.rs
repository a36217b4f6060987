//! Lists the rows of a tile that may be near enough, with the distances of their centroids.
//!
//! A *tile* is [`TILE_ROWS`] consecutive rows of a segment. Its candidates start as a part of the filter's
//! bitmap. Whole clusters are then cleared by the triangle inequality, and single rows by the
//! [sieve](crate::sieve), if the segment has one in memory. What is left is listed a *strip* at a time,
//! since a whole tile's rows would not fit the processor's cache.

use std::ops::Range;

use freshet_format::ReadError;
use zerocopy::{FromBytes, IntoBytes};

use crate::candidates::mask_of;
use crate::kernels::floats::LANES;
use crate::kernels::sift::{BUNDLE_ROWS, Bits, LINE_ROWS};
use crate::kernels::{list_counted_bits, prefetch, runs};
use crate::sieve::{
    Gaps, SPREAD_BUNDLES, Schedule, Sifter, TILE_ROWS, Tile, gaps_of, has_dense_line, is_any_far,
    spread_over_bundles,
};
use crate::target::Target;

pub const TILE_STRIPS: u32 = 8;
pub const STRIP_ROWS: u32 = TILE_ROWS / TILE_STRIPS;
pub const STRIP_WORDS: usize = STRIP_ROWS as usize / 64;
/// Strips are listed together while they have so many rows left, in so many blocks of codes.
const MAX_JOINED_ROWS: u32 = 1024;
const MAX_JOINED_BLOCKS: usize = 8;
const TILE_BUNDLES: usize = TILE_ROWS as usize / BUNDLE_ROWS;
/// Stands for the distance of a cluster whose rows have been scored, or are not to be. One that has no match is at infinity.
pub const LEFT_OUT: f32 = f32::NAN;

/// Rows of one segment that wait to be scored.
#[derive(Default)]
pub struct Listed {
    /// Those of each tile ascend.
    pub rows: Vec<u32>,
    /// For each, its centroid's distance. There may be more of these than rows.
    pub distances: Vec<f32>,
    /// The segment and the number of the tile that was sifted last, and the rows that are left of it.
    tile: Option<(u32, u32)>,
    lines: Vec<Bits>,
    /// Its clusters, and for each, how many of those rows come before its end.
    clusters: Range<usize>,
    ends: Vec<u32>,
    /// The same for the start of each word, and for the end of the last.
    before: Vec<u32>,
    /// The gaps of its clusters, and of its bundles.
    gaps: [Vec<f32>; 2],
}

/// One tile as one search sees it.
struct Visit<'v, 'a> {
    target: &'v Target<'a>,
    rows: Range<u32>,
    /// The clusters that have any of those rows, and their distances.
    clusters: Range<usize>,
    distances: &'v [f32],
    /// The answer lies within this distance of the query.
    radius: f32,
    gaps: Gaps,
}

impl Listed {
    /// Makes sure that each row has a place for its distance.
    pub fn make_room(&mut self) {
        self.distances.resize(self.distances.len().max(self.rows.len() + LANES), 0.0);
    }

    /// Forgets the last search's tile.
    pub fn reset(&mut self) {
        self.tile = None;
    }

    /// Appends those candidates of the first few `strips` that may be within `radius`, which never grows. It
    /// says how many strips it took. `distances` has that of each of the segment's clusters, or [`LEFT_OUT`].
    pub fn add_strips(
        &mut self,
        target: &Target<'_>,
        strips: &[u32],
        distances: &[f32],
        radius: f32,
    ) -> Result<usize, ReadError> {
        let tile = strips[0] / TILE_STRIPS;
        if self.tile != Some((target.segment, tile)) {
            self.start_tile(&Visit::new(target, tile, distances, radius))?;
            self.tile = Some((target.segment, tile));
        }
        let first_word = |strip: u32| {
            (self.before.len() - 1).min((strip - tile * TILE_STRIPS) as usize * STRIP_WORDS)
        };
        let skipped = self.before[first_word(strips[0])];
        let block = |strip: u32| target.index.codes.block_number(strip.saturating_mul(STRIP_ROWS));
        let fits = |&&strip: &&u32| {
            strip / TILE_STRIPS == tile
                && self.before[first_word(strip + 1)] - skipped <= MAX_JOINED_ROWS
                && block(strip + 1) - block(strips[0]) <= MAX_JOINED_BLOCKS
        };
        let joined = strips[1..].iter().take_while(fits).count();
        let words = first_word(strips[0])..first_word(strips[joined] + 1);
        let (start, listed) = (self.rows.len(), skipped..self.before[words.end]);
        list_counted_bits(
            &as_words(&mut self.lines)[words],
            listed.len(),
            strips[0] * STRIP_ROWS,
            &mut self.rows,
        );
        self.make_room();

        let first = self.ends.partition_point(|&end| end <= skipped);
        let distances = &distances[self.clusters.clone()][first..];
        runs::fill(&mut self.distances[start..], listed, &self.ends[first..], distances);
        Ok(1 + joined)
    }

    fn start_tile(&mut self, visit: &Visit<'_, '_>) -> Result<(), ReadError> {
        let Range { start, end } = visit.rows;
        let candidates = &visit.target.words()?[start as usize / 64..end.div_ceil(64) as usize];
        self.lines.resize(visit.rows.len().div_ceil(LINE_ROWS), Bits::default());
        let (words, padding) = as_words(&mut self.lines).split_at_mut(candidates.len());
        words.copy_from_slice(candidates);
        padding.fill(0);
        self.clusters = visit.clusters.clone();
        let ends = &visit.target.index.directory.starts[1..][visit.clusters.clone()];
        self.ends.clear();
        self.ends.extend(ends.iter().map(|&row| row.min(end) - start));
        visit.clear_far_clusters(words, &self.ends);
        visit.sift(&mut self.lines, &self.ends, &mut self.gaps)?;

        let words = as_words(&mut self.lines);
        self.before.resize(words.len() + 1, 0);
        runs::rank_bits(words, &mut self.ends, &mut self.before);
        Ok(())
    }
}

fn as_words(lines: &mut [Bits]) -> &mut [u64] {
    <[u64]>::mut_from_bytes(lines.as_mut_bytes()).expect("a line is made of words")
}

impl<'v, 'a> Visit<'v, 'a> {
    fn new(target: &'v Target<'a>, tile: u32, distances: &'v [f32], radius: f32) -> Self {
        let directory = &target.index.directory;
        let rows = directory.rows_of_tile(tile);
        let clusters = directory.clusters_among(rows.clone());
        let first = clusters.start;
        // Those of the next tile, roughly.
        let later = clusters.end..directory.outer_radii.len().min(clusters.end + clusters.len());
        prefetch(&directory.outer_radii[later.clone()]);
        if let Some((sieve, _)) = target.index.sieve() {
            sieve.by_cluster().into_iter().for_each(|squares| prefetch(&squares[first..later.end]));
        }
        let gaps = Gaps::new(&target.query);
        Self { target, rows, distances: &distances[clusters.clone()], clusters, radius, gaps }
    }

    /// Clears the clusters that are too far, or are left out. They have these `ends` among the `words`.
    fn clear_far_clusters(&self, words: &mut [u64], ends: &[u32]) {
        let radii = &self.target.index.directory.outer_radii[self.clusters.clone()];
        if !is_any_far(self.gaps, radii, self.distances, self.radius) {
            return;
        }
        let mut start = 0;
        for ((&end, &distance), &outer_radius) in ends.iter().zip(self.distances).zip(radii) {
            if self.gaps.is_far(outer_radius, distance, self.radius) {
                clear(words, start..end as usize);
            }
            start = end as usize;
        }
    }

    fn sift(
        &self,
        lines: &mut [Bits],
        ends: &[u32],
        [clusters, bundles]: &mut [Vec<f32>; 2],
    ) -> Result<(), ReadError> {
        let directory = &self.target.index.directory;
        let Some((layout, space)) = self.target.index.sieve() else { return Ok(()) };
        let least_matches =
            Schedule::of(space, directory.code_shape(), self.target.leeway).least_matches;
        if !self.radius.is_finite() || !has_dense_line(lines, least_matches) {
            return Ok(());
        }
        let Some(block) = self.target.tile(self.rows.start / TILE_ROWS)? else { return Ok(()) };
        let tile = Tile::new(&block, lines.len(), space.planes)?;
        Sifter::prefetch(tile);
        clusters.resize(ends.len(), 0.0);
        bundles.resize(TILE_BUNDLES + SPREAD_BUNDLES, 0.0);
        let squares = layout.by_cluster().map(|squares| &squares[self.clusters.clone()]);
        gaps_of(self.gaps, squares, self.distances, self.radius, clusters);
        spread_over_bundles(clusters, ends, bundles);
        self.target.sifter(space).sift(tile, bundles, lines);
        Ok(())
    }
}

/// Clears the bits of some `rows`, of which there is at least one.
fn clear(words: &mut [u64], rows: Range<usize>) {
    let (first, last) = (rows.start / 64, (rows.end - 1) / 64);
    words[first] &= !mask_of(&rows, first);
    words[last] &= !mask_of(&rows, last);
    words[(first + 1).min(last)..last].fill(0);
}
