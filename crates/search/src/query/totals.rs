//! Aggregates that are not yet rounded or counted up, for each group. Ungrouped ones have the empty key.

use std::collections::BTreeMap;

use freshet_format::Damaged;
use freshet_governor::hold;
use freshet_model::{Aggregate, Aggregated, Answer, Schema, Term};
use serde::{Deserialize, Serialize};

use super::total::Total;
use crate::key::{Key, OwnedKey};

/// What a key or an aggregate of a group takes, in the table and in the answer, beside its texts.
const LABELLED_BYTES: u64 = (size_of::<Total>() + size_of::<(String, Aggregated)>()) as u64;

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

    pub fn finish(
        mut self,
        keys: &[(String, Term)],
        aggregates: &[(String, Aggregate)],
        schema: &Schema,
    ) -> Result<Answer, Damaged> {
        if keys.is_empty() {
            self.groups.entry(Vec::new()).or_insert_with(|| zeros(aggregates, schema));
        }
        let groups = self.groups.iter().map(|(key, totals)| {
            (key.iter().map(|value| value.as_ref().map(OwnedKey::as_key)), totals)
        });
        answer_of(keys, aggregates, schema, groups, self.more)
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

/// The answer that has these `groups`, each with its key. With no `keys` there must be just one.
pub(super) fn answer_of<'a>(
    keys: &[(String, Term)],
    aggregates: &[(String, Aggregate)],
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
            let value = key.map(|key| key.to_scalar(term.scalar_type(schema)));
            group.push((label.clone(), Aggregated::Value(value.transpose()?)));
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
