//! Times that are finer than a millisecond, beside attributes that cut them.

use serde_json::{Value, json};

use crate::fixture::{Cluster, Folder};
use crate::import_export::save;
use crate::table::Table;
use crate::tool::{tool, tool_with_input};

fn at(fraction: &str) -> String {
    format!("2027-01-05T09:30:00.{fraction:0<9}Z")
}

async fn affected(cluster: &Cluster, name: &str, body: Value) -> Value {
    Table::new(name, 0).write(&cluster.client(0), &body).await["rows_affected"].take()
}

async fn across(cluster: &Cluster, prefix: &str, mut query: Value) -> Value {
    query["prefix"] = prefix.into();
    cluster.client(0).send("POST", "/v2/query", query.to_string()).await.unwrap().ok().unwrap()
}

/// The `column` of the rows that pass `filter`, in the order of their times.
async fn found(cluster: &Cluster, prefix: &str, filter: Value, column: &str) -> Value {
    let query = json!({"rank_by": ["at", "asc"], "top_k": 9, "filters": filter, "include_attributes": ["at"]});
    let rows = across(cluster, prefix, query).await["rows"].take();
    rows.as_array().unwrap().iter().map(|row| row[column].clone()).collect()
}

/// `m-fine` has the rows 1 and 2. `m-cut` has the row 3, which was written with a time between theirs.
async fn both_kinds() -> Cluster {
    let cluster = Cluster::start(1, &[]).await;
    let rows = json!({"id": [1, 2], "at": [at("0009"), at("001700001")]});
    affected(&cluster, "m-fine", json!({"upsert_columns": rows, "schema": {"at": "datetime"}}))
        .await;
    let schema = json!({"at": {"type": "datetime", "precision": "ms"}});
    let rows = json!([{"id": 3, "at": at("0015")}]);
    affected(&cluster, "m-cut", json!({"upsert_rows": rows, "schema": schema})).await;
    cluster
}

#[tokio::test]
async fn times_in_one_millisecond_are_told_apart() {
    let cluster = Cluster::start(1, &[]).await;
    let schema = json!({"at": "datetime", "all": "[]datetime"});
    let upsert = |id: u64, it: &str| {
        let row = json!({"id": id, "at": at(it), "all": [at(it)]});
        json!({"upsert_rows": [row], "schema": schema, "upsert_condition": ["at", "Lt", {"$ref_new": "at"}]})
    };
    for (id, it, count) in
        [(1, "0", 1), (1, "0009", 1), (1, "0009", 0), (1, "0001", 0), (2, "000900001", 1)]
    {
        assert_eq!(affected(&cluster, "m", upsert(id, it)).await, count, "{it}");
    }
    for _ in 0..2 {
        for filter in [
            json!(["at", "Gt", at("0009")]),
            json!(["at", "Eq", at("000900001")]),
            json!(["all", "AnyGt", at("0009")]),
            json!(["at", "In", {"$select": "at", "filters": ["id", "Eq", 2]}]),
        ] {
            assert_eq!(
                found(&cluster, "m", filter.clone(), "at").await,
                json!([at("000900001")]),
                "{filter}"
            );
        }
        Table::new("m", 0).until_indexed(&cluster.client(0)).await;
    }
    let since = json!(["Dist", ["Attribute", "at"], at("0004")]);
    let query = json!({"rank_by": since, "top_k": 1, "filters": ["id", "Eq", 1]});
    let distance = across(&cluster, "m", query).await["rows"][0]["$dist"].as_f64().unwrap();
    assert!((distance - 0.5).abs() < 0.001, "{distance}");
    assert_eq!(
        affected(&cluster, "m", json!({"delete_by_filter": ["at", "Lt", at("0009")]})).await,
        0
    );
    assert_eq!(
        affected(&cluster, "m", json!({"delete_by_filter": ["at", "Gte", at("00091")]})).await,
        0
    );
}

/// `m` has one row, with a path of this time.
async fn with_path(cluster: &Cluster, time: &str) {
    let schema = json!({"at": "datetime", "meta": {"type": "json", "paths": {"at": "datetime"}}});
    let rows = json!([{"id": 1, "meta": {"at": at(time)}}]);
    affected(cluster, "m", json!({"upsert_rows": rows, "schema": schema})).await;
}

#[tokio::test]
#[should_panic(expected = "known bug times_are_cut")]
async fn times_in_one_millisecond_are_told_apart_in_a_path() {
    let cluster = Cluster::start(1, &[]).await;
    with_path(&cluster, "0009").await;
    let later = found(&cluster, "m", json!(["meta.at", "Gt", at("0001")]), "id").await;
    assert!(later == json!([1]), "known bug times_are_cut");
}

#[tokio::test]
async fn a_path_compares_its_times_alike_after_an_export() {
    let cluster = Cluster::start(1, &[]).await;
    with_path(&cluster, "123456").await;
    let export = tool(&cluster, "export m").await.ok().stdout;
    tool_with_input(&cluster, "import m-back - --format ndjson", &export).await.ok();
    let filter = json!(["meta.at", "Lte", at("123")]);
    assert_eq!(found(&cluster, "m", filter.clone(), "id").await, json!([1, 1]));
    let count = json!({"aggregate_by": {"n": ["Count"]}, "filters": filter});
    assert_eq!(across(&cluster, "m", count).await["aggregations"]["n"], 2);
}

