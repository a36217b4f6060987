//! A node's cache: its namespaces' entries, and the task that keeps them in line with the plan.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::{Block, BlockKey};
use freshet_host::{Host, Instant, Lane, vital};
use freshet_model::Name;
use futures::future::{join, join_all, try_join_all};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot};

use crate::disk::{Disk, DiskActivity};
use crate::entry::Entry;
use crate::fetched::FetchError;
use crate::holdings::OnDisk;
use crate::keeper::{Keeper, Occasion, start_fills};
use crate::namespace::NamespaceCache;
use crate::part::FileName;
use crate::plan::{Heat, Level};
use crate::report::{Load, OwnLoad};
use crate::tiers::Tiers;
use crate::usage;

/// The pause between passes, unless somebody is waiting for one.
const PASS_INTERVAL: Duration = Duration::from_millis(250);
/// A pass costs a few microseconds for each namespace, so this keeps it to a small part of a core.
const MIN_PAUSE_PER_NAMESPACE: Duration = Duration::from_micros(100);
/// While no namespace is used, the pause is half of the time since one was, up to this.
const MAX_PAUSE_PER_NAMESPACE: Duration = Duration::from_millis(4);
/// A process starts, or stops, after this long even if its disk is still busy.
const MAX_LISTING_WAIT: Duration = Duration::from_secs(2);
const MAX_CLOSING_TIME: Duration = Duration::from_secs(10);
/// A drive reads some gigabytes in this time. The rest comes while the node serves.
const MAX_PRELOADING_TIME: Duration = Duration::from_secs(4);
const PRELOADING_POLL: Duration = Duration::from_millis(20);
/// How often the namespaces' heat is left on the disk, in case the process dies.
const USAGE_INTERVAL: Duration = Duration::from_secs(10);

/// In place of the hash of a name.
const NO_NAMESPACE: u64 = 0;

/// Segments in memory and on disk, within hard limits. Cheap to clone.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

struct Shared {
    tiers: Arc<Tiers>,
    memory_bytes: u64,
    /// Those that are open here or have something cached. Others are removed at each pass.
    entries: RwLock<BTreeMap<Name, Arc<Entry>>>,
    is_disk_known: AtomicBool,
    load: Mutex<(Load, OwnLoad)>,
    /// Those who wait for the next pass to end.
    waiting: Mutex<Vec<oneshot::Sender<()>>>,
    wake: Arc<Notify>,
}

impl Cache {
    /// A cache that holds at most `memory_bytes` of blocks, over `disk` if there is one, with
    /// whatever an earlier process left there.
    pub async fn start(
        host: Host,
        bucket: Bucket,
        memory_bytes: u64,
        disk: Option<Arc<dyn Disk>>,
    ) -> Self {
        let cache = Self(Arc::new(Shared {
            tiers: Arc::new(Tiers::new(host.clone(), bucket, memory_bytes, disk)),
            memory_bytes,
            entries: RwLock::default(),
            is_disk_known: AtomicBool::new(false),
            load: Mutex::default(),
            waiting: Mutex::default(),
            wake: Arc::default(),
        }));
        let mut recovering = host.spawn(cache.clone().recover());
        if host.timeout(MAX_LISTING_WAIT, &mut recovering).await.is_err() {
            recovering.forget();
        }
        host.detach(vital::finite_task(
            "cache keeper",
            keep(Arc::downgrade(&cache.0), Keeper::new(cache.0.tiers.clone())),
        ));
        host.detach(vital::finite_task(
            "cache usage",
            save_usage_regularly(Arc::downgrade(&cache.0)),
        ));
        cache
    }

    /// One namespace's share of the cache.
    pub fn namespace(&self, name: &Name) -> NamespaceCache {
        self.0.tiers.note_use();
        if let Some(entry) = self.0.entries.read().get(name) {
            return NamespaceCache(entry.clone());
        }
        let new = || Arc::new(Entry::new(name.clone(), self.0.tiers.clone()));
        NamespaceCache(self.0.entries.write().entry(name.clone()).or_insert_with(new).clone())
    }

    /// A block that belongs to no segment, if it has been [kept](Self::keep_block).
    pub fn kept_block(&self, key: BlockKey) -> Option<Block> {
        self.0.tiers.memory.blocks.get(&(NO_NAMESPACE, key))
    }

    /// Offers the block cache a block that belongs to no segment, and holds nothing of any row.
    pub fn keep_block(&self, key: BlockKey, block: Block) {
        self.0.tiers.memory.blocks.insert((NO_NAMESPACE, key), block);
    }

