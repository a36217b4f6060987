//! Bounds the calls that one node has in flight to a model, for each key and for all.
//!
//! A request waits once, for its first turn, and keeps that until its last batch is answered. If each batch queued
//! anew, an overload would let every request finish in part, and all that work would be thrown away.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::Host;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// It leaves a request most of its time for the model.
const MAX_WAIT: Duration = Duration::from_secs(5);

pub(super) struct Turns {
    of_all: Arc<Semaphore>,
    per_key: usize,
    /// Only of those that have a call in flight, or wait for one.
    of_each: Mutex<BTreeMap<Tenant, Weak<Semaphore>>>,
}

/// The right to one call at a time.
pub(super) type Turn = [OwnedSemaphorePermit; 2];

impl Turns {
    pub fn new(of_all: NonZeroU16, per_key: NonZeroU16) -> Self {
        let of_all = Arc::new(Semaphore::new(of_all.get().into()));
        Self { of_all, per_key: per_key.get().into(), of_each: Mutex::default() }
    }

    /// One turn, and up to `wanted` if they are free. `None` if none came in time.
    pub async fn take(&self, host: &Host, tenant: Tenant, wanted: usize) -> Option<Vec<Turn>> {
        let (own, all) = (self.semaphore_of(tenant), &self.of_all);
        // Its own first, so that a key has no more than its share in the queue of all.
        let first = async {
            Some([own.clone().acquire_owned().await.ok()?, all.clone().acquire_owned().await.ok()?])
        };
        let first = host.timeout(MAX_WAIT, first).await.ok()??;
        let further =
            || Some([own.clone().try_acquire_owned().ok()?, all.clone().try_acquire_owned().ok()?]);
        Some([first].into_iter().chain(std::iter::from_fn(further)).take(wanted).collect())
    }

    fn semaphore_of(&self, tenant: Tenant) -> Arc<Semaphore> {
        let mut of_each = self.of_each.lock();
        of_each.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            of_each.retain(|_, it| it.strong_count() > 0);
            let fresh = Arc::new(Semaphore::new(self.per_key));
            of_each.insert(tenant, Arc::downgrade(&fresh));
            fresh
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_key_gets_no_more_than_its_share_and_leaves_the_rest_to_others() {
        let host = Host::virtual_time(1);
        let turns = Turns::new(5.try_into().unwrap(), 3.try_into().unwrap());
        let take = async |tenant, wanted| turns.take(&host, Tenant(tenant), wanted).await;
        let greedy = take(1, 100).await.unwrap();
        assert_eq!(greedy.len(), 3);
        assert!(take(1, 1).await.is_none());
        let other = take(2, 100).await.unwrap();
        assert_eq!(other.len(), 2);
        assert!(take(3, 1).await.is_none());
        drop((greedy, other));
        assert_eq!(take(4, 2).await.unwrap().len(), 2);
        assert_eq!(turns.of_each.lock().len(), 1);
    }
}
