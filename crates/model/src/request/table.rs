//! The rows of one list of upserts, patches or deletes, held by column whichever way they came.
//!
//! A column is looked up in the schema once, however many rows there are. It holds only the cells
//! that were given, so rows with different attributes cost no more than their text.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use freshet_governor::{hold, spend};

use super::limits::{
    MAX_ATTRIBUTES, MAX_ID_BYTES, MAX_NORMALIZED_GROWTH_BYTES, MAX_VECTORS, MAX_WRITE_ROWS,
    MAX_WRITE_VALUES,
};
use super::vector::{vector_from_base64, vector_from_numbers};
use super::{Literal, check_attribute_name, unsupported};
use crate::text::grows_by_more_than;
use crate::{AttributeId, Document, Error, Id, Scalar, ScalarType, Value, Vector, refuse};

/// A column whose first cell is at least this long may be a vector under a name of its own.
const LIKELY_VECTOR_BYTES: u64 = 128;

/// What a row and a value take beyond their logical bytes, here and again in the batch that they are
/// bound to. With many small values that is thirty times the body.
const ROW_BYTES: u64 = (size_of::<Id>() + size_of::<Document>()) as u64;
const VALUE_BYTES: u64 = (size_of::<(usize, Literal)>() + size_of::<(AttributeId, Value)>()) as u64;
/// Roughly what a value takes to parse.
const VALUE_NANOS: u64 = 50;

/// Rows with ids, whose values have no types yet.
#[derive(Clone, Debug, Default)]
pub struct Table {
    /// Each a `Uint` or a `String`.
    pub(super) ids: Vec<Id>,
    pub(super) columns: Vec<Column>,
    by_name: BTreeMap<Arc<str>, ColumnIndex>,
    /// The column that comes next if this row is laid out like the last.
    expected: usize,
    values: usize,
    pub(super) logical_bytes: u64,
}

/// A column's place in its [`Table`].
#[derive(Clone, Copy, Debug)]
pub struct ColumnIndex(usize);

#[derive(Clone, Debug)]
pub(super) struct Column {
    pub name: Arc<str>,
    /// With their rows, in ascending order.
    pub cells: Vec<(usize, Literal)>,
    vectors: OnceLock<Result<Vec<Vector>, Error>>,
}

impl Table {
    /// How many ids it has.
    pub fn rows(&self) -> usize {
        self.ids.len()
    }

    /// Gives the next row its id.
    pub fn push_id(&mut self, id: Literal) -> Result<(), Error> {
        if self.ids.len() == MAX_WRITE_ROWS {
            refuse!("a list may have at most {MAX_WRITE_ROWS} rows");
        }
        count(id.logical_bytes(), ROW_BYTES);
        self.logical_bytes += id.logical_bytes();
        self.ids.push(Id(match id {
            Literal::Unsigned(number) => Scalar::Uint(number),
            Literal::Negative(0) => Scalar::Uint(0),
            Literal::String(text) if (1..=MAX_ID_BYTES).contains(&text.len()) => {
                Scalar::String(text)
            }
            _ => refuse!(
                "an id must be an unsigned 64-bit integer or a string of 1 to {MAX_ID_BYTES} \
                 bytes, but got {id}"
            ),
        }));
        Ok(())
    }

    /// Finds the attribute's column, or adds it.
    pub fn column(&mut self, name: &str) -> Result<ColumnIndex, Error> {
        let index = match self.columns.get(self.expected) {
            Some(column) if *column.name == *name => self.expected,
            _ => match self.by_name.get(name) {
                Some(index) => index.0,
                None => self.add_column(name)?,
            },
        };
        self.expected = if index + 1 == self.columns.len() { 0 } else { index + 1 };
        Ok(ColumnIndex(index))
    }

    fn add_column(&mut self, name: &str) -> Result<usize, Error> {
        check_attribute_name(name)?;
        let index = self.columns.len();
        if index >= MAX_ATTRIBUTES + MAX_VECTORS {
            refuse!("a namespace may have at most {MAX_ATTRIBUTES} attributes");
        }
        let name: Arc<str> = name.into();
        self.by_name.insert(name.clone(), ColumnIndex(index));
        self.columns.push(Column { name, cells: Vec::new(), vectors: OnceLock::new() });
        Ok(index)
    }

