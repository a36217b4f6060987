//! Lets a router refuse queries itself for a moment after their owner has.
//!
//! A refusal that crosses to the owner and back costs both nodes a good part of what an answer
//! would have. The owner's queue holds more than that moment's work, so its threads stay busy.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use freshet_host::Instant;
use freshet_model::Name;
use parking_lot::Mutex;

use super::queue::OVERLOADED_WAIT;
use crate::keys::Tenant;

const MOMENT: Duration = Duration::from_millis(10);
const _: () = assert!(2 * MOMENT.as_millis() <= OVERLOADED_WAIT.as_millis());
/// Forgetting a refusal early costs only a trip to the owner.
const MOST_REFUSALS: usize = 4096;

#[derive(Default)]
pub(crate) struct Refusals {
    /// Spares the lock when nothing is being refused.
    any: AtomicBool,
    standing: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    until: HashMap<(Tenant, Name), Instant>,
    last_ends: Instant,
}

impl Refusals {
    pub(crate) fn note(&self, tenant: Tenant, name: &Name, now: Instant) {
        let mut standing = self.standing.lock();
        if standing.until.len() >= MOST_REFUSALS {
            standing.until.clear();
        }
        standing.last_ends = now + MOMENT;
        standing.until.insert((tenant, name.clone()), now + MOMENT);
        self.any.store(true, Relaxed);
    }

    pub(crate) fn stands(&self, tenant: Tenant, name: &Name, now: Instant) -> bool {
        if !self.any.load(Relaxed) {
            return false;
        }
        let standing = self.standing.lock();
        self.any.store(now < standing.last_ends, Relaxed);
        standing.until.get(&(tenant, name.clone())).is_some_and(|until| now < *until)
    }
}
