//! Purging leaves nothing behind: no id, no object that no marker leads to, and no row on a busy cluster.

use freshet_simulation::purge_deadline;
use serde_json::{Value, json};

use super::*;

/// Its writes are not recorded.
const CASES: &str = "cases";
const SECRET: &str = "smith-v-jones";

/// The objects in which `text` occurs.
fn holders(client: &Client, text: &str) -> Vec<String> {
    let holds = |body: &[u8]| body.windows(text.len()).any(|it| it == text.as_bytes());
    let objects = client.fleet.world.storage.plain_contents().into_iter();
    objects.filter(|(_, body)| holds(body)).map(|(key, _)| key).collect()
}

async fn write(client: &Client, name: &str, body: Value) {
    client.manage("POST", format!("/v2/namespaces/{name}"), body).await;
}

/// Writes rows of about `bytes` each.
async fn put(client: &Client, name: &str, ids: impl IntoIterator<Item = String>, bytes: usize) {
    let dice = &client.fleet.world.dice;
    let text = || String::from_iter((0..bytes / 16).map(|_| format!("{:016x}", dice.bits())));
    let rows = Vec::from_iter(ids.into_iter().map(|id| json!({"id": id, "text": text()})));
    let schema = json!({"text": {"type": "string", "filterable": false}});
    write(client, name, json!({"schema": schema, "upsert_rows": rows})).await;
}

fn ids(numbers: std::ops::Range<u64>) -> impl Iterator<Item = String> {
    numbers.map(|number| format!("row-{number}"))
}

fn purge_soon(plan: &mut Plan) {
    plan.settings.purge_within = ms(20_000);
}

/// Deletes the secret row from a namespace that is larger than one merge, and runs `then` while the
/// other rows keep being overwritten.
async fn delete_amid_overwrites(client: &Client, then: impl Future<Output = ()>) {
    const ROWS: u64 = 2_000;
    put(client, CASES, ids(0..ROWS).chain([SECRET.into()]), 1_000).await;
    client.await_index(CASES).await;
    sleep(ms(20_000)).await;
    let overwrite = async {
        loop {
            let row = |_| format!("row-{}", client.fleet.world.dice.within(0..=ROWS - 1));
            let rows = std::collections::BTreeSet::from_iter((0..3).map(row));
            put(client, CASES, rows, 1_000).await;
        }
    };
    let delete = async {
        sleep(ms(3_000)).await;
        write(client, CASES, json!({"deletes": [SECRET]})).await;
        then.await;
    };
    tokio::select! {
        biased;
        () = overwrite => {}
        () = delete => {}
    }
}

#[test]
fn a_deleted_rows_id_goes_by_the_deadline_though_other_rows_keep_being_overwritten() {
    let adjust = |plan: &mut Plan| {
        (plan.settings.purge_within, plan.indexer_memory_bytes) = (ms(60_000), 1 << 20);
    };
    tell(adjust, async |client| {
        let deadline = purge_deadline(&client.fleet.plan.settings);
        delete_amid_overwrites(client, sleep(deadline)).await;
        assert_eq!(holders(client, SECRET), [""; 0]);
    });
}

#[test]
fn a_purge_that_was_asked_for_is_done_only_once_the_id_has_gone_too() {
    tell(
        |plan| plan.indexer_memory_bytes = 4 << 20,
        async |client| {
            let world = &client.fleet.world;
            let purge = async |method| {
                client.manage(method, format!("/v1/namespaces/{CASES}/purge"), Value::Null).await
            };
            let purge_now = async {
                let give_up = world.now() + ms(120_000);
                purge("POST").await;
                while purge("GET").await["is_purging"] == true {
                    assert!(world.now() < give_up, "the purge never ended");
                    sleep(ms(200)).await;
                }
            };
            delete_amid_overwrites(client, purge_now).await;
            assert_eq!(holders(client, SECRET), [""; 0]);
        },
    );
}

