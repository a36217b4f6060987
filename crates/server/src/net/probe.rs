//! Finds out whether a client is still there, by sending the first byte of its reply early.
//!
//! An open socket acknowledges the byte, and a closed one answers with a reset. Every reply begins with
//! the same bytes, so the client notices nothing. Behind a proxy, only the proxy's socket is tested.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep};

use super::Io;
use super::threads::Lookout;
use crate::sender::Probe;

/// How every reply begins, in either version of the protocol.
const PREFIX: &[u8] = b"HTTP/1.";
/// The kernel has no event for an acknowledgment, so it is asked: this often at first, and then so as
/// to add a quarter to the wait at most.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// How many bytes of the prefix go ahead of the next reply. Only the connection's task uses it.
#[derive(Default)]
struct Lead {
    wanted: AtomicUsize,
    /// These are with the kernel.
    flushed: AtomicUsize,
}

/// A stream that sends those bytes when hyper flushes it, as it does on each of its turns, and then
/// leaves them out of the reply.
pub(super) struct ProbedIo {
    io: Box<dyn Io>,
    lead: Arc<Lead>,
    written: usize,
}

pub(super) struct SocketProbe {
    lead: Arc<Lead>,
    lookout: Lookout,
}

impl ProbedIo {
    pub(super) fn new(io: Box<dyn Io>) -> Self {
        Self { io, lead: Arc::default(), written: 0 }
    }

    /// It may be used between the end of a request's body and the start of its reply.
    pub(super) fn probe(&self, lookout: Lookout) -> SocketProbe {
        SocketProbe { lead: self.lead.clone(), lookout }
    }
}

/// A byte that has not gone out by the end of its probe must not follow the reply.
struct Wanting<'a>(&'a Lead);

impl Drop for Wanting<'_> {
    fn drop(&mut self) {
        self.0.wanted.store(0, Relaxed);
    }
}

#[async_trait]
impl Probe for SocketProbe {
    async fn is_client_there(&self) -> bool {
        let began = Instant::now();
        let wanted = self.lead.flushed.load(Relaxed) + 1;
        self.lead.wanted.store(wanted, Relaxed);
        let _wanting = Wanting(&self.lead);
        while wanted <= PREFIX.len() && !self.lookout.has_hung_up() {
            if self.lead.flushed.load(Relaxed) >= wanted && self.lookout.is_all_acknowledged() {
                return true;
            }
            sleep(MIN_POLL_INTERVAL.max(began.elapsed() / 4)).await;
        }
        false
    }
}

impl AsyncWrite for ProbedIo {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.written == 0 {
            return Pin::new(&mut self.io).poll_write_vectored(context, slices);
        }
        // hyper flushes only when it has written all that it has, so this is the start of a reply.
        let sent = &PREFIX[..std::mem::take(&mut self.written)];
        self.lead.flushed.store(0, Relaxed);
        match slices.iter().find(|slice| !slice.is_empty()) {
            Some(head) if head.starts_with(sent) => Poll::Ready(Ok(sent.len())),
            _ => Poll::Ready(Err(io::Error::other("a reply did not begin as every reply does"))),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { io, lead, written } = self.get_mut();
        while let Some(rest @ [_, ..]) = PREFIX.get(*written..lead.wanted.load(Relaxed)) {
            match ready!(Pin::new(&mut *io).poll_write(context, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => *written += bytes,
            }
        }
        ready!(Pin::new(io).poll_flush(context))?;
        lead.flushed.store(*written, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}

impl AsyncRead for ProbedIo {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_read(context, buffer)
    }
}
