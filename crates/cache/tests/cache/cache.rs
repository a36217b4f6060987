//! The cache on virtual time: round trips, sharing, limits, and disks that lie.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_cache::{Cache, Disk, FetchError};
use freshet_format::{BlockKey, BlockRef};
use freshet_host::Host;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::segment::{MIB, Segment};
use freshet_scripted::{Fate, ROUND_TRIP, Scripted, ms, take};

const DISK_READ: Duration = ms(1);

#[derive(Default)]
struct MapDisk(Mutex<BTreeMap<BlockKey, Bytes>>);

#[async_trait]
impl Disk for MapDisk {
    fn writable_bytes(&self) -> u64 {
        1 << 30
    }

    fn may_hold(&self, key: BlockKey) -> bool {
        self.0.lock().contains_key(&key)
    }

    async fn read(&self, keys: Vec<BlockKey>) -> Vec<Option<Bytes>> {
        Host::virtual_time(0).sleep(DISK_READ).await;
        keys.iter().map(|key| self.0.lock().get(key).cloned()).collect()
    }

    async fn write(&self, blocks: Vec<(BlockKey, Bytes)>) {
        self.0.lock().extend(blocks);
    }

    /// It never needs the space, so tests can use `forget` to empty only the memory.
    fn discard(&self, _: Vec<BlockKey>) {}
}

fn cache(memory_bytes: u64, disk: Option<Arc<dyn Disk>>) -> (Arc<Scripted>, Cache) {
    let (store, bucket) = Scripted::new();
    let cache = Cache::new(store.host.clone(), bucket, memory_bytes, disk);
    (store, cache)
}

