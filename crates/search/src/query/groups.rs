//! Aggregates for each combination of some values.
//!
//! Only the groups with the lowest keys are kept, as many as the answer has room for. With no keys,
//! all rows make one group: that serves ungrouped aggregates which need a row's fields together.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use freshet_format::{Damaged, ReadError, Reader, Round};
use freshet_governor::{Helpers, hold, spend};
use freshet_model::{Aggregate, Answer, AttributeId, Document, Field, Grouping, Schema, Term};

use super::cells::{Need, RowValues, SegmentCells};
use super::facets::{Facets, one_facet, totals_of};
use super::parallel;
use super::scope::{Scope, SegmentScope, type_of_field};
use super::total::Total;
use super::totals::{Shape, Totals, answer_of};
use crate::Snapshot;
use crate::key::{Key, OwnedKey};

/// Roughly what it takes to find a row's group, and to apply one function of an expression.
const GROUP_NANOS: u64 = 100;
const OPERATION_NANOS: u64 = 30;

pub(super) struct Groups {
    grouping: Grouping,
    segments: Vec<Gathered>,
}

/// What is read of one segment.
enum Gathered {
    Cells(SegmentCells),
    Facets(Box<Facets>),
    /// The value that every row has, and how many match.
    OneFacet(OwnedKey, u32),
}

impl Gathered {
    fn read(&mut self, scope: &mut SegmentScope<'_>) -> Result<(), ReadError> {
        match self {
            Self::Cells(cells) => cells.read(scope),
            Self::Facets(facets) => facets.read(scope),
            Self::OneFacet(_, rows) => scope.matches().map(|matches| *rows = matches.count()),
        }
    }
}

impl Groups {
    pub fn new(grouping: Grouping, snapshot: &Snapshot) -> Self {
        let counted = grouping.aggregates.iter().filter_map(|(_, aggregate)| aggregate.field());
        let mut needs = BTreeMap::from_iter(counted.map(|field| (field, Need::Presence)));
        let read = grouping.terms().flat_map(Term::fields);
        needs.extend(read.map(|field| (field, Need::values_of(field, snapshot.schema()))));
        let segments = snapshot.live_segments().iter().map(|_| match Facets::new(&grouping) {
            Some(facets) => Gathered::Facets(facets.into()),
            None if let Some(value) = one_facet(&grouping) => Gathered::OneFacet(value, 0),
            None => Gathered::Cells(SegmentCells::new(&needs)),
        });
        Self { segments: segments.collect(), grouping }
    }

