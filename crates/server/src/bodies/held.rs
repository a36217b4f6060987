//! The bodies of deferred changes that one node holds, because they are too large for their tokens.
//!
//! A body stands for a request in flight, and gives way to another only once its fetches have failed and ceased. It goes
//! when its change has been answered, since the receipt then answers any further fetch. If there is no receipt, the
//! reply takes the body's place.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use freshet_governor::{Governor, Pool, Reservation, Tenant, UNCHARGED_REQUEST_BYTES};
use freshet_host::{Host, Instant, Lane, Task};
use freshet_model::Error;
use parking_lot::Mutex;

use super::spool::{FileKey, Spool};
use crate::holders::BodyId;
use crate::limits::SMALL_BODY_BYTES;
use crate::reply::Reply;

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
    /// Unset if the node has no folder, as under simulation.
    spool: OnceLock<Arc<Spool>>,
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
    /// If this is set, it stands for the reply whose body is `body`.
    answered: Option<Box<Reply>>,
    last_used: Instant,
    /// The fetches that are under way here.
    uses: usize,
    was_fetched: bool,
    _file: Option<Spooled>,
}

/// A body's file, which goes with it.
struct Spooled {
    host: Host,
    spool: Arc<Spool>,
    id: u64,
}

impl Drop for Spooled {
    fn drop(&mut self) {
        let (host, spool, id) = (self.host.clone(), self.spool.clone(), self.id);
        self.host.detach(async move { host.compute(Lane::Write, move || spool.remove(id)).await });
    }
}

/// What a fetch finds.
pub(crate) enum Found<'a> {
    Body(Bytes, InUse<'a>),
    Answer(Box<Reply>),
}

/// While this lives, a body neither expires nor gives way.
pub(crate) struct InUse<'a>(&'a HeldBodies, BodyId);

impl Drop for InUse<'_> {
    fn drop(&mut self) {
        let now = self.0.host.now();
        self.0
            .with(self.1, |held| (held.uses, held.last_used) = (held.uses.saturating_sub(1), now));
    }
}

impl Held {
    fn has_rested(&self, time: Duration, now: Instant) -> bool {
        self.uses == 0 && self.last_used + time <= now
    }
}

