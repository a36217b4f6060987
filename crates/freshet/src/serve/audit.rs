//! The flags for a node's audit log.

use std::time::Duration;

use anyhow::Context;
use freshet_server::{AuditDestination, AuditLevel, RecordSettings};

use crate::units;

#[derive(clap::Args)]
pub struct AuditArguments {
    /// Which requests the audit log has. Each level includes those before it.
    // Higher levels say who read what, for the CPU that journal/request-records.md measures. They are
    // off because a line has about 600 bytes, which is 50 GB a day for 1,000 queries a second. Turn them
    // on where reads must be accounted for.
    #[arg(long, env = "FRESHET_AUDIT", value_name = "LEVEL", default_value = "deletions")]
    audit: Level,
    /// Where the audit log goes: `stderr`, `bucket`, or the path of a file.
    #[arg(long, env = "FRESHET_AUDIT_LOG", value_name = "PLACE", default_value = "stderr")]
    #[arg(value_parser = destination)]
    audit_log: AuditDestination,
    /// Put every query that takes this long in the audit log, with where its time went.
    // It finds the cause of slow queries, which is no gain that could be measured. It is off because
    // only the operator knows what is slow: a first query to an idle namespace takes 600 ms. Turn it on
    // when users complain. See journal/request-records.md.
    #[arg(long, env = "FRESHET_SLOW_QUERY", value_name = "DURATION", value_parser = units::duration)]
    slow_query: Option<Duration>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Level {
    /// Nothing but slow queries.
    None,
    /// Deletions, purges, copies, changes of holds, retention and pinning, changes of unknown outcome, and every
    /// 401 and 403. Beyond 100 a second, requests with no valid key are only counted.
    Deletions,
    /// Every change.
    Changes,
    /// Every request.
    Reads,
    /// Also the ids of the rows that were returned or written.
    Rows,
}

fn destination(text: &str) -> Result<AuditDestination, &'static str> {
    match text {
        "stderr" => Ok(AuditDestination::StandardError),
        "bucket" => Ok(AuditDestination::Bucket),
        _ if text.contains("://") || ["", "-", "stdout"].contains(&text) => {
            Err("give `stderr`, `bucket` for the cluster's own bucket, or the path of a file")
        }
        path => Ok(AuditDestination::File(path.into())),
    }
}

impl AuditArguments {
    pub fn prepare(&self) -> anyhow::Result<()> {
        self.audit_log.prepare().context("cannot write to the file of --audit-log")
    }

    pub fn settings(&self, node: String) -> RecordSettings {
        let level = match self.audit {
            Level::None => AuditLevel::None,
            Level::Deletions => AuditLevel::Deletions,
            Level::Changes => AuditLevel::Changes,
            Level::Reads => AuditLevel::Reads,
            Level::Rows => AuditLevel::Rows,
        };
        let (destination, slow_query) = (self.audit_log.clone(), self.slow_query);
        RecordSettings { node, level, destination, slow_query }
    }
}
