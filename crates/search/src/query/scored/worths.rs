//! What a function of one attribute is worth in each row of a part, in eight bytes for each row.
//!
//! Most worths are plain floats. One that comes of a long integer is more than that, so its row keeps
//! the attribute's value instead, and the worth is worked out again whenever it is needed.

use freshet_format::ReadError;
use freshet_model::{ScalarType, Schema, Worth};
use zerocopy::{FromBytes, IntoBytes};

use super::formula::Function;
use super::sparse::SparseScan;
use crate::key::Key;
use crate::query::scope::{SegmentScope, type_of_field};
use crate::query::values::ValueScan;
use crate::scan::Window;
use crate::tail::Lag;
use crate::{Chunk, bitmap};

#[derive(Default)]
pub(super) struct Worths {
    scan: ValueScan,
    sparse: SparseScan,
    rows: Rows,
}

#[derive(Default)]
struct Rows {
    scalar_type: Option<ScalarType>,
    /// The bits of each row's worth, or for those that are `long`, the key of its value.
    cells: Vec<u64>,
    /// It is empty until there is such a row.
    long: Vec<u64>,
}

impl Rows {
    /// So many rows that lack the attribute.
    fn new(function: &Function, schema: &Schema, count: u32, window: &mut Window) -> Self {
        window.keep(u64::from(count) * size_of::<u64>() as u64);
        let cells = vec![function.worth(None).to_f64().to_bits(); count as usize];
        Self { scalar_type: type_of_field(schema, function.field), cells, long: Vec::new() }
    }

    fn worth_of(&self, function: &Function, key: Key<'_>) -> Worth {
        function.worth(key.to_number(self.scalar_type))
    }

    fn set(&mut self, row: u32, key: Key<'_>, worth: Worth) {
        self.cells[row as usize] = match key {
            Key::Number(number) if !worth.is_plain() => {
                self.long.resize(bitmap::words_for(self.cells.len() as u32), 0);
                bitmap::set(&mut self.long, row);
                number
            }
            _ => worth.to_f64().to_bits(),
        };
    }
}

impl Worths {
    /// Reads those of a segment's matching rows, as far as the blocks in memory allow.
    pub fn prepare(
        &mut self,
        function: &Function,
        scope: &mut SegmentScope,
    ) -> Result<(), ReadError> {
        let Self { scan, sparse, rows } = self;
        if rows.cells.is_empty() {
            *rows = Rows::new(function, scope.schema, scope.live.segment.rows(), scope.window);
        }
        if let Some(query) = function.sparse() {
            if !matches!(sparse, SparseScan::Done) {
                let sums =
                    <[f64]>::mut_from_bytes(rows.cells.as_mut_bytes()).expect("both have 64 bits");
                sparse.run(query, scope, |row, product| sums[row as usize] += product)?;
                sums.iter_mut().for_each(|sum| *sum = function.weighted(*sum));
            }
            return Ok(());
        }
        // A column gives the rows of one value together.
        let mut last = (None, function.worth(None));
        scan.run(function.field, scope, |key, row| {
            let number = key.to_number(rows.scalar_type);
            if number != last.0 {
                last = (number, function.worth(number));
            }
            rows.set(row, key, last.1);
        })
    }

    pub fn of_chunk(
        function: &Function,
        schema: &Schema,
        chunk: &Chunk,
        window: &mut Window,
    ) -> Self {
        let mut rows = Rows::new(function, schema, chunk.documents().len() as u32, window);
        let read = function.field.attribute();
        let lag = chunk.lag(schema, read.as_slice());
        for (document, row) in chunk.documents().iter().zip(0..) {
            let document = &*Lag::view(lag.as_ref(), document);
            if function.sparse().is_some() {
                rows.cells[row as usize] = function.worth_in(document).to_f64().to_bits();
            } else if let Some(key) = document.scalar(function.field).map(Key::of) {
                rows.set(row, key, rows.worth_of(function, key));
            }
        }
        Self { rows, ..Self::default() }
    }

    /// It is 0 beyond the last row.
    #[inline]
    pub fn get(&self, function: &Function, row: u32) -> Worth {
        let cell = self.rows.cells.get(row as usize).copied().unwrap_or(0);
        if bitmap::contains(&self.rows.long, row) {
            self.rows.worth_of(function, Key::Number(cell))
        } else {
            f64::from_bits(cell).into()
        }
    }
}
