//! Writes a new segment's columns. They are inverted one at a time, so little is held at once.

use freshet_format::{BlockWriter, Damaged};
use freshet_model::{Attribute, AttributeId};

use super::stored::Column;
use crate::dictionary::has_short_fences;
use crate::index::kind::{Benefit, Builder, NewRows, Prefetch, cover};
use crate::postings::PostingsBuilder;
use crate::row::{Cells, ROWS_AHEAD};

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
        let cells = stored.iter().enumerate().map(|(place, row)| {
            stored.get(place + ROWS_AHEAD).inspect(|later| later.prefetch());
            Ok(row.split()?.1)
        });
        let mut unread: Vec<Cells<'_>> = cells.collect::<Result<_, Damaged>>()?;
        let mut columns = Vec::new();
        for &attribute in populated {
            let declared = &schema[attribute];
            if !declared.filterable {
                continue;
            }
            let Some(column) =
                write_column((attribute, declared), &mut unread, row_numbers, writer)?
            else {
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

/// Takes each row's cells up to that of `attribute`. `None` if the column would make the directory large.
/// Queries then read the rows.
fn write_column(
    (attribute, declared): (AttributeId, &Attribute),
    unread: &mut [Cells<'_>],
    row_numbers: &[u32],
    writer: &mut BlockWriter,
) -> Result<Option<Column>, Damaged> {
    let (mut postings, mut arrays) = (PostingsBuilder::default(), Vec::new());
    for (place, &row) in (0..unread.len()).zip(row_numbers) {
        unread.get(place + ROWS_AHEAD).inspect(|later| later.prefetch());
        let Some(cell) = unread[place].seek(attribute)? else { continue };
        if declared.array {
            arrays.push(row);
            postings.push_all(cell.elements().map(|it| it?.key(declared.element)), row)?;
        } else {
            postings.push(cell.scalar()?.key(declared.element)?, row);
        }
    }
    let postings = postings.finish();
    let keys = postings.keys.view();
    if !has_short_fences((0..keys.len()).filter_map(|ordinal| keys.get(ordinal).ok())) {
        return Ok(None);
    }
    Column::write(unread.len() as u32, &postings, declared.array.then_some(&arrays), writer)
        .map(Some)
}
