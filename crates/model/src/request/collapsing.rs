//! Takes out of a request's answers the near-copies that `limit.distinct` leaves out, and the
//! [excluded parts](super::withholding) of `json` values.

use std::collections::BTreeSet;
use std::time::Duration;

use super::withholding::withhold;
use super::{Attributes, Collapse, OWN_POINT, OutputRequest, QueryRequest};
use crate::{Answer, Phase, QueryOutcome, Tally};

/// What is left to do to the answers of a request.
pub struct Collapsing {
    /// For each query that collapses, its number and its candidates.
    collapses: Vec<(usize, Collapse, usize)>,
    /// For each that excludes names with dots, its number and those.
    withheld: Vec<(usize, BTreeSet<String>)>,
}

impl Collapsing {
    /// `None` unless one of the queries of `request` has `limit.distinct`, or may exclude a path.
    pub fn of(request: &QueryRequest) -> Option<Self> {
        let all = request.0.iter().enumerate().filter_map(|(number, query)| {
            let OutputRequest::Rows { limit, .. } = query.output else { return None };
            Some((number, query.trim.as_ref()?.collapse?, limit))
        });
        let withheld = request.0.iter().enumerate().filter_map(|(number, query)| {
            let OutputRequest::Rows { attributes: Attributes::Except(names), .. } = &query.output
            else {
                return None;
            };
            let paths = BTreeSet::from_iter(names.iter().filter(|it| it.contains('.')).cloned());
            (!paths.is_empty()).then_some((number, paths))
        });
        Some(Self { collapses: all.collect(), withheld: withheld.collect() })
            .filter(|it| !it.collapses.is_empty() || !it.withheld.is_empty())
    }

    /// Thins the [finished](QueryRequest::finish) answers. `clock` times that for a profile.
    pub fn apply(&self, mut outcome: QueryOutcome, clock: impl Fn() -> Duration) -> QueryOutcome {
        for &(number, collapse, candidates) in &self.collapses {
            let Some(Answer::Rows(rows)) = outcome.answers.get_mut(number) else { continue };
            let (may_have_more, began) = (rows.len() == candidates, clock());
            *rows = collapse.cut(std::mem::take(rows).into_iter(), OWN_POINT);
            if let Some(profile) = outcome.notes.as_mut().and_then(|it| it.profile.as_mut()) {
                let tally = Tally::of_run(rows.len(), clock() - began);
                profile.add((Phase::Collapse, Some(number)), tally);
            }
            if may_have_more && rows.len() < collapse.limit {
                outcome.notes.get_or_insert_default().lacks_candidates = true;
            }
        }
        for (number, names) in &self.withheld {
            if let Some(Answer::Rows(rows)) = outcome.answers.get_mut(*number) {
                withhold(rows, &outcome.schema, names);
            }
        }
        outcome
    }
}
