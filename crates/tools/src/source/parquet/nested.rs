//! Structs, maps and nested lists, as values of the type `json`.

use anyhow::{Result, bail};
use parquet::basic::{ConvertedType, Repetition};
use parquet::record::Field;
use parquet::schema::types::Type;
use serde_json::Value;
use serde_json::value::RawValue;

/// Converts what has no parts.
type Leaf<'a> = &'a dyn Fn(&Field) -> Result<Value>;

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

pub(super) fn to_json(field: &Field, leaf: Leaf<'_>) -> Result<Box<RawValue>> {
    Ok(RawValue::from_string(text_of(field, leaf)?)?)
}

/// It is built as text, so that fields keep their order.
fn text_of(field: &Field, leaf: Leaf<'_>) -> Result<String> {
    let inner = |field| text_of(field, leaf);
    let member = |key: &str, field| Ok(format!("{}:{}", Value::from(key), inner(field)?));
    let join = |texts: Result<Vec<String>>| texts.map(|it| it.join(","));
    Ok(match field {
        Field::ListInternal(list) => {
            format!("[{}]", join(list.elements().iter().map(inner).collect())?)
        }
        Field::Group(row) => {
            format!(
                "{{{}}}",
                join(row.get_column_iter().map(|(key, it)| member(key, it)).collect())?
            )
        }
        Field::MapInternal(map) => {
            let members = map.entries().iter().map(|(key, field)| match inner(key)? {
                key if key.starts_with('"') => Ok(format!("{key}:{}", inner(field)?)),
                key if key.parse::<f64>().is_ok() => member(&key, field),
                _ => bail!("a map's keys must be strings or numbers"),
            });
            format!("{{{}}}", join(members.collect())?)
        }
        // `json` keeps every digit, and a path takes only a number with no point for an `int`.
        Field::Decimal(_) => decimal_text(field),
        _ => leaf(field)?.to_string(),
    })
}

/// The library ends a whole number with a point, and may begin a fraction with one.
fn decimal_text(field: &Field) -> String {
    let text = field.to_string();
    let (sign, digits) = text.strip_prefix('-').map_or(("", &*text), |rest| ("-", rest));
    let zero = if digits.starts_with('.') { "0" } else { "" };
    format!("{sign}{zero}{}", digits.trim_end_matches('.'))
}
