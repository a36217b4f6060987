//! Several processes share a store that limits its rate. All on virtual time, so the figures are exact.
//! `--nocapture` prints those in the journal.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_bucket::queue::Priority;
use freshet_bucket::{Bucket, Created, read_cost};
use freshet_emulator::{RateLimit, Turns};
use freshet_host::{Host, Instant};
use freshet_scripted::{Fate, Scripted, ms, take};
use futures::future::join_all;
use parking_lot::Mutex;

fn usual_time(host: &Host) -> Duration {
    ms(100 + host.random() % 100)
}

/// From now on `store` serves so many requests a second. Gives the count of those that it serves.
fn limit(store: &Scripted, per_second: u32, queues: bool) -> Arc<AtomicU64> {
    let limit = RateLimit { per_second: per_second.try_into().unwrap(), queues };
    let (turns, served) = (Mutex::new(Turns::default()), Arc::<AtomicU64>::default());
    let count = served.clone();
    store.weather(move |host| {
        let wait = turns.lock().book(limit, host.now() - Instant::default());
        count.fetch_add(wait.is_some().into(), Relaxed);
        wait.map_or(Fate::Throttled, |wait| Fate::Takes(wait + usual_time(host)))
    });
    served
}

/// A process, which reads the roster as a member does until the test ends.
fn member(store: &Arc<Scripted>) -> Bucket {
    let (host, bucket) = (store.host.clone(), Bucket::new(store.host.clone(), store.clone()));
    let reader = bucket.clone();
    store.host.detach(async move {
        loop {
            let reader = reader.clone();
            host.detach(async move { drop(reader.get_once("roster").await) });
            host.sleep(ms(200)).await;
        }
    });
    bucket
}

/// Has so many `callers` read a key of their own, again and again, for `time`. Gives the reads in a second.
async fn read_for(store: &Scripted, bucket: &Bucket, callers: usize, time: Duration) -> u64 {
    let end = store.host.now() + time;
    let read = async |caller| {
        let mut reads = 0;
        while store.host.now() < end {
            reads += u64::from(bucket.get(&format!("heads/{caller}")).await.is_ok());
        }
        reads
    };
    join_all((0..callers).map(read)).await.into_iter().sum::<u64>() / time.as_secs()
}

async fn calm_start(processes: usize) -> (Arc<Scripted>, Vec<Bucket>) {
    let store = Scripted::new().0;
    store.weather(|host| Fate::Takes(usual_time(host)));
    let buckets = Vec::from_iter((0..processes).map(|_| member(&store)));
    join_all(buckets.iter().map(|it| read_for(&store, it, 15, ms(3_000)))).await;
    take(&store.gets);
    (store, buckets)
}

/// Overloads a store that refuses. Gives the requests asked over those served, and each process's reads in a second.
async fn share(processes: usize, per_second: u32) -> (f64, Vec<u64>) {
    let (store, buckets) = calm_start(processes).await;
    let (served, began) = (limit(&store, per_second, false), store.host.now());
    let reads = join_all(buckets.iter().map(|it| read_for(&store, it, 100, ms(60_000)))).await;
    let possible = f64::from(per_second) * (store.host.now() - began).as_secs_f64();
    let (asked, served) = (take(&store.gets) as f64, take(&served) as f64);
    let (excess, used) = (asked / served, served / possible);
    println!("limit {per_second}: asked {excess:.2} of served, used {used:.2}, {reads:?}");
    assert!(used > 0.9);
    assert!(reads.iter().all(|it| *it > u64::from(per_second) / processes as u64 / 8));
    (excess, reads)
}

fn are_within_a_factor_of_three(reads: &[u64]) -> bool {
    reads.iter().all(|one| reads.iter().all(|other| *one < 3 * other))
}

#[tokio::test(start_paused = true)]
async fn processes_ask_for_little_more_than_is_served_and_share_it() {
    for (processes, per_second, most_excess) in [(1, 100, 1.12), (4, 700, 1.12), (4, 180, 1.2)] {
        let (excess, reads) = share(processes, per_second).await;
        assert!(excess < most_excess && are_within_a_factor_of_three(&reads));
    }
}

#[tokio::test(start_paused = true)]
async fn many_processes_ask_for_little_more_than_is_served_and_none_starves() {
    // The last leaves each process only twice its least rate.
    for (processes, per_second, most_excess) in [(16, 3_000, 1.12), (6, 180, 1.3)] {
        assert!(share(processes, per_second).await.0 < most_excess);
    }
}

#[tokio::test(start_paused = true)]
async fn processes_near_their_least_rate_ask_for_at_most_a_fifth_more_than_is_served() {
    let (excess, _) = share(6, 180).await;
    assert!(excess < 1.2, "{excess}");
}

