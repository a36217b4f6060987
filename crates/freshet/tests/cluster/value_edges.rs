//! Values at the edge of what their type holds, and schemas that differ or have changed.

use serde_json::{Value, json};

use crate::fixture::Cluster;

async fn write(cluster: &Cluster, name: &str, body: Value) -> u16 {
    cluster.client(0).write(name, &body).await.unwrap().status
}

/// The ids that a query of all namespaces finds.
async fn across(cluster: &Cluster, mut query: Value) -> Value {
    (query["prefix"], query["top_k"]) = ("m".into(), 9.into());
    let reply = cluster.client(0).send("POST", "/v2/query", query.to_string()).await.unwrap();
    reply.ok().unwrap()["rows"].as_array().unwrap().iter().map(|row| row["id"].clone()).collect()
}

/// Those of a query of one namespace, and of all.
async fn statuses(cluster: &Cluster, mut query: Value) -> [u16; 2] {
    let of_one = cluster.client(0).query("m", &query).await.unwrap().status;
    query["prefix"] = "m".into();
    [of_one, cluster.client(0).send("POST", "/v2/query", query.to_string()).await.unwrap().status]
}

#[tokio::test]
async fn a_maximum_hides_no_negative_overflow_that_may_have_come_back() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = json!({"id": [1, 2], "x": [-1e307, -1e308], "y": [2.5, 100.5]});
    assert_eq!(write(&cluster, "m", json!({"upsert_columns": rows})).await, 200);
    let tenfold = json!(["Product", 10, ["Attribute", "x"]]);
    // The rows' true scores are 1.5 and 90.5.
    let sum = json!(["Sum", [["Product", 1e-308, tenfold], ["Attribute", "y"]]]);
    for (status, part) in [(400, sum), (200, tenfold)] {
        let query = json!({"top_k": 1, "rank_by": ["Max", [0, part]]});
        assert_eq!(statuses(&cluster, query).await, [status; 2]);
    }
}

#[tokio::test]
async fn a_sum_or_a_score_that_overflows_is_refused() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = json!([{"id": 1, "x": f64::MAX}, {"id": 2, "x": 1e308}]);
    assert_eq!(write(&cluster, "m", json!({"upsert_rows": rows})).await, 200);
    let value = json!(["Max", [0, ["Attribute", "x"]]]);
    let tenfold = json!(["Product", 10, value]);
    for (status, query) in [
        (400, json!({"aggregate_by": {"sum": ["Sum", "x"]}})),
        (200, json!({"aggregate_by": {"sum": ["Sum", "x"]}, "group_by": ["id"]})),
        (200, json!({"top_k": 2, "rank_by": value})),
        (400, json!({"top_k": 2, "rank_by": tenfold})),
        (400, json!({"top_k": 2, "rank_by": ["Product", 0.01, tenfold]})),
        (400, json!({"top_k": 2, "rank_by": ["Product", 1e39, ["id", "Eq", 1]]})),
        (200, json!({"top_k": 2, "rank_by": ["Saturate", value, {"midpoint": 1}]})),
        (400, json!({"top_k": 2, "rank_by": ["Saturate", tenfold, {"midpoint": 1e308}]})),
        (400, json!({"top_k": 2, "rank_by": ["Decay", tenfold, {"midpoint": 1e308}]})),
        (200, json!({"top_k": 2, "rank_by": ["Decay", tenfold, {"midpoint": 1}]})),
        (
            400,
            json!({"top_k": 2, "rank_by": ["Decay", ["Product", 1e-308, tenfold], {"midpoint": 1}]}),
        ),
        (400, json!({"top_k": 2, "compute_attributes": {"y": tenfold}})),
    ] {
        assert_eq!(statuses(&cluster, query.clone()).await, [status; 2], "{query}");
    }
}

#[tokio::test]
async fn a_leap_second_follows_the_second_before_it() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = json!({"id": [1, 2], "at": ["2016-12-31T23:59:59.5Z", "2017-01-01T00:00:00Z"]});
    let first = json!({"upsert_columns": rows, "schema": {"at": "datetime"}});
    assert_eq!(write(&cluster, "m", first).await, 200);
    let delete = json!({"delete_by_filter": ["at", "Gte", "2016-12-31T23:59:60Z"]});
    assert_eq!(write(&cluster, "m", delete).await, 200);
    assert_eq!(across(&cluster, json!({})).await, json!([1]));
}

