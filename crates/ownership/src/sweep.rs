//! Finishing the chores that nobody keeps. This is the only collection that lists the bucket.
//!
//! A sweep runs after the cluster has lost a node, and otherwise rarely. It *visits* each namespace
//! that has a marker other than its owner's: it opens it, which gets its tail indexed and its deleted
//! rows purged, and hands the owner whatever orphans a listing shows. A marker is deleted only by a
//! second visit, one watch period after the first, which finds the PUTs that landed late.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Listed, parse_upload_note};
use freshet_format::ObjectId;
use freshet_host::{Instant, planted};
use freshet_model::{Error, Name};
use freshet_namespace::failure::{Failure, no_longer_owner};
use freshet_namespace::tenure::Namespace;
use freshet_storage::errors::unreachable;
use freshet_storage::head::Head;
use freshet_storage::list::list_all;
use freshet_storage::log::SEAL_BYTES;
use freshet_storage::marker::watch_period;
use freshet_storage::paths::{self, Part};
use freshet_storage::position::{Epoch, Position};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::claim::Intent;
use crate::peer::{self, Message};
use crate::registry::Registry;

/// Namespaces swept at once: few, so that clients' cold opens come first.
const CONCURRENT_SWEEPS: usize = 8;

/// How long a sweep waits for one namespace to open.
const OPEN_LIMIT: Duration = Duration::from_secs(30);

/// How long a sweep waits for a peer's visit, so that one peer cannot hold up every later sweep.
const PEER_LIMIT: Duration = Duration::from_secs(60);

/// The least pause before a sweep, however short the grace period.
const LEAST_PAUSE: Duration = Duration::from_secs(1);

/// When this node first visited each marker. Every sweep drops those that have left the bucket, which
/// bounds the table. Losing it costs one more visit.
#[derive(Default)]
pub(crate) struct FirstVisits(Mutex<BTreeMap<ObjectId, Instant>>);

pub(crate) async fn run(registry: Arc<Registry>) {
    let context = &registry.context;
    let (host, settings) = (&context.host, &context.settings);
    let mut roster = context.cluster.watch();
    let mut is_wanted = roster.borrow_and_update().roster.has_lost_nodes;
    loop {
        if !is_wanted {
            let lost_node = async {
                while roster.changed().await.is_ok() && !roster.borrow().roster.has_lost_nodes {}
            };
            let _ = host.timeout(settings.purge_within / 4, lost_node).await;
        }
        // The lost node's last requests land or lapse meanwhile, and a burst of changes passes.
        host.sleep(settings.grace.max(LEAST_PAUSE)).await;
        roster.mark_unchanged();
        is_wanted = !sweep(&registry).await.unwrap_or(false);
    }
}

/// Whether every marker that falls to this node was dealt with.
async fn sweep(registry: &Arc<Registry>) -> Result<bool, Error> {
    let context = &registry.context;
    let listed = list_all(&context.bucket, paths::CHORES).await?;
    let listed: Vec<_> = listed.iter().filter_map(|it| paths::parse_chore(&it.key)).collect();
    let present: BTreeSet<ObjectId> = listed.iter().map(|(_, marker)| *marker).collect();
    registry.first_visits.0.lock().retain(|marker, _| present.contains(marker));

    let view = context.cluster.view();
    let is_preferred =
        |name: &Name| view.preferred(name).is_some_and(|node| Some(node.incarnation) == view.me);
    let mut markers: BTreeMap<Name, Vec<ObjectId>> = BTreeMap::new();
    for (name, marker) in listed {
        if registry.holds(&name) || is_preferred(&name) {
            markers.entry(name).or_default().push(marker);
        }
    }
    let sweeps = stream::iter(markers).map(|(name, markers)| {
        let may_claim = is_preferred(&name);
        async move {
            match visit(registry, &name, markers.clone(), may_claim).await {
                // A damaged head needs an operator.
                Ok(()) | Err(Failure::Error(Error::Damaged(_))) => true,
                // The head may name a node that has given the namespace up. No other can claim it,
                // and that node's own sweep does not know of it.
                Err(Failure::Elsewhere(Some(owner))) => {
                    let asked = peer::tell(context, owner, Message::Visit(name, markers));
                    matches!(context.host.timeout(PEER_LIMIT, asked).await, Ok(Ok(())))
                }
                Err(_) => false,
            }
        }
    });
    Ok(sweeps.buffer_unordered(CONCURRENT_SWEEPS).fold(true, async |all, one| all && one).await)
}

