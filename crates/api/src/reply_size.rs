//! Whether a query's reply is small enough to be written where it is, without a change of thread.

use freshet_model::{Aggregated, Answer, Computed, QueryOutcome, Row, Scalar, Schema};

/// About what an id or a number takes in JSON.
const VALUE_BYTES: usize = 12;

/// Whether the text of `outcome` is likely to be within `limit_bytes`. It stops counting at the limit.
pub fn is_brief_reply(outcome: &QueryOutcome, limit_bytes: usize) -> bool {
    let mut total = 0;
    let mut fits = |bytes: usize| {
        total += bytes;
        total <= limit_bytes
    };
    outcome.answers.iter().all(|answer| match answer {
        Answer::Rows(rows) => rows.iter().all(|row| fits(row_bytes(row, &outcome.schema))),
        Answer::Aggregates(aggregates) => fits(labelled_bytes(aggregates)),
        Answer::Groups { groups, .. } => groups.iter().all(|group| fits(labelled_bytes(group))),
    })
}

fn row_bytes(row: &Row, schema: &Schema) -> usize {
    let stored = row.document.attributes.iter();
    let names = stored.filter_map(|(id, _)| schema.attribute_at(*id));
    let computed = row.computed.iter().map(|(name, computed)| {
        let Computed::Fragments(fragments) = computed else { return name.len() };
        let offsets = fragments.iter().filter_map(|fragment| fragment.offsets.as_ref());
        name.len() + offsets.map(|(_, matches)| VALUE_BYTES * matches.len()).sum::<usize>()
    });
    // A number's text is about three times as long as its four bytes, but a string's is hardly longer.
    let strings = row.document.attributes.iter().flat_map(|(_, value)| value.texts());
    let string_bytes: usize = strings.map(str::len).sum();
    let values = VALUE_BYTES + 3 * row.logical_bytes() as usize - 2 * string_bytes;
    values + names.map(|attribute| attribute.name.len()).chain(computed).sum::<usize>()
}

fn labelled_bytes(aggregates: &[(String, Aggregated)]) -> usize {
    let value_bytes = |aggregated: &Aggregated| match aggregated {
        Aggregated::Value(value) => value.as_ref().map_or(0, Scalar::logical_bytes) as usize,
        Aggregated::Values(values) => {
            values.iter().map(|it| VALUE_BYTES + it.logical_bytes() as usize).sum()
        }
        Aggregated::Integer(_) | Aggregated::Float(_) => 0,
    };
    aggregates.iter().map(|(label, it)| label.len() + VALUE_BYTES + value_bytes(it)).sum()
}
