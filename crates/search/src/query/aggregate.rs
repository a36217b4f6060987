//! Counts and sums. Integers add exactly; floats with compensation, so the order hardly shows.

use std::ops::ControlFlow;

use freshet_format::{ReadError, Reader};
use freshet_model::{Aggregate, Answer, Field, Number, ScalarType};

use super::ordered::POSTINGS_PER_ROW_READ;
use super::scope::{Scope, SegmentScope, key_in_row, type_of_field};
use crate::key::{Key, float_of, signed_of};
use crate::scan::{ColumnScan, RowScan};
use crate::segment::Access;
use crate::{Round, bitmap};
use freshet_vector::Candidates;

/// Floats from here up are summed apart and scaled down, so that no partial sum overflows. It is
/// 2^900: dividing by it is exact, and no namespace has enough smaller values to overflow.
const HUGE: f64 = f64::from_bits((1023 + 900) << 52);

pub(super) struct Aggregates(Vec<Accumulator>);

struct Accumulator {
    label: String,
    aggregate: Aggregate,
    /// Kept apart until the end, so that the sum does not depend on which blocks came first.
    segments: Vec<(Progress, Total)>,
}

enum Progress {
    Unplanned,
    Rows(RowScan),
    /// A walk of the whole column, and the rows that count.
    Column(ColumnScan, Vec<u64>),
    Done,
}

#[derive(Clone, Copy, Default)]
struct Total {
    integer: i128,
    ordinary: FloatSum,
    /// In units of [`HUGE`].
    huge: FloatSum,
}

impl Total {
    fn add(&mut self, key: Key<'_>, scalar_type: Option<ScalarType>) {
        match (key, scalar_type) {
            (Key::Number(number), Some(ScalarType::Uint)) => self.integer += i128::from(number),
            (Key::Number(number), Some(ScalarType::Int)) => {
                self.integer += i128::from(signed_of(number));
            }
            (Key::Number(number), Some(ScalarType::Float)) => self.add_float(float_of(number)),
            _ => {}
        }
    }

    fn add_float(&mut self, value: f64) {
        if value.abs() < HUGE { self.ordinary.add(value) } else { self.huge.add(value / HUGE) }
    }

    fn absorb(&mut self, other: &Self) {
        self.integer += other.integer;
        self.ordinary.absorb(other.ordinary);
        self.huge.absorb(other.huge);
    }

    /// Infinite only if the sum itself is out of range.
    fn float(&self) -> f64 {
        self.huge.value() * HUGE + self.ordinary.value()
    }
}

/// A sum of floats, by Neumaier's method.
#[derive(Clone, Copy, Default)]
struct FloatSum {
    rounded: f64,
    /// What rounding has lost.
    lost: f64,
}

impl FloatSum {
    fn add(&mut self, value: f64) {
        let sum = self.rounded + value;
        let (large, small) = if self.rounded.abs() >= value.abs() {
            (self.rounded, value)
        } else {
            (value, self.rounded)
        };
        self.lost += (large - sum) + small;
        self.rounded = sum;
    }

    fn absorb(&mut self, other: Self) {
        self.add(other.rounded);
        self.lost += other.lost;
    }

    fn value(self) -> f64 {
        self.rounded + self.lost
    }
}

impl Aggregates {
    pub fn new(aggregates: Vec<(String, Aggregate)>, segments: usize) -> Self {
        let accumulator = |(label, aggregate)| {
            let segments = (0..segments).map(|_| (Progress::Unplanned, Total::default())).collect();
            Accumulator { label, aggregate, segments }
        };
        Self(aggregates.into_iter().map(accumulator).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = Aggregate> {
        self.0.iter().map(|accumulator| accumulator.aggregate)
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Answer, ReadError> {
        let mut round = Round::default();
        for Accumulator { aggregate, segments, .. } in &mut self.0 {
            for (index, (progress, total)) in segments.iter_mut().enumerate() {
                let scope = &mut scope.segment(index, reader);
                round.attempt(progress.advance(*aggregate, total, scope))?;
            }
        }
        round.finish()?;

        let tail = scope.snapshot.tail();
        let matches = tail.select(scope.filter.as_ref())?;
        let numbers = self.0.iter().map(|Accumulator { label, aggregate, segments }| {
            let mut total = Total::default();
            segments.iter().for_each(|(_, part)| total.absorb(part));
            let Aggregate::Sum(field) = *aggregate else {
                return (
                    label.clone(),
                    Number::Integer(total.integer + i128::from(matches.count())),
                );
            };
            let scalar_type = type_of_field(scope.snapshot.schema(), field);
            let values = matches.documents(tail).filter_map(|document| document.field(field));
            values.flatten().for_each(|value| total.add(Key::of(value), scalar_type));
            let number = match scalar_type {
                Some(ScalarType::Float) => Number::Float(total.float()),
                _ => Number::Integer(total.integer),
            };
            (label.clone(), number)
        });
        Ok(Answer::Aggregates(numbers.collect()))
    }
}

impl Progress {
    fn advance(
        &mut self,
        aggregate: Aggregate,
        total: &mut Total,
        scope: &mut SegmentScope<'_>,
    ) -> Result<(), ReadError> {
        match (&*self, aggregate) {
            (Self::Done, _) => {}
            (_, Aggregate::Count) => total.integer = scope.matches()?.count().into(),
            (_, Aggregate::Sum(field)) => self.sum(field, total, scope)?,
        }
        *self = Self::Done;
        Ok(())
    }

    fn sum(
        &mut self,
        field: Field,
        total: &mut Total,
        scope: &mut SegmentScope<'_>,
    ) -> Result<(), ReadError> {
        let (segment, schema) = (&*scope.live.segment, scope.schema);
        let scalar_type = type_of_field(schema, field);
        match (&mut *self, segment.access(field)) {
            (Self::Unplanned, access @ (Access::Column(_) | Access::Rows)) => {
                let matches = scope.matches()?;
                let read_cost = u64::from(matches.estimate()) * POSTINGS_PER_ROW_READ;
                *self = match access {
                    Access::Column(column) if u64::from(column.present) < read_cost => {
                        let walk = ColumnScan::new(
                            column.dictionary.whole(),
                            false,
                            column.present.into(),
                        );
                        Self::Column(walk, matches.to_bitmap())
                    }
                    _ => Self::Rows(RowScan::new(matches.to_list())),
                };
                self.sum(field, total, scope)
            }
            (Self::Rows(scan), _) => scan.run(segment, scope.reader, scope.window, |_, stored| {
                key_in_row(schema, stored, field)?
                    .into_iter()
                    .for_each(|key| total.add(key, scalar_type));
                Ok(())
            }),
            (Self::Column(walk, matches), Access::Column(column)) => {
                walk.run(segment, column, scope.reader, scope.window, |key, row| {
                    if bitmap::contains(matches, row) {
                        total.add(key, scalar_type);
                    }
                    ControlFlow::Continue(())
                })
            }
            _ => Ok(()),
        }
    }
}
