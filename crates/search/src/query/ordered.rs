//! Ranking by a field. Each segment gives its own first rows, and those are merged with the tail's.
//!
//! A segment walks the field's column from the right end of the filter's interval until enough
//! rows match, so a page of an export costs no more than its rows. If few rows match at all, or
//! the field has no column, it reads the matches from the row table instead.

use std::cmp::Ordering;
use std::ops::{ControlFlow, Range};

use freshet_format::{ReadError, Reader};
use freshet_governor::{Helpers, Scratch, hold, release};
use freshet_model::request::limits::MAX_QUERY_ROWS;
use freshet_model::{Field, Id};

use super::parallel;
use super::rows::{Place, Ranked, rank};
use super::scope::{Scope, SegmentScope, key_in_row};
use crate::dictionary::Finder;
use crate::filter::SegmentFilter;
use crate::index::column::Column;
use crate::key::{Cut, Key, OwnedKey};
use crate::predicate::Predicate;
use crate::scan::{ColumnScan, MIN_SHARE_BYTES, POSTING_BYTES, RowScan};
use crate::segment::Access;
use crate::tail::Lag;
use crate::{Round, bitmap};
use freshet_vector::{Candidates, Part};

/// Reading a row from the row table costs about as much as walking this many postings.
pub(super) const POSTINGS_PER_ROW_READ: u64 = 32;

/// So much of each key is not charged, since the limit on rows bounds the sum.
const SHORT_KEY_BYTES: u64 = 64;
/// Beyond this many rows in all, each is charged. A write by filter may want millions, and every
/// segment finds as many as a query wants.
const MOST_UNCHARGED_ROWS: usize = 2 * MAX_QUERY_ROWS;

#[derive(Clone, Copy)]
struct Order {
    field: Field,
    descending: bool,
    /// How many rows are wanted.
    count: usize,
    /// What each row that is found is charged for beside its key, unless they are few.
    row_bytes: Option<u64>,
}

impl Order {
    fn compare<T: Ord>(self, left: &T, right: &T) -> Ordering {
        if self.descending { right.cmp(left) } else { left.cmp(right) }
    }

    /// A string may have megabytes, and each segment keeps as many as rows are wanted.
    fn copy(self, key: Key<'_>) -> OwnedKey {
        hold(self.charge_for(key));
        key.to_owned()
    }

    fn charge_for(self, key: Key<'_>) -> u64 {
        if let Some(row_bytes) = self.row_bytes {
            return row_bytes + key.heap_bytes();
        }
        key.heap_bytes().saturating_sub(SHORT_KEY_BYTES)
    }

    /// Keeps, in no order, the first `count` of `items`: keys, each with an id and a place.
    fn keep_first<K: Ord, I: Ord, P>(self, items: &mut Vec<(K, I, P)>) {
        if items.len() > self.count {
            items.select_nth_unstable_by(self.count, |left, right| {
                self.compare(&left.0, &right.0).then_with(|| left.1.cmp(&right.1))
            });
            items.truncate(self.count);
        }
    }
}

pub(super) struct ByField {
    order: Order,
    segments: Vec<FirstRows>,
    /// The first rows of the chunks that lag for the field, and so have no key to lend.
    lagging: Vec<(Option<OwnedKey>, Id, Place)>,
}

/// The search for one segment's first rows.
#[derive(Default)]
struct FirstRows {
    /// What is left to do, last first; `None` until it is planned.
    passes: Option<Vec<Pass>>,
    found: Vec<Found>,
}

/// A key, its id where the order of finding does not settle ties, and its row.
type Found = (Option<OwnedKey>, Option<OwnedKey>, u32);

enum Pass {
    /// Reads every match.
    Rows(RowScan),
    /// Walks the field's column.
    Values(ColumnScan),
    /// Walks the column of ids for the rows in which the field is null, marked here.
    Nulls(ColumnScan, Option<Vec<u64>>),
}

