//! Chooses, for each test of a predicate, the cheapest way that one segment can answer it.
//!
//! When a block is missing, compiling goes on: it notes every block that the test may need and
//! stands a guess in for it, so that one round fetches all and the search can predict its own.

use std::ops::Range;
use std::sync::Arc;

use freshet_format::{Damaged, ReadError, Reader};
use freshet_governor::Scratch;
use freshet_model::text::TokenTest;
use freshet_model::{AttributeId, Field, Schema, ValueTest};
use smallvec::SmallVec;

use super::indexed::IndexedRows;
use super::patterns::Patterns;
use super::plan::{Plan, Rule};
use crate::bitmap;
use crate::blocks::{Blocks, ensure};
use crate::dictionary::Finder;
use crate::index::column::{Bitmaps, Column, Frequent, Step, StoredBitmap};
use crate::index::text::matching;
use crate::key::Cut;
use crate::predicate::{Predicate, Test, complement};
use crate::segment::{Access, Segment};

/// Reading a stored bitmap costs about as much as the postings of one row in this many.
const BITMAP_AS_POSTINGS_ONE_IN: u32 = 256;
/// The share of rows that a token filter or a pattern is taken to match until its blocks have come.
const GUESSED_TOKEN_SHARE: f64 = 0.05;
/// Each part of a combination may hold a bitmap, so longer ones are evaluated as they are compiled.
const MAX_PARTS: usize = 8;
// Evaluating them leaves one, which must make room for the next.
const _: () = assert!(MAX_PARTS >= 2);

/// A list that is made for every test in every segment, and is usually this short.
type Short<T> = SmallVec<[T; 8]>;

/// Compiles predicates from a segment's indexes alone.
pub(super) struct Compiler<'a> {
    schema: &'a Schema,
    segment: &'a Segment,
    blocks: Blocks<'a>,
    rows: u32,
    /// Whether blocks were missing, so that the plan is good only for its share.
    pub guessed: bool,
    /// What a test that no index can answer is taken to be. With `true` the plan has every row that
    /// could match, and with `false` only those that are sure to.
    pub unanswered: bool,
    /// Those that have been answered from their columns.
    pub patterns: &'a Patterns,
}

impl<'a> Compiler<'a> {
    pub fn new(schema: &'a Schema, segment: &'a Segment, reader: &'a Reader) -> Self {
        let blocks = segment.through(reader);
        Self {
            schema,
            segment,
            blocks,
            rows: segment.rows(),
            guessed: false,
            unanswered: false,
            patterns: Patterns::NONE,
        }
    }

    pub fn compile(&mut self, predicate: &Predicate) -> Result<Plan, Damaged> {
        // Any part may take a pass over a bitmap of the segment's rows.
        freshet_governor::spend(u64::from(self.rows) / 64);
        match predicate {
            Predicate::And(parts) => self.join(parts, Plan::all),
            Predicate::Or(parts) => self.join(parts, Plan::any),
            Predicate::Not(inner) => {
                self.unanswered = !self.unanswered;
                let plan = self.compile(inner)?;
                self.unanswered = !self.unanswered;
                Ok(plan.not())
            }
            Predicate::Value(field, test) => self.value(*field, test),
            Predicate::Test(test) => match self.segment.access(test.field, self.schema) {
                Access::Column(column) => self.test(column, test),
                Access::Null => Ok(Plan::constant(test.null)),
                Access::Rows if let Some(stamp) = self.segment.shared_stamp(test.field) => {
                    Ok(Plan::constant(test.passes_stamp(stamp)))
                }
                Access::Rows => match self.segment.narrow_column(test.field, self.schema) {
                    Some(column) => self.test(column, &test.for_integers()),
                    None => Ok(Plan::constant(self.unanswered)),
                },
            },
            Predicate::Tokens(attribute, test) => self.tokens(*attribute, test),
        }
    }

