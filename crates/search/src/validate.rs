//! Checks that documents read from the log or from a segment fit the schema.
//!
//! A checksum does not show that the writer was right. Indexes and replies rely on each value having
//! its declared type, so a document that does not is refused here as damaged, before it can cause a panic.

use freshet_format::Damaged;
use freshet_model::{AttributeId, Changes, Id, Scalar, Schema, Value, VectorAttribute};

/// Checks everything about `changes` but that their ids are distinct.
pub(crate) fn check_changes(schema: &Schema, changes: &Changes) -> Result<(), Damaged> {
    for document in &changes.upserts {
        check_id(schema, &document.id)?;
        let fits = |(id, attribute): (_, &VectorAttribute)| {
            let is_expected = attribute.presence.is_none_or(|it| document.get(it).is_some());
            document
                .vectors
                .get(id)
                .map_or(!is_expected, |it| is_expected && vector_fits(attribute, &it.0))
        };
        let are_known = document.vectors.iter().all(|(id, _)| schema.vector(id).is_some());
        if !are_known || !schema.live_vectors().all(fits) {
            return Err(Damaged::new("vector does not fit the schema"));
        }
        if !document.attributes.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(Damaged::new("attributes out of order"));
        }
        for (attribute, value) in &document.attributes {
            check_value(schema, *attribute, value)?;
        }
    }
    changes.deletes.iter().try_for_each(|id| check_id(schema, id))
}

pub(crate) fn check_id(schema: &Schema, id: &Id) -> Result<(), Damaged> {
    if id.0.scalar_type() == schema.id { Ok(()) } else { Err(Damaged::new("id of the wrong type")) }
}

pub(crate) fn check_value(
    schema: &Schema,
    attribute: AttributeId,
    value: &Value,
) -> Result<(), Damaged> {
    let fits = schema.attribute_at(attribute).is_some_and(|declared| {
        let fits = |scalar: &Scalar| scalar.scalar_type() == declared.element;
        declared.array == matches!(value, Value::Array(_)) && value.elements().iter().all(fits)
    });
    if fits { Ok(()) } else { Err(Damaged::new("attribute does not fit the schema")) }
}

pub(crate) fn vector_fits(attribute: &VectorAttribute, numbers: &[f32]) -> bool {
    // No early exit, so that it vectorises.
    let is_finite = numbers.iter().fold(true, |finite, number| finite & number.is_finite());
    is_finite && numbers.len() == attribute.dimensions as usize
}
