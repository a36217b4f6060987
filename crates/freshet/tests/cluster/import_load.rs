//! `freshet import` as a bulk load: when it is one, and what becomes of it amid writers, deletions and failures.

use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::access::{Tenants, send};
use crate::fixture::{Cluster, Folder, gauge, until_true};
use crate::import_export::{exported, save};
use crate::proxy::{Forgery, Proxy};
use crate::table::Table;
use crate::tool::{tool, tool_with_input};

/// So many rows go one at a time that the load is still running when a test acts.
const SLOWLY: &str = "--batch-bytes 1 --concurrency 1";

fn lines(rows: impl IntoIterator<Item = Value>) -> String {
    rows.into_iter().map(|row| format!("{row}\n")).collect()
}

fn numbered(version: u64) -> String {
    lines((0..1_500).map(|id| json!({"id": id, "version": version})))
}

/// Waits until a load of `m` has staged some parts.
async fn until_staged(cluster: &Cluster) {
    let before = cluster.stored_bytes("m").await;
    until_true("parts are staged", async || cluster.stored_bytes("m").await > before + 2_000).await;
}

async fn write(cluster: &Cluster, body: Value) {
    Table::new("m", 0).write(&cluster.client(0), &body).await;
}

#[tokio::test]
async fn a_load_gives_what_the_log_gives_whatever_repeats_or_widens() {
    let (cluster, folder) =
        (Cluster::start(2, &["--backlog-limit", "256KiB"]).await, Folder::new());
    let row = |n: u64| {
        let weight = if n == 2_500 { json!(0.5) } else { json!(n) };
        let tags = if n < 900 { json!([]) } else { json!(["a"]) };
        json!({"id": n * 7 % 1_700, "vector": [1, n], "weight": weight, "tags": tags, format!("c{}", n / 1_000): n})
    };
    save(&folder, "a.ndjson", lines((0..2_000).map(row)));
    save(&folder, "b.ndjson", lines((2_000..4_000).map(row)));
    let flags =
        format!("{} --metric euclidean_squared --batch-bytes 9000", folder.0.path().display());
    for way in ["load", "log"] {
        let ran = tool(&cluster, &format!("import {way} {flags} --via {way}")).await.ok();
        assert!(
            ran.stderr.contains("imported 4,000 rows") && ran.stderr.contains("at least 2300"),
            "{ran:?}"
        );
    }
    assert_eq!(exported(&cluster, "load").await, exported(&cluster, "log").await);
    tool(&cluster, "verify").await.ok();
    tool(&cluster, &format!("import load {flags} --via load")).await.failed("has rows");
}

#[tokio::test]
async fn a_large_import_is_a_load_by_default_and_goes_through_the_log_if_another_writes() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let rows = (0..340).map(|id| json!({"id": id, "meta": {"text": "x".repeat(100_000)}}));
    let path = save(&folder, "rows.ndjson", lines(rows));
    tool(&cluster, &format!("import alone {path}")).await.ok();
    let loads = r#"freshet_jobs_total{work="load",outcome="done"}"#;
    assert!(gauge(&cluster.client(0), loads).await > Some(0.0));

    let other = async {
        until_staged(&cluster).await;
        write(&cluster, json!({"upsert_rows": [{"id": 1_000}]})).await;
    };
    let import = format!("import m {path} --batch-bytes 400000 --concurrency 1");
    let (ran, ()) = tokio::join!(tool(&cluster, &import), other);
    assert!(ran.ok().stderr.contains("through the log instead"));
    assert_eq!(Table::new("m", 0).metadata(&cluster.client(0)).await["approx_row_count"], 341);
}

