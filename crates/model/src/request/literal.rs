//! Values as a client wrote them, and their reading as the type that a schema gives them.
//!
//! Nothing is lost before the type is known: `1` and `1.0` stay apart, and an array of numbers
//! keeps its digits, since rounding to `f64` first and to `f32` after can miss the nearest `f32`.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_governor::spend;
use jiff::fmt::temporal::Pieces;

use super::excerpt;
use super::limits::{MAX_BYTES_VALUE, MAX_NUMBER_CHARS};
use crate::time::{MILLISECOND_NS, UNIX_EPOCH, civil_time};
use crate::{FineTime, Float, Scalar, ScalarType, Value, ValueType, Vector};

/// Roughly what one value takes to convert, and to sort if it is in a list.
const CONVERSION_NANOS: u64 = 50;

/// The years 0000 to 9999 in UTC, which are those that the reply's format can hold.
pub const DATETIME_RANGE_MS: std::ops::Range<i64> = -62_167_219_200_000..253_402_300_800_000;

/// An offset from UTC is less than this, though the library reads some that are not.
const DAY_MS: i32 = 86_400_000;

/// A JSON value.
#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    /// `null`
    Null,
    /// `true` or `false`
    Bool(bool),
    /// An integer that is not negative.
    Unsigned(u64),
    /// A negative integer, or in a row `-0`, which only the type `json` tells from 0.
    Negative(i64),
    /// The digits of an integer that needs more than 64 bits.
    Huge(Box<str>),
    /// A number with a fraction or an exponent.
    Float(f64),
    /// The same in a row, as it was written, where a float might spell it otherwise. The row's type may be `json`.
    Decimal(Box<str>),
    /// A string.
    String(Arc<str>),
    /// The text between the brackets of an array of one or more numbers.
    Numbers(Box<str>),
    /// Any other array, whose elements are not arrays.
    List(Box<[Literal]>),
    /// The [checked text](Self::json) of an object, or of an array that holds objects or arrays.
    Json(Arc<str>),
    /// A value that was known to be a vector when it was read.
    Vector(Vector),
    /// In a patch, the arrays of `$add` and of `$remove`.
    Edit(Box<[Literal; 2]>),
}

impl Literal {
    /// Reads the text of a JSON number.
    pub fn number(text: &str) -> Self {
        if let Ok(number) = text.parse() {
            return Self::Unsigned(number);
        }
        match text.parse() {
            Ok(0) => return Self::Unsigned(0),
            Ok(number) => return Self::Negative(number),
            Err(_) => {}
        }
        // No type takes a NaN, so text that is no number is refused with the rest.
        match (text.len() <= MAX_NUMBER_CHARS).then(|| text.parse().ok()).flatten() {
            Some(_) if !text.contains(['.', 'e', 'E']) => Self::Huge(text.into()),
            number => Self::Float(number.unwrap_or(f64::NAN)),
        }
    }

    /// As [`Self::number`], but keeps whatever of `text` a float would lose.
    pub fn number_as_written(text: &str) -> Self {
        /// A float gives back so many digits, here with a point.
        const SURE_CHARS: usize = f64::DIGITS as usize + 1;
        match Self::number(text) {
            Self::Float(number) if number.is_finite() => {
                let is_plain = text.len() <= SURE_CHARS
                    && !text.contains(['e', 'E'])
                    && (text.ends_with(".0") || !text.ends_with('0'))
                    && (number == 0.0 || number.abs() >= 1e-4);
                if is_plain { Self::Float(number) } else { Self::Decimal(text.into()) }
            }
            Self::Unsigned(0) if text.starts_with('-') => Self::Negative(0),
            other => other,
        }
    }

    /// Itself, or an edit's two arrays.
    pub(super) fn parts(&self) -> &[Self] {
        if let Self::Edit(arrays) = self { &arrays[..] } else { std::slice::from_ref(self) }
    }

    /// The number of elements, if this is an array.
    pub(super) fn array_length(&self) -> Option<usize> {
        match self {
            Self::Numbers(text) => Some(super::vector::count_numbers(text)),
            Self::List(elements) => Some(elements.len()),
            _ => None,
        }
    }

    /// The type that this value suggests for a new attribute. Null and `[]` suggest none.
    pub(super) fn inferred_type(&self) -> Option<ValueType> {
        let (element, array) = match self {
            Self::Null | Self::Vector(_) => return None,
            Self::Edit(arrays) => return arrays.iter().find_map(Self::inferred_type),
            // Arrays of arrays may be meant as a multi-vector.
            Self::Json(text) => (text.contains('{').then_some(ScalarType::Json)?, false),
            Self::Bool(_) => (ScalarType::Bool, false),
            Self::Unsigned(_) | Self::Negative(_) | Self::Huge(_) => (ScalarType::Int, false),
            Self::Float(_) | Self::Decimal(_) => (ScalarType::Float, false),
            Self::String(_) => (ScalarType::String, false),
            Self::Numbers(text) if text.contains(['.', 'e', 'E']) => (ScalarType::Float, true),
            Self::Numbers(_) => (ScalarType::Int, true),
            Self::List(elements) => (elements.iter().find_map(Self::inferred_type)?.element, true),
        };
        Some(ValueType { element, array })
    }

