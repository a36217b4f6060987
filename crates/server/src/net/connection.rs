//! One accepted connection: HTTP/1.1 until it ends, idles, is swept away or becomes a peer's.
//!
//! Time limits are checked by one slow timer for each connection, not by one for each request.

use std::convert::Infallible;
use std::net::TcpStream;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::Instant;
use futures::FutureExt;
use futures::future::OptionFuture;
use http::{Request, Response, StatusCode};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{interval, timeout};

use super::connection_state::{Connection, Sweep};
use super::probe::ProbedIo;
use super::site::Site;
use super::{Stream, tune};
use crate::reply::Reply;
use crate::sender::Sender;

/// Bounds a request's headers, and the buffer of every connection.
const MAX_BUFFERED_BYTES: usize = 64 << 10;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A full port sweeps all the time. Each connection looks at its own pace, or thousands would wake together.
const SWEEP_SPACING: Duration = Duration::from_millis(500);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Serves `socket` to its end. `place` counts it against the limit on clients' connections.
pub(super) async fn serve(
    site: Arc<Site>,
    socket: TcpStream,
    opened: Instant,
    mut sweeps: watch::Receiver<Sweep>,
    place: OwnedSemaphorePermit,
) -> Option<()> {
    tune(&socket).ok()?;
    let address = socket.peer_addr().ok().map(|it| it.ip().to_canonical());
    let (socket, lookout) = site.settings.threads.adopt(socket).ok()?;
    let accepted = site.host.now();
    let Stream { io, binding } = match &site.settings.tls {
        Some(tls) => {
            let handshake = timeout(TLS_HANDSHAKE_TIMEOUT, Box::pin(tls.accept(socket)));
            unless_swept(handshake, accepted, &mut sweeps).await?.ok()?.ok()?
        }
        None => Stream::plain(socket),
    };
    let io = ProbedIo::new(io);
    let mut sender = Sender::new(io.probe(lookout.clone()));
    sender.address = address;
    let connection = Connection::new(opened, binding, lookout, sender, site.host.now());
    serve_http(&site, &connection, Box::new(io), &mut sweeps).await;
    let link = unless_swept(connection.into_peer_link(), site.host.now(), &mut sweeps).await??;
    drop(place);
    link.await;
    Some(())
}

/// Whoever is in a handshake has shown no key, so it makes room in a full port as other strangers do.
async fn unless_swept<T>(
    handshake: impl Future<Output = T>,
    began: Instant,
    sweeps: &mut watch::Receiver<Sweep>,
) -> Option<T> {
    let swept = sweeps.wait_for(|sweep| sweep.closes_stranger_from(began)).map(|it| it.is_ok());
    tokio::select! {
        biased;
        outcome = handshake => Some(outcome),
        true = swept => None,
    }
}

async fn serve_http(
    site: &Site,
    connection: &Connection,
    io: Box<dyn super::Io>,
    sweeps: &mut watch::Receiver<Sweep>,
) {
    let service = service_fn(|request| answer(site, connection, request));
    let http = http1::Builder::new()
        .max_buf_size(MAX_BUFFERED_BYTES)
        // One read can take the buffer past its size.
        .max_header_size(MAX_BUFFERED_BYTES)
        .header_read_timeout(None)
        .serve_connection(TokioIo::new(io), service)
        .with_upgrades();
    let mut http = pin!(http);
    let mut checks = interval(IDLE_CHECK_INTERVAL);
    let mut next_sweep = None;
    loop {
        let swept = async {
            OptionFuture::from(next_sweep.map(|time| site.host.sleep_until(time))).await;
            sweeps.changed().await
        };
        tokio::select! {
            biased;
            _ = http.as_mut() => return,
            _ = checks.tick() => {}
            Ok(()) = swept => next_sweep = Some(site.host.now() + site.host.jitter(SWEEP_SPACING)),
        }
        let is_in_force = |key| site.settings.keys.is_in_force(key, site.host.wall_time());
        connection.review_trust(site.host.now(), is_in_force);
        let sweep = *sweeps.borrow();
        if connection.has_overstayed(site.host.now(), sweep) {
            // A request may have come that no thread has noticed yet.
            connection.recheck();
            if futures::poll!(http.as_mut()).is_ready()
                || connection.has_overstayed(site.host.now(), sweep)
            {
                return;
            }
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
    connection.set_idle_since(None);
    let response = AssertUnwindSafe(site.answer(request, connection)).catch_unwind().await;
    connection.set_idle_since(Some(site.host.now()));
    let bug =
        |_| Reply::refusal(StatusCode::INTERNAL_SERVER_ERROR, "internal error").into_response();
    Ok(response.unwrap_or_else(bug).map(Full::new))
}
