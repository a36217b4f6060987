//! The row table: each row's full vector and its attributes, side by side as two [records](Record).
//!
//! A query needs a few dozen rows from all over a segment. If their blocks are in memory it borrows
//! them, and otherwise it asks for just their records. Since the two records of a row are
//! neighbours, one read brings both. `crates/search/README.md` has the layout.
//!
//! A block starts with the *ends* of its rows. The same numbers are repeated in small pages among
//! the segment's indexes, so that a row can be located without its block.

#[cfg(test)]
mod tests;
mod write;

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

pub use self::write::RowWriter;
use crate::{
    Block, BlockRef, Damaged, HEADER_BYTES, ObjectId, ReadError, Reader, Record, RecordRef, Round,
    Tier,
};

/// A page has the ends of this many rows, after the end of the row before them.
const PAGE_ROWS: u32 = 2048;
const END_BYTES: usize = size_of::<u32>();
/// Rows start at multiples of this, so that a vector can be viewed where it lies.
const ROW_ALIGNMENT: usize = align_of::<f32>();

/// A block is asked for whole if at least one part in this many of it is wanted.
const WHOLE_BLOCK_DIVISOR: usize = 4;
/// A missing vector's attributes are asked for with it, in case the row is returned, if they are
/// no larger than this. Reading so much more costs less than a second read would.
const MAX_ADJOINED_DISK_BYTES: usize = 4 << 10;
const MAX_ADJOINED_BUCKET_BYTES: usize = 256 << 10;

/// One of a row's two records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowRecord {
    /// Its full vector.
    Vector,
    /// Its id and attributes.
    Attributes,
}

/// What a directory says of a row table: an entry for each block, and nothing for each row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowLayout {
    /// The size of every vector. If it is zero, rows have no such record.
    vector_bytes: u32,
    /// Each block's first row, and then the number of rows.
    first_rows: Vec<u32>,
    /// Where each block starts, and then where the last one ends.
    offsets: Vec<u64>,
    /// Where the first page of ends starts.
    ends_offset: u64,
}

/// A row whose block has been looked for.
pub struct FoundRow<'r> {
    /// Its number in the table.
    pub row: u32,
    /// The number of its block, and its place among that block's rows.
    number: usize,
    place: usize,
    block: Option<Cow<'r, Block>>,
}

impl FoundRow<'_> {
    /// The bytes that say where it lies in its block, which reading it will need first.
    #[inline]
    pub fn extent_bytes(&self) -> &[u8] {
        let ends = self.place.saturating_sub(1) * END_BYTES..(self.place + 1) * END_BYTES;
        self.block.as_ref().and_then(|block| block.get(ends)).unwrap_or_default()
    }
}

/// One segment's rows.
#[derive(Debug)]
pub struct RowTable {
    object: ObjectId,
    rows: u32,
    layout: RowLayout,
}

impl RowTable {
    /// Checks the layout of a table of `rows` rows. Reads no block.
    pub fn open(object: ObjectId, rows: u32, layout: RowLayout) -> Result<Self, Damaged> {
        let RowLayout { first_rows, offsets, .. } = &layout;
        let sizes = HEADER_BYTES as u64..=u64::from(u32::MAX);
        let sound = first_rows.first() == Some(&0)
            && first_rows.last() == Some(&rows)
            && first_rows.is_sorted_by(|left, right| left < right)
            && offsets.len() == first_rows.len()
            && offsets.is_sorted_by(|left, right| sizes.contains(&right.saturating_sub(*left)));
        if sound {
            Ok(Self { object, rows, layout })
        } else {
            Err(Damaged::new("inconsistent row table"))
        }
    }

    /// How many rows it has.
    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// The size of each row's vector.
    pub fn vector_bytes(&self) -> usize {
        self.layout.vector_bytes as usize
    }

    /// Where its rows are to be had.
    pub fn tier(&self, reader: &Reader) -> Tier {
        reader.tier(self.object, self.layout.offsets[0])
    }

