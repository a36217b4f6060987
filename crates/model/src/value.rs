//! Typed attribute values. Null is not a value: it is the absence of one.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::time::MILLISECOND_NS;
use crate::{FineTime, Number, ScalarType};

/// One value. Values of one type are ordered as the API orders them, and so are times of two precisions.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
    /// `bytes`
    Bytes(#[serde(with = "byte_string")] Arc<[u8]>),
    /// `json`, as it was written but for the white space between its tokens.
    Json(Arc<str>),
    /// `datetime`, in an attribute that keeps more than milliseconds. It needs `format-9`.
    FineTime(FineTime),
}

impl Ord for Scalar {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Bool(left), Self::Bool(right)) => left.cmp(right),
            (Self::Int(left), Self::Int(right)) | (Self::Datetime(left), Self::Datetime(right)) => {
                left.cmp(right)
            }
            (Self::Uint(left), Self::Uint(right)) => left.cmp(right),
            (Self::Float(left), Self::Float(right)) => left.cmp(right),
            (Self::String(left), Self::String(right)) | (Self::Json(left), Self::Json(right)) => {
                left.cmp(right)
            }
            (Self::Uuid(left), Self::Uuid(right)) => left.cmp(right),
            (Self::Bytes(left), Self::Bytes(right)) => left.cmp(right),
            (Self::FineTime(left), Self::FineTime(right)) => left.cmp(right),
            _ => self.place_among_types().cmp(&other.place_among_types()),
        }
    }
}

impl PartialOrd for Scalar {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scalar {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            // Texts of different lengths are not read.
            (Self::String(left), Self::String(right)) => left == right,
            _ => self.cmp(other).is_eq(),
        }
    }
}

impl Eq for Scalar {}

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
            Self::Bytes(_) => ScalarType::Bytes,
            Self::Json(_) => ScalarType::Json,
            Self::FineTime(_) => ScalarType::FineTime,
        }
    }

    #[cold]
    fn place_among_types(&self) -> (u8, Option<i128>) {
        (self.scalar_type().declared() as u8, self.nanoseconds())
    }

    /// Those since 1970, if it is a time.
    pub(crate) fn nanoseconds(&self) -> Option<i128> {
        match *self {
            Self::Datetime(time_ms) => Some(i128::from(time_ms) * MILLISECOND_NS),
            Self::FineTime(time) => Some(time.nanoseconds()),
            _ => None,
        }
    }

    /// If it is a time, what an attribute of the type `target` would keep of it.
    pub(crate) fn to_time(&self, target: ScalarType) -> Option<Self> {
        match (self, target) {
            (Self::Datetime(_), ScalarType::Datetime) => Some(self.clone()),
            (Self::FineTime(time), ScalarType::Datetime) => Some(Self::Datetime(time.split().0)),
            (_, ScalarType::FineTime) => {
                self.nanoseconds().map(FineTime::of_nanoseconds).map(Self::FineTime)
            }
            _ => None,
        }
    }

    /// Its value in a score, if it is a number or a time.
    pub fn to_number(&self) -> Option<Number> {
        match *self {
            Self::Int(number) | Self::Datetime(number) => Some(Number::of_integer(number.into())),
            Self::Uint(number) => Some(Number::of_integer(number.into())),
            Self::Float(number) => Some(number.0.into()),
            Self::FineTime(time) => {
                let (whole_ms, rest_ns) = time.split();
                Some((whole_ms as f64 + rest_ns as f64 / MILLISECOND_NS as f64).into())
            }
            _ => None,
        }
    }

    /// Its text, if it is a string.
    pub fn as_text(&self) -> Option<&str> {
        if let Self::String(text) = self { Some(text) } else { None }
    }

    /// The size that billing and backlog limits count.
    pub fn logical_bytes(&self) -> u64 {
        match self {
            Self::Bool(_) => 1,
            Self::Int(_)
            | Self::Uint(_)
            | Self::Float(_)
            | Self::Datetime(_)
            | Self::FineTime(_) => 8,
            Self::String(text) | Self::Json(text) => 4 + text.len() as u64,
            Self::Uuid(_) => 16,
            Self::Bytes(bytes) => 4 + bytes.len() as u64,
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
    pub fn texts(&self) -> impl Iterator<Item = &str> + Clone {
        self.elements().iter().filter_map(Scalar::as_text)
    }

    /// The one value, or the array's.
    pub fn elements(&self) -> &[Scalar] {
        match self {
            Self::Scalar(scalar) => std::slice::from_ref(scalar),
            Self::Array(elements) => elements,
        }
    }
}

/// Stores bytes as one string, where serde would make a list of numbers.
mod byte_string {
    use std::sync::Arc;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[u8]>, D::Error> {
        bytes::Bytes::deserialize(deserializer).map(|bytes| bytes[..].into())
    }
}
