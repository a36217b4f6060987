//! Bounds on what requests may hold, so that huge ones cannot exhaust a node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::{Host, Lane};
use freshet_model::Error;
use parking_lot::Mutex;

use crate::keys::Tenant;

/// A body up to this size is handled on the async threads, where it costs at most about 100 µs,
/// and is not counted against [`Limits::body_memory_bytes`]: the connection limit bounds those.
pub(crate) const SMALL_BODY_BYTES: usize = 32 << 10;

/// What one node lets its clients use.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The largest request body, after decompression.
    pub max_body_bytes: u64,
    /// The bytes of all large request and reply bodies in memory at once. One key may hold half.
    pub body_memory_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_body_bytes: 512_000_000, body_memory_bytes: 2 << 30 }
    }
}

/// Runs `work` on `bytes` bytes: at once if that is quick, otherwise off the async threads.
pub(crate) async fn sized<T: Send + 'static>(
    host: &Host,
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes <= SMALL_BODY_BYTES { work() } else { host.compute(Lane::Write, work).await }
}

/// Counts the bytes of large bodies in memory.
pub(crate) struct BodyMemory {
    limits: Limits,
    held: Mutex<BTreeMap<Tenant, u64>>,
}

impl BodyMemory {
    pub(crate) fn new(limits: Limits) -> Arc<Self> {
        Arc::new(Self { limits, held: Mutex::default() })
    }

    pub(crate) fn reserve(self: &Arc<Self>, tenant: Tenant) -> Reservation {
        Reservation { memory: self.clone(), tenant, bytes: 0 }
    }
}

/// One body's share of the memory, given back when dropped.
pub(crate) struct Reservation {
    memory: Arc<BodyMemory>,
    tenant: Tenant,
    bytes: u64,
}

impl Reservation {
    fn largest_body_bytes(&self) -> u64 {
        let Limits { max_body_bytes, body_memory_bytes, .. } = self.memory.limits;
        // A compressed body and its inflated copy must both fit in one key's half.
        max_body_bytes.min(body_memory_bytes / 4)
    }

    /// Covers what a body was parsed into. It counts as no more than the largest body, so that a
    /// request of an allowed size is accepted at least when it is alone.
    pub(crate) fn cover_parsed(&mut self, bytes: u64) -> Result<(), Error> {
        self.grow_to(bytes.min(self.largest_body_bytes()) as usize)
    }

    /// Covers a reply until the last of its bytes is dropped, which a slow client may put off.
    pub(crate) fn cover_reply(mut self, body: Bytes) -> Result<Bytes, Error> {
        self.cover_parsed(body.len() as u64)?;
        Ok(Bytes::from_owner(Covered { body, _memory: self }))
    }

    /// Refuses a body that could never be accepted.
    pub(crate) fn check_size(&self, bytes: u64) -> Result<(), Error> {
        let limit = self.largest_body_bytes();
        if bytes > limit {
            return Err(Error::TooLarge(format!("the request body is over {limit} bytes")));
        }
        Ok(())
    }

    /// Covers a body that has reached `bytes`. Memory is counted as bytes arrive, not as they are
    /// announced, so a client that trickles holds next to nothing.
    pub(crate) fn grow_to(&mut self, bytes: usize) -> Result<(), Error> {
        self.check_size(bytes as u64)?;
        if bytes <= SMALL_BODY_BYTES {
            return Ok(());
        }
        let more = (bytes as u64).saturating_sub(self.bytes);
        let limit = self.memory.limits.body_memory_bytes;
        let mut held = self.memory.held.lock();
        let own = held.get(&self.tenant).copied().unwrap_or(0) + more;
        if own > limit / 2 || held.values().sum::<u64>() + more > limit {
            return Err(Error::Overloaded {
                reason: "too many large requests or replies at once".into(),
                retry_after: Duration::from_secs(1),
            });
        }
        held.insert(self.tenant, own);
        self.bytes += more;
        Ok(())
    }
}

struct Covered {
    body: Bytes,
    _memory: Reservation,
}

impl AsRef<[u8]> for Covered {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.bytes == 0 {
            return;
        }
        let mut held = self.memory.held.lock();
        let left = held.remove(&self.tenant).unwrap_or(0).saturating_sub(self.bytes);
        if left > 0 {
            held.insert(self.tenant, left);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn small_bodies_that_parse_into_much_memory_take_turns() {
        let memory = BodyMemory::new(Limits { body_memory_bytes: 4 << 20, ..Limits::default() });
        let columns: String = (0..1000).map(|name| format!(r#","{name}":{:?}"#, [0; 30])).collect();
        let ids: Vec<_> = (0..30).collect();
        let body = format!(r#"{{"upsert_columns":{{"id":{ids:?}{columns}}}}}"#);
        let Ok(freshet_api::Write::Batch(write)) = freshet_api::parse_write(body.as_bytes()) else {
            panic!("a valid write");
        };
        let mut reservations = [(); 3].map(|()| memory.reserve(Tenant(1)));
        let covered = reservations.each_mut().map(|it| it.cover_parsed(write.memory_bytes()));
        assert!(body.len() < MIB / 10);
        assert!(matches!(covered, [Ok(()), Ok(()), Err(Error::Overloaded { .. })]));
    }

    #[test]
    fn one_key_cannot_take_all_the_memory_for_bodies() {
        let memory = BodyMemory::new(Limits { body_memory_bytes: 4 << 20, ..Limits::default() });
        let take = |tenant| {
            let mut reservation = memory.reserve(Tenant(tenant));
            reservation.grow_to(MIB).map(|()| reservation)
        };
        let greedy = [take(1).unwrap(), take(1).unwrap()];
        assert!(matches!(take(1), Err(Error::Overloaded { .. })));
        let _others = [take(2).unwrap(), take(3).unwrap()];
        assert!(matches!(take(4), Err(Error::Overloaded { .. })));
        assert!(memory.reserve(Tenant(4)).grow_to(SMALL_BODY_BYTES).is_ok());
        drop(greedy);
        assert!(matches!(take(1).unwrap().grow_to(MIB + 1), Err(Error::TooLarge(_))));
    }
}