/// Writes the secret row, and gives the objects that held it: its log entry, and then its segment.
async fn write_and_remember(client: &Client) -> Vec<(String, bytes::Bytes)> {
    let storage = &client.fleet.world.storage;
    let holding = || holders(client, SECRET).into_iter().map(|key| (storage.read(&key), key));
    put(client, CASES, [SECRET.into()], 16).await;
    let mut objects = Vec::from_iter(holding());
    client.await_index(CASES).await;
    objects.extend(holding());
    objects.into_iter().map(|(body, key)| (key, body.unwrap())).collect()
}

async fn await_no_marker(client: &Client) {
    let world = &client.fleet.world;
    for _ in 0..200 {
        sleep(ms(10_000)).await;
        if world.storage.objects.contents().keys().all(|key| !key.starts_with("chores/")) {
            return;
        }
    }
    panic!("a marker stays");
}

#[test]
fn a_put_that_lands_after_every_marker_has_gone_is_collected() {
    for idle_release in [ms(2_000), ms(3_600_000)] {
        let adjust = |plan: &mut Plan| {
            (plan.settings.purge_within, plan.settings.idle_release) = (ms(20_000), idle_release);
            plan.settings.idempotency_window = ms(10_000);
        };
        tell(adjust, async |client| {
            let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
            let objects = write_and_remember(client).await;
            client.manage("DELETE", format!("/v2/namespaces/{CASES}"), Value::Null).await;
            for (key, body) in objects {
                await_no_marker(client).await;
                storage.overwrite(&key, Some(body));
                sleep(purge_deadline(&fleet.plan.settings)).await;
                assert_eq!(holders(client, SECRET), [""; 0]);
            }
        });
    }
}

#[test]
fn an_entry_that_a_frozen_owner_uploads_on_waking_is_collected() {
    let adjust = |plan: &mut Plan| {
        plan.settings.purge_within = ms(40_000);
        plan.settings.idempotency_window = ms(10_000);
    };
    tell(adjust, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        client.insist(0, CASES, &upsert(client, [0], 0)).await;
        let owner = fleet.holders(CASES)[0];
        let (other, path) = ((owner + 1) % 3, format!("/v2/namespaces/{CASES}"));
        // It is frozen with entries on their way out. The first meets the seal, and the others land beyond it.
        let unsent = world.cut(Place::Process(owner), Place::Bucket);
        for _ in 0..3 {
            client.attempt(owner, CASES, &upsert(client, [7], 0), None, ms(100)).await;
        }
        let frozen = fleet.computer(owner).unwrap().freeze();
        sleep(ms(10_000)).await;
        assert_eq!(client.status_of(other, "DELETE", path, Value::Null).await, 200);
        await_no_marker(client).await;
        drop((unsent, frozen));
        fleet.kill(owner);
        sleep(ms(500)).await;
        assert_ne!(holders(client, "<mark:"), [""; 0], "the story did not reach its point");
        sleep(purge_deadline(&fleet.plan.settings)).await;
        assert_eq!(holders(client, "<mark:"), [""; 0]);
    });
}

#[test]
fn the_search_for_strays_deletes_nothing_because_a_head_is_missing_old_or_damaged() {
    let adjust = |plan: &mut Plan| {
        (plan.settings.purge_within, plan.settings.idle_release) = (ms(20_000), ms(2_000));
        plan.settings.idempotency_window = ms(10_000);
    };
    tell(adjust, async |client| {
        let (storage, head) = (&client.fleet.world.storage, format!("heads/{CASES}"));
        let objects = || {
            let keys = storage.objects.contents().into_keys();
            Vec::from_iter(keys.filter(|key| key.starts_with("namespaces/cases/")))
        };
        put(client, CASES, ids(0..1), 16).await;
        await_no_marker(client).await;
        let old = storage.read(&head);
        put(client, CASES, ids(1..2), 16).await;
        await_no_marker(client).await;
        sleep(ms(30_000)).await;
        let before = objects();
        storage.overwrite(&format!("floors/{CASES}"), None);
        for body in [old, Some("damaged".into()), None] {
            storage.overwrite(&head, body);
            client.fleet.replace_all().await;
            sleep(ms(100_000)).await;
            assert_eq!(objects(), before);
        }
    });
}

