//! Handing a namespace to a chosen successor, with queries held for only one round trip.
//!
//! After a plain release, queries would wait while the next owner claims, loads and warms the
//! namespace. Here the successor does all that while the owner is still answering:
//!
//! 1. `Warm`: the successor brings the segments into its caches.
//! 2. `Prepare`: the owner pauses writes and seals its own log, while the successor loads the final
//!    state into a replica, which it [keeps aside](crate::prepared).
//! 3. The owner stops, and swaps in a head that is its release and the successor's claim at once.
//! 4. `Accept`: the successor promotes the replica. If this is lost, it learns the same from the head.
//!
//! Any of the messages may be lost, late or repeated.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_host::planted;
use freshet_model::{Error, Name};
use freshet_namespace::state::State;
use freshet_namespace::{Ending, Replica, no_longer_owner};
use freshet_search::{Purpose, SegmentInfo};
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Head, SavedHead};
use freshet_storage::log::{read_entries, seal};

use crate::intent::Intent;
use crate::owned::Owned;
use crate::peer::{self, Message, Prepare, Reply};
use crate::registry::{Arrival, Registry};
use crate::release::{PAUSE_LIMIT, finish_release};

/// A successor that cannot warm up in this time takes the namespace partly cold.
const WARMING_LIMIT: Duration = Duration::from_secs(20);

/// The owner's part. If the successor fails once writes are paused, this becomes a plain release,
/// since the log may be sealed by then.
pub(crate) async fn hand_over(
    owned: &Owned,
    successor: Incarnation,
    as_guest: bool,
) -> Result<(), Error> {
    let (owner, replica) = (&owned.owner, owned.owner.replica());
    let (context, name, host) = (replica.context(), replica.name(), &replica.context().host);
    let segments = replica.documents()?.segments().iter().map(|it| it.info().clone()).collect();
    let warm = peer::tell(context, successor, Message::Warm(name.clone(), segments));
    host.timeout(WARMING_LIMIT, warm).await.unwrap_or(Ok(()))?;

    let list_tail = || replica.read(|state| state.tail.iter().map(|it| it.position).collect());
    let listed_too_early = planted("handover-lists-tail-early").then(list_tail);
    let mut leaving = owner.begin_leaving(host.now() + PAUSE_LIMIT).await?;
    let released = leaving.released_head();
    let needs_seal = released.has_open_log();
    let head = released.claimed_by(successor);
    let mut tail = list_tail()?;
    if let Some(early) = listed_too_early {
        tail = early?;
    }
    let prepare =
        Prepare { head: head.clone(), tail, as_guest, followers: Some(owned.assignment()) };
    let prepare = Message::Prepare(name.clone(), prepare);
    let prepare = peer::ask(context, successor, prepare);
    let end = leaving.end_of_log();
    let sealed = async { Ok(!needs_seal || seal(&context.bucket, name, end).await?) };
    let ready = host.timeout(PAUSE_LIMIT, async { futures::try_join!(prepare, sealed) }).await;
    let Ok(Ok((Reply::Prepared(token), true))) = ready else {
        return finish_release(owner, leaving).await;
    };

    let saved = leaving.stop_and_swap(Head { token, ..head }).await?;
    // Told before the tenure ends, so that the requests we are holding find the successor ready.
    let accept = peer::tell(context, successor, Message::Accept(name.clone(), saved));
    let _ = host.timeout(PAUSE_LIMIT, accept).await;
    owner.tenure().end(Ending::HandedTo(successor));
    metrics::counter!("freshet_releases_total", "kind" => "handover").increment(1);
    Ok(())
}

/// The successor's first part. A node that has a replica already is as warm as it will get, and
/// must not let go of the segments that the replica is searching.
pub(crate) async fn warm(
    registry: &Registry,
    name: Name,
    segments: Vec<SegmentInfo>,
) -> Result<(), Error> {
    let is_following = registry.followers.get(&name).is_some_and(|follower| follower.is_ready());
    if is_following || registry.serving(&name).is_some() {
        return Ok(());
    }
    Replica::new(registry.context.clone(), name).prefetch(segments).await
}

/// The successor's part before the swap. Gives the token that the owner must put in the head.
pub(crate) async fn prepare(
    registry: &Registry,
    name: &Name,
    Prepare { head, tail, as_guest, followers }: Prepare,
) -> Result<u64, Error> {
    let (context, host) = (&registry.context, &registry.context.host);
    if head.owner.is_none() || head.owner != context.cluster.view().me {
        return Err(unavailable("the head is for another incarnation"));
    }
    let held = registry.followers.state_to_resume(name, &head);
    let from = held.as_ref().map_or(head.position, State::end);
    let log = async {
        let lacking = tail.into_iter().filter(|position| *position >= from).collect();
        let entries = read_entries(host, &context.bucket, name, lacking).await?;
        Ok(entries.into_iter().map(Ok).collect())
    };
    let state = match held {
        Some(held) => held.resume(context, name, &head, log.await?).await?,
        None => {
            let indexed = State::load_segments(context, name, &head, Purpose::Query);
            let (indexed, log) = futures::try_join!(indexed, log)?;
            State::replay(context, name, &head, indexed, log).await?
        }
    };
    let replica = Replica::new(context.clone(), name.clone()).with_state(state);
    let arrival = Arrival { replica, as_guest, followers };
    let token = registry.prepared.insert(name, head, arrival, host.random(), host.now())?;
    registry.successors.forget(name);
    Ok(token)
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
