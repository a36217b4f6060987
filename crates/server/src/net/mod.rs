//! Real sockets: one port that serves clients over HTTP/1.1, and peers once they have upgraded.
#![allow(clippy::disallowed_methods, reason = "sockets never run under simulation")]

mod body;
mod connection;
mod connection_state;
mod dormant;
mod http;
mod listener;
mod lobby;
mod peer;
mod probe;
mod site;
mod starting;
#[cfg(test)]
mod tests;
mod threads;
mod tls;

use tokio::io::{AsyncRead, AsyncWrite};

pub use listener::Server;
pub use peer::Peers;
pub use site::ServerSettings;
pub use threads::NetworkThreads;
pub use tls::{Tls, TlsError};

/// A connection, encrypted or not.
struct Stream {
    io: Box<dyn Io>,
    /// Known only to the two ends of one TLS session. Zero without TLS.
    binding: Binding,
}

type Binding = [u8; 32];

trait Io: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Io for T {}

impl Stream {
    fn plain(io: Box<dyn Io>) -> Self {
        Self { io, binding: Binding::default() }
    }
}

fn tune(socket: &std::net::TcpStream) -> std::io::Result<()> {
    // Bytes that the kernel holds unsent cannot be overtaken by a more urgent frame.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(128 << 10)?;
    socket.set_nodelay(true)
}
