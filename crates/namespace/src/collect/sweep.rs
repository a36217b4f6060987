//! Finishing the chores of owners that are gone. This is the only collection that lists the bucket.
//!
//! A sweep runs after the cluster has lost a node, and otherwise rarely. It opens each namespace
//! whose marker has no keeper, which gets its tail indexed and its deleted rows purged, and hands the
//! new owner whatever orphans a listing shows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Listed;
use freshet_format::ObjectId;
use freshet_host::planted;
use freshet_model::{Error, Name};
use futures::{StreamExt, stream};

use crate::failure::{Failure, unavailable, unreachable};
use crate::keys::{self, Part};
use crate::list::list_all;
use crate::log::SEAL_BYTES;
use crate::namespace::Namespace;
use crate::ownership::{Intent, Registry};
use crate::position::Epoch;

/// Namespaces swept at once: few, so that clients' cold opens come first.
const CONCURRENT_SWEEPS: usize = 8;

/// How long a sweep waits for one namespace to open.
const OPEN_LIMIT: Duration = Duration::from_secs(30);

/// The least pause before a sweep, however short the grace period.
const LEAST_PAUSE: Duration = Duration::from_secs(1);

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
    let mut markers: BTreeMap<Name, Vec<ObjectId>> = BTreeMap::new();
    let listed = list_all(&context.bucket, keys::CHORES).await?;
    let view = context.cluster.view();
    for (name, marker) in listed.iter().filter_map(|listed| keys::parse_chore(&listed.key)) {
        let is_ours = match registry.serving(&name) {
            Some(namespace) => namespace.chores.marker() != Some(marker),
            None => view.preferred(&name).is_some_and(|node| Some(node.incarnation) == view.me),
        };
        if is_ours {
            markers.entry(name).or_default().push(marker);
        }
    }
    let sweeps = stream::iter(markers).map(|(name, markers)| async move {
        // Skipping it instead would let those before it take the room in every sweep.
        while !registry.has_room_to_sweep(&name) {
            context.host.sleep(LEAST_PAUSE).await;
        }
        let deadline = context.host.now() + OPEN_LIMIT;
        match registry.open(&name, Intent { may_claim: true, may_create: true }, deadline).await {
            Ok(namespace) => adopt(&namespace, markers).await.is_ok(),
            // Its owner's own sweep deals with it; and a damaged head needs an operator.
            Err(Failure::Elsewhere(_) | Failure::Error(Error::Damaged(_))) => true,
            Err(Failure::Error(_)) => false,
        }
    });
    Ok(sweeps.buffer_unordered(CONCURRENT_SWEEPS).fold(true, async |all, one| all && one).await)
}

/// Makes the chores behind `markers` the owner's own.
async fn adopt(namespace: &Namespace, mut markers: Vec<ObjectId>) -> Result<(), Error> {
    let Namespace { context, name, chores, .. } = namespace;
    if namespace.documents()?.existing().is_err() {
        // Whatever is left of a damaged namespace may be wanted to repair it.
        return Ok(());
    }
    let listed = list_all(&context.bucket, &keys::prefix(name)).await?;
    {
        let saved = namespace.head.lock().await;
        if saved.head.position.epoch < namespace.epoch {
            return Err(unavailable("entries beyond a seal cannot be told from the tail yet"));
        }
        // After a release, nobody would delete what we find.
        namespace.documents()?;
        namespace.mark_chores().await?;
        let parts =
            listed.iter().filter_map(|Listed { key, bytes }| match Part::parse(name, key)? {
                Part::Log(_) if *bytes == SEAL_BYTES && !planted("collect-seals") => None,
                part => Some(part),
            });
        let orphans = parts.filter(|part| saved.head.is_done_with(*part));
        chores.discard(context.host.now() + context.settings.grace, orphans);
        markers.retain(|marker| {
            Epoch::of(*marker) <= namespace.epoch && Some(*marker) != chores.marker()
        });
    }
    let keys: Vec<String> = markers.iter().map(|marker| keys::chore(name, *marker)).collect();
    context.bucket.delete(&keys).await.map_err(unreachable)
}
