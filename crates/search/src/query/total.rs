//! One aggregate in progress. Sums are exact until they are given out, so their order does not show.

use std::collections::BTreeSet;

use freshet_format::Damaged;
use freshet_governor::{hold, release, spend};
use freshet_model::{Aggregate, Aggregated, Document, ScalarType, Schema};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::histogram::Histogram;
use crate::key::{Key, OwnedKey, float_of, signed_of};

/// Floats from here up are summed apart and scaled down, so that no partial sum overflows. It is
/// 2^900: dividing by it is exact, and no namespace has enough smaller values to overflow.
const HUGE: f64 = f64::from_bits((1023 + 900) << 52);

/// Roughly what it takes to find a value in a set or a histogram.
const LOOKUP_NANOS: u64 = 100;
/// What a distinct value takes beside its text, in the set and again in the answer.
const DISTINCT_BYTES: u64 = 2 * size_of::<OwnedKey>() as u64;
/// The first node of a set or a histogram, which each of thousands of groups may have.
const FIRST_NODE_BYTES: u64 = 400;

/// One that has come from another node does not know its aggregate, and can only be [absorbed](Self::absorb).
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Total {
    #[serde(skip, default = "any_aggregate")]
    aggregate: Aggregate,
    #[serde(skip)]
    scalar_type: Option<ScalarType>,
    /// A count, or a sum of integers.
    integer: i128,
    ordinary: FloatSum,
    /// In units of [`HUGE`].
    huge: FloatSum,
    /// The least or greatest value so far.
    extreme: Option<OwnedKey>,
    /// For a mean, how many numbers the sum has.
    terms: u64,
    histogram: Histogram,
    distinct: BTreeSet<OwnedKey>,
    /// The size of those values, or of the longest that `extreme` has been.
    #[serde(skip)]
    held_bytes: u64,
}

fn any_aggregate() -> Aggregate {
    Aggregate::Count
}

impl Total {
    /// The most that one takes beside what its values are charged.
    pub const MOST_FIXED_BYTES: u64 = size_of::<Self>() as u64 + FIRST_NODE_BYTES;

    pub fn new(aggregate: &Aggregate, schema: &Schema) -> Self {
        Self {
            aggregate: aggregate.clone(),
            scalar_type: aggregate.term().map(|term| term.scalar_type(schema)),
            integer: 0,
            ordinary: FloatSum::default(),
            huge: FloatSum::default(),
            extreme: None,
            terms: 0,
            histogram: Histogram::default(),
            distinct: BTreeSet::new(),
            held_bytes: 0,
        }
    }

    pub fn aggregate(&self) -> &Aggregate {
        &self.aggregate
    }

    /// The time that each value takes, where that is more than a few instructions.
    pub fn value_nanos(aggregate: &Aggregate) -> u64 {
        if has_tree(aggregate) { LOOKUP_NANOS } else { 0 }
    }

    /// The memory that it takes beside what its values are charged.
    pub fn fixed_bytes(&self) -> u64 {
        if has_tree(&self.aggregate) { FIRST_NODE_BYTES } else { 0 }
    }

    /// Roughly all the memory that it takes.
    pub fn resident_bytes(&self) -> u64 {
        size_of::<Self>() as u64 + self.fixed_bytes() + self.charged_bytes()
    }

    fn charged_bytes(&self) -> u64 {
        2 * self.held_bytes + self.histogram.charged_bytes()
    }

    /// Gives back the memory that it was charged, as far as this computation may use it again.
    pub fn discard(self) {
        release(self.charged_bytes());
    }

    /// For a count.
    pub fn add_rows(&mut self, rows: u32) {
        self.integer += i128::from(rows);
    }

