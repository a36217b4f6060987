//! The server's end of HTTP/1.1, for one request at a time.
//!
//! A usual request is one read, and its reply one write, with no other task or channel between them.
//! `head` and `framing` decide what the bytes mean, and do no I/O. Whatever could be read in two ways is
//! refused, or ends its connection. Time limits are the caller's. `journal/short-path.md` says why this is not hyper.

mod framing;
mod head;
mod reply;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use http::Response;
use http::request::Parts as Head;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};

use self::framing::Framing;
pub(super) use self::head::NoRequest;
use self::head::{MAX_HEAD_BYTES, Terms};
use super::Io;
use super::probe::{Lead, SocketProbe};
use super::threads::Lookout;

/// A connection's usual buffer. No more than this is read ahead of what has been asked for.
const BUFFER_BYTES: usize = 8 << 10;
const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// A client's connection. As a [`Body`], it gives that of the request in hand.
pub(super) struct Http {
    io: Box<dyn Io>,
    lookout: Lookout,
    input: BytesMut,
    /// The request in hand has made `input` grow.
    has_grown: bool,
    terms: Terms,
    /// What is left to send of [`CONTINUE`], before the client sends its body.
    invitation: Option<&'static [u8]>,
    /// The head of the last reply, for its memory.
    output: Vec<u8>,
    lead: Arc<Lead>,
    /// How many bytes of the next reply have gone ahead of it.
    led_bytes: usize,
}

impl Http {
    pub fn new(io: Box<dyn Io>, lookout: Lookout) -> Self {
        let (input, has_grown, terms, invitation, output, lead, led_bytes) = Default::default();
        Self { io, lookout, input, has_grown, terms, invitation, output, lead, led_bytes }
    }

    /// It may be used while [`Self::unless_hung_up`] waits, once the request's body has been read.
    pub fn probe(&self) -> SocketProbe {
        SocketProbe::new(self.lead.clone(), self.lookout.clone())
    }

