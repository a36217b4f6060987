//! Score expressions. No whole score is negative, though a part that reads an attribute may be.

use std::sync::Arc;

use crate::text::{Analysis, Bm25Parameters, ScoredTerms};
use crate::{AttributeId, Field, Filter, SparseQuery, Worth};

/// Every sum and product in a score stops here, since infinities of both signs would add up to NaN.
pub const MAX_SCORE: f64 = f64::MAX;

/// How much a document is worth to a query.
#[derive(Clone, Debug, PartialEq)]
pub enum Score {
    /// How well a text matches some tokens.
    Bm25(Bm25),
    /// The dot product of two sparse vectors.
    Sparse(SparseQuery),
    /// 1 if the filter matches, and otherwise 0.
    Filter(Filter),
    /// The same for every document. It is finite and not negative.
    Constant(f64),
    /// The sum of its parts.
    Sum(Vec<Score>),
    /// The greatest of its parts.
    Max(Vec<Score>),
    /// A score times a weight, which is finite and not negative.
    Product(f64, Box<Score>),
    /// The value of a numeric field.
    Attribute {
        /// The field.
        field: Field,
        /// Whether its type has negative values.
        signed: bool,
    },
    /// How far a number or a time is from an origin.
    Distance(Field, Number),
    /// A score squeezed into the range from 0 to 1.
    Curve(Curve, Box<Score>),
}

/// A number that a score reads. It holds any float and any integer exactly, so that the distance
/// between two long integers, such as times in nanoseconds, is not lost in their rounding.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Number {
    nearest: f64,
    /// What the nearest float lacks.
    rest: f64,
}

impl Number {
    pub(crate) fn of_integer(integer: i128) -> Self {
        // Arithmetic in 128 bits is slow, and this runs for every row that is scored.
        if let Ok(short) = i64::try_from(integer)
            && short.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS
        {
            return Self::from(short as f64);
        }
        let nearest = integer as f64;
        Self { nearest, rest: (integer - nearest as i128) as f64 }
    }

    pub(crate) fn to_f64(self) -> f64 {
        self.nearest
    }

    pub(crate) fn digits(self) -> [f64; 2] {
        [self.nearest, self.rest]
    }

    /// Whether it is where floats lie more than 1 apart.
    pub(crate) fn is_long(self) -> bool {
        self.nearest.abs() >= (1u64 << f64::MANTISSA_DIGITS) as f64
    }

    /// Knuth's two-sum, which is exact unless it overflows.
    fn of_sum(left: f64, right: f64) -> Self {
        let nearest = left + right;
        let taken = nearest - left;
        let rest = (left - (nearest - taken)) + (right - taken);
        Self { nearest, rest: if rest.is_finite() { rest } else { 0.0 } }
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        let Self { nearest, rest } = Self::of_sum(self.nearest, other.nearest);
        Self::of_sum(nearest, rest + (self.rest + other.rest))
    }

    pub(crate) fn times(self, factor: f64) -> Self {
        let nearest = self.nearest * factor;
        // A fused operation gives exactly what the product has lost.
        let rest = self.nearest.mul_add(factor, -nearest) + self.rest * factor;
        Self::of_sum(nearest, if nearest.is_finite() { rest } else { 0.0 })
    }

    fn distance_from(self, origin: Self) -> Self {
        let negated = |it: Self| Self { nearest: -it.nearest, rest: -it.rest };
        let difference = self.plus(negated(origin));
        if difference.nearest < 0.0 { negated(difference) } else { difference }
    }
}

impl From<f64> for Number {
    fn from(nearest: f64) -> Self {
        Self { nearest, rest: 0.0 }
    }
}

/// `Saturate` or `Decay`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Curve {
    /// Whether it falls from 1, rather than rises to it.
    pub decays: bool,
    /// Where it is a half. It is finite and above 0.
    pub midpoint: f64,
    /// How steep it is there. It is finite and above 0.
    pub exponent: f64,
}

impl Curve {
    /// Its height at `x`, which is taken as 0 if it is negative.
    pub fn at(self, x: f64) -> f64 {
        let x = if x > 0.0 { x } else { 0.0 };
        // In this form an overflow gives 0 or 1, where the usual one would divide infinities.
        let (above, below) = if self.decays { (x, self.midpoint) } else { (self.midpoint, x) };
        let power = match above / below {
            ratio if self.exponent == 1.0 => ratio,
            ratio if self.exponent > 1.0 || ratio.is_normal() => ratio.powf(self.exponent),
            // A ratio that no float holds can still have a root near 1.
            _ => above.powf(self.exponent) / below.powf(self.exponent),
        };
        1.0 / (1.0 + power)
    }
}

impl Score {
    /// Its parts that have no parts, in order.
    pub fn leaves(&self) -> Vec<&Self> {
        match self {
            Self::Sum(parts) | Self::Max(parts) => parts.iter().flat_map(Self::leaves).collect(),
            Self::Product(_, part) | Self::Curve(_, part) => part.leaves(),
            leaf => vec![leaf],
        }
    }

    /// The filters among its parts.
    pub fn filters(&self) -> Vec<&Filter> {
        let leaves = self.leaves().into_iter();
        leaves
            .filter_map(|leaf| if let Self::Filter(it) = leaf { Some(it) } else { None })
            .collect()
    }

