//! Which life of its source a copy without a key gets, and as of which instant.

use freshet_governor::{Pool, Tenant};
use serde_json::{Value, json};

use super::copies::{KEY, Stalled, adjust, choose_destination, copy, with_mark};
use super::deferrals::{self, from_sdk, location};
use super::*;

const DONE: Attempt<Answer> = Attempt::Answered(Answer::Yes);

async fn send(
    client: &Client,
    to: &Stalled<'_>,
    count: u64,
    patience: Duration,
) -> Attempt<Answer> {
    client.send_numbered((to.node + 1) % 3, &to.name, &copy(), count, patience).await
}

async fn reuse_name(client: &Client) {
    client.perform(NAME, Operation::Delete).await;
    client.perform(NAME, upsert(client, [99], 0)).await;
}

#[test]
fn a_resend_copies_the_namespace_that_its_call_began_with_and_not_the_next_of_that_name() {
    for is_killed in [false, true] {
        tell(adjust, async |client| {
            let (stalled, stall) = Stalled::begin(client, None).await;
            reuse_name(client).await;
            if is_killed {
                client.fleet.kill(stalled.node);
            }
            drop(stall);
            sleep(ms(5_000)).await;
            assert_eq!(send(client, &stalled, 1, CALM_PATIENCE).await, DONE);
            assert_eq!(stalled.read().await, stalled.rows);
            stalled.leave_nothing().await;
        });
    }
}

#[test]
fn a_copy_that_outlasts_what_the_deletion_left_for_it_is_still_of_the_first_namespace() {
    tell(adjust, async |client| {
        let (stalled, stall) = Stalled::begin(client, None).await;
        reuse_name(client).await;
        for count in 1..=6 {
            send(client, &stalled, count, ms(10_000)).await;
            sleep(ms(20_000)).await;
        }
        drop(stall);
        assert_eq!(send(client, &stalled, 7, CALM_PATIENCE).await, DONE);
        assert_eq!(stalled.read().await, stalled.rows);
    });
}

#[test]
fn a_copy_that_could_be_of_either_namespace_of_a_name_is_refused() {
    tell(adjust, async |client| {
        let (stalled, stall) = Stalled::begin(client, None).await;
        reuse_name(client).await;
        drop(stall);
        let (path, body) =
            (format!("/v2/namespaces/{}", stalled.name), json!({"copy_from_namespace": NAME}));
        let request = http::Request::post(path);
        assert_eq!(super::keys::send(client, 0, request, body).await, 400);
        assert_eq!(stalled.finish(Some(KEY)).await, client.perform(NAME, READ).await);
    });
}

/// Its first attempt spends all its time waiting for the abandoned copy's turn to end.
#[test]
fn a_new_call_copies_the_present_namespace_though_an_abandoned_one_still_copies_the_last() {
    tell(adjust, async |client| {
        let (stalled, stall) = Stalled::begin(client, None).await;
        reuse_name(client).await;
        assert_eq!(send(client, &stalled, 0, ms(3_000)).await, Attempt::Unknown);
        drop(stall);
        assert_eq!(send(client, &stalled, 1, CALM_PATIENCE).await, DONE);
        assert_eq!(stalled.read().await, client.perform(NAME, READ).await);
    });
}

#[test]
fn no_later_call_gets_the_snapshot_of_a_copy_that_was_abandoned() {
    for count in [Some(0), Some(1), None] {
        tell(adjust, async |client| {
            let (stalled, stall) = Stalled::begin(client, None).await;
            drop(stall);
            sleep(ms(5_000)).await;
            client.perform(NAME, remove(4)).await;
            let last = client.perform(NAME, READ).await;
            client.perform(NAME, Operation::Delete).await;
            let answer = match count {
                Some(count) => send(client, &stalled, count, CALM_PATIENCE).await,
                None => stalled.attempt(None, CALM_PATIENCE).await,
            };
            let refused = (Attempt::Answered(Answer::Absent), Answer::Absent);
            let expected = if count == Some(0) { refused } else { (DONE, last) };
            assert_eq!((answer, stalled.read().await), expected);
        });
    }
}

#[test]
fn a_resend_has_what_was_written_between_an_undeletion_and_the_next_deletion() {
    tell(adjust, async |client| {
        let (stalled, stall) = Stalled::begin(client, None).await;
        drop(stall);
        for change in [Operation::Delete, Operation::Undelete, remove(4)] {
            client.perform(NAME, change).await;
        }
        let last = client.perform(NAME, READ).await;
        client.perform(NAME, Operation::Delete).await;
        assert_eq!(send(client, &stalled, 1, CALM_PATIENCE).await, DONE);
        assert_eq!(stalled.read().await, last);
    });
}

