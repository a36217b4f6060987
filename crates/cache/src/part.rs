//! What the cache knows of a segment, and the names of the files that hold its parts.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use freshet_format::ObjectId;
use freshet_model::Name;

/// Files take whole pages, which is also the unit in which they are written.
pub(crate) const PAGE_BYTES: u64 = 4096;

/// One of the runs of blocks that make up a segment, by how much time each saves for a byte of memory.
/// A tier holds a part whole or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    /// What every search by vector scans: codes and centroids. A small segment has them in its index.
    Codes,
    /// What spares a search of long vectors most of their codes and rows, if it is in memory.
    Detail,
    /// What queries look a few blocks up in: ids, filter indexes and text indexes.
    Index,
    /// Full vectors and attributes, of which a query reads a few dozen records.
    Rows,
}

impl Part {
    pub(crate) const ALL: [Self; 4] = [Self::Codes, Self::Detail, Self::Index, Self::Rows];

    /// The part that holds `offset`, given the `range` of each. One that is not known has none.
    pub(crate) fn at<'a>(offset: u64, range: impl Fn(Self) -> &'a Range<u64>) -> Self {
        let holds = |part: &Self| range(*part).contains(&offset);
        [Self::Rows, Self::Codes, Self::Detail].into_iter().find(holds).unwrap_or(Self::Index)
    }

    /// How much of a segment belongs in memory for its queries to be fast, given the `bytes` of each part.
    /// If it has detail, the block cache does for its index, of which queries read a few blocks.
    pub fn needed_in_memory(bytes: impl Fn(Self) -> u64) -> u64 {
        let second = if bytes(Self::Detail) > 0 { Self::Detail } else { Self::Index };
        bytes(Self::Codes).saturating_add(bytes(second))
    }

    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::Codes => "codes",
            Self::Detail => "detail",
            Self::Index => "index",
            Self::Rows => "rows",
        }
    }
}

/// Where a segment is in the bucket, and how it is divided.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentRef {
    /// The id that its checksums cover.
    pub id: ObjectId,
    /// Its key in the bucket.
    pub key: Arc<str>,
    /// Its index part.
    pub index: Range<u64>,
    /// Its code part, which may be empty.
    pub codes: Range<u64>,
    /// Its detail part, which may be empty.
    pub detail: Range<u64>,
    /// Its row part.
    pub rows: Range<u64>,
}

impl SegmentRef {
    pub(crate) fn range(&self, part: Part) -> Range<u64> {
        match part {
            Part::Codes => self.codes.clone(),
            Part::Index => self.index.clone(),
            Part::Detail => self.detail.clone(),
            Part::Rows => self.rows.clone(),
        }
    }
}

/// Names a file on the cache disk, which holds one part of one segment byte for byte.
///
/// The name says all that there is to know about the file. So the disk has no catalogue that a
/// crash could leave out of step with it, and a restart needs only to list a directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileName {
    /// The segment.
    pub segment: ObjectId,
    /// Which of its parts.
    pub part: Part,
    /// Where in the segment the file's first byte belongs.
    pub start: u64,
    /// The size of the part.
    pub bytes: u64,
    /// The namespace whose segment it is.
    pub namespace: Name,
}

impl FileName {
    /// The space that the file takes.
    pub fn stored_bytes(&self) -> u64 {
        whole_pages(self.bytes)
    }

    pub(crate) fn range(&self) -> Range<u64> {
        self.start..self.start + self.bytes
    }

    /// The inverse of `to_string`.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        /// Far above any segment, and low enough that no sum of sizes overflows.
        const MAX_BYTES: u64 = 1 << 40;
        let mut fields = text.splitn(5, '-');
        let segment = ObjectId(u128::from_str_radix(fields.next()?, 16).ok()?);
        let label = fields.next()?;
        let part = Part::ALL.into_iter().find(|part| part.label() == label)?;
        let mut size = || fields.next()?.parse().ok().filter(|bytes| *bytes <= MAX_BYTES);
        let (start, bytes) = (size()?, size()?);
        let namespace = Name::new(fields.next()?).ok()?;
        Some(Self { segment, part, start, bytes, namespace }).filter(|it| it.to_string() == text)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { segment, part, start, bytes, namespace } = self;
        write!(formatter, "{:032x}-{}-{start}-{bytes}-{namespace}", segment.0, part.label())
    }
}

pub(crate) fn whole_pages(bytes: u64) -> u64 {
    bytes.div_ceil(PAGE_BYTES).saturating_mul(PAGE_BYTES)
}

pub(crate) fn length(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_name_parses_back_and_nothing_else_does() {
        let namespace =
            Name::within(Some(freshet_model::TenantId::new(1)), &"a-b.".repeat(32)).unwrap();
        let (segment, part) = (ObjectId(u128::MAX), Part::Index);
        let name = FileName { segment, part, start: 1 << 40, bytes: 1 << 40, namespace };
        assert!(name.to_string().len() <= 255, "file systems allow no more");
        assert_eq!(FileName::parse(&name.to_string()), Some(name));
        for stray in ["", "lock", "partial-7", "7-rows-0-1-a"] {
            assert_eq!(FileName::parse(stray), None);
        }
    }
}
