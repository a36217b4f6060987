//! Deleting the digests that have ended, and old change notes. The node that has been a member for longest does so once an hour.

use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_model::Error;
use freshet_namespace::Context;
use freshet_storage::changes::delete_old_notes;
use freshet_storage::errors::unreachable;
use freshet_storage::list::pages;
use freshet_storage::paths;
use futures::TryStreamExt;

use crate::cleanup::census::is_oldest_node;

const PERIOD: Duration = Duration::from_secs(3600);
/// A digest is deleted this long after its end, since nodes may differ on the time of day.
const CLOCK_MARGIN_MS: i64 = 3_600_000;

pub(crate) async fn run(context: Arc<Context>) {
    loop {
        context.host.sleep(PERIOD).await;
        if !is_oldest_node(&context.cluster.view()) {
            continue;
        }
        if let Err(error) = delete_ended_digests(&context.bucket).await {
            tracing::warn!(%error, "old digests could not be deleted");
        }
        if let Err(error) = delete_old_notes(&context.bucket).await {
            tracing::warn!(%error, "old change notes could not be deleted");
        }
    }
}

/// Deletes the digests that have ended, whether or not a head ever named them.
async fn delete_ended_digests(bucket: &Bucket) -> Result<(), Error> {
    let last = paths::digest(bucket.time_of_day() - CLOCK_MARGIN_MS, ObjectId(0));
    let mut pages = pages(bucket, paths::DIGESTS, None, Some(last));
    while let Some(page) = pages.try_next().await? {
        let keys =
            Vec::from_iter(page.into_iter().map(|it| it.key).filter(|it| paths::is_digest(it)));
        bucket.delete(&keys).await.map_err(unreachable)?;
    }
    Ok(())
}
