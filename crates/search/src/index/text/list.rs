//! A posting list: the rows that hold one term, in groups that can be judged without being decoded.
//!
//! A group's header has its greatest frequency and least length, and never a score. So the bound that
//! it gives stays true when other rows come and go, or the formula's constants change. Each posting
//! carries its row's length, so scoring reads nothing but the query's lists.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use freshet_format::Damaged;
use serde::de::DeserializeOwned;

use crate::blocks::ensure;

const GROUP_POSTINGS: usize = BitPacker4x::BLOCK_LEN;

/// One row that holds a term.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Posting {
    pub row: u32,
    /// How often it holds the term.
    pub frequency: u32,
    /// How many tokens it holds in all.
    pub length: u32,
}

/// What is known of some consecutive postings before they are decoded.
pub(crate) struct Group {
    /// They lie among these rows, and the last is one of them.
    pub rows: Range<u32>,
    pub max_frequency: u32,
    pub min_length: u32,
    bytes: Range<usize>,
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

/// Appends `number` in as few bytes as it needs.
pub(super) fn put(number: impl Into<u64>, out: &mut Vec<u8>) {
    postcard::to_io(&number.into(), out).expect("writing to memory succeeds");
}

/// Takes a number that was [`put`] off the front of `bytes`.
pub(super) fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Damaged> {
    let (number, rest) = postcard::take_from_bytes(bytes).map_err(Damaged::new)?;
    *bytes = rest;
    Ok(number)
}

impl List {
    /// Appends the stored form of `postings`, which ascend.
    pub fn write(postings: &[Posting], positions: Range<u64>, out: &mut Vec<u8>) {
        put(postings.len() as u64, out);
        put(positions.start, out);
        put(positions.end - positions.start, out);
        let (mut first_row, mut bytes) = (0, Vec::new());
        for group in postings.chunks(GROUP_POSTINGS) {
            let (start, end_row) = (bytes.len(), group[group.len() - 1].row + 1);
            write_group(group, first_row, &mut bytes);
            put(end_row - first_row, out);
            put(group.iter().map(|posting| posting.frequency).fold(0, u32::max), out);
            put(group.iter().map(|posting| posting.length).fold(u32::MAX, u32::min), out);
            put((bytes.len() - start) as u64, out);
            first_row = end_row;
        }
        out.extend(bytes);
    }

    /// Takes one list of an index of `rows` rows off the front of `stored`.
    pub fn take(stored: &mut &[u8], rows: u32) -> Result<Self, Damaged> {
        let (count, start, size): (u32, u64, u64) = take(stored)?;
        let (mut groups, mut first_row, mut offset) = (Vec::new(), 0, 0usize);
        for _ in 0..count.div_ceil(GROUP_POSTINGS as u32) {
            let (span, max_frequency, min_length, size): (u32, u32, u32, usize) = take(stored)?;
            ensure((1..=rows - first_row).contains(&span), "posting beyond the last row")?;
            let (rows, bytes) = (first_row..first_row + span, offset..offset.saturating_add(size));
            (first_row, offset) = (rows.end, bytes.end);
            groups.push(Group { rows, max_frequency, min_length, bytes });
        }
        let bytes = stored.split_off(..offset).ok_or_else(|| Damaged::new("list too short"))?;
        let positions = start..start.saturating_add(size);
        Ok(Self { count, positions, groups, bytes: bytes.to_vec() })
    }

    pub fn stored_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Replaces `postings` with those of the group at `index`. They ascend within its rows.
    pub fn decode(&self, index: usize, postings: &mut Vec<Posting>) -> Result<(), Damaged> {
        let group = &self.groups[index];
        let count = GROUP_POSTINGS.min(self.count as usize - index * GROUP_POSTINGS);
        let mut bytes = &self.bytes[group.bytes.clone()];
        let mut columns = [[0; GROUP_POSTINGS]; 3];
        for column in &mut columns {
            read_column(&mut bytes, &mut column[..count])?;
        }
        let (mut next_row, mut is_valid) = (u64::from(group.rows.start), true);
        postings.clear();
        postings.extend((0..count).map(|at| {
            let [gap, frequency, length] = [columns[0][at], columns[1][at], columns[2][at]];
            next_row += u64::from(gap) + 1;
            is_valid &= frequency < group.max_frequency && length >= group.min_length;
            Posting { row: (next_row - 1) as u32, frequency: frequency.wrapping_add(1), length }
        }));
        ensure(is_valid && next_row == u64::from(group.rows.end), "postings outside their bounds")
    }

    /// Calls `visit` with every posting in order.
    pub fn for_each(&self, mut visit: impl FnMut(Posting)) -> Result<(), Damaged> {
        let mut postings = Vec::new();
        for index in 0..self.groups.len() {
            self.decode(index, &mut postings)?;
            postings.iter().copied().for_each(&mut visit);
        }
        Ok(())
    }
}

/// Three columns: the rows skipped before each posting, its frequency less one, and its length.
fn write_group(group: &[Posting], first_row: u32, out: &mut Vec<u8>) {
    let (mut columns, mut next_row) = ([[0; GROUP_POSTINGS]; 3], first_row);
    for (at, Posting { row, frequency, length }) in group.iter().enumerate() {
        [columns[0][at], columns[1][at], columns[2][at]] = [row - next_row, frequency - 1, *length];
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

fn read_column(bytes: &mut &[u8], column: &mut [u32]) -> Result<(), Damaged> {
    if column.len() < GROUP_POSTINGS {
        return column.iter_mut().try_for_each(|number| take(bytes).map(|it| *number = it));
    }
    let bits: u8 = take(bytes)?;
    let packed = bytes.split_off(..BitPacker4x::compressed_block_size(bits));
    let packed = packed.filter(|_| bits <= 32).ok_or_else(|| Damaged::new("group too short"))?;
    BitPacker4x::new().decompress(packed, column, bits);
    Ok(())
}

/// Walks forward through a list, decoding only the groups that it stops in.
pub(crate) struct Cursor<'a> {
    list: &'a List,
    group: usize,
    /// The postings of `group`, or none if it has not been decoded.
    postings: Vec<Posting>,
}

impl<'a> Cursor<'a> {
    pub fn new(list: &'a List) -> Self {
        Self { list, group: 0, postings: Vec::new() }
    }

    /// The groups that overlap `rows`. No later call may ask for an earlier row.
    pub fn groups(&mut self, rows: &Range<u32>) -> impl Iterator<Item = &'a Group> + use<'a> {
        let groups = &self.list.groups;
        while groups.get(self.group).is_some_and(|group| group.rows.end <= rows.start) {
            self.group += 1;
            self.postings.clear();
        }
        let end = rows.end;
        groups[self.group..].iter().take_while(move |group| group.rows.start < end)
    }

    /// Calls `visit` with the postings among `rows`. No later call may ask for any but later rows.
    pub fn visit(
        &mut self,
        mut rows: Range<u32>,
        mut visit: impl FnMut(Posting),
    ) -> Result<(), Damaged> {
        while !rows.is_empty()
            && let Some(group) = self.groups(&rows).next()
        {
            if self.postings.is_empty() {
                self.list.decode(self.group, &mut self.postings)?;
            }
            let first = self.postings.partition_point(|posting| posting.row < rows.start);
            let postings = self.postings[first..].iter().copied();
            postings.take_while(|posting| posting.row < rows.end).for_each(&mut visit);
            rows.start = group.rows.end;
        }
        Ok(())
    }
}