    /// Replaces `head` with that of the next request. It does not wait for one if `is_ending`.
    pub async fn next_request(
        &mut self,
        head: &mut Head,
        is_ending: impl Fn() -> bool,
    ) -> Result<(), NoRequest> {
        self.terms = Terms::default();
        if std::mem::take(&mut self.has_grown) {
            (self.input, *head) = (BytesMut::from(&self.input[..]), empty_head());
        }
        // A client that sends many requests at once must not keep the thread.
        let (mut must_yield, mut seen_bytes) = (!self.input.is_empty(), 0);
        let poll = |context: &mut Context<'_>| loop {
            if std::mem::take(&mut must_yield) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            if let Some(terms) = head::take(&mut self.input, &mut seen_bytes, head)? {
                self.invitation = terms.awaits_invitation.then_some(CONTINUE);
                self.terms = terms;
                return Poll::Ready(Ok(()));
            }
            match self.poll_fill(context, BUFFER_BYTES) {
                Poll::Ready(Ok(())) => {}
                Poll::Pending if !is_ending() => return Poll::Pending,
                _ => return Poll::Ready(Err(NoRequest::Ended)),
            }
        };
        poll_fn(poll).await
    }

    /// The request's body, if all of it has come already.
    pub fn arrived_body(&mut self) -> Option<Bytes> {
        let Framing::Length(bytes) = self.terms.framing else { return None };
        (bytes <= self.input.len() as u64).then(|| {
            (self.terms.framing, self.invitation) = (Framing::Length(0), None);
            self.input.split_to(bytes as usize).freeze()
        })
    }

    /// Begins `work`, and goes on with it for as long as the client has not hung up.
    pub fn unless_hung_up<F: Future + Unpin>(
        &mut self,
        mut work: F,
    ) -> impl Future<Output = Option<F::Output>> {
        let mut has_begun = false;
        poll_fn(move |context| {
            if std::mem::replace(&mut has_begun, true) && self.lookout.has_seen_hang_up() {
                return Poll::Ready(None);
            }
            if let Poll::Ready(output) = Pin::new(&mut work).poll(context) {
                return Poll::Ready(Some(output));
            }
            let is_broken = matches!(self.poll_lead(context), Poll::Ready(Err(_)));
            if is_broken { Poll::Ready(None) } else { self.poll_end(context).map(|()| None) }
        })
    }

    /// Whether the client has hung up. It asks the kernel, which may know more than any thread has noticed.
    pub async fn has_hung_up(&mut self) -> bool {
        self.lookout.recheck();
        let has_ended = poll_fn(|context| Poll::Ready(self.poll_end(context).is_ready())).await;
        has_ended || self.lookout.has_hung_up()
    }

    /// Sends the reply to the request in hand, and says whether another may follow.
    pub async fn reply(&mut self, response: Response<Bytes>, is_last: bool) -> io::Result<bool> {
        // Nobody can tell whether a body will follow that was not invited.
        let goes_on = self.terms.keeps_alive && !is_last && self.invitation.take().is_none();
        reply::write_head(&response, &self.terms, goes_on, &mut self.output);
        let head = &self.output[std::mem::take(&mut self.led_bytes)..];
        self.lead.note_flushed(0);
        let body = if self.terms.wants_only_head { &[][..] } else { response.body() };
        self.io.write_all_buf(&mut Buf::chain(head, body)).await?;
        self.io.flush().await?;
        Ok(goes_on)
    }

    /// Throws away the rest of the request's body.
    pub async fn discard_body(&mut self) -> io::Result<()> {
        self.invitation = None;
        while let Some(part) = self.frame().await {
            part?;
        }
        Ok(())
    }

    pub async fn close(mut self) {
        let _ = self.io.shutdown().await;
    }

    /// The bare connection, unless the client has spoken out of turn.
    pub fn into_upgraded(self) -> Option<Box<dyn Io>> {
        (self.input.is_empty() && self.is_end_stream()).then_some(self.io)
    }

    /// Reads some more, with room for so many `bytes`. The end of the stream is an error.
    fn poll_fill(&mut self, context: &mut Context<'_>, bytes: usize) -> Poll<io::Result<()>> {
        if self.input.is_empty() || self.input.capacity() - self.input.len() < bytes / 2 {
            self.input.reserve(bytes);
            self.has_grown |= self.input.len() + bytes > BUFFER_BYTES;
        }
        Poll::Ready(match ready!(pin!(self.io.read_buf(&mut self.input)).poll(context))? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        })
    }

    /// Under TLS the end is a message, which only reading finds. Behind much else, the socket must show it.
    fn poll_end(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.input.len() < BUFFER_BYTES / 2 {
            // The request's body still has the buffer, so much room would take a new one.
            if ready!(self.poll_fill(context, 2)).is_err() {
                return Poll::Ready(());
            }
        }
        self.lookout.poll_hang_up(context)
    }

    /// Sends the bytes that a probe wants ahead of the reply.
    fn poll_lead(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let wanted = self.lead.wanted();
        if wanted.is_empty() {
            return Poll::Ready(Ok(()));
        }
        let mut rest = wanted.get(self.led_bytes..).unwrap_or_default();
        let (unsent_bytes, sent) = (rest.len(), poll_send(&mut self.io, context, &mut rest));
        self.led_bytes += unsent_bytes - rest.len();
        sent.map_ok(|()| self.lead.note_flushed(self.led_bytes))
    }
}

/// Writes and flushes `bytes`, which are left as what has yet to be written.
fn poll_send(
    io: &mut Box<dyn Io>,
    context: &mut Context<'_>,
    bytes: &mut &[u8],
) -> Poll<io::Result<()>> {
    while !bytes.is_empty() {
        match ready!(Pin::new(&mut *io).poll_write(context, bytes))? {
            0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
            written => bytes.advance(written),
        }
    }
    Pin::new(io).poll_flush(context)
}

impl Body for Http {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let this = self.get_mut();
        if let Some(rest) = &mut this.invitation {
            ready!(poll_send(&mut this.io, context, rest))?;
            this.invitation = None;
        }
        while !this.is_end_stream() {
            let part = this.terms.framing.take(&mut this.input);
            let part = part.inspect_err(|_| this.terms.keeps_alive = false)?;
            if !part.is_empty() {
                return Poll::Ready(Some(Ok(Frame::data(part))));
            }
            if !this.is_end_stream() {
                let bytes = this.size_hint().exact().unwrap_or(u64::MAX);
                ready!(this.poll_fill(context, bytes.min(MAX_HEAD_BYTES as u64) as usize))?;
            }
        }
        Poll::Ready(None)
    }

    fn is_end_stream(&self) -> bool {
        self.terms.framing == Framing::Length(0)
    }

    fn size_hint(&self) -> SizeHint {
        match self.terms.framing {
            Framing::Length(bytes) => SizeHint::with_exact(bytes),
            _ => SizeHint::default(),
        }
    }
}

/// What [`Http::next_request`] first replaces.
pub(super) fn empty_head() -> Head {
    http::Request::new(()).into_parts().0
}