    /// Sets a cell. A column's cells must be set in ascending order of row, and by the time the
    /// table is used each of those rows must have its id.
    pub fn set(&mut self, column: ColumnIndex, row: usize, value: Literal) -> Result<(), Error> {
        let column = &mut self.columns[column.0];
        if column.cells.last().is_some_and(|(last, _)| *last >= row) {
            refuse!("attribute `{}` is given twice", column.name);
        }
        if grows_too_much(&value) {
            refuse!(
                "a string in `{}` may grow by at most {MAX_NORMALIZED_GROWTH_BYTES} bytes under \
                 Unicode's normalization NFKC",
                column.name
            );
        }
        let (mut values, mut numbers) = (1, 0);
        for part in value.parts() {
            let count = if let Literal::List(_) = part { &mut values } else { &mut numbers };
            *count += part.array_length().unwrap_or(0);
        }
        self.values += values;
        check_value_count(self.values)?;
        let number_bytes = (numbers * size_of::<Scalar>()) as u64;
        let logical_bytes = value.logical_bytes();
        count(logical_bytes, values as u64 * VALUE_BYTES + number_bytes);
        self.logical_bytes += logical_bytes;
        column.cells.push((row, value));
        Ok(())
    }

    /// Adds the rows of `other` after these.
    pub fn append(&mut self, other: Self) -> Result<(), Error> {
        let first_row = self.rows();
        other.ids.iter().try_for_each(|id| self.push_id(id_literal(id)))?;
        for Column { name, cells, .. } in other.columns {
            let column = self.column(&name)?;
            for (row, value) in cells {
                self.set(column, first_row + row, value)?;
            }
        }
        Ok(())
    }

    /// Reads as vectors the columns that look like them. Only the schema can say which are,
    /// and by then the write may hold up its namespace's commit path.
    pub(super) fn prepare_vectors(&self) {
        for column in &self.columns {
            let first = column.cells.first().map(|(_, value)| value);
            if first.is_some_and(|value| value.logical_bytes() >= LIKELY_VECTOR_BYTES) {
                let _ = column.vectors();
            }
        }
    }

    pub(super) fn find(&self, name: &str) -> Option<&Column> {
        self.by_name.get(name).map(|index| &self.columns[index.0])
    }

    /// The ids as the namespace types them.
    pub(super) fn typed_ids(&self, id_type: ScalarType) -> Result<Vec<Id>, Error> {
        let typed = |id: &Id| {
            let literal = id_literal(id);
            match literal.to_scalar(id_type) {
                Some(scalar) => Ok(Id(scalar)),
                None => refuse!("the namespace's id type is {id_type}, but got the id {literal}"),
            }
        };
        self.ids.iter().map(typed).collect()
    }
}

impl Column {
    /// The cells that are not null.
    pub fn values(&self) -> impl Iterator<Item = &Literal> {
        self.cells.iter().map(|(_, value)| value).filter(|value| !matches!(value, Literal::Null))
    }

    /// The cells that are not null, read as vectors.
    pub fn vectors(&self) -> Result<&[Vector], Error> {
        let read = || self.values().map(|value| vector_from_literal(&self.name, value)).collect();
        self.vectors.get_or_init(read).as_deref().map_err(Error::clone)
    }
}

/// Counts the time and the memory of an id or a cell.
fn count(logical_bytes: u64, overhead_bytes: u64) {
    spend(VALUE_NANOS + logical_bytes);
    hold(logical_bytes + overhead_bytes);
}

fn grows_too_much(value: &Literal) -> bool {
    match value {
        Literal::String(text) => grows_by_more_than(text, MAX_NORMALIZED_GROWTH_BYTES),
        Literal::List(elements) => elements.iter().any(grows_too_much),
        Literal::Edit(arrays) => arrays.iter().any(grows_too_much),
        _ => false,
    }
}

pub(super) fn vector_from_literal(name: &str, literal: &Literal) -> Result<Vector, Error> {
    match literal {
        Literal::Vector(vector) => Ok(vector.clone()),
        Literal::Numbers(text) => vector_from_numbers(name, text),
        Literal::String(text) => vector_from_base64(name, text),
        Literal::Json(text) if text.starts_with("[[") => {
            Err(unsupported(&format!("a multi-vector in `{name}`")))
        }
        _ => refuse!("vector `{name}` must be an array of numbers or base64, but got {literal}"),
    }
}

pub(super) fn check_value_count(values: usize) -> Result<(), Error> {
    if values > MAX_WRITE_VALUES {
        refuse!("a list of rows may hold at most {MAX_WRITE_VALUES} values: send smaller batches");
    }
    Ok(())
}

/// Refuses an id that comes twice.
pub(super) fn check_distinct<'a>(ids: impl Iterator<Item = &'a Id>) -> Result<(), Error> {
    let mut ids: Vec<_> = ids.collect();
    freshet_governor::sort(&mut ids);
    match ids.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => refuse!("duplicate id {}: a write may name an id once", id_literal(pair[0])),
        None => Ok(()),
    }
}

pub(super) fn id_literal(id: &Id) -> Literal {
    match &id.0 {
        Scalar::Uint(number) => Literal::Unsigned(*number),
        Scalar::String(text) => Literal::String(text.clone()),
        Scalar::Uuid(bytes) => Literal::String(uuid::Uuid::from_bytes(*bytes).to_string().into()),
        _ => Literal::Null,
    }
}
