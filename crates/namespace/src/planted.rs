//! Wrong on purpose: the planted bugs that are too long to stand at their switch points.
//! Nothing here is reached, or compiled into the program, unless the simulation plants it.

use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Tag;
use freshet_host::{Instant, Task};
use freshet_model::{Error, Name};
use freshet_storage::head::Head;
use freshet_storage::paths;
use freshet_storage::position::Position;
use tokio::sync::oneshot;

use crate::context::Context;
use crate::failure::no_longer_owner;
use crate::tenure::Namespace;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Releases a claimed `head` during its quarantine, if placement comes to prefer another node.
pub async fn release_if_unwanted(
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

/// Takes `replies`, and sends them once the entry is applied, or half a second after it has landed
/// if earlier entries still have not.
pub fn acknowledge_unordered<T: Send + 'static, R: Send + 'static>(
    namespace: &Arc<Namespace>,
    position: Position,
    append: impl Future<Output = Result<T, Error>> + Send + 'static,
    replies: &mut Vec<(oneshot::Sender<R>, R)>,
) -> Task<Result<T, Error>> {
    let (owner, replies) = (namespace.clone(), std::mem::take(replies));
    let host = namespace.context.host.clone();
    namespace.context.host.spawn(async move {
        let appended = append.await?;
        let patience_ends = host.now() + Duration::from_millis(500);
        host.clone().detach(async move {
            while let Ok(end) = owner.read(|state| state.end) {
                if end > position || end < position && host.now() > patience_ends {
                    return replies.into_iter().for_each(|(to, reply)| drop(to.send(reply)));
                }
                host.sleep(POLL_INTERVAL).await;
            }
        });
        Ok(appended)
    })
}
