//! Rows that are older than a path, or than a widening, answer as if it had been there from the start.

use serde_json::{Value, json};

use crate::fixture::{Cluster, settled, until_true};

fn schema() -> Value {
    let paths = json!({"page": "int", "court": "string", "marks": "[]int"});
    json!({"meta": {"type": "json", "paths": paths}})
}

/// The marks take so much more than their text that no fold derives them.
fn rows(ids: std::ops::Range<u64>) -> Value {
    Value::from_iter(ids.map(|id| {
        let marks = Vec::from_iter((0..400).map(|it| it % (2 + id % 5)));
        let meta = json!({"page": id * 7 % 90, "court": format!("c{}", id % 11), "marks": marks});
        let meta = if id % 13 == 0 { json!({"page": "none"}) } else { meta };
        json!({"id": id, "meta": meta, "weight": id % 9, "vector": [id, 1]})
    }))
}

fn queries() -> Vec<Value> {
    let shown = json!(["meta.page", "meta.court", "weight"]);
    let filter = json!([
        "And",
        [["meta.marks", "Contains", 4], ["weight", "Gt", 1.5], ["meta.page", "Lt", 60]]
    ]);
    let totals = json!({"pages": ["Sum", "meta.page"], "weights": ["Sum", "weight"]});
    vec![
        json!({"top_k": 500, "filters": filter, "include_attributes": shown}),
        json!({"top_k": 500, "filters": ["meta.court", "Eq", null]}),
        json!({"top_k": 7, "rank_by": ["vector", "kNN", [50, 1]], "filters": filter}),
        json!({"top_k": 40, "rank_by": ["meta.court", "desc"], "include_attributes": shown}),
        json!({"top_k": 40, "rank_by": [["weight", "asc"], ["meta.page", "desc"]]}),
        json!({"top_k": 40, "rank_by": ["Max", [0, ["Attribute", "meta.page"]]]}),
        json!({"aggregate_by": totals}),
        json!({"aggregate_by": totals, "group_by": ["meta.court", {"mark": ["ForEachUnique", "meta.marks"]}]}),
    ]
}

async fn assert_alike(cluster: &Cluster) {
    let client = cluster.client(0);
    for query in queries() {
        let answer = async |name| {
            let mut answer = settled(async || client.query(name, &query).await).await.ok().unwrap();
            ["rows", "aggregations", "aggregation_groups"].map(|it| answer[it].take())
        };
        assert_eq!(answer("late").await, answer("early").await, "{query}");
    }
}

#[tokio::test]
async fn a_tail_that_lags_answers_alike_also_when_it_is_replayed_patched_and_indexed() {
    let cluster = Cluster::start(1, &[]).await;
    cluster.indexer(0).kill().await;
    let client = cluster.client(0);
    let write = async |name, body: Value| {
        settled(async || client.write(name, &body).await).await.ok().unwrap();
    };
    let mut declared = schema();
    declared["weight"] = json!("float");
    for (name, schema) in [("early", declared), ("late", json!({"meta": "json"}))] {
        let metric = "euclidean_squared";
        write(
            name,
            json!({"schema": schema, "distance_metric": metric, "upsert_rows": rows(0..200)}),
        )
        .await;
        // Small entries are compacted, some from before the change and some from after.
        for id in 200..206 {
            write(name, json!({"upsert_rows": rows(id..id + 1)})).await;
        }
        let fraction = json!([{"id": 999, "weight": 0.5, "vector": [0, 0]}]);
        write(name, json!({"schema": self::schema(), "upsert_rows": fraction})).await;
        for id in 198..204 {
            write(name, json!({"upsert_rows": rows(id..id + 1)})).await;
        }
    }
    assert_alike(&cluster).await;
    cluster.node(0).restart().await.unwrap();
    assert_alike(&cluster).await;
    for name in ["early", "late"] {
        let patch = json!({"filters": ["meta.page", "Lt", 9], "patch": {"note": "front"}});
        let deleted = json!(["meta.court", "Eq", "c3"]);
        write(name, json!({"patch_by_filter": patch, "delete_by_filter": deleted})).await;
    }
    assert_alike(&cluster).await;
    cluster.indexer(0).start().await.unwrap();
    until_true("it is indexed", async || {
        assert_alike(&cluster).await;
        let metadata = client.metadata("late").await.and_then(|reply| reply.ok());
        metadata.is_ok_and(|it| it["index"]["status"] == "up-to-date")
    })
    .await;
    assert_alike(&cluster).await;
}
