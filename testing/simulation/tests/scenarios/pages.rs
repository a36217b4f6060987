//! The options for a page of results, where other nodes than the owner search, and beside models.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_simulation::reference::{Vector, distance};
use serde_json::{Value, json};

use super::parts::{ROWS, create_spread, segment_reads, with_small_nodes};
use super::spreading::create_pinned;
use super::*;

const TO: Vector = [1, 2, -3, 0];

fn ids(result: &Value) -> Vec<u64> {
    result["rows"].as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect()
}

fn nearest(vectors: &BTreeMap<u64, Vector>, to: Vector) -> Vec<u64> {
    let mut ids = Vec::from_iter(vectors.keys().copied());
    ids.sort_by_key(|id| distance(vectors[id], to));
    ids
}

/// Compares what `ask` gives with brute force, and returns its profile. `example` is how it names the row 3.
async fn check_page(ask: impl AsyncFn(Value) -> Value, example: Value) -> Value {
    let all = ask(json!({"limit": 999, "include_attributes": ["vector", "stamp"]})).await;
    let (mut vectors, mut counts) = (BTreeMap::new(), BTreeMap::new());
    for row in all["rows"].as_array().unwrap() {
        let vector: Vector = std::array::from_fn(|it| row["vector"][it].as_f64().unwrap() as i64);
        vectors.insert(row["id"].as_u64().unwrap(), vector);
        *counts.entry(row["stamp"].as_u64().unwrap()).or_insert(0) += u64::from(vector[0] > 0);
    }
    let chosen = Vec::from_iter(vectors.iter().filter(|it| it.1[0] > 0).map(|it| *it.0));
    let distinct = json!({"vector": "vector", "min_dist": 30, "candidates": 999});
    let queries = json!([
        {"rank_by": ["vector", "kNN", TO], "limit": {"total": 99, "distinct": distinct}, "max_dist": 150},
        {"rank_by": ["vector", "kNN", {"like": [example]}], "limit": 5},
        {"aggregate_by": {"n": ["Count"]}, "group_by": ["stamp"], "order_by": ["n", "desc"], "limit": 3,
         "filters": ["id", "In", chosen]},
    ]);
    let mut reply = ask(json!({"queries": queries, "profile": true})).await;

    let mut different = Vec::new();
    for id in nearest(&vectors, TO).into_iter().filter(|id| distance(vectors[id], TO) <= 150) {
        if different.iter().all(|better| distance(vectors[better], vectors[&id]) >= 30) {
            different.push(id);
        }
    }
    assert_eq!(ids(&reply["results"][0]), different);
    let similar = nearest(&vectors, vectors[&3]).into_iter().filter(|id| *id != 3);
    assert_eq!(ids(&reply["results"][1]), Vec::from_iter(similar.take(5)));
    let mut counts = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count > 0));
    counts.sort_by_key(|(_, count)| Reverse(*count));
    let largest = counts.iter().take(3).map(|(stamp, n)| json!({"stamp": stamp, "n": n}));
    assert_eq!(reply["results"][2]["aggregation_groups"], Value::from_iter(largest));
    let is_filter = |step: &&mut Value| step["step"] == "filter" && step["query"] == 2;
    let filter = reply["profile"].as_array_mut().unwrap().iter_mut().find(is_filter).unwrap();
    assert_eq!(filter["rows"], chosen.len());
    filter.take()
}

async fn query(client: &Client, body: Value) -> Value {
    client.manage("POST", format!("/v2/namespaces/{NAME}/query"), body).await
}

#[test]
fn the_holders_of_a_spread_namespace_take_part_in_a_page_and_know_its_name() {
    tell(with_small_nodes, async |client| {
        create_spread(client).await;
        let across = async |mut body: Value| {
            body["namespaces"] = json!([NAME]);
            client.manage("POST", "/v2/query".into(), body).await
        };
        let alone = check_page(async |body| query(client, body).await, json!(3)).await;
        let among = check_page(&across, json!({"id": 3, "$namespace": NAME})).await;
        assert!(alone["runs"] == among["runs"] && alone["runs"].as_u64() > Some(1), "{alone}");

        let filter = json!(["Or", [["$namespace", "NotEq", NAME], ["id", "Lt", 77]]]);
        let body = json!({"aggregate_by": {"n": ["Count"]}, "group_by": ["$namespace"], "filters": filter});
        assert_eq!(
            across(body).await["aggregation_groups"],
            json!([{"$namespace": NAME, "n": 77}])
        );
        assert_eq!(segment_reads(client), 0, "no holder failed");
    });
}

