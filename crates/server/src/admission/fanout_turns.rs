//! Admits a query across namespaces once, at its coordinator.
//!
//! It needs every one of up to thousands of steps. If all that came were begun, an overload would refuse some
//! step of each, and none would be answered.

use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::{Host, TenantTurns};
use freshet_model::Error;
use tokio::sync::OwnedSemaphorePermit;

/// For each key. It is enough for eight of the widest queries.
const MAX_STEPS_IN_FLIGHT: usize = 1024;
/// Beside those, for each key. A step that waits for a stuck namespace does no work.
const MAX_STALLED_STEPS: usize = 4096;
const MAX_WAIT: Duration = Duration::from_secs(5);

pub(crate) struct FanoutTurns {
    working: TenantTurns,
    stalled: TenantTurns,
}

/// One query's steps.
#[derive(Default)]
pub(crate) struct FanoutTurn(Option<OwnedSemaphorePermit>);

impl Default for FanoutTurns {
    fn default() -> Self {
        let [working, stalled] = [MAX_STEPS_IN_FLIGHT, MAX_STALLED_STEPS].map(TenantTurns::new);
        Self { working, stalled }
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
        let taken =
            host.timeout(MAX_WAIT, self.working.of(tenant).acquire_many_owned(steps as u32));
        taken.await.map(|it| FanoutTurn(it.ok())).map_err(|_| Error::Overloaded {
            reason: "this key has too many queries across namespaces in flight".into(),
            retry_after: Duration::from_secs(1),
        })
    }

    /// Exchanges `turn` for that of so many stalled `steps`. If there are too many of those, it only shrinks.
    pub(crate) fn stall(&self, tenant: Tenant, FanoutTurn(turn): &mut FanoutTurn, steps: usize) {
        let stalled = self.stalled.of(tenant).try_acquire_many_owned(steps as u32).ok();
        *turn =
            stalled.or_else(|| turn.as_mut().and_then(|it| it.split(steps.min(it.num_permits()))));
    }
}
