//! Aggregates over all the matching rows, each of one field at most. A field is read as a stream.

use freshet_format::{Damaged, ReadError, Reader};
use freshet_governor::Helpers;
use freshet_model::{Aggregate, Answer, Field};

use super::parallel;
use super::scope::{Scope, SegmentScope};
use super::total::Total;
use super::totals::Totals;
use super::values::{Presence, ValueScan};
use crate::{Round, Snapshot, bitmap};

pub(super) struct Aggregates(Vec<Accumulator>);

struct Accumulator {
    label: String,
    aggregate: Aggregate,
    /// Kept apart until the end, so that a sum does not depend on which blocks came first.
    segments: Vec<Progress>,
}

struct Progress {
    values: ValueScan,
    presence: Presence,
    total: Total,
    is_done: bool,
}

impl Aggregates {
    pub fn new(aggregates: Vec<(String, Aggregate)>, snapshot: &Snapshot) -> Self {
        let accumulator = |(label, aggregate)| {
            let progress = |_| Progress {
                values: ValueScan::default(),
                presence: Presence::default(),
                total: Total::new(&aggregate, snapshot.schema()),
                is_done: false,
            };
            let segments = snapshot.live_segments().iter().map(progress).collect();
            Accumulator { label, aggregate, segments }
        };
        Self(aggregates.into_iter().map(accumulator).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Aggregate> {
        self.0.iter().map(|accumulator| &accumulator.aggregate)
    }

    /// Takes every segment as far as the blocks in memory allow.
    pub fn advance_with(
        &mut self,
        helpers: Helpers,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let mut by_segment = Vec::from_iter(scope.selections.iter().map(|_| Vec::new()));
        for Accumulator { segments, .. } in &mut self.0 {
            by_segment.iter_mut().zip(segments).for_each(|(all, progress)| all.push(progress));
        }
        parallel::advance(helpers, scope, reader, by_segment.into_iter(), |all, scope| {
            all.into_iter().try_for_each(|progress| progress.advance(scope))
        })
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Answer, ReadError> {
        let finish = |label: &str, total: Total| Ok((label.into(), total.finish()?));
        self.run_then(scope, reader, finish).map(Answer::Aggregates)
    }

    /// The same, in the form that can be merged.
    pub fn totals(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Totals, ReadError> {
        let totals = self.run_then(scope, reader, |_, total| Ok(total))?;
        Ok(Totals { groups: [(Vec::new(), totals)].into(), more: false })
    }

    fn run_then<T>(
        &mut self,
        scope: &mut Scope,
        reader: &Reader,
        finish: impl Fn(&str, Total) -> Result<T, Damaged>,
    ) -> Result<Vec<T>, ReadError> {
        let mut round = Round::default();
        for Accumulator { segments, .. } in &mut self.0 {
            for (index, progress) in segments.iter_mut().enumerate() {
                round.attempt(progress.advance(&mut scope.segment(index, reader)))?;
            }
        }
        round.finish()?;

        let tail = scope.snapshot.tail();
        let matches = scope.snapshot.select_in_tail(scope.filter.as_ref())?;
        let mut numbers = Vec::new();
        for Accumulator { label, aggregate, segments } in &self.0 {
            let mut total = Total::new(aggregate, scope.snapshot.schema());
            segments.iter().for_each(|progress| total.absorb(&progress.total));
            match aggregate {
                Aggregate::Count => total.add_rows(matches.count()),
                _ => {
                    let read = aggregate.field().and_then(Field::attribute);
                    let rows = matches.views(tail, scope.snapshot.schema(), read.as_slice());
                    rows.for_each(|document| total.add_document(&document));
                }
            }
            numbers.push(finish(label, total)?);
        }
        Ok(numbers)
    }
}

impl Progress {
    fn advance(&mut self, scope: &mut SegmentScope<'_>) -> Result<(), ReadError> {
        let aggregate = self.total.aggregate();
        match (aggregate, aggregate.field()) {
            _ if self.is_done => {}
            (_, None) => self.total.add_rows(scope.matches()?.count()),
            (Aggregate::Present(_), Some(field)) => {
                self.total.add_rows(bitmap::count(self.presence.run(field, scope)?));
            }
            (_, Some(field)) => self.values.run(field, scope, |key, _| self.total.add(key))?,
        }
        self.is_done = true;
        Ok(())
    }
}
