//! The rows of one segment that are live and pass a query's filter.
//!
//! Getting ready may take several rounds, and asking afterwards takes none. A hidden row never
//! matches, whatever the filter, so no later stage needs to know about deletes or overwrites.

use freshet_format::{ReadError, Reader};
use freshet_model::{Field, Schema};

use super::compile::Compiler;
use super::patterns::Patterns;
use super::plan::Plan;
use crate::Hidden;
use crate::bitmap;
use crate::index::column::Column;
use crate::predicate::{Intervals, Predicate, Prepared, Test};
use crate::scan::{RowScan, Window};
use crate::segment::LiveSegment;
use crate::segment::{Access, Segment};
use crate::survey::Survey;
use freshet_vector::{Candidates, prefetch, prefetch_lookups};
use smallvec::SmallVec;

/// What was loaded for more segments than this would leave the first-level cache before its turn.
const MAX_PREFETCHED_SEGMENTS: usize = 16;
const MAX_PREFETCHED_TESTS: usize = 4;

/// One segment's part of a filter, which may take several rounds to get ready.
pub(crate) enum SegmentFilter {
    /// Blocks are missing. The share of rows that match is a guess.
    Waiting {
        share: f64,
    },
    /// An outdated text index may answer for more rows than is known so far.
    Surveying(Box<Survey>),
    /// Columns are being searched for the values that match patterns.
    Walking(Patterns),
    /// Indexes cannot answer all of the filter here. The rows that they leave open are being tested.
    Scanning {
        scan: RowScan,
        matched: Vec<u64>,
    },
    Ready(Plan),
}

impl SegmentFilter {
    pub const NEW: Self = Self::Waiting { share: 1.0 };

    /// Gets ready, as far as the blocks in memory allow.
    pub fn prepare(
        &mut self,
        filter: Option<&Prepared>,
        schema: &Schema,
        live: &LiveSegment,
        reader: &Reader,
        window: &mut Window,
    ) -> Result<(), ReadError> {
        let segment = &*live.segment;
        let plan = match (&mut *self, filter) {
            (Self::Ready(..), _) => return Ok(()),
            _ if live.live_rows() == 0 => Plan::constant(false),
            (_, None) => Plan::constant(true),
            (Self::Waiting { .. }, Some(prepared)) if needs_rows(prepared, schema, segment) => {
                *self = Self::reading_rows(prepared, Patterns::NONE, schema, live, reader, window)?;
                return self.prepare(filter, schema, live, reader, window);
            }
            (Self::Walking(patterns), Some(prepared)) => {
                patterns.run(schema, segment, reader, window)?;
                *self = Self::reading_rows(prepared, patterns, schema, live, reader, window)?;
                return self.prepare(filter, schema, live, reader, window);
            }
            (Self::Surveying(survey), Some(_)) => {
                survey.run(segment, reader, window)?;
                *self = Self::NEW;
                return self.prepare(filter, schema, live, reader, window);
            }
            (Self::Waiting { share }, Some(prepared)) => {
                let mut compiler = Compiler::new(schema, segment, reader);
                let plan = compiler.compile(&prepared.predicate)?;
                if compiler.guessed {
                    *share = plan.share;
                    return Err(ReadError::Missing);
                }
                window.keep(plan.own_bytes());
                plan
            }
            (Self::Scanning { scan, matched }, Some(prepared)) => {
                scan.run_under(schema, segment, reader, window, |row, stored| {
                    if prepared.filter.matches(&stored.decode(schema, &prepared.attributes)?) {
                        bitmap::set(matched, row);
                    }
                    Ok(())
                })?;
                Plan::marked(std::mem::take(matched), segment.rows())
            }
        };
        *self = Self::Ready(plan);
        Ok(())
    }

