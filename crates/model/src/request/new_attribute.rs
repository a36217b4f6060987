//! Adding an attribute, within the limits on their number.

use std::sync::Arc;

use super::limits::{MAX_ATTRIBUTES, MAX_ATTRIBUTES_EVER};
use crate::{Attribute, Error, Schema, ValueType, refuse};

pub(super) fn add_attribute(
    schema: &mut Arc<Schema>,
    name: &str,
    value_type: ValueType,
) -> Result<usize, Error> {
    let index = schema.attributes.len();
    if index >= MAX_ATTRIBUTES_EVER {
        refuse!(
            "cannot add `{name}`: with dropped ones, there are {MAX_ATTRIBUTES_EVER} attributes"
        );
    }
    if index >= MAX_ATTRIBUTES && schema.live_attributes().count() >= MAX_ATTRIBUTES {
        refuse!("cannot add `{name}`: a namespace may have at most {MAX_ATTRIBUTES} attributes");
    }
    let filterable = value_type.element.is_comparable();
    Arc::make_mut(schema)
        .attributes
        .push(Attribute { filterable, ..Attribute::new(name, value_type) });
    Ok(index)
}
