//! What every subcommand asks of the operating system.

use rustix::process::{Resource, getrlimit, setrlimit};

/// Linux refuses more than this by default, even where the hard limit is unlimited.
const MOST_OPEN_FILES: u64 = 1 << 20;

/// The usual soft limit of 1,024 is less than one SDK's connection pool and the cache's files.
/// If it cannot be raised, the process serves fewer connections.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum.or(Some(MOST_OPEN_FILES));
    let _ = setrlimit(Resource::Nofile, limit);
}
