//! One accepted connection: HTTP/1.1 until it ends, idles, is swept away or becomes a peer's.
//!
//! Time limits are checked by one slow timer for each connection, not by one for each request.

use std::net::TcpStream;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::{Instant, apart};
use futures::FutureExt;
use futures::future::{Either, OptionFuture, select};
use http::{Response, StatusCode};
use hyper::body::Body;
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{sleep, timeout};

use super::connection_state::{Connection, Sweep};
use super::dormant::Dormant;
use super::http::{Http, NoRequest, empty_head};
use super::site::Site;
use super::{Io, Stream, body, peer, tune};
use crate::reply::Reply;
use crate::sender::Sender;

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
    let http = Http::new(io, lookout.clone());
    let mut sender = Sender::new(http.probe());
    sender.address = address;
    let connection = Connection::new(opened, lookout, sender, site.host.now());
    let upgraded = converse_within_limits(&site, &connection, http, &mut sweeps).await?;
    drop(connection);
    let handshake = peer::accept(upgraded, binding, site.process.get()?.called.clone());
    let link = unless_swept(handshake, site.host.now(), &mut sweeps).await??;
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

/// As [`converse`], until the connection has stayed too long.
async fn converse_within_limits(
    site: &Site,
    connection: &Connection,
    http: Http,
    sweeps: &mut watch::Receiver<Sweep>,
) -> Option<Box<dyn Io>> {
    let mut conversation = pin!(converse(site, connection, http));
    // The first check comes at once.
    let (mut wait, mut next_sweep) = (Duration::ZERO, None);
    loop {
        let check = Dormant::new(until_next_check(site, sweeps, wait, &mut next_sweep));
        if let Either::Left((upgraded, _)) = select(conversation.as_mut(), check).await {
            return upgraded;
        }
        wait = IDLE_CHECK_INTERVAL;
        let is_in_force = |key| site.settings.keys.is_in_force(key, site.host.wall_time());
        connection.review_trust(site.host.now(), is_in_force);
        let sweep = *sweeps.borrow();
        if connection.has_overstayed(site.host.now(), sweep) {
            // A request may have come that no thread has noticed yet.
            connection.recheck();
            if let Poll::Ready(upgraded) = futures::poll!(conversation.as_mut()) {
                return upgraded;
            }
            if connection.has_overstayed(site.host.now(), sweep) {
                return None;
            }
        }
        if connection.opened < sweep.opened_before {
            connection.is_ending.store(true, Relaxed);
            connection.recheck();
        }
    }
}

/// Completes after a `wait`, or at a sweep, though not before the `next_sweep` that this connection looks at.
async fn until_next_check(
    site: &Site,
    sweeps: &mut watch::Receiver<Sweep>,
    wait: Duration,
    next_sweep: &mut Option<Instant>,
) {
    let earliest = *next_sweep;
    let swept = async {
        OptionFuture::from(earliest.map(|time| site.host.sleep_until(time))).await;
        sweeps.changed().await
    };
    tokio::select! {
        biased;
        () = sleep(wait) => {}
        Ok(()) = swept => *next_sweep = Some(site.host.now() + site.host.jitter(SWEEP_SPACING)),
    }
}

/// Answers requests until the connection ends. Gives it back if it is to become a peer's link.
async fn converse(site: &Site, connection: &Connection, mut http: Http) -> Option<Box<dyn Io>> {
    let (mut head, is_ending) = (empty_head(), || connection.is_ending.load(Relaxed));
    loop {
        let response = match http.next_request(&mut head, is_ending).await {
            Ok(()) => {
                connection.set_idle_since(None);
                let answer = pin!(site.answer(&head, &mut http, connection));
                let response = AssertUnwindSafe(answer).catch_unwind().await;
                connection.set_idle_since(Some(site.host.now()));
                let bug = |_| Some(refusal(StatusCode::INTERNAL_SERVER_ERROR, "internal error"));
                response.unwrap_or_else(bug)?
            }
            Err(NoRequest::Ended) => break,
            Err(NoRequest::Malformed) => {
                refusal(StatusCode::BAD_REQUEST, "this is not valid HTTP/1.1")
            }
            Err(NoRequest::TooLarge) => {
                refusal(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "the headers are too large")
            }
        };
        let status = response.status();
        let is_last = site.is_last_reply(status, connection) || is_ending();
        let goes_on = http.reply(response, is_last).await.ok()?;
        if status == StatusCode::SWITCHING_PROTOCOLS {
            return http.into_upgraded();
        }
        let is_read = http.is_end_stream()
            || apart(|| body::discard(&mut http, connection.is_over_limit())).await;
        if !goes_on || !is_read {
            break;
        }
    }
    http.close().await;
    None
}

fn refusal(status: StatusCode, message: &str) -> Response<Bytes> {
    Reply::refusal(status, message).into_response()
}
