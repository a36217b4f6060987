//! Applies each query's `limit.distinct` to the answers of a request.

use std::time::Duration;

use super::{Collapse, OWN_POINT, OutputRequest, QueryRequest};
use crate::{Answer, Phase, QueryOutcome, Tally};

/// What is left to do to the answers of a request: for each query that collapses, its number and its candidates.
pub struct Collapsing(Vec<(usize, Collapse, usize)>);

impl Collapsing {
    /// `None` unless one of the queries of `request` has `limit.distinct`.
    pub fn of(request: &QueryRequest) -> Option<Self> {
        let all = request.0.iter().enumerate().filter_map(|(number, query)| {
            let OutputRequest::Rows { limit, .. } = query.output else { return None };
            Some((number, query.trim.as_ref()?.collapse?, limit))
        });
        Some(Self(all.collect())).filter(|it| !it.0.is_empty())
    }

    /// Thins the [finished](QueryRequest::finish) answers. `clock` times that for a profile.
    pub fn apply(&self, mut outcome: QueryOutcome, clock: impl Fn() -> Duration) -> QueryOutcome {
        for &(number, collapse, candidates) in &self.0 {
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
        outcome
    }
}
