//! Lists the rows of a tile that may be near enough, with the distances of their centroids.
//!
//! A *tile* is [`TILE_ROWS`] consecutive rows of a segment. Its candidates start as a part of the filter's
//! bitmap. Whole clusters are then cleared by the triangle inequality, and single rows by the
//! [sieve](crate::sieve), if the segment has one in memory. What is left is listed a *strip* at a time,
//! since a whole tile's rows would not fit the processor's cache.

use std::ops::Range;

use freshet_format::ReadError;
use zerocopy::{FromBytes, IntoBytes};

use crate::kernels::floats::LANES;
use crate::kernels::sift::{BUNDLE_ROWS, Bits, LINE_ROWS};
use crate::kernels::{list_bits, prefetch, runs};
use crate::sieve::{Gaps, TILE_ROWS, Tile, is_worth_sifting};
use crate::target::Target;

pub const TILE_STRIPS: u32 = 8;
const STRIP_ROWS: u32 = TILE_ROWS / TILE_STRIPS;
pub const STRIP_WORDS: usize = STRIP_ROWS as usize / 64;
const TILE_BUNDLES: usize = TILE_ROWS as usize / BUNDLE_ROWS;
/// Covers the rounding of a cluster's radius, and of the query's error.
const RADIUS_ROUNDING: f32 = 1e-3;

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
    /// The same for the start of each word.
    before: Vec<u32>,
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

    /// Appends those candidates of a `strip` that may be within `radius`, which never grows. `distances`
    /// has that of each of the segment's clusters, or infinity for one that is to be left out.
    pub fn add_strip(
        &mut self,
        target: &Target<'_>,
        strip: u32,
        distances: &[f32],
        radius: f32,
    ) -> Result<(), ReadError> {
        let tile = strip / TILE_STRIPS;
        if self.tile != Some((target.segment, tile)) {
            self.start_tile(&Visit::new(target, tile, distances, radius))?;
            self.tile = Some((target.segment, tile));
        }
        let (start, first_word) = (self.rows.len(), (strip % TILE_STRIPS) as usize * STRIP_WORDS);
        let words = &as_words(&mut self.lines)[first_word..];
        list_bits(&words[..words.len().min(STRIP_WORDS)], strip * STRIP_ROWS, &mut self.rows);
        self.make_room();

        let skipped = self.before[first_word];
        let listed = skipped..skipped + (self.rows.len() - start) as u32;
        let first = self.ends.partition_point(|&end| end <= skipped);
        let distances = &distances[self.clusters.clone()][first..];
        runs::fill(&mut self.distances[start..], listed, &self.ends[first..], distances);
        Ok(())
    }

    fn start_tile(&mut self, visit: &Visit<'_, '_>) -> Result<(), ReadError> {
        let Range { start, end } = visit.rows;
        let candidates = &visit.target.words()?[start as usize / 64..end.div_ceil(64) as usize];
        self.lines.clear();
        self.lines.resize(visit.rows.len().div_ceil(LINE_ROWS), Bits::default());
        as_words(&mut self.lines)[..candidates.len()].copy_from_slice(candidates);
        visit.clear_far_clusters(as_words(&mut self.lines));
        visit.sift(&mut self.lines)?;

        let words = as_words(&mut self.lines);
        self.clusters = visit.clusters.clone();
        self.ends.clear();
        self.ends.extend(visit.spans().map(|span| span.end as u32));
        self.before.resize(words.len(), 0);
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
        let rows = tile * TILE_ROWS..directory.rows().min((tile + 1).saturating_mul(TILE_ROWS));
        let first = directory.starts.partition_point(|&start| start <= rows.start) - 1;
        let clusters = first..directory.starts.partition_point(|&start| start < rows.end);
        prefetch(&directory.outer_radii[clusters.clone()]);
        if let Some(sieve) = &directory.sieve {
            prefetch(&sieve.centroid_squares[clusters.clone()]);
            prefetch(&sieve.centroid_margins[clusters.clone()]);
        }
        let gaps = Gaps::new(&target.query);
        Self { target, rows, distances: &distances[clusters.clone()], clusters, radius, gaps }
    }

    /// The rows that each cluster has here, counted from the tile's first.
    fn spans(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = &self.target.index.directory.starts[self.clusters.start..=self.clusters.end];
        let Range { start, end } = self.rows;
        let place = move |row: u32| (row.max(start).min(end) - start) as usize;
        starts.iter().zip(&starts[1..]).map(move |(&start, &end)| place(start)..place(end))
    }

    fn clear_far_clusters(&self, words: &mut [u64]) {
        let radii = &self.target.index.directory.outer_radii[self.clusters.clone()];
        for ((span, &distance), outer_radius) in self.spans().zip(self.distances).zip(radii) {
            let reach = (self.gaps.widened(self.radius) + outer_radius) * (1.0 + RADIUS_ROUNDING);
            if self.gaps.lowered(distance) >= reach * reach {
                clear(words, span);
            }
        }
    }

    fn sift(&self, lines: &mut [Bits]) -> Result<(), ReadError> {
        let directory = &self.target.index.directory;
        let Some(layout) = &directory.sieve else { return Ok(()) };
        if !self.radius.is_finite() || !is_worth_sifting(lines, directory.code_shape()) {
            return Ok(());
        }
        let Some(block) = self.target.tile(self.rows.start / TILE_ROWS)? else { return Ok(()) };
        let tile = Tile::new(&block, lines.len(), directory.code_shape())?;
        tile.prefetch_bounds(0);
        let mut gaps = [f32::INFINITY; TILE_BUNDLES + LANES];
        for ((span, &distance), cluster) in
            self.spans().zip(self.distances).zip(self.clusters.clone())
        {
            let gap = self.gaps.of(layout, cluster, distance, self.radius);
            // A bundle that several clusters share takes the least of their gaps.
            let first = span.start / BUNDLE_ROWS;
            let shared = if span.start % BUNDLE_ROWS == 0 { gap } else { gaps[first].min(gap) };
            for start in (first..span.end.div_ceil(BUNDLE_ROWS)).step_by(LANES) {
                gaps[start..][..LANES].fill(gap);
            }
            gaps[first] = shared;
        }
        self.target.sifter().sift(tile, &gaps, lines);
        Ok(())
    }
}

/// The bits of the word that has this `number` which are among `rows`. It has at least one.
pub fn mask_of(rows: &Range<usize>, number: usize) -> u64 {
    let (before, after) =
        (rows.start.saturating_sub(64 * number), (64 * number + 64).saturating_sub(rows.end));
    u64::MAX << before & u64::MAX >> after
}

fn clear(words: &mut [u64], rows: Range<usize>) {
    (rows.start / 64..rows.end.div_ceil(64))
        .for_each(|number| words[number] &= !mask_of(&rows, number));
}
