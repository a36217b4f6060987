//! A small bucket and a folder of backups that each release wrote, with what that release answered.
//!
//! They have every kind of object but checkpoints, uploads and probes. [`crate::stored_buckets`] has the large segments.
//!
//! To keep a release's, name its program in `FRESHET_RECORD_WITH` and a new folder in
//! `FRESHET_RECORD_RELEASE`. Run the first test, which then waits for receipts to be digested, and move
//! that folder into `fixtures/releases`.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use freshet_local::Client;
use serde_json::{Value, json};

use crate::customer_keys::under;
use crate::fixture::{BINARY, Cluster, Folder, pause, settled, until};
use crate::older_bucket::files;
use crate::table::Table;
use crate::tool::{tool, tool_of_build};
use crate::verify::{keys, plant, read};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/releases");
const RETENTION_SECONDS: u64 = 366 * 86_400;
/// Longer than a receipt is kept whole.
const DIGESTED_AFTER_MS: u64 = 360_000;
const NAMES: [&str; 9] =
    ["acme-cases", "branch", "copy", "empty", "encrypted", "hold", "logged", "restored", "uuids"];
const KEY_FILE: &str = r#"[[key]]
checksum = "7215c00d8412d167"
name = "acme"
sha256 = "082928645f89c5a384667f79ee288da07bc4be1cc3907271d10e0a87c68719ec"
access = "write"
prefixes = ["acme-"]
"#;
const ACME_KEY: &str = "freshet_081f3fa6dea65c8159aee2395485007e79bfdde3c489345e";

fn now_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

/// Rows with a value of every type.
fn cases(ids: std::ops::Range<u64>, version: u64) -> Value {
    let texts =
        ["The tenant terminated the lease.", "A merger under 42 U.S.C. § 1983.", "Négligence"];
    let mut batch = Table::new("", 8).batch(ids, version);
    for row in batch["upsert_rows"].as_array_mut().unwrap() {
        let id = row["id"].as_u64().unwrap();
        let more = json!({
            "text": texts[id as usize % 3], "tags": ["a", format!("t{}", id % 4)], "is_open": id % 2 == 0,
            "amount": id as f64 / 4.0, "balance": 20 - id as i64, "pages": [id, version],
            "decided": format!("2020-01-{:02}T10:00:00Z", 1 + id % 28), "draft": "to be dropped",
            "matter": format!("00000000-0000-4000-8000-{id:012}"),
        });
        row.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    }
    let search = json!({"tokenizer": "legal", "stemming": true, "ascii_folding": true});
    batch["schema"] = json!({
        "vector": {"type": "[8]f16", "ann": true}, "amount": "float", "decided": "datetime", "matter": "uuid",
        "text": {"type": "string", "full_text_search": search, "regex": true},
    });
    batch
}

async fn write(client: &Client, name: &str, body: Value) {
    Table::new(name, 8).write(client, &body).await;
}

async fn set(client: &Client, name: &str, settings: Value) {
    let path = format!("/v1/namespaces/{name}/metadata");
    settled(async || client.send("PATCH", &path, settings.to_string()).await).await.ok().unwrap();
}

/// Every row and setting of `name`, and the answers of its indexes.
async fn answers(client: &Client, name: &str) -> Value {
    let metadata = settled(async || client.metadata(name).await).await.ok().unwrap();
    let mut queries = vec![json!({"rank_by": ["id", "asc"], "include_attributes": true})];
    if metadata["schema"]["text"].is_object() {
        queries.extend([
            json!({"rank_by": ["vector", "ANN", [1, 2, 3, 4, 5, 6, 7, 8]], "filters": ["tags", "Contains", "t1"]}),
            json!({"filters": ["text", "ContainsAllTokens", "terminating leases"]}),
            json!({"filters": ["text", "ContainsTokenSequence", "42 USC 1983"]}),
            json!({"filters": ["text", "Regex", "gligence$"]}),
            json!({"filters": ["And", [["decided", "Gt", "2020-01-20T00:00:00Z"], ["balance", "Lt", 0]]]}),
        ]);
    }
    let mut found = Vec::new();
    for mut query in queries {
        query["top_k"] = json!(1000);
        let mut reply = settled(async || client.query(name, &query).await).await.ok().unwrap();
        for row in reply["rows"].as_array_mut().unwrap() {
            row.as_object_mut().unwrap().remove("$dist");
        }
        found.push(reply["rows"].take());
    }
    let types =
        metadata["schema"].as_object().unwrap().iter().map(|(name, it)| (name, &it["type"]));
    let settings =
        ["read_only", "retention_seconds", "encryption", "branching"].map(|it| &metadata[it]);
    json!({"rows": found, "types": Value::from_iter(types.map(|(name, it)| (name, it.clone()))), "settings": settings})
}

