//! Visits the values that a segment's matching rows have for one field.
//!
//! It walks the field's column if that costs less than reading the rows, and keeps its place between rounds.

use std::ops::ControlFlow;

use freshet_format::{Damaged, ReadError};
use freshet_model::{Field, Schema};
use freshet_vector::Candidates;

use super::ordered::POSTINGS_PER_ROW_READ;
use super::scope::{SegmentScope, type_of_field};
use crate::bitmap;
use crate::filter::SegmentFilter;
use crate::key::Key;
use crate::row::StoredRow;
use crate::scan::{ColumnScan, RowScan};
use crate::segment::Access;

#[derive(Default)]
pub(super) enum ValueScan {
    #[default]
    Unplanned,
    Rows(RowScan),
    /// A walk of the whole column, and the rows that count.
    Column(ColumnScan, Vec<u64>),
    Done,
}

impl ValueScan {
    /// Over all rounds, calls `visit` once with each distinct value or element of each matching row.
    pub fn run(
        &mut self,
        field: Field,
        scope: &mut SegmentScope<'_>,
        mut visit: impl FnMut(Key<'_>, u32),
    ) -> Result<(), ReadError> {
        let (segment, schema) = (&*scope.live.segment, scope.schema);
        match (&mut *self, segment.access(field, schema)) {
            (Self::Unplanned, access @ (Access::Column(_) | Access::Rows)) => {
                let matches = scope.matches()?;
                let read_cost = u64::from(matches.estimate()) * POSTINGS_PER_ROW_READ;
                *self = match access {
                    Access::Column(column) if u64::from(column.present) < read_cost => {
                        let whole = column.dictionary.whole();
                        let walk = ColumnScan::new(whole, false, column.present.into());
                        let matches = matches.to_bitmap();
                        scope.window.keep(size_of_val(&matches[..]) as u64);
                        Self::Column(walk, matches)
                    }
                    _ => Self::Rows(RowScan::new(matches.to_list(), scope.window)),
                };
                return self.run(field, scope, visit);
            }
            (Self::Rows(scan), _) => {
                scan.run_under(schema, segment, scope.reader, scope.window, |row, stored| {
                    visit_row(schema, stored, field, |key| visit(key, row))
                })?;
            }
            (Self::Column(walk, matches), Access::Column(column)) => {
                walk.run(segment, column, scope.reader, scope.window, |key, row| {
                    if bitmap::contains(matches, row) {
                        visit(key, row);
                    }
                    ControlFlow::Continue(())
                })?;
            }
            _ => {}
        }
        *self = Self::Done;
        Ok(())
    }
}

/// Finds the matching rows in which a field is not null. That includes those with an empty array.
#[derive(Default)]
pub(super) struct Presence {
    scan: Option<RowScan>,
    rows: Option<Vec<u64>>,
}

impl Presence {
    pub fn run(&mut self, field: Field, scope: &mut SegmentScope<'_>) -> Result<&[u64], ReadError> {
        let (segment, reader) = (&*scope.live.segment, scope.reader);
        let rows = match (&mut self.rows, segment.access(field, scope.schema)) {
            (Some(rows), _) => rows,
            (unset, Access::Rows) => {
                self.scan = Some(RowScan::new(scope.matches()?.to_list(), scope.window));
                unset.insert(bitmap::of(segment.rows(), &[]))
            }
            (unset, _) => {
                let nulls = SegmentFilter::nulls(field, scope.schema, segment, reader);
                let mut rows = scope.matches()?.to_bitmap();
                bitmap::subtract(&mut rows, &nulls?);
                unset.insert(rows)
            }
        };
        if let (Some(scan), Some(attribute)) = (&mut self.scan, field.attribute()) {
            scan.run_under(scope.schema, segment, reader, scope.window, |row, stored| {
                if stored.cell(attribute)?.is_some() {
                    bitmap::set(rows, row);
                }
                Ok(())
            })?;
        }
        Ok(rows)
    }
}

fn visit_row(
    schema: &Schema,
    row: StoredRow<'_>,
    field: Field,
    mut visit: impl FnMut(Key<'_>),
) -> Result<(), Damaged> {
    let Field::Attribute(attribute) = field else { return row.id_key(schema).map(visit) };
    let Some((cell, expected)) = row.cell(attribute)?.zip(type_of_field(schema, field)) else {
        return Ok(());
    };
    if !cell.array {
        return cell.scalar()?.key(expected).map(visit);
    }
    let mut keys: Vec<_> = cell.elements().map(|it| it?.key(expected)).collect::<Result<_, _>>()?;
    freshet_governor::sort(&mut keys);
    keys.dedup();
    keys.into_iter().for_each(&mut visit);
    Ok(())
}
