//! What a search has learned of how directly things point from their centres at its query.

use crate::kernels::cosines::Distribution;

/// Until it has seen this many clusters, a search rules out only those that are out of reach. The
/// first dozen or two are often all on one subject, and agree more than the rest will.
const MIN_EVIDENCE: f32 = 30.0;
/// The deviation of `n` cosines is widened by this over `n`, since few may agree by chance.
const SMALL_SAMPLE_WIDENING: f32 = 7.0;
/// At `z` deviations above the mean, the chance has halved `2z + 0.3z^2` times. That is between a
/// normal tail and an exponential one, and was fitted to embeddings (journal/search-effort.md).
const HALVINGS: [f32; 2] = [2.0, 0.3];
const MIN_DEVIATION: f32 = 1e-6;

/// The weighted mean and deviation of some cosines.
#[derive(Clone, Default)]
pub struct Evidence {
    /// How many there were, before any faded. An uncertain one counts for less than one.
    count: f32,
    weight: f64,
    sum: f64,
    squares: f64,
}

impl Evidence {
    /// Adds a cosine that counts as so much of an observation, and has `weight` in the mean.
    pub fn add(&mut self, cosine: f32, count: f32, weight: f32) {
        let (cosine, weight) = (f64::from(cosine.clamp(-1.0, 1.0)), f64::from(weight));
        self.count += count;
        self.weight += weight;
        self.sum += weight * cosine;
        self.squares += weight * cosine * cosine;
    }

    /// Multiplies the weight of every cosine so far by `share`.
    pub fn fade(&mut self, share: f32) {
        for total in [&mut self.weight, &mut self.sum, &mut self.squares] {
            *total *= f64::from(share);
        }
    }

    /// The chance of reaching each cosine, if enough has been seen to tell.
    pub fn tail(&self) -> Option<Distribution> {
        (self.count >= MIN_EVIDENCE).then(|| {
            let deviation = self.deviation();
            Distribution {
                mean: self.mean(),
                linear: HALVINGS[0] / deviation,
                quadratic: HALVINGS[1] / (deviation * deviation),
            }
        })
    }

    /// The cosine that is so many `deviations` above the mean, or 1 if nothing has been seen.
    pub fn above_mean(&self, deviations: f32) -> f32 {
        (self.mean() + deviations * self.deviation()).min(1.0)
    }

    fn mean(&self) -> f32 {
        (self.sum / self.weight) as f32
    }

    fn deviation(&self) -> f32 {
        let variance = (self.squares / self.weight - (self.sum / self.weight).powi(2)).max(0.0);
        ((1.0 + SMALL_SAMPLE_WIDENING / self.count) * variance.sqrt() as f32).max(MIN_DEVIATION)
    }
}
