//! The abuses. Each opens its stage, prepares its data, and attacks. All stay within the documented
//! limits of a request. The abuser's key reaches the namespaces whose names start with `abuser`.
//!
//! An abuse returns an error if something that the abuser is owed did not happen.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all, try_join_all};
use serde_json::{Map, Value, json};

use super::bystander::vector;
use super::floods::{
    cold_queries, forwarded_bursts, keyed_connections, many_writes, query_bursts,
    silent_connections, unfinished_connections,
};
use super::stage::{Request, Stage};

type Abuse = fn(&mut Stage) -> LocalBoxFuture<'_, Result<()>>;

macro_rules! by_name {
    ($($abuse:ident),* $(,)?) => {
        &[$((stringify!($abuse), |stage| $abuse(stage).boxed_local())),*]
    };
}

pub const ALL: &[(&str, Abuse)] = by_name![
    nothing,
    huge_patch,
    huge_reply,
    tiny_values,
    dense_bodies,
    slow_filter,
    long_lists,
    slow_conditions,
    exact_searches,
    gzip_floods,
    many_backlogs,
    hoarded_connections,
    silent_connections,
    unfinished_connections,
    keyed_connections,
    cold_queries,
    query_bursts,
    forwarded_bursts,
    many_writes,
    write_jam,
    honest_giants,
];

const NAME: &str = "abuser";

fn numbers(count: u64) -> Vec<u64> {
    (0..count).collect()
}

fn everything() -> Value {
    json!(["id", "Gte", 0])
}

/// About `bytes` of words that compress no better than prose.
fn prose(seed: u64, bytes: usize) -> String {
    vector(seed, bytes / 4).iter().map(|number| format!("w{number:02x} ")).collect()
}

/// What the bystander gets when it is alone.
async fn nothing(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    stage.begin()?;
    tokio::time::sleep(stage.length()).await;
    stage.await_calm().await
}

/// A request of 109 KB that would copy 20,000 numbers into each of 50,000 rows: 24 GB.
async fn huge_patch(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    stage.load(NAME, json!({}), 50_000, |id| json!({"id": id})).await?;
    let patch = json!({"filters": everything(), "patch": {"readers": numbers(20_000)}});
    let request = Request::write(NAME, json!({"patch_by_filter": patch}));
    stage.flood(8, |_| request.clone()).await?;
    stage.await_calm().await
}

/// A request of under 1 KB for 400 MB of rows, sixteen times over.
async fn huge_reply(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    let (schema, text) =
        (json!({"text": {"type": "string", "filterable": false}}), prose(0, 1 << 20));
    stage.load(NAME, schema, 400, |id| json!({"id": id, "text": text})).await?;
    let query = json!({"top_k": 10_000, "include_attributes": true});
    let request = Request::query(NAME, json!({"queries": vec![query; 16]}));
    stage.flood(8, |_| request.clone()).await?;
    stage.await_calm().await
}

/// While the indexer is away, patches pile up booleans, each of which is a byte to its owner and a
/// hundred in memory. The namespace must still be indexed, reopened and deleted.
async fn tiny_values(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    stage.load(NAME, json!({}), 10_000, |id| json!({"id": id})).await?;
    let patch: Map<_, _> = (0..150).map(|index| (format!("a{index}"), json!([true]))).collect();
    let patch = json!({"patch_by_filter": {"filters": everything(), "patch": patch}});
    stage.cluster().indexer(0).kill().await;
    for _ in 0..4 {
        stage.flood(2, |_| Request::write(NAME, &patch)).await?;
    }
    stage.cluster().indexer(0).start().await?;
    stage.await_indexed(NAME).await?;
    stage.abuser().delete(NAME).await?.ok().map(drop)
}

