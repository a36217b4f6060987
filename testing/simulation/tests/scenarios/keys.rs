//! Idempotency keys that are misused, requests that change nothing, and receipts that are lost.

use bytes::Bytes;
use serde_json::{Value, json};

use super::*;

pub(super) const NAMESPACE: &str = "/v2/namespaces/keyed";
pub(super) const METADATA: &str = "/v1/namespaces/keyed/metadata";

/// One request under `key`, made on the node itself.
pub(super) async fn call(
    client: &Client,
    node: usize,
    key: u64,
    (method, path, body): Request,
) -> u16 {
    let request = http::Request::builder().method(method).uri(path).header("idempotency-key", key);
    send(client, node, request, body).await
}

pub(super) async fn send(
    client: &Client,
    node: usize,
    request: http::request::Builder,
    body: Value,
) -> u16 {
    let (host, node) =
        (client.fleet.computer(node).unwrap().host(), client.fleet.node(node).unwrap());
    let request = request.body(Bytes::from(body.to_string())).unwrap();
    host.spawn(async move { node.handle(request).await.status().as_u16() }).await
}

type Request = (&'static str, &'static str, Value);

pub(super) fn write(id: impl Into<Value>) -> Request {
    ("POST", NAMESPACE, json!({"upsert_rows": [{"id": id.into()}]}))
}

fn deletion() -> Request {
    ("DELETE", NAMESPACE, Value::Null)
}

#[test]
fn another_change_under_a_used_key_is_refused() {
    tell(
        |_| {},
        async |client| {
            assert_eq!(call(client, 0, 1, write(1)).await, 200);
            for _ in 0..2 {
                let others = [
                    write(2),
                    ("POST", NAMESPACE, json!({"deletes": [1]})),
                    ("PATCH", METADATA, json!({"read_only": true})),
                    deletion(),
                ];
                for other in others {
                    assert_eq!(call(client, client.any_node(), 1, other).await, 422);
                }
                assert_eq!(call(client, client.any_node(), 1, write(1)).await, 200);
                let metadata = client.manage("GET", METADATA.into(), Value::Null).await;
                assert!(metadata["approx_row_count"] == 1 && metadata["read_only"] != true);
                client.fleet.replace_all().await;
                client.fleet.settle().await;
            }
        },
    );
}

#[test]
fn requests_that_change_nothing_do_not_hold_up_writes() {
    let unpin = ("PATCH", METADATA, json!({"pinning": null}));
    let cases = [(true, write("wrong type"), 400), (true, unpin, 200), (false, deletion(), 404)];
    for (exists, request, status) in cases {
        tell(
            |_| {},
            async |client| {
                let world = &client.fleet.world;
                if exists {
                    assert_eq!(call(client, 0, 1, write(1)).await, 200);
                }
                let refusals = join_all((0..300).map(async |index| {
                    sleep(ms(index * 40)).await;
                    let seen = call(client, 0, 1_000 + index, request.clone()).await;
                    assert!(seen == status || !exists && seen == 200, "{seen}");
                }));
                let sound = async {
                    sleep(ms(11_000)).await;
                    let began = world.now();
                    assert_eq!(call(client, 0, 2, write(2)).await, 200);
                    assert!(world.now() < began + ms(3_000), "it took {:?}", world.now() - began);
                };
                tokio::join!(biased; refusals, sound);
            },
        );
    }
}

/// Leaves two objects of receipts, and gives their keys.
async fn store_receipts(client: &Client) -> [String; 2] {
    let mut objects = Vec::new();
    for key in [1, 2] {
        assert_eq!(call(client, 0, key, write(key)).await, 200);
        client.await_index("keyed").await;
        let mut all = client.fleet.world.storage.plain_contents().into_keys();
        objects.extend(all.find(|it| it.contains("keyed/receipts/") && !objects.contains(it)));
    }
    objects.try_into().unwrap()
}

