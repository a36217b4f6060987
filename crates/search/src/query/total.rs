//! One aggregate in progress. Sums are exact until they are given out, so their order does not show.

use freshet_format::Damaged;
use freshet_governor::{hold, release, spend};
use freshet_model::{Aggregate, Aggregated, Document, ScalarType, Schema};
use smallvec::SmallVec;

use super::scope::type_of_field;
use crate::key::{Key, OwnedKey, float_of, signed_of};

/// Floats from here up are summed apart and scaled down, so that no partial sum overflows. It is
/// 2^900: dividing by it is exact, and no namespace has enough smaller values to overflow.
const HUGE: f64 = f64::from_bits((1023 + 900) << 52);

#[derive(Clone)]
pub(super) struct Total {
    aggregate: Aggregate,
    scalar_type: Option<ScalarType>,
    /// A count, or a sum of integers.
    integer: i128,
    ordinary: FloatSum,
    /// In units of [`HUGE`].
    huge: FloatSum,
    /// The least or greatest value so far.
    extreme: Option<OwnedKey>,
    /// The size of the longest that it has been.
    held_bytes: u64,
}

impl Total {
    pub fn new(aggregate: Aggregate, schema: &Schema) -> Self {
        Self {
            aggregate,
            scalar_type: aggregate.field().and_then(|field| type_of_field(schema, field)),
            integer: 0,
            ordinary: FloatSum::default(),
            huge: FloatSum::default(),
            extreme: None,
            held_bytes: 0,
        }
    }

    pub fn aggregate(&self) -> Aggregate {
        self.aggregate
    }

    /// Gives back the memory that it was charged, as far as this computation may use it again.
    pub fn discard(self) {
        release(2 * self.held_bytes);
    }

    /// For a count.
    pub fn add_rows(&mut self, rows: u32) {
        self.integer += i128::from(rows);
    }

    /// Takes in one row's value.
    pub fn add(&mut self, key: Key<'_>) {
        let extreme = self.extreme.as_ref().map(OwnedKey::as_key);
        match (self.aggregate, key) {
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
            (Aggregate::Sum(_), Key::Number(number)) => match self.scalar_type {
                Some(ScalarType::Int) => self.integer += i128::from(signed_of(number)),
                Some(ScalarType::Float) => self.add_float(float_of(number)),
                _ => self.integer += i128::from(number),
            },
            (Aggregate::Sum(_), Key::Bytes(_)) => {}
        }
    }

    pub fn add_document(&mut self, document: &Document) {
        match self.aggregate.field().map(|field| document.field(field)) {
            Some(None) => {}
            Some(Some([value])) => self.add(Key::of(value)),
            // Only a count reads no field, or an array.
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
        other.extreme.iter().for_each(|key| self.add(key.as_key()));
    }

    fn float_sum(&self) -> f64 {
        // Both parts are brought to the scale at which neither overflows.
        if self.huge.value().abs() * HUGE < f64::MAX / 4.0 {
            let mut sum = self.ordinary.clone();
            sum.absorb(&self.huge, HUGE);
            return sum.value();
        }
        let mut sum = self.huge.clone();
        sum.absorb(&self.ordinary, HUGE.recip());
        sum.value() * HUGE
    }

    /// A sum of floats is infinite only if it is itself out of range.
    pub fn finish(&self) -> Result<Aggregated, Damaged> {
        Ok(match (self.aggregate, self.scalar_type) {
            (Aggregate::Min(_) | Aggregate::Max(_), Some(scalar_type)) => {
                let extreme = self.extreme.as_ref().map(|key| key.as_key().to_scalar(scalar_type));
                Aggregated::Value(extreme.transpose()?)
            }
            (Aggregate::Sum(_), Some(ScalarType::Float)) => Aggregated::Float(self.float_sum()),
            _ => Aggregated::Integer(self.integer),
        })
    }
}

/// An exact sum of floats, by Shewchuk's method: floats of ascending size that share no binary place.
/// There are usually one or two, and never more than a float has places.
#[derive(Clone, Default)]
struct FloatSum(SmallVec<[f64; 2]>);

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