#[tokio::test(start_paused = true)]
async fn processes_near_their_least_rate_get_like_shares() {
    let (_, reads) = share(6, 180).await;
    assert!(are_within_a_factor_of_three(&reads), "{reads:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug throttle_misses_its_bounds")]
async fn sixteen_processes_get_like_shares() {
    let (_, reads) = share(16, 3_000).await;
    assert!(
        are_within_a_factor_of_three(&reads),
        "known bug throttle_misses_its_bounds: {reads:?}"
    );
}

/// Overloads a store that queues. Gives the median and the worst delay of a read of the roster.
async fn delays_in_a_queue(per_second: u32) -> (Duration, Duration) {
    let (store, buckets) = calm_start(4).await;
    let served = limit(&store, per_second, true);
    let load = join_all(buckets.iter().map(|it| read_for(&store, it, 200, ms(90_000))));
    let sample = async |second: u32| {
        store.host.sleep(ms(1_000) * second).await;
        store.timed(buckets[0].get_once("roster")).await.1
    };
    let (_, mut delays) = tokio::join!(load, join_all((20..80).map(sample)));
    delays.sort();
    let used = take(&served) as f64 / 90.0 / f64::from(per_second);
    println!("limit {per_second}: used {used:.2}, delays {:?} to {:?}", delays[30], delays[59]);
    assert!(used > 0.9);
    (delays[30], delays[59])
}

#[tokio::test(start_paused = true)]
async fn a_queue_in_the_store_is_drained_and_kept_short() {
    // With no limit, the 800 callers would keep it at 1.1 s and 4.4 s.
    let (median, worst) = delays_in_a_queue(700).await;
    assert!(median < ms(500) && worst < ms(1_500));
    assert!(delays_in_a_queue(180).await.0 < ms(1_200));
}

