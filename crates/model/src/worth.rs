//! The arithmetic of scores, which loses no digit of an integer beyond 2^53.
//!
//! A float cannot tell such integers apart, and times in nanoseconds are among them. So a value that
//! comes of one is *long*: it is carried as two floats, whose sum has 106 bits. All other values are
//! plain floats, which round and tie as floats do.

use std::cmp::Ordering;

use crate::{Curve, MAX_SCORE, Number};

/// The value of a score, or of a part of one. Values that show as one float can still be ordered.
#[derive(Clone, Copy, Debug)]
pub struct Worth {
    value: Number,
    is_long: bool,
    /// If so it stays at its bound, where the query that returns it is refused.
    has_overflowed: bool,
    /// Whether it may have come back within that bound since.
    may_be_less: bool,
    /// The long values that curves were taken of, negated under a `Decay`. A curve is worked out in
    /// floats, so this orders the rows that it gives one height.
    lean: Number,
}

impl From<f64> for Worth {
    fn from(value: f64) -> Self {
        Self {
            value: value.into(),
            is_long: false,
            has_overflowed: false,
            may_be_less: false,
            lean: 0.0.into(),
        }
    }
}

impl From<Number> for Worth {
    fn from(value: Number) -> Self {
        if value.is_long() {
            Self { value, is_long: true, ..0.0.into() }
        } else {
            value.to_f64().into()
        }
    }
}

impl PartialEq for Worth {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl PartialOrd for Worth {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self.value, self.lean).partial_cmp(&(other.value, other.lean))
    }
}

impl Worth {
    /// The nearest float.
    pub fn to_f64(self) -> f64 {
        self.value.to_f64()
    }

    /// Whether that float says all there is to it.
    pub fn is_plain(self) -> bool {
        !self.is_long && self.lean == 0.0.into()
    }

    /// Floats that order as it does, if the first decides and each of the others breaks ties.
    pub fn digits(self) -> [f64; 4] {
        let ([value, rest], [lean, rest_of_lean]) = (self.value.digits(), self.lean.digits());
        [value, rest, lean, rest_of_lean]
    }

    /// The sum of `parts`.
    pub fn sum(parts: impl Iterator<Item = Self>) -> Self {
        parts.fold(0.0.into(), |sum: Self, part| {
            if sum.has_overflowed || part.has_overflowed {
                let are_opposed = sum.to_f64() * part.to_f64() < 0.0;
                let overflow = if sum.has_overflowed { sum } else { part };
                return if are_opposed || part.may_be_less { overflow.unknown() } else { overflow };
            }
            if sum.is_plain() && part.is_plain() {
                return Self::from(sum.to_f64() + part.to_f64()).clamped();
            }
            let is_long = sum.is_long || part.is_long;
            Self::new(sum.value.plus(part.value), is_long, sum.lean.plus(part.lean))
        })
    }

    /// The greatest of `parts`, or 0 if there is none.
    pub fn max(parts: impl Iterator<Item = Self>) -> Self {
        parts.reduce(|most, part| if part > most { part } else { most }).unwrap_or(0.0.into())
    }

    /// Its product with `weight`, which is not negative.
    pub fn times(self, weight: f64) -> Self {
        if self.has_overflowed && weight != 0.0 {
            return if weight < 1.0 { self.unknown() } else { self };
        }
        if self.is_plain() || weight == 0.0 {
            return Self::from(weight * self.to_f64()).clamped();
        }
        Self::new(self.value.times(weight), self.is_long, self.lean)
    }

    /// The height of `curve` here. If an overflow leaves that unknown, it counts as an overflow too.
    pub fn under(self, curve: Curve) -> Self {
        let height = curve.at(self.to_f64());
        let is_flat = || (height - curve.at(self.to_f64() * f64::INFINITY)).abs() < f64::EPSILON;
        if self.has_overflowed && (self.may_be_less || !is_flat()) {
            return self.unknown();
        }
        if self.is_plain() || self.to_f64() < 0.0 {
            return height.into();
        }
        let lean = if self.is_long { self.lean.plus(self.value) } else { self.lean };
        Self::new(height.into(), false, if curve.decays { lean.times(-1.0) } else { lean })
    }

    /// Itself, or the nearer bound if it reaches [`MAX_SCORE`] in either direction. A value that only
    /// rounds to the bound is cut too, or its last digits would put it above greater ones that were cut.
    pub fn clamped(self) -> Self {
        if self.to_f64().abs() >= MAX_SCORE {
            let has_overflowed = self.has_overflowed || self.to_f64().is_infinite();
            return Self { value: bounded(self.value), has_overflowed, lean: 0.0.into(), ..self };
        }
        self
    }

    /// An overflow that may have come back, from either side. It ranks first, so that it is refused.
    fn unknown(self) -> Self {
        Self { value: MAX_SCORE.into(), may_be_less: true, ..self }
    }

    fn new(value: Number, is_long: bool, lean: Number) -> Self {
        // Adding zero turns -0 into +0, so that scores order as their bits do.
        let value = if is_long { value.plus(0.0.into()) } else { (value.to_f64() + 0.0).into() };
        Self { value, is_long, has_overflowed: false, may_be_less: false, lean: bounded(lean) }
            .clamped()
    }
}

fn bounded(number: Number) -> Number {
    let nearest = number.to_f64();
    if nearest.abs() >= MAX_SCORE { MAX_SCORE.copysign(nearest).into() } else { number }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn long(value: f64) -> Worth {
        Number::from(value).into()
    }

    #[test]
    fn a_long_value_that_underflows_is_no_negative_zero() {
        for integer in [-(1 << 60), -(1 << 60) - 1, i64::MIN + 1] {
            let worth = Worth::from(Number::of_integer(integer.into()));
            assert_eq!(worth.times(1e-300).times(1e-300).to_f64().to_bits(), 0);
        }
    }

    #[test]
    fn a_lesser_sum_does_not_pass_a_greater_one_that_was_cut() {
        let sum =
            |value| Worth::sum([long(value).clamped(), MAX_SCORE.into()].into_iter()).clamped();
        assert!(sum(1e20) <= sum(f64::MAX));
    }

    #[test]
    fn every_float_keeps_its_value_and_no_overflow_gives_nan() {
        assert_eq!(long(f64::MAX).clamped().to_f64(), f64::MAX);
        assert!(long(1e305).clamped() > long(1e301).clamped());
        let twice = |part: Worth| Worth::sum([part, part].into_iter());
        for greatest in [long(f64::MAX), f64::MAX.into()] {
            assert_eq!(twice(greatest).to_f64(), f64::MAX);
            assert_eq!(greatest.times(2.0).to_f64(), f64::MAX);
        }
        let curved = |decays| long(f64::MAX).under(Curve { decays, midpoint: 1.0, exponent: 1.0 });
        let opposed = Worth::sum([true, false].map(curved).map(twice).into_iter());
        assert_eq!(opposed, 2.0.into());
    }

    #[test]
    fn a_value_beyond_the_greatest_score_stays_above_other_long_ones_under_a_curve() {
        let saturate = Curve { decays: false, midpoint: 1.0, exponent: 1.0 };
        assert!(long(f64::MAX).clamped().under(saturate) > long(1e20).under(saturate));
    }
}
