//! Slow requests are sent again, hanging ones are given up, and neither starts a storm.
//! All on virtual time, so the figures are exact. `--nocapture` prints those in the journal.

use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Created, Store};
use freshet_host::Host;
use futures::FutureExt;
use futures::future::{join_all, select};

use freshet_scripted::{Fate, ROUND_TRIP, Scripted, ms, take};

/// 100-200 ms, but one request in a hundred takes 0.4-1 s, on the way there or back.
fn with_stragglers(host: &Host) -> Fate {
    match host.random() % 200 {
        0 => Fate::Takes(ms(400 + host.random() % 600)),
        1 => Fate::SlowReply(ms(400 + host.random() % 600)),
        _ => Fate::Takes(ms(100 + host.random() % 100)),
    }
}

/// Starts a call every `gap`, and gives how long each took.
async fn paced<T>(
    store: &Scripted,
    calls: u32,
    gap: Duration,
    call: impl AsyncFn(u32) -> T,
) -> Vec<Duration> {
    let in_turn = async |number| {
        store.host.sleep(gap * number).await;
        store.timed(call(number)).await.1
    };
    join_all((0..calls).map(in_turn)).await
}

fn quantile(times: &[Duration], share: f64) -> Duration {
    let mut times = times.to_vec();
    times.sort();
    times[((times.len() - 1) as f64 * share) as usize]
}

/// The wait of writes that arrive evenly, join the next PUT and are acknowledged in slot order.
fn write_latencies(puts: &[Duration], gap: Duration) -> Vec<Duration> {
    let mut committed = Duration::ZERO;
    let waits = puts.iter().flat_map(|&put| {
        committed = committed.saturating_sub(gap).max(put);
        (0..10).map(move |tenth| committed + gap * tenth / 10)
    });
    waits.collect()
}

async fn create(bucket: &Bucket, number: u32) {
    assert!(matches!(bucket.create(&number.to_string(), "entry".into()).await, Created::Ours(_)));
}

