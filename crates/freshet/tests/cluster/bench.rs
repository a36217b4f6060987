//! `freshet bench` against real nodes, and against nodes made to lie.

use std::path::Path;
use std::process::Output;

use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::fixture::{BINARY, Cluster, Folder};

const SMALL_HEADLINE: &str = "headline --namespaces 4 --rows 4000 --largest 2000 --dimensions 16 \
    --query-rate 100 --write-rate 50 --seconds 3 --warm-up 0";

async fn bench(folder: &Path, arguments: &str) -> Output {
    let mut command = Command::new(BINARY);
    command.current_dir(folder).arg("bench").args(arguments.split_whitespace());
    command.kill_on_drop(true).output().await.unwrap()
}

/// Runs a benchmark that must pass, and returns its report.
async fn report(folder: &Path, out: &str, arguments: &str) -> Value {
    let output = bench(folder, &format!("{arguments} --out {out}")).await;
    assert!(output.status.success(), "{output:?}");
    assert!(folder.join(out).join("steady.svg").exists());
    serde_json::from_slice(&std::fs::read(folder.join(out).join("report.json")).unwrap()).unwrap()
}

fn queries_offered(report: &Value) -> u64 {
    report["runs"][0]["series"][0]["total"]["offered"].as_u64().unwrap()
}

#[tokio::test]
async fn a_second_command_carries_on_from_kept_data() {
    let folder = Folder::new();
    let arguments = format!("{SMALL_HEADLINE} --nodes 2 --indexers 1 --keep .");
    let first = report(folder.0.path(), "first", &arguments).await;
    let second =
        report(folder.0.path(), "second", &format!("{arguments} --encoding numbers")).await;
    assert_eq!(first["seeds"], second["seeds"]);
    assert!(first["figures"].to_string().contains("loaded"));
    assert!(!second["figures"].to_string().contains("loaded"));
}

#[tokio::test]
async fn hybrid_and_keyword_queries_are_answered_rightly_during_writes() {
    let folder = Folder::new();
    let arguments = SMALL_HEADLINE.replace("headline", "hybrid") + " --nodes 2 --indexers 1";
    let output = bench(folder.0.path(), &format!("{arguments} --out .")).await;
    assert!(output.status.success(), "{output:?}");
    let report = std::fs::read(folder.0.path().join("report.json")).unwrap();
    assert!(serde_json::from_slice::<Value>(&report).unwrap()["runs"][1]["queries_in_time"] != 0);
}

#[tokio::test]
async fn casewise_mixes_its_kinds_of_request_and_adds_up_their_cost() {
    let folder = Folder::new();
    let arguments = "casewise-many --namespaces 12 --rows 3000 --largest 1000 --dimensions 16 \
        --query-rate 100 --write-rate 100 --seconds 3 --warm-up 0 --nodes 2 --indexers 1";
    let report = report(folder.0.path(), "out", arguments).await;
    let run = &report["runs"][1];
    for name in ["hot vector", "hot hybrid", "other vector", "other hybrid", "hot writes"] {
        let series = run["series"].as_array().unwrap().iter().find(|it| it["name"] == name);
        assert_ne!(series.unwrap()["total"]["offered"], 0, "{name}");
    }
    let figure = |name: &str| {
        let found = run["figures"].as_array().unwrap().iter().find(|it| it[0] == name);
        found.unwrap()[1].as_f64().unwrap()
    };
    let rows = figure("rows loaded into a query's namespace, on average");
    assert!((250.0..1000.0).contains(&rows), "the larger ones are busier: {rows}");
    assert!(figure("dollars a month in all") > figure("dollars a month for requests"));
}

#[tokio::test]
async fn the_scorecard_ends_with_one_line_that_has_each_part() {
    let folder = Folder::new();
    let arguments = "scorecard --parts headline,restart,emptied,tiny --scale 0.002 --nodes 2 \
        --indexers 1 --seconds 2 --warm-up 1 --latency 1-2 --commit abc";
    let output = bench(folder.0.path(), arguments).await;
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let card: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!(card["commit"], "abc");
    assert_eq!(card["wrong"], 0);
    assert_eq!(card["altered"], true, "a scaled run cannot be recorded");
    assert!(card["headline"]["recall"].is_number(), "{card}");
    assert!(card["restart"]["refused"].is_number() && card["emptied"]["refused"].is_number());
    assert!(card["tiny"].is_object() && card["rolling"].is_null());
}

#[tokio::test]
async fn shards_share_a_cluster_and_their_reports_add_up() {
    let (cluster, folder) = (Cluster::start(2, &[]).await, Folder::new());
    let (urls, key, folder) = (cluster.urls().join(","), cluster.api_key(), folder.0.path());
    let shard = async |index: usize| {
        let arguments = format!("{SMALL_HEADLINE} --urls {urls} --api-key {key} --seed 1");
        report(folder, &index.to_string(), &format!("{arguments} --shard {index}/2")).await
    };
    let (first, second) = tokio::join!(shard(0), shard(1));
    let merged = report(folder, "merged", "merge 0/report.json 1/report.json").await;
    assert!(queries_offered(&second) > 0);
    assert_eq!(queries_offered(&merged), queries_offered(&first) + queries_offered(&second));
}

#[tokio::test]
async fn deletes_that_are_acknowledged_and_dropped_fail_the_benchmark() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (relay, node) =
        (listener.local_addr().unwrap(), cluster.node(0).url().replace("http://", ""));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay_without_deletes(client, TcpStream::connect(&node).await.unwrap()));
        }
    });
    let arguments =
        format!("--urls http://{relay} --api-key {} --rows-per-batch 20", cluster.api_key());
    let output = bench(folder.0.path(), &format!("{SMALL_HEADLINE} {arguments}")).await;
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("Resurfaced"), "{output:?}");
}

/// Passes bytes both ways, with each request's list of deletes turned into spaces.
async fn relay_without_deletes(mut client: TcpStream, mut node: TcpStream) -> std::io::Result<()> {
    const DELETES: &[u8] = br#","deletes":["#;
    let ((mut from_client, mut to_client), (mut from_node, mut to_node)) =
        (client.split(), node.split());
    let requests = async {
        let mut bytes = Vec::with_capacity(1 << 16);
        while from_client.read_buf(&mut bytes).await? > 0 {
            if let Some(start) = bytes.windows(DELETES.len()).position(|window| window == DELETES)
                && let Some(length) = bytes[start..].iter().position(|byte| *byte == b']')
            {
                bytes[start..=start + length].fill(b' ');
            }
            to_node.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    };
    tokio::try_join!(requests, tokio::io::copy(&mut from_node, &mut to_client)).map(drop)
}
