//! A posting list: the rows that hold one term, in groups that can be judged without being decoded.
//!
//! BM25 rises with a term's frequency, and falls with its *spacing*, which is the row's length for each
//! time that it holds the term. A group's header has its least spacing in each of a few ranges of
//! frequency, and never a score. So the bound that it gives stays true when other rows come and go, or
//! the formula's constants change. One range would not do: the row with the least spacing is usually
//! short, and that with the greatest frequency long, so together they would describe a row far better than any.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use freshet_format::Damaged;

use crate::blocks::ensure;

const GROUP_POSTINGS: usize = BitPacker4x::BLOCK_LEN;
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

/// What is known of some consecutive postings before they are decoded.
pub(crate) struct Group {
    /// They lie among these rows, and the last is one of them.
    pub rows: Range<u32>,
    max_frequency: u32,
    min_spacings: Spacings,
    /// Where it starts in the list's bytes, and its positions among the list's.
    offset: u32,
    pub(super) positions_offset: u32,
}

impl Group {
    /// Frequencies with spacings. For each row, one of them has at least its frequency and at most
    /// its spacing.
    #[inline]
    pub fn best_cases(&self) -> impl Iterator<Item = (f64, f64)> {
        let [low, middle, high] = FREQUENCY_LIMITS;
        let frequencies = [low, middle, high, self.max_frequency.max(1)];
        let present =
            frequencies.into_iter().zip(self.min_spacings).filter(|it| it.1 != NO_SPACING);
        present.map(|(frequency, spacing)| {
            (frequency.into(), f64::from(spacing) / SPACING_SCALE as f64)
        })
    }
}

/// A term's postings in ascending order of row. The default is that of a term which no row holds.
#[derive(Default)]
pub(crate) struct List {
    pub count: u32,
    /// Where the term's positions lie among all the index's.
    pub positions: Range<u64>,
    pub groups: Vec<Group>,
    bytes: Vec<u8>,
}

/// Appends `number` seven bits at a time, the lowest first. Each byte but the last has its top bit set.
pub(super) fn put(number: impl Into<u64>, out: &mut Vec<u8>) {
    let mut rest = number.into();
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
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

#[cold]
fn bad_number() -> Damaged {
    Damaged::new("number in a text index cut short or too large")
}

impl List {
    /// Appends the stored form of `postings`, which ascend, and whose positions start at `positions`.
    pub fn write(postings: &[Posting], positions: u64, out: &mut Vec<u8>) {
        put(postings.len() as u64, out);
        put(positions, out);
        let mut first_row = 0;
        let mut bytes = Vec::new();
        for group in postings.chunks(GROUP_POSTINGS) {
            let start = bytes.len();
            let end_row = group[group.len() - 1].row + 1;
            write_group(group, first_row, &mut bytes);
            put(end_row - first_row, out);
            put(group.iter().map(|posting| posting.frequency).fold(0, u32::max), out);
            out.extend(min_spacings(group));
            put((bytes.len() - start) as u64, out);
            put(group.iter().map(|posting| u64::from(posting.position_bytes)).sum::<u64>(), out);
            first_row = end_row;
        }
        out.extend(bytes);
    }

    /// Takes one list of an index of `rows` rows off the front of `stored`.
    pub fn take(stored: &mut &[u8], rows: u32) -> Result<Self, Damaged> {
        let count: u32 = take(stored)?;
        let start: u64 = take(stored)?;
        ensure(count <= rows, "more postings than rows")?;
        let group_count = (count as usize).div_ceil(GROUP_POSTINGS);
        let mut groups = Vec::with_capacity(group_count);
        let (mut first_row, mut offset, mut positions_offset) = (0, 0u32, 0u32);
        for _ in 0..group_count {
            let span: u32 = take(stored)?;
            ensure((1..=rows - first_row).contains(&span), "posting beyond the last row")?;
            let max_frequency = take(stored)?;
            let (&min_spacings, rest) = stored.split_first_chunk().ok_or_else(bad_number)?;
            *stored = rest;
            let rows = first_row..first_row + span;
            groups.push(Group { rows, max_frequency, min_spacings, offset, positions_offset });
            first_row += span;
            offset = offset.checked_add(take(stored)?).ok_or_else(bad_number)?;
            positions_offset =
                positions_offset.checked_add(take(stored)?).ok_or_else(bad_number)?;
        }
        let bytes = stored.split_off(..offset as usize);
        let bytes = bytes.ok_or_else(|| Damaged::new("list too short"))?;
        let positions = start..start.saturating_add(positions_offset.into());
        Ok(Self { count, positions, groups, bytes: bytes.to_vec() })
    }

    pub fn stored_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Calls `visit` with every row in order, and how often it holds the term.
    pub fn for_each(&self, mut visit: impl FnMut(u32, u32)) -> Result<(), Damaged> {
        let mut cursor = Cursor::new(self);
        for group in 0..self.groups.len() {
            let (rows, frequencies) = cursor.decode(group)?;
            rows.iter().zip(frequencies).for_each(|(row, frequency)| visit(*row, *frequency));
        }
        Ok(())
    }
}

fn min_spacings(group: &[Posting]) -> Spacings {
    let mut least: Spacings = [NO_SPACING; _];
    for Posting { frequency, length, .. } in group {
        let range = FREQUENCY_LIMITS.partition_point(|limit| limit < frequency);
        let spacing = u64::from(*length) * SPACING_SCALE / u64::from(*frequency);
        least[range] = least[range].min(spacing.min((NO_SPACING - 1).into()) as u8);
    }
    least
}

/// Two columns: the rows skipped before each posting, and its frequency less one.
fn write_group(group: &[Posting], first_row: u32, out: &mut Vec<u8>) {
    let mut columns = [[0; GROUP_POSTINGS]; 2];
    let mut next_row = first_row;
    for (at, Posting { row, frequency, .. }) in group.iter().enumerate() {
        columns[0][at] = row - next_row;
        columns[1][at] = frequency - 1;
        next_row = row + 1;
    }
    for column in &columns {
        if group.len() < GROUP_POSTINGS {
            column[..group.len()].iter().for_each(|number| put(*number, out));
        } else {
            let (packer, mut packed) = (BitPacker4x::new(), [0; GROUP_POSTINGS * size_of::<u32>()]);
            let bits = packer.num_bits(column);
            let size = packer.compress(column, &mut packed, bits);
            out.push(bits);
            out.extend(&packed[..size]);
        }
    }
}

/// The width and the bytes of a full group's column, which are taken off the front of `bytes`.
fn take_packed<'a>(bytes: &mut &'a [u8]) -> Result<(u8, &'a [u8]), Damaged> {
    let bits: u8 = take(bytes)?;
    let packed = bytes.split_off(..BitPacker4x::compressed_block_size(bits));
    Ok((bits, packed.filter(|_| bits <= 32).ok_or_else(|| Damaged::new("group too short"))?))
}

