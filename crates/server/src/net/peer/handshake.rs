//! Turns an HTTP connection into a link, on which each end knows that the other can read the roster.
//!
//! After the upgrade each end sends a nonce, then an HMAC under the roster's secret of its role,
//! both nonces and the TLS session's binding. The secret is never sent, and no proof can be
//! replayed or reflected. The caller proves itself first, so a stranger gets nothing to study.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::Secret;
use futures::future::BoxFuture;
use hmac::{Hmac, KeyInit, Mac};
use http::header::{CONNECTION, HOST, UPGRADE};
use http::request::Parts as Head;
use http::{HeaderValue, Request, Response, StatusCode, Uri};
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use sha2::Sha256;
use subtle::ConstantTimeEq;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::net::{Binding, Io, NetworkThreads, Stream, tls, tune};
use crate::reply::Reply;

pub(in crate::net) const PATH: &str = "/_peer";
/// Frames and messages can grow without changing this. A version that does need another protocol
/// lists both in its request, and any further fields go in HTTP headers.
pub(in crate::net) const PROTOCOL: &str = "freshet-peer/2";

type Token = [u8; 32];

/// Answers a request to upgrade.
pub(in crate::net) fn switch_protocols(head: &Head) -> Response<Bytes> {
    let offered = head.headers.get(UPGRADE).and_then(|list| list.to_str().ok()).unwrap_or_default();
    let ours = offered.split(',').any(|protocol| protocol.trim() == PROTOCOL);
    if !ours && offered.starts_with("freshet-peer/") {
        let reason = format!("written by a newer version, or by 0.1: this one speaks {PROTOCOL}");
        return Reply::refusal(StatusCode::UPGRADE_REQUIRED, &reason).into_response();
    }
    if !ours {
        return Reply::unauthorized().into_response();
    }
    let mut response = Response::new(Bytes::new());
    *response.status_mut() = StatusCode::SWITCHING_PROTOCOLS;
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("upgrade"));
    response.headers_mut().insert(UPGRADE, HeaderValue::from_static(PROTOCOL));
    response
}

/// The calling end.
pub(super) async fn connect(
    threads: &NetworkThreads,
    address: &str,
    secret: &Secret,
) -> io::Result<Box<dyn Io>> {
    let url: Uri = address.parse().map_err(io::Error::other)?;
    let encrypted = url.scheme_str() == Some("https");
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
    let port = url.port_u16().unwrap_or(if encrypted { 443 } else { 80 });
    let socket = TcpStream::connect((host, port)).await?.into_std()?;
    tune(&socket)?;
    // However the link ends, even with the process, unsent calls are discarded, not sent late.
    socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    let peer = socket.peer_addr()?.ip();
    let (socket, _) = threads.adopt(socket)?;
    let stream =
        if encrypted { tls::connect_to_peer(socket, peer).await? } else { Stream::plain(socket) };

    let request = Request::get(PATH).header(HOST, host).header(CONNECTION, "upgrade");
    let request = request.header(UPGRADE, PROTOCOL).body(Empty::<Bytes>::new());
    let upgrade = ask_to_upgrade(stream.io, request.map_err(io::Error::other)?);
    let mut io = upgraded(upgrade.await.map_err(io::Error::other)?).await?;

    let ours: Token = rand::random();
    send(&mut io, &ours).await?;
    let transcript = [ours, receive(&mut io).await?, stream.binding];
    send(&mut io, &proof(secret, b"caller", &transcript)).await?;
    check(receive(&mut io).await?, proof(secret, b"callee", &transcript))?;
    Ok(io)
}

/// The called end.
pub(super) async fn accept(
    mut io: Box<dyn Io>,
    binding: Binding,
    secret: &Secret,
) -> io::Result<Box<dyn Io>> {
    let ours: Token = rand::random();
    let transcript = [receive(&mut io).await?, ours, binding];
    send(&mut io, &ours).await?;
    check(receive(&mut io).await?, proof(secret, b"caller", &transcript))?;
    send(&mut io, &proof(secret, b"callee", &transcript)).await?;
    Ok(io)
}

fn ask_to_upgrade(
    io: impl Io + 'static,
    request: Request<Empty<Bytes>>,
) -> BoxFuture<'static, hyper::Result<OnUpgrade>> {
    Box::pin(async move {
        let (mut sender, connection) = http1::handshake(TokioIo::new(io)).await?;
        let ask = async move { sender.send_request(request).await.map(hyper::upgrade::on) };
        Ok(tokio::try_join!(ask, connection.with_upgrades())?.0)
    })
}

/// The bare connection. Neither end speaks out of turn, so hyper has read nothing beyond HTTP.
async fn upgraded(upgrade: OnUpgrade) -> io::Result<Box<dyn Io>> {
    let refused = || io::Error::other("the other end is not a peer, or is not ready");
    let parts = upgrade.await.map_err(|_| refused())?.downcast::<TokioIo<Box<dyn Io>>>();
    let parts = parts.ok().filter(|parts| parts.read_buf.is_empty()).ok_or_else(refused)?;
    Ok(parts.io.into_inner())
}

fn proof(secret: &Secret, role: &[u8], transcript: &[Token; 3]) -> Token {
    let mac = Hmac::<Sha256>::new_from_slice(&secret.0).expect("HMAC takes a key of any size");
    mac.chain_update(role).chain_update(transcript.as_flattened()).finalize().into_bytes().into()
}

fn check(offered: Token, expected: Token) -> io::Result<()> {
    if bool::from(offered.ct_eq(&expected)) {
        return Ok(());
    }
    Err(io::Error::other("the other end does not know this cluster's secret"))
}

async fn send(io: &mut Box<dyn Io>, token: &Token) -> io::Result<()> {
    io.write_all(token).await?;
    io.flush().await
}

async fn receive(io: &mut Box<dyn Io>) -> io::Result<Token> {
    let mut token = Token::default();
    io.read_exact(&mut token).await?;
    Ok(token)
}