impl ByField {
    pub fn new(field: Field, descending: bool, count: usize, segments: usize) -> Self {
        // Those of several segments are listed once more to be merged.
        let copies = if segments > 1 { 2 } else { 1 };
        let are_many = count.saturating_mul(segments.max(1)) > MOST_UNCHARGED_ROWS;
        let row_bytes = are_many.then_some(copies * size_of::<Found>() as u64);
        let segments = (0..segments).map(|_| FirstRows::default()).collect();
        Self { order: Order { field, descending, count, row_bytes }, segments, lagging: Vec::new() }
    }

    pub fn field(&self) -> Field {
        self.order.field
    }

    /// Takes every segment as far as the blocks in memory allow.
    pub fn advance_with(
        &mut self,
        helpers: Helpers,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let (order, states) = (self.order, self.segments.iter_mut());
        parallel::advance(helpers, scope, reader, states, |first, scope| first.run(order, scope))
    }

    /// The first rows, and any that tie with the last.
    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Vec<Ranked>, ReadError> {
        let count = self.order.count;
        let rows = self.merge(scope, reader)?.into_iter().map(|(key, place)| (key, place, None));
        let ranked = rank(rows).take_while(|ranked| ranked.rank < count).collect();
        // The caller has no more use for the keys.
        release(self.segments.iter().map(|it| it.charged_bytes(self.order)).sum());
        Ok(ranked)
    }

    /// The first ids of an order by id. The keys are all it takes, so it spares the row table.
    pub fn ids(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Vec<Id>, ReadError> {
        let (count, id_type) = (self.order.count, scope.snapshot.schema().id);
        let keys = self.merge(scope, reader)?.into_iter().filter_map(|(key, _)| key);
        Ok(keys.take(count).map(|key| key.to_id(id_type)).collect::<Result<_, _>>()?)
    }

    /// The same for the lowest `count`, which may be millions. So it holds those of one segment at a
    /// time, and keeps nothing between rounds.
    pub fn lowest_ids(
        count: usize,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<Vec<Id>, ReadError> {
        let (mut tail, id_type) =
            (Self::new(Field::Id, false, count, 0), scope.snapshot.schema().id);
        let (order, mut round) = (tail.order, Round::default());
        let (mut lowest, mut memory) = (Vec::new(), Scratch::default());
        let bytes_of = |id: &Id| size_of::<Id>() as u64 + id.0.logical_bytes();
        let mut add = |keys: &mut dyn Iterator<Item = Key<'_>>| {
            for key in keys {
                let id = key.to_id(id_type)?;
                memory.grow(bytes_of(&id));
                lowest.push(id);
            }
            // The sort is adaptive, and so only merges two runs.
            lowest.sort();
            lowest.truncate(count);
            memory = Scratch::default();
            memory.grow(lowest.iter().map(bytes_of).sum());
            Ok::<_, ReadError>(())
        };
        for index in 0..scope.selections.len() {
            let mut first = FirstRows::default();
            round.attempt(first.run(order, &mut scope.segment(index, reader)))?;
            if round.is_complete() {
                add(&mut first.found.iter().flat_map(|(key, ..)| key).map(OwnedKey::as_key))?;
            }
            release(first.charged_bytes(order));
        }
        round.finish()?;
        add(&mut tail.merge(scope, reader)?.into_iter().filter_map(|(key, _)| key))?;
        Ok(lowest)
    }

    /// The first rows of every part, in order of key.
    fn merge<'a>(
        &'a mut self,
        scope: &'a mut Scope,
        reader: &Reader,
    ) -> Result<Vec<(Option<Key<'a>>, Place)>, ReadError> {
        let order = self.order;
        let mut round = Round::default();
        for (index, first_rows) in self.segments.iter_mut().enumerate() {
            round.attempt(first_rows.run(order, &mut scope.segment(index, reader)))?;
        }
        round.finish()?;

        let tail = scope.snapshot.tail();
        let matches = scope.snapshot.select_in_tail(scope.filter.as_ref())?;
        let (mut in_tail, read) = (Vec::new(), order.field.attribute());
        self.lagging.clear();
        for ((chunk, mask), index) in matches.by_chunk(tail).zip(0..) {
            if let Some(lag) = chunk.lag(scope.snapshot.schema(), read.as_slice()) {
                let mut memory = Scratch::default();
                self.lagging.extend(bitmap::ones(mask).map(|row| {
                    let document = Lag::view(Some(&lag), &chunk.documents()[row as usize]);
                    let key = document.scalar(order.field).map(Key::of);
                    memory.grow(key.map_or(0, |key| order.charge_for(key)));
                    let place = Place { part: Part::Chunk(index), row };
                    (key.map(Key::to_owned), document.id.clone(), place)
                }));
                order.keep_first(&mut self.lagging);
                continue;
            }
            // A chunk's rows ascend by id, so only those at one end can lead an order by id.
            let spare = (bitmap::count(mask) as usize).saturating_sub(order.count);
            let (skip, take) = match order.field {
                Field::Id => (if order.descending { spare } else { 0 }, order.count),
                Field::Attribute(_) => (0, usize::MAX),
            };
            in_tail.extend(bitmap::ones(mask).skip(skip).take(take).map(|row| {
                let document = &chunk.documents()[row as usize];
                let key = document.field(order.field).and_then(<[_]>::first).map(Key::of);
                (key, &document.id, Place { part: Part::Chunk(index), row })
            }));
        }
        for (key, id, place) in &self.lagging {
            let key = key.as_ref().map(OwnedKey::as_key);
            hold(key.map_or(0, |key| order.charge_for(key)));
            in_tail.push((key, id, *place));
        }
        order.keep_first(&mut in_tail);

        let mut all: Vec<_> = in_tail.into_iter().map(|(key, _, place)| (key, place)).collect();
        for (first_rows, segment) in self.segments.iter().zip(0..) {
            all.extend(first_rows.found.iter().map(|(key, _, row)| {
                (key.as_ref().map(OwnedKey::as_key), Place::in_segment(segment, *row))
            }));
        }
        all.sort_by(|left, right| order.compare(&left.0, &right.0));
        Ok(all)
    }
}

