//! Aggregates that are not yet rounded or counted up, for each group. Ungrouped ones have the empty key.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use freshet_format::Damaged;
use freshet_governor::{hold, spend};
use freshet_model::{Aggregate, Aggregated, Answer, GroupOrder, Grouping, Schema, Term};
use serde::{Deserialize, Serialize};

use super::total::Total;
use crate::key::{Key, OwnedKey};

/// What a key or an aggregate of a group takes, in the table and in the answer, beside its texts.
const LABELLED_BYTES: u64 = (size_of::<Total>() + size_of::<(String, Aggregated)>()) as u64;
/// Roughly what it takes to work out a group's sort keys, and to compare them with others'.
const ORDERED_GROUP_NANOS: u64 = 200;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Totals {
    /// Those with the lowest keys.
    pub groups: BTreeMap<Vec<Option<OwnedKey>>, Vec<Total>>,
    /// Whether there are others.
    pub more: bool,
}

impl Totals {
    /// Keeps the lowest `limit` groups. Each of those is among the lowest of every part that has it.
    pub fn merge(
        &mut self,
        other: Self,
        aggregates: &[(String, Aggregate)],
        limit: usize,
        schema: &Schema,
    ) {
        self.more |= other.more;
        for (key, theirs) in other.groups {
            let ours = self.groups.entry(key).or_insert_with(|| zeros(aggregates, schema));
            ours.iter_mut().zip(&theirs).for_each(|(ours, theirs)| ours.absorb(theirs));
            if self.groups.len() > limit {
                self.more = true;
                self.groups.pop_last().into_iter().flat_map(|it| it.1).for_each(Total::discard);
            }
        }
    }

    pub fn finish(mut self, shape: Shape<'_>, schema: &Schema) -> Result<Answer, Damaged> {
        if shape.keys.is_empty() {
            self.groups.entry(Vec::new()).or_insert_with(|| zeros(shape.aggregates, schema));
        }
        let groups = self.groups.iter().map(|(key, totals)| {
            (key.iter().map(|value| value.as_ref().map(OwnedKey::as_key)), totals)
        });
        answer_of(shape, schema, groups, self.more)
    }

    pub fn resident_bytes(&self) -> u64 {
        let values = self.groups.keys().flatten().flatten();
        let values = values.map(|it| size_of::<OwnedKey>() as u64 + it.as_key().heap_bytes());
        values.chain(self.groups.values().flatten().map(Total::resident_bytes)).sum()
    }
}

fn zeros(aggregates: &[(String, Aggregate)], schema: &Schema) -> Vec<Total> {
    aggregates.iter().map(|(_, aggregate)| Total::new(aggregate, schema)).collect()
}

/// What an answer shows of its groups. Ungrouped aggregates have no keys.
#[derive(Clone, Copy)]
pub(super) struct Shape<'a> {
    pub keys: &'a [(String, Term)],
    pub aggregates: &'a [(String, Aggregate)],
    pub order: Option<&'a GroupOrder>,
}

impl<'a> Shape<'a> {
    pub fn of(Grouping { keys, aggregates, order, .. }: &'a Grouping) -> Self {
        Self { keys, aggregates, order: order.as_deref() }
    }
}

/// The answer for these `groups`, which come in the order of their keys. With no keys there must be just one.
pub(super) fn answer_of<'a>(
    shape: Shape<'_>,
    schema: &Schema,
    groups: impl Iterator<Item = (impl Iterator<Item = Option<Key<'a>>> + Clone, &'a Vec<Total>)>,
    more: bool,
) -> Result<Answer, Damaged> {
    let Some(GroupOrder { by, limit }) = shape.order else {
        return labelled(shape, schema, groups, more);
    };
    if more {
        return Ok(Answer::Groups { groups: Vec::new(), more });
    }
    let (mut best, mut count) = (Vec::new(), 0);
    // The sort is stable, so ties stay in the order of their keys.
    let cut = |best: &mut Vec<(Vec<Aggregated>, _)>| {
        best.sort_by(|(left, _), (right, _)| {
            let each = left.iter().zip(right).zip(by).map(|((left, right), (_, descending))| {
                if *descending { right.compare(left) } else { left.compare(right) }
            });
            each.fold(Ordering::Equal, Ordering::then)
        });
        best.truncate(*limit);
    };
    for (key, totals) in groups {
        spend(ORDERED_GROUP_NANOS);
        let value = |&(place, _): &(usize, bool)| match shape.keys.get(place) {
            Some((_, term)) => value_of_key(key.clone().nth(place).flatten(), term, schema),
            None => totals[place - shape.keys.len()].finish(),
        };
        best.push((by.iter().map(value).collect::<Result<_, _>>()?, (key, totals)));
        count += 1;
        if best.len() == 2 * limit {
            cut(&mut best);
        }
    }
    cut(&mut best);
    labelled(shape, schema, best.into_iter().map(|(_, group)| group), count > *limit)
}

fn value_of_key(key: Option<Key<'_>>, term: &Term, schema: &Schema) -> Result<Aggregated, Damaged> {
    key.map(|key| key.to_scalar(term.scalar_type(schema))).transpose().map(Aggregated::Value)
}

fn labelled<'a>(
    Shape { keys, aggregates, .. }: Shape<'_>,
    schema: &Schema,
    groups: impl Iterator<Item = (impl Iterator<Item = Option<Key<'a>>> + Clone, &'a Vec<Total>)>,
    more: bool,
) -> Result<Answer, Damaged> {
    let mut finished = Vec::new();
    for (key, totals) in groups {
        let labels = keys.iter().map(|it| &it.0).chain(aggregates.iter().map(|it| &it.0));
        let bytes = labels.map(|label| LABELLED_BYTES + label.len() as u64);
        hold(bytes.chain(key.clone().flatten().map(Key::heap_bytes)).sum());
        hold(totals.iter().map(Total::fixed_bytes).sum());
        let mut group = Vec::new();
        for ((label, term), key) in keys.iter().zip(key) {
            group.push((label.clone(), value_of_key(key, term, schema)?));
        }
        for ((label, _), total) in aggregates.iter().zip(totals) {
            group.push((label.clone(), total.finish()?));
        }
        finished.push(group);
    }
    if keys.is_empty() {
        return Ok(Answer::Aggregates(finished.pop().expect("the group of all rows")));
    }
    Ok(Answer::Groups { groups: finished, more })
}
