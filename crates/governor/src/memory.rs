//! The memory that clients can make a node take, shared among their keys.
//!
//! Memory is reserved before it is used, and returned when the [`Reservation`] is dropped. One rule
//! shares out each [`Pool`]: **a key may hold three times what is still free.** Alone, it gets three
//! quarters; two greedy keys get three sevenths each; and whoever comes next always finds room.
//! Network switches share their buffers in the same way, and call it a dynamic threshold.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::headroom::{Gauge, Headroom, Lack, Step, StepCost};
use crate::meter::with_room;

/// A key may hold this many times what is free.
const SHARE_OF_FREE: u64 = 3;
/// A small reservation may take its key further. So one greedy namespace or request does not shut
/// out the modest ones that have the same key.
const SMALL_BYTES: u64 = 1 << 20;
const SHARE_OF_FREE_IF_SMALL: u64 = 15;
/// While memory is tight, a key's backlogs grow only up to one part in this many of their pool.
const TIGHT_BACKLOG_ONE_IN: u64 = 8;
/// A key may have receipts and backlogs up to one part in this many of their pools, whatever others hold.
/// It is small, since every key may go this far beyond a full pool.
const MODEST_ONE_IN: u64 = 64;
/// For backlogs that holds only until such parts of all keys come to one part in this many of the pool.
/// Otherwise enough keys would fill the node.
const ALL_MODEST_ONE_IN: u64 = 4;
/// Inherited receipts may take this many pools beside the real one. Without a limit, each handover
/// would make room for more.
const INHERITED_POOLS: u64 = 2;

/// So much of each request is not charged, so that a small one takes no lock. The limit on
/// connections bounds the sum.
pub const UNCHARGED_REQUEST_BYTES: u64 = 64 << 10;
/// Metered work is granted this much ahead of what it holds.
const GRANT_BYTES: u64 = 64 << 10;

/// Whose share of a node a request uses: a hash of its key's name, the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenant(pub u64);

impl Tenant {
    /// For the node's own work.
    pub const NOBODY: Self = Self(0);
}

/// What memory is for. No pool can take from another, so stalled indexing refuses no query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Bodies, what they are parsed into, the rows that requests read or make, and replies.
    Requests,
    /// The rows that are written and not yet indexed.
    Backlogs,
    /// What is remembered of recent changes, so that their duplicates are recognised.
    Receipts,
}

/// Why memory was not reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// No key can ever have more than this.
    Never {
        /// The most that one request can hold.
        limit_bytes: u64,
    },
    /// The key has its share already.
    NotNow,
}

/// One node's memory. Cheap to clone.
#[derive(Clone)]
pub struct Governor(Arc<Shared>);

struct Shared {
    /// By [`Pool`].
    ledgers: [Mutex<Ledger>; 3],
    is_tight: AtomicBool,
    is_short: AtomicBool,
    loads: AtomicU64,
    headroom: Arc<Mutex<Headroom>>,
}

/// The replay of a log, whose size shows only as it is read, a [`Step`] at a time.
pub struct Load {
    /// `None` once it has given way.
    governor: Option<Governor>,
    began_tight: bool,
}

impl Load {
    /// Whether it must be given up, because memory is running out and there will be more once other
    /// loads have ended, or other backlogs are indexed. So a load on its own always goes on.
    pub fn gives_way(&mut self) -> bool {
        let Some(governor) = &self.governor else { return true };
        if !governor.is_tight() && !governor.is_short() {
            return false;
        }
        let (held_bytes, limit_bytes) = {
            let backlogs = governor.ledger(Pool::Backlogs).lock();
            (backlogs.held_bytes, backlogs.limit_bytes)
        };
        let bearable_bytes =
            if governor.is_short() { limit_bytes / TIGHT_BACKLOG_ONE_IN } else { limit_bytes };
        // A node may be tight for other reasons, and for long. That alone must not slow its takeovers.
        let is_pressed = governor.is_short() || !self.began_tight;
        let leave = |loads: u64| (is_pressed && loads > 1).then(|| loads - 1);
        if governor.0.loads.fetch_update(Relaxed, Relaxed, leave).is_ok() {
            self.governor = None;
            return true;
        }
        held_bytes > bearable_bytes
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        if let Some(governor) = &self.governor {
            governor.0.loads.fetch_sub(1, Relaxed);
        }
    }
}

struct Ledger {
    limit_bytes: u64,
    held_bytes: u64,
    /// The part of those that was [inherited](Reservation::inherit).
    inherited_bytes: u64,
    by_tenant: BTreeMap<Tenant, u64>,
}

impl Ledger {
    fn largest_bytes(&self) -> u64 {
        self.limit_bytes / (SHARE_OF_FREE + 1) * SHARE_OF_FREE
    }

