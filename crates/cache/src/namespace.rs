//! The cache as one namespace sees it. It makes no difference whether this node owns the namespace.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshet_format::{Block, BlockKey, BlockRef, ObjectId, Reader, RecordRef};
use freshet_host::Share;
use futures::future::try_join_all;

use crate::entry::Entry;
use crate::fetch;
use crate::fetched::{FetchError, Fetched};
use crate::holdings::Holder;
use crate::keeper::{Occasion, evict, start_fills};
use crate::part::{Part, SegmentRef, length};
use crate::plan::{Heat, Level, Rent};
use crate::report::{Residency, State};
use crate::standby::{STANDBY_KEPT_FOR, Standby};
use crate::whereabouts::Whereabouts;

/// How long a new segment is kept off the disk if there is memory for it. Under steady writes most
/// are merged away sooner. It is also what a crash can cost the disk cache.
const YOUTH: Duration = Duration::from_secs(30);
/// A new segment that is cached more slowly than this is published all the same, so that a slow disk
/// cannot hold up indexing.
const MIN_PREPARING_TIME: Duration = Duration::from_secs(5);
const MIN_PREPARING_BYTES_PER_SECOND: u64 = 20 << 20;
/// That time runs only while the path to the bucket is sound, which is looked at no more often than this.
const MIN_PREPARING_STEP: Duration = Duration::from_millis(100);

/// A handle on one namespace's share of the cache. Cheap to clone.
#[derive(Clone)]
pub struct NamespaceCache(pub(crate) Arc<Entry>);

impl NamespaceCache {
    /// A reader of the blocks in memory. Costs no allocation.
    pub fn reader(&self) -> Reader {
        Reader::new(self.0.clone())
    }

    /// Counts a query towards the namespace's place in the cache.
    pub fn note_query(&self) {
        if self.0.new_queries.fetch_add(1, Ordering::Relaxed) == 0 {
            self.0.tiers.note_use();
            self.0.tenant.store(Share::current().tenant.0, Ordering::Relaxed);
        }
    }

    /// Counts queries that were refused in the same way. It takes a lock, so it is for many at a time.
    pub fn note_refusals(&self, count: u64) {
        if count > 0 {
            self.0.holdings_mut().note_uses(count, 0);
        }
    }

    /// How many reads its fetches have made of the disk since this was last asked.
    pub fn take_disk_reads(&self) -> u64 {
        self.0.disk_reads.swap(0, Ordering::Relaxed)
    }

    /// Leaves the namespace out of the node's [own load](crate::Cache::own_load) while `follower` lives.
    pub fn count_as_followed(&self, follower: Holder) {
        self.0.holdings_mut().follower = Some(follower);
    }

    /// Ranks the namespace as idle, so that any other may have its room.
    pub fn give_way(&self) {
        self.0.new_queries.store(0, Ordering::Relaxed);
        self.0.holdings_mut().heat = Heat::default();
    }

    /// Says which segments the namespace now has. Any others leave the cache once nothing holds them.
    pub fn set_segments(&self, segments: &[SegmentRef]) {
        self.0.tiers.note_use();
        let mut holdings = self.0.holdings_mut();
        holdings.list(segments);
        holdings.confirmed_at = Some(self.0.tiers.host.now());
        // It is being opened here, so the queries that its owner had are about to come.
        if let Some(standby) = holdings.standby.take() {
            holdings.raise_heat(standby.heat.0);
        }
    }

    /// As [`Self::set_segments`], on the word of a node that holds this much of the namespace. While
    /// it is in use `there`, the same parts are kept on disk here, in room that is spare. It does
    /// nothing if the namespace is open here.
    pub fn stand_by(&self, segments: &[SegmentRef], there: &Residency) {
        let (now, mut holdings) = (self.0.tiers.host.now(), self.0.holdings_mut());
        if holdings.is_held() {
            return;
        }
        holdings.list(segments);
        // That node may have been replaced, so its word does not put off the next look at the head.
        if !holdings.has_parts() {
            holdings.confirmed_at = Some(now);
        }
        let level = if there.state >= State::Disk { Level::Everything } else { Level::Index };
        let standby = Standby { level, heat: Heat(there.heat), until: now + STANDBY_KEPT_FOR };
        holdings.standby = there.is_in_use().then_some(standby);
    }

    /// Drops the segments that a head no longer lists, and learns of no new ones. It does nothing if
    /// the namespace is open here, because the head may then be out of date.
    pub fn retain_segments(&self, listed: &[ObjectId]) {
        let mut holdings = self.0.holdings_mut();
        if !holdings.is_held() {
            holdings.segments.iter_mut().for_each(|(id, it)| it.is_listed &= listed.contains(id));
            holdings.confirmed_at = Some(self.0.tiers.host.now());
        }
    }

