//! `freshet backup --follow`.

use std::process::Stdio;

use freshet_backup::{Catalog, Followed};
use freshet_format::envelope;
use freshet_local::{BUCKET_NAME, Client};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};

use crate::backups::{files, start, time_of};
use crate::fixture::{BINARY, Cluster, Folder, settled};
use crate::tool::tool;
use crate::verify::{keys, plant};

const ALERTS: &str = include_str!("../../../../deploy/helm/monitoring/alerts.yml");

#[tokio::test]
async fn a_following_backup_reports_its_lag_and_its_restore_says_up_to_when() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    let write = async |name: &str| {
        let (client, path) = (cluster.client(0), format!("/v2/namespaces/{name}"));
        let (client, body) =
            (client.with_header("idempotency-key", name), json!({"upsert_rows": [{"id": 1}]}));
        settled(async || client.send("POST", &path, body.to_string()).await).await.ok().unwrap();
    };
    write("before").await;
    let mut command = tokio::process::Command::new(BINARY);
    let line = format!(
        "backup --follow --to {archive} --metrics-listen 127.0.0.1:0 --bucket s3://{BUCKET_NAME}"
    );
    command.args(line.split(' ')).env_clear().kill_on_drop(true).stdout(Stdio::piped());
    command.env("AWS_ENDPOINT_URL", cluster.bucket().url()).env("AWS_ACCESS_KEY_ID", "tool");
    let mut child = command.env("AWS_SECRET_ACCESS_KEY", cluster.bucket_secret()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut line_with = async |text: &str| loop {
        let line = lines.next_line().await.unwrap().expect("it keeps running");
        if line.contains(text) {
            return line;
        }
    };
    let serving = line_with("/metrics").await;
    line_with("holds 1 namespaces").await;
    write("after").await;
    line_with("holds 2 namespaces, of which").await;

    let url = serving.rsplit(' ').next().unwrap().trim_end_matches("/metrics");
    let metrics = Client::new(url).get("/metrics").await.unwrap().body;
    let metrics = String::from_utf8_lossy(&metrics);
    for (start, _) in ALERTS.match_indices("freshet_backup_") {
        let name = ALERTS[start..].split([' ', '[', ')']).next().unwrap();
        let value = metrics.lines().find_map(|it| it.strip_prefix(name)).unwrap();
        assert!(value.trim().parse::<f64>().unwrap() > 0.0, "{metrics}");
    }
    tool(&cluster, &format!("backups erase --in {archive} after")).await.failed("another command");
    tool(&cluster, &format!("backup --follow --to {archive} after"))
        .await
        .failed("cannot be used with");
    child.kill().await.unwrap();

    let fresh = start(1).await;
    let restored = tool(&fresh, &format!("restore --from {archive}")).await.ok().stdout;
    assert!(restored.contains("Restored 2 namespaces"), "{restored}");
    assert!(restored.contains("has every write that was acknowledged before 2"), "{restored}");
    // An ordinary backup goes on from there.
    tool(&fresh, &format!("backup --to {archive}")).await.ok();
    tool(&fresh, &format!("verify --backup {archive}")).await.ok();
}

#[tokio::test]
async fn the_lag_after_a_restart_is_that_of_the_last_backup_or_else_has_no_value() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    crate::backup_safety::create(&cluster, ["cases"]).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    let (path, bytes) = files(&folder.0.path().join("catalogs")).pop_first().unwrap();
    let mut catalog: Catalog = envelope::decode(&bytes).unwrap();
    let until = catalog.time - 3_600_000;
    catalog.followed = Some(Followed { until, behind: [].into(), is_interim: false });
    std::fs::write(path, envelope::encode(&catalog)).unwrap();
    // With the lock as a kill leaves it, the command saves nothing for ten seconds.
    let other = Folder::new();
    let (mut first, mut lines) = follow(&cluster, &other.0.path().display().to_string());
    while !lines.next_line().await.unwrap().unwrap().contains("Lag") {}
    first.kill().await.unwrap();
    std::fs::copy(other.0.path().join("freshet-backups"), folder.0.path().join("freshet-backups"))
        .unwrap();

    let (_second, mut lines) = follow(&cluster, &archive.to_string());
    let serving = lines.next_line().await.unwrap().unwrap();
    let client = Client::new(serving.rsplit(' ').next().unwrap().trim_end_matches("/metrics"));
    loop {
        let metrics =
            String::from_utf8(client.get("/metrics").await.unwrap().body.to_vec()).unwrap();
        if let Some(lag) =
            metrics.lines().find_map(|it| it.strip_prefix("freshet_backup_lag_seconds "))
        {
            let has_saved = files(&folder.0.path().join("catalogs")).len() > 2;
            return assert!(lag.parse::<f64>().unwrap() > 3_590.0 || has_saved, "{metrics}");
        }
    }
}

#[tokio::test]
async fn a_list_passes_over_a_backup_that_expires_meanwhile() {
    let cluster = start(1).await;
    crate::backup_safety::create(&cluster, ["cases"]).await;
    // One more than it reads at once.
    let mut times = Vec::new();
    for _ in 0..9 {
        times.push(time_of(&tool(&cluster, "backup --to s3://freshet/kept").await.ok()).to_owned());
    }
    let key = keys(&cluster, "kept/catalogs/").await.pop().unwrap();
    let slow = serde_json::from_value(
        json!({"all": {"key_contains": "catalogs/0", "latency": "2000-2000"}}),
    );
    cluster.set_faults(&slow.unwrap()).await.unwrap();
    let (mut child, mut lines) = spawn(&cluster, "backups list --in s3://freshet/kept");
    lines.next_line().await.unwrap();
    plant(&cluster, &key, None).await;
    for time in &times[..8] {
        assert!(lines.next_line().await.unwrap().unwrap().starts_with(time));
    }
    assert!(child.wait().await.unwrap().success());
}

fn follow(cluster: &Cluster, archive: &str) -> (Child, Lines<BufReader<ChildStdout>>) {
    let flags = format!("--metrics-listen 127.0.0.1:0 --bucket s3://{BUCKET_NAME}");
    spawn(cluster, &format!("backup --follow --to {archive} {flags}"))
}

/// Starts a command, and gives what it prints.
fn spawn(cluster: &Cluster, line: &str) -> (Child, Lines<BufReader<ChildStdout>>) {
    let mut command = tokio::process::Command::new(BINARY);
    command.args(line.split(' ')).env_clear().kill_on_drop(true).stdout(Stdio::piped());
    command.env("AWS_ENDPOINT_URL", cluster.bucket().url()).env("AWS_ACCESS_KEY_ID", "tool");
    let mut child = command.env("AWS_SECRET_ACCESS_KEY", cluster.bucket_secret()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    (child, lines)
}
