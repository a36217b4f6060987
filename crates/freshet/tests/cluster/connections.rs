//! Clients that hang up, or that send or read slowly.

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
        let _ = tokio::time::timeout(std::time::Duration::from_millis(500), ended).await;
        server.set_faults(Faults::default());
        let _ = raw.0.read_to_end(&mut Vec::new()).await;

        let write = json!({"upsert_rows": [{"id": 2}]});
        settled(async || client.write(&name, &write).await).await.ok().unwrap();
        let query = serde_json::from_str(QUERY).unwrap();
        let found = settled(async || client.query(&name, &query).await).await.ok().unwrap();
        assert_eq!(found["rows"], json!([{"id": 2}]));
    }
}
