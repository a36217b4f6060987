//! Aggregates for each combination of some values.
//!
//! Only the groups with the lowest keys are kept, as many as the answer has room for. With no keys,
//! all rows make one group: that serves ungrouped aggregates which need a row's fields together.

use std::collections::BTreeMap;

use freshet_format::{Damaged, ReadError, Reader, Round};
use freshet_governor::{hold, spend};
use freshet_model::{Aggregate, Aggregated, Answer, Field, Grouping, Schema, Term};

use super::cells::{Need, RowValues, SegmentCells};
use super::scope::{Scope, type_of_field};
use super::total::Total;
use crate::Snapshot;
use crate::key::Key;

/// Roughly what it takes to find a row's group, and to apply one function of an expression.
const GROUP_NANOS: u64 = 100;
const OPERATION_NANOS: u64 = 30;
/// What a key or an aggregate of a group takes, in the table and in the answer, beside its texts.
const LABELLED_BYTES: u64 = (size_of::<Total>() + size_of::<(String, Aggregated)>()) as u64;

pub(super) struct Groups {
    grouping: Grouping,
    segments: Vec<SegmentCells>,
}

impl Groups {
    pub fn new(grouping: Grouping, snapshot: &Snapshot) -> Self {
        let counted = grouping.aggregates.iter().filter_map(|(_, aggregate)| aggregate.field());
        let mut needs = BTreeMap::from_iter(counted.map(|field| (field, Need::Presence)));
        let read = grouping.terms().flat_map(Term::fields);
        needs.extend(read.map(|field| (field, Need::values_of(field, snapshot.schema()))));
        let segments = snapshot.live_segments().iter().map(|_| SegmentCells::new(&needs));
        Self { segments: segments.collect(), grouping }
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Answer, ReadError> {
        let mut round = Round::default();
        for (index, cells) in self.segments.iter_mut().enumerate() {
            round.attempt(cells.read(&mut scope.segment(index, reader)))?;
        }
        round.finish()?;

        let tail = scope.snapshot.tail();
        let in_tail = tail.select(scope.filter.as_ref())?;
        let mut table = Table::new(&self.grouping, scope.snapshot.schema());
        self.segments.iter().flat_map(SegmentCells::rows).try_for_each(|row| table.add(&row))?;
        in_tail.documents(tail).try_for_each(|document| table.add(&document))?;
        let answer = table.finish()?;
        self.segments.drain(..).for_each(SegmentCells::discard);
        Ok(answer)
    }
}

/// The value of `term`, which is no array, in `row`.
fn value_of<'a>(
    term: &Term,
    row: &impl RowValues<'a>,
    schema: &Schema,
) -> Result<Option<Key<'a>>, ReadError> {
    if let Term::Field(field) = term {
        return Ok(row.scalar(*field));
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
            let totals = self.grouping.aggregates.iter().map(|(_, it)| Total::new(it, self.schema));
            add_to_all(self.groups.entry(self.key.clone()).or_insert(totals.collect()));
        }
    }

    fn finish(self) -> Result<Answer, Damaged> {
        let mut groups = Vec::new();
        for (key, totals) in &self.groups {
            let keys = self.grouping.keys.iter().map(|(label, _)| label);
            let labels = keys.chain(self.grouping.aggregates.iter().map(|(label, _)| label));
            let bytes = labels.map(|label| LABELLED_BYTES + label.len() as u64);
            hold(bytes.chain(key.iter().flatten().map(|key| key.heap_bytes())).sum());
            hold(totals.iter().map(Total::fixed_bytes).sum());
            let mut group = Vec::new();
            for ((label, term), key) in self.grouping.keys.iter().zip(key) {
                let value = key.map(|key| key.to_scalar(term.scalar_type(self.schema)));
                group.push((label.clone(), Aggregated::Value(value.transpose()?)));
            }
            for ((label, _), total) in self.grouping.aggregates.iter().zip(totals) {
                group.push((label.clone(), total.finish()?));
            }
            groups.push(group);
        }
        if self.grouping.keys.is_empty() {
            return Ok(Answer::Aggregates(groups.pop().expect("the group of all rows")));
        }
        Ok(Answer::Groups { groups, more: self.more })
    }
}
