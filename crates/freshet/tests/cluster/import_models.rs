//! Imports and exports keep each vector's model and the namespace's metric.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::Child;

use crate::fixture::{BINARY, Cluster, Folder, until_true};
use crate::import_export::{exported, save};
use crate::model_server::{ModelServer, post, vector_of, write};
use crate::tool::{tool, tool_with_input};

const ANEW: &str = r#"--drop-column embed_text --schema {"text":{"embed":"new"}}"#;

/// Makes `m`, whose row 1 has no vector, and gives its export.
async fn create(cluster: &Cluster) -> String {
    let rows = json!([
        {"id": 0, "text": "a", "matter": "x"},
        {"id": 1, "text": "b", "matter": "x", "embed_text": ["Embed", null]},
    ]);
    let schema = json!({"text": {"type": "string", "embed": "old"}});
    let body =
        json!({"schema": schema, "upsert_rows": rows, "distance_metric": "euclidean_squared"});
    write(cluster, "m", body).await;
    tool(cluster, "export m").await.ok().stdout
}

/// Starts a tool whose pipes the test works itself.
fn spawn(cluster: &Cluster, line: &str) -> Child {
    let mut command = tokio::process::Command::new(BINARY);
    command.args(line.split(' ')).env_clear().kill_on_drop(true);
    command.env("FRESHET_URL", cluster.node(0).url()).env("FRESHET_API_KEY", cluster.api_key());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[tokio::test]
async fn no_import_puts_one_models_vectors_under_another() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let embedding = create(&cluster).await;
    tool_with_input(&cluster, &format!("import newer - {ANEW}"), &embedding).await.ok();
    write(&cluster, "m", json!({"schema": {"text": {"embed": null}}})).await;
    let (ended, newer) =
        (tool(&cluster, "export m").await.ok().stdout, exported(&cluster, "newer").await);
    for export in [&embedding, &ended] {
        tool_with_input(&cluster, "import newer -", export).await.failed("`new`");
        assert_eq!(exported(&cluster, "newer").await, newer);
    }
    let without = ["--drop-column text", r#"--schema {"text":{"embed":null}}"#];
    for (n, (export, flags)) in
        [(&ended, "--via log"), (&embedding, without[0]), (&embedding, without[1])]
            .iter()
            .enumerate()
    {
        tool_with_input(&cluster, &format!("import c{n} - {flags}"), export).await.ok();
        let embed = json!({"model": "new", "attribute": "embed_text"});
        let schema = json!({"schema": {"text": {"type": "string", "embed": embed}}});
        let (status, reply) = post(&cluster, &format!("c{n}"), schema).await;
        assert!(
            status == 400 && reply.to_string().contains("vectors of `old`"),
            "{flags}: {reply}"
        );
    }
}

#[tokio::test]
async fn what_others_write_during_an_import_is_embedded() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let export = create(&cluster).await;
    let (start, last_line) = export.trim_end().rsplit_once('\n').unwrap();
    let mut import = spawn(&cluster, "import copy - --batch-bytes 1");
    let mut input = import.stdin.take().unwrap();
    input.write_all(format!("{start}\n").as_bytes()).await.unwrap();
    let patch = json!({"patch_rows": [{"id": 0, "text": "amended"}]});
    until_true("the first row is in", async || {
        post(&cluster, "copy", patch.clone()).await.1["rows_affected"] == 1
    })
    .await;
    input.write_all(last_line.as_bytes()).await.unwrap();
    drop(input);
    assert!(import.wait().await.unwrap().success());
    let vectors =
        exported(&cluster, "copy").await.1.into_iter().map(|mut it| it["embed_text"].take());
    assert_eq!(Vec::from_iter(vectors), [vector_of("old", "amended"), Value::Null]);
}

#[tokio::test]
async fn a_null_vector_stays_null_by_every_way_into_a_new_namespace() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let (export, original) = (create(&cluster).await, exported(&cluster, "m").await);
    tool_with_input(&cluster, "import split- - --namespace-column matter", &export).await.ok();
    assert_eq!(exported(&cluster, "split-x").await, original);
    let path = folder.0.path().join("all").display().to_string();
    tool(&cluster, &format!("export m --to {path}")).await.ok();
    cluster.client(0).delete("m").await.unwrap().ok().unwrap();
    tool(&cluster, &format!("import --all {path}")).await.ok();
    assert_eq!(exported(&cluster, "m").await, original);
    tool_with_input(&cluster, "import m - --skip 1", &export).await.ok();
    assert_eq!(exported(&cluster, "m").await, original);
    tool_with_input(&cluster, "import m -", &export).await.ok();
    assert_eq!(exported(&cluster, "m").await.1[1]["embed_text"], vector_of("old", "b"));
}

