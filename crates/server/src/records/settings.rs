//! What the operator chooses about records.

use std::path::PathBuf;
use std::time::Duration;

/// Which requests the audit log has. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AuditLevel {
    /// Only slow queries.
    None,
    /// Whatever may have removed data, copied it or changed what protects it, and every 401 and 403.
    Deletions,
    /// Every change.
    Changes,
    /// Every request.
    Reads,
    /// With the ids of the rows that it returned or named.
    Rows,
}

/// Where the audit log goes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AuditDestination {
    /// Among the process's other logs.
    StandardError,
    /// To the end of a file.
    File(PathBuf),
    /// To objects under `audit/`.
    Bucket,
}

/// How a node keeps its records.
#[derive(Clone, Debug)]
pub struct RecordSettings {
    /// The node's name.
    pub node: String,
    /// Which requests are logged.
    pub level: AuditLevel,
    /// Where.
    pub destination: AuditDestination,
    /// A query that takes this long is logged at any level.
    pub slow_query: Option<Duration>,
}
