//! A segment as one snapshot sees it: with the rows that newer writes replaced or deleted hidden.

use std::sync::Arc;

use freshet_format::{ReadError, Reader, Round};

use super::Segment;
use crate::Hidden;
use crate::key::Key;

/// A segment, and which of its rows newer writes hide.
#[derive(Clone)]
pub(crate) struct LiveSegment {
    pub segment: Arc<Segment>,
    pub hidden: Hidden,
}

impl LiveSegment {
    pub fn new(segment: Arc<Segment>) -> Self {
        Self { segment, hidden: Hidden::default() }
    }

    pub fn live_rows(&self) -> u32 {
        self.segment.rows() - self.hidden.count()
    }

    /// Hides the rows of the ascending `ids`.
    pub fn hide(&mut self, ids: &[Key<'_>], reader: &Reader) -> Result<(), ReadError> {
        let blocks = self.segment.through(reader);
        self.segment.ids().find_ids(ids, blocks, |_, row| self.hidden.hide(row))
    }

    /// Hides the rows whose ids `newer` holds or deletes.
    pub fn hide_under(&mut self, newer: &Segment, reader: &Reader) -> Result<(), ReadError> {
        let mut round = Round::default();
        for dictionary in [&newer.ids().dictionary, newer.tombstones()] {
            let pages = newer.through(reader).get_all(&dictionary.pages);
            let Some(pages) = round.attempt(pages)? else {
                self.segment.through(reader).want(self.segment.ids().lookup_blocks());
                continue;
            };
            for (index, block) in pages.iter().enumerate() {
                let keys = dictionary.page(index, block)?.keys;
                let ids: Result<Vec<_>, _> = (0..keys.len()).map(|place| keys.get(place)).collect();
                round.attempt(self.hide(&ids?, reader))?;
            }
        }
        round.finish()
    }
}
