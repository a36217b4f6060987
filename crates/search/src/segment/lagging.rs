//! Segments that *lag*: they are older than a [derived](freshet_model::Source) attribute, and hold its source.
//!
//! Such a segment has neither cells nor a column for it, so its rows are completed as they are read, until a merge
//! has rewritten it. A filter on a widened number is spared that, since the column of its integers can answer.
//!
//! The rows of a segment with a [stamp of its own](super::SegmentInfo::written_at) are completed with that likewise.

use std::ops::Range;

use freshet_format::Damaged;
use freshet_model::{AttributeId, Derivations, Document, Field, Scalar, ScalarType, Schema};

use super::Segment;
use super::build::Version;
use crate::index::column::Column;
use crate::key::{Cut, Key, OwnedKey, Side, float_of};
use crate::predicate::{Intervals, Test};
use crate::row::StoredRow;

impl Segment {
    /// The source of `attribute`, if the segment lags for that.
    pub(crate) fn lagging_source(
        &self,
        attribute: AttributeId,
        schema: &Schema,
    ) -> Option<AttributeId> {
        let is_newer = usize::from(attribute.0) >= self.known_attributes();
        schema.source_of(attribute).filter(|source| is_newer && self.holds(*source))
    }

    /// If `field` is `$written_at`, the value that all its rows count as having, if there is one.
    pub(crate) fn shared_stamp(&self, field: Field) -> Option<i64> {
        self.info.written_at.filter(|_| field == Field::Attribute(AttributeId::WRITTEN_AT))
    }

    /// What it lags for.
    pub(super) fn lacking<'a>(&self, schema: &'a Schema) -> Derivations<'a> {
        schema.derivations(self.known_attributes()).among(|it| self.holds(it))
    }

    /// `None` if its rows are complete.
    pub(crate) fn completer<'a>(&self, schema: &'a Schema) -> Option<Completer<'a>> {
        Completer::new(schema, self.lacking(schema), self.info.written_at)
    }

    /// As [`StoredRow::decode`], for one of its rows.
    #[inline]
    pub(crate) fn decode(
        &self,
        row: StoredRow<'_>,
        schema: &Schema,
        attributes: &[AttributeId],
    ) -> Result<Document, Damaged> {
        let lags = attributes.iter().any(|id| {
            self.lagging_source(*id, schema).is_some()
                || self.shared_stamp(Field::Attribute(*id)).is_some()
        });
        match lags.then(|| self.completer(schema)).flatten() {
            Some(mut completer) => completer.complete(row)?.decode(schema, attributes),
            None => row.decode(schema, attributes),
        }
    }

    /// The column of the integers that `field` was widened from, if it lags for that.
    pub(crate) fn narrow_column(&self, field: Field, schema: &Schema) -> Option<&Column> {
        let source = self.lagging_source(field.attribute()?, schema)?;
        let is_integer = schema.attributes[usize::from(source.0)].element == ScalarType::Int;
        self.indexes.columns.get(source).filter(|_| is_integer)
    }

    fn known_attributes(&self) -> usize {
        self.directory.known_attributes.unwrap_or(0)
    }
}

/// Gives stored rows the values that they lack.
pub(crate) struct Completer<'a> {
    schema: &'a Schema,
    derivations: Derivations<'a>,
    stamp: Option<i64>,
    attributes: Vec<AttributeId>,
    bytes: Vec<u8>,
}

impl<'a> Completer<'a> {
    fn new(schema: &'a Schema, derivations: Derivations<'a>, stamp: Option<i64>) -> Option<Self> {
        let mut attributes = derivations.attributes();
        attributes.extend(stamp.map(|_| AttributeId::WRITTEN_AT));
        (!attributes.is_empty()).then_some(Self {
            schema,
            derivations,
            stamp,
            attributes,
            bytes: Vec::new(),
        })
    }

    pub fn complete(&mut self, row: StoredRow<'_>) -> Result<StoredRow<'_>, Damaged> {
        self.bytes.clear();
        self.append(row)?;
        Ok(StoredRow(&self.bytes))
    }

    /// Replaces each row of `versions` by a complete copy.
    pub(super) fn complete_all<'b>(
        &'b mut self,
        versions: &mut [Version<'b>],
    ) -> Result<(), Damaged> {
        let mut ends = vec![0];
        for (row, _) in versions.iter().filter_map(|version| version.document) {
            self.append(row)?;
            ends.push(self.bytes.len());
        }
        let rows = versions.iter_mut().filter_map(|version| version.document.as_mut());
        for ((row, _), ends) in rows.zip(ends.windows(2)) {
            *row = StoredRow(&self.bytes[ends[0]..ends[1]]);
        }
        Ok(())
    }

    fn append(&mut self, row: StoredRow<'_>) -> Result<(), Damaged> {
        let Self { schema, derivations, stamp, attributes, bytes } = self;
        let complete = |document: &mut Document| {
            drop(derivations.complete_briefly(document));
            if let Some(stamp) = stamp {
                *document = document.stamped(*stamp);
            }
        };
        row.append_changed(schema, attributes, complete, bytes)
    }
}

impl Test {
    /// Whether the time `stamp` passes.
    pub(crate) fn passes_stamp(&self, stamp: i64) -> bool {
        let value = Key::of(&Scalar::Datetime(stamp)).to_owned();
        let before = Cut::At(value, Side::Before);
        self.intervals.iter().any(|it| it.contains(&before))
    }

    /// This test of floats, as one of the integers that became them.
    pub(crate) fn for_integers(&self) -> Self {
        // Beyond the range of integers this saturates, far from any that could be widened.
        let whole = |cut: &Cut| match *cut {
            Cut::At(OwnedKey::Number(bits), side) => {
                let round = if side == Side::Before { f64::ceil } else { f64::floor };
                Cut::At(Key::of_signed(round(float_of(bits)) as i64).to_owned(), side)
            }
            _ => cut.clone(),
        };
        let intervals = self.intervals.iter().map(|it| whole(&it.start)..whole(&it.end));
        let mut intervals: Intervals = intervals.filter(|it: &Range<Cut>| !it.is_empty()).collect();
        let joined = crate::coalesce_in_place(&mut intervals);
        intervals.truncate(joined);
        Self { intervals, ..*self }
    }
}