async fn all_answers(client: &Client) -> Value {
    let mut all = json!({});
    for name in NAMES {
        all[name] = answers(client, name).await;
    }
    all
}

/// Indexed namespaces, and what is made from them. Gives the past that is kept.
async fn store_indexed(client: &Client) -> Value {
    let name = "acme-cases";
    write(client, name, cases(0..40, 1)).await;
    set(client, name, json!({"retention_seconds": RETENTION_SECONDS})).await;
    Table::new(name, 8).until_indexed(client).await;
    let seen = Table::new(name, 8).query(client, &json!({"top_k": 1})).await;
    let as_of = &seen["performance"]["last_included_write_at"];
    let past = json!({"as_of": as_of, "rows": answers(client, name).await["rows"]});
    write(client, "hold", json!({"branch_from_namespace": name, "read_only": true})).await;
    write(client, name, cases(30..50, 2)).await;
    write(client, name, json!({"deletes": [0, 1], "schema": {"draft": {"drop": true}}})).await;
    write(client, "branch", json!({"branch_from_namespace": name})).await;
    write(client, "copy", json!({"copy_from_namespace": name})).await;
    set(client, "copy", json!({"read_only": true})).await;

    let mut encrypted = cases(0..6, 1);
    encrypted["encryption"] = under("a-key");
    write(client, "encrypted", encrypted).await;
    let row = json!({"id": "00000000-0000-4000-8000-000000000001", "untyped": []});
    write(client, "uuids", json!({"upsert_rows": [row], "schema": {"id": "uuid"}})).await;
    write(client, "empty", json!({"schema": {"title": "string"}})).await;
    write(client, "deleted", cases(0..6, 1)).await;
    set(client, "deleted", json!({"retention_seconds": RETENTION_SECONDS})).await;
    for name in [name, "hold", "encrypted"] {
        Table::new(name, 8).until_indexed(client).await;
    }
    past
}

/// Applied again, it would bring a deleted row back.
async fn send_keyed_write(client: &Client) {
    let client = client.clone().with_header("idempotency-key", "first");
    until("the keyed write is answered", async || {
        let reply = client.write("logged", &cases(0..30, 1)).await.ok()?;
        (reply.status < 429 || reply.headers.contains_key("x-should-retry")).then_some(())
    })
    .await;
}

/// Has `binary` fill `folder` with a `bucket`, its `backups` and their `answers.json`.
async fn record(binary: &str, folder: &Path, wait_ms: u64) {
    std::fs::create_dir_all(folder).unwrap();
    std::fs::write(folder.join("keys.toml"), KEY_FILE).unwrap();
    let key_file = format!("--keys-file={}", folder.join("keys.toml").display());
    let flags = ["--grace=200", "--audit=deletions", "--audit-log=bucket", &key_file];
    let cluster = Cluster::start_build(binary, None, 1, &flags).await;
    let (client, backups) = (cluster.client(0), folder.join("backups"));
    let run = async |line: String| tool_of_build(binary, &cluster, &line, "").await.ok().stdout;
    let past = store_indexed(&client).await;
    run(format!("backup --to {} --rekey *=default", backups.display())).await;
    run(format!("restore --from {} acme-cases --as restored", backups.display())).await;
    let deleted = answers(&client, "deleted").await;
    Table::new("deleted", 8).delete_namespace(&client).await;
    pause(wait_ms).await;

    // The rest stays in the log, over two epochs. An orderly stop also saves the usage.
    cluster.indexer(0).kill().await;
    cluster.node(0).terminate().await;
    cluster.node(0).start().await.unwrap();
    send_keyed_write(&client).await;
    cluster.node(0).restart().await.unwrap();
    write(&client, "logged", json!({"deletes": [3], "patch_rows": [{"id": 4, "version": 2}]}))
        .await;
    write(&client, "branch", cases(45..55, 3)).await;
    run(format!("backup --to {} --rekey *=default", backups.display())).await;
    let answers = json!({
        "recorded_at": now_seconds(), "namespaces": all_answers(&client).await, "past": past, "deleted": deleted,
    });
    cluster.node(0).kill().await;
    // Its last requests may be on their way to the bucket.
    pause(2_000).await;
    assert!(keys(&cluster, "namespaces/logged/segments/").await.is_empty());
    std::fs::write(folder.join("answers.json"), answers.to_string()).unwrap();
    for key in keys(&cluster, "").await {
        let path = folder.join("bucket").join(key.strip_prefix("freshet/").unwrap());
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, read(&cluster, &key).await).unwrap();
    }
}

