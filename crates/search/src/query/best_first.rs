//! Tries a filter that must read rows on the best-ranked rows first.
//!
//! "Both words in one sentence" may leave half of a namespace to be read, and most of those rows then pass.
//! So rows are ranked under what the indexes can answer, and only the first few are tested. If too few
//! pass, the rest of the answer comes from a usual search.
//!
//! Every page makes the same attempts, and only stops sooner or later. So pages agree, even under `ANN`.

use std::collections::BTreeSet;

use freshet_model::{Field, Filter, Id, Output, Projection, Query, Ranking, Row};

use super::rows::ResultPage;
use crate::Snapshot;

/// How many rows each attempt ranks.
const DEPTHS: [usize; 2] = [64, 1024];
/// With fewer rows, to test them all costs little more than attempts that fail.
const MIN_ROWS: u64 = 8192;

pub(super) struct BestFirst {
    pub ranking: Ranking,
    filter: Filter,
    tested: BTreeSet<Id>,
    step: Step,
}

enum Step {
    Rank {
        attempt: usize,
    },
    Test {
        attempt: usize,
        ranked: Vec<Row>,
    },
    /// With the rows of the page's offset that are still to be passed over.
    Rest {
        offset: usize,
    },
}

impl BestFirst {
    pub fn suits(ranking: &Ranking, filter: &Filter, snapshot: &Snapshot) -> bool {
        reads_rows(filter)
            && snapshot.size().rows >= MIN_ROWS
            && !matches!(ranking, Ranking::Fields(_) | Ranking::PerGroup { .. })
    }

    pub fn new(ranking: Ranking, filter: Filter) -> Self {
        Self { ranking, filter, tested: BTreeSet::new(), step: Step::Rank { attempt: 0 } }
    }

    /// What to ask next.
    pub fn query(&self, needed: usize) -> Query {
        let whole_filter_and = |other| Filter::And(vec![other, self.filter.clone()]);
        let (filter, ranking, offset, limit) = match &self.step {
            Step::Rank { attempt } => {
                (relaxed(&self.filter, true), self.ranking.clone(), 0, DEPTHS[*attempt])
            }
            Step::Test { ranked, .. } => {
                let ids = ranked.iter().map(|row| &row.document.id);
                let untested = among(ids.filter(|id| !self.tested.contains(id)));
                let by_id = Ranking::Field { field: Field::Id, descending: false };
                (whole_filter_and(untested), by_id, 0, ranked.len())
            }
            Step::Rest { offset } => {
                let untested = Filter::Not(Box::new(among(self.tested.iter())));
                (whole_filter_and(untested), self.ranking.clone(), *offset, needed)
            }
        };
        let output = Output::Rows { ranking, offset, limit, projection: Projection::default() };
        Query { filter: Some(filter), output }
    }

    /// Takes in what [`Self::query`] `found`, after `known` rows of the answer. Gives the rows that come
    /// next, and whether they are the last.
    pub fn absorb(
        &mut self,
        found: Vec<Row>,
        known: usize,
        page: &mut ResultPage,
    ) -> (Vec<Row>, bool) {
        match std::mem::replace(&mut self.step, Step::Rest { offset: 0 }) {
            Step::Rank { attempt } => {
                self.step = Step::Test { attempt, ranked: found };
                (Vec::new(), false)
            }
            Step::Test { attempt, mut ranked } => {
                let is_all = ranked.len() < DEPTHS[attempt];
                self.tested.extend(ranked.iter().map(|row| row.document.id.clone()));
                let passed = BTreeSet::from_iter(found.iter().map(|row| &row.document.id));
                ranked.retain(|row| passed.contains(&row.document.id));
                ranked.truncate(page.end() - known);
                let known = known + ranked.len();
                // Where none has passed so far, matches are probably rare.
                if attempt + 1 < DEPTHS.len() && known > 0 {
                    self.step = Step::Rank { attempt: attempt + 1 };
                } else {
                    self.step = Step::Rest { offset: page.offset.saturating_sub(known) };
                    page.offset = page.offset.min(known);
                }
                (ranked, is_all || known == page.end())
            }
            Step::Rest { .. } => (found, true),
        }
    }
}

/// The rows that have one of these ids.
pub(super) fn among<'a>(ids: impl Iterator<Item = &'a Id>) -> Filter {
    let mut ids = Vec::from_iter(ids.map(|id| id.0.clone()));
    ids.sort_unstable();
    Filter::In(Field::Id, ids)
}

fn reads_rows(filter: &Filter) -> bool {
    match filter {
        Filter::And(parts) | Filter::Or(parts) => parts.iter().any(reads_rows),
        Filter::Not(inner) => reads_rows(inner),
        other => matches!(other, Filter::Value(..)),
    }
}

/// `filter`, with each test that reads a row decided for or against it.
fn relaxed(filter: &Filter, in_favour: bool) -> Filter {
    let each = |parts: &[Filter]| parts.iter().map(|part| relaxed(part, in_favour)).collect();
    match filter {
        Filter::And(parts) => Filter::And(each(parts)),
        Filter::Or(parts) => Filter::Or(each(parts)),
        Filter::Not(inner) => Filter::Not(Box::new(relaxed(inner, !in_favour))),
        Filter::Value(..) if in_favour => Filter::And(Vec::new()),
        Filter::Value(..) => Filter::Or(Vec::new()),
        other => other.clone(),
    }
}
