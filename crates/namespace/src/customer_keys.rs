//! Leases on the rows that this node holds under customers' keys.
//!
//! Revoking a key stops the store from serving its objects, but caches would go on answering. So a namespace's cached
//! rows are served only under a *lease*, which lasts for under a minute from a successful read of each of its objects.
//! Each is read, since a key's versions can be disabled one by one. A request that finds no lease reads them first.
//!
//! Nothing is inferred from failures. Only the store's refusal of the key gives a 424, and a store that is slow or
//! failing lets the lease run out, which costs time or a 503.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_cluster::Cluster;
use freshet_host::{Host, Instant};
use freshet_model::{CustomerKey, Encryption, Error, Name};
use freshet_search::SegmentInfo;
use freshet_storage::errors::unreachable;
use freshet_storage::{key_trial, paths};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, Notify, OnceCell};

/// How often leases are renewed ahead of requests, and revocations are looked for.
pub const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The rest of the minute is for the search.
const LEASE: Duration = Duration::from_secs(55);
/// An object is read again once its last read is so old.
const RENEW_AFTER: Duration = Duration::from_secs(30);
const _: () = assert!(RENEW_AFTER.as_secs() + 2 * KEY_CHECK_INTERVAL.as_secs() < LEASE.as_secs());
/// For one namespace.
const CONCURRENT_READS: usize = 64;

/// One for each node.
pub struct CustomerKeys {
    host: Host,
    bucket: Bucket,
    cluster: Cluster,
    /// How long after a namespace was last noted something of it may still be cached.
    memory: Duration,
    held: Mutex<BTreeMap<Name, Held>>,
    /// When the store last took a trial write under each key, unless it has refused the key since.
    tried: Mutex<BTreeMap<Arc<CustomerKey>, Instant>>,
    first_noted: Notify,
}

/// A namespace that is open or cached here.
struct Held {
    key: Arc<CustomerKey>,
    noted_at: Instant,
    /// One of its objects, by which a revocation shows even while it is idle.
    sample: Option<String>,
    /// When the oldest of the reads that its lease rests on was sent.
    leased_at: Option<Instant>,
    /// When the last successful read of each object was sent. Whoever renews the lease holds this.
    reads: Arc<AsyncMutex<BTreeMap<String, Instant>>>,
}

/// For each key, its namespaces on this node, each with one of its objects if any is known.
pub type KeysInUse = BTreeMap<Arc<CustomerKey>, Vec<(Name, Option<String>)>>;

impl CustomerKeys {
    pub(crate) fn new(host: Host, bucket: Bucket, cluster: Cluster, memory: Duration) -> Self {
        let (held, tried, first_noted) = Default::default();
        Self { host, bucket, cluster, memory, held, tried, first_noted }
    }

