//! What an aggregate or a group reads of each row: a field, or arithmetic on fields.
//!
//! An operation on null gives null. One that has no result in its type, such as a division by zero,
//! fails the query: nothing wraps around or is skipped.

use std::sync::Arc;

use freshet_format::Undefined;

use crate::time::{MILLISECOND_NS, civil_time};
use crate::{Field, Float, Scalar, ScalarType, Schema};

/// A value that is worked out for each row. Binding has checked the types of its operands.
#[derive(Clone, Debug, PartialEq)]
pub enum Term {
    /// A stored value.
    Field(Field),
    /// A number, in the type of the operand beside it. Or, by itself, the name of the namespace.
    Constant(Scalar),
    /// What an attribute that no row has ever had comes to.
    Null,
    /// A function of one term.
    Unary(Unary, Arc<Term>),
    /// A function of two terms of the same type.
    Binary(Binary, Arc<[Term; 2]>),
}

/// A function of one value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unary {
    /// The start of the unit that a `datetime` lies in.
    DateTrunc(DateUnit),
    /// That unit's number within the next larger one, as a `uint`.
    DatePart(DateUnit),
    /// A number as another type of number. Halves are rounded away from zero.
    Cast(ScalarType),
}

/// A function of two values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[allow(missing_docs, reason = "named as in the API")]
pub enum Binary {
    Add,
    Sub,
    Mul,
    Div,
    Least,
    Greatest,
}

/// A unit of time, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "named as in the API")]
pub enum DateUnit {
    Second,
    Minute,
    Hour,
    Day,
    Month,
    Year,
}

impl From<Field> for Term {
    fn from(field: Field) -> Self {
        Self::Field(field)
    }
}

impl Term {
    /// The field, if that is all that it is.
    pub fn as_field(&self) -> Option<Field> {
        if let Self::Field(field) = self { Some(*field) } else { None }
    }

    fn operands(&self) -> &[Self] {
        match self {
            Self::Field(_) | Self::Constant(_) | Self::Null => &[],
            Self::Unary(_, operand) => std::slice::from_ref(operand),
            Self::Binary(_, operands) => &operands[..],
        }
    }

    /// Every field that it reads, perhaps with repeats.
    pub fn fields(&self) -> Vec<Field> {
        self.operands().iter().flat_map(Self::fields).chain(self.as_field()).collect()
    }

    /// How many functions it applies.
    pub fn operations(&self) -> u64 {
        let operands = self.operands();
        u64::from(!operands.is_empty()) + operands.iter().map(Self::operations).sum::<u64>()
    }

    /// The type of its values, or of their elements.
    pub fn scalar_type(&self, schema: &Schema) -> ScalarType {
        match self {
            Self::Field(Field::Id) => schema.id,
            Self::Field(Field::Attribute(id)) => schema[*id].element,
            Self::Constant(value) => value.scalar_type(),
            Self::Null => ScalarType::Int,
            Self::Unary(Unary::DateTrunc(_), _) => ScalarType::Datetime,
            Self::Unary(Unary::DatePart(_), _) => ScalarType::Uint,
            Self::Unary(Unary::Cast(target), _) => *target,
            Self::Binary(function, operands) => match operands[0].scalar_type(schema) {
                time if time.is_time() && *function == Binary::Sub => ScalarType::Int,
                same => same,
            },
        }
    }

    /// Its value in the row whose fields `read` gives.
    pub fn evaluate<E: From<Undefined>>(
        &self,
        read: &impl Fn(Field) -> Result<Option<Scalar>, E>,
    ) -> Result<Option<Scalar>, E> {
        Ok(match self {
            Self::Field(field) => read(*field)?,
            Self::Constant(value) => Some(value.clone()),
            Self::Null => None,
            Self::Unary(function, operand) => {
                operand.evaluate(read)?.map(|value| function.apply(&value)).transpose()?
            }
            Self::Binary(function, operands) => {
                let values = operands[0].evaluate(read)?.zip(operands[1].evaluate(read)?);
                values.map(|(left, right)| function.apply(left, right)).transpose()?
            }
        })
    }
}

