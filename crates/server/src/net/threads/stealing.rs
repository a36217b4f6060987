//! The same work on Tokio's work-stealing threads, to compare with: `FRESHET_NETWORK_DESIGN=tokio`.
//!
//! Sockets are Tokio's, and a brief search runs inside its task. This leaves out the priorities, the
//! count of unread requests and the watch for hang-ups, so it shows the least that Tokio would cost.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;

use super::socket::Lookout;

pub(super) fn start(threads: usize) -> io::Result<Option<Handle>> {
    if std::env::var_os("FRESHET_NETWORK_DESIGN").is_none_or(|design| design != "tokio") {
        return Ok(None);
    }
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads).thread_name("network").enable_all().build()?;
    Ok(Some(Box::leak(Box::new(runtime)).handle().clone()))
}

/// A task of either design. Dropping it cancels the task.
pub(in crate::net) enum Task {
    Own(async_task::Task<()>),
    Stolen(AbortOnDrop),
}

pub(in crate::net) struct AbortOnDrop(pub Option<JoinHandle<()>>);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.iter().for_each(JoinHandle::abort);
    }
}

impl Task {
    pub fn detach(self) {
        match self {
            Self::Own(task) => task.detach(),
            Self::Stolen(mut task) => task.0 = None,
        }
    }
}

impl Future for Task {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        match self.get_mut() {
            Self::Own(task) => task.poll_unpin(context),
            Self::Stolen(task) => task.0.as_mut().expect("attached").poll_unpin(context).map(drop),
        }
    }
}

pub(super) struct Socket {
    stream: tokio::net::TcpStream,
    _looked_at: Arc<std::net::TcpStream>,
}

pub(super) fn adopt(
    runtime: &Handle,
    stream: std::net::TcpStream,
) -> io::Result<(Socket, Lookout)> {
    let (_in_runtime, copy) = (runtime.enter(), Arc::new(stream.try_clone()?));
    stream.set_nonblocking(true)?;
    let (lookout, stream) = (Lookout::unwatched(&copy), tokio::net::TcpStream::from_std(stream)?);
    Ok((Socket { stream, _looked_at: copy }, lookout))
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
