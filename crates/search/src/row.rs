//! The stored form of one document without its vectors: its id, then a cell for each attribute.
//!
//! Cells carry their length, so reading the id or one attribute decodes nothing else.

use freshet_format::Damaged;
use freshet_model::{AttributeId, Document, Float, Id, Scalar, ScalarType, Schema, Value, Vectors};
use serde::{Deserialize, Serialize, Serializer};

use crate::key::Key;
use crate::validate;

const USUAL_ITEM_BYTES: usize = 24;
const USUAL_ROW_BYTES: usize = 192;
/// A merge takes rows in order of id, from all over its inputs. So each is loaded this far ahead.
pub(crate) const ROWS_AHEAD: usize = 16;

/// A [`Scalar`] that borrows its bytes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Element<'a> {
    Bool(bool),
    Int(i64),
    Uint(u64),
    Float(f64),
    String(&'a str),
    Uuid(#[serde(serialize_with = "at_once")] &'a [u8]),
    Datetime(i64),
    Bytes(#[serde(serialize_with = "at_once")] &'a [u8]),
    Json(&'a str),
    FineTime(freshet_model::FineTime),
}

impl<'a> Element<'a> {
    fn of(scalar: &'a Scalar) -> Self {
        match scalar {
            Scalar::Bool(value) => Self::Bool(*value),
            Scalar::Int(value) => Self::Int(*value),
            Scalar::Uint(value) => Self::Uint(*value),
            Scalar::Float(value) => Self::Float(value.0),
            Scalar::String(text) => Self::String(text),
            Scalar::Uuid(bytes) => Self::Uuid(bytes),
            Scalar::Datetime(value) => Self::Datetime(*value),
            Scalar::Bytes(bytes) => Self::Bytes(bytes),
            Scalar::Json(text) => Self::Json(text),
            Scalar::FineTime(time) => Self::FineTime(*time),
        }
    }

    fn to_scalar(self) -> Result<Scalar, Damaged> {
        Ok(match self {
            Self::Bool(value) => Scalar::Bool(value),
            Self::Int(value) => Scalar::Int(value),
            Self::Uint(value) => Scalar::Uint(value),
            Self::Float(value) => Scalar::Float(Float(value)),
            Self::String(text) => Scalar::String(text.into()),
            Self::Uuid(bytes) => Scalar::Uuid(bytes.try_into().map_err(Damaged::new)?),
            Self::Datetime(value) => Scalar::Datetime(value),
            Self::Bytes(bytes) => Scalar::Bytes(bytes.into()),
            Self::Json(text) => Scalar::Json(text.into()),
            Self::FineTime(time) => Scalar::FineTime(time),
        })
    }

    /// Its key, provided that it has the type `expected`.
    pub fn key(self, expected: ScalarType) -> Result<Key<'a>, Damaged> {
        match (self, expected) {
            (Self::Bool(value), ScalarType::Bool) => Ok(Key::Number(value.into())),
            (Self::Int(value), ScalarType::Int) | (Self::Datetime(value), ScalarType::Datetime) => {
                Ok(Key::of_signed(value))
            }
            (Self::FineTime(time), ScalarType::FineTime) => Ok(Key::of_signed(time.0)),
            (Self::Uint(value), ScalarType::Uint) => Ok(Key::Number(value)),
            (Self::Float(value), ScalarType::Float) => Ok(Key::of_float(value)),
            (Self::String(text), ScalarType::String) => Ok(Key::Bytes(text.as_bytes())),
            (Self::Uuid(bytes), ScalarType::Uuid) | (Self::Bytes(bytes), ScalarType::Bytes) => {
                Ok(Key::Bytes(bytes))
            }
            _ => Err(Damaged::new("value of the wrong type")),
        }
    }

    /// As [`Scalar::logical_bytes`].
    pub fn logical_bytes(self) -> u64 {
        match self {
            Self::String(text) | Self::Json(text) => 4 + text.len() as u64,
            Self::Bytes(bytes) => 4 + bytes.len() as u64,
            Self::Uuid(bytes) => bytes.len() as u64,
            Self::Bool(_) => 1,
            Self::Int(_)
            | Self::Uint(_)
            | Self::Float(_)
            | Self::Datetime(_)
            | Self::FineTime(_) => 8,
        }
    }
}

/// One attribute of one row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Cell<'a> {
    pub attribute: AttributeId,
    pub array: bool,
    #[serde(serialize_with = "at_once")]
    elements: &'a [u8],
}

impl<'a> Cell<'a> {
    pub fn elements(self) -> Items<'a, Element<'a>> {
        Items::new(self.elements)
    }

    /// Its elements, provided that they are strings.
    pub fn texts(self) -> Result<Vec<&'a str>, Damaged> {
        let text = |element| match element? {
            Element::String(text) => Ok(text),
            _ => Err(Damaged::new("value of the wrong type")),
        };
        self.elements().map(text).collect()
    }

    pub fn stored_bytes(self) -> usize {
        self.elements.len()
    }

    /// The one element of a cell that is not an array.
    pub fn scalar(self) -> Result<Element<'a>, Damaged> {
        match take(self.elements)? {
            (element, []) if !self.array => Ok(element),
            _ => Err(Damaged::new("several values in a scalar attribute")),
        }
    }

    fn to_value(self) -> Result<Value, Damaged> {
        if self.array {
            let scalars = self.elements().map(|element| element?.to_scalar());
            scalars.collect::<Result<_, _>>().map(Value::Array)
        } else {
            self.scalar()?.to_scalar().map(Value::Scalar)
        }
    }
}