    /// The inherited bytes that count as free for a key that would hold `own_bytes`. They never take it
    /// beyond what it could have had alone.
    fn ignored_bytes(&self, own_bytes: u64) -> u64 {
        let most_bytes = self.limit_bytes.saturating_mul(INHERITED_POOLS);
        if own_bytes > self.largest_bytes() { 0 } else { self.inherited_bytes.min(most_bytes) }
    }

    /// Whether keys may still have their modest parts, whatever others hold.
    fn has_room_for_modest_keys(&self) -> bool {
        let modest_bytes = |bytes: &u64| (*bytes).min(self.limit_bytes / MODEST_ONE_IN);
        let most_bytes = self.limit_bytes / ALL_MODEST_ONE_IN;
        self.held_bytes < most_bytes
            || self.by_tenant.values().map(modest_bytes).sum::<u64>() < most_bytes
    }

    /// Whether `tenant` may have `more`, for a reservation that then comes to `total_bytes`, and whose
    /// request holds `other_bytes` besides. Of what the pool holds, `ignored_bytes` count as free.
    fn check(
        &self,
        tenant: Tenant,
        more: u64,
        total_bytes: u64,
        other_bytes: u64,
        ignored_bytes: u64,
    ) -> Result<(), Refusal> {
        if total_bytes.saturating_add(other_bytes) > self.largest_bytes() {
            return Err(Refusal::Never { limit_bytes: self.largest_bytes() });
        }
        let own_bytes = self.by_tenant.get(&tenant).unwrap_or(&0) + more;
        let free_bytes = self.limit_bytes.saturating_sub(self.held_bytes - ignored_bytes + more);
        let share = if total_bytes <= SMALL_BYTES { SHARE_OF_FREE_IF_SMALL } else { SHARE_OF_FREE };
        if own_bytes > free_bytes.saturating_mul(share) { Err(Refusal::NotNow) } else { Ok(()) }
    }

    fn add(&mut self, tenant: Tenant, bytes: u64) {
        if bytes > 0 {
            self.held_bytes += bytes;
            *self.by_tenant.entry(tenant).or_default() += bytes;
        }
    }

    fn subtract(&mut self, tenant: Tenant, bytes: u64) {
        let own_bytes = self.by_tenant.remove(&tenant).unwrap_or(0);
        assert!(bytes <= own_bytes, "a key returns only what it was charged");
        self.held_bytes -= own_bytes;
        self.add(tenant, own_bytes - bytes);
    }
}

impl Governor {
    /// Pools of these sizes, and for receipts half as much as for backlogs.
    pub fn new(request_bytes: u64, backlog_bytes: u64) -> Self {
        let ledger = |limit_bytes| Ledger {
            limit_bytes,
            held_bytes: 0,
            inherited_bytes: 0,
            by_tenant: BTreeMap::new(),
        };
        let ledgers = [request_bytes, backlog_bytes, backlog_bytes / 2].map(ledger).map(Mutex::new);
        Self(Arc::new(Shared {
            ledgers,
            is_tight: AtomicBool::new(false),
            is_short: AtomicBool::new(false),
            loads: AtomicU64::new(0),
            headroom: Arc::default(),
        }))
    }

    /// A reservation of nothing yet.
    pub fn reserve(&self, pool: Pool, tenant: Tenant) -> Reservation {
        Reservation {
            governor: self.clone(),
            pool,
            tenant,
            bytes: AtomicU64::new(0),
            inherited_bytes: AtomicU64::new(0),
            other_bytes: 0,
        }
    }

    /// What all keys hold of `pool`.
    pub fn held_bytes(&self, pool: Pool) -> u64 {
        self.ledger(pool).lock().held_bytes
    }

    /// Whether `tenant` would hold no more of `pool` than stays free, with `more`. It then has part of its share left.
    pub fn has_ample_room(&self, pool: Pool, tenant: Tenant, more: u64) -> bool {
        let ledger = self.ledger(pool).lock();
        let own_bytes = ledger.by_tenant.get(&tenant).unwrap_or(&0) + more;
        own_bytes <= ledger.limit_bytes.saturating_sub(ledger.held_bytes + more)
    }

    /// The most that one key can hold of `pool`.
    pub fn largest_bytes(&self, pool: Pool) -> u64 {
        self.ledger(pool).lock().largest_bytes()
    }

    /// Says whether the process, as the kernel measures it, is near its limit. Charges are estimates,
    /// and some memory is not charged at all. So while it is, only small reservations may grow.
    pub fn set_short(&self, is_short: bool) {
        self.0.is_short.store(is_short, Relaxed);
        // It is called after each measurement, and other work may have taken what replays had left.
        self.0.headroom.lock().unmeasured_bytes = 0;
    }

