//! The search of one part, and the later reading of those of its rows that have won a place.

use std::time::Duration;

use freshet_format::{ReadError, Reader};
use freshet_governor::release;
use freshet_model::{
    Field, Filter, Float, Id, Output, Phase, Projection, Query, Ranking, Row, Scalar, Score, Worth,
};
use freshet_vector::Bound;
use serde::{Deserialize, Serialize};

use super::Partial;
use super::hits::{Hit, Hits, SortKey};
use super::proximity::bounded_vector;
use crate::query::Work;
use crate::query::rows::Reading;
use crate::query::scored::DocumentScorer;
use crate::query::totals::Totals;
use crate::{Profiler, Search, Snapshot};

/// What a shortlist keeps of each row beside its id, with room to spare.
const LISTED_ROW_BYTES: u64 = 128;

/// Where a part stands among the others.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Seat {
    /// Of rows that tie even in their ids, the one whose part has the lower number ranks first.
    pub number: u32,
    /// Whether it comes after the part that the query's cursor is from. A row with the cursor's own
    /// distance and id is then still to be returned.
    pub follows_cursor: bool,
}

/// One query on one part, in progress.
pub struct PartSearch {
    search: Search,
    part: u32,
    order: Order,
    /// Those of `limit.per`.
    grouped: Vec<Field>,
    takes_bound: bool,
    profiler: Option<Box<Profiler>>,
}

/// How a row's [`SortKey`]s are found.
enum Order {
    Distance,
    Fields(Vec<(Field, bool)>),
    /// With a scorer if it reads attributes, since such scores are ranked by more digits than they show.
    Score(Option<Box<DocumentScorer>>),
}

impl PartSearch {
    /// Plans `query`. If that has keywords, `snapshot` must have the [statistics](super::Statistics::apply) of all parts.
    pub fn new(snapshot: Snapshot, mut query: Query, seat: Seat) -> Self {
        let takes_bound = bounded_vector(&query).is_some();
        let (mut order, mut grouped) = (Order::Distance, Vec::new());
        if let Output::Rows { ranking, offset, limit, projection } = &mut query.output {
            // Any of the rows before the page may be this part's.
            (*offset, *limit) = (0, offset.saturating_add(*limit));
            *projection = Projection::default();
            order = Order::new(ranking, &snapshot, projection);
            if let Ranking::PerGroup { fields, .. } = ranking {
                grouped.clone_from(fields);
                projection.widen(fields.iter().copied());
            }
        }
        // The searches that try the best rows first would not know of the cursor's row.
        let plan = if seat.follows_cursor { Search::filtering_first } else { Search::new };
        let mut search = plan(snapshot, query);
        let page = match &mut search.work {
            Work::Nearest(_, page) => Some(page),
            Work::Staged(work) => Some(&mut work.0.page),
            _ => None,
        };
        if let Some(page) = page {
            page.includes_cursor = seat.follows_cursor;
        }
        Self { search, part: seat.number, order, grouped, takes_bound, profiler: None }
    }

    /// Has an approximate search keep within the [bound](Partial::bound) of another part, if there is one
    /// yet. That changes no merged answer.
    #[must_use]
    pub fn within(mut self, bound: Option<Bound>) -> Self {
        if let Work::Nearest(search, _) = &mut self.search.work
            && let Some(bound) = bound.filter(|_| self.takes_bound)
        {
            search.keep_within(bound);
        }
        self
    }

    /// Has its partial answer hold a profile, if there is a `profiler`.
    #[must_use]
    pub fn profiled(self, profiler: Option<Profiler>) -> Self {
        Self { profiler: profiler.map(Box::new), ..self }
    }

    /// As [`Search::cost`].
    pub fn cost(&self) -> Duration {
        self.search.cost()
    }

    /// As [`Search::run`]. The shortlist stays with the part.
    pub fn run(&mut self, reader: &Reader) -> Result<(Partial, Shortlist), ReadError> {
        self.profiler.iter_mut().for_each(|it| it.resume());
        let (mut partial, shortlist) = match self.search.work {
            Work::Aggregates(_) | Work::Groups(_) => {
                self.search.begin(reader, self.profiler.as_deref_mut())?;
                let totals = self.add_up(reader);
                let groups = totals.as_ref().ok().map(|it| it.groups.len());
                self.profiler.iter_mut().for_each(|it| it.lap(Phase::Aggregate, groups));
                (Partial { totals: totals?, ..Partial::default() }, Shortlist::default())
            }
            _ => self.rank(reader)?,
        };
        self.profiler.iter_mut().for_each(|it| partial.profile = it.take());
        Ok((partial, shortlist))
    }

