//! Chooses, for each test of a predicate, the cheapest way that one segment can answer it.
//!
//! When a block is missing, compiling goes on: it notes every block that the test may need and
//! stands a guess in for it, so that one round fetches all and the search can foresee its own.

use std::ops::{Range, RangeInclusive};

use freshet_format::{Damaged, ReadError, Reader};

use super::plan::{Plan, Step};
use super::predicate::{Predicate, Test, complement};
use crate::bitmap::{self, GROUP_WORDS};
use crate::key::Cut;
use crate::segment::column::{Column, Frequent, Shape, sparse_limit};
use crate::segment::dictionary::{Finder, Span};
use crate::segment::slices::{LoadedSlices, Slices};
use crate::segment::{Access, Blocks, Segment, ensure};

/// Up to one row in this many is kept as a sorted list: sorting costs less than a bitmap would.
const LISTED_ONE_IN: u32 = 512;

/// Compiles predicates whose fields are all either indexed or null in the segment.
pub(super) struct Compiler<'a> {
    segment: &'a Segment,
    blocks: Blocks<'a>,
    rows: u32,
    /// Whether blocks were missing, so that the plan is good only for its share.
    pub guessed: bool,
}

impl<'a> Compiler<'a> {
    pub fn new(segment: &'a Segment, reader: &'a Reader) -> Self {
        Self { segment, blocks: segment.through(reader), rows: segment.rows(), guessed: false }
    }

    pub fn compile(&mut self, predicate: &Predicate) -> Result<Plan, Damaged> {
        let mut each = |parts: &[Predicate]| -> Result<Vec<Plan>, Damaged> {
            parts.iter().map(|part| self.compile(part)).collect()
        };
        match predicate {
            Predicate::And(parts) => each(parts).map(Plan::all),
            Predicate::Or(parts) => each(parts).map(Plan::any),
            Predicate::Not(inner) => self.compile(inner).map(Plan::not),
            Predicate::Test(test) => match self.segment.access(test.field) {
                Access::Column(column) => self.test(column, test),
                Access::Null | Access::Rows => Ok(Plan::constant(test.null)),
            },
        }
    }

    fn test(&mut self, column: &Column, test: &Test) -> Result<Plan, Damaged> {
        if !test.null || column.present == self.rows {
            return self.values(column, &test.intervals);
        }
        match &column.shape {
            // Nulls have no postings, but their complement does.
            Shape::Scalar { .. } => {
                Ok(self.values(column, &complement(test.intervals.iter().cloned()))?.not())
            }
            Shape::Array { present, .. } => {
                let null = self.bitmap(present, column.present)?.not();
                Ok(Plan::any(vec![null, self.values(column, &test.intervals)?]))
            }
        }
    }

    /// The rows with a value or an element in `intervals`.
    fn values(&mut self, column: &Column, intervals: &[Range<Cut>]) -> Result<Plan, Damaged> {
        let mut finder = Finder::new(&column.dictionary, self.blocks);
        let mut spans: Vec<Span> = Vec::new();
        let mut complete = true;
        for interval in intervals {
            let Some(span) = self.fetched(finder.span(interval))? else {
                complete = false;
                continue;
            };
            match spans.last_mut() {
                _ if span.postings().is_empty() => {}
                Some(last) if last.end == span.start => last.end = span.end,
                last => {
                    let ascending = last.is_none_or(|last| last.end.posting <= span.start.posting);
                    ensure(ascending, "postings out of order")?;
                    spans.push(span);
                }
            }
        }
        match &column.shape {
            _ if !complete => self.foresee(column, intervals),
            Shape::Scalar { codes } => self.scalars(column, codes.as_ref(), &spans),
            Shape::Array { frequent, .. } => self.elements(column, frequent, &spans),
        }
    }

    fn scalars(
        &mut self,
        column: &Column,
        codes: Option<&Slices>,
        spans: &[Span],
    ) -> Result<Plan, Damaged> {
        let count = postings_in(spans);
        if count == self.rows {
            return Ok(Plan::constant(true));
        }
        let listable =
            |count: u32| count as usize <= sparse_limit(self.rows) as usize * spans.len();
        if listable(self.rows - count) && column.present == self.rows && count > self.rows / 2 {
            return Ok(self.listed(column, &gaps(column, spans))?.not());
        }
        let Some(codes) = codes.filter(|_| !listable(count)) else {
            return self.listed(column, spans);
        };
        let share = self.share(count);
        let Some(slices) = self.fetched(codes.load(self.blocks))? else { return Ok(guess(share)) };
        let passes = spans.iter().map(|span| {
            // Numbers are codes plus one. Widening to an end that no row holds saves a comparison.
            let open_below = span.start.code == 0 && column.present == self.rows;
            let open_above = span.end == column.dictionary.end();
            let numbers = match span.codes() {
                codes if codes.len() == 1 => codes.end..=codes.end,
                codes => {
                    let low = if open_below { 0 } else { codes.start.saturating_add(1) };
                    low..=if open_above { u32::MAX } else { codes.end }
                }
            };
            self.sliced(slices.clone(), numbers, span.postings().len() as u32)
        });
        Ok(Plan { share, ..Plan::any(passes.collect()) })
    }

