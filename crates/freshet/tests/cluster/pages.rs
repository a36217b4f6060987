//! Pages of a ranking by distance, of which the first is a plain search that may miss a row.

use freshet_local::Client;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::fixture::{Cluster, settled};
use crate::followers::pin_to_all_three;
use crate::table::Table;

/// Vectors that lie in no clusters are the hardest to tell apart.
fn vector(seed: u64) -> Vec<f32> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    (0..64).map(|_| random.random_range(-1.0..1.0)).collect()
}

/// The ids that `query` finds, with `more` fields. With `namespaces` it is a query across namespaces.
async fn ids(client: &Client, query: &Value, more: Value) -> Vec<u64> {
    let mut query = query.clone();
    query.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    let path = if query["namespaces"].is_null() { "/v2/namespaces/m/query" } else { "/v2/query" };
    let reply = settled(async || client.send("POST", path, query.to_string()).await).await;
    let reply = reply.ok().unwrap();
    let rows = reply["rows"].as_array().or(reply["results"][0]["rows"].as_array()).unwrap();
    assert!(rows.iter().all(|row| row.get("$written_at").is_none()));
    rows.iter().map(|row| row["id"].as_u64().unwrap()).collect()
}

/// A query like `form` whose plain search has just missed a row, what that found, and the true first thirty.
async fn missing_a_row(client: &Client, form: &Value) -> (Value, Vec<u64>, Vec<u64>) {
    for seed in 100_000..105_000 {
        let mut query = form.clone();
        (query["rank_by"], query["recall_target"]) =
            (json!(["vector", "ANN", vector(seed)]), 0.9.into());
        let truth = ids(client, &query, json!({"top_k": 30, "offset": 0})).await;
        let first = ids(client, &query, json!({"top_k": 10})).await;
        if first != truth[..10] {
            return (query, first, truth);
        }
    }
    panic!("no search missed a row, so this test proves nothing");
}

async fn indexed(nodes: usize) -> (Cluster, Table) {
    let (cluster, table) = (Cluster::start(nodes, &[]).await, Table::new("m", 64));
    let ids = Vec::from_iter(0..12_000);
    let columns = json!({"id": ids, "vector": Vec::from_iter(ids.iter().map(|id| vector(*id)))});
    let body = json!({"upsert_columns": columns, "distance_metric": "euclidean_squared"});
    table.write(&cluster.client(0), &body).await;
    table.until_indexed(&cluster.client(0)).await;
    (cluster, table)
}

fn sorted(mut ids: Vec<u64>) -> Vec<u64> {
    ids.sort_unstable();
    ids
}

#[tokio::test]
async fn later_pages_fit_a_first_that_had_no_offset_whichever_nodes_answer() {
    let (cluster, table) = indexed(3).await;
    pin_to_all_three(&cluster.client(0), &table).await;
    let filtered = json!({"filters": ["id", "Gt", 100], "include_attributes": true});
    for form in [json!({}), filtered, json!({"namespaces": ["m"]})] {
        let (query, first, truth) = missing_a_row(&cluster.client(0), &form).await;
        for (client, lengths) in cluster.clients().iter().zip([[10, 10], [5, 15], [18, 2]]) {
            let mut seen = first.clone();
            for top_k in lengths {
                seen.extend(
                    ids(client, &query, json!({"top_k": top_k, "offset": seen.len()})).await,
                );
            }
            assert_eq!(sorted(seen), sorted(truth.clone()), "{form} {lengths:?}");
        }
        // A walk that says so from its start has the true ranking.
        for (client, offset) in cluster.clients().iter().zip([0, 10, 20]) {
            let page = ids(client, &query, json!({"top_k": 10, "offset": offset})).await;
            assert_eq!(page, truth[offset..][..10], "{form}");
        }
    }
}

#[tokio::test]
async fn a_walk_with_an_offset_from_its_start_stays_exact_beside_plain_searches() {
    let (cluster, _) = indexed(1).await;
    let client = cluster.client(0);
    let (query, _, truth) = missing_a_row(&client, &json!({})).await;
    for offset in [0, 10, 20] {
        let page = ids(&client, &query, json!({"top_k": 10, "offset": offset})).await;
        assert_eq!(page, truth[offset..][..10]);
        for top_k in [20, 10] {
            ids(&client, &query, json!({"top_k": top_k})).await;
        }
    }
}

#[tokio::test]
async fn a_write_shifts_later_pages_only_by_the_rows_that_it_puts_before_them() {
    let (cluster, table) = indexed(1).await;
    let client = cluster.client(0);
    let (query, first, truth) = missing_a_row(&client, &json!({})).await;
    let rest = Vec::from_iter(truth.into_iter().filter(|id| !first.contains(id)));
    let second = async || ids(&client, &query, json!({"top_k": 10, "offset": 10})).await;

    table.write(&client, &json!({"upsert_rows": [{"id": 20_000, "vector": vec![9; 64]}]})).await;
    assert_eq!(second().await, rest[..10]);
    let nearest = json!({"id": 20_001, "vector": query["rank_by"][2]});
    table.write(&client, &json!({"upsert_rows": [nearest]})).await;
    assert_eq!(sorted(second().await), sorted([&first[9..], &rest[..9]].concat()));
    table.write(&client, &json!({"deletes": [first[0]]})).await;
    assert_eq!(second().await, rest[..10]);
}

#[tokio::test]
async fn later_pages_of_a_fusion_fit_a_first_that_had_no_offset() {
    let (cluster, _) = indexed(1).await;
    let client = cluster.client(0);
    let (mut query, ..) = missing_a_row(&client, &json!({})).await;
    query["top_k"] = 10.into();
    let nothing = json!({"rank_by": ["id", "asc"], "filters": ["id", "Lt", 0], "top_k": 1});
    let fusion = json!({"queries": [query, nothing], "rerank_by": ["RRF"], "limit": 2});
    let whole = ids(&client, &fusion, json!({"limit": 10})).await;
    for offset in [2, 4, 6, 8] {
        assert_eq!(ids(&client, &fusion, json!({"offset": offset})).await, whole[offset..][..2]);
    }
}
