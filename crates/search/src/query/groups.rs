//! Aggregates for each combination of some fields' values.
//!
//! Columns go from values to rows, so each field that is needed is first turned back into the values
//! of each matching row. Only the groups with the lowest keys are kept, as many as the answer has room for.

use std::collections::BTreeMap;

use freshet_format::{Damaged, ReadError, Reader, Round};
use freshet_governor::{hold, release, spend};
use freshet_model::{Aggregate, Aggregated, Answer, Document, Field, Grouping, Schema};

use super::scope::{Scope, SegmentScope, type_of_field};
use super::total::Total;
use super::values::{Presence, ValueScan};
use crate::key::{Key, OwnedKey};
use crate::{Snapshot, bitmap};

/// Roughly what it takes to find a row's group.
const GROUP_NANOS: u64 = 100;
/// What a key or an aggregate of a group takes, in the table and in the answer, beside its texts.
const LABELLED_BYTES: u64 = (size_of::<Total>() + size_of::<(String, Aggregated)>()) as u64;

pub(super) struct Groups {
    grouping: Grouping,
    /// For each segment, the cells of each key and then of each aggregate.
    segments: Vec<Vec<Cells>>,
}

/// One field's values in the matching rows of one segment.
#[derive(Default)]
struct Cells {
    scan: ValueScan,
    presence: Presence,
    values: Vec<OwnedKey>,
    /// Rows, each with a place in `values`. They are sorted once all have been read.
    cells: Vec<(u32, u32)>,
    /// The rows that are not null, if that was asked for.
    present: Vec<u64>,
    charged_bytes: u64,
}

impl Cells {
    fn read_values(&mut self, field: Field, scope: &mut SegmentScope<'_>) -> Result<(), ReadError> {
        self.scan.run(field, scope, |key, row| {
            // A column gives the rows of one value together.
            let is_new = self.values.last().is_none_or(|last| last.as_key() != key);
            let value_bytes =
                if is_new { 2 * size_of::<OwnedKey>() as u64 + key.heap_bytes() } else { 0 };
            let bytes = value_bytes + 2 * size_of::<(u32, u32)>() as u64;
            hold(bytes);
            self.charged_bytes += bytes;
            self.values.extend(is_new.then(|| key.to_owned()));
            self.cells.push((row, self.values.len() as u32 - 1));
        })
    }

    fn read_presence(
        &mut self,
        field: Field,
        scope: &mut SegmentScope<'_>,
    ) -> Result<(), ReadError> {
        if self.present.is_empty() {
            self.present = self.presence.run(field, scope)?.to_vec();
        }
        Ok(())
    }

    /// The values of `row`. `next` is the first cell that no earlier row has taken.
    fn take(&self, row: u32, next: &mut usize) -> impl Iterator<Item = Key<'_>> + use<'_> {
        let count = self.cells[*next..].iter().take_while(|cell| cell.0 == row).count();
        *next += count;
        self.cells[*next - count..*next].iter().map(|cell| self.values[cell.1 as usize].as_key())
    }
}

impl Groups {
    pub fn new(grouping: Grouping, snapshot: &Snapshot) -> Self {
        let fields = grouping.keys.len() + grouping.aggregates.len();
        let unread = |_| (0..fields).map(|_| Cells::default()).collect();
        Self { segments: snapshot.live_segments().iter().map(unread).collect(), grouping }
    }

    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Answer, ReadError> {
        let mut round = Round::default();
        for (index, cells) in self.segments.iter_mut().enumerate() {
            round.attempt(read(&self.grouping, cells, &mut scope.segment(index, reader)))?;
        }
        round.finish()?;
        self.segments.iter_mut().flatten().for_each(|it| it.cells.sort_unstable());

        let Scope { snapshot, filter, selections, .. } = scope;
        let in_tail = snapshot.tail().select(filter.as_ref())?;
        let mut table = Table::new(&self.grouping, snapshot.schema());
        for ((cells, live), selection) in
            self.segments.iter().zip(snapshot.live_segments()).zip(&*selections)
        {
            table.add_segment(cells, &selection.matches(live)?.to_bitmap());
        }
        in_tail.documents(snapshot.tail()).for_each(|document| table.add_document(document));
        let answer = table.finish()?;
        release(self.segments.drain(..).flatten().map(|cells| cells.charged_bytes).sum());
        Ok(answer)
    }
}

