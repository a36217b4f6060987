//! Walks forward through a posting list, decoding only the groups that it stops in.
//!
//! Rows that it gives always ascend within their group's bounds, even if the list is forged.

use std::borrow::Cow;
use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use freshet_format::Damaged;

use super::lengths::Lengths;
use super::list::{GROUP_POSTINGS, List, Posting, take};
use crate::blocks::ensure;

/// Roughly what it takes to move a posting into another list.
const REWRITTEN_POSTING_NANOS: u64 = 20;
/// Gaps of up to this many bits cannot add up to a wrap of `u32` within one group.
const MAX_SAFE_GAP_BITS: u8 = (u32::BITS - 1 - GROUP_POSTINGS.ilog2()) as u8;

pub(crate) struct Cursor<'a> {
    list: &'a List,
    /// The first group that does not end before the rows last asked for.
    group: usize,
    /// The group that `rows` holds, and how many postings it has. The rest of `rows` is `u32::MAX`.
    decoded: Option<usize>,
    count: usize,
    rows: [u32; GROUP_POSTINGS],
    /// That group's bytes and where its frequencies start, until they are first needed.
    pending: Option<(Cow<'a, [u8]>, usize)>,
    frequencies: [u32; GROUP_POSTINGS],
}

impl<'a> Cursor<'a> {
    pub fn new(list: &'a List) -> Self {
        let (rows, frequencies) = ([0; GROUP_POSTINGS], [0; GROUP_POSTINGS]);
        Self { list, group: 0, decoded: None, count: 0, rows, pending: None, frequencies }
    }

    /// Calls `visit` with the rows of each group in turn.
    pub fn for_each_group(mut self, mut visit: impl FnMut(&[u32])) -> Result<(), Damaged> {
        (0..self.list.groups().len()).try_for_each(|group| self.rows(group).map(&mut visit))
    }

    /// Appends all its postings, without positions, so that another list can be made of them.
    pub fn read_postings(
        mut self,
        lengths: &Lengths,
        out: &mut Vec<Posting>,
    ) -> Result<(), Damaged> {
        for group in 0..self.list.groups().len() {
            let (rows, frequencies) = self.decode(group)?;
            freshet_governor::spend(rows.len() as u64 * REWRITTEN_POSTING_NANOS);
            out.extend(rows.iter().zip(frequencies).map(|(&row, &frequency)| {
                // Only a forged list has a frequency of 0.
                Posting {
                    row,
                    frequency: frequency.max(1),
                    length: lengths.get(row),
                    position_bytes: 0,
                }
            }));
        }
        Ok(())
    }

