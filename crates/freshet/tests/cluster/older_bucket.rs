//! A bucket that the build of commit 2dae3d4 left behind when it was killed, and what it answered.
//!
//! It has segments, a log tail over two epochs with seals and a compressed entry, receipts, a branch,
//! a read-only namespace and a deleted one. Never write it anew: no later build could.

use std::path::{Path, PathBuf};

use freshet_local::Client;
use serde_json::{Value, json};

use crate::fixture::{Cluster, settled, until};
use crate::table::Table;
use crate::tool::tool;
use crate::verify::{final_status, plant};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/bucket-2dae3d4");
const RECORD: &str = include_str!("../fixtures/bucket-2dae3d4.json");

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn recorded(list: &str) -> Vec<Value> {
    serde_json::from_str::<Value>(RECORD).unwrap()[list].as_array().unwrap().clone()
}

/// With no process running.
async fn older_cluster() -> Cluster {
    let cluster = Cluster::start(1, &[]).await;
    cluster.node(0).kill().await;
    cluster.indexer(0).kill().await;
    for path in files(Path::new(FOLDER)) {
        let key = format!("freshet/{}", path.strip_prefix(FOLDER).unwrap().display());
        plant(&cluster, &key, Some(std::fs::read(&path).unwrap())).await;
    }
    cluster
}

async fn check_answers(client: &Client) {
    for case in recorded("answers") {
        let name = case["namespace"].as_str().unwrap();
        let reply = settled(async || client.query(name, &case["query"]).await).await;
        let mut body = if reply.status == 404 { Value::Null } else { reply.ok().unwrap() };
        for row in body["rows"].as_array_mut().into_iter().flatten() {
            row.as_object_mut().unwrap().remove("$dist");
        }
        assert_eq!(body.get("aggregations").unwrap_or(&body["rows"]), &case["answer"], "{case}");
    }
    let listed = settled(async || client.get("/v1/namespaces").await).await.ok().unwrap();
    let names = ["branch", "cases", "held", "logged"].map(|name| json!({"id": name}));
    assert_eq!(listed["namespaces"], json!(names));
}

#[tokio::test]
async fn a_bucket_that_an_older_build_wrote_is_served_with_the_same_answers() {
    let cluster = older_cluster().await;
    tool(&cluster, "verify").await.ok();
    cluster.node(0).start().await.unwrap();
    let client = cluster.client(0);
    assert!(tool(&cluster, "features").await.ok().stdout.contains("corrections-1: on"));

    // Each of these would bring a deleted row back if its receipt were not understood.
    for resend in recorded("resends") {
        let text = |field: &str| resend[field].as_str().unwrap().to_owned();
        let client = client.clone().with_header("idempotency-key", &text("key"));
        let path = format!("/v2/namespaces/{}", text("namespace"));
        // Such a receipt does not say which request it was for, so a 200 could be untrue.
        let reply = until("the resend is answered", async || {
            let reply = client.send("POST", &path, text("body")).await.ok()?;
            (reply.status < 429 || reply.headers.contains_key("x-should-retry")).then_some(reply)
        });
        assert_eq!(reply.await.status, 503);
    }
    assert!(settled(async || client.delete("held").await).await.ok().is_err());
    check_answers(&client).await;

    cluster.indexer(0).start().await.unwrap();
    for name in ["cases", "logged"] {
        Table::new(name, 0).until_indexed(&client).await;
    }
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    check_answers(&client).await;
    tool(&cluster, "verify").await.ok();
}

/// Such a head has no floor, and does not say whose it is.
#[tokio::test]
async fn an_older_builds_head_that_is_lost_or_misplaced_gives_errors_until_it_is_put_back() {
    let cluster = older_cluster().await;
    let head = |name: &str| Some(std::fs::read(format!("{FOLDER}/heads/{name}")).unwrap());
    plant(&cluster, "freshet/heads/logged", None).await;
    plant(&cluster, "freshet/heads/branch", head("cases")).await;
    tool(&cluster, "verify").await.failed("2 damaged");
    cluster.node(0).start().await.unwrap();
    let (client, query) = (cluster.client(0), json!({"top_k": 1}));
    settled(async || client.query("cases", &query).await).await.ok().unwrap();
    for name in ["logged", "branch"] {
        assert_eq!(final_status(&client, name).await, 500);
    }
    cluster.node(0).kill().await;
    for name in ["logged", "branch"] {
        plant(&cluster, &format!("freshet/heads/{name}"), head(name)).await;
    }
    cluster.node(0).start().await.unwrap();
    check_answers(&client).await;
}

