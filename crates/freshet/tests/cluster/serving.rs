//! HTTP itself: limits, compression, abandoned writes and orderly stops.

use std::io::{Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use freshet_local::Process;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Cluster, pause, settled, until_true};
use crate::table::{Table, page_from, versions};

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

async fn connect(node: &Process) -> TcpStream {
    TcpStream::connect(node.url().replace("http://", "")).await.unwrap()
}

fn head(cluster: &Cluster, path: &str, length: usize) -> String {
    let key = cluster.api_key();
    format!(
        "POST {path} HTTP/1.1\r\nAuthorization: Bearer {key}\r\nContent-Length: {length}\r\n\r\n"
    )
}

/// The status of the next reply, unless the connection ends first.
async fn status(socket: &mut TcpStream) -> Option<u16> {
    let mut start = [0; 12];
    socket.read_exact(&mut start).await.ok()?;
    String::from_utf8_lossy(&start[9..]).parse().ok()
}

#[tokio::test]
async fn large_and_compressed_bodies_pass_through_any_node_up_to_the_limit() {
    let cluster = Cluster::start(2, &["--max-body=16MiB"]).await;
    let table = Table::new("wide", 256);
    for (version, client) in (1..).zip(cluster.clients()) {
        let zipping = client.clone().with_header("content-encoding", "gzip");
        let batch = table.batch(0..1000, version).to_string();
        for (client, body) in [(&zipping, gzip(batch.as_bytes())), (&client, batch.into_bytes())] {
            settled(async || client.send("POST", "/v2/namespaces/wide", body.clone()).await)
                .await
                .ok()
                .unwrap();
        }
        let query = json!({"rank_by": ["id", "asc"], "limit": 1000, "include_attributes": true});
        let unzipping = client.clone().with_header("accept-encoding", "gzip");
        let reply = settled(async || unzipping.query("wide", &query).await).await;
        assert_eq!(reply.headers["content-encoding"], "gzip");
        let mut text = String::new();
        GzDecoder::new(&reply.body[..]).read_to_string(&mut text).unwrap();
        let last = &serde_json::from_str::<Value>(&text).unwrap()["rows"][999];
        assert_eq!(last["version"], version);

        let too_large = vec![b' '; (16 << 20) + 1];
        for (client, body, expected) in [
            (&zipping, gzip(&too_large), 413),
            (&client, too_large, 413),
            (&zipping, b"{}".into(), 400),
        ] {
            let reply =
                settled(async || client.send("POST", "/v2/namespaces/wide", body.clone()).await)
                    .await;
            assert_eq!(reply.status, expected);
        }
    }
}

#[tokio::test]
async fn bad_paths_and_slow_or_huge_requests_are_turned_away() {
    let cluster = Cluster::start(1, &[]).await;
    let (node, client) = (cluster.node(0), cluster.client(0));
    for (method, path, expected) in [
        ("GET", "/v2/namespaces/a", 405),
        ("PUT", "/v1/namespaces", 405),
        ("POST", "/v2/namespaces/a%2Fb/query", 400),
        ("POST", "/v2/namespaces/%2E%2E", 400),
        ("POST", "/v2/namespaces/a/explain_query", 400),
        ("POST", "/v3/namespaces/a/query", 400),
        ("GET", "/v1/namespaces/%61/schema?stainless_overload=x", 404),
    ] {
        let reply = settled(async || client.send(method, path, "").await).await;
        assert_eq!(reply.status, expected, "{method} {path}");
        assert_eq!(reply.headers["content-type"], "application/json");
    }
    let send = async |bytes: String| {
        let mut socket = connect(&node).await;
        let _ = socket.write_all(bytes.as_bytes()).await;
        status(&mut socket).await
    };
    let statuses = tokio::join!(
        send(head(&cluster, "/v2/namespaces/a", 1 << 40)),
        send(head(&cluster, "/v2/namespaces/a", 1000) + "{"),
        send("GET /livez HTTP/1.1\r\nUnfinished: ".into()),
        send(format!("GET /livez HTTP/1.1\r\nHuge: {}\r\n\r\n", "a".repeat(1 << 20))),
    );
    assert!(matches!(statuses, (Some(413), Some(408), None, None | Some(431))), "{statuses:?}");
}

