//! Wrong on purpose: the planted bugs that are too long to stand at their switch points.
//! Nothing here is reached, or compiled into the program, unless the simulation plants it.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::Task;
use freshet_model::Error;
use freshet_storage::position::Position;
use tokio::sync::oneshot;

use crate::owner::tenure::Tenure;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Takes `replies`, and sends them once the entry is applied, or half a second after it has landed
/// if earlier entries still have not.
pub(crate) fn acknowledge_unordered<T: Send + 'static, R: Send + 'static>(
    tenure: &Arc<Tenure>,
    position: Position,
    append: impl Future<Output = Result<T, Error>> + Send + 'static,
    replies: &mut Vec<(oneshot::Sender<R>, R)>,
) -> Task<Result<T, Error>> {
    let (replica, replies) = (tenure.replica.clone(), std::mem::take(replies));
    let host = tenure.context.host.clone();
    tenure.context.host.spawn(async move {
        let appended = append.await?;
        let gives_up_at = host.now() + Duration::from_millis(500);
        host.clone().detach(async move {
            while let Ok(end) = replica.read(|state| state.end) {
                if end > position || end < position && host.now() > gives_up_at {
                    return replies.into_iter().for_each(|(to, reply)| drop(to.send(reply)));
                }
                host.sleep(POLL_INTERVAL).await;
            }
        });
        Ok(appended)
    })
}
