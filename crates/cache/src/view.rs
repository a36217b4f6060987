//! What queries see of a namespace's [holdings](Holdings): where each segment's parts are. No I/O.
//!
//! The holdings are behind a lock that the keeper takes several times a second, on a thread of low
//! priority. A query that met it there could wait for a whole time slice, and so would everything
//! else on the query's thread. So queries read an immutable copy, which is replaced on each change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use freshet_format::{Block, BlockMap, ObjectId, Outline, Tier};

use crate::holdings::{Arrival, CachedPart, CachedSegment, Holdings};
use crate::part::{FileName, Part};
use crate::tiers::Keys;

#[derive(Default)]
pub(crate) struct View {
    pub segments: BTreeMap<ObjectId, SegmentView>,
    pub has_parts_only_on_disk: bool,
    pub has_rows_only_in_bucket: bool,
}

pub(crate) struct SegmentView {
    pub keys: Keys,
    pub block_map: Option<Arc<BlockMap>>,
    parts: [PartView; Part::ALL.len()],
    is_unpublished: bool,
}

pub(crate) struct PartView {
    range: Range<u64>,
    pub tier: Tier,
    pub file: Option<Arc<FileName>>,
    /// Set while it is on its way to a faster tier.
    pub arrival: Option<Arc<Arrival>>,
}

impl View {
    pub(crate) fn of(holdings: &Holdings) -> Self {
        let segments = holdings.segments.iter().map(|(id, it)| (*id, SegmentView::of(it)));
        let mut parts =
            holdings.segments.values().flat_map(|it| Part::ALL.map(|part| it.part(part)));
        let has_parts_only_on_disk = parts.any(|part| part.tier() == Tier::Disk);
        let mut published = holdings.segments.values().filter(|it| !it.is_unpublished());
        let has_rows_only_in_bucket =
            published.any(|it| it.part(Part::Rows).tier() == Tier::Bucket);
        Self { segments: segments.collect(), has_parts_only_on_disk, has_rows_only_in_bucket }
    }

    /// Whether this is still what [`Self::of`] would give. It allocates nothing.
    pub(crate) fn shows(&self, holdings: &Holdings) -> bool {
        let mut pairs = self.segments.iter().zip(&holdings.segments);
        self.segments.len() == holdings.segments.len()
            && pairs.all(|((id, seen), (actual_id, actual))| id == actual_id && seen.shows(actual))
    }
}

impl SegmentView {
    fn of(segment: &CachedSegment) -> Self {
        Self {
            keys: segment.keys.clone(),
            block_map: segment.block_map.clone(),
            parts: Part::ALL.map(|part| PartView::of(segment.part(part))),
            is_unpublished: segment.is_unpublished(),
        }
    }

    fn shows(&self, segment: &CachedSegment) -> bool {
        Arc::ptr_eq(&self.keys, &segment.keys)
            && self.is_unpublished == segment.is_unpublished()
            && is_same(self.block_map.as_ref(), segment.block_map.as_ref())
            && Part::ALL.into_iter().all(|part| self.part(part).shows(segment.part(part)))
    }

    pub(crate) fn part(&self, part: Part) -> &PartView {
        &self.parts[part as usize]
    }

    /// Whether a search needs nothing but rows from the bucket.
    pub(crate) fn is_searchable(&self) -> bool {
        [Part::Codes, Part::Index].into_iter().all(|part| self.part(part).tier != Tier::Bucket)
    }

    /// The part that holds `offset`.
    pub(crate) fn part_at(&self, offset: u64) -> Part {
        Part::at(offset, |part| &self.part(part).range)
    }

    pub(crate) fn outline(&self) -> Outline {
        Outline { block_map: self.block_map.clone(), unkept: self.unkept() }
    }

    /// Its rows, if they are on disk. What is read of those never enters the block cache.
    pub(crate) fn unkept(&self) -> Range<u64> {
        let rows = self.part(Part::Rows);
        if rows.tier == Tier::Disk { rows.range.clone() } else { 0..0 }
    }

    pub(crate) fn mapped_block(&self, offset: u64) -> Option<Block> {
        self.block_map.as_ref()?.get(offset).cloned()
    }
}

impl PartView {
    fn of(part: &CachedPart) -> Self {
        Self {
            range: part.range.clone(),
            tier: part.tier(),
            file: part.file_name().cloned(),
            arrival: part.arrival().cloned(),
        }
    }

    fn shows(&self, part: &CachedPart) -> bool {
        self.range == part.range
            && self.tier == part.tier()
            && is_same(self.file.as_ref(), part.file_name())
            && is_same(self.arrival.as_ref(), part.arrival())
    }
}

fn is_same<T>(left: Option<&Arc<T>>, right: Option<&Arc<T>>) -> bool {
    left.map(Arc::as_ptr) == right.map(Arc::as_ptr)
}
