//! TCP connections whose readiness comes from a poller that several threads take turns at.
//!
//! Events are edge-triggered, so each is reported once, and perhaps to another thread than the one
//! that is using the socket. None is lost, because each is counted: a reader that found the socket
//! empty tries again if the count has changed since *before* it looked.

use std::io::{self, ErrorKind, IoSlice};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use foldhash::HashMap;
use futures::task::AtomicWaker;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use parking_lot::RwLock;
use rustix::net::RecvFlags;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::poller::Event;

/// A task that has read or written this much lets the others run, however fast its peer is.
const MAX_BYTES_IN_A_TURN: usize = 256 << 10;

/// The sockets that a poller watches.
pub(super) struct Sockets {
    registry: Registry,
    /// By descriptor. A late event for a descriptor that has been reused causes a needless read.
    readiness: RwLock<HashMap<Token, Arc<Readiness>>>,
}

#[derive(Default)]
struct Readiness {
    read_events: AtomicU64,
    /// The end of the stream may lie behind the bytes of a short read, with no event left to come.
    has_ended: AtomicBool,
    reader: AtomicWaker,
    writer: AtomicWaker,
    watcher: AtomicWaker,
    written_bytes: AtomicU64,
    /// The last write could not be made yet.
    is_writing: AtomicBool,
}

pub(super) struct Socket {
    stream: Arc<TcpStream>,
    sockets: Arc<Sockets>,
    readiness: Arc<Readiness>,
    /// The count of read events before the last read, if that left nothing.
    emptied_at: Option<u64>,
    bytes_in_turn: usize,
}

/// Looks at a socket that somebody else reads and writes.
#[derive(Clone)]
pub(in crate::net) struct Lookout {
    readiness: Arc<Readiness>,
    stream: Weak<TcpStream>,
}

impl Lookout {
    /// Makes the next read ask the kernel, although no event has come since the socket was found empty.
    pub fn recheck(&self) {
        self.readiness.read_events.fetch_add(1, SeqCst);
    }

    /// How many bytes have been written.
    pub fn written_bytes(&self) -> u64 {
        self.readiness.written_bytes.load(SeqCst)
    }

    /// Whether more are waiting to be.
    pub fn is_writing(&self) -> bool {
        self.readiness.is_writing.load(SeqCst)
    }

    /// Whether the other end has hung up, even if some of its bytes are still unread. This asks the
    /// kernel, which may know of an event that no thread has taken yet.
    pub fn has_hung_up(&self) -> bool {
        self.has_seen_hang_up() || self.stream.upgrade().is_none_or(|stream| is_hung_up(&stream))
    }

    /// Whether the other end has acknowledged every byte that was written.
    pub fn is_all_acknowledged(&self) -> bool {
        self.stream.upgrade().is_some_and(|stream| unacknowledged_bytes(&stream) == 0)
    }

    /// Whether the poller has seen a hang-up.
    pub fn has_seen_hang_up(&self) -> bool {
        self.readiness.has_ended.load(SeqCst)
    }

    /// Ready once it has.
    pub fn poll_hang_up(&self, context: &Context<'_>) -> Poll<()> {
        self.readiness.watcher.register(context.waker());
        if self.has_seen_hang_up() { Poll::Ready(()) } else { Poll::Pending }
    }
}

#[cfg(target_os = "linux")]
fn is_hung_up(stream: &TcpStream) -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let mut asked = [PollFd::new(stream, PollFlags::RDHUP)];
    poll(&mut asked, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

/// Other systems tell only the poller.
#[cfg(not(target_os = "linux"))]
fn is_hung_up(_: &TcpStream) -> bool {
    false
}

/// Zero if the kernel does not say.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library wraps this request")]
fn unacknowledged_bytes(stream: &TcpStream) -> libc::c_int {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `c_int`.
    unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes
}

/// Other systems are not asked, so there a probe finds only a reset that comes at once.
#[cfg(not(target_os = "linux"))]
fn unacknowledged_bytes(_: &TcpStream) -> libc::c_int {
    0
}

impl Sockets {
    pub fn new(registry: Registry) -> Arc<Self> {
        Arc::new(Self { registry, readiness: RwLock::default() })
    }

    pub fn adopt(self: &Arc<Self>, stream: TcpStream) -> io::Result<Socket> {
        stream.set_nonblocking(true)?;
        let (descriptor, readiness) = (stream.as_raw_fd(), Arc::<Readiness>::default());
        let token = Token(descriptor as usize);
        self.readiness.write().insert(token, readiness.clone());
        let (sockets, stream) = (self.clone(), Arc::new(stream));
        let socket = Socket { stream, sockets, readiness, emptied_at: None, bytes_in_turn: 0 };
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut SourceFd(&descriptor), token, interest)?;
        Ok(socket)
    }

    /// Wakes whoever waits for an event.
    pub fn notify(&self, Event { token, is_readable, is_writable, has_ended }: Event) {
        let Some(readiness) = self.readiness.read().get(&token).cloned() else { return };
        if has_ended {
            readiness.has_ended.store(true, SeqCst);
            readiness.watcher.wake();
        }
        if has_ended || is_readable {
            readiness.read_events.fetch_add(1, SeqCst);
            readiness.reader.wake();
        }
        if has_ended || is_writable {
            readiness.writer.wake();
        }
    }
}

