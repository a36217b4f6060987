//! Getting back to speed after a restart, an overload or an outage, on virtual time.

use std::time::Duration;

use freshet_cache::{Cache, State};
use freshet_scripted::{Fate, ROUND_TRIP, ms, take};
use futures::future::join_all;

use crate::map_disk::Machine;
use crate::segment::{MIB, Segment};

/// Offers queries at a steady rate whatever becomes of them, and gives the time that each took.
async fn offer(
    machine: &Machine,
    cache: &Cache,
    segment: &Segment,
    per_second: u64,
    seconds: u64,
) -> Vec<Duration> {
    let query = async |index: u64| {
        machine.wait(index * 1000 / per_second).await;
        machine.store.timed(segment.query(cache)).await.1
    };
    join_all((0..per_second * seconds).map(query)).await
}

#[tokio::test(start_paused = true)]
async fn a_restart_reads_the_busiest_namespaces_into_memory_before_any_query() {
    for is_orderly in [true, false] {
        let machine = Machine::new(1024 * MIB);
        let cache = machine.start(64 * MIB).await;
        let quiet = Segment::typical(&machine.store, "a", 1, 30).await;
        let busy = Segment::typical(&machine.store, "b", 2, 30).await;
        for (segment, queries) in [(&quiet, 10), (&busy, 1000)] {
            segment.hold(&cache);
            segment.warm(&cache).await;
            (0..queries).for_each(|_| cache.namespace(&segment.namespace).note_query());
        }
        machine.wait(if is_orderly { 1000 } else { 15_000 }).await;
        if is_orderly {
            cache.close().await;
        }
        drop(cache);

        take(&machine.store.gets);
        let cache = machine.start(64 * MIB).await;
        cache.preload().await;
        assert_eq!([&quiet, &busy].map(|it| it.state(&cache)), [State::Disk, State::Memory]);
        assert_eq!(quiet.in_memory(&cache), quiet.index_blocks.len());
        assert_eq!(take(&machine.store.gets), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn detail_is_in_memory_where_the_rows_do_not_fit_and_again_after_a_restart() {
    let machine = Machine::new(1024 * MIB);
    let segment = Segment::typical(&machine.store, "a", 1, 100).await;
    let blocks = segment.records.chunk_by(|left, right| left.block == right.block).count();
    let segment = segment.with_detail_after(blocks * 19 / 20);
    for is_restart in [false, true] {
        let cache = machine.start(32 * MIB).await;
        if is_restart {
            take(&machine.store.gets);
            cache.preload().await;
        } else {
            segment.warm(&cache).await;
            machine.wait(60_000).await;
        }
        let residency = segment.open(&cache).residency();
        assert_eq!((residency.state, residency.disk_bytes), (State::Disk, segment.bytes));
        assert_eq!(residency.memory_bytes, segment.bytes - segment.place.detail.start);
        assert_eq!(segment.scan(&cache).await, 0);
        assert!(!is_restart || take(&machine.store.gets) == 0);
        cache.close().await;
    }
}

#[tokio::test(start_paused = true)]
async fn codes_are_in_memory_where_the_whole_index_does_not_fit_and_again_after_a_restart() {
    let machine = Machine::new(1024 * MIB);
    let index = std::iter::repeat_n(100_000, 400);
    let segment = Segment::plant(&machine.store, "a", 1, 20 * MIB, index).await.with_codes(100);
    for is_restart in [false, true] {
        let cache = machine.start(32 * MIB).await;
        if is_restart {
            take(&machine.store.gets);
            cache.preload().await;
        } else {
            segment.warm(&cache).await;
            machine.wait(60_000).await;
        }
        let residency = segment.open(&cache).residency();
        assert_eq!((residency.state, residency.disk_bytes), (State::Disk, segment.bytes));
        assert_eq!(residency.memory_bytes, segment.place.codes.end - segment.place.codes.start);
        assert_eq!(residency.index_bytes, segment.bytes - segment.place.codes.start);
        assert_eq!(segment.scan(&cache).await, 0);
        assert!(!is_restart || take(&machine.store.gets) == 0);
        cache.close().await;
    }
}

#[tokio::test(start_paused = true)]
async fn more_queries_than_the_drive_can_serve_do_not_starve_the_fill_that_ends_them() {
    let machine = Machine::new(1024 * MIB);
    let segment = Segment::typical(&machine.store, "a", 1, 100).await;
    segment.warm(&machine.start(16 * MIB).await).await;
    machine.disk.0.lock().clock = Some(machine.store.host.clone());
    take(&machine.store.gets);

    // The drive can serve a thousand a second, or read the whole segment in a fifth of a second.
    let cache = machine.start(4096 * MIB).await;
    segment.open(&cache);
    let times = offer(&machine, &cache, &segment, 4000, 2).await;
    assert!(times.iter().all(|time| *time < ms(700)), "{:?}", times.iter().max());
    assert!(times[4000..].iter().all(Duration::is_zero), "it is in memory within a second");
    assert_eq!(take(&machine.store.gets), 0, "no read timed out and went to the bucket");
}

#[tokio::test(start_paused = true)]
async fn a_fill_that_queries_await_leaves_the_drive_usable_by_other_namespaces() {
    let machine = Machine::new(1024 * MIB);
    let on_disk = Segment::typical(&machine.store, "a", 1, 200).await;
    let promoted = Segment::typical(&machine.store, "b", 2, 100).await;
    let cache = machine.start(16 * MIB).await;
    tokio::join!(on_disk.warm(&cache), promoted.warm(&cache));
    drop(cache);
    machine.disk.0.lock().clock = Some(machine.store.host.clone());

    let cache = machine.start(200 * MIB).await;
    on_disk.open(&cache);
    promoted.open(&cache);
    let (others, _) = tokio::join!(
        offer(&machine, &cache, &on_disk, 100, 1),
        offer(&machine, &cache, &promoted, 4000, 1)
    );
    assert_eq!([&on_disk, &promoted].map(|it| it.state(&cache)), [State::Disk, State::Memory]);
    assert!(others.iter().all(|time| *time < ms(50)), "{:?}", others.iter().max());
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_carries_a_download_once_and_stays_usable() {
    let machine = Machine::new(0);
    let (store, cache) = (&machine.store, machine.start(4096 * MIB).await);
    let segment = Segment::typical(store, "a", 1, 200).await;
    let other = Segment::typical(store, "b", 2, 1).await;
    other.hold(&cache);
    store.limit_link(10e6);
    let small_read = async {
        machine.wait(12_000).await;
        store.timed(other.fetch(&cache, &[], &other.records[..1])).await.1
    };
    let (((), warming), small_read) = tokio::join!(store.timed(segment.warm(&cache)), small_read);
    let carried_bytes = take(&store.bytes_read);
    assert!(carried_bytes < segment.bytes * 5 / 4, "{carried_bytes}");
    assert!(warming < ms(27_000) && small_read < ms(2000), "{warming:?} {small_read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_download_keeps_what_it_has_through_an_outage() {
    let machine = Machine::new(0);
    let (store, cache) = (&machine.store, machine.start(256 * MIB).await);
    let segment = Segment::typical(store, "a", 1, 150).await;
    let outage = async {
        machine.wait(300).await;
        store.weather(|_| Fate::Fails);
        machine.wait(20_000).await;
        store.weather(|_| Fate::Takes(ROUND_TRIP));
    };
    tokio::join!(segment.warm(&cache), outage);
    assert_eq!((segment.state(&cache), take(&store.bytes_read)), (State::Memory, segment.bytes));
}

#[tokio::test(start_paused = true)]
async fn an_audit_of_thousands_of_rows_holds_up_no_query() {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(32 * MIB).await;
    let segment = Segment::typical(&machine.store, "a", 1, 50).await;
    segment.warm(&cache).await;
    machine.disk.0.lock().clock = Some(machine.store.host.clone());

    let namespace = cache.namespace(&segment.namespace);
    let rows = Vec::from_iter(segment.records.iter().step_by(4).map(|it| (segment.place.id, *it)));
    let (audit, times) =
        tokio::join!(namespace.fetch_cached(&[], &rows), offer(&machine, &cache, &segment, 100, 1));
    assert_eq!(audit.unwrap().blocks.len(), rows.len());
    assert!(times.iter().all(|time| *time < ms(10)), "{:?}", times.iter().max());
}

#[tokio::test(start_paused = true)]
async fn preloading_holds_a_start_up_only_briefly() {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(256 * MIB).await;
    assert!(machine.store.timed(cache.preload()).await.1 < ms(10), "there is nothing to read");
    let segment = Segment::typical(&machine.store, "a", 1, 100).await;
    segment.warm(&cache).await;
    cache.close().await;
    drop(cache);

    let cache = machine.start(256 * MIB).await;
    machine.disk.0.lock().delay = ms(900);
    assert!(machine.store.timed(cache.preload()).await.1 < ms(5000));
    assert_eq!(segment.state(&cache), State::Disk);
}

/// How long each query took, in a minute during which every call to the disk is this much slower.
async fn with_a_slow_disk(delay: Duration) -> Vec<Duration> {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(32 * MIB).await;
    let segment = Segment::typical(&machine.store, "a", 1, 50).await;
    segment.warm(&cache).await;
    machine.disk.0.lock().delay = delay;
    let times = offer(&machine, &cache, &segment, 100, 60).await;

    machine.disk.0.lock().delay = Duration::ZERO;
    machine.wait(20_000).await;
    assert_eq!(segment.query(&cache).await, 0, "the disk is used again");
    times
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_leaves_what_it_cannot_serve_to_the_bucket() {
    let times = with_a_slow_disk(ms(500)).await;
    assert!(times.iter().all(|time| *time < ms(1500)), "{:?}", times.iter().max());
}

#[tokio::test(start_paused = true)]
async fn a_stalled_disk_is_tried_less_and_less_often() {
    let times = with_a_slow_disk(ms(60_000)).await;
    let held_up = times.iter().filter(|time| **time > ms(400)).count();
    assert!(held_up < times.len() / 8, "{held_up}");
}
