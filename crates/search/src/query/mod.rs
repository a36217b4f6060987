//! Query execution. A [`Search`] selects the matching rows of every part, then ranks or adds them.
//!
//! Every stage works on all segments before it stops for missing blocks, so the number of rounds
//! does not grow with the number of segments.

mod aggregate;
mod best_first;
mod cells;
mod computed;
mod cursor;
mod facets;
mod forks;
mod groups;
mod highlight;
mod histogram;
mod lookup;
mod multi;
mod nearest;
mod ordered;
mod parallel;
pub(crate) mod partial;
mod profiler;
mod rows;
mod scope;
mod scored;
mod snippet;
mod spanning;
mod staged;
mod total;
mod totals;
mod values;

use std::ops::Range;
use std::time::Duration;

use freshet_format::{ReadError, Reader};
use freshet_model::{
    Answer, Document, Field, Filter, Grouping, Output, Phase, Profile, Projection, Query, Ranking,
    Row, Vectors,
};

use self::aggregate::Aggregates;
use self::best_first::BestFirst;
use self::computed::Computing;
use self::cursor::Resuming;
use self::groups::Groups;
pub use self::lookup::TestedRows;
use self::multi::ByMultiVector;
use self::nearest::ByDistance;
use self::ordered::ByField;
pub use self::profiler::Profiler;
use self::rows::{Reading, ResultPage};
use self::scope::Scope;
use self::scored::{ByScore, token_test_nanos};
use self::staged::Staged;
use self::total::Total;
use crate::predicate::{Prepared, Test};
use crate::scan::Window;
use crate::segment::Access;
use crate::{Bound, Snapshot};

/// Rough warm costs, in nanoseconds, for [`Search::cost`].
const RETURNED_ROW_NANOS: u64 = 400;
const DECODED_ROW_NANOS: u64 = 150;
const TESTED_VALUE_NANOS: u64 = 5_000;
const WALKED_ROW_NANOS: u64 = 4;
const TAIL_ROW_NANOS: u64 = 15;
/// While the tail lags, any query may have to parse its rows.
const LAGGING_BYTE_NANOS: u64 = 4;
const FILTERED_ROWS_PER_NANO: u64 = 32;
/// For work whose cost shows only as it goes, and which should never run on an async thread.
const UNFORESEEN_NANOS: u64 = 3_000_000;
const TEST_NANOS: u64 = 100;
const INTERVAL_NANOS: u64 = 100;

/// One query in progress. It keeps its place between rounds, so a long scan pins few blocks.
pub struct Search {
    scope: Scope,
    work: Work,
    is_approximate: bool,
    has_begun: bool,
    /// Where a ranking by distance has ended.
    bound: Option<Bound>,
}

enum Work {
    Nearest(Box<ByDistance>, ResultPage),
    Multi(Box<ByMultiVector>, ResultPage),
    Ordered(ByField, ResultPage),
    Scored(Box<ByScore>, ResultPage),
    /// The ranking is done, but the page's cursor has yet to be found in it.
    Resuming(Box<Resuming>, ResultPage),
    /// The ranking is done, and only the documents are left to read.
    Reading(Box<Reading>),
    Aggregates(Aggregates),
    Groups(Box<Groups>),
    /// A ranking that takes several simpler searches, and the one in progress.
    Staged(Box<(Staged, Search)>),
    /// Attributes to compute, the search for the rows, and those once it has found them.
    Computing(Box<(Computing, Search, Option<Vec<Row>>)>),
    /// No rows are asked for, or the namespace has no vectors to rank.
    Nothing,
}

impl Work {
    /// What a profile calls it. The searches within it take their own laps.
    fn phase(&self) -> Option<Phase> {
        match self {
            Self::Reading(_) => Some(Phase::Read),
            Self::Aggregates(_) | Self::Groups(_) => Some(Phase::Aggregate),
            Self::Computing(work) if work.2.is_some() => Some(Phase::Compute),
            Self::Computing(_) | Self::Staged(_) | Self::Nothing => None,
            _ => Some(Phase::Rank),
        }
    }
}

