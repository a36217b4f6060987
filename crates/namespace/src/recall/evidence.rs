//! What the audits of one class of query have shown: a moving mean of their recall.

/// The reported recall is the mean of about this many audits. That measures even top 1, where a
/// query's recall is 0 or 1, to about 0.01.
const MEMORY: u64 = 256;

/// A class with this many audits would have every query audited, if audits were free.
const EAGER_AUDITS: f32 = 16.0;

/// What is known of one class of query on one vector attribute.
#[derive(Clone, Debug, Default)]
pub(super) struct Evidence {
    pub audits: u64,
    pub recall: f32,
}

impl Evidence {
    /// How much another audit is worth: the share of its queries that the class would like audited.
    pub fn eagerness(&self) -> f32 {
        EAGER_AUDITS / self.audits.clamp(1, MEMORY) as f32
    }

    /// Takes in the `recall` that one audit found.
    pub fn add(&mut self, recall: f32) {
        self.audits += 1;
        self.recall += (recall - self.recall) / self.audits.min(MEMORY) as f32;
    }
}