    /// Says whether the process is well on its way to being [short](Self::set_short). While it is, the
    /// node gives back what it can do without, and the keys with the largest backlogs cannot add to them.
    pub fn set_tight(&self, is_tight: bool) {
        self.0.is_tight.store(is_tight, Relaxed);
    }

    /// See [`Self::set_tight`].
    pub fn is_tight(&self) -> bool {
        self.0.is_tight.load(Relaxed)
    }

    /// See [`Self::set_short`].
    pub fn is_short(&self) -> bool {
        self.0.is_short.load(Relaxed)
    }

    /// Notes that a log is being replayed, until its backlog is charged.
    pub fn begin_load(&self) -> Load {
        self.0.loads.fetch_add(1, Relaxed);
        Load { governor: Some(self.clone()), began_tight: self.is_tight() }
    }

    /// From now on, the steps of replays are held to `gauge`.
    pub fn set_gauge(&self, gauge: Gauge) {
        self.0.headroom.lock().gauge = Some(gauge);
    }

    /// Begins one step of a replay, if the process has room for it.
    pub fn begin_step(&self, cost: StepCost) -> Result<Step, Lack> {
        // What these hold will be given back, so it shows nothing about whether the backlog can fit.
        let is_busy = [Pool::Backlogs, Pool::Requests].into_iter().any(|pool| {
            let ledger = self.ledger(pool).lock();
            ledger.held_bytes > ledger.limit_bytes / TIGHT_BACKLOG_ONE_IN
        });
        Step::begin(&self.0.headroom, cost, is_busy || self.0.loads.load(Relaxed) > 1)
    }

    fn ledger(&self, pool: Pool) -> &Mutex<Ledger> {
        &self.0.ledgers[pool as usize]
    }
}

/// Some of a pool, which is returned when this is dropped.
pub struct Reservation {
    governor: Governor,
    pool: Pool,
    tenant: Tenant,
    /// Beyond what is uncharged, it changes only under the ledger's lock.
    bytes: AtomicU64,
    /// The part of those that was [inherited](Self::inherit). It changes only under the ledger's lock.
    inherited_bytes: AtomicU64,
    /// What the same request holds in other reservations, for as long as this one grows.
    other_bytes: u64,
}

impl Reservation {
    /// Says that its request also holds `other_bytes`. Waiting cannot free those, so a request whose
    /// parts together are too large is told that it can [never](Refusal::Never) fit.
    pub fn beside(mut self, other_bytes: u64) -> Self {
        self.other_bytes = other_bytes;
        self
    }

