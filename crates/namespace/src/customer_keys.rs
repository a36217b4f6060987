//! The customers' keys of whatever this node holds, and whether the store still accepts each.
//!
//! Revoking a key stops the store from serving its objects, but caches would go on answering. So each key has a tiny
//! *canary* object, which is read before a namespace is opened, and then every few seconds for as long as anything of
//! one may be here. A key's versions can be disabled one by one, and the canary is under only one of them. So the objects
//! of the namespaces in use are tried too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Bucket, Unreachable};
use freshet_cluster::LastPause;
use freshet_host::{Host, Instant};
use freshet_model::{CustomerKey, Encryption, Error, Name};
use freshet_storage::{canary, paths};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// How often each key is tried.
pub const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// How often the objects of a namespace in use are. That takes a read for each.
const OBJECT_CHECK_INTERVAL: Duration = Duration::from_secs(35);
/// A key counts as refused once its canary has failed in any way for so long, while the store has answered other reads.
const MAX_TIME_IN_DOUBT: Duration = Duration::from_secs(30);

/// One for each node.
pub struct CustomerKeys {
    host: Host,
    bucket: Bucket,
    /// How long after a namespace was last noted something of it may still be cached.
    memory: Duration,
    known: Mutex<BTreeMap<Arc<CustomerKey>, Known>>,
    first_noted: Notify,
}

#[derive(Default)]
struct Known {
    namespaces: BTreeMap<Name, Held>,
    /// When the store last accepted it, unless it has refused it since.
    accepted_at: Option<Instant>,
    /// Whether that has included a write.
    can_write: bool,
    /// Since when its canary alone has failed.
    in_doubt_since: Option<Instant>,
    /// Whether that has lasted for [`MAX_TIME_IN_DOUBT`].
    has_failed: bool,
}

/// A namespace under a key.
struct Held {
    noted_at: Instant,
    /// Those that it has used since they were last tried, which was at `tried_at`.
    objects: Vec<String>,
    tried_at: Instant,
}

impl CustomerKeys {
    pub(crate) fn new(host: Host, bucket: Bucket, memory: Duration) -> Self {
        Self { host, bucket, memory, known: Mutex::default(), first_noted: Notify::new() }
    }

    /// Notes that a namespace is open or cached here.
    pub fn note(&self, name: &Name, encryption: &Encryption) {
        if let Some(key) = encryption {
            let mut known = self.known.lock();
            let (known, now) = (known.entry(key.clone()).or_default(), self.host.now());
            let new = || Held { noted_at: now, objects: Vec::new(), tried_at: now };
            known.namespaces.entry(name.clone()).or_insert_with(new).noted_at = now;
            self.first_noted.notify_one();
        }
    }

    /// The same, and that it answers from these `objects`.
    pub fn note_use(&self, name: &Name, key: &Encryption, objects: impl Iterator<Item = String>) {
        self.note(name, key);
        let Some(key) = key else { return };
        if let Some(held) =
            self.known.lock().get_mut(key).and_then(|it| it.namespaces.get_mut(name))
        {
            held.objects = objects.collect();
        }
    }

    /// Takes the objects that are due to be tried, each with its key and its namespace.
    pub fn take_due_objects(&self) -> Vec<(Arc<CustomerKey>, Name, String)> {
        let (mut due, now) = (Vec::new(), self.host.now());
        for (key, known) in self.known.lock().iter_mut() {
            for (name, held) in &mut known.namespaces {
                if now >= held.tried_at + OBJECT_CHECK_INTERVAL && !held.objects.is_empty() {
                    held.tried_at = now;
                    due.extend(held.objects.drain(..).map(|it| (key.clone(), name.clone(), it)));
                }
            }
        }
        due
    }

    /// Whether the store has accepted `key` since this node last stood still, and tried nothing.
    pub(crate) fn is_accepted_since(&self, key: &CustomerKey, pause: LastPause) -> bool {
        self.known
            .lock()
            .get(key)
            .and_then(|it| it.accepted_at)
            .is_some_and(|at| !pause.has_held(at))
    }

    /// Notes the namespace, and fails unless the store has lately let this node read under its key.
    pub(crate) async fn check_readable(&self, name: &Name, key: &Encryption) -> Result<(), Error> {
        self.check(name, key, false).await
    }

    /// The same for writing. A write that the store refuses half way is of unknown outcome, and this spares it that.
    pub(crate) async fn check_writable(&self, name: &Name, key: &Encryption) -> Result<(), Error> {
        self.check(name, key, true).await
    }

