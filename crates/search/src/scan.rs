//! Scans of a segment that keep their place, so that data larger than memory passes through a
//! window: of the row table in order of row, and of a column in order of key.
//!
//! A query keeps the blocks that it has fetched until it ends. Without a window, one scan of a large
//! namespace would hold all of it.

use std::ops::{ControlFlow, Range};

use freshet_format::{Damaged, ReadError, Reader, Round, RowRecord};
use freshet_governor::{hold, release};
use freshet_model::Schema;

use crate::bitmap;
use crate::blocks::{Blocks, ensure};
use crate::dictionary::{PAGE_KEYS, Span};
use crate::index::column::Column;
use crate::key::Key;
use crate::row::StoredRow;
use crate::segment::Segment;

/// The least that one segment's scan asks for, however many segments share the window.
pub(crate) const MIN_SHARE_BYTES: u64 = 1 << 20;
const _: () = assert!(MIN_SHARE_BYTES <= Window::MAX_BYTES);
/// What a posting and its key take in a column, roughly.
pub(crate) const POSTING_BYTES: u64 = 16;

/// A scan lists this many of its rows at a time, which is more than a round asks for.
const BATCH_ROWS: usize = 1 << 18;
/// A scan of up to this many rows is smaller as a list of them than as a set.
const MOST_LISTED_ROWS: usize = 1 << 12;
/// A search may [keep](Window::keep) this much uncharged, so that a usual one takes no lock.
const UNCHARGED_BYTES: u64 = 256 << 10;

/// Bounds what a query's scans keep pinned, and counts what its stages keep from round to round.
pub(crate) struct Window {
    share_bytes: u64,
    consumed_bytes: u64,
    /// Whether rows have been read since the last round.
    has_read_rows: bool,
    kept_bytes: u64,
}

impl Window {
    /// About how many bytes one query's scans ask for in a round.
    pub const MAX_BYTES: u64 = 32 << 20;
    /// For a caller that starts afresh in every round, and so must keep everything.
    pub const UNBOUNDED: Self =
        Self { share_bytes: u64::MAX, consumed_bytes: 0, has_read_rows: false, kept_bytes: 0 };

    pub fn shared_by(segments: usize) -> Self {
        let share_bytes = MIN_SHARE_BYTES.max(Self::MAX_BYTES / segments.max(1) as u64);
        Self { share_bytes, ..Self::UNBOUNDED }
    }

    /// Whether what it has read is ever let go of.
    pub fn is_bounded(&self) -> bool {
        self.share_bytes != Self::UNBOUNDED.share_bytes
    }

    /// Whether scans may ask for more than they need to go on. Each has a share for every segment, and
    /// a query may have hundreds of scans.
    fn has_room(&self, reader: &Reader) -> bool {
        !self.is_bounded() || reader.missing_cost() < reader.window(2 * Self::MAX_BYTES)
    }

    /// Charges `bytes` until the search ends. It does not return if there is no room.
    pub fn keep(&mut self, bytes: u64) {
        let before = self.charged_bytes();
        self.kept_bytes += bytes;
        hold(self.charged_bytes() - before);
    }

    /// Takes all that back, since one request may make thousands of searches in turn.
    pub fn release_kept(&mut self) {
        release(self.charged_bytes());
        self.kept_bytes = 0;
    }

    /// A window like it for another thread, which has kept nothing yet.
    pub fn fork(&self) -> Self {
        Self { share_bytes: self.share_bytes, ..Self::UNBOUNDED }
    }

    /// Takes over what a fork has kept.
    pub fn absorb(&mut self, fork: Self) {
        release(fork.charged_bytes());
        self.keep(fork.kept_bytes);
    }

    fn charged_bytes(&self) -> u64 {
        self.kept_bytes.saturating_sub(UNCHARGED_BYTES)
    }

    pub fn consume(&mut self, bytes: u64) {
        self.consumed_bytes += bytes;
    }

