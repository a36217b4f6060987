//! Sparse vectors and multi-vectors, which are stored as ordinary attributes.
//!
//! A sparse vector is a sorted array of strings, each a key and its weight. So the attribute's column lists each key's
//! rows and weights together, and is an inverted index. A multi-vector is one value of bytes. Logs, segments, merges,
//! copies and backups need to know of neither.

use std::sync::Arc;

use freshet_governor::spend;
use half::f16;
use half::slice::{HalfBitsSliceExt, HalfFloatSliceExt};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::{AttributeId, Metric, Precision, Scalar, ScalarType, Value, ValueType, Vector};

/// Ends a key, which cannot hold it. It is the least character, so entries sort as their keys do.
pub(crate) const END_OF_KEY: char = '\0';
/// After it, the 15 bits of a weight that is not negative are this many characters, from [`FIRST_DIGIT`] on.
const DIGITS: usize = 3;
const DIGIT_BITS: usize = 5;
const FIRST_DIGIT: u8 = b'@';
/// Roughly what it takes to look a key up in a row.
const LOOKUP_NANOS: u64 = 100;

/// What an attribute's values stand for. It needs `format-8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Packing {
    /// `{}f16`. The attribute is `filterable`, and so has a column, if it has `sparse_knn`.
    Sparse,
    /// Such as `[][128]f16`.
    Multi(MultiVectors),
}

impl Packing {
    /// The type that it is stored as.
    pub(crate) fn value_type(self) -> ValueType {
        match self {
            Self::Sparse => ValueType { element: ScalarType::String, array: true },
            Self::Multi(_) => ValueType { element: ScalarType::Bytes, array: false },
        }
    }
}

/// One entry of a sparse vector, as it is stored.
pub(crate) fn sparse_entry(key: &str, weight: f16) -> Scalar {
    let digit = |place: usize| {
        let bits = (weight.to_bits() & 0x7fff) >> (place * DIGIT_BITS);
        char::from(FIRST_DIGIT + (bits % (1 << DIGIT_BITS)) as u8)
    };
    let digits = (0..DIGITS).rev().map(digit);
    Scalar::String(String::from_iter(key.chars().chain([END_OF_KEY]).chain(digits)).into())
}

/// The key of such an entry.
pub fn sparse_key(entry: &str) -> &str {
    entry.split_once(END_OF_KEY).map_or(entry, |(key, _)| key)
}

/// Its weight, which is finite and not negative whatever the bytes are.
#[inline]
pub fn sparse_weight(entry: &[u8]) -> f32 {
    let digits = entry.last_chunk::<DIGITS>().into_iter().flatten();
    let bits = digits.fold(0, |bits, it| bits << DIGIT_BITS | u16::from(it % (1 << DIGIT_BITS)));
    f16::from_bits(bits.min(f16::MAX.to_bits())).to_f32()
}

/// A search of one sparse attribute.
#[derive(Clone, Debug, PartialEq)]
pub struct SparseQuery {
    /// The attribute.
    pub attribute: AttributeId,
    /// In order of key: how the entries of that key begin, and its weight.
    pub terms: Arc<[(String, f64)]>,
}

impl SparseQuery {
    /// The dot product with a row's `value`. Its terms are added in their order, as an index must too.
    pub fn dot(&self, value: Option<&Value>) -> f64 {
        let entries = value.map_or(&[][..], Value::elements);
        spend(self.terms.len() as u64 * LOOKUP_NANOS);
        let product = |(start, weight): &(String, f64)| {
            let place = entries.partition_point(|it| it.as_text() < Some(start));
            let entry = entries.get(place)?.as_text().filter(|it| it.starts_with(start))?;
            Some(weight * f64::from(sparse_weight(entry.as_bytes())))
        };
        self.terms.iter().filter_map(product).fold(0.0, |sum, it| sum + it)
    }
}

/// The vectors of a multi-vector attribute. They are stored end to end, little-endian, each number in its own type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MultiVectors {
    /// The length of each.
    pub dimensions: u32,
    /// The type of their numbers.
    pub precision: Precision,
    /// The distance of two of them.
    pub metric: Metric,
}

impl MultiVectors {
    /// Appends `vector`, which must fit.
    pub(crate) fn pack(self, Vector(vector): &Vector, bytes: &mut Vec<u8>) {
        match self.precision {
            Precision::F32 => bytes.extend_from_slice(vector.as_bytes()),
            Precision::F16 => {
                bytes.extend(vector.iter().flat_map(|it| f16::from_f32(*it).to_le_bytes()))
            }
            Precision::I8 => bytes.extend(vector.iter().map(|it| (*it as i8).cast_unsigned())),
        }
    }

    /// Gives `visit` each of the vectors in `bytes`, which it may change.
    pub fn unpack(self, bytes: &[u8], mut visit: impl FnMut(&mut [f32])) {
        let dimensions = (self.dimensions as usize).max(1);
        let (mut vector, mut halves) = (vec![0.0; dimensions], vec![0u16; dimensions]);
        let width = match self.precision {
            Precision::F32 => size_of::<f32>(),
            Precision::F16 => size_of::<f16>(),
            Precision::I8 => size_of::<i8>(),
        };
        for packed in bytes.chunks_exact(dimensions * width) {
            match self.precision {
                Precision::F32 => vector.as_mut_bytes().copy_from_slice(packed),
                Precision::F16 => {
                    halves.as_mut_bytes().copy_from_slice(packed);
                    halves.reinterpret_cast::<f16>().convert_to_f32_slice(&mut vector);
                }
                Precision::I8 => (vector.iter_mut().zip(packed))
                    .for_each(|(number, byte)| *number = byte.cast_signed().into()),
            }
            visit(&mut vector);
        }
    }
}

/// A search of one multi-vector attribute. A row's distance is the sum, over these vectors, of that of its nearest.
#[derive(Clone, Debug, PartialEq)]
pub struct MultiQuery {
    /// The attribute.
    pub attribute: AttributeId,
    /// What it holds.
    pub stored: MultiVectors,
    /// At least one.
    pub vectors: Arc<[Vector]>,
}