#[tokio::test]
async fn a_load_that_was_killed_is_taken_up_unless_its_input_has_changed() {
    for version in [1, 2] {
        let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
        let import = format!("import m {} --via load", save(&folder, "rows.ndjson", numbered(1)));
        let slowly = format!("{import} {SLOWLY}");
        tokio::select! {
            biased;
            () = until_staged(&cluster) => {}
            ran = tool(&cluster, &slowly) => panic!("it was not killed: {ran:?}"),
        }
        save(&folder, "rows.ndjson", numbered(version));
        let ran = tool(&cluster, &format!("{import} --batch-bytes 1")).await.ok();
        assert!(ran.stderr.contains("going on with a load"), "{ran:?}");
        assert_eq!(ran.stderr.contains("the input has changed"), version == 2, "{ran:?}");
        assert_eq!(lines(exported(&cluster, "m").await.1), numbered(version));
    }
}

#[tokio::test]
async fn a_replacement_takes_all_of_the_rows_and_the_schema_or_changes_nothing() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    write(&cluster, json!({"upsert_rows": [{"id": "a", "version": "first"}]})).await;
    let before = exported(&cluster, "m").await;
    let bad = numbered(1) + &lines([json!({"id": 9, "version": "last"})]);
    tool_with_input(&cluster, "import m - --replace --batch-bytes 999", &bad)
        .await
        .failed("has type");
    tool_with_input(&cluster, "import m - --replace", "\n").await.failed("has no rows");
    let schema = lines([json!({"$schema": {"title": "string"}})]);
    tool_with_input(&cluster, "import m - --replace", &schema).await.failed("has no rows");
    assert_eq!(exported(&cluster, "m").await, before);

    let import = format!("import m {} --replace", save(&folder, "rows.ndjson", numbered(1)));
    let other = async {
        until_staged(&cluster).await;
        write(&cluster, json!({"upsert_rows": [{"id": "b"}]})).await;
    };
    let slowly = format!("{import} {SLOWLY}");
    tokio::join!(tool(&cluster, &slowly), other).0.failed("has been written to");
    assert_eq!(exported(&cluster, "m").await.1.len(), 2);
    tool(&cluster, &import).await.ok();
    assert_eq!(lines(exported(&cluster, "m").await.1), numbered(1));
}

#[tokio::test]
async fn a_write_while_a_replacement_waits_for_its_first_row_refuses_it() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    write(&cluster, json!({"upsert_rows": [{"id": 1}]})).await;
    let path = folder.0.path().join("rows.ndjson");
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let other = async {
        // This returns once the import has opened the pipe.
        let mut pipe = tokio::fs::File::options().write(true).open(&path).await.unwrap();
        write(&cluster, json!({"upsert_rows": [{"id": 2}]})).await;
        pipe.write_all(b"{\"id\": 3}\n").await.unwrap();
        pipe.flush().await.unwrap();
    };
    let import = format!("import m {} --replace", path.display());
    tokio::join!(tool(&cluster, &import), other).0.failed("has been written to");
    assert_eq!(exported(&cluster, "m").await.1.len(), 2);
}

#[tokio::test]
async fn an_erasure_finds_a_first_load_and_ends_it() {
    let cluster = Cluster::start(1, &["--grace", "1s", "--purge-within", "20s"]).await;
    let folder = Folder::new();
    let import =
        format!("import m {} --via load {SLOWLY}", save(&folder, "rows.ndjson", numbered(1)));
    let erasure = async {
        until_staged(&cluster).await;
        tool(&cluster, "erase --prefix m").await.ok()
    };
    let (imported, erased) = tokio::join!(tool(&cluster, &import), erasure);
    imported.failed("deleted or purged");
    assert!(erased.stdout.contains("erased m"), "{erased:?}");
    assert!(cluster.objects("namespaces/m/staged/").await.unwrap().is_empty());
}

#[tokio::test]
async fn a_load_begins_again_after_its_owner_is_killed() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let path = save(&folder, "rows.ndjson", numbered(1));
    let import = format!("import m {path} --via load --batch-bytes 400 --concurrency 1");
    let failure = async {
        until_staged(&cluster).await;
        cluster.restart_nodes(|_| {}).await;
    };
    let (ran, ()) = tokio::join!(tool(&cluster, &import), failure);
    assert!(ran.ok().stderr.contains("beginning again"));
    assert_eq!(lines(exported(&cluster, "m").await.1), numbered(1));
}