impl Share {
    /// Makes room for a new body of so many `bytes`, out of those whose clients have given up. False if there is none.
    fn make_room(&mut self, bytes: u64, limit_bytes: u64, now: Instant) -> bool {
        let Self { bodies, memory, .. } = self;
        let has_room = || memory.bytes() + NEW_BODY_WEIGHT * bytes <= limit_bytes / MEMORY_ONE_IN;
        let is_given_up = |_: &u64, it: &mut Held| it.was_fetched && it.has_rested(FETCH_TIME, now);
        let mut given_up = bodies.extract_if(.., is_given_up);
        while !has_room()
            && let Some((_, held)) = given_up.next()
        {
            memory.shrink(charge(&held.body));
        }
        drop(given_up);
        has_room() || bodies.is_empty()
    }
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
        Self { host, memory, tenants: Arc::default(), spool: OnceLock::new() }
    }

    /// Sets the folder of the spool. What an earlier process left there goes once no token can need it.
    pub(crate) fn spool_in(&self, folder: PathBuf) {
        let spool = match Spool::open(folder) {
            Ok(spool) => self.spool.get_or_init(|| spool.into()),
            Err(error) => {
                return tracing::warn!(%error, "deferred bodies will not outlast this process");
            }
        };
        let host = self.host.clone();
        let (left, spool) = (spool.list(), spool.clone());
        self.host.detach(async move {
            host.sleep(HOLD_TIME).await;
            host.compute(Lane::Write, move || left.into_iter().for_each(|id| spool.remove(id)))
                .await;
        });
    }

    /// Copies a held body to the spool. If that fails the change goes on, as it would with no folder.
    pub(super) async fn spool(&self, id: BodyId) -> Option<FileKey> {
        let (spool, body) = (self.spool.get()?.clone(), self.with(id, |it| it.body.clone())?);
        let (key, file) = (FileKey(self.host.token()), self.file(id)?);
        let write = move || spool.write(id.1, key, &body).map(|()| file);
        let written = self.host.compute(Lane::Write, write).await;
        let file =
            written.inspect_err(|error| tracing::debug!(%error, "cannot spool a body")).ok()?;
        self.with(id, |held| held._file = Some(file)).map(|()| key)
    }

    /// Holds a body again that an earlier process has spooled, if that is still to be had.
    pub(crate) async fn recover(&self, id: BodyId, key: FileKey) -> Result<(), Error> {
        let Some(spool) = self.spool.get().filter(|_| self.with(id, |_| ()).is_none()).cloned()
        else {
            return Ok(());
        };
        let memory = self.memory.reserve(Pool::Requests, id.0);
        let read = move || match spool.size(id.1) {
            Some(bytes) => memory.grow(bytes).map(|()| spool.read(id.1, key).zip(Some(memory))),
            None => Ok(None),
        };
        if let Some((body, _memory)) = self.host.compute(Lane::Write, read).await? {
            self.hold(id, &body.into(), Charged::ToRequest)?;
            self.with(id, |held| held._file = held._file.take().or_else(|| self.file(id)));
        }
        Ok(())
    }

    fn file(&self, (_, id): BodyId) -> Option<Spooled> {
        Some(Spooled { host: self.host.clone(), spool: self.spool.get()?.clone(), id })
    }

    fn with<T>(&self, (tenant, id): BodyId, visit: impl FnOnce(&mut Held) -> T) -> Option<T> {
        self.tenants.lock().get_mut(&tenant)?.bodies.get_mut(&id).map(visit)
    }

    pub(super) fn hold(
        &self,
        (tenant, id): (Tenant, u64),
        body: &Bytes,
        charged: Charged,
    ) -> Result<(), Error> {
        let (bytes, limit_bytes) = (charge(body), self.memory.largest_bytes(Pool::Requests));
        let mut tenants = self.tenants.lock();
        if let Some(share) = tenants.get_mut(&tenant) {
            if share.bodies.contains_key(&id) {
                return Ok(());
            }
            if !share.make_room(bytes, limit_bytes, self.host.now()) {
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
        let last_used = self.host.now();
        let held =
            Held { body, answered: None, last_used, uses: 0, was_fetched: false, _file: None };
        share.bodies.insert(id, held);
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
                let expired = bodies.filter(|(_, held)| held.has_rested(HOLD_TIME, now));
                for id in Vec::from_iter(expired.map(|(id, _)| *id)) {
                    remove(&mut tenants, tenant, id);
                }
            }
        })
    }

    /// For a fetch that is made elsewhere.
    pub(crate) fn get(&self, tenant: Tenant, id: u64) -> Option<Bytes> {
        if let Found::Body(body, _) = self.find((tenant, id))? { Some(body) } else { None }
    }

    /// For a fetch that is made here.
    pub(crate) fn find(&self, id: BodyId) -> Option<Found<'_>> {
        self.with(id, |held| {
            if let Some(reply) = held.answered.as_deref() {
                return Found::Answer(Box::new(Reply { body: held.body.clone(), ..reply.clone() }));
            }
            (held.uses, held.was_fetched) = (held.uses + 1, true);
            Found::Body(held.body.clone(), InUse(self, id))
        })
    }

    /// Keeps a change's `reply` in the place of its body. False if there is no room even for that.
    pub(crate) fn keep_answer(&self, id: BodyId, reply: &Reply) -> bool {
        let last_used = self.host.now();
        let answered = Some(Box::new(Reply { body: Bytes::new(), ..reply.clone() }));
        let body = reply.body.clone();
        let answer = Held { body, answered, last_used, uses: 0, was_fetched: true, _file: None };
        // It may have been collected from a peer.
        if self.hold(id, &reply.body, Charged::No).is_err() {
            return false;
        }
        let mut tenants = self.tenants.lock();
        let Some(share) = tenants.get_mut(&id.0) else { return false };
        share.memory.force(charge(&answer.body));
        share.memory.shrink(share.bodies.insert(id.1, answer).map_or(0, |it| charge(&it.body)));
        true
    }

    pub(crate) fn release(&self, tenant: Tenant, id: u64) {
        let _held = remove(&mut self.tenants.lock(), tenant, id);
    }

    /// Whether a client may be about to fetch one, so that the node should not stop yet.
    pub(crate) fn is_any_awaited(&self) -> bool {
        let now = self.host.now();
        self.is_any(|it| it.answered.is_none() && !it.has_rested(FETCH_TIME, now))
    }

    /// Whether the change of one is being made here.
    pub(crate) fn is_any_in_use(&self) -> bool {
        self.is_any(|it| it.uses > 0)
    }

    fn is_any(&self, test: impl Fn(&Held) -> bool) -> bool {
        self.tenants.lock().values().flat_map(|it| it.bodies.values()).any(test)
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
