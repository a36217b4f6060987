//! Deleting the digests that have ended. The node that has been a member for longest does so once an hour.

use std::sync::Arc;
use std::time::Duration;

use freshet_namespace::Context;
use freshet_storage::receipts::digest::delete_ended_digests;

use crate::cleanup::census::is_oldest_node;

const PERIOD: Duration = Duration::from_secs(3600);

pub(crate) async fn run(context: Arc<Context>) {
    loop {
        context.host.sleep(PERIOD).await;
        if is_oldest_node(&context.cluster.view())
            && let Err(error) = delete_ended_digests(&context.bucket).await
        {
            tracing::warn!(%error, "old digests could not be deleted");
        }
    }
}
