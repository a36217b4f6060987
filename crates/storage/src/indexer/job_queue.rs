//! The line in which jobs wait for an indexer's memory.
//!
//! A purge has a deadline, and other merges have none. So urgent jobs go first, each kind in order of
//! arrival. The first of the others gives way only for a while, or steady purging would starve them.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::Host;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};

/// Less than any job's time limit, so that a job is let in before its owner has sent it anew.
const MAX_GIVING_WAY: Duration = Duration::from_secs(20);

/// Some memory, counted in units, and the jobs that wait for it.
pub(crate) struct JobQueue {
    memory: Arc<Semaphore>,
    /// Held by the first job that is not urgent. The lock is fair, so it is the line of the rest.
    first_ordinary: Mutex<()>,
    urgent_jobs: watch::Sender<usize>,
}

/// Counts an urgent job for as long as it waits.
struct Urgent<'a>(&'a watch::Sender<usize>);

impl Drop for Urgent<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl JobQueue {
    pub fn new(units: u32) -> Self {
        let memory = Arc::new(Semaphore::new(units as usize));
        Self { memory, first_ordinary: Mutex::default(), urgent_jobs: watch::Sender::new(0) }
    }

    /// Waits for `units`, which are no more than it has in all.
    pub async fn reserve(&self, host: &Host, units: u32, is_urgent: bool) -> OwnedSemaphorePermit {
        if is_urgent {
            self.urgent_jobs.send_modify(|count| *count += 1);
            let _urgent = Urgent(&self.urgent_jobs);
            return self.acquire(units).await;
        }
        let _first = self.first_ordinary.lock().await;
        match host.timeout(MAX_GIVING_WAY, self.acquire_after_urgent_jobs(units)).await {
            Ok(memory) => memory,
            Err(_) => self.acquire(units).await,
        }
    }

    /// Completes once an urgent job is waiting for memory.
    pub async fn wanted(&self) {
        let _ = self.urgent_jobs.subscribe().wait_for(|count| *count > 0).await;
    }

    async fn acquire_after_urgent_jobs(&self, units: u32) -> OwnedSemaphorePermit {
        let mut urgent_jobs = self.urgent_jobs.subscribe();
        loop {
            let _ = urgent_jobs.wait_for(|count| *count == 0).await;
            tokio::select! {
                biased;
                memory = self.acquire(units) => return memory,
                _ = urgent_jobs.wait_for(|count| *count > 0) => {}
            }
        }
    }

    async fn acquire(&self, units: u32) -> OwnedSemaphorePermit {
        let memory = self.memory.clone().acquire_many_owned(units).await;
        memory.expect("the semaphore is never closed")
    }
}