    fn value(&mut self, field: Field, test: &Arc<ValueTest>) -> Result<Plan, Damaged> {
        if let Some(matched) = self.patterns.matched(field, test) {
            return Ok(Plan::marked(matched.to_vec(), self.rows));
        }
        if !self.unanswered || matches!(self.segment.access(field, self.schema), Access::Null) {
            return Ok(Plan::constant(false));
        }
        let (signatures, blocks) = (&self.segment.indexes().signatures, self.blocks);
        let sought = field.attribute().zip(test.required());
        match sought.and_then(|(id, required)| signatures.candidates(id, required, blocks)) {
            Some(candidates) => self.marked(candidates),
            None => Ok(Plan::constant(true)),
        }
    }

    fn tokens(&mut self, attribute: AttributeId, test: &TokenTest) -> Result<Plan, Damaged> {
        let (segment, analysis) = (self.segment, &test.analysis);
        let matched = match segment.text_index(attribute, analysis, self.blocks.reader) {
            Some(index) => matching(index, test),
            None => match segment.outdated_text_index(attribute, analysis) {
                Some(index) => index.matching(test, self.unanswered, self.blocks),
                None => return Ok(Plan::constant(self.unanswered && segment.holds(attribute))),
            },
        };
        self.marked(matched)
    }

    fn marked(&mut self, rows: Result<Vec<u64>, ReadError>) -> Result<Plan, Damaged> {
        Ok(match self.fetched(rows)? {
            Some(rows) => Plan::marked(rows, self.rows),
            None => guess(GUESSED_TOKEN_SHARE),
        })
    }

    fn join(&mut self, parts: &[Predicate], join: fn(Vec<Plan>) -> Plan) -> Result<Plan, Damaged> {
        let most_bytes = MAX_PARTS as u64 * bitmap::bytes_for(self.rows);
        let (mut plans, mut bytes, mut memory) = (Vec::new(), 0, Scratch::default());
        for (index, part) in parts.iter().enumerate() {
            let plan = self.compile(part)?;
            bytes += plan.own_bytes();
            plans.push(plan);
            let is_last = index + 1 == parts.len();
            // Parts may be combinations too, so their number alone would bound nothing.
            if (plans.len() == MAX_PARTS && !is_last) || bytes > most_bytes {
                let joined = join(plans);
                let one =
                    if self.guessed { guess(joined.share) } else { joined.flatten(self.rows) };
                (bytes, plans) = (one.own_bytes(), vec![one]);
            }
            // Each level of nesting keeps its parts while the next is compiled.
            if parts.get(index + 1).is_some_and(|it| !matches!(it, Predicate::Test(_))) {
                drop(memory);
                memory = Scratch::of(bytes);
            }
        }
        Ok(join(plans))
    }

    fn test(&mut self, column: &Column, test: &Test) -> Result<Plan, Damaged> {
        if !test.null || column.present == self.rows {
            return self.values(column, &test.intervals);
        }
        match &column.shape {
            // Nulls have no postings, but their complement does.
            Bitmaps::Scalar { .. } => {
                Ok(self.values(column, &complement(test.intervals.iter().cloned()))?.not())
            }
            Bitmaps::Array { present, .. } => {
                let null = self.combine(column, &[present], &[], column.present)?.not();
                Ok(Plan::any(vec![null, self.values(column, &test.intervals)?]))
            }
        }
    }

    /// The rows with a value or an element in `intervals`.
    fn values(&mut self, column: &Column, intervals: &[Range<Cut>]) -> Result<Plan, Damaged> {
        let mut finder = Finder::new(&column.dictionary, self.blocks);
        let mut spans = Short::<Range<u32>>::new();
        let mut complete = true;
        for interval in intervals {
            let Some(span) = self.fetched(finder.span(interval))?.map(|it| it.postings()) else {
                complete = false;
                continue;
            };
            match spans.last_mut() {
                _ if span.is_empty() => {}
                Some(last) if last.end == span.start => last.end = span.end,
                last => {
                    ensure(last.is_none_or(|last| last.end < span.start), "postings out of order")?;
                    spans.push(span);
                }
            }
        }
        match &column.shape {
            _ if !complete => self.read_ahead(column, intervals),
            Bitmaps::Scalar { steps } => self.scalars(column, steps, &spans),
            Bitmaps::Array { frequent, .. } => self.elements(column, frequent, &spans),
        }
    }

