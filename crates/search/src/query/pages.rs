//! Later pages of an approximate ranking, which neither repeat nor skip a row of the earlier ones.
//!
//! A deeper search can find a row that a shallower one missed. To cut a page out of its answer by
//! position would skip that row, and repeat the one that it has pushed back. So a page has the nearest
//! rows of the deeper search that the earlier pages did not have. Searches are repeatable, which is how
//! it knows what those were.

use std::collections::BTreeSet;

use freshet_governor::release;
use freshet_model::{Field, Filter, Id, Output, Projection, Query, Ranking, Row};

use super::rows::ResultPage;
use super::staged::{Stages, resident_bytes};

/// One search stands for all the pages before a page, unless a search has lately found more rows that
/// were missed than one page holds, as it can among copies. So this many are worked out one by one.
const REPLAYED_PAGES: usize = 3;

pub(super) struct Pages {
    ranking: Ranking,
    filter: Option<Filter>,
    page: ResultPage,
    /// How many rows there are up to the end of each page that is still to be worked out, the last first.
    ends: Vec<usize>,
    /// The rows of the pages so far, and those of the latest.
    given: BTreeSet<Id>,
    latest: Vec<Id>,
}

impl Pages {
    /// `ranking` is by `ANN`, and `page` is not empty.
    pub fn new(ranking: Ranking, filter: Option<Filter>, page: ResultPage) -> Self {
        let ends = (1..=page.end()).rev().step_by(page.limit).take(REPLAYED_PAGES + 2).collect();
        Self { ranking, filter, page, ends, given: BTreeSet::new(), latest: Vec::new() }
    }
}

impl Stages for Pages {
    fn query(&self) -> Query {
        if let Some(&limit) = self.ends.last() {
            let (ranking, projection) = (self.ranking.clone(), Projection::default());
            let output = Output::Rows { ranking, offset: 0, limit, projection };
            return Query { filter: self.filter.clone(), output };
        }
        // Only the page's own rows are read in full.
        let ranking = self.ranking.ungrouped().clone().made_exact();
        let (limit, projection) = (self.latest.len(), self.page.projection.clone());
        let filter = Filter::In(Field::Id, self.latest.iter().map(|id| id.0.clone()).collect());
        Query {
            filter: Some(filter),
            output: Output::Rows { ranking, offset: 0, limit, projection },
        }
    }

    fn absorb(&mut self, found: Vec<Row>) -> Option<Vec<Row>> {
        let Some(end) = self.ends.pop() else { return Some(found) };
        release(resident_bytes(&found));
        let new =
            found.into_iter().map(|row| row.document.id).filter(|it| !self.given.contains(it));
        self.latest = new.take(end - self.given.len()).collect();
        self.latest.sort_unstable();
        self.given.extend(self.latest.iter().cloned());
        // A short page is the last, so any page after it is empty.
        let is_over = !self.ends.is_empty() && self.given.len() < end;
        (is_over || self.latest.is_empty()).then(Vec::new)
    }
}
