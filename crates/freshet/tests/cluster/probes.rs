//! While receipts are missing, a first attempt is applied only if its client's socket acknowledges a byte.
#![cfg(target_os = "linux")]

use std::sync::Arc;

use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use crate::customer_keys::{create, lose_outlines, revoke, start};
use crate::fixture::{Folder, until_true};
use crate::import_export::save;
use crate::raw::head;

const PUT: &str = r#"{"upsert_rows": [{"id": 1}]}"#;
const REMOVE: &str = r#"{"deletes": [1]}"#;
const CLOSE: &str = "Connection: close\r\n";
/// The BPF instruction `ret #0`, with which a socket drops every packet.
const DROP_ALL: SockFilter = SockFilter::new(0x06, 0, 0, 0);

trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

/// The port of a node that passes requests on, or serves them itself.
struct Port {
    address: String,
    key: String,
    tls: Option<TlsConnector>,
}

impl Port {
    async fn connect(&self) -> Option<(Box<dyn Stream>, socket2::Socket)> {
        let stream = TcpStream::connect(&self.address).await.ok()?;
        let socket = SockRef::from(&stream).try_clone().unwrap();
        let Some(tls) = &self.tls else { return Some((Box::new(stream), socket)) };
        Some((Box::new(tls.connect("localhost".try_into().unwrap(), stream).await.ok()?), socket))
    }

    fn request(&self, action: &str, body: &str, headers: &str) -> String {
        head(&format!("POST /v2/namespaces/probed{action}"), &self.key, body.len(), headers) + body
    }

    /// The replies to some `writes` and then a query, which are all sent at once on one connection.
    async fn write_and_query(&self, writes: &[&str]) -> Option<String> {
        let writes = String::from_iter(writes.iter().map(|body| self.request("", body, "")));
        let requests = writes + &self.request("/query", r#"{"top_k": 1}"#, CLOSE);
        let (mut stream, mut replies) = (self.connect().await?.0, String::new());
        stream.write_all(requests.as_bytes()).await.ok()?;
        stream.read_to_string(&mut replies).await.ok().map(|_| replies)
    }
}

/// A node's flags for TLS, and a client that trusts it.
pub fn secure(folder: &Folder) -> ([String; 2], TlsConnector) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let files = [("certificate", made.cert.pem()), ("key", made.signing_key.serialize_pem())];
    let flags = files.map(|(name, pem)| format!("--tls-{name}={}", save(folder, name, pem)));
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    (flags, Arc::new(config.unwrap().with_root_certificates(roots).with_no_client_auth()).into())
}

async fn only_a_live_clients_repeat_is_applied(has_tls: bool) {
    let (cluster, folder) = (start(1).await, Folder::new());
    // The deletion cannot read the receipts in a log whose key is revoked, and that has no outlines.
    cluster.indexer(0).terminate().await;
    let mut table = create(&cluster.client(0), "probed", "key").await;
    cluster.node(0).kill().await;
    revoke(&cluster, &["key"]).await;
    lose_outlines(&cluster, "probed").await;
    cluster.start_all().await.unwrap();
    table.delete_namespace(&cluster.client(0)).await;
    let (flags, tls) = has_tls.then(|| secure(&folder)).unzip();
    let node = cluster.define_node(&Vec::from_iter(flags.iter().flatten().map(String::as_str)));
    let node = node.unwrap();
    node.spawn().unwrap();
    let port =
        Port { address: node.url().replace("http://", ""), key: cluster.api_key().into(), tls };
    let succeed = async |writes: &[&str], rows: &str| {
        let replies = port.write_and_query(writes).await.unwrap_or_default();
        replies.matches("HTTP/1.1 200 OK").count() == writes.len() + 1
            && replies.starts_with("HTTP/1.1 ")
            && replies.matches("}HTTP/1.1 ").count() == writes.len()
            && replies.contains(&format!(r#""rows":{rows}"#))
    };
    until_true("repeats are applied", async || succeed(&[PUT, REMOVE, PUT, REMOVE], "[]").await)
        .await;

    let (mut stream, socket) = port.connect().await.unwrap();
    socket.attach_filter(&[DROP_ALL]).unwrap();
    socket.set_tcp_nodelay(true).unwrap();
    stream.write_all(port.request("", PUT, "").as_bytes()).await.unwrap();
    until_true("the deaf client's repeat is dropped", async || {
        assert!(!succeed(&[], r#"[{"id":1}]"#).await, "the deleted row came back");
        std::fs::read_to_string(node.log()).unwrap().contains("did not answer a probe")
    })
    .await;
    until_true("the row stays deleted", async || succeed(&[], "[]").await).await;
    until_true("a repeat is applied", async || succeed(&[PUT], r#"[{"id":1}]"#).await).await;
}

#[tokio::test]
async fn a_first_attempt_in_a_gap_is_applied_only_if_its_client_is_there() {
    only_a_live_clients_repeat_is_applied(false).await;
}

#[tokio::test]
async fn under_tls_a_first_attempt_in_a_gap_is_applied_only_if_its_client_is_there() {
    only_a_live_clients_repeat_is_applied(true).await;
}