#[tokio::test(start_paused = true)]
async fn hedging_cuts_the_tail_of_a_log_for_few_more_puts() {
    const CALLS: u32 = 20_000;
    let (store, bucket) = Scripted::new();
    store.weather(with_stragglers);
    for gap in [ms(50), ms(20)] {
        let bare =
            async |_| store.put("bare", Bytes::new(), freshet_bucket::Precondition::None).await;
        let unhedged = write_latencies(&paced(&store, CALLS, gap, bare).await, gap);
        let twice =
            async |number| select(Box::pin(bare(number)), Box::pin(bare(number))).map(drop).await;
        let doubled = write_latencies(&paced(&store, CALLS, gap, twice).await, gap);
        println!("a PUT every {gap:?}, each sent twice: p99 {:?}", quantile(&doubled, 0.99));
        take(&store.puts);
        let first = gap.subsec_millis() * CALLS;
        let puts =
            paced(&store, CALLS, gap, async |number| create(&bucket, first + number).await).await;
        let extra = take(&store.puts) as f64 / f64::from(CALLS) - 1.0;
        let hedged = write_latencies(&puts, gap);
        let [before, after] =
            [&unhedged, &hedged].map(|times| [0.5, 0.99, 0.999].map(|q| quantile(times, q)));
        println!("a PUT every {gap:?}: {before:?} -> {after:?}, extra PUTs {extra:.3}");
        // The wait for the next PUT, the threshold, and the hedge's own round trip.
        assert!(after[1] <= gap + ms(200) + ms(200) + ms(20));
        assert!(gap != ms(50) || after[1] < ms(400));
        assert!(extra < 0.05 && before[1] > ms(700));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wide_parallel_read_does_not_wait_for_its_stragglers() {
    let (store, bucket) = Scripted::new();
    store.plant("key", "0123456789").await;
    store.weather(with_stragglers);
    let bare = async |_| join_all((0..500).map(|_| store.get("key", Some(0..5)))).await;
    let unhedged = paced(&store, 100, ms(2000), bare).await;
    take(&store.gets);
    let read = async |_| join_all((0..500).map(|_| bucket.get_range("key", 0..5))).await;
    let hedged = paced(&store, 100, ms(2000), read).await;
    let extra = take(&store.gets) as f64 / 50_000.0 - 1.0;
    let [before, after] =
        [&unhedged, &hedged].map(|times| [0.5, 0.9, 1.0].map(|q| quantile(times, q)));
    println!("500 reads at once: {before:?} -> {after:?}, extra GETs {extra:.3}");
    assert!(extra < 0.055 && after[0] < ms(420) && before[0] > ms(800));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_turns_slow_gets_no_storm_of_hedges() {
    let (store, bucket) = Scripted::new();
    paced(&store, 1000, ms(2), async |_| bucket.get("key").await.unwrap()).await;
    take(&store.gets);
    store.weather(|host| Fate::Takes(ms(600 + host.random() % 300)));
    paced(&store, 5000, ms(2), async |_| bucket.get("key").await.unwrap()).await;
    let gets = take(&store.gets);
    println!("5000 calls to a bucket five times slower: {gets} requests");
    assert!(gets <= 5300);
}

#[tokio::test(start_paused = true)]
async fn calls_end_during_an_outage_and_succeed_soon_after_it() {
    for (fate, most_requests_per_call) in [(Fate::Hangs, 5), (Fate::Fails, 12)] {
        let (store, bucket) = Scripted::new();
        let (start, end) = (store.host.now(), store.host.now() + ms(30_000));
        store.weather(move |host| if host.now() < end { fate } else { Fate::Takes(ROUND_TRIP) });
        let call = async |number: u32| {
            let created = bucket.create(&number.to_string(), "entry".into()).await;
            assert!(matches!(created, Created::Ours(_)) || store.host.now() < end + ms(1200));
        };
        let times = paced(&store, 3000, ms(10), call).await;
        let (recovery, puts) = (store.host.now() - start - ms(30_000), take(&store.puts));
        println!("outage: last call ended {recovery:?} after it; {puts} PUTs for 3000 calls");
        assert!(quantile(&times, 1.0) <= ms(5000) && recovery < ms(1500));
        assert!(puts <= 3000 * most_requests_per_call);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_transfer_is_neither_resent_nor_cut_short() {
    let (store, bucket) = Scripted::new();
    let body = Bytes::from(vec![0; 600 << 20]);
    assert!(matches!(bucket.create("key", body).await, Created::Ours(_)));
    let (found, took) = store.timed(bucket.get("key")).await;
    assert!(found.unwrap().is_some() && took > ms(6000));
    assert_eq!((take(&store.puts), take(&store.gets)), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_slow_listing_is_not_resent() {
    let (store, bucket) = Scripted::new();
    store.weather(|_| Fate::Takes(ms(3000)));
    let (listed, took) = store
        .timed(async {
            let list = bucket.list("", None, 10);
            // A second request would answer at once.
            let quicken = async { store.weather(|_| Fate::Takes(ms(0))) };
            tokio::join!(biased; list, quicken).0
        })
        .await;
    assert!(listed.is_ok() && took == ms(3000));
}

#[tokio::test(start_paused = true)]
async fn commits_and_roster_reads_do_not_queue_behind_bulk_reads() {
    let (store, bucket) = Scripted::new();
    store.plant("key", "0123456789").await;
    let bulk = store.timed(join_all((0..20_000).map(|_| bucket.get_range("key", 0..5))));
    let urgent = async {
        store.host.sleep(ms(1)).await;
        store
            .timed(async {
                tokio::join!(create(&bucket, 0), bucket.get("key"), bucket.get_once("key"))
            })
            .await
    };
    let ((_, bulk), (_, urgent)) = tokio::join!(bulk, urgent);
    assert!(bulk > ROUND_TRIP * 5, "the bulk reads must have queued");
    assert_eq!(urgent, ROUND_TRIP);
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_failing_store_are_hardly_retried_and_recover_soon_after_it() {
    for fate in [Fate::Hangs, Fate::Fails] {
        let (store, bucket) = Scripted::new();
        store.plant("key", "0123456789").await;
        let end = store.host.now() + ms(30_000);
        store.weather(move |host| if host.now() < end { fate } else { Fate::Takes(ROUND_TRIP) });
        paced(&store, 3000, ms(10), async |_| bucket.get_range("key", 0..5).await).await;
        let (recovery, gets) = (store.host.now() - end, take(&store.gets));
        println!("outage: last read ended {recovery:?} after it; {gets} GETs for 3000 calls");
        assert!(gets < 2 * 3000 && recovery < ms(2500));
    }
}

#[tokio::test(start_paused = true)]
async fn retries_that_succeed_do_not_use_up_the_budget() {
    let (store, bucket) = Scripted::new();
    store.plant("key", "0123456789").await;
    store.weather(|host| if host.random() % 5 == 0 { Fate::Fails } else { Fate::Takes(ms(150)) });
    let read = async |_| bucket.get_range("key", 0..5).await.unwrap();
    assert!(quantile(&paced(&store, 10_000, ms(1), read).await, 0.99) < ms(1000));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_too_slow_to_delete_a_full_batch_gets_small_ones() {
    let (store, bucket) = Scripted::new();
    let keys = Vec::from_iter((0..1100).map(|number| format!("log/{number}")));
    for key in &keys {
        store.plant(key, "entry").await;
    }
    store.ms_per_deleted_key.store(100, std::sync::atomic::Ordering::SeqCst);
    bucket.delete(&keys).await.unwrap();
    assert!(store.objects.contents().is_empty());
}