    pub(crate) fn change_keyword_queries(&mut self, change: &mut impl FnMut(&mut Bm25)) {
        match self {
            Self::Bm25(query) => change(query),
            Self::Sum(parts) | Self::Max(parts) => {
                parts.iter_mut().for_each(|part| part.change_keyword_queries(change));
            }
            Self::Product(_, part) | Self::Curve(_, part) => part.change_keyword_queries(change),
            Self::Sparse(_)
            | Self::Filter(_)
            | Self::Constant(_)
            | Self::Attribute { .. }
            | Self::Distance(..) => {}
        }
    }

    /// Every field that it reads, perhaps more than once.
    pub fn fields(&self) -> Vec<Field> {
        let of_leaf = |leaf: &Self| match leaf {
            Self::Bm25(query) => vec![Field::Attribute(query.attribute)],
            Self::Sparse(query) => vec![Field::Attribute(query.attribute)],
            Self::Filter(filter) => filter.fields(),
            Self::Attribute { field, .. } | Self::Distance(field, _) => vec![*field],
            _ => Vec::new(),
        };
        self.leaves().into_iter().flat_map(of_leaf).collect()
    }

    /// Whether some document could give it a value below 0.
    pub fn may_be_negative(&self) -> bool {
        match self {
            Self::Attribute { signed, .. } => *signed,
            Self::Sum(parts) => parts.iter().any(Self::may_be_negative),
            Self::Max(parts) => !parts.is_empty() && parts.iter().all(Self::may_be_negative),
            Self::Product(_, part) => part.may_be_negative(),
            _ => false,
        }
    }

    /// The field, if the score depends on one field's number and on nothing else.
    pub fn sole_attribute(&self) -> Option<Field> {
        let mut sole = None;
        for leaf in self.leaves() {
            match leaf {
                Self::Attribute { field, .. } | Self::Distance(field, _)
                    if *sole.get_or_insert(*field) == *field => {}
                Self::Constant(_) => {}
                _ => return None,
            }
        }
        sole
    }

    /// The score when its [sole attribute](Self::sole_attribute) has `value`. A null stays one
    /// through products and curves, and then counts as 0. So does any `Decay` that reads it.
    pub fn given_attribute(&self, value: Option<Number>) -> Option<Worth> {
        let or_zero = |part: &Self| part.given_attribute(value).unwrap_or(0.0.into());
        let score = match self {
            Self::Constant(constant) => Worth::from(*constant),
            Self::Attribute { .. } => value?.into(),
            Self::Distance(_, origin) => value?.distance_from(*origin).into(),
            Self::Sum(parts) => Worth::sum(parts.iter().map(or_zero)),
            Self::Max(parts) => Worth::max(parts.iter().map(or_zero)),
            Self::Product(weight, part) => part.given_attribute(value)?.times(*weight),
            Self::Curve(curve, part)
                if curve.decays && value.is_none() && part.sole_attribute().is_some() =>
            {
                return None;
            }
            Self::Curve(curve, part) => part.given_attribute(value)?.under(*curve),
            Self::Bm25(_) | Self::Sparse(_) | Self::Filter(_) => {
                unreachable!("it has a sole attribute")
            }
        };
        Some(score.clamped())
    }

    /// Roughly what a clone of it takes.
    pub(crate) fn cloned_bytes(&self) -> u64 {
        size_of::<Self>() as u64
            + match self {
                Self::Sum(parts) | Self::Max(parts) => parts.iter().map(Self::cloned_bytes).sum(),
                Self::Product(_, part) | Self::Curve(_, part) => part.cloned_bytes(),
                Self::Bm25(query) => query.terms.cloned_bytes(),
                Self::Filter(filter) => filter.cloned_bytes(),
                Self::Constant(_)
                | Self::Attribute { .. }
                | Self::Distance(..)
                | Self::Sparse(_) => 0,
            }
    }

    /// Only what it makes of the text of `attribute`, unless that is nothing.
    pub fn about_text(&self, attribute: AttributeId) -> Option<Self> {
        let kept = |parts: &[Self]| {
            let parts = Vec::from_iter(parts.iter().filter_map(|part| part.about_text(attribute)));
            (!parts.is_empty()).then_some(parts)
        };
        match self {
            Self::Sum(parts) => kept(parts).map(Self::Sum),
            Self::Max(parts) => kept(parts).map(Self::Max),
            Self::Product(weight, part) => {
                Some(Self::Product(*weight, part.about_text(attribute)?.into()))
            }
            Self::Curve(curve, part) => {
                Some(Self::Curve(*curve, part.about_text(attribute)?.into()))
            }
            Self::Bm25(query) => (query.attribute == attribute).then(|| self.clone()),
            Self::Filter(filter) => {
                let is_alone = filter.fields().iter().all(|it| *it == Field::Attribute(attribute));
                // A text that has no tokens is bound as a filter that reads nothing.
                let is_void = *filter == Filter::Or(Vec::new());
                (is_void || is_alone && !filter.sought().is_empty()).then(|| self.clone())
            }
            Self::Constant(_) | Self::Attribute { .. } | Self::Distance(..) | Self::Sparse(_) => {
                None
            }
        }
    }
}

/// A keyword query of one attribute.
#[derive(Clone, Debug, PartialEq)]
pub struct Bm25 {
    /// The attribute.
    pub attribute: AttributeId,
    /// How its texts become tokens.
    pub analysis: Analysis,
    /// The formula's constants.
    pub parameters: Bm25Parameters,
    /// What it looks for.
    pub terms: ScoredTerms,
    /// If set, only the rows that pass count for how rare a term is, and how long a text usually is.
    pub among: Option<Arc<Filter>>,
}
