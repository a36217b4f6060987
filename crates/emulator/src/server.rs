//! The listener: it names each request's client, and hands the request to S3 or to the controls.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use http::{Request, Response};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use s3s::Body;
use s3s::service::{S3Service, S3ServiceBuilder};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

use crate::call::{Client, HANG_UP_HEADER, Shared};
use crate::control;
use crate::faults::{Faults, Latency};
use crate::operations::Operations;
use crate::stats::Stats;
use crate::store::Store;

/// At 150 ms a request, clients open thousands of connections in a burst.
const LISTEN_BACKLOG: u32 = 8192;
/// The pause after a failed accept, which usually means that file descriptors ran out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// How to start an emulator.
#[derive(Clone, Debug)]
pub struct Config {
    /// The address to serve; port 0 picks a free one.
    pub listen: SocketAddr,
    /// The folder that holds the objects.
    pub data: PathBuf,
    /// Added to every request, unless a fault replaces it.
    pub latency: Latency,
}

impl Config {
    /// A free port on loopback, and no latency.
    pub fn new(data: impl Into<PathBuf>) -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 0).into(), data: data.into(), latency: Latency::NONE }
    }
}

/// A running emulator. Dropping it stops it.
pub struct Emulator {
    address: SocketAddr,
    shared: Arc<Shared>,
    accepting: JoinHandle<()>,
}

impl Emulator {
    /// Opens the store, recovering from any crash, and serves it on the current runtime.
    pub async fn start(config: Config) -> Result<Self> {
        let Config { listen, data, latency } = config;
        let open =
            move || Store::open(&data).with_context(|| format!("opening {}", data.display()));
        let store = tokio::task::spawn_blocking(open).await??;
        let (faults, counters) = Default::default();
        let shared = Arc::new(Shared { store, latency, faults, counters });
        let listener = bind(listen).with_context(|| format!("listening on {listen}"))?;
        let address = listener.local_addr()?;
        let accepting = tokio::spawn(accept(listener, Arc::clone(&shared)));
        Ok(Self { address, shared, accepting })
    }

    /// The S3 endpoint, for path-style requests.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Replaces the faults in force.
    pub fn set_faults(&self, faults: Faults) {
        self.shared.faults.send_replace(faults);
    }

    /// The counts since the start.
    pub fn stats(&self) -> Stats {
        let stored = self.shared.store.totals();
        self.shared.counters.lock().report(stored, None)
    }

    /// Closes every connection. The store closes once the changes under way have been made.
    pub async fn stop(mut self) {
        self.accepting.abort();
        let _ = (&mut self.accepting).await;
        self.set_faults(Faults::default());
        while Arc::strong_count(&self.shared) > 1 {
            tokio::time::sleep(ACCEPT_PAUSE).await;
        }
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.accepting.abort();
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn accept(listener: TcpListener, shared: Arc<Shared>) {
    let s3 = S3ServiceBuilder::new(Operations::new(Arc::clone(&shared))).build();
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                drop(connections.spawn(converse(stream, shared.clone(), s3.clone())))
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn converse(stream: TcpStream, shared: Arc<Shared>, s3: S3Service) {
    let _ = stream.set_nodelay(true);
    let service = hyper::service::service_fn(|request| route(&shared, &s3, request));
    // An error here is a client that hung up, or a reply dropped on purpose.
    let _ = hyper::server::conn::http1::Builder::new()
        .serve_connection(TokioIo::new(stream), service)
        .await;
}

async fn route(
    shared: &Shared,
    s3: &S3Service,
    mut request: Request<Incoming>,
) -> io::Result<Response<Body>> {
    if request.uri().path().starts_with(control::PREFIX) {
        return Ok(control::serve(shared, request).await);
    }
    if request.headers().contains_key("x-amz-decoded-content-length") {
        // s3s decodes these only while checking a signature; the framing must not be stored.
        let refusal = s3s::s3_error!(NotImplemented, "aws-chunked bodies are not supported");
        return refusal.to_http_response().map_err(io::Error::other);
    }
    let authorization = request.headers_mut().remove(http::header::AUTHORIZATION);
    let access_key = authorization.as_ref().and_then(access_key).unwrap_or("anonymous");
    request.extensions_mut().insert(Client(access_key.into()));
    match s3.call(request.map(Body::from)).await {
        Ok(response) if !response.headers().contains_key(HANG_UP_HEADER) => Ok(response),
        _ => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

fn access_key(authorization: &http::HeaderValue) -> Option<&str> {
    authorization.to_str().ok()?.split_once("Credential=")?.1.split('/').next()
}