    /// Says where each segment of a spread namespace belongs, and [holds](Self::hold) them all.
    pub fn set_whereabouts(&self, segments: &[(SegmentRef, Whereabouts)], holder: &Holder) {
        let (now, mut holdings) = (self.0.tiers.host.now(), self.0.holdings_mut());
        holdings.standby = None;
        let named = BTreeSet::from_iter(segments.iter().map(|(segment, _)| segment.id));
        for (_, gone) in holdings.segments.iter_mut().filter(|(id, _)| !named.contains(id)) {
            // Without a replica here, nothing else would ever take it off the list.
            gone.is_listed &= gone.is_held();
            if gone.placed.whereabouts != Whereabouts::Elsewhere {
                gone.placed.set(Whereabouts::WithReplicas, now);
            }
        }
        for (segment, whereabouts) in segments {
            let cached = holdings.describe(segment);
            cached.hold(holder.clone());
            cached.placed.set(*whereabouts, now);
        }
    }

    /// Ends that. If the namespace is closed here, what belonged here stays until a head lacks it.
    /// An open one is never checked against the head, so it keeps just what its replica lists.
    pub fn forget_whereabouts(&self) {
        let mut holdings = self.0.holdings_mut();
        let is_closed = !holdings.is_held();
        for segment in holdings.segments.values_mut() {
            segment.is_listed |= std::mem::take(&mut segment.placed).is_wanted(false) && is_closed;
        }
    }

    /// Where the segment with these contents is.
    pub fn state_of(&self, segment: ObjectId) -> State {
        self.0.holdings().segments.get(&segment).map_or(State::Cold, |it| it.state())
    }

    /// Its heat, if queries or a hint have lately paid for at least half of what belongs here.
    pub fn heat_if_in_demand(&self) -> Option<f64> {
        let residency = self.residency();
        Some(residency.heat).filter(|heat| 2.0 * heat > Rent::price(residency.bytes()) as f64)
    }

    /// Offers the block cache some blocks that another node's cache has supplied.
    pub fn keep_blocks(&self, blocks: &[(BlockKey, Block)]) {
        self.0.admit(blocks);
    }

    /// Keeps a segment readable through this cache for as long as `holder` lives, listed or not.
    pub fn hold(&self, segment: &SegmentRef, holder: Holder) {
        self.0.holdings_mut().describe(segment).hold(holder);
    }

    /// Brings a new segment, which is [held](Self::hold), into the tiers where its namespace is, so
    /// that publishing it slows no query down.
    pub async fn prepare(&self, segment: &SegmentRef) -> Result<(), FetchError> {
        self.prepare_with(segment, Duration::ZERO).await
    }

    /// The same, for a caller that has `spare_time` to wait for a slow download.
    pub async fn prepare_with(
        &self,
        segment: &SegmentRef,
        spare_time: Duration,
    ) -> Result<(), FetchError> {
        let host = &self.0.tiers.host;
        {
            let mut holdings = self.0.holdings_mut();
            // A namespace that starts here has nothing to download, and so is wholly cached. It
            // stays so as it grows, until it loses its place.
            if holdings.listed().next().is_none() {
                (holdings.memory.level, holdings.disk.level) =
                    (Level::Everything, Level::Everything);
            }
            holdings.note_uses(0, 1);
            holdings.describe(segment).young_until = host.now() + YOUTH;
        }
        let filled = async {
            // Codes that found no room in memory may have been given some while the rows came.
            for _ in 0..2 {
                try_join_all(start_fills(&self.0, Occasion::Requested, Some(segment.id))).await?;
            }
            Ok(())
        };
        let bytes =
            Part::ALL.iter().map(|&it| length(&segment.range(it))).fold(0, u64::saturating_add);
        let limit =
            MIN_PREPARING_TIME + Duration::from_secs(bytes / MIN_PREPARING_BYTES_PER_SECOND);
        // In a bucket that half works, to go on without it would turn warm queries into slow or failing ones.
        let sound_time = || self.0.tiers.bucket.soundness().1;
        let (end, mut filled) = (sound_time() + limit + spare_time, std::pin::pin!(filled));
        while let Some(left) = end.checked_sub(sound_time()).filter(|it| !it.is_zero()) {
            if let Ok(outcome) = host.timeout(left.max(MIN_PREPARING_STEP), &mut filled).await {
                return outcome;
            }
        }
        Ok(())
    }

