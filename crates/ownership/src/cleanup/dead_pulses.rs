//! Deleting the pulses that crashed processes leave behind, and their [probes](super::dead_probes).
//!
//! A running process changes its pulse once a second. The node that has been a member for longest reads
//! them all once an hour, and deletes those that have not changed since its last look. A process that was
//! only paused for that long writes its pulse again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Listed};
use freshet_cluster::{PULSES_PREFIX, is_pulse_key};
use freshet_model::Error;
use freshet_namespace::Context;
use freshet_storage::errors::unreachable;
use freshet_storage::list::list_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::cleanup::census::is_oldest_node;
use crate::cleanup::dead_probes;

/// A pulse that has not changed for this long is taken for a dead process's.
const PERIOD: Duration = Duration::from_secs(3600);
const CONCURRENT_READS: usize = 32;

/// The body of each pulse, by its key. No two of its versions have the same.
type Versions = BTreeMap<String, Bytes>;

pub(crate) async fn run(context: Arc<Context>) {
    let (mut last, mut probes) = (Versions::new(), BTreeSet::new());
    let bucket = context.bucket.replaying();
    loop {
        context.host.sleep(PERIOD).await;
        if !is_oldest_node(&context.cluster.view()) {
            continue;
        }
        last = delete_unchanged(&bucket, &last).await.unwrap_or(last);
        probes = dead_probes::delete_old(&bucket, &probes).await.unwrap_or(probes);
    }
}

async fn delete_unchanged(bucket: &Bucket, last: &Versions) -> Result<Versions, Error> {
    let read = |Listed { key, .. }| async move {
        let body = bucket.get(&key).await.map_err(unreachable)?.map(|object| object.body);
        Ok::<_, Error>((key, body.unwrap_or_default()))
    };
    let listed = list_all(bucket, PULSES_PREFIX).await?;
    let listed = stream::iter(listed.into_iter().filter(|it| is_pulse_key(&it.key)));
    let seen: Versions = listed.map(read).buffered(CONCURRENT_READS).try_collect().await?;
    let unchanged = seen.iter().filter(|(key, body)| last.get(*key) == Some(*body));
    let dead = Vec::from_iter(unchanged.map(|(key, _)| key.clone()));
    if !dead.is_empty() {
        bucket.delete(&dead).await.map_err(unreachable)?;
    }
    Ok(seen)
}
