//! Purges of what a backup holds, or of what a restore has uploaded or may yet upload.

use freshet_backup::{Options, Restored, Selection, Transfers};
use freshet_bucket::StoreError;
use freshet_storage::paths::MARKERS;
use futures::FutureExt;
use serde_json::{Value, json};
use tokio::sync::{mpsc, watch};

use super::backup_stores::{Operator, restore_with_a_pause};
use super::undo::{HOUR, MINUTE, path};
use super::*;

#[test]
fn rows_that_a_slow_restore_brings_back_hidden_are_purged_by_their_deadline() {
    tell(
        |plan| plan.settings.purge_within = 24 * HOUR,
        async |client| {
            client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
            client.await_index(NAME).await;
            client.manage("PATCH", path(NAME, "purge"), json!({"within_seconds": 3600})).await;
            client.perform(NAME, remove(7)).await;
            let segment = restore_with_a_pause(client, async |_| sleep(45 * MINUTE).await).await;
            assert!(client.fleet.world.storage.read(&segment).is_some());
            sleep(HOUR + MINUTE).await;
            assert!(client.fleet.world.storage.read(&segment).is_none());
        },
    );
}

/// Gives the key and the body of the segment that has yet to land.
async fn kill_a_restore_amid_an_upload(client: &Client) -> (String, bytes::Bytes) {
    create(client).await;
    let (storage, (tell, mut sent)) = (&client.fleet.world.storage, mpsc::channel(1));
    let restore = restore_with_a_pause(client, async |segment| {
        sleep(ms(1_000)).await;
        tell.try_send((segment.to_owned(), storage.read(segment).unwrap())).unwrap();
        storage.overwrite(segment, None);
        sleep(HOUR).await;
    });
    tokio::select! {
        biased;
        _ = restore => panic!("it was to be killed"),
        sent = sent.recv() => sent.unwrap(),
    }
}

#[test]
fn a_purge_outlasts_the_late_upload_of_a_killed_restore() {
    tell(
        |_| {},
        async |client| {
            let (segment, body) = kill_a_restore_amid_an_upload(client).await;
            let storage = &client.fleet.world.storage;
            client.attempt(0, "restored", &Operation::Purge, None, CALM_PATIENCE).await;
            sleep(ms(20_000)).await;
            storage.overwrite(&segment, Some(body));
            assert_eq!(super::erasure::purge_status(client, "restored").await["is_purging"], true);
            sleep(ms(30_000)).await;
            assert!(storage.read(&segment).is_none());
        },
    );
}

#[test]
fn a_purge_outlasts_the_late_upload_of_a_restore_that_was_run_again() {
    tell(
        |_| {},
        async |client| {
            let (segment, body) = kill_a_restore_amid_an_upload(client).await;
            let storage = &client.fleet.world.storage;
            restore_with_a_pause(client, async |_| {}).await;
            for operation in [Operation::Delete, Operation::Purge] {
                client.attempt(0, "restored", &operation, None, CALM_PATIENCE).await;
            }
            sleep(ms(20_000)).await;
            storage.overwrite(&segment, Some(body));
            assert_eq!(super::erasure::purge_status(client, "restored").await["is_purging"], true);
            sleep(ms(40_000)).await;
            assert!(storage.read(&segment).is_none());
        },
    );
}

#[test]
fn a_purge_outlasts_an_upload_that_a_restore_has_sent_again() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let mut operator = Operator::new(client);
            let (lines, lost) = (operator.back_up().await, std::sync::OnceLock::new());
            let lose_one = move |verb, key: &str, _| {
                let fails = verb == Verb::Put && key.contains("/segments/") && lost.set(()).is_ok();
                async move { if fails { Err(StoreError::Failed("no reply".into())) } else { Ok(()) } }
                    .boxed()
            };
            operator.cluster = operator.front(&operator.cluster, Box::new(lose_one));
            assert_eq!(operator.restore(client, &lines).await, Restored::Now);
            for operation in [Operation::Delete, Operation::Purge] {
                client.attempt(0, "restored", &operation, None, CALM_PATIENCE).await;
            }
            check_that_the_purge_waits(client).await;
        },
    );
}

#[test]
fn no_restart_ends_the_wait_for_the_late_upload_of_a_killed_restore() {
    tell(
        // A lone node releases the name. A handover would leave a marker in any case.
        |plan| plan.nodes = 1,
        async |client| {
            let (segment, body) = kill_a_restore_amid_an_upload(client).await;
            let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
            client.insist(client.unique(), "restored", &Operation::Purge).await;
            let lands_at = fleet.world.now() + ms(25_000);
            sleep(ms(3_000)).await;
            fleet.stop(0).await;
            fleet.start(0);
            fleet.settle().await;

            let status =
                async || client.try_to_manage("GET", path("restored", "purge"), Value::Null).await;
            assert!(fleet.world.now() + ms(15_000) < lands_at, "the restart left no time to look");
            while fleet.world.now() < lands_at {
                let (code, reply) = status().await;
                assert_eq!((code, &reply["is_purging"]), (200, &json!(true)), "{reply}");
                sleep(ms(1_000)).await;
            }
            storage.overwrite(&segment, Some(body));
            assert!(super::erasure::await_purge(client, "restored").await["purged_at"].is_string());
            assert!(fleet.world.now() < lands_at + 2 * MINUTE, "the purge took too long");
            assert!(storage.read(&segment).is_none());
        },
    );
}

