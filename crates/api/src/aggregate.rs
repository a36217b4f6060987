//! `aggregate_by` and `group_by`.

use freshet_model::request::limits::{MAX_AGGREGATES, MAX_KEYS, MAX_QUERY_ROWS};
use freshet_model::request::{AggregateRequest, GroupKey, GroupRequest, OutputRequest, excerpt};
use freshet_model::{Error, refuse};
use serde_json::value::RawValue;

use crate::json::{Elements, Members, as_text, parse_part};

pub type AggregateBody = Members<Elements<String, 2>, MAX_AGGREGATES>;

pub fn parse_aggregates(
    Members(entries): AggregateBody,
    group_by: Option<&RawValue>,
    limit: Option<usize>,
) -> Result<OutputRequest, Error> {
    if entries.is_empty() {
        refuse!("`aggregate_by` must hold 1 to {MAX_AGGREGATES} aggregates");
    }
    let aggregates: Vec<_> = entries.into_iter().map(parse_aggregate).collect::<Result<_, _>>()?;
    let Some(raw) = group_by else { return Ok(OutputRequest::Aggregates(aggregates, None)) };
    let Elements::<&RawValue, MAX_KEYS>(keys) = parse_part("group_by", raw)?;
    let keys: Vec<_> = keys.into_iter().map(parse_key).collect::<Result<_, _>>()?;
    // With more, one document could join as many groups as the product of its arrays' lengths.
    if keys.is_empty() || keys.iter().filter(|key| key.by_element).count() > 1 {
        refuse!("`group_by` must hold 1 to {MAX_KEYS} keys, with at most one `ForEachUnique`");
    }
    let mut labels = Vec::from_iter(aggregates.iter().map(|(label, _)| label));
    for GroupKey { label, .. } in &keys {
        if labels.contains(&label) {
            refuse!("`group_by` repeats the label `{}`", excerpt(label));
        }
        labels.push(label);
    }
    // Every group repeats every label.
    if let Some(label) = labels.iter().find(|label| excerpt(label).len() < label.len()) {
        refuse!("with `group_by`, the label `{}` is too long", excerpt(label));
    }
    let groups = GroupRequest { keys, limit: limit.unwrap_or(MAX_QUERY_ROWS) };
    Ok(OutputRequest::Aggregates(aggregates, Some(groups)))
}

fn parse_aggregate(
    (label, Elements(parts)): (String, Elements<String, 2>),
) -> Result<(String, AggregateRequest), Error> {
    let parts: Vec<_> = parts.iter().map(String::as_str).collect();
    let aggregate = match parts[..] {
        ["Count"] | ["Count", "id"] => AggregateRequest::Count,
        ["Count", name] => AggregateRequest::Present(name.into()),
        ["Sum", name] => AggregateRequest::Sum(name.into()),
        ["Min", name] => AggregateRequest::Min(name.into()),
        ["Max", name] => AggregateRequest::Max(name.into()),
        _ => {
            return Err(Error::WrongShape(format!(
                "aggregate_by.{}: expected [\"Count\"], or [\"Count\", \"Sum\", \"Min\" or \"Max\", \
                 attribute]",
                excerpt(&label)
            )));
        }
    };
    Ok((label, aggregate))
}

fn parse_key(raw: &RawValue) -> Result<GroupKey, Error> {
    if let Some(name) = as_text(raw) {
        return Ok(GroupKey { label: name.clone().into(), name: name.into(), by_element: false });
    }
    let Members::<(String, String), 1>(mut entry) = parse_part("group_by", raw)?;
    match entry.pop() {
        Some((label, (function, name))) if function == "ForEachUnique" => {
            Ok(GroupKey { label, name, by_element: true })
        }
        _ => Err(Error::WrongShape(
            r#"group_by: expected an attribute, or {label: ["ForEachUnique", attribute]}"#.into(),
        )),
    }
}
