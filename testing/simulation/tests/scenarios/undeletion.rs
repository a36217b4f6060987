//! Every deletion that is acknowledged can be undone for its whole time.

use serde_json::{Value, json};

use super::erasure::{await_purge, purge_status};
use super::undo::{HOUR, MINUTE, holding_row_7, look, metadata, path, rewind};
use super::*;

/// Leaves the row 7 deleted, and still in a segment. Gives the other rows.
async fn create_with_deleted_row(client: &Client) -> Answer {
    client.perform(NAME, upsert(client, (0..20).chain(BALLAST_ID..BALLAST_ID + 28), 0)).await;
    client.await_index(NAME).await;
    client.perform(NAME, remove(7)).await;
    client.await_index(NAME).await;
    assert_ne!(holding_row_7(client), [""; 0]);
    client.perform(NAME, READ).await
}

async fn undelete(client: &Client) -> Answer {
    assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Yes);
    client.perform(NAME, READ).await
}

#[test]
fn a_deletion_during_a_purge_can_be_undone_and_the_purge_still_ends() {
    for (retention, pause) in [(None, ms(0)), (Some(100 * HOUR), ms(0)), (None, ms(15_000))] {
        let adjust = |plan: &mut Plan| {
            (plan.settings.retention, plan.settings.grace) = (retention, ms(30_000));
        };
        tell(adjust, async |client| {
            let rows = create_with_deleted_row(client).await;
            client.perform(NAME, Operation::Purge).await;
            sleep(pause).await;
            client.perform(NAME, Operation::Delete).await;
            assert_eq!(await_purge(client, NAME).await["purged_at"], Value::Null);
            assert_eq!(holding_row_7(client), [""; 0]);
            assert_eq!(undelete(client).await, rows);
        });
    }
}

#[test]
fn a_deletion_is_refused_while_a_purge_waits_for_an_indexer() {
    tell(
        |plan| plan.settings.retention = Some(100 * HOUR),
        async |client| {
            create(client).await;
            client.fleet.kill(INDEXER);
            let (stamp, _) = look(client).await;
            client.perform(NAME, remove(7)).await;
            let rows = client.perform(NAME, READ).await;
            client.perform(NAME, Operation::Purge).await;
            let url = format!("/v2/namespaces/{NAME}");
            assert_eq!(client.status_of(0, "DELETE", url, Value::Null).await, 429);
            assert_eq!(purge_status(client, NAME).await["is_purging"], true);
            client.fleet.replace_all().await;
            client.perform(NAME, Operation::Delete).await;
            await_purge(client, NAME).await;
            assert_eq!(holding_row_7(client), [""; 0]);
            assert_eq!(rewind(client, stamp).await, Answer::TooEarly);
            assert_eq!(undelete(client).await, rows);
        },
    );
}

#[test]
fn an_overdue_purge_does_not_shorten_the_time_to_undelete() {
    tell(
        |plan| plan.settings.purge_within = 8 * MINUTE,
        async |client| {
            let rows = create_with_deleted_row(client).await;
            client.fleet.kill(INDEXER);
            sleep(7 * MINUTE).await;
            client.perform(NAME, Operation::Delete).await;
            sleep(2 * MINUTE - ms(5_000)).await;
            assert_eq!(undelete(client).await, rows);
        },
    );
}

#[test]
fn an_undeletion_keeps_the_life_and_the_deadline_and_can_be_repeated() {
    tell(
        |_| {},
        async |client| {
            let rows = create_with_deleted_row(client).await;
            client.manage("PATCH", path(NAME, "purge"), json!({"within_seconds": 3600})).await;
            let deadline = purge_status(client, NAME).await["deadline"].clone();
            let life = metadata(client).await["life_id"].clone();
            assert!(deadline.is_string() && life.is_string());
            for _ in 0..2 {
                client.perform(NAME, Operation::Delete).await;
                assert_eq!(undelete(client).await, rows);
                assert_eq!(purge_status(client, NAME).await["deadline"], deadline);
                assert_eq!(metadata(client).await["life_id"], life);
            }
            client.perform(NAME, Operation::Delete).await;
            create(client).await;
            assert_ne!(metadata(client).await["life_id"], life);
        },
    );
}

