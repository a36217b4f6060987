//! Structs, maps and nested lists, as values of the type `json`.

use anyhow::{Result, bail, ensure};
use parquet::basic::{ConvertedType, LogicalType, Type as Physical};
use parquet::record::Field;
use parquet::schema::types::Type;
use serde_json::Value;
use serde_json::value::RawValue;

use super::{Column, element_type, is_repeated, number};

/// Whether the library's values say all that `field` holds. They do not tell nanoseconds from plain
/// integers, and they have one list too many where a file has the older layout of two levels.
pub(super) fn is_readable(field: &Type) -> bool {
    let info = field.get_basic_info();
    if field.is_primitive() {
        let is_cut_or_bare = element_type(field) == Some("datetime")
            && (info.converted_type() == ConvertedType::NONE
                || field.get_physical_type() == Physical::INT96);
        return element_type(field).is_some() && !is_cut_or_bare
            || info.logical_type_ref() == Some(&LogicalType::Unknown);
    }
    let has_three_levels = |inner: &Type| {
        let is_element = inner.name() == "array" || inner.name().ends_with("_tuple");
        inner.is_group() && is_repeated(inner) && inner.get_fields().len() == 1 && !is_element
    };
    let fields = field.get_fields();
    (info.converted_type() != ConvertedType::LIST || fields.iter().all(|it| has_three_levels(it)))
        && fields.iter().all(|inner| is_readable(inner))
}

pub(super) fn to_json(field: &Field, column: &Column, is_lossy: bool) -> Result<Box<RawValue>> {
    Ok(RawValue::from_string(text_of(field, column, is_lossy)?)?)
}

/// It is built as text, so that fields keep their order.
fn text_of(field: &Field, column: &Column, is_lossy: bool) -> Result<String> {
    let inner = |field| text_of(field, column, is_lossy);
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
            let members = map.entries().iter().map(|(key, field)| match column.value(key)? {
                Value::String(key) => member(&key, field),
                Value::Number(key) => member(&key.to_string(), field),
                _ => bail!("a map's keys must be strings or numbers"),
            });
            format!("{{{}}}", join(members.collect())?)
        }
        _ => {
            let is_nan = number(field).is_some_and(f64::is_nan);
            ensure!(
                is_lossy || !is_nan,
                "no attribute can hold NaN: take it for null with --lossy"
            );
            column.value(field)?.to_string()
        }
    })
}
