//! What a conditional write reports is true, whatever becomes of its attempts.

use std::collections::BTreeSet;
use std::iter::repeat_n;

use bytes::Bytes;
use freshet_bucket::{Created, ProbeError, Swapped, Tag};
use freshet_host::Host;
use futures::future::join_all;

use freshet_scripted::{Fate, ROUND_TRIP, Scripted, ms, take};

const OURS: Bytes = Bytes::from_static(b"ours");

#[tokio::test(start_paused = true)]
async fn our_own_success_with_its_reply_lost_is_not_taken_for_a_conflict() {
    let (store, bucket) = Scripted::new();
    store.next_puts([Fate::ReplyLost]);
    let Created::Ours(tag) = bucket.create("key", OURS).await else { panic!("not ours") };
    store.next_puts([Fate::ReplyLost]);
    assert!(matches!(bucket.swap("key", Some(&tag), "next".into()).await, Swapped::Saved(_)));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_call_recognises_the_first_calls_success() {
    let (store, bucket) = Scripted::new();
    let old = store.plant("key", "old").await;
    store.plant("key", OURS).await;
    assert!(matches!(bucket.create("key", OURS).await, Created::Ours(_)));
    assert!(matches!(bucket.swap("key", Some(&old), OURS).await, Swapped::Saved(_)));
}

#[tokio::test(start_paused = true)]
async fn absence_proves_nothing_while_an_attempt_may_still_land() {
    let (store, bucket) = Scripted::new();
    store.next_puts([Fate::AppliedLate(ms(60_000))]);
    store.next_puts(repeat_n(Fate::Conflict, 100));
    assert!(matches!(bucket.swap("key", None, OURS).await, Swapped::Unknown(_)));
    assert_eq!(store.holds("key"), None);
    store.host.sleep(ms(60_000)).await;
    assert_eq!(store.holds("key"), Some(OURS));
}

#[tokio::test(start_paused = true)]
async fn a_409_with_nothing_stored_is_not_taken_for_anothers_win() {
    let (store, bucket) = Scripted::new();
    store.next_puts([Fate::Conflict, Fate::Conflict]);
    let Created::Ours(tag) = bucket.create("key", OURS).await else { panic!("not ours") };
    store.next_puts([Fate::Conflict]);
    assert!(matches!(bucket.swap("key", Some(&tag), "next".into()).await, Swapped::Saved(_)));
    assert_eq!(store.holds("key").unwrap(), "next");
}

#[tokio::test(start_paused = true)]
async fn a_plain_loss_is_reported_as_one_after_a_single_put() {
    let (store, bucket) = Scripted::new();
    let old = store.plant("key", "old").await;
    store.plant("key", "theirs").await;
    let (swapped, took) = store.timed(bucket.swap("key", Some(&old), OURS)).await;
    assert!(matches!(swapped, Swapped::NotSaved));
    assert_eq!((take(&store.puts), took), (1, ROUND_TRIP * 2));
    assert!(
        matches!(bucket.create("key", OURS).await, Created::Theirs(found) if found.body == "theirs")
    );
    assert!(matches!(bucket.swap("absent", Some(&old), OURS).await, Swapped::NotSaved));
}

/// Our swap meets `fate`, and another's lands on top of it before we look.
async fn swap_that_is_overwritten(fate: Fate) -> Swapped {
    let (store, bucket) = Scripted::new();
    let old = store.plant("key", "old").await;
    store.next_puts([fate]);
    let overwrite = async {
        store.host.sleep(ms(100)).await;
        assert_eq!(store.holds("key"), Some(OURS));
        store.plant("key", "theirs").await;
    };
    tokio::join!(bucket.swap("key", Some(&old), OURS), overwrite).0
}

#[tokio::test(start_paused = true)]
async fn anothers_bytes_on_top_of_ours_never_pass_for_a_loss() {
    assert!(matches!(swap_that_is_overwritten(Fate::ReplyLost).await, Swapped::Unknown(_)));
    // The hedge is refused and the key holds other bytes, but the first attempt has yet to answer.
    assert!(matches!(swap_that_is_overwritten(Fate::SlowReply(ms(2000))).await, Swapped::Saved(_)));
    assert!(matches!(
        swap_that_is_overwritten(Fate::SlowReply(ms(60_000))).await,
        Swapped::Unknown(_)
    ));
}

#[tokio::test(start_paused = true)]
async fn a_create_is_settled_by_anothers_bytes_even_while_ours_hangs() {
    let (store, bucket) = Scripted::new();
    store.plant("key", "theirs").await;
    store.next_puts([Fate::Hangs]);
    let (created, took) = store.timed(bucket.create("key", OURS)).await;
    assert!(matches!(created, Created::Theirs(_)) && took < ms(1000));
}

fn storm(host: &Host) -> Fate {
    let time = ms(host.random() % 3000);
    match host.random() % 16 {
        0 => Fate::ReplyLost,
        1 => Fate::AppliedLate(time * 3),
        2 => Fate::Fails,
        3 => Fate::Hangs,
        4 => Fate::Conflict,
        5 => Fate::SlowReply(time),
        6 => Fate::Takes(time),
        _ => Fate::Takes(time / 15),
    }
}

/// Each writer appends a mark of its own to one object, so its last body lists what was saved.
#[tokio::test(start_paused = true)]
async fn racing_swaps_in_a_storm_of_faults_report_only_the_truth() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let (store, bucket) = Scripted::on(Host::virtual_time(seed));
        store.plant("key", "").await;
        store.weather(storm);
        let append = async |mark: u8| {
            store.host.sleep(ms(u64::from(mark) * 200)).await;
            let current = bucket.get("key").await.ok()??;
            let body = [&current.body[..], &[mark]].concat();
            Some((mark, bucket.swap("key", Some(&current.tag), body.into()).await))
        };
        let outcomes = join_all((0..40).map(append)).await;
        store.host.sleep(ms(10_000)).await;
        let saved = store.holds("key").unwrap();
        for (mark, outcome) in outcomes.into_iter().flatten() {
            let report = match outcome {
                Swapped::Saved(_) => Some(true),
                Swapped::NotSaved => Some(false),
                Swapped::Unknown(_) => None,
            };
            assert_ne!(report, Some(!saved.contains(&mark)), "seed {seed}, mark {mark}");
            seen.insert((report, saved.contains(&mark)));
        }
    }
    assert_eq!(seen.len(), 4, "unknown outcomes must have gone both ways");
}

