//! A deletion that cannot keep every receipt has resends refused for as long as those would have been recognised.

use futures::future::join_all;

use super::*;
use crate::keys::send;

/// The headers by which an attempt is recognised: a key, and a retry count.
type Marks = (Option<u64>, Option<u8>);

/// Leaves an object of receipts, a segment, and a log with the rows 2 to 4, each under its id as a key.
async fn fill(rig: &Rig) {
    assert_eq!(attempt(rig, 1, (Some(1), None)).await, 200);
    rig.index(NAME).await;
    rig.kill_indexer();
    for id in 2..5 {
        assert_eq!(attempt(rig, id, (Some(id), None)).await, 200);
    }
    sleep(FLOOR_LAG).await;
}

/// One attempt to write the row `id`.
async fn attempt(rig: &Rig, id: u64, (key, retry_count): Marks) -> u16 {
    let mut request = http::Request::post(format!("/v2/namespaces/{NAME}"));
    if let Some(key) = key {
        request = request.header("idempotency-key", key);
    }
    if let Some(count) = retry_count {
        request = request.header("x-stainless-retry-count", u16::from(count));
    }
    let client = Client::new(rig.fleet.clone());
    send(&client, NODE, request, json!({"upsert_rows": [{"id": id, "tenant": NAME}]})).await
}

fn lose_segments(rig: &Rig) {
    rig.keys("namespaces/tenant/segments/").iter().for_each(|key| drop(rig.replace(key, None)));
}

/// Checks that the write of `id` stays out of a namespace that was just deleted, though it can be loaded.
/// Beside its key, its resend has `retry_count`.
async fn check_only_resends_are_refused(rig: &Rig, id: u64, retry_count: Option<u8>) {
    let deleted = rig.world.now();
    // The second time, the gap is read from the bucket.
    for _ in 0..2 {
        for marks in [
            (Some(id), retry_count),
            (Some(id), Some(0)),
            (Some(id), Some(1)),
            (None, Some(1)),
            (None, Some(0)),
        ] {
            assert_eq!(attempt(rig, id, marks).await, 503, "{marks:?}");
        }
        rig.restart_node().await;
        assert_eq!(rig.rows(NAME).await, Err(404));
    }
    for id in 10..13 {
        assert_eq!(attempt(rig, id, (None, None)).await, 200);
    }
    sleep(deleted + ms(250_000) - rig.world.now()).await;
    assert_eq!(attempt(rig, id, (Some(id), retry_count)).await, 503);
    assert_eq!(rig.rows(NAME).await.unwrap().as_array().unwrap().len(), 3);
    sleep(ms(80_000)).await;
    assert_eq!(attempt(rig, id, (Some(id), None)).await, 503);
    assert_eq!(attempt(rig, id, (None, Some(1))).await, 503);
    assert_eq!(attempt(rig, 15, (None, Some(0))).await, 200);
    assert_eq!(attempt(rig, 16, (None, None)).await, 200);
    check_gap_lasts_for_a_day(rig, deleted).await;
}

/// A gap is digested five minutes after the deletion, and lasts for a day from then.
async fn check_gap_lasts_for_a_day(rig: &Rig, deleted: Duration) {
    let wait_until = |minute: u64| sleep(deleted + ms(minute * 60_000) - rig.world.now());
    wait_until(7).await;
    rig.fleet.addresses().for_each(|address| rig.fleet.kill(address));
    wait_until(24 * 60 - 1).await;
    rig.restart_node().await;
    assert_eq!(attempt(rig, 13, (Some(13), None)).await, 503);
    assert_eq!(attempt(rig, 14, (None, Some(1))).await, 503);
    // The same owner keeps it open.
    for minute in 0..=7 {
        wait_until(24 * 60 + minute).await;
        rig.rows(NAME).await.unwrap();
    }
    assert_eq!(attempt(rig, 13, (Some(13), None)).await, 200);
    assert_eq!(attempt(rig, 14, (None, Some(1))).await, 200);
}