    /// Takes every segment as far as the blocks in memory allow.
    pub fn advance_with(
        &mut self,
        helpers: Helpers,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        parallel::advance(helpers, scope, reader, self.segments.iter_mut(), |it, scope| {
            it.read(scope)
        })
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Answer, ReadError> {
        self.run_then(scope, reader, |table, others| {
            let (shape, schema) = (Shape::of(table.grouping), table.schema);
            if others.is_empty() {
                table.finish()
            } else {
                table.merged_with(others).finish(shape, schema)
            }
        })
    }

    /// The same, in the form that can be merged.
    pub fn totals(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Totals, ReadError> {
        self.run_then(scope, reader, |table, others| Ok(table.merged_with(others)))
    }

    /// `finish` is given this thread's table, and the totals of any segments that were grouped apart.
    fn run_then<T>(
        &mut self,
        scope: &mut Scope,
        reader: &Reader,
        finish: fn(Table<'_>, Vec<Totals>) -> Result<T, Damaged>,
    ) -> Result<T, ReadError> {
        let mut round = Round::default();
        for (index, cells) in self.segments.iter_mut().enumerate() {
            round.attempt(cells.read(&mut scope.segment(index, reader)))?;
        }
        round.finish()?;

        let tail = scope.snapshot.tail();
        let in_tail = scope.snapshot.select_in_tail(scope.filter.as_ref())?;
        let (grouping, schema) = (&self.grouping, scope.snapshot.schema());
        let (mut segments, mut others) = (Vec::new(), Vec::new());
        for gathered in self.segments.drain(..) {
            match gathered {
                Gathered::Cells(cells) => segments.push(cells),
                Gathered::Facets(facets) => others.push(facets.into_totals(schema)),
                Gathered::OneFacet(value, rows) => {
                    others.push(totals_of([(Some(value), rows)], false, schema));
                }
            }
        }
        let read = attributes_read(grouping);
        // A table borrows its keys, so the copies of rows that lag must outlive it.
        let lags = !tail.lacking(schema).is_empty();
        let count = |view: &Cow<'_, Document>| match view {
            Cow::Borrowed(_) => hold(size_of::<Document>() as u64),
            Cow::Owned(copy) => hold(copy.resident_bytes()),
        };
        let views = lags.then(|| Vec::from_iter(in_tail.views(tail, schema, &read).inspect(count)));
        let table_of = |segments| Table::of_segments(grouping, schema, segments);
        let selected = scope.selections.iter().zip(scope.snapshot.live_segments());
        let nanos = || {
            selected.flat_map(|(it, live)| it.estimate(live)).map(u64::from).sum::<u64>()
                * GROUP_NANOS
        };
        let mut table = match Helpers::ask(segments.len(), nanos) {
            Some(helpers) => {
                let each =
                    helpers.map(segments.chunks(1), |it| table_of(it).map(Table::into_totals));
                others = each.into_iter().collect::<Result<_, _>>()?;
                Table::new(grouping, schema)
            }
            None => table_of(&segments)?,
        };
        match &views {
            Some(views) => views.iter().try_for_each(|view| table.add(&&**view))?,
            None => in_tail.documents(tail).try_for_each(|document| table.add(&document))?,
        }
        let answer = finish(table, others)?;
        segments.into_iter().for_each(SegmentCells::discard);
        Ok(answer)
    }
}

/// The attributes that `grouping` reads, in ascending order.
fn attributes_read(grouping: &Grouping) -> Vec<AttributeId> {
    let counted = grouping.aggregates.iter().filter_map(|(_, aggregate)| aggregate.field());
    let fields = grouping.terms().flat_map(Term::fields).chain(counted);
    Vec::from_iter(BTreeSet::from_iter(fields.filter_map(Field::attribute)))
}

/// The value of `term`, which is no array, in `row`.
fn value_of<'a>(
    term: &'a Term,
    row: &impl RowValues<'a>,
    schema: &Schema,
) -> Result<Option<Key<'a>>, ReadError> {
    match term {
        Term::Field(field) => return Ok(row.scalar(*field)),
        Term::Constant(value) => return Ok(Some(Key::of(value))),
        _ => {}
    }
    let read = |field: Field| -> Result<_, ReadError> {
        let typed = row.scalar(field).zip(type_of_field(schema, field));
        Ok(typed.map(|(key, scalar_type)| key.to_scalar(scalar_type)).transpose()?)
    };
    Ok(term.evaluate(&read)?.map(|value| match Key::of(&value) {
        Key::Number(number) => Key::Number(number),
        Key::Bytes(_) => unreachable!("every function gives a number or a time"),
    }))
}

/// The lowest groups so far.
struct Table<'a> {
    grouping: &'a Grouping,
    schema: &'a Schema,
    groups: BTreeMap<Vec<Option<Key<'a>>>, Vec<Total>>,
    /// Whether there are others.
    more: bool,
    evaluation_nanos: u64,
    /// For the row in hand, the values of each key. There is one, except for an array.
    choices: Vec<Vec<Option<Key<'a>>>>,
    key: Vec<Option<Key<'a>>>,
    /// And what it gives each aggregate.
    values: Vec<Option<Key<'a>>>,
}

impl<'a> Table<'a> {
    fn new(grouping: &'a Grouping, schema: &'a Schema) -> Self {
        let mut table = Self {
            grouping,
            schema,
            groups: BTreeMap::new(),
            more: false,
            evaluation_nanos: grouping.terms().map(Term::operations).sum::<u64>() * OPERATION_NANOS,
            choices: vec![Vec::new(); grouping.keys.len()],
            key: Vec::new(),
            values: vec![None; grouping.aggregates.len()],
        };
        // The group of all rows exists even if there are none.
        if grouping.keys.is_empty() {
            table.join_groups();
        }
        table
    }

