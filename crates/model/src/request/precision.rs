//! Gives each new `datetime` attribute its [precision](TimePrecision), which it then keeps.

use std::sync::Arc;

use super::Operations;
use crate::{Attribute, Error, ScalarType, Schema, TimePrecision, refuse};

impl Operations {
    /// `schema` has this write's declarations, and was `before` without them. `finest` is the most that the cluster
    /// can store.
    pub(super) fn settle_precisions(
        &self,
        schema: &mut Arc<Schema>,
        before: &Schema,
        finest: TimePrecision,
    ) -> Result<(), Error> {
        let is_new = |index: usize| before.attributes.get(index).is_none_or(|it| it.untyped);
        let is_to_keep = |it: &Attribute| {
            it.element == ScalarType::Datetime
                && self.declaration(&it.name).and_then(|it| it.precision).unwrap_or(finest)
                    == TimePrecision::Nanoseconds
        };
        if finest == TimePrecision::Nanoseconds && !std::ptr::eq(&**schema, before) {
            for index in (0..schema.attributes.len()).filter(|index| is_new(*index)) {
                if is_to_keep(&schema.attributes[index]) {
                    Arc::make_mut(schema).attributes[index].element = ScalarType::FineTime;
                }
            }
        }
        for declaration in self.declarations() {
            let (Some(precision), name) = (declaration.precision, &declaration.name) else {
                continue;
            };
            match (schema.attribute(name).map(|(_, it)| it.element), precision, finest) {
                (Some(ScalarType::FineTime), ..)
                | (Some(ScalarType::Datetime), TimePrecision::Milliseconds, _) => {}
                (Some(ScalarType::Datetime), _, TimePrecision::Milliseconds) => refuse!(
                    "a time finer than a millisecond in `{name}` needs the operator to run \
                     `freshet features --enable format-9`"
                ),
                (Some(ScalarType::Datetime), ..) => refuse!(
                    "`{name}` cuts its times to milliseconds, which cannot change: use a new attribute"
                ),
                _ => refuse!("`precision` is only for a datetime, but `{name}` is not one"),
            }
        }
        Ok(())
    }
}

impl Schema {
    /// Whether a build from before `format-9` would refuse it. Rows may still hold a dropped attribute's values.
    pub fn needs_format_9(&self) -> bool {
        self.attributes.iter().any(|it| it.element == ScalarType::FineTime)
    }
}
