//! One query's use of one segment's sieve.

use std::cell::Cell;

use super::limits::{Limits, limits_for};
use super::space::{MAX_PLANES, SignSpace};
use super::tile::{TILE_LINES, Tile};
use crate::codes::{NEGLIGIBLE_LENGTH, RoundedQuery};
use crate::kernels::sift::{
    Bits, LINE_BUNDLES, LINE_ROWS, Line, MAX_OCTETS, OCTET, Octet, OnLines, STEPS, dispatch,
};
use crate::kernels::{CodeLayout, prefetch, vectorised};
use crate::recycled::Recycled;

/// Costs are in lines of memory that are read in a run. One that is read alone costs this many, and
/// so much is spent on each code besides reading it.
const SCATTERED_LINE_COST: f32 = 1.3;
const SCORING_COST: f32 = 1.1;
/// A test that costs less than this rules out too few rows to pay.
const LEAST_TEST_COST: f32 = 80.0;

/// A line's test is chosen this many lines before it is made, and its ratios are loaded this many before that.
const LINES_AHEAD: usize = 12;
/// Signs are loaded this many octets before they are counted.
const OCTETS_AHEAD: usize = 16;
/// How many [roundings](Sifter::depth_for) a line's count of matches has.
const DENSITIES: usize = 2 * LINE_ROWS.ilog2() as usize + 1;

#[derive(Clone)]
pub struct Sifter {
    space: SignSpace,
    /// The query's coordinates, the largest first. Those tell the most of a row's cosine.
    octets: [Octet; MAX_OCTETS],
    limits: Limits,
    /// The lines of memory that a code takes.
    code_lines: f32,
    /// The cheapest depths that have been worked out, by density and step.
    depths: [[Cell<Option<u8>>; STEPS]; DENSITIES],
}

impl Sifter {
    pub fn new(query: &RoundedQuery, shape: CodeLayout, space: SignSpace) -> Self {
        let (mut point, mut room) = (Recycled::default(), Recycled::default());
        query.decode(&mut point);
        let turned = RoundedQuery::new(space.coordinates(&point, &mut room));
        let (weights, length) = (turned.weights(), query.squared_length.sqrt());
        let (values, dimensions) = (weights.values, space.dimensions as f32);
        let inverse_length = if length > NEGLIGIBLE_LENGTH { 1.0 / length } else { 0.0 };
        let unit = weights.gain / 2.0 * inverse_length * dimensions.sqrt();

        let mut octets = [Octet::default(); MAX_OCTETS];
        let (mut sizes, ranked) = ([0.0; MAX_OCTETS], largest_first(values));
        for ((octet, size), &coordinates) in
            octets.iter_mut().zip(&mut sizes).zip(ranked.as_chunks::<OCTET>().0)
        {
            let values = coordinates.map(|coordinate| values[usize::from(coordinate)]);
            let sum: u32 = values.iter().map(|value| u32::from(value.unsigned_abs())).sum();
            *size = unit * sum as f32 / OCTET as f32;
            *octet = Octet {
                coordinates,
                signs: values.map(|value| i32::from(value >> 7).cast_unsigned()),
            };
        }
        Self {
            space,
            octets,
            limits: limits_for(&sizes, dimensions),
            code_lines: code_lines(shape),
            depths: [const { [const { Cell::new(None) }; STEPS] }; DENSITIES],
        }
    }

    /// Starts to load what sifting a `tile` will read first.
    pub fn prefetch(tile: Tile<'_>) {
        prefetch(&tile.ratios[..LINES_AHEAD.min(tile.ratios.len())]);
    }

    /// Clears the bits of those `rows` of a `tile` whose signs rule them out. `gains` has the
    /// [gain](super::Gaps::gain) of each bundle.
    pub fn sift(&self, tile: Tile<'_>, gains: &[f32], rows: &mut [Bits]) {
        let octets = dispatch(Sifting { sifter: self, tile, gains: gains.as_chunks().0, rows });
        crate::RowCounts::add(|counts| &mut counts.signs, octets * OCTET * LINE_ROWS);
    }

    /// The count that [`Self::sift`] would reach for a row with this `residual`, after each octet.
    pub fn counts_of(&self, residual: &[f32]) -> [u8; MAX_OCTETS] {
        let (mut counts, mut count, mut room) = ([0; MAX_OCTETS], 0u8, Recycled::default());
        let values = self.space.coordinates(residual, &mut room);
        for (octet, so_far) in self.octets.iter().zip(&mut counts) {
            for (&coordinate, sign) in octet.coordinates.iter().zip(octet.signs) {
                let differs = (values[usize::from(coordinate)] < 0.0) != (sign != 0);
                count += u8::from(differs);
            }
            *so_far = count;
        }
        counts
    }

    /// Whether a row with these `counts` fails at some depth, at this `step` or a smaller one.
    pub fn may_fail(&self, counts: &[u8; MAX_OCTETS], step: u8) -> bool {
        let step = usize::from(step);
        let least = |limits: &[u8; STEPS]| limits[..=step].iter().copied().fold(u8::MAX, u8::min);
        counts.iter().zip(&self.limits.counts).any(|(&count, limits)| count > least(limits))
    }