#[test]
fn holders_search_sparse_vectors_and_multi_vectors() {
    tell(with_small_nodes, async |client| {
        create_spread(client).await;
        let terms = json!({"type": "{}f16", "sparse_knn": {"distance_metric": "dot_product"}});
        let row = |id: u64| json!({"id": id, "terms": {(id % 3).to_string(): id}, "tokens": [[id], [-9]]});
        // A patch would show in the checked rows, so they go to a copy.
        let path = || "/v2/namespaces/copy".to_owned();
        client.manage("POST", path(), json!({"copy_from_namespace": NAME})).await;
        for first in (0..ROWS).step_by(10) {
            let rows = Vec::from_iter((first..first + 10).map(row));
            let body = json!({"patch_rows": rows, "schema": {"terms": terms, "tokens": "[][1]i8"}});
            client.manage("POST", path(), body).await;
            client.await_index("copy").await;
        }
        let queries = json!([
            {"rank_by": ["terms", "SparseKNN", {"1": 1, "2": 0.98}], "limit": 3},
            {"rank_by": ["tokens", "ANN", [[50], [-9]]], "limit": 3},
        ]);
        let mut runs = Value::Null;
        for _ in 0..30 {
            let body = json!({"queries": queries, "profile": true});
            let mut reply = client.manage("POST", path() + "/query", body).await;
            assert_eq!(
                [0, 1].map(|it| ids(&reply["results"][it])),
                [[118, 119, 115], [50, 49, 51]]
            );
            runs = reply["profile"][0]["runs"].take();
            sleep(ms(2_000)).await;
        }
        assert!(runs.as_u64() > Some(1), "it is spread by now");
    });
}

#[test]
fn followers_give_a_page_while_the_owner_is_away() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create_pinned(client).await);
            let _stuck =
                Vec::from_iter(fleet.addresses().map(|it| fleet.world.refuse_roster_swaps(it)));
            let _pause = fleet.computer(owner).unwrap().pause();
            let ask = async |body: Value| {
                let request = http::Request::post(format!("/v2/namespaces/{NAME}/query"));
                let request = request.body(Bytes::from(body.to_string())).unwrap();
                let (host, node) = (fleet.computer(other).unwrap().host(), fleet.node(other));
                let reply = host.spawn(async move { node.unwrap().handle(request).await }).await;
                assert_eq!(reply.status(), 200, "{reply:?}");
                serde_json::from_slice(reply.body()).unwrap()
            };
            check_page(ask, json!(3)).await;
        },
    );
}

#[test]
fn examples_may_be_texts_and_aggregates_follow_the_rows_that_a_model_has_reranked() {
    tell(
        |_| {},
        async |client| {
            let rows = Vec::from_iter((0..20).map(|id| json!({"id": id, "text": id.to_string()})));
            let schema = json!({"text": {"type": "string", "embed": "plain"}});
            let metric = "euclidean_squared";
            let body = json!({"upsert_rows": rows, "schema": schema, "distance_metric": metric});
            client.manage("POST", "/v2/namespaces/a".into(), body).await;
            // (10 + (2 + 6) / 2 - 4 / 2) / 1.5 is 8.
            let examples = json!({"like": [["Embed", "10"], 2, 6], "unlike": [["Embed", "4"]]});
            let near = json!({"rank_by": ["text", "ANN", examples], "limit": 4, "include_attributes": ["text"]});
            let ask = |body| client.manage("POST", "/v2/namespaces/a/query".into(), body);
            assert_eq!(ids(&ask(near.clone()).await), [8, 7, 9, 10]);

            let rerank_by = json!({"model": "words", "attribute": "text", "query": "9"});
            let total = json!({"aggregate_by": {"n": ["Count"]}});
            for queries in [json!([total, near]), json!([near, total, near])] {
                let reply =
                    ask(json!({"queries": queries, "rerank_by": rerank_by, "limit": 2})).await;
                let [hits, total] = &reply["results"].as_array().unwrap()[..] else {
                    panic!("{reply}")
                };
                assert_eq!((ids(hits), total), (vec![9, 8], &json!({"aggregations": {"n": 18}})));
            }
        },
    );
}
