//! What an owner asks of an indexer. A job names immutable inputs, so it needs no other state.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Rpc, Service};
use freshet_format::ObjectId;
use freshet_format::envelope::Stored;
use freshet_governor::Tenant;
use freshet_model::{Error, Name, Schema};
use freshet_search::{Hidden, SegmentInfo, Share};
use serde::{Deserialize, Serialize};

use crate::errors::unavailable;
use crate::head::claims::Claims;
use crate::head::old_entries::OldEntries;
use crate::position::Position;

/// A job is given up once it has made no step for this long, plus a second for each [`SLOWEST_BYTES_PER_SECOND`] of its memory.
/// Dead and paused indexers are evicted much sooner: this is for one that answers pings but hangs.
const MIN_TIME_LIMIT: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_PER_SECOND: u64 = 6 << 20;

/// What a merge may also wait for its turn. Without that, the merges in a long line would run out of time
/// just after they had begun. An urgent one waits only for others like it, and for a slow one to give way.
const MERGE_WAIT: Duration = Duration::from_secs(120);
const URGENT_MERGE_WAIT: Duration = Duration::from_secs(30);

/// A fold holds its entries, their rows, its output and some working copies.
pub(crate) const FOLD_MEMORY_PER_INPUT_BYTE: u64 = 3;

/// A column's keys are copied twice.
const COLUMN_MEMORY_PER_TEXT_BYTE: u64 = 2;

/// A request to build one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// Holds the inputs.
    pub source: Name,
    /// Gets the segment. It differs from `source` only in a copy.
    pub target: Name,
    /// The segment's name, which is new for every attempt.
    pub output: ObjectId,
    /// What to build it from.
    pub work: Work,
    /// For how long a sweep will watch a marker that the indexer saves.
    pub watch_period: Duration,
}

/// What a job came to.
#[derive(Serialize, Deserialize)]
pub struct Done {
    /// `None` if nothing was left to store.
    pub segment: Option<SegmentInfo>,
    /// The indexer's markers, for the owner to delete. They are left to a sweep if a PUT may yet land.
    pub markers: Vec<ObjectId>,
}

/// What a segment is to be built from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Work {
    /// Describes all the inputs.
    pub schema: Arc<Schema>,
    /// The objects to read.
    pub inputs: Inputs,
    /// The claims that must have written the entries of a fold.
    #[serde(default, skip_serializing_if = "Claims::is_empty")]
    pub claims: Claims,
    /// What those of its entries must be that are older than any claim.
    #[serde(default, skip_serializing_if = "OldEntries::is_empty")]
    pub old_entries: OldEntries,
    /// Whether an older segment may hold a row that the inputs delete.
    pub keep_tombstones: bool,
    /// For each input of a merge, the tombstones to leave out even so.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub needless_tombstones: Vec<Hidden>,
    /// About the most memory that an indexer needs for it.
    pub memory_bytes: u64,
    /// The family that the segment is to belong to.
    #[serde(default)]
    pub family: Option<u64>,
    /// A purge waits for it, so it goes ahead of other merges.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_urgent: bool,
    /// Always true. An indexer of the last release builds an older kind of segment without it.
    #[serde(default)]
    pub draws_twice: bool,
    /// Always true. Such an indexer refuses large merges of text without it.
    #[serde(default)]
    pub knows_readings: bool,
    /// The key that last wrote to the namespace. Keys take turns at an indexer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<Tenant>,
    /// Whether its owner would rather hear [`JobError::Busy`] than wait. An indexer of the last release never says that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_impatient: bool,
    /// Multiplies the time limit.
    pub timeout_factor: u32,
}

/// The objects that a job reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inputs {
    /// Consecutive entries to fold, and about how large they are.
    Log {
        /// In log order.
        positions: Vec<Position>,
        /// Their size, as the backlog counts it.
        bytes: u64,
    },
    /// Adjacent segments to merge. Rows hidden by committed writes are hidden for good, so the
    /// merge can leave them out.
    Segments(Vec<(SegmentInfo, Hidden)>),
}

/// What was done, or why the job failed.
#[derive(Serialize, Deserialize)]
pub struct JobReply(pub Result<Done, JobFailure>);

/// Asks an indexer about the job that builds this output. One of the last release answers with a failed [`JobReply`].
#[derive(Serialize, Deserialize)]
pub struct JobInquiry(pub ObjectId);

/// The time since that job's last step, if the indexer has it.
#[derive(Serialize, Deserialize)]
pub struct IdleTime(pub Option<Duration>);

