//! Bounds the logs that a node replays at once.
//!
//! Each holds connections and buffers that nobody is charged for. If memory runs short, claims give way, and each
//! leaves one more epoch for its next attempt to read. Without a bound, a burst of them would never end.

use freshet_host::{Share, TenantTurns};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// A node has one turn for so much of its memory for backlogs.
const BYTES_PER_TURN: u64 = 1 << 20;
const MIN_TURNS: u64 = 32;
const MAX_TURNS: u64 = 4096;
/// So that one slow replay holds up no other.
const LARGEST_ONE_IN: u32 = 4;
/// So that a tenant whose objects the store throttles holds up no other.
const TENANT_ONE_IN: u32 = 2;

/// One node's turns, which are given in the order of arrival.
pub struct LoadTurns {
    free: Semaphore,
    by_tenant: TenantTurns,
    all: u32,
}

impl LoadTurns {
    pub(crate) fn within(backlog_memory_bytes: u64) -> Self {
        let all = (backlog_memory_bytes / BYTES_PER_TURN).clamp(MIN_TURNS, MAX_TURNS) as u32;
        let by_tenant = TenantTurns::new((all / TENANT_ONE_IN) as usize);
        Self { free: Semaphore::new(all as usize), by_tenant, all }
    }

    /// Waits for a turn for each of the `epochs` that are to be read.
    pub async fn take(&self, epochs: u32) -> Option<(OwnedSemaphorePermit, SemaphorePermit<'_>)> {
        let turns = epochs.min(self.all / LARGEST_ONE_IN);
        let own =
            self.by_tenant.of(Share::current().tenant).acquire_many_owned(turns).await.ok()?;
        Some((own, self.free.acquire_many(turns).await.ok()?))
    }
}

#[cfg(test)]
mod tests {
    use freshet_governor::Tenant;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_tenant_whose_claims_are_stuck_leaves_turns_to_others() {
        let turns = LoadTurns::within(0);
        let take =
            |tenant, epochs| Share::new(Tenant(tenant), "").scope(turns.take(epochs)).boxed();
        let mut claims = [(); 20].map(|()| take(1, 8));
        let _stuck = claims.each_mut().map(FutureExt::now_or_never);
        assert!(take(2, 1).now_or_never().is_some());
    }
}
