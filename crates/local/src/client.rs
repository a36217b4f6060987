//! A minimal JSON client for a node or for the emulator's controls. It never retries.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{HeaderMap, Request};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde_json::Value;

/// What the official SDKs allow a request.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

/// Clones share their connections.
#[derive(Clone)]
pub struct Client {
    pool: hyper_util::client::legacy::Client<HttpConnector, Full<Bytes>>,
    url: String,
    headers: Vec<(String, String)>,
    timeout: Duration,
}

/// A reply of any status.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The HTTP status.
    pub status: u16,
    /// The headers.
    pub headers: HeaderMap,
    /// The body.
    pub body: Bytes,
}

impl Reply {
    /// The body of a 200; any other reply is an error that quotes it.
    pub fn ok(&self) -> Result<Value> {
        ensure!(self.status == 200, "{}: {}", self.status, String::from_utf8_lossy(&self.body));
        Ok(serde_json::from_slice(&self.body)?)
    }
}

impl Client {
    /// A client without a key, for `http://host:port`.
    pub fn new(url: &str) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let pool =
            hyper_util::client::legacy::Client::builder(TokioExecutor::new()).build(connector);
        let headers = vec![("content-type".into(), "application/json".into())];
        Self { pool, url: url.to_owned(), headers, timeout: DEFAULT_TIMEOUT }
    }

    /// Also sends this header with each request.
    pub fn with_header(mut self, name: &str, value: &str) -> Self {
        self.headers.push((name.to_owned(), value.to_owned()));
        self
    }

    /// Hangs up on a request that has taken this long.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// An error means that no whole reply came, so a write may or may not have been applied.
    pub async fn send(&self, method: &str, path: &str, body: impl Into<Bytes>) -> Result<Reply> {
        let url = format!("{}{path}", self.url);
        let mut request = Request::builder().method(method).uri(&url);
        for (name, value) in &self.headers {
            request = request.header(name, value);
        }
        let exchange = async {
            let response = self.pool.request(request.body(Full::new(body.into()))?).await?;
            let (head, body) = response.into_parts();
            let body = body.collect().await?.to_bytes();
            anyhow::Ok(Reply { status: head.status.as_u16(), headers: head.headers, body })
        };
        let outcome = tokio::time::timeout(self.timeout, exchange).await;
        outcome.context("timed out").flatten().with_context(|| format!("{method} {url}"))
    }

    /// A GET.
    pub async fn get(&self, path: &str) -> Result<Reply> {
        self.send("GET", path, "").await
    }

    /// Sends one batch.
    pub async fn write(&self, namespace: &str, body: &Value) -> Result<Reply> {
        self.send("POST", &format!("/v2/namespaces/{namespace}"), body.to_string()).await
    }

    /// Sends one query.
    pub async fn query(&self, namespace: &str, body: &Value) -> Result<Reply> {
        self.send("POST", &format!("/v2/namespaces/{namespace}/query"), body.to_string()).await
    }

    /// Asks for a namespace's schema, size and backlog.
    pub async fn metadata(&self, namespace: &str) -> Result<Reply> {
        self.get(&format!("/v2/namespaces/{namespace}/metadata")).await
    }

    /// Deletes a namespace.
    pub async fn delete(&self, namespace: &str) -> Result<Reply> {
        self.send("DELETE", &format!("/v2/namespaces/{namespace}"), "").await
    }
}