#[test]
fn a_deletion_repairs_a_namespace_whose_receipts_are_lost() {
    tell(
        |_| {},
        async |client| {
            let [lost, _] = store_receipts(client).await;
            client.fleet.world.storage.overwrite(&lost, None);
            client.fleet.replace_all().await;
            client.fleet.settle().await;
            assert_eq!(call(client, 0, 3, write(3)).await, 500);
            assert_eq!(call(client, 0, 4, deletion()).await, 503);
            assert_eq!(send(client, 0, http::Request::delete(NAMESPACE), deletion().2).await, 200);
            // The receipts that could be read still count.
            assert_eq!(call(client, 0, 2, write(9)).await, 422);
            assert_eq!(call(client, 0, 3, write(3)).await, 503);
            let first = http::Request::post(NAMESPACE)
                .header("idempotency-key", 3)
                .header("x-stainless-retry-count", 0);
            assert_eq!(send(client, 0, first, write(3).2).await, 503);
            assert_eq!(send(client, 0, http::Request::post(NAMESPACE), write(3).2).await, 200);
            assert_eq!(call(client, 0, 4, deletion()).await, 503);
            assert_eq!(
                client.manage("GET", METADATA.into(), Value::Null).await["approx_row_count"],
                1
            );
        },
    );
}

#[test]
fn receipts_under_another_objects_name_are_damage() {
    tell(
        |_| {},
        async |client| {
            let ([first, second], storage) =
                (store_receipts(client).await, &client.fleet.world.storage);
            storage.overwrite(&first, storage.read(&second));
            client.fleet.replace_all().await;
            client.fleet.settle().await;
            assert_eq!(call(client, 0, 1, write(1)).await, 500);
        },
    );
}

#[test]
fn an_owner_that_wakes_after_its_receipts_were_collected_reports_no_damage() {
    for request in
        [write("wrong type"), deletion(), ("PATCH", METADATA, json!({"read_only": true}))]
    {
        tell(
            |_| {},
            async |client| {
                let fleet = &client.fleet;
                store_receipts(client).await;
                fleet.replace_all().await;
                client.insist(0, "keyed", &Operation::Exists).await;
                let owner = fleet.holders("keyed")[0];
                // It has the request in hand, and has yet to hear of its eviction when it wakes.
                let frozen = fleet.computer(owner).unwrap().freeze();
                let wake = async {
                    sleep(ms(5_000)).await;
                    let other = (owner + 1) % 3;
                    assert_eq!(call(client, other, 3, write(3)).await, 200);
                    sleep(ms(330_000)).await;
                    drop(frozen);
                };
                let (status, ()) =
                    tokio::join!(biased; call(client, owner, 4, request.clone()), wake);
                assert_ne!(status, 500);
            },
        );
    }
}

#[test]
fn an_orderly_stop_fails_no_update_of_a_schema_or_of_settings() {
    tell(
        |_| {},
        async |client| {
            let fleet = &client.fleet;
            assert_eq!(call(client, 0, 1, write(1)).await, 200);
            let owner = fleet.holders("keyed")[0];
            let updates = [
                ("POST", "/v1/namespaces/keyed/schema", json!({"court": {"type": "string"}})),
                ("PATCH", METADATA, json!({"pinning": null})),
                ("PATCH", "/v1/namespaces/keyed/purge", json!({"within_seconds": 7200})),
            ];
            let updating = join_all((0..300).map(async |index| {
                sleep(ms(index * 50)).await;
                let (method, path, body) = updates[index as usize % 3].clone();
                let request = http::Request::builder().method(method).uri(path);
                assert_eq!(send(client, (owner + 1) % 3, request, body).await, 200, "{path}");
            }));
            let stop = async {
                sleep(ms(2_000)).await;
                fleet.stop(owner).await;
            };
            tokio::join!(biased; updating, stop);
        },
    );
}

const SECRET_ID: &str = "jane.doe@example.com";

/// Deletes a row by a keyed write that returns its id.
async fn erase(client: &Client) {
    assert_eq!(call(client, 0, 1, write(SECRET_ID)).await, 200);
    let erasure = json!({"deletes": [SECRET_ID], "return_affected_ids": true});
    assert_eq!(call(client, 0, 2, ("POST", NAMESPACE, erasure)).await, 200);
}

fn holders_of_the_id(client: &Client) -> Vec<String> {
    let objects = client.fleet.world.storage.plain_contents().into_iter();
    let holds = |body: &[u8]| body.windows(SECRET_ID.len()).any(|it| it == SECRET_ID.as_bytes());
    objects.filter(|(_, body)| holds(body)).map(|(key, _)| key).collect()
}