/// Walks forward through a list, decoding only the groups that it stops in.
pub(crate) struct Cursor<'a> {
    list: &'a List,
    /// The first group that does not end before the rows last asked for.
    group: usize,
    /// The group that `rows` and `frequencies` hold, and how many postings it has.
    decoded: Option<usize>,
    count: usize,
    /// The first of them that [`Self::seek`] has not passed.
    next: usize,
    rows: [u32; GROUP_POSTINGS],
    frequencies: [u32; GROUP_POSTINGS],
}

impl<'a> Cursor<'a> {
    pub fn new(list: &'a List) -> Self {
        let (rows, frequencies) = ([0; GROUP_POSTINGS], [0; GROUP_POSTINGS]);
        Self { list, group: 0, decoded: None, count: 0, next: 0, rows, frequencies }
    }

    /// The groups that overlap `rows`, with their indexes. No later call may ask for an earlier row.
    #[inline]
    pub fn groups(
        &mut self,
        rows: &Range<u32>,
    ) -> impl Iterator<Item = (usize, &'a Group)> + use<'a> {
        let groups = &self.list.groups;
        while groups.get(self.group).is_some_and(|group| group.rows.end <= rows.start) {
            self.group += 1;
        }
        let end = rows.end;
        (self.group..).zip(&groups[self.group..]).take_while(move |(_, it)| it.rows.start < end)
    }

    /// The rows of the group at `index`, which ascend within its bounds, and their frequencies.
    #[inline]
    pub fn decode(&mut self, index: usize) -> Result<(&[u32], &[u32]), Damaged> {
        if self.decoded != Some(index) {
            self.read_group(index)?;
        }
        Ok((&self.rows[..self.count], &self.frequencies[..self.count]))
    }

    fn read_group(&mut self, index: usize) -> Result<(), Damaged> {
        let group = &self.list.groups[index];
        let mut bytes = &self.list.bytes[group.offset as usize..];
        self.decoded = None;
        self.next = 0;
        self.count = GROUP_POSTINGS.min(self.list.count as usize - index * GROUP_POSTINGS);
        let mut previous = group.rows.start.checked_sub(1);
        if self.count == GROUP_POSTINGS {
            let packer = BitPacker4x::new();
            let (bits, packed) = take_packed(&mut bytes)?;
            packer.decompress_strictly_sorted(previous, packed, &mut self.rows, bits);
            let (bits, packed) = take_packed(&mut bytes)?;
            packer.decompress(packed, &mut self.frequencies, bits);
        } else {
            for row in &mut self.rows[..self.count] {
                let skipped: u32 = take(&mut bytes)?;
                *row = previous.map_or(0, |it| it.wrapping_add(1)).wrapping_add(skipped);
                previous = Some(*row);
            }
            for frequency in &mut self.frequencies[..self.count] {
                *frequency = take(&mut bytes)?;
            }
        }
        let frequencies = &mut self.frequencies[..self.count];
        frequencies.iter_mut().for_each(|less_one| *less_one = less_one.wrapping_add(1));
        // Only a forged block fails this. No early exit, so that it vectorises.
        let rows = &self.rows[..self.count];
        let ascend = rows.iter().zip(&rows[1..]).fold(true, |all, (low, high)| all & (low < high));
        let fit = rows[0] >= group.rows.start && rows[self.count - 1] == group.rows.end - 1;
        ensure(ascend && fit, "postings outside their bounds")?;
        self.decoded = Some(index);
        Ok(())
    }

    /// If the list has `row`, its group and its place there. No later call may ask for an earlier row.
    #[inline]
    pub fn seek(&mut self, row: u32) -> Result<Option<(usize, usize)>, Damaged> {
        let Some((group, _)) = self.groups(&(row..row + 1)).next() else { return Ok(None) };
        self.decode(group)?;
        // The group's last row is not below `row`, so both of these stop within it.
        const STRIDE: usize = 16;
        while self.next + STRIDE < self.count && self.rows[self.next + STRIDE] <= row {
            self.next += STRIDE;
        }
        let ahead = &self.rows[self.next..self.count.min(self.next + STRIDE)];
        self.next += ahead.iter().filter(|other| **other < row).count();
        Ok((self.rows[self.next] == row).then_some((group, self.next)))
    }

    /// How often `row` holds the term, which may be never. No later call may ask for an earlier row.
    #[inline]
    pub fn frequency(&mut self, row: u32) -> Result<u32, Damaged> {
        Ok(self.seek(row)?.map_or(0, |(_, place)| self.frequencies[place]))
    }
}