#[test]
fn a_namespace_that_was_restored_from_a_backup_of_a_purge_can_be_undeleted() {
    tell(
        |_| {},
        async |client| {
            let (fleet, rows) = (&client.fleet, create_with_deleted_row(client).await);
            let rewriting = fleet.world.hold_uploads(INDEXER);
            client.perform(NAME, Operation::Purge).await;
            super::backups::back_up_and_restore(client, 0).await;
            let deletion = client.insist(client.unique(), "restored", &Operation::Delete);
            tokio::join!(deletion, async {
                sleep(ms(2_000)).await;
                drop(rewriting);
            });
            let undone = client.insist(client.unique(), "restored", &Operation::Undelete).await.0;
            assert_eq!((undone, client.insist(0, "restored", &READ).await.0), (Answer::Yes, rows));
        },
    );
}

#[test]
fn a_deletion_is_refused_until_overdue_rows_are_rewritten_so_that_they_keep_their_deadline() {
    tell(
        |plan| plan.settings.purge_within = 8 * MINUTE,
        async |client| {
            let (fleet, rows) = (&client.fleet, create_with_deleted_row(client).await);
            let deadline =
                fleet.world.now() + freshet_simulation::purge_deadline(&fleet.plan.settings);
            let rewriting = fleet.world.hold_uploads(INDEXER);
            sleep(8 * MINUTE).await;
            let url = format!("/v2/namespaces/{NAME}");
            assert_eq!(client.status_of(0, "DELETE", url, Value::Null).await, 429);
            drop(rewriting);
            client.perform(NAME, Operation::Delete).await;
            sleep(deadline - fleet.world.now()).await;
            assert_eq!(holding_row_7(client), [""; 0]);
            assert_eq!(undelete(client).await, rows);
        },
    );
}

#[test]
fn a_write_straight_after_an_undeletion_does_not_keep_a_deleted_row_for_a_second_retention() {
    tell(
        |plan| (plan.settings.purge_within, plan.settings.retention) = (4 * MINUTE, Some(HOUR / 2)),
        async |client| {
            let fleet = &client.fleet;
            create_with_deleted_row(client).await;
            let deadline =
                fleet.world.now() + freshet_simulation::purge_deadline(&fleet.plan.settings);
            client.perform(NAME, Operation::Delete).await;
            sleep(29 * MINUTE).await;
            let rewriting = fleet.world.hold_uploads(INDEXER);
            undelete(client).await;
            tokio::join!(client.perform(NAME, upsert(client, [30], 0)), async {
                sleep(ms(3_000)).await;
                drop(rewriting);
            });
            sleep(deadline - fleet.world.now()).await;
            assert_eq!(holding_row_7(client), [""; 0]);
        },
    );
}

#[test]
fn no_wrong_clock_ends_the_time_to_undelete() {
    for (at_deletion, afterwards) in [(-885_000, 0), (0, 885_000), (0, -885_000)] {
        tell(
            |plan| plan.settings.purge_within = HOUR,
            async |client| {
                let (fleet, (owner, _)) = (&client.fleet, create(client).await);
                let rows = client.perform(NAME, READ).await;
                let set_clocks = |error| {
                    fleet
                        .addresses()
                        .for_each(|it| fleet.computer(it).unwrap().set_wall_error(error))
                };
                fleet.computer(owner).unwrap().set_wall_error(at_deletion);
                client.perform(NAME, Operation::Delete).await;
                fleet.replace_all().await;
                set_clocks(afterwards);
                sleep(ms(25_000)).await;
                purge_status(client, NAME).await;
                sleep(ms(5_000)).await;
                set_clocks(0);
                sleep(13 * MINUTE).await;
                assert_eq!(undelete(client).await, rows);
            },
        );
    }
}

