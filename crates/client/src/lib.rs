//! A minimal JSON client for a node, a model or the emulator's controls. It never retries after a failure.

#![allow(clippy::disallowed_methods, reason = "real sockets never run under simulation")]

use std::error::Error;
use std::io;
use std::iter::successors;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{HeaderMap, Request};
use http_body_util::{BodyExt, Full};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde_json::Value;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

/// What the official SDKs allow a request.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

/// Clones share their connections.
#[derive(Clone)]
pub struct Client {
    pool: hyper_util::client::legacy::Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    url: String,
    headers: Vec<(String, String)>,
    timeout: Duration,
    allows_long_downloads: bool,
    max_reply_bytes: usize,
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

    /// How long the node asks to be left alone, if it does.
    pub fn retry_after(&self) -> Option<Duration> {
        let number = |name| self.headers.get(name)?.to_str().ok()?.parse().ok();
        let precise = number("retry-after-ms").map(Duration::from_millis);
        precise.or_else(|| number("retry-after").map(Duration::from_secs))
    }
}

impl Client {
    /// A client without a key, for `http://host:port`.
    pub fn new(url: &str) -> Self {
        Self::with_roots(url, RootCertStore::empty())
    }

    /// As [`Self::new`], but `https://` works too. It trusts the certificates in the PEM file
    /// `authorities`, or else those that the system does.
    pub fn trusting(url: &str, authorities: Option<&Path>) -> Result<Self> {
        let certificates = match authorities {
            Some(path) => CertificateDer::pem_file_iter(path)
                .and_then(Iterator::collect)
                .with_context(|| format!("reading {}", path.display()))?,
            None => rustls_native_certs::load_native_certs().certs,
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        Ok(Self::with_roots(url, roots))
    }

    fn with_roots(url: &str, roots: RootCertStore) -> Self {
        let tls = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.enforce_http(false);
        let connector = HttpsConnector::from((connector, tls));
        let pool =
            hyper_util::client::legacy::Client::builder(TokioExecutor::new()).build(connector);
        let headers = vec![("content-type".into(), "application/json".into())];
        Self {
            pool,
            url: url.to_owned(),
            headers,
            timeout: DEFAULT_TIMEOUT,
            allows_long_downloads: false,
            max_reply_bytes: usize::MAX,
        }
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

    /// Hangs up on a reply whose body is longer.
    pub fn with_largest_reply(self, max_reply_bytes: usize) -> Self {
        Self { max_reply_bytes, ..self }
    }

    /// Counts the timeout anew from each piece of a reply's body, so that only a stall ends a download.
    pub fn allowing_long_downloads(self) -> Self {
        Self { allows_long_downloads: true, ..self }
    }

    /// An error means that no whole reply came, so a write may or may not have been applied.
    pub async fn send(&self, method: &str, path: &str, body: impl Into<Bytes>) -> Result<Reply> {
        let body: Bytes = body.into();
        let url = format!("{}{path}", self.url);
        let mut request = Request::builder().method(method).uri(&url);
        for (name, value) in &self.headers {
            request = request.header(name, value);
        }
        let exchange = async {
            let mut deadline = Instant::now() + self.timeout;
            let response = self.pool.request(request.body(Full::new(body))?);
            let response = timeout_at(deadline, response).await.context("timed out")?;
            let response = response.map_err(with_advice)?;
            let ((head, mut pieces), mut body) = (response.into_parts(), Vec::new());
            while let Some(piece) =
                timeout_at(deadline, pieces.frame()).await.context("timed out")?
            {
                body.extend_from_slice(&piece?.into_data().unwrap_or_default());
                ensure!(body.len() <= self.max_reply_bytes, "the reply is too long");
                if self.allows_long_downloads {
                    deadline = Instant::now() + self.timeout;
                }
            }
            anyhow::Ok(Reply {
                status: head.status.as_u16(),
                headers: head.headers,
                body: body.into(),
            })
        };
        exchange.await.with_context(|| format!("{method} {url}"))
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

/// The library's reasons for refusing a certificate are only codes.
fn with_advice(error: hyper_util::client::legacy::Error) -> anyhow::Error {
    let mut causes = successors(error.source(), |&cause| match cause.downcast_ref::<io::Error>() {
        Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
        None => cause.source(),
    });
    if !causes.any(|it| matches!(it.downcast_ref(), Some(rustls::Error::InvalidCertificate(_)))) {
        return error.into();
    }
    anyhow::Error::from(error).context(
        "the node's certificate is not accepted. It must name this host, be current, and be signed by a \
         trusted authority. One that signs itself needs `basicConstraints=CA:FALSE`",
    )
}
