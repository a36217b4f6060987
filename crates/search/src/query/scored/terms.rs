//! Gathers keyword queries' lists from every segment and chunk, with statistics that cover exactly
//! the live rows. So no fold, merge or delete changes a score except by changing the documents.

use freshet_format::{Damaged, ReadError, Reader, Round};
use freshet_governor::{hold, spend};
use freshet_model::Bm25;

use super::sets::Sets;
use crate::filter::SegmentFilter;
use crate::index::text::{Cursor, Lengths, List, OutdatedText, Posting, Terms, Totals};
use crate::predicate::Prepared;
use crate::query::scope::Scope;
use crate::scan::{RowScan, Window};
use crate::segment::LiveSegment;
use crate::survey::Survey;
use crate::tail::LiveChunk;
use crate::{Hidden, Snapshot, bitmap};

const COPIED_LENGTH_NANOS: u64 = 10;

/// What each segment holds of one query's terms, which may take several rounds to get.
pub(in crate::query) struct Gathering {
    segments: Vec<SegmentTerms>,
    /// The filter [among](Bm25::among) whose rows the terms are counted, with each segment's matches.
    among: Option<Box<(Prepared, Vec<SegmentFilter>)>>,
}

impl Gathering {
    pub fn new(snapshot: &Snapshot) -> Self {
        let segments = snapshot.live_segments().iter().map(|_| SegmentTerms::Waiting).collect();
        Self { segments, among: None }
    }

    /// Goes as far as the blocks in memory allow.
    pub fn prepare(
        &mut self,
        query: &Bm25,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let mut round = Round::default();
        let Scope { snapshot, window, .. } = scope;
        let (schema, segments) = (snapshot.schema(), snapshot.live_segments());
        for (terms, live) in self.segments.iter_mut().zip(segments) {
            round.attempt(terms.prepare(query, live, reader, window))?;
        }
        // A part of a corpus has been counted already.
        if let Some(among) = query.among.as_deref().filter(|_| snapshot.corpus().is_none()) {
            let begin = || {
                let selections = segments.iter().map(|_| SegmentFilter::NEW).collect();
                Box::new((Prepared::new(schema, among.clone()), selections))
            };
            let (filter, selections) = &mut **self.among.get_or_insert_with(begin);
            for (selection, live) in selections.iter_mut().zip(segments) {
                round.attempt(selection.prepare(Some(filter), schema, live, reader, window))?;
            }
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
        let segments = self.segments.into_iter().map(|terms| match terms {
            SegmentTerms::Ready(terms) => Ok(terms),
            _ => unreachable!("it has been prepared"),
        });
        let chunks = snapshot.tail().chunks().iter();
        let chunks = chunks.map(|it| of_chunk(query, it).inspect(|it| count_lists(it, window)));
        let mut parts = segments.chain(chunks).collect::<Result<Vec<_>, _>>()?;
        if let Some((filter, selections)) = self.among.as_deref() {
            let counted = Sets::new(snapshot, Some(filter), selections)?;
            parts
                .iter_mut()
                .zip(0..)
                .try_for_each(|(it, part)| it.count_among(counted.of(part)))?;
        }
        Ok(parts)
    }
}

/// A score may have a million terms in all, and each has a list in every part.
fn count_lists(terms: &Terms, window: &mut Window) {
    let bytes = terms.lists.iter().map(List::resident_bytes).sum();
    window.keep(bytes + terms.lengths.resident_bytes());
    spend(bytes);
}

fn of_chunk(query: &Bm25, LiveChunk { chunk, hidden, .. }: &LiveChunk) -> Result<Terms, ReadError> {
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
    /// An outdated index may answer for more rows than is known so far.
    Surveying(Survey),
    /// The live rows that no index answers for are being analysed.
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
        let LiveSegment { segment, hidden, .. } = live;
        let terms = match self {
            Self::Ready(_) => return Ok(()),
            Self::Waiting => match segment.text_index(query.attribute, &query.analysis, reader) {
                _ if live.live_rows() == 0 || !segment.holds(query.attribute) => {
                    Tally::new(query, 0).finish()?
                }
                Some(index) => index.terms(query, hidden)?,
                None => {
                    *self = Self::reading_rows(query, live, reader, window)?;
                    return self.prepare(query, live, reader, window);
                }
            },
            Self::Surveying(survey) => {
                survey.run(segment, reader, window)?;
                *self = Self::Waiting;
                return self.prepare(query, live, reader, window);
            }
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

    /// Starts on the live rows that no index answers for.
    fn reading_rows(
        query: &Bm25,
        live: &LiveSegment,
        reader: &Reader,
        window: &mut Window,
    ) -> Result<Self, ReadError> {
        let (segment, Bm25 { attribute, analysis, .. }) = (&live.segment, query);
        let mut unread = live.hidden.live(segment.rows());
        if let Some(survey) = Survey::new(segment, *attribute, *analysis, &unread, window) {
            return Ok(Self::Surveying(survey));
        }
        let tally = match segment.outdated_text_index(*attribute, analysis) {
            Some(index) => Tally::of_outdated(query, index, live, reader, &mut unread)?,
            None => Tally::new(query, segment.rows()),
        };
        Ok(Self::Scanning(RowScan::new(bitmap::ones(&unread).collect(), window), tally))
    }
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
        Self { lengths: vec![0; rows as usize], postings: vec![Vec::new(); query.terms.count()] }
    }

    /// Starts with the rows that an outdated `index` answers for, and takes those out of `unread`.
    fn of_outdated(
        query: &Bm25,
        index: OutdatedText<'_>,
        LiveSegment { segment, .. }: &LiveSegment,
        reader: &Reader,
        unread: &mut [u64],
    ) -> Result<Self, ReadError> {
        let terms = index.terms(query, &Hidden::default(), segment.through(reader))?;
        let (mut tally, mut answered) =
            (Self::new(query, segment.rows()), index.answered_rows(false));
        bitmap::intersect(&mut answered, unread);
        bitmap::subtract(unread, &answered);
        spend(u64::from(segment.rows()) * COPIED_LENGTH_NANOS);
        bitmap::ones(&answered)
            .for_each(|row| tally.lengths[row as usize] = terms.lengths.get(row));
        for (list, postings) in terms.lists.iter().zip(&mut tally.postings) {
            hold(u64::from(list.count) * size_of::<Posting>() as u64);
            Cursor::new(list).read_postings(&terms.lengths, postings)?;
            postings.retain(|posting| bitmap::contains(&answered, posting.row));
        }
        Ok(tally)
    }

    fn add<'a>(&mut self, query: &Bm25, row: u32, elements: impl IntoIterator<Item = &'a str>) {
        // A scan that stops for missing blocks may come to some rows again.
        if self.lengths[row as usize] > 0 {
            return;
        }
        let (length, frequencies) = query.terms.frequencies(&query.analysis, elements);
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
