//! A vector belongs to its row's text and its attribute's model, whatever writers, models and `freshet embed` do.

use std::sync::atomic::Ordering::SeqCst;

use serde_json::{Value, json};

use crate::fixture::{Cluster, Folder, until_true};
use crate::import_export::exported;
use crate::model_server::{ModelServer, post, vector_of, write};
use crate::tool::tool;

fn embedded(model: &str) -> Value {
    json!({"text": {"type": "string", "embed": {"model": model, "attribute": "v", "dtype": "f32"}}})
}

#[tokio::test]
async fn a_row_that_is_read_and_written_back_cannot_keep_its_old_texts_vector() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let rows = json!([{"id": 1, "text": "secret"}]);
    write(&cluster, "m", json!({"schema": embedded("noisy"), "upsert_rows": rows})).await;
    let read = exported(&cluster, "m").await.1.remove(0);
    let with = |text: Value| json!([{"id": 1, "text": text, "v": read["v"], "n": 1}]);
    for (list, text) in
        [("upsert_rows", "x".into()), ("patch_rows", "x".into()), ("upsert_rows", Value::Null)]
    {
        let (status, reply) = post(&cluster, "m", json!({list: with(text)})).await;
        assert!(status == 400 && reply.to_string().contains("its old text"), "{list}: {reply}");
    }
    // The model makes the same of both texts.
    for text in ["secret", "terces"] {
        write(&cluster, "m", json!({"upsert_rows": with(text.into())})).await;
        assert_eq!(Value::from(exported(&cluster, "m").await.1), with(text.into()));
    }
    let own = json!([{"id": 1, "text": "x", "v": [7.0, 8.0, 9.0]}]);
    write(&cluster, "m", json!({"upsert_rows": own})).await;
    assert_eq!(Value::from(exported(&cluster, "m").await.1), own);
}

#[tokio::test]
async fn a_vector_that_is_not_of_its_rows_text_stays_while_that_changes() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    for text in [json!("first"), json!("second"), Value::Null] {
        let rows = json!([{"id": 1, "text": text, "v": [70.0, 80.0, 9.0]}]);
        write(&cluster, "m", json!({"schema": embedded("old"), "upsert_rows": rows})).await;
        let stored = exported(&cluster, "m").await.1.remove(0);
        assert_eq!([&stored["text"], &stored["v"]], [&text, &rows[0]["v"]]);
    }
}

#[tokio::test]
async fn an_export_keeps_a_metric_that_no_vector_has_yet() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let (to, rows) = (folder.0.path().display(), json!([{"id": 1, "text": "a"}]));
    write(&cluster, "m", json!({"upsert_rows": rows, "distance_metric": "euclidean_squared"}))
        .await;
    tool(&cluster, &format!("export --prefix m --to {to}")).await.ok();
    let other = Cluster::start(1, &[]).await;
    tool(&other, &format!("import --all {to}")).await.ok();
    write(&other, "m", json!({"schema": {"v": {"type": "[2]f32", "ann": true, "nullable": true}}}))
        .await;
    assert_eq!(exported(&other, "m").await.0["v"]["ann"]["distance_metric"], "euclidean_squared");
}

#[tokio::test]
async fn a_partial_patch_that_embeds_comes_to_an_end() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &["--backlog-limit", "256KiB"]).await;
    let until_answered = async |body: Value| loop {
        match post(&cluster, "m", body.clone()).await {
            (429, _) => tokio::time::sleep(std::time::Duration::from_millis(100)).await,
            answer => break answer,
        }
    };
    for first in (0..300).step_by(50) {
        let row = |id| json!({"id": id, "text": "a", "body": "x".repeat(1_000)});
        let rows = Value::from_iter((first..first + 50).map(row));
        assert_eq!(
            until_answered(json!({"schema": embedded("noisy"), "upsert_rows": rows})).await.0,
            200
        );
    }
    let last_status = async |patch: Value| {
        let by_filter = json!({"filters": ["id", "Gte", 0], "patch": patch});
        let body = json!({"patch_by_filter": by_filter, "patch_by_filter_allow_partial": true});
        for call in 0..20 {
            let (status, reply) = until_answered(body.clone()).await;
            if reply["rows_remaining"] != true {
                assert!(call > 0, "it was not partial: {reply}");
                return status;
            }
        }
        panic!("it never ends");
    };
    assert_eq!(last_status(json!({"text": "[redacted]"})).await, 200);
    assert!(exported(&cluster, "m").await.1.iter().all(|it| it["v"][0] == 10.0));
    assert_eq!(last_status(json!({"v": ["Embed", "another"]})).await, 400);
}

#[tokio::test]
async fn a_text_that_is_too_long_for_its_model_is_cut_or_refused_but_is_no_outage() {
    let folder = Folder::new();
    let (_, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    let texts = ["a".repeat(900), "b".repeat(1_600), "c".into()];
    let rows =
        Value::from_iter(texts.iter().zip(0..).map(|(it, id)| json!({"id": id, "text": it})));
    for model in ["strict", "curt"] {
        write(&cluster, model, json!({"schema": embedded(model), "upsert_rows": rows})).await;
        let vectors = exported(&cluster, model).await.1.into_iter().map(|mut it| it["v"].take());
        let read = [&texts[0], &texts[1][..900], &texts[2]].map(|it| vector_of(model, it));
        assert_eq!(Vec::from_iter(vectors), read);
    }
    write(&cluster, "m", json!({"upsert_rows": rows})).await;
    tool(&cluster, "embed m --text text --model mute --into v").await.failed("these rows: [1]");
    let has_vector = exported(&cluster, "m").await.1.into_iter().map(|it| it["v"].is_array());
    assert_eq!(Vec::from_iter(has_vector), [true, false, true]);
    let (status, reply) =
        post(&cluster, "n", json!({"schema": embedded("mute"), "upsert_rows": rows})).await;
    assert!(status == 400 && reply.to_string().contains("max_text_bytes"), "{reply}");
}

#[tokio::test]
async fn the_tool_undoes_no_change_that_comes_while_its_patch_is_at_the_model() {
    let folder = Folder::new();
    let (models, cluster) = ModelServer::with_cluster(&folder, &[]).await;
    write(&cluster, "warm", json!({"schema": embedded("new")})).await;
    let amended = json!([{"id": 1, "text": "amended"}]);
    let off = json!({"schema": {"text": {"embed": null}}, "patch_rows": amended});
    let on = json!({"schema": {"text": {"embed": {"model": "new", "attribute": "v"}}}});
    let cases = [
        ("dropped", vec![json!({"schema": {"v": {"drop": true}}})], None),
        ("off", vec![off.clone()], None),
        ("again", vec![off, on], Some(vector_of("new", "amended"))),
    ];
    for (name, changes, expected) in cases {
        write(&cluster, name, json!({"upsert_rows": [{"id": 1, "text": "a"}]})).await;
        let (gate, calls) = (models.gate.write().await, models.calls.load(SeqCst));
        let meddle = async {
            until_true("the patch is at the model", async || models.calls.load(SeqCst) > calls)
                .await;
            for change in changes {
                write(&cluster, name, change).await;
            }
            drop(gate);
        };
        let line = format!("embed {name} --text text --model new --into v");
        let ran = tokio::join!(tool(&cluster, &line), meddle).0;
        let (schema, rows) = exported(&cluster, name).await;
        assert_eq!(ran.succeeded, expected.is_some(), "{ran:?}");
        assert_eq!(schema["text"]["embed"].is_object(), expected.is_some(), "{schema}");
        assert_eq!(rows[0].get("v"), expected.as_ref(), "{name}");
    }
}