#[tokio::test(start_paused = true)]
async fn a_queue_is_kept_as_short_under_a_low_limit() {
    let (median, worst) = delays_in_a_queue(180).await;
    let is_short = median < ms(600) && worst < ms(1_500);
    assert!(is_short, "{median:?} to {worst:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_merely_slow_is_soon_asked_as_freely_as_before() {
    let (store, buckets) = calm_start(1).await;
    store.weather(|host| Fate::Takes(usual_time(host) * 10));
    let at_first = read_for(&store, &buckets[0], 300, ms(10_000)).await;
    assert!(!buckets[0].is_throttled());
    let later = read_for(&store, &buckets[0], 300, ms(30_000)).await;
    println!("300 callers at 1-2 s: {at_first} reads a second at first, and then {later}");
    assert!(at_first > 100 && later > 190);
}

#[tokio::test(start_paused = true)]
async fn a_stall_or_one_burst_sets_no_limit() {
    let (store, buckets) = calm_start(1).await;
    let resumes_at = store.host.now() + ms(3_000);
    store.weather(move |host| {
        Fate::Takes(resumes_at.max(host.now()) - host.now() + usual_time(host))
    });
    read_for(&store, &buckets[0], 30, ms(4_000)).await;
    assert!(!buckets[0].is_throttled());
    limit(&store, 500, true);
    join_all((0..700).map(|_| buckets[0].get("key"))).await;
    assert!(!buckets[0].is_throttled());
}

#[tokio::test(start_paused = true)]
async fn a_store_that_refuses_a_share_at_any_rate_is_still_used() {
    for (percent, least) in [(5, 1_900), (10, 1_800), (15, 1_000), (20, 1_000), (30, 500)] {
        let (store, buckets) = calm_start(1).await;
        store.weather(move |host| match host.random() % 100 < percent {
            true => Fate::Throttled,
            false => Fate::Takes(usual_time(host)),
        });
        let reads = read_for(&store, &buckets[0], 300, ms(120_000)).await;
        println!("300 callers, {percent}% refused: {reads} reads a second");
        assert!(reads > least);
    }
}

#[tokio::test(start_paused = true)]
async fn the_rate_is_back_soon_after_the_limit_has_gone() {
    let (store, buckets) = calm_start(1).await;
    limit(&store, 20, false);
    read_for(&store, &buckets[0], 30, ms(20_000)).await;
    store.weather(|host| Fate::Takes(usual_time(host)));
    read_for(&store, &buckets[0], 300, ms(6_000)).await;
    assert!(read_for(&store, &buckets[0], 300, ms(1_000)).await > 1_900);
    assert!(!buckets[0].is_throttled());
}

#[tokio::test(start_paused = true)]
async fn commits_overtake_other_work_and_what_could_not_begin_soon_is_refused() {
    let (store, buckets) = calm_start(1).await;
    let bucket = &buckets[0];
    limit(&store, 100, false);
    let lists = join_all((0..380).map(|_| bucket.list("", None, 1)));
    let ranges = join_all((0..380).map(|_| bucket.get_range("segment", 0..1)));
    let commit = async {
        store.host.sleep(ms(1_500)).await;
        assert!(bucket.admit(Priority::Records).is_err_and(|it| it.is_shed));
        assert!(bucket.admit(Priority::Commit).is_ok());
        store.timed(bucket.create("entry", "entry".into())).await
    };
    let ((lists, lists_took), (ranges, ranges_took), (created, commit_took)) =
        tokio::join!(store.timed(lists), store.timed(ranges), commit);
    println!("a commit {commit_took:?}, ranges {ranges_took:?}, listings {lists_took:?}");
    assert!(matches!(created, Created::Ours(_)) && commit_took < ms(500));
    // Longer than a call may otherwise take, and yet none has failed.
    assert!(lists_took > ms(7_000) && ranges_took < lists_took - ms(2_000));
    assert!(lists.iter().all(Result::is_ok) && ranges.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_commit_and_its_lookups_overtake_replays_that_have_long_been_waiting() {
    let (store, buckets) = calm_start(1).await;
    let (bucket, replay) = (&buckets[0], buckets[0].replaying());
    limit(&store, 100, false);
    let replays = join_all((0..900).map(|_| replay.get("segment")));
    let commit = async {
        store.host.sleep(ms(3_000)).await;
        let write =
            async { tokio::join!(bucket.create("entry", "entry".into()), bucket.has("previous")) };
        store.timed(write).await
    };
    let (replays, ((created, has), took)) = tokio::join!(replays, commit);
    assert!(matches!(created, Created::Ours(_)) && has.is_ok() && took < ms(700), "{took:?}");
    assert!(replays.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_fill_overtakes_the_reads_that_it_would_make_needless() {
    let (store, buckets) = calm_start(1).await;
    let bucket = &buckets[0];
    limit(&store, 100, false);
    let misses = join_all((0..700).map(|_| bucket.get_range("segment", 0..1)));
    let fill = async {
        store.host.sleep(ms(1_500)).await;
        let turn =
            bucket.queue().enter(Priority::Fill, bucket.queue().ticket(0), read_cost(1)).await;
        store.timed(bucket.get_range_in_turn(&turn, "segment", 0..1)).await
    };
    let (_, (read, took)) = tokio::join!(misses, fill);
    assert!(read.is_ok() && took < ms(500), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_throttled_holds_up_no_other() {
    let (store, buckets) = calm_start(1).await;
    store.throttle_under("namespaces/a/");
    let refused = async |number| {
        let key = format!("namespaces/a/log/{number}");
        for _ in 0..4 {
            assert!(buckets[0].get(&key).await.is_err());
        }
    };
    let others = read_for(&store, &buckets[0], 30, ms(20_000));
    let (_, reads) = tokio::join!(join_all((0..100).map(refused)), others);
    assert!(reads > 195 && !buckets[0].is_throttled(), "{reads}");
    assert!(take(&store.gets) < reads * 20 + 4_000, "the folder is hardly asked");
}

#[tokio::test(start_paused = true)]
async fn requests_that_wait_in_the_stores_queue_are_not_sent_again() {
    let (store, buckets) = calm_start(1).await;
    limit(&store, 100, true);
    let reads = join_all((0..350).map(|_| buckets[0].get("key"))).await;
    let asked = take(&store.gets);
    println!("350 reads and those of the roster made {asked} requests");
    assert!(reads.iter().all(Result::is_ok) && asked < 420, "{asked}");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_lost_among_late_ones_is_sent_again() {
    let (store, buckets) = calm_start(1).await;
    let late = |_: &Host| Fate::Takes(ms(800));
    store.weather(late);
    store.host.sleep(ms(1_100)).await;
    store.weather(|_| Fate::Takes(ms(60_000)));
    let mend = async {
        store.host.sleep(ms(1)).await;
        store.weather(late);
    };
    let ((read, took), ()) = tokio::join!(store.timed(buckets[0].get("key")), mend);
    assert!(read.is_ok() && took < ms(2_500), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn in_a_long_outage_few_calls_are_copied_and_all_end_soon_after_it() {
    let (store, buckets) = calm_start(1).await;
    store.weather(|_| Fate::Takes(ms(600_000)));
    let persist = async |_| while buckets[0].get("key").await.is_err() {};
    let outage = async {
        store.host.sleep(ms(12_000)).await;
        take(&store.gets);
        store.host.sleep(ms(20_000)).await;
        store.weather(|host| Fate::Takes(usual_time(host)));
        (take(&store.gets) / 20, store.host.now())
    };
    let (_, (per_second, ended)) = tokio::join!(join_all((0..400).map(persist)), outage);
    let took = store.host.now() - ended;
    println!("400 calls in an outage: {per_second} requests a second, and {took:?} to end");
    assert!(per_second < 160 && took < ms(2_000));
}
