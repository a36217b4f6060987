//! How long receipts last when a namespace changes owner.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde_json::json;

use super::*;

/// The reference load, with a key on every batch. The owner stops once its table of receipts has
/// reached its steady size, and the load goes on for more than another window.
#[test]
#[ignore = "takes minutes; `scripts/test rust` runs it"]
fn keyed_writes_at_the_reference_rate_survive_a_handover() {
    const TICKS: u64 = 64_000;
    const TICK_MS: u64 = 10;
    const BATCHES_PER_TICK: u64 = 40;
    let told = world::run(0, async |world| {
        let fleet = Fleet::launch(&world, Plan::default());
        fleet.settle().await;
        let (refused, began, mut door) = (Arc::new(AtomicU64::new(0)), world.now(), 0);
        for tick in 0..TICKS {
            if tick == TICKS / 2 {
                let (fleet, owner) = (fleet.clone(), fleet.holders(NAME)[0]);
                door = (owner + 1) % 3;
                tokio::spawn(async move { fleet.stop(owner).await });
            }
            let (host, node) = (fleet.computer(door).unwrap().host(), fleet.node(door).unwrap());
            for key in tick * BATCHES_PER_TICK..(tick + 1) * BATCHES_PER_TICK {
                let body = format!(r#"{{"upsert_rows":[{{"id":{}}}]}}"#, key % 100);
                let request = http::Request::post(format!("/v2/namespaces/{NAME}"));
                let request = request.header("idempotency-key", key).body(body.into()).unwrap();
                let (node, refused) = (node.clone(), refused.clone());
                host.detach(async move {
                    let status = node.handle(request).await.status();
                    refused.fetch_add(u64::from(status == 429), Relaxed);
                });
            }
            sleep((began + ms(TICK_MS * (tick + 1))).saturating_sub(world.now())).await;
            // The simulated bucket's record of requests would otherwise grow large.
            world.storage.take_requests();
        }
        assert_eq!(refused.load(Relaxed), 0, "writes got a 429");
    });
    told.unwrap();
}

#[test]
fn a_key_is_remembered_for_a_day_and_little_longer_however_owners_change() {
    // With no indexer the receipt stays in the log. With one, it moves to an object of its own.
    for indexers in [0, 1] {
        let adjust = |plan: &mut Plan| plan.indexers = indexers;
        tell(adjust, async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            create(client).await;
            let sent = world.now();
            let wait_until = |second: u64| sleep(sent + ms(second * 1_000) - world.now());
            client.perform_under(1_001, NAME, remove(1)).await;
            client.perform(NAME, upsert(client, [1], 0)).await;

            wait_until(100).await;
            let owner = fleet.holders(NAME)[0];
            fleet.stop(owner).await;
            fleet.start(owner);
            wait_until(200).await;
            client.perform(NAME, upsert(client, [2], 0)).await;
            fleet.replace_all().await;
            client.perform(NAME, READ).await;

            // The repeat is not recorded, so the history fails its check if it deletes the row.
            wait_until(299).await;
            client.insist(1_001, NAME, &remove(1)).await;
            client.perform(NAME, READ).await;
            // Its answer is forgotten by then, but it is still stopped.
            wait_until(320).await;
            let late = client.attempt(0, NAME, &remove(1), Some(1_001), CALM_PATIENCE).await;
            assert_eq!(late, Attempt::Unknown);
            client.perform(NAME, READ).await;
            // A key is forgotten only once it has left the log.
            if indexers > 0 {
                wait_until(700).await;
                super::digests::shut_down_for(client, ms(24 * 3_600_000 + 60_000)).await;
                // This one is recorded, so the history fails its check unless it deletes the row.
                client.perform_under(1_001, NAME, remove(1)).await;
            }
        });
    }
}

/// Makes a `write` that stays in the log, loses the last object that is under `folder`, and deletes the namespace.
async fn delete_after_a_loss(
    client: &Client,
    folder: &str,
    write: impl Future<Output = Attempt<Answer>>,
) {
    delete_long_after_a_loss(client, folder, write, ms(0)).await;
}

async fn delete_long_after_a_loss(
    client: &Client,
    folder: &str,
    write: impl Future<Output = Attempt<Answer>>,
    damaged_for: Duration,
) {
    let (world, storage) = (&client.fleet.world, &client.fleet.world.storage);
    client.insist(1_002, "broken", &upsert(client, 0..20, 0)).await;
    client.await_index("broken").await;
    let stall = world.hold_log_reads(INDEXER);
    assert!(matches!(write.await, Attempt::Answered(_)));
    sleep(FLOOR_LAG).await;
    let keys = storage.objects.contents().into_keys();
    storage.overwrite(&keys.filter(|key| key.contains(folder)).max().unwrap(), None);
    client.fleet.replace_all().await;
    // It ages only while it has an owner.
    for _ in 0..damaged_for.as_secs() / 5 {
        let query = http::Request::post("/v2/namespaces/broken/query");
        crate::keys::send(client, 0, query, json!({"top_k": 1})).await;
        sleep(ms(5_000)).await;
    }
    assert_eq!(client.insist(1_003, "broken", &Operation::Delete).await.0, Answer::Yes);
    drop(stall);
}

