//! Nested values and widened numbers go into files and come out of them unchanged.

use serde_json::json;

use crate::fixture::{Cluster, Folder};
use crate::import_export::{exported, save};
use crate::tool::tool;

/// Made by `make_parquet.py`.
const PARQUET: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/files/nested.parquet");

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
