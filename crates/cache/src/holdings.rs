//! What the cache holds of one namespace, and what it knows of its segments. No I/O.
//!
//! A segment is *live* while the namespace's latest known head lists it, or while anything in this
//! process holds it: a snapshot, a running query, or a job that has yet to be published. Once it is
//! neither, it is dead, and its memory and its files are freed at the next plan.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use freshet_format::{BlockKey, BlockMap, ObjectId, Tier};
use freshet_host::Instant;
use futures::future::{BoxFuture, Shared};
use tokio::sync::Notify;

use crate::fetched::{Blocks, FetchError};
use crate::part::{FileName, Part, SegmentRef, length};
use crate::plan::{Heat, Place};
use crate::report::{Residency, State};
use crate::space::Reservation;
use crate::standby::Standby;
use crate::tiers::Keys;
use crate::whereabouts::Placed;

/// Older keys of a segment are needed only by queries that began before it was replaced.
const MAX_KEYS: usize = 4;

/// Anything whose life shows that a segment is in use.
pub type Holder = Weak<dyn Any + Send + Sync>;

/// The end of a part's way into a tier.
pub(crate) type Filling = Shared<BoxFuture<'static, Result<(), FetchError>>>;

#[derive(Default)]
pub(crate) struct Holdings {
    pub segments: BTreeMap<ObjectId, CachedSegment>,
    pub memory: Place,
    pub disk: Place,
    /// The place on disk of those of its segments that are only on standby here.
    pub standby_disk: Place,
    pub heat: Heat,
    /// Set while it is kept for another node's sake.
    pub standby: Option<Standby>,
    /// What follows it here, if anything still does.
    pub follower: Option<Holder>,
    /// When its list of segments was last known to be right. `None` if it comes from an old disk.
    pub confirmed_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct CachedSegment {
    /// Empty for a segment that is known only by its files.
    pub keys: Keys,
    pub is_listed: bool,
    pub placed: Placed,
    holders: Vec<Holder>,
    /// Until then it is too likely to be merged away to be worth writing to disk.
    pub young_until: Instant,
    parts: [CachedPart; Part::ALL.len()],
    /// The blocks of its parts that are in memory.
    pub block_map: Option<Arc<BlockMap>>,
    /// The offsets of the blocks that it has had in the block cache.
    pub loose_blocks: BTreeSet<u64>,
}

#[derive(Default)]
pub(crate) struct CachedPart {
    pub range: Range<u64>,
    pub memory: Option<InMemory>,
    pub file: Option<OnDisk>,
    pub filling: Option<(Filling, Arc<Arrival>)>,
    /// Set after the bucket failed to supply it.
    pub retry_at: Instant,
}

/// What a fill and the queries that miss its part know of each other.
pub(crate) struct Arrival {
    /// Whether it should end within seconds, so that queries may as well wait for it.
    pub is_soon: bool,
    is_awaited: AtomicBool,
    became_awaited: Notify,
}

pub(crate) struct InMemory {
    pub _reservation: Reservation,
    /// It has this memory for being young, and not for its namespace's sake.
    pub is_young: bool,
}

pub(crate) struct OnDisk {
    pub name: Arc<FileName>,
    pub _reservation: Reservation,
}

impl Arrival {
    pub(crate) fn new(is_soon: bool) -> Self {
        Self { is_soon, is_awaited: AtomicBool::new(false), became_awaited: Notify::new() }
    }

    /// Says that a query has missed the part, which makes the rest of the fill urgent.
    pub(crate) fn note_miss(&self) {
        if !self.is_awaited() {
            self.is_awaited.store(true, Ordering::Relaxed);
            self.became_awaited.notify_one();
        }
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.is_awaited.load(Ordering::Relaxed)
    }

    /// Ends at the first miss. Only the fill waits for this.
    pub(crate) async fn until_awaited(&self) {
        self.became_awaited.notified().await;
    }
}

impl Holdings {
    /// Notes where a segment is in the bucket.
    pub(crate) fn describe(&mut self, segment: &SegmentRef) -> &mut CachedSegment {
        let cached = self.segments.entry(segment.id).or_default();
        if cached.keys.first() != Some(&segment.key) {
            let older = cached.keys.iter().filter(|key| **key != segment.key);
            cached.keys = [&segment.key].into_iter().chain(older).take(MAX_KEYS).cloned().collect();
        }
        Part::ALL.into_iter().for_each(|part| cached.part_mut(part).range = segment.range(part));
        cached
    }

