//! Thins out the rows that tie for an answer's last place.
//!
//! Ties go to the lower id, and reading an id costs a row. A prefix or a filter can give millions of
//! rows one score, so each segment's index of ids is asked instead for its few lowest.

use std::ops::ControlFlow;

use freshet_format::{ReadError, Reader, Round};
use freshet_model::Worth;
use freshet_vector::Part;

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
    /// `rows` are the best `count` and all that tie with the last, best first and then by place.
    pub fn new(mut rows: Vec<(Worth, Place)>, count: usize, scope: &Scope) -> Self {
        let last_score = rows.last().map_or(0.0.into(), |(score, _)| *score);
        let tied = rows.split_off(rows.partition_point(|(score, _)| *score > last_score));
        let (needed, mut walks) = (count - rows.len(), Vec::new());
        for tied in tied.chunk_by(|left, right| left.1.part == right.1.part) {
            match tied[0].1.part {
                Part::Segment(index) if tied.len() > needed + MAX_SPARE_ROWS => {
                    let segment = &scope.snapshot.live_segments()[index as usize].segment;
                    let expected = u64::from(segment.rows()) * needed as u64 / tied.len() as u64;
                    let scan = ColumnScan::new(segment.ids().dictionary.whole(), false, expected);
                    let tied = tied.iter().map(|(_, place)| place.row).collect();
                    walks.push(Walk { segment: index as usize, tied, scan, found: 0 });
                }
                Part::Segment(_) => rows.extend(tied),
                // A chunk's rows are in order of id.
                Part::Chunk(_) => rows.extend(tied.iter().take(needed)),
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
