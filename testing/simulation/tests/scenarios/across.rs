//! Queries across namespaces that differ, and what a query must not skip. See [`super::models`] for the models.

use serde_json::{Value, json};

use super::*;

pub(super) async fn write(client: &Client, name: &str, body: Value) {
    client.manage("POST", format!("/v2/namespaces/{name}"), body).await;
}

pub(super) async fn query(client: &Client, name: &str, body: Value) -> (u16, Value) {
    client.try_to_manage("POST", format!("/v2/namespaces/{name}/query"), body).await
}

pub(super) async fn across(client: &Client, names: &[&str], mut body: Value) -> (u16, Value) {
    body["namespaces"] = json!(names);
    client.try_to_manage("POST", "/v2/query".into(), body).await
}

/// Each row's namespace and id, such as `a1`.
fn places((status, reply): &(u16, Value)) -> Vec<String> {
    assert_eq!(*status, 200, "{reply}");
    let place = |row: &Value| format!("{}{}", row["$namespace"].as_str().unwrap(), row["id"]);
    reply["rows"].as_array().unwrap().iter().map(place).collect()
}

#[track_caller]
pub(super) fn assert_refused((status, reply): (u16, Value), reason: &str) {
    assert!(status == 400 && reply["error"].as_str().unwrap().contains(reason), "{reply}");
}

/// Row `n` has the text `n`.
async fn embed(client: &Client, name: &str, embed: Value, ids: &[u64]) {
    let rows = Vec::from_iter(ids.iter().map(|id| json!({"id": id, "text": id.to_string()})));
    let schema = json!({"text": {"type": "string", "embed": embed}});
    let body =
        json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"});
    write(client, name, body).await;
}

fn near(name: &str, what: Value) -> Value {
    json!({"rank_by": [name, "kNN", what], "limit": 9})
}

fn like(name: &str, namespace: &str, id: Value) -> Value {
    near(name, json!({"like": [{"$namespace": namespace, "id": id}]}))
}

#[test]
fn a_text_is_searched_in_each_namespaces_own_vector_of_the_model() {
    tell(
        |_| {},
        async |client| {
            let second = json!({"model": "mirror", "attribute": "v2"});
            embed(client, "a", json!(["plain", second]), &[1, 4]).await;
            embed(client, "b", second, &[2]).await;
            embed(client, "c", json!("mirror"), &[3]).await;
            embed(client, "d", json!("plain"), &[5]).await;
            write(client, "c", json!({"patch_rows": [{"id": 3, "only_here": 1}]})).await;
            let (all, by_default) = (["a", "b", "c", "d"], near("text", json!(["Embed", "0"])));
            assert_refused(across(client, &all[..2], by_default.clone()).await, "name a `model`");

            let mut by_new = near("text", json!(["Embed", "0", {"model": "mirror"}]));
            // With the filter, most of them need the joint schema, which has the others' vectors.
            for filter in [Value::Null, json!(["only_here", "NotEq", 0])] {
                by_new["filters"] = filter;
                let found = across(client, &all, by_new.clone()).await;
                assert_eq!(places(&found), ["a1", "b2", "c3", "a4"]);
                assert_eq!(found.1["lacking"], json!(["d"]));
            }

            write(client, "a", json!({"schema": {"embed_text": {"drop": true}}})).await;
            let found = across(client, &all[..3], by_default).await;
            assert_eq!(places(&found), ["a1", "b2", "c3", "a4"]);
            assert_eq!(found.1["lacking"], Value::Null);
            let found = across(client, &all[..3], like("text", "c", json!(3))).await;
            assert_eq!(places(&found), ["b2", "a4", "a1"]);
        },
    );
}

#[test]
fn like_never_compares_two_models_and_takes_examples_with_any_ids() {
    tell(
        |_| {},
        async |client| {
            embed(client, "a", json!("plain"), &[1, 2, 6]).await;
            embed(client, "b", json!("mirror"), &[1, 2]).await;
            for (names, attribute) in [&["a", "b"][..], &["a"]]
                .into_iter()
                .flat_map(|it| [(it, "text"), (it, "embed_text")])
            {
                assert_refused(
                    across(client, names, like(attribute, "b", json!(1))).await,
                    "model",
                );
            }
            write(client, "b", json!({"schema": {"text": {"embed": null}}})).await;
            let stopped = like("embed_text", "b", json!(1));
            assert_refused(across(client, &["a", "b"], stopped).await, "model");

            let row = json!({"id": "ann", "embed_text": [5, 0, 0, 0]});
            let schema = json!({"embed_text": {"type": "[4]f16", "ann": true}});
            let users = json!({"upsert_rows": [row], "schema": schema, "distance_metric": "euclidean_squared"});
            write(client, "users", users).await;
            let found = across(client, &["a"], like("text", "users", json!("ann"))).await;
            assert_eq!(places(&found), ["a6", "a2", "a1"]);
            let both = json!([{"$namespace": "users", "id": "ann"}, {"$namespace": "a", "id": 1}]);
            let found = across(client, &["a"], near("text", json!({"like": both}))).await;
            assert_eq!(places(&found), ["a2", "a6"]);
        },
    );
}

