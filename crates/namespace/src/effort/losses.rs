//! Running sums of what audited queries would have lost at each step of effort.

use freshet_search::Effort;
use serde::{Deserialize, Serialize};

/// A number for each step of effort.
pub(crate) type ByStep = [f32; Effort::STEPS];

/// Weighted sums over audits, in which older audits count for less.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Losses {
    /// How many audits the sums stand for.
    pub weight: f32,
    /// The sum of what one missed row would have cost each: 1 at top 1, and 0.1 at top 10.
    row_shares: f32,
    steps: [Sums; Effort::STEPS],
}

/// The sum of the losses at one step, and of their squares.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Sums {
    losses: f32,
    squares: f32,
}

impl Losses {
    /// Adds one audit of an answer with `depth` rows. The weight never exceeds `memory`.
    pub fn add(&mut self, losses: &ByStep, depth: usize, memory: f32) {
        self.discount(memory - 1.0);
        self.weight += 1.0;
        self.row_shares += 1.0 / depth.max(1) as f32;
        for (sums, loss) in self.steps.iter_mut().zip(losses) {
            sums.losses += loss;
            sums.squares += loss * loss;
        }
    }

    /// Brings the weight down to `weight`, if it is more, and keeps the means.
    pub fn discount(&mut self, weight: f32) {
        let kept = (weight / self.weight).min(1.0);
        self.weight = self.weight.min(weight);
        self.row_shares *= kept;
        for sums in &mut self.steps {
            *sums = Sums { losses: kept * sums.losses, squares: kept * sums.squares };
        }
    }

    /// Whether sums that were read from a hint are numbers that audits could have given.
    pub fn is_sound(&self) -> bool {
        let sums = self.steps.iter().flat_map(|sums| [sums.losses, sums.squares]);
        sums.chain([self.weight, self.row_shares]).all(|sum| (0.0..1e6).contains(&sum))
    }

    pub fn mean(&self, step: usize) -> f32 {
        self.steps[step].losses / self.weight.max(1.0)
    }

    /// The sum of the losses at `step`, plus so many of that sum's standard errors.
    pub fn upper_sum(&self, step: usize, standard_errors: f32) -> f32 {
        let Sums { losses, squares } = self.steps[step];
        let variance = (squares - losses * self.mean(step)).max(0.0);
        losses + standard_errors * variance.sqrt()
    }

    /// The same, for showing that the mean loss is under `allowed_loss`.
    ///
    /// Audits that have seen no miss have no variance, yet at top 1 eighteen in a row see none one time
    /// in ten when the recall is 0.88. So the variance is taken to be at least what it would be if
    /// rows were missed independently at the allowed rate, as in a score test.
    pub fn cautious_sum(&self, step: usize, standard_errors: f32, allowed_loss: f32) -> f32 {
        let least_error = (allowed_loss * self.row_shares).sqrt();
        let by_chance = self.steps[step].losses + standard_errors * least_error;
        by_chance.max(self.upper_sum(step, standard_errors))
    }
}

/// The lowest step at which, and above which, `is_enough` holds. Full effort is always enough.
pub(super) fn least_step(is_enough: impl Fn(usize) -> bool) -> u8 {
    let too_low = (0..Effort::FULL.step()).rfind(|&step| !is_enough(step));
    too_low.map_or(0, |step| step as u8 + 1)
}