    /// Waits for the namespace to be ranked, and for its segments to reach whatever tiers it is given.
    pub async fn settle(&self, namespace: &NamespaceCache) -> Result<(), FetchError> {
        self.next_pass().await?;
        // What the first round brings into memory, the second writes to disk.
        for _ in 0..2 {
            try_join_all(start_fills(&namespace.0, Occasion::Requested, None)).await?;
        }
        Ok(())
    }

    /// Waits until what an earlier process was using has been read into memory, or for a few seconds.
    /// Without queries that has the whole drive, and no backlog builds up meanwhile.
    pub async fn preload(&self) {
        let host = &self.0.tiers.host;
        let is_filling =
            |entry: &Arc<Entry>| entry.holdings().segments.values().any(|it| it.is_filling());
        let preloaded = async {
            while self.next_pass().await.is_ok() && self.0.entries().iter().any(is_filling) {
                host.sleep(PRELOADING_POLL).await;
            }
        };
        let _ = host.timeout(MAX_PRELOADING_TIME, preloaded).await;
    }

    /// The namespaces that have something cached and are not open here, and whose segments have not
    /// been confirmed for `period`. Another node may have replaced or deleted them meanwhile.
    pub fn unconfirmed(&self, period: Duration) -> Vec<Name> {
        let now = self.0.tiers.host.now();
        let is_due = |entry: &Arc<Entry>| {
            let holdings = entry.holdings();
            holdings.confirmed_at.is_none_or(|then| now >= then + period) && holdings.has_parts()
        };
        self.0.entries().into_iter().filter(is_due).map(|entry| entry.name.clone()).collect()
    }

    /// Writes to disk what belongs there and is only in memory, for the next process to find.
    pub async fn close(&self) {
        let mut fillings = Vec::new();
        for entry in self.0.entries() {
            let mut holdings = entry.holdings_mut();
            holdings.segments.values_mut().for_each(|it| it.young_until = Instant::default());
            drop(holdings);
            fillings.extend(start_fills(&entry, Occasion::Closing, None));
        }
        let saved = join(self.0.clone().save_usage(None), join_all(fillings));
        let _ = self.0.tiers.host.timeout(MAX_CLOSING_TIME, saved).await;
    }

    /// The memory limit.
    pub fn memory_bytes(&self) -> u64 {
        self.0.memory_bytes
    }

    /// What the blocks now in memory take up.
    pub fn resident_bytes(&self) -> u64 {
        self.0.tiers.memory.used_bytes()
    }

    /// What more blocks could still add to that.
    pub fn unfilled_bytes(&self) -> u64 {
        self.0.tiers.memory.unfilled_bytes()
    }

    /// How much is asked of each tier, as of the last pass.
    pub fn load(&self) -> Load {
        self.0.load.lock().0
    }

    /// How much of that is for the namespaces that this node does not merely follow.
    pub fn own_load(&self) -> OwnLoad {
        self.0.load.lock().1
    }

    /// How long reads wait for the disk if it has a queue, and otherwise zero.
    pub fn disk_delay(&self) -> Duration {
        self.0.tiers.disk.delay()
    }

    /// What the disk has done since this was last called.
    pub fn take_disk_activity(&self) -> DiskActivity {
        self.0.tiers.disk.take_activity()
    }

    /// How much of a namespace is in the tier that has more of it.
    pub fn cached_bytes(&self, name: &Name) -> u64 {
        let entry = self.0.entries.read().get(name).cloned();
        let residency = entry.map(|entry| entry.holdings().residency());
        residency.map_or(0, |it| it.disk_bytes.max(it.memory_bytes))
    }

    /// Brings the keeper's next pass forward, and waits for its end.
    async fn next_pass(&self) -> Result<(), FetchError> {
        let (sender, passed) = oneshot::channel();
        self.0.waiting.lock().push(sender);
        self.0.tiers.note_use();
        self.0.wake.notify_one();
        passed.await.map_err(|_| FetchError::stopping())
    }

    /// Takes over the files of an earlier process. They keep their places until others need them.
    /// The use that it saw of them counts as ours, so the keeper starts to read the busiest into
    /// memory at once.
    async fn recover(self) {
        let disk = &self.0.tiers.disk;
        let files = disk.list().await;
        let usage = disk.load_usage().await;
        let cache = self.clone();
        let adopt_all = move || {
            files.into_iter().for_each(|file| cache.adopt(file));
            for (name, Heat(heat)) in usage::decode(&usage) {
                cache.namespace(&name).0.holdings_mut().note_uses(heat.round() as u64, 0);
            }
        };
        self.0.tiers.host.compute(Lane::Write, adopt_all).await;
        disk.update_capacity();
        self.0.is_disk_known.store(true, Ordering::Release);
    }