impl Socket {
    pub fn lookout(&self) -> Lookout {
        Lookout { readiness: self.readiness.clone(), stream: Arc::downgrade(&self.stream) }
    }

    /// Whether the task must give way now. If so, it is already set to run again.
    fn ends_turn(&mut self, context: &Context<'_>) -> bool {
        let is_over = self.bytes_in_turn >= MAX_BYTES_IN_A_TURN;
        if is_over {
            self.bytes_in_turn = 0;
            context.waker().wake_by_ref();
        }
        is_over
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.readiness.reader.register(context.waker());
        let events = self.readiness.read_events.load(SeqCst);
        if self.emptied_at == Some(events) || self.ends_turn(context) {
            return Poll::Pending;
        }
        let room = buffer.remaining();
        match receive(&self.stream, buffer) {
            Ok(bytes) => {
                // A short read has emptied the socket, which saves the read that would show that.
                let is_empty = (1..room).contains(&bytes) && !self.readiness.has_ended.load(SeqCst);
                self.emptied_at = is_empty.then_some(events);
                self.bytes_in_turn += bytes;
                Poll::Ready(Ok(()))
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.emptied_at = Some(events);
                Poll::Pending
            }
            Err(error) => Poll::Ready(Err(error)),
        }
    }
}

/// Reads into the buffer without clearing it first, which would cost more than the read.
#[allow(unsafe_code, reason = "I/O into memory that is not initialised")]
fn receive(stream: &TcpStream, buffer: &mut ReadBuf<'_>) -> io::Result<usize> {
    // SAFETY: `recv` only writes bytes there, so nothing that was initialised ceases to be.
    let room = unsafe { buffer.unfilled_mut() };
    let ((received, _), _) = rustix::net::recv(stream, room, RecvFlags::empty())?;
    let bytes = received.len();
    // SAFETY: `recv` has initialised that many bytes at the start of the room.
    unsafe { buffer.assume_init(bytes) };
    buffer.advance(bytes);
    Ok(bytes)
}

/// `writev` would take the longer way of a file's write.
fn send(stream: &TcpStream, slices: &[IoSlice<'_>]) -> io::Result<usize> {
    socket2::SockRef::from(stream).send_vectored(slices)
}

impl AsyncWrite for Socket {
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
        self.readiness.is_writing.store(true, SeqCst);
        if self.ends_turn(context) {
            return Poll::Pending;
        }
        let is_full = |result: &io::Result<usize>| {
            result.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        let mut written = send(&self.stream, slices);
        if is_full(&written) {
            // Room may have been made, and its event handled, before the waker was in place.
            self.readiness.writer.register(context.waker());
            written = send(&self.stream, slices);
        }
        if is_full(&written) {
            return Poll::Pending;
        }
        let bytes = *written.as_ref().unwrap_or(&0);
        self.bytes_in_turn += bytes;
        self.readiness.written_bytes.fetch_add(bytes as u64, SeqCst);
        self.readiness.is_writing.store(false, SeqCst);
        Poll::Ready(written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.stream.shutdown(Shutdown::Write))
    }
}

impl Drop for Socket {
    /// This runs before the stream is closed, so its descriptor cannot be another socket's yet.
    fn drop(&mut self) {
        let descriptor = self.stream.as_raw_fd();
        let _ = self.sockets.registry.deregister(&mut SourceFd(&descriptor));
        self.sockets.readiness.write().remove(&Token(descriptor as usize));
    }
}
