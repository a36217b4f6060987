//! Writes a new segment's columns. They are inverted one at a time, so little is held at once.

use freshet_format::{BlockWriter, Damaged};
use freshet_model::{Attribute, AttributeId};

use super::stored::Column;
use crate::dictionary::has_short_fences;
use crate::index::kind::{Benefit, Builder, NewRows, Prefetch, cover};
use crate::postings::Postings;
use crate::row::{Cell, Cells};

/// A merge takes rows in order of id, from all over its inputs. So each is loaded this far ahead.
const ROWS_AHEAD: usize = 16;

pub(crate) struct ColumnsBuilder<'a>(pub NewRows<'a>);

impl Builder for ColumnsBuilder<'_> {
    type Layout = Vec<(AttributeId, Column)>;

    fn finish(
        self,
        row_numbers: &[u32],
        writer: &mut BlockWriter,
        prefetches: &mut Vec<Prefetch>,
    ) -> Result<Self::Layout, Damaged> {
        let NewRows { schema, stored, populated, .. } = self.0;
        // Each row's cells that no column has taken yet. Attributes ascend here as they do in a row.
        let cells = stored.iter().map(|row| Ok(row.split()?.1));
        let mut unread: Vec<Cells<'_>> = cells.collect::<Result<_, Damaged>>()?;
        let mut columns = Vec::new();
        for &attribute in populated {
            let cells = take_cells(attribute, &mut unread, row_numbers)?;
            let declared = &schema.attributes[usize::from(attribute.0)];
            if !declared.filterable {
                continue;
            }
            let Some(column) = write_column(declared, cells, stored.len() as u32, writer)? else {
                continue;
            };
            // A filter estimates its matches from a dictionary's fences, unless it has just one page.
            if let [only] = column.dictionary.pages[..] {
                prefetches.push(Prefetch { benefit: Benefit::SavesRound, range: only.range() });
            }
            prefetches
                .push(Prefetch { benefit: Benefit::SavesRequest, range: cover(column.blocks()) });
            columns.push((attribute, column));
        }
        Ok(columns)
    }
}

/// Takes the cell of `attribute` from each row whose next unread cell it is.
fn take_cells<'a>(
    attribute: AttributeId,
    unread: &mut [Cells<'a>],
    row_numbers: &[u32],
) -> Result<Vec<(Cell<'a>, u32)>, Damaged> {
    let mut cells = Vec::new();
    for (place, row) in (0..unread.len()).zip(row_numbers) {
        unread.get(place + ROWS_AHEAD).inspect(|later| later.prefetch());
        cells.extend(unread[place].seek(attribute)?.map(|cell| (cell, *row)));
    }
    Ok(cells)
}

/// `None` if the column would make the directory large. Queries then read the rows.
fn write_column(
    declared: &Attribute,
    cells: Vec<(Cell<'_>, u32)>,
    rows: u32,
    writer: &mut BlockWriter,
) -> Result<Option<Column>, Damaged> {
    let (mut pairs, mut arrays) = (Vec::with_capacity(cells.len()), Vec::new());
    let mut keys = Vec::new();
    for (place, &(cell, row)) in cells.iter().enumerate() {
        cells.get(place + ROWS_AHEAD).inspect(|(later, _)| later.prefetch());
        if declared.array {
            arrays.push(row);
            // A merge is forecast by each row's distinct values, so repeats must not pile up.
            keys.clear();
            for element in cell.elements() {
                keys.push(element?.key(declared.element)?);
            }
            keys.sort_unstable();
            keys.dedup();
            pairs.extend(keys.iter().map(|key| (*key, row)));
        } else {
            pairs.push((cell.scalar()?.key(declared.element)?, row));
        }
    }
    drop(cells);
    pairs.sort_by_key(|(key, _)| *key);
    if !has_short_fences(pairs.chunk_by(|left, right| left.0 == right.0).map(|it| it[0].0)) {
        return Ok(None);
    }
    let postings = Postings::of_sorted(pairs);
    Column::write(rows, &postings, declared.array.then_some(&arrays), writer).map(Some)
}
