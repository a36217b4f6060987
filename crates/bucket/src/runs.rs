//! Whether a store's refusals come in runs, more than chance would have it. No clock, no I/O.
//!
//! A store that has run out of turns refuses several requests in a row. One that refuses a share at random does not.
//! So runs give a limit away even to a process that is seldom refused, which would otherwise keep far more than its share.
//!
//! This is a cumulative sum of the log of the likelihood ratio, as in the CUSUM test.

/// Under a limit, about this share of refusals directly follow another.
const IN_A_RUN: f64 = 0.6;
/// The runs must be this many times less likely by chance, as a power of e.
const CONVINCING: f64 = 10.0;
/// The weight of the latest gap in their mean.
const LATEST_GAP: f64 = 0.125;
/// So short a mean is often too high, and chance is given the benefit of that.
const MARGIN: f64 = 1.5;

#[derive(Default)]
pub(crate) struct Runs {
    last_refused: u64,
    /// In requests, from one run to the next.
    mean_gap: f64,
    evidence: f64,
}

impl Runs {
    /// Notes the refusal of the request that was sent as this `number`. True if the runs have now shown a limit.
    pub fn note_refusal(&mut self, number: u64) -> bool {
        let gap = number.abs_diff(std::mem::replace(&mut self.last_refused, number)) as f64;
        if gap > 1.0 {
            self.mean_gap += LATEST_GAP * (gap - 1.0 - self.mean_gap);
        }
        let by_chance = IN_A_RUN.min(MARGIN / self.mean_gap);
        let ratio =
            if gap > 1.0 { (1.0 - IN_A_RUN) / (1.0 - by_chance) } else { IN_A_RUN / by_chance };
        self.evidence = (self.evidence + ratio.ln()).max(0.0);
        let is_shown = self.evidence >= CONVINCING;
        if is_shown {
            self.evidence = 0.0;
        }
        is_shown
    }
}
