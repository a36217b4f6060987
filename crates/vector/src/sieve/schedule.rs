//! How deeply to test each line of rows, and by what [limits](super::limits).
//!
//! That depends only on the shape of a segment's index, so each table is worked out once for the process.

use std::sync::OnceLock;

use super::SignSpace;
use super::limits::Limits;
use crate::kernels::sift::{Bits, LINE_ROWS, MAX_OCTETS, OCTET, STEPS};
use crate::kernels::{CodeLayout, MAX_DIMENSIONS};
use crate::leeway::Leeway;

/// Costs are in lines of memory that are read in a run. One that is read alone costs this many, and
/// so much is spent on each code besides reading it.
const SCATTERED_LINE_COST: f32 = 1.3;
const SCORING_COST: f32 = 1.1;
/// Rows that cost less than this to score are too few to pay for sifting their tile.
const LEAST_SIFTED_COST: f32 = 80.0;

const DENSITIES: usize = class_of(LINE_ROWS as u32) + 1;
/// Larger codes than those of the last class are taken to be in it.
const CODE_CLASSES: usize = class_of(1024) + 1;
const SPACES: usize = MAX_DIMENSIONS.ilog2() as usize + 1;

pub struct Schedule {
    pub limits: Limits,
    /// A tile is sifted if a line has at least so many matches.
    pub least_matches: u32,
    /// The number of octets that costs least, by the class of a line's matches and by their typical step.
    depths: [[u8; STEPS]; DENSITIES],
}

impl Schedule {
    /// That for signs in this `space`, beside codes of this `shape`.
    pub fn of(space: SignSpace, shape: CodeLayout, leeway: Leeway) -> &'static Self {
        static KNOWN: [[[OnceLock<Box<Schedule>>; CODE_CLASSES]; SPACES]; Leeway::KINDS] =
            [const { [const { [const { OnceLock::new() }; _] }; _] }; _];
        let class = class_of(shape.row_bytes() as u32).min(CODE_CLASSES - 1);
        KNOWN[leeway as usize][space.dimensions.ilog2() as usize][class]
            .get_or_init(|| Self::new(space, middle_of(class), leeway.of_signs()).into())
    }

    fn new(space: SignSpace, code_bytes: f32, deviations: f32) -> Self {
        let (limits, code_lines) =
            (Limits::new(space, deviations), code_bytes / size_of::<Bits>() as f32);
        let picking_cost = (1.0 + code_lines) * SCATTERED_LINE_COST;
        let scoring_cost = |rows: f32| {
            rows * SCORING_COST + (rows * picking_cost).min(LINE_ROWS as f32 * code_lines)
        };
        let cheapest = |density: usize, step: usize| {
            let cost = |&depth: &usize| {
                let share = depth.checked_sub(1).map_or(1.0, |last| limits.usual_share(last, step));
                ((depth * OCTET) as f32 + scoring_cost(share * middle_of(density))).to_bits()
            };
            (0..=MAX_OCTETS).min_by_key(cost).unwrap_or(0) as u8
        };
        let depths =
            std::array::from_fn(|density| std::array::from_fn(|step| cheapest(density, step)));
        Self { least_matches: (LEAST_SIFTED_COST / scoring_cost(1.0)) as u32, limits, depths }
    }

    /// How many octets to count, for a line with so many `matches` that typically need this `step`.
    #[inline(always)]
    pub fn depth(&self, matches: u32, step: usize) -> usize {
        self.depths[class_of(matches)][step].into()
    }
}

/// Numbers from 1 up are in one class if they have the same first two bits.
#[inline(always)]
const fn class_of(number: u32) -> usize {
    ((number as f32).to_bits() - 1f32.to_bits()) as usize >> 22
}

fn middle_of(class: usize) -> f32 {
    f32::from_bits(1f32.to_bits() + ((2 * class as u32 + 1) << 21))
}