    /// Starts to load what preparing `filter` reads first in each of `segments`. That is mostly a
    /// chain of waits for memory, and this takes each link for all the segments at once.
    pub fn prefetch(filter: &Prepared, segments: &[LiveSegment], reader: &Reader) {
        let segments = segments.iter().take(MAX_PREFETCHED_SEGMENTS).map(|live| &*live.segment);
        let mut columns = SmallVec::<[_; MAX_PREFETCHED_SEGMENTS]>::new();
        let tests = filter.predicate.tests();
        for segment in segments {
            for &test in tests.iter().take(MAX_PREFETCHED_TESTS) {
                let column =
                    test.field.attribute().and_then(|it| segment.indexes().columns.get(it));
                let column = column.inspect(|it| prefetch(*it));
                columns.extend(column.map(|column| (segment.info().contents, column, test)));
            }
        }
        columns.iter().for_each(|(_, column, _)| column.prefetch());
        let mut pages = SmallVec::<[_; MAX_PREFETCHED_SEGMENTS]>::new();
        for (object, Column { dictionary, .. }, test) in columns {
            for page in dictionary.outer_pages_of(&test.intervals) {
                prefetch_lookups(reader, object, [dictionary.pages[page]]);
                pages.push((object, dictionary, page));
            }
        }
        for (object, dictionary, page) in pages {
            let offset = dictionary.pages[page].offset;
            if let Some(block) = reader.block_map(object).and_then(|it| it.get(offset)) {
                dictionary.prefetch_page(page, block);
            }
        }
    }

    /// Starts on the rows that the indexes leave open.
    fn reading_rows(
        prepared: &Prepared,
        answered: &Patterns,
        schema: &Schema,
        live: &LiveSegment,
        reader: &Reader,
        window: &mut Window,
    ) -> Result<Self, ReadError> {
        let segment = &*live.segment;
        let mut undecided =
            select_assuming(true, &prepared.predicate, answered, schema, live, reader)?;
        let matched = select_assuming(false, &prepared.predicate, answered, schema, live, reader)?;
        bitmap::subtract(&mut undecided, &matched);
        // No such index has the unstemmed words that a prefix needs.
        let tests = prepared.predicate.token_tests().into_iter();
        let mut tests = tests.filter(|(_, it)| it.prefixes.is_empty() || !it.analysis.stems());
        if let Some(survey) =
            tests.find_map(|(id, it)| Survey::new(segment, id, it.analysis, &undecided, window))
        {
            return Ok(Self::Surveying(survey.into()));
        }
        if answered.is_empty() {
            let patterns = Patterns::new(
                &prepared.predicate,
                schema,
                segment,
                bitmap::count(&undecided),
                window,
            );
            if !patterns.is_empty() {
                return Ok(Self::Walking(patterns));
            }
        }
        let scan = RowScan::new(bitmap::ones(&undecided).collect(), window);
        window.keep(bitmap::bytes_for(segment.rows()));
        Ok(Self::Scanning { scan, matched })
    }

    /// Whether getting ready tests rows, because `segment` lacks an index that `filter` needs.
    pub fn tests_rows(filter: &Prepared, schema: &Schema, segment: &Segment) -> bool {
        needs_rows(filter, schema, segment)
    }

    /// One that is ready with the same rows, if this is ready.
    pub fn copy(&self, live: &LiveSegment) -> Result<Self, ReadError> {
        Ok(Self::Ready(Plan::marked(self.matches(live)?.to_bitmap(), live.segment.rows())))
    }

    /// The rows of `segment`, hidden or not, in which `field` is null. The field must
    /// have a column, or be null throughout.
    pub fn nulls(
        field: Field,
        schema: &Schema,
        segment: &Segment,
        reader: &Reader,
    ) -> Result<Vec<u64>, ReadError> {
        let test = Test { field, array: false, null: true, intervals: Intervals::new() };
        let mut compiler = Compiler::new(schema, segment, reader);
        let plan = compiler.compile(&Predicate::Test(test))?;
        if compiler.guessed {
            return Err(ReadError::Missing);
        }
        Ok(Matches { plan: &plan, hidden: &Hidden::default(), rows: segment.rows() }.to_bitmap())
    }

    /// The rows, if it is ready.
    pub fn matches<'a>(&'a self, live: &'a LiveSegment) -> Result<Matches<'a>, ReadError> {
        let Self::Ready(plan) = self else { return Err(ReadError::Missing) };
        Ok(Matches { plan, hidden: &live.hidden, rows: live.segment.rows() })
    }

