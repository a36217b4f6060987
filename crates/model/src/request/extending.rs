//! Reading one namespace's rows under the [joint schema](super::JointSchema) of several.

use super::joint::widens_to;
use crate::term::cast;
use crate::{Attribute, Document, Scalar, ScalarType, Schema, Source, Value, Vectors};

impl Schema {
    /// This schema, grown by all that only `joint` has. What is stored reads the same under it, but for the integers
    /// that are floats there, and the times that are finer.
    pub fn extended_to(&self, joint: &Self) -> Self {
        let lacks = |name| self.attribute(name).is_none() && self.vector_named(name).is_none();
        let mut extended = self.clone();
        let attributes = joint.live_attributes().map(|(_, it)| it);
        extended
            .attributes
            .extend(attributes.filter(|it| lacks(&it.name)).map(Attribute::for_another_schema));
        let vectors = joint.live_vectors().map(|(_, it)| it).filter(|it| lacks(&it.name));
        for mut vector in vectors.cloned() {
            // A text must still stand for this schema's own embedding.
            vector.embedding.iter_mut().for_each(|it| it.rank = u32::MAX);
            extended.add_nullable_vector(vector);
        }
        // Last, so that all else has the numbers which an older build gives it.
        for (id, narrow) in self.live_attributes().filter(|(_, it)| it.element == ScalarType::Int) {
            if joint.attribute(&narrow.name).is_some_and(|(_, wide)| widens_to(narrow, wide)) {
                extended.drop_attribute(id);
                let (element, source) = (ScalarType::Float, Some(Source::Widened(id)));
                extended.attributes.push(Attribute { element, source, ..narrow.clone() });
            }
        }
        let is_fine =
            |name| joint.attribute(name).is_some_and(|(_, it)| it.element == ScalarType::FineTime);
        for (id, cut) in self.live_attributes().filter(|(_, it)| it.element == ScalarType::Datetime)
        {
            if is_fine(&cut.name) {
                extended.drop_attribute(id);
                let source = Some(Source::Widened(id));
                extended.attributes.push(Attribute {
                    element: ScalarType::FineTime,
                    source,
                    ..cut.clone()
                });
            }
        }
        extended
    }

    /// Gives the attributes of `document`, which is of the schema `own`, the numbers and the types that they have here.
    pub fn adopt(&self, document: &mut Document, own: &Self) {
        document.attributes.retain_mut(|(id, value)| {
            let Some(theirs) = own.attribute_at(*id) else { return false };
            let Some((our_id, ours)) = self.attribute(&theirs.name) else { return false };
            *id = our_id;
            if widens_to(theirs, ours) {
                *value = as_floats(value);
            }
            true
        });
        document.attributes.sort_unstable_by_key(|(id, _)| *id);
        for (id, vector) in std::mem::replace(&mut document.vectors, Vectors::NONE).iter() {
            if let Some((ours, _)) = own.vector(id).and_then(|it| self.vector_named(&it.name)) {
                document.vectors.set(ours, vector.clone());
            }
        }
    }
}

/// An integer that a float would round stays as it is.
fn as_floats(value: &Value) -> Value {
    let widen = |narrow: &Scalar| {
        let is_exact = |wide: &Scalar| cast(wide, ScalarType::Int).as_ref() == Some(narrow);
        cast(narrow, ScalarType::Float).filter(is_exact).unwrap_or_else(|| narrow.clone())
    };
    match value {
        Value::Scalar(one) => Value::Scalar(widen(one)),
        Value::Array(all) => Value::Array(all.iter().map(widen).collect()),
    }
}
