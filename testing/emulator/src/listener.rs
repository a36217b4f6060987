//! Accepting connections, and speaking HTTP on them.

use std::error::Error;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use http::{Request, Response};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use s3s::Body;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;

/// At 150 ms a request, clients open thousands of connections in a burst.
const LISTEN_BACKLOG: u32 = 8192;
/// The pause after a failed accept, which usually means that file descriptors ran out.
pub(crate) const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

pub(crate) fn bind(address: SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    let listener = socket.bind(address).and_then(|()| socket.listen(LISTEN_BACKLOG));
    listener.with_context(|| format!("listening on {address}"))
}

/// Gives each request to `answer`, whose error closes the connection. Dropping this closes them all.
pub(crate) async fn accept<Reply, Failure>(
    listener: TcpListener,
    answer: impl Fn(Request<Incoming>) -> Reply + Clone + Send + 'static,
) where
    Reply: Future<Output = Result<Response<Body>, Failure>> + Send + 'static,
    Failure: Into<Box<dyn Error + Send + Sync>> + 'static,
{
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                let _ = stream.set_nodelay(true);
                let http = hyper::server::conn::http1::Builder::new();
                let service = service_fn(answer.clone());
                connections.spawn(http.serve_connection(TokioIo::new(stream), service));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
        // An error here is a client that hung up, or a reply dropped on purpose.
        while connections.try_join_next().is_some() {}
    }
}