#[tokio::test]
async fn a_batch_with_fine_times_can_be_written_if_newer_again() {
    let cluster = Cluster::start(1, &[]).await;
    let [whole, close, later] =
        ["00", "00.000001", "09.000001"].map(|it| format!("2020-01-01T00:00:{it}Z"));
    let upsert = |times: [&String; 2]| {
        let condition = json!(["at", "Lt", {"$ref_new": "at"}]);
        let rows = json!({"id": [1, 2], "at": times});
        json!({"upsert_columns": rows, "schema": {"at": "datetime"}, "upsert_condition": condition})
    };
    assert_eq!(write(&cluster, "m", upsert([&whole, &whole])).await, 200);
    assert_eq!(write(&cluster, "m", upsert([&whole, &close])).await, 200);
    assert_eq!(write(&cluster, "m", upsert([&whole, &later])).await, 200);
    assert_eq!(write(&cluster, "m", upsert([&whole, &later])).await, 200);
    let delete = json!({"delete_by_filter": ["at", "In", [whole, "2021-01-01T00:00:00.000001Z"]]});
    assert_eq!(write(&cluster, "m", delete).await, 200);
    assert_eq!(across(&cluster, json!({})).await, json!([2]));
}

#[tokio::test]
async fn a_vector_of_only_some_namespaces_has_its_own_metric_and_is_null_in_the_others() {
    let cluster = Cluster::start(1, &[]).await;
    for (id, vector, metric) in [(1, "old", "cosine_distance"), (2, "new", "euclidean_squared")] {
        let (rows, schema) =
            (json!([{"id": id, vector: [1]}]), json!({"type": "[1]f32", "ann": true}));
        let body =
            json!({"upsert_rows": rows, "schema": {vector: schema}, "distance_metric": metric});
        assert_eq!(write(&cluster, &format!("m{id}"), body).await, 200);
    }
    let nearest = json!({"rank_by": ["new", "ANN", [1]], "distance_metric": "euclidean_squared"});
    assert_eq!(across(&cluster, nearest).await, json!([2]));
    assert_eq!(across(&cluster, json!({"filters": ["old", "Eq", null]})).await, json!([2]));
    assert_eq!(across(&cluster, json!({"filters": ["old", "NotEq", null]})).await, json!([1]));
}

#[tokio::test]
async fn a_writer_that_still_sends_a_dropped_vector_cannot_use_up_the_schema() {
    let cluster = Cluster::start(1, &[]).await;
    let vector = json!({"type": "[1]f32", "ann": true, "nullable": true});
    let sending = |id, schema: Value| json!({"upsert_rows": [{"id": id, "v1": [0.5]}], "schema": schema, "distance_metric": "cosine_distance"});
    for id in 0..8 {
        assert_eq!(write(&cluster, "m", sending(id, json!({"v1": vector}))).await, 200);
        let dropping = json!({"upsert_rows": [{"id": id}], "schema": {"v1": {"drop": true}}});
        assert_eq!(write(&cluster, "m", dropping).await, 200);
        assert_eq!(write(&cluster, "m", sending(id, json!({}))).await, 400);
    }
    assert_eq!(write(&cluster, "m", sending(8, json!({"v1": vector}))).await, 400);
    assert_eq!(write(&cluster, "m", sending(8, json!({"v1": "[]float", "v2": vector}))).await, 200);
}

