//! How many of a row's signs may differ from the query's, if their cosine is at least so much.
//!
//! Take the rotated query as given. A rotated row is then `cosine` times the query, plus `sine` times a
//! uniformly random direction across it. So a coordinate in which the query is `a` deviations from zero
//! has the other sign with the chance that a normal value exceeds `a * cosine / sine`. That gives the
//! mean, variance and skew of the count. Nothing in them depends on the data.

use crate::kernels::sift::{MAX_OCTETS, OCTET};
use crate::kernels::{floats, vectorised};

/// A count may be this many standard deviations above its mean. Of the rows that only just belong in an
/// answer, about 1 in 300 then fail at some depth, and far fewer of the others.
const DEVIATIONS: f32 = 3.1;
/// Cosines from 0 to 1 are rounded down to this many *steps*.
pub const STEPS: usize = 64;
/// No row is tested for a greater cosine than this. Up to there, the cosine that a count points to has
/// at least this deviation, at any depth.
pub const LAST_STEP: u8 = 56;
const LEAST_SPREAD: f32 = 0.03;
/// The usual spread of the cosines of the rows that are not near. It steers only the time.
const USUAL_SPREAD: f32 = 0.09;

/// How much further along a query's direction an `uncoded` centroid is taken to lie than its `coded` one.
///
/// A search knows only the coded centroid. The difference points in a random direction, and is independent
/// of a row's signs. So their variances add, and beside a long residual it hardly counts.
pub fn centroid_margin(uncoded: &[f32], coded: &[f32], least_radius: f32) -> f32 {
    let variance = floats::squared_error(uncoded, coded, 1.0) / coded.len() as f32;
    let spread = LEAST_SPREAD * least_radius;
    DEVIATIONS * ((spread * spread + variance).sqrt() - spread)
}

/// What the limits need to know of an octet of the query's coordinates.
#[derive(Clone, Copy, Default)]
pub struct Strength {
    /// Their mean size, in deviations of a coordinate.
    pub size: f32,
    /// What each sign that differs counts for. No later octet's is greater.
    pub weight: f32,
}

/// Each field is indexed by the last octet that is counted.
#[derive(Clone)]
pub struct Limits {
    /// The greatest count that passes, at each step.
    pub counts: [[u8; STEPS]; MAX_OCTETS],
    /// The mean count of the rows that are not near, and one over its deviation.
    usual_means: [f32; MAX_OCTETS],
    usual_precisions: [f32; MAX_OCTETS],
}

/// The chance that a normal value exceeds `x`, which is not negative, and its density there
/// (Abramowitz and Stegun, 26.2.19). It takes no exponential, whose bits would differ among machines.
#[inline(always)]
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

vectorised! {
    /// The limits for a query of so many `dimensions` that has these `octets`.
    pub fn limits_for(octets: &[Strength], dimensions: f32) -> Limits {
        let mut limits = Limits {
            counts: [[u8::MAX; STEPS]; MAX_OCTETS],
            usual_means: [0.0; MAX_OCTETS],
            usual_precisions: [1.0; MAX_OCTETS],
        };
        let mut slopes = [0.0; STEPS];
        for (step, slope) in slopes.iter_mut().enumerate() {
            let cosine = step as f32 / STEPS as f32;
            *slope = cosine / (1.0 - cosine * cosine).sqrt();
        }
        // The last is how fast the mean falls as the row moves along the query.
        let [mut means, mut variances, mut skews, mut gradients] = [[0.0f32; STEPS]; 4];
        for (last, &Strength { size, weight }) in octets.iter().enumerate() {
            let total = OCTET as f32 * weight;
            for (step, count) in limits.counts[last].iter_mut().enumerate() {
                let (chance, density) = tail_and_density(size * slopes[step]);
                let variance = total * weight * chance * (1.0 - chance);
                means[step] += total * chance;
                variances[step] += variance;
                skews[step] += variance * weight * (1.0 - 2.0 * chance);
                gradients[step] += total * size * density;
                // The random part lies across the query, so the signs are not quite independent.
                let across = variances[step] - gradients[step] * gradients[step] * (1.0 / dimensions);
                // The quantile, by Cornish and Fisher. Counts are whole numbers of the last weight.
                let skew = (DEVIATIONS * DEVIATIONS - 1.0) / 6.0 * skews[step] / variances[step];
                let limit = means[step] + DEVIATIONS * across.sqrt() + skew;
                *count = floor_within(limit * (1.0 / weight) + 0.5, u8::MAX);
            }
            let spread = variances[0] + (gradients[0] * USUAL_SPREAD).powi(2)
                - gradients[0] * gradients[0] / dimensions;
            (limits.usual_means[last], limits.usual_precisions[last]) =
                (means[0] / weight, weight / spread.sqrt());
        }
        // A row that needs no cosine at all may be in the answer whatever its signs are.
        limits.counts.iter_mut().for_each(|counts| counts[0] = u8::MAX);
        limits
    }
}

/// Rounds a `value` that is not negative down, to at most `most`. A cast would not vectorise.
#[inline(always)]
pub fn floor_within(value: f32, most: u8) -> u8 {
    // Floats from 256 to 512 have their whole part in bits 15 to 22.
    let value = if value < f32::from(most) { value } else { f32::from(most) };
    ((value + 256.0).to_bits() >> 15) as u8
}

impl Limits {
    /// Roughly what share of the rows pass at `step`, for each last octet.
    #[inline(always)]
    pub fn usual_shares(&self, step: usize) -> [f32; MAX_OCTETS] {
        let mut shares = [0.0; MAX_OCTETS];
        shares.iter_mut().zip(&self.counts).for_each(|(it, counts)| *it = f32::from(counts[step]));
        for (last, share) in std::hint::black_box(&mut shares).iter_mut().enumerate() {
            let below = (self.usual_means[last] - *share) * self.usual_precisions[last];
            let (tail, _) = tail_and_density(below.abs());
            *share = if below > 0.0 { tail } else { 1.0 - tail };
        }
        shares
    }
}
