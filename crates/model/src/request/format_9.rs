//! What a declaration gets once `format-9` is on: finer times, and normalised Chinese, Japanese and Korean.

use std::sync::Arc;

use super::Declaration;
use crate::TimePrecision::{Milliseconds, Nanoseconds};
use crate::{Attribute, Error, ScalarType, Schema, refuse};

/// `schema` has the `declarations`, and was `before` without them.
pub(super) fn use_format_9(
    declarations: &[Declaration],
    schema: &mut Arc<Schema>,
    before: &Schema,
) {
    // An attribute that has cut any time must go on doing so.
    let is_new = |index: usize| before.attributes.get(index).is_none_or(|it| it.untyped);
    let keeps_times = |it: &Attribute| {
        // A path cannot be declared with a precision, so no export could keep its own.
        it.element == ScalarType::Datetime
            && it.as_path().is_none()
            && !declarations
                .iter()
                .any(|own| own.name == it.name && own.precision == Some(Milliseconds))
    };
    for index in (0..schema.attributes.len()).filter(|index| is_new(*index)) {
        if keeps_times(&schema.attributes[index]) {
            Arc::make_mut(schema).attributes[index].element = ScalarType::FineTime;
        }
    }
    // A text is stored whole, so its index can be built again.
    for declaration in declarations.iter().filter(|it| it.full_text_search.is_some()) {
        if let Some((id, attribute)) = schema.attribute(&declaration.name)
            && !attribute.normalizes
            && attribute.text_options().is_some_and(|it| it.is_east_asian())
        {
            Arc::make_mut(schema).attributes[usize::from(id.0)].normalizes = true;
        }
    }
}

/// Refuses a declared `precision` that its attribute in `schema` falls short of.
pub(super) fn check_precisions<'a>(
    declarations: impl Iterator<Item = &'a Declaration>,
    schema: &Schema,
    has_format_9: bool,
) -> Result<(), Error> {
    let declared = declarations.filter_map(|it| Some((&it.name, it.precision?)));
    for (name, precision) in declared {
        match (schema.attribute(name).map(|(_, it)| it.element), precision) {
            (Some(ScalarType::FineTime), _) | (Some(ScalarType::Datetime), Milliseconds) => {}
            (Some(ScalarType::Datetime), Nanoseconds) if has_format_9 => refuse!(
                "`{name}` cuts its times to milliseconds, which cannot change: use a new attribute"
            ),
            (Some(ScalarType::Datetime), Nanoseconds) => refuse!(
                "a time finer than a millisecond in `{name}` needs the operator to run \
                     `freshet features --enable format-9`"
            ),
            _ => refuse!("`precision` is only for a datetime, but `{name}` is not one"),
        }
    }
    Ok(())
}
