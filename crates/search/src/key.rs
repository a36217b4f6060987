//! Keys: scalars in the form that indexes store and compare.
//!
//! Two scalars of one type compare exactly as their keys do.

use freshet_format::Damaged;
use freshet_model::{FineTime, Float, Id, Number, Scalar, ScalarType};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

const SIGN: u64 = 1 << 63;
const SEARCH_FAN_OUT: usize = 8;

/// A scalar's place in the order of its type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Key<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

impl<'a> Key<'a> {
    /// What a copy of it allocates.
    pub fn heap_bytes(self) -> u64 {
        if let Self::Bytes(bytes) = self { bytes.len() as u64 } else { 0 }
    }

    pub fn of(scalar: &'a Scalar) -> Self {
        match scalar {
            Scalar::Bool(value) => Self::Number(u64::from(*value)),
            Scalar::Int(value) | Scalar::Datetime(value) | Scalar::FineTime(FineTime(value)) => {
                Self::of_signed(*value)
            }
            Scalar::Uint(value) => Self::Number(*value),
            Scalar::Float(value) => Self::of_float(value.0),
            Scalar::String(text) | Scalar::Json(text) => Self::Bytes(text.as_bytes()),
            Scalar::Uuid(bytes) => Self::Bytes(bytes),
            Scalar::Bytes(bytes) => Self::Bytes(bytes),
        }
    }

    pub fn of_signed(value: i64) -> Self {
        Self::Number(value.cast_unsigned() ^ SIGN)
    }

    pub fn of_float(value: f64) -> Self {
        // Adding zero turns -0 into +0, which it equals.
        let bits = (value + 0.0).to_bits();
        Self::Number(if bits & SIGN == 0 { bits | SIGN } else { !bits })
    }

    /// The id, of the type `id_type`, whose key this is.
    pub fn to_id(self, id_type: ScalarType) -> Result<Id, Damaged> {
        self.to_scalar(id_type).map(Id)
    }

    /// The value of that type whose key this is.
    pub fn to_scalar(self, scalar_type: ScalarType) -> Result<Scalar, Damaged> {
        Ok(match (self, scalar_type) {
            (Self::Number(number), ScalarType::Bool) => Scalar::Bool(number != 0),
            (Self::Number(number), ScalarType::Int) => Scalar::Int(signed_of(number)),
            (Self::Number(number), ScalarType::Uint) => Scalar::Uint(number),
            (Self::Number(number), ScalarType::Float) if float_of(number).is_finite() => {
                Scalar::Float(Float(float_of(number)))
            }
            (Self::Number(number), ScalarType::Datetime) => Scalar::Datetime(signed_of(number)),
            (Self::Number(number), ScalarType::FineTime) => {
                Scalar::FineTime(FineTime(signed_of(number)))
            }
            (Self::Bytes(bytes), ScalarType::Uuid) => {
                Scalar::Uuid(bytes.try_into().map_err(Damaged::new)?)
            }
            (Self::Bytes(bytes), ScalarType::String) => {
                Scalar::String(str::from_utf8(bytes).map_err(Damaged::new)?.into())
            }
            _ => return Err(Damaged::new("key of the wrong type")),
        })
    }

    /// As [`Scalar::to_number`].
    pub fn to_number(self, scalar_type: Option<ScalarType>) -> Option<Number> {
        self.to_scalar(scalar_type?).ok()?.to_number()
    }

    pub fn to_owned(self) -> OwnedKey {
        match self {
            Self::Number(number) => OwnedKey::Number(number),
            Self::Bytes(bytes) => OwnedKey::Bytes(bytes.into()),
        }
    }
}

/// The inverse of [`Key::of_signed`].
pub(crate) fn signed_of(number: u64) -> i64 {
    (number ^ SIGN).cast_signed()
}

/// The inverse of [`Key::of_float`].
pub(crate) fn float_of(number: u64) -> f64 {
    f64::from_bits(if number & SIGN == 0 { !number } else { number ^ SIGN })
}

/// A [`Key`] that borrows nothing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OwnedKey {
    Number(u64),
    Bytes(Box<[u8]>),
}

impl OwnedKey {
    pub fn as_key(&self) -> Key<'_> {
        match self {
            Self::Number(number) => Key::Number(*number),
            Self::Bytes(bytes) => Key::Bytes(bytes),
        }
    }
}

/// A point between keys, at which an interval starts or ends.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cut {
    Bottom,
    At(OwnedKey, Side),
    Top,
}

/// On which side of its key a cut lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Side {
    Before,
    After,
}

/// Ascending keys of one type, packed into flat arrays.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyList {
    numbers: Vec<u64>,
    ends: Vec<u32>,
    bytes: Vec<u8>,
}

