//! `freshet backup --follow`.

use std::process::Stdio;

use freshet_local::{BUCKET_NAME, Client};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::backups::start;
use crate::fixture::{BINARY, Folder, settled};
use crate::tool::tool;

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
