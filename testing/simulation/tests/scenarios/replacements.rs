//! What becomes of the rows that a bulk load has replaced, and of a purge that it meets.

use freshet_simulation::purge_deadline;
use serde_json::json;

use super::copies::{KEY, copy, with_mark};
use super::erasure::purge_status;
use super::loads::{parts, stage};
use super::undo::{HOUR, MINUTE, holding_row_7, path, retain, rewind};
use super::*;

/// Gives the load's `since`.
async fn replace(client: &Client) -> i64 {
    let parts = parts(client, 1);
    let load = stage(client, json!({"replace": true}), &parts).await;
    load.finish(1).await.unwrap();
    let commit = load.commit(&client.perform(NAME, READ).await, &parts);
    assert_eq!(client.perform(NAME, commit).await, Answer::Yes);
    load.since
}

#[test]
fn a_longer_retention_keeps_the_rows_that_were_replaced() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            retain(client, MINUTE).await;
            let (rows, since) = (client.perform(NAME, READ).await, replace(client).await);
            replace(client).await;
            retain(client, HOUR).await;
            sleep(10 * MINUTE).await;
            assert_eq!(rewind(client, since).await, rows);
        },
    );
}

#[test]
fn a_retention_of_zero_removes_the_rows_that_were_replaced() {
    tell(
        |plan| plan.settings.purge_within = ms(8_000),
        async |client| {
            create(client).await;
            retain(client, HOUR).await;
            replace(client).await;
            retain(client, Duration::ZERO).await;
            sleep(purge_deadline(&client.fleet.plan.settings)).await;
            assert_eq!(holding_row_7(client), [""; 0]);
        },
    );
}

#[test]
fn with_no_retention_a_replacement_can_be_undone_by_its_since_however_many_follow() {
    let told = world::run(0, async |world| {
        let client = &Client::new(Fleet::launch(&world, Plan::default()));
        client.fleet.settle().await;
        create(client).await;
        retain(client, HOUR).await;
        let (rows, since) = (client.perform(NAME, READ).await, replace(client).await);
        client.manage("PATCH", path(NAME, "metadata"), json!({"retention_seconds": null})).await;
        for _ in 0..70 {
            replace(client).await;
        }
        let copy = json!({"copy_from_namespace": {"source_namespace": NAME, "as_of": since}});
        client.manage("POST", "/v2/namespaces/before".into(), copy).await;
        assert_eq!(client.insist(0, "before", &READ).await.0, rows);
    });
    told.unwrap();
}

#[test]
fn a_purge_ends_though_its_name_keeps_being_replaced_or_deleted() {
    for (adjust, deletes) in
        WITHOUT_AND_WITH_UNDO.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let adjust = |plan: &mut Plan| {
            adjust(plan);
            plan.settings.grace = ms(30_000);
        };
        tell(adjust, async |client| {
            create(client).await;
            client.perform(NAME, remove(7)).await;
            // A purge would wait for the writes' receipts.
            sleep(10 * MINUTE).await;
            client.perform(NAME, Operation::Purge).await;
            let asked = client.fleet.world.now();
            while purge_status(client, NAME).await["is_purging"] == true {
                assert!(client.fleet.world.now() < asked + 4 * MINUTE, "the purge does not end");
                if deletes {
                    client.perform(NAME, Operation::Delete).await;
                }
                replace(client).await;
                sleep(ms(10_000)).await;
            }
            assert_eq!(holding_row_7(client), [""; 0]);
        });
    }
}

#[test]
fn a_head_and_floor_from_before_a_load_are_ruled_out_and_get_none_of_it_collected() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.settings.grace, plan.settings.purge_within) = (ms(200), ms(8_000));
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        create(client).await;
        client.await_index(NAME).await;
        sleep(10 * MINUTE).await;
        let keys = [format!("heads/{NAME}"), format!("floors/{NAME}")];
        let older = keys.map(|key| (world.storage.read(&key).unwrap(), key));
        replace(client).await;
        client.fleet.addresses().for_each(|address| client.fleet.kill(address));
        sleep(ms(10_000)).await;
        let loaded = with_mark(client, "namespaces/tenant/segments/", b"");
        for (body, key) in older {
            world.storage.overwrite_one(&key, Some(body));
        }
        client.fleet.addresses().for_each(|address| client.fleet.start(address));
        client.fleet.settle().await;
        let query = || {
            client.status_of(0, "POST", format!("/v2/namespaces/{NAME}/query"), json!({"top_k": 1}))
        };
        query().await;
        sleep(10 * MINUTE).await;
        assert_eq!(query().await, 500);
        assert_eq!(with_mark(client, "namespaces/tenant/segments/", b""), loaded);
    });
    told.unwrap();
}

#[test]
fn a_purge_also_removes_the_deleted_rows_that_a_copy_brings_back_meanwhile() {
    for seed in 0..8 {
        let told = world::run(seed, async |world| {
            let mut plan = Plan::default();
            (plan.settings.grace, plan.settings.purge_within) = (ms(30_000), 24 * HOUR);
            let client = &Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            // The segment is too large to be merged for one deleted row.
            client.perform(NAME, upsert(client, (0..120).chain([BALLAST_ID]), 0)).await;
            client.await_index(NAME).await;
            client.perform(NAME, remove(7)).await;
            sleep(10 * MINUTE).await;
            assert_eq!(client.insist(KEY, "branch", &copy()).await.0, Answer::Yes);
            client.perform(NAME, Operation::Purge).await;
            sleep(ms(10_000)).await;
            client.perform(NAME, Operation::Delete).await;
            let back = json!({"copy_from_namespace": "branch"});
            client.manage("POST", format!("/v2/namespaces/{NAME}"), back).await;
            assert_eq!(with_mark(client, "namespaces/branch/segments/", b"/0007").len(), 1);
            assert_eq!(purge_status(client, NAME).await["is_purging"], true);
            sleep(30 * MINUTE).await;
            assert_eq!(purge_status(client, NAME).await["is_purging"], false);
            assert_eq!(holding_row_7(client), [""; 0]);
        });
        told.unwrap();
    }
}