#[tokio::test(start_paused = true)]
async fn five_hundred_scattered_blocks_take_one_round_trip_and_then_none() {
    let (store, cache) = cache(16 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, repeat_n(3000, 10_000)).await;
    let scattered: Vec<_> = segment.blocks.iter().copied().step_by(20).collect();
    assert_eq!(store.timed(segment.fetch(&cache, &scattered)).await, (500, ROUND_TRIP));
    assert_eq!(store.timed(segment.fetch(&cache, &scattered)).await, (0, ms(0)));
    assert_eq!(segment.in_memory(&cache), 500);
    cache.forget(segment.object, &segment.blocks);
    assert_eq!(cache.resident_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn neighbours_are_read_together() {
    let (store, cache) = cache(16 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, [100, 0, 5000, 100, 1 << 20, 100]).await;
    segment.fetch(&cache, &[0, 1, 3, 5].map(|index| segment.blocks[index])).await;
    assert_eq!(take(&store.gets), 2);
    assert!(take(&store.bytes_read) < 6000);
}

#[tokio::test(start_paused = true)]
async fn a_large_range_takes_one_round_trip_shared_by_all_who_ask() {
    let (store, cache) = cache(128 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, repeat_n(100_000, 300)).await;
    let (_, took) = store.timed(join_all((0..4).map(|_| segment.fetch_range(&cache)))).await;
    assert!(took < ROUND_TRIP + ms(25));
    assert_eq!(take(&store.bytes_read), segment.bytes);
    assert_eq!(segment.fetch_range(&cache).await, 0);
    cache.forget(segment.object, &segment.blocks[200..201]);
    assert_eq!(segment.fetch_range(&cache).await, 100);
}

#[tokio::test(start_paused = true)]
async fn overlapping_fetches_read_each_block_once_and_survive_the_first_callers_leaving() {
    let (store, cache) = cache(16 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, repeat_n(1000, 30)).await;
    let leaver = store.host.timeout(ms(50), segment.fetch(&cache, &segment.blocks[..20]));
    let (left, _) = tokio::join!(biased; leaver, segment.fetch(&cache, &segment.blocks[10..]));
    assert!(left.is_err());
    assert_eq!((take(&store.bytes_read), segment.in_memory(&cache)), (segment.bytes, 30));
}

#[tokio::test(start_paused = true)]
async fn bytes_in_flight_are_bounded_and_loads_that_nobody_awaits_never_start() {
    let (store, cache) = cache(16 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, repeat_n(1 << 20, 100)).await;
    assert!(store.host.timeout(ms(100), segment.fetch(&cache, &segment.blocks)).await.is_err());
    store.host.sleep(ms(5000)).await;
    assert!((16 * MIB..=32 * MIB).contains(&take(&store.bytes_read)));
    segment.fetch(&cache, &segment.blocks).await;
    assert!(cache.resident_bytes() <= 16 * MIB);
}

#[tokio::test(start_paused = true)]
async fn a_block_larger_than_the_whole_cache_is_still_served() {
    let (store, cache) = cache(16 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, [40 << 20]).await;
    assert_eq!((segment.scan(&cache).await, cache.resident_bytes()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn failures_are_told_apart_and_not_remembered() {
    let (store, cache) = cache(16 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, [100, 100]).await;
    let fetch =
        async |key, blocks: &[BlockRef]| cache.fetch(key, segment.object, blocks).await.err();
    let mut bytes = store.holds("a").unwrap().to_vec();
    store.plant("truncated", bytes[..150].to_vec()).await;
    bytes[50] ^= 1;
    store.plant("flipped", bytes).await;
    assert!(matches!(fetch("absent", &segment.blocks).await, Some(FetchError::Gone(_))));
    assert!(matches!(fetch("truncated", &segment.blocks).await, Some(FetchError::Damaged(_))));
    assert!(matches!(fetch("flipped", &segment.blocks).await, Some(FetchError::Damaged(_))));
    let overlapping =
        [BlockRef { offset: 0, payload_bytes: 200 }, BlockRef { offset: 1, payload_bytes: 1 }];
    assert!(matches!(fetch("a", &overlapping).await, Some(FetchError::Damaged(_))));
    store.weather(|_| Fate::Hangs);
    assert!(matches!(fetch("a", &segment.blocks).await, Some(FetchError::Unreachable(_))));
    store.weather(|_| Fate::Takes(ROUND_TRIP));
    assert_eq!(segment.scan(&cache).await, 2);
}

#[tokio::test(start_paused = true)]
async fn new_contents_under_an_old_key_are_never_served_from_the_old_blocks() {
    let (store, cache) = cache(16 * MIB, Some(Arc::new(MapDisk::default())));
    Segment::plant(&store, "a", 1, repeat_n(1000, 10)).await.warm(&cache).await;
    let recreated = Segment::plant(&store, "a", 2, repeat_n(1000, 10)).await;
    assert_eq!(recreated.scan(&cache).await, 10);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_lies_costs_only_a_read_and_is_put_right() {
    let disk = Arc::new(MapDisk::default());
    let (store, cache) = cache(16 * MIB, Some(disk.clone()));
    let segment = Segment::plant(&store, "a", 1, repeat_n(1000, 10)).await;
    let key = |index: usize| segment.blocks[index].key(segment.object);
    segment.warm(&cache).await;
    let sound = disk.0.lock()[&key(0)].clone();
    let lies = [sound.clone(), sound.slice(..500), Bytes::new(), vec![0; 1008].into()];
    disk.0.lock().extend([2, 3, 5, 9].map(key).into_iter().zip(lies));
    for from_bucket in [4, 0] {
        cache.forget(segment.object, &segment.blocks);
        assert_eq!(segment.scan(&cache).await, from_bucket);
        cache.close().await;
    }
    cache.forget(segment.object, &segment.blocks[3..]);
    assert_eq!(segment.fetch_range(&cache).await, 0);
}

#[tokio::test(start_paused = true)]
async fn neither_a_scan_nor_warming_evicts_the_blocks_in_use() {
    let (store, cache) = cache(32 * MIB, Some(Arc::new(MapDisk::default())));
    let hot = Segment::plant(&store, "hot", 1, repeat_n(50_000, 200)).await;
    let scanned = Segment::plant(&store, "scanned", 2, repeat_n(50_000, 2000)).await;
    let warmed = Segment::plant(&store, "warmed", 3, repeat_n(50_000, 2000)).await;
    hot.scan(&cache).await;
    assert_eq!(hot.in_memory(&cache), 200);
    warmed.warm(&cache).await;
    scanned.scan(&cache).await;
    assert_eq!(hot.in_memory(&cache), 200);
    assert!(warmed.in_memory(&cache) > 100 && cache.resident_bytes() <= 32 * MIB);
    assert_eq!(warmed.scan(&cache).await, 0, "what did not fit in memory is on disk");
}

#[tokio::test(start_paused = true)]
async fn warming_that_claims_memory_displaces_idle_blocks_and_not_those_in_use() {
    let (store, cache) = cache(64 * MIB, None);
    let idle = Segment::plant(&store, "idle", 1, repeat_n(50_000, 1000)).await;
    let busy = Segment::plant(&store, "busy", 2, repeat_n(50_000, 200)).await;
    let new = Segment::plant(&store, "new", 3, repeat_n(50_000, 600)).await;
    for segment in [&busy, &idle, &busy] {
        segment.scan(&cache).await;
    }
    let claimed = &new.blocks[..300];
    let claimed_bytes = claimed[299].range().end;
    cache.warm("new", new.object, &new.blocks, claimed_bytes).await.unwrap();
    assert_eq!(cache.resident_bytes_of(new.object, claimed), claimed_bytes);
    assert_eq!((new.in_memory(&cache), busy.in_memory(&cache)), (300, 200));
}

#[tokio::test(start_paused = true)]
async fn an_object_held_back_needs_no_bucket_and_reaches_the_disk_only_if_it_lasts() {
    let disk = Arc::new(MapDisk::default());
    let (store, cache) = cache(64 * MIB, Some(disk.clone()));
    let on_disk = |segment: &Segment| {
        segment.blocks.iter().filter(|block| disk.may_hold(block.key(segment.object))).count()
    };
    let filler = Segment::plant(&store, "filler", 1, repeat_n(50_000, 1200)).await;
    filler.scan(&cache).await;
    let brief = Segment::plant(&store, "brief", 2, repeat_n(10_000, 100)).await;
    let lasting = Segment::plant(&store, "lasting", 3, repeat_n(10_000, 100)).await;
    for segment in [&brief, &lasting] {
        cache.hold_back(segment.object, segment.bytes);
        segment.warm(&cache).await;
        assert_eq!((segment.in_memory(&cache), on_disk(segment)), (0, 0));
        assert_eq!(segment.scan(&cache).await, 0);
    }
    cache.forget(brief.object, &brief.blocks);
    store.host.sleep(ms(60_000)).await;
    assert_eq!((on_disk(&brief), on_disk(&lasting)), (0, 100));
}

#[tokio::test(start_paused = true)]
async fn warming_is_quick_holds_up_no_query_and_is_not_repeated() {
    let (store, cache) = cache(1024 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, repeat_n(100_000, 3000)).await;
    let query = async {
        store.host.sleep(ms(10)).await;
        store.timed(segment.fetch(&cache, &segment.blocks[2999..])).await
    };
    let (((), warming), (_, query)) = tokio::join!(store.timed(segment.warm(&cache)), query);
    println!("warmed {} bytes in {warming:?}", segment.bytes);
    assert!(warming < ms(1000) && query <= ROUND_TRIP + ms(1));
    assert_eq!(take(&store.bytes_read), segment.bytes);
    segment.warm(&cache).await;
    assert_eq!((take(&store.bytes_read), segment.in_memory(&cache)), (0, 3000));
}

#[tokio::test(start_paused = true)]
async fn warming_reads_no_more_than_it_can_keep() {
    let (store, cache) = cache(32 * MIB, None);
    let segment = Segment::plant(&store, "a", 1, repeat_n(100_000, 2000)).await;
    segment.warm(&cache).await;
    assert!(take(&store.bytes_read) <= 32 * MIB);
    assert_eq!(segment.fetch(&cache, &segment.blocks[..100]).await, 0, "the most useful are kept");
}

#[tokio::test(start_paused = true)]
async fn a_range_read_before_comes_from_disk_all_at_once() {
    let (store, cache) = cache(64 * MIB, Some(Arc::new(MapDisk::default())));
    let segment = Segment::plant(&store, "a", 1, repeat_n(20_000, 1000)).await;
    segment.fetch_range(&cache).await;
    cache.close().await;
    cache.forget(segment.object, &segment.blocks);
    assert_eq!(store.timed(segment.fetch_range(&cache)).await, (0, DISK_READ * 2));
}

#[tokio::test(start_paused = true)]
async fn a_shelf_keeps_no_block_that_was_evicted_or_forgotten() {
    let (store, cache) = cache(16 * MIB, None);
    let borrowed = |segment: &Segment| {
        let reader = cache.reader();
        let found = segment.blocks.iter().map(|block| reader.borrow(segment.object, *block));
        found.filter(|found| matches!(found, Ok(std::borrow::Cow::Borrowed(_)))).count()
    };
    let most_borrowed = |segment| borrowed(segment).max(borrowed(segment));
    let evicted = Segment::plant(&store, "a", 1, repeat_n(30_000, 100)).await;
    let forgotten = Segment::plant(&store, "b", 2, repeat_n(30_000, 100)).await;
    for segment in [&evicted, &forgotten] {
        segment.warm(&cache).await;
        cache.shelve(segment.object, &segment.blocks);
        assert_eq!(most_borrowed(segment), 100);
    }
    cache.forget(forgotten.object, &forgotten.blocks);
    assert_eq!(most_borrowed(&forgotten), 0);

    let busier = Segment::plant(&store, "c", 3, repeat_n(30_000, 2000)).await;
    for blocks in busier.blocks.chunks(16).flat_map(|blocks| repeat_n(blocks, 4)) {
        busier.fetch(&cache, blocks).await;
        assert!(blocks.iter().all(|block| cache.reader().get(busier.object, *block).is_ok()));
    }
    assert_eq!(most_borrowed(&evicted), 0);
    assert!(evicted.in_memory(&cache) < 100);
}
