//! Confining processes to some of the machine's cores. This works only on Linux.

use anyhow::Result;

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
    use rustix::thread::{CpuSet, Pid, sched_setaffinity};
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    for thread in std::fs::read_dir(format!("/proc/{process}/task"))? {
        let id = thread?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(id), &set) {
            // The thread has ended since it was listed.
            Err(rustix::io::Errno::SRCH) => {}
            pinned => pinned?,
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub fn allowed() -> Result<Vec<usize>> {
    anyhow::bail!("processes can be pinned only on Linux")
}

#[cfg(not(target_os = "linux"))]
pub fn pin(_: u32, _: &[usize]) -> Result<()> {
    allowed().map(drop)
}
