//! Which past is kept, and that a time names one state of it.

use serde_json::{Value, json};

use super::undo::{HOUR, MINUTE, look, path, retain, rewind};
use super::*;

/// Deletes every row, and fills the namespace by a copy. Gives its state before that.
async fn refill_by_copy(client: &Client) -> (i64, Answer) {
    create(client).await;
    let before = look(client).await;
    let deletion = Operation::Write(Batch { deletes: (0..20).collect(), ..Batch::default() });
    client.perform(NAME, deletion).await;
    // Both are empty, so the record of operations stays true.
    for (name, source) in [("spare", NAME), (NAME, "spare")] {
        let body = json!({"copy_from_namespace": source});
        client.manage("POST", format!("/v2/namespaces/{name}"), body).await;
    }
    before
}

async fn is_branch_read_only(client: &Client, as_of: i64) -> bool {
    let branch = Operation::Branch { source: NAME.into(), as_of, is_hold: false };
    assert_eq!(client.insist(client.unique(), "branch", &branch).await.0, Answer::Yes);
    client.manage("GET", path("branch", "metadata"), Value::Null).await["read_only"] == true
}

#[test]
fn a_longer_retention_reaches_the_past_from_before_a_copy_refilled_the_namespace() {
    tell(
        |plan| plan.settings.retention = Some(MINUTE),
        async |client| {
            let (stamp, rows) = refill_by_copy(client).await;
            retain(client, HOUR).await;
            sleep(3 * MINUTE).await;
            assert_eq!(rewind(client, stamp).await, rows);
        },
    );
}

#[test]
fn a_retention_of_zero_spares_the_past_of_an_earlier_namespace_of_the_name() {
    tell(
        |plan| plan.settings.retention = Some(HOUR),
        async |client| {
            create(client).await;
            let (stamp, rows) = look(client).await;
            client.perform(NAME, Operation::Delete).await;
            create(client).await;
            retain(client, Duration::ZERO).await;
            assert_eq!(rewind(client, stamp).await, rows);
        },
    );
}

#[test]
fn a_branch_of_the_past_is_read_only_if_its_refilled_source_is() {
    tell(
        |plan| plan.settings.retention = Some(HOUR),
        async |client| {
            let (stamp, _) = refill_by_copy(client).await;
            client.perform(NAME, Operation::SetReadOnly(true)).await;
            assert!(is_branch_read_only(client, stamp).await);
        },
    );
}

#[test]
fn a_branch_of_a_deleted_namespace_does_not_inherit_a_hold_that_was_lifted() {
    tell(
        |plan| plan.settings.retention = Some(HOUR),
        async |client| {
            let stall = client.fleet.world.hold_uploads(INDEXER);
            create(client).await;
            let (stamp, _) = look(client).await;
            client.perform(NAME, remove(7)).await;
            client.perform(NAME, Operation::SetReadOnly(true)).await;
            drop(stall);
            client.await_index(NAME).await;
            client.perform(NAME, Operation::SetReadOnly(false)).await;
            client.perform(NAME, Operation::Delete).await;
            assert!(!is_branch_read_only(client, stamp).await);
        },
    );
}

#[test]
fn a_past_of_many_small_writes_can_be_copied_from_a_slow_bucket() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.settings.retention = Some(1_000 * HOUR);
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        world.storage.set_weather(Weather::fair(1..=2));
        let write = |name, body| client.manage("POST", format!("/v2/namespaces/{name}"), body);
        // A head with many points joins them whatever their size.
        for _ in 0..66 {
            write(NAME, json!({"upsert_rows": [{"id": 0}]})).await;
            client.manage("DELETE", format!("/v2/namespaces/{NAME}"), Value::Null).await;
        }
        for id in 0..8_000 {
            write(NAME, json!({"upsert_rows": [{"id": id}]})).await;
        }
        let as_of = super::undo::metadata(client).await["last_write_at"].take();
        write(NAME, json!({"deletes": [0]})).await;
        client.await_index(NAME).await;
        world.storage.set_weather(Weather::fair(1_200..=1_200));
        let as_of = freshet_model::request::parse_datetime(as_of.as_str().unwrap()).unwrap();
        let branch = Operation::Branch { source: NAME.into(), as_of, is_hold: false };
        let (key, give_up) = (Some(client.unique()), world.now() + 10 * MINUTE);
        while client.attempt(0, "branch", &branch, key, MINUTE).await
            != Attempt::Answered(Answer::Yes)
        {
            assert!(world.now() < give_up, "the branch is never made");
        }
        let metadata = client.manage("GET", path("branch", "metadata"), Value::Null).await;
        assert_eq!(metadata["approx_row_count"], 8_000);
    });
    told.unwrap();
}

#[test]
fn a_lifted_hold_is_one_again_when_it_is_locked_unless_it_was_written() {
    for (kind, is_written, is_deleted) in [
        ("copy_from_namespace", false, false),
        ("copy_from_namespace", false, true),
        ("branch_from_namespace", false, true),
        ("copy_from_namespace", true, false),
        ("branch_from_namespace", true, true),
    ] {
        tell(
            |_| {},
            async |client| {
                create(client).await;
                let hold = json!({kind: NAME, "read_only": true});
                client.manage("POST", "/v2/namespaces/held".into(), hold).await;
                let mut changes = vec![Operation::SetReadOnly(false)];
                changes.extend(is_written.then(|| remove(7)));
                if is_deleted {
                    changes.extend([Operation::Delete, Operation::Undelete]);
                }
                for change in changes.iter().chain([&Operation::SetReadOnly(true)]) {
                    client.insist(client.unique(), "held", change).await;
                }
                let query = json!({"prefix": "held", "top_k": 1, "ignore_missing": true});
                let reply = client.manage("POST", "/v2/query".into(), query).await;
                assert_eq!(reply["rows"] != json!([]), is_written, "{kind}, deleted: {is_deleted}");
            },
        );
    }
}
