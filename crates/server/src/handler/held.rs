//! The snapshots that this node keeps between the steps of queries across namespaces.
//!
//! They are charged to their key, which bounds them. A coordinator releases them when its query ends,
//! and they expire in case it has died. To lose one only makes its query begin again.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_governor::{Reservation, Tenant, UNCHARGED_REQUEST_BYTES};
use freshet_host::{Host, Instant, Task};
use freshet_model::Error;
use freshet_model::request::QueryRequest;
use freshet_namespace::Part;
use parking_lot::Mutex;

/// A run's snapshots are kept for this long after its last step here. Other nodes may take much of that
/// time to open their cold namespaces. But a snapshot keeps deleted rows in the caches, and the deadline for
/// purging has only a minute to spare.
const KEPT_FOR: Duration = Duration::from_secs(40);
/// Fetched blocks only save time, so they are kept only while their key could have this much more.
const SPARE_BYTES: u64 = 32 << 20;

/// A key, and one run of one of its queries.
pub(crate) type RunId = (Tenant, u64);
type Runs = Mutex<BTreeMap<RunId, Run>>;

#[derive(Default)]
pub(crate) struct HeldParts(Arc<Runs>);

struct Run {
    /// It is parsed once for all the parts here.
    request: Arc<QueryRequest>,
    /// Covers that, and the parts.
    memory: Reservation,
    /// By their tokens, each with what it is charged.
    parts: BTreeMap<u64, (Arc<Part>, u64)>,
    /// The steps that are in progress.
    visits: usize,
    last_visit: Instant,
    _expiry: Task<()>,
}

/// One step's use of a run.
pub(crate) struct Visit<'a> {
    runs: &'a Runs,
    host: &'a Host,
    id: RunId,
    pub(crate) request: Arc<QueryRequest>,
}

impl HeldParts {
    /// `None` if the run is not here.
    pub(crate) fn visit<'a>(&'a self, host: &'a Host, id: RunId) -> Option<Visit<'a>> {
        let mut runs = self.0.lock();
        let run = runs.get_mut(&id)?;
        run.visits += 1;
        Some(Visit { runs: &self.0, host, id, request: run.request.clone() })
    }

    /// Adds the run, whose `request` is covered by `memory`, unless another step has just done so.
    pub(crate) fn begin<'a>(
        &'a self,
        host: &'a Host,
        id: RunId,
        request: QueryRequest,
        memory: Reservation,
    ) -> Result<Visit<'a>, Error> {
        // It outlives its request, so none of it is free.
        memory.grow(UNCHARGED_REQUEST_BYTES)?;
        let mut runs = self.0.lock();
        let run = runs.entry(id).or_insert_with(|| Run {
            request: Arc::new(request),
            memory,
            parts: BTreeMap::new(),
            visits: 0,
            last_visit: host.now(),
            _expiry: host.spawn(expire(host.clone(), Arc::downgrade(&self.0), id)),
        });
        run.visits += 1;
        Ok(Visit { runs: &self.0, host, id, request: run.request.clone() })
    }

    pub(crate) fn release(&self, id: RunId) {
        // It may have the last reference to a snapshot, and is freed only after the lock.
        let _run = self.0.lock().remove(&id);
    }

    /// How many snapshots are kept.
    pub(crate) fn count(&self) -> usize {
        self.0.lock().values().map(|run| run.parts.len()).sum()
    }
}

impl Visit<'_> {
    pub(crate) fn part(&self, token: u64) -> Option<Arc<Part>> {
        Some(self.runs.lock().get(&self.id)?.parts.get(&token)?.0.clone())
    }

    /// Keeps `part` for a later step, and charges for what it holds now.
    pub(crate) fn keep(&self, token: u64, part: Arc<Part>) -> Result<(), Error> {
        let mut runs = self.runs.lock();
        let Run { memory, parts, .. } = self.run(&mut runs).ok_or(Error::SnapshotLost)?;
        memory.shrink(parts.remove(&token).map_or(0, |(_, bytes)| bytes));
        if memory.check(part.resident_bytes() + SPARE_BYTES).is_err() {
            part.forget_blocks();
        }
        let bytes = part.resident_bytes();
        memory.grow(bytes)?;
        parts.insert(token, (part, bytes));
        Ok(())
    }

    /// `None` if it has been released, even if a late step has begun it again.
    fn run<'r>(&self, runs: &'r mut BTreeMap<RunId, Run>) -> Option<&'r mut Run> {
        runs.get_mut(&self.id).filter(|run| Arc::ptr_eq(&run.request, &self.request))
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        let mut runs = self.runs.lock();
        let Some(run) = self.run(&mut runs) else { return };
        (run.visits, run.last_visit) = (run.visits - 1, self.host.now());
        // The coordinator has been given no handle, and so would not release it.
        if run.visits == 0 && run.parts.is_empty() {
            runs.remove(&self.id);
        }
    }
}

async fn expire(host: Host, runs: Weak<Runs>, id: RunId) {
    let mut due = host.now() + KEPT_FOR;
    loop {
        host.sleep_until(due).await;
        let Some(runs) = runs.upgrade() else { return };
        let last_use = |run: &Run| if run.visits > 0 { host.now() } else { run.last_visit };
        let Some(used) = runs.lock().get(&id).map(last_use) else { return };
        due = used + KEPT_FOR;
        if due <= host.now() {
            return HeldParts(runs).release(id);
        }
    }
}
