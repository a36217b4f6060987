//! What all of a node's namespaces share.

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_cache::Cache;
use freshet_cluster::{Cluster, FORMAT_8};
use freshet_governor::{Governor, Pool};
use freshet_host::{Host, Instant};
use freshet_model::{Error, Name};
use freshet_storage::changes::{self, ChangeLog};
use freshet_storage::errors::{unavailable, unreachable};
use freshet_storage::receipts::bundles::Bundles;
use freshet_storage::retention::kept_versions::{self, VersionWatch};
use freshet_storage::verify::scrub::Scrubber;
use futures::FutureExt;

use crate::Settings;
use crate::customer_keys::{CustomerKeys, KEY_CHECK_INTERVAL};
use crate::fold_budget::FoldBudget;
use crate::holds::Holds;
use crate::inline_budget::InlineBudget;
use crate::load_turns::LoadTurns;
use crate::pins::Pins;
use crate::put_budget::PutBudget;
use crate::recall::Budget;
use crate::receipts::inherited::InheritedReceipts;
use crate::receipts::presence::ClockReading;
use crate::settings::RESIDENT_PER_BACKLOG_BYTE;
use crate::settings::audit_interval;
use crate::spread::Spreads;
use crate::spread::layout::Capacity;

/// How long an owner tries to settle a write to the bucket before it gives the namespace up.
pub(crate) const SETTLE_LIMIT: Duration = Duration::from_secs(120);

/// The pause between rounds of settling, each of which has quick retries of its own.
const SETTLE_PAUSE: Duration = Duration::from_millis(100);

/// How long one such round waits for a change note.
const NOTE_ROUND: Duration = Duration::from_secs(5);

/// Folds are put off only while the backlogs have less than one part in this many of their memory.
const LATE_TAILS_ONE_IN: u64 = 8;

/// A node's ways to the world, its settings, and the limits that span its namespaces.
pub struct Context {
    /// Time, randomness and threads.
    pub host: Host,
    /// Where everything durable is.
    pub bucket: Bucket,
    /// The segments that are in memory or on disk.
    pub cache: Cache,
    /// The other members, and the proof that this node is one.
    pub cluster: Cluster,
    /// What the operator chose.
    pub settings: Settings,
    /// The memory of requests and of backlogs.
    pub memory: Governor,
    /// For claims.
    pub load_turns: LoadTurns,
    /// The customers' keys of what is open or cached.
    pub keys: CustomerKeys,
    /// The names that this node has changed lately.
    pub changes: ChangeLog,
    /// Finds those that any node has.
    pub change_reader: changes::Reader,
    /// The segments that queries are still reading.
    pub(crate) holds: Holds,
    pub(crate) spreads: Spreads,
    /// Tells this process from every other. Unlike its incarnation, it outlasts an eviction.
    pub process_id: u64,
    /// When this process began.
    pub started: Instant,
    /// Checks the segments that the store has copied.
    pub(crate) scrubber: Scrubber,
    pub(crate) pins: Pins,
    /// The same for commits and openings, so that no query makes those wait.
    pub(crate) id_pins: Pins,
    pub(crate) audit_budget: Budget,
    pub(crate) fold_budget: FoldBudget,
    /// For parsing and binding writes where they arrive.
    pub inline_writes: InlineBudget,
    pub(crate) put_budget: PutBudget,
    pub(crate) inherited_receipts: InheritedReceipts,
    pub(crate) bundles: Bundles,
    pub(crate) versions: VersionWatch,
}

