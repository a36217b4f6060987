//! Typed attribute values. Null is not a value: it is the absence of one.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ScalarType;

/// One value. Values of one type are ordered as the API orders them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scalar {
    /// `bool`
    Bool(bool),
    /// `int`
    Int(i64),
    /// `uint`
    Uint(u64),
    /// `float`
    Float(Float),
    /// `string`, ordered by its UTF-8 bytes.
    String(Arc<str>),
    /// `uuid`, big-endian.
    Uuid([u8; 16]),
    /// `datetime`, in milliseconds since 1970.
    Datetime(i64),
}

impl Scalar {
    /// Its type.
    pub fn scalar_type(&self) -> ScalarType {
        match self {
            Self::Bool(_) => ScalarType::Bool,
            Self::Int(_) => ScalarType::Int,
            Self::Uint(_) => ScalarType::Uint,
            Self::Float(_) => ScalarType::Float,
            Self::String(_) => ScalarType::String,
            Self::Uuid(_) => ScalarType::Uuid,
            Self::Datetime(_) => ScalarType::Datetime,
        }
    }

    /// The size that billing and backlog limits count.
    pub fn logical_bytes(&self) -> u64 {
        match self {
            Self::Bool(_) => 1,
            Self::Int(_) | Self::Uint(_) | Self::Float(_) | Self::Datetime(_) => 8,
            Self::String(text) => 4 + text.len() as u64,
            Self::Uuid(_) => 16,
        }
    }
}

/// A totally ordered float, in which the two zeros are equal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Float(pub f64);

impl Ord for Float {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.0 + 0.0).total_cmp(&(other.0 + 0.0))
    }
}

impl PartialOrd for Float {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Float {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Float {}

/// What an attribute holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// One value.
    Scalar(Scalar),
    /// Any number of values of one type.
    Array(Box<[Scalar]>),
}

impl Value {
    /// Its elements that are strings.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.elements().iter().filter_map(|element| match element {
            Scalar::String(text) => Some(&**text),
            _ => None,
        })
    }

    /// The one value, or the array's.
    pub fn elements(&self) -> &[Scalar] {
        match self {
            Self::Scalar(scalar) => std::slice::from_ref(scalar),
            Self::Array(elements) => elements,
        }
    }
}
