//! Documents, and the changes to them that the log stores.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zerocopy::IntoBytes;

use crate::{AttributeId, Field, Scalar, Value};

const _: () = assert!(cfg!(target_endian = "little"), "stored arrays are little-endian");

/// A document's id: a `uint`, a `string` or a `uuid`, of one type throughout a namespace.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id(pub Scalar);

impl std::hash::Hash for Id {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        match &self.0 {
            Scalar::Uint(number) => number.hash(state),
            Scalar::String(text) => text.hash(state),
            Scalar::Uuid(bytes) => bytes.hash(state),
            _ => {}
        }
    }
}

/// Finite numbers, exactly as written. Cheap to clone.
#[derive(Clone, Debug, PartialEq)]
pub struct Vector(pub Arc<[f32]>);

impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Floats;
        impl de::Visitor<'_> for Floats {
            type Value = Vector;
            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("little-endian f32s")
            }
            fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Vector, E> {
                let (floats, []) = bytes.as_chunks() else {
                    return Err(E::invalid_length(bytes.len(), &self));
                };
                Ok(Vector(floats.iter().copied().map(f32::from_le_bytes).collect()))
            }
        }
        deserializer.deserialize_bytes(Floats)
    }
}

/// One row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Document {
    /// Its id.
    pub id: Id,
    /// Present exactly when the namespace has a vector attribute (or, in a reply, when asked for).
    pub vector: Option<Vector>,
    /// Its non-null attributes, in ascending order of attribute.
    pub attributes: Vec<(AttributeId, Value)>,
}

impl Document {
    /// The attribute's value, unless it is null.
    pub fn get(&self, attribute: AttributeId) -> Option<&Value> {
        let index = self.attributes.binary_search_by_key(&attribute, |(id, _)| *id).ok()?;
        Some(&self.attributes[index].1)
    }

    /// The field's value or values, unless it is null.
    pub fn field(&self, field: Field) -> Option<&[Scalar]> {
        match field {
            Field::Id => Some(std::slice::from_ref(&self.id.0)),
            Field::Attribute(attribute) => self.get(attribute).map(Value::elements),
        }
    }

    /// The size that billing and backlog limits count.
    pub fn logical_bytes(&self) -> u64 {
        let vector = self.vector.as_ref().map_or(0, |vector| size_of_val(&*vector.0) as u64);
        let elements = self.attributes.iter().flat_map(|(_, value)| value.elements());
        self.id.0.logical_bytes() + vector + elements.map(Scalar::logical_bytes).sum::<u64>()
    }
}

/// The net effect of one or more batches, with conditions, patches and filters already resolved.
/// No id appears twice, in one list or across both.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    /// Whole documents, which replace any older version.
    pub upserts: Vec<Document>,
    /// Ids that no longer have a document.
    pub deletes: Vec<Id>,
}