/// Values stored end to end. It ends after the first error.
#[derive(Clone)]
pub(crate) struct Items<'a, T> {
    rest: &'a [u8],
    item: std::marker::PhantomData<T>,
}

impl<'a, T> Items<'a, T> {
    fn new(rest: &'a [u8]) -> Self {
        Self { rest, item: std::marker::PhantomData }
    }

    /// Starts to load the next item.
    pub fn prefetch(&self) {
        freshet_vector::prefetch(&self.rest[..self.rest.len().min(USUAL_ITEM_BYTES)]);
    }
}

impl<'a, T: Deserialize<'a>> Iterator for Items<'a, T> {
    type Item = Result<T, Damaged>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let bytes = std::mem::take(&mut self.rest);
        (!bytes.is_empty()).then(|| {
            let (item, rest) = take(bytes)?;
            self.rest = rest;
            Ok(item)
        })
    }
}

/// The cells of a row that have not been passed yet.
pub(crate) type Cells<'a> = Items<'a, Cell<'a>>;

impl<'a> Cells<'a> {
    /// Passes the cells up to that of `attribute`, and gives that one. A builder asks for ascending
    /// attributes, and so reads a row once. To start anew for each would take the square of its width.
    pub fn seek(&mut self, attribute: AttributeId) -> Result<Option<Cell<'a>>, Damaged> {
        let mut rest = self.clone();
        while let Some(cell) = rest.next().transpose()?.filter(|it| it.attribute <= attribute) {
            *self = rest.clone();
            if cell.attribute == attribute {
                return Ok(Some(cell));
            }
        }
        Ok(None)
    }
}

/// One row's bytes.
#[derive(Clone, Copy)]
pub(crate) struct StoredRow<'a>(pub &'a [u8]);

impl<'a> StoredRow<'a> {
    /// Starts to load its beginning.
    pub fn prefetch(self) {
        freshet_vector::prefetch(&self.0[..self.0.len().min(USUAL_ROW_BYTES)]);
    }

    /// The id, and the cells in ascending order of attribute.
    pub fn split(self) -> Result<(Element<'a>, Cells<'a>), Damaged> {
        let (id, rest) = take(self.0)?;
        Ok((id, Items::new(rest)))
    }

