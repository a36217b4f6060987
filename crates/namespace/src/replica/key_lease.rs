//! A replica's part in the [lease](crate::customer_keys) on its rows.

use std::sync::Arc;

use freshet_host::Instant;
use freshet_model::{CustomerKey, Encryption, Error};
use freshet_storage::errors::unavailable;
use freshet_storage::paths::{self, Side};

use super::Replica;

impl Replica {
    /// Fails unless rows that it holds under `encryption` may be used now.
    pub(crate) async fn check_lease(
        &self,
        encryption: &Encryption,
        deadline: Instant,
    ) -> Result<(), Error> {
        let (keys, cluster) = (&self.context.keys, &self.context.cluster);
        let Some(key) = encryption.as_ref().filter(|key| !keys.has_lease(&self.name, key)) else {
            return Ok(());
        };
        let renewed = Box::pin(cluster.wait_for_bucket(deadline, self.renew_lease(key))).await;
        // The reads may have taken as long as a lease, or the process may have stood still.
        match renewed.transpose()? {
            Some(()) if keys.has_lease(&self.name, key) => Ok(()),
            _ => Err(unavailable("nothing could be read lately under the namespace's key")),
        }
    }

    /// Extends the lease on its rows, which are under `key`.
    pub async fn renew_lease(&self, key: &Arc<CustomerKey>) -> Result<(), Error> {
        let name = &self.name;
        let objects = self.read(|state| {
            let segments = state.documents.snapshot().into_iter().flat_map(|it| it.segments());
            let segments = segments.map(|(segment, _)| paths::segment(name, segment.info()));
            // The tail is short-lived, so its two ends stand for the rest.
            let ends = state.tail.front().into_iter().chain(state.tail.iter().skip(1).next_back());
            segments.chain(ends.map(|entry| Side::Primary.key(name, entry.position))).collect()
        })?;
        self.context.keys.renew(name, key, objects).await
    }
}