#[test]
fn a_slow_deletion_can_be_undone_for_the_whole_retention_after_its_acknowledgment() {
    for key in ["heads/tenant", "floors/tenant"] {
        tell(
            |plan| plan.settings.retention = Some(ms(20_000)),
            async |client| {
                let (world, (owner, _)) = (&client.fleet.world, create(client).await);
                let rows = client.perform(NAME, READ).await;
                client.await_index(NAME).await;
                sleep(ms(5_000)).await;
                let swap = world.hold_swaps(owner, key);
                tokio::join!(client.perform(NAME, Operation::Delete), async {
                    sleep(ms(12_000)).await;
                    drop(swap);
                });
                sleep(ms(18_000)).await;
                assert_eq!(undelete(client).await, rows);
            },
        );
    }
}

/// Gives up on a deletion that is saved but not confirmed, resends it after 12 s, and undeletes 18 s after that.
async fn undelete_after_resend(client: &Client, replaces_owner: bool) -> Answer {
    let ((owner, _), key) = (create(client).await, client.unique());
    client.await_index(NAME).await;
    sleep(ms(5_000)).await;
    let delete = || client.perform_under(key, NAME, Operation::Delete);
    let swap = client.fleet.world.hold_swaps(owner, "floors/tenant");
    assert!(tokio::time::timeout(ms(700), delete()).await.is_err());
    sleep(ms(11_300)).await;
    drop(swap);
    if replaces_owner {
        client.fleet.replace_all().await;
    }
    assert_eq!(delete().await, Answer::Yes);
    sleep(ms(18_000)).await;
    client.perform(NAME, Operation::Undelete).await
}

#[test]
fn the_retention_counts_from_the_resend_that_acknowledges_a_deletion() {
    tell(
        |plan| plan.settings.retention = Some(ms(20_000)),
        async |client| assert_eq!(undelete_after_resend(client, false).await, Answer::Yes),
    );
}

#[test]
fn the_retention_counts_from_a_successors_acknowledgment_of_a_deletion() {
    tell(
        |plan| plan.settings.retention = Some(ms(20_000)),
        async |client| assert_eq!(undelete_after_resend(client, true).await, Answer::Yes),
    );
}

#[test]
fn a_namespace_that_had_only_a_log_and_was_deleted_unloaded_keeps_its_dates() {
    tell(
        |plan| plan.settings.retention = Some(HOUR),
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let held = Vec::from_iter(fleet.addresses().map(|it| world.hold_creations(it)));
            succeed(client, 0, upsert(client, 0..3, 0)).await;
            let (before, (stamp, rows)) = (metadata(client).await, look(client).await);
            let slot = "namespaces/tenant/log/0000000001/000000000000";
            let entry = world.storage.read(slot);
            world.storage.overwrite(slot, Some(vec![7; 500].into()));
            fleet.replace_all().await;
            let url = format!("/v2/namespaces/{NAME}");
            assert_eq!(client.status_of(0, "POST", url, json!({"deletes": [9]})).await, 500);
            drop(held);
            client.perform(NAME, Operation::Delete).await;
            world.storage.overwrite(slot, entry);

            assert_eq!(rewind(client, stamp).await, rows);
            assert_eq!(rewind(client, stamp - 1).await, Answer::TooEarly);
            // Until then, a change could be the resend of one whose receipt was in the unread entry.
            sleep(6 * MINUTE).await;
            succeed(client, 0, Operation::Undelete).await;
            assert_eq!(client.perform(NAME, READ).await, rows);
            let after = metadata(client).await;
            assert!(["created_at", "life_id"].iter().all(|it| after[it] == before[it]), "{after}");
        },
    );
}