impl KeyList {
    pub fn push(&mut self, key: Key<'_>) {
        match key {
            Key::Number(number) => self.numbers.push(number),
            Key::Bytes(bytes) => {
                self.bytes.extend_from_slice(bytes);
                self.ends.push(self.bytes.len() as u32);
            }
        }
    }

    pub fn view(&self) -> Keys<'_> {
        if self.ends.is_empty() {
            Keys::Numbers(&self.numbers)
        } else {
            Keys::Bytes { ends: &self.ends, bytes: &self.bytes }
        }
    }
}

/// Ascending keys, in a [`KeyList`] or in a block.
#[derive(Clone, Copy)]
pub(crate) enum Keys<'a> {
    Numbers(&'a [u64]),
    Bytes { ends: &'a [u32], bytes: &'a [u8] },
}

impl<'a> Keys<'a> {
    pub fn len(self) -> usize {
        match self {
            Self::Numbers(numbers) => numbers.len(),
            Self::Bytes { ends, .. } => ends.len(),
        }
    }

    /// Where they lie in memory.
    pub fn arrays(self) -> [&'a [u8]; 2] {
        match self {
            Self::Numbers(numbers) => [numbers.as_bytes(), &[]],
            Self::Bytes { ends, bytes } => [ends.as_bytes(), bytes],
        }
    }

    /// Starts to load the numbers that [ranking](Self::rank) compares first.
    pub fn prefetch(self) {
        if let Self::Numbers(numbers) = self
            && let stride @ 1.. = numbers.len() / SEARCH_FAN_OUT
        {
            (1..SEARCH_FAN_OUT)
                .for_each(|part| freshet_vector::prefetch(&numbers[part * stride - 1]));
        }
    }

    #[inline]
    pub fn get(self, index: usize) -> Result<Key<'a>, Damaged> {
        let key = match self {
            Self::Numbers(numbers) => numbers.get(index).copied().map(Key::Number),
            Self::Bytes { ends, bytes } => piece(ends, bytes, index).map(Key::Bytes),
        };
        key.ok_or_else(|| Damaged::new("key out of bounds"))
    }

    /// How many keys lie below the cut on `side` of `key`.
    #[inline]
    pub fn rank(self, key: Key<'_>, side: Side) -> Result<usize, Damaged> {
        if let (Self::Numbers(numbers), Key::Number(sought)) = (self, key) {
            return Ok(match side {
                Side::Before => count_below(numbers, sought),
                Side::After => {
                    sought.checked_add(1).map_or(numbers.len(), |it| count_below(numbers, it))
                }
            });
        }
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            match (self.get(middle)?.cmp(&key), side) {
                (std::cmp::Ordering::Less, _) => low = middle + 1,
                (std::cmp::Ordering::Greater, _) => high = middle,
                (_, Side::Before) => return Ok(middle),
                (_, Side::After) => return Ok(middle + 1),
            }
        }
        Ok(low)
    }

    #[inline]
    pub fn find(self, key: Key<'_>) -> Result<Option<usize>, Damaged> {
        let index = self.rank(key, Side::Before)?;
        Ok((index < self.len() && self.get(index)? == key).then_some(index))
    }

    /// How many keys lie below `cut`.
    #[inline]
    pub fn rank_of_cut(self, cut: &Cut) -> Result<usize, Damaged> {
        match cut {
            Cut::Bottom => Ok(0),
            Cut::At(key, side) => self.rank(key.as_key(), *side),
            Cut::Top => Ok(self.len()),
        }
    }
}

/// How many of the ascending `numbers` are below `sought`. They are rarely in the processor's cache, so
/// each step makes several loads at once, where a binary search would wait for each.
#[inline]
fn count_below(numbers: &[u64], sought: u64) -> usize {
    let (mut below, mut rest) = (0, numbers);
    while rest.len() > SEARCH_FAN_OUT {
        let stride = rest.len() / SEARCH_FAN_OUT;
        let passed = (1..SEARCH_FAN_OUT).filter(|part| rest[part * stride - 1] < sought).count();
        // The last part is the longest, and giving every part its length saves a branch.
        rest = &rest[passed * stride..][..rest.len() - (SEARCH_FAN_OUT - 1) * stride];
        below += passed * stride;
    }
    below + rest.iter().filter(|number| **number < sought).count()
}

/// The piece at `index` of `bytes`, which are cut at `ends`.
#[inline]
pub(crate) fn piece<'a>(ends: &[u32], bytes: &'a [u8], index: usize) -> Option<&'a [u8]> {
    let end = *ends.get(index)?;
    let start = index.checked_sub(1).map_or(0, |previous| ends[previous]);
    bytes.get(start as usize..end as usize)
}
