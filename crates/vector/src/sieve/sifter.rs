//! One query's use of one segment's sieve.

use super::gaps::Gaps;
use super::schedule::Schedule;
use super::space::{MAX_PLANES, SignSpace};
use super::tile::{TILE_LINES, Tile};
use crate::codes::RoundedQuery;
use crate::kernels::sift::{
    Bits, LINE_BUNDLES, LINE_ROWS, Line, MAX_OCTETS, OCTET, Octet, OnLines, dispatch,
};
use crate::kernels::{CodeLayout, prefetch, vectorised};
use crate::leeway::Leeway;
use crate::recycled::Recycled;

/// A line's test is chosen this many lines before it is made, and its bounds are loaded this many before that.
const LINES_AHEAD: usize = 12;
/// Signs are loaded this many octets before they are counted.
const OCTETS_AHEAD: usize = 16;

pub struct Sifter {
    /// The query's coordinates, the largest first. Those tell the most of a row's cosine.
    octets: [Octet; MAX_OCTETS],
    unit: f32,
    schedule: &'static Schedule,
}

impl Sifter {
    pub fn new(query: &RoundedQuery, shape: CodeLayout, space: SignSpace, leeway: Leeway) -> Self {
        let (mut point, mut room) = (Recycled::default(), Recycled::default());
        query.decode(&mut point);
        let turned = RoundedQuery::new(space.coordinates(&point, &mut room));
        let values = turned.weights().values;
        let ranked = largest_first(values);
        let octet = |number: usize| {
            let coordinates = ranked.as_chunks::<OCTET>().0[number];
            let signs =
                coordinates.map(|it| i32::from(values[usize::from(it)] >> 7).cast_unsigned());
            Octet { coordinates, signs }
        };
        Self {
            octets: std::array::from_fn(octet),
            unit: Gaps::new(query).unit,
            schedule: Schedule::of(space, shape, leeway),
        }
    }

    /// Starts to load what sifting a `tile` will read first.
    pub fn prefetch(tile: Tile<'_>) {
        prefetch(&tile.bounds[..LINES_AHEAD.min(tile.bounds.len())]);
    }

    /// Clears the bits of those `rows` of a `tile` whose signs rule them out. `gaps` has the
    /// [gap](super::Gaps::of) of each bundle.
    pub fn sift(&self, tile: Tile<'_>, gaps: &[f32], rows: &mut [Bits]) {
        let octets = dispatch(Sifting { sifter: self, tile, gaps: gaps.as_chunks().0, rows });
        crate::RowCounts::add(|counts| &mut counts.signs, octets * OCTET * LINE_ROWS);
    }

    /// Whether a row with these `coordinates` fails at each depth, at this `step`.
    #[cfg(test)]
    pub fn failures(&self, coordinates: &[f32], step: usize) -> [bool; MAX_OCTETS] {
        let mut count = 0;
        std::array::from_fn(|last| {
            let Octet { coordinates: places, signs } = self.octets[last];
            let differs =
                |at: &usize| (coordinates[usize::from(places[*at])] < 0.0) != (signs[*at] != 0);
            count += (0..OCTET).filter(differs).count();
            count > self.schedule.limits.counts[last][step].into()
        })
    }
}

vectorised! {
    /// Whether any line of `rows` has at least so many `matches`.
    pub fn has_dense_line(rows: &[Bits], matches: u32) -> bool {
        rows.iter().any(|line| line.count() >= matches)
    }
}

/// See [`Sifter::sift`].
struct Sifting<'a> {
    sifter: &'a Sifter,
    tile: Tile<'a>,
    gaps: &'a [[f32; LINE_BUNDLES]],
    rows: &'a mut [Bits],
}

impl OnLines for Sifting<'_> {
    /// How many octets it counted.
    type Output = usize;

    #[inline(always)]
    fn run<L: Line>(self) -> usize {
        let Self { sifter, tile, gaps, rows } = self;
        let planes = tile.planes_of(&sifter.octets);
        let (mut depths, mut limits) = ([0u8; TILE_LINES], [[0; LINE_BUNDLES]; TILE_LINES]);
        // The octets that are to be counted, in order, each with its line. So many have been asked for, and counted.
        let mut queue = [0u16; (TILE_LINES + 1) * MAX_OCTETS];
        let (mut queued, mut loading, mut counted) = (0, 0, 0);
        for ahead in 0..rows.len() + LINES_AHEAD {
            if rows.get(ahead + LINES_AHEAD).is_some_and(|rows| *rows != Bits::default()) {
                prefetch(&tile.bounds[ahead + LINES_AHEAD]);
            }
            // A test is chosen before its rows' signs are read, and so is fair to each.
            if let Some(rows) = rows.get(ahead)
                && let matches @ 1.. = rows.count()
            {
                let steps = L::steps(&tile.bounds[ahead], &gaps[ahead], sifter.unit);
                let (occupied, sum) = L::load(rows).sum_occupied(&steps);
                let depth = sifter.schedule.depth(matches, (sum / occupied) as usize);
                limits[ahead] =
                    L::look_up(&sifter.schedule.limits.counts[depth.saturating_sub(1)], &steps);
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
