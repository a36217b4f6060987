//! The bodies of deferred changes that are too large for their tokens.
//!
//! Until its change is answered, a body stands for a request in flight, and gives way to nothing. It stays after
//! that too, since the answer may be lost. But it then gives way to any newer body of the same tenant.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_governor::{Governor, Pool, Reservation, Tenant, UNCHARGED_REQUEST_BYTES};
use freshet_host::{Host, Instant, Task};
use parking_lot::Mutex;

use crate::forward::Request;
use crate::limits::SMALL_BODY_BYTES;

/// From a body's last use. For so long the SDKs wait for an answer.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(60);
/// A live SDK fetches at once, and after a failure it does so again within this time.
const FETCH_TIME: Duration = Duration::from_secs(8);
/// Ordinary requests cannot make a body give way. So if a tenant's take more than one part in this many of its
/// memory, an answered one stays only briefly: past an SDK's first retry, but not its last.
const NEGLIGIBLE_ONE_IN: u64 = 32;
const BRIEF_HOLD_TIME: Duration = Duration::from_secs(2);

/// How much of a tenant's memory for requests some bodies may take.
struct Limit {
    memory_one_in: usize,
    /// It bounds the search for room.
    bodies: usize,
}

/// The other half is for parsing and applying them.
const UNANSWERED: Limit = Limit { memory_one_in: 2, bodies: 16_384 };
/// Beyond this, answered bodies are dropped.
const ALL: Limit = Limit { memory_one_in: 8, bodies: 1024 };
/// A new body counts so many times over, so that a few large ones leave room for each other's rows.
const NEW_BODY_WEIGHT: usize = 4;

pub(crate) struct HeldBodies {
    host: Host,
    memory: Governor,
    bodies: Arc<Mutex<BTreeMap<(Tenant, u64), Held>>>,
}

struct Held {
    body: Bytes,
    last_used: Instant,
    is_answered: bool,
    expiry: Task<()>,
    _memory: Reservation,
}

impl HeldBodies {
    pub(super) fn new(host: Host, memory: Governor) -> Self {
        Self { host, memory, bodies: Arc::default() }
    }

    /// The id under which the request's body is now held. `None` if there is no room.
    pub(super) fn hold(&self, &Request { id, tenant, ref body, .. }: &Request) -> Option<u64> {
        let pool_bytes = self.memory.largest_bytes(Pool::Requests) as usize;
        let fits = |limit: Limit, (count, bytes): (usize, usize)| {
            let bytes = bytes + NEW_BODY_WEIGHT * body.len();
            count == 0 || count < limit.bodies && bytes <= pool_bytes / limit.memory_one_in
        };
        let mut bodies = self.bodies.lock();
        let (mut total, mut answered) = ((0, 0), Vec::new());
        for (key, held) in bodies.range((tenant, 0)..=(tenant, u64::MAX)) {
            total = (total.0 + 1, total.1 + held.body.len());
            answered.extend(held.is_answered.then_some((held.last_used, *key)));
        }
        answered.sort_unstable_by(|first, second| second.cmp(first));
        while let Some((_, oldest)) = answered.pop_if(|_| !fits(ALL, total)) {
            total = (total.0 - 1, total.1 - bodies.remove(&oldest)?.body.len());
        }
        if !fits(UNANSWERED, total) {
            return None;
        }
        // No connection bounds these, so none of their memory is free.
        let _memory = self.memory.reserve(Pool::Requests, tenant);
        _memory.grow(body.len() as u64 + UNCHARGED_REQUEST_BYTES).ok()?;
        // A small one may be a slice of its connection's whole buffer.
        let is_small = body.len() <= SMALL_BODY_BYTES;
        let body = if is_small { Bytes::copy_from_slice(body) } else { body.clone() };
        let (last_used, expiry) = (self.host.now(), self.expire((tenant, id), HOLD_TIME));
        bodies.insert((tenant, id), Held { body, last_used, is_answered: false, expiry, _memory });
        Some(id)
    }

    fn expire(&self, key: (Tenant, u64), after: Duration) -> Task<()> {
        let (host, all) = (self.host.clone(), Arc::downgrade(&self.bodies));
        self.host.spawn(async move {
            host.sleep(after).await;
            all.upgrade().map(|all| all.lock().remove(&key));
        })
    }

    /// Empty if it is gone.
    pub(crate) fn get(&self, tenant: Tenant, id: u64) -> Bytes {
        let mut bodies = self.bodies.lock();
        let Some(held) = bodies.get_mut(&(tenant, id)) else { return Bytes::new() };
        (held.last_used, held.expiry) = (self.host.now(), self.expire((tenant, id), HOLD_TIME));
        held.body.clone()
    }

    /// Lets it give way to others.
    pub(crate) fn note_answered(&self, tenant: Tenant, id: u64) {
        let mut bodies = self.bodies.lock();
        let own = bodies.range((tenant, 0)..=(tenant, u64::MAX));
        let bytes: u64 = own.map(|(_, held)| held.body.len() as u64).sum();
        let Some(held) = bodies.get_mut(&(tenant, id)) else { return };
        (held.last_used, held.is_answered) = (self.host.now(), true);
        if bytes > self.memory.largest_bytes(Pool::Requests) / NEGLIGIBLE_ONE_IN {
            held.expiry = self.expire((tenant, id), BRIEF_HOLD_TIME);
        }
    }

    /// Whether a client may be about to fetch one, so that the node should not stop yet.
    pub(crate) fn is_any_awaited(&self) -> bool {
        let now = self.host.now();
        self.bodies.lock().values().any(|it| !it.is_answered && now < it.last_used + FETCH_TIME)
    }
}