impl Search {
    /// A rough forecast of the CPU time that [`Self::new`] takes: seconds, for the largest filters.
    pub fn planning_cost(query: &Query) -> Duration {
        let mut intervals = query.filter.as_ref().map_or(0, Prepared::intervals_handled);
        if let Output::Rows { ranking, .. } = &query.output
            && let Ranking::Score(score) = ranking.ungrouped()
        {
            intervals += score.filters().into_iter().map(Prepared::intervals_handled).sum::<u64>();
        }
        Duration::from_nanos(intervals * INTERVAL_NANOS)
    }

    /// Plans `query`.
    pub fn new(snapshot: Snapshot, query: Query) -> Self {
        match query {
            Query {
                filter: Some(filter),
                output: Output::Rows { ranking, offset, limit, projection },
            } if projection.computed.is_empty()
                && limit > 0
                && BestFirst::suits(&ranking, &filter, &snapshot) =>
            {
                let page = ResultPage { offset, limit, projection, ..ResultPage::default() };
                let work = Self::stage(&snapshot, Staged::best_first(ranking, filter, page));
                Self::of(work, snapshot, None)
            }
            query => Self::filtering_first(snapshot, query),
        }
    }

    fn of(work: Work, snapshot: Snapshot, filter: Option<Filter>) -> Self {
        Self {
            scope: Scope::new(snapshot, filter),
            work,
            is_approximate: false,
            has_begun: false,
            bound: None,
        }
    }

    /// Plans `query` so that all the rows which pass its filter are found before any is ranked.
    fn filtering_first(snapshot: Snapshot, query: Query) -> Self {
        let (schema, segments) = (snapshot.schema(), snapshot.live_segments().len());
        // Work that makes searches of its own takes the filter for those.
        let mut filter = query.filter;
        let work = match query.output {
            Output::Aggregates(aggregates) if aggregates.iter().any(|it| it.1.has_expression()) => {
                let all = Grouping { keys: Vec::new(), aggregates, limit: 1, order: None };
                Work::Groups(Box::new(Groups::new(all, &snapshot)))
            }
            Output::Aggregates(aggregates) => {
                Work::Aggregates(Aggregates::new(aggregates, &snapshot))
            }
            Output::Groups(grouping) => Work::Groups(Box::new(Groups::new(grouping, &snapshot))),
            Output::Rows { ranking, offset, limit, projection }
                if !projection.computed.is_empty() =>
            {
                let (computing, projection) = Computing::new(&snapshot, projection);
                let output = Output::Rows { ranking, offset, limit, projection };
                let search = Self::new(snapshot.clone(), Query { filter: filter.take(), output });
                Work::Computing(Box::new((computing, search, None)))
            }
            Output::Rows { ranking, offset, limit, projection } => {
                let page = ResultPage { offset, limit, projection, ..ResultPage::default() };
                match ranking {
                    _ if limit == 0 => Work::Nothing,
                    Ranking::Nearest { attribute, vector, effort, after } => {
                        if let Some(present) =
                            schema.vector(attribute).and_then(|it| it.filter_for_presence())
                        {
                            filter =
                                Some(Filter::And(filter.into_iter().chain([present]).collect()));
                        }
                        let start = after.as_ref().map(|cursor| cursor.distance);
                        let page = ResultPage { after, ..page };
                        let search =
                            ByDistance::new(schema, attribute, vector, page.end(), effort, start);
                        search.map_or(Work::Nothing, |search| Work::Nearest(Box::new(search), page))
                    }
                    Ranking::Multi(query) => {
                        Work::Multi(Box::new(ByMultiVector::new(query, page.end(), segments)), page)
                    }
                    Ranking::Field { field, descending } => {
                        Work::Ordered(ByField::new(field, descending, page.end(), segments), page)
                    }
                    Ranking::Score(score) => {
                        Work::Scored(Box::new(ByScore::new(&snapshot, score, page.end())), page)
                    }
                    Ranking::Fields(keys) => {
                        Self::stage(&snapshot, Staged::by_sort_keys(keys, filter.take(), page))
                    }
                    Ranking::PerGroup { ranking, fields, limit } => {
                        let staged =
                            Staged::per_group(*ranking, fields, limit, filter.take(), page);
                        Self::stage(&snapshot, staged)
                    }
                }
            }
        };
        Self::of(work, snapshot, filter)
    }

