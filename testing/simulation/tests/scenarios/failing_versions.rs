//! A version of a customer's key is disabled. The store does not say so, and still takes new objects under the key.

use freshet_simulation::world::ReadFailure;
use serde_json::{Value, json};

use super::resends::OTHER;
use super::*;

const MINUTE: Duration = ms(60_000);

async fn send(client: &Client, method: &str, path: &str, body: Value) -> u16 {
    let request = http::Request::builder().method(method);
    super::keys::send(client, 0, request.uri(format!("/v2/namespaces/{OTHER}{path}")), body).await
}

async fn put(client: &Client, id: u64) -> u16 {
    let key = json!({"mode": "customer-managed", "key_name": "k"});
    send(client, "POST", "", json!({"upsert_rows": [{"id": id}], "encryption": key})).await
}

async fn query(client: &Client) -> u16 {
    send(client, "POST", "/query", json!({"top_k": 1})).await
}

fn set_failing(client: &Client, part: &str, failure: Option<ReadFailure>) {
    let keys = &client.fleet.world.storage.customer_keys;
    keys.set_failing(&format!("namespaces/{OTHER}/{part}"), failure);
}

/// With a segment, and then an entry in the log.
async fn fill(client: &Client) {
    assert_eq!(put(client, 1).await, 200);
    client.await_index(OTHER).await;
    assert_eq!(put(client, 2).await, 200);
}

/// Within two minutes.
async fn is_deleted(client: &Client) -> bool {
    let (end, mut is_in_doubt) = (client.fleet.world.now() + 2 * MINUTE, false);
    while client.fleet.world.now() < end {
        let status = send(client, "DELETE", "", Value::Null).await;
        if status == 200 || status == 404 && is_in_doubt {
            return query(client).await == 404;
        }
        // One that has run out of time may have been applied.
        is_in_doubt |= status == 503;
        sleep(ms(1_000)).await;
    }
    false
}

#[test]
fn rows_are_not_served_after_a_minute_if_their_reads_fail() {
    rows_are_not_served_after_a_minute(ReadFailure::Unavailable(1.0));
}

#[test]
fn rows_are_not_served_after_a_minute_if_their_reads_hang() {
    rows_are_not_served_after_a_minute(ReadFailure::Hang);
}

fn rows_are_not_served_after_a_minute(failure: ReadFailure) {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            fill(client).await;
            set_failing(client, "", Some(failure));
            for _ in 0..12 {
                let _ = futures::join!(
                    tokio::time::timeout(ms(5_000), query(client)),
                    sleep(ms(5_000))
                );
            }
            assert_eq!(query(client).await, 503);
            let patch = json!({"patch_rows": [{"id": 1}], "patch_condition": ["id", "Eq", 2]});
            assert_eq!(send(client, "POST", "", patch).await, 503);
            set_failing(client, "", None);
            sleep(MINUTE).await;
            assert_eq!(query(client).await, 200);
        },
    );
}

#[test]
fn the_namespace_can_be_deleted_and_its_name_used_again() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            fill(client).await;
            set_failing(client, "", Some(ReadFailure::Unavailable(1.0)));
            query(client).await;
            sleep(MINUTE).await;
            assert!(is_deleted(client).await);
            sleep(6 * MINUTE).await;
            assert_eq!(put(client, 3).await, 200);
            for _ in 0..60 {
                assert_eq!(query(client).await, 200);
                sleep(ms(1_000)).await;
            }
        },
    );
}

#[test]
fn the_namespace_can_be_deleted_while_its_reads_hang() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            fill(client).await;
            set_failing(client, "", Some(ReadFailure::Hang));
            sleep(MINUTE).await;
            assert!(is_deleted(client).await);
        },
    );
}