/// Bodies of 30 MB in which every two bytes become a value.
async fn dense_bodies(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    let zeros = vec!["0"; 15_000].join(",");
    let columns: String = (0..1000).map(|index| format!(r#","a{index}":[{zeros}]"#)).collect();
    let body = format!(r#"{{"upsert_columns":{{"id":{:?}{columns}}}}}"#, numbers(15_000));
    let request = Request::write(NAME, body);
    stage.flood(16, |turn| request.to(&format!("{NAME}-{}", turn % 16))).await
}

/// Few rows, so that the query looks cheap, but each has a long array that every clause walks.
async fn slow_filter(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    let schema = json!({"numbers": {"type": "[]uint", "filterable": false}});
    stage.load(NAME, schema, 20, |id| json!({"id": id, "numbers": numbers(200_000)})).await?;
    // The rows that are stored already get no index by this, so a filter has to read them.
    let filterable = json!({"schema": {"numbers": {"type": "[]uint", "filterable": true}}});
    stage.abuser().write(NAME, &filterable).await?.ok()?;
    let clauses: Vec<_> = (0..600).map(|n| json!(["numbers", "Contains", 1_000_000 + n])).collect();
    let request = Request::query(NAME, json!({"top_k": 10, "filters": ["Or", clauses]}));
    stage.flood(8, |_| request.clone()).await?;
    stage.await_calm().await
}

/// Filters of a million values, which take long to parse, bind and plan.
async fn long_lists(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    stage.load(NAME, json!({}), 10_000, |id| json!({"id": id, "number": id})).await?;
    let values: Vec<_> = (0..1_000_000u64).map(|index| index * 7919 % 9_999_991).collect();
    let request = Request::query(NAME, json!({"top_k": 10, "filters": ["number", "In", values]}));
    stage.flood(16, |_| request.clone()).await?;
    stage.await_calm().await
}

/// Deletes whose condition takes a minute to test, in more namespaces than there are cores.
async fn slow_conditions(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    let names: Vec<_> = (0..8).map(|index| format!("{NAME}-{index}")).collect();
    let row = |id| json!({"id": id, "numbers": numbers(500)});
    try_join_all(names.iter().map(|name| stage.load(name, json!({}), 1000, row))).await?;
    let clauses: Vec<_> = (0..16_000).map(|n| json!(["numbers", "Contains", 1000 + n])).collect();
    let body = json!({"deletes": numbers(1000), "delete_condition": ["Or", clauses]});
    let request = Request::write(NAME, body);
    stage.flood(16, |turn| request.to(&names[turn as usize % names.len()])).await?;
    stage.await_calm().await
}

fn exact_search(turn: u64) -> Value {
    json!({"rank_by": ["vector", "kNN", vector(turn, 256)], "top_k": 10})
}

async fn load_vectors(stage: &Stage, rows: u64) -> Result<()> {
    stage.load(NAME, json!({}), rows, |id| json!({"id": id, "vector": vector(id, 256)})).await
}

/// Eight clients that each scan all vectors, sixteen times in a request.
async fn exact_searches(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    load_vectors(stage, 300_000).await?;
    let queries: Vec<_> = (0..16).map(exact_search).collect();
    let request = Request::query(NAME, json!({"queries": queries}));
    stage.flood(8, |_| request.clone()).await?;
    stage.await_calm().await
}

/// Small bodies that inflate to 100 MB, and replies of 30 MB to be compressed.
async fn gzip_floods(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    let schema = json!({"text": {"type": "string", "filterable": false}});
    stage.load(NAME, schema, 3000, |id| json!({"id": id, "text": prose(id, 10_000)})).await?;
    let bomb = format!(r#"{{"deletes":[{}999999]}}"#, " ".repeat(100 << 20));
    let export = Request::query(NAME, json!({"top_k": 10_000, "include_attributes": true}));
    let requests =
        [Request::write(NAME, bomb).gzipped()?, export.with_header("accept-encoding", "gzip")];
    stage.flood(32, |turn| requests[turn as usize % 2].clone()).await?;
    stage.await_calm().await
}

/// While the indexer is away, one key writes to so many namespaces that the node's backlog would fill.
async fn many_backlogs(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    stage.cluster().indexer(0).kill().await;
    let write = |bytes| {
        let schema = json!({"text": {"type": "string", "filterable": false}});
        let rows = json!([{"id": 0, "text": "x".repeat(bytes)}]);
        Request::write(NAME, json!({"schema": schema, "upsert_rows": rows}))
    };
    // Ever smaller writes fill whatever room the larger ones leave.
    let requests = [write(6 << 20), write(200_000), write(5000), write(100)];
    let request = |turn: u64| requests[turn as usize % 4].to(&format!("{NAME}-{}", turn % 61));
    for _ in 0..2 {
        stage.flood(64, request).await?;
    }
    stage.cluster().indexer(0).start().await
}

/// One key opens more connections than the node has places, and keeps each of them in use.
async fn hoarded_connections(stage: &mut Stage) -> Result<()> {
    stage.open(&["--max-connections=512"]).await?;
    stage.load(NAME, json!({}), 1, |id| json!({"id": id})).await?;
    let hoard = async |client: freshet_local::Client| loop {
        let _ = client.query(NAME, &json!({"top_k": 1})).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
    };
    let hoarders = join_all((0..700).map(|_| hoard(stage.abuser())));
    let length = stage.length();
    // The bystander comes late, so that it has to find a place too.
    let late = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        stage.begin()?;
        tokio::time::sleep(length).await;
        Ok(())
    };
    tokio::select! {
        _ = hoarders => unreachable!("they never stop"),
        ended = late => ended,
    }
}

/// A hundred patches a second to a namespace that is larger than the caches. Each must be served or
/// refused before its client gives up, and nothing may be left over afterwards.
async fn write_jam(stage: &mut Stage) -> Result<()> {
    const ROWS: u64 = 100_000;
    stage.open(&["--cache-memory=32MiB", "--cache-disk=64MiB"]).await?;
    load_vectors(stage, ROWS).await?;
    let patch = |turn: u64| {
        Request::write(NAME, json!({"patch_rows": [{"id": turn * 7919 % ROWS, "turn": turn}]}))
    };
    let statuses = stage.offer(100.0, Duration::from_secs(10), patch).await?;
    let began = Instant::now();
    stage.insist(Request::write(NAME, json!({"deletes": [0]}))).await?;
    let took = began.elapsed();
    let is_answered = statuses.iter().all(|status| matches!(status, 200 | 429));
    ensure!(
        is_answered && took < Duration::from_secs(1),
        "jammed, and then a write took {took:.1?}"
    );
    Ok(())
}

/// An exact search, an export and both by-filter writes, each near its limit. All must finish.
async fn honest_giants(stage: &mut Stage) -> Result<()> {
    stage.open(&[]).await?;
    load_vectors(stage, 300_000).await?;
    let mut search = exact_search(0);
    search["top_k"] = json!(10_000);
    let export = json!({"top_k": 10_000, "include_attributes": ["vector"]});
    for query in [search, export] {
        let answer = stage.insist(Request::query(NAME, query)).await?;
        ensure!(answer["rows"].as_array().map(Vec::len) == Some(10_000), "rows are missing");
    }
    let patch = json!({"patch_by_filter": {"filters": ["id", "Lt", 50_000], "patch": {"a": 1}}});
    for (write, rows) in [(patch, 50_000), (json!({"delete_by_filter": everything()}), 300_000)] {
        let outcome = stage.insist(Request::write(NAME, write)).await?;
        ensure!(outcome["rows_affected"] == rows, "the write did only a part: {outcome}");
    }
    Ok(())
}
