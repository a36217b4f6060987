//! How many of a row's signs may differ from the query's, if their cosine is at least so much.
//!
//! Take the rotated query as given. A rotated row is then `cosine` times the query, plus `sine` times a
//! uniformly random direction across it. So a coordinate in which the query is `a` deviations from zero
//! has the other sign with the chance that a normal value exceeds `a * cosine / sine`. That gives the
//! mean, variance and skew of the count.
//!
//! The rotated query points in a random direction too, so its largest coordinates have nearly the same sizes
//! whatever it is. Limits therefore depend on neither the rows nor the query.

use super::SignSpace;
use crate::kernels::sift::{COUNTS, MAX_OCTETS, NO_LIMIT, OCTET, STEPS};

/// The share by which the sizes of a query's largest coordinates usually differ from their means.
const SIZE_SPREAD: f32 = 0.04;
/// The usual spread of the cosines of the rows that are not near. It steers only the time.
const USUAL_SPREAD: f32 = 0.09;

/// Each field is indexed by the last octet that is counted.
pub struct Limits {
    /// The greatest count that passes, at each step. It never rises with the step.
    pub counts: [[u8; STEPS]; MAX_OCTETS],
    /// The deviation of the counts of the rows that are not near.
    usual_spreads: [f32; MAX_OCTETS],
}

impl Limits {
    pub fn new(space: SignSpace, deviations: f32) -> Self {
        let mut limits =
            Self { counts: [[NO_LIMIT; STEPS]; MAX_OCTETS], usual_spreads: [0.0; MAX_OCTETS] };
        let (sizes, signs) = (octet_sizes(space.planes), OCTET as f32);
        for step in 0..STEPS {
            let cosine = step as f32 / STEPS as f32;
            let slope = cosine / (1.0 - cosine * cosine).sqrt();
            // The last is how fast the mean falls as the row moves along the query.
            let (mut mean, mut variance, mut skew, mut gradient) = (0.0, 0.0, 0.0, 0.0);
            for (last, size) in sizes.into_iter().enumerate() {
                let (chance, density) = tail_and_density(size * slope);
                mean += signs * chance;
                variance += signs * chance * (1.0 - chance);
                skew += signs * chance * (1.0 - chance) * (1.0 - 2.0 * chance);
                gradient += signs * size * density;
                // The random part lies across the query, so the signs are not quite independent.
                let spread_with = |shift: f32| {
                    (variance
                        + gradient * gradient * (shift * shift - 1.0 / space.dimensions as f32))
                        .sqrt()
                };
                // A row that needs no cosine at all may be in the answer whatever its signs are.
                if step == 0 {
                    limits.usual_spreads[last] = spread_with(USUAL_SPREAD);
                    continue;
                }
                // The quantile, by Cornish and Fisher.
                let lean = (deviations * deviations - 1.0) / 6.0 * skew / variance;
                let limit =
                    (mean + deviations * spread_with(SIZE_SPREAD * slope) + lean + 0.5) as u8;
                let counts = &mut limits.counts[last];
                counts[step] = counts[step - 1].min(if limit < COUNTS { limit } else { NO_LIMIT });
            }
        }
        limits
    }

    /// Roughly what share of the rows pass at `step`, if octets are counted up to the `last`.
    pub fn usual_share(&self, last: usize, step: usize) -> f32 {
        let mean = ((last + 1) * OCTET / 2) as f32;
        let below = (mean - f32::from(self.counts[last][step])) / self.usual_spreads[last];
        let (tail, _) = tail_and_density(below.abs());
        if below > 0.0 { tail } else { 1.0 - tail }
    }
}

/// The mean size of each octet of the largest of so many normal `values`.
fn octet_sizes(values: usize) -> [f32; MAX_OCTETS] {
    let share = OCTET as f32 / (2 * values) as f32;
    // The values beyond a point add up to the density there.
    let density_beyond = |octets: usize| {
        let beyond = |x: f32, step: f32| {
            if tail_and_density(x + step).0 > octets as f32 * share { x + step } else { x }
        };
        tail_and_density((0..16).map(|halvings| 4.0 / (1 << halvings) as f32).fold(0.0, beyond)).1
    };
    std::array::from_fn(|octet| (density_beyond(octet + 1) - density_beyond(octet)) / share)
}

/// The chance that a normal value exceeds `x`, which is not negative, and its density there
/// (Abramowitz and Stegun, 26.2.19). It takes no exponential, whose bits would differ among machines.
fn tail_and_density(x: f32) -> (f32, f32) {
    const TERMS: [f32; 6] = [4.889_06e-5, 3.800_36e-5, 3.277_626e-3, 2.114_1e-2, 4.986_735e-2, 1.0];
    let x = if x < 6.0 { x } else { 6.0 };
    let (mut value, mut slope) = (5.383e-6, 0.0);
    for term in TERMS {
        (value, slope) = (value * x + term, slope * x + value);
    }
    let (inverse, square) = (1.0 / value, |it: f32| it * it);
    let tail = 0.5 * square(square(square(square(inverse))));
    (tail, 16.0 * tail * slope * inverse)
}
