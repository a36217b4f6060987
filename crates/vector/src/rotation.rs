//! A pseudo-random rotation. It spreads every vector evenly over the dimensions, so that codes of a
//! few bits are as good on data with dominant or unused dimensions as on any other.
//!
//! Under any one rotation, some vectors have codes that err badly. So each segment draws its own, after
//! its rows are known. The chance of a large error is then the same for every row and query.
//!
//! It is part of the stored format, and gives every code its meaning. So a segment says which it has.

use std::f32::consts::FRAC_1_SQRT_2;
use std::sync::LazyLock;

use freshet_format::ObjectId;
use serde::{Deserialize, Serialize};

use crate::kernels::MAX_DIMENSIONS;
use crate::kernels::{floats, vectorised};

const MAX_PASSES: usize = 6;
/// Each pass negates the coordinates whose bits are set in up to this many words.
const PASS_WORDS: usize = MAX_DIMENSIONS / 64;

/// The words of the rotations that have no seed.
static FIXED_WORDS: LazyLock<Vec<u64>> = LazyLock::new(|| {
    let mut state = 0x9E37_79B9_7F4A_7C15_u64;
    let mut bit = |place: u32| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        state >> 63 << place
    };
    (0..MAX_PASSES * PASS_WORDS).map(|_| (0..64).map(&mut bit).sum()).collect()
});

/// Passes of random signs and a Walsh-Hadamard transform. That needs a power of two, so the passes
/// cover the start and the end of any other length in turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rotation {
    /// The two ends mix only through the coordinates that both have. Segments that do not say have this one.
    #[default]
    Overlapping,
    /// After each pass, the two halves are also turned into each other. It has two more passes.
    Mixing,
    /// The same, with signs that come from this seed.
    Drawn(u64),
    /// The same, and the seed also draws a second rotation, for a sieve.
    DrawnTwice(u64),
}

/// The rotation that a segment's [sieve](crate::sieve) applies on top of the first. It is independent of
/// that one, and so of the coded centroids, whose errors follow the first one's coordinates.
#[derive(Clone, Copy)]
pub struct SecondRotation(Rotation);

impl SecondRotation {
    /// Sets `turned` to the rotated `point`, padded with zeros to so many `dimensions`: a power of two.
    pub fn apply(self, point: &[f32], dimensions: usize, turned: &mut Vec<f32>) {
        point.clone_into(turned);
        turned.resize(dimensions, 0.0);
        // The point is spread out already. One pass fills the padding, and the other mixes it in.
        for pass in MAX_PASSES..MAX_PASSES + 2 {
            floats::signed_hadamard(turned, |number| self.0.word(pass, number));
        }
    }
}

impl Rotation {
    /// The rotation of a new segment. It is as random as the id of the segment's `contents`.
    pub fn drawn_for(contents: ObjectId) -> Self {
        Self::DrawnTwice(seed_of(contents))
    }

    /// The same for a cluster with members that know of no second rotation. Such a segment has no sieve.
    pub fn drawn_once_for(contents: ObjectId) -> Self {
        Self::Drawn(seed_of(contents))
    }

    pub(crate) fn second(self) -> Option<SecondRotation> {
        matches!(self, Self::DrawnTwice(_)).then_some(SecondRotation(self))
    }

    /// Rotates `point`, whose length is a multiple of [`floats::LANES`].
    pub(crate) fn apply(self, point: &mut [f32]) {
        let (span, end, passes) = self.passes(point.len());
        for pass in 0..passes {
            let part = &mut point[pass % 2 * end..][..span];
            floats::signed_hadamard(part, |number| self.word(pass, number));
            if end > 0 && self != Self::Overlapping {
                mix_halves(point);
            }
        }
    }

    /// The inverse of [`Self::apply`]. Each of its steps is its own inverse.
    pub(crate) fn undo(self, point: &mut [f32]) {
        let (span, end, passes) = self.passes(point.len());
        for pass in (0..passes).rev() {
            if end > 0 && self != Self::Overlapping {
                mix_halves(point);
            }
            let part = &mut point[pass % 2 * end..][..span];
            floats::hadamard(part);
            for (number, values) in part.chunks_mut(64).enumerate() {
                floats::negate_some(values, self.word(pass, number));
            }
        }
    }

