//! Fetching on virtual time: round trips, sharing, limits, and disks that lie or stall.

use std::iter::repeat_n;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use freshet_cache::{FetchError, Part, SegmentRef, State};
use freshet_format::BlockRef;
use freshet_scripted::{Fate, ROUND_TRIP, ms, take};
use futures::future::join_all;

use crate::map_disk::{DISK_TIME, Machine};
use crate::segment::{MIB, Segment};

/// A namespace that is open and not cached, with an index of blocks of the given sizes.
async fn cold(
    memory_bytes: u64,
    sizes: impl IntoIterator<Item = usize>,
) -> (Machine, freshet_cache::Cache, Segment) {
    let machine = Machine::new(0);
    let cache = machine.start(memory_bytes).await;
    let segment = Segment::plant(&machine.store, "a", 1, 0, sizes).await;
    segment.hold(&cache);
    (machine, cache, segment)
}

#[tokio::test(start_paused = true)]
async fn five_hundred_scattered_blocks_take_one_round_trip_and_then_none() {
    let (Machine { store, .. }, cache, segment) = cold(16 * MIB, repeat_n(3000, 10_000)).await;
    let scattered: Vec<_> = segment.index_blocks.iter().copied().step_by(20).collect();
    let (from_bucket, took) = store.timed(segment.fetch(&cache, &scattered, &[])).await;
    assert!(from_bucket == 500 && took < ROUND_TRIP + ms(25));
    assert_eq!(store.timed(segment.fetch(&cache, &scattered, &[])).await, (0, ms(0)));
    assert_eq!(segment.in_memory(&cache), 500);
    drop(segment);
    store.host.sleep(ms(1000)).await;
    assert_eq!(cache.resident_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn neighbours_are_read_together() {
    let (Machine { store, .. }, cache, segment) =
        cold(16 * MIB, [100, 0, 5000, 100, 1 << 20, 100]).await;
    segment.fetch(&cache, &[0, 1, 3, 5].map(|index| segment.index_blocks[index]), &[]).await;
    assert_eq!(take(&store.gets), 2);
    assert!(take(&store.bytes_read) < 6000);
}

#[tokio::test(start_paused = true)]
async fn a_large_range_takes_one_round_trip_shared_by_all_who_ask() {
    let (Machine { store, .. }, cache, segment) = cold(128 * MIB, repeat_n(100_000, 300)).await;
    let (_, took) = store.timed(join_all((0..4).map(|_| segment.read_ahead(&cache)))).await;
    assert!(took < ROUND_TRIP + ms(25));
    assert_eq!(take(&store.bytes_read), segment.bytes);
    assert_eq!(segment.read_ahead(&cache).await, 0);
}

#[tokio::test(start_paused = true)]
async fn overlapping_fetches_read_each_block_once_and_survive_the_first_callers_leaving() {
    let (Machine { store, .. }, cache, segment) = cold(16 * MIB, repeat_n(1000, 30)).await;
    let blocks = &segment.index_blocks;
    let leaver = store.host.timeout(ms(50), segment.fetch(&cache, &blocks[..20], &[]));
    let (left, _) = tokio::join!(biased; leaver, segment.fetch(&cache, &blocks[10..], &[]));
    assert!(left.is_err());
    assert_eq!((take(&store.bytes_read), segment.in_memory(&cache)), (segment.bytes, 30));
}

#[tokio::test(start_paused = true)]
async fn bytes_in_flight_are_bounded_and_loads_that_nobody_awaits_never_start() {
    let (Machine { store, .. }, cache, segment) = cold(16 * MIB, repeat_n(1 << 20, 100)).await;
    let everything = || segment.fetch(&cache, &segment.index_blocks, &[]);
    assert!(store.host.timeout(ms(100), everything()).await.is_err());
    store.host.sleep(ms(5000)).await;
    assert!((16 * MIB..=32 * MIB).contains(&take(&store.bytes_read)));
    everything().await;
    assert!(cache.resident_bytes() <= 16 * MIB);
}

#[tokio::test(start_paused = true)]
async fn records_whose_gaps_exceed_the_limit_are_read_a_part_at_a_time() {
    let machine = Machine::new(0);
    let (cache, store) = (machine.start(16 * MIB).await, &machine.store);
    let segment = Segment::plant(store, "a", 1, 200 * MIB, [100]).await;
    segment.hold(&cache);
    let scattered = Vec::from_iter(segment.records.iter().copied().step_by(25));
    let fetch = || segment.fetch(&cache, &[], &scattered);
    take(&store.bytes_read);
    let _ = store.host.timeout(ROUND_TRIP + ms(25), fetch()).await;
    let at_once = take(&store.bytes_read);
    assert!((64 * MIB..=128 * MIB).contains(&at_once), "it read {at_once} bytes at once");
    assert_eq!(fetch().await, scattered.len());

    // Each of these has a read, and so a connection, of its own.
    let apart = Vec::from_iter(segment.records.iter().copied().step_by(50));
    take(&store.gets);
    let _ = store.host.timeout(ms(10), segment.fetch(&cache, &[], &apart)).await;
    assert_eq!((apart.len(), take(&store.gets)), (1049, 682));
}

#[tokio::test(start_paused = true)]
async fn a_block_larger_than_the_whole_cache_is_still_served() {
    let (_machine, cache, segment) = cold(16 * MIB, [40 << 20]).await;
    assert_eq!((segment.scan(&cache).await, cache.resident_bytes()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn failures_are_told_apart_and_not_remembered() {
    let (Machine { store, .. }, cache, segment) = cold(16 * MIB, [100, 100]).await;
    let fetch = async |key: &str, blocks: &[BlockRef]| {
        let namespace = cache.namespace(&key.replace('/', "-").try_into().unwrap());
        namespace.set_segments(&[SegmentRef { key: key.into(), ..segment.place.clone() }]);
        let blocks: Vec<_> = blocks.iter().map(|block| (segment.place.id, *block)).collect();
        namespace.fetch(&blocks, &[]).await.err()
    };
    let (mut bytes, blocks) = (store.holds("a/1").unwrap().to_vec(), &segment.index_blocks);
    store.plant("truncated", bytes[..150].to_vec()).await;
    bytes[50] ^= 1;
    store.plant("flipped", bytes).await;
    assert!(matches!(fetch("absent", blocks).await, Some(FetchError::Gone(_))));
    assert!(matches!(fetch("truncated", blocks).await, Some(FetchError::Damaged(..))));
    assert!(matches!(fetch("flipped", blocks).await, Some(FetchError::Damaged(..))));
    let overlapping =
        [BlockRef { offset: 0, payload_bytes: 200 }, BlockRef { offset: 1, payload_bytes: 1 }];
    assert!(matches!(fetch("a/1", &overlapping).await, Some(FetchError::Damaged(..))));
    store.weather(|_| Fate::Hangs);
    assert!(matches!(fetch("a/1", blocks).await, Some(FetchError::Unreachable(_))));
    store.weather(|_| Fate::Takes(ROUND_TRIP));
    assert_eq!(segment.scan(&cache).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_segment_is_not_blamed_for_the_loss_of_another_copy_of_it() {
    let (_machine, cache, segment) = cold(16 * MIB, [100, 100]).await;
    let collected = SegmentRef { key: "collected".into(), ..segment.place.clone() };
    cache.namespace(&segment.namespace).set_segments(std::slice::from_ref(&collected));
    assert_eq!(segment.fetch(&cache, &segment.index_blocks[..1], &[]).await, 1);

    // Nor does one namespace wait for a read of the same contents that another has lost.
    let other = cache.namespace(&"other".to_owned().try_into().unwrap());
    other.set_segments(&[collected]);
    let wanted = [(segment.place.id, segment.index_blocks[1])];
    let ours = segment.fetch(&cache, &segment.index_blocks[1..], &[]);
    let (theirs, _) = tokio::join!(biased; other.fetch(&wanted, &[]), ours);
    assert!(matches!(theirs, Err(FetchError::Gone(_))));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_shared_goes_on_to_a_copy_that_was_made_meanwhile() {
    let (machine, cache, segment) = cold(16 * MIB, [100, 100]).await;
    let collected = SegmentRef { key: "collected".into(), ..segment.place.clone() };
    let name = "restored".to_owned().try_into().unwrap();
    let (namespace, holder) = (cache.namespace(&name), Arc::new(()));
    namespace.hold(&collected, Arc::<()>::downgrade(&holder));
    let wanted = [(segment.place.id, segment.index_blocks[0])];
    let after_restoring = async {
        machine.wait(ROUND_TRIP.as_millis() as u64 / 2).await;
        namespace.hold(&segment.place, Arc::<()>::downgrade(&holder));
        namespace.fetch(&wanted, &[]).await
    };
    let (_, later) = tokio::join!(biased; namespace.fetch(&wanted, &[]), after_restoring);
    assert_eq!(later.unwrap().blocks.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn new_contents_under_an_old_key_are_never_served_from_the_old_blocks() {
    let machine = Machine::new(64 * MIB);
    let cache = machine.start(16 * MIB).await;
    let old = Segment::typical(&machine.store, "a", 1, 1).await;
    old.warm(&cache).await;
    let mut new = Segment::typical(&machine.store, "a", 2, 1).await;
    machine.store.plant("a/1", machine.store.holds("a/2").unwrap()).await;
    new.place.key = old.place.key;
    new.open(&cache);
    assert_eq!(new.scan(&cache).await, new.index_blocks.len() + new.records.len());
}

#[tokio::test(start_paused = true)]
async fn rows_on_disk_are_read_in_one_batch_across_segments_and_stay_out_of_memory() {
    let machine = Machine::new(128 * MIB);
    let cache = machine.start(16 * MIB).await;
    let first = Segment::typical(&machine.store, "a", 1, 20).await;
    let second = Segment::typical(&machine.store, "a", 2, 20).await;
    let namespace = cache.namespace(&first.namespace);
    namespace.set_segments(&[first.place.clone(), second.place.clone()]);
    namespace.expect_queries();
    cache.settle(&namespace).await.unwrap();
    assert_eq!(first.state(&cache), State::Disk);

    let rows = |it: &Segment| {
        Vec::from_iter(it.records.iter().step_by(500).map(|row| (it.place.id, *row)))
    };
    let (rows, resident_bytes) = ([rows(&first), rows(&second)].concat(), cache.resident_bytes());
    let (fetched, took) = machine.store.timed(namespace.fetch(&[], &rows)).await;
    assert_eq!((fetched.unwrap().blocks.len(), took), (20, DISK_TIME));
    let platter = machine.disk.0.lock();
    assert_eq!((platter.batches, platter.read_bytes), (1, 20 * 4008));
    assert_eq!(cache.resident_bytes(), resident_bytes);
}

#[tokio::test(start_paused = true)]
async fn queries_that_queue_for_the_bucket_leave_the_queue_once_their_rows_are_cached() {
    for memory_bytes in [16 * MIB, 8192 * MIB] {
        let machine = Machine::new(128 * MIB);
        let cache = machine.start(memory_bytes).await;
        let cached = Segment::typical(&machine.store, "cached", 1, 20).await;
        let never = Segment::typical(&machine.store, "never", 2, 20).await;
        [&cached, &never].iter().for_each(|segment| segment.hold(&cache));
        cached.open(&cache);
        let ahead = join_all((0..2000).map(|_| never.query(&cache)));
        let behind = async {
            machine.wait(10).await;
            machine.store.timed(join_all((0..10).map(|_| cached.query(&cache)))).await.1
        };
        let ((_, crowd), took) = tokio::join!(machine.store.timed(ahead), behind);
        assert!(crowd > ms(3000) && took < ms(1000), "{crowd:?} {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_dry_run_keeps_and_shares_rows_from_the_bucket() {
    let machine = Machine::new(0);
    let (store, cache) = (&machine.store, machine.start(16 * MIB).await);
    let segment = Segment::typical(store, "a", 1, 20).await;
    segment.hold(&cache);
    let rows = [segment.records[0], segment.records[1000]];
    let query = || segment.fetch(&cache, &[], &rows);
    assert_eq!((query().await, query().await, take(&store.gets)), (2, 2, 4));

    let (namespace, wanted) =
        (cache.namespace(&segment.namespace), rows.map(|it| (segment.place.id, it)));
    let (prefetched, _) = tokio::join!(biased; namespace.dry_run(&[], &wanted), query());
    assert_eq!((prefetched.unwrap().from_bucket, query().await, take(&store.gets)), (2, 0, 2));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_lies_costs_only_a_read_and_is_put_right() {
    let lies: [fn(&Bytes) -> Option<Bytes>; 5] = [
        |sound| Some(sound.slice(4008..)),
        |sound| Some(sound.slice(..500)),
        |_| Some(Bytes::new()),
        |sound| Some(vec![0; sound.len()].into()),
        |_| None,
    ];
    for (lie, part) in lies.into_iter().flat_map(|lie| [(lie, Part::Index), (lie, Part::Rows)]) {
        let machine = Machine::new(64 * MIB);
        // Too small to hold even the index.
        let cache = machine.start(4096).await;
        let segment = Segment::typical(&machine.store, "a", 1, 2).await;
        segment.warm(&cache).await;
        let sound = machine.disk.0.lock().files.clone();
        let name = sound.keys().find(|name| name.part == part).unwrap();
        machine.disk.0.lock().files.remove(name);
        machine.disk.0.lock().files.extend(lie(&sound[name]).map(|lie| (name.clone(), lie)));

        let (from_bucket, took) = machine.store.timed(segment.query(&cache)).await;
        assert!(from_bucket > 0 && took < ROUND_TRIP + ms(25));
        machine.wait(1000).await;
        assert_eq!(segment.scan(&cache).await, 0);
        assert!(machine.disk.0.lock().files == sound);
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_stalls_delays_one_query_and_keeps_its_files() {
    let machine = Machine::new(64 * MIB);
    let cache = machine.start(4 * MIB).await;
    let segment = Segment::typical(&machine.store, "a", 1, 10).await;
    segment.warm(&cache).await;
    machine.disk.0.lock().delay = ms(600_000);
    let query = || machine.store.timed(segment.query(&cache));
    assert!(query().await.1 < ms(1000) + 2 * ROUND_TRIP);
    assert!(query().await.1 < 2 * ROUND_TRIP);

    machine.disk.0.lock().delay = ms(0);
    mem::take(&mut machine.disk.0.lock().written_bytes);
    machine.wait(2000).await;
    assert_eq!((query().await, machine.disk.0.lock().written_bytes), ((0, DISK_TIME), 0));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_in_the_bucket_is_not_cached_nor_downloaded_over_and_over() {
    let machine = Machine::new(64 * MIB);
    let cache = machine.start(4 * MIB).await;
    let segment = Segment::typical(&machine.store, "a", 1, 10).await;
    let mut bytes = machine.store.holds("a/1").unwrap().to_vec();
    bytes[9_000_000] ^= 1;
    machine.store.plant("a/1", bytes).await;
    let namespace = segment.open(&cache);
    namespace.expect_queries();
    assert!(matches!(cache.settle(&namespace).await, Err(FetchError::Damaged(..))));
    machine.wait(60_000).await;
    assert_eq!(segment.state(&cache), State::Index);
    assert!(take(&machine.store.bytes_read) <= segment.bytes);
}
