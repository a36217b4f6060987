//! Lets a copy that is sent again go on from where its last attempt stopped.
//!
//! An attempt ends with its request. If its segments were thrown away too, a copy that needs longer
//! than a request may wait could never finish. So they are kept for a short time, for a later attempt
//! that needs the very same work done. That attempt has taken its own fresh snapshot of the source,
//! and swaps the head itself, so what is kept never changes what is copied or when.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use freshet_format::encoding;
use freshet_model::Name;
use freshet_namespace::Product;
use freshet_storage::job::Work;
use parking_lot::Mutex;

/// A job's source and work, encoded. Its inputs are immutable, so equal keys give equal rows.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobKey(Vec<u8>);

impl JobKey {
    pub fn new(source: &Name, work: &Work) -> Self {
        let mut bytes = Vec::new();
        encoding::write(&(source, work), &[], &mut bytes);
        Self(bytes)
    }
}

/// The segments that one attempt has so far. Dropping it abandons them.
#[derive(Default)]
pub(crate) struct Progress {
    pub products: Mutex<BTreeMap<JobKey, Product>>,
    /// From then on, other attempts may take its segments.
    pub has_ended: AtomicBool,
}

/// The attempts to copy into one namespace that are running, or whose segments are still kept.
#[derive(Default)]
pub(crate) struct CopyAttempts(Mutex<Vec<Weak<Progress>>>);

impl CopyAttempts {
    /// A new attempt at `jobs`, which starts with whatever ended attempts have built of them.
    pub fn begin(&self, jobs: &[JobKey]) -> Arc<Progress> {
        let mut attempts = self.0.lock();
        attempts.retain(|attempt| attempt.strong_count() > 0);
        let mut products = BTreeMap::new();
        for earlier in attempts.iter().filter_map(Weak::upgrade) {
            if earlier.has_ended.load(Ordering::Acquire) {
                let mut kept = earlier.products.lock();
                products.extend(jobs.iter().filter_map(|job| kept.remove_entry(job)));
            }
        }
        let progress = Arc::new(Progress { products: Mutex::new(products), ..Progress::default() });
        attempts.push(Arc::downgrade(&progress));
        progress
    }
}