    /// Reads the `rows` of the page that `reading` has read, this time with `projection`.
    fn rereading(
        snapshot: Snapshot,
        reading: &Reading,
        rows: Range<usize>,
        projection: Projection,
    ) -> Self {
        let work = if projection.computed.is_empty() {
            Work::Reading(Box::new(reading.narrowed(rows, projection)))
        } else {
            let (computing, projection) = Computing::new(&snapshot, projection);
            let search = Self::rereading(snapshot.clone(), reading, rows, projection);
            Work::Computing(Box::new((computing, search, None)))
        };
        Self::of(work, snapshot, None)
    }

    fn stage(snapshot: &Snapshot, staged: Staged) -> Work {
        let first = Self::next_stage(snapshot, &staged);
        Work::Staged(Box::new((staged, first)))
    }

    fn next_stage(snapshot: &Snapshot, staged: &Staged) -> Self {
        let plan = if staged.is_best_first() { Self::filtering_first } else { Self::new };
        plan(snapshot.clone(), staged.query())
    }

    /// Whether a search that has run may have missed a nearer row.
    pub fn is_approximate(&self) -> bool {
        match &self.work {
            Work::Computing(work) => work.1.is_approximate(),
            _ => self.is_approximate,
        }
    }

    /// The least [cost](Self::cost) of a search whose true cost cannot be foreseen.
    pub const UNFORESEEN_COST: Duration = Duration::from_nanos(UNFORESEEN_NANOS);

    /// A rough forecast of the CPU time that it takes when warm, to choose a thread by.
    pub fn cost(&self) -> Duration {
        let (filtering, rest) = self.costs();
        Duration::from_nanos(filtering + rest)
    }

    /// That of its filter, and that of all else, in nanoseconds.
    fn costs(&self) -> (u64, u64) {
        let Scope { snapshot, filter, .. } = &self.scope;
        let segments = snapshot.live_segments().iter().map(|live| &live.segment);
        let segment_rows: u64 = segments.clone().map(|segment| u64::from(segment.rows())).sum();
        let tail_rows = snapshot.size().unindexed_rows;
        let decoding = |field: Field| -> u64 {
            let unindexed = segments
                .clone()
                .filter(|it| matches!(it.access(field, snapshot.schema()), Access::Rows));
            unindexed.map(|segment| u64::from(segment.rows()) * DECODED_ROW_NANOS).sum()
        };
        let returning =
            |page: &ResultPage| snapshot.size().rows.min(page.end() as u64) * RETURNED_ROW_NANOS;
        let filtering = |filter: &Prepared| {
            let parts = (segments.len() + snapshot.tail().chunks().len()) as u64;
            let scans = filter.compared.iter().map(|id| decoding(Field::Attribute(*id)));
            let tests = filter.predicate.tests();
            let test_nanos = |test: &&Test| {
                parts * (TEST_NANOS + test.intervals.len() as u64 * INTERVAL_NANOS)
                    + segment_rows / FILTERED_ROWS_PER_NANO
            };
            let texts = filter.predicate.token_tests().into_iter();
            let texts = texts.map(|(id, test)| token_test_nanos(snapshot, id, test));
            let values =
                filter.value_tests as u64 * (segment_rows + tail_rows) * TESTED_VALUE_NANOS;
            tests.iter().map(test_nanos).chain(texts).sum::<u64>()
                + scans.max().unwrap_or(0)
                + values
        };
        let reading = |field| decoding(field) + tail_rows * TAIL_ROW_NANOS;
        let work = match &self.work {
            Work::Nearest(search, page) => {
                // Any number of rows may have to be measured, only to be found before a cursor.
                let passing = if page.after.is_some() { UNFORESEEN_NANOS } else { 0 };
                let cost = search.cost(search.equivalent_rows(snapshot), tail_rows);
                cost.as_nanos() as u64 + passing + returning(page)
            }
            Work::Ordered(search, page) => reading(search.field()) + returning(page),
            Work::Scored(search, page) => {
                search.filters().map(filtering).sum::<u64>()
                    + search.cost_nanos(snapshot)
                    + returning(page)
            }
            Work::Aggregates(aggregates) => aggregates
                .iter()
                .filter_map(|aggregate| Some((aggregate.field()?, Total::value_nanos(aggregate))))
                .map(|(field, nanos)| {
                    reading(field)
                        + segment_rows * WALKED_ROW_NANOS
                        + (segment_rows + tail_rows) * nanos
                })
                .sum(),
            Work::Groups(_) | Work::Staged(_) | Work::Computing(_) | Work::Multi(..) => {
                UNFORESEEN_NANOS
            }
            Work::Resuming(..) | Work::Reading(_) | Work::Nothing => 0,
        };
        let lags = !snapshot.tail().lacking(snapshot.schema()).is_empty();
        let deriving = if lags { snapshot.size().unindexed_bytes * LAGGING_BYTE_NANOS } else { 0 };
        (filter.as_ref().map_or(0, filtering), work + deriving)
    }