    /// Makes these the listed segments.
    pub(crate) fn list(&mut self, segments: &[SegmentRef]) {
        self.segments.values_mut().for_each(|segment| segment.is_listed = false);
        segments.iter().for_each(|segment| self.describe(segment).is_listed = true);
    }

    pub(crate) fn listed(&self) -> impl Iterator<Item = &CachedSegment> {
        self.segments.values().filter(|segment| segment.is_wanted())
    }

    /// Whether this process has the namespace open in any way.
    pub(crate) fn is_held(&self) -> bool {
        self.segments.values().any(CachedSegment::is_held)
    }

    pub(crate) fn is_followed(&self) -> bool {
        self.follower.as_ref().is_some_and(|it| it.strong_count() > 0)
    }

    /// Whether there is nothing to remember of the namespace.
    pub(crate) fn is_unused(&self) -> bool {
        self.segments.is_empty()
    }

    /// Whether any part is in memory or on disk, or on its way there.
    pub(crate) fn has_parts(&self) -> bool {
        let mut parts = self.segments.values().flat_map(|segment| &segment.parts);
        parts.any(|part| part.memory.is_some() || part.file.is_some() || part.filling.is_some())
    }

    /// The size of that part of the listed segments, counting only those that `counts`.
    pub(crate) fn bytes(&self, part: Part, counts: impl Fn(&CachedPart) -> bool) -> u64 {
        let parts = self.listed().map(|segment| segment.part(part)).filter(|part| counts(part));
        parts.map(CachedPart::bytes).fold(0, u64::saturating_add)
    }

    /// The size of that part of the segments that are being prepared, where that is only on disk.
    pub(crate) fn unpublished_bytes_off_memory(&self, part: Part) -> u64 {
        let new = self.segments.values().filter(|it| it.is_unpublished());
        let parts = new.map(|it| it.part(part)).filter(|it| it.tier() == Tier::Disk);
        parts.map(CachedPart::bytes).fold(0, u64::saturating_add)
    }

    pub(crate) fn note_uses(&mut self, queries: u64, writes: u64) {
        self.heat.0 += queries as f64 + writes as f64;
        for Place { rent, .. } in [&mut self.memory, &mut self.disk] {
            rent.queries = rent.queries.saturating_add(queries);
            rent.writes = rent.writes.saturating_add(writes);
        }
    }

    /// Counts as many queries as it lacks of this `heat`.
    pub(crate) fn raise_heat(&mut self, heat: f64) {
        self.note_uses((heat - self.heat.0).round() as u64, 0);
    }

    pub(crate) fn note_requests(&mut self, requests: u64) {
        for Place { rent, .. } in [&mut self.memory, &mut self.disk] {
            rent.requests = rent.requests.saturating_add(requests);
        }
    }

    /// Whether either tier is to hold that part of the `segment`, which must be live.
    pub(crate) fn wants(&self, segment: ObjectId, part: Part) -> bool {
        match self.segments.get(&segment).filter(|it| it.is_live()) {
            Some(it) if it.placed.is_on_standby() => self.standby_disk.level.includes(part),
            Some(_) => self.memory.level.includes(part) || self.disk.level.includes(part),
            None => false,
        }
    }

    /// Whether the `segment` is kept here only for another node's sake.
    pub(crate) fn is_on_standby(&self, segment: ObjectId) -> bool {
        self.standby.is_some()
            || self.segments.get(&segment).is_some_and(|it| it.placed.is_on_standby())
    }

    /// As [`Self::bytes`], for the segments of a spread namespace that are on standby.
    pub(crate) fn standby_bytes(&self, part: Part, counts: impl Fn(&CachedPart) -> bool) -> u64 {
        let segments = self.segments.values().filter(|it| it.placed.is_on_standby());
        let parts = segments.map(|segment| segment.part(part)).filter(|part| counts(part));
        parts.map(CachedPart::bytes).fold(0, u64::saturating_add)
    }