    fn elements(
        &mut self,
        column: &Column,
        frequent: &[Frequent],
        spans: &[Span],
    ) -> Result<Plan, Damaged> {
        let (mut parts, mut rare) = (Vec::new(), Vec::new());
        for span in spans {
            let mut start = span.start;
            let first = frequent.partition_point(|element| element.start.posting < start.posting);
            for element in
                frequent[first..].iter().take_while(|it| it.end.posting <= span.end.posting)
            {
                parts
                    .push(self.bitmap(&element.rows, element.end.posting - element.start.posting)?);
                rare.push(Span { start, end: element.start });
                start = element.end;
            }
            rare.push(Span { start, end: span.end });
        }
        parts.push(self.listed(column, &rare)?);
        Ok(Plan::any(parts))
    }

    fn bitmap(&mut self, bitmap: &Slices, count: u32) -> Result<Plan, Damaged> {
        Ok(match self.fetched(bitmap.load(self.blocks))? {
            Some(slices) => self.sliced(slices, 1..=1, count),
            None => guess(self.share(count)),
        })
    }

    fn sliced(&self, slices: LoadedSlices, numbers: RangeInclusive<u32>, count: u32) -> Plan {
        Plan { step: Step::Sliced(slices, numbers), share: self.share(count) }
    }

    /// The rows in the postings of `spans`.
    fn listed(&mut self, column: &Column, spans: &[Span]) -> Result<Plan, Damaged> {
        let count = postings_in(spans);
        if count == 0 {
            return Ok(Plan::constant(false));
        }
        let step = if count <= self.rows / LISTED_ONE_IN {
            let mut rows = Vec::with_capacity(count as usize);
            let read = self.read_postings(column, spans, |run| rows.extend_from_slice(run));
            rows.sort_unstable();
            rows.dedup();
            read.map(|()| Step::Listed(rows))
        } else {
            let mut words = vec![0; bitmap::groups_for(self.rows) * GROUP_WORDS];
            let mark = |run: &[u32]| run.iter().for_each(|row| bitmap::set(&mut words, *row));
            self.read_postings(column, spans, mark).map(|()| Step::Marked(words))
        };
        let share = self.share(count);
        let Some(step) = self.fetched(step)? else {
            spans.iter().for_each(|span| column.want_postings(span.postings(), self.blocks));
            return Ok(guess(share));
        };
        Ok(Plan { step, share })
    }

    fn read_postings(
        &self,
        column: &Column,
        spans: &[Span],
        mut visit: impl FnMut(&[u32]),
    ) -> Result<(), ReadError> {
        let mut reader = column.postings(self.rows, self.blocks);
        for mut postings in spans.iter().map(|span| span.postings()) {
            while !postings.is_empty() {
                let run = reader.next_run(postings.clone())?;
                postings.start += run.len() as u32;
                visit(run);
            }
        }
        Ok(())
    }

    /// Notes what a test may need once its dictionary pages have come, and guesses its share.
    fn foresee(&self, column: &Column, intervals: &[Range<Cut>]) -> Result<Plan, Damaged> {
        let (mut at_least, mut likely, mut outer) = (0, 0, Vec::new());
        for interval in intervals {
            let start = column.dictionary.bracket(&interval.start)?;
            let end = column.dictionary.bracket(&interval.end)?;
            let inner = (start.end.posting..end.start.posting).len();
            at_least += inner;
            likely += inner + start.postings().len() / start.codes().len().max(1);
            outer.push(start.start.posting..end.end.posting);
        }
        crate::coalesce(&mut outer);
        let at_most: usize = outer.iter().map(ExactSizeIterator::len).sum();
        let limit = sparse_limit(self.rows) as usize;
        if at_most > limit {
            self.blocks.want(column.slice_blocks());
        }
        let sliceable = matches!(column.shape, Shape::Scalar { codes: Some(_) });
        if !sliceable || at_least <= limit * intervals.len() {
            outer.into_iter().for_each(|postings| column.want_postings(postings, self.blocks));
        } else if (self.rows as usize).saturating_sub(at_most) <= limit * intervals.len() {
            // The rows that fail may be few enough to be listed instead.
            for gap in complement(intervals.iter().cloned()) {
                let start = column.dictionary.bracket(&gap.start)?.start.posting;
                let end = column.dictionary.bracket(&gap.end)?.end.posting;
                column.want_postings(start..end, self.blocks);
            }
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
        }
    }

    fn share(&self, count: u32) -> f64 {
        (f64::from(count) / f64::from(self.rows)).min(1.0)
    }
}

/// Stands in for a test whose blocks are missing. It is never evaluated.
fn guess(share: f64) -> Plan {
    Plan { step: Step::Marked(Vec::new()), share }
}

fn postings_in(spans: &[Span]) -> u32 {
    spans.iter().map(|span| span.postings().len() as u32).sum()
}

/// The keys of `column` that are not in `spans`.
fn gaps(column: &Column, spans: &[Span]) -> Vec<Span> {
    let starts = [Default::default()].into_iter().chain(spans.iter().map(|span| span.end));
    let ends = spans.iter().map(|span| span.start).chain([column.dictionary.end()]);
    starts.zip(ends).map(|(start, end)| Span { start, end }).collect()
}