    /// This as a value of the type, if it fits.
    pub(super) fn to_value(&self, value_type: ValueType) -> Option<Value> {
        if value_type.array {
            self.to_elements(value_type.element).map(|elements| Value::Array(elements.into()))
        } else {
            self.to_scalar(value_type.element).map(Value::Scalar)
        }
    }

    /// This as an array of the type, if it fits.
    pub(super) fn to_elements(&self, element: ScalarType) -> Option<Vec<Scalar>> {
        match self {
            Self::Numbers(text) => {
                text.split(',').map(|text| Self::number(text.trim()).to_scalar(element)).collect()
            }
            Self::List(elements) => elements.iter().map(|each| each.to_scalar(element)).collect(),
            _ => None,
        }
    }

    /// This as a scalar of the type, if it fits.
    pub(super) fn to_scalar(&self, scalar_type: ScalarType) -> Option<Scalar> {
        spend(CONVERSION_NANOS);
        Some(match (scalar_type, self) {
            (ScalarType::Bool, Self::Bool(value)) => Scalar::Bool(*value),
            (ScalarType::Uint, Self::Unsigned(number)) => Scalar::Uint(*number),
            (ScalarType::Uint, Self::Negative(0)) => Scalar::Uint(0),
            (ScalarType::Int, Self::Unsigned(number)) => Scalar::Int((*number).try_into().ok()?),
            (ScalarType::Int, Self::Negative(number)) => Scalar::Int(*number),
            (ScalarType::Float, _) => Scalar::Float(Float(self.to_float()?)),
            (ScalarType::String, Self::String(text)) => Scalar::String(text.clone()),
            (ScalarType::Uuid, Self::String(text)) => Scalar::Uuid(parse_uuid(text)?),
            (ScalarType::Datetime, Self::String(text)) => Scalar::Datetime(parse_datetime(text)?),
            (ScalarType::FineTime, Self::String(text)) => {
                Scalar::FineTime(FineTime::of_nanoseconds(parse_nanoseconds(text)?))
            }
            (ScalarType::Bytes, Self::String(text)) => Scalar::Bytes(parse_bytes(text)?),
            (ScalarType::Json, Self::Null) => return None,
            (ScalarType::Json, _) => Scalar::Json(self.to_json()?),
            _ => return None,
        })
    }

    /// This as a float, unless it is no number, or is an integer that would become another.
    fn to_float(&self) -> Option<f64> {
        const EXACT: u64 = 1 << f64::MANTISSA_DIGITS;
        match *self {
            Self::Float(number) => number.is_finite().then_some(number),
            Self::Decimal(ref text) => text.parse().ok(),
            Self::Unsigned(number) if number <= EXACT => Some(number as f64),
            Self::Negative(number) if number.unsigned_abs() <= EXACT => Some(number as f64),
            Self::Unsigned(_) | Self::Negative(_) => float_of_integer(&self.to_string()),
            Self::Huge(ref digits) => float_of_integer(digits),
            _ => None,
        }
    }

    /// What to add to the refusal of this as `element`s, where the two types do not explain it.
    pub(super) fn hint(&self, element: ScalarType) -> &'static str {
        let is_rounded = |it: &Self| {
            matches!(it, Self::Unsigned(_) | Self::Negative(_) | Self::Huge(_))
                && it.to_float().is_none()
        };
        let has_rounded = match self {
            Self::Numbers(text) => text.split(',').any(|it| is_rounded(&Self::number(it.trim()))),
            other => is_rounded(other),
        };
        match element {
            ScalarType::Float if has_rounded => {
                ": a float would round this integer, so write it with `.0`, or use another type"
            }
            ScalarType::Json => {
                ": that is an edit, or too long, or has a number beyond a float's range"
            }
            _ => "",
        }
    }

    /// About the size that this has once it is typed.
    pub(super) fn logical_bytes(&self) -> u64 {
        match self {
            Self::Null | Self::Bool(_) => 1,
            Self::Unsigned(_) | Self::Negative(_) | Self::Float(_) | Self::Decimal(_) => 8,
            Self::Huge(digits) => digits.len() as u64,
            Self::String(text) | Self::Json(text) => 4 + text.len() as u64,
            Self::Numbers(text) => 4 * super::vector::count_numbers(text) as u64,
            Self::List(elements) => elements.iter().map(Self::logical_bytes).sum(),
            Self::Edit(arrays) => arrays.iter().map(Self::logical_bytes).sum(),
            Self::Vector(vector) => size_of_val(&*vector.0) as u64,
        }
    }
}

