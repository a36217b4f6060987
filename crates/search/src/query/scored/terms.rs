//! Gathers one keyword query's lists from a segment or a chunk, with statistics that cover exactly
//! its live rows. So no fold, merge or delete changes a score except by changing the documents.

use freshet_format::{Damaged, ReadError, Reader};
use freshet_host::planted;
use freshet_model::Bm25;

use crate::index::text::{List, Posting, TextView, Totals};
use crate::scan::{RowScan, Window};
use crate::segment::LiveSegment;
use crate::tail::LiveChunk;
use crate::{Hidden, bitmap};

/// What one segment or chunk holds of a query's terms.
pub(super) struct Terms {
    pub totals: Totals,
    /// For each term, its list and how many of the rows in that are live.
    pub lists: Vec<(List, u32)>,
}

impl Terms {
    pub fn of_chunk(query: &Bm25, live: &LiveChunk) -> Result<Self, ReadError> {
        let LiveChunk { chunk, hidden } = live;
        if let Some(index) = chunk.indexes().texts.get(query.attribute, &query.analysis) {
            return Self::from_index(query, index, hidden);
        }
        let mut tally = Tally::new(query, chunk.rows());
        for row in bitmap::ones(&hidden.live(chunk.rows())) {
            if let Some(value) = chunk.documents()[row as usize].get(query.attribute) {
                tally.add(query, row, value.texts());
            }
        }
        Ok(tally.finish()?)
    }

    fn from_index(query: &Bm25, index: TextView<'_>, hidden: &Hidden) -> Result<Self, ReadError> {
        if planted("scores-count-hidden-rows") && hidden.count() > 0 {
            return Self::from_index(query, index, &Hidden::default());
        }
        let totals = index.live_totals(hidden);
        let (lists, totals) = (index.lists(query.terms.iter().map(|(term, _)| term))?, totals?);
        let with_live_count = |list: List| {
            let mut live = list.count;
            if hidden.count() > 0 {
                list.for_each(|posting| live -= u32::from(hidden.contains(posting.row)))?;
            }
            Ok((list, live))
        };
        let lists = lists.into_iter().map(with_live_count).collect::<Result<_, Damaged>>()?;
        Ok(Self { totals, lists })
    }
}

/// One segment's [`Terms`], which may take several rounds to get.
pub(super) enum SegmentTerms {
    Waiting,
    /// The segment has no index of the query's analysis, so every live row is being analysed.
    Scanning(RowScan, Tally),
    Ready(Terms),
}

impl SegmentTerms {
    pub fn prepare(
        &mut self,
        query: &Bm25,
        live: &LiveSegment,
        reader: &Reader,
        window: &mut Window,
    ) -> Result<(), ReadError> {
        let LiveSegment { segment, hidden } = live;
        let terms = match self {
            Self::Ready(_) => return Ok(()),
            Self::Waiting => match segment.text_index(query.attribute, &query.analysis, reader) {
                _ if live.live_rows() == 0 || !segment.holds(query.attribute) => {
                    Tally::new(query, 0).finish()?
                }
                Some(index) => Terms::from_index(query, index, hidden)?,
                None => {
                    let scan = RowScan::new(bitmap::ones(&hidden.live(segment.rows())).collect());
                    *self = Self::Scanning(scan, Tally::new(query, segment.rows()));
                    return self.prepare(query, live, reader, window);
                }
            },
            Self::Scanning(scan, tally) => {
                scan.run(segment, reader, window, |row, stored| {
                    if let Some(cell) = stored.cell(query.attribute)? {
                        tally.add(query, row, cell.texts()?);
                    }
                    Ok(())
                })?;
                tally.finish()?
            }
        };
        window.consume(terms.lists.iter().map(|(list, _)| list.stored_bytes()).sum());
        *self = Self::Ready(terms);
        Ok(())
    }

    pub fn ready(&self) -> Result<&Terms, ReadError> {
        if let Self::Ready(terms) = self { Ok(terms) } else { Err(ReadError::Missing) }
    }
}

/// Works [`Terms`] out from the texts themselves.
pub(super) struct Tally {
    rows: u32,
    /// A scan that stops for missing blocks may come to some rows again.
    seen: Vec<u64>,
    totals: Totals,
    postings: Vec<Vec<Posting>>,
}

impl Tally {
    fn new(query: &Bm25, rows: u32) -> Self {
        let (seen, postings) = (bitmap::of(rows, &[]), vec![Vec::new(); query.terms.len()]);
        Self { rows, seen, totals: Totals::default(), postings }
    }

    fn add<'a>(&mut self, query: &Bm25, row: u32, elements: impl IntoIterator<Item = &'a str>) {
        if bitmap::contains(&self.seen, row) {
            return;
        }
        bitmap::set(&mut self.seen, row);
        let (mut length, mut found) = (0, Vec::new());
        query.analysis.tokenize(elements, |token, _| {
            length += 1;
            found.extend(query.terms.binary_search_by(|(term, _)| term.as_str().cmp(token)));
        });
        self.totals.add(length.max(1));
        found.sort_unstable();
        for same in found.chunk_by(|left, right| left == right) {
            self.postings[same[0]].push(Posting { row, frequency: same.len() as u32, length });
        }
    }

    fn finish(&mut self) -> Result<Terms, Damaged> {
        let mut lists = Vec::new();
        for mut postings in std::mem::take(&mut self.postings) {
            let mut stored = Vec::new();
            postings.sort_unstable();
            List::write(&postings, 0..0, &mut stored);
            lists.push((List::take(&mut &stored[..], self.rows)?, postings.len() as u32));
        }
        Ok(Terms { totals: self.totals, lists })
    }
}
