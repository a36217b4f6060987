//! Embedding and reranking. A text of numbers embeds as those numbers, and under `mirror` as their negatives.

use serde_json::{Value, json};

use super::*;

async fn post(client: &Client, path: &str, body: Value) -> (u16, Value) {
    client.try_to_manage("POST", format!("/v2/{path}"), body).await
}

async fn write(client: &Client, name: &str, body: Value) -> Value {
    client.manage("POST", format!("/v2/namespaces/{name}"), body).await
}

async fn query(client: &Client, name: &str, body: Value) -> Value {
    client.manage("POST", format!("/v2/namespaces/{name}/query"), body).await
}

/// Row `n` has the text `n`.
async fn create(client: &Client, name: &str, model: &str, ids: impl Iterator<Item = u64>) -> Value {
    let rows = Vec::from_iter(ids.map(|id| json!({"id": id, "text": id.to_string()})));
    let schema = json!({"text": {"type": "string", "embed": model, "full_text_search": true}});
    let body =
        json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"});
    write(client, name, body).await
}

fn near(text: &str) -> Value {
    json!({"rank_by": ["text", "ANN", ["Embed", text]], "limit": 3})
}

fn ids(reply: &Value) -> Vec<u64> {
    let rows = reply.get("rows").unwrap_or(&reply["results"][0]["rows"]);
    rows.as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect()
}

/// The first number of each row's `vector`, in the order of ids.
async fn firsts(client: &Client, name: &str, vector: &str) -> Value {
    let reply = query(client, name, json!({"limit": 99, "include_attributes": [vector]})).await;
    let first = |row: &Value| json!(row[vector][0].as_f64().map(|it| it as i64));
    reply["rows"].as_array().unwrap().iter().map(first).collect()
}

fn take_calls(client: &Client) -> Vec<Value> {
    std::mem::take(&mut client.fleet.world.model_servers.calls.lock())
}

fn fail_models(client: &Client, chance: f64) {
    *client.fleet.world.model_servers.failure_chance.lock() = chance;
}

#[test]
fn texts_are_embedded_once_in_batches_and_no_replay_copy_or_plain_request_calls_a_model() {
    tell(
        |_| {},
        async |client| {
            let written = create(client, "a", "plain", 0..10).await;
            assert_eq!(written["performance"]["embedding_tokens"], 10);
            let sizes =
                take_calls(client).into_iter().map(|it| it["input"].as_array().unwrap().len());
            assert_eq!(Vec::from_iter(sizes), [1, 4, 4, 2], "a sample, and then the texts");

            write(client, "copy", json!({"copy_from_namespace": "a"})).await;
            client.fleet.replace_all().await;
            write(client, "a", json!({"patch_rows": [{"id": 1, "n": 1}], "deletes": [2]})).await;
            write(
                client,
                "a",
                json!({"upsert_rows": [{"id": 3, "text": "3", "embed_text": [30, 0, 0, 0]}]}),
            )
            .await;
            let plain = json!({"rank_by": ["embed_text", "ANN", [2.2, 0, 0, 0]], "limit": 2});
            assert_eq!(ids(&query(client, "a", plain).await), [1, 4]);
            assert_eq!(take_calls(client), [] as [Value; 0]);

            write(client, "copy", json!({"upsert_rows": [{"id": 20, "text": "7.5"}]})).await;
            let found = query(client, "copy", near("7.3")).await;
            assert_eq!(
                (ids(&found), &found["performance"]["embedding_tokens"]),
                (vec![20, 7, 8], &json!(1))
            );
        },
    );
}

#[test]
fn a_vector_follows_its_text_through_patches_and_conditions() {
    tell(
        |_| {},
        async |client| {
            create(client, "a", "plain", 1..7).await;
            let own = json!({"id": 3, "text": "30", "embed_text": [33, 0, 0, 0]});
            let other = json!({"id": 4, "embed_text": ["Embed", "44"]});
            let patches = json!([{"id": 1, "text": "10"}, {"id": 2, "text": null}, own, other]);
            let by_filter = json!({"filters": ["id", "Eq", 5], "patch": {"text": "50"}});
            write(client, "a", json!({"patch_rows": patches, "patch_by_filter": by_filter})).await;
            let rows = json!([{"id": 6, "text": "60"}, {"id": 7}, {"id": 8, "text": ""}]);
            write(client, "a", json!({"upsert_rows": rows, "upsert_condition": ["id", "Eq", 0]}))
                .await;
            assert_eq!(
                firsts(client, "a", "embed_text").await,
                json!([10, null, 33, 44, 50, 6, null, 0])
            );

            let off = json!({"schema": {"text": {"embed": null}}, "upsert_rows": [{"id": 1, "text": "1"}]});
            write(client, "a", off).await;
            assert_eq!(
                firsts(client, "a", "embed_text").await,
                json!([null, null, 33, 44, 50, 6, null, 0])
            );
            assert_eq!(post(client, "namespaces/a/query", near("1")).await.0, 400);
        },
    );
}