#[tokio::test(start_paused = true)]
async fn the_probe_exposes_a_store_that_ignores_either_condition() {
    // After three plantings come the forbidden create and the forbidden swap.
    for honoured in [3, 4] {
        let (store, bucket) = Scripted::new();
        store.next_puts(repeat_n(Fate::Takes(ROUND_TRIP), honoured).chain([Fate::Unconditional]));
        assert!(matches!(bucket.probe().await, Err(ProbeError::IgnoresConditions(_))));
        assert!(store.objects.contents().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn the_probe_does_not_blame_a_store_that_is_unreachable() {
    let (store, bucket) = Scripted::new();
    store.weather(|_| Fate::Hangs);
    assert!(matches!(bucket.probe().await, Err(ProbeError::Unreachable(_))));
}

#[tokio::test(start_paused = true)]
async fn many_probes_at_once_pass_in_two_round_trips_and_leave_nothing() {
    let (store, bucket) = Scripted::new();
    let (verdicts, took) = store.timed(join_all((0..64).map(|_| bucket.probe()))).await;
    assert!(verdicts.iter().all(Result::is_ok));
    assert_eq!(took, ROUND_TRIP * 2);
    store.host.sleep(ms(1000)).await;
    assert!(store.objects.contents().is_empty());
}

#[tokio::test(start_paused = true)]
async fn swaps_of_one_key_keep_the_interval_that_the_store_asks_for() {
    let (store, bucket) = Scripted::asking_for(ms(1000), Host::virtual_time(1));
    let swap = async |key, expected: Option<Tag>, body: &'static str| match store
        .timed(bucket.swap(key, expected.as_ref(), body.into()))
        .await
    {
        (Swapped::Saved(tag), took) => (Some(tag), took),
        other => panic!("{other:?}"),
    };
    let (tag, took) = swap("key", None, "1").await;
    assert_eq!(took, ROUND_TRIP);
    assert_eq!(swap("another", None, "1").await.1, ROUND_TRIP);
    let (tag, took) = swap("key", tag, "2").await;
    assert_eq!(took, ms(1000), "the rest of the second, and a round trip");
    store.host.sleep(ms(1000)).await;
    assert_eq!(swap("key", tag, "3").await.1, ROUND_TRIP);
    assert_eq!(store.puts.load(std::sync::atomic::Ordering::Relaxed), 4, "a wait is not hedged");
}