impl Hash for Literal {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::mem::discriminant(self).hash(state);
        match self {
            Self::Null | Self::Vector(_) => {}
            Self::Bool(value) => value.hash(state),
            Self::Unsigned(number) => number.hash(state),
            Self::Negative(number) => number.hash(state),
            // Adding zero turns -0 into +0, which it equals.
            Self::Float(number) => (number + 0.0).to_bits().hash(state),
            Self::Huge(text) | Self::Decimal(text) | Self::Numbers(text) => text.hash(state),
            Self::String(text) | Self::Json(text) => text.hash(state),
            Self::List(elements) => elements.hash(state),
            Self::Edit(arrays) => arrays.hash(state),
        }
    }
}

/// The value as an error quotes it: cut short if it is long.
impl fmt::Display for Literal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const QUOTED_ELEMENTS: usize = 4;
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Bool(value) => write!(formatter, "{value}"),
            Self::Unsigned(number) => write!(formatter, "{number}"),
            Self::Negative(number) => write!(formatter, "{number}"),
            Self::Huge(digits) | Self::Decimal(digits) => formatter.write_str(excerpt(digits)),
            Self::Float(number) => write!(formatter, "{number:?}"),
            Self::String(text) => write!(formatter, "'{}'", excerpt(text)),
            Self::Json(text) => formatter.write_str(excerpt(text)),
            Self::Numbers(text) => write!(formatter, "[{}]", excerpt(text)),
            Self::List(elements) => {
                let quoted: Vec<_> =
                    elements.iter().take(QUOTED_ELEMENTS).map(Self::to_string).collect();
                let more = if elements.len() > QUOTED_ELEMENTS { ", ..." } else { "" };
                write!(formatter, "[{}{more}]", quoted.join(", "))
            }
            Self::Edit(arrays) => {
                write!(formatter, "{{$add: {}, $remove: {}}}", arrays[0], arrays[1])
            }
            Self::Vector(_) => formatter.write_str("a vector"),
        }
    }
}

/// The float that `digits` spell exactly, or in its shortest form. JavaScript writes whole floats so:
/// 2^60 as `1152921504606847000`.
fn float_of_integer(digits: &str) -> Option<f64> {
    spend(CONVERSION_NANOS * digits.len() as u64);
    let float = digits.parse().ok().filter(|float: &f64| float.is_finite())?;
    (float.to_string() == digits || format!("{float:.0}") == digits).then_some(float)
}

fn parse_bytes(text: &str) -> Option<Arc<[u8]>> {
    let bytes = STANDARD.decode(text).ok()?;
    (bytes.len() <= MAX_BYTES_VALUE).then(|| bytes.into())
}

fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    // With hyphens or without, but not the braced and `urn:` forms that the library also reads.
    let plain = matches!(text.len(), 32 | 36);
    plain.then(|| uuid::Uuid::try_parse(text).ok())?.map(uuid::Uuid::into_bytes)
}

/// Whole milliseconds since 1970.
pub fn parse_datetime(text: &str) -> Option<i64> {
    parse_nanoseconds(text).map(|time_ns| time_ns.div_euclid(MILLISECOND_NS) as i64)
}

/// Nanoseconds since 1970. It goes through civil time, since the library's instants end a day
/// before `9999-12-31`, which clients use for "never".
fn parse_nanoseconds(text: &str) -> Option<i128> {
    let pieces = Pieces::parse(text).ok()?;
    let offset_ms = pieces.to_numeric_offset().map_or(0, |offset| offset.seconds()) * 1000;
    if pieces.time_zone_annotation().is_some() || offset_ms.abs() >= DAY_MS {
        return None;
    }
    let local = pieces.date().to_datetime(pieces.time().unwrap_or_default());
    let mut local_ns = local.duration_since(UNIX_EPOCH).as_nanos();
    if local.second() == 59 && is_leap_second(text) {
        // The library reads it as the second before, but it follows all of that.
        local_ns += i128::from(999_999_999 - local.subsec_nanosecond());
    }
    let time_ns = local_ns - i128::from(offset_ms) * MILLISECOND_NS;
    let [start_ns, end_ns] =
        [DATETIME_RANGE_MS.start, DATETIME_RANGE_MS.end].map(|it| i128::from(it) * MILLISECOND_NS);
    (start_ns..end_ns).contains(&time_ns).then_some(time_ns)
}

/// Whether the seconds are 60, in a valid time that has seconds.
fn is_leap_second(text: &str) -> bool {
    let time = text.split_once(['T', 't', ' ']).map_or("", |(_, time)| time);
    time.bytes().filter(u8::is_ascii_digit).nth(4) == Some(b'6')
}

/// Milliseconds since 1970 as the API writes them: `2024-03-02T00:00:00.000000000Z`.
pub fn format_datetime(milliseconds: i64) -> impl fmt::Display {
    let time = civil_time(milliseconds);
    fmt::from_fn(move |formatter| write!(formatter, "{time:.9}Z"))
}