#[test]
fn a_source_keeps_its_copy_whatever_else_becomes_of_the_empty_destination() {
    for is_deleted in [false, true] {
        tell(adjust, async |client| {
            let (name, _) = choose_destination(client);
            client.insist(KEY + 2, &name, &upsert(client, [1], 0)).await;
            client.insist(KEY + 3, &name, &remove(1)).await;
            let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
            if is_deleted {
                client.insist(KEY + 4, &name, &Operation::Delete).await;
            } else {
                let path = format!("/v1/namespaces/{name}/metadata");
                client.manage("PATCH", path, json!({"retention_seconds": 0})).await;
            }
            sleep(ms(5_000)).await;
            client.perform(NAME, Operation::Delete).await;
            client.fleet.kill(stalled.node);
            drop(stall);
            assert_eq!(client.insist(KEY, &name, &copy()).await.0, Answer::Yes);
            assert_eq!(stalled.read().await, stalled.rows);
        });
    }
}

#[test]
fn the_destination_of_an_abandoned_copy_is_listed_as_deleted_and_can_be_purged() {
    tell(
        |_| {},
        async |client| {
            let (Stalled { name, .. }, stall) = Stalled::begin(client, None).await;
            drop(stall);
            sleep(ms(2_000)).await;
            let stored = || with_mark(client, &format!("namespaces/{name}/"), b"");
            assert!(!stored().is_empty());
            let list = "/v1/namespaces?prefix=copy-&include=deleted".into();
            assert_eq!(client.manage("GET", list, Value::Null).await["namespaces"][0]["id"], name);
            client.manage("POST", format!("/v1/namespaces/{name}/purge"), json!({})).await;
            assert!(super::erasure::await_purge(client, &name).await["purged_at"].is_string());
            assert_eq!(stored(), [""; 0]);
        },
    );
}

#[test]
fn a_copy_whose_client_hung_up_during_the_swap_does_not_hide_the_next_source_of_that_name() {
    for hangs_up in [false, true] {
        tell(adjust, async |client| {
            let (stalled, stall) = Stalled::begin(client, None).await;
            drop(stall);
            let swap = hangs_up.then(|| client.fleet.world.hold_creations(stalled.node));
            let answer = send(client, &stalled, 1, ms(5_000)).await;
            assert_eq!(answer, if hangs_up { Attempt::Unknown } else { DONE });
            sleep(ms(500)).await;
            drop(swap);
            sleep(ms(2_000)).await;
            assert_eq!(stalled.read().await, stalled.rows);
            client.insist(KEY, &stalled.name, &Operation::Delete).await;
            reuse_name(client).await;
            // A new call, whose first attempt was lost.
            let answer = send(client, &stalled, 1, CALM_PATIENCE).await;
            assert_eq!((answer, stalled.read().await), (DONE, client.perform(NAME, READ).await));
        });
    }
}

#[test]
fn a_new_call_that_is_deferred_in_place_of_a_429_copies_the_present_namespace() {
    /// With more requests than this in hand, a node charges even a small one that is forwarded to it.
    const CROWD: usize = 256;
    tell(adjust, async |client| {
        let (stalled, stall) = Stalled::begin(client, None).await;
        reuse_name(client).await;
        let door = (stalled.node + 1) % 3;
        let crowd = join_all((0..=CROWD).map(|_| stalled.attempt(None, ms(2_000))));
        let new_call = async {
            sleep(ms(1_000)).await;
            let memory = client.fleet.node(stalled.node).unwrap().namespaces().memory().clone();
            let all = memory.reserve(Pool::Requests, Tenant(1));
            all.force(2 * client.fleet.plan.settings.request_memory_bytes);
            let request = http::Request::post(format!("/v2/namespaces/{}", stalled.name));
            let body = json!({"copy_from_namespace": NAME});
            deferrals::send(client, door, from_sdk(request, "python", 0), &body).await
        };
        let fetch = http::Request::get(location(tokio::join!(new_call, crowd).0));
        sleep(ms(500)).await;
        drop(stall);
        assert_eq!(super::keys::send(client, door, fetch, Value::Null).await, 200);
        let rows = stalled.read().await;
        assert_ne!(rows, stalled.rows);
        assert_eq!(rows, client.perform(NAME, READ).await);
    });
}