    fn adopt(&self, file: FileName) {
        let (disk, NamespaceCache(entry)) = (&self.0.tiers.disk, self.namespace(&file.namespace));
        let mut holdings = entry.holdings_mut();
        holdings.disk.level = holdings.disk.level.max(Level::of(file.part));
        // If the namespace has been opened already, its list of segments is the better one.
        let is_list_unknown = holdings.confirmed_at.is_none();
        let segment = holdings.segments.entry(file.segment).or_default();
        segment.is_listed |= is_list_unknown;
        let is_described = !segment.keys.is_empty();
        let cached = segment.part_mut(file.part);
        if cached.file.is_some() {
            return disk.remove(&file);
        }
        if !is_described {
            cached.range = file.range();
        }
        let _reservation = disk.space.account_for(file.stored_bytes());
        cached.file = Some(OnDisk { name: Arc::new(file), _reservation });
    }
}

impl Shared {
    fn entries(&self) -> Vec<Arc<Entry>> {
        self.entries.read().values().cloned().collect()
    }

    /// Saves the heat of the namespaces that are cached and not idle, unless `saved` says the same.
    /// Gives what the disk should now have.
    async fn save_usage(self: Arc<Self>, saved: Option<Bytes>) -> Option<Bytes> {
        // Until then the earlier process's record has not been read.
        if !self.is_disk_known.load(Ordering::Acquire) {
            return None;
        }
        let entries = self.entries();
        let encode = move || {
            usage::encode(entries.iter().filter_map(|entry| {
                let holdings = entry.holdings();
                let is_in_use = holdings.has_parts() && !holdings.heat.is_idle();
                is_in_use.then_some((&entry.name, holdings.heat))
            }))
        };
        let usage = self.tiers.host.compute(Lane::Write, encode).await;
        if saved.as_ref() != Some(&usage) {
            self.tiers.disk.save_usage(usage.clone()).await;
        }
        Some(usage)
    }

    /// Gives the number of entries that it went over.
    fn pass(&self, keeper: &mut Keeper) -> usize {
        let waiting = std::mem::take(&mut *self.waiting.lock());
        let is_disk_known = self.is_disk_known.load(Ordering::Acquire);
        let entries = self.entries();
        let load = keeper.pass(&entries, is_disk_known);
        *self.load.lock() = load;
        let count = entries.len();
        // One handle is the map's, and one is ours.
        let unused = entries
            .into_iter()
            .filter(|entry| Arc::strong_count(entry) == 2 && entry.holdings().is_unused());
        for name in unused.map(|entry| entry.name.clone()).collect::<Vec<_>>() {
            let mut entries = self.entries.write();
            // Under this lock nobody can get a new handle, so the count cannot rise.
            let is_unused =
                |it: &Arc<Entry>| Arc::strong_count(it) == 1 && it.holdings().is_unused();
            if entries.get(&name).is_some_and(is_unused) {
                entries.remove(&name);
            }
        }
        waiting.into_iter().for_each(|sender| _ = sender.send(()));
        count
    }
}

/// Makes passes for as long as the cache exists.
async fn keep(cache: Weak<Shared>, mut keeper: Keeper) {
    let (mut last_use, mut next_pass) = <(Instant, Instant)>::default();
    while let Some(shared) = cache.upgrade() {
        let (host, wake) = (shared.tiers.host.clone(), shared.wake.clone());
        let now = host.now();
        if shared.tiers.was_used.swap(false, Ordering::Relaxed) {
            (last_use, next_pass) = (now, now);
        }
        if let Some(shared) = (now >= next_pass).then_some(shared) {
            let count;
            (count, keeper) =
                host.compute(Lane::Write, move || (shared.pass(&mut keeper) as u32, keeper)).await;
            next_pass = now + ((now - last_use) / 2).min(MAX_PAUSE_PER_NAMESPACE * count);
            host.sleep(MIN_PAUSE_PER_NAMESPACE * count).await;
        }
        let _ = host.timeout(PASS_INTERVAL, wake.notified()).await;
    }
}

async fn save_usage_regularly(cache: Weak<Shared>) {
    let mut saved = None;
    while let Some(host) = cache.upgrade().map(|shared| shared.tiers.host.clone()) {
        host.sleep(USAGE_INTERVAL).await;
        let Some(shared) = cache.upgrade() else { return };
        saved = shared.save_usage(saved).await;
    }
}