#[test]
fn resends_are_refused_for_a_day_after_a_deletion_that_lost_their_receipts() {
    // The folder, which of its objects from the last, and the row whose receipt is in that.
    for (folder, from_last, id) in [(FIRST_KEY, 0, 4), (FIRST_KEY, 2, 2), ("/receipts/", 0, 1)] {
        for replacement in [None, Some(Bytes::from("spoilt"))] {
            tell_afresh(async |rig| {
                fill(rig).await;
                let keys = rig.keys(&format!("namespaces/tenant{folder}"));
                rig.replace(keys.iter().nth_back(from_last).unwrap(), replacement);
                rig.restart_node().await;
                assert_eq!(rig.delete(NAME).await, 200);
                check_only_resends_are_refused(rig, id, Some(2)).await;
            });
        }
    }
}

/// Tells `story` of a node that has room for about 4,000 receipts, and for answers among the first 1,000.
fn tell_of_a_small_node(story: impl AsyncFnOnce(&Rig)) {
    let small = |plan: &mut Plan| plan.settings.backlog_memory_bytes = 2 << 20;
    tell_adjusted(0, &Objects::new(), small, story).unwrap();
}

/// Each resend of an empty write adds a receipt to the log, and nothing to the backlog.
async fn add_receipts(rig: &Rig, count: usize) {
    let client = Client::new(rig.fleet.clone());
    let resend = |_| {
        let request = http::Request::post(format!("/v2/namespaces/{NAME}"));
        send(&client, NODE, request.header("x-stainless-retry-count", 1), json!({"deletes": []}))
    };
    for _ in 0..count / 50 {
        assert_eq!(join_all((0..50).map(resend)).await, [200; 50]);
    }
}

#[test]
fn resends_are_refused_after_a_deletion_that_had_no_room_for_the_oldest_receipts() {
    tell_of_a_small_node(async |rig| {
        fill(rig).await;
        add_receipts(rig, 6_000).await;
        lose_segments(rig);
        rig.restart_node().await;
        assert_eq!(rig.delete(NAME).await, 200);
        check_only_resends_are_refused(rig, 2, None).await;
    });
}

#[test]
fn an_update_whose_answer_did_not_fit_is_not_answered_with_the_schema_of_a_new_namespace() {
    tell_of_a_small_node(async |rig| {
        let body = json!({"colour": {"type": "string"}});
        let update = || rig.call("POST", "/v1/namespaces/tenant/schema", body.clone(), Some("add"));
        fill(rig).await;
        add_receipts(rig, 2_000).await;
        assert_eq!(update().await.0, 200);
        lose_segments(rig);
        rig.restart_node().await;
        assert_eq!(rig.delete(NAME).await, 200);
        rig.write(NAME, &[10], &[]).await;
        assert_eq!(update().await, (503, Value::Null));
    });
}

/// Each of the owners that fail to load it leaves an empty epoch.
#[test]
fn none_is_refused_if_the_deletion_could_keep_every_receipt() {
    tell_afresh(async |rig| {
        fill(rig).await;
        lose_segments(rig);
        rig.restart_node().await;
        for _ in 0..12 {
            assert_eq!(rig.rows(NAME).await, Err(500));
            sleep(ms(5_000)).await;
        }
        assert_eq!(rig.delete(NAME).await, 200);
        assert_eq!(attempt(rig, 13, (Some(13), None)).await, 200);
        assert_eq!(attempt(rig, 14, (None, Some(1))).await, 200);
    });
}

#[test]
fn no_first_attempt_is_refused_if_the_missing_receipts_would_have_expired() {
    tell_afresh(async |rig| {
        fill(rig).await;
        rig.replace(rig.slots().last().unwrap(), None);
        rig.restart_node().await;
        for _ in 0..80 {
            assert_eq!(rig.rows(NAME).await, Err(500));
            sleep(ms(5_000)).await;
        }
        assert_eq!(rig.delete(NAME).await, 200);
        let deleted = rig.world.now();
        assert_eq!(attempt(rig, 4, (Some(4), None)).await, 503);
        assert_eq!(attempt(rig, 15, (None, Some(0))).await, 200);
        assert_eq!(attempt(rig, 16, (None, None)).await, 200);
        check_gap_lasts_for_a_day(rig, deleted).await;
    });
}