async fn check_answers(client: &Client, recorded: &Value) {
    for name in NAMES {
        assert_eq!(answers(client, name).await, recorded["namespaces"][name], "{name}");
    }
    let listed = settled(async || client.get("/v1/namespaces").await).await.ok().unwrap();
    assert_eq!(listed["namespaces"], json!(NAMES.map(|name| json!({"id": name}))));
}

/// No retention is longer than a year. After that, `verify` is all that reads the restore points.
async fn check_past(client: &Client, recorded: &Value) {
    let since = recorded["recorded_at"].as_u64().unwrap();
    if !(since..since + RETENTION_SECONDS - 86_400).contains(&now_seconds()) {
        return;
    }
    let source = json!({"source_namespace": "acme-cases", "as_of": recorded["past"]["as_of"]});
    write(client, "earlier", json!({"branch_from_namespace": source})).await;
    assert_eq!(answers(client, "earlier").await["rows"], recorded["past"]["rows"]);
    let undelete = async || client.send("POST", "/v1/namespaces/deleted/undelete", "{}").await;
    settled(undelete).await.ok().unwrap();
    assert_eq!(answers(client, "deleted").await, recorded["deleted"]);
}

async fn serve_bucket(folder: &Path, recorded: &Value) {
    let key_file = format!("--keys-file={}", folder.join("keys.toml").display());
    let (cluster, bucket) = (Cluster::start(1, &[&key_file]).await, folder.join("bucket"));
    cluster.node(0).kill().await;
    cluster.indexer(0).kill().await;
    for key in keys(&cluster, "").await {
        plant(&cluster, &key, None).await;
    }
    for path in files(&bucket) {
        let key =
            format!("/_control/objects/freshet/{}", path.strip_prefix(&bucket).unwrap().display());
        cluster
            .control()
            .send("PUT", &key, std::fs::read(path).unwrap())
            .await
            .unwrap()
            .ok()
            .unwrap();
    }
    tool(&cluster, "verify").await.ok();
    for records in ["audit", "usage --by namespace"] {
        let printed = tool(&cluster, &format!("{records} --from 2020-01-01 --to 2100-01-01")).await;
        assert!(printed.ok().stdout.contains("acme-cases"), "{records}");
    }
    cluster.node(0).start().await.unwrap();
    let client = cluster.client(0);
    send_keyed_write(&client).await;
    check_answers(&client, recorded).await;
    let acme = Client::new(&cluster.node(0).url())
        .with_header("authorization", &format!("Bearer {ACME_KEY}"));
    assert_eq!(
        answers(&acme, "acme-cases").await["rows"],
        recorded["namespaces"]["acme-cases"]["rows"]
    );

    tool(&cluster, "features --enable format-9").await.ok();
    cluster.indexer(0).start().await.unwrap();
    for name in NAMES {
        Table::new(name, 8).until_indexed(&client).await;
    }
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    check_answers(&client, recorded).await;
    check_past(&client, recorded).await;
    tool(&cluster, "verify").await.ok();
}

async fn restore_backups(folder: &Path, recorded: &Value) {
    let (cluster, copy, backups) =
        (Cluster::start(1, &[]).await, Folder::new(), folder.join("backups"));
    for path in files(&backups) {
        let to = copy.0.path().join(path.strip_prefix(&backups).unwrap());
        std::fs::create_dir_all(to.parent().unwrap()).unwrap();
        std::fs::copy(path, to).unwrap();
    }
    tool(&cluster, &format!("restore --from {}", copy.0.path().display())).await.ok();
    check_answers(&cluster.client(0), recorded).await;
    tool(&cluster, "verify").await.ok();
}

async fn open_whole(folder: &Path) {
    let recorded = std::fs::read(folder.join("answers.json")).unwrap();
    let recorded = serde_json::from_slice(&recorded).unwrap();
    tokio::join!(serve_bucket(folder, &recorded), restore_backups(folder, &recorded));
}

#[tokio::test]
async fn the_bucket_and_the_backups_of_this_build_open_whole() {
    let binary = std::env::var("FRESHET_RECORD_WITH").unwrap_or(BINARY.into());
    let scratch = Folder::new();
    let (folder, wait_ms) = match std::env::var("FRESHET_RECORD_RELEASE") {
        Ok(release) => (release.into(), DIGESTED_AFTER_MS),
        Err(_) => (scratch.0.path().join("release"), 0),
    };
    assert!(!folder.exists(), "a release's objects are never written anew");
    record(&binary, &folder, wait_ms).await;
    open_whole(&folder).await;
}

#[tokio::test]
async fn the_bucket_and_the_backups_of_every_release_open_whole() {
    let releases = std::fs::read_dir(FOLDER).unwrap().map(|it| it.unwrap().path());
    let opened = releases.map(async |folder| open_whole(&folder).await);
    assert!(futures::future::join_all(opened).await.len() >= 3);
}
