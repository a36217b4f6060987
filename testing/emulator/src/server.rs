//! The server: it names each request's client, and hands the request to S3 or to the controls.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use http::header::AUTHORIZATION;
use http::{Request, Response};
use hyper::body::Incoming;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, s3_error};
use tokio::task::JoinHandle;

use crate::access::Access;
use crate::call::{Client, Shared};
use crate::control;
use crate::faults::{Faults, Latency};
use crate::google;
use crate::listener::{ACCEPT_PAUSE, accept, bind};
use crate::operations::Operations;
use crate::quirks::HANG_UP_HEADER;
use crate::stats::Stats;
use crate::store::Store;

/// How to start an emulator.
#[derive(Clone, Debug)]
pub struct Config {
    /// The address to serve; port 0 picks a free one.
    pub listen: SocketAddr,
    /// The folder that holds the objects.
    pub data: PathBuf,
    /// Added to every request, unless a fault replaces it.
    pub latency: Latency,
    /// The secret access key of every client. With `None`, signatures are not checked.
    pub secret: Option<String>,
    /// Whether a reply waits for the disk. If not, objects may be lost when the emulator ends.
    pub is_durable: bool,
}

impl Config {
    /// A free port on loopback, with no latency and no secret.
    pub fn new(data: impl Into<PathBuf>) -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            data: data.into(),
            latency: Latency::NONE,
            secret: None,
            is_durable: true,
        }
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
        let Config { listen, data, latency, secret, is_durable } = config;
        let open = move || {
            Store::open(&data, is_durable).with_context(|| format!("opening {}", data.display()))
        };
        let store = tokio::task::spawn_blocking(open).await??;
        let shared = Arc::new(Shared {
            store,
            latency,
            faults: Default::default(),
            counters: Default::default(),
            links: Default::default(),
            started: tokio::time::Instant::now(),
            turns: Default::default(),
        });
        let listener = bind(listen)?;
        let address = listener.local_addr()?;
        let access = Access { secret, listens_on_loopback: listen.ip().is_loopback() };
        let site = Arc::new(Site::new(&shared, access));
        let accepting = tokio::spawn(accept(listener, move |it| route(Arc::clone(&site), it)));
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

/// What all connections share.
struct Site {
    shared: Arc<Shared>,
    access: Access,
    /// Serves the requests that need no signature.
    trusting: S3Service,
    /// Serves the others, if their signature is right.
    checking: S3Service,
}

impl Site {
    fn new(shared: &Arc<Shared>, access: Access) -> Self {
        let operations = Operations::new(Arc::clone(shared));
        let trusting = S3ServiceBuilder::new(operations.clone()).build();
        let mut checking = S3ServiceBuilder::new(operations);
        checking.set_auth(access.clone());
        Self { shared: Arc::clone(shared), access, trusting, checking: checking.build() }
    }
}

async fn route(site: Arc<Site>, mut request: Request<Incoming>) -> io::Result<Response<Body>> {
    let refuse = |error: s3s::S3Error| error.to_http_response().map_err(io::Error::other);
    if site.access.is_from_web_page(request.headers()) {
        return refuse(s3_error!(AccessDenied, "web pages and foreign host names are refused"));
    }
    let is_trusted = site.access.is_trusted(request.headers());
    if request.uri().path().starts_with(control::PREFIX) {
        if !is_trusted && !control::is_public(request.uri()) {
            return refuse(s3_error!(AccessDenied, "this call needs the secret as a bearer token"));
        }
        return Ok(control::serve(&site.shared, request).await);
    }
    if request.headers().contains_key("x-amz-decoded-content-length") {
        // s3s decodes these only while checking a signature; the framing must not be stored.
        return refuse(s3_error!(NotImplemented, "aws-chunked bodies are not supported"));
    }
    let access_key = request.headers().get(AUTHORIZATION).and_then(access_key);
    // Google's clients carry a bearer token, where S3's sign with an access key.
    let is_bearer = access_key.is_none();
    let client = Client(access_key.unwrap_or("anonymous").into());
    request.extensions_mut().insert(client);
    let s3 = if is_trusted {
        request.headers_mut().remove(AUTHORIZATION);
        google::translate_request(request.headers_mut());
        &site.trusting
    } else {
        &site.checking
    };
    let quirks = site.shared.faults.borrow().quirks.clone();
    let (head, body) = request.into_parts();
    if let Err(error) = quirks.iter().try_for_each(|quirk| quirk.admit(&head)) {
        return refuse(error);
    }
    let quirks = Vec::from_iter(quirks.into_iter().map(|quirk| (quirk, head.clone())));
    let reply = s3.call(Request::from_parts(head, Body::from(body))).await.map(|mut reply| {
        quirks.iter().for_each(|(quirk, head)| quirk.change_reply(head, &mut reply));
        reply
    });
    match reply {
        Ok(mut response) if !response.headers().contains_key(HANG_UP_HEADER) => {
            if is_bearer {
                google::translate_response(response.headers_mut());
            }
            Ok(response)
        }
        _ => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

fn access_key(authorization: &http::HeaderValue) -> Option<&str> {
    authorization.to_str().ok()?.split_once("Credential=")?.1.split('/').next()
}
