//! How the memory limit is divided, and the two kinds of bound on bytes: one that callers wait
//! for, and one that refuses.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MIB: u64 = 1 << 20;

/// The parts of a memory limit, in bytes.
pub(crate) struct Shares {
    pub bucket_reads: u64,
    pub disk_reads: u64,
    pub filling: u64,
    /// What is left for blocks.
    pub blocks: u64,
}

impl Shares {
    pub(crate) fn of(limit: u64) -> Self {
        // The floor lets one cold query take one round trip; the ceiling fills a network card.
        let bucket_reads = (limit / 8).clamp(32 * MIB, 512 * MIB);
        let disk_reads = (limit / 64).clamp(8 * MIB, 64 * MIB);
        // At 150 ms a round trip the ceiling is about 500 MB/s, and leaves the rest to queries.
        let filling = (limit / 4).clamp(16 * MIB, 96 * MIB);
        // Under a small limit the floors would leave nothing for blocks. The budgets are seldom
        // all in use at once, so no more than three sixteenths are set aside for them.
        let in_transit = (bucket_reads + disk_reads + filling).min(limit / 16 * 3);
        Self { bucket_reads, disk_reads, filling, blocks: limit - in_transit }
    }
}

/// A number of bytes, lent out in order of asking. Who asks for more than all of it gets all of it.
pub(crate) struct Budget {
    free: Arc<Semaphore>,
    bytes: u32,
}

/// Bytes on loan until this is dropped.
pub(crate) type Loan = OwnedSemaphorePermit;

impl Budget {
    pub(crate) fn new(bytes: u64) -> Self {
        let bytes = u32::try_from(bytes).expect("shares have ceilings below 4 GiB");
        Self { free: Arc::new(Semaphore::new(bytes as usize)), bytes }
    }

    pub(crate) async fn take(&self, bytes: u64) -> Loan {
        let bytes = bytes.min(self.bytes.into()) as u32;
        self.free.clone().acquire_many_owned(bytes).await.expect("never closed")
    }
}

/// A number of bytes, which are reserved before they are used. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Space(Arc<Counts>);

struct Counts {
    capacity: AtomicU64,
    used: AtomicU64,
}

/// Bytes of a [`Space`], given back when this is dropped.
pub(crate) struct Reservation {
    space: Space,
    bytes: u64,
}

impl Space {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self(Arc::new(Counts { capacity: capacity_bytes.into(), used: 0.into() }))
    }

    pub(crate) fn capacity_bytes(&self) -> u64 {
        self.0.capacity.load(Ordering::Relaxed)
    }

    /// Reservations beyond a lowered capacity stay valid.
    pub(crate) fn set_capacity(&self, bytes: u64) {
        self.0.capacity.store(bytes, Ordering::Relaxed);
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.0.used.load(Ordering::Relaxed)
    }

    /// Reserves `bytes` if they are free.
    pub(crate) fn reserve(&self, bytes: u64) -> Option<Reservation> {
        let add = |used: u64| used.checked_add(bytes).filter(|sum| *sum <= self.capacity_bytes());
        self.0.used.try_update(Ordering::Relaxed, Ordering::Relaxed, add).ok()?;
        Some(Reservation { space: self.clone(), bytes })
    }

    /// Accounts for `bytes` that are in use already, whether or not they fit.
    pub(crate) fn account_for(&self, bytes: u64) -> Reservation {
        self.0.used.fetch_add(bytes, Ordering::Relaxed);
        Reservation { space: self.clone(), bytes }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.space.0.used.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