/// Says whether another attempt at such a write, which has a key or a retry count, then creates the namespace.
async fn is_brought_back(client: &Client, folder: &str, is_numbered: bool) -> bool {
    let write = upsert(client, [20], 0);
    let send = async |count| match is_numbered {
        true => client.send_numbered(0, "broken", &write, count, CALM_PATIENCE).await,
        false => client.attempt(0, "broken", &write, Some(1_001), CALM_PATIENCE).await,
    };
    delete_after_a_loss(client, folder, send(1)).await;
    // The second time, the receipt is read from the bucket.
    for _ in 0..2 {
        client.fleet.settle().await;
        send(0).await;
        if client.insist(0, "broken", &READ).await.0 != Answer::Absent {
            return true;
        }
        client.fleet.replace_all().await;
    }
    false
}

/// The owner of a damaged namespace has not loaded the log, which is where the latest receipts are.
#[test]
fn a_resend_does_not_bring_back_a_damaged_namespace_that_was_deleted() {
    for is_numbered in [false, true] {
        tell(
            |_| {},
            async |client| assert!(!is_brought_back(client, "/segments/", is_numbered).await),
        );
    }
}

/// The resend has a key and no count.
#[test]
fn a_resend_whose_own_entry_was_lost_does_not_bring_back_a_deleted_namespace() {
    tell(
        |_| {},
        async |client| {
            let is_back = is_brought_back(client, FIRST_KEY, false).await;
            assert!(!is_back);
        },
    );
}

/// Its resend was applied, and then lost.
#[test]
fn a_late_first_attempt_does_not_bring_back_a_damaged_namespace_that_was_deleted() {
    tell(
        |_| {},
        async |client| {
            let is_back = is_brought_back(client, FIRST_KEY, true).await;
            assert!(!is_back);
        },
    );
}

#[test]
fn a_resend_is_refused_long_after_the_deletion_of_a_damaged_namespace() {
    for folder in [FIRST_KEY, "/segments/"] {
        for damaged_for in [ms(0), ms(400_000)] {
            tell(
                |plan| plan.nodes = 1,
                async |client| {
                    let write = upsert(client, [20], 0);
                    let send =
                        |count| client.send_numbered(0, "broken", &write, count, CALM_PATIENCE);
                    delete_long_after_a_loss(client, folder, send(0), damaged_for).await;
                    for _ in 0..2 {
                        client.fleet.settle().await;
                        assert_eq!(send(1).await, Attempt::Unknown, "{folder} {damaged_for:?}");
                        sleep(ms(700_000)).await;
                        client.fleet.replace_all().await;
                    }
                    client.fleet.settle().await;
                    // Only a loss of receipts stops other resends.
                    let (other, count) = (upsert(client, [21], 0), u64::from(folder != FIRST_KEY));
                    let sent =
                        client.send_numbered(0, "broken", &other, count, CALM_PATIENCE).await;
                    assert!(matches!(sent, Attempt::Answered(_)));
                },
            );
        }
    }
}

#[test]
fn a_first_attempt_that_arrives_after_a_deletion_is_dropped_if_its_client_has_hung_up() {
    let headers = [Some(("x-stainless-retry-count", 0)), Some(("idempotency-key", 1_001)), None];
    tell(
        |_| {},
        async |client| {
            let write = upsert(client, [20], 0);
            delete_after_a_loss(
                client,
                FIRST_KEY,
                client.send_numbered(0, "broken", &write, 1, CALM_PATIENCE),
            )
            .await;
            // The second time, the gap is read from the bucket.
            for _ in 0..2 {
                client.fleet.settle().await;
                for header in headers {
                    let late = client.send_abandoned(0, "broken", &write, header).await;
                    // Any key may be that of a resend, whose outcome is unknown.
                    let expected =
                        if header == headers[1] { Attempt::Unknown } else { Attempt::Refused(503) };
                    assert_eq!(late, expected, "{header:?}");
                }
                let late = client.send_abandoned_first(0, "broken", &write, 1_001).await;
                assert_eq!(late, Attempt::Unknown);
                assert_eq!(client.insist(0, "broken", &READ).await.0, Answer::Absent);
                client.fleet.replace_all().await;
            }
        },
    );
}

#[test]
fn an_sdk_loads_a_namespace_again_at_once_after_a_deletion_that_lost_receipts() {
    tell(
        |_| {},
        async |client| {
            assert!(!is_brought_back(client, FIRST_KEY, true).await);
            // The second is too large for a token.
            for ids in [0..1, 1..100] {
                let write = upsert(client, ids, 0);
                assert!(matches!(
                    client.send_deferrable("broken", &write).await,
                    Attempt::Answered(_)
                ));
            }
            assert_eq!(client.insist(0, "broken", &READ).await.0.rows().len(), 100);
        },
    );
}