    /// Takes in one row's value.
    pub fn add(&mut self, key: Key<'_>) {
        let extreme = self.extreme.as_ref().map(OwnedKey::as_key);
        match (&self.aggregate, key) {
            (Aggregate::Count | Aggregate::Present(_), _) => self.integer += 1,
            (Aggregate::Min(_), _) if extreme.is_some_and(|least| least <= key) => {}
            (Aggregate::Max(_), _) if extreme.is_some_and(|greatest| greatest >= key) => {}
            (Aggregate::Min(_) | Aggregate::Max(_), _) => {
                // Each of thousands of groups may keep a copy of one long value, and then answer with another.
                let bytes = key.heap_bytes();
                hold(2 * bytes.saturating_sub(self.held_bytes));
                spend(bytes);
                self.held_bytes = self.held_bytes.max(bytes);
                self.extreme = Some(key.to_owned());
            }
            (Aggregate::Distinct(_) | Aggregate::CountDistinct(_), _) => self.add_distinct(key),
            (Aggregate::Sum(_) | Aggregate::Mean(_), Key::Number(number)) => {
                self.terms += 1;
                match self.scalar_type {
                    Some(ScalarType::Int) => self.integer += i128::from(signed_of(number)),
                    Some(ScalarType::Float) => self.add_float(float_of(number)),
                    _ => self.integer += i128::from(number),
                }
            }
            (Aggregate::Percentile(..), Key::Number(number)) => {
                spend(LOOKUP_NANOS);
                self.histogram.add(match self.scalar_type {
                    Some(ScalarType::Int) => signed_of(number) as f64,
                    Some(ScalarType::Float) => float_of(number),
                    _ => number as f64,
                });
            }
            (Aggregate::Sum(_) | Aggregate::Mean(_) | Aggregate::Percentile(..), Key::Bytes(_)) => {
            }
        }
    }

    fn add_distinct(&mut self, key: Key<'_>) {
        spend(LOOKUP_NANOS + key.heap_bytes());
        // A column gives its values in order, so most repeats are of the last.
        let is_repeat = self.distinct.last().is_some_and(|last| last.as_key() == key);
        if !is_repeat && self.distinct.insert(key.to_owned()) {
            let bytes = DISTINCT_BYTES + key.heap_bytes();
            hold(2 * bytes);
            self.held_bytes += bytes;
        }
    }

    /// Not for an aggregate that has an expression.
    pub fn add_document(&mut self, document: &Document) {
        match self.aggregate.field().map(|field| document.field(field)) {
            Some(None) => {}
            Some(Some([value])) => self.add(Key::of(value)),
            // A subquery selects an array's elements.
            Some(Some(elements)) if matches!(self.aggregate, Aggregate::Distinct(_)) => {
                elements.iter().for_each(|element| self.add(Key::of(element)));
            }
            // Otherwise only a count reads no field, or an array.
            _ => self.add_rows(1),
        }
    }

    fn add_float(&mut self, value: f64) {
        if value.abs() < HUGE { self.ordinary.add(value) } else { self.huge.add(value / HUGE) }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.integer += other.integer;
        self.ordinary.absorb(&other.ordinary, 1.0);
        self.huge.absorb(&other.huge, 1.0);
        self.terms += other.terms;
        self.histogram.absorb(&other.histogram);
        other.extreme.iter().chain(&other.distinct).for_each(|key| self.add(key.as_key()));
    }

    /// The exact sum, in a unit in which it does not overflow, and that unit.
    fn scaled_sum(&self) -> (FloatSum, f64) {
        if self.huge.value().abs() * HUGE < f64::MAX / 4.0 {
            let (mut sum, rounded) = (self.ordinary.clone(), self.integer as f64);
            sum.absorb(&self.huge, HUGE);
            sum.add(rounded);
            sum.add((self.integer - rounded as i128) as f64);
            return (sum, 1.0);
        }
        let mut sum = self.huge.clone();
        sum.absorb(&self.ordinary, HUGE.recip());
        (sum, HUGE)
    }

    fn float_sum(&self) -> f64 {
        let (sum, unit) = self.scaled_sum();
        sum.value() * unit
    }

