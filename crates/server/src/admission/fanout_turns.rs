//! Admits a query across namespaces once, at its coordinator.
//!
//! It needs every one of up to thousands of steps. If all that came were begun, an overload would refuse some
//! step of each, and none would be answered.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::Host;
use freshet_model::Error;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// For each key. It is enough for eight of the widest queries.
const MAX_STEPS_IN_FLIGHT: usize = 1024;
const MAX_WAIT: Duration = Duration::from_secs(5);

/// A key has an entry only while it has a query here.
#[derive(Default)]
pub(crate) struct FanoutTurns(Mutex<BTreeMap<Tenant, Weak<Semaphore>>>);

/// One query's steps.
#[derive(Default)]
pub(crate) struct FanoutTurn(Option<OwnedSemaphorePermit>);

impl FanoutTurn {
    /// Gives back all but so many `steps`.
    pub(crate) fn keep(&mut self, steps: usize) {
        drop(self.0.as_mut().and_then(|it| it.split(it.num_permits().saturating_sub(steps))));
    }
}

impl FanoutTurns {
    /// Waits until `tenant` may have so many more `steps` in flight, for as long as the result lives.
    pub(crate) async fn take(
        &self,
        host: &Host,
        tenant: Tenant,
        steps: usize,
    ) -> Result<FanoutTurn, Error> {
        let taken = host.timeout(MAX_WAIT, self.of(tenant).acquire_many_owned(steps as u32));
        taken.await.map(|it| FanoutTurn(it.ok())).map_err(|_| Error::Overloaded {
            reason: "this key has too many queries across namespaces in flight".into(),
            retry_after: Duration::from_secs(1),
        })
    }

    fn of(&self, tenant: Tenant) -> Arc<Semaphore> {
        let mut all = self.0.lock();
        all.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(MAX_STEPS_IN_FLIGHT));
            all.retain(|_, turns| turns.strong_count() > 0);
            all.insert(tenant, Arc::downgrade(&turns));
            turns
        })
    }
}
