//! From the audits of one class of query, to the effort for each target.
//!
//! A query's *loss* is the share of its true answer that it missed. A target allows a mean loss, and
//! is given the least effort at which audits show that. The effort is raised by the first audit that
//! speaks against it. It is lowered only on stronger evidence, in steps, so it seldom changes.
//!
//! Long experience of easy queries must not outweigh a few hard ones. So a CUSUM test watches for a
//! run of audits that are worse than the evidence predicts. Such a *surprise* discards all but the
//! last few audits.

use freshet_model::RecallTarget;
use freshet_search::Effort;
use serde::{Deserialize, Serialize};

use super::losses::{ByStep, Losses, least_step};
use super::steps::{Steps, allowed_loss};

/// The evidence is about this many audits. That measures even top 1, where a query's recall is 0 or
/// 1, to about 0.01.
const LONG_MEMORY: f32 = 256.0;
/// What is left after a surprise.
const SHORT_MEMORY: f32 = 6.0;

/// An answer with less than half of its rows counts as this loss, so that at a target of 0.95 fewer
/// than 1 in 100 are that poor. Where rows have many copies, an answer is all or nothing.
const POOR_LOSS: f32 = 6.0;
/// In a shorter answer than this, one or two misses would already make it poor.
const MIN_POOR_DEPTH: usize = 5;

/// Raising the effort takes the mean loss to be this many standard errors higher, and assumes this
/// many further audits without loss. One unlucky query then does not make all the others costly.
const RAISING: (f32, f32) = (1.0, 4.0);
/// Lowering takes more standard errors, and assumes this much loss that no audit has happened to see.
const LOWERING: (f32, f32) = (1.5, 0.4);
/// The effort is lowered once in so many audits at most.
const LOWERING_INTERVAL: u64 = 6;

/// The test for a surprise adds up what each loss exceeds this multiple of the mean by, less a margin.
const EXPECTED_LOSS: (f32, f32) = (1.5, 0.04);
/// A sum of this much is a surprise at top 1: three misses in close succession. Deeper answers vary
/// less, so less is needed, down to the second number.
const SURPRISE: (f32, f32) = (2.5, 0.5);
/// From this share of a surprise, audits are made in quick succession to settle the matter.
const SUSPICION: f32 = 0.3;

/// A class with fewer audits than this goes by what all classes have shown together.
const SCANT_AUDITS: f32 = 16.0;

/// From this audit on, each counts the same towards the reported recall.
const FULL_WEIGHT_AUDITS: u64 = 24;

/// What one audit found.
#[derive(Clone, Debug)]
pub(crate) struct Audit {
    /// The rows in the true answer.
    pub depth: usize,
    /// The query's recall at each step of effort.
    pub recalls: ByStep,
    /// The effort with which its client was answered.
    pub served: Effort,
}

/// What is known of one class of query on one vector attribute.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Evidence {
    held: Steps,
    lasting: Losses,
    served: Served,
    /// Inherited ones included.
    audits: u64,
    #[serde(skip)]
    recent: Losses,
    /// The test's sum for each step, as a share of a surprise.
    #[serde(skip)]
    excess: ByStep,
}

/// The mean recall of the answers that clients were really given. No effort is chosen by it, so it
/// does not flatter the choice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Served {
    recall: f32,
    weight: f32,
}

impl Served {
    fn add(&mut self, recall: f32, weight: f32) {
        self.weight = self.weight * (1.0 - 1.0 / LONG_MEMORY) + weight;
        self.recall += (recall - self.recall) * weight / self.weight;
    }
}

impl Audit {
    pub(super) fn losses(&self) -> ByStep {
        let is_poor = |recall| recall < 0.5 && self.depth >= MIN_POOR_DEPTH;
        self.recalls.map(|recall| if is_poor(recall) { POOR_LOSS } else { 1.0 - recall })
    }
}

impl Evidence {
    /// The efforts that it has settled on.
    pub fn held(&self) -> Steps {
        self.held
    }

