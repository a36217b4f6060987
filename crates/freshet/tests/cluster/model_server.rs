//! A stand-in for a server of embeddings, and a cluster that uses it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::RwLock;

use crate::access::send;
use crate::fixture::{Cluster, Folder};
use crate::import_export::save;

/// | `noisy` | never gives the same numbers twice |
/// | `slow` | never answers over 8 texts |
/// | `strict`, `mute` | fail on a text of over 1,000 bytes, with and without a reason |
const MODELS: [&str; 6] = ["old", "new", "noisy", "slow", "strict", "mute"];

#[derive(Default)]
pub struct ModelServer {
    /// How many calls have arrived.
    pub calls: AtomicU64,
    /// A writer holds up the answers of the model `new`.
    pub gate: RwLock<()>,
}

/// What `model` makes of `text`, but for noise.
pub fn vector_of(model: &str, text: &str) -> Value {
    let sum: usize = text.bytes().map(usize::from).sum();
    json!([text.len() as f64, (sum % 97) as f64, if model == "new" { -1.0 } else { 1.0 }])
}

/// The status and the body of a write to the namespace `name`.
pub async fn post(cluster: &Cluster, name: &str, body: Value) -> (u16, Value) {
    let path = format!("/v2/namespaces/{name}");
    let reply = send(&cluster.client(0), "POST", &path, &body.to_string()).await;
    (reply.status, serde_json::from_slice(&reply.body).unwrap())
}

pub async fn write(cluster: &Cluster, name: &str, body: Value) -> Value {
    let (status, reply) = post(cluster, name, body).await;
    assert_eq!(status, 200, "{reply}");
    reply
}

impl ModelServer {
    pub async fn with_cluster(folder: &Folder, flags: &[&str]) -> (Arc<Self>, Cluster) {
        let (server, listener) = (Arc::<Self>::default(), TcpListener::bind("127.0.0.1:0").await);
        let listener = listener.unwrap();
        let url = format!("http://{}/embed", listener.local_addr().unwrap());
        let models = MODELS.map(|name| format!("[embedding.{name}]\nurl = \"{url}\"\n")).concat();
        let serving = server.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(BufReader::new(stream)));
            }
        });
        let models = save(folder, "models.toml", models);
        (server, Cluster::start(1, &[&["--models", &models], flags].concat()).await)
    }

    async fn serve(self: Arc<Self>, mut stream: BufReader<TcpStream>) -> std::io::Result<()> {
        let (mut line, mut length) = (String::new(), 0);
        while stream.read_line(&mut line).await? > "\r\n".len() {
            if let Some(value) = line.to_lowercase().strip_prefix("content-length:") {
                length = value.trim().parse().unwrap();
            }
            line.clear();
        }
        let mut body = vec![0; length];
        stream.read_exact(&mut body).await?;
        let (status, reply) = self.answer(serde_json::from_slice(&body)?).await;
        let head = format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length");
        stream.write_all(format!("{head}: {}\r\n\r\n{reply}", reply.len()).as_bytes()).await
    }

    async fn answer(&self, request: Value) -> (u16, String) {
        let (model, call) = (request["model"].as_str().unwrap(), self.calls.fetch_add(1, SeqCst));
        let texts = request["input"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        let has_long = texts.clone().any(|it| it.len() > 1_000);
        match model {
            "new" => drop(self.gate.read().await),
            "slow" if texts.len() > 8 => std::future::pending().await,
            "strict" if has_long => return (500, "input is too large to process".into()),
            "mute" if has_long => return (500, String::new()),
            _ => {}
        }
        let data = texts.enumerate().map(|(index, text)| {
            let mut vector = vector_of(model, text);
            if model == "noisy" {
                vector[2] = (1.0 + call as f64 * 1e-6).into();
            }
            json!({"index": index, "embedding": vector})
        });
        (200, json!({"data": Value::from_iter(data)}).to_string())
    }
}
