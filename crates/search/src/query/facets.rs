//! Counts a segment's matching rows by the values of one field, which is the commonest grouping.
//!
//! A column gives the rows of one value together, so this counts runs, and holds nothing for each row.

use std::collections::BTreeMap;

use freshet_format::{ReadError, Round};
use freshet_governor::{hold, release, spend};
use freshet_model::{Aggregate, Field, Grouping, Schema, Term};

use super::scope::SegmentScope;
use super::total::Total;
use super::totals::Totals;
use super::values::{Presence, ValueScan};
use crate::bitmap;
use crate::key::{Key, OwnedKey};

/// Roughly what it takes to see that a run goes on, and to find the count of one that has ended.
const VALUE_NANOS: u64 = 4;
const RUN_NANOS: u64 = 100;

pub(super) struct Facets {
    field: Field,
    scan: ValueScan,
    presence: Presence,
    run: Option<(OwnedKey, u32)>,
    lowest: Counts,
}

/// The same where the value is a constant, and so all the rows are one run.
pub(super) fn one_facet(grouping: &Grouping) -> Option<OwnedKey> {
    match (&grouping.keys[..], &grouping.aggregates[..]) {
        ([(_, Term::Constant(value))], [(_, Aggregate::Count)]) => Some(Key::of(value).to_owned()),
        _ => None,
    }
}

/// The totals of some values, each with its number of rows.
pub(super) fn totals_of(
    counts: impl IntoIterator<Item = (Option<OwnedKey>, u32)>,
    more: bool,
    schema: &Schema,
) -> Totals {
    let group = |(value, rows)| {
        let mut total = Total::new(&Aggregate::Count, schema);
        total.add_rows(rows);
        (vec![value], vec![total])
    };
    Totals { groups: counts.into_iter().filter(|it| it.1 > 0).map(group).collect(), more }
}

/// Those of the lowest values.
struct Counts {
    by_value: BTreeMap<Option<OwnedKey>, u32>,
    limit: usize,
    more: bool,
}

impl Facets {
    /// `None` unless `grouping` only counts, by one field.
    pub fn new(Grouping { keys, aggregates, limit, .. }: &Grouping) -> Option<Self> {
        let ([(_, term)], [(_, Aggregate::Count)]) = (&keys[..], &aggregates[..]) else {
            return None;
        };
        let lowest = Counts { by_value: BTreeMap::new(), limit: *limit, more: false };
        let (scan, presence) = Default::default();
        Some(Self { field: term.as_field()?, scan, presence, run: None, lowest })
    }

    /// Goes on as far as the blocks in memory allow.
    pub fn read(&mut self, scope: &mut SegmentScope<'_>) -> Result<(), ReadError> {
        let Self { field, scan, presence, run, lowest } = self;
        let mut round = Round::default();
        round.attempt(scan.run(*field, scope, |key, _| {
            spend(VALUE_NANOS + key.heap_bytes() / 8);
            match run {
                Some((last, rows)) if last.as_key() == key => *rows += 1,
                _ => lowest.add_run(run.replace((key.to_owned(), 1))),
            }
        }))?;
        lowest.add_run(run.take());
        let present = round.attempt(presence.run(*field, scope).map(bitmap::count))?;
        round.finish()?;
        let nulls = scope.matches()?.count() - present.expect("nothing was missing");
        if nulls > 0 && !lowest.by_value.contains_key(&None) {
            lowest.add(None, nulls);
        }
        Ok(())
    }

    /// Once all has been read.
    pub fn into_totals(self, schema: &Schema) -> Totals {
        totals_of(self.lowest.by_value, self.lowest.more, schema)
    }
}

impl Counts {
    fn add_run(&mut self, run: Option<(OwnedKey, u32)>) {
        run.into_iter().for_each(|(value, rows)| self.add(Some(value), rows));
    }

    /// A value that makes way can never return, since the greatest only falls.
    fn add(&mut self, value: Option<OwnedKey>, rows: u32) {
        let bytes = |value: &Option<OwnedKey>| {
            let text_bytes = value.as_ref().map(OwnedKey::as_key).map_or(0, Key::heap_bytes);
            size_of::<(OwnedKey, Total)>() as u64 + text_bytes
        };
        spend(RUN_NANOS);
        let begin = |value: &_| {
            hold(bytes(value));
            0
        };
        *self.by_value.entry(value).or_insert_with_key(begin) += rows;
        if self.by_value.len() > self.limit {
            self.more = true;
            self.by_value.pop_last().inspect(|(value, _)| release(bytes(value)));
        }
    }
}
