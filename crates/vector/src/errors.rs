//! Turns an estimate into an [entry](Entry), which says how far it may be from the true distance.

use crate::codes::{NEGLIGIBLE_LENGTH, ROUNDING, RoundedQuery};
use crate::index::{Directory, Index, RefinementLayout};
use crate::leeway::Leeway;
use crate::shortlist::{Cutoff, Entry};

/// A certain search takes each code's error to be at least this share of the worst. Few rows err by
/// more, and those still have over four deviations.
const WORST_SHARE: f32 = 0.7;
/// Covers the part of an entry's slack that grows with its estimate, and the quick test's own rounding.
const LEEWAY: f32 = 1.0 + 4.0 * ROUNDING;

/// How far the estimates of one query in one segment may be off.
pub struct Errors {
    /// The uncertainty that comes from a code, for each unit of its scale, and that from the query.
    of_code: f32,
    of_query: f32,
    least_slack: f32,
    /// Rounding moves the query off a row that equals it. That row's estimate is then at most
    /// its slack, plus this for each unit of its scale, and it stays whatever else is found.
    own_margin: f32,
}

impl Errors {
    /// Those of the codes of an `index`.
    pub fn new(index: &Index, query: &RoundedQuery, leeway: Leeway) -> Self {
        let Directory { code_error, worst_code_error, refinements, .. } = index.directory;
        let deviations = refinements.map_or(leeway.of_code(), |_| leeway.of_refined_code()[0]);
        Self::of(index, query, (leeway, deviations), [code_error, worst_code_error.unwrap_or(0.0)])
    }

    /// Those that are left after its refinements, if it has any.
    pub fn refined(index: &Index, query: &RoundedQuery, leeway: Leeway) -> Option<Self> {
        let RefinementLayout { error, worst_error, .. } = index.directory.refinements?;
        Some(Self::of(index, query, (leeway, leeway.of_refined_code()[1]), [error, worst_error]))
    }

    fn of(
        index: &Index,
        query: &RoundedQuery,
        (leeway, deviations): (Leeway, f32),
        [typical, worst]: [f32; 2],
    ) -> Self {
        let typical =
            typical.max(if leeway == Leeway::Certain { WORST_SHARE * worst } else { 0.0 });
        let reach = index.directory.reach(deviations);
        Self {
            of_code: reach * typical,
            of_query: reach * query.error,
            least_slack: (query.error + NEGLIGIBLE_LENGTH).powi(2)
                + ROUNDING * query.squared_length,
            own_margin: 2.0 * query.error * worst,
        }
    }

    pub fn entry(&self, segment: u32, row: u32, estimate: f32, scale: f32) -> Entry {
        let slack = self.least_slack + ROUNDING * estimate.max(0.0);
        let may_be_own = estimate <= slack + self.own_margin * scale;
        let slack = if may_be_own { slack.max(estimate) } else { slack };
        let uncertainty = self.of_code * scale + self.of_query;
        Entry { segment, row, estimate, uncertainty, slack, unrefined: None }
    }

    /// A margin for each unit of scale, and a limit that no estimate which `cutoff` admits exceeds by more.
    pub fn quick_test(&self, cutoff: Cutoff) -> (f32, f32) {
        if !cutoff.radius.is_finite() {
            return (0.0, f32::INFINITY);
        }
        let reserve = cutoff.widening() * cutoff.radius;
        let limit = cutoff.radius.powi(2) + reserve * self.of_query + self.least_slack;
        (LEEWAY * (reserve * self.of_code).max(self.own_margin), LEEWAY * limit)
    }
}
