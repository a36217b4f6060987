//! Turns an estimate into an [entry](Entry), which says how far it may be from the true distance.

use crate::codes::{NEGLIGIBLE_LENGTH, ROUNDING, RoundedQuery};
use crate::index::{Directory, Index, RefinementLayout};
use crate::kernels::Width;
use crate::leeway::Leeway;
use crate::shortlist::{Cutoff, Entry};

/// A certain search takes each code's error to be at least this share of the worst. Few rows err by
/// more, and those still have over four deviations.
const WORST_SHARE: f32 = 0.7;
/// Covers the part of an entry's slack that grows with its estimate, and the quick test's own rounding.
const LEEWAY: f32 = 1.0 + 4.0 * ROUNDING;
/// A scale gives its residual's length to a few percent. That is too rough for the [angle](Errors::sine) at
/// a row whose distance from the query is under this share of it.
const LEAST_ANGLED_SHARE: f32 = 0.5;
/// No row's uncertainty is lowered to less than this share.
const LEAST_SINE: f32 = 0.75;

/// What scoring says of one row. The distances are squared.
#[derive(Clone, Copy)]
pub struct Scored {
    pub centroid_distance: f32,
    pub estimate: f32,
    pub scale: f32,
}

/// How far the estimates of one query in one segment may be off.
pub struct Errors {
    /// A residual's length for each unit of its scale. `None` if the query is taken to lie straight across it.
    unit_length: Option<f32>,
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
        let errors = [code_error, worst_code_error.unwrap_or(0.0)];
        Self::of(index, query, (leeway, deviations), (index.directory.width, errors))
    }

    /// Those that are left after its refinements, if it has any.
    pub fn refined(index: &Index, query: &RoundedQuery, leeway: Leeway) -> Option<Self> {
        let RefinementLayout { error, worst_error, .. } = index.directory.refinements?;
        let deviations = leeway.of_refined_code()[1];
        Some(Self::of(index, query, (leeway, deviations), (Width::Two, [error, worst_error])))
    }

    fn of(
        index: &Index,
        query: &RoundedQuery,
        (leeway, deviations): (Leeway, f32),
        (width, [typical, worst]): (Width, [f32; 2]),
    ) -> Self {
        let typical =
            typical.max(if leeway == Leeway::Certain { WORST_SHARE * worst } else { 0.0 });
        let reach = index.directory.reach(deviations);
        let root = (index.directory.code_shape().dimensions() as f32).sqrt();
        // The highest targets, and searches that count as exact, keep the wider margins.
        let product = width.mean_product().filter(|_| leeway < Leeway::Wide);
        Self {
            unit_length: product.map(|it| it * root),
            of_code: reach * typical,
            of_query: reach * query.error,
            least_slack: (query.error + NEGLIGIBLE_LENGTH).powi(2)
                + ROUNDING * query.squared_length,
            own_margin: 2.0 * query.error * worst,
        }
    }

    pub fn entry(&self, segment: u32, row: u32, scored: Scored) -> Entry {
        let Scored { estimate, scale, .. } = scored;
        let slack = self.least_slack + ROUNDING * estimate.max(0.0);
        let may_be_own = estimate <= slack + self.own_margin * scale;
        let slack = if may_be_own { slack.max(estimate) } else { slack };
        let uncertainty = self.of_code * scale * self.sine(scored) + self.of_query;
        Entry { segment, row, estimate, uncertainty, slack, unrefined: None }
    }

    /// The share of the way from a row to the query that lies across the row's residual, if the row is
    /// as near as its estimate allows. A code's error is orthogonal to its residual, so only that share
    /// moves the estimate. The centroid, the row and the query make a triangle whose sides give it.
    fn sine(&self, Scored { centroid_distance, estimate, scale }: Scored) -> f32 {
        let Some(unit_length) = self.unit_length else { return 1.0 };
        let (length, square) =
            (unit_length * scale, estimate - self.of_code * scale * estimate.sqrt());
        let along = (length * length + square - centroid_distance) / (2.0 * length);
        let sine = (1.0 - along * along / square).max(LEAST_SINE * LEAST_SINE).sqrt();
        // A NaN fails this test.
        if square > (LEAST_ANGLED_SHARE * length).powi(2) { sine } else { 1.0 }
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
