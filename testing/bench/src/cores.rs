//! Which cores processes run on, and who goes first there. This works only on Linux.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_local::LocalCluster;
use rustix::process::{Pid, getpriority_process, setpriority_process};

/// This gives a thread the weight of nine others.
const PRIORITY_STEPS: i32 = 10;
/// A process that has been restarted runs on the shared cores for up to this long.
const PINNING_INTERVAL: Duration = Duration::from_millis(50);

/// Gives each node `each` cores of its own, for as long as the cluster lives. All else shares the rest.
pub fn keep_nodes_apart(cluster: &Arc<LocalCluster>, each: usize) -> Result<()> {
    let (mut own, needed) = (allowed()?, cluster.nodes().len() * each);
    ensure!(own.len() > needed, "this needs more than {needed} cores: try --node-cores 0");
    let shared = own.split_off(needed);
    pin(std::process::id(), &shared)?;
    let (cluster, mut pinned) = (Arc::downgrade(cluster), BTreeSet::new());
    let mut pin_newcomers = move |cluster: Arc<LocalCluster>| {
        let nodes = cluster.nodes().into_iter().zip(own.chunks(each));
        let others = cluster.indexers().into_iter().chain([cluster.bucket()]);
        let others = others.map(|process| (process, &shared[..]));
        for (process, cores) in nodes.chain(others) {
            if let Some(pid) = process.pid().filter(|pid| pinned.insert(*pid)) {
                // It fails only if the process has just ended.
                let _ = pin(pid, cores);
            }
        }
    };
    tokio::spawn(async move {
        while cluster.upgrade().map(&mut pin_newcomers).is_some() {
            tokio::time::sleep(PINNING_INTERVAL).await;
        }
    });
    Ok(())
}

/// The cores that this process may use.
#[cfg(target_os = "linux")]
pub fn allowed() -> Result<Vec<usize>> {
    use rustix::thread::{CpuSet, sched_getaffinity};
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())
}

/// Confines every thread of a process, and so those that it starts later.
#[cfg(target_os = "linux")]
pub fn pin(process: u32, cores: &[usize]) -> Result<()> {
    use rustix::thread::{CpuSet, sched_setaffinity};
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    for thread in threads(process)? {
        match sched_setaffinity(Some(thread), &set) {
            // The thread has ended since it was listed.
            Err(rustix::io::Errno::SRCH) => {}
            pinned => pinned?,
        }
    }
    Ok(())
}

#[cfg(target_os = "linux")]
pub fn pin_this_thread(core: usize) -> Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    set.set(core);
    Ok(rustix::thread::sched_setaffinity(None, &set)?)
}

fn threads(process: u32) -> Result<Vec<Pid>> {
    let folders = std::fs::read_dir(format!("/proc/{process}/task"))?.flatten();
    Ok(folders.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?)).collect())
}

/// Lets a thread, or else the calling one, run ahead of the nodes, if this user may do that.
///
/// The generator and the emulator stand in for other machines. Where the nodes fill this one, each would
/// otherwise get one thread's share among a hundred, and its own backlog would pass for the cluster's latency.
pub fn raise_priority(thread: Option<Pid>) {
    if cfg!(target_os = "linux")
        && let Ok(niceness) = getpriority_process(thread)
    {
        let _ = setpriority_process(thread, niceness - PRIORITY_STEPS);
    }
}

/// The same for every thread of a process.
pub fn raise_priority_of(process: u32) {
    threads(process).into_iter().flatten().map(Some).for_each(raise_priority);
}

/// How long the living threads of a process have been ready to run, and have had no core.
pub fn seconds_waited(process: u32) -> Option<f64> {
    let nanos = |thread: &Pid| {
        let path = format!("/proc/{process}/task/{}/schedstat", thread.as_raw_nonzero());
        std::fs::read_to_string(path).ok()?.split(' ').nth(1)?.parse::<f64>().ok()
    };
    Some(threads(process).ok()?.iter().filter_map(nanos).sum::<f64>() / 1e9)
}

#[cfg(not(target_os = "linux"))]
pub fn allowed() -> Result<Vec<usize>> {
    anyhow::bail!("processes can be pinned only on Linux")
}

#[cfg(not(target_os = "linux"))]
pub fn pin(_: u32, _: &[usize]) -> Result<()> {
    allowed().map(drop)
}

#[cfg(not(target_os = "linux"))]
pub fn pin_this_thread(_: usize) -> Result<()> {
    allowed().map(drop)
}
