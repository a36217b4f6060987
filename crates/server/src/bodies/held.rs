//! The bodies of deferred changes that one node holds, because they are too large for their tokens.
//!
//! A body stands for a request in flight, and gives way to nothing. It goes once its change has been answered,
//! since the receipt then answers any further fetch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_governor::{Governor, Pool, Reservation, Tenant, UNCHARGED_REQUEST_BYTES};
use freshet_host::{Host, Instant, Task};
use freshet_model::Error;
use parking_lot::Mutex;

use crate::limits::SMALL_BODY_BYTES;

/// From a body's last use. For so long the SDKs wait for an answer.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(60);
/// A live SDK fetches at once, and after a failure it does so again within this time.
const FETCH_TIME: Duration = Duration::from_secs(8);
/// Bodies may take one part in this many of a tenant's memory for requests. The rest is for parsing and applying them.
const MEMORY_ONE_IN: u64 = 2;
/// A new body counts so many times over, so that a few large ones leave room for each other's rows.
const NEW_BODY_WEIGHT: u64 = 4;
/// About what a body's entry takes.
const ENTRY_BYTES: u64 = 128;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct HeldBodies {
    host: Host,
    memory: Governor,
    tenants: Arc<Mutex<Tenants>>,
}

/// Only those that have a body here.
type Tenants = BTreeMap<Tenant, Share>;

struct Share {
    bodies: BTreeMap<u64, Held>,
    memory: Reservation,
    _expiry: Task<()>,
}

struct Held {
    body: Bytes,
    last_used: Instant,
}

/// Whether a body's bytes count against its tenant already.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Charged {
    /// As those of its client's request, which is about to end. A small request's are free.
    ToRequest,
    No,
}

impl HeldBodies {
    pub(crate) fn new(host: Host, memory: Governor) -> Self {
        Self { host, memory, tenants: Arc::default() }
    }

    pub(super) fn hold(
        &self,
        (tenant, id): (Tenant, u64),
        body: &Bytes,
        charged: Charged,
    ) -> Result<(), Error> {
        let (bytes, limit_bytes) = (charge(body), self.memory.largest_bytes(Pool::Requests));
        let mut tenants = self.tenants.lock();
        if let Some(share) = tenants.get(&tenant) {
            if share.bodies.contains_key(&id) {
                return Ok(());
            }
            if share.memory.bytes() + NEW_BODY_WEIGHT * bytes > limit_bytes / MEMORY_ONE_IN {
                let reason = "this key has too many large writes under way".into();
                return Err(Error::Overloaded { reason, retry_after: Duration::from_secs(1) });
            }
        }
        let share = tenants.entry(tenant).or_insert_with(|| Share {
            bodies: BTreeMap::new(),
            memory: self.memory.reserve(Pool::Requests, tenant),
            _expiry: self.expire(tenant),
        });
        if charged == Charged::ToRequest && bytes > UNCHARGED_REQUEST_BYTES {
            share.memory.force(bytes);
        } else if let Err(refusal) = share.memory.grow(bytes) {
            if share.bodies.is_empty() {
                tenants.remove(&tenant);
            }
            return Err(refusal.into());
        }
        // A small one may be a slice of its connection's whole buffer.
        let is_small = body.len() <= SMALL_BODY_BYTES;
        let body = if is_small { Bytes::copy_from_slice(body) } else { body.clone() };
        share.bodies.insert(id, Held { body, last_used: self.host.now() });
        Ok(())
    }

    /// Whether `body` can wait for its place without keeping the held ones from being parsed.
    pub(super) fn may_wait(&self, tenant: Tenant, body: &Bytes) -> bool {
        self.memory.reserve(Pool::Requests, tenant).check(NEW_BODY_WEIGHT * charge(body)).is_ok()
    }

    /// Drops the tenant's unused bodies, until its share goes with the last.
    fn expire(&self, tenant: Tenant) -> Task<()> {
        let (host, tenants) = (self.host.clone(), Arc::downgrade(&self.tenants));
        self.host.spawn(async move {
            loop {
                host.sleep(EXPIRY_INTERVAL).await;
                let Some(tenants) = tenants.upgrade() else { return };
                let (mut tenants, now) = (tenants.lock(), host.now());
                let bodies = tenants.get(&tenant).into_iter().flat_map(|share| &share.bodies);
                let expired = bodies.filter(|(_, held)| held.last_used + HOLD_TIME <= now);
                for id in Vec::from_iter(expired.map(|(id, _)| *id)) {
                    remove(&mut tenants, tenant, id);
                }
            }
        })
    }

    pub(crate) fn get(&self, tenant: Tenant, id: u64) -> Option<Bytes> {
        let mut tenants = self.tenants.lock();
        let held = tenants.get_mut(&tenant)?.bodies.get_mut(&id)?;
        held.last_used = self.host.now();
        Some(held.body.clone())
    }

    pub(crate) fn release(&self, tenant: Tenant, id: u64) {
        let _held = remove(&mut self.tenants.lock(), tenant, id);
    }

    /// Whether a client may be about to fetch one, so that the node should not stop yet.
    pub(crate) fn is_any_awaited(&self) -> bool {
        let (now, tenants) = (self.host.now(), self.tenants.lock());
        tenants.values().flat_map(|it| it.bodies.values()).any(|it| now < it.last_used + FETCH_TIME)
    }
}

fn charge(body: &Bytes) -> u64 {
    body.len() as u64 + ENTRY_BYTES
}

fn remove(tenants: &mut Tenants, tenant: Tenant, id: u64) -> Option<Held> {
    let share = tenants.get_mut(&tenant)?;
    let held = share.bodies.remove(&id)?;
    share.memory.shrink(charge(&held.body));
    if share.bodies.is_empty() {
        tenants.remove(&tenant);
    }
    Some(held)
}
