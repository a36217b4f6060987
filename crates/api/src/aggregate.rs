//! `aggregate_by` and `group_by`.

use freshet_model::request::limits::{MAX_AGGREGATES, MAX_KEYS, MAX_QUERY_ROWS};
use freshet_model::request::{
    AggregateRequest, GroupKey, GroupRequest, OutputRequest, excerpt, unsupported,
};
use freshet_model::{Error, refuse};
use serde_json::value::RawValue;

use crate::json::{Elements, Members, as_text, parse_part};

pub type AggregateBody<'a> = Members<Call<'a>, MAX_AGGREGATES>;

/// A function's name, and then its operands.
type Call<'a> = Elements<&'a RawValue, 3>;

/// The operators that turbopuffer takes in place of an attribute. None is built.
const OPERATORS: [&str; 9] =
    ["DateTrunc", "DatePart", "Add", "Sub", "Mul", "Div", "Least", "Greatest", "Cast"];

pub fn parse_aggregates(
    Members(entries): AggregateBody<'_>,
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
    (label, Elements(parts)): (String, Call<'_>),
) -> Result<(String, AggregateRequest), Error> {
    let field = format!("aggregate_by.{}", excerpt(&label));
    let attribute = |raw| parse_attribute(&field, raw);
    let function = parts.first().and_then(|raw| as_text(raw)).unwrap_or_default();
    let aggregate = match (&*function, &parts[..]) {
        ("Count", [_]) => AggregateRequest::Count,
        ("Count", [_, raw]) => match attribute(raw)? {
            name if name == "id" => AggregateRequest::Count,
            name => AggregateRequest::Present(name),
        },
        ("Sum", [_, raw]) => AggregateRequest::Sum(attribute(raw)?),
        ("Min", [_, raw]) => AggregateRequest::Min(attribute(raw)?),
        ("Max", [_, raw]) => AggregateRequest::Max(attribute(raw)?),
        ("Avg", [_, raw]) => AggregateRequest::Mean(attribute(raw)?),
        ("Distinct", [_, raw]) => AggregateRequest::Distinct(attribute(raw)?),
        ("CountDistinct", [_, raw]) => AggregateRequest::CountDistinct(attribute(raw)?),
        ("ApproxPercentile", [_, raw, quantile]) => match parse_part(&field, quantile)? {
            quantile @ 0.0..=1.0 => AggregateRequest::Percentile(attribute(raw)?, quantile),
            _ => refuse!("{field}: a quantile must be from 0 to 1"),
        },
        _ => {
            return Err(Error::WrongShape(format!(
                "{field}: expected [\"Count\"], [\"ApproxPercentile\", attribute, quantile] or \
                 [function, attribute], with Count, Sum, Avg, Min, Max, Distinct or CountDistinct"
            )));
        }
    };
    Ok((label, aggregate))
}

fn parse_key(raw: &RawValue) -> Result<GroupKey, Error> {
    if let Some(name) = as_text(raw) {
        return Ok(GroupKey { label: name.clone().into(), name: name.into(), by_element: false });
    }
    let Members::<&RawValue, 1>(mut entry) = parse_part("group_by", raw)?;
    let Some((label, key)) = entry.pop() else {
        return Err(Error::WrongShape("group_by: an object must have a label".into()));
    };
    Ok(match parse_part::<(String, String)>("group_by", key) {
        Ok((function, name)) if function == "ForEachUnique" => {
            GroupKey { label, name, by_element: true }
        }
        _ => GroupKey { label, name: parse_attribute("group_by", key)?, by_element: false },
    })
}

fn parse_attribute(field: &str, raw: &RawValue) -> Result<String, Error> {
    if let Some(name) = as_text(raw) {
        return Ok(name.into());
    }
    let call = parse_part::<Call<'_>>(field, raw).ok();
    Err(match call.and_then(|Elements(parts)| as_text(parts.first()?)) {
        Some(operator) if OPERATORS.contains(&&*operator) => {
            unsupported(&format!("{field}: the expression `{operator}`"))
        }
        _ => Error::WrongShape(format!("{field}: expected the name of an attribute")),
    })
}
