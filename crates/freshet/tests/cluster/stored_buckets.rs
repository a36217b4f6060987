//! Whole buckets that each stored format left behind, which every later build must serve.
//!
//! To keep a new format's, name a new folder of `fixtures/stored` in `FRESHET_RECORD_BUCKET`, and
//! run these tests. `FRESHET_RECORD_WITH` names the build that writes it, if it is not this one.

use std::collections::BTreeMap;
use std::path::Path;

use freshet_local::Client;
use serde_json::{Value, json};

use crate::fixture::{BINARY, Cluster, Folder, settled, until_true};
use crate::older_bucket::files;
use crate::table::{Table, versions};
use crate::tool::tool;
use crate::verify::{final_status, keys, plant, read};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/stored");
/// Enough that a search goes by the rows' codes.
const ROWS: u64 = 4500;
/// Enough that a segment has a sieve.
const WIDE_DIMENSIONS: usize = 72;
const TEXTS: [&str; 3] = [
    "The tenant terminated the lease under 42 U.S.C. § 1983.",
    "Termination of the merger needs the approval of the S.E.C.",
    "Neither party is liable for negligence.",
];

type Objects = BTreeMap<String, Vec<u8>>;

fn batch_with_text(table: &Table, ids: std::ops::Range<u64>, version: u64) -> Value {
    let mut batch = table.batch(ids, version);
    for row in batch["upsert_rows"].as_array_mut().unwrap() {
        row["text"] = json!(TEXTS.get(row["id"].as_u64().unwrap() as usize % 10));
    }
    let search = json!({"tokenizer": "legal", "stemming": true});
    batch["schema"] = json!({
        "vector": {"type": format!("[{}]f16", table.dimensions), "ann": true},
        "text": {"type": "string", "full_text_search": search},
    });
    batch
}

async fn upsert(table: &Table, client: &Client, ids: std::ops::Range<u64>, version: u64) {
    table.write(client, &batch_with_text(table, ids, version)).await;
}

/// A sieve and an index of trigrams.
async fn store_wide(client: &Client) {
    let wide = Table::new("wide", WIDE_DIMENSIONS);
    let mut batch = batch_with_text(&wide, 0..ROWS, 1);
    batch["schema"]["text"]["regex"] = json!(true);
    wide.write(client, &batch).await;
    wide.until_indexed(client).await;
}

/// A branch that was made as a hold, and a restored namespace, which has a life of its own.
async fn store_lives(cluster: &Cluster, source: &str) {
    let hold = json!({"branch_from_namespace": source, "read_only": true});
    Table::new("kept-hold", 24).write(&cluster.client(0), &hold).await;
    let folder = Folder::new();
    let folder = folder.0.path().display();
    tool(cluster, &format!("backup --to {folder} {source}")).await.ok();
    tool(cluster, &format!("restore --from {folder} {source} --as kept-restored")).await.ok();
}

async fn check_lives(client: &Client) {
    for name in ["kept-hold", "kept-restored"] {
        let mut table = Table::new(name, 24);
        table.expect(0..30, 1);
        check_table(client, &table).await;
    }
}

/// Segments, an unindexed tail that hides some of their rows, a read-only branch and a deleted name.
async fn store_with(binary: &str) -> Objects {
    let cluster = Cluster::start_build(binary, None, 1, &["--grace=200"]).await;
    let (client, cases) = (cluster.client(0), Table::new("cases", 24));
    upsert(&cases, &client, 0..ROWS, 1).await;
    store_wide(&client).await;
    cases.until_indexed(&client).await;
    let is_collected = async || keys(&cluster, "namespaces/cases/log/").await.is_empty();
    until_true("the log is collected", is_collected).await;

    let mut source = Table::new("deleted", 24);
    upsert(&source, &client, 0..30, 1).await;
    Table::new("held", 24).write(&client, &json!({"branch_from_namespace": "deleted"})).await;
    let hold = json!({"read_only": true}).to_string();
    let send_hold =
        async || client.send("PATCH", "/v1/namespaces/held/metadata", hold.clone()).await;
    settled(send_hold).await.ok().unwrap();
    store_lives(&cluster, "deleted").await;
    source.delete_namespace(&client).await;

    cluster.indexer(0).kill().await;
    upsert(&cases, &client, ROWS - 20..ROWS + 20, 2).await;
    cases.write(&client, &json!({"deletes": [0, 1, 2]})).await;
    cluster.node(0).kill().await;
    // Its last requests may be on their way to the bucket.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let mut objects = Objects::new();
    for key in keys(&cluster, "").await {
        objects.insert(key.strip_prefix("freshet/").unwrap().into(), read(&cluster, &key).await);
    }
    objects
}

