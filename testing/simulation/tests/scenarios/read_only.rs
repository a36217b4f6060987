//! A read-only namespace stays as it is, whoever owns it and whatever is still in the network.

use super::*;

const HOLD: Operation = Operation::SetReadOnly(true);
const LIFT: Operation = Operation::SetReadOnly(false);

#[test]
fn each_write_in_flight_is_either_in_the_namespace_when_it_turns_read_only_or_refused() {
    tell(
        |_| {},
        async |client| {
            let (owner, _) = create(client).await;
            let write = async |id: u64| {
                sleep(ms(id * 40)).await;
                client.perform(NAME, upsert(client, [100 + id], 0)).await
            };
            let hold = async {
                sleep(ms(200)).await;
                succeed(client, owner, HOLD).await;
                client.perform(NAME, READ).await
            };
            let (answers, held) = tokio::join!(join_all((0..12).map(write)), hold);
            assert!(answers[0] != Answer::ReadOnly && answers[11] == Answer::ReadOnly);
            client.fleet.replace_all().await;
            assert_eq!(client.perform(NAME, READ).await, held);
        },
    );
}

#[test]
fn a_read_only_namespace_refuses_every_change_under_every_owner_and_is_still_indexed() {
    tell(
        |plan| plan.settings.idle_release = ms(2_000),
        async |client| {
            client.perform("other", upsert(client, [0], 0)).await;
            client.perform(NAME, upsert(client, [0], 0)).await;
            client.perform(NAME, remove(0)).await;
            client.perform(NAME, HOLD).await;
            let refuses_all = async || {
                let copy = Operation::Copy("other".into(), Default::default());
                for change in [upsert(client, [1], 0), remove(0), Operation::Delete, copy] {
                    assert_eq!(client.perform(NAME, change).await, Answer::ReadOnly);
                }
            };
            refuses_all().await;
            client.fleet.replace_all().await;
            refuses_all().await;
            client.await_index(NAME).await;
            client.fleet.stop(client.fleet.holders(NAME)[0]).await;
            refuses_all().await;
            client.perform(NAME, LIFT).await;
            assert_eq!(client.perform(NAME, Operation::Delete).await, Answer::Yes);
        },
    );
}

#[test]
fn an_abandoned_attempt_to_lift_a_hold_does_not_lift_the_next() {
    tell(
        |_| {},
        async |client| {
            let send =
                async |count| client.send_numbered(0, "held", &LIFT, count, CALM_PATIENCE).await;
            client.insist(1_001, "held", &upsert(client, [0], 0)).await;
            client.insist(1_002, "held", &HOLD).await;
            assert_eq!(send(1).await, Attempt::Answered(Answer::Yes));
            client.insist(1_003, "held", &HOLD).await;
            client.fleet.replace_all().await;
            assert_eq!(send(0).await, Attempt::Refused(503));
            assert_eq!(client.insist(1_004, "held", &Operation::Delete).await.0, Answer::ReadOnly);
        },
    );
}

/// Its reply describes the namespace, and a receipt keeps no description.
#[test]
fn a_resent_update_gets_its_first_answer_after_its_namespace_is_deleted() {
    tell(
        |_| {},
        async |client| {
            client.insist(1_001, "held", &upsert(client, [0], 0)).await;
            for (key, change) in [(1_002, HOLD), (1_003, LIFT), (1_004, Operation::Delete)] {
                assert_eq!(client.insist(key, "held", &change).await.0, Answer::Yes);
            }
            let resent = client.attempt(0, "held", &HOLD, Some(1_002), ms(30_000)).await;
            assert_eq!(client.insist(1_005, "held", &READ).await.0, Answer::Absent);
            assert_eq!(resent, Attempt::Answered(Answer::Yes));
        },
    );
}

#[test]
fn a_damaged_namespace_is_held_too_and_can_be_deleted_once_that_is_lifted() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            client.insist(1_001, "held", &upsert(client, 0..20, 0)).await;
            client.insist(1_002, "held", &HOLD).await;
            client.await_index("held").await;
            let keys = storage.objects.contents().into_keys();
            keys.filter(|key| key.contains("/segments/"))
                .for_each(|key| storage.overwrite(&key, None));
            client.fleet.replace_all().await;
            assert_eq!(client.insist(1_003, "held", &Operation::Delete).await.0, Answer::ReadOnly);
            let (path, lift) =
                ("/v1/namespaces/held/metadata", serde_json::json!({"read_only": false}));
            assert_eq!(client.status_of(0, "PATCH", path.into(), lift).await, 200);
            assert_eq!(client.insist(1_004, "held", &Operation::Delete).await.0, Answer::Yes);
        },
    );
}

#[test]
fn metadata_shows_all_of_an_update_or_none() {
    tell(
        |_| {},
        async |client| {
            let (path, body) = ("/v1/namespaces/held/metadata", serde_json::Value::Null);
            client.insist(1_001, "held", &upsert(client, [0], 0)).await;
            let both = serde_json::json!({"read_only": true, "pinning": {"replicas": 2}});
            let look = async |step: u64| {
                sleep(ms(step * 20)).await;
                let metadata = client.manage("GET", path.into(), body.clone()).await;
                let is_pinned = metadata["pinning"]["replicas"] == 2;
                assert_eq!(metadata["read_only"] == true, is_pinned, "{metadata}");
            };
            tokio::join!(client.manage("PATCH", path.into(), both), join_all((0..50).map(look)));
        },
    );
}