    /// What its request holds: this, and all that it stands [beside](Self::beside).
    pub fn request_bytes(&self) -> u64 {
        self.other_bytes + self.bytes()
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The key that it counts against.
    pub fn tenant(&self) -> Tenant {
        self.tenant
    }

    /// What it was taken from.
    pub fn governor(&self) -> &Governor {
        &self.governor
    }

    /// Whether it could grow by `more` now.
    pub fn check(&self, more: u64) -> Result<(), Refusal> {
        self.check_in(&self.governor.ledger(self.pool).lock(), self.bytes(), more)
    }

    /// Adds `more`, if the key may have that.
    pub fn grow(&self, more: u64) -> Result<(), Refusal> {
        let stays_free = |bytes: u64| bytes.checked_add(more).filter(|it| self.charged(*it) == 0);
        if self.bytes.fetch_update(Relaxed, Relaxed, stays_free).is_ok() {
            return Ok(());
        }
        let mut ledger = self.governor.ledger(self.pool).lock();
        self.check_in(&ledger, self.bytes(), more)?;
        self.add_in(&mut ledger, more);
        Ok(())
    }

    /// Adds `more` that is in memory already, and cannot be refused. Others then get less.
    pub fn force(&self, more: u64) {
        self.add_in(&mut self.governor.ledger(self.pool).lock(), more);
    }

    /// Adds `more` receipts that came with a namespace. No rule has limited them, so they count against
    /// their own key's share, but leave other keys the room that they had, unless memory is tight.
    pub fn inherit(&self, more: u64) {
        assert_eq!(self.pool, Pool::Receipts, "only receipts are inherited");
        let mut ledger = self.governor.ledger(self.pool).lock();
        self.add_in(&mut ledger, more);
        self.inherited_bytes.fetch_add(more, Relaxed);
        ledger.inherited_bytes += more;
    }

    /// Whether more receipts may be loaded. They may not once the pool is far over its limit, if the key
    /// has its share already, and so could not use them for anything but answering resends.
    pub fn may_inherit(&self) -> bool {
        let ledger = self.governor.ledger(self.pool).lock();
        ledger.held_bytes <= ledger.limit_bytes.saturating_mul(INHERITED_POOLS)
            || self.check_in(&ledger, self.bytes(), 0).is_ok()
    }

    /// Returns up to `bytes`, beginning with those that were inherited, which are the oldest.
    pub fn shrink(&self, bytes: u64) {
        let if_free = |held: u64| (self.charged(held) == 0).then(|| held.saturating_sub(bytes));
        if self.bytes.fetch_update(Relaxed, Relaxed, if_free).is_ok() {
            return;
        }
        let mut ledger = self.governor.ledger(self.pool).lock();
        let subtract = |held: u64| Some(held.saturating_sub(bytes));
        let (Ok(before) | Err(before)) = self.bytes.fetch_update(Relaxed, Relaxed, subtract);
        let returned = self.charged(before) - self.charged(before.saturating_sub(bytes));
        ledger.subtract(self.tenant, returned);
        let inherited_bytes = returned.min(self.inherited_bytes.load(Relaxed));
        self.inherited_bytes.fetch_sub(inherited_bytes, Relaxed);
        ledger.inherited_bytes -= inherited_bytes;
    }

    /// Grows or shrinks to `bytes`.
    pub fn resize(&self, bytes: u64) -> Result<(), Refusal> {
        match bytes.checked_sub(self.bytes()) {
            Some(more) => self.grow(more),
            None => {
                self.shrink(self.bytes().saturating_sub(bytes));
                Ok(())
            }
        }
    }

    /// From now on, all of it counts against `tenant`.
    pub fn transfer(&mut self, tenant: Tenant) {
        if tenant != self.tenant {
            let bytes = self.charged(self.bytes());
            let mut ledger = self.governor.ledger(self.pool).lock();
            ledger.subtract(self.tenant, bytes);
            ledger.add(tenant, bytes);
            self.tenant = tenant;
        }
    }

    /// Runs `work`, and grows by all that it [holds](crate::hold). If it cannot, the work is interrupted.
    pub fn cover<T>(&self, work: impl FnOnce() -> T) -> Result<T, Refusal> {
        let refusal = Cell::new(Refusal::NotNow);
        let grant = |lacking: u64| {
            // Taking more than is lacking must not be what makes a small request take the lock.
            let uncharged = self.uncharged_bytes().saturating_sub(self.bytes() + lacking);
            let ahead = if uncharged > 0 { uncharged } else { GRANT_BYTES };
            self.grow(lacking + ahead).inspect_err(|why| refusal.set(*why)).ok().map(|()| ahead)
        };
        with_room(0, grant, |unused| self.shrink(unused), work).ok_or_else(|| refusal.get())
    }

    fn uncharged_bytes(&self) -> u64 {
        if self.pool == Pool::Requests { UNCHARGED_REQUEST_BYTES } else { 0 }
    }

    /// What the ledger has for a reservation of `bytes`.
    fn charged(&self, bytes: u64) -> u64 {
        bytes.saturating_sub(self.uncharged_bytes())
    }

    fn check_in(&self, ledger: &Ledger, before: u64, more: u64) -> Result<(), Refusal> {
        let own_bytes = || ledger.by_tenant.get(&self.tenant).copied().unwrap_or(0);
        // Inherited receipts cannot be refused, nor can what a backlog turns out to take. So another key
        // may have overfilled their pools.
        let is_modest = || own_bytes() + more <= ledger.limit_bytes / MODEST_ONE_IN;
        let is_spared = match self.pool {
            Pool::Requests => false,
            Pool::Backlogs => {
                is_modest() && !self.governor.is_short() && ledger.has_room_for_modest_keys()
            }
            Pool::Receipts => is_modest(),
        };
        if is_spared {
            return Ok(());
        }
        let after = self.charged(before.saturating_add(more));
        let may_ignore = ledger.inherited_bytes > 0 && !self.governor.is_tight();
        let ignored_bytes = if may_ignore { ledger.ignored_bytes(own_bytes() + more) } else { 0 };
        let charged = after - self.charged(before);
        ledger.check(self.tenant, charged, after, self.other_bytes, ignored_bytes)?;
        let has_large_backlogs = || {
            self.pool == Pool::Backlogs && own_bytes() > ledger.limit_bytes / TIGHT_BACKLOG_ONE_IN
        };
        let is_refused = (after > SMALL_BYTES && self.governor.is_short())
            || (self.governor.is_tight() && has_large_backlogs());
        if is_refused { Err(Refusal::NotNow) } else { Ok(()) }
    }

    fn add_in(&self, ledger: &mut Ledger, more: u64) {
        let before = self.bytes.fetch_add(more, Relaxed);
        ledger.add(self.tenant, self.charged(before + more) - self.charged(before));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.charged(self.bytes()) > 0 {
            self.shrink(u64::MAX);
        }
    }
}
