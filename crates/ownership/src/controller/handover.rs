//! Promoting a warm follower to be the owner, while queries go on being answered.
//!
//! 1. `Prepare`: the owner pauses writes and seals its own log. Meanwhile the follower catches up to
//!    that log's end, and [keeps that state aside](crate::transfer::prepared).
//! 2. The owner swaps in a head that is its release and the successor's claim at once. It answers
//!    queries until it hears that this was saved, [within limits](freshet_namespace::Leaving).
//! 3. `Accept`: the owner has stopped, and the successor starts. Queries wait for this one call.
//!    Without it, the successor learns of the swap from the head.
//!
//! Any of the messages may be lost, late or repeated.

use std::sync::Arc;

use freshet_cluster::Incarnation;
use freshet_model::{Error, Name};
use freshet_namespace::state::State;
use freshet_namespace::{AskSuccessor, Context, Ending, Follower, Replica, no_longer_owner};
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::log::seal;

use crate::peer::{self, Message, Prepare, Reply};
use crate::placement::{Assignment, ReplicaSet};
use crate::registry::intent::Intent;
use crate::registry::owned::Owned;
use crate::registry::{Arrival, Registry};
use crate::transfer::release::{PAUSE_LIMIT, finish_release};

/// Without `Accept` the successor has to wait, so a call that fails is made again.
const ACCEPT_ATTEMPTS: usize = 3;

/// The owner's part. If it `stays`, it carries on as a follower. If the successor fails once writes
/// are paused, this becomes a plain release, since the log may be sealed by then.
pub(crate) async fn hand_over(
    registry: &Arc<Registry>,
    owned: &Owned,
    successor: Incarnation,
    stays: bool,
) -> Result<(), Error> {
    let (owner, name) = (&owned.owner, owned.name());
    let context = &registry.context;
    let host = &context.host;
    let mut leaving = owner.begin_leaving(host.now() + PAUSE_LIMIT).await?;
    let last_state = owner.replica().read(State::clone)?;
    let released = leaving.released_head();
    let needs_seal = released.has_open_log();
    let head = released.claimed_by(successor);
    let end_of_log = leaving.end_of_log();
    let inheritance = inheritance(owned, successor, stays);

    let prepare =
        Prepare { head: head.clone(), end_of_log, inheritance: inheritance.clone(), lease: None };
    let prepare = peer::ask(context, successor, Message::Prepare(name.clone(), prepare));
    let is_mirrored = head.mirrors(end_of_log.epoch);
    let sealed =
        async { Ok(!needs_seal || seal(&context.bucket, name, end_of_log, is_mirrored).await?) };
    // The successor reads no floor, so it takes all that it inherits to be there.
    let floor = owner.tenure().await_floor(host.now() + PAUSE_LIMIT);
    let ready = host.timeout(PAUSE_LIMIT, async { futures::try_join!(prepare, sealed, floor) });
    let Ok(Ok((Reply::Prepared(token), true, ()))) = ready.await else {
        return finish_release(owner, leaving).await;
    };

    let ask = ask_if_waiting(context.clone(), name.clone(), successor, token);
    let saved = leaving.hand_over(Head { token, ..head }, ask).await?;
    // Told before the tenure ends, so that the requests we are holding find the successor ready.
    let _ = host.timeout(PAUSE_LIMIT, tell_successor(context, name, successor, &saved)).await;
    if stays && owner.tenure().ending().is_none() {
        let replica = Replica::new(context.clone(), name.clone()).with_state(last_state);
        let follow = || Follower::after_handover(replica, saved.head, &registry.followers);
        registry.followed.write().insert(name, Some((inheritance, host.now())), follow);
    }
    owner.tenure().end(Ending::HandedTo(successor));
    metrics::counter!("freshet_releases_total", "kind" => "handover").increment(1);
    Ok(())
}

/// The assignment that the successor would make, if it were the owner already.
fn inheritance(owned: &Owned, successor: Incarnation, stays: bool) -> Assignment {
    let duty = owned.plan.lock().usual_duty();
    let last = owned.assignment(duty);
    let remains = |node: &Incarnation| *node != successor && (stays || *node != last.set.owner);
    let followers = last.set.nodes().filter(remains).collect();
    let set = ReplicaSet { owner: successor, followers, ..*last.set };
    Assignment { epoch: last.epoch + 1, set: Arc::new(set), ..last }
}

fn ask_if_waiting(
    context: Arc<Context>,
    name: Name,
    successor: Incarnation,
    token: u64,
) -> AskSuccessor {
    Box::new(move || {
        let (context, question) = (context.clone(), Message::StillWaiting(name.clone(), token));
        Box::pin(async move { peer::tell(&context, successor, question).await.is_ok() })
    })
}

async fn tell_successor(context: &Context, name: &Name, successor: Incarnation, saved: &SavedHead) {
    for _ in 0..ACCEPT_ATTEMPTS {
        let accept = Message::Accept(name.clone(), saved.clone());
        if peer::tell(context, successor, accept).await.is_ok() {
            return;
        }
    }
}

/// The successor's part before the swap. Gives the token that the owner must put in the head.
pub(crate) async fn prepare(
    registry: &Registry,
    name: &Name,
    Prepare { head, end_of_log, inheritance, lease }: Prepare,
) -> Result<u64, Error> {
    let (context, host) = (&registry.context, &registry.context.host);
    if head.owner.is_none() || head.owner != context.cluster.view().me {
        return Err(unavailable("the head is for another incarnation"));
    }
    // Our roster is older than the owner's admission, so we might not wait for its lease.
    if Some(context.cluster.view().roster.lease) < lease {
        return Err(unavailable("the roster does not show the owner's lease yet"));
    }
    let follower = registry.follower(name).ok_or_else(|| unavailable("there is no follower"))?;
    let state = host.timeout(PAUSE_LIMIT, follower.state_for_handover(&head, end_of_log)).await;
    let state = state.map_err(|_| unavailable("the follower did not catch up in time"))??;
    let replica = Replica::new(context.clone(), name.clone()).with_state(state);
    let blind_spots = context.cluster.blind_spots();
    let arrival = Arrival { replica, end_of_log, inheritance, blind_spots };
    let token = registry.prepared.insert(name, head, arrival, host.random(), host.now())?;
    registry.successors.forget(name);
    registry.passed_on.forget(name);
    Ok(token)
}

/// The successor's part during the swap: its word that it has neither begun to serve nor been replaced.
/// Promoting the replica, or claiming the namespace, takes the replica out of the table first.
pub(crate) async fn still_waiting(
    registry: &Registry,
    name: &Name,
    token: u64,
) -> Result<(), Error> {
    let Context { host, cluster, .. } = &*registry.context;
    let look = |head: &Head, arrival: &Arrival| head.owner.map(|me| (me, arrival.blind_spots));
    let waiting = registry.prepared.look_at(name, token, look).flatten();
    let (me, blind_spots) = waiting.ok_or_else(no_longer_owner)?;
    cluster
        .redeem(cluster.draw_ticket(), me, host.now() + PAUSE_LIMIT)
        .await
        .map_err(unavailable)?;
    if cluster.blind_spots() != blind_spots {
        return Err(no_longer_owner());
    }
    Ok(())
}

/// The successor's part after the swap.
pub(crate) async fn accept(
    registry: &Arc<Registry>,
    name: &Name,
    saved: SavedHead,
) -> Result<(), Error> {
    registry.prepared.confirm(name, saved);
    let deadline = registry.context.host.now() + PAUSE_LIMIT;
    registry.open(name, Intent::default(), deadline).await.map(drop).map_err(|_| no_longer_owner())
}
