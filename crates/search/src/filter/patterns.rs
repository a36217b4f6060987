//! Answers globs, regular expressions and fuzzy filters from a column, in place of the rows.
//!
//! A column has each different string once, and no vectors or other attributes around it. So a
//! pattern is tried once for each value, and far less is read.

use std::ops::ControlFlow;
use std::sync::Arc;

use freshet_format::{ReadError, Reader, Round};
use freshet_governor::spend;
use freshet_model::{Field, ScalarType, Schema, Term, ValueTest};

use crate::bitmap;
use crate::key::Key;
use crate::predicate::Predicate;
use crate::scan::{ColumnScan, Window};
use crate::segment::{Access, Segment};

/// To read and test a row costs at least as much as to walk this many postings, or to test this many
/// values. A dear pattern costs as much on a value as on a row, which keeps the second number low.
const POSTINGS_PER_ROW: u64 = 32;
const VALUES_PER_ROW: u64 = 2;
/// Roughly what one posting takes, beside comparing its value with the last.
const POSTING_NANOS: u64 = 4;

/// The patterns of a filter that one segment's columns are to answer.
#[derive(Default)]
pub(crate) struct Patterns(Vec<Walk>);

struct Walk {
    field: Field,
    test: Arc<ValueTest>,
    scan: ColumnScan,
    matched: Vec<u64>,
}

impl Patterns {
    pub const NONE: &Self = &Self(Vec::new());

    /// Chooses those for which that costs less than reading so many `undecided` rows.
    pub fn new(
        predicate: &Predicate,
        schema: &Schema,
        segment: &Segment,
        undecided: u32,
        window: &mut Window,
    ) -> Self {
        let (mut walks, undecided) = (Vec::new(), u64::from(undecided));
        predicate.for_each_leaf(&mut |leaf| {
            if let Predicate::Value(field, test) = leaf
                && matches!(**test, ValueTest::Pattern(_) | ValueTest::Fuzzy(_))
                && Term::Field(*field).scalar_type(schema) == ScalarType::String
                && let Access::Column(column) = segment.access(*field, schema)
                && let end = column.dictionary.end()
                && u64::from(end.ordinal) < undecided * VALUES_PER_ROW
                && u64::from(end.posting) < undecided * POSTINGS_PER_ROW
            {
                window.keep(bitmap::bytes_for(segment.rows()));
                let scan = ColumnScan::new(column.dictionary.whole(), false, end.posting.into());
                let matched = bitmap::of(segment.rows(), &[]);
                walks.push(Walk { field: *field, test: test.clone(), scan, matched });
            }
        });
        Self(walks)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Goes on as far as the blocks in memory allow.
    pub fn run(
        &mut self,
        schema: &Schema,
        segment: &Segment,
        reader: &Reader,
        window: &mut Window,
    ) -> Result<(), ReadError> {
        let mut round = Round::default();
        for Walk { field, test, scan, matched } in &mut self.0 {
            let Access::Column(column) = segment.access(*field, schema) else {
                unreachable!("it was chosen for its column")
            };
            let (mut last, mut verdict) = (Vec::new(), None);
            round.attempt(scan.run(segment, column, reader, window, |key, row| {
                let Key::Bytes(text) = key else { return ControlFlow::Continue(()) };
                spend(POSTING_NANOS + text.len() as u64 / 8);
                if text != last {
                    text.clone_into(&mut last);
                    verdict = None;
                }
                if *verdict.get_or_insert_with(|| passes(test, text)) {
                    bitmap::set(matched, row);
                }
                ControlFlow::Continue(())
            }))?;
        }
        round.finish()
    }

    /// Once it has run: the rows, hidden or not, that pass this very `test` of `field`.
    pub fn matched(&self, field: Field, test: &Arc<ValueTest>) -> Option<&[u64]> {
        let walk = self.0.iter().find(|it| it.field == field && Arc::ptr_eq(&it.test, test));
        walk.map(|walk| &walk.matched[..])
    }
}

fn passes(test: &ValueTest, text: &[u8]) -> bool {
    match (test, str::from_utf8(text)) {
        (ValueTest::Pattern(pattern), Ok(text)) => pattern.matches(text),
        (ValueTest::Fuzzy(fuzzy), Ok(text)) => fuzzy.matches(text),
        _ => false,
    }
}