    fn mean(&self) -> Option<f64> {
        let terms = (self.terms > 0).then_some(self.terms as f64)?;
        let (mut remainder, unit) = self.scaled_sum();
        // This is rounded twice, so the exact remainder corrects it.
        let rough = remainder.value() / terms;
        let product = rough * terms;
        remainder.add(-product);
        remainder.add(-rough.mul_add(terms, -product));
        Some((rough + remainder.value() / terms) * unit)
    }

    /// A sum of floats is infinite only if it is itself out of range.
    pub fn finish(&self) -> Result<Aggregated, Damaged> {
        let or_null =
            |number: Option<f64>| number.map_or(Aggregated::Value(None), Aggregated::Float);
        Ok(match (&self.aggregate, self.scalar_type) {
            (Aggregate::Mean(_), _) => or_null(self.mean()),
            (Aggregate::Percentile(_, quantile), _) => {
                or_null(self.histogram.percentile(*quantile))
            }
            (Aggregate::CountDistinct(_), _) => Aggregated::Integer(self.distinct.len() as i128),
            (Aggregate::Distinct(_), Some(scalar_type)) => {
                let values = self.distinct.iter().map(|key| key.as_key().to_scalar(scalar_type));
                Aggregated::Values(values.collect::<Result<_, _>>()?)
            }
            (Aggregate::Min(_) | Aggregate::Max(_), Some(scalar_type)) => {
                let extreme = self.extreme.as_ref().map(|key| key.as_key().to_scalar(scalar_type));
                Aggregated::Value(extreme.transpose()?)
            }
            (Aggregate::Sum(_), Some(ScalarType::Float)) => Aggregated::Float(self.float_sum()),
            _ => Aggregated::Integer(self.integer),
        })
    }
}

fn has_tree(aggregate: &Aggregate) -> bool {
    matches!(
        aggregate,
        Aggregate::Percentile(..) | Aggregate::Distinct(_) | Aggregate::CountDistinct(_)
    )
}

/// An exact sum of floats, by Shewchuk's method: floats of ascending size that share no binary place.
/// There are usually one or two, and never more than a float has places.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<f64>", into = "Vec<f64>")]
struct FloatSum(SmallVec<[f64; 2]>);

impl From<Vec<f64>> for FloatSum {
    fn from(parts: Vec<f64>) -> Self {
        Self(parts.into())
    }
}

impl From<FloatSum> for Vec<f64> {
    fn from(sum: FloatSum) -> Self {
        sum.0.into_vec()
    }
}

impl FloatSum {
    fn add(&mut self, mut value: f64) {
        let (parts, mut kept) = (&mut self.0, 0);
        spend(parts.len() as u64);
        for place in 0..parts.len() {
            (value, parts[kept]) = two_sum(value, parts[place]);
            kept += usize::from(parts[kept] != 0.0);
        }
        parts.truncate(kept);
        if kept == parts.capacity() {
            hold((2 * kept * size_of::<f64>()) as u64);
        }
        parts.extend((value != 0.0).then_some(value));
    }

    /// Adds `other` times a power of two.
    fn absorb(&mut self, other: &Self, scale: f64) {
        other.0.iter().for_each(|part| self.add(part * scale));
    }

    /// The nearest float.
    fn value(&self) -> f64 {
        let (mut parts, mut sum, mut lost) = (self.0.iter().rev(), 0.0, 0.0);
        while lost == 0.0
            && let Some(part) = parts.next()
        {
            (sum, lost) = two_sum(sum, *part);
        }
        // If just half of the last place was lost, the next part says which way to round.
        let leans_further = parts.next().is_some_and(|next| (*next < 0.0) == (lost < 0.0));
        let other = sum + 2.0 * lost;
        if leans_further && other - sum == 2.0 * lost { other } else { sum }
    }
}

/// The rounded sum, and what rounding has lost.
fn two_sum(left: f64, right: f64) -> (f64, f64) {
    let sum = left + right;
    let (large, small) = if left.abs() >= right.abs() { (left, right) } else { (right, left) };
    (sum, (large - sum) + small)
}