#[test]
fn a_failing_model_gives_an_error_to_retry_and_writes_nothing_but_a_resend_gets_its_answer() {
    tell(
        |_| {},
        async |client| {
            create(client, "a", "plain", 1..3).await;
            let send = async |key: &str, body: &Value| {
                let request =
                    http::Request::post("/v2/namespaces/a").header("idempotency-key", key);
                let node = client.fleet.node(client.any_node()).unwrap();
                node.handle(request.body(body.to_string().into()).unwrap()).await
            };
            let first = json!({"upsert_rows": [{"id": 1, "text": "10"}]});
            assert_eq!(send("first", &first).await.status(), 200);
            write(client, "a", json!({"upsert_rows": [{"id": 1, "text": "11"}]})).await;
            assert_eq!(send("first", &first).await.status(), 200);

            fail_models(client, 1.0);
            take_calls(client);
            let second = json!({"upsert_rows": [{"id": 3, "text": "3"}], "deletes": [2]});
            for _ in 0..6 {
                let refusal = send("second", &second).await;
                assert!(matches!(refusal.status().as_u16(), 429 | 503), "{refusal:?}");
                assert!(refusal.headers().contains_key("retry-after"));
                assert!(!format!("{refusal:?}").contains("secret"));
            }
            assert_eq!(take_calls(client).len(), 6, "no node repeats a call");
            assert_eq!(send("first", &first).await.status(), 200);
            let status =
                client.status_of(0, "POST", "/v2/namespaces/a/query".into(), near("1")).await;
            assert!(matches!(status, 429 | 503));
            assert_eq!(firsts(client, "a", "embed_text").await, json!([11, 2]));

            fail_models(client, 0.0);
            assert_eq!(send("second", &second).await.status(), 200);
            assert_eq!(firsts(client, "a", "embed_text").await, json!([11, 3]));

            *client.fleet.world.model_servers.latency_ms.lock() = 60_000..=60_000;
            assert_eq!(
                send("third", &json!({"patch_rows": [{"id": 1, "text": "9"}]})).await.status(),
                503
            );
            sleep(ms(60_000)).await;
            assert_eq!(firsts(client, "a", "embed_text").await, json!([11, 3]));
        },
    );
}

#[test]
fn writes_that_race_a_second_model_get_both_vectors_and_the_old_one_can_then_be_dropped() {
    tell(
        |_| {},
        async |client| {
            create(client, "a", "plain", 1..2).await;
            *client.fleet.world.model_servers.latency_ms.lock() = 1..=300;
            let old_writer = async |id: u64| {
                sleep(ms(40 * id)).await;
                create(client, "a", "plain", id..id + 1).await;
                client.fleet.world.now()
            };
            let adding = async {
                sleep(ms(300)).await;
                let embed = json!({"model": "mirror", "attribute": "new", "dims": 2});
                client
                    .manage(
                        "POST",
                        "/v1/namespaces/a/schema".into(),
                        json!({"text": {"embed": embed}}),
                    )
                    .await;
                client.fleet.world.now()
            };
            let (answered, added) = tokio::join!(biased; join_all((2..30).map(old_writer)), adding);
            let vectors = firsts(client, "a", "new").await;
            // Replies can pass each other, but not by a whole commit.
            let later = (2..30).zip(answered).filter(|(_, time)| *time > added + ms(100));
            assert!(
                later.inspect(|(id, _)| assert_eq!(vectors[*id as usize - 1], -id)).count() > 0
            );
            assert_eq!(vectors[0], Value::Null);

            let by_new = json!({"rank_by": ["text", "kNN", ["Embed", "1", {"model": "mirror"}]], "limit": 1});
            assert_eq!(ids(&query(client, "a", near("1")).await)[0], 1);
            let nearest_new = ids(&query(client, "a", by_new).await)[0];
            assert!(nearest_new > 1);
            write(client, "a", json!({"schema": {"embed_text": {"drop": true}}})).await;
            assert_eq!(ids(&query(client, "a", near("1")).await)[0], nearest_new);
        },
    );
}

