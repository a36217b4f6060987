//! The line in which jobs wait for an indexer's memory.
//!
//! A purge has a deadline, and other merges have none. So urgent jobs go first, in order of arrival. Among
//! the others, keys take turns. The first of those gives way only for a while, or steady purging would starve them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::Host;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};

/// Less than any job's time limit, so that a job is let in before its owner has sent it anew.
const MAX_GIVING_WAY: Duration = Duration::from_secs(20);

/// Some memory, counted in units, and the jobs that wait for it.
pub(crate) struct JobQueue {
    memory: Arc<Semaphore>,
    /// Held by the first job that is not urgent. The lock is fair, so it is the line of the keys.
    first_ordinary: Mutex<()>,
    /// Likewise held by each key's first. There is an entry for each key's name that has ever had a job.
    first_of_key: parking_lot::Mutex<BTreeMap<Option<Tenant>, Arc<Mutex<()>>>>,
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
        let (first_ordinary, first_of_key) = Default::default();
        Self { memory, first_ordinary, first_of_key, urgent_jobs: watch::Sender::new(0) }
    }

    /// Waits for `units`, which are no more than it has in all.
    pub async fn reserve(
        &self,
        host: &Host,
        units: u32,
        tenant: Option<Tenant>,
        is_urgent: bool,
    ) -> OwnedSemaphorePermit {
        if is_urgent {
            self.urgent_jobs.send_modify(|count| *count += 1);
            let _urgent = Urgent(&self.urgent_jobs);
            return self.acquire(units).await;
        }
        let line = self.first_of_key.lock().entry(tenant).or_default().clone();
        let _first_of_key = line.lock().await;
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
