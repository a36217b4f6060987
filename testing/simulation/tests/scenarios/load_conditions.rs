//! A bulk load is judged by what is durable, and neither a resend nor a short fault ends it.

use freshet_model::request::LoadRefusal;
use freshet_simulation::client::load::Load;
use http::Request;
use serde_json::{Value, json};

use super::deferrals::send;
use super::loads::{adjust, parts, prepare, refused, stage, write};
use super::*;

/// The status and the reply of a beginning with this idempotency key.
async fn begin_under(client: &Client, key: u64, mut terms: Value) -> (u16, Value) {
    terms["step"] = "begin".into();
    let body = json!({"load": terms});
    for _ in 0..20 {
        let request =
            Request::post(format!("/v2/namespaces/{NAME}")).header("idempotency-key", key);
        let reply = send(client, 0, request, &body).await;
        if reply.status() != 503 {
            return (reply.status().as_u16(), serde_json::from_slice(reply.body()).unwrap());
        }
        sleep(ms(500)).await;
    }
    panic!("a beginning was never answered")
}

#[test]
fn a_successor_refuses_a_load_whose_name_it_has_deleted_or_purged() {
    let erasures = [Operation::Delete, Operation::Purge];
    for (erasure, is_created) in erasures.iter().flat_map(|it| [(it, false), (it, true)]) {
        tell(adjust, async |client| {
            if is_created {
                create(client).await;
            }
            let first = stage(client, json!({"replace": true}), &parts(client, 2)).await;
            client.fleet.replace_all().await;
            client.perform(NAME, erasure.clone()).await;
            let again = json!({"replace": true, "since": first.since});
            let (status, reply) = begin_under(client, client.unique(), again).await;
            assert_eq!(
                (status, &reply["error"]),
                (409, &LoadRefusal::Cancelled.to_string().into())
            );
            let (_, commit) = prepare(client, json!({"replace": true})).await;
            assert_eq!(client.perform(NAME, commit).await, Answer::Yes);
        });
    }
}

#[test]
fn a_run_that_goes_on_after_a_write_is_refused_whoever_owns_the_name_and_the_next_is_not() {
    for is_taken_over in [false, true] {
        tell(adjust, async |client| {
            create(client).await;
            let terms = json!({"replace": true, "label": "files"});
            let load = Load::begin(client, NAME, terms.clone()).await.unwrap();
            client.perform(NAME, upsert(client, [3], 1)).await;
            // The client that has died does not hear this.
            assert_eq!(load.stage(0, &parts(client, 1)[0]).await, refused(LoadRefusal::Overtaken));
            let key = client.unique();
            for _ in 0..2 {
                if is_taken_over {
                    client.fleet.replace_all().await;
                }
                let (status, reply) = begin_under(client, key, terms.clone()).await;
                assert_eq!(status, 409, "{reply}");
                assert_eq!(reply["error"], LoadRefusal::Overtaken.to_string());
            }
            assert_eq!(begin_under(client, client.unique(), terms).await.0, 200);
        });
    }
}

#[test]
fn a_load_that_was_committed_or_given_up_refuses_no_later_one_with_its_label() {
    for last_step in ["commit", "abort"] {
        tell(adjust, async |client| {
            let terms = json!({"replace": true, "label": "files"});
            let (load, commit) = prepare(client, terms.clone()).await;
            match last_step {
                "commit" => assert_eq!(client.perform(NAME, commit).await, Answer::Yes),
                _ => assert_eq!(write(client, json!({"load": load.step("abort")})).await.0, 200),
            }
            client.perform(NAME, upsert(client, [3], 1)).await;
            assert_eq!(begin_under(client, client.unique(), terms).await.0, 200);
        });
    }
}

#[test]
fn the_resend_of_an_answered_deletion_or_purge_ends_no_later_load() {
    for erasure in [Operation::Delete, Operation::Purge] {
        tell(adjust, async |client| {
            create(client).await;
            let key = client.unique();
            client.perform_under(key, NAME, erasure.clone()).await;
            let (_, commit) = prepare(client, json!({"replace": true})).await;
            client.insist(key, NAME, &erasure).await;
            assert_eq!(client.perform(NAME, commit).await, Answer::Yes);
        });
    }
}

#[test]
fn a_copy_of_a_beginning_gets_the_same_load_and_takes_none_from_a_later_run() {
    tell(adjust, async |client| {
        let (terms, key) = (json!({"label": "files"}), client.unique());
        let (_, first) = begin_under(client, key, terms.clone()).await;
        let (_, copy) = begin_under(client, key, terms.clone()).await;
        assert!(first["load"]["id"].is_string() && copy["load"] == first["load"], "{copy}");
        let (_, commit) = prepare(client, terms.clone()).await;
        assert_eq!(begin_under(client, key, terms).await.0, 409);
        assert_eq!(client.perform(NAME, commit).await, Answer::Yes);
    });
}

#[test]
fn a_commit_that_cannot_store_its_receipt_leaves_the_load_for_its_resend() {
    tell(adjust, async |client| {
        let (owner, _) = create(client).await;
        let ((_, commit), key) = (prepare(client, json!({"replace": true})).await, client.unique());
        let refusing = client.fleet.world.refuse_uploads(owner);
        let mending = async {
            sleep(ms(12_000)).await;
            drop(refusing);
        };
        let (answer, ()) = tokio::join!(client.perform_under(key, NAME, commit), mending);
        assert_eq!(answer, Answer::Yes);
    });
}

#[test]
fn a_part_is_refused_for_a_row_that_a_write_would_be_refused_for() {
    let told = world::run(0, async |world| {
        let client = Client::new(Fleet::launch(&world, Plan::default()));
        client.fleet.settle().await;
        let mut body = json!({"upsert_rows": [{"id": 1, "text": "B D E F G ".repeat(100_000)}]});
        let (status, refusal) = write(&client, body.clone()).await;
        assert_eq!(status, 413, "{refusal}");
        let load = Load::begin(&client, NAME, json!({})).await.unwrap();
        body["load"] = load.step("stage");
        (body["load"]["start"], body["load"]["end"]) = (0.into(), 1.into());
        let (status, reply) = write(&client, body).await;
        assert_eq!((status, &reply["error"]), (413, &refusal["error"]));
    });
    told.unwrap();
}