impl Unary {
    fn apply(self, value: &Scalar) -> Result<Scalar, Undefined> {
        match (self, value) {
            (Self::DateTrunc(unit), Scalar::Datetime(time)) => {
                Ok(Scalar::Datetime(unit.start_of(*time)))
            }
            (Self::DatePart(unit), Scalar::Datetime(time)) => Ok(Scalar::Uint(unit.part_of(*time))),
            (Self::DateTrunc(_) | Self::DatePart(_), Scalar::FineTime(time)) => {
                self.apply(&Scalar::Datetime(time.split().0))
            }
            (Self::Cast(target), _) => cast(value, target)
                .ok_or(Undefined("`Cast` met a value that is out of the range of its type")),
            _ => unreachable!("binding has checked the type"),
        }
    }
}

/// The nearest number of the type `target`, unless `number` is out of its range. A time gets that precision.
pub(crate) fn cast(number: &Scalar, target: ScalarType) -> Option<Scalar> {
    let whole = match *number {
        Scalar::Float(_) if target == ScalarType::Float => return Some(number.clone()),
        // This saturates, far beyond both types of integer.
        Scalar::Float(Float(float)) => float.round() as i128,
        Scalar::Int(integer) => integer.into(),
        Scalar::Uint(integer) => integer.into(),
        _ => return number.to_time(target),
    };
    match target {
        ScalarType::Int => whole.try_into().ok().map(Scalar::Int),
        ScalarType::Uint => whole.try_into().ok().map(Scalar::Uint),
        ScalarType::Float => Some(Scalar::Float(Float(whole as f64))),
        _ => None,
    }
}

impl Binary {
    fn apply(self, left: Scalar, right: Scalar) -> Result<Scalar, Undefined> {
        use Scalar::{Datetime, Int, Uint};
        let result = match (self, &left, &right) {
            (Self::Least, ..) => Some(left.min(right)),
            (Self::Greatest, ..) => Some(left.max(right)),
            (Self::Div, _, Int(0) | Uint(0) | Scalar::Float(Float(0.0))) => {
                return Err(Undefined("`Div` met a divisor of zero: filter out such rows"));
            }
            (_, Int(left), Int(right)) | (_, Datetime(left), Datetime(right)) => {
                self.of_integers(*left, *right).map(Int)
            }
            (_, Scalar::FineTime(left), Scalar::FineTime(right)) => {
                Some(Int(((left.nanoseconds() - right.nanoseconds()) / MILLISECOND_NS) as i64))
            }
            (_, Uint(left), Uint(right)) => self.of_integers(*left, *right).map(Uint),
            (_, Scalar::Float(left), Scalar::Float(right)) => {
                self.of_floats(left.0, right.0).map(Float).map(Scalar::Float)
            }
            _ => unreachable!("binding has checked the types"),
        };
        result.ok_or(Undefined(
            "the result of `Add`, `Sub`, `Mul` or `Div` is out of the range of its operands' type",
        ))
    }

    fn of_integers<T: Into<i128> + TryFrom<i128>>(self, left: T, right: T) -> Option<T> {
        let (left, right) = (left.into(), right.into());
        let wide = match self {
            Self::Add => left + right,
            Self::Sub => left - right,
            Self::Mul => left.checked_mul(right)?,
            _ => left / right,
        };
        wide.try_into().ok()
    }

    fn of_floats(self, left: f64, right: f64) -> Option<f64> {
        let result = match self {
            Self::Add => left + right,
            Self::Sub => left - right,
            Self::Mul => left * right,
            _ => left / right,
        };
        result.is_finite().then_some(result)
    }
}

impl DateUnit {
    fn start_of(self, time_ms: i64) -> i64 {
        let floor = |unit_ms: i64| time_ms - time_ms.rem_euclid(unit_ms);
        let days_back = |days: i16| floor(86_400_000) - i64::from(days) * 86_400_000;
        match self {
            Self::Second => floor(1000),
            Self::Minute => floor(60_000),
            Self::Hour => floor(3_600_000),
            Self::Day => days_back(0),
            Self::Month => days_back(i16::from(civil_time(time_ms).day()) - 1),
            Self::Year => days_back(civil_time(time_ms).day_of_year() - 1),
        }
    }

    fn part_of(self, time_ms: i64) -> u64 {
        let time = civil_time(time_ms);
        let part: i16 = match self {
            Self::Second => time.second().into(),
            Self::Minute => time.minute().into(),
            Self::Hour => time.hour().into(),
            Self::Day => time.day().into(),
            Self::Month => time.month().into(),
            Self::Year => time.year(),
        };
        part.unsigned_abs().into()
    }
}