    async fn check(&self, name: &Name, encryption: &Encryption, writes: bool) -> Result<(), Error> {
        let Some(key) = encryption else { return Ok(()) };
        let is_vouched_for = |known: &Known| {
            known.accepted_at.is_some_and(|at| self.host.now() < at + 2 * KEY_CHECK_INTERVAL)
                && (known.can_write || !writes)
        };
        let is_known = self.known.lock().get(key).is_some_and(is_vouched_for);
        // Its retries would outlast a request. The periodic check notices when it is back.
        let has_failed = self.known.lock().get(key).is_some_and(|it| it.has_failed);
        // A client can make up any number of keys to write under, which must not all be watched.
        if !writes {
            self.note(name, encryption);
        }
        match (is_known, has_failed) {
            (true, _) => {}
            (false, true) => return Err(failing_key()),
            (false, false) => Box::pin(self.try_key(key, writes)).await?,
        }
        self.note(name, encryption);
        Ok(())
    }

    /// Asks the store now.
    pub async fn try_key(&self, key: &Arc<CustomerKey>, writes: bool) -> Result<(), Error> {
        let sent = self.host.now();
        let tried = canary::try_key(&self.bucket, key, writes).await;
        match tried {
            Ok(()) => {
                let mut all = self.known.lock();
                let known = all.entry(key.clone()).or_default();
                (known.accepted_at, known.can_write) = (Some(sent), known.can_write || writes);
                (known.in_doubt_since, known.has_failed) = (None, false);
            }
            Err(Error::KeyRefused(_)) => self.note_refusal(key),
            Err(_) if !writes && self.is_long_in_doubt(key, sent).await => {
                self.note_refusal(key);
                return Err(failing_key());
            }
            Err(_) if writes && self.fails_writes_alone(key, sent).await => {
                return Err(Error::KeyRefused("the store keeps failing to use it".into()));
            }
            Err(_) => {}
        }
        tried
    }

    /// Whether writes under `key` alone go on failing, as the one begun at `sent` has.
    async fn fails_writes_alone(&self, key: &Arc<CustomerKey>, sent: Instant) -> bool {
        /// It outlasts a hiccup of the key service, and ends within a request's time.
        const MAX_TIME_FAILING: Duration = Duration::from_secs(15);
        const PAUSE: Duration = Duration::from_secs(4);
        let end = sent + MAX_TIME_FAILING;
        while canary::takes_only_plain_writes(&self.bucket, key, self.host.random()).await {
            if self.host.now() >= end {
                return true;
            }
            self.host.sleep_until(end.min(self.host.now() + PAUSE)).await;
        }
        false
    }

    /// Notes that a read of the canary, begun at `sent`, has failed.
    async fn is_long_in_doubt(&self, key: &CustomerKey, sent: Instant) -> bool {
        let is_alone = canary::is_store_answering(&self.bucket).await;
        let mut all = self.known.lock();
        let Some(known) = all.get_mut(key) else { return false };
        let earlier = known.in_doubt_since.filter(|_| is_alone);
        known.in_doubt_since = earlier.or(is_alone.then_some(sent));
        known.has_failed = earlier.is_some_and(|it| self.host.now() >= it + MAX_TIME_IN_DOUBT);
        self.tell_bucket(&all);
        all[key].has_failed
    }

    fn tell_bucket(&self, all: &BTreeMap<Arc<CustomerKey>, Known>) {
        let failed = all.values().filter(|it| it.has_failed).flat_map(|it| it.namespaces.keys());
        self.bucket.expect_refusals(failed.map(paths::prefix));
    }

    /// Makes the next check ask the store.
    pub(crate) fn note_refusal(&self, key: &CustomerKey) {
        if let Some(known) = self.known.lock().get_mut(key) {
            (known.accepted_at, known.can_write) = (None, false);
        }
    }

    /// Waits until some key is in use, and gives each with its namespaces.
    pub async fn in_use(&self) -> Vec<(Arc<CustomerKey>, Vec<Name>)> {
        while self.known.lock().is_empty() {
            self.first_noted.notified().await;
        }
        let (mut all, now) = (self.known.lock(), self.host.now());
        all.retain(|_, known| {
            known.namespaces.retain(|_, held| now < held.noted_at + self.memory);
            !known.namespaces.is_empty()
        });
        self.tell_bucket(&all);
        let names = |known: &Known| known.namespaces.keys().cloned().collect();
        all.iter().map(|(key, known)| (key.clone(), names(known))).collect()
    }
}

fn failing_key() -> Error {
    Error::KeyRefused(Unreachable::under_failing_key().reason)
}
