//! Gathers keyword queries' lists from every segment and chunk, with statistics that cover exactly
//! the live rows. So no fold, merge or delete changes a score except by changing the documents.

use freshet_format::{Damaged, ReadError, Reader, Round};
use freshet_governor::{Scratch, hold, spend};
use freshet_model::Bm25;

use crate::index::text::{Lengths, List, Posting, Terms, Totals};
use crate::query::scope::Scope;
use crate::scan::{RowScan, Window};
use crate::segment::LiveSegment;
use crate::tail::LiveChunk;
use crate::{Snapshot, bitmap};

/// What each segment holds of one query's terms, which may take several rounds to get.
pub(super) struct Gathering(Vec<SegmentTerms>);

impl Gathering {
    pub fn new(snapshot: &Snapshot) -> Self {
        Self(snapshot.live_segments().iter().map(|_| SegmentTerms::Waiting).collect())
    }

    /// Goes as far as the blocks in memory allow.
    pub fn prepare(
        &mut self,
        query: &Bm25,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let mut round = Round::default();
        for (terms, live) in self.0.iter_mut().zip(scope.snapshot.live_segments()) {
            round.attempt(terms.prepare(query, live, reader, &mut scope.window))?;
        }
        round.finish()
    }

    /// Once it is prepared, what each part holds: the segments first, and then the chunks.
    pub fn finish(
        self,
        query: &Bm25,
        snapshot: &Snapshot,
        window: &mut Window,
    ) -> Result<Vec<Terms>, ReadError> {
        let segments = self.0.into_iter().map(|terms| match terms {
            SegmentTerms::Ready(terms) => Ok(terms),
            _ => unreachable!("it has been prepared"),
        });
        let chunks = snapshot.tail().chunks().iter();
        let chunks = chunks.map(|it| of_chunk(query, it).inspect(|it| count_lists(it, window)));
        segments.chain(chunks).collect()
    }
}

/// A score may have a million terms in all, and each has a list in every part.
fn count_lists(terms: &Terms, window: &mut Window) {
    let bytes = terms.lists.iter().map(List::resident_bytes).sum();
    window.keep(bytes + terms.lengths.resident_bytes());
    spend(bytes);
}

fn of_chunk(query: &Bm25, LiveChunk { chunk, hidden }: &LiveChunk) -> Result<Terms, ReadError> {
    if let Some(index) = chunk.indexes().texts.get(query.attribute, &query.analysis) {
        return index.terms(query, hidden);
    }
    let mut tally = Tally::new(query, chunk.rows());
    for row in bitmap::ones(&hidden.live(chunk.rows())) {
        if let Some(value) = chunk.documents()[row as usize].get(query.attribute) {
            tally.add(query, row, value.texts());
        }
    }
    Ok(tally.finish()?)
}

enum SegmentTerms {
    Waiting,
    /// The segment has no index of the query's analysis, so every live row is being analysed.
    Scanning(RowScan, Tally),
    Ready(Terms),
}

impl SegmentTerms {
    fn prepare(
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
                Some(index) => index.terms(query, hidden)?,
                None => {
                    let rows = bitmap::ones(&hidden.live(segment.rows())).collect();
                    let scan = RowScan::new(rows, window);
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
        window.consume(terms.lists.iter().map(List::stored_bytes).sum());
        count_lists(&terms, window);
        *self = Self::Ready(terms);
        Ok(())
    }
}

/// The length of the text made of `elements`, and how often it holds each of the query's terms.
pub(super) fn count_terms<'a>(
    query: &Bm25,
    elements: impl IntoIterator<Item = &'a str>,
) -> (u32, Vec<(usize, u32)>) {
    let mut length = 0;
    let (mut found, mut memory) = (Vec::new(), Scratch::default());
    query.analysis.tokenize(elements, |token, _| {
        length += 1;
        memory.grow(size_of::<usize>() as u64);
        found.extend(query.terms.binary_search_by(|(term, _)| term.as_str().cmp(token)));
    });
    found.sort_unstable();
    let repeats = found.chunk_by(|left, right| left == right);
    (length.max(1), repeats.map(|same| (same[0], same.len() as u32)).collect())
}

/// Works [`Terms`] out from the texts themselves.
struct Tally {
    lengths: Vec<u32>,
    postings: Vec<Vec<Posting>>,
}

impl Tally {
    fn new(query: &Bm25, rows: u32) -> Self {
        // The lengths stay until the query ends, once for each keyword query of a score.
        hold(u64::from(rows) * size_of::<u32>() as u64);
        Self { lengths: vec![0; rows as usize], postings: vec![Vec::new(); query.terms.len()] }
    }

    fn add<'a>(&mut self, query: &Bm25, row: u32, elements: impl IntoIterator<Item = &'a str>) {
        // A scan that stops for missing blocks may come to some rows again.
        if self.lengths[row as usize] > 0 {
            return;
        }
        let (length, frequencies) = count_terms(query, elements);
        self.lengths[row as usize] = length;
        hold((frequencies.len() * size_of::<Posting>()) as u64);
        for (term, frequency) in frequencies {
            self.postings[term].push(Posting { row, frequency, length, position_bytes: 0 });
        }
    }

    fn finish(&mut self) -> Result<Terms, Damaged> {
        let mut lists = Vec::new();
        for mut postings in std::mem::take(&mut self.postings) {
            postings.sort_unstable();
            lists.push(List::of(&postings, self.lengths.len() as u32)?);
        }
        let totals = Totals::of(self.lengths.iter().copied());
        Ok(Terms { totals, lengths: Lengths::new(&self.lengths), lists, hidden_counts: Vec::new() })
    }
}