#[test]
fn a_query_is_embedded_again_if_its_namespace_is_replaced_by_one_of_another_model() {
    tell(
        |_| {},
        async |client| {
            create(client, "a", "plain", 1..9).await;
            create(client, "other", "mirror", 1..9).await;
            query(client, "a", near("1")).await;
            *client.fleet.world.model_servers.latency_ms.lock() = 6_000..=6_000;
            let replacing = async {
                sleep(ms(500)).await;
                *client.fleet.world.model_servers.latency_ms.lock() = 5..=5;
                client.manage("DELETE", "/v2/namespaces/a".into(), Value::Null).await;
                write(client, "a", json!({"copy_from_namespace": "other"})).await;
            };
            let (found, ()) = tokio::join!(biased; query(client, "a", near("8")), replacing);
            assert_eq!(ids(&found), [8, 7, 6]);
        },
    );
}

#[test]
fn a_model_orders_the_rows_of_one_query_of_several_and_of_many_namespaces() {
    tell(
        |_| {},
        async |client| {
            let texts = ["1 red", "2 red oak", "3", "4 old red oak", "9 oak"];
            let rows =
                Vec::from_iter((1..).zip(texts).map(|(id, text)| json!({"id": id, "text": text})));
            create(client, "a", "plain", 1..2).await;
            write(client, "a", json!({"upsert_rows": rows})).await;
            write(client, "a", json!({"upsert_rows": [{"id": 0, "embed_text": [0, 0, 0, 0]}]}))
                .await;
            create(client, "b", "plain", 7..8).await;
            let rerank_by = json!({"model": "words", "attribute": "text", "query": "old red oak"});
            let by = |rank_by, limit| json!({"rank_by": rank_by, "limit": limit, "include_attributes": ["text"]});
            let by_meaning = by(json!(["text", "ANN", ["Embed", "0"]]), 4);

            let mut one = by_meaning.clone();
            one["rerank_by"] = rerank_by.clone();
            let reply = query(client, "a", one.clone()).await;
            let rows = json!([
                {"id": 2, "text": "2 red oak", "$dist": 2.0}, {"id": 1, "text": "1 red", "$dist": 1.0},
                {"id": 3, "text": "3", "$dist": 0.0}, {"id": 0},
            ]);
            assert_eq!(reply["rows"], rows);

            take_calls(client);
            let queries = [by_meaning, by(json!(["text", "BM25", "oak"]), 9)];
            let hybrid =
                json!({"queries": queries, "rerank_by": rerank_by, "limit": 2, "offset": 0});
            assert_eq!(ids(&query(client, "a", hybrid).await), [4, 2]);
            let scored = take_calls(client)
                .into_iter()
                .filter_map(|it| it["documents"].as_array().map(Vec::len));
            assert_eq!(scored.sum::<usize>(), 5, "each row that has a text, once");

            (one["namespaces"], one["limit"]) = (json!(["a", "b"]), 6.into());
            one["rerank_by"]["query"] = "7".into();
            let (_, across) = post(client, "query", one).await;
            assert_eq!(
                (ids(&across), &across["rows"][0]["$namespace"]),
                (vec![7, 1, 2, 3, 4, 0], &json!("b"))
            );
        },
    );
}

#[test]
fn namespaces_of_different_models_are_not_searched_with_one_vector() {
    tell(
        |_| {},
        async |client| {
            create(client, "a", "plain", 1..3).await;
            create(client, "b", "mirror", 3..5).await;
            write(client, "c", json!({"upsert_rows": [{"id": 1, "text": "1"}]})).await;
            let across = async |names: [&str; 2], mut body: Value| {
                body["namespaces"] = json!(names);
                post(client, "query", body).await
            };
            let (status, clash) = across(["a", "b"], near("1")).await;
            assert!(
                status == 400 && clash.to_string().contains("model of `embed_text`"),
                "{clash}"
            );
            let (_, found) = across(["c", "b"], near("4")).await;
            assert_eq!((ids(&found), &found["lacking"]), (vec![4, 3], &json!(["c"])));
            let by_keyword = json!({"rank_by": ["text", "BM25", "3"], "limit": 3});
            assert_eq!(ids(&across(["a", "b"], by_keyword).await.1), [3]);
        },
    );
}