fn read(
    grouping: &Grouping,
    cells: &mut [Cells],
    scope: &mut SegmentScope<'_>,
) -> Result<(), ReadError> {
    let mut round = Round::default();
    round.attempt(scope.matches().map(drop))?;
    let (keys, aggregates) = cells.split_at_mut(grouping.keys.len());
    for ((_, field), cells) in grouping.keys.iter().zip(keys) {
        round.attempt(cells.read_values(*field, scope))?;
        if is_array(scope.schema, *field) {
            round.attempt(cells.read_presence(*field, scope))?;
        }
    }
    for ((_, aggregate), cells) in grouping.aggregates.iter().zip(aggregates) {
        match (aggregate, aggregate.field()) {
            (Aggregate::Present(field), _) => round.attempt(cells.read_presence(*field, scope))?,
            (_, Some(field)) => round.attempt(cells.read_values(field, scope))?,
            (_, None) => None,
        };
    }
    round.finish()
}

fn is_array(schema: &Schema, field: Field) -> bool {
    field.attribute().is_some_and(|id| schema.attributes[usize::from(id.0)].array)
}

/// The lowest groups so far.
struct Table<'a> {
    grouping: &'a Grouping,
    schema: &'a Schema,
    groups: BTreeMap<Vec<Option<Key<'a>>>, Vec<Total>>,
    /// Whether there are others.
    more: bool,
    /// For the row in hand, the values of each key. There is one, except for an array.
    choices: Vec<Vec<Option<Key<'a>>>>,
    key: Vec<Option<Key<'a>>>,
}

impl<'a> Table<'a> {
    fn new(grouping: &'a Grouping, schema: &'a Schema) -> Self {
        let choices = vec![Vec::new(); grouping.keys.len()];
        Self { grouping, schema, groups: BTreeMap::new(), more: false, choices, key: Vec::new() }
    }

    fn add_segment(&mut self, cells: &'a [Cells], matches: &[u64]) {
        let (keys, aggregates) = cells.split_at(self.choices.len());
        let mut next_of_keys = vec![0; keys.len()];
        let mut next_of_aggregates = vec![0; aggregates.len()];
        let mut values = Vec::new();
        for row in bitmap::ones(matches) {
            for ((choices, cells), next) in self.choices.iter_mut().zip(keys).zip(&mut next_of_keys)
            {
                choices.clear();
                choices.extend(cells.take(row, next).map(Some));
                // A null makes a group, and an empty array joins none.
                if choices.is_empty() && !bitmap::contains(&cells.present, row) {
                    choices.push(None);
                }
            }
            let unread = aggregates.iter().zip(&mut next_of_aggregates);
            values.clear();
            values.extend(unread.map(|(cells, next)| cells.take(row, next).next()));
            self.add_row(|index, total| match (total.aggregate(), values[index]) {
                (_, Some(value)) => total.add(value),
                (Aggregate::Count, _) => total.add_rows(1),
                _ => total.add_rows(bitmap::contains(&aggregates[index].present, row).into()),
            });
        }
    }

    fn add_document(&mut self, document: &'a Document) {
        for (choices, (_, field)) in self.choices.iter_mut().zip(&self.grouping.keys) {
            choices.clear();
            match document.field(*field) {
                Some(elements) => choices.extend(elements.iter().map(Key::of).map(Some)),
                None => choices.push(None),
            }
            choices.sort_unstable();
            choices.dedup();
        }
        self.add_row(|_, total| total.add_document(document));
    }

    /// Calls `add` with each total, and its index, of each group that the row in hand joins.
    fn add_row(&mut self, add: impl Fn(usize, &mut Total)) {
        // At most one key has other than one choice.
        for choice in 0..self.choices.iter().map(Vec::len).product() {
            self.key.clear();
            self.key.extend(self.choices.iter().map(|choices| choices[choice % choices.len()]));
            // Equal keys are compared to their ends.
            spend(GROUP_NANOS + self.key.iter().flatten().map(|it| it.heap_bytes()).sum::<u64>());
            let add_to_all = |totals: &mut Vec<Total>| {
                totals.iter_mut().enumerate().for_each(|(index, total)| add(index, total));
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
            let totals =
                self.grouping.aggregates.iter().map(|(_, it)| Total::new(*it, self.schema));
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
            for ((label, field), key) in self.grouping.keys.iter().zip(key) {
                let typed = key.zip(type_of_field(self.schema, *field));
                let value =
                    typed.map(|(key, scalar_type)| key.to_scalar(scalar_type)).transpose()?;
                group.push((label.clone(), Aggregated::Value(value)));
            }
            for ((label, _), total) in self.grouping.aggregates.iter().zip(totals) {
                group.push((label.clone(), total.finish()?));
            }
            groups.push(group);
        }
        Ok(Answer::Groups { groups, more: self.more })
    }
}