#[tokio::test]
async fn a_load_keeps_to_the_rights_and_the_quotas_of_its_key() {
    let tenants = Tenants::start().await;
    let limits = "--no-delete --max-namespaces 1 --max-namespace-bytes 100";
    let acme = tenants
        .client(0, &tenants.mint(&format!("acme --access write --prefix acme- {limits}")).await);
    let reader = tenants.client(0, &tenants.mint("reader --access read --prefix acme-").await);
    let post = async |client, name: &str, body: Value| {
        let reply =
            send(client, "POST", &format!("/v2/namespaces/{name}"), &body.to_string()).await;
        (reply.status, serde_json::from_slice::<Value>(&reply.body).unwrap())
    };
    let begin = json!({"load": {"step": "begin"}});
    assert_eq!(post(&reader, "acme-a", begin.clone()).await.0, 403);
    assert_eq!(post(&acme, "rival-a", begin.clone()).await.0, 403);
    assert_eq!(
        post(&acme, "acme-a", json!({"load": {"step": "begin", "replace": true}})).await.0,
        403
    );

    let id = post(&acme, "acme-a", begin.clone()).await.1["load"]["id"].take();
    for (start, status) in [(2, 200), (1, 403)] {
        let step = json!({"step": "stage", "id": id, "start": start, "end": start + 1});
        let part = json!({"load": step, "upsert_rows": [{"id": 1, "text": "x".repeat(200)}]});
        assert_eq!(post(&acme, "acme-a", part).await.0, status);
    }
    post(&acme, "acme-a", json!({"load": {"step": "abort", "id": id}})).await;

    let mut commits = Vec::new();
    for name in ["acme-a", "acme-b"] {
        let id = post(&acme, name, begin.clone()).await.1["load"]["id"].take();
        let part = |at: u64| {
            let step = json!({"step": "stage", "id": id, "start": at, "end": at + 1});
            json!({"load": step, "upsert_rows": [{"id": at, "text": "x".repeat(200)}]})
        };
        assert_eq!(post(&acme, name, part(0)).await.0, 200);
        assert!(post(&acme, name, part(1)).await.1.to_string().contains("max_namespace_bytes"));
        let finish = json!({"load": {"step": "finish", "id": id, "end": 1}});
        until_true("it is indexed", async || {
            post(&acme, name, finish.clone()).await.1["load"]["ready"] == true
        })
        .await;
        commits.push(json!({"load": {"step": "commit", "id": id}}));
    }
    let (status, reply) = post(&acme, "acme-a", commits[0].clone()).await;
    let rival = tenants.client(0, &tenants.mint("rival --access write --prefix rival-").await);
    let same = json!({"upsert_rows": [{"id": 0, "text": "x".repeat(200)}]});
    assert_eq!(
        (status, &reply["billing"]),
        (200, &post(&rival, "rival-a", same).await.1["billing"])
    );
    assert!(
        post(&acme, "acme-b", commits[1].clone()).await.1.to_string().contains("max_namespaces")
    );
}

