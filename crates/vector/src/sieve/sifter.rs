//! One query's use of one segment's sieve.

use std::cell::Cell;

use super::limits::{LAST_STEP, Limits, STEPS, Strength, floor_within, limits_for};
use super::tile::{Bounds, MAX_SIGN_PLANES, Tile, sign_planes};
use crate::codes::{NEGLIGIBLE_LENGTH, RoundedQuery};
use crate::kernels::sift::{Bits, LINE_BUNDLES, LINE_ROWS, MAX_OCTETS, OCTET, Octet, sift_line};
use crate::kernels::{CodeLayout, vectorised};

/// Costs are in lines of memory that are read in a run. One that is read alone costs this many, and
/// so much is spent on each code besides reading it.
const SCATTERED_LINE_COST: f32 = 1.3;
const SCORING_COST: f32 = 1.1;
/// A test that costs less than this rules out too few rows to pay.
const LEAST_TEST_COST: f32 = 80.0;

/// An octet weighs half as much for each of these shares of the first one's size that it is under.
const HALVING_SHARES: [f32; 2] = [0.54, 0.27];
/// Signs are loaded this many lines before they are counted, and bounds this many before that.
const LINES_AHEAD: usize = 3;
/// How many [roundings](Sifter::depth_for) a line's count of matches has.
const DENSITIES: usize = 2 * LINE_ROWS.ilog2() as usize + 1;

/// How one line of rows is tested.
#[derive(Clone, Copy, Default)]
struct LineTest {
    /// How many octets are counted.
    depth: usize,
    /// For each bundle, the greatest count that passes.
    limits: [u8; LINE_BUNDLES],
}

#[derive(Clone)]
pub struct Sifter {
    /// The query's coordinates, the largest first. Those tell the most of a row's cosine.
    pub(super) octets: [Octet; MAX_OCTETS],
    pub(super) limits: Limits,
    /// Turns a bundle's [bound](super::Bounds::at) into a step.
    gain: f32,
    /// The lines of memory that a code takes.
    code_lines: f32,
    /// The cheapest depths that have been worked out, by density and step.
    depths: [[Cell<Option<u8>>; STEPS]; DENSITIES],
}

impl Sifter {
    pub fn new(query: &RoundedQuery, shape: CodeLayout) -> Self {
        let (weights, length) = (query.weights(), query.squared_length.sqrt());
        let (values, dimensions) =
            (&weights.values[..sign_planes(shape)], shape.dimensions() as f32);
        let inverse_length = if length > NEGLIGIBLE_LENGTH { 1.0 / length } else { 0.0 };
        let unit = weights.gain / 2.0 * inverse_length * dimensions.sqrt();

        let mut octets = [Octet::default(); MAX_OCTETS];
        let mut strengths = [Strength::default(); MAX_OCTETS];
        let ranked = largest_first(values);
        let ranked = ranked[..values.len()].as_chunks::<OCTET>().0;
        for ((octet, strength), &coordinates) in octets.iter_mut().zip(&mut strengths).zip(ranked) {
            let values = coordinates.map(|coordinate| values[usize::from(coordinate)]);
            let sum: u32 = values.iter().map(|value| u32::from(value.unsigned_abs())).sum();
            strength.size = unit * sum as f32 / OCTET as f32;
            *octet = Octet {
                coordinates,
                signs: values.map(|value| i64::from(value >> 7).cast_unsigned()),
                doublings: 0,
            };
        }
        // Weights are powers of two, roughly in proportion to the sizes.
        let (largest, mut before) = (strengths[0].size, 0);
        for (octet, strength) in octets.iter_mut().zip(&mut strengths) {
            let halvings =
                HALVING_SHARES.iter().filter(|&it| strength.size < it * largest).count() as u8;
            octet.doublings = halvings - std::mem::replace(&mut before, halvings);
            strength.weight = 1.0 / f32::from(1u8 << halvings);
        }
        Self {
            octets,
            limits: limits_for(&strengths[..ranked.len().min(MAX_OCTETS)], dimensions),
            gain: STEPS as f32 / 2.0 * inverse_length,
            code_lines: code_lines(shape),
            depths: [const { [const { Cell::new(None) }; STEPS] }; DENSITIES],
        }
    }

    /// Clears the bits of those `rows` of a `tile` whose signs rule them out. `gaps` has the
    /// [gap](super) of each bundle.
    pub fn sift(&self, tile: Tile<'_>, gaps: &[f32], rows: &mut [Bits]) {
        let octets = sift_tile(self, tile, gaps, rows);
        crate::RowCounts::add(|counts| &mut counts.signs, octets * OCTET * LINE_ROWS);
    }

