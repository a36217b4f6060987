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
fn a_purge_that_had_no_indexer_is_not_done_while_a_later_deletion_keeps_its_rows() {
    tell(
        |plan| plan.settings.retention = Some(100 * HOUR),
        async |client| {
            create(client).await;
            client.fleet.kill(INDEXER);
            let (stamp, _) = look(client).await;
            client.perform(NAME, remove(7)).await;
            let rows = client.perform(NAME, READ).await;
            client.perform(NAME, Operation::Purge).await;
            client.perform(NAME, Operation::Delete).await;
            client.fleet.replace_all().await;
            sleep(10 * MINUTE).await;
            assert_eq!(purge_status(client, NAME).await["is_purging"], true);
            assert_eq!(rewind(client, stamp).await, Answer::Absent);
            assert_eq!(undelete(client).await, rows);
            await_purge(client, NAME).await;
            assert_eq!(holding_row_7(client), [""; 0]);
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
