//! The line in which jobs wait for an indexer's memory.
//!
//! A purge has a deadline, and other merges have none. So urgent jobs go first, in order of arrival. Among
//! the others, keys take turns, and so do each key's namespaces. The first of those gives way only for a while, or steady purging would starve them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::Host;
use freshet_model::Name;
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore, watch};

/// Less than any job's time limit, so that a job is let in before its owner has sent it anew.
const MAX_GIVING_WAY: Duration = Duration::from_secs(20);

/// Some memory, counted in units, and the jobs that wait for it.
pub(crate) struct JobQueue {
    memory: Arc<Semaphore>,
    /// Held by the first job that is not urgent. The lock is fair, so it is the line of the keys.
    first_ordinary: Mutex<()>,
    /// Likewise held by each key's first, and by each namespace's.
    first_of: parking_lot::Mutex<BTreeMap<Line, Weak<Mutex<()>>>>,
    waiting_units: AtomicU64,
    urgent_jobs: watch::Sender<usize>,
}

/// The jobs of a key, or of one of its namespaces.
type Line = (Option<Tenant>, Option<Name>);

/// Counts a job's units for as long as it waits.
struct Waiting<'a>(&'a AtomicU64, u32);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1.into(), Relaxed);
    }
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
        let (first_ordinary, first_of, waiting_units) = Default::default();
        Self { memory, first_ordinary, first_of, waiting_units, urgent_jobs: watch::Sender::new(0) }
    }

    /// How many units would have to be freed before a job of so many could start, if it came last.
    pub fn shortfall(&self, units: u32) -> u64 {
        let wanted = self.waiting_units.load(Relaxed) + u64::from(units);
        wanted.saturating_sub(self.memory.available_permits() as u64)
    }

    /// Some `units` for a job of another class, if nobody waits for them and as many would be left.
    pub fn lend(&self, units: u32) -> Option<OwnedSemaphorePermit> {
        let has_plenty = self.shortfall(2 * units) == 0;
        has_plenty.then(|| self.memory.clone().try_acquire_many_owned(units).ok()).flatten()
    }

    /// Waits for `units`, which are no more than it has in all.
    pub async fn reserve(
        &self,
        host: &Host,
        units: u32,
        (tenant, name): (Option<Tenant>, &Name),
        is_urgent: bool,
    ) -> OwnedSemaphorePermit {
        self.waiting_units.fetch_add(units.into(), Relaxed);
        let _waiting = Waiting(&self.waiting_units, units);
        if is_urgent {
            self.urgent_jobs.send_modify(|count| *count += 1);
            let _urgent = Urgent(&self.urgent_jobs);
            return self.acquire(units).await;
        }
        let _first_of_namespace = self.be_first_of((tenant, Some(name.clone()))).await;
        let _first_of_key = self.be_first_of((tenant, None)).await;
        let _first = self.first_ordinary.lock().await;
        match host.timeout(MAX_GIVING_WAY, self.acquire_after_urgent_jobs(units)).await {
            Ok(memory) => memory,
            Err(_) => self.acquire(units).await,
        }
    }

    async fn be_first_of(&self, line: Line) -> OwnedMutexGuard<()> {
        let lock = {
            let mut lines = self.first_of.lock();
            lines.retain(|_, lock| lock.strong_count() > 0);
            let known = lines.entry(line).or_default();
            let lock = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&lock);
            lock
        };
        lock.lock_owned().await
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