/// Serves the bucket with the object `from` in place of `to`. Both are keys under `namespaces/`.
async fn serve_misplaced(from: &str, to: &str) -> Cluster {
    let cluster = older_cluster().await;
    let body = std::fs::read(format!("{FOLDER}/namespaces/{from}")).unwrap();
    plant(&cluster, &format!("freshet/namespaces/{to}"), Some(body)).await;
    cluster.node(0).start().await.unwrap();
    cluster
}

#[tokio::test]
async fn an_older_builds_entry_that_has_been_read_once_is_never_taken_from_another_namespace() {
    let cluster = older_cluster().await;
    let key = |name: &str| format!("namespaces/{name}/log/0000000002/000000000000");
    let body = |name| Some(std::fs::read(format!("{FOLDER}/{}", key(name))).unwrap());
    let in_cases = format!("freshet/{}", key("cases"));
    cluster.node(0).start().await.unwrap();
    let client = cluster.client(0);
    assert_eq!(final_status(&client, "cases").await, 200);
    cluster.node(0).kill().await;
    plant(&cluster, &in_cases, body("logged")).await;
    tool(&cluster, "verify").await.failed("1 damaged");
    cluster.node(0).start().await.unwrap();
    assert_eq!(final_status(&client, "cases").await, 500);
    cluster.node(0).kill().await;
    plant(&cluster, &in_cases, body("cases")).await;
    cluster.node(0).start().await.unwrap();
    check_answers(&client).await;
}

#[tokio::test]
async fn an_older_builds_receipts_in_another_namespace_are_damage() {
    let cluster = serve_misplaced(
        "deleted/receipts/1-aee509201a66f224cd49482f",
        "cases/receipts/1-f0933934aabcc97b2a72da27",
    )
    .await;
    let resend = recorded("resends").into_iter().find(|it| it["namespace"] == "cases").unwrap();
    let text = |field: &str| resend[field].as_str().unwrap().to_owned();
    let client = cluster.client(0).with_header("idempotency-key", &text("key"));
    let status = until("the resend is answered", async || {
        let reply = client.send("POST", "/v2/namespaces/cases", text("body")).await.ok()?;
        let is_final = ![429, 503].contains(&reply.status);
        (is_final || reply.headers.contains_key("x-should-retry")).then_some(reply.status)
    });
    assert_eq!(status.await, 500);
}

#[tokio::test]
async fn adopting_an_old_roster_turns_no_feature_off_and_no_other_on() {
    for is_floor_lost in [false, true] {
        let cluster = older_cluster().await;
        let old = crate::verify::read(&cluster, "freshet/roster").await;
        cluster.node(0).start().await.unwrap();
        let client = cluster.client(0);
        settled(async || client.delete("cases").await).await.ok().unwrap();
        cluster.node(0).kill().await;
        plant(&cluster, "freshet/roster", Some(old)).await;
        if is_floor_lost {
            plant(&cluster, "freshet/roster-floor", None).await;
        }
        tool(&cluster, "adopt --force --bucket s3://freshet").await.ok();
        let listed = tool(&cluster, "features").await.ok().stdout;
        for line in ["format-5: on", "format-6: on", "format-8: off"] {
            assert!(listed.contains(line), "{listed}");
        }
    }
}

/// Nothing has read the namespace since the older build did.
#[tokio::test]
#[should_panic(expected = "known bug older_objects_name_no_owner")]
async fn an_older_builds_entry_in_another_namespace_is_damage() {
    let slot = "log/0000000002/000000000000";
    let cluster = serve_misplaced(&format!("logged/{slot}"), &format!("cases/{slot}")).await;
    let status = final_status(&cluster.client(0), "cases").await;
    assert!(status != 200, "known bug older_objects_name_no_owner");
    assert_eq!(status, 500);
}
