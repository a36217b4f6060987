//! Noticing that a [customer's key](freshet_namespace::CustomerKeys) has been revoked, and letting go of all that is under it.
//!
//! Each node does so by itself, as an owner, as a follower, and for what it merely has cached. A request then opens the
//! namespace as it would a damaged one: it gets the key's error, and only a deletion succeeds.

use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::StoreError;
use freshet_model::{CustomerKey, Encryption, Error, Name};
use freshet_namespace::state::{Documents, State};
use freshet_namespace::{Ending, KEY_CHECK_INTERVAL, Replica, wipe_caches};
use freshet_storage::canary::is_store_answering;
use freshet_storage::paths::{self, Side};
use futures::{FutureExt, StreamExt, stream};

use crate::registry::Registry;

const CONCURRENT_CHECKS: usize = 256;
/// An object that fails so often in a row, while the store answers other reads, counts as refused.
const MAX_OBJECT_FAILURES: usize = 8;
/// Two failures are enough if they take so long, since each round of checks is cut short.
const MAX_TIME_FAILING: Duration = Duration::from_secs(5);
const OBJECT_PAUSE: Duration = Duration::from_millis(500);

/// Runs for ever. While no key is in use it does not even wake.
pub(crate) async fn run(registry: Arc<Registry>) {
    let context = &registry.context;
    loop {
        let (in_use, began) = (context.keys.in_use().await, context.host.now());
        let check = |(key, names)| check(&registry, key, names);
        stream::iter(in_use).for_each_concurrent(CONCURRENT_CHECKS, check).await;
        let due = stream::iter(context.keys.take_due_objects());
        // Objects that do not answer must not hold up the next round.
        let checks =
            due.for_each_concurrent(CONCURRENT_CHECKS, |it| check_object(&registry, it)).boxed();
        let _ = context.host.timeout(KEY_CHECK_INTERVAL, checks).await;
        context.host.sleep_until(began + KEY_CHECK_INTERVAL).await;

        let note = |replica: &Replica| note_use(&registry, replica);
        registry.all_serving().iter().for_each(|owned| note(owned.owner.replica()));
        registry.followed.read().all().for_each(|follower| note(follower.replica()));
    }
}

/// The tail is short-lived, so its two ends stand for the rest.
fn note_use(registry: &Registry, replica: &Replica) {
    let (name, key) = (replica.name(), key_of(replica));
    let _ = replica.read(|state| {
        let segments = state.documents.snapshot().into_iter().flat_map(|it| it.segments());
        let segments = segments.map(|(segment, _)| paths::segment(name, segment.info()));
        let entries = state.tail.front().into_iter().chain(state.tail.iter().skip(1).next_back());
        let entries = entries.map(|entry| Side::Primary.key(name, entry.position));
        registry.context.keys.note_use(name, &key, segments.chain(entries));
    });
}

async fn check_object(registry: &Registry, (key, name, object): (Arc<CustomerKey>, Name, String)) {
    let (host, bucket) = (&registry.context.host, &registry.context.bucket);
    let end = host.now() + MAX_TIME_FAILING;
    for failures in 0..MAX_OBJECT_FAILURES {
        if failures > 1 && host.now() >= end {
            break;
        }
        match bucket.get_plainly(&object, 0..1).await {
            Err(StoreError::KeyRefused(_)) => break,
            Err(_) if is_store_answering(bucket).await => host.sleep(OBJECT_PAUSE).await,
            _ => return,
        }
    }
    wipe(registry, &name, &key);
}

fn key_of(replica: &Replica) -> Encryption {
    replica.read(|state| state.documents.encryption()).ok()?
}

async fn check(registry: &Registry, key: Arc<CustomerKey>, names: Vec<Name>) {
    match registry.context.keys.try_key(&key, false).await {
        Ok(()) => names.iter().for_each(|name| reopen(registry, name)),
        Err(Error::KeyRefused(_)) => names.iter().for_each(|name| wipe(registry, name, &key)),
        // An outage says nothing of the key.
        Err(_) => {}
    }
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

/// Has the next request open the namespace afresh, if it could not be loaded for want of its key.
fn reopen(registry: &Registry, name: &Name) {
    let is_shut = |it: &State| matches!(it.documents, Documents::Damaged(Error::KeyRefused(_)));
    if let Some(owned) = registry.serving(name)
        && owned.owner.replica().read(is_shut) == Ok(true)
    {
        owned.owner.tenure().end(Ending::Untidy);
    }
}
