//! A bound on what each tenant has under way.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use freshet_governor::Tenant;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// A semaphore for each tenant, which exists only while it is in use.
pub struct TenantTurns {
    each: usize,
    by_tenant: Mutex<BTreeMap<Tenant, Weak<Semaphore>>>,
}

impl TenantTurns {
    /// With so many turns for `each` tenant.
    pub fn new(each: usize) -> Self {
        Self { each, by_tenant: Mutex::default() }
    }

    /// The turns of `tenant`.
    pub fn of(&self, tenant: Tenant) -> Arc<Semaphore> {
        let mut all = self.by_tenant.lock();
        all.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(self.each));
            all.retain(|_, turns| turns.strong_count() > 0);
            all.insert(tenant, Arc::downgrade(&turns));
            turns
        })
    }
}
