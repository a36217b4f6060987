//! Finds where a page starts that follows a [cursor](freshet_model::Cursor).
//!
//! The vector search knows no ids, so it returns every row at the cursor's distance. Those whose ids
//! are not above the cursor's were on earlier pages, and are added to this page's offset.

use freshet_format::{ReadError, Reader};
use freshet_governor::release;
use freshet_model::{Cursor, Id, Measure, Projection};

use super::rows::{Documents, Ranked, ResultPage};
use super::scope::Scope;

pub(super) struct Resuming {
    ranked: Vec<Ranked>,
    ties: Documents,
    last_id: Id,
}

impl Resuming {
    pub fn new(ranked: Vec<Ranked>, cursor: Cursor) -> Self {
        let is_tied = |row: &Ranked| row.distance.map(Measure::to_f64) == Some(cursor.distance);
        let ties = Documents::new(&ranked, 0..ranked.partition_point(is_tied));
        Self { ranked, ties, last_id: cursor.id }
    }

    /// Moves `page` past the cursor, and gives the ranking back.
    pub fn run(
        &mut self,
        page: &mut ResultPage,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<Vec<Ranked>, ReadError> {
        let ties = self.ties.run(&self.ranked, &Projection::default(), scope, reader)?;
        release(ties.iter().map(|(_, document)| document.resident_bytes()).sum());
        let is_passed =
            |id: &Id| *id < self.last_id || *id == self.last_id && !page.includes_cursor;
        page.offset += ties.partition_point(|(_, document)| is_passed(&document.id));
        Ok(std::mem::take(&mut self.ranked))
    }
}