#[tokio::test]
async fn an_exported_null_vector_is_not_embedded_but_a_dropped_one_is() {
    let (folder, store) = (Folder::new(), crate::server::Server::start().await);
    let model = Proxy::start(&store.at("models").endpoint).await;
    let body = r#"{"data": [{"index": 0, "embedding": [1, 2]}]}"#;
    model.forge("POST /embed", Forgery { status: 200, headers: "", body });
    let models =
        save(&folder, "models.toml", format!("[embedding.small]\nurl = \"{}/embed\"\n", model.url));
    let cluster = Cluster::start(1, &["--models", &models]).await;
    let schema = json!({"text": {"type": "string", "embed": "small"}});
    write(&cluster, json!({"upsert_rows": [{"id": 1, "text": "a"}], "schema": schema})).await;
    let embedded = exported(&cluster, "m").await;
    let path = save(&folder, "m.ndjson", tool(&cluster, "export m").await.ok().stdout);
    write(&cluster, json!({"patch_rows": [{"id": 1, "embed_text": null}]})).await;
    let (text, original) =
        (tool(&cluster, "export m").await.ok().stdout, exported(&cluster, "m").await);
    assert_ne!(original, embedded);
    for way in ["log", "load"] {
        tool_with_input(&cluster, &format!("import {way} - --via {way}"), &text).await.ok();
        assert_eq!(exported(&cluster, way).await, original);
    }
    tool(&cluster, &format!("import anew {path} --drop-column embed_text")).await.ok();
    assert_eq!(exported(&cluster, "anew").await.1, embedded.1);
    let other = r#"--schema {"text":{"type":"string","embed":"large"}}"#;
    tool(&cluster, &format!("import m {path} --replace {other}"))
        .await
        .failed("--drop-column embed_text");
}

#[tokio::test]
async fn embedding_fails_if_its_namespace_is_replaced_meanwhile() {
    let (folder, store) = (Folder::new(), crate::server::Server::start().await);
    let model = Proxy::start(&store.at("models").endpoint).await;
    let body = r#"{"data": [{"index": 0, "embedding": [1, 2]}]}"#;
    model.forge("POST /embed", Forgery { status: 200, headers: "", body });
    let models = format!("[embedding.small]\nurl = \"{}/embed\"\n", model.url);
    let cluster = Cluster::start(1, &["--models", &save(&folder, "models.toml", models)]).await;
    let rows = lines((0..5_000).map(|id| json!({"id": id, "text": "a"})));
    tool_with_input(&cluster, "import m -", &rows).await.ok();
    let replace = async {
        until_true("rows are being embedded", async || model.forged() > 3).await;
        assert_eq!(send(&cluster.client(0), "DELETE", "/v2/namespaces/m", "").await.status, 200);
        write(&cluster, json!({"upsert_rows": [{"id": 0, "text": "b"}]})).await;
    };
    let embed = "embed m --text text --model small --into new --batch-rows 1 --concurrency 1";
    tokio::join!(tool(&cluster, embed), replace).0.failed("stopped after");
}

#[tokio::test]
async fn a_key_that_may_not_delete_cannot_commit_another_keys_replacement() {
    let tenants = Tenants::start().await;
    let full = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    let adding = tenants
        .client(1, &tenants.mint_as_given("adding --tenant acme --access write --no-delete").await);
    let post = async |client, path: &str, body: Value| {
        let reply =
            send(client, "POST", &format!("/v2/namespaces/m{path}"), &body.to_string()).await;
        (reply.status, serde_json::from_slice::<Value>(&reply.body).unwrap())
    };
    post(&full, "", json!({"upsert_rows": [{"id": 1}]})).await;
    let id =
        post(&full, "", json!({"load": {"step": "begin", "replace": true}})).await.1["load"]["id"]
            .take();
    let part = json!({"step": "stage", "id": id, "start": 0, "end": 1});
    post(&full, "", json!({"load": part, "upsert_rows": [{"id": 2}]})).await;
    let finish = json!({"load": {"step": "finish", "id": id, "end": 1}});
    until_true("it is indexed", async || {
        post(&full, "", finish.clone()).await.1["load"]["ready"] == true
    })
    .await;
    for (client, status, left) in [(&adding, 403, 1), (&full, 200, 2)] {
        let commit = json!({"load": {"step": "commit", "id": id}}).to_string();
        let keyed = client.clone().with_header("idempotency-key", "one");
        assert_eq!(send(&keyed, "POST", "/v2/namespaces/m", &commit).await.status, status);
        assert_eq!(
            post(client, "/query", json!({"limit": 9})).await.1["rows"],
            json!([{"id": left}])
        );
    }
}
