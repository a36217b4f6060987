//! A posting list: the rows that hold one term, in groups that can be judged without being decoded.
//!
//! BM25 rises with a term's frequency, and falls with its *spacing*, which is the row's length for each
//! time that it holds the term. A group's header has its least spacing in each of a few ranges of
//! frequency, and never a score. So the bound that it gives stays true when other rows come and go, or
//! the formula's constants change. One range would not do: the row with the least spacing is usually
//! short, and that with the greatest frequency long, so together they would describe a row far better than any.

use std::borrow::Cow;
use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use freshet_format::Damaged;
use smallvec::SmallVec;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::extent::Extent;
use crate::blocks::{ensure, take_array};

pub(crate) const GROUP_POSTINGS: usize = BitPacker4x::BLOCK_LEN;
/// The most that the two numbers at the start of a list take.
const MAX_PREAMBLE_BYTES: usize = 15;
/// Spacings are stored in units of one token divided by this, rounded down, and at most 254.
const SPACING_SCALE: u64 = 4;
/// Stands for a range of frequency that no row of the group is in.
const NO_SPACING: u8 = u8::MAX;
/// The greatest frequency of each range but the last, which has the rest.
const FREQUENCY_LIMITS: [u32; 3] = [1, 2, 4];
type Spacings = [u8; FREQUENCY_LIMITS.len() + 1];

/// One row that holds a term, as a list is written from it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Posting {
    pub row: u32,
    /// How often it holds the term.
    pub frequency: u32,
    /// How many tokens it holds in all.
    pub length: u32,
    /// The size of its stored positions.
    pub position_bytes: u32,
}

/// What is known of some postings' scores before they are decoded.
#[derive(Clone, Copy, PartialEq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Ceiling {
    min_spacings: Spacings,
    /// The greatest that a byte holds stands for any more too.
    max_frequency: u8,
}

impl Ceiling {
    /// That of no postings.
    const NONE: Self = Self { min_spacings: [NO_SPACING; _], max_frequency: 0 };

    pub(super) fn of(frequency: u32, length: u32) -> Self {
        Self::of_all([(frequency, length)].into_iter())
    }

    /// That of postings with these frequencies and lengths.
    #[inline]
    fn of_all(postings: impl Iterator<Item = (u32, u32)>) -> Self {
        let mut all = Self::NONE;
        for (frequency, length) in postings {
            let range = FREQUENCY_LIMITS.iter().filter(|limit| **limit < frequency).count();
            let spacing = u64::from(length) * SPACING_SCALE / u64::from(frequency.max(1));
            let least = &mut all.min_spacings[range];
            *least = (*least).min(spacing.min((NO_SPACING - 1).into()) as u8);
            all.max_frequency = all.max_frequency.max(frequency.min(u8::MAX.into()) as u8);
        }
        all
    }

    /// That of the postings of both.
    #[inline]
    pub(super) fn with(self, other: Self) -> Self {
        let least = |range: usize| self.min_spacings[range].min(other.min_spacings[range]);
        let max_frequency = self.max_frequency.max(other.max_frequency);
        Self { min_spacings: std::array::from_fn(least), max_frequency }
    }

    /// Inverses of frequencies, with spacings. For each row, one of them has at most the inverse of
    /// its frequency and at most its spacing.
    #[inline]
    pub fn best_cases(self) -> impl Iterator<Item = (f64, f64)> {
        let [low, middle, high] = FREQUENCY_LIMITS.map(|limit| 1.0 / f64::from(limit));
        let highest = match self.max_frequency {
            u8::MAX => 0.0,
            frequency => 1.0 / f64::from(frequency.max(1)),
        };
        let cases = [low, middle, high, highest].into_iter().zip(self.min_spacings);
        let present = cases.filter(|(_, spacing)| *spacing != NO_SPACING);
        present.map(|(inverse, spacing)| (inverse, f64::from(spacing) / SPACING_SCALE as f64))
    }
}

/// The header of some consecutive postings. All have one size, so that a query need not parse them.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Group {
    /// One past its last row.
    end_row: U32,
    /// Where it ends among the list's groups, and where its positions do among the list's.
    end_byte: U32,
    end_position_byte: U32,
    pub ceiling: Ceiling,
}