impl Context {
    /// Starts with no namespace open.
    pub fn new(
        host: Host,
        bucket: Bucket,
        cache: Cache,
        cluster: Cluster,
        settings: Settings,
    ) -> Self {
        // Followers on other nodes rely on the roster's grace period.
        let grace = settings.grace.max(cluster.view().roster.grace);
        let settings = Settings { grace, ..settings };
        let load_turns = LoadTurns::within(settings.backlog_memory_bytes);
        let memory = Governor::new(settings.request_memory_bytes, settings.backlog_memory_bytes);
        let pins = Pins::new(cache.memory_bytes(), settings.read_memory_bytes);
        let id_pins = Pins::within(settings.request_memory_bytes / 4, settings.read_memory_bytes);
        let inherited_receipts = InheritedReceipts::default();
        let process_id = host.random();
        Self {
            process_id,
            changes: ChangeLog::new(host.clone(), bucket.clone(), process_id),
            change_reader: changes::Reader::default(),
            started: host.now(),
            put_budget: PutBudget::new(settings.log_put_budget),
            // Each audit of the cache notes again what is still there.
            keys: CustomerKeys::new(
                host.clone(),
                bucket.clone(),
                cluster.clone(),
                3 * audit_interval(&settings).max(KEY_CHECK_INTERVAL),
            ),
            scrubber: Scrubber::new(host.clone(), bucket.clone()),
            host,
            bucket,
            cache,
            cluster,
            settings,
            memory,
            load_turns,
            holds: Holds::default(),
            spreads: Spreads::default(),
            pins,
            id_pins,
            audit_budget: Budget::default(),
            fold_budget: FoldBudget::default(),
            inline_writes: InlineBudget::default(),
            inherited_receipts,
            bundles: Bundles::default(),
            versions: VersionWatch::default(),
        }
    }

    /// Whether rows get stamps, and changes are noted.
    pub fn tracks_changes(&self) -> bool {
        self.cluster.view().roster.is_on(FORMAT_8)
    }

    /// See [`ChangeLog::note`].
    pub fn note_change(&self, name: &Name) {
        if self.tracks_changes() {
            self.changes.note(name);
        }
    }

    /// See [`ChangeLog::expect_change`].
    pub(crate) fn expect_change(&self) {
        if self.tracks_changes() {
            self.changes.expect_change();
        }
    }

    /// No change is acknowledged before this has passed. See [`ChangeLog::await_cover`].
    pub(crate) async fn await_change_note(&self, name: &Name) -> Result<(), Error> {
        let Some(cover) = self.changes.await_cover(name) else { return Ok(()) };
        let cover = cover.shared();
        let attempt = || async {
            let covered = self.host.timeout(NOTE_ROUND, cover.clone()).await;
            covered.map_err(|_| unavailable("the change could not be noted"))
        };
        Box::pin(self.persist(attempt)).await
    }

    /// The time, for a router that is to probe a client's connection.
    pub fn read_clock(&self) -> ClockReading {
        ClockReading { process_id: self.process_id, elapsed: self.host.now() - Instant::default() }
    }

    /// How much of one namespace this node can serve warm.
    pub(crate) fn capacity(&self) -> Capacity {
        Capacity::of(self.cache.load(), self.settings.part_limit_bytes)
    }

    /// Whether the bucket may keep what a purge deletes.
    pub async fn may_keep_deleted(&self) -> Result<bool, Error> {
        let is_unseen =
            !self.settings.soft_delete_is_off && self.bucket.location().starts_with("gs://");
        Ok(kept_versions::may_remain(&self.bucket).await? || is_unseen)
    }

    /// The sum of the namespaces' backlogs.
    pub fn backlog_bytes(&self) -> u64 {
        self.memory.held_bytes(Pool::Backlogs) / RESIDENT_PER_BACKLOG_BYTE
    }

    /// Whether tails that wait to be folded are far from making any write be refused.
    pub(crate) fn has_room_for_late_folds(&self) -> bool {
        let room_bytes = self.settings.backlog_memory_bytes / LATE_TAILS_ONE_IN;
        self.memory.held_bytes(Pool::Backlogs) < room_bytes && !self.memory.is_tight()
    }

    /// Fails unless a read that is sent after the call shows that the endpoint leads to no old copy of the bucket.
    pub(crate) async fn check_store(&self) -> Result<(), Error> {
        let is_same = self.cluster.is_on_same_store().await.map_err(unreachable)?;
        is_same.then_some(()).ok_or_else(|| unavailable("the bucket may be a copy"))
    }

    /// Repeats `attempt` for as long as the bucket is unreachable, up to the settling limit. An outage through
    /// which this node answers queries does not count, since to give the namespace up would stop those.
    pub(crate) async fn persist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, Error> {
        let mut give_up = self.host.now() + SETTLE_LIMIT;
        loop {
            match attempt().await {
                Err(Error::Unavailable(_))
                    if self.cluster.is_in_outage() && self.cluster.is_ready() =>
                {
                    give_up = self.host.now() + SETTLE_LIMIT;
                }
                Err(Error::Unavailable(_)) if self.host.now() < give_up => {}
                result => return result,
            }
            self.host.sleep(self.host.jitter(SETTLE_PAUSE)).await;
        }
    }
}
