//! One aggregate in progress. Integers add exactly; floats with compensation, so the order hardly shows.

use freshet_format::Damaged;
use freshet_governor::{hold, release, spend};
use freshet_model::{Aggregate, Aggregated, Document, ScalarType, Schema};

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
        self.ordinary.absorb(other.ordinary);
        self.huge.absorb(other.huge);
        other.extreme.iter().for_each(|key| self.add(key.as_key()));
    }

    /// A sum of floats is infinite only if it is itself out of range.
    pub fn finish(&self) -> Result<Aggregated, Damaged> {
        Ok(match (self.aggregate, self.scalar_type) {
            (Aggregate::Min(_) | Aggregate::Max(_), Some(scalar_type)) => {
                let extreme = self.extreme.as_ref().map(|key| key.as_key().to_scalar(scalar_type));
                Aggregated::Value(extreme.transpose()?)
            }
            (Aggregate::Sum(_), Some(ScalarType::Float)) => {
                Aggregated::Float(self.huge.value() * HUGE + self.ordinary.value())
            }
            _ => Aggregated::Integer(self.integer),
        })
    }
}

/// A sum of floats, by Neumaier's method.
#[derive(Clone, Copy, Default)]
struct FloatSum {
    rounded: f64,
    /// What rounding has lost.
    lost: f64,
}

impl FloatSum {
    fn add(&mut self, value: f64) {
        let sum = self.rounded + value;
        let (large, small) = if self.rounded.abs() >= value.abs() {
            (self.rounded, value)
        } else {
            (value, self.rounded)
        };
        self.lost += (large - sum) + small;
        self.rounded = sum;
    }

    fn absorb(&mut self, other: Self) {
        self.add(other.rounded);
        self.lost += other.lost;
    }

    fn value(self) -> f64 {
        self.rounded + self.lost
    }
}