    /// A row is in `spans` if an odd number of their ends lie above its posting. Each end is moved
    /// to the nearest step, whose bitmap says which rows lie below it, and the postings in between
    /// make up the difference; but two ends that are close together just read those between them.
    fn scalars(
        &mut self,
        column: &Column,
        steps: &[Step],
        spans: &[Range<u32>],
    ) -> Result<Plan, Damaged> {
        let mut bitmaps = Short::new();
        let mut corrections = Short::new();
        let mut every_row = false;
        let mut ends = spans.iter().flat_map(|span| [span.start, span.end]).peekable();
        while let Some(end) = ends.next() {
            let (cost, stop, bitmap) = self.nearest_step(column, steps, end);
            let close = |next: &u32| next - end <= cost + self.nearest_step(column, steps, *next).0;
            if let Some(next) = ends.next_if(close) {
                corrections.extend([end, next]);
                continue;
            }
            corrections.extend([end, stop]);
            match bitmap {
                Some(bitmap) => bitmaps.push(bitmap),
                None => every_row ^= stop > 0,
            }
        }
        // Pairing the sorted ends cancels the postings that two corrections share.
        corrections.sort_unstable();
        let corrections: Short<_> = corrections.chunks_exact(2).map(|it| it[0]..it[1]).collect();
        let count = postings_in(spans);
        let parity = if bitmaps.is_empty() && corrections.iter().all(Range::is_empty) {
            Plan::constant(false)
        } else {
            let count = if every_row { self.rows - count } else { count };
            self.combine(column, &bitmaps, &corrections, count)?
        };
        Ok(if every_row { parity.not() } else { parity })
    }