/// A term's postings in ascending order of row. The default is that of a term which no row holds.
#[derive(Clone, Default)]
pub(crate) struct List {
    pub count: u32,
    /// Where the term's positions lie among all the index's.
    pub positions: Range<u64>,
    /// Their rows ascend.
    groups: SmallVec<[Group; 1]>,
    bytes: Extent,
}

/// Appends `number` seven bits at a time, the lowest first. Each byte but the last has its top bit set.
#[inline]
pub(super) fn put(number: impl Into<u64>, out: &mut Vec<u8>) {
    for_each_byte(number.into(), |byte| out.push(byte));
}

/// Calls `push` with each byte that [`put`] would append.
#[inline]
pub(super) fn for_each_byte(mut number: u64, mut push: impl FnMut(u8)) {
    while number >= 0x80 {
        push(number as u8 | 0x80);
        number >>= 7;
    }
    push(number as u8);
}

/// Takes a number that was [`put`] off the front of `bytes`.
#[inline]
pub(super) fn take<T: TryFrom<u64>>(bytes: &mut &[u8]) -> Result<T, Damaged> {
    let mut number = 0;
    let mut shift = 0;
    while shift < u64::BITS
        && let Some(&byte) = bytes.split_off_first()
    {
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return T::try_from(number).map_err(|_| bad_number());
        }
        shift += 7;
    }
    Err(bad_number())
}

/// Appends `piece` after its length.
pub(super) fn put_piece(piece: &[u8], out: &mut Vec<u8>) {
    put(piece.len() as u64, out);
    out.extend_from_slice(piece);
}

/// Takes a [piece](put_piece) off the front of `rest`, unless nothing is left.
pub(super) fn take_piece<'a>(rest: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Damaged> {
    if rest.is_empty() {
        return Ok(None);
    }
    let length: usize = take(rest)?;
    rest.split_off(..length).map(Some).ok_or_else(bad_number)
}

#[cold]
fn bad_number() -> Damaged {
    Damaged::new("number in a text index cut short or too large")
}

impl List {
    /// Appends the stored form of `postings`, which ascend, and whose positions start at `positions`.
    pub fn write(postings: &[Posting], positions: u64, out: &mut Vec<u8>) {
        put(postings.len() as u64, out);
        put(positions, out);
        let (mut first_row, mut position_bytes) = (0, 0u32);
        let (groups, headers) = (postings.chunks(GROUP_POSTINGS), out.len());
        let first_byte = headers + groups.len() * size_of::<Group>();
        out.resize(first_byte, 0);
        for (group, header_byte) in groups.zip((headers..).step_by(size_of::<Group>())) {
            write_group(group, first_row, out);
            first_row = group[group.len() - 1].row + 1;
            position_bytes += group.iter().map(|posting| posting.position_bytes).sum::<u32>();
            let header = Group {
                end_row: first_row.into(),
                end_byte: ((out.len() - first_byte) as u32).into(),
                end_position_byte: position_bytes.into(),
                ceiling: Ceiling::of_all(group.iter().map(|it| (it.frequency, it.length))),
            };
            out[header_byte..][..size_of::<Group>()].copy_from_slice(header.as_bytes());
        }
    }

    /// A list without positions, of `postings` that ascend among so many `rows`.
    pub fn of(postings: &[Posting], rows: u32) -> Result<Self, Damaged> {
        let mut stored = Vec::new();
        Self::write(postings, 0, &mut stored);
        Self::read(&Extent::copy_of(&stored), &mut 0, rows)
    }

