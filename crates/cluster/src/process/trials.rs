//! Finds out whether a request to the bucket that failed here would succeed elsewhere.
//!
//! If so, this process counts as failing, however well its other requests fare, and so
//! [gives way](crate::peers::self_check). It does until it passes that [`Trial`] itself.
//! Even one whose requests all fail asks a peer first, since an idle peer does not know whether it shares the trouble.

use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Trial;

use super::calls::ask;
use super::messages::{Reply, Request};
use super::state::Shared;

const INTERVAL: Duration = Duration::from_secs(1);
/// A peer that needs longer for one request is not well enough to take over.
const PEERS_LIMIT: Duration = Duration::from_secs(3);

pub(super) async fn run(shared: Arc<Shared>) {
    futures::join!(try_failing_path(&shared), try_failed_calls(&shared));
}

async fn try_failing_path(shared: &Shared) {
    let Shared { host, bucket, .. } = shared;
    loop {
        host.sleep(INTERVAL).await;
        let is_known = shared.lock().0.is_failing_alone;
        let Some(trial) = bucket.trial_of_failing_path().filter(|_| !is_known) else { continue };
        if Box::pin(passes_on_a_peer(shared, &trial)).await {
            // An outage that has just ended for all would look the same, and it may end a little later here.
            host.sleep(INTERVAL).await;
            let is_failing_alone = Box::pin(bucket.fails_every_time(&trial)).await;
            shared.lock().0.is_failing_alone = is_failing_alone;
        }
    }
}

async fn try_failed_calls(shared: &Shared) {
    let Shared { host, bucket, .. } = shared;
    loop {
        host.sleep(INTERVAL).await;
        // There is then nothing more to find out.
        let is_known = shared.lock().0.is_failing_alone;
        if is_known || shared.is_in_outage() {
            continue;
        }
        let Some(trial) = bucket.take_trial() else { continue };
        if Box::pin(fails_only_here(shared, &trial)).await {
            tracing::warn!(?trial, "a request to the bucket fails here, and not on a peer");
            shared.lock().0.self_check.fails_a_trial = true;
            while !Box::pin(bucket.passes(&trial)).await {
                host.sleep(INTERVAL).await;
            }
            shared.lock().0.self_check.fails_a_trial = false;
        }
    }
}

/// Ours must fail both before and after the peer's passes, or an outage that ended would look the same.
async fn fails_only_here(shared: &Shared, trial: &Trial) -> bool {
    !shared.bucket.passes(trial).await
        && passes_on_a_peer(shared, trial).await
        && !shared.bucket.passes(trial).await
}

/// Asks one at random. If that shares the fault, the next failure leads to another.
async fn passes_on_a_peer(shared: &Shared, trial: &Trial) -> bool {
    let view = shared.view.load_full();
    let role = shared.lock().0.membership.role();
    // Only a process of the same role could take the work over.
    let alike = view.roster.members.iter().filter(|member| member.role == role);
    let peers = Vec::from_iter(alike.map(|it| it.incarnation).filter(|it| Some(*it) != view.me));
    let Some(chosen) = (shared.host.random() as usize).checked_rem(peers.len()) else {
        return false;
    };
    ask(shared, peers[chosen], &Request::Try(trial.clone()), PEERS_LIMIT).await
        == Some(Reply::Accepted)
}
