//! Promises that were narrowed, or that the correction of a worse bug has broken. Each story is
//! expected to fail.

use serde_json::json;

use super::*;

const HOUR: Duration = ms(3_600_000);

/// The node is sent the very same as by one call whose first reply was lost, which must change nothing.
#[test]
#[should_panic(expected = "known bug repeat_told_unknown")]
fn a_new_write_of_the_same_bytes_is_applied_though_both_attempts_at_the_last_were_answered() {
    tell(
        |_| {},
        async |client| {
            let send = async |change: &Operation, retry_count| {
                client.send_numbered(0, "repeated", change, retry_count, CALM_PATIENCE).await
            };
            let write = upsert(client, [1], 0);
            for (change, retry_count) in [(&write, 0), (&write, 1), (&remove(1), 0)] {
                assert!(matches!(send(change, retry_count).await, Attempt::Answered(_)));
            }
            assert_eq!(send(&write, 0).await, Attempt::Refused(503));
            assert!(send(&write, 1).await != Attempt::Unknown, "known bug repeat_told_unknown");
        },
    );
}

#[test]
#[should_panic(expected = "known bug small_promises_given_up")]
fn a_namespace_that_has_been_idle_for_hours_takes_no_request() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            create(client).await;
            client.await_index(NAME).await;
            sleep(2 * HOUR).await;
            client.fleet.replace_all().await;
            storage.take_requests();
            sleep(HOUR).await;
            assert!(client.fleet.holders(NAME).is_empty());
            let is_asked_for = storage.take_requests().iter().any(|it| it.key.contains(NAME));
            assert!(!is_asked_for, "known bug small_promises_given_up");
        },
    );
}

#[test]
#[should_panic(expected = "known bug small_promises_given_up")]
fn a_deleted_namespace_leaves_no_floor() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            client.perform(NAME, Operation::Delete).await;
            sleep(HOUR + ms(120_000)).await;
            let objects = client.fleet.world.storage.objects.contents();
            let has_floor = objects.contains_key(&format!("floors/{NAME}"));
            assert!(!has_floor, "known bug small_promises_given_up");
        },
    );
}

#[test]
#[should_panic(expected = "known bug stop_needs_spare_capacity")]
fn an_orderly_stop_fails_no_write_though_the_other_node_is_full() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.indexers, plan.settings.backlog_memory_bytes) = (2, 0, 4 << 20);
    };
    tell(adjust, async |client| {
        let (leaving, _) = create(client).await;
        let staying = 1 - leaving;
        let write = |name: &str| {
            let body = json!({"deletes": Vec::from_iter(100..2_100)});
            client.status_of(staying, "POST", format!("/v2/namespaces/{name}"), body)
        };
        let mut is_full = false;
        for name in (0..500).map(|number| format!("other-{number}")) {
            client.insist(client.unique(), &name, &upsert(client, [0], 0)).await;
            is_full = client.fleet.holders(&name) == [staying] && write(&name).await == 429;
            if is_full {
                break;
            }
        }
        assert!(is_full, "the story did not reach its point");
        assert_eq!(write(NAME).await, 200);
        client.fleet.stop(leaving).await;
        assert!(write(NAME).await != 429, "known bug stop_needs_spare_capacity");
    });
}