#[tokio::test]
async fn vectors_that_are_made_anew_keep_the_metric_unless_another_is_given() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let path = save(&folder, "m.ndjson", create(&cluster).await);
    for (flags, metric) in [
        (format!("--replace {ANEW}"), "euclidean_squared"),
        ("--replace --drop-column embed_text".into(), "euclidean_squared"),
        (format!("--replace {ANEW} --metric cosine_distance"), "cosine_distance"),
        (ANEW.into(), "cosine_distance"),
    ] {
        tool(&cluster, &format!("import m {path} {flags}")).await.ok();
        let schema = exported(&cluster, "m").await.0;
        assert_eq!(schema["embed_text"]["ann"]["distance_metric"], metric, "{flags}");
    }
}

#[tokio::test]
async fn a_metric_for_a_multi_vector_or_a_text_leaves_other_lists_alone() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let row = json!({"id": 1, "text": "a", "tokens": [[1.0, 0.5]], "amounts": [1234567.89, 0.5]});
    for (name, schema) in
        [("tokens", r#"{"tokens":"[][2]f32"}"#), ("embed_text", r#"{"text":{"embed":"old"}}"#)]
    {
        let line = format!("import {name} - --schema {schema} --metric euclidean_squared");
        tool_with_input(&cluster, &line, &row.to_string()).await.ok();
        let (schema, rows) = exported(&cluster, name).await;
        assert_eq!(schema[name]["ann"]["distance_metric"], "euclidean_squared");
        assert_eq!(rows[0]["amounts"], row["amounts"]);
        let export = tool(&cluster, &format!("export {name}")).await.ok().stdout;
        let line = format!("import {name} - --replace --metric cosine_distance");
        tool_with_input(&cluster, &line, &export).await.ok();
        assert_eq!(
            exported(&cluster, name).await.0[name]["ann"]["distance_metric"],
            "cosine_distance"
        );
    }
}

#[tokio::test]
async fn an_export_fails_if_a_vector_gets_another_model_or_a_path_another_type() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let embed = |model: &str| json!({"text": {"type": "string", "embed": {"model": model, "attribute": "v"}}});
    let path = |type_name: Value| json!({"source": {"type": "json", "paths": {"page": type_name}}});
    let cases = [
        (
            "model",
            [embed("old"), json!({"v": {"drop": true}}), embed("new")],
            Some("another model"),
        ),
        (
            "path",
            [path("int".into()), path(Value::Null), path("float".into())],
            Some("another type"),
        ),
        ("ended", [embed("old"), json!({"text": {"embed": null}}), json!({})], None),
    ];
    for (name, [first, changes @ ..], problem) in cases {
        // The first page is more than a pipe holds.
        let rows = Value::from_iter(
            (0..150).map(|id| json!({"id": id, "text": "a", "body": "x".repeat(20_000)})),
        );
        write(&cluster, name, json!({"schema": first, "upsert_rows": rows})).await;
        let mut export = spawn(&cluster, &format!("export {name}"));
        let (mut output, mut text) = (BufReader::new(export.stdout.take().unwrap()), String::new());
        output.read_line(&mut text).await.unwrap();
        for change in changes {
            write(&cluster, name, json!({"schema": change})).await;
        }
        output.read_to_string(&mut text).await.unwrap();
        let ended = export.wait_with_output().await.unwrap();
        let said = String::from_utf8(ended.stderr).unwrap();
        assert_eq!(ended.status.success(), problem.is_none(), "{said}");
        match problem {
            Some(problem) => assert!(said.contains(problem), "{said}"),
            None => {
                tool_with_input(&cluster, "import copy -", &text).await.ok();
                assert!(exported(&cluster, "copy").await == exported(&cluster, name).await);
            }
        }
    }
}

#[tokio::test]
async fn an_import_sends_fewer_rows_to_a_model_that_was_late() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let rows = String::from_iter(
        (0..16).map(|id| format!("{}\n", json!({"id": id, "text": id.to_string()}))),
    );
    let import = async |way: &str| {
        let line = format!(
            r#"import {way} - --via {way} --patience 45 --schema {{"text":{{"embed":"slow"}}}}"#
        );
        tool_with_input(&cluster, &line, &rows).await.ok();
        let rows = exported(&cluster, way).await.1;
        assert_eq!(rows.iter().filter(|it| it["embed_text"].is_array()).count(), 16);
    };
    tokio::join!(import("log"), import("load"));
}
