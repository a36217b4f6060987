//! Keeps an indexer's large builds from taking the last idle cores of a machine that it shares.
//!
//! A low priority is not enough. Linux puts a thread that wakes on an idle core if there is one, and
//! otherwise behind whatever runs where it last did. So while a build fills the machine, queries wait for
//! each other. The more that other processes use, the fewer threads a build gets, but it always gets some.

use std::time::Duration;

use freshet_host::Host;

const INTERVAL: Duration = Duration::from_millis(500);
/// Other processes are left this many times the cores that they use on average, for their bursts.
const HEADROOM: f64 = 1.5;
/// A build keeps one in so many of the indexer's threads, however busy the machine is.
const KEPT_ONE_IN: usize = 8;
const MIN_THREADS: usize = 2;

/// Does nothing unless the system says how busy it is, which only Linux does.
pub async fn keep_some_idle(host: Host, threads: usize) {
    let Some(mut earlier) = Ticks::read() else { return };
    loop {
        host.sleep(INTERVAL).await;
        let Some(now) = Ticks::read() else { continue };
        freshet_vector::limit_build_threads(now.threads_to_use(&earlier, threads));
        earlier = now;
    }
}

/// Processor time since the machine started, over all its `cores`.
struct Ticks {
    cores: usize,
    all: f64,
    busy_elsewhere: f64,
}

impl Ticks {
    fn read() -> Option<Self> {
        let [machine, own] = ["/proc/stat", "/proc/self/stat"].map(std::fs::read_to_string);
        Self::parse(&machine.ok()?, &own.ok()?)
    }

    /// See `proc_stat(5)` and `proc_pid_stat(5)`.
    fn parse(machine: &str, own: &str) -> Option<Self> {
        let sum = |line: &str, first, count| -> Option<f64> {
            line.split_whitespace().skip(first).take(count).map(|it| it.parse::<f64>().ok()).sum()
        };
        let (all, idle) = (sum(machine, 1, 8)?, sum(machine, 4, 2)?);
        let own = sum(own.rsplit_once(')')?.1, 11, 2)?;
        let cores = machine.lines().skip(1).filter(|line| line.starts_with("cpu")).count();
        Some(Self { cores, all, busy_elsewhere: all - idle - own })
    }

    fn threads_to_use(&self, earlier: &Self, threads: usize) -> usize {
        let share = (self.busy_elsewhere - earlier.busy_elsewhere) / (self.all - earlier.all);
        let spare = (self.cores as f64 * (1.0 - HEADROOM * share)).ceil() as usize;
        spare.max(threads / KEPT_ONE_IN).max(MIN_THREADS).min(threads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For 32 threads on 32 cores, after a tick in which so many cores were busy.
    fn threads_beside(others: u32, own: u32) -> usize {
        let (idle, cores) = (32 - others - own, "cpu0 1 1 1\n".repeat(32));
        let machine = format!("cpu  {others} {own} 0 {idle} 0 0 0 0 0 0\n{cores}intr 7");
        let own = format!("9 (a) b) S 1 9 9 0 -1 64 5 0 0 0 {own} 0 0 0 25 5");
        let start = Ticks { cores: 32, all: 0.0, busy_elsewhere: 0.0 };
        Ticks::parse(&machine, &own).unwrap().threads_to_use(&start, 32)
    }

    #[test]
    fn a_build_gives_way_to_other_processes_but_not_to_itself_and_never_stops() {
        let cases = [(0, 0), (0, 32), (8, 24), (32, 0)];
        assert_eq!(cases.map(|(others, own)| threads_beside(others, own)), [32, 32, 20, 4]);
    }
}
