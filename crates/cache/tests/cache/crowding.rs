//! Queries that want more than the link to the bucket carries, on virtual time.

use std::iter::repeat_n;
use std::time::Duration;

use freshet_cache::FetchError;
use freshet_scripted::ms;
use futures::future::join_all;

use crate::map_disk::Machine;
use crate::segment::{MIB, Segment};

const PATIENCE: Duration = ms(2000);

#[tokio::test(start_paused = true)]
async fn queries_that_the_link_cannot_carry_are_refused_and_the_others_answered_in_time() {
    for reads_blocks in [false, true] {
        let machine = Machine::new(0);
        let (store, cache) = (&machine.store, machine.start(MIB).await);
        let segment = Segment::plant(store, "a", 1, 160 * MIB, repeat_n(40_000, 4000)).await;
        segment.hold(&cache);
        let (id, namespace) = (segment.place.id, cache.namespace(&segment.namespace));
        let records_each = segment.records.len() / 4000;
        // It carries about 200 queries a second, and 500 come for 8 s.
        store.limit_link(8e6);
        let query = async |number: usize| {
            machine.wait(2 * number as u64).await;
            let records = segment.records[number * records_each..][..records_each].iter();
            let (blocks, records) = match reads_blocks {
                true => (vec![(id, segment.index_blocks[number])], vec![]),
                false => (vec![], records.map(|record| (id, *record)).collect()),
            };
            store.timed(namespace.fetch_within(&blocks, &records, PATIENCE)).await
        };
        let outcomes = join_all((0..4000).map(query)).await;
        for error in outcomes.iter().filter_map(|(outcome, _)| outcome.as_ref().err()) {
            assert!(matches!(error, FetchError::Crowded), "{error}");
        }
        let slowest = outcomes.iter().map(|(_, took)| *took).max().unwrap();
        let answered_late = outcomes[2000..].iter().filter(|(outcome, _)| outcome.is_ok()).count();
        assert!(slowest < ms(7000) && answered_late > 100, "{slowest:?}, {answered_late}");
        // By then the first waits have run out.
        let refusals = outcomes[2500..].iter().filter(|(outcome, _)| outcome.is_err());
        let (prompt, late): (Vec<_>, Vec<_>) = refusals.partition(|(_, took)| took.is_zero());
        let (prompt, late) = (prompt.len(), late.len());
        assert!(prompt > 2 * late, "{prompt} were refused at once, and {late} after a wait");
        machine.wait(1000).await;
        assert!(query(0).await.0.is_ok(), "the queue has drained");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_query_is_not_refused_for_waiting_behind_its_own_reads() {
    let machine = Machine::new(0);
    let (store, cache) = (&machine.store, machine.start(MIB).await);
    let segment = Segment::plant(store, "a", 1, 0, repeat_n(300_000, 640)).await;
    segment.hold(&cache);
    store.limit_link(20e6);
    let blocks =
        Vec::from_iter(segment.index_blocks.iter().map(|it| (segment.place.id, *it)).step_by(2));
    let namespace = cache.namespace(&segment.namespace);
    let (fetched, took) = store.timed(namespace.fetch_within(&blocks, &[], PATIENCE)).await;
    assert!(fetched.is_ok() && took > 2 * PATIENCE, "{:?} after {took:?}", fetched.err());
}

#[tokio::test(start_paused = true)]
async fn a_drive_has_a_delay_while_reads_queue_for_it_and_each_read_counts_for_its_namespace() {
    let machine = Machine::new(256 * MIB);
    let (store, cache) = (&machine.store, machine.start(MIB).await);
    let segment = Segment::plant(store, "a", 1, 40 * MIB, [1000]).await;
    segment.warm(&cache).await;
    machine.wait(60_000).await;
    let namespace = cache.namespace(&segment.namespace);
    namespace.take_disk_reads();
    machine.disk.0.lock().delay = ms(9);
    let mut records = segment.records.iter().step_by(100);
    let mut delay_beside = async |queries: usize| {
        let read = async |record| segment.fetch(&cache, &[], std::slice::from_ref(record)).await;
        let reads = join_all(records.by_ref().take(queries).map(read));
        let delay = async {
            machine.wait(5).await;
            cache.disk_delay()
        };
        tokio::join!(biased; reads, delay).1
    };
    for _ in 0..20 {
        assert_eq!(delay_beside(1).await, Duration::ZERO, "it is only slow");
    }
    assert!((ms(8)..ms(12)).contains(&delay_beside(8).await));
    assert_eq!((cache.disk_delay(), namespace.take_disk_reads()), (Duration::ZERO, 28));
}