    /// The count that [`Self::sift`] would reach for one `row` of a `tile`, after each octet.
    pub(super) fn counts_of(&self, tile: Tile<'_>, row: usize) -> [u8; MAX_OCTETS] {
        let (signs, stride) = (tile.signs_of(row / LINE_ROWS), usize::from(tile.stride()));
        let (mut counts, mut count) = ([0; MAX_OCTETS], 0u8);
        self.octets.iter().for_each(|octet| octet.placed(tile.stride()).prefetch(signs));
        for (octet, so_far) in self.octets.iter().zip(&mut counts) {
            count <<= octet.doublings;
            for (&coordinate, sign) in octet.coordinates.iter().zip(octet.signs) {
                let word = signs[usize::from(coordinate) * stride].0[row % LINE_ROWS / 64];
                count = count.wrapping_add(((word ^ sign) >> (row % 64)) as u8 & 1);
            }
            *so_far = count;
        }
        counts
    }

    /// Whether a row with these `counts` and `bounds` fails at some depth, at this `gap` or a smaller one.
    pub(super) fn may_fail(&self, counts: &[u8; MAX_OCTETS], bounds: Bounds, gap: f32) -> bool {
        let step = usize::from(self.step_for(bounds, gap));
        let least = |limits: &[u8; STEPS]| limits[..=step].iter().copied().fold(u8::MAX, u8::min);
        counts.iter().zip(&self.limits.counts).any(|(&count, limits)| count > least(limits))
    }

    /// The step of the cosine that rows with these `bounds` need. It never falls as the `gap` rises.
    #[inline(always)]
    fn step_for(&self, bounds: Bounds, gap: f32) -> u8 {
        let needed = self.gain * bounds.at(gap);
        floor_within(if needed > 0.0 { needed } else { 0.0 }, LAST_STEP)
    }

    /// The test for the `rows` of one `line`. It is chosen before their signs are read, and so is fair to each.
    #[inline(always)]
    fn test_for(
        &self,
        tile: Tile<'_>,
        line: usize,
        gaps: &[f32; LINE_BUNDLES],
        rows: &Bits,
    ) -> LineTest {
        let (matches, mut test) = (rows.count(), LineTest::default());
        if matches == 0 {
            return test;
        }
        let (bounds, mut steps) = (tile.bounds_of(line), [0u16; LINE_BUNDLES]);
        for (bundle, step) in steps.iter_mut().enumerate() {
            *step = self.step_for(bounds(bundle), gaps[bundle]).into();
        }
        let (steps, mut sum, mut occupied) = (std::hint::black_box(&steps), 0u16, 0u16);
        for (bundle, &rows) in rows.bundles().iter().enumerate() {
            sum = sum.wrapping_add(steps[bundle].wrapping_mul(rows.min(1)));
            occupied = occupied.wrapping_add(rows.min(1));
        }
        test.depth = self.depth_for(matches, usize::from(sum / occupied));
        if let Some(last) = test.depth.checked_sub(1) {
            for (bundle, limit) in test.limits.iter_mut().enumerate() {
                *limit = self.limits.counts[last][usize::from(steps[bundle]) % STEPS];
            }
        }
        test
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
        let most = rows.iter().fold(0, |most, line| line.count().max(most));
        scoring_cost(most as f32, code_lines(shape)) > LEAST_TEST_COST
    }

    /// See [`Sifter::sift`]. It returns how many octets it counted.
    pub fn sift_tile(sifter: &Sifter, tile: Tile<'_>, gaps: &[f32], rows: &mut [Bits]) -> usize {
        let gaps = gaps.as_chunks::<LINE_BUNDLES>().0;
        let mut octets = sifter.octets;
        octets.iter_mut().for_each(|octet| *octet = octet.placed(tile.stride()));
        let (mut tests, mut counted) = ([LineTest::default(); LINES_AHEAD + 1], 0);
        (0..LINES_AHEAD).for_each(|line| tile.prefetch_bounds(line));
        for ahead in 0..rows.len() + LINES_AHEAD {
            tile.prefetch_bounds(ahead + LINES_AHEAD);
            tests[ahead % tests.len()] = match rows.get(ahead) {
                Some(rows) => sifter.test_for(tile, ahead, &gaps[ahead], rows),
                None => LineTest::default(),
            };
            let (later, test) = (&tests[ahead % tests.len()], &tests[(ahead + 1) % tests.len()]);
            if later.depth + test.depth > 0 {
                let line = ahead.saturating_sub(LINES_AHEAD);
                let later = (tile.signs_of(ahead), &octets[..later.depth]);
                let now = (tile.signs_of(line), &octets[..test.depth]);
                sift_line(now, later, &test.limits, &mut rows[line]);
                counted += test.depth;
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
fn largest_first(values: &[i8]) -> [u16; MAX_SIGN_PLANES] {
    let (mut starts, mut places) = ([0u16; 129], [0; MAX_SIGN_PLANES]);
    values.iter().for_each(|value| starts[usize::from(value.unsigned_abs())] += 1);
    starts.iter_mut().rev().fold(0, |start, count| start + std::mem::replace(count, start));
    for (value, place) in values.iter().zip(0..) {
        let start = &mut starts[usize::from(value.unsigned_abs())];
        places[usize::from(*start)] = place;
        *start += 1;
    }
    places
}