    pub fn id_key(self, schema: &Schema) -> Result<Key<'a>, Damaged> {
        self.split()?.0.key(schema.id)
    }

    pub fn cell(self, attribute: AttributeId) -> Result<Option<Cell<'a>>, Damaged> {
        let mut cells = self.split()?.1;
        cells
            .find(|cell| cell.as_ref().map_or(true, |cell| cell.attribute == attribute))
            .transpose()
    }

    /// Appends the row without the attributes that `schema` has dropped.
    pub fn append_without_dropped(self, schema: &Schema, out: &mut Vec<u8>) -> Result<(), Damaged> {
        let (id, cells) = self.split()?;
        append(&id, out);
        for cell in cells {
            let cell = cell?;
            if !schema.is_dropped(cell.attribute) {
                append(&cell, out);
            }
        }
        Ok(())
    }

    /// Appends the row with the values of the ascending `attributes` as `change` leaves them.
    pub fn append_changed(
        self,
        schema: &Schema,
        attributes: &[AttributeId],
        change: impl FnOnce(&mut Document),
        out: &mut Vec<u8>,
    ) -> Result<(), Damaged> {
        let mut document = self.decode(schema, attributes)?;
        change(&mut document);
        let ((id, cells), mut elements) = (self.split()?, Vec::new());
        let mut changed = document.attributes.iter().peekable();
        append(&id, out);
        for cell in cells {
            let cell = cell?;
            while let Some(earlier) = changed.next_if(|(id, _)| *id <= cell.attribute) {
                append_cell(earlier, &mut elements, out);
            }
            if attributes.binary_search(&cell.attribute).is_err() {
                append(&cell, out);
            }
        }
        changed.for_each(|rest| append_cell(rest, &mut elements, out));
        Ok(())
    }

    /// The document with only `attributes`, which ascend, and no vectors.
    pub fn decode(self, schema: &Schema, attributes: &[AttributeId]) -> Result<Document, Damaged> {
        // It takes about a nanosecond for each byte.
        freshet_governor::spend(self.0.len() as u64);
        let (id, mut cells) = self.split()?;
        let id = Id(id.to_scalar()?);
        validate::check_id(schema, &id)?;
        let mut document = Document { id, vectors: Vectors::NONE, attributes: Vec::new() };
        let mut wanted = attributes;
        while !wanted.is_empty() {
            let Some(cell) = cells.next().transpose()? else { break };
            wanted = &wanted[wanted.partition_point(|attribute| *attribute < cell.attribute)..];
            if wanted.first() == Some(&cell.attribute) {
                wanted = &wanted[1..];
                let value = cell.to_value()?;
                validate::check_value(schema, cell.attribute, &value)?;
                document.attributes.push((cell.attribute, value));
            }
        }
        Ok(document)
    }
}

/// Appends the stored form of `document` to `out`.
pub(crate) fn encode(document: &Document, out: &mut Vec<u8>) {
    append(&Element::of(&document.id.0), out);
    let mut elements = Vec::new();
    document.attributes.iter().for_each(|it| append_cell(it, &mut elements, out));
}

/// `elements` is room to work in.
fn append_cell(
    (attribute, value): &(AttributeId, Value),
    elements: &mut Vec<u8>,
    out: &mut Vec<u8>,
) {
    elements.clear();
    value.elements().iter().for_each(|scalar| append(&Element::of(scalar), elements));
    let array = matches!(value, Value::Array(_));
    append(&Cell { attribute: *attribute, array, elements }, out);
}

/// serde would write the same bytes one at a time.
fn at_once<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to memory succeeds");
}

#[inline]
fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Damaged> {
    postcard::take_from_bytes(bytes).map_err(Damaged::new)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seeking_finds_each_cell_and_leaves_only_the_later_ones_to_read() {
        let value = |id: u16| (AttributeId(id), Value::Scalar(Scalar::Uint(id.into())));
        let attributes = Vec::from([1, 2, 4, 7].map(value));
        let mut bytes = Vec::new();
        encode(
            &Document { id: Id(Scalar::Uint(0)), vectors: Vectors::NONE, attributes },
            &mut bytes,
        );
        let mut cells = StoredRow(&bytes).split().unwrap().1;
        for (id, is_held, left) in
            [(0, false, 4), (2, true, 2), (3, false, 2), (4, true, 1), (9, false, 0)]
        {
            let found = cells.seek(AttributeId(id)).unwrap().map(|it| it.to_value().unwrap());
            assert_eq!((found, cells.clone().count()), (is_held.then(|| value(id).1), left));
        }
    }
}