    /// The length of a pass, where every second one starts, and how many there are.
    fn passes(self, dimensions: usize) -> (usize, usize, usize) {
        let span = 1 << dimensions.ilog2();
        // Each end is done at least twice: after one pass an axis has equal coordinates, which round all one way.
        let passes = match (self, dimensions - span) {
            (Self::Overlapping, 0) => 2,
            (Self::Overlapping, _) | (_, 0) => 4,
            _ => MAX_PASSES,
        };
        (span, dimensions - span, passes)
    }

    /// The coordinates that a `pass` negates, among the 64 that have this `number`.
    #[inline]
    fn word(self, pass: usize, number: usize) -> u64 {
        let number = pass * PASS_WORDS + number;
        match self {
            Self::Drawn(seed) | Self::DrawnTwice(seed) => split_mix(seed, number as u64),
            Self::Overlapping | Self::Mixing => FIXED_WORDS[number],
        }
    }

    /// Whether it spreads a vector of so many `dimensions` evenly enough for codes' errors to be as
    /// a search expects. The ends must overlap by half, unless they are mixed.
    pub(crate) fn spreads(self, dimensions: usize) -> bool {
        self != Self::Overlapping || 2 * dimensions <= 3 << dimensions.ilog2()
    }
}

fn seed_of(contents: ObjectId) -> u64 {
    split_mix((contents.0 >> 64) as u64, 0) ^ contents.0 as u64
}

/// The output of SplitMix64 that has this `number`. A library would be free to change its sequence.
fn split_mix(seed: u64, number: u64) -> u64 {
    let state = seed.wrapping_add((number + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    let state = (state ^ state >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let state = (state ^ state >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    state ^ state >> 31
}

vectorised! {
    pub fn mix_halves(point: &mut [f32]) {
        let (front, back) = point.split_at_mut(point.len() / 2);
        for (left, right) in front.iter_mut().zip(back) {
            (*left, *right) = (FRAC_1_SQRT_2 * (*left + *right), FRAC_1_SQRT_2 * (*left - *right));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_single_dimension_is_spread_out_and_keeps_its_length() {
        for (dimensions, axis) in [(128, 0), (768, 3), (768, 767), (10_752, 9_000)] {
            let mut point = vec![0.0; dimensions];
            point[axis] = 1.0;
            Rotation::Mixing.apply(&mut point);
            assert!((floats::dot(&point, &point) - 1.0).abs() < 1e-5);
            assert!(floats::largest(&point) < 5.0 / (dimensions as f32).sqrt());
        }
    }

    #[test]
    fn every_instruction_set_rotates_to_the_same_bits() {
        for dimensions in [16, 48, 64, 128, 192, 768, 4096] {
            let mut outcomes = Vec::new();
            crate::kernels::for_each_instruction_set(|| {
                let mut point = Vec::from_iter((0..dimensions).map(|it| (it as f32).sin()));
                Rotation::Drawn(1).apply(&mut point);
                outcomes.push(Vec::from_iter(point.into_iter().map(f32::to_bits)));
            });
            assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "at {dimensions}");
        }
    }

    #[test]
    fn a_seed_stands_for_the_same_signs_in_every_build() {
        assert_eq!(
            [0, 1].map(|it| split_mix(0, it)),
            [0xE220_A839_7B1D_CDAF, 0x6E78_9E6A_A1B9_65F4]
        );
    }

    #[test]
    fn each_segment_turns_a_vector_another_way_and_can_turn_it_back() {
        for dimensions in [128, 192, 768, 1920] {
            let mut axis = vec![0.0; dimensions];
            axis[5] = 1.0;
            let [first, second] = [1, 2].map(|id| {
                let (rotation, mut point) = (Rotation::drawn_for(ObjectId(id)), axis.clone());
                rotation.apply(&mut point);
                let mut back = point.clone();
                rotation.undo(&mut back);
                assert!(floats::squared_error(&back, &axis, 1.0) < 1e-10);
                point
            });
            assert!(floats::dot(&first, &second).abs() < 4.0 / (dimensions as f32).sqrt());
        }
    }

    #[test]
    fn either_end_of_a_vector_reaches_both_ends_evenly_at_every_length() {
        for dimensions in (512..=MAX_DIMENSIONS).step_by(128) {
            for part in [0..128, dimensions - 128..dimensions] {
                let mut point = vec![0.0; dimensions];
                point[part].fill(1.0);
                Rotation::Mixing.apply(&mut point);
                for end in [&point[..256], &point[dimensions - 256..]] {
                    let share = floats::dot(end, end) / 128.0 * dimensions as f32 / 256.0;
                    assert!((0.6..1.5).contains(&share), "{share} at {dimensions} dimensions");
                }
            }
        }
    }
}