    /// Reads the list at `offset` in `stored`, of an index of `rows` rows, and moves `offset` past it.
    pub fn read(stored: &Extent, offset: &mut usize, rows: u32) -> Result<Self, Damaged> {
        let preamble = stored.get(*offset..stored.len().min(*offset + MAX_PREAMBLE_BYTES))?;
        let mut rest = &preamble[..];
        let count: u32 = take(&mut rest)?;
        let start: u64 = take(&mut rest)?;
        let mut next = |bytes: usize| std::mem::replace(offset, *offset + bytes)..*offset;
        next(preamble.len() - rest.len());

        let group_count = (count as usize).div_ceil(GROUP_POSTINGS);
        let headers = stored.get(next(group_count * size_of::<Group>()))?;
        let groups: &[Group] = take_array(&headers, group_count)?.0;
        // No early exit, since only a forged list fails.
        let ascend = |(all, start): (bool, u32), group: &Group| {
            (all & (start < group.end_row.get()), group.end_row.get())
        };
        let (ascend, end_row) = groups.iter().fold((true, 0), ascend);
        ensure(ascend && end_row <= rows, "posting beyond the last row")?;

        let size = |end: fn(&Group) -> U32| groups.last().map_or(0, |last| end(last).get());
        let positions = start..start.saturating_add(size(|it| it.end_position_byte).into());
        let bytes = stored.part(next(size(|it| it.end_byte) as usize))?;
        Ok(Self { count, positions, groups: SmallVec::from_slice(groups), bytes })
    }

    /// What it takes beside the blocks that it shares with the cache.
    pub fn resident_bytes(&self) -> u64 {
        (size_of::<Self>() + size_of_val(self.groups())) as u64
    }

    pub fn stored_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    #[inline]
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// That of all the postings in these `groups`.
    #[inline]
    pub fn ceiling(&self, groups: Range<usize>) -> Ceiling {
        self.groups[groups].iter().map(|group| group.ceiling).fold(Ceiling::NONE, Ceiling::with)
    }

    /// The first group, `from` that one on, whose last row is not below `row`; or else their count.
    #[inline]
    pub(super) fn group_reaching(&self, row: u32, from: usize) -> usize {
        let ends_before = |group: &Group| group.end_row.get() <= row;
        let rest = &self.groups[from..];
        if !rest.first().is_some_and(ends_before) {
            return from;
        }
        // It is usually near, so the reach doubles until it is enough.
        let mut reach = 4;
        while rest.get(reach).is_some_and(ends_before) {
            reach *= 2;
        }
        from + rest[..reach.min(rest.len())].partition_point(ends_before)
    }

    /// The rows that the group at `index` lies among. The last is one of its own.
    #[inline]
    pub fn rows_of(&self, index: usize) -> Range<u32> {
        self.span(index, |group| group.end_row)
    }

    #[inline]
    pub(super) fn bytes_of(&self, index: usize) -> Result<Cow<'_, [u8]>, Damaged> {
        let Range { start, end } = self.span(index, |group| group.end_byte);
        self.bytes.get(start as usize..end as usize)
    }

    /// Where the positions of the group at `index` lie among the list's.
    #[inline]
    pub(super) fn positions_of(&self, index: usize) -> Range<usize> {
        let Range { start, end } = self.span(index, |group| group.end_position_byte);
        start as usize..end as usize
    }

    #[inline]
    fn span(&self, index: usize, end: impl Fn(&Group) -> U32) -> Range<u32> {
        let start = index.checked_sub(1).map_or(0, |previous| end(&self.groups[previous]).get());
        start..end(&self.groups[index]).get()
    }
}

/// Two columns: the rows skipped before each posting, and its frequency less one.
fn write_group(group: &[Posting], first_row: u32, out: &mut Vec<u8>) {
    let mut next_row = first_row;
    write_column(group.iter().map(|it| it.row - std::mem::replace(&mut next_row, it.row + 1)), out);
    write_column(group.iter().map(|it| it.frequency - 1), out);
}

#[inline]
fn write_column(numbers: impl ExactSizeIterator<Item = u32>, out: &mut Vec<u8>) {
    if numbers.len() < GROUP_POSTINGS {
        return numbers.for_each(|number| put(number, out));
    }
    let (mut column, mut packed) = ([0; GROUP_POSTINGS], [0; GROUP_POSTINGS * size_of::<u32>()]);
    column.iter_mut().zip(numbers).for_each(|(place, number)| *place = number);
    let packer = BitPacker4x::new();
    let bits = packer.num_bits(&column);
    let size = packer.compress(&column, &mut packed, bits);
    out.push(bits);
    out.extend(&packed[..size]);
}
