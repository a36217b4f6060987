//! Renewing the [leases](freshet_namespace::CustomerKeys) of namespaces under customers' keys ahead of their requests,
//! and letting go of all that is under a key which the store refuses.
//!
//! Each node does so by itself, as an owner, as a follower, and for what it merely has cached. A request then opens the
//! namespace as it would a damaged one: it gets the key's error, and only a deletion succeeds. No answer depends on
//! this task being on time, since a lease runs out by itself.

use std::sync::Arc;

use freshet_model::{CustomerKey, Encryption, Error, Name};
use freshet_namespace::state::{Documents, State};
use freshet_namespace::{Ending, KEY_CHECK_INTERVAL, Replica, audit_namespace, wipe_caches};
use freshet_storage::paths;
use futures::{FutureExt, StreamExt, stream};

use crate::registry::Registry;

const CONCURRENT_CHECKS: usize = 256;
/// In one round, a key is tried by the objects of at most so many namespaces, if those turn out to have gone.
const MAX_SAMPLES: usize = 16;

/// Runs for ever. While no key is in use it does not even wake.
pub(crate) async fn run(registry: Arc<Registry>) {
    let (registry, context) = (&*registry, &registry.context);
    for round in 0.. {
        let (in_use, began) = (context.keys.in_use().await, context.host.now());
        let samples = stream::iter(&in_use)
            .for_each_concurrent(CONCURRENT_CHECKS, |(key, held)| {
                sample(registry, key, held, round)
            });
        let mut names = Vec::from_iter(in_use.values().flatten().map(|(name, _)| name));
        // Namespaces whose reads hang must not hold up the same others in every round.
        let first = (round * CONCURRENT_CHECKS).checked_rem(names.len()).unwrap_or(0);
        names.rotate_left(first);
        let renewals = stream::iter(names)
            .for_each_concurrent(CONCURRENT_CHECKS, |name| renew(registry, name));
        let both = futures::future::join(samples.boxed(), renewals.boxed());
        let _ = context.host.timeout(KEY_CHECK_INTERVAL, both).await;
        context.host.sleep_until(began + KEY_CHECK_INTERVAL).await;
    }
}

/// Tries `key` by one object of the namespaces that are `held` under it, each in its turn. So an idle one costs no reads.
async fn sample(
    registry: &Registry,
    key: &Arc<CustomerKey>,
    held: &[(Name, Option<String>)],
    round: usize,
) {
    let context = &registry.context;
    let samples = Vec::from_iter(held.iter().filter_map(|(name, it)| Some((name, it.as_ref()?))));
    for turn in 0..samples.len().min(MAX_SAMPLES) {
        let (name, object) = samples[(round + turn) % samples.len()];
        match context.keys.probe(key, object).await {
            Ok(false) if replica(registry, name).is_some() => {}
            Ok(false) => {
                context.keys.note(name, &Some(key.clone()), []);
                audit_namespace(context, name.clone()).await;
            }
            // One that is open may be wholly under a sound version of the key, so its own lease decides.
            Err(Error::KeyRefused(_)) => {
                for (name, _) in held {
                    context.keys.end_lease(name);
                    if replica(registry, name).is_none() {
                        wipe(registry, name, key);
                        context.keys.note(name, &Some(key.clone()), []);
                    }
                }
                return;
            }
            Ok(true) | Err(_) => return,
        }
    }
}

fn replica(registry: &Registry, name: &Name) -> Option<Arc<Replica>> {
    let owned = registry.serving(name).map(|owned| owned.owner.replica().clone());
    owned.or_else(|| Some(registry.follower(name)?.replica().clone()))
}

async fn renew(registry: &Registry, name: &Name) {
    let Some(replica) = replica(registry, name) else { return };
    let is_shut = |it: &State| matches!(it.documents, Documents::Damaged(Error::KeyRefused(_)));
    if replica.read(is_shut) == Ok(true) {
        return reopen_if_accepted(registry, name).await;
    }
    if let Some(key) = key_of(&replica)
        && let Err(Error::KeyRefused(_)) = replica.renew_lease(&key).await
    {
        wipe(registry, name, &key);
    }
}

fn key_of(replica: &Replica) -> Encryption {
    replica.read(|state| state.documents.encryption()).ok()?
}

/// Drops all that this node holds of the namespace, unless its name has passed to one under another key.
fn wipe(registry: &Registry, name: &Name, key: &Arc<CustomerKey>) {
    let (owned, follower) = (registry.serving(name), registry.follower(name));
    let is_under_key = |replica: &Replica| key_of(replica).as_ref() == Some(key);
    let is_another = |replica: &Replica| {
        replica.read(|it| it.documents.snapshot().is_some()) == Ok(true) && !is_under_key(replica)
    };
    let revoked = owned.clone().filter(|it| is_under_key(it.owner.replica()));
    if let Some(owned) = &revoked {
        owned.owner.tenure().end(Ending::Untidy);
    }
    if follower.as_ref().is_some_and(|it| !is_another(it.replica())) {
        registry.followed.write().remove(name);
    }
    if !owned.is_some_and(|it| is_another(it.owner.replica()))
        && !follower.is_some_and(|it| is_another(it.replica()))
    {
        wipe_caches(&registry.context, name);
    }
    // Last, so that whoever sees this can count on no more rows being served.
    if revoked.is_some() {
        tracing::warn!(namespace = %name, "a namespace's encryption key has been revoked");
        metrics::counter!("freshet_revoked_namespaces_total").increment(1);
    }
}

/// Has the next request open a namespace afresh that could not be loaded for want of its key, if that is back.
async fn reopen_if_accepted(registry: &Registry, name: &Name) {
    let Some(owned) = registry.serving(name) else { return };
    let (keys, tenure) = (&registry.context.keys, owned.owner.tenure());
    let head = tenure.saved_head().await.head;
    let Some(key) = head.encryption() else { return };
    // The opening may have got as far as to take segments from the disk.
    wipe(registry, name, &key);
    let segments = Vec::from_iter(head.segments().iter().map(|info| paths::segment(name, info)));
    // The trial stands for the log, whose entries are not known.
    if keys.renew(name, &key, segments).await.is_ok() && keys.try_writing(&key).await.is_ok() {
        tenure.end(Ending::Untidy);
    }
}