#[test]
fn a_purge_outlasts_the_late_upload_of_a_restore_that_had_joined_another() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let (mut first, mut rival) = (Operator::new(client), Operator::new(client));
            let lines = first.back_up().await;
            rival.archive.bucket = first.archive.bucket.clone();
            // Each run stops at a key until the other has come so far. The first must upload without
            // delay, or it would leave a marker for its own sake.
            let [reserved, uploading] = [(); 2].map(|()| watch::Sender::new(false));
            let stop_at = |part, reached: &watch::Sender<_>, goes_on: watch::Receiver<_>| {
                let reached = reached.clone();
                Box::new(move |verb, key: &str, _| {
                    let stops = verb == Verb::Put && key.contains::<&str>(part);
                    reached.send_modify(|it| *it |= stops);
                    let mut goes_on = goes_on.clone();
                    async move { drop(goes_on.wait_for(|it| *it || !stops).await) }.map(Ok).boxed()
                })
            };
            let (_sender, never) = watch::channel(false);
            first.cluster =
                first.front(&first.cluster, stop_at(MARKERS, &reserved, uploading.subscribe()));
            rival.cluster = rival.front(&rival.cluster, stop_at("/segments/", &uploading, never));
            let kill_rival = async {
                reserved.subscribe().wait_for(|it| *it).await.unwrap();
                let restore = tokio::time::timeout(ms(3_000), rival.restore(client, &lines));
                assert!(restore.await.is_err() && *uploading.borrow());
            };
            let (restored, ()) = futures::join!(first.restore(client, &lines), kill_rival);
            assert_eq!(restored, Restored::Now);
            for operation in [Operation::Delete, Operation::Purge] {
                client.attempt(0, "restored", &operation, None, CALM_PATIENCE).await;
            }
            check_that_the_purge_waits(client).await;
        },
    );
}

/// Kills a restore into a new name after its first upload, and asks for a purge. Gives that upload's key.
async fn purge_a_killed_restore(client: &Client) -> String {
    create(client).await;
    let sent = std::sync::OnceLock::new();
    let restore = restore_with_a_pause(client, async |segment| {
        sent.set(segment.to_owned()).unwrap();
        sleep(HOUR).await;
    });
    assert!(tokio::time::timeout(ms(10_000), restore).await.is_err());
    client.insist(client.unique(), "restored", &Operation::Purge).await;
    sent.into_inner().unwrap()
}

#[test]
fn the_purge_of_a_killed_restore_ends_with_a_date() {
    tell(
        |_| {},
        async |client| {
            let segment = purge_a_killed_restore(client).await;
            assert!(super::erasure::await_purge(client, "restored").await["purged_at"].is_string());
            assert!(client.fleet.world.storage.read(&segment).is_none());
        },
    );
}

#[test]
fn the_name_of_a_killed_restore_is_listed_for_erasing_during_its_purge_and_after() {
    tell(
        |_| {},
        async |client| {
            let list = async || {
                let path = "/v1/namespaces?prefix=restored&include=deleted".into();
                client.manage("GET", path, Value::Null).await["namespaces"][0].take()
            };
            purge_a_killed_restore(client).await;
            let entry = list().await;
            assert_eq!((&entry["id"], &entry["purged_at"]), (&json!("restored"), &Value::Null));
            sleep(2 * MINUTE).await;
            assert!(list().await["purged_at"].is_string());
        },
    );
}

#[test]
fn the_name_of_a_killed_restore_is_not_listed_as_deleted_once_a_write_has_created_it() {
    tell(
        |_| {},
        async |client| {
            purge_a_killed_restore(client).await;
            super::erasure::await_purge(client, "restored").await;
            let world = &client.fleet.world;
            let held = Vec::from_iter(client.fleet.addresses().map(|it| world.hold_creations(it)));
            // Some owners answer from the log alone, and some wait for the head.
            client.try_once(0, "restored", upsert(client, [1], 0), ms(3_000)).await;
            let head = world.storage.read("heads/restored").unwrap();
            assert!(freshet_storage::head::Head::decode(&head).unwrap().is_deleted());
            let path = "/v1/namespaces?prefix=restored&include=deleted".into();
            let entry = client.manage("GET", path, Value::Null).await["namespaces"][0].take();
            assert_eq!((&entry["id"], &entry["purged_at"]), (&json!("restored"), &Value::Null));
            assert_ne!(entry["deleted"], true);
            drop(held);
            client.perform("restored", upsert(client, [2], 0)).await;
            client.perform("restored", READ).await;
        },
    );
}

async fn check_that_the_purge_waits(client: &Client) {
    for _ in 0..20 {
        assert_eq!(super::erasure::purge_status(client, "restored").await["is_purging"], true);
        sleep(ms(1_000)).await;
    }
    super::erasure::await_purge(client, "restored").await;
}

#[test]
#[should_panic(expected = "known bug carried_backup_keeps_deleted_rows")]
fn a_purged_row_leaves_the_backups_though_its_namespace_is_left_out() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let operator = Operator::new(client);
            operator.back_up().await;
            client.perform("other", upsert(client, [1], 0)).await;
            succeed(client, 0, remove(7)).await;
            succeed(client, 0, Operation::Purge).await;
            super::erasure::await_purge(client, NAME).await;
            let selection = Selection { prefix: Some("other".into()), ..Selection::default() };
            let options = &Options { selection, keep: Some(Duration::ZERO), ..Options::default() };
            let transfers = &Transfers::new(operator.host.clone(), 4 << 20);
            let taken =
                freshet_backup::take(&operator.cluster, &operator.archive, transfers, options)
                    .await;
            operator
                .restore(client, &[taken.unwrap().catalog.namespaces.pop_last().unwrap()])
                .await;
            let rows = client.insist(0, "restored", &READ).await.0;
            assert!(
                rows == client.perform(NAME, READ).await,
                "known bug carried_backup_keeps_deleted_rows"
            );
        },
    );
}