#[tokio::test]
async fn headers_just_over_the_limit_are_refused_though_they_arrive_at_once() {
    let cluster = Cluster::start(1, &[]).await;
    for (bytes, is_allowed) in [(60_000, true), (66_000, false), (100_000, false)] {
        let mut socket = connect(&cluster.node(0)).await;
        let request = format!("GET /livez HTTP/1.1\r\nLarge: {}\r\n\r\n", "a".repeat(bytes));
        let _ = socket.write_all(request.as_bytes()).await;
        let status = status(&mut socket).await;
        let expected: &[_] = if is_allowed { &[Some(200)] } else { &[Some(431), None] };
        assert!(expected.contains(&status), "{bytes} bytes got {status:?}");
    }
}

#[tokio::test]
async fn a_write_that_waited_out_a_pause_in_a_socket_is_never_applied() {
    let cluster = Cluster::start(2, &[]).await;
    let mut table = Table::new("late", 4);
    table.upsert(&cluster.client(0), [1], 1).await;
    let body = table.batch([2], 1).to_string();
    let request = head(&cluster, "/v2/namespaces/late", body.len()) + &body;
    for node in cluster.nodes() {
        let mut open = connect(&node).await;
        pause(300).await;
        node.pause();
        let mut queued = connect(&node).await;
        for socket in [&mut open, &mut queued] {
            socket.write_all(request.as_bytes()).await.unwrap();
        }
        pause(2500).await;
        node.resume();
        for socket in [&mut open, &mut queued] {
            assert!(matches!(status(socket).await, None | Some(503)));
        }
    }
    table.upsert(&cluster.client(0), [3], 1).await;
    table.check(&cluster.client(1)).await;
}

/// Nothing would tell the node if it had been frozen with the write in hand.
#[tokio::test]
async fn a_write_that_came_before_its_node_had_joined_is_never_applied() {
    let cluster = Cluster::start(1, &[]).await;
    let mut table = Table::new("early", 4);
    table.upsert(&cluster.client(0), [1], 1).await;
    let body = table.batch([2], 1).to_string();
    let request = head(&cluster, "/v2/namespaces/early", body.len()) + &body;
    let newcomer = cluster.define_node(&[]).unwrap();
    cluster.bucket().pause();
    newcomer.spawn().unwrap();
    let client = cluster.client(1);
    crate::fixture::until_true("it listens", async || client.get("/livez").await.is_ok()).await;
    let mut socket = connect(&newcomer).await;
    socket.write_all(request.as_bytes()).await.unwrap();
    pause(500).await;
    cluster.bucket().resume();
    assert_eq!(status(&mut socket).await, Some(503));
    table.upsert(&cluster.client(0), [3], 1).await;
    table.check(&cluster.client(0)).await;
}

#[tokio::test]
async fn a_write_held_during_a_takeover_dies_with_its_connection() {
    let cluster = Cluster::start(3, &[]).await;
    let mut table = Table::new("abandoned", 4);
    table.upsert(&cluster.client(0), [1], 1).await;
    let owner = cluster.cast("abandoned").await.owner;
    let body = table.batch([2], 1).to_string();
    let request = head(&cluster, "/v2/namespaces/abandoned", body.len()) + &body;
    // Without the bucket no takeover can finish, however slowly this test runs.
    let cut = cluster.nodes().iter().map(|node| node.name().to_owned()).collect();
    cluster.set_faults(&freshet_local::Faults { cut, ..Default::default() }).await.unwrap();
    owner.kill().await;
    let survivors: Vec<_> = (0..3).filter(|node| cluster.node(*node).pid().is_some()).collect();
    for node in &survivors {
        let mut socket = connect(&cluster.node(*node)).await;
        socket.write_all(request.as_bytes()).await.unwrap();
        pause(300).await;
    }
    cluster.set_faults(&Default::default()).await.unwrap();
    table.upsert(&cluster.client(survivors[0]), [3], 1).await;
    pause(1000).await;
    table.check(&cluster.client(survivors[1])).await;
}