#[test]
fn a_node_that_has_just_started_serves_nothing_and_deletes_it_once_the_store_says_why() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            fill(client).await;
            set_failing(client, "", Some(ReadFailure::Unavailable(1.0)));
            super::digests::shut_down_for(client, ms(0)).await;
            assert_eq!(query(client).await, 503);
            set_failing(client, "", None);
            client.fleet.world.storage.set_revoked("k", true);
            assert!(is_deleted(client).await);
        },
    );
}

#[test]
fn a_revocation_is_noticed_though_the_first_copy_of_the_only_entry_is_lost() {
    tell(
        |plan| (plan.nodes, plan.indexers) = (1, 0),
        async |client| {
            let storage = &client.fleet.world.storage;
            assert_eq!(put(client, 1).await, 200);
            let entry = format!("namespaces/{OTHER}/log/0000000001/000000000000");
            assert!(storage.read(&entry).is_some());
            storage.overwrite_one(&entry, None);
            sleep(MINUTE).await;
            assert_eq!(query(client).await, 200);
            storage.set_revoked("k", true);
            sleep(MINUTE).await;
            assert_eq!(query(client).await, 424);
            storage.set_revoked("k", false);
            sleep(MINUTE).await;
        },
    );
}

#[test]
fn heavy_throttling_of_its_segments_gets_no_request_a_424() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            fill(client).await;
            client.await_index(OTHER).await;
            set_failing(client, "segments/", Some(ReadFailure::Unavailable(0.7)));
            for _ in 0..600 {
                let mut status = query(client).await;
                // The SDKs resend after a 503.
                for _ in 0..2 {
                    if status == 503 {
                        status = query(client).await;
                    }
                }
                assert_eq!(status, 200);
                sleep(ms(1_000)).await;
            }
        },
    );
}

#[test]
fn a_namespace_that_is_asked_for_all_through_a_long_revocation_comes_back() {
    ask_through_a_long_revocation(true);
}

#[test]
fn a_namespace_whose_version_has_failed_for_long_gets_a_503_and_comes_back() {
    ask_through_a_long_revocation(false);
}

fn ask_through_a_long_revocation(is_plain: bool) {
    let set_revoked = |client: &Client, is_revoked: bool| match is_plain {
        true => client.fleet.world.storage.set_revoked("k", is_revoked),
        false => set_failing(client, "", is_revoked.then_some(ReadFailure::Unavailable(1.0))),
    };
    tell(
        |plan| (plan.nodes, plan.settings.purge_within) = (1, 4 * MINUTE),
        async |client| {
            fill(client).await;
            set_revoked(client, true);
            for _ in 0..60 {
                query(client).await;
                sleep(ms(10_000)).await;
            }
            assert_eq!(query(client).await, if is_plain { 424 } else { 503 });
            set_revoked(client, false);
            sleep(MINUTE).await;
            assert_eq!(query(client).await, 200);
        },
    );
}

#[test]
#[should_panic(expected = "known bug failing_key_version_is_missed")]
fn a_node_that_has_just_started_deletes_it_though_the_store_does_not_say_why() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            fill(client).await;
            set_failing(client, "", Some(ReadFailure::Unavailable(1.0)));
            super::digests::shut_down_for(client, ms(0)).await;
            query(client).await;
            sleep(MINUTE).await;
            assert!(is_deleted(client).await, "known bug failing_key_version_is_missed");
        },
    );
}

/// No peer can tell it that it was away.
#[test]
#[should_panic(expected = "known bug frozen_clock_stretches_key_lease")]
fn a_lone_node_that_was_frozen_with_its_clock_serves_no_row_a_minute_after_a_revocation() {
    tell(
        |plan| (plan.nodes, plan.indexers) = (1, 0),
        async |client| {
            assert_eq!(put(client, 1).await, 200);
            assert_eq!(query(client).await, 200);
            let frozen = client.fleet.computer(0).unwrap().freeze();
            client.fleet.world.storage.set_revoked("k", true);
            sleep(2 * MINUTE).await;
            drop(frozen);
            assert_ne!(query(client).await, 200, "known bug frozen_clock_stretches_key_lease");
        },
    );
}