    pub fn list(&self) -> &'a List {
        self.list
    }

    /// The groups that overlap `rows`. No later call may ask for an earlier row.
    #[inline]
    pub fn groups(&mut self, rows: &Range<u32>) -> Range<usize> {
        self.group = self.list.group_reaching(rows.start, self.group);
        let last = self.list.group_reaching(rows.end - 1, self.group);
        self.group..self.list.groups().len().min(last + 1)
    }

    /// The rows of the group at `index`.
    #[inline]
    pub fn rows(&mut self, index: usize) -> Result<&[u32], Damaged> {
        if self.decoded != Some(index) {
            self.read_rows(index)?;
        }
        Ok(&self.rows[..self.count])
    }

    /// The rows of the group at `index`, and their frequencies.
    #[inline]
    pub fn decode(&mut self, index: usize) -> Result<(&[u32], &[u32]), Damaged> {
        self.rows(index)?;
        if self.pending.is_some() {
            self.read_frequencies()?;
        }
        Ok((&self.rows[..self.count], &self.frequencies[..self.count]))
    }

    /// The group at `index`, ready for rows to be looked up.
    #[inline]
    pub fn frequencies(&mut self, index: usize) -> Result<Frequencies<'_>, Damaged> {
        self.decode(index)?;
        Ok(Frequencies { rows: &self.rows, frequencies: &self.frequencies })
    }

    /// If the list has `row`, its group and its place there. No later call may ask for an earlier row.
    #[inline]
    pub fn seek(&mut self, row: u32) -> Result<Option<(usize, usize)>, Damaged> {
        self.group = self.list.group_reaching(row, self.group);
        if self.group == self.list.groups().len() {
            return Ok(None);
        }
        self.rows(self.group)?;
        let place = place_of(&self.rows, row);
        Ok((self.rows[place] == row).then_some((self.group, place)))
    }

    /// How often `row` holds the term, which may be never. No later call may ask for an earlier row.
    #[inline]
    pub fn frequency(&mut self, row: u32) -> Result<u32, Damaged> {
        let Some((group, place)) = self.seek(row)? else { return Ok(0) };
        Ok(self.decode(group)?.1[place])
    }

    fn read_rows(&mut self, index: usize) -> Result<(), Damaged> {
        // Each posting takes a few nanoseconds to decode and score.
        freshet_governor::spend(4 * GROUP_POSTINGS as u64);
        let (bounds, stored) = (self.list.rows_of(index), self.list.bytes_of(index)?);
        let mut bytes = &stored[..];
        self.decoded = None;
        self.count = GROUP_POSTINGS.min(self.list.count as usize - index * GROUP_POSTINGS);
        let mut may_wrap = true;
        if self.count == GROUP_POSTINGS {
            let (bits, packed) = take_packed(&mut bytes)?;
            let previous = bounds.start.checked_sub(1);
            BitPacker4x::new().decompress_strictly_sorted(previous, packed, &mut self.rows, bits);
            may_wrap = bits > MAX_SAFE_GAP_BITS;
        } else {
            let mut next_row = bounds.start;
            for row in &mut self.rows[..self.count] {
                *row = next_row.wrapping_add(take(&mut bytes)?);
                next_row = row.wrapping_add(1);
            }
            self.rows[self.count..].fill(u32::MAX);
        }
        let rows = &self.rows[..self.count];
        let ascend = !may_wrap || rows.is_sorted_by(|low, high| low < high);
        let fit = rows[0] >= bounds.start && rows[self.count - 1] == bounds.end - 1;
        ensure(ascend && fit, "postings outside their bounds")?;
        let frequencies_start = stored.len() - bytes.len();
        self.pending = Some((stored, frequencies_start));
        self.decoded = Some(index);
        Ok(())
    }

    fn read_frequencies(&mut self) -> Result<(), Damaged> {
        let Some((stored, start)) = &self.pending else { return Ok(()) };
        let mut bytes = &stored[*start..];
        if self.count == GROUP_POSTINGS {
            let (bits, packed) = take_packed(&mut bytes)?;
            BitPacker4x::new().decompress(packed, &mut self.frequencies, bits);
        } else {
            for frequency in &mut self.frequencies[..self.count] {
                *frequency = take(&mut bytes)?;
            }
        }
        self.frequencies.iter_mut().for_each(|less_one| *less_one = less_one.wrapping_add(1));
        self.pending = None;
        Ok(())
    }
}

/// One decoded group.
pub(crate) struct Frequencies<'a> {
    rows: &'a [u32; GROUP_POSTINGS],
    frequencies: &'a [u32; GROUP_POSTINGS],
}

impl Frequencies<'_> {
    /// How often `row` holds the term, which may be never.
    #[inline]
    pub fn of(&self, row: u32) -> u32 {
        let place = place_of(self.rows, row);
        self.frequencies[place] * u32::from(self.rows[place] == row)
    }
}

/// Where `row` is among the ascending `rows`, if it is there at all. It takes no branch.
#[inline]
fn place_of(rows: &[u32; GROUP_POSTINGS], row: u32) -> usize {
    let mut place = 0;
    for step in (0..GROUP_POSTINGS.ilog2()).rev() {
        let further = place + (1 << step);
        place = std::hint::select_unpredictable(rows[further] <= row, further, place);
    }
    place
}

/// The width and the bytes of a full group's column, which are taken off the front of `bytes`.
#[inline]
fn take_packed<'a>(bytes: &mut &'a [u8]) -> Result<(u8, &'a [u8]), Damaged> {
    let bits: u8 = take(bytes)?;
    let packed = bytes.split_off(..BitPacker4x::compressed_block_size(bits));
    Ok((bits, packed.filter(|_| bits <= 32).ok_or_else(|| Damaged::new("group too short"))?))
}
