//! Thins out the rows that tie for an answer's last place.
//!
//! Ties go to the lower id, and reading an id costs a row. A prefix or a filter can give millions of
//! rows one score, so each segment's index of ids is asked instead for its few lowest.

use std::ops::ControlFlow;

use freshet_format::{ReadError, Reader, Round};
use freshet_model::Worth;
use freshet_vector::Part;

use super::best::{TIED_ROW_BYTES, Tied};
use crate::query::rows::Place;
use crate::query::scope::Scope;
use crate::scan::ColumnScan;

/// Up to this many more rows than are needed cost less to read than a walk through ids would.
const MAX_SPARE_ROWS: usize = 64;

/// One segment's walk through its ids in ascending order.
struct Walk {
    segment: usize,
    /// Ascending.
    tied: Vec<u32>,
    scan: ColumnScan,
    found: usize,
}

pub(super) struct Ties {
    /// Best first. It lacks the tied rows that a walk has yet to find.
    kept: Vec<(Worth, Place)>,
    last_score: Worth,
    /// How many of the tied rows the answer has room for.
    needed: usize,
    walks: Vec<Walk>,
}

impl Ties {
    /// `rows` are certain of a place among the best `count`, and the `tied` compete for the rest.
    pub fn new(
        (mut rows, tied): (Vec<(Worth, Place)>, Option<Tied>),
        count: usize,
        scope: &mut Scope,
    ) -> Self {
        let last_score = tied.as_ref().map_or(0.0.into(), |tied| tied.score);
        let (needed, mut walks) = (count - rows.len(), Vec::new());
        for (part, tied) in tied.into_iter().flat_map(|tied| tied.rows) {
            let scored = |&row: &u32| (last_score, Place { part, row });
            match part {
                Part::Segment(index) if tied.len() > needed + MAX_SPARE_ROWS => {
                    let segment = &scope.snapshot.live_segments()[index as usize].segment;
                    let expected = u64::from(segment.rows()) * needed as u64 / tied.len() as u64;
                    let scan = ColumnScan::new(segment.ids().dictionary.whole(), false, expected);
                    scope.window.keep(tied.len() as u64 * TIED_ROW_BYTES);
                    walks.push(Walk { segment: index as usize, tied, scan, found: 0 });
                }
                Part::Segment(_) => rows.extend(tied.iter().map(scored)),
                // A chunk's rows are in order of id.
                Part::Chunk(_) => rows.extend(tied.iter().take(needed).map(scored)),
            }
        }
        Self { kept: rows, last_score, needed, walks }
    }

    pub fn run(
        &mut self,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<&[(Worth, Place)], ReadError> {
        let mut round = Round::default();
        for Walk { segment: index, tied, scan, found } in &mut self.walks {
            let segment = &scope.snapshot.live_segments()[*index].segment;
            round.attempt(scan.run(
                segment,
                segment.ids(),
                reader,
                &mut scope.window,
                |_, row| {
                    if tied.binary_search(&row).is_ok() {
                        self.kept.push((self.last_score, Place::in_segment(*index as u32, row)));
                        *found += 1;
                    }
                    if *found < self.needed {
                        ControlFlow::Continue(())
                    } else {
                        ControlFlow::Break(())
                    }
                },
            ))?;
        }
        round.finish().map(|()| &self.kept[..])
    }
}
