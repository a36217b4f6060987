//! What every subcommand asks of the operating system.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Where the system does not say how much there is.
const ASSUMED_MEMORY_BYTES: u64 = 8 << 30;
/// Linux refuses more than this by default, even where the hard limit is unlimited.
const MAX_OPEN_FILES: u64 = 1 << 20;
/// A node's connections, those in its lobby and those to the bucket. Each takes eight bytes of the table.
const EXPECTED_OPEN_FILES: u64 = 1 << 16;

/// The usual soft limit of 1,024 is less than one SDK's connection pool and the cache's files.
/// If it cannot be raised, the process serves fewer connections.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum.or(Some(MAX_OPEN_FILES));
    let _ = setrlimit(Resource::Nofile, limit);
}

/// So many of the `wanted` connections leave half of the file descriptors to the bucket, the peers and the files.
pub fn fit_to_open_file_limit(wanted: u32) -> u32 {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let connections = (limit / 2).clamp(1, wanted.into()) as u32;
    if connections < wanted {
        tracing::warn!(limit, connections, "the limit on open files allows fewer connections");
    }
    connections
}

/// Linux doubles a process's table of open files whenever it is full. Once there are threads, that stops
/// every `accept` and `open` for tens of milliseconds, just when connections are pouring in. So call this before.
pub fn enlarge_file_table() {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let last = limit.min(EXPECTED_OPEN_FILES).saturating_sub(1);
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last as i32);
}

/// Completes at the first SIGTERM or Ctrl-C after the call.
pub fn termination() -> impl Future<Output = ()> {
    let listen = |kind| signal(kind).expect("a runtime can handle signals");
    let (mut term, mut interrupt) =
        (listen(SignalKind::terminate()), listen(SignalKind::interrupt()));
    async move {
        tokio::select! {
            _ = term.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

/// The cores that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The machine's memory, or the limit of this process's control group if that is less.
pub fn memory_bytes() -> u64 {
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = limit_files(&groups).into_iter().filter_map(|file| number_in(&file, ""));
    let machine = number_in(Path::new("/proc/meminfo"), "MemTotal:").map(|kib| kib * 1024);
    limits.chain(machine).min().unwrap_or(ASSUMED_MEMORY_BYTES)
}

/// The files that may limit the memory of a process in `groups`. Every ancestor's limit holds too.
/// In a container the group's own folder is often mounted as the root, which is among those.
fn limit_files(groups: &str) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for line in groups.lines() {
        let (root, file, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", "memory.max", group),
            [_, controllers, group] if controllers.split(',').any(|it| it == "memory") => {
                ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", group)
            }
            _ => continue,
        };
        let folders = Path::new(group.trim_start_matches('/')).ancestors();
        files.extend(folders.map(|folder| Path::new(root).join(folder).join(file)));
    }
    files
}

/// What this process has in memory, with the pages of the program itself. Only Linux says.
pub fn resident_bytes() -> Option<u64> {
    number_in(Path::new("/proc/self/status"), "VmRSS:").map(|kib| kib * 1024)
}

/// The number that follows `label` at the start of a line.
fn number_in(file: &Path, label: &str) -> Option<u64> {
    let text = std::fs::read_to_string(file).ok()?;
    let rest = text.lines().find_map(|line| line.strip_prefix(label))?;
    rest.split_whitespace().next()?.parse().ok()
}

/// How large `folder`, which need not exist, could grow. What it holds already counts, so the
/// answer does not shrink from one start to the next.
pub fn disk_room_bytes(folder: &Path) -> u64 {
    let absolute = std::path::absolute(folder).unwrap_or_default();
    let disk = absolute.ancestors().find_map(|path| rustix::fs::statvfs(path).ok());
    disk.map_or(0, |disk| disk.f_bavail * disk.f_frsize) + stored_bytes(folder)
}

fn stored_bytes(folder: &Path) -> u64 {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => stored_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    };
    entries.map(size).sum()
}

/// Lets queries go first where an indexer shares a machine. Only Linux keeps priority per thread.
pub fn lower_thread_priority() {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(5);
    }
}

/// From now on, only this user can read the files and folders that this process and its children
/// create. Caches and the emulated bucket hold documents in the clear.
pub fn keep_new_files_private() {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_of_a_process_are_its_own_groups_and_all_above_it() {
        let expected = [
            "/sys/fs/cgroup/memory/job/memory.limit_in_bytes",
            "/sys/fs/cgroup/memory/memory.limit_in_bytes",
            "/sys/fs/cgroup/system.slice/freshet.service/memory.max",
            "/sys/fs/cgroup/system.slice/memory.max",
            "/sys/fs/cgroup/memory.max",
        ];
        let groups = "5:cpu:/\n4:memory:/job\n0::/system.slice/freshet.service\n";
        assert_eq!(limit_files(groups), expected.map(PathBuf::from));
    }
}