    /// Says that queries are expected: counts as just enough of them to pay for all the segments.
    pub fn expect_queries(&self) {
        let mut holdings = self.0.holdings_mut();
        let queries = Rent::price(holdings.residency().bytes());
        holdings.note_uses(queries, 0);
    }

    /// Drops all that is cached of the namespace, which must then earn its place again. A part that
    /// is on its way still arrives.
    pub fn purge(&self) {
        let (tiers, mut holdings) = (&self.0.tiers, self.0.holdings_mut());
        self.0.new_queries.store(0, Ordering::Relaxed);
        self.0.new_requests.store(0, Ordering::Relaxed);
        (holdings.memory, holdings.disk, holdings.heat) = Default::default();
        evict(tiers, &mut holdings);
        let segments = holdings.segments.iter_mut();
        let loose = Vec::from_iter(segments.flat_map(|(id, it)| it.take_loose(*id, 0..u64::MAX)));
        drop(holdings);
        self.0.remove_loose(&loose);
    }

    /// Ranks the namespace as if it had at least this [heat](Residency::heat), and at least enough
    /// to pay for its segments. This keeps a replica warm while another gets its queries.
    pub fn keep_warm(&self, heat: f64) {
        let mut holdings = self.0.holdings_mut();
        let least = heat.max(Rent::price(holdings.residency().bytes()) as f64);
        holdings.raise_heat(least);
    }

    /// For a waiting request: the blocks and records, from memory, disk or the bucket, in one
    /// parallel round. Neighbours are read together, and concurrent fetches of a block share a read.
    pub async fn fetch(
        &self,
        blocks: &[(ObjectId, BlockRef)],
        records: &[(ObjectId, RecordRef)],
    ) -> Result<Fetched, FetchError> {
        fetch::fetch(&self.0, blocks, records, None).await
    }

    /// As `fetch`, but it fails with [`FetchError::Crowded`] rather than wait for its turn for longer
    /// than `patience`. Once its reads have begun, they take as long as they take.
    pub async fn fetch_within(
        &self,
        blocks: &[(ObjectId, BlockRef)],
        records: &[(ObjectId, RecordRef)],
        patience: Duration,
    ) -> Result<Fetched, FetchError> {
        fetch::fetch(&self.0, blocks, records, Some(patience)).await
    }

    /// As `fetch`, but it fails rather than read the bucket.
    pub async fn fetch_cached(
        &self,
        blocks: &[(ObjectId, BlockRef)],
        records: &[(ObjectId, RecordRef)],
    ) -> Result<Fetched, FetchError> {
        fetch::fetch_cached(&self.0, blocks, records).await
    }

    /// Whether a query is likely to wait for the bucket.
    pub fn lacks_rows(&self) -> bool {
        self.0.view().has_rows_only_in_bucket
    }

    /// Whether some of the namespace is only on a disk that can be [read in place](Self::fetch_in_place).
    pub fn is_read_in_place(&self) -> bool {
        self.0.view().has_parts_only_on_disk && self.0.tiers.disk.can_read_in_place()
    }

    /// Whether a query's reads are likely to take under a millisecond.
    pub fn is_read_promptly(&self) -> bool {
        !self.lacks_rows() && self.0.tiers.disk.is_prompt()
    }

    /// As `fetch`, but on this thread, which blocks for some milliseconds at most. It gives `None`
    /// unless all is cached, the drive has room at once, and fewer than `max_waiting` threads are
    /// doing the same.
    pub fn fetch_in_place(
        &self,
        blocks: &[(ObjectId, BlockRef)],
        records: &[(ObjectId, RecordRef)],
        max_waiting: usize,
    ) -> Option<Fetched> {
        fetch::fetch_in_place(&self.0, blocks, records, max_waiting)
    }

    /// As `fetch`, for a query that is about to be run again and will then want the same.
    pub async fn dry_run(
        &self,
        blocks: &[(ObjectId, BlockRef)],
        records: &[(ObjectId, RecordRef)],
    ) -> Result<Fetched, FetchError> {
        fetch::dry_run(&self.0, blocks, records).await
    }

    /// For a request that is about to open segments: every block in some whole-block ranges, in one
    /// round trip. Ranges of a segment whose index is cached are left out.
    pub async fn read_ahead(
        &self,
        ranges: Vec<(ObjectId, Range<u64>)>,
    ) -> Result<Fetched, FetchError> {
        fetch::read_ahead(&self.0, ranges).await
    }

    /// What the cache holds of the namespace.
    pub fn residency(&self) -> Residency {
        self.0.holdings().residency()
    }
}
