//! The changes of schema that add a [derived](crate::Source) attribute: a declared path, and a widening.

use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use freshet_governor::hold;

use super::derived::{derive, resident_bytes};
use super::limits::{MAX_ATTRIBUTE_NAME_BYTES, MAX_PATHS};
use super::new_attribute::add_attribute;
use super::{Declaration, DeclaredType, excerpt};
use crate::{
    Attribute, AttributeId, Error, Field, Filter, Float, Guard, Patch, Scalar, ScalarType, Schema,
    Source, ValueType, refuse,
};

const JSON: ValueType = ValueType { element: ScalarType::Json, array: false };
/// From here on, two integers can become one float.
const LEAST_INEXACT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// The one type that `attribute` may become, if there is any.
fn wider_type(attribute: &Attribute) -> Option<ValueType> {
    match attribute.element {
        _ if attribute.untyped => Some(JSON),
        ScalarType::Int => Some(ValueType { element: ScalarType::Float, array: attribute.array }),
        _ => None,
    }
}

/// Replaces the attribute `name` by one of its wider type, if that `is_wanted`.
pub(super) fn widen_if(
    schema: &mut Arc<Schema>,
    name: &str,
    is_wanted: impl FnOnce(ValueType) -> bool,
) -> Result<(), Error> {
    let Some((id, narrow)) = schema.attribute(name) else { return Ok(()) };
    let Some(wide) = wider_type(narrow).filter(|wide| is_wanted(*wide)) else { return Ok(()) };
    let filterable = narrow.filterable && wide != JSON;
    Arc::make_mut(schema).drop_attribute(id);
    let index = add_attribute(schema, name, wide)?;
    let attribute = &mut Arc::make_mut(schema).attributes[index];
    (attribute.filterable, attribute.source) = (filterable, Some(Source::Widened(id)));
    Ok(())
}

/// Whether `attribute` was widened from the `declared` type, which its older writers may go on sending.
pub(super) fn was_widened_from(
    schema: &Schema,
    attribute: &Attribute,
    declared: DeclaredType,
) -> bool {
    let Some(Source::Widened(narrow)) = attribute.source else { return false };
    declared == DeclaredType::Value(schema.attributes[usize::from(narrow.0)].value_type())
        && attribute.element == ScalarType::Float
}

/// What must hold of the stored rows for `schema` to replace one with so many `known` attributes.
pub(super) fn guards_of_widening(schema: &Schema, known: usize) -> impl Iterator<Item = Guard> {
    let added = schema.attributes.iter().enumerate().skip(known);
    added.filter_map(|(index, attribute)| {
        let (Some(Source::Widened(_)), ScalarType::Float) = (&attribute.source, attribute.element) else {
            return None;
        };
        let field = Field::Attribute(AttributeId(index as u16));
        let [low, high] = [-LEAST_INEXACT, LEAST_INEXACT].map(|it| Included(Scalar::Float(Float(it))));
        let filter = Filter::Or(vec![Filter::Range(field, Unbounded, low), Filter::Range(field, high, Unbounded)]);
        let refusal = Error::Invalid(format!(
            "`{}` cannot widen from int to float: a stored value is 2^53 or more from zero, which a \
             float could round. Keep fractions in another attribute",
            attribute.name
        ));
        Some(Guard { filter, refusal })
    })
}

impl Declaration {
    pub(super) fn check_paths(&self) -> Result<(), Error> {
        for (keys, declared) in &self.paths {
            let path = format!("{}.{}", self.name, excerpt(keys));
            if keys.split('.').any(str::is_empty) || path.len() > MAX_ATTRIBUTE_NAME_BYTES {
                refuse!(
                    "the path `{path}` must be keys with dots between them, and at most \
                     {MAX_ATTRIBUTE_NAME_BYTES} bytes long"
                );
            }
            if declared.is_some_and(|it| !it.element.is_comparable()) {
                refuse!("the path `{path}` must have a type that can be filtered");
            }
        }
        Ok(())
    }

    /// Adds and drops its paths, in a `schema` that has its attribute.
    pub(super) fn declare_paths(&self, schema: &mut Arc<Schema>) -> Result<(), Error> {
        let whole = &self.name;
        for (keys, declared) in &self.paths {
            if schema.attribute(whole).is_none_or(|(_, it)| it.element != ScalarType::Json) {
                refuse!("`paths` is only for the type json, which `{whole}` does not have");
            }
            let (name, source) = (format!("{whole}.{keys}"), Some(Source::Path(whole.clone())));
            match (schema.attribute(&name), *declared) {
                (Some((_, other)), _) if other.source != source => {
                    return Err(name_is_taken(&name));
                }
                (None, Some(_)) if schema.vector_named(&name).is_some() => {
                    return Err(name_is_taken(&name));
                }
                (Some((id, _)), None) => Arc::make_mut(schema).drop_attribute(id),
                (Some((_, path)), Some(declared)) if path.value_type().declared() != declared => {
                    refuse!(
                        "cannot change the type of the path `{name}` from {} to {declared}: first drop it with null",
                        path.value_type()
                    )
                }
                (None, Some(_)) if schema.paths_of(whole).count() >= MAX_PATHS => {
                    refuse!(
                        "cannot add the path `{name}`: an attribute may have at most {MAX_PATHS}"
                    )
                }
                (None, Some(declared)) => {
                    let index = add_attribute(schema, &name, declared)?;
                    Arc::make_mut(schema).attributes[index].source = source;
                }
                (Some(_), Some(_)) | (None, None) => {}
            }
        }
        Ok(())
    }
}

fn name_is_taken(name: &str) -> Error {
    Error::Invalid(format!("cannot declare the path `{name}`: another attribute has that name"))
}

/// Refuses to write or declare `name` by itself, if that is a path.
pub(super) fn check_is_no_path(schema: &Schema, name: &str) -> Result<(), Error> {
    match schema.attribute(name).and_then(|(_, it)| it.as_path()) {
        Some((whole, _)) => {
            refuse!(
                "`{name}` is a path of `{whole}`: write that whole, and declare this in its `paths`"
            )
        }
        None => Ok(()),
    }
}

/// Has each patch that sets or clears a `json` attribute do the same for its paths.
pub(super) fn add_paths_to(patches: &mut [Patch], schema: &Schema) {
    let wholes = schema.live_attributes().filter(|(_, it)| it.element == ScalarType::Json);
    for (whole, attribute) in wholes {
        let paths = Vec::from_iter(schema.paths_of(&attribute.name).map(|(id, ..)| id));
        for Patch { attributes, .. } in patches.iter_mut().filter(|_| !paths.is_empty()) {
            let Ok(place) = attributes.binary_search_by_key(&whole, |(id, _)| *id) else {
                continue;
            };
            let derived = match &attributes[place].1 {
                Some(value) => derive(schema, value, &paths),
                None => paths.iter().map(|id| (*id, None)).collect(),
            };
            let values = derived.iter().flat_map(|(_, value)| value).map(resident_bytes);
            hold(size_of_val(&derived[..]) as u64 + values.sum::<u64>());
            attributes.extend(derived);
            attributes.sort_unstable_by_key(|(id, _)| *id);
        }
    }
}
