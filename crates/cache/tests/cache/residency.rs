//! Which namespaces are kept where, on virtual time.

use std::borrow::Cow;
use std::iter::repeat_n;
use std::mem;

use freshet_cache::{Cache, State};
use freshet_format::ObjectId;
use freshet_scripted::{ROUND_TRIP, ms, take};
use futures::future::join_all;

use crate::map_disk::Machine;
use crate::segment::{MIB, Segment};

/// Prepares a new segment, and publishes it in place of its namespace's others.
async fn publish(cache: &Cache, segment: &Segment) {
    segment.hold(cache);
    cache.namespace(&segment.namespace).prepare(&segment.place).await.unwrap();
    segment.open(cache);
}

#[tokio::test(start_paused = true)]
async fn one_query_brings_the_index_and_only_sustained_use_the_rows() {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(64 * MIB).await;
    let segment = Segment::typical(&machine.store, "a", 1, 200).await;
    segment.hold(&cache);
    segment.open(&cache);
    machine.wait(5000).await;
    assert_eq!((segment.state(&cache), take(&machine.store.gets)), (State::Cold, 0));

    segment.query(&cache).await;
    machine.wait(5000).await;
    assert_eq!(segment.state(&cache), State::Index);
    assert!(take(&machine.store.bytes_read) < segment.bytes / 19);
    assert_eq!(machine.store.timed(segment.query(&cache)).await, (20, ROUND_TRIP));

    for _ in 0..2 {
        machine.wait(5000).await;
        assert_eq!(segment.query(&cache).await, 20);
    }
    machine.wait(5000).await;
    assert_eq!((segment.state(&cache), segment.query(&cache).await), (State::Disk, 0));
}