    /// Goes on as far as the blocks in memory allow. Call it again after [`ReadError::Missing`].
    pub fn run(&mut self, reader: &Reader) -> Result<Answer, ReadError> {
        self.run_with(reader, None)
    }

    /// The same, with the profile once it has ended.
    pub fn run_profiled(
        &mut self,
        reader: &Reader,
        profiler: &mut Profiler,
    ) -> Result<(Answer, Profile), ReadError> {
        profiler.resume();
        Ok((self.run_with(reader, Some(profiler))?, profiler.take()))
    }

    fn run_with(
        &mut self,
        reader: &Reader,
        mut profiler: Option<&mut Profiler>,
    ) -> Result<Answer, ReadError> {
        self.begin(reader, profiler.as_deref_mut())?;
        let answer = self.advance(reader, profiler.as_deref_mut());
        let answer = answer.inspect_err(|_| self.scope.window.slide(reader));
        if let Some(profiler) = profiler
            && let Some(phase) = self.work.phase()
        {
            profiler.lap(phase, answer.as_ref().ok().map(Answer::count));
        }
        answer.inspect(|_| self.scope.window.release_kept())
    }

    /// How much of its work it could [share](Self::run_together): the dimensions of all the tail's rows
    /// that pass its filter, if it ranks by distance. That filter is evaluated only once.
    pub fn sharable_numbers(&mut self) -> Result<u64, ReadError> {
        match &mut self.work {
            Work::Nearest(search, _) => Ok(search.tail_numbers(&self.scope)?),
            _ => Ok(0),
        }
    }

    /// [Runs](Self::run) each of `searches` with its reader. Those that rank by distance share one
    /// pass over the chunks that their tails have in common, which pays when a tail is too large
    /// for the processor's cache. They need not have the same snapshot.
    pub fn run_together(searches: &mut [(&mut Self, &Reader)]) -> Vec<Result<Answer, ReadError>> {
        let mut sharing = Vec::new();
        let started = searches.iter_mut().map(|(Self { scope, work, .. }, reader)| {
            if let Work::Nearest(search, _) = work {
                search
                    .search_segments(scope, reader)
                    .inspect_err(|_| scope.window.slide(reader))?;
                sharing.push((&mut **search, &scope.snapshot));
            }
            Ok(())
        });
        let started: Vec<Result<(), ReadError>> = started.collect();
        ByDistance::share_tails(sharing);
        let finished = searches.iter_mut().zip(started);
        finished
            .map(|((search, reader), started)| started.and_then(|()| search.run(reader)))
            .collect()
    }

    /// Before the first round, has any idle cores do the work that each segment needs by itself.
    fn begin(&mut self, reader: &Reader, profiler: Option<&mut Profiler>) -> Result<(), ReadError> {
        if let Some(profiler) = profiler.filter(|_| !self.has_begun) {
            profiler.filter(&mut self.scope, reader)?;
        }
        if std::mem::replace(&mut self.has_begun, true) {
            return Ok(());
        }
        let Some(helpers) =
            parallel::helpers(&self.scope.snapshot, reader, || self.separate_nanos())
        else {
            return Ok(());
        };
        let scope = &mut self.scope;
        match &mut self.work {
            Work::Aggregates(aggregates) => aggregates.advance_with(helpers, scope, reader),
            Work::Groups(groups) => groups.advance_with(helpers, scope, reader),
            Work::Ordered(search, _) => search.advance_with(helpers, scope, reader),
            _ => parallel::advance(helpers, scope, reader, std::iter::repeat(()), |(), scope| {
                scope.matches().map(drop)
            }),
        }
    }

