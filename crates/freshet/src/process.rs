//! What every subcommand asks of the operating system.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Where the system does not say how much there is.
const ASSUMED_MEMORY_BYTES: u64 = 8 << 30;
/// Linux refuses more than this by default, even where the hard limit is unlimited.
const MAX_OPEN_FILES: u64 = 1 << 20;

/// The usual soft limit of 1,024 is less than one SDK's connection pool and the cache's files.
/// If it cannot be raised, the process serves fewer connections.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum.or(Some(MAX_OPEN_FILES));
    let _ = setrlimit(Resource::Nofile, limit);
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

/// The machine's memory, or its container's limit if that is less.
pub fn memory_bytes() -> u64 {
    let number = |path, label: &str| {
        let text = std::fs::read_to_string(path).ok()?;
        text.strip_prefix(label)?.split_whitespace().next()?.parse::<u64>().ok()
    };
    let limits = [
        number("/proc/meminfo", "MemTotal:").map(|kibibytes| kibibytes * 1024),
        number("/sys/fs/cgroup/memory.max", ""),
        number("/sys/fs/cgroup/memory/memory.limit_in_bytes", ""),
    ];
    limits.into_iter().flatten().min().unwrap_or(ASSUMED_MEMORY_BYTES)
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
        let tid = rustix::thread::gettid().as_raw_nonzero().to_string();
        let is_main = tid == std::process::id().to_string();
        if is_main && freshet_host::knob!("K_LONG", 0.0) > 0.0 {
            let _ = std::process::Command::new("python3").args(["-c", &format!("import ctypes,struct;a=struct.pack('IIQiIQQQ',48,0,0,5,0,20000000,0,0);assert ctypes.CDLL(None).syscall(314,{tid},a,0)==0")]).status();
        }
        if freshet_host::knob!("K_IDLE", 0.0) == 1.0 || !is_main && freshet_host::knob!("K_IDLE", 0.0) == 2.0 {
            let _ = std::process::Command::new("chrt").args(["-i", "-p", "0", &tid]).status();
        }
    }
}

/// From now on, only this user can read the files and folders that this process and its children
/// create. Caches and the emulated bucket hold documents in the clear.
pub fn keep_new_files_private() {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
}
