//! Which node holds each segment of a spread namespace, and how much a node can hold.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_cache::{Load, Part, State};
use freshet_cluster::Incarnation;
use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_search::SegmentInfo;
use serde::{Deserialize, Serialize};

/// However small the caches, less than this is read from the bucket about as quickly as from peers.
const MIN_CAPACITY_BYTES: u64 = 64 << 20;
/// However large they are, a busy node takes too long to search more rows than this.
const CAPACITY_ROWS: u64 = 32_000_000;

/// The owner's plan for one namespace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The owner's epoch, and its count of layouts. A node keeps the greatest.
    pub serial: (u32, u64),
    /// The heat by which holders' caches are to rank it, if it is in use.
    pub heat: Option<f64>,
    /// In the order of their contents' ids.
    pub segments: Vec<Placement>,
    /// Holders must watch for its revocation too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption: freshet_model::Encryption,
}

/// One segment's place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Placement {
    pub info: SegmentInfo,
    /// If not, it has just been built.
    pub is_published: bool,
    /// `None` for a small one, which each replica caches and searches itself.
    pub holder: Option<Incarnation>,
    /// How much of it the holder last said that it had.
    pub state: State,
    /// A node that is caching it, so as to become its holder.
    pub next: Option<Incarnation>,
    /// A node that keeps a copy on its disk, and is asked if the holder fails. With it, how much of that it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<(Incarnation, State)>,
    /// When this owner first saw that move.
    #[serde(skip)]
    pub moving_since: Option<Instant>,
}

/// One node's part of a spread namespace, for operators.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartStatus {
    /// The node.
    pub holder: Incarnation,
    /// How many segments it searches.
    pub segments: usize,
    /// Their size.
    pub bytes: u64,
    /// Where the least cached of them is.
    pub state: State,
}

impl Layout {
    pub(crate) fn get(&self, contents: ObjectId) -> Option<&Placement> {
        let place = self.segments.binary_search_by_key(&contents, |it| it.info.contents);
        place.ok().map(|place| &self.segments[place])
    }

    pub(crate) fn holder(&self, contents: ObjectId) -> Option<Incarnation> {
        self.get(contents)?.holder
    }

    /// A node other than `lost` that has at least the segment's index.
    pub(crate) fn substitute(&self, contents: ObjectId, lost: Incarnation) -> Option<Incarnation> {
        self.get(contents)?.nodes_with(State::Index).find(|node| *node != lost)
    }

    pub(crate) fn has_holders(&self) -> bool {
        self.segments.iter().any(|it| it.holder.is_some())
    }

    /// The small segments count as the `owner`'s.
    pub(crate) fn parts(&self, owner: Incarnation) -> Vec<PartStatus> {
        let mut parts = BTreeMap::new();
        for placement in self.segments.iter().filter(|it| it.is_published) {
            let holder = placement.holder.unwrap_or(owner);
            let empty = PartStatus { holder, segments: 0, bytes: 0, state: State::Memory };
            let part = parts.entry(holder).or_insert(empty);
            part.segments += 1;
            part.bytes += placement.info.bytes;
            part.state = part.state.min(placement.state);
        }
        parts.into_values().collect()
    }
}

impl Placement {
    /// Its holder and then its standby, as far as each has at `least` so much of it.
    pub(crate) fn nodes_with(&self, least: State) -> impl Iterator<Item = Incarnation> {
        let copies = self.holder.map(|holder| (holder, self.state)).into_iter().chain(self.standby);
        copies.filter(move |(_, state)| *state >= least).map(|(node, _)| node)
    }

    pub(crate) fn new(info: SegmentInfo, is_published: bool) -> Self {
        Self {
            info,
            is_published,
            holder: None,
            state: State::Cold,
            next: None,
            standby: None,
            moving_since: None,
        }
    }
}

/// The most of one namespace that a node can serve warm.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Capacity {
    /// For what [belongs in memory](Part::needed_in_memory).
    pub index_bytes: u64,
    /// Rows may be on its disk.
    pub bytes: u64,
}

impl Capacity {
    /// That of caches with this `load`, or the operator's `limit_bytes` if that is less.
    pub(crate) fn of(load: Load, limit_bytes: u64) -> Self {
        let index_bytes = load.memory.capacity_bytes.max(MIN_CAPACITY_BYTES);
        Self { index_bytes, bytes: load.disk.capacity_bytes.max(index_bytes).min(limit_bytes) }
    }

    /// The share of it that a segment takes, by whichever measure is tightest.
    pub(crate) fn share(self, info: &SegmentInfo) -> f64 {
        let of = |amount: u64, capacity: u64| amount as f64 / capacity.max(1) as f64;
        let length = |range: Range<u64>| range.end.saturating_sub(range.start);
        let needed_bytes = Part::needed_in_memory(|part| match part {
            Part::Codes => length(info.code_part()),
            Part::Detail => length(info.detail_part()),
            Part::Index => length(info.code_part().end..info.bytes),
            Part::Rows => length(info.row_part()),
        });
        of(needed_bytes, self.index_bytes)
            .max(of(info.bytes, self.bytes))
            .max(of(info.rows.into(), CAPACITY_ROWS))
    }
}