    fn add_up(&mut self, reader: &Reader) -> Result<Totals, ReadError> {
        let Search { scope, work, .. } = &mut self.search;
        let totals = match work {
            Work::Aggregates(aggregates) => aggregates.totals(scope, reader),
            Work::Groups(groups) => groups.totals(scope, reader),
            _ => unreachable!("it has been seen to aggregate"),
        };
        let totals = totals.inspect_err(|_| scope.window.slide(reader))?;
        scope.window.release_kept();
        Ok(totals)
    }

    fn rank(&mut self, reader: &Reader) -> Result<(Partial, Shortlist), ReadError> {
        let rows = self.search.run_with(reader, self.profiler.as_deref_mut())?.into_rows();
        let hits = Vec::from_iter(rows.into_iter().zip(0..).map(|(row, at)| self.hit(row, at)));
        let ranking = match std::mem::replace(&mut self.search.work, Work::Nothing) {
            Work::Reading(reading) => Some(reading),
            _ => None,
        };
        let bound = self.search.bound.filter(|_| self.takes_bound);
        let shortlist = Shortlist { ids: hits.iter().map(|hit| hit.id.clone()).collect(), ranking };
        Ok((Partial { hits: Hits(hits), bound, ..Partial::default() }, shortlist))
    }

    fn hit(&self, Row { document, distance, .. }: Row, position: u32) -> Hit {
        let value = |field: Field| document.scalar(field).cloned();
        let number =
            |number, descending| SortKey::new(Some(Scalar::Float(Float(number))), descending);
        let shown = distance.map_or(0.0, |it| it.to_f64());
        let keys = match &self.order {
            Order::Distance => vec![number(shown, false)],
            Order::Fields(keys) => keys.iter().map(|it| SortKey::new(value(it.0), it.1)).collect(),
            Order::Score(None) => vec![number(shown, true)],
            Order::Score(Some(scorer)) => {
                let worth = scorer.long_worth(&document).unwrap_or(Worth::from(shown));
                // Its texts were read only for that.
                release(document.logical_bytes());
                worth.digits().map(|digit| number(digit, true)).into()
            }
        };
        let group = self.grouped.iter().copied().map(value).collect();
        Hit { id: document.id, distance, part: self.part, position, keys, group, unused: None }
    }
}

impl Order {
    /// Also adds the fields that it needs to `projection`.
    fn new(ranking: &Ranking, snapshot: &Snapshot, projection: &mut Projection) -> Self {
        let is_valued =
            |leaf: &Score| matches!(leaf, Score::Attribute { .. } | Score::Distance(..));
        let keys = match ranking {
            Ranking::PerGroup { ranking, .. } => return Self::new(ranking, snapshot, projection),
            Ranking::Nearest { .. } | Ranking::Multi(_) => return Self::Distance,
            Ranking::Score(score) if score.leaves().into_iter().any(is_valued) => {
                projection.widen(score.fields());
                return Self::Score(Some(Box::new(DocumentScorer::new(snapshot, score.clone()))));
            }
            Ranking::Score(_) => return Self::Score(None),
            Ranking::Field { field, descending } => vec![(*field, *descending)],
            Ranking::Fields(keys) => keys.clone(),
        };
        projection.widen(keys.iter().map(|key| key.0));
        Self::Fields(keys)
    }
}

/// The rows that one part has offered.
#[derive(Default)]
pub struct Shortlist {
    ids: Vec<Id>,
    /// Where they are, if the search knows. That spares looking their ids up, which takes a cold part
    /// further rounds.
    ranking: Option<Box<Reading>>,
}

impl Shortlist {
    /// Roughly the memory that it takes.
    pub fn resident_bytes(&self) -> u64 {
        self.ids.iter().map(|id| LISTED_ROW_BYTES + id.0.logical_bytes()).sum()
    }

    /// A search of the same `snapshot` for the rows at `positions`, which it returns in any order.
    pub fn fetch(&self, snapshot: Snapshot, positions: &[u32], projection: Projection) -> Search {
        let first = positions.iter().min().map_or(0, |first| *first as usize);
        let run = first..first + positions.len();
        if let Some(ranking) = &self.ranking
            && positions.iter().all(|position| run.contains(&(*position as usize)))
        {
            return Search::rereading(snapshot, ranking, run, projection);
        }
        let ids = positions.iter().filter_map(|position| self.ids.get(*position as usize));
        Self::fetch_by_id(snapshot, ids, projection)
    }

    /// The same for the rows with these `ids`, which needs no earlier search.
    pub fn fetch_by_id<'a>(
        snapshot: Snapshot,
        ids: impl Iterator<Item = &'a Id>,
        projection: Projection,
    ) -> Search {
        let mut ids = Vec::from_iter(ids.map(|id| id.0.clone()));
        ids.sort_unstable();
        let ranking = Ranking::Field { field: Field::Id, descending: false };
        let output = Output::Rows { ranking, offset: 0, limit: ids.len(), projection };
        Search::new(snapshot, Query { filter: Some(Filter::In(Field::Id, ids)), output })
    }
}
