//! What a node reads of a namespace's segments as it opens them, knowing only the head.
//!
//! These reads go beside the claim, so they cost no round trip, and each [`Depth`] saves the first
//! request one more. A round ends only when every segment has what it needs, so all are read to the
//! same depth: to read one further would cost bytes and save nothing.

use std::ops::Range;

use freshet_format::ObjectId;

use super::SegmentInfo;

/// A namespace up to this size is read whole. That is 15,000 rows of 768 dimensions.
const MAX_WHOLE_BYTES: u64 = 64 << 20;
/// One of many is read whole only if that takes a request or two.
const MAX_WHOLE_PART_BYTES: u64 = 4 << 20;
/// Beyond this, moving and verifying the bytes takes longer than the round trip that they save.
const MAX_INDEX_BYTES: u64 = 192 << 20;
/// Codes are asked for in ranges of about one request, so that each is verified as it arrives.
const CODE_RANGE_BYTES: u64 = 2 << 20;
// Reading everything must not be allowed where reading only the indexes would not be.
const _: () = assert!(MAX_WHOLE_BYTES <= MAX_INDEX_BYTES);

/// What a namespace is opened for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// A write that reads no rows, or anything else that needs at most their ids.
    #[default]
    Write,
    /// A query across namespaces, which opens many at once and returns rows of only a few.
    Part,
    /// The same with keywords.
    KeywordPart,
    /// A query, or a write with patches, conditions or a filter.
    Query,
    /// A query with keywords, whose lists may be anywhere in the index.
    Keywords,
}

/// How much of a segment is read. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Depth {
    Directory,
    Ids,
    /// A search then reads codes, and then rows.
    Front,
    /// A search then reads rows.
    Codes,
    /// So does a search for keywords.
    Index,
    Whole,
}

/// The whole-block ranges to read of `segments`, by their contents' ids. Beyond the directories they
/// come to at most `allowance_bytes`.
pub fn ranges_to_open(
    segments: &[SegmentInfo],
    purpose: Purpose,
    allowance_bytes: u64,
) -> Vec<(ObjectId, Range<u64>)> {
    let to_depth = |depth| -> Vec<_> {
        let of = |info: &SegmentInfo| {
            let contents = info.contents;
            ranges(info, depth).into_iter().map(move |range| (contents, range))
        };
        segments.iter().flat_map(of).collect()
    };
    let depths: &[_] = match purpose {
        Purpose::Write => &[Depth::Ids],
        Purpose::Part | Purpose::Query => &[Depth::Whole, Depth::Codes, Depth::Front, Depth::Ids],
        Purpose::KeywordPart | Purpose::Keywords => {
            &[Depth::Whole, Depth::Index, Depth::Codes, Depth::Front, Depth::Ids]
        }
    };
    let affordable = depths.iter().find_map(|&depth| {
        let limit = match (depth, purpose) {
            (Depth::Whole, Purpose::Part | Purpose::KeywordPart) => MAX_WHOLE_PART_BYTES,
            (Depth::Whole, _) => MAX_WHOLE_BYTES,
            _ => MAX_INDEX_BYTES,
        };
        let ranges = to_depth(depth);
        let sizes = ranges.iter().map(|(_, range)| range.end.saturating_sub(range.start));
        (sizes.fold(0, u64::saturating_add) <= limit.min(allowance_bytes)).then_some(ranges)
    });
    affordable.unwrap_or_else(|| to_depth(Depth::Directory))
}

fn ranges(info: &SegmentInfo, depth: Depth) -> Vec<Range<u64>> {
    let front = &info.front;
    match depth {
        Depth::Directory => vec![info.directory.range()],
        Depth::Ids => front.for_writes.clone(),
        Depth::Front => front.for_queries.clone(),
        Depth::Codes => {
            let Range { start, end } = front.codes;
            let stride = u64::from(front.code_block_bytes).max(1);
            // Codes too large to be read are left as one range, since they are only measured.
            let step = match end.saturating_sub(start) {
                ..=MAX_INDEX_BYTES => (CODE_RANGE_BYTES / stride).max(1) * stride,
                all => all,
            };
            let starts = (start..end).step_by(step as usize);
            let codes = starts.map(|start| start..end.min(start.saturating_add(step)));
            front.for_queries.iter().cloned().chain(codes).collect()
        }
        Depth::Index => {
            let (mut all, index) = (ranges(info, Depth::Codes), info.index_part());
            all.sort_by_key(|range| range.start);
            let starts = std::iter::once(index.start).chain(all.iter().map(|range| range.end));
            let ends = all.iter().map(|range| range.start).chain([index.end]);
            let gaps =
                starts.zip(ends).map(|(start, end)| start.max(index.start)..end.min(index.end));
            all.extend(Vec::from_iter(gaps.filter(|gap| !gap.is_empty())));
            all
        }
        Depth::Whole => std::iter::once(0..info.bytes).collect(),
    }
}