#[tokio::test]
async fn a_query_across_namespaces_merges_times_of_both_precisions() {
    let cluster = both_kinds().await;
    for _ in 0..2 {
        assert_eq!(found(&cluster, "m", Value::Null, "id").await, json!([1, 3, 2]));
        let own_time = json!(["at", "Gte", at("0015")]);
        assert_eq!(found(&cluster, "m", own_time.clone(), "id").await, json!([3, 2]));
        let extremes = json!({"least": ["Min", "at"], "most": ["Max", "at"], "n": ["Count"]});
        let reply =
            across(&cluster, "m", json!({"aggregate_by": extremes, "filters": own_time})).await;
        assert_eq!(
            reply["aggregations"],
            json!({"least": at("001"), "most": at("001700001"), "n": 2})
        );
        let groups = json!({"aggregate_by": {"n": ["Count"]}, "group_by": ["at"]});
        let groups = across(&cluster, "m", groups).await["aggregation_groups"].take();
        let expected = ["0009", "001", "001700001"].map(|it| json!({"at": at(it), "n": 1}));
        assert_eq!(groups, json!(expected));
        for name in ["m-fine", "m-cut"] {
            Table::new(name, 0).until_indexed(&cluster.client(0)).await;
        }
    }
}

#[tokio::test]
async fn exports_copies_and_backups_keep_the_times_and_how_they_compare() {
    let (cluster, folder) = (both_kinds().await, Folder::new());
    let backups = folder.0.path().display();
    tool(&cluster, &format!("backup --to {backups}")).await.ok();
    for kind in ["fine", "cut"] {
        let export = tool(&cluster, &format!("export m-{kind}")).await.ok().stdout;
        tool_with_input(&cluster, &format!("import i-{kind} - --format ndjson"), &export)
            .await
            .ok();
        affected(
            &cluster,
            &format!("c-{kind}"),
            json!({"copy_from_namespace": format!("m-{kind}")}),
        )
        .await;
        Table::new(&format!("m-{kind}"), 0).delete_namespace(&cluster.client(0)).await;
    }
    tool(&cluster, &format!("restore --from {backups} m-fine m-cut")).await.ok();
    for prefix in ["i-", "c-", "m-"] {
        let times = json!(["0009", "001", "001700001"].map(at));
        assert_eq!(found(&cluster, prefix, Value::Null, "at").await, times, "{prefix}");
        let older =
            json!({"delete_by_filter": ["at", "Lt", at("0015")], "schema": {"at": "datetime"}});
        assert_eq!(affected(&cluster, &format!("{prefix}cut"), older.clone()).await, 0, "{prefix}");
        assert_eq!(affected(&cluster, &format!("{prefix}fine"), older).await, 1, "{prefix}");
    }
}

#[tokio::test]
async fn an_import_keeps_a_fine_time_or_else_stops() {
    let cluster = both_kinds().await;
    for (schema, time) in [
        ("datetime", json!("2024-03-02T10:20:30.4560001Z")),
        ("datetime", json!("2024-03-02T10:20:30.4567+01:00")),
        ("[]datetime", json!(["2024-03-02", "2024-03-02T10:20:30,0001"])),
    ] {
        let (name, row) =
            (format!("cut{}", schema.len()), json!({"id": 1, "at": time}).to_string());
        affected(&cluster, &name, json!({"schema": {"at": {"type": schema, "precision": "ms"}}}))
            .await;
        let line = format!("import {name} - --format ndjson");
        tool_with_input(&cluster, &line, &row).await.failed("row 1: `at` has a time finer");
        assert_eq!(Table::new(&name, 0).metadata(&cluster.client(0)).await["approx_row_count"], 0);
    }
    let files = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/files");
    let later = r#"{"id":1,"at":["2024-03-02T10:20:30.456000"]}
        {"id":2,"at":["2024-03-02","2024-03-02T10:20:30,0001"]}"#;
    let folder = Folder::new();
    let csv = save(&folder, "times.csv", "id,at\n1,2024-03-02T10:20:30.4567+01:00\n");
    for (line, input, row) in [
        (&*format!("cut8 {csv}"), "", 1),
        (&format!("cut8 {files}/close.parquet --first-id 0"), "", 1),
        ("cut10 - --format ndjson", later, 2),
    ] {
        let refusal = format!("row {row}: `at` has a time finer");
        tool_with_input(&cluster, &format!("import {line}"), input).await.failed(&refusal);
    }
    let row = json!({"id": 9, "at": at("0000001")}).to_string();
    let line = r#"import new - --format ndjson --schema {"at":"datetime"}"#;
    tool_with_input(&cluster, line, &row).await.ok();
    assert_eq!(found(&cluster, "new", Value::Null, "at").await, json!([at("0000001")]));
    let refining = json!({"schema": {"at": {"precision": "ns"}}});
    assert_eq!(cluster.client(0).write("m-cut", &refining).await.unwrap().status, 400);
}