    /// Notes that a namespace is open here, or that these `segments` of it may be cached.
    pub fn note<'a>(
        &self,
        name: &Name,
        key: &Encryption,
        segments: impl IntoIterator<Item = &'a SegmentInfo>,
    ) {
        if let Some(key) = key {
            let sample = segments.into_iter().next().map(|info| paths::segment(name, info));
            self.hold(name, key, |held| held.sample = sample);
        }
    }

    fn hold<T>(&self, name: &Name, key: &Arc<CustomerKey>, then: impl FnOnce(&mut Held) -> T) -> T {
        let (mut all, noted_at) = (self.held.lock(), self.host.now());
        if all.get(name).is_none_or(|held| held.key != *key) {
            let (key, reads) = (key.clone(), Arc::default());
            all.insert(name.clone(), Held { key, noted_at, sample: None, leased_at: None, reads });
            self.first_noted.notify_one();
        }
        let held = all.get_mut(name).expect("it is there now");
        held.noted_at = noted_at;
        then(held)
    }

    /// A process that stood still may have done so with its clock, so no read from before that counts.
    fn is_within(&self, period: Duration, since: Instant) -> bool {
        self.host.now() < since + period && !self.cluster.last_pause().has_held(since)
    }

    pub(crate) fn has_lease(&self, name: &Name, key: &Arc<CustomerKey>) -> bool {
        let leased_at =
            self.held.lock().get(name).filter(|it| it.key == *key).map(|it| it.leased_at);
        leased_at.flatten().is_some_and(|since| self.is_within(LEASE, since))
    }

    /// Reads those of the namespace's `objects` that have not been read lately, and so extends its lease. They are
    /// all that it has now. Any that it gets later were written, or are read, after this began.
    pub async fn renew(
        &self,
        name: &Name,
        key: &Arc<CustomerKey>,
        mut objects: Vec<String>,
    ) -> Result<(), Error> {
        let (began, sample) = (self.host.now(), objects.first().cloned());
        let reads = self.hold(name, key, |held| {
            held.sample = sample;
            held.reads.clone()
        });
        let mut reads = reads.lock().await;
        objects.sort_unstable();
        reads.retain(|object, sent| {
            self.is_within(RENEW_AFTER, *sent) && objects.binary_search(object).is_ok()
        });
        objects.retain(|object| !reads.contains_key(object));
        let trial = &OnceCell::new();
        let read = |object: String| async move {
            let sent = self.host.now();
            // One that has gone says nothing of the key. It was replaced, or its rows are in another copy.
            if !self.probe(key, &object).await? {
                trial.get_or_try_init(|| self.try_writing(key)).await?;
            }
            Ok((object, sent))
        };
        let mut outcomes = stream::iter(objects).map(read).buffer_unordered(CONCURRENT_READS);
        while let Some(outcome) = outcomes.next().await {
            let (object, sent) = outcome.inspect_err(|error| {
                if matches!(error, Error::KeyRefused(_)) {
                    self.end_lease(name);
                }
            })?;
            reads.insert(object, sent);
        }
        let oldest = reads.values().copied().fold(began, Instant::min);
        self.hold(name, key, |held| held.leased_at = Some(oldest));
        Ok(())
    }

    /// Has the next request or renewal read all of the namespace's objects again.
    pub fn end_lease(&self, name: &Name) {
        if let Some(held) = self.held.lock().get_mut(name) {
            (held.leased_at, held.reads) = (None, Arc::default());
        }
    }

    /// Reads a byte of an `object` that is under `key`. False if there is no such object.
    pub async fn probe(&self, key: &CustomerKey, object: &str) -> Result<bool, Error> {
        let read = self.bucket.get_range(object, 0..1).await;
        if read.as_ref().is_err_and(|error| error.is_key_refused) {
            self.note_refusal(key);
        }
        Ok(read.map_err(unreachable)?.is_some())
    }

    /// Fails unless the store takes writes under `key`. A write that it refuses half way is of unknown outcome, and
    /// this spares it that. A lease on some object shows that the key still works, and then any earlier trial serves.
    pub(crate) async fn check_writable(
        &self,
        name: &Name,
        key: &Arc<CustomerKey>,
    ) -> Result<(), Error> {
        let tried_at = self.tried.lock().get(key).copied();
        let has_objects = self.held.lock().get(name).is_some_and(|held| held.sample.is_some());
        match tried_at {
            Some(_) if has_objects && self.has_lease(name, key) => {}
            Some(at) if self.is_within(KEY_CHECK_INTERVAL, at) => {}
            _ => self.try_writing(key).await?,
        }
        // Only now, since a client can make up any number of keys, which must not all be watched.
        self.hold(name, key, |_| ());
        Ok(())
    }

    /// Asks the store now.
    pub async fn try_writing(&self, key: &Arc<CustomerKey>) -> Result<(), Error> {
        let sent = self.host.now();
        key_trial::try_key(&self.bucket, key).await.inspect_err(|_| self.note_refusal(key))?;
        self.tried.lock().insert(key.clone(), sent);
        Ok(())
    }

    /// Makes the next write ask the store.
    pub(crate) fn note_refusal(&self, key: &CustomerKey) {
        self.tried.lock().remove(key);
    }

    /// Waits until some key is in use.
    pub async fn in_use(&self) -> KeysInUse {
        while self.held.lock().is_empty() {
            self.first_noted.notified().await;
        }
        let (mut in_use, now) = (KeysInUse::new(), self.host.now());
        let mut all = self.held.lock();
        all.retain(|_, held| now < held.noted_at + self.memory);
        for (name, held) in all.iter() {
            in_use.entry(held.key.clone()).or_default().push((name.clone(), held.sample.clone()));
        }
        self.tried.lock().retain(|key, _| in_use.contains_key(key));
        in_use
    }
}
