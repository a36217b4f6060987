//! What an operator may tune. Bounds that nobody should need to tune sit beside the code they bound.

use std::time::Duration;

/// See [`Settings::collect_within`].
const MAX_COLLECT_WITHIN: Duration = Duration::from_secs(3600);

/// See [`Settings::local_job_bytes`].
const MAX_LOCAL_JOB_BYTES: u64 = 512 << 20;

/// A tail's rows and indexes take up to about this many times what the backlog counts.
pub(crate) const RESIDENT_PER_BACKLOG_BYTE: u64 = 3;

/// A node's settings for the namespaces that it owns.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Past this many unindexed bytes, a namespace refuses writes.
    pub backlog_limit_bytes: u64,
    /// The memory for the backlogs of all the node's namespaces together.
    pub backlog_memory_bytes: u64,
    /// The memory for all the requests in progress.
    pub request_memory_bytes: u64,
    /// The memory for reads that no key is charged for. What they pin, and how much they ask for in
    /// one round, is cut down to suit a small amount.
    pub read_memory_bytes: u64,
    /// How long replaced objects stay in the bucket, for queries and jobs that still read them.
    pub grace: Duration,
    /// Deleted rows leave the bucket within this time, or sooner in a namespace that asks for that.
    pub purge_within: Duration,
    /// The operator says that a bucket on Google keeps no deleted object. No reply shows that, and by default it keeps them
    /// for a week. So without this no purge there is called done. See journal/bugs/purge_is_blind.md.
    pub soft_delete_is_off: bool,
    /// For how long a namespace's past is kept, unless it has a time of its own. That lets any write be undone.
    /// It is off because deleted rows then stay for that much longer, and the whole log is stored meanwhile.
    /// Turn it on where mistakes cost more than that. See journal/restore-points.md.
    pub retention: Option<Duration>,
    /// An unused namespace is released after this time.
    pub idle_release: Duration,
    /// The most namespaces to have open. Near it, the least recently used are released early.
    pub max_open_namespaces: usize,
    /// A stopping node leaves after this time even if it still owns something, which is then taken over.
    pub drain_limit: Duration,
    /// A namespace that gets this many requests a second has a follower.
    pub steady_requests_per_second: f64,
    /// The node counts on holding at most this much of any one namespace, or less if its caches are smaller.
    /// A namespace that nears that is spread over other nodes.
    pub part_limit_bytes: u64,
    /// How many searches the node can run at once.
    pub search_threads: usize,
    /// The least time between one namespace's log PUTs.
    pub commit_interval: Duration,
    /// The log PUTs a second that the busy namespaces may make between them before their intervals grow.
    pub log_put_budget: u32,
    /// A quiet namespace gets a checkpoint of its hidden rows if opening it would otherwise look up
    /// more ids than this.
    pub checkpoint_lookups: u64,
    /// A smaller segment of a spread namespace gets no standby copy. If its holder is lost, the replica
    /// reads it in a few requests, and its block cache then has it.
    pub min_standby_segment_bytes: u64,
    /// An idempotency key or a resend is remembered for at least this long.
    pub idempotency_window: Duration,
}

impl Settings {
    /// What can be deleted without rewriting anything, such as orphans and deleted namespaces, leaves
    /// the bucket and the caches within this time.
    pub fn collect_within(&self) -> Duration {
        self.purge_within.min(MAX_COLLECT_WITHIN)
    }

    /// The memory of the indexer that a node runs for loads and copies, if the cluster has none.
    pub fn local_job_bytes(&self) -> u64 {
        self.request_memory_bytes.min(MAX_LOCAL_JOB_BYTES)
    }

    /// For how long the deletion of a namespace with no retention of its own can be undone.
    pub fn time_to_undelete(&self) -> Duration {
        self.retention.unwrap_or(self.collect_within() / 4)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            backlog_limit_bytes: 256 << 20,
            backlog_memory_bytes: 4 << 30,
            request_memory_bytes: 4 << 30,
            read_memory_bytes: u64::MAX,
            grace: Duration::from_secs(30),
            purge_within: Duration::from_secs(24 * 3600),
            soft_delete_is_off: false,
            retention: None,
            idle_release: Duration::from_secs(900),
            max_open_namespaces: 8192,
            drain_limit: Duration::from_secs(90),
            steady_requests_per_second: 10.0,
            part_limit_bytes: u64::MAX,
            search_threads: 1,
            commit_interval: Duration::from_millis(45),
            log_put_budget: 50,
            checkpoint_lookups: 100_000,
            min_standby_segment_bytes: 1 << 20,
            idempotency_window: Duration::from_secs(300),
        }
    }
}

/// A cached namespace that is not open here has its head read this many times in the period within
/// which garbage is collected.
const AUDITS_PER_COLLECTION: u32 = 4;
const MIN_AUDIT_INTERVAL: Duration = Duration::from_secs(1);

/// For how long a node may keep a segment that it does not know any head to name.
pub(crate) fn audit_interval(settings: &Settings) -> Duration {
    (settings.collect_within() / AUDITS_PER_COLLECTION).max(MIN_AUDIT_INTERVAL)
}
