//! The bodies of deferred changes that are too large for their tokens.
//!
//! A body stays after it has been fetched, since the reply to that fetch may be lost. But it then
//! gives way to any newer body of the same tenant.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_governor::{Governor, Pool, Reservation, Tenant, UNCHARGED_REQUEST_BYTES};
use freshet_host::{Host, Instant, Task};
use parking_lot::Mutex;

use crate::forward::Request;

/// For so long the SDKs wait for an answer.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(60);
/// A tenant's bodies take at most one part in this many of its memory for requests.
const MEMORY_ONE_IN: u64 = 8;
/// For each tenant. It bounds the search for room.
const MAX_BODIES: usize = 256;

pub(crate) struct HeldBodies {
    host: Host,
    memory: Governor,
    bodies: Arc<Mutex<BTreeMap<(Tenant, u64), Held>>>,
}

struct Held {
    body: Bytes,
    fetched: Option<Instant>,
    _memory: Reservation,
    _expiry: Task<()>,
}

impl HeldBodies {
    pub(super) fn new(host: Host, memory: Governor) -> Self {
        Self { host, memory, bodies: Arc::default() }
    }

    /// The id under which the request's body is now held. `None` if there is no room.
    pub(super) fn hold(&self, &Request { id, tenant, ref body, .. }: &Request) -> Option<u64> {
        let room_bytes = self.memory.largest_bytes(Pool::Requests) / MEMORY_ONE_IN;
        let room_bytes = (room_bytes as usize).checked_sub(body.len())?;
        let mut bodies = self.bodies.lock();
        loop {
            let own = || bodies.range((tenant, 0)..=(tenant, u64::MAX));
            let held_bytes: usize = own().map(|(_, held)| held.body.len()).sum();
            if held_bytes <= room_bytes && own().count() < MAX_BODIES {
                break;
            }
            let (_, oldest) = own().filter_map(|(key, held)| Some((held.fetched?, *key))).min()?;
            bodies.remove(&oldest);
        }
        // No connection bounds these, so none of their memory is free.
        let memory = self.memory.reserve(Pool::Requests, tenant);
        memory.grow(body.len() as u64 + UNCHARGED_REQUEST_BYTES).ok()?;
        let (host, all) = (self.host.clone(), Arc::downgrade(&self.bodies));
        let expiry = self.host.spawn(async move {
            host.sleep(HOLD_TIME).await;
            all.upgrade().map(|all| all.lock().remove(&(tenant, id)));
        });
        let held = Held { body: body.clone(), fetched: None, _memory: memory, _expiry: expiry };
        bodies.insert((tenant, id), held);
        Some(id)
    }

    /// Has it give way to no other until it is fetched again.
    pub(super) fn keep(&self, tenant: Tenant, id: u64) {
        if let Some(held) = self.bodies.lock().get_mut(&(tenant, id)) {
            held.fetched = None;
        }
    }

    /// Empty if it is gone.
    pub(crate) fn get(&self, tenant: Tenant, id: u64) -> Bytes {
        let mut bodies = self.bodies.lock();
        let Some(held) = bodies.get_mut(&(tenant, id)) else { return Bytes::new() };
        held.fetched = Some(self.host.now());
        held.body.clone()
    }
}