    /// The cheapest place to move `posting` to: the cost in postings, the place, and its bitmap.
    /// The start needs none, nor does the end if every row lies below it.
    fn nearest_step<'s>(
        &self,
        column: &Column,
        steps: &'s [Step],
        posting: u32,
    ) -> (u32, u32, Option<&'s StoredBitmap>) {
        let above = steps.partition_point(|step| step.posting < posting);
        let near = steps[above.saturating_sub(1)..].iter().take(2).map(|step| {
            let cost = posting.abs_diff(step.posting) + self.rows / BITMAP_AS_POSTINGS_ONE_IN;
            (cost, step.posting, Some(&step.rows))
        });
        let end = (column.present == self.rows).then_some((self.rows - posting, self.rows, None));
        near.chain(end).fold((posting, 0, None), |best, it| if it.0 < best.0 { it } else { best })
    }

    fn elements(
        &mut self,
        column: &Column,
        frequent: &[Frequent],
        spans: &[Range<u32>],
    ) -> Result<Plan, Damaged> {
        let mut parts = Vec::new();
        let mut rare = Short::new();
        for span in spans {
            let mut start = span.start;
            for Frequent { postings, rows } in within(frequent, span) {
                parts.push(self.combine(column, &[rows], &[], postings.len() as u32)?);
                rare.push(start..postings.start);
                start = postings.end;
            }
            rare.push(start..span.end);
        }
        if postings_in(&rare) > 0 {
            parts.push(self.combine(column, &[], &rare, postings_in(&rare))?);
        }
        Ok(Plan::any(parts))
    }

    /// The roughly `count` rows that are in an odd number of `bitmaps` and the disjoint `postings`.
    fn combine(
        &mut self,
        column: &Column,
        bitmaps: &[&StoredBitmap],
        postings: &[Range<u32>],
        count: u32,
    ) -> Result<Plan, Damaged> {
        let pages = bitmaps.iter().flat_map(|bitmap| bitmap.pages.iter().copied());
        let first_pages = postings.iter().filter_map(|span| column.first_page_of(span));
        self.blocks.prefetch(pages.chain(first_pages));
        let mut stored = SmallVec::with_capacity(bitmaps.len());
        for bitmap in bitmaps {
            stored.extend(self.fetched(bitmap.load(self.blocks))?);
        }
        let share = self.share(count);
        let Some(postings) = self.fetched(column.load_postings(postings, self.blocks))? else {
            return Ok(guess(share));
        };
        let is_array = matches!(column.shape, Bitmaps::Array { .. });
        let rows = IndexedRows::new(self.rows, stored, postings, is_array);
        Ok(Plan { rule: Rule::Indexed(Box::new(rows)), share })
    }

    /// Notes what a test may need once its dictionary pages have come, and guesses its share.
    fn read_ahead(&self, column: &Column, intervals: &[Range<Cut>]) -> Result<Plan, Damaged> {
        let (mut likely, mut reach) = (0, Vec::new());
        for interval in intervals {
            let start = column.dictionary.bracket(&interval.start)?;
            let end = column.dictionary.bracket(&interval.end)?;
            let one_key = matches!((&interval.start, &interval.end), (Cut::At(low, _), Cut::At(high, _)) if low == high);
            // A range whose ends lie in one page or two may hold much of a page.
            let share_of_page = if one_key { start.ordinals().len().max(1) } else { 2 };
            likely += (start.end.posting..end.start.posting).len()
                + start.postings().len() / share_of_page;
            match &column.shape {
                Bitmaps::Scalar { steps } => {
                    reach.extend(
                        [start, end].map(|it| widen_to_steps(column, steps, it.postings())),
                    );
                }
                Bitmaps::Array { .. } => reach.push(start.start.posting..end.end.posting),
            }
        }
        crate::coalesce(&mut reach);
        for span in reach {
            let bitmaps: Vec<&StoredBitmap> = match &column.shape {
                Bitmaps::Scalar { steps } => {
                    let inside = |step: &&Step| (span.start..=span.end).contains(&step.posting);
                    steps.iter().filter(inside).map(|step| &step.rows).collect()
                }
                Bitmaps::Array { frequent, .. } => {
                    within(frequent, &span).map(|it| &it.rows).collect()
                }
            };
            self.blocks.want(bitmaps.into_iter().flat_map(|bitmap| bitmap.pages.iter().copied()));
            column.want_postings(span, self.blocks);
        }
        Ok(guess(self.share(likely.min(self.rows as usize) as u32)))
    }

    fn fetched<T>(&mut self, result: Result<T, ReadError>) -> Result<Option<T>, Damaged> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(ReadError::Damaged(damaged)) => Err(damaged),
            Err(ReadError::Missing) => {
                self.guessed = true;
                Ok(None)
            }
            // No other error can come of reading an index.
            Err(error) => Err(Damaged::new(error)),
        }
    }

    fn share(&self, count: u32) -> f64 {
        (f64::from(count) / f64::from(self.rows)).min(1.0)
    }
}

/// Stands in for a test whose blocks are missing. It is never evaluated.
fn guess(share: f64) -> Plan {
    Plan { rule: Rule::Marked(Vec::new()), share }
}

fn postings_in(spans: &[Range<u32>]) -> u32 {
    spans.iter().fold(0, |sum, span| sum.saturating_add(span.len() as u32))
}

fn within<'a>(frequent: &'a [Frequent], span: &Range<u32>) -> impl Iterator<Item = &'a Frequent> {
    let first = frequent.partition_point(|element| element.postings.start < span.start);
    frequent[first..].iter().take_while(|element| element.postings.end <= span.end)
}

/// `span`, out to the nearest step or end on each side.
fn widen_to_steps(column: &Column, steps: &[Step], span: Range<u32>) -> Range<u32> {
    let places = || steps.iter().map(|step| step.posting);
    let start = places().rfind(|place| *place <= span.start).unwrap_or(0);
    start..places().find(|place| *place >= span.end).unwrap_or(column.present)
}