    /// Rows come alone or with their whole blocks, so only the reader knows how much they pin.
    pub fn note_rows_read(&mut self) {
        self.has_read_rows = true;
    }

    /// Between rounds, lets go of pinned blocks if scans have got through enough of them. Some
    /// may have to be fetched again, but only after real progress, so the query still ends.
    pub fn slide(&mut self, reader: &Reader) {
        let row_bytes =
            if std::mem::take(&mut self.has_read_rows) { reader.pinned_bytes() } else { 0 };
        if self.consumed_bytes.max(row_bytes) >= reader.window(self.share_bytes) / 2 {
            self.consumed_bytes = 0;
            reader.unpin_all();
        }
    }
}

/// Visits chosen rows of the row table.
pub(crate) struct RowScan {
    rows: Chosen,
    /// Those below this row have been visited.
    next_row: u32,
}

enum Chosen {
    Listed(Vec<u32>),
    Set(Vec<u64>),
}

impl RowScan {
    /// `rows` ascend.
    pub fn new(rows: Vec<u32>, window: &mut Window) -> Self {
        let end = rows.last().map_or(0, |last| last + 1);
        let (list_bytes, set_bytes) = (size_of_val(&rows[..]) as u64, bitmap::bytes_for(end));
        let is_listed = rows.len() <= MOST_LISTED_ROWS || list_bytes <= set_bytes;
        window.keep(if is_listed { list_bytes } else { set_bytes });
        let rows =
            if is_listed { Chosen::Listed(rows) } else { Chosen::Set(bitmap::of(end, &rows)) };
        Self { rows, next_row: 0 }
    }