async fn check_table(client: &Client, table: &Table) {
    table.assert_rows(&table.export(client).await);
    for (words, texts) in [("42 USC 1983", 0..1), ("terminating", 0..2), ("negligence", 2..3)] {
        let filter = json!(["text", "ContainsTokenSequence", words]);
        let query = json!({"top_k": ROWS, "filters": filter, "include_attributes": ["version"]});
        let mut expected = table.rows.clone();
        expected.retain(|id, _| texts.contains(&(id % 10)));
        assert_eq!(versions(&table.query(client, &query).await), expected, "{words}");
    }
    let sample = json!({"top_k": 20, "include_attributes": ["vector"]});
    let (mut found, mut sought) = (0, 0);
    for row in table.query(client, &sample).await["rows"].as_array().unwrap() {
        let nearest = async |method: &str| {
            let query: Value = json!({
                "rank_by": ["vector", method, row["vector"]], "top_k": 10,
                "filters": ["version", "Gte", 1], "include_attributes": ["version"],
            });
            versions(&table.query(client, &query).await)
        };
        let (approximate, exact) = (nearest("ANN").await, nearest("kNN").await);
        assert!(approximate.contains_key(&row["id"].as_u64().unwrap()), "{row}");
        found += exact.keys().filter(|id| approximate.contains_key(id)).count();
        sought += exact.len();
    }
    assert!(sought == 200 && found >= 190, "{}: recall is {found} of {sought}", table.name);
}

async fn check_wide(client: &Client) {
    let mut wide = Table::new("wide", WIDE_DIMENSIONS);
    wide.expect(0..ROWS, 1);
    check_table(client, &wide).await;
    let filter = json!(["text", "Regex", "[Tt]erminat(ed|ion)"]);
    let query = json!({"top_k": ROWS, "filters": filter, "include_attributes": ["version"]});
    wide.rows.retain(|id, _| id % 10 < 2);
    assert_eq!(versions(&wide.query(client, &query).await), wide.rows);
}

async fn check(client: &Client, has_wide: bool) {
    if has_wide {
        check_wide(client).await;
    }
    let (mut cases, mut held) = (Table::new("cases", 24), Table::new("held", 24));
    cases.expect(3..ROWS, 1);
    cases.expect(ROWS - 20..ROWS + 20, 2);
    held.expect(0..30, 1);
    check_table(client, &cases).await;
    assert!(settled(async || client.delete("held").await).await.ok().is_err());
    check_table(client, &held).await;
    assert_eq!(final_status(client, "deleted").await, 404);
}

/// As it is, and then with every feature on and the tail indexed.
async fn serve_whole(objects: Objects) {
    // The earlier buckets were recorded without these.
    let has_lives = objects.contains_key("heads/kept-hold");
    let has_wide = objects.contains_key("heads/wide");
    let cluster = Cluster::start(1, &[]).await;
    cluster.node(0).kill().await;
    cluster.indexer(0).kill().await;
    for (key, body) in objects {
        plant(&cluster, &format!("freshet/{key}"), Some(body)).await;
    }
    tool(&cluster, "verify").await.ok();
    cluster.node(0).start().await.unwrap();
    let client = cluster.client(0);
    check(&client, has_wide).await;

    let listed = tool(&cluster, "features").await.ok().stdout;
    assert!(listed.contains("format-7: on"), "{listed}");
    tool(&cluster, "features --enable format-9").await.ok();
    cluster.indexer(0).start().await.unwrap();
    Table::new("cases", 24).until_indexed(&client).await;
    check(&client, has_wide).await;
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    check(&client, has_wide).await;
    if has_lives {
        check_lives(&client).await;
    }
    tool(&cluster, "verify").await.ok();
}

#[tokio::test]
async fn the_bucket_of_a_killed_cluster_of_this_build_is_served_whole() {
    let binary = std::env::var("FRESHET_RECORD_WITH").unwrap_or(BINARY.into());
    let objects = store_with(&binary).await;
    if let Ok(format) = std::env::var("FRESHET_RECORD_BUCKET") {
        let folder = Path::new(FOLDER).join(format);
        assert!(!folder.exists(), "a stored format is never written anew");
        for (key, body) in &objects {
            std::fs::create_dir_all(folder.join(key).parent().unwrap()).unwrap();
            std::fs::write(folder.join(key), body).unwrap();
        }
    }
    serve_whole(objects).await;
}

#[tokio::test]
async fn the_bucket_of_every_stored_format_is_served_whole() {
    let formats = std::fs::read_dir(FOLDER).unwrap().map(|format| {
        let folder = format.unwrap().path();
        let key = |path: &Path| path.strip_prefix(&folder).unwrap().display().to_string();
        serve_whole(files(&folder).iter().map(|it| (key(it), std::fs::read(it).unwrap())).collect())
    });
    assert!(!futures::future::join_all(formats).await.is_empty());
}