#[test]
fn a_reranking_by_what_is_not_returned_is_refused() {
    tell(
        |_| {},
        async |client| {
            let row = |id, title| json!({"id": id, "text": title, "source": {"title": title}});
            let schema = json!({"source": {"type": "json", "paths": {"title": "string"}}});
            let rows = [row(1, "elm"), row(2, "oak")];
            write(client, "a", json!({"upsert_rows": rows, "schema": schema})).await;
            write(client, "b", json!({"upsert_rows": [{"id": 3}]})).await;
            let by = |attribute: &str, field: &str, names: Value| {
                let rerank_by = json!({"model": "words", "attribute": attribute, "query": "oak"});
                json!({"limit": 9, field: names, "rerank_by": rerank_by})
            };
            for (field, names) in
                [("include_attributes", json!(true)), ("exclude_attributes", json!([]))]
            {
                for (attribute, reason) in [("source.title", "in every"), ("txet", "not found")] {
                    let asked = by(attribute, field, names.clone());
                    assert_refused(query(client, "a", asked.clone()).await, reason);
                    assert_refused(across(client, &["a", "b"], asked).await, reason);
                }
                let found = across(client, &["a", "b"], by("text", field, names)).await;
                assert_eq!(places(&found), ["a2", "a1", "b3"]);
            }
            let named = by("source.title", "include_attributes", json!(["source.title"]));
            assert_eq!(places(&across(client, &["a", "b"], named).await), ["a2", "a1", "b3"]);
        },
    );
}

#[test]
fn an_unknown_sort_key_leaves_the_namespace_in_its_place_among_the_others() {
    tell(
        |_| {},
        async |client| {
            for name in ["a", "b"] {
                let rows = json!([{"id": 1, "page": 2}, {"id": 2, "page": 1}]);
                write(client, name, json!({"upsert_rows": rows})).await;
            }
            for (keys, expected) in [
                (&["pinned", "$namespace", "page"][..], ["a2", "a1", "b2", "b1"]),
                (&["pinned", "page", "late", "$namespace", "id"], ["a2", "b2", "a1", "b1"]),
                (&["pinned", "$namespace"], ["a1", "a2", "b1", "b2"]),
            ] {
                let keys = Vec::from_iter(keys.iter().map(|name| [name, "asc"]));
                let asked = json!({"rank_by": keys, "limit": 9, "unknown_attributes": "null"});
                assert_eq!(places(&across(client, &["a", "b"], asked).await), expected);
            }
        },
    );
}

#[test]
fn a_poll_lists_a_legal_hold_only_if_it_asks_for_holds() {
    tell(
        |_| {},
        async |client| {
            write(client, "m-1", json!({"upsert_rows": [{"id": 1}]})).await;
            for hold in ["m-0", "m-1-hold", "m-1-older"] {
                write(client, hold, json!({"branch_from_namespace": "m-1", "read_only": true}))
                    .await;
            }
            // A matter that began as a branch, and is closed as soon as it has been written.
            write(client, "m-2", json!({"branch_from_namespace": "m-1"})).await;
            write(client, "m-2", json!({"upsert_rows": [{"id": 2}]})).await;
            let path = "/v1/namespaces/m-2/metadata".into();
            client.manage("PATCH", path, json!({"read_only": true})).await;

            // As an SDK does, which stops at a page with no names.
            let poll = async |more: &str| {
                let (mut names, mut cursor) = (Vec::new(), Some(String::new()));
                while let Some(after) = cursor {
                    let path = format!("/v1/namespaces?prefix=m-&cursor={after}&{more}");
                    let page = client.manage("GET", path, Value::Null).await;
                    let listed = page["namespaces"].as_array().unwrap();
                    names.extend(listed.iter().map(|it| it["id"].clone()));
                    cursor = page["next_cursor"]
                        .as_str()
                        .filter(|_| !listed.is_empty())
                        .map(String::from);
                }
                names
            };
            let lately = freshet_model::request::format_datetime(world::WALL_TIME_AT_START_MS);
            for since in ["1970-01-01".to_string(), lately.to_string()] {
                for more in ["page_size=1", "page_size=9", "include=usage"] {
                    assert_eq!(
                        poll(&format!("changed_since={since}&{more}")).await,
                        ["m-1", "m-2"]
                    );
                }
                assert_eq!(poll(&format!("changed_since={since}&include=holds")).await.len(), 5);
            }
            assert_eq!(poll("").await.len(), 5);
        },
    );
}

/// The ids on eight pages of one row, in ascending order.
async fn page_by_text(client: &Client, after_each: impl AsyncFn()) -> Vec<u64> {
    // All are equally far from the text `5`, so the least noise in its vector orders them.
    let row = |id: i64| json!({"id": id, "text": format!("5 {}", id % 2 * 2 - 1)});
    embed(client, "a", json!("plain"), &[0]).await;
    write(client, "a", json!({"upsert_rows": Vec::from_iter((0..8).map(row))})).await;
    *client.fleet.world.model_servers.noise.lock() = 0.001;
    let mut ids = Vec::new();
    for offset in 0..8 {
        let page =
            json!({"rank_by": ["text", "kNN", ["Embed", "5"]], "limit": 1, "offset": offset});
        ids.push(query(client, "a", page).await.1["rows"][0]["id"].as_u64().unwrap());
        after_each().await;
    }
    ids.sort_unstable();
    ids.dedup();
    ids
}

#[test]
fn the_pages_of_a_search_by_text_fit_together_though_the_model_is_inexact() {
    tell(|_| {}, async |client| assert_eq!(page_by_text(client, async || {}).await.len(), 8));
}

#[test]
#[should_panic(expected = "known bug embedded_pages_shift")]
fn the_pages_of_a_search_by_text_fit_together_though_the_nodes_are_replaced() {
    tell(
        |_| {},
        async |client| {
            // Another search between two pages puts the model's noise out of step with them.
            let replace = async || {
                client.fleet.replace_all().await;
                if client.fleet.world.dice.chance(0.5) {
                    query(client, "a", near("text", json!(["Embed", "6"]))).await;
                }
            };
            assert_eq!(
                page_by_text(client, replace).await.len(),
                8,
                "known bug embedded_pages_shift"
            );
        },
    );
}