#[tokio::test(start_paused = true)]
async fn a_download_has_large_parts_unless_memory_is_short_or_the_link_slow() {
    for (memory_mib, link_mib_s, parts) in
        [(256, 1e3, 30..36), (64, 1e3, 60..66), (256, 8.0, 50..66)]
    {
        let machine = Machine::new(1024 * MIB);
        machine.store.limit_link(link_mib_s * MIB as f64);
        let cache = machine.start(memory_mib * MIB).await;
        let segment = Segment::typical(&machine.store, "a", 1, 120).await;
        publish(&cache, &segment).await;
        machine.wait(20_000).await;
        assert!(segment.state(&cache) >= State::Disk);
        let gets = take(&machine.store.gets);
        assert!(parts.contains(&gets), "{gets} with {memory_mib} MiB at {link_mib_s} MiB/s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_namespace_that_fits_in_memory_is_read_from_a_block_map_until_a_busier_one_needs_the_room()
 {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(64 * MIB).await;
    let first = Segment::typical(&machine.store, "first", 1, 30).await;
    let second = Segment::typical(&machine.store, "second", 2, 30).await;
    let is_mapped = |it: &Segment| {
        let reader = cache.namespace(&it.namespace).reader();
        let mut blocks = it.records.iter().map(|row| row.block).chain(it.index_blocks.clone());
        blocks.all(|block| matches!(reader.borrow(it.place.id, block), Ok(Cow::Borrowed(_))))
    };
    first.warm(&cache).await;
    second.warm(&cache).await;
    assert_eq!([&first, &second].map(is_mapped), [true, false]);

    take(&machine.store.gets);
    for _ in 0..100 {
        second.query(&cache).await;
        machine.wait(20).await;
        assert!(cache.resident_bytes() <= 64 * MIB);
    }
    assert_eq!([&first, &second].map(is_mapped), [false, true]);
    assert_eq!([&first, &second].map(|it| it.state(&cache)), [State::Disk, State::Memory]);
    assert_eq!(first.in_memory(&cache), first.index_blocks.len(), "an index outranks rows");
    assert_eq!(take(&machine.store.gets), 0, "they moved between the disk and memory");
}

#[tokio::test(start_paused = true)]
async fn more_in_use_than_the_disk_holds_leaves_the_busiest_fast_and_nothing_moving() {
    let machine = Machine::new(64 * MIB);
    let cache = machine.start(24 * MIB).await;
    let mut segments = Vec::new();
    for id in 0..20 {
        segments.push(Segment::typical(&machine.store, &format!("n{id}"), id, 10).await);
        segments[id as usize].hold(&cache);
        segments[id as usize].open(&cache);
    }
    // Zipf's law with an exponent of 0.7, at random times.
    let traffic = async |seconds: u32| {
        for _ in 0..seconds {
            let host = &machine.store.host;
            let is_due = |rank: usize| {
                host.random() % 1000 < (1000.0 * (rank as f64 + 1.0).powf(-0.7)) as u64
            };
            let due = segments.iter().enumerate().filter(|(rank, _)| is_due(*rank));
            tokio::join!(join_all(due.map(|(_, it)| it.query(&cache))), machine.wait(1000));
        }
    };
    traffic(300).await;
    mem::take(&mut machine.disk.0.lock().written_bytes);
    traffic(600).await;
    let states: Vec<_> = segments.iter().map(|segment| segment.state(&cache)).collect();
    assert!(states[..2].iter().all(|state| *state >= State::Disk), "{states:?}");
    assert!(states.iter().all(|state| *state >= State::Index), "{states:?}");
    assert!(machine.disk.0.lock().written_bytes <= 11_000_000, "more than one namespace moved");
    let load = cache.load();
    assert!(load.disk.demand_bytes > 200_000_000 && load.fullness() > 3.0, "{load:?}");
}

#[tokio::test(start_paused = true)]
async fn a_busy_namespace_that_has_left_soon_makes_way() {
    let machine = Machine::new(16 * MIB);
    let cache = machine.start(4 * MIB).await;
    let left = Segment::typical(&machine.store, "left", 1, 10).await;
    let stayed = Segment::typical(&machine.store, "stayed", 2, 10).await;
    left.hold(&cache);
    left.warm(&cache).await;
    (0..10_000).for_each(|_| cache.namespace(&left.namespace).note_query());
    stayed.hold(&cache);
    stayed.open(&cache);
    (0..100).for_each(|_| cache.namespace(&stayed.namespace).note_query());
    machine.wait(60_000).await;
    assert_eq!((stayed.state(&cache), cache.load().fullness() > 1.0), (State::Index, true));
    drop(left);
    machine.wait(60_000).await;
    assert_eq!((stayed.state(&cache), cache.load().fullness() > 1.0), (State::Disk, false));
}

#[tokio::test(start_paused = true)]
async fn writes_that_turn_the_disk_over_five_times_evict_nothing_that_is_live() {
    let machine = Machine::new(64 * MIB);
    // Too little for the written index, so that both of its parts go to disk at once.
    let cache = machine.start(13 * MIB / 4).await;
    let idle = Segment::typical(&machine.store, "idle", 0, 40).await;
    idle.warm(&cache).await;
    for id in 1..=34 {
        let merged = Segment::typical(&machine.store, "written", id, 10).await;
        publish(&cache, &merged).await;
        assert_eq!(merged.query(&cache).await, 0, "a segment is cached before it is published");
        machine.wait(500).await;
    }
    assert!(machine.disk.0.lock().written_bytes > 5 * 64 * MIB);
    assert_eq!((idle.scan(&cache).await, machine.files()), (0, vec![0, 0, 34, 34]));
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_does_not_fit_beside_its_input_follows_it_and_evicts_nobody() {
    let machine = Machine::new(64 * MIB);
    let cache = machine.start(4 * MIB).await;
    let idle = Segment::typical(&machine.store, "idle", 0, 20).await;
    idle.warm(&cache).await;
    Segment::typical(&machine.store, "merged", 1, 30).await.warm(&cache).await;
    let output = Segment::typical(&machine.store, "merged", 2, 30).await;
    publish(&cache, &output).await;
    assert_eq!(output.state(&cache), State::Index);
    machine.wait(2000).await;
    assert_eq!((output.state(&cache), machine.files()), (State::Disk, vec![0, 0, 2, 2]));
}

#[tokio::test(start_paused = true)]
async fn the_codes_of_a_busy_namespaces_merge_are_in_memory_before_it_is_published() {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(16 * MIB).await;
    // Each has 4 MB of codes, so that memory holds three and no fourth.
    let plant =
        async |name, id| Segment::typical(&machine.store, name, id, 100).await.with_codes(400);
    let all = [plant("busy", 1).await, plant("quiet", 2).await, plant("quieter", 3).await];
    for segment in &all {
        segment.warm(&cache).await;
    }
    let (busy, output) = (cache.namespace(&all[0].namespace), plant("busy", 4).await);
    (0..1000).for_each(|_| busy.note_query());
    machine.wait(1000).await;
    let has_codes = |it: &Segment| {
        let reader = cache.namespace(&it.namespace).reader();
        reader.tier(it.place.id, it.place.codes.start) == freshet_format::Tier::Memory
    };
    assert!(all.iter().all(has_codes));
    output.hold(&cache);
    busy.prepare(&output.place).await.unwrap();
    assert!(has_codes(&output) && has_codes(&all[0]), "its queries never lack theirs");

    output.open(&cache);
    all[1..].iter().for_each(|it| cache.namespace(&it.namespace).note_query());
    machine.wait(2000).await;
    assert!(all[1..].iter().chain([&output]).all(has_codes), "the room is given back");
}

#[tokio::test(start_paused = true)]
async fn a_new_segment_needs_no_bucket_and_reaches_the_disk_only_if_it_lasts() {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(64 * MIB).await;
    let large = Segment::typical(&machine.store, "a", 1, 100).await;
    large.warm(&cache).await;
    let namespace = cache.namespace(&large.namespace);
    mem::take(&mut machine.disk.0.lock().written_bytes);
    for (id, files) in [(2, vec![1, 1]), (3, vec![1, 1]), (4, vec![1, 1, 4, 4])] {
        let new = Segment::typical(&machine.store, "a", id, 1).await;
        new.hold(&cache);
        namespace.prepare(&new.place).await.unwrap();
        namespace.set_segments(&[large.place.clone(), new.place.clone()]);
        for _ in 0..if id == 4 { 400 } else { 10 } {
            assert_eq!(new.query(&cache).await, 0);
            machine.wait(100).await;
        }
        assert_eq!(machine.files(), files);
    }
    assert!(machine.disk.0.lock().written_bytes < 1_100_000);
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_does_not_hold_up_publishing() {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(4 * MIB).await;
    machine.disk.0.lock().delay = ms(10_000);
    let segment = Segment::typical(&machine.store, "a", 1, 40).await;
    assert!(machine.store.timed(publish(&cache, &segment)).await.1 < ms(8000));
}

#[tokio::test(start_paused = true)]
async fn a_replaced_segment_stays_until_its_last_reader_has_gone() {
    let machine = Machine::new(64 * MIB);
    let cache = machine.start(64 * MIB).await;
    let segment = Segment::typical(&machine.store, "a", 1, 5).await;
    segment.warm(&cache).await;
    segment.hold(&cache);
    cache.namespace(&segment.namespace).set_segments(&[]);
    machine.wait(60_000).await;
    assert_eq!((segment.scan(&cache).await, machine.files()), (0, vec![1, 1]));
    drop(segment);
    machine.wait(1000).await;
    assert_eq!((cache.resident_bytes(), machine.files()), (0, vec![]));
}

#[tokio::test(start_paused = true)]
async fn what_died_while_the_node_was_down_leaves_once_a_head_says_so() {
    let machine = Machine::new(64 * MIB);
    let kept = Segment::typical(&machine.store, "kept", 1, 5).await;
    let deleted = Segment::typical(&machine.store, "deleted", 2, 5).await;
    let cache = machine.start(4 * MIB).await;
    tokio::join!(kept.warm(&cache), deleted.warm(&cache));
    drop(cache);

    let cache = machine.start(4 * MIB).await;
    assert_eq!(cache.unconfirmed(ms(60_000)), [deleted.namespace.clone(), kept.namespace.clone()]);
    cache.namespace(&deleted.namespace).retain_segments(&[]);
    cache.namespace(&kept.namespace).retain_segments(&[kept.place.id, ObjectId(3)]);
    machine.wait(1000).await;
    assert_eq!((cache.unconfirmed(ms(60_000)), machine.files()), (vec![], vec![1, 1]));
    machine.wait(60_000).await;
    assert_eq!(cache.unconfirmed(ms(60_000)), std::slice::from_ref(&kept.namespace));

    // A head that was read before the namespace was opened here may be out of date.
    kept.hold(&cache);
    cache.namespace(&kept.namespace).retain_segments(&[]);
    assert_eq!((kept.state(&cache), kept.scan(&cache).await), (State::Disk, 0));
}

#[tokio::test(start_paused = true)]
async fn one_query_does_not_download_what_another_node_rewrote() {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(16 * MIB).await;
    Segment::typical(&machine.store, "a", 1, 10).await.warm(&cache).await;
    machine.wait(3_600_000).await;
    let rewritten = Segment::typical(&machine.store, "a", 2, 100).await;
    rewritten.open(&cache);
    rewritten.query(&cache).await;
    machine.wait(60_000).await;
    assert_eq!((rewritten.state(&cache), machine.files()), (State::Index, vec![2]));
}

#[tokio::test(start_paused = true)]
async fn a_scan_evicts_neither_resident_namespaces_nor_the_blocks_in_use() {
    let machine = Machine::new(0);
    let cache = machine.start(32 * MIB).await;
    let resident = Segment::typical(&machine.store, "resident", 1, 10).await;
    let hot = Segment::plant(&machine.store, "hot", 2, 0, repeat_n(50_000, 200)).await;
    let scanned = Segment::plant(&machine.store, "scanned", 3, 0, repeat_n(50_000, 2000)).await;
    resident.warm(&cache).await;
    [&hot, &scanned].iter().for_each(|segment| segment.hold(&cache));
    hot.scan(&cache).await;
    assert_eq!(hot.in_memory(&cache), 200);
    scanned.scan(&cache).await;
    assert_eq!((hot.in_memory(&cache), resident.state(&cache)), (200, State::Memory));
    assert!(cache.resident_bytes() <= 32 * MIB);
}

#[tokio::test(start_paused = true)]
async fn warming_is_quick_holds_up_no_query_and_is_not_repeated() {
    let machine = Machine::new(0);
    let (store, cache) = (&machine.store, machine.start(1024 * MIB).await);
    let segment = Segment::typical(store, "a", 1, 300).await;
    let query = async {
        machine.wait(10).await;
        store.timed(segment.fetch(&cache, &[], &segment.records[..1])).await
    };
    let (((), warming), (_, query)) = tokio::join!(store.timed(segment.warm(&cache)), query);
    assert!(warming < ms(1000) && query <= ROUND_TRIP + ms(1), "{warming:?} {query:?}");
    assert_eq!(take(&store.bytes_read), segment.bytes + 4008);
    segment.warm(&cache).await;
    assert_eq!((take(&store.bytes_read), segment.state(&cache)), (0, State::Memory));
}

#[tokio::test(start_paused = true)]
async fn warming_reads_no_more_than_it_can_keep() {
    let machine = Machine::new(64 * MIB);
    let cache = machine.start(32 * MIB).await;
    let segment = Segment::typical(&machine.store, "a", 1, 100).await;
    segment.warm(&cache).await;
    assert_eq!(take(&machine.store.bytes_read), segment.bytes - segment.place.rows.end);
}

#[tokio::test(start_paused = true)]
async fn a_standby_copy_comes_slowly_and_stays_out_of_memory_until_its_namespace_is_opened() {
    let machine = Machine::new(1024 * MIB);
    let cache = machine.start(512 * MIB).await;
    let segment = Segment::typical(&machine.store, "a", 1, 100).await;
    let there = freshet_cache::Residency { state: State::Disk, heat: 50.0, ..Default::default() };
    cache.namespace(&segment.namespace).stand_by(std::slice::from_ref(&segment.place), &there);
    machine.wait(2500).await;
    assert!(!segment.is_wholly_on_disk(&cache));
    machine.wait(2500).await;
    assert!(segment.is_wholly_on_disk(&cache));
    assert_eq!((cache.resident_bytes(), cache.load().disk.demand_bytes), (0, 0));

    take(&machine.store.gets);
    segment.hold(&cache);
    segment.open(&cache);
    machine.wait(1000).await;
    assert_eq!((segment.state(&cache), take(&machine.store.gets)), (State::Memory, 0));
}
