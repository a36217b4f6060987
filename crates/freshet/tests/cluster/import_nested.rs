//! Nested values and widened numbers go into files and come out of them unchanged.

use serde_json::json;

use crate::fixture::{Cluster, Folder};
use crate::import_export::{exported, save};
use crate::tool::{tool, tool_with_input};

/// Made by `make_parquet.py`.
const PARQUET: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/files/nested.parquet");
const FILES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/files");

#[tokio::test]
async fn json_and_widened_numbers_survive_an_export() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let id = "x".repeat(512);
    let first = format!(r#"{{"id":"{id}","n":1,"source":{{"z":1.10,"page":4,"box":[[1],[]]}}}}"#);
    let schema = r#"{"$schema":{"source":{"type":"json","paths":{"page":"int"}}}}"#;
    let second = format!("{schema}\n{}", r#"{"id":"y","n":0.5,"source":[[1,2],[3]]}"#);
    for (name, text) in [("first.jsonl", &first), ("second.jsonl", &second)] {
        tool(&cluster, &format!("import a {}", save(&folder, name, text))).await.ok();
    }
    let export = tool(&cluster, "export a").await.ok().stdout;
    assert!(export.contains(&first.replace(r#""n":1"#, r#""n":1.0"#)), "{export}");
    tool(&cluster, &format!("import b {}", save(&folder, "a.jsonl", &export))).await.ok();
    assert_eq!(tool(&cluster, "export b").await.ok().stdout, export);
    assert_eq!(exported(&cluster, "b").await.0["source"]["paths"], json!({"page": "int"}));
}

#[tokio::test]
async fn the_structs_maps_and_nested_lists_of_parquet_become_json() {
    let cluster = Cluster::start(1, &[]).await;
    tool(&cluster, &format!(r#"import a {PARQUET} --schema {{"text":"json"}}"#)).await.ok();
    let (schema, rows) = exported(&cluster, "a").await;
    let first = json!({
        "id": 1,
        "source": {"page": 4, "title": null, "inner": {"tags": ["a"]}},
        "parties": [{"name": "Ann"}, {"name": "Bo"}],
        "counts": {"a": 1, "b": 2},
        "box": [[0.5, 1.0], []],
        "text": {"a": [1]},
    });
    assert_eq!(rows, [first, json!({"id": 2})]);
    assert!(
        schema.as_object().unwrap().iter().all(|(name, it)| name == "id" || it["type"] == "json")
    );
}

#[tokio::test]
async fn no_struct_of_parquet_passes_for_its_first_list() {
    let cluster = Cluster::start(1, &[]).await;
    let line = format!("import a {FILES}/named.parquet --metric cosine_distance");
    tool(&cluster, &line).await.failed("vector `vector` must be an array");
    tool(&cluster, &format!("{line} --drop-column vector --vector-column points"))
        .await
        .failed("`points`");
    let each = "--flatten --vector-column vector.body --vector-column vector.title";
    tool(&cluster, &format!("{line} {each}")).await.ok();
    let expected = json!({"id": 1, "vector.body": [0.5, 0.25], "vector.title": [7.5, 8.5], "points": [{"x": 0.5, "y": 1.5}]});
    assert_eq!(exported(&cluster, "a").await.1[0], expected);
}

#[tokio::test]
async fn a_declared_column_is_not_flattened_and_keeps_its_digits() {
    let cluster = Cluster::start(1, &[]).await;
    let schema = r#"{"terms":"{}f16","source":{"type":"json","paths":{"page":"int"}}}"#;
    let rows = r#"{"id":1,"terms":{"lease":1.5,"rent":0.5},"source":{"page":4,"fee":-0.50},"meta":{"year":2020},"note":[{"a":1}]}
        {"id":2,"terms":{"rent":2.0},"source":{"page":12345678901234567,"fee":0.00},"meta":{"year":2020}}"#;
    tool(&cluster, &format!("import a {FILES}/declared.parquet --flatten --schema {schema}"))
        .await
        .ok();
    tool_with_input(&cluster, &format!("import b - --flatten --schema {schema}"), rows).await.ok();
    tool_with_input(&cluster, "import c - --flatten", &format!("{{\"$schema\":{schema}}}\n{rows}"))
        .await
        .ok();
    // Now the namespace declares them.
    tool_with_input(&cluster, "import c - --flatten", rows).await.ok();
    for name in ["a", "b", "c"] {
        let export = tool(&cluster, &format!("export {name}")).await.ok().stdout;
        let second = r#"{"id":2,"meta.year":2020,"source":{"page":12345678901234567,"fee":0.00},"terms":{"rent":2.0}}"#;
        let first = r#""source":{"page":4,"fee":-0.50},"terms":{"lease":1.5,"rent":0.5}}"#;
        assert!(export.contains(first) && export.contains(second), "{export}");
        assert_eq!(exported(&cluster, name).await.0["note"]["type"], "json");
    }
}

#[tokio::test]
async fn a_column_that_is_an_object_in_only_some_rows_is_flattened_each_time() {
    let cluster = Cluster::start(1, &[]).await;
    let rows = "{\"id\":1,\"author\":{\"name\":\"A\"}}\n{\"id\":2,\"author\":\"B\"}";
    for _ in 0..2 {
        tool_with_input(&cluster, "import a - --flatten", rows).await.ok();
        let flat = [json!({"id": 1, "author.name": "A"}), json!({"id": 2, "author": "B"})];
        assert_eq!(exported(&cluster, "a").await.1, flat);
    }
}

#[tokio::test]
async fn a_split_import_flattens_nothing_that_its_namespaces_declare() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let row = json!({"id": 1, "matter": "x", "terms": {"rent": 0.5}});
    let (text, flags) = (row.to_string(), "--flatten --namespace-column matter");
    tool_with_input(&cluster, r#"import a-x - --schema {"terms":"{}f16"}"#, &text).await.ok();
    tool_with_input(&cluster, &format!("import a- - {flags}"), &text).await.failed("`terms` whole");
    tool(&cluster, &format!("import a- {} {flags}", save(&folder, "a.jsonl", &text))).await.ok();
    assert_eq!(exported(&cluster, "a-x").await.1, [row]);
}

#[tokio::test]
async fn nanoseconds_inside_a_nested_value_are_times() {
    let cluster = Cluster::start(1, &[]).await;
    tool(&cluster, &format!("import a {FILES}/inner_times.parquet")).await.ok();
    let time = "1970-01-01T00:00:01.000000002Z";
    let event = json!({"count": 1_000_000_002, "at": time, "all": [time], "by": {"7": time}});
    assert_eq!(exported(&cluster, "a").await.1, [json!({"id": 1, "events": [event]})]);
}

#[tokio::test]
async fn a_dropped_field_is_stored_inside_no_list_and_no_declared_object() {
    let cluster = Cluster::start(1, &[]).await;
    let line = "import a - --flatten --drop-column party.ssn";
    let (object, list) = (r#"{"id":1,"party":{"ssn":1}}"#, r#"{"id":2,"party":[{"ssn":2}]}"#);
    tool_with_input(&cluster, line, &format!("{object}\n{list}"))
        .await
        .failed("cannot drop the field");
    let declared = format!(r#"{line} --schema {{"party":"json"}}"#);
    tool_with_input(&cluster, &declared, object).await.failed("cannot drop the field");
    tool(&cluster, "export a").await.failed("no namespace");
}

#[tokio::test]
async fn a_given_path_leaves_an_exports_others() {
    let cluster = Cluster::start(1, &[]).await;
    let file = r#"{"$schema":{"source":{"type":"json","paths":{"page":"int"}}}}
        {"id":1,"source":{"page":4}}"#;
    tool_with_input(
        &cluster,
        r#"import a - --schema {"source":{"paths":{"sealed":"bool"}}}"#,
        file,
    )
    .await
    .ok();
    assert_eq!(
        exported(&cluster, "a").await.0["source"]["paths"],
        json!({"page": "int", "sealed": "bool"})
    );
}

#[tokio::test]
async fn a_column_gets_one_type_in_all_namespaces_or_nothing_is_written() {
    let cluster = Cluster::start(1, &[]).await;
    let import = async |prefix: &str, column: &str, values: [&str; 2]| {
        let row = |matter: usize| {
            let mut row = json!({"id": 1, "matter": matter});
            row[column] = values[matter].parse().unwrap();
            format!("{row}\n")
        };
        let line = format!("import {prefix} - --namespace-column matter");
        tool_with_input(&cluster, &line, &(row(0) + &row(1))).await
    };
    let fitting = [
        ("a", [r#""x""#, r#"{"p":4}"#], "json"),
        ("b", ["[]", "[1]"], "[]int"),
        ("c", ["[1]", "[[1]]"], "json"),
    ];
    for (prefix, values, type_name) in fitting {
        import(prefix, "c", values).await.ok();
        for matter in 0..2 {
            assert_eq!(
                exported(&cluster, &format!("{prefix}{matter}")).await.0["c"]["type"],
                type_name
            );
        }
    }
    for (column, values) in [("c", ["1", r#""x""#]), ("c", ["1", "[1]"]), ("id", ["1", r#""x""#])] {
        import("z", column, values).await.failed("needs one type");
    }
    tool(&cluster, "export z0").await.failed("no namespace");
}

#[tokio::test]
async fn a_large_multi_vector_is_imported_though_its_export_has_more_digits() {
    let cluster = Cluster::start(1, &[]).await;
    // Each number is exported with 16 characters.
    let tokens = vec![format!("[{}]", ["-1e-4"; 128].join(",")); 24_000].join(",");
    let line = r#"import a - --schema {"tokens":"[][128]f16"}"#;
    tool_with_input(&cluster, line, &format!(r#"{{"id":1,"tokens":[{tokens}]}}"#)).await.ok();
    let export = tool(&cluster, "export a").await.ok().stdout;
    assert!(export.len() > 40 << 20, "{}", export.len());
    tool_with_input(&cluster, "import b -", &export).await.ok();
    assert!(tool(&cluster, "export b").await.ok().stdout == export);
}