/// Why a job failed.
#[derive(Debug, thiserror::Error)]
pub enum JobError {
    /// The indexer gave it up, because it was slow and held up a purge.
    #[error("the job gave way to a purge")]
    GaveWay,
    /// It would have had to wait, until so many thousandths of the memory for its kind had been freed.
    #[error("the indexer is busy")]
    Busy(u64),
    /// The indexer took it, and then died or panicked, or its link broke.
    #[error("the indexer stopped while it had the job")]
    Lost,
    /// For any other reason.
    #[error(transparent)]
    Failed(#[from] Error),
}

/// What an indexer's reply says of a [`JobError`].
#[derive(Serialize, Deserialize)]
pub enum JobFailure {
    /// One of its inputs is missing or corrupt.
    Damaged(String),
    /// Another try may succeed.
    Other(String),
    /// See [`JobError::GaveWay`].
    GaveWay,
    /// See [`JobError::Busy`].
    Busy(u64),
}

impl From<JobError> for JobFailure {
    fn from(error: JobError) -> Self {
        match error {
            JobError::Failed(Error::Damaged(reason)) => Self::Damaged(reason),
            JobError::GaveWay => Self::GaveWay,
            JobError::Busy(wait) => Self::Busy(wait),
            error => Self::Other(error.to_string()),
        }
    }
}

impl From<JobFailure> for JobError {
    fn from(failure: JobFailure) -> Self {
        match failure {
            JobFailure::Damaged(reason) => Error::Damaged(reason).into(),
            JobFailure::Other(reason) => unavailable(reason).into(),
            JobFailure::GaveWay => Self::GaveWay,
            JobFailure::Busy(wait) => Self::Busy(wait),
        }
    }
}

impl From<JobError> for Error {
    fn from(error: JobError) -> Self {
        match error {
            JobError::Failed(error) => error,
            JobError::GaveWay | JobError::Busy(_) | JobError::Lost => unavailable(error),
        }
    }
}

impl Stored for Job {
    const MAGIC: [u8; 4] = *b"FRJB";
}

impl Rpc for Job {
    const SERVICE: Service = Service::Job;
}

impl Stored for JobReply {
    const MAGIC: [u8; 4] = *b"FRJR";
}

impl Stored for JobInquiry {
    const MAGIC: [u8; 4] = *b"FRJQ";
}

impl Rpc for JobInquiry {
    const SERVICE: Service = Service::Job;
}

impl Stored for IdleTime {
    const MAGIC: [u8; 4] = *b"FRJI";
}

impl Job {
    /// For how long it may run before it has to give way to an urgent one. That grows with the time which
    /// purges have, with its size, and with each try, so that it is done in the end.
    pub fn time_before_giving_way(&self) -> Duration {
        let for_bytes = Duration::from_secs(self.work.memory_bytes / SLOWEST_BYTES_PER_SECOND);
        (self.watch_period / 4 + for_bytes).saturating_mul(self.work.timeout_factor)
    }
}

impl Work {
    /// Folding `entries`, which are consecutive, and are given by position and size.
    pub fn fold(
        schema: Arc<Schema>,
        entries: impl Iterator<Item = (Position, u64)> + Clone,
        keep_tombstones: bool,
    ) -> Self {
        let bytes: u64 = entries.clone().map(|(_, bytes)| bytes).sum();
        let positions = entries.map(|(position, _)| position).collect();
        Self {
            schema,
            inputs: Inputs::Log { positions, bytes },
            memory_bytes: bytes.saturating_mul(FOLD_MEMORY_PER_INPUT_BYTE),
            family: None,
            keep_tombstones,
            needless_tombstones: Vec::new(),
            claims: Claims::default(),
            old_entries: OldEntries::default(),
            is_urgent: false,
            draws_twice: true,
            knows_readings: true,
            tenant: None,
            is_impatient: false,
            timeout_factor: 1,
        }
    }

    /// The same fold, of entries that have so many [`text_bytes`](freshet_search::text_bytes).
    pub fn with_text(mut self, text_bytes: u64) -> Self {
        let attributes = || self.schema.attributes.iter();
        if attributes().any(|it| it.full_text_search.is_some()) {
            self.memory_bytes += freshet_search::text_room_bytes(text_bytes);
        }
        if attributes().any(|it| it.filterable) {
            self.memory_bytes += text_bytes * COLUMN_MEMORY_PER_TEXT_BYTE;
        }
        self
    }

    /// Merging one `share` of some segments.
    pub fn merge(schema: Arc<Schema>, share: Share, keep_tombstones: bool) -> Self {
        let Share { inputs, memory_bytes } = share;
        let inputs = Inputs::Segments(inputs);
        Self {
            schema,
            inputs,
            keep_tombstones,
            needless_tombstones: Vec::new(),
            claims: Claims::default(),
            old_entries: OldEntries::default(),
            memory_bytes,
            family: None,
            is_urgent: false,
            draws_twice: true,
            knows_readings: true,
            tenant: None,
            is_impatient: false,
            timeout_factor: 1,
        }
    }

    /// The segments that a merge replaces. A fold has none.
    pub fn merged_objects(&self) -> Vec<ObjectId> {
        match &self.inputs {
            Inputs::Log { .. } => Vec::new(),
            Inputs::Segments(segments) => segments.iter().map(|(info, _)| info.object).collect(),
        }
    }

    /// How long the owner waits for the job's next step.
    pub fn time_limit(&self) -> Duration {
        let wait = match self.inputs {
            Inputs::Log { .. } => Duration::ZERO,
            Inputs::Segments(_) if self.is_urgent => URGENT_MERGE_WAIT,
            Inputs::Segments(_) => MERGE_WAIT,
        };
        time_limit(self.memory_bytes, self.timeout_factor) + wait
    }

    /// Its label in metrics.
    pub fn kind(&self) -> &'static str {
        match self.inputs {
            Inputs::Log { .. } => "fold",
            Inputs::Segments(_) => "merge",
        }
    }
}

/// How long an owner waits for a job that takes `memory_bytes`.
pub fn time_limit(memory_bytes: u64, timeout_factor: u32) -> Duration {
    let for_bytes = Duration::from_secs(memory_bytes / SLOWEST_BYTES_PER_SECOND);
    (MIN_TIME_LIMIT + for_bytes).saturating_mul(timeout_factor)
}