#[test]
fn a_duplicate_deletion_whose_receipt_is_lost_spares_the_next_namespace() {
    for (key, refusal) in [(None, Attempt::Refused(503)), (Some(1_001), Attempt::Unknown)] {
        tell(
            |plan| plan.indexers = 0,
            async |client| {
                let storage = &client.fleet.world.storage;
                let delete = || client.attempt(0, "broken", &Operation::Delete, key, CALM_PATIENCE);
                client.insist(1_002, "broken", &upsert(client, [1], 0)).await;
                assert_eq!(delete().await, Attempt::Answered(Answer::Yes));
                client.insist(1_003, "broken", &upsert(client, [2], 0)).await;
                let keys = storage.objects.contents().into_keys();
                keys.filter(|it| it.contains("/receipts/"))
                    .for_each(|it| storage.overwrite(&it, None));
                client.fleet.replace_all().await;
                client.fleet.settle().await;
                let header = key.map(|key| ("idempotency-key", key));
                if key.is_some() {
                    assert_eq!(delete().await, Attempt::Unknown);
                }
                let late = client.send_abandoned(0, "broken", &Operation::Delete, header).await;
                assert_eq!(late, refusal);
                assert_eq!(client.insist(0, "broken", &READ).await.0.rows().len(), 1);
            },
        );
    }
}

/// Its resend was applied, and then lost. Nothing tells the first attempt from a new load's.
#[test]
fn a_late_first_attempt_with_a_key_does_not_bring_back_a_namespace_whose_log_was_lost() {
    tell(
        |_| {},
        async |client| {
            let send = |count: u16| {
                let request =
                    http::Request::post("/v2/namespaces/broken").header("idempotency-key", 1_001);
                let body = json!({"upsert_rows": [{"id": 20, "vector": [1, 2, 3, 4]}], "distance_metric": "euclidean_squared"});
                crate::keys::send(client, 0, request.header("x-stainless-retry-count", count), body)
            };
            let resend = async {
                assert_eq!(send(1).await, 200);
                Attempt::Answered(Answer::Yes)
            };
            delete_after_a_loss(client, FIRST_KEY, resend).await;
            assert_eq!(send(0).await, 503);
        },
    );
}

#[test]
fn a_copy_of_a_deferred_call_that_was_refused_is_not_applied_later() {
    tell(
        |_| {},
        async |client| {
            client.insist(1_000, "held", &upsert(client, 0..10, 0)).await;
            let write = upsert(client, 0..10, 0);
            let Attempt::Answered((202, location)) = client.send_unfetched("held", &write).await
            else {
                panic!("every write is deferred")
            };
            client.insist(1_001, "held", &Operation::SetReadOnly(true)).await;
            assert!(matches!(client.fetch(&location).await, Attempt::Answered((400, _))));
            client.insist(1_002, "held", &Operation::SetReadOnly(false)).await;
            let before = client.insist(0, "held", &READ).await.0;
            client.send_unfetched("held", &write).await;
            assert_eq!(client.insist(0, "held", &READ).await.0, before);
        },
    );
}

/// A proxy passes every probe.
#[test]
fn behind_a_proxy_no_late_first_attempt_brings_back_a_namespace_whose_log_was_lost() {
    use http::Request;

    use super::deferrals::{from_sdk, location, send};
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let body = json!({"upsert_rows": [{"id": 20, "vector": [1, 2, 3, 4]}], "distance_metric": "euclidean_squared"});
            let post = || Request::post("/v2/namespaces/broken");
            let sdk = |request: http::request::Builder, count| {
                send(client, 0, from_sdk(request.header("via", "1.1 proxy"), "js", count), &body)
            };
            let keyed = |count| sdk(post().header("idempotency-key", 1_001), count);
            let mut old = String::new();
            let resends = async {
                old = location(sdk(post(), 0).await);
                let (keyed, fetch) = tokio::join!(keyed(1), sdk(Request::get(&old), 1));
                assert!(keyed.status() == 200 && fetch.status() == 200);
                Attempt::Answered(Answer::Yes)
            };
            delete_after_a_loss(client, FIRST_KEY, resends).await;
            keyed(0).await;
            sdk(Request::get(&old), 0).await;
            assert_eq!(client.insist(0, "broken", &READ).await.0, Answer::Absent);
            let new_key = || sdk(post().header("idempotency-key", 1_004), 0);
            assert_eq!(new_key().await.status(), 503);
            let new = location(sdk(post(), 0).await);
            assert_eq!(sdk(Request::get(new), 0).await.status(), 200);
        },
    );
}

#[test]
#[should_panic(expected = "known bug new_keys_refused_after_damage")]
fn a_new_key_is_served_an_hour_after_the_deletion_of_a_damaged_namespace() {
    tell(
        |_| {},
        async |client| {
            let write = upsert(client, [20], 0);
            let applied = client.attempt(0, "broken", &write, Some(1_001), CALM_PATIENCE);
            delete_after_a_loss(client, FIRST_KEY, applied).await;
            sleep(ms(3_600_000)).await;
            let request =
                http::Request::post("/v2/namespaces/broken").header("idempotency-key", "new");
            let body = json!({"upsert_rows": [{"id": 1}]});
            let status = crate::keys::send(client, 0, request, body).await;
            assert_eq!(status, 200, "known bug new_keys_refused_after_damage");
        },
    );
}