/// Visits the namespace if one of its `markers` is new, or has been watched for long enough.
pub(crate) async fn visit(
    registry: &Arc<Registry>,
    name: &Name,
    mut markers: Vec<ObjectId>,
    may_claim: bool,
) -> Result<(), Failure> {
    let Registry { context, first_visits, .. } = &**registry;
    let (host, period) = (&context.host, watch_period(context.settings.purge_within));
    if let Some(namespace) = registry.serving(name) {
        let kept = namespace.chores.marker_unless_in_doubt();
        markers.retain(|marker| Some(*marker) != kept);
    }
    let has_waited = |marker: &ObjectId| {
        first_visits.0.lock().get(marker).map(|first| *first + period <= host.now())
    };
    if markers.iter().all(|marker| has_waited(marker) == Some(false)) {
        return Ok(());
    }
    // Skipping it instead would let those before it take the room in every sweep.
    while !registry.holds(name) && !registry.has_room_for_sweep() {
        host.sleep(LEAST_PAUSE).await;
    }
    let deadline = host.now() + OPEN_LIMIT;
    let namespace = registry.open(name, Intent { may_claim, may_create: true }, deadline).await?;
    let _visiting = namespace.usage.begin_visit();
    if namespace.documents()?.existing().is_err() {
        // Whatever is left of a damaged namespace may be wanted to repair it.
        return Ok(());
    }
    let kept = namespace.chores.marker();
    markers.retain(|marker| Epoch::of(*marker) <= namespace.epoch && Some(*marker) != kept);
    let (watched, others): (Vec<_>, Vec<_>) =
        markers.into_iter().partition(|marker| has_waited(marker) == Some(true));
    let began = host.now();
    // A change that is still settling can hold the head's lock for minutes after ownership has ended.
    tokio::select! {
        biased;
        _ = namespace.ended() => return Err(no_longer_owner().into()),
        adopted = adopt_orphans(&namespace) => adopted?,
    }
    // An owner that has been replaced judges orphans by an old head.
    namespace.prove(host.now() + OPEN_LIMIT).await?;
    for marker in others {
        first_visits.0.lock().entry(marker).or_insert(began);
    }
    let keys: Vec<String> = watched.iter().map(|marker| paths::chore(name, *marker)).collect();
    Ok(context.bucket.delete(&keys).await.map_err(unreachable)?)
}

/// Lists the namespace, and makes its orphans the owner's garbage, under the owner's own marker.
async fn adopt_orphans(namespace: &Namespace) -> Result<(), Error> {
    let Namespace { context, name, chores, .. } = namespace;
    let listed = list_all(&context.bucket, &paths::prefix(name)).await?;
    let saved = namespace.head.lock().await;
    // This fails after a release, when nobody would delete what we find.
    let tail: BTreeSet<Position> =
        namespace.read(|state| state.tail.iter().map(|entry| entry.position).collect())?;
    namespace.mark_chores().await?;
    let orphan = |key: &str| {
        Part::parse(name, key).filter(|part| is_orphan(namespace, &saved.head, &tail, *part))
    };
    let orphans = listed.iter().filter_map(|Listed { key, bytes }| match orphan(key)? {
        Part::Log(_) if *bytes == SEAL_BYTES && !planted("collect-seals") => None,
        part => Some(part),
    });
    chores.discard(context.host.now() + context.settings.grace, orphans.collect::<Vec<_>>());

    // Whether its segment was published or given up, an upload that is not awaited is of no use.
    let is_stale_upload = |key: &String| {
        let target = parse_upload_note(key).and_then(|(object, _)| Part::parse(name, object));
        matches!(target, Some(Part::Segment(id))
            if Epoch::of(id) <= namespace.epoch && !chores.is_open(id))
    };
    let uploads: Vec<String> =
        listed.into_iter().map(|it| it.key).filter(is_stale_upload).collect();
    drop(saved);
    context.bucket.delete(&uploads).await.map_err(unreachable)
}

/// Whether no head can come to need `part`, which is not a seal. The caller holds the head's lock,
/// under which an output goes from being open to being named, and an entry from `tail` to a segment.
fn is_orphan(namespace: &Namespace, head: &Head, tail: &BTreeSet<Position>, part: Part) -> bool {
    head.is_done_with(part)
        || match part {
            // Earlier epochs are sealed, so what we did not replay lies beyond a seal.
            Part::Log(position) => position.epoch < namespace.epoch && !tail.contains(&position),
            Part::Segment(id) | Part::Receipts(id) => {
                Epoch::of(id) == namespace.epoch
                    && !namespace.chores.is_open(id)
                    && !head.needs(part)
            }
        }
}
