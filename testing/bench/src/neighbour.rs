//! A noisy neighbour, which takes a tenth of each core in bursts of 10-50 ms.
//!
//! Each core has a thread of the highest priority that alternates between spinning and sleeping. The
//! kernel may move a displaced thread to an idle core, which a virtual machine's host cannot do.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rand::RngExt;
use rand_distr::Exp1;
use rustix::process::setpriority_process;
use rustix::time::{ClockId, clock_gettime};

use crate::cores;

const SHARE: f64 = 0.1;
const BURST_SECONDS: Range<f64> = 0.01..0.05;
/// Such a thread has the weight of 87 ordinary ones.
const NICENESS: i32 = -20;

/// It stops when it is dropped.
pub struct Neighbour {
    started: Instant,
    /// Each returns the seconds of CPU that it got, once its sender is dropped.
    threads: Vec<(Sender<()>, JoinHandle<f64>)>,
}

impl Neighbour {
    pub fn start(cores: &[usize]) -> Result<Self> {
        let spawn = |&core: &usize| {
            let ((stop, stopped), (report, settled)) = (mpsc::channel(), mpsc::channel());
            let thread = std::thread::Builder::new().name("neighbour".into()).spawn(move || {
                let _ = report.send(settle_on(core));
                burst_until(&stopped)
            })?;
            settled.recv()?.map(|()| (stop, thread))
        };
        let threads = cores.iter().map(spawn).collect::<Result<_>>()?;
        Ok(Self { started: Instant::now(), threads })
    }

    /// Returns how many cores it has kept busy on average.
    pub fn stop(self) -> Result<f64> {
        let threads = Vec::from_iter(self.threads.into_iter().map(|(_, thread)| thread));
        let join = |it: JoinHandle<f64>| it.join().map_err(|_| anyhow!("the neighbour panicked"));
        let cpu_seconds = threads.into_iter().map(join).sum::<Result<f64>>()?;
        Ok(cpu_seconds / self.started.elapsed().as_secs_f64())
    }
}

fn settle_on(core: usize) -> Result<()> {
    cores::pin_this_thread(core)?;
    setpriority_process(None, NICENESS).context("--neighbour needs the right to raise priorities")
}

fn burst_until(stopped: &Receiver<()>) -> f64 {
    let mut rng = rand::rng();
    let mean_rest = BURST_SECONDS.start.midpoint(BURST_SECONDS.end) * (1.0 - SHARE) / SHARE;
    loop {
        let rest = Duration::from_secs_f64(mean_rest * rng.sample::<f64, _>(Exp1));
        if stopped.recv_timeout(rest) != Err(RecvTimeoutError::Timeout) {
            let used = clock_gettime(ClockId::ThreadCPUTime);
            return used.tv_sec as f64 + used.tv_nsec as f64 / 1e9;
        }
        let end = Instant::now() + Duration::from_secs_f64(rng.random_range(BURST_SECONDS));
        while Instant::now() < end {
            std::hint::spin_loop();
        }
    }
}
