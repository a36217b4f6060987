//! The dot product of a sparse query with each row of one segment.
//!
//! The attribute's column has the entries of each key together, so this walks one range of it for each of the query's
//! keys. It does so in their order, which makes each sum just what the row itself would give.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use freshet_format::{ReadError, Round};
use freshet_governor::spend;
use freshet_model::{Field, SparseQuery, sparse_weight};
use freshet_vector::Candidates;

use crate::dictionary::Finder;
use crate::index::column::Column;
use crate::key::{Cut, Key, Side};
use crate::query::scope::SegmentScope;
use crate::scan::{ColumnScan, RowScan};
use crate::segment::Access;

/// To decode a row's entries takes about as long as to walk this many postings.
const POSTINGS_PER_ROW_READ: u64 = 256;
/// Roughly what it takes to find a key's range.
const SEEK_NANOS: u64 = 1_000;

#[derive(Default)]
pub(super) enum SparseScan {
    #[default]
    Unplanned,
    Rows(RowScan),
    /// The walks that are left, each with its key's weight.
    Column(VecDeque<(ColumnScan, f64)>),
    Done,
}

impl SparseScan {
    /// Over all rounds, has `add` sum up the product of each matching row, and perhaps of others.
    pub fn run(
        &mut self,
        query: &SparseQuery,
        scope: &mut SegmentScope<'_>,
        mut add: impl FnMut(u32, f64),
    ) -> Result<(), ReadError> {
        let (segment, schema, reader) = (&*scope.live.segment, scope.schema, scope.reader);
        match (&mut *self, segment.access(Field::Attribute(query.attribute), schema)) {
            (Self::Unplanned, Access::Column(column)) => {
                *self = Self::plan(query, column, scope)?;
                return self.run(query, scope, add);
            }
            (Self::Unplanned, Access::Rows) => {
                *self = Self::Rows(RowScan::new(scope.matches()?.to_list(), scope.window));
                return self.run(query, scope, add);
            }
            (Self::Rows(scan), _) => {
                scan.run_under(schema, segment, reader, scope.window, |row, stored| {
                    let document = stored.decode(schema, &[query.attribute])?;
                    add(row, query.dot(document.get(query.attribute)));
                    Ok(())
                })?;
            }
            (Self::Column(walks), Access::Column(column)) => {
                while let Some((walk, weight)) = walks.front_mut() {
                    let walked = walk.run(segment, column, reader, scope.window, |key, row| {
                        if let Key::Bytes(entry) = key {
                            add(row, *weight * f64::from(sparse_weight(entry)));
                        }
                        ControlFlow::Continue(())
                    });
                    walked.inspect_err(|_| {
                        // Only for the note of what is missing, so that the keys share their rounds.
                        for (later, _) in walks.iter().skip(1) {
                            let stop = |_: Key<'_>, _| ControlFlow::Break(());
                            let _ = later.clone().run(segment, column, reader, scope.window, stop);
                        }
                    })?;
                    walks.pop_front();
                }
            }
            _ => {}
        }
        *self = Self::Done;
        Ok(())
    }

    fn plan(
        query: &SparseQuery,
        column: &Column,
        scope: &mut SegmentScope<'_>,
    ) -> Result<Self, ReadError> {
        let mut finder = Finder::new(&column.dictionary, scope.live.segment.through(scope.reader));
        let (mut round, mut walks, mut postings) = (Round::default(), VecDeque::new(), 0);
        let before = |text: &[u8]| Cut::At(Key::Bytes(text).to_owned(), Side::Before);
        for (start, weight) in query.terms.iter() {
            spend(SEEK_NANOS);
            // No character of a weight is as great.
            let range = before(start.as_bytes())..before(&[start.as_bytes(), &[u8::MAX]].concat());
            let Some(span) = round.attempt(finder.span(&range))? else { continue };
            postings += span.postings().len() as u64;
            walks.push_back((ColumnScan::new(span, false, span.postings().len() as u64), *weight));
        }
        round.finish()?;
        let matches = scope.matches()?;
        if u64::from(matches.estimate()) * POSTINGS_PER_ROW_READ < postings {
            return Ok(Self::Rows(RowScan::new(matches.to_list(), scope.window)));
        }
        Ok(Self::Column(walks))
    }
}