#[tokio::test]
async fn a_node_stops_without_failing_a_request_through_the_others() {
    let cluster = Cluster::start(3, &[]).await;
    let mut table = Table::new("steady", 4);
    table.upsert(&cluster.client(0), [0], 1).await;
    let cast = cluster.cast("steady").await;
    let stopped = AtomicBool::new(false);
    let traffic = (1..=8).map(async |id| {
        let mut version = 0;
        while !stopped.load(Relaxed) {
            version += 1;
            let client = &cast.through_other;
            client.write("steady", &table.batch([id], version)).await.unwrap().ok().unwrap();
            let rows = client.query("steady", &page_from(0)).await.unwrap().ok().unwrap();
            assert_eq!(versions(&rows)[&id], version);
        }
    });
    let stop = async {
        pause(500).await;
        let unready = until_true("it says that it is not ready", async || {
            cast.through_owner.get("/readyz").await.map_or(true, |reply| reply.status == 503)
        });
        tokio::join!(cast.owner.terminate(), unready);
        pause(1000).await;
        stopped.store(true, Relaxed);
    };
    tokio::join!(futures::future::join_all(traffic), stop);
}

#[tokio::test]
async fn a_node_can_be_told_to_refuse_changes_without_an_idempotency_key() {
    let cluster = Cluster::start(1, &["--require-idempotency-key=true"]).await;
    let plain = cluster.clients().into_iter().next().unwrap();
    let changes = [
        ("POST", "/v2/namespaces/keyed", json!({"upsert_rows": [{"id": 1}]})),
        ("POST", "/v1/namespaces/keyed/schema", json!({"court": {"type": "string"}})),
        ("PATCH", "/v1/namespaces/keyed/metadata", json!({"read_only": false})),
        ("POST", "/v1/namespaces/keyed/purge", json!({})),
        ("DELETE", "/v2/namespaces/keyed", json!({})),
    ];
    for (method, path, body) in changes {
        let counted = plain.clone().with_header("x-stainless-retry-count", "0");
        let keyed = plain.clone().with_header("idempotency-key", &format!("{method} {path}"));
        let from_sdk = counted.clone().with_header("prefer", "respond-async");
        for (client, status) in [(&plain, 400), (&counted, 400), (&from_sdk, 202), (&keyed, 200)] {
            let send = async || client.send(method, path, body.to_string().into_bytes()).await;
            assert_eq!(settled(send).await.status, status, "{method} {path}");
        }
    }
    let query = json!({"rank_by": ["id", "asc"], "limit": 1});
    assert_eq!(settled(async || plain.query("keyed", &query).await).await.status, 404);
}

#[tokio::test]
async fn no_call_about_a_namespace_that_exists_gets_a_404() {
    let cluster = Cluster::start(1, &[]).await;
    let client = cluster.client(0);
    Table::new("a", 2).upsert(&client, 0..1, 1).await;
    for (method, path) in [
        ("HEAD", "/v1/namespaces/a"),
        ("DELETE", "/v1/namespaces/a"),
        ("POST", "/v1/namespaces/a/query"),
        ("GET", "/v1/vectors/a"),
        ("GET", "/base/v1/namespaces/a/metadata"),
    ] {
        assert_eq!(client.send(method, path, "").await.unwrap().status, 400, "{method} {path}");
    }
    let indexer = freshet_local::Client::new(&cluster.indexer(0).url());
    assert_eq!(indexer.metadata("a").await.unwrap().status, 503);
}
