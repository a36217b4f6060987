//! A resend that says it is one is recognised for a day, from the bucket.

use futures::future::join_all;
use serde_json::{Value, json};

use super::resends::{Meanwhile, OTHER, apply, ids, send};
use super::*;

const HOUR: Duration = ms(3_600_000);

fn digests(client: &Client) -> Vec<String> {
    let keys = client.fleet.world.storage.objects.contents().into_keys();
    keys.filter(|key| key.starts_with("digests/")).collect()
}

/// One attempt to write the row `id`, under that as its key.
async fn send_with_key(client: &Client, id: u64, retry_count: u16) -> u16 {
    let request = http::Request::post("/v2/namespaces/keyed")
        .header("idempotency-key", format!("{id:08x}-0000-4000-8000-000000000000"))
        .header("x-stainless-retry-count", retry_count);
    crate::keys::send(client, 0, request, json!({"upsert_rows": [{"id": id}]})).await
}

/// The status and the reply, but for its timing.
async fn post_under_key(client: &Client, key: u64, body: &Value) -> (u16, Value) {
    let request = http::Request::post("/v2/namespaces/keyed").header("idempotency-key", key);
    let response = crate::deferrals::send(client, 0, request, body).await;
    let mut reply: Value = serde_json::from_slice(response.body()).unwrap();
    reply["performance"].take();
    (response.status().as_u16(), reply)
}

/// Lets `time` pass with no process running.
pub(super) async fn shut_down_for(client: &Client, time: Duration) {
    client.fleet.addresses().for_each(|address| client.fleet.kill(address));
    sleep(time).await;
    client.fleet.replace_all().await;
    client.fleet.settle().await;
}

#[test]
fn a_late_resend_undoes_nothing_in_a_later_life_of_its_name_whoever_owns_that() {
    for meanwhile in Meanwhile::ALL {
        tell(
            |plan| meanwhile.adjust(plan),
            async |client| {
                let changes = [upsert(client, [1], 0), Operation::Delete];
                for change in changes.iter().chain([&upsert(client, [2], 0)]) {
                    apply(client, change, 0).await;
                }
                sleep(ms(400_000)).await;
                meanwhile.happen(client).await;
                client.fleet.settle().await;
                for change in &changes {
                    assert_eq!(send(client, change, 1).await, Attempt::Unknown, "{meanwhile:?}");
                }
                apply(client, &upsert(client, [3], 0), 1).await;
                assert_eq!(ids(client).await, Some(vec![2, 3]));
            },
        );
    }
}

#[test]
fn a_late_resend_is_recognised_by_an_expired_receipt_that_is_still_in_the_log() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let write = upsert(client, [1, 2], 0);
            apply(client, &write, 0).await;
            sleep(ms(400_000)).await;
            apply(client, &remove(1), 0).await;
            shut_down_for(client, ms(0)).await;
            assert_eq!(send(client, &write, 1).await, Attempt::Unknown);
            assert_eq!(ids(client).await, Some(vec![2]));
        },
    );
}

#[test]
fn every_resend_of_a_steady_load_is_recognised_by_a_few_reads_and_first_attempts_read_nothing() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let storage = &client.fleet.world.storage;
            for round in 0..20 {
                let writes = (round * 60..(round + 1) * 60).map(|id| send_with_key(client, id, 0));
                assert_eq!(join_all(writes).await, [200; 60]);
                client.insist(client.unique(), "keyed", &Operation::Delete).await;
                sleep(ms(50_000)).await;
                join_all((0..(round + 1) * 60).step_by(7).map(|id| send_with_key(client, id, 1)))
                    .await;
                assert_eq!(client.insist(0, "keyed", &Operation::Exists).await.0, Answer::Absent);
            }
            sleep(ms(700_000)).await;
            for (id, retry_count, reads) in [(5_000, 0, 0..=0), (5_001, 1, 1..=4)] {
                storage.take_requests();
                assert_eq!(send_with_key(client, id, retry_count).await, 200);
                // A key has two hashes, and a read may be hedged.
                let made =
                    storage.take_requests().into_iter().filter(|it| it.key.starts_with("digests/"));
                assert!(reads.contains(&made.count()));
                // The resend finds nothing cached.
                shut_down_for(client, ms(0)).await;
            }
        },
    );
}

#[test]
fn a_digest_lasts_for_a_day_and_is_then_collected_unprompted() {
    tell(
        |plan| (plan.nodes, plan.settings.idle_release) = (1, ms(5_000)),
        async |client| {
            let write = upsert(client, [1], 0);
            apply(client, &write, 0).await;
            apply(client, &Operation::Delete, 0).await;
            sleep(HOUR).await;
            shut_down_for(client, 23 * HOUR - ms(60_000)).await;
            assert_eq!(send(client, &write, 1).await, Attempt::Unknown);
            assert_eq!(digests(client).len(), 1);
            shut_down_for(client, 2 * HOUR).await;
            sleep(HOUR + ms(60_000)).await;
            assert_eq!(digests(client), [""; 0]);
            apply(client, &write, 1).await;
        },
    );
}

#[test]
fn brief_namespaces_share_one_object_in_which_each_finds_just_its_own_changes() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let write_all = async |id: u64, retry_count: u16| {
                let write = |number: u64| {
                    let request = http::Request::post(format!("/v2/namespaces/brief-{number}"))
                        .header("x-stainless-retry-count", retry_count);
                    crate::keys::send(
                        client,
                        0,
                        request,
                        json!({"upsert_rows": [{"id": id + number}]}),
                    )
                };
                join_all((0..20).map(write)).await
            };
            assert_eq!(write_all(0, 0).await, [200; 20]);
            for number in 0..20 {
                client
                    .insist(client.unique(), &format!("brief-{number}"), &Operation::Delete)
                    .await;
            }
            sleep(ms(900_000)).await;
            assert_eq!(digests(client).len(), 1);
            shut_down_for(client, ms(0)).await;
            assert_eq!(write_all(0, 1).await, [503; 20]);
            assert_eq!(write_all(1, 1).await, [200; 20]);
        },
    );
}

