//! What the audits of one class of query have shown: its recall, and the effort that each target needs.
//!
//! A query's *loss* is the share of its true answer that it missed, and a target allows a mean loss.
//! For each target, a CUSUM test adds up what the losses exceed that by, and never goes below zero. So
//! long experience of easy queries does not outweigh a few hard ones. A large sum raises the effort.

use freshet_model::RecallTarget;
use freshet_search::Effort;

/// The reported recall is the mean of about this many audits. That measures even top 1, where a
/// query's recall is 0 or 1, to about 0.01.
const MEMORY: u64 = 256;

/// An answer with less than half of its rows counts as this loss, so that at a target of 0.95 fewer
/// than 1 in 100 are that poor. Where rows have many copies, an answer is all or nothing.
const POOR_LOSS: f32 = 6.0;
/// In a shorter answer than this, one or two misses would already make it poor.
const MIN_POOR_DEPTH: usize = 5;

/// A sum of this much raises the effort at top 1: three misses in close succession. Deeper answers vary
/// less, so less is needed, down to the second number.
const ALARMING_EXCESS: (f32, f32) = (2.5, 0.5);

/// A class with this many audits would have every query audited, if audits were free.
const EAGER_AUDITS: f32 = 16.0;

/// What one audit found.
#[derive(Clone, Debug)]
pub(crate) struct Audit {
    /// The rows in the true answer.
    pub depth: usize,
    /// The query's recall at each step of effort.
    pub recalls: [f32; Effort::STEPS],
    /// The effort with which its client was answered.
    pub served: Effort,
}

impl Audit {
    fn loss(&self, effort: Effort) -> f32 {
        let recall = self.recalls[effort.step()];
        if recall < 0.5 && self.depth >= MIN_POOR_DEPTH { POOR_LOSS } else { 1.0 - recall }
    }
}

/// What is known of one class of query on one vector attribute.
#[derive(Clone, Debug, Default)]
pub(super) struct Evidence {
    pub audits: u64,
    /// The mean recall of the answers that clients were really given.
    pub served_recall: f32,
    /// By the number of the target: the effort that audits have called for, and the test's sum at that
    /// effort, as a share of what would raise it.
    needed: [(Effort, f32); RecallTarget::COUNT],
}

impl Evidence {
    /// The effort for `target`. A higher target never gets less.
    pub fn effort(&self, target: RecallTarget) -> Effort {
        let needed = self.needed[..=target.number()].iter().map(|(effort, _)| *effort);
        needed.fold(Effort::for_target(target.share()), Effort::max)
    }

    /// How much another audit is worth: the share of its queries that the class would like audited.
    pub fn eagerness(&self) -> f32 {
        EAGER_AUDITS / self.audits.clamp(1, MEMORY) as f32
    }

    /// Takes in an audit, and says whether it has raised an effort.
    pub fn add(&mut self, audit: &Audit) -> bool {
        self.audits += 1;
        let difference = audit.recalls[audit.served.step()] - self.served_recall;
        self.served_recall += difference / self.audits.min(MEMORY) as f32;

        let (at_top_one, least) = ALARMING_EXCESS;
        let alarming = (at_top_one / (audit.depth.max(1) as f32).sqrt()).max(least);
        let mut has_raised = false;
        for target in RecallTarget::all() {
            let effort = self.effort(target);
            let (needed, excess) = &mut self.needed[target.number()];
            let allowed_loss = 1.0 - target.share() as f32;
            *excess = (*excess + (audit.loss(effort) - allowed_loss) / alarming).max(0.0);
            if *excess >= 1.0 {
                (*needed, *excess) = (Effort::from_step(effort.step() + 1), 0.0);
                has_raised |= *needed > effort;
            }
        }
        has_raised
    }
}