impl FirstRows {
    fn run(&mut self, order: Order, scope: &mut SegmentScope<'_>) -> Result<(), ReadError> {
        let mut passes = match self.passes.take() {
            Some(passes) => passes,
            None => plan(order, scope)?,
        };
        let mut outcome = Ok(());
        while let (Some(pass), Ok(())) = (passes.last_mut(), &outcome) {
            outcome = self.run_pass(pass, order, scope);
            if outcome.is_ok() {
                passes.truncate(if self.found.len() < order.count { passes.len() - 1 } else { 0 });
            }
        }
        self.passes = Some(passes);
        outcome
    }

    fn run_pass(
        &mut self,
        pass: &mut Pass,
        order: Order,
        scope: &mut SegmentScope<'_>,
    ) -> Result<(), ReadError> {
        let segment = &*scope.live.segment;
        let (walk, column, nulls) = match (pass, segment.access(order.field, scope.schema)) {
            (Pass::Rows(scan), _) => return self.read_rows(scan, order, scope),
            (Pass::Values(walk), Access::Column(column)) => (walk, column, None),
            (Pass::Values(_), _) => return Ok(()),
            (Pass::Nulls(walk, Some(nulls)), _) => (walk, segment.ids(), Some(&*nulls)),
            (Pass::Nulls(walk, unset), _) => {
                let nulls = SegmentFilter::nulls(order.field, scope.schema, segment, scope.reader)?;
                (walk, segment.ids(), Some(&*unset.insert(nulls)))
            }
        };
        let matches = scope.selection.matches(scope.live)?;
        walk.run(segment, column, scope.reader, scope.window, |key, row| {
            if nulls.is_some_and(|nulls| !bitmap::contains(nulls, row)) {
                return ControlFlow::Continue(());
            }
            if matches.contains(row) {
                self.found.push((nulls.is_none().then(|| order.copy(key)), None, row));
            }
            if self.found.len() < order.count {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })
    }

    fn read_rows(
        &mut self,
        scan: &mut RowScan,
        order: Order,
        scope: &mut SegmentScope<'_>,
    ) -> Result<(), ReadError> {
        scan.run_under(
            scope.schema,
            &scope.live.segment,
            scope.reader,
            scope.window,
            |row, stored| {
                let key = key_in_row(scope.schema, stored, order.field)?.map(|key| order.copy(key));
                self.found.push((key, Some(stored.id_key(scope.schema)?.to_owned()), row));
                if self.found.len() / 4 > order.count {
                    self.keep_first(order);
                }
                Ok(())
            },
        )?;
        self.keep_first(order);
        Ok(())
    }

    fn keep_first(&mut self, order: Order) {
        let before = self.charged_bytes(order);
        order.keep_first(&mut self.found);
        release(before - self.charged_bytes(order));
    }

    fn charged_bytes(&self, order: Order) -> u64 {
        self.found.iter().flat_map(|(key, ..)| key).map(|key| order.charge_for(key.as_key())).sum()
    }
}

/// The passes that find a segment's first rows, last first.
fn plan(order: Order, scope: &mut SegmentScope<'_>) -> Result<Vec<Pass>, ReadError> {
    let (live, filter) = (scope.live, scope.filter);
    let blocks = live.segment.through(scope.reader);
    let column = match live.segment.access(order.field, scope.schema) {
        Access::Rows => {
            return Ok(vec![Pass::Rows(RowScan::new(scope.matches()?.to_list(), scope.window))]);
        }
        Access::Column(column) => Some(column),
        Access::Null => None,
    };
    let test = filter.and_then(|filter| filter.predicate.required_test(order.field));
    let hull = test.map_or(Cut::Bottom..Cut::Top, |test| hull(&test.intervals));
    let span = column.map(|column| Finder::new(&column.dictionary, blocks).span(&hull)).transpose();

    // If the interval is the whole filter, the walk is all the filtering that is needed.
    let implied = filter.is_some_and(
        |filter| matches!(&filter.predicate, Predicate::Test(only) if only.field == order.field && only.intervals.len() <= 1),
    );
    scope.filter = filter.filter(|_| !implied);
    let is_bounded = scope.window.is_bounded();
    let matches = scope.matches()?;
    let (span, estimate) = (span?, u64::from(matches.estimate()));

    let rows = live.segment.rows();
    let null_rows = rows - column.map_or(0, |column: &Column| column.present);
    let null_rows = if test.is_none_or(|test| test.null) { null_rows } else { 0 };
    let walkable = span.map_or(0, |span| span.postings().len() as u64) + u64::from(null_rows);
    let per_match = if implied { u64::from(rows) } else { walkable } / estimate.max(1);
    let expected = (order.count as u64).saturating_mul(per_match.max(1)).min(walkable);
    // Without a window all that is read stays in memory, and a few long rows can outweigh a column.
    let row_bytes =
        estimate.saturating_mul(live.segment.info().row_part().end / u64::from(rows.max(1)));
    let rows_fit = is_bounded || row_bytes <= MIN_SHARE_BYTES.max(expected * POSTING_BYTES);
    if estimate == 0 || (!implied && rows_fit && estimate * POSTINGS_PER_ROW_READ < expected) {
        return Ok(vec![Pass::Rows(RowScan::new(matches.to_list(), scope.window))]);
    }
    let values = span.map(|span| Pass::Values(ColumnScan::new(span, order.descending, expected)));
    let nulls = (null_rows > 0).then(|| {
        let expected = expected.saturating_mul(u64::from(rows / null_rows));
        Pass::Nulls(ColumnScan::new(live.segment.ids().dictionary.whole(), false, expected), None)
    });
    let passes = if order.descending { [nulls, values] } else { [values, nulls] };
    Ok(passes.into_iter().flatten().collect())
}

/// The least interval that covers the ascending `intervals`.
fn hull(intervals: &[Range<Cut>]) -> Range<Cut> {
    match (intervals.first(), intervals.last()) {
        (Some(first), Some(last)) => first.start.clone()..last.end.clone(),
        _ => Cut::Bottom..Cut::Bottom,
    }
}
