//! From all the audits of one vector attribute, to an effort for each class of query and each target.
//!
//! The starting effort is safe for the hardest data that we know, and costs several times what
//! ordinary data needs. Most namespaces have too few queries to earn each class its own
//! [evidence](super::evidence) soon. So audits are also *pooled* across classes, as a number of steps
//! from each class's usual effort. A handful of them then speak for every class that has few of its
//! own, though never against those few.

use std::collections::BTreeMap;

use freshet_model::RecallTarget;
use freshet_search::{Effort, QueryClass};
use serde::{Deserialize, Serialize};

use super::evidence::{Audit, Evidence};
use super::losses::{Losses, least_step};
use super::steps::{Steps, allowed_loss, greater, starting_steps, usual_steps};

/// Until the pool has this many audits, no class gets less than the starting effort.
const MIN_POOLED_AUDITS: f32 = 6.0;
/// An audit of fewer rows than this counts for less towards that: a third, at top 1.
const TELLING_DEPTH: f32 = 10.0;
const POOL_MEMORY: f32 = 32.0;
const POOL_STANDARD_ERRORS: f32 = 0.5;
/// From this many audits on, the pool may suggest up to so many steps less than the usual effort.
const CONVINCING_POOL: f32 = POOL_MEMORY / 2.0;
const STEPS_BELOW_USUAL: usize = 2;

/// A class with this many audits would have every query audited, if audits were free.
const EAGER_AUDITS: f32 = 8.0;
/// Each step of effort costs about this much more, so there is this much more for audits to save.
const STEP_COST: f32 = 1.3;
/// The eagerness of a class that has no audit.
const NEW_CLASS_EAGERNESS: f32 = 16.0;
/// The eagerness where a few audits will save the most, or may mend the most.
const URGENT_EAGERNESS: f32 = 256.0;

/// When the queries drift, each class's evidence counts as no more than this many audits.
const DRIFTED_WEIGHT: f32 = 4.0;

/// What is known of one vector attribute.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Controller {
    /// Indexed as [`step_at`] says.
    pool: Losses,
    /// The audits that have been pooled since the queries last drifted.
    pooled_audits: f32,
    /// By the number of the class.
    classes: BTreeMap<usize, Evidence>,
    /// Otherwise it has only a hint, or nothing.
    #[serde(skip)]
    is_audited_here: bool,
}

impl Controller {
    pub fn is_audited_here(&self) -> bool {
        self.is_audited_here
    }

    /// The classes that have been audited, with their evidence.
    pub fn classes(&self) -> impl Iterator<Item = (QueryClass, &Evidence)> {
        QueryClass::all().filter_map(|class| Some((class, self.classes.get(&class.number())?)))
    }

    /// Whether one that was read from a hint can be used.
    pub fn is_sound(&self) -> bool {
        self.pool.is_sound() && self.classes.values().all(Evidence::is_sound)
    }

    /// Takes in an audit, and says whether it was a surprise.
    pub fn add(&mut self, class: QueryClass, audit: &Audit) -> bool {
        self.is_audited_here = true;
        let losses = audit.losses();
        let shifted = std::array::from_fn(|index| losses[step_at(class, index)]);
        self.pool.add(&shifted, audit.depth, POOL_MEMORY);
        self.pooled_audits += (audit.depth as f32 / TELLING_DEPTH).sqrt().min(1.0);
        let guess = self.guess(class);
        let evidence = self.classes.entry(class.number()).or_default();
        evidence.add(audit, guess, usual_steps(class))
    }

    /// The queries look unlike those that were audited. It goes back to the starting effort until a
    /// few new audits are in. Queries that drift all the time are heeded only now and then.
    pub fn doubt(&mut self) -> bool {
        let is_heeded = self.pool.weight >= POOL_MEMORY;
        if is_heeded {
            (self.pool, self.pooled_audits) = (Losses::default(), 0.0);
            self.classes.values_mut().for_each(|evidence| evidence.discount(DRIFTED_WEIGHT));
        }
        is_heeded
    }

    /// The efforts for `class`.
    pub fn steps(&self, class: QueryClass) -> Steps {
        match self.classes.get(&class.number()) {
            None => self.guess(class),
            Some(evidence) if evidence.is_scant() => greater(evidence.needed(), self.guess(class)),
            Some(evidence) => evidence.held(),
        }
    }

    /// How much another audit is worth: the share of its queries that `class` would like audited.
    pub fn eagerness(&self, class: QueryClass) -> f32 {
        match self.classes.get(&class.number()) {
            _ if self.is_starting() => URGENT_EAGERNESS,
            None => NEW_CLASS_EAGERNESS,
            Some(evidence) if evidence.is_in_doubt() => URGENT_EAGERNESS,
            Some(evidence) => {
                let step = evidence.held()[RecallTarget::DEFAULT.number()];
                let eagerness =
                    STEP_COST.powi(step.into()) * EAGER_AUDITS / evidence.losses().weight;
                eagerness.min(NEW_CLASS_EAGERNESS)
            }
        }
    }

    /// Whether it has too few audits to leave the starting effort.
    pub fn is_starting(&self) -> bool {
        self.pooled_audits < MIN_POOLED_AUDITS
    }

    /// What the pool suggests for `class`: no more than its starting effort, and little less than its usual one.
    fn guess(&self, class: QueryClass) -> Steps {
        let (mut steps, usual) = (starting_steps(class), usual_steps(class));
        if self.is_starting() {
            return steps;
        }
        let may_go_below = self.pool.weight >= CONVINCING_POOL && !class.is_all_or_nothing();
        let below_usual = if may_go_below { STEPS_BELOW_USUAL as u8 } else { 0 };
        for (number, target) in RecallTarget::all().enumerate() {
            let allowed = allowed_loss(target);
            let loss_at = |index| self.pool.cautious_sum(index, POOL_STANDARD_ERRORS, allowed);
            let index = least_step(|index| loss_at(index) <= allowed * self.pool.weight);
            let suggested = step_at(class, index.into()) as u8;
            let least = usual[number].saturating_sub(below_usual);
            steps[number] = suggested.max(least).min(steps[number]);
        }
        steps
    }
}

/// The step of `class` for which the pool's `index` stands.
fn step_at(class: QueryClass, index: usize) -> usize {
    let usual = usize::from(usual_steps(class)[RecallTarget::DEFAULT.number()]);
    Effort::from_step((usual + index).saturating_sub(STEPS_BELOW_USUAL)).step()
}