    pub(crate) fn residency(&self) -> Residency {
        let state = self.listed().map(CachedSegment::state).min().unwrap_or(State::Memory);
        let sum = |counts: fn(&CachedPart) -> bool| {
            Part::ALL.map(|part| self.bytes(part, counts)).into_iter().fold(0, u64::saturating_add)
        };
        let [code_bytes, detail_bytes, index_bytes, row_bytes] =
            Part::ALL.map(|it| self.bytes(it, |_| true));
        let needed =
            |segment: &CachedSegment| Part::needed_in_memory(|it| segment.part(it).bytes());
        Residency {
            state,
            memory_demand_bytes: self.listed().map(needed).fold(0, u64::saturating_add),
            index_bytes: index_bytes.saturating_add(code_bytes),
            row_bytes: row_bytes.saturating_add(detail_bytes),
            memory_bytes: sum(|part| part.memory.is_some()),
            disk_bytes: sum(|part| part.file.is_some()),
            heat: self.heat.0,
        }
    }
}

impl CachedSegment {
    pub(crate) fn part(&self, part: Part) -> &CachedPart {
        &self.parts[part as usize]
    }

    pub(crate) fn part_mut(&mut self, part: Part) -> &mut CachedPart {
        &mut self.parts[part as usize]
    }

    /// The part that holds `offset`.
    fn part_at(&self, offset: u64) -> Part {
        Part::at(offset, |part| &self.part(part).range)
    }

    pub(crate) fn hold(&mut self, holder: Holder) {
        self.holders.retain(|holder| holder.strong_count() > 0);
        self.holders.push(holder);
    }

    pub(crate) fn is_held(&self) -> bool {
        self.holders.iter().any(|holder| holder.strong_count() > 0)
    }

    /// Whether it belongs in whichever tiers its namespace has a place in.
    pub(crate) fn is_wanted(&self) -> bool {
        self.placed.is_wanted(self.is_listed)
    }

    /// Whether it was [prepared](crate::NamespaceCache::prepare) here, and no new query reads it.
    pub(crate) fn is_unpublished(&self) -> bool {
        !self.is_wanted() && !self.placed.is_on_standby() && self.young_until != Instant::default()
    }

    pub(crate) fn state(&self) -> State {
        match Part::ALL.map(|part| self.part(part).tier()) {
            [Tier::Bucket, ..] | [_, _, Tier::Bucket, _] => State::Cold,
            [.., Tier::Bucket] => State::Index,
            [Tier::Memory, Tier::Memory, Tier::Memory, Tier::Memory] => State::Memory,
            _ => State::Disk,
        }
    }

    pub(crate) fn is_live(&self) -> bool {
        self.is_listed || self.is_held()
    }

    pub(crate) fn is_filling(&self) -> bool {
        self.parts.iter().any(|part| part.filling.is_some())
    }

    /// Adds a part's blocks. A block map never changes, so this makes a new one.
    pub(crate) fn add_to_memory(&mut self, part: Part, blocks: Blocks, memory: InMemory) {
        let held = self.block_map.iter().flat_map(|block_map| block_map.iter().cloned());
        let added = blocks.into_iter().map(|(key, block)| (key.offset, block));
        self.block_map = Some(Arc::new(added.chain(held).collect()));
        self.part_mut(part).memory = Some(memory);
    }

    pub(crate) fn remove_from_memory(&mut self, part: Part) {
        if self.part_mut(part).memory.take().is_none() {
            return;
        }
        let old = self.block_map.take().unwrap_or_default();
        let kept = old.iter().filter(|(offset, _)| self.part_at(*offset) != part);
        let kept: BlockMap = kept.cloned().collect();
        self.block_map = (!kept.is_empty()).then(|| Arc::new(kept));
    }

    /// Forgets which blocks of `range` are in the block cache, and gives their keys.
    pub(crate) fn take_loose(&mut self, object: ObjectId, range: Range<u64>) -> Vec<BlockKey> {
        let offsets = self.loose_blocks.extract_if(range, |_| true);
        offsets.map(|offset| BlockKey { object, offset }).collect()
    }
}

impl CachedPart {
    pub(crate) fn bytes(&self) -> u64 {
        length(&self.range)
    }

    pub(crate) fn file_name(&self) -> Option<&Arc<FileName>> {
        self.file.as_ref().map(|file| &file.name)
    }

    pub(crate) fn arrival(&self) -> Option<&Arc<Arrival>> {
        self.filling.as_ref().map(|(_, arrival)| arrival)
    }

    /// The fastest tier that has it.
    pub(crate) fn tier(&self) -> Tier {
        if self.memory.is_some() || self.range.is_empty() {
            Tier::Memory
        } else if self.file.is_some() {
            Tier::Disk
        } else {
            Tier::Bucket
        }
    }
}
