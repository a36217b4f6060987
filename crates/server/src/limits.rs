//! The bodies of requests and replies: how large they may be, who pays for their memory, and where
//! they are worked on.

use bytes::Bytes;
use freshet_governor::{Governor, Pool, Reservation, Tenant, UNCHARGED_REQUEST_BYTES};
use freshet_host::{Host, Lane};
use freshet_model::Error;

/// A body up to this size is handled on the network threads, where it costs at most about 100 µs.
pub(crate) const SMALL_BODY_BYTES: usize = 32 << 10;

/// A request whose head and body come to more than this has made its connection's buffer grow, and holds
/// copies of both beside that. So none of it is free, since every connection may have one.
const LARGEST_FREE_ARRIVAL_BYTES: u64 = 8 << 10;

/// What one node lets its clients use.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The largest request body, after decompression.
    pub max_body_bytes: u64,
    /// Whether a change is refused unless it has an `Idempotency-Key`.
    pub requires_idempotency_key: bool,
    /// Whether a busy namespace moves to the node that its requests come in by.
    pub follows_load_balancer: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_body_bytes: 512_000_000,
            requires_idempotency_key: false,
            follows_load_balancer: false,
        }
    }
}

/// Runs `work` on `bytes` bytes: at once if that is quick, otherwise in `lane`.
pub(crate) async fn sized<T: Send + 'static>(
    host: &Host,
    lane: Lane,
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes <= SMALL_BODY_BYTES { work() } else { host.compute(lane, work).await }
}

/// The memory of one body, which is given back when this is dropped.
pub(crate) struct BodyMemory {
    reservation: Reservation,
    max_bytes: u64,
    /// Set if it comes from a client.
    head_bytes: Option<u64>,
}

impl BodyMemory {
    pub(crate) fn new(governor: &Governor, limits: Limits, tenant: Tenant) -> Self {
        let reservation = governor.reserve(Pool::Requests, tenant);
        Self { reservation, max_bytes: limits.max_body_bytes, head_bytes: None }
    }

    /// Covers the head of a client's request too, which stays in memory until it is answered.
    pub(crate) fn after_head(mut self, bytes: usize) -> Result<Self, Error> {
        self.head_bytes = Some(bytes as u64);
        self.grow_to(0).map(|()| self)
    }

    /// See [`Reservation::beside`].
    pub(crate) fn beside(self, other_bytes: u64) -> Self {
        Self { reservation: self.reservation.beside(other_bytes), ..self }
    }

    /// Refuses a body that could never be accepted.
    pub(crate) fn check_size(&self, bytes: u64) -> Result<(), Error> {
        if bytes > self.max_bytes {
            let limit = self.max_bytes;
            return Err(Error::TooLarge(format!("the request body is over {limit} bytes")));
        }
        Ok(())
    }

    /// Covers a body that a peer has passed on. In a crowd, it also pays for what the request's
    /// other reservations will get for free.
    pub(crate) fn cover_forwarded(&mut self, bytes: usize, is_crowded: bool) -> Result<(), Error> {
        self.grow_to(bytes)?;
        Ok(self.reservation.grow(if is_crowded { 2 * UNCHARGED_REQUEST_BYTES } else { 0 })?)
    }

    /// Covers a body that has reached `bytes`. Memory is counted as bytes arrive, not as they are
    /// announced, so a client that trickles holds next to nothing.
    pub(crate) fn grow_to(&mut self, bytes: usize) -> Result<(), Error> {
        self.check_size(bytes as u64)?;
        let bytes = bytes as u64 + self.head_bytes.unwrap_or(0);
        let is_large = self.head_bytes.is_some() && bytes > LARGEST_FREE_ARRIVAL_BYTES;
        Ok(self.reservation.resize(bytes + if is_large { UNCHARGED_REQUEST_BYTES } else { 0 })?)
    }
}

/// Keeps `memory` until the last of a reply's bytes is dropped, which a slow client may put off.
pub(crate) fn covered(body: Bytes, memory: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Covered { body, _memory: memory })
}

struct Covered<T> {
    body: Bytes,
    _memory: T,
}

impl<T> AsRef<[u8]> for Covered<T> {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}