#[test]
fn a_purge_is_not_done_while_a_receipt_holds_a_deleted_id() {
    tell(
        |_| {},
        async |client| {
            erase(client).await;
            let purge =
                |method| client.manage(method, "/v1/namespaces/keyed/purge".into(), Value::Null);
            purge("POST").await;
            // Later receipts must not put it off for ever.
            for key in 10.. {
                if purge("GET").await["is_purging"] == false {
                    break;
                }
                assert!(key < 50, "the purge did not end");
                let later =
                    json!({"upsert_rows": [{"id": key.to_string()}], "return_affected_ids": true});
                assert_eq!(call(client, 0, key, ("POST", NAMESPACE, later)).await, 200);
                sleep(ms(10_000)).await;
            }
            assert_eq!(holders_of_the_id(client), [""; 0]);
        },
    );
}

#[test]
fn a_purge_waits_for_no_answer_that_only_a_random_key_can_read() {
    let keys = [
        ("6f1c9d0e-27b4-4a83-9c5e-d30b7a41e862", true),
        ("6F1C9D0E27B44A83BC5ED30B7A41E862", true),
        // A UUID that was made from a name, and a long key that is no UUID.
        ("6f1c9d0e-27b4-5a83-9c5e-d30b7a41e862", false),
        ("erase-client4007a-on-the-fifth-of-may", false),
    ];
    for (key, is_random) in keys {
        tell(
            |_| {},
            async |client| {
                let erase = async |node, id: &str| {
                    let request = http::Request::post(NAMESPACE).header("idempotency-key", key);
                    let body = json!({"deletes": [id], "return_affected_ids": true});
                    send(client, node, request, body).await
                };
                let path = "/v1/namespaces/keyed/purge";
                let purge = |method| client.manage(method, path.into(), Value::Null);
                assert_eq!(call(client, 0, 1, write(SECRET_ID)).await, 200);
                // Through a router, which must tell the owner what kind of key this is.
                let router = (client.fleet.holders("keyed")[0] + 1) % 3;
                assert_eq!(erase(router, SECRET_ID).await, 200);
                purge("POST").await;
                sleep(ms(180_000)).await;
                assert_eq!(purge("GET").await["is_purging"], !is_random, "{key}");
                assert_eq!(holders_of_the_id(client).is_empty(), is_random, "{key}");
                client.fleet.replace_all().await;
                assert_eq!(erase(0, SECRET_ID).await, 200);
                assert_eq!(erase(0, "another").await, 422);
            },
        );
    }
}

#[test]
fn a_receipt_keeps_no_deleted_id_past_a_deadline_of_under_five_minutes() {
    tell(
        |plan| plan.settings.purge_within = ms(20_000),
        async |client| {
            erase(client).await;
            let rows = upsert(client, [1, 2], 0);
            let answer = client.insist(1_001, "other", &rows).await.0;
            sleep(freshet_simulation::purge_deadline(&client.fleet.plan.settings)).await;
            assert_eq!(holders_of_the_id(client), [""; 0]);
            // The key still gets its first answer, from an owner that has only the bucket to go by.
            client.fleet.replace_all().await;
            assert_eq!(client.insist(1_001, "other", &rows).await.0, answer);
            assert_eq!(call(client, 0, 2, write("another")).await, 422);
        },
    );
}

/// A new owner's first keyed write waits for all the receipts, which may be a million.
#[test]
fn writes_at_the_reference_rate_are_held_while_a_new_owner_reads_its_receipts() {
    let told = world::run(0, async |world| {
        let client = &Client::new(Fleet::launch(&world, Plan::default()));
        client.fleet.settle().await;
        store_receipts(client).await;
        client.fleet.replace_all().await;
        client.insist(0, "keyed", &Operation::Exists).await;
        let owner = client.fleet.holders("keyed")[0];
        let reading = world.hold_receipt_reads(owner);
        let writes = (0..16_000).map(async |index| {
            sleep(ms(index / 4)).await;
            assert_eq!(call(client, owner, 10 + index, write(index % 100)).await, 200);
        });
        let finish_reading = async {
            sleep(ms(4_000)).await;
            drop(reading);
        };
        tokio::join!(biased; join_all(writes), finish_reading);
    });
    told.unwrap();
}

