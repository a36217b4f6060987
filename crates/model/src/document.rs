//! Documents, and the changes to them that the log stores.
//!
//! The log holds only whole documents and deleted ids, never patches or conditions. So replaying an
//! entry needs no earlier data, and cannot come out differently from the first time.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use smallvec::SmallVec;
use zerocopy::IntoBytes;

use crate::{AttributeId, Field, Scalar, Schema, Value, VectorId};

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

/// A document's vectors, by [`VectorId`]. A stored document lacks only nullable ones, and
/// a returned one has those that were asked for. A single vector takes no allocation of its own.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Vectors(SmallVec<[Option<Vector>; 1]>);

impl Vectors {
    /// None at all.
    pub const NONE: Self = Self(SmallVec::new_const());

    /// The vector of that attribute.
    pub fn get(&self, id: VectorId) -> Option<&Vector> {
        self.0.get(usize::from(id.0))?.as_ref()
    }

    /// Gives that attribute a vector.
    pub fn set(&mut self, id: VectorId, vector: Vector) {
        let place = usize::from(id.0);
        if self.0.len() <= place {
            self.0.resize(place + 1, None);
        }
        self.0[place] = Some(vector);
    }

    /// Takes away the vector of that attribute.
    pub fn remove(&mut self, id: VectorId) {
        self.0.get_mut(usize::from(id.0)).and_then(Option::take);
        // Equal sets of vectors must compare equal.
        while self.0.last() == Some(&None) {
            self.0.pop();
        }
    }

    /// Each vector, in ascending order of attribute.
    pub fn iter(&self) -> impl Iterator<Item = (VectorId, &Vector)> {
        VectorId::all().zip(&self.0).filter_map(|(id, vector)| Some((id, vector.as_ref()?)))
    }

    /// Only those of the attributes in `ids`.
    pub fn only(&self, ids: &[VectorId]) -> Self {
        let mut chosen = Self::NONE;
        for (id, vector) in ids.iter().filter_map(|&id| Some((id, self.get(id)?))) {
            chosen.set(id, vector.clone());
        }
        chosen
    }
}

/// The vectors of the first attributes, in order.
impl FromIterator<Vector> for Vectors {
    fn from_iter<I: IntoIterator<Item = Vector>>(vectors: I) -> Self {
        Self(vectors.into_iter().map(Some).collect())
    }
}

impl From<Vector> for Vectors {
    fn from(only: Vector) -> Self {
        Self::from_iter([only])
    }
}

/// A plain list, in which an empty vector stands for a missing one.
impl Serialize for Vectors {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use ser::SerializeSeq;
        let mut list = serializer.serialize_seq(Some(self.0.len()))?;
        for vector in &self.0 {
            match vector {
                Some(vector) => list.serialize_element(vector)?,
                None => list.serialize_element(&Vector(Arc::default()))?,
            }
        }
        list.end()
    }
}

impl<'de> Deserialize<'de> for Vectors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct List;
        impl<'de> de::Visitor<'de> for List {
            type Value = Vectors;
            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a list of vectors")
            }
            fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<Vectors, A::Error> {
                let mut vectors = Vectors::NONE;
                while let Some(vector) = list.next_element::<Vector>()? {
                    vectors.0.push((!vector.0.is_empty()).then_some(vector));
                }
                Ok(vectors)
            }
        }
        deserializer.deserialize_seq(List)
    }
}

/// One row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Document {
    /// Its id.
    pub id: Id,
    /// Its vectors.
    pub vectors: Vectors,
    /// Its non-null attributes, in ascending order of attribute.
    pub attributes: Vec<(AttributeId, Value)>,
}

impl Document {
    /// The attribute's value, unless it is null.
    pub fn get(&self, attribute: AttributeId) -> Option<&Value> {
        let index = self.attributes.binary_search_by_key(&attribute, |(id, _)| *id).ok()?;
        Some(&self.attributes[index].1)
    }

    /// Sets or clears a vector, together with its `presence` if it is nullable.
    pub fn set_vector(&mut self, schema: &Schema, id: VectorId, vector: Option<Vector>) {
        if let Some(presence) = schema.vector(id).and_then(|it| it.presence) {
            self.attributes.retain(|(other, _)| *other != presence);
            if vector.is_some() {
                let place = self.attributes.partition_point(|(other, _)| *other < presence);
                self.attributes.insert(place, (presence, Value::Scalar(Scalar::Bool(true))));
            }
        }
        match vector {
            Some(vector) => self.vectors.set(id, vector),
            None => self.vectors.remove(id),
        }
    }

    /// The field's value or values, unless it is null.
    pub fn field(&self, field: Field) -> Option<&[Scalar]> {
        match field {
            Field::Id => Some(std::slice::from_ref(&self.id.0)),
            Field::Attribute(attribute) => self.get(attribute).map(Value::elements),
        }
    }

    /// The value of a scalar field, unless it is null.
    pub fn scalar(&self, field: Field) -> Option<&Scalar> {
        self.field(field)?.first()
    }

    /// A copy that was written at `stamp`.
    #[must_use]
    pub fn stamped(&self, stamp: i64) -> Self {
        let written_at = (AttributeId::WRITTEN_AT, Value::Scalar(Scalar::Datetime(stamp)));
        let attributes = self.own_attributes().iter().cloned().chain([written_at]).collect();
        Self { id: self.id.clone(), vectors: self.vectors.clone(), attributes }
    }

    /// Whether it has a [`WRITTEN_AT`](crate::WRITTEN_AT).
    pub fn is_stamped(&self) -> bool {
        self.attributes.last().is_some_and(|(id, _)| *id == AttributeId::WRITTEN_AT)
    }

    /// Its attributes but for that.
    pub fn own_attributes(&self) -> &[(AttributeId, Value)] {
        &self.attributes[..self.attributes.len() - usize::from(self.is_stamped())]
    }

    /// The size that billing and backlog limits count.
    pub fn logical_bytes(&self) -> u64 {
        let vectors: u64 =
            self.vectors.iter().map(|(_, vector)| size_of_val(&*vector.0) as u64).sum();
        let elements = self.own_attributes().iter().flat_map(|(_, value)| value.elements());
        self.id.0.logical_bytes() + vectors + elements.map(Scalar::logical_bytes).sum::<u64>()
    }

    /// Its attributes and their arrays' elements. However small, each takes dozens of bytes in memory.
    pub fn value_count(&self) -> u64 {
        let count = |value: &Value| match value {
            Value::Scalar(_) => 1,
            Value::Array(elements) => 1 + elements.len() as u64,
        };
        self.own_attributes().iter().map(|(_, value)| count(value)).sum()
    }

    /// Roughly the memory that it takes, if it shares none.
    pub fn resident_bytes(&self) -> u64 {
        let values = self.value_count() + u64::from(self.is_stamped());
        let value_bytes = values * size_of::<(AttributeId, Value)>() as u64;
        size_of::<Self>() as u64 + value_bytes + self.logical_bytes()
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