    /// As [`Self::run`], with the values that `schema` has derived since the segment was built.
    pub fn run_under(
        &mut self,
        schema: &Schema,
        segment: &Segment,
        reader: &Reader,
        window: &mut Window,
        mut visit: impl FnMut(u32, StoredRow<'_>) -> Result<(), Damaged>,
    ) -> Result<(), ReadError> {
        let mut completer = segment.completer(schema);
        self.run(segment, reader, window, |row, stored| match &mut completer {
            Some(completer) => visit(row, completer.complete(stored)?),
            None => visit(row, stored),
        })
    }

    pub fn run(
        &mut self,
        segment: &Segment,
        reader: &Reader,
        window: &mut Window,
        mut visit: impl FnMut(u32, StoredRow<'_>) -> Result<(), Damaged>,
    ) -> Result<(), ReadError> {
        let Self { rows, next_row } = self;
        let set = match rows {
            Chosen::Set(set) => set,
            Chosen::Listed(rows) => {
                let rest = &rows[rows.partition_point(|row| row < next_row)..];
                return visit_rows(rest, next_row, segment, reader, window, &mut visit);
            }
        };
        loop {
            let first_word = *next_row / u64::BITS;
            let rest = bitmap::ones(&set[first_word as usize..]);
            let rest = rest.map(|row| first_word * u64::BITS + row).filter(|row| row >= next_row);
            let batch = Vec::from_iter(rest.take(BATCH_ROWS));
            if batch.is_empty() {
                return Ok(());
            }
            visit_rows(&batch, next_row, segment, reader, window, &mut visit)?;
        }
    }
}

/// Visits the ascending `rows`, and moves `next_row` past each run of them that is done.
fn visit_rows(
    rows: &[u32],
    next_row: &mut u32,
    segment: &Segment,
    reader: &Reader,
    window: &mut Window,
    visit: &mut impl FnMut(u32, StoredRow<'_>) -> Result<(), Damaged>,
) -> Result<(), ReadError> {
    let table = segment.table();
    let mut runs = table.runs(rows);
    for run in runs.by_ref() {
        let cost_before = reader.missing_cost();
        let visited = table.visit_run(run, RowRecord::Attributes, reader, |row, record| {
            visit(row, StoredRow(record))
        });
        if Round::default().attempt(visited)?.is_none() {
            let has_room = |_: &_| {
                reader.missing_cost() - cost_before < reader.window(window.share_bytes)
                    && window.has_room(reader)
            };
            for run in runs.take_while(has_room) {
                // Only for the note of what is missing; damage shows again when it is read.
                let _ = table.visit_run(run, RowRecord::Attributes, reader, |_, _| Ok(()));
            }
            return Err(ReadError::Missing);
        }
        *next_row = run[run.len() - 1] + 1;
        window.note_rows_read();
    }
    Ok(())
}

/// Visits a column's postings in order of key, and within one key in ascending order of id.
#[derive(Clone)]
pub(crate) struct ColumnScan {
    span: Span,
    /// The ordinals not yet finished.
    ordinals: Range<u32>,
    /// How many postings of the current ordinal have been visited.
    visited: u32,
    descending: bool,
    /// How many postings to ask for when a block is missing. It grows while the walk goes on.
    ahead: u64,
}

impl ColumnScan {
    /// A walk over `span` that is expected to stop after about `expected` postings.
    pub fn new(span: Span, descending: bool, expected: u64) -> Self {
        let ahead = expected.saturating_mul(2).saturating_add(PAGE_KEYS as u64);
        Self { span, ordinals: span.ordinals(), visited: 0, descending, ahead }
    }

    pub fn run(
        &mut self,
        segment: &Segment,
        column: &Column,
        reader: &Reader,
        window: &mut Window,
        mut visit: impl FnMut(Key<'_>, u32) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        let (dictionary, blocks) = (&column.dictionary, segment.through(reader));
        let mut postings = column.postings(segment.rows(), blocks);
        while let Some(ordinal) = self.current() {
            let index = dictionary.page_of(ordinal);
            let block = blocks.get(dictionary.pages[index]).inspect_err(|_| {
                let page = dictionary.span_of(index..index + 1).postings();
                let from = if self.descending { page.end } else { page.start };
                self.want_from(from, column, blocks, window);
            })?;
            let page = dictionary.page(index, &block)?;
            while let Some(ordinal) =
                self.current().filter(|ordinal| page.span.ordinals().contains(ordinal))
            {
                let place = (ordinal - page.span.start.ordinal) as usize;
                let key = page.keys.get(place)?;
                let all = page.position(place)?.posting..page.position(place + 1)?.posting;
                ensure(!all.is_empty(), "key without postings")?;
                while (self.visited as usize) < all.len() {
                    let from = all.start + self.visited;
                    let run = postings
                        .next_run(from..all.end.min(from.saturating_add(PAGE_KEYS as u32)))
                        .inspect_err(|_| self.want_from(from, column, blocks, window))?;
                    if run.iter().try_for_each(|row| visit(key, *row)).is_break() {
                        self.ordinals = 0..0;
                        return Ok(());
                    }
                    self.visited += run.len() as u32;
                    window.consume(size_of_val(run) as u64);
                }
                self.visited = 0;
                if self.descending { self.ordinals.end -= 1 } else { self.ordinals.start += 1 }
            }
            window.consume(block.len() as u64);
        }
        Ok(())
    }

    fn current(&self) -> Option<u32> {
        if self.descending {
            self.ordinals.clone().next_back()
        } else {
            self.ordinals.clone().next()
        }
    }

    fn want_from(&mut self, from: u32, column: &Column, blocks: Blocks<'_>, window: &Window) {
        if !window.has_room(blocks.reader) {
            return;
        }
        let ahead = self.ahead.min(window.share_bytes / POSTING_BYTES).min(u32::MAX.into()) as u32;
        // Even a descending walk reads each key's postings forward.
        let start = if self.descending { from.saturating_sub(ahead) } else { from };
        let span = self.span.postings();
        let postings = start.max(span.start)..from.saturating_add(ahead).min(span.end);
        blocks.want(column.dictionary.pages_over(postings.clone()).iter().copied());
        column.want_postings(postings, blocks);
        self.ahead = self.ahead.saturating_mul(8);
    }
}