    /// Roughly what that work takes.
    fn separate_nanos(&self) -> u64 {
        let (filtering, rest) = self.costs();
        match &self.work {
            Work::Aggregates(_) | Work::Ordered(..) => filtering + rest,
            Work::Groups(_) => filtering + self.scope.snapshot.size().rows * WALKED_ROW_NANOS,
            _ => filtering,
        }
    }

    fn advance(
        &mut self,
        reader: &Reader,
        mut profiler: Option<&mut Profiler>,
    ) -> Result<Answer, ReadError> {
        let scope = &mut self.scope;
        let (ranked, page) = match &mut self.work {
            Work::Nothing => return Ok(Answer::Rows(Vec::new())),
            Work::Aggregates(aggregates) => return aggregates.run(scope, reader),
            Work::Groups(groups) => return groups.run(scope, reader),
            Work::Staged(work) => {
                return Self::run_stages(work, &mut self.is_approximate, scope, reader, profiler)
                    .map(Answer::Rows);
            }
            Work::Computing(work) => {
                return Self::compute(work, scope, reader, profiler).map(Answer::Rows);
            }
            Work::Reading(reading) => return reading.run(scope, reader).map(Answer::Rows),
            Work::Nearest(search, page) => {
                let ranked = search.run(scope, reader)?;
                (self.is_approximate, self.bound) = (search.is_approximate(), Some(search.bound()));
                (ranked, page)
            }
            Work::Resuming(resuming, page) => (resuming.run(page, scope, reader)?, page),
            Work::Multi(search, page) => (search.run(scope, reader)?, page),
            Work::Scored(search, page) => (search.run(scope, reader)?, page),
            Work::Ordered(search, page)
                if search.field() == Field::Id && page.projection == Projection::default() =>
            {
                let ids = search.ids(scope, reader)?.into_iter().skip(page.offset);
                let document = |id| Document { id, vectors: Vectors::NONE, attributes: Vec::new() };
                let rows = ids.map(|id| Row::new(document(id), None));
                return Ok(Answer::Rows(rows.collect()));
            }
            Work::Ordered(search, page) => (search.run(scope, reader)?, page),
        };
        let mut page = std::mem::take(page);
        if let (Some(profiler), None) = (&mut profiler, &page.after) {
            profiler.lap(Phase::Rank, Some(ranked.len()));
        }
        self.work = match page.after.take() {
            Some(cursor) => Work::Resuming(Box::new(Resuming::new(ranked, *cursor)), page),
            None => Work::Reading(Box::new(Reading::new(ranked, page))),
        };
        self.advance(reader, profiler)
    }

    fn run_stages(
        (staged, search): &mut (Staged, Self),
        is_approximate: &mut bool,
        scope: &Scope,
        reader: &Reader,
        mut profiler: Option<&mut Profiler>,
    ) -> Result<Vec<Row>, ReadError> {
        loop {
            let found = search.run_with(reader, profiler.as_deref_mut())?.into_rows();
            *is_approximate |= search.is_approximate();
            if let Some(rows) = staged.absorb(found) {
                return Ok(rows);
            }
            // The next search mostly reads other rows.
            if reader.pinned_bytes() > reader.window(Window::MAX_BYTES) {
                reader.unpin_all();
            }
            *search = Self::next_stage(&scope.snapshot, staged);
        }
    }

    fn compute(
        (computing, search, found): &mut (Computing, Self, Option<Vec<Row>>),
        scope: &mut Scope,
        reader: &Reader,
        profiler: Option<&mut Profiler>,
    ) -> Result<Vec<Row>, ReadError> {
        // The statistics come second. They are usually the ranking's own, and so at hand by then.
        let rows = match found {
            Some(rows) => rows,
            None => found.insert(search.run_with(reader, profiler)?.into_rows()),
        };
        computing.prepare(scope, reader)?;
        rows.iter_mut().for_each(|row| computing.apply(scope.snapshot.schema(), row));
        Ok(std::mem::take(rows))
    }
}
