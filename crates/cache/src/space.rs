//! A bound that refuses, where a [queue](freshet_bucket::queue) would make its caller wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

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