#[test]
fn a_bulk_load_keeps_to_its_keys_share_of_a_model_and_holds_up_no_query() {
    tell(
        |_| {},
        async |client| {
            create(client, "a", "plain", 1..2).await;
            let owner = client.fleet.holders("a")[0];
            *client.fleet.world.model_servers.latency_ms.lock() = 2_000..=2_000;
            take_calls(client);
            let send = async |path: &str, body| {
                client.status_of(owner, "POST", format!("/v2/namespaces/a{path}"), body).await
            };
            let rows =
                |from: u64| (from..from + 48).map(|id| json!({"id": id, "text": id.to_string()}));
            let load = |from| send("", json!({"upsert_rows": Vec::from_iter(rows(from))}));
            let searching = async {
                sleep(ms(1_500)).await;
                assert_eq!(take_calls(client).len(), 3);
                send("/query", near("1")).await
            };
            let (mut loads, searched) =
                tokio::join!(biased; join_all([100, 200].map(load)), searching);
            loads.sort_unstable();
            assert_eq!((loads, searched), (vec![200, 429], 200));
        },
    );
}

#[test]
fn no_embedding_is_declared_while_an_older_node_could_own_the_namespace() {
    tell(
        |plan| plan.features = features::BASELINE,
        async |client| {
            let schema = json!({"text": {"type": "string", "embed": "plain"}});
            let (status, refusal) = post(client, "namespaces/a", json!({"schema": schema})).await;
            assert!(status == 400 && refusal.to_string().contains("format-8"), "{refusal}");
        },
    );
}

#[test]
fn a_keys_first_refusal_is_repeated_while_its_model_is_down() {
    tell(
        |_| {},
        async |client| {
            create(client, "a", "plain", 1..3).await;
            let condition = json!({"none_match": ["id", "Eq", 1]});
            let body =
                json!({"upsert_rows": [{"id": 1, "text": "5"}], "write_condition": condition});
            for chance in [0.0, 1.0] {
                fail_models(client, chance);
                let request =
                    http::Request::post("/v2/namespaces/a").header("idempotency-key", "k");
                assert_eq!(deferrals::send(client, 0, request, &body).await.status(), 409);
            }
        },
    );
}

/// An SDK's write of a text, with a note of so many bytes.
async fn defer(client: &Client, name: &str, note_bytes: usize) -> http::Response<bytes::Bytes> {
    let row = json!({"id": 5, "text": "5", "note": "a".repeat(note_bytes)});
    let schema = json!({"note": {"type": "string", "filterable": false}});
    let request = http::Request::post(format!("/v2/namespaces/{name}"));
    let body = json!({"upsert_rows": [row], "schema": schema});
    deferrals::send(client, 0, deferrals::from_sdk(request, "python", 0), &body).await
}

#[test]
fn a_fetch_calls_a_failing_model_no_more_often_than_a_keyed_write_does() {
    tell(
        |_| {},
        async |client| {
            create(client, "a", "plain", 1..3).await;
            fail_models(client, 1.0);
            let mut limited = 0;
            while limited < 5 {
                take_calls(client);
                let address = deferrals::location(defer(client, "a", 1).await);
                let status = deferrals::fetch(client, 1, &address).await;
                limited += usize::from(status == 429);
                assert!(take_calls(client).len() == 1, "{status}");
            }
        },
    );
}

#[test]
fn the_bodies_of_calls_that_failed_for_a_model_give_way_to_other_writes() {
    tell(
        |plan| plan.settings.request_memory_bytes = 32 << 20,
        async |client| {
            create(client, "a", "plain", 1..3).await;
            fail_models(client, 1.0);
            for _ in 0..40 {
                let address = deferrals::location(defer(client, "a", 400_000).await);
                assert_ne!(deferrals::fetch(client, 1, &address).await, 200);
            }
            let address = deferrals::location(defer(client, "b", 400_000).await);
            assert_eq!(deferrals::fetch(client, 1, &address).await, 200);
        },
    );
}

#[test]
fn a_lone_node_that_stops_finishes_the_deferred_writes_that_are_at_their_model() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let fleet = &client.fleet;
            create(client, "a", "plain", 1..3).await;
            *fleet.world.model_servers.latency_ms.lock() = 1_100..=2_000;
            let address = deferrals::location(defer(client, "a", 4_000).await);
            let node = fleet.node(0).unwrap();
            let stop = fleet.computer(0).unwrap().host().spawn(async move { node.stop().await });
            assert_eq!(tokio::join!(deferrals::fetch(client, 0, &address), stop).0, 200);
        },
    );
}
