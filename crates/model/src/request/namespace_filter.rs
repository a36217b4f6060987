//! A filter's tests of `$namespace`, each of which has one verdict in all the rows of a namespace.

use std::sync::Arc;

use super::binder::Binder;
use super::{Expression, Operand};
use crate::{
    Attribute, AttributeId, Document, Error, Id, NAMESPACE, Scalar, ScalarType, Schema, Value,
    ValueType, Vectors,
};

/// Its name while a test of it is bound, since a schema hides those that begin with `$`.
const STAND_IN: &str = "namespace";

/// The schema that such tests are bound to.
pub(super) fn stand_in_schema() -> Schema {
    let text = ValueType { element: ScalarType::String, array: false };
    let attribute = Attribute { regex: true, fuzzy: true, ..Attribute::new(STAND_IN, text) };
    Schema::new(ScalarType::Uint, Vec::new(), vec![attribute])
}

/// Replaces each such test by its verdict in that `namespace`, and says whether there was any.
pub(super) fn decide_tests(
    filter: &mut Expression,
    namespace: &Arc<str>,
    binder: &Binder,
) -> Result<bool, Error> {
    let decide = |part: &mut Expression| decide_tests(part, namespace, binder);
    match filter {
        Expression::And(parts) | Expression::Or(parts) => {
            return parts.iter_mut().try_fold(false, |any, part| Ok(decide(part)? || any));
        }
        Expression::Not(inner) => return binder.negated(|| decide(inner)),
        Expression::Compare(_, _, Operand::Select(it)) => return decide(&mut it.filter),
        Expression::Compare(name, ..) | Expression::Pattern(name, _) if name == NAMESPACE => {
            *name = STAND_IN.into()
        }
        _ => return Ok(false),
    }
    let attributes = vec![(AttributeId(0), Value::Scalar(Scalar::String(namespace.clone())))];
    let row = Document { id: Id(Scalar::Uint(0)), vectors: Vectors::NONE, attributes };
    let renamed =
        |error: Error| Error::Invalid(error.to_string().replacen("`namespace`", "`$namespace`", 1));
    let passes = filter.bind(binder).map_err(renamed)?.matches(&row);
    *filter = if passes { Expression::And(Vec::new()) } else { Expression::Or(Vec::new()) };
    Ok(true)
}
