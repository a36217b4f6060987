//! `aggregate_by` and `group_by`.

use freshet_model::request::limits::{
    MAX_AGGREGATES, MAX_KEYS, MAX_QUERY_ROWS, MAX_TERM_FUNCTIONS,
};
use freshet_model::request::{
    AggregateRequest, GroupKey, GroupRequest, Literal, OutputRequest, TermRequest, excerpt,
};
use freshet_model::{Error, ScalarType, Unary, refuse};
use serde_json::value::RawValue;

use crate::json::{Elements, Members, as_text, parse_part};

pub type AggregateBody<'a> = Members<Call<'a>, MAX_AGGREGATES>;

/// A function's name, and then its operands.
type Call<'a> = Elements<&'a RawValue, 3>;

pub fn parse_aggregates(
    Members(entries): AggregateBody<'_>,
    group_by: Option<&RawValue>,
    order: &[(String, bool)],
    offset: u64,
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
    let arrays = keys.iter().filter(|(_, key)| matches!(key, GroupKey::Elements(_)));
    if keys.is_empty() || arrays.count() > 1 {
        refuse!("`group_by` must hold 1 to {MAX_KEYS} keys, with at most one `ForEachUnique`");
    }
    let mut labels = Vec::from_iter(aggregates.iter().map(|(label, _)| label));
    for (label, _) in &keys {
        if labels.contains(&label) {
            refuse!("`group_by` repeats the label `{}`", excerpt(label));
        }
        labels.push(label);
    }
    // Every group repeats every label.
    if let Some(label) = labels.iter().find(|label| excerpt(label).len() < label.len()) {
        refuse!("with `group_by`, the label `{}` is too long", excerpt(label));
    }
    let offset = match usize::try_from(offset) {
        Ok(offset) if offset <= MAX_QUERY_ROWS - limit.unwrap_or(1) => offset,
        _ => refuse!("`offset` plus the limit may be at most {MAX_QUERY_ROWS}"),
    };
    let place = |(label, descending): &(String, bool)| {
        let is_ordered = |it: &AggregateRequest| !matches!(it, AggregateRequest::Distinct(_));
        let of_aggregates = aggregates.iter().map(|it| it.0 == *label && is_ordered(&it.1));
        match keys.iter().map(|it| it.0 == *label).chain(of_aggregates).position(|it| it) {
            Some(place) => Ok((place, *descending)),
            None => refuse!(
                "cannot order groups by `{}`: give the label of a key, or of an aggregate other than `Distinct`",
                excerpt(label)
            ),
        }
    };
    let order = order.iter().map(place).collect::<Result<_, Error>>()?;
    let limit = limit.unwrap_or(MAX_QUERY_ROWS - offset);
    let groups = GroupRequest { keys, offset, limit, order };
    Ok(OutputRequest::Aggregates(aggregates, Some(groups)))
}

fn parse_aggregate(
    (label, Elements(parts)): (String, Call<'_>),
) -> Result<(String, AggregateRequest), Error> {
    let field = format!("aggregate_by.{}", excerpt(&label));
    let term = |raw| parse_term(&field, raw, &mut 0);
    let function = parts.first().and_then(|raw| as_text(raw)).unwrap_or_default();
    let aggregate = match (&*function, &parts[..]) {
        ("Count", [_]) => AggregateRequest::Count,
        ("Count", [_, raw]) => match as_text(raw).as_deref() {
            Some("id") => AggregateRequest::Count,
            Some(name) => AggregateRequest::Present(name.into()),
            None => {
                return Err(Error::WrongShape(format!(
                    "{field}: `Count` takes only the name of an attribute"
                )));
            }
        },
        ("Sum", [_, raw]) => AggregateRequest::Sum(term(raw)?),
        ("Min", [_, raw]) => AggregateRequest::Min(term(raw)?),
        ("Max", [_, raw]) => AggregateRequest::Max(term(raw)?),
        ("Avg", [_, raw]) => AggregateRequest::Mean(term(raw)?),
        ("Distinct", [_, raw]) => AggregateRequest::Distinct(term(raw)?),
        ("CountDistinct", [_, raw]) => AggregateRequest::CountDistinct(term(raw)?),
        ("ApproxPercentile", [_, raw, quantile]) => match parse_part(&field, quantile)? {
            quantile @ 0.0..=1.0 => AggregateRequest::Percentile(term(raw)?, quantile),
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

fn parse_key(raw: &RawValue) -> Result<(String, GroupKey), Error> {
    if let Some(name) = as_text(raw) {
        return Ok((name.clone().into(), GroupKey::Value(TermRequest::Attribute(name.into()))));
    }
    let Members::<&RawValue, 1>(mut entry) = parse_part("group_by", raw)?;
    let Some((label, key)) = entry.pop() else {
        return Err(Error::WrongShape("group_by: an object must have a label".into()));
    };
    Ok(match parse_part::<(String, String)>("group_by", key) {
        Ok((function, name)) if function == "ForEachUnique" => (label, GroupKey::Elements(name)),
        _ => (label, GroupKey::Value(parse_term("group_by", key, &mut 0)?)),
    })
}

/// `functions` counts those read so far in the whole expression, and so bounds the recursion.
fn parse_term(field: &str, raw: &RawValue, functions: &mut usize) -> Result<TermRequest, Error> {
    if let Some(name) = as_text(raw) {
        return Ok(TermRequest::Attribute(name.into()));
    }
    if raw.get().starts_with(|first: char| first == '-' || first.is_ascii_digit()) {
        return Ok(TermRequest::Number(Literal::number(raw.get())));
    }
    *functions += 1;
    if *functions > MAX_TERM_FUNCTIONS {
        refuse!("{field}: an expression may have at most {MAX_TERM_FUNCTIONS} functions");
    }
    let wrong_shape = || {
        Error::WrongShape(format!(
            "{field}: expected the name of an attribute, [DateTrunc or DatePart, unit, operand], \
             [Cast, \"int\" or \"uint\" or \"float\", operand], or \
             [Add, Sub, Mul, Div, Least or Greatest, operand, operand]"
        ))
    };
    let [name, first, second]: [&RawValue; 3] =
        parse_part(field, raw).map_err(|_| wrong_shape())?;
    let mut operand = |raw| parse_term(field, raw, functions);
    let function = match (as_text(name).as_deref(), as_text(first).as_deref()) {
        (Some("DateTrunc"), Some(_)) => Unary::DateTrunc(parse_part(field, first)?),
        (Some("DatePart"), Some(_)) => Unary::DatePart(parse_part(field, first)?),
        (Some("Cast"), Some("int")) => Unary::Cast(ScalarType::Int),
        (Some("Cast"), Some("uint")) => Unary::Cast(ScalarType::Uint),
        (Some("Cast"), Some("float")) => Unary::Cast(ScalarType::Float),
        (Some(_), _) => {
            let function = parse_part(field, name).map_err(|_| wrong_shape())?;
            return Ok(TermRequest::Binary(
                function,
                Box::new([operand(first)?, operand(second)?]),
            ));
        }
        (None, _) => return Err(wrong_shape()),
    };
    Ok(TermRequest::Unary(function, Box::new(operand(second)?)))
}