    /// Remembers the [cheapest depth](Self::cheapest_depth), by the first two bits of `matches`.
    #[inline(always)]
    fn depth_for(&self, matches: u32, step: usize) -> usize {
        let density = ((matches as f32).to_bits() - 1f32.to_bits()) >> 22;
        let known = &self.depths[density as usize][step];
        if known.get().is_none() {
            known.set(Some(self.cheapest_depth(matches, step)));
        }
        known.get().map_or(0, usize::from)
    }

    /// The depth that costs least, for a line with so many `matches` that typically need this `step`.
    #[inline(always)]
    fn cheapest_depth(&self, matches: u32, step: usize) -> u8 {
        let (mut least, lines) = (u32::MAX, self.code_lines);
        let key = |cost: f32, depth: u32| cost.to_bits() & !0xff | depth;
        for (last, share) in self.limits.usual_shares(step).into_iter().enumerate() {
            let depth = last as u32 + 1;
            let cost = (depth * OCTET as u32) as f32 + scoring_cost(share * matches as f32, lines);
            least = least.min(key(cost, depth));
        }
        least.min(key(scoring_cost(matches as f32, lines), 0)) as u8
    }
}

vectorised! {
    /// Whether any line has so many `rows` that sifting it could cost less than scoring them.
    pub fn is_worth_sifting(rows: &[Bits], shape: CodeLayout) -> bool {
        rows.iter().any(|line| scoring_cost(line.count() as f32, code_lines(shape)) > LEAST_TEST_COST)
    }
}

/// See [`Sifter::sift`].
struct Sifting<'a> {
    sifter: &'a Sifter,
    tile: Tile<'a>,
    gains: &'a [[f32; LINE_BUNDLES]],
    rows: &'a mut [Bits],
}

impl OnLines for Sifting<'_> {
    /// How many octets it counted.
    type Output = usize;

    #[inline(always)]
    fn run<L: Line>(self) -> usize {
        let Self { sifter, tile, gains, rows } = self;
        let planes = tile.planes_of(&sifter.octets);
        let (mut depths, mut limits) = ([0u8; TILE_LINES], [[0; LINE_BUNDLES]; TILE_LINES]);
        // The octets that are to be counted, in order, each with its line. So many have been asked for, and counted.
        let mut queue = [0u16; (TILE_LINES + 1) * MAX_OCTETS];
        let (mut queued, mut loading, mut counted) = (0, 0, 0);
        for ahead in 0..rows.len() + LINES_AHEAD {
            if rows.get(ahead + LINES_AHEAD).is_some_and(|rows| *rows != Bits::default()) {
                prefetch(&tile.ratios[ahead + LINES_AHEAD]);
            }
            // A test is chosen before its rows' signs are read, and so is fair to each.
            if let Some(rows) = rows.get(ahead)
                && let matches @ 1.. = rows.count()
            {
                let steps = L::steps(&tile.ratios[ahead], &gains[ahead]);
                let (occupied, sum) = L::load(rows).sum_occupied(&steps);
                let depth = sifter.depth_for(matches, (sum / occupied) as usize);
                limits[ahead] = L::look_up(&sifter.limits.counts[depth.saturating_sub(1)], &steps);
                for (octet, place) in queue[queued..][..MAX_OCTETS].iter_mut().enumerate() {
                    *place = (ahead * MAX_OCTETS + octet) as u16;
                }
                (depths[ahead], queued) = (depth as u8, queued + depth);
            }
            // Asked for all at once, a line's signs would come a third slower.
            let mut load_up_to = |end: usize| {
                while loading < end.min(queued) {
                    let place = usize::from(queue[loading]);
                    planes.prefetch(place / MAX_OCTETS, place % MAX_OCTETS);
                    loading += 1;
                }
            };
            load_up_to(counted + OCTETS_AHEAD);
            if let Some(line) = ahead.checked_sub(LINES_AHEAD)
                && depths[line] > 0
            {
                planes.sift::<L>(
                    (line, depths[line].into()),
                    &limits[line],
                    &mut rows[line],
                    || {
                        counted += 1;
                        load_up_to(counted + OCTETS_AHEAD);
                    },
                );
            }
        }
        counted
    }
}

#[inline(always)]
fn code_lines(shape: CodeLayout) -> f32 {
    shape.row_bytes() as f32 / size_of::<Bits>() as f32
}

/// What it costs to score so many of the `rows` of one line.
#[inline(always)]
fn scoring_cost(rows: f32, code_lines: f32) -> f32 {
    let (picking, streaming) =
        (rows * (1.0 + code_lines) * SCATTERED_LINE_COST, LINE_ROWS as f32 * code_lines);
    rows * SCORING_COST + if picking < streaming { picking } else { streaming }
}

/// The places of `values` by descending size, and then zeros. It is a counting sort.
fn largest_first(values: &[i8]) -> [u16; MAX_PLANES] {
    let (mut starts, mut places) = ([0u16; 129], [0; MAX_PLANES]);
    values.iter().for_each(|value| starts[usize::from(value.unsigned_abs())] += 1);
    starts.iter_mut().rev().fold(0, |start, count| start + std::mem::replace(count, start));
    for (value, place) in values.iter().zip(0..) {
        let start = &mut starts[usize::from(value.unsigned_abs())];
        places[usize::from(*start)] = place;
        *start += 1;
    }
    places
}
