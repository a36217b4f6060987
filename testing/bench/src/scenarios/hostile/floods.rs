//! Abuses by number: each connection or request is harmless, and there are thousands.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::bystander::{row, vector};
use super::stage::{Request, Stage, pin_node};
use crate::client::nodes::resolve;

/// Twice the places of the stage's node.
const CONNECTIONS: usize = 16_000;
/// The bystander comes once the flood has had this long to fill the port.
const HEAD_START: Duration = Duration::from_secs(2);
/// Each of the flood's clients pauses for this long between requests, and before it connects again.
const PAUSE: Duration = Duration::from_secs(1);

/// Connections that send nothing.
pub async fn silent_connections(stage: &mut Stage) -> Result<()> {
    connections(stage, String::new()).await
}

/// Connections whose headers never end.
pub async fn unfinished_connections(stage: &mut Stage) -> Result<()> {
    connections(stage, "GET /livez HTTP/1.1\r\n".into()).await
}

/// Connections that each make a cheap request a second, with a key.
pub async fn keyed_connections(stage: &mut Stage) -> Result<()> {
    let (path, key) = ("/v1/namespaces/abuser/schema", stage.abusers_key());
    let request = format!("GET {path} HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {key}\r\n\r\n");
    connections(stage, request).await
}

async fn connections(stage: &mut Stage, request: String) -> Result<()> {
    stage.open(&[]).await?;
    stage.load("abuser", json!({}), 1, row).await?;
    let address = resolve(&stage.cluster().node(0).url())?;
    let mut flood = JoinSet::new();
    for number in 0..CONNECTIONS {
        let request = request.clone();
        flood.spawn(async move {
            sleep(PAUSE.mul_f64(number as f64 / CONNECTIONS as f64)).await;
            loop {
                if let Ok(socket) = TcpStream::connect(address).await {
                    repeat_until_closed(socket, &request).await;
                }
                sleep(PAUSE).await;
            }
        });
    }
    sleep(HEAD_START).await;
    stage.begin_with_new_connections()?;
    sleep(stage.length()).await;
    flood.shutdown().await;
    Ok(())
}

async fn repeat_until_closed(mut socket: TcpStream, request: &str) {
    while socket.write_all(request.as_bytes()).await.is_ok()
        && socket.read(&mut [0; 1024]).await.is_ok_and(|bytes| bytes > 0)
    {
        sleep(PAUSE).await;
    }
}

fn search(turn: u64) -> Value {
    json!({"rank_by": ["vector", "ANN", vector(turn, 128)], "top_k": 10, "include_attributes": true})
}

/// 500 clients search namespaces whose rows are in the bucket, since the caches are far too small. This also
/// prints how long the bystander's first queries to its idle namespaces take, before that and meanwhile.
pub async fn cold_queries(stage: &mut Stage) -> Result<()> {
    stage.open(&["--cache-memory=96MiB", "--cache-disk=32MiB"]).await?;
    let names = Vec::from_iter((0..24).map(|it| format!("abuser-{it}")));
    try_join_all(names.iter().map(|name| stage.load(name, json!({}), 30_000, row))).await?;
    let (bystander, idle) = stage.load_for_bystander(8).await?;
    let node = stage.cluster().node(0);
    node.terminate().await;
    node.wipe()?;
    node.start().await?;
    pin_node(stage.cluster())?;
    let slowest_first_query = async |names: &[String]| {
        let mut slowest = Duration::ZERO;
        for name in names {
            sleep(PAUSE).await;
            let began = Instant::now();
            bystander.query(name, &search(0)).await?.ok()?;
            slowest = slowest.max(began.elapsed());
        }
        anyhow::Ok(slowest)
    };
    for turn in 0..10 {
        bystander.query(super::bystander::NAMESPACE, &search(turn)).await?.ok()?;
    }
    let alone = slowest_first_query(&idle[..4]).await?;
    let request = |turn| Request::query(&names[turn as usize % names.len()], search(turn));
    let ((), flooded) =
        futures::try_join!(stage.flood(500, request), slowest_first_query(&idle[4..]))?;
    println!("the slowest first query took {alone:.2?} alone, and {flooded:.2?} in the flood");
    Ok(())
}

/// Twice a second, 500 queries come at once for a namespace that is in memory.
pub async fn query_bursts(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    bursts(stage).await
}

/// The same, but both keys call a second node, which owns nothing and forwards all.
pub async fn forwarded_bursts(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    stage.add_router().await?;
    bursts(stage).await
}

async fn bursts(stage: &mut Stage) -> Result<()> {
    stage.load("abuser", json!({}), 30_000, row).await?;
    let requests = Vec::from_iter((0..500).map(|turn| Request::query("abuser", search(turn))));
    stage.repeat_burst(&requests, Duration::from_millis(500)).await
}

/// 500 clients write batches of 50 rows to 50 namespaces.
pub async fn many_writes(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    let rows = Vec::from_iter((0..50).map(row));
    let write = json!({"upsert_rows": rows, "distance_metric": "cosine_distance"});
    let request = Request::write("abuser", write);
    stage.flood(500, |turn| request.to(&format!("abuser-{}", turn % 50))).await
}
