//! Walks forward through one term's positions, decoding only those of the rows that are asked for.

use std::borrow::Cow;

use freshet_format::Damaged;
use freshet_governor::Scratch;
use freshet_model::text::{Place, Position, Spans};

use super::cursor::Cursor;
use super::extent::Extent;
use super::list::{List, take};

/// Roughly what it takes to decode a position.
pub(super) const POSITION_NANOS: u64 = 3;

/// A place as the lexicon of spans stores it. No array has so many elements that this overflows.
pub(super) fn pack(Place { start, spans }: Place) -> Position {
    start << u8::BITS | Position::from(spans.0)
}

pub(super) fn unpack(packed: Position) -> Place {
    Place { start: packed >> u8::BITS, spans: Spans(packed as u8) }
}

pub(super) struct ListPositions<'a> {
    pub cursor: Cursor<'a>,
    stored: &'a Extent,
    /// The group that is being read, and its positions.
    group: Option<usize>,
    bytes: Cow<'a, [u8]>,
    /// They are a copy if they span pages, and each word of a long phrase has its own.
    copy: Scratch,
    /// Its first unread posting, and where that one's positions start.
    posting: usize,
    offset: usize,
}

impl<'a> ListPositions<'a> {
    pub fn new(list: &'a List, stored: &'a Extent) -> Self {
        let (cursor, bytes) = (Cursor::new(list), Cow::default());
        Self { cursor, stored, group: None, bytes, copy: Scratch::default(), posting: 0, offset: 0 }
    }

    /// Appends the positions of `row`, if it is in the list. It must be after any read before.
    pub fn read(&mut self, row: u32, positions: &mut Vec<Position>) -> Result<(), Damaged> {
        let Some(place) = self.cursor.seek(row)? else { return Ok(()) };
        self.visit(place, |position| positions.push(position))
    }

    /// Calls `visit` with each position of the posting at a place that the cursor has just given.
    #[inline]
    pub fn visit(
        &mut self,
        (group, posting): (usize, usize),
        mut visit: impl FnMut(Position),
    ) -> Result<(), Damaged> {
        if self.group != Some(group) {
            let range = self.cursor.list().positions_of(group);
            self.copy = Scratch::of(range.len().min(self.stored.len()) as u64);
            self.bytes = self.stored.get(range)?;
            (self.group, self.posting, self.offset) = (Some(group), 0, 0);
        }
        let (_, frequencies) = self.cursor.decode(group)?;
        let passed = frequencies[self.posting..posting].iter().copied().fold(0, u32::wrapping_add);
        let mut bytes = skip_numbers(&self.bytes[self.offset..], passed as usize);
        let mut position: Position = 0;
        for _ in 0..frequencies[posting] {
            position = position.saturating_add(take(&mut bytes)?);
            visit(position);
        }
        self.posting = posting + 1;
        self.offset = self.bytes.len() - bytes.len();
        Ok(())
    }
}

/// What follows the first `count` numbers of `bytes`.
#[inline]
pub(super) fn skip_numbers(mut bytes: &[u8], mut count: usize) -> &[u8] {
    const LOW_BITS: u64 = u64::from_le_bytes([1; 8]);
    // A number ends with a byte whose top bit is clear. Those are counted eight bytes at a time.
    while count > 0
        && let Some((word, rest)) = bytes.split_first_chunk()
    {
        let ends = !u64::from_le_bytes(*word) >> 7 & LOW_BITS;
        // Each byte of the product counts the ends up to its own.
        let running = ends.wrapping_mul(LOW_BITS);
        let total = (running >> 56) as usize;
        if total >= count {
            let has_enough = (running + (0x80 - count as u64) * LOW_BITS) >> 7 & LOW_BITS;
            return &bytes[has_enough.trailing_zeros() as usize / 8 + 1..];
        }
        (bytes, count) = (rest, count - total);
    }
    while count > 0
        && let Some(byte) = bytes.split_off_first()
    {
        count -= usize::from(*byte < 0x80);
    }
    bytes
}