    /// The blocks of rows, in order.
    pub fn blocks(&self) -> impl ExactSizeIterator<Item = BlockRef> {
        (0..self.layout.offsets.len() - 1).map(|number| self.block(number))
    }

    /// The pages that locate rows, in order.
    pub fn pages(&self) -> impl Iterator<Item = BlockRef> {
        (0..self.rows()).step_by(PAGE_ROWS as usize).map(|row| self.page_of(row))
    }

    /// Notes that some of `rows` may be read two rounds from now, so that they can be located by then.
    pub fn want_locations(&self, rows: Range<u32>, reader: &Reader) {
        for row in (rows.start / PAGE_ROWS * PAGE_ROWS..rows.end).step_by(PAGE_ROWS as usize) {
            reader.want(self.object, self.page_of(row));
        }
    }

    /// One record of `row`.
    pub fn get<'r>(
        &self,
        row: u32,
        record: RowRecord,
        reader: &'r Reader,
    ) -> Result<Record<'r>, ReadError> {
        self.read(self.find(row, reader)?, record, reader)
    }

    /// The bytes from which on finding `row` will probably read first.
    #[inline]
    pub fn layout_bytes(&self, row: u32) -> [&[u8]; 2] {
        let (RowLayout { first_rows, offsets, .. }, guess) =
            (&self.layout, self.likely_block(row.min(self.rows)));
        [first_rows[guess..].as_bytes(), offsets[guess..].as_bytes()]
    }

    /// The first half of [`Self::get`]. Each half waits for memory, so a caller with several rows
    /// gains by finding them all before it reads any.
    #[inline]
    pub fn find<'r>(&self, row: u32, reader: &'r Reader) -> Result<FoundRow<'r>, Damaged> {
        let number = self.block_number(row)?;
        let place = (row - self.layout.first_rows[number]) as usize;
        Ok(FoundRow { row, number, place, block: reader.find(self.object, self.block(number))? })
    }

    /// If the block of a `found` row is not at hand, shows `visit` the bytes that will locate it instead.
    #[inline]
    pub fn visit_location(&self, found: &FoundRow<'_>, reader: &Reader, visit: impl FnOnce(&[u8])) {
        if found.block.is_none()
            && let Ok(Some(page)) = reader.find(self.object, self.page_of(found.row))
        {
            visit(&page[(found.row % PAGE_ROWS) as usize * END_BYTES..]);
        }
    }

    /// The second half.
    #[inline]
    pub fn read<'r>(
        &self,
        found: FoundRow<'r>,
        record: RowRecord,
        reader: &'r Reader,
    ) -> Result<Record<'r>, ReadError> {
        let FoundRow { row, number, block, .. } = found;
        let Some(block) = block else { return self.get_alone(number, row, record, reader) };
        let bytes = self.locate_in_block(number, &block, row, record)?;
        Ok(Record::new(block, bytes)?)
    }

    /// Cuts ascending `rows` into the runs that share a block.
    pub fn runs<'a>(&self, mut rows: &'a [u32]) -> impl Iterator<Item = &'a [u32]> {
        std::iter::from_fn(move || {
            let first_rows = &self.layout.first_rows;
            let first = *rows.first()?;
            let end = first_rows.get(first_rows.partition_point(|&start| start <= first));
            let length = rows.iter().take_while(|&row| end.is_none_or(|end| row < end)).count();
            rows.split_off(..length)
        })
    }

    /// Visits a record of every row in one of the [runs](Self::runs), or of none if any is missing.
    pub fn visit_run(
        &self,
        run: &[u32],
        record: RowRecord,
        reader: &Reader,
        mut visit: impl FnMut(u32, &[u8]) -> Result<(), Damaged>,
    ) -> Result<(), ReadError> {
        let number = self.block_number(run[0])?;
        let block = if self.is_worth_reading_whole(number, run.len(), record) {
            Some(reader.borrow(self.object, self.block(number))?)
        } else {
            reader.find(self.object, self.block(number))?
        };
        if let Some(block) = block {
            for &row in run {
                visit(row, &block[self.locate_in_block(number, &block, row, record)?])?;
            }
            return Ok(());
        }
        let (mut round, mut records) = (Round::default(), Vec::new());
        for &row in run {
            records.extend(round.attempt(self.get_alone(number, row, record, reader))?);
        }
        round.finish()?;
        Ok(run.iter().zip(records).try_for_each(|(&row, record)| visit(row, &record))?)
    }

    /// The block that holds `row`.
    #[inline]
    pub fn block_of(&self, row: u32) -> Result<BlockRef, Damaged> {
        Ok(self.block(self.block_number(row)?))
    }

    /// Where a record of `row` lies in `block`, which is the one that holds it.
    pub fn locate(
        &self,
        block: &Block,
        row: u32,
        record: RowRecord,
    ) -> Result<Range<usize>, Damaged> {
        self.locate_in_block(self.block_number(row)?, block, row, record)
    }

    /// The rows and the bytes of the blocks that hold any of `rows`, which exist.
    pub fn blocks_around(&self, rows: Range<u32>) -> (Range<u32>, Range<u64>) {
        let RowLayout { first_rows, offsets, .. } = &self.layout;
        let first = first_rows.partition_point(|&start| start <= rows.start) - 1;
        let end = first_rows.partition_point(|&start| start < rows.end);
        (first_rows[first]..first_rows[end], offsets[first]..offsets[end])
    }

    /// Checks that every record would read the same alone as it does in its block.
    pub fn check(&self, reader: &Reader) -> Result<(), ReadError> {
        let kinds = [RowRecord::Attributes, RowRecord::Vector];
        for (number, place) in self.blocks().enumerate() {
            let block = reader.borrow(self.object, place)?;
            for row in self.rows_of(number) {
                let extent = self.locate_by_page(number, row, reader)?;
                for &record in &kinds[..1 + usize::from(self.vector_bytes() > 0)] {
                    let bytes = self.locate_in_block(number, &block, row, record)?;
                    if bytes != self.record_in(number, extent.clone(), record)? {
                        return Err(Damaged::new("a row is not where its page says").into());
                    }
                    let key = RecordRef::within(place, bytes.clone())?.record.key(self.object);
                    Block::split(key, &block[bytes.start - HEADER_BYTES..bytes.end])?;
                }
            }
        }
        Ok(())
    }

    /// Reads a record whose block is not at hand.
    fn get_alone<'r>(
        &self,
        number: usize,
        row: u32,
        record: RowRecord,
        reader: &'r Reader,
    ) -> Result<Record<'r>, ReadError> {
        let extent = self.locate_by_page(number, row, reader)?;
        let place = |record| {
            RecordRef::within(self.block(number), self.record_in(number, extent.clone(), record)?)
        };
        let found = reader.record_alone(self.object, place(record)?);
        if found.is_err() && record == RowRecord::Vector {
            let attributes = place(RowRecord::Attributes)?;
            let bytes = attributes.record.payload_bytes as usize;
            if bytes <= MAX_ADJOINED_DISK_BYTES
                || (bytes <= MAX_ADJOINED_BUCKET_BYTES && self.tier(reader) == Tier::Bucket)
            {
                let _ = reader.record_alone(self.object, attributes);
            }
        }
        found
    }

    fn is_worth_reading_whole(&self, number: usize, rows: usize, record: RowRecord) -> bool {
        let block_bytes = self.block(number).payload_bytes as usize;
        let row_bytes = block_bytes / self.rows_of(number).len();
        let record_bytes = match record {
            RowRecord::Vector => self.vector_bytes() + HEADER_BYTES,
            RowRecord::Attributes => row_bytes.saturating_sub(self.vector_bytes()),
        };
        rows.saturating_mul(record_bytes).saturating_mul(WHOLE_BLOCK_DIVISOR) >= block_bytes
    }

    #[inline]
    fn block_number(&self, row: u32) -> Result<usize, Damaged> {
        if row >= self.rows() {
            return Err(Damaged::new("row beyond the end of its segment"));
        }
        // A binary search of all would wait for memory several times.
        let (first_rows, guess) = (&self.layout.first_rows, self.likely_block(row));
        let near = guess.saturating_sub(2)..(guess + 3).min(first_rows.len() - 1);
        let is_near = first_rows[near.start] <= row && row < first_rows[near.end];
        let among = if is_near { near } else { 0..first_rows.len() };
        Ok(among.start + first_rows[among].partition_point(|&start| start <= row) - 1)
    }

    /// The number of the block that would hold `row` if all rows had one size.
    #[inline]
    fn likely_block(&self, row: u32) -> usize {
        (u64::from(row) * (self.layout.first_rows.len() as u64 - 1) / u64::from(self.rows.max(1)))
            as usize
    }

    #[inline]
    fn block(&self, number: usize) -> BlockRef {
        let (offset, end) = (self.layout.offsets[number], self.layout.offsets[number + 1]);
        BlockRef { offset, payload_bytes: (end - offset) as u32 - HEADER_BYTES as u32 }
    }

    #[inline]
    fn rows_of(&self, number: usize) -> Range<u32> {
        self.layout.first_rows[number]..self.layout.first_rows[number + 1]
    }

    fn page_of(&self, row: u32) -> BlockRef {
        let payload_bytes = |rows: u32| (rows + 1) * END_BYTES as u32;
        let stride = HEADER_BYTES as u64 + u64::from(payload_bytes(PAGE_ROWS));
        let page = row / PAGE_ROWS;
        BlockRef {
            offset: self.layout.ends_offset.saturating_add(u64::from(page) * stride),
            payload_bytes: payload_bytes(
                self.rows().saturating_sub(page * PAGE_ROWS).min(PAGE_ROWS),
            ),
        }
    }

    /// Where a record of `row` lies in its block, by the block's own ends.
    #[inline]
    fn locate_in_block(
        &self,
        number: usize,
        block: &Block,
        row: u32,
        record: RowRecord,
    ) -> Result<Range<usize>, Damaged> {
        let rows = self.rows_of(number);
        let (ends, _) = <[u32]>::ref_from_prefix_with_elems(block, rows.len())
            .map_err(|_| Damaged::new("block too short"))?;
        let place = (row - rows.start) as usize;
        let extent = self.extent(number, row, ends[place.saturating_sub(1)], ends[place]);
        self.record_in(number, extent, record)
    }

    /// Where `row` lies in its block, by its page.
    fn locate_by_page(
        &self,
        number: usize,
        row: u32,
        reader: &Reader,
    ) -> Result<Range<usize>, ReadError> {
        let page: Cow<'_, Block> = reader.borrow(self.object, self.page_of(row))?;
        let ends = &page.array::<u32>()?[(row % PAGE_ROWS) as usize..];
        Ok(self.extent(number, row, ends[0], ends[1]))
    }

    /// Where `row` lies in its block, given its end and that of the row before.
    #[inline]
    fn extent(&self, number: usize, row: u32, previous_end: u32, end: u32) -> Range<usize> {
        let rows = self.rows_of(number);
        let start = if row == rows.start { rows.len() * END_BYTES } else { previous_end as usize };
        start.next_multiple_of(ROW_ALIGNMENT)..end as usize
    }

    /// Where the payload of `record` lies, in the row that has `extent`. It is inside the block.
    #[inline]
    fn record_in(
        &self,
        number: usize,
        extent: Range<usize>,
        record: RowRecord,
    ) -> Result<Range<usize>, Damaged> {
        let vector = extent.start + HEADER_BYTES..extent.start + HEADER_BYTES + self.vector_bytes();
        let attributes = if vector.is_empty() { vector.start } else { vector.end + HEADER_BYTES };
        if attributes > extent.end || extent.end > self.block(number).payload_bytes as usize {
            return Err(Damaged::new("row outside its block"));
        }
        Ok(match record {
            RowRecord::Vector => vector,
            RowRecord::Attributes => attributes..extent.end,
        })
    }
}