    /// The least efforts that its audits do not speak against.
    pub fn needed(&self) -> Steps {
        let (mut steps, losses) = (Steps::default(), &self.lasting);
        for target in RecallTarget::all() {
            let allowed = allowed_loss(target) * (losses.weight + RAISING.1);
            steps[target.number()] = least_step(|at| losses.upper_sum(at, RAISING.0) <= allowed);
        }
        steps
    }

    pub fn losses(&self) -> &Losses {
        &self.lasting
    }

    pub fn served_recall(&self) -> f32 {
        self.served.recall
    }

    pub fn audits(&self) -> u64 {
        self.audits
    }

    pub fn is_scant(&self) -> bool {
        self.lasting.weight < SCANT_AUDITS
    }

    /// Whether its last audits may be the start of a surprise.
    pub fn is_in_doubt(&self) -> bool {
        self.excess.iter().any(|&excess| excess >= SUSPICION)
    }

    pub fn is_sound(&self) -> bool {
        let is_on_ladder = self.held.iter().all(|&step| usize::from(step) < Effort::STEPS);
        let is_recall = (0.0..=1.001).contains(&self.served.recall) && self.served.weight < 1e9;
        is_on_ladder && is_recall && self.lasting.is_sound() && self.lasting.weight >= 1.0
    }

    /// Makes its audits so far count as no more than `weight` of them.
    pub fn discount(&mut self, weight: f32) {
        self.lasting.discount(weight);
    }

    /// Takes in an audit, and says whether it was a surprise. While the evidence is scant it starts
    /// from `guess`. Down to the `usual` efforts, it goes faster than below them.
    pub fn add(&mut self, audit: &Audit, guess: Steps, usual: Steps) -> bool {
        if self.is_scant() {
            self.held = guess;
        }
        let losses = audit.losses();
        let is_surprise = self.test_for_surprise(&losses, audit.depth);
        self.audits = self.audits.saturating_add(1);
        self.recent.add(&losses, audit.depth, SHORT_MEMORY);
        self.lasting.add(&losses, audit.depth, LONG_MEMORY);
        // A class's first audits come while its effort is still high, and stand for few queries.
        self.served
            .add(audit.recalls[audit.served.step()], self.audits.min(FULL_WEIGHT_AUDITS) as f32);
        if is_surprise {
            self.lasting = self.recent.clone();
            self.excess.fill(0.0);
        }
        let (needed, mut of_lower_target) = (self.needed(), 0);
        for (number, target) in RecallTarget::all().enumerate() {
            let mut step = self.held[number];
            if self.audits.is_multiple_of(LOWERING_INTERVAL) {
                step = self.lower(step, target, usual[number]);
            }
            // Each target is lowered at its own pace, and a higher one must never get less effort.
            self.held[number] = step.max(needed[number]).max(of_lower_target);
            of_lower_target = self.held[number];
        }
        is_surprise
    }

    fn test_for_surprise(&mut self, losses: &ByStep, depth: usize) -> bool {
        if self.lasting.weight <= SHORT_MEMORY {
            return false;
        }
        let surprise = (SURPRISE.0 / (depth.max(1) as f32).sqrt()).max(SURPRISE.1);
        // Below the lowest effort in use losses are large and erratic, and harm nobody.
        let lowest = usize::from(self.held[0]);
        self.excess[..lowest].fill(0.0);
        for (step, loss) in losses.iter().enumerate().skip(lowest) {
            let expected = EXPECTED_LOSS.0 * self.lasting.mean(step) + EXPECTED_LOSS.1;
            // One outlier is no change in the queries, so no audit is a surprise by itself.
            let change = ((loss.min(1.0) - expected) / surprise).min(0.5);
            self.excess[step] = (self.excess[step] + change).max(0.0);
        }
        self.excess.iter().any(|&excess| excess >= 1.0)
    }

    fn lower(&self, held: u8, target: RecallTarget, usual: u8) -> u8 {
        let allowed = allowed_loss(target) * self.lasting.weight;
        let loss_at = |step| self.lasting.cautious_sum(step, LOWERING.0, allowed_loss(target));
        let proven = least_step(|step| loss_at(step) + LOWERING.1 <= allowed);
        if proven >= held {
            return held;
        }
        // One outlier can raise it far, so it comes back half of the way at a time.
        proven.max(usual).midpoint(held).min(held - 1)
    }
}