    /// Roughly how many rows match, unless that takes a scan to tell.
    pub fn estimate(&self, live: &LiveSegment) -> Option<u32> {
        match self {
            Self::Waiting { share } => Some(estimate(*share, live.live_rows())),
            Self::Surveying(_) | Self::Walking(_) | Self::Scanning { .. } => None,
            Self::Ready(..) => self.matches(live).ok().map(|matches| matches.estimate()),
        }
    }
}

/// Whether `segment` lacks an index that `filter` needs.
fn needs_rows(filter: &Prepared, schema: &Schema, segment: &Segment) -> bool {
    let lacks_column = |id: &_| {
        let field = Field::Attribute(*id);
        matches!(segment.access(field, schema), Access::Rows)
            && segment.narrow_column(field, schema).is_none()
            && segment.shared_stamp(field).is_none()
    };
    let mut token_tests = filter.predicate.token_tests().into_iter();
    filter.value_tests > 0
        || filter.compared.iter().any(lacks_column)
        || token_tests.any(|(id, test)| segment.lacks_text_index(id, &test.analysis))
}

/// The live rows that match, if each test that no index can answer goes for or against the row.
fn select_assuming(
    in_favour: bool,
    predicate: &Predicate,
    patterns: &Patterns,
    schema: &Schema,
    live: &LiveSegment,
    reader: &Reader,
) -> Result<Vec<u64>, ReadError> {
    let mut compiler = Compiler::new(schema, &live.segment, reader);
    (compiler.unanswered, compiler.patterns) = (in_favour, patterns);
    let plan = compiler.compile(predicate)?;
    if compiler.guessed {
        return Err(ReadError::Missing);
    }
    Ok(Matches { plan: &plan, hidden: &live.hidden, rows: live.segment.rows() }.to_bitmap())
}

fn estimate(share: f64, live_rows: u32) -> u32 {
    ((share * f64::from(live_rows)) as u32).max(1)
}

/// A ready selection.
pub(crate) struct Matches<'a> {
    plan: &'a Plan,
    hidden: &'a Hidden,
    rows: u32,
}

impl Matches<'_> {
    pub fn contains(&self, row: u32) -> bool {
        !self.hidden.contains(row) && self.plan.contains(row)
    }

    pub fn to_bitmap(&self) -> Vec<u64> {
        let mut words = vec![0; bitmap::words_for(self.rows)];
        self.evaluate(0, &mut words);
        words
    }

    /// The rows, ascending.
    pub fn to_list(&self) -> Vec<u32> {
        let mut rows = Vec::new();
        if !self.list_if_short(&mut rows) {
            rows.extend(bitmap::ones(&self.to_bitmap()));
        }
        rows
    }

    pub fn count(&self) -> u32 {
        let mut rows = Vec::new();
        if self.plan.is_constant(true) {
            self.rows - self.hidden.count()
        } else if self.list_if_short(&mut rows) {
            rows.len() as u32
        } else {
            bitmap::count(&self.to_bitmap())
        }
    }

    fn list_if_short(&self, rows: &mut Vec<u32>) -> bool {
        let Some((listed, others)) = self.plan.shortlist() else { return false };
        let passes = |row| !self.hidden.contains(row) && others.iter().all(|it| it.contains(row));
        rows.extend(listed.iter().copied().filter(|row| passes(*row)));
        true
    }

    fn evaluate(&self, first_word: usize, words: &mut [u64]) {
        self.plan.write(first_word, words);
        self.hidden.keep_live(self.rows, first_word, words);
    }
}

impl Candidates for Matches<'_> {
    fn estimate(&self) -> u32 {
        if self.plan.is_constant(false) {
            return 0;
        }
        estimate(self.plan.share, self.rows - self.hidden.count())
    }

    fn fill(&self, first_word: usize, words: &mut [u64]) -> Result<(), ReadError> {
        self.evaluate(first_word, words);
        Ok(())
    }

    fn list(&self, rows: &mut Vec<u32>) -> Result<bool, ReadError> {
        Ok(self.list_if_short(rows))
    }
}
