//! How many of a row's signs may differ from the query's, if their cosine is at least so much.
//!
//! Take the rotated query as given. A rotated row is then `cosine` times the query, plus `sine` times a
//! uniformly random direction across it. So a coordinate in which the query is `a` deviations from zero
//! has the other sign with the chance that a normal value exceeds `a * cosine / sine`. That gives the
//! mean, variance and skew of the count. Nothing in them depends on the data.

use crate::kernels::sift::{COUNTS, MAX_OCTETS, NO_LIMIT, OCTET, STEPS, floor_within};
use crate::kernels::vectorised;

/// A count may be this many standard deviations above its mean. Of the rows that only just belong in an
/// answer, about 1 in 300 then fail at some depth, and far fewer of the others.
const DEVIATIONS: f32 = 3.1;
/// The usual spread of the cosines of the rows that are not near. It steers only the time.
const USUAL_SPREAD: f32 = 0.09;

#[cfg(test)]
thread_local! {
    /// Tests lower this, to make the sieve err far more often.
    pub static TESTED_DEVIATIONS: std::cell::Cell<f32> = const { std::cell::Cell::new(DEVIATIONS) };
}

fn deviations() -> f32 {
    #[cfg(test)]
    return TESTED_DEVIATIONS.get();
    #[cfg(not(test))]
    DEVIATIONS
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
    /// The limits for a query of so many `dimensions` whose octets have these mean `sizes`, in deviations of a coordinate.
    pub fn limits_for(sizes: &[f32; MAX_OCTETS], dimensions: f32) -> Limits {
        let mut limits = Limits {
            counts: [[NO_LIMIT; STEPS]; MAX_OCTETS],
            usual_means: [0.0; MAX_OCTETS],
            usual_precisions: [1.0; MAX_OCTETS],
        };
        let (mut slopes, deviations) = ([0.0; STEPS], deviations());
        for (step, slope) in slopes.iter_mut().enumerate() {
            let cosine = step as f32 / STEPS as f32;
            *slope = cosine / (1.0 - cosine * cosine).sqrt();
        }
        // The last is how fast the mean falls as the row moves along the query.
        let [mut means, mut variances, mut skews, mut gradients] = [[0.0f32; STEPS]; 4];
        for (last, &size) in sizes.iter().enumerate() {
            let total = OCTET as f32;
            for (step, count) in limits.counts[last].iter_mut().enumerate() {
                let (chance, density) = tail_and_density(size * slopes[step]);
                let variance = total * chance * (1.0 - chance);
                means[step] += total * chance;
                variances[step] += variance;
                skews[step] += variance * (1.0 - 2.0 * chance);
                gradients[step] += total * size * density;
                // The random part lies across the query, so the signs are not quite independent.
                let across = variances[step] - gradients[step] * gradients[step] * (1.0 / dimensions);
                // The quantile, by Cornish and Fisher.
                let skew = (deviations * deviations - 1.0) / 6.0 * skews[step] / variances[step];
                let limit = means[step] + deviations * across.sqrt() + skew;
                let limit = floor_within(limit + 0.5, COUNTS);
                *count = if limit < COUNTS { limit } else { NO_LIMIT };
            }
            let spread = variances[0] + (gradients[0] * USUAL_SPREAD).powi(2)
                - gradients[0] * gradients[0] / dimensions;
            (limits.usual_means[last], limits.usual_precisions[last]) = (means[0], 1.0 / spread.sqrt());
        }
        // A row that needs no cosine at all may be in the answer whatever its signs are.
        limits.counts.iter_mut().for_each(|counts| counts[0] = NO_LIMIT);
        limits
    }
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
