//! Keeps a job's work from being lost to a slow part of the store.
//!
//! A job makes hundreds of requests, so it meets whichever part of a store is slow. To begin it again would ask that
//! store for everything twice. So a request that fails is repeated by itself, and an owner counts a job's time limit
//! from its last step and not from its start.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_host::{Backoff, Host, Instant};
use freshet_model::Error;
use parking_lot::Mutex;

use crate::attempts::{Attempts, may_pass};

/// Each call to the bucket retries for five seconds or more by itself.
const CALLS: Attempts =
    Attempts { most: 6, pauses: Backoff::new(Duration::from_millis(250), Duration::from_secs(4)) };

/// Repeats a `call` to the bucket that fails for now, for as long as it `is_worth_it`, but only a few times.
pub async fn call_again<T, Call: Future<Output = Result<T, Error>>>(
    host: &Host,
    is_worth_it: impl Fn() -> bool,
    call: impl Fn() -> Call,
) -> Result<T, Error> {
    let goes_on = |error: &Error, _| {
        let goes_on = may_pass(error) && is_worth_it();
        if goes_on {
            metrics::counter!("freshet_job_calls_repeated_total").increment(1);
        }
        goes_on
    };
    CALLS.run(host, goes_on, |_| call()).await
}

/// How one job is getting on.
pub(super) struct Progress {
    host: Host,
    last_step: Mutex<Instant>,
    has_met_bucket: AtomicBool,
}

impl Progress {
    pub fn note_step(&self) {
        *self.last_step.lock() = self.host.now();
    }

    /// Until it has, it has nothing to lose, and another indexer may have a better path to the bucket.
    pub fn has_met_bucket(&self) -> bool {
        self.has_met_bucket.load(Relaxed)
    }

    /// Makes one of the job's calls to the bucket.
    pub async fn call<T, Call: Future<Output = Result<T, Error>>>(
        &self,
        call: impl Fn() -> Call,
    ) -> Result<T, Error> {
        let output = call_again(&self.host, || self.has_met_bucket(), call).await?;
        self.has_met_bucket.store(true, Relaxed);
        self.note_step();
        Ok(output)
    }
}

/// The jobs that an indexer has, by their outputs.
#[derive(Default)]
pub(super) struct Jobs(Mutex<BTreeMap<ObjectId, Weak<Progress>>>);

impl Jobs {
    /// The job is known until the result is dropped.
    pub fn add(&self, host: &Host, output: ObjectId) -> Arc<Progress> {
        let (last_step, has_met_bucket) = (Mutex::new(host.now()), AtomicBool::new(false));
        let progress = Arc::new(Progress { host: host.clone(), last_step, has_met_bucket });
        let mut jobs = self.0.lock();
        jobs.retain(|_, job| job.strong_count() > 0);
        jobs.insert(output, Arc::downgrade(&progress));
        progress
    }

    /// The time since the last step of the job that builds `output`.
    pub fn idle_time(&self, output: ObjectId) -> Option<Duration> {
        let progress = self.0.lock().get(&output)?.upgrade()?;
        let last_step = *progress.last_step.lock();
        Some(progress.host.now() - last_step)
    }
}
