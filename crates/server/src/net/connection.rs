//! One accepted connection: HTTP/1.1 until it ends, idles, is swept away or becomes a peer's.
//!
//! Time limits are checked by one slow timer for each connection, not by one for each request.

use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::Instant;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::{Request, Response, StatusCode};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{interval, timeout};

use super::site::Site;
use super::{Binding, Stream, peer, tune};
use crate::reply::Reply;

/// Bounds a request's headers, and the buffer of every connection.
const MOST_BUFFERED_BYTES: usize = 64 << 10;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time from one reply to the end of the next request's headers. It is longer than load
/// balancers keep a connection, so that they never reuse one that is being closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The same, until a request has shown a good key.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(20);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Which connections are to close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sweep {
    /// These finish the request in hand first.
    pub(super) opened_before: Instant,
    pub(super) idle_before: Instant,
}

pub(super) struct Connection {
    /// The earliest that the client can have connected.
    pub(super) opened: Instant,
    binding: Binding,
    state: Mutex<State>,
}

struct State {
    /// `None` while a request is being answered.
    idle_since: Option<Instant>,
    /// `None` once a request has shown a good key.
    stranger_since: Option<Instant>,
    /// Runs once HTTP has ended; gives the rest of the connection's life if the peer is genuine.
    peer: Option<BoxFuture<'static, Option<BoxFuture<'static, ()>>>>,
}

impl Connection {
    pub(super) fn trust(&self) {
        self.state.lock().stranger_since = None;
    }

    pub(super) fn become_peer(&self, upgrade: OnUpgrade, called: peer::Called) {
        self.state.lock().peer = Some(peer::accept(upgrade, self.binding, called).boxed());
    }

    fn has_overstayed(&self, now: Instant, sweep: Sweep) -> bool {
        let state = self.state.lock();
        let Some(idle_since) = state.idle_since else { return false };
        let allowed = if state.stranger_since.is_some() { STRANGER_TIMEOUT } else { IDLE_TIMEOUT };
        // Requests that need no key must not keep a place in a full port, or anyone could fill it.
        now - idle_since > allowed || state.stranger_since.unwrap_or(idle_since) < sweep.idle_before
    }
}

/// Serves `socket` to its end. `place` counts it against the limit on clients' connections.
pub(super) async fn serve(
    site: Arc<Site>,
    socket: TcpStream,
    opened: Instant,
    sweeps: watch::Receiver<Sweep>,
    place: OwnedSemaphorePermit,
) -> Option<()> {
    tune(&socket).ok()?;
    let Stream { io, binding } = match &site.settings.tls {
        Some(tls) => {
            timeout(TLS_HANDSHAKE_TIMEOUT, Box::pin(tls.accept(socket))).await.ok()?.ok()?
        }
        None => Stream::plain(socket),
    };
    let now = Some(site.host.now());
    let state = Mutex::new(State { idle_since: now, stranger_since: now, peer: None });
    let connection = Connection { opened, binding, state };
    serve_http(&site, &connection, io, sweeps).await;
    let handshake = connection.state.into_inner().peer?;
    let link = handshake.await?;
    drop(place);
    link.await;
    Some(())
}

async fn serve_http(
    site: &Site,
    connection: &Connection,
    io: Box<dyn super::Io>,
    mut sweeps: watch::Receiver<Sweep>,
) {
    let service = service_fn(|request| answer(site, connection, request));
    let http = http1::Builder::new()
        .max_buf_size(MOST_BUFFERED_BYTES)
        .header_read_timeout(None)
        .serve_connection(TokioIo::new(io), service)
        .with_upgrades();
    let mut http = pin!(http);
    let mut checks = interval(IDLE_CHECK_INTERVAL);
    loop {
        tokio::select! {
            biased;
            _ = http.as_mut() => return,
            _ = checks.tick() => {}
            Ok(()) = sweeps.changed() => {}
        }
        let sweep = *sweeps.borrow();
        if connection.has_overstayed(site.host.now(), sweep) {
            return;
        }
        if connection.opened < sweep.opened_before {
            http.as_mut().graceful_shutdown();
        }
    }
}

async fn answer(
    site: &Site,
    connection: &Connection,
    request: Request<Incoming>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    connection.state.lock().idle_since = None;
    let response = AssertUnwindSafe(site.answer(request, connection)).catch_unwind().await;
    connection.state.lock().idle_since = Some(site.host.now());
    let bug =
        |_| Reply::refusal(StatusCode::INTERNAL_SERVER_ERROR, "internal error").into_response();
    Ok(response.unwrap_or_else(bug).map(Full::new))
}