#[tokio::test]
async fn a_write_does_not_ignore_its_query_string() {
    let cluster = Cluster::start(1, &[]).await;
    for (parameter, status) in [("dry_run=true", 400), ("stainless_overload=copyFrom", 200)] {
        let path = format!("/v2/namespaces/m?{parameter}");
        let reply = cluster.client(0).send("POST", &path, r#"{"upsert_rows":[{"id":1}]}"#).await;
        assert_eq!(reply.unwrap().status, status);
    }
}

#[tokio::test]
async fn an_offset_skips_no_row_for_its_unknown_score() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = json!({"id": [1, 2, 3], "x": [1.5, 1e300, 1e308], "y": [0.5, 0.5, -1e308]});
    assert_eq!(write(&cluster, "m", json!({"upsert_columns": rows})).await, 200);
    let (x, y) = (json!(["Max", [0, ["Attribute", "x"]]]), json!(["Attribute", "y"]));
    for (second, score) in [
        (2, json!(["Decay", ["Product", 10, x], {"midpoint": 1e308}])),
        (2, json!(["Decay", ["Dist", ["Attribute", "x"], -1e308], {"midpoint": 1e308}])),
        (1, json!(["Product", 1e-280, ["Product", 10, x]])),
        (1, json!(["Max", [0, ["Sum", [x, x, y, y]]]])),
    ] {
        let mut query = json!({"top_k": 9, "offset": 1, "rank_by": score});
        assert_eq!(statuses(&cluster, query.clone()).await, [400; 2], "{query}");
        query["filters"] = json!(["id", "Lt", 3]);
        let reply = cluster.client(0).query("m", &query).await.unwrap().ok().unwrap();
        let ids =
            Value::from_iter(reply["rows"].as_array().unwrap().iter().map(|it| it["id"].clone()));
        assert_eq!(ids, json!([second]), "{query}");
        assert_eq!(across(&cluster, query).await, ids);
    }
}

#[tokio::test]
async fn a_negative_overflow_beside_a_small_part_shifts_no_page() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = json!({"id": [1, 2, 3], "x": [-f64::MAX, 2.5, 3.5]});
    assert_eq!(write(&cluster, "m", json!({"upsert_columns": rows})).await, 200);
    let sum = json!(["Sum", [["Product", 2, ["Attribute", "x"]], ["id", "Gt", 0]]]);
    let mut query = json!({"top_k": 9, "offset": 1, "rank_by": ["Max", [0, sum]]});
    assert_eq!(statuses(&cluster, query.clone()).await, [400; 2]);
    query["filters"] = json!(["id", "Gt", 1]);
    assert_eq!(across(&cluster, query).await, json!([2]));
}

#[tokio::test]
async fn a_later_page_may_have_as_many_patterns_as_the_first_and_is_explained_once() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = json!({"id": [1, 2], "x": [1.5, 2.5], "name": ["a0", "a1"]});
    let body =
        json!({"upsert_columns": rows, "schema": {"name": {"type": "string", "glob": true}}});
    assert_eq!(write(&cluster, "m", body).await, 200);
    let x = json!(["Max", [0, ["Attribute", "x"]]]);
    let page = |patterns: usize| {
        let globs =
            Vec::from_iter((0..patterns).map(|it| json!(["name", "Glob", format!("?{it}")])));
        json!({"top_k": 9, "offset": 1, "filters": ["Or", globs], "rank_by": ["Product", 0.5, ["Sum", [x, x]]]})
    };
    assert_eq!(statuses(&cluster, page(32)).await, [200; 2]);
    assert_eq!(statuses(&cluster, page(33)).await, [400; 2]);
    let client = cluster.client(0);
    let reply = client.send("POST", "/v2/namespaces/m/explain_query", page(1).to_string()).await;
    let plan = reply.unwrap().ok().unwrap()["plan_text"].to_string();
    assert_eq!(plan.matches("from offset").count(), 1, "{plan}");
}

#[tokio::test]
async fn an_equal_vector_has_a_cosine_distance_of_exactly_zero() {
    let cluster = Cluster::start(1, &[]).await;
    let vector = |id: u32| Vec::from_iter((1..8).map(|it| (f64::from(id * it) + 0.5).sin() as f32));
    let rows = (0..40).map(|id| json!({"id": id, "vector": vector(id), "many": [vector(id)]}));
    let schema = json!({"many": {"type": "[][7]f32", "ann": {"late_interaction": true}}});
    let body = json!({"upsert_rows": Vec::from_iter(rows), "schema": schema, "distance_metric": "cosine_distance"});
    assert_eq!(write(&cluster, "m", body).await, 200);
    for id in 0..40 {
        for rank_by in [json!(["vector", "ANN", vector(id)]), json!(["many", "ANN", [vector(id)]])]
        {
            let query = json!({"rank_by": rank_by, "max_dist": 0, "top_k": 2});
            let found = cluster.client(0).query("m", &query).await.unwrap().ok().unwrap();
            assert_eq!(found["rows"], json!([{"id": id, "$dist": 0.0}]), "{rank_by}");
        }
    }
}