#[test]
fn a_lost_or_damaged_digest_refuses_every_resend_and_no_first_attempt() {
    for replacement in [None, Some("spoilt, and long enough for a block")] {
        tell(
            |plan| plan.nodes = 1,
            async |client| {
                let write = upsert(client, [1, 2], 0);
                apply(client, &write, 0).await;
                apply(client, &remove(1), 0).await;
                sleep(ms(400_000)).await;
                client
                    .fleet
                    .world
                    .storage
                    .overwrite(&digests(client)[0], replacement.map(Into::into));
                assert_eq!(send(client, &write, 1).await, Attempt::Unknown);
                apply(client, &upsert(client, [3], 0), 0).await;
                assert_eq!(ids(client).await, Some(vec![2, 3]));
            },
        );
    }
}

#[test]
fn receipts_that_arrive_expired_while_a_digest_is_made_get_into_the_next() {
    tell(
        |_| {},
        async |client| {
            let (world, write) = (&client.fleet.world, upsert(client, [1], 0));
            apply(client, &upsert(client, [2], 0), 0).await;
            let expiry = world.now() + ms(300_000);
            client.await_index(OTHER).await;
            let fold = world.hold_log_reads(INDEXER);
            apply(client, &write, 0).await;
            let second_expiry = world.now() + ms(300_000);
            let digest = world.hold_receipt_reads(client.fleet.holders(OTHER)[0]);
            sleep(expiry - world.now()).await;
            drop(fold);
            client.await_index(OTHER).await;
            sleep(second_expiry.saturating_sub(world.now())).await;
            drop(digest);
            sleep(ms(20_000)).await;
            apply(client, &remove(1), 0).await;
            assert_eq!(send(client, &write, 1).await, Attempt::Unknown);
        },
    );
}

/// A program that repeats a call under its key sends no count, or its SDK starts again from 0.
#[test]
fn a_key_gets_its_first_answer_for_a_day_whatever_its_count() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let write = upsert(client, [1], 0);
            let send = || client.attempt(0, OTHER, &write, Some(1_001), CALM_PATIENCE);
            assert!(matches!(send().await, Attempt::Answered(_)));
            let (missing, _) = post_under_key(client, 2, &json!({"patch_rows": [{"id": 1}]})).await;
            let (_, counted) =
                post_under_key(client, 1, &json!({"upsert_rows": [{"id": 1}]})).await;
            assert_eq!(counted["rows_upserted"], 1);
            for name in [OTHER, "keyed"] {
                client.insist(1_002, name, &Operation::Delete).await;
            }
            sleep(ms(400_000)).await;
            for down in [ms(0), 23 * HOUR, ms(0)] {
                // Its first answer listed ids, which no digest keeps.
                assert_eq!(send().await, Attempt::Unknown);
                let again = post_under_key(client, 1, &json!({"upsert_rows": [{"id": 1}]})).await;
                assert_eq!(again, (200, counted.clone()));
                assert_eq!(post_under_key(client, 1, &json!({"deletes": [1]})).await.0, 422);
                assert_eq!(
                    post_under_key(client, 2, &json!({"patch_rows": [{"id": 1}]})).await.0,
                    missing
                );
                for name in [OTHER, "keyed"] {
                    assert_eq!(client.insist(0, name, &Operation::Exists).await.0, Answer::Absent);
                }
                shut_down_for(client, down).await;
            }
        },
    );
}

#[test]
fn new_keys_make_no_reads_of_what_their_owner_has_stored() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let storage = &client.fleet.world.storage;
            for id in 0..40 {
                storage.take_requests();
                assert_eq!(send_with_key(client, id, 0).await, 200);
                let mut made = storage.take_requests();
                made.retain(|it| it.key.starts_with("digests/") || it.key.contains("/receipts/"));
                assert!(made.iter().all(|it| it.verb != Verb::Get));
                // No write coincides with the making of a digest.
                sleep(ms(23_000)).await;
            }
            assert!(!digests(client).is_empty());
        },
    );
}

#[test]
fn a_random_keys_refusal_keeps_its_status_though_its_text_is_encrypted() {
    tell(
        |_| {},
        async |client| {
            let set_read_only = async |it: bool| {
                let path = "/v1/namespaces/keyed/metadata".into();
                client.manage("PATCH", path, json!({"read_only": it})).await
            };
            assert_eq!(send_with_key(client, 1, 0).await, 200);
            set_read_only(true).await;
            assert_eq!(send_with_key(client, 2, 0).await, 400);
            set_read_only(false).await;
            for pause in [ms(345_000), ms(900_000)] {
                sleep(pause).await;
                assert_eq!(send_with_key(client, 2, 1).await, 400);
            }
        },
    );
}

#[test]
#[should_panic(expected = "known bug upload_outlasts_receipts")]
fn a_resend_is_recognised_two_days_later() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let write = upsert(client, [1], 0);
            apply(client, &write, 0).await;
            apply(client, &Operation::Delete, 0).await;
            sleep(ms(400_000)).await;
            shut_down_for(client, 48 * HOUR).await;
            send(client, &write, 1).await;
            assert_eq!(ids(client).await, None, "known bug upload_outlasts_receipts");
        },
    );
}