#[test]
fn a_purge_does_not_wait_behind_merges_that_could_wait() {
    let adjust = |plan: &mut Plan| {
        (plan.settings.purge_within, plan.indexer_memory_bytes) = (ms(20_000), 8 << 20);
    };
    tell(adjust, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        let others = Vec::from_iter((0..100).map(|number| format!("other-{number}")));
        world.storage.set_weather(Weather::fair(2..=4));
        put(client, CASES, ids(0..20).chain([SECRET.into()]), 100).await;
        for row in 0..2 {
            sleep(ms(10_000)).await;
            join_all(others.iter().map(|name| put(client, name, ids(row..row + 1), 100))).await;
        }
        // Each is folded, and then wants a merge. Those take over a second each, one at a time.
        sleep(ms(4_500)).await;
        world.storage.set_weather(Weather::fair(600..=700));
        sleep(ms(2_000)).await;
        write(client, CASES, json!({"deletes": [SECRET]})).await;
        sleep(purge_deadline(&fleet.plan.settings)).await;
        assert_eq!(holders(client, SECRET), [""; 0]);
        world.storage.set_weather(Weather::fair(100..=200));
    });
}

#[test]
fn a_purge_does_not_wait_for_visits_to_namespaces_that_have_only_receipts_left() {
    let adjust = |plan: &mut Plan| {
        purge_soon(plan);
        (plan.nodes, plan.settings.max_open_namespaces) = (1, 5);
        plan.settings.idle_release = ms(3_000);
    };
    tell(adjust, async |client| {
        put(client, CASES, ids(0..1_500).chain([SECRET.into()]), 1_000).await;
        // Each keeps a receipt until it has had an owner for five minutes, so every sweep visits it.
        for number in 0..400 {
            client.insist(client.unique(), &format!("a-{number}"), &upsert(client, [0], 0)).await;
        }
        sleep(ms(400_000)).await;
        write(client, CASES, json!({"deletes": [SECRET]})).await;
        sleep(purge_deadline(&client.fleet.plan.settings)).await;
        assert_eq!(holders(client, SECRET), [""; 0]);
    });
}

#[test]
fn a_node_with_few_places_sweeps_eight_namespaces_at_a_time() {
    let adjust = |plan: &mut Plan| {
        purge_soon(plan);
        (plan.nodes, plan.settings.max_open_namespaces) = (1, 2);
    };
    tell(adjust, async |client| {
        for number in 0..100 {
            put(client, &format!("a-{number}"), ids(0..1), 16).await;
        }
        put(client, CASES, [SECRET.into()], 16).await;
        write(client, CASES, json!({"deletes": [SECRET]})).await;
        client.fleet.replace_all().await;
        let deadline = client.fleet.world.now() + purge_deadline(&client.fleet.plan.settings);
        while client.fleet.world.now() < deadline {
            put(client, "busy-1", ids(0..1), 16).await;
            put(client, "busy-2", ids(0..1), 16).await;
            sleep(ms(500)).await;
        }
        assert_eq!(holders(client, SECRET), [""; 0]);
    });
}

#[test]
fn a_deleted_id_leaves_a_copy_by_the_shorter_deadline_of_its_source() {
    const HOUR: Duration = ms(3_600_000);
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.settings.purge_within, plan.indexer_memory_bytes) = (24 * HOUR, 1 << 20);
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        put(client, CASES, ids(0..2_000).chain([SECRET.into()]), 1_000).await;
        client.await_index(CASES).await;
        put(client, CASES, ids(2_000..4_000), 1_000).await;
        client.await_index(CASES).await;
        let path = format!("/v1/namespaces/{CASES}/purge");
        client.manage("PATCH", path, json!({"within_seconds": 3600})).await;
        write(client, CASES, json!({"deletes": [SECRET]})).await;
        let deadline = world.now() + HOUR + ms(60_000);
        client.await_index(CASES).await;
        write(client, "copy", json!({"copy_from_namespace": CASES})).await;
        // While any other row is hidden, a tombstone goes only by its date.
        write(client, "copy", json!({"deletes": ["row-3000"]})).await;
        sleep(deadline - world.now()).await;
        assert_eq!(holders(client, SECRET), [""; 0]);
    });
    told.unwrap();
}
