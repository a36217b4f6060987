//! Clients that hang up, or that send or read slowly.

use std::time::{Duration, Instant};

use freshet_emulator::Faults;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::{Cluster, settled};
use crate::raw::{Raw, head};
use crate::server::Server;

const WRITE: &str = r#"{"upsert_rows":[{"id":1}]}"#;
const QUERY: &str = r#"{"rank_by":["id","asc"],"top_k":100,"include_attributes":true}"#;

fn request(cluster: &Cluster, path: &str, body: &str) -> String {
    head(&format!("POST /v2/namespaces/{path}"), cluster.api_key(), body.len(), "") + body
}

#[tokio::test]
async fn a_write_is_dropped_if_its_client_has_hung_up_whatever_bytes_follow_it() {
    let server = Server::start().await;
    let cluster = Cluster::start_on(Some(server.at("s3://freshet/live")), 1, &[]).await;
    let client = cluster.client(0);
    for (number, behind) in ["\r\n".into(), request(&cluster, "a/query", QUERY)].iter().enumerate()
    {
        // The write cannot open its namespace before the hang-up has arrived.
        server.set_faults(Faults::cut(&["*"]));
        let name = format!("t{number}");
        let mut raw = Raw::connect(&cluster.urls()[0]).await;
        raw.send(request(&cluster, &name, WRITE) + behind).await;
        raw.0.shutdown().await.unwrap();
        // A node that has missed the hang-up holds the write, and applies it once it can.
        let ended = async { drop(raw.0.read_to_end(&mut Vec::new()).await) };
        let _ = tokio::time::timeout(Duration::from_millis(500), ended).await;
        server.set_faults(Faults::default());
        let _ = raw.0.read_to_end(&mut Vec::new()).await;

        let write = json!({"upsert_rows": [{"id": 2}]});
        settled(async || client.write(&name, &write).await).await.ok().unwrap();
        let query = serde_json::from_str(QUERY).unwrap();
        let found = settled(async || client.query(&name, &query).await).await.ok().unwrap();
        assert_eq!(found["rows"], json!([{"id": 2}]));
    }
}

#[tokio::test]
async fn a_full_port_does_not_cut_off_a_reply_that_is_still_going_out() {
    let cluster = Cluster::start(1, &["--max-connections=8"]).await;
    let client = cluster.client(0);
    let rows = Vec::from_iter((0..40).map(|id| json!({"id": id, "text": "x".repeat(1 << 20)})));
    let schema = json!({"text": {"type": "string", "filterable": false}});
    let write = json!({"schema": schema, "upsert_rows": rows});
    settled(async || client.write("t", &write).await).await.ok().unwrap();

    let url = &cluster.urls()[0];
    let mut reader = Raw::connect(url).await;
    let close = "Connection: close\r\n";
    reader
        .send(head("POST /v2/namespaces/t/query", cluster.api_key(), QUERY.len(), close) + QUERY)
        .await;
    assert_eq!(reader.status().await, Some(200));
    // This comes later, so by the time that it has had to make room, so would the reader have.
    let mut idle = Raw::connect(url).await;
    idle.send(head("GET /v1/namespaces", cluster.api_key(), 0, "")).await;
    assert_eq!(idle.status().await, Some(200));
    let mut crowd = Vec::new();
    for _ in 0..16 {
        let mut raw = Raw::connect(url).await;
        raw.send(head("POST /v2/namespaces/t", cluster.api_key(), 100, "")).await;
        crowd.push(raw);
    }
    assert_eq!(idle.status().await, None);
    let mut body = Vec::new();
    reader.0.read_to_end(&mut body).await.unwrap();
    assert!(serde_json::from_slice::<serde_json::Value>(&body).is_ok(), "{} bytes", body.len());
}