#[test]
fn receipts_take_only_their_share_of_a_nodes_memory_and_give_it_back_unasked() {
    tell(
        |plan| (plan.nodes, plan.settings.backlog_memory_bytes) = (1, 4 << 20),
        async |client| {
            let deletes = json!({"deletes": Vec::from_iter(0..2_000), "return_affected_ids": true});
            let post = |key: u64, name: u64, body: &Value| {
                let request = http::Request::post(format!("/v2/namespaces/greedy-{name}"));
                send(client, 0, request.header("idempotency-key", key), body.clone())
            };
            for name in 0..9 {
                assert_eq!(post(1_000, name, &write(1).2).await, 200);
            }
            let mut accepted = 0;
            for key in 0..64 {
                accepted += u32::from(post(key, key % 8, &deletes).await == 200);
                sleep(ms(2_000)).await;
            }
            // Each receipt holds over 64 KB of ids, and there are 2 MiB for them all.
            assert!((8..=32).contains(&accepted), "{accepted} were accepted");
            assert_eq!(post(0, 0, &deletes).await, 200, "a repeat needs no room");
            assert_eq!(post(0, 8, &deletes).await, 429);
            sleep(ms(370_000)).await;
            assert_eq!(post(0, 8, &deletes).await, 200);
        },
    );
}

#[test]
fn a_node_that_takes_over_from_many_loads_only_some_of_a_greedy_keys_receipts() {
    const NODES: usize = 5;
    const NAMESPACES: u64 = 40;
    tell(
        |plan| (plan.nodes, plan.settings.backlog_memory_bytes) = (NODES, 2 << 20),
        async |client| {
            let deletes = json!({"deletes": Vec::from_iter(0..2_000), "return_affected_ids": true});
            let post = |key: u64, name: u64, body: &Value| {
                let request = http::Request::post(format!("/v2/namespaces/greedy-{name}"));
                send(client, 0, request.header("idempotency-key", key), body.clone())
            };
            let mut accepted = Vec::new();
            for name in 0..NAMESPACES {
                if post(0, name, &write(1).2).await == 200 && post(1, name, &deletes).await == 200 {
                    client.await_index(&format!("greedy-{name}")).await;
                    accepted.push(name);
                }
            }
            for node in 1..NODES {
                client.fleet.stop(node).await;
            }
            let mut statuses = Vec::new();
            for &name in &accepted {
                statuses.push(post(1, name, &deletes).await);
            }
            // Each receipt holds over 64 KB of ids. The pool has 1 MiB, and may inherit twice that.
            let loaded = statuses.iter().filter(|status| **status == 200).count();
            assert!(accepted.len() > 32 && (16..=32).contains(&loaded), "{statuses:?}");
            assert!(statuses.iter().all(|status| [200, 429].contains(status)), "{statuses:?}");
            sleep(ms(370_000)).await;
            assert_eq!(post(2, accepted[accepted.len() - 1], &deletes).await, 200);
        },
    );
}

#[test]
fn no_single_receipt_overfills_the_pool() {
    tell(
        |plan| (plan.nodes, plan.settings.backlog_memory_bytes) = (1, 4 << 20),
        async |client| {
            let post = |key: u64, body: Value| {
                let request = http::Request::post("/v2/namespaces/greedy");
                send(client, 0, request.header("idempotency-key", key), body)
            };
            assert_eq!(post(0, json!({"upsert_rows": [{"id": "a"}]})).await, 200);
            // They fit the backlog, but one key has only 1.5 MiB for receipts.
            let ids = Vec::from_iter((0..28_000).map(|it| format!("{it:032}")));
            assert_eq!(post(1, json!({"deletes": ids, "return_affected_ids": true})).await, 413);
            assert_eq!(post(2, json!({"deletes": ids})).await, 200);
        },
    );
}

#[test]
#[should_panic(expected = "known bug purges_take_longer")]
fn no_key_brings_a_deleted_id_out_of_the_bucket_after_the_deadline() {
    tell(
        |plan| plan.settings.purge_within = ms(20_000),
        async |client| {
            let fleet = &client.fleet;
            // The request does not name the id, so a new process can only have it from the bucket.
            let is_id_returned = async || {
                let body =
                    json!({"delete_by_filter": ["id", "NotEq", ""], "return_affected_ids": true});
                let request = http::Request::post(NAMESPACE).header("idempotency-key", 2);
                let request = request.body(Bytes::from(body.to_string())).unwrap();
                let (host, node) = (fleet.computer(0).unwrap().host(), fleet.node(0).unwrap());
                let reply = host.spawn(async move { node.handle(request).await }).await;
                assert_eq!(reply.status(), 200);
                String::from_utf8_lossy(reply.body()).contains(SECRET_ID)
            };
            assert_eq!(call(client, 0, 1, write(SECRET_ID)).await, 200);
            assert!(is_id_returned().await);
            sleep(freshet_simulation::purge_deadline(&fleet.plan.settings)).await;
            fleet.replace_all().await;
            assert!(!is_id_returned().await, "known bug purges_take_longer");
        },
    );
}
