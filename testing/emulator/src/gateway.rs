//! One bucket over several emulators, for more data and traffic than a machine can take.
//!
//! A hash of an object's path chooses its emulator, so conditional writes stay atomic. A gateway
//! keeps no state, and each machine can run its own, provided that all name the same emulators in the
//! same order. Requests pass unchanged, so the emulators check their signatures and add the latency.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use http::request::Parts;
use http::uri::{Authority, Scheme};
use http::{Method, Request, Response, Uri};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use s3s::{Body, s3_error};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use xxhash_rust::xxh3::xxh3_64;

use crate::access::Access;
use crate::listener;

/// The largest request to the whole bucket, which is a deletion of a thousand keys.
const MAX_BROADCAST_BYTES: usize = 4 << 20;

/// A running gateway. Dropping it stops it.
pub struct Gateway {
    address: SocketAddr,
    accepting: JoinHandle<()>,
}

struct Shards {
    emulators: Vec<Authority>,
    client: Client<HttpConnector, Body>,
    access: Access,
}

impl Gateway {
    /// Serves the bucket that `emulators` hold between them, on the current runtime.
    pub fn start(listen: SocketAddr, emulators: Vec<Authority>) -> Result<Self> {
        ensure!(!emulators.is_empty(), "a gateway needs an emulator");
        let socket = listener::bind(listen)?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        let access = Access { secret: None, listens_on_loopback: listen.ip().is_loopback() };
        let shards = Arc::new(Shards { emulators, client, access });
        let pass_on = move |request| Arc::clone(&shards).pass_on(request);
        let address = socket.local_addr()?;
        Ok(Self { address, accepting: tokio::spawn(listener::accept(socket, pass_on)) })
    }

    /// The S3 endpoint, for path-style requests.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.accepting.abort();
    }
}

impl Shards {
    /// An error closes the client's connection, so the request's outcome is unknown to it.
    async fn pass_on(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Body>> {
        let (head, body) = request.into_parts();
        if self.access.is_from_web_page(&head.headers) {
            return Ok(s3_error!(AccessDenied, "web pages are refused").to_http_response()?);
        }
        if head.headers.contains_key("x-amz-copy-source") {
            return Ok(s3_error!(NotImplemented, "a gateway copies nothing").to_http_response()?);
        }
        let path = head.uri.path();
        if path.trim_matches('/').contains('/') {
            let chosen = xxh3_64(path.as_bytes()) % self.emulators.len() as u64;
            let reply = self.send(&self.emulators[chosen as usize], head, body.into()).await?;
            return Ok(reply.map(Body::from));
        }
        let body = Limited::new(body, MAX_BROADCAST_BYTES).collect().await;
        self.broadcast(&head, body.map_err(anyhow::Error::from_boxed)?.to_bytes()).await
    }

    /// A listing or a deletion of many keys. An emulator reports a key that it never had as deleted.
    async fn broadcast(&self, head: &Parts, body: Bytes) -> Result<Response<Body>> {
        let ask = async |emulator| {
            let reply = self.send(emulator, head.clone(), body.clone().into()).await?;
            let (head, body) = reply.into_parts();
            anyhow::Ok((head, body.collect().await?.to_bytes()))
        };
        let mut replies = try_join_all(self.emulators.iter().map(ask)).await?;
        let failure = replies.iter().position(|(head, _)| !head.status.is_success());
        if failure.is_some() || head.method != Method::GET {
            let (head, body) = replies.swap_remove(failure.unwrap_or(0));
            return Ok(Response::from_parts(head, body.into()));
        }
        let pages = replies.iter().map(|(_, body)| quick_xml::de::from_reader(&body[..]));
        let page = Page::merge(pages.collect::<Result<_, _>>()?);
        Ok(Response::new(quick_xml::se::to_string(&page)?.into()))
    }

    async fn send(
        &self,
        to: &Authority,
        mut head: Parts,
        body: Body,
    ) -> Result<Response<Incoming>> {
        let mut uri = head.uri.into_parts();
        (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(to.clone()));
        head.uri = Uri::from_parts(uri)?;
        let reply = self.client.request(Request::from_parts(head, body)).await;
        reply.with_context(|| format!("asking {to}"))
    }
}

/// A page of a listing, as S3 writes it.
#[derive(Default, Serialize, Deserialize)]
#[serde(rename = "ListBucketResult", rename_all = "PascalCase", default)]
struct Page {
    max_keys: usize,
    is_truncated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
    contents: Vec<Object>,
    common_prefixes: Vec<Folder>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Object {
    key: String,
    size: u64,
    e_tag: String,
    last_modified: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Folder {
    prefix: String,
}

impl Page {
    /// A page that was cut short is full, so no emulator has held back one of the first `max_keys`.
    fn merge(pages: Vec<Self>) -> Self {
        let (mut merged, mut entries) = (Self::default(), BTreeMap::new());
        for page in pages {
            merged.max_keys = page.max_keys;
            merged.is_truncated |= page.is_truncated;
            entries.extend(page.contents.into_iter().map(|it| (it.key.clone(), Some(it))));
            entries.extend(page.common_prefixes.into_iter().map(|it| (it.prefix, None)));
        }
        merged.is_truncated |= entries.len() > merged.max_keys;
        for (name, object) in entries.into_iter().take(merged.max_keys) {
            // An emulator's token is a key, and its next page begins after that.
            let end = if object.is_some() { name.clone() } else { format!("{name}{}", char::MAX) };
            merged.next_continuation_token = merged.is_truncated.then_some(end);
            match object {
                Some(object) => merged.contents.push(object),
                None => merged.common_prefixes.push(Folder { prefix: name }),
            }
        }
        merged
    }
}