/// With this memory, 512 connections may be open, and 384 of them without a key.
#[tokio::test]
async fn a_flood_of_strangers_closes_no_connection_that_has_shown_a_key() {
    let cluster = Cluster::start(1, &["--memory=256MiB"]).await;
    let url = &cluster.urls()[0];
    let list = head("GET /v1/namespaces", cluster.api_key(), 0, "");
    let mut tenant = Raw::connect(url).await;
    tenant.send(&list).await;
    assert_eq!(tenant.status().await, Some(200));
    let mut strangers = Vec::new();
    for _ in 0..600 {
        strangers.push(Raw::connect(url).await);
    }
    // The tenant has been idle for longer than this one, which has to make room.
    assert_eq!(strangers[0].status().await, None);
    tenant.send(&list).await;
    assert_eq!(tenant.status().await, Some(200));
}

/// Writes that a handover holds fill a port in the same way as these unfinished ones.
#[tokio::test]
async fn a_port_that_is_full_for_a_moment_closes_no_connection_unanswered() {
    let cluster = Cluster::start(1, &["--max-connections=16"]).await;
    let (url, key) = (&cluster.urls()[0], cluster.api_key());
    let list = head("GET /v1/namespaces", key, 0, "");
    let used = async || {
        let mut raw = Raw::connect(url).await;
        raw.send(&list).await;
        assert_eq!(raw.status().await, Some(200));
        raw
    };
    let (mut busy, kept, mut unused) = (used().await, used().await, used().await);
    let lagging = Raw::connect(url).await;
    tokio::time::sleep(Duration::from_millis(1200)).await;

    let (filled, mut held) = (Instant::now(), Vec::new());
    for _ in 0..32 {
        let mut raw = Raw::connect(url).await;
        raw.send(head("POST /v2/namespaces/t", key, 100, "")).await;
        held.push(raw);
        // Those that the node has not yet read would look like a flood of strangers.
        tokio::time::sleep(Duration::from_millis(10)).await;
        busy.send(head("GET /livez", key, 0, "")).await;
        let headers = busy.headers().await.expect("a connection in use is not closed");
        if headers.contains("connection: close") {
            break;
        }
    }
    for mut raw in [kept, lagging] {
        let _ = raw.0.write_all(list.as_bytes()).await;
        let is_answered = raw.status().await == Some(200);
        assert!(is_answered || filled.elapsed() >= Duration::from_secs(3), "closed unanswered");
    }
    assert!(held.len() < 32, "a full port makes room by its replies");
    // A port that stays full does take back the places that nobody uses.
    for _ in 0..8 {
        let mut raw = Raw::connect(url).await;
        raw.send(head("POST /v2/namespaces/t", key, 100, "")).await;
        held.push(raw);
    }
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), unused.status()).await, Ok(None));
}

#[tokio::test]
async fn a_stopping_node_waits_for_a_write_that_is_still_arriving() {
    const PIECE_BYTES: usize = 1 << 20;
    const SECONDS: usize = 20;
    let cluster = Cluster::start(2, &[]).await;
    let (url, body_bytes) = (&cluster.urls()[0], SECONDS * PIECE_BYTES + WRITE.len());
    let mut raw = Raw::begin(url, "POST /v2/namespaces/t", cluster.api_key(), body_bytes).await;
    let upload = async {
        for _ in 0..SECONDS {
            raw.send(vec![b' '; PIECE_BYTES]).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        raw.send(WRITE).await;
        raw.status().await
    };
    let node = cluster.node(0);
    let (status, _) = tokio::join!(upload, node.terminate());
    assert_eq!(status, Some(200));
}

/// The flood's connections wait in front, and each that gets a place keeps it for a second at least.
#[tokio::test]
async fn a_new_connection_with_a_key_overtakes_a_flood_of_strangers() {
    let cluster = Cluster::start(1, &["--max-connections=8"]).await;
    let url = &cluster.urls()[0];
    let mut flood = Vec::new();
    for opening in ["", "GET /"].repeat(300) {
        let mut stranger = Raw::connect(url).await;
        stranger.send(opening).await;
        flood.push(stranger);
    }
    let mut tenant = Raw::connect(url).await;
    tenant.send(head("GET /v1/namespaces", cluster.api_key(), 0, "")).await;
    assert_eq!(tenant.status().await, Some(200));
    let is_open = |raw: &&Raw| {
        raw.0
            .get_ref()
            .try_read(&mut [0])
            .is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock)
    };
    assert!(flood.iter().filter(is_open).count() > 100, "it waited until the flood was through");
}