    fn of_segments(
        grouping: &'a Grouping,
        schema: &'a Schema,
        segments: &'a [SegmentCells],
    ) -> Result<Self, ReadError> {
        let mut table = Self::new(grouping, schema);
        segments.iter().flat_map(SegmentCells::rows).try_for_each(|row| table.add(&row))?;
        Ok(table)
    }

    /// Every expression is worked out first, so that whether one fails does not depend on which
    /// groups are kept, and so on the order of the rows.
    fn add(&mut self, row: &impl RowValues<'a>) -> Result<(), ReadError> {
        spend(self.evaluation_nanos);
        for (choices, (_, term)) in self.choices.iter_mut().zip(&self.grouping.keys) {
            choices.clear();
            let is_array = |field: &Field| Need::values_of(*field, self.schema) == Need::Elements;
            match term.as_field().filter(is_array) {
                None => choices.push(value_of(term, row, self.schema)?),
                // A null makes a group, and an empty array joins none.
                Some(array) if row.is_null(array) => choices.push(None),
                Some(array) => {
                    choices.extend(row.elements(array).map(Some));
                    choices.sort_unstable();
                    choices.dedup();
                }
            }
        }
        for (value, (_, aggregate)) in self.values.iter_mut().zip(&self.grouping.aggregates) {
            *value = match (aggregate, aggregate.term()) {
                (_, Some(term)) => value_of(term, row, self.schema)?,
                (Aggregate::Present(field), _) if row.is_null(*field) => None,
                // A count does not look at its values.
                _ => Some(Key::Number(0)),
            };
        }
        self.join_groups();
        Ok(())
    }

    /// Adds the row in hand to each of its groups.
    fn join_groups(&mut self) {
        // At most one key has other than one choice.
        for choice in 0..self.choices.iter().map(Vec::len).product() {
            self.key.clear();
            self.key.extend(self.choices.iter().map(|choices| choices[choice % choices.len()]));
            // Equal keys are compared to their ends.
            spend(GROUP_NANOS + self.key.iter().flatten().map(|it| it.heap_bytes()).sum::<u64>());
            let add_to_all = |totals: &mut Vec<Total>| {
                for (total, value) in totals.iter_mut().zip(&self.values) {
                    value.iter().for_each(|value| total.add(*value));
                }
            };
            if let Some(totals) = self.groups.get_mut(&self.key) {
                add_to_all(totals);
                continue;
            }
            // A group that makes way can never return, since the greatest key only falls.
            if self.groups.len() == self.grouping.limit {
                self.more = true;
                match self.groups.last_entry() {
                    Some(last) if *last.key() > self.key => {
                        last.remove().into_iter().for_each(Total::discard)
                    }
                    _ => continue,
                }
            }
            // Without an order it keeps only those of the answer, which are charged when that is made.
            if self.grouping.order.is_some() {
                let fixed = Total::MOST_FIXED_BYTES * self.values.len() as u64;
                hold(size_of_val(&*self.key) as u64 + fixed);
            }
            let totals = self.grouping.aggregates.iter().map(|(_, it)| Total::new(it, self.schema));
            add_to_all(self.groups.entry(self.key.clone()).or_insert(totals.collect()));
        }
    }

    fn finish(self) -> Result<Answer, Damaged> {
        let groups = self.groups.iter().map(|(key, totals)| (key.iter().copied(), totals));
        answer_of(Shape::of(self.grouping), self.schema, groups, self.more)
    }

    fn merged_with(self, others: Vec<Totals>) -> Totals {
        let (Grouping { aggregates, limit, .. }, schema) = (self.grouping, self.schema);
        let mut totals = self.into_totals();
        others.into_iter().for_each(|other| totals.merge(other, aggregates, *limit, schema));
        totals
    }

    fn into_totals(self) -> Totals {
        let copy = |key: Key<'_>| {
            hold(size_of::<Key<'_>>() as u64 + key.heap_bytes());
            key.to_owned()
        };
        let groups = self.groups.into_iter().map(|(key, totals)| {
            hold(totals.iter().map(|it| size_of::<Total>() as u64 + it.fixed_bytes()).sum());
            (key.into_iter().map(|key| key.map(copy)).collect(), totals)
        });
        Totals { groups: groups.collect(), more: self.more }
    }
}
