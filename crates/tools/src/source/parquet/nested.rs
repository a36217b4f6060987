//! Structs, maps and nested lists, as values of the type `json`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use parquet::basic::{ConvertedType, Repetition};
use parquet::record::{Field, Row};
use parquet::schema::types::Type;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

/// Converts what has no parts, given its type.
type Leaf<'a> = &'a dyn Fn(&Field, &Type) -> Result<Value>;

pub(super) fn is_repeated(field: &Type) -> bool {
    let info = field.get_basic_info();
    info.has_repetition() && info.repetition() == Repetition::REPEATED
}

/// Whether the library's values say all that `field` holds. They have one
/// list too many where a file has the older layout of two levels.
pub(super) fn is_readable(field: &Type, is_readable_leaf: fn(&Type) -> bool) -> bool {
    let info = field.get_basic_info();
    if field.is_primitive() {
        return is_readable_leaf(field);
    }
    let has_three_levels = |inner: &Type| {
        let is_element = inner.name() == "array" || inner.name().ends_with("_tuple");
        inner.is_group() && is_repeated(inner) && inner.get_fields().len() == 1 && !is_element
    };
    let fields = field.get_fields();
    (info.converted_type() != ConvertedType::LIST || fields.iter().all(|it| has_three_levels(it)))
        && fields.iter().all(|inner| is_readable(inner, is_readable_leaf))
}

/// `field` is a value of the type `of`.
pub(super) fn to_json(field: &Field, of: &Type, leaf: Leaf<'_>) -> Result<Box<RawValue>> {
    Ok(RawValue::from_string(text_of(field, of, leaf)?)?)
}

/// It is built as text, so that fields keep their order.
fn text_of(field: &Field, of: &Type, leaf: Leaf<'_>) -> Result<String> {
    let member = |key: &str, value: String| format!("{}:{value}", Value::from(key));
    let join = |texts: Result<Vec<String>>| texts.map(|it| it.join(","));
    // A list or a map is a group around a repeated one, which holds the element, or the key and the value.
    let entry = |place| part(part(of, 0)?, place);
    Ok(match field {
        Field::ListInternal(list) => {
            let is_bare =
                of.is_primitive() || of.get_basic_info().converted_type() == ConvertedType::NONE;
            let of = if is_bare { of } else { entry(0)? };
            format!("[{}]", join(list.elements().iter().map(|it| text_of(it, of, leaf)).collect())?)
        }
        Field::Group(row) => {
            let members = row.get_column_iter().zip(0..).map(|((key, field), place)| {
                Ok(member(key, text_of(field, part(of, place)?, leaf)?))
            });
            format!("{{{}}}", join(members.collect())?)
        }
        Field::MapInternal(map) => {
            let members = map.entries().iter().map(|(key, field)| {
                let value = text_of(field, entry(1)?, leaf)?;
                match text_of(key, entry(0)?, leaf)? {
                    key if key.starts_with('"') => Ok(format!("{key}:{value}")),
                    key if key.parse::<f64>().is_ok() => Ok(member(&key, value)),
                    _ => bail!("a map's keys must be strings or numbers"),
                }
            });
            format!("{{{}}}", join(members.collect())?)
        }
        // `json` keeps every digit, and a path takes only a number with no point for an `int`.
        Field::Decimal(_) => decimal_text(field),
        _ => leaf(field, of)?.to_string(),
    })
}

fn part(of: &Type, place: usize) -> Result<&Type> {
    let parts = if of.is_group() { of.get_fields() } else { &[] };
    parts.get(place).map(|it| &**it).context("its value does not fit its type")
}

/// A sparse vector that was saved as a struct, which has a field for each key of any row.
pub(super) fn to_sparse(row: &Row, of: &Type, leaf: Leaf<'_>) -> Result<Box<RawValue>> {
    let own = row.get_column_iter().zip(0..).filter(|((_, weight), _)| **weight != Field::Null);
    let weights =
        own.map(|((key, weight), place)| Ok((key, to_json(weight, part(of, place)?, leaf)?)));
    Ok(to_raw_value(&weights.collect::<Result<BTreeMap<_, _>>>()?)?)
}

/// The library ends a whole number with a point, and may begin a fraction with one.
fn decimal_text(field: &Field) -> String {
    let text = field.to_string();
    let (sign, digits) = text.strip_prefix('-').map_or(("", &*text), |rest| ("-", rest));
    let zero = if digits.starts_with('.') { "0" } else { "" };
    format!("{sign}{zero}{}", digits.trim_end_matches('.'))
}
