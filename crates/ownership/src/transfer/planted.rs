//! Wrong on purpose: the planted bugs that are too long to stand at their switch points.
//! Nothing here is reached, or compiled into the program, unless the simulation plants it.

use std::time::Duration;

use freshet_bucket::Tag;
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_namespace::{Context, no_longer_owner};
use freshet_storage::head::Head;
use freshet_storage::paths;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Releases a claimed `head` during its quarantine, if placement comes to prefer another node.
pub(crate) async fn release_if_unwanted(
    context: &Context,
    name: &Name,
    head: &Head,
    tag: &Tag,
    quarantine_ends: Instant,
) -> Result<(), Error> {
    while context.host.now() < quarantine_ends {
        let preferred = context.cluster.view().preferred(name).map(|node| node.incarnation);
        if preferred.is_some() && preferred != head.owner {
            let released = Head { owner: None, ..head.revised(context.host.random()) };
            context.bucket.swap(&paths::head(name), Some(tag), released.encode()).await;
            return Err(no_longer_owner());
        }
        context.host.sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
