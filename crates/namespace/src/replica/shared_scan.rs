//! Queries waiting on a namespace with a large tail share scans of it, called *passes*.
//!
//! Such a scan is bound by memory bandwidth, so eight queries cost little more than one. A query never
//! waits for company: it shares only with those already waiting. Each keeps its own snapshot and proof.
//! A pass belongs to no one query, so it has bounds of its own. If it breaks them, its queries are run again, each alone.
//!
//! A pass also searches its queries' segments, one after another, and other threads must read the disk for it.
//! So it takes only the searches that would scan much of the tail (journal/ingesting-namespaces.md).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_format::{ReadError, Reader};
use freshet_governor::within;
use freshet_host::{Account, Host, Lane, Stop};
use freshet_model::Answer;
use freshet_search::{Search, Snapshot};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::usage::Usage;

/// Below this many numbers, a tail's codes stay in the processor's cache and sharing saves nothing.
const SHARED_TAIL_NUMBERS: u64 = 16 << 20;

/// Beyond this many queries a pass is bound by arithmetic, and more would only wait longer.
const FULL_PASS: usize = 8;

/// Passes that may run without being full. Full ones are limited only by the query lane.
const MAX_PARTIAL_PASSES: usize = 2;

const MAX_PASS_TIME: Duration = Duration::from_millis(50);
const MAX_PASS_BYTES: u64 = 8 << 20;

/// A search and its reader, back from a pass.
type Passed = (Result<Answer, ReadError>, Box<Search>, Reader);

/// A search and its reader, with where to send them after their pass.
type Waiting = (Box<Search>, Reader, oneshot::Sender<Passed>);

/// Whether any search of `snapshot` could be [worth sharing](is_worth_sharing).
pub(super) fn has_large_tail(snapshot: &Snapshot) -> bool {
    let dimensions =
        snapshot.schema().live_vectors().map(|(_, it)| it.dimensions).max().unwrap_or(0);
    snapshot.size().unindexed_rows * u64::from(dimensions) >= SHARED_TAIL_NUMBERS
}

/// Whether enough of the tail passes the filter of `search`. That takes as long as the filter does.
pub(super) fn is_worth_sharing(search: &mut Search) -> Result<bool, ReadError> {
    Ok(search.sharable_numbers()? >= SHARED_TAIL_NUMBERS)
}

/// Whether the current query can be run again, and has not been.
pub(super) fn may_share() -> bool {
    Account::current().is_some_and(|query| !query.is_long)
}

/// The searches that wait for a pass over one replica's tail.
pub(super) struct SharedScans {
    host: Host,
    usage: Arc<Usage>,
    /// Every eighth to wait here waits in the query lane too, whose admission so bounds both.
    waiting: Mutex<VecDeque<Waiting>>,
    partial: Arc<Semaphore>,
}

impl SharedScans {
    pub fn new(host: Host, usage: Arc<Usage>) -> Self {
        let partial = Arc::new(Semaphore::new(MAX_PARTIAL_PASSES));
        Self { host, usage, waiting: Mutex::default(), partial }
    }

    /// Drops the searches whose queries have gone. Each holds a snapshot with a large tail, and
    /// once that tail is indexed no further pass comes to drop it.
    pub fn drop_abandoned(&self) {
        self.waiting.lock().retain(|(.., sender)| !sender.is_closed());
    }

    /// Runs `search` once, in whichever pass takes it first.
    pub async fn run(self: &Arc<Self>, search: Box<Search>, reader: Reader) -> Passed {
        let (sender, mut passed) = oneshot::channel();
        let mut fills_a_pass = {
            let mut waiting = self.waiting.lock();
            waiting.push_back((search, reader, sender));
            waiting.len().is_multiple_of(FULL_PASS)
        };
        loop {
            let lead = async {
                let permit = match std::mem::take(&mut fills_a_pass) {
                    true => None,
                    false => self.partial.clone().acquire_owned().await.ok(),
                };
                let scans = self.clone();
                let pass = move || {
                    let took_any = scans.pass();
                    drop(permit);
                    took_any
                };
                if !self.host.compute(Lane::Query, pass).await {
                    // Nothing was waiting, so a running pass has ours.
                    std::future::pending::<()>().await;
                }
            };
            tokio::select! {
                biased;
                passed = &mut passed => match passed {
                    Ok(passed) => return passed,
                    Err(_) => break,
                },
                () = lead => {}
            }
        }
        Account::current().expect("only a query may share").stop(Stop::TooLong);
        std::future::pending().await
    }

    /// Runs the searches that have waited longest. False if there were none.
    fn pass(&self) -> bool {
        let mut taken: Vec<_> = {
            let mut waiting = self.waiting.lock();
            let oldest = std::iter::from_fn(|| waiting.pop_front());
            oldest.filter(|(.., sender)| !sender.is_closed()).take(FULL_PASS).collect()
        };
        if taken.is_empty() {
            return false;
        }
        metrics::counter!("freshet_shared_passes_total").increment(1);
        metrics::counter!("freshet_shared_searches_total").increment(taken.len() as u64);
        let mut searches: Vec<_> =
            taken.iter_mut().map(|(search, reader, _)| (&mut **search, &*reader)).collect();
        let run = || within(MAX_PASS_TIME, MAX_PASS_BYTES, || Search::run_together(&mut searches));
        let results = self.usage.timed(&self.host, run).unwrap_or_default();
        for (result, (search, reader, sender)) in results.into_iter().zip(taken) {
            let _ = sender.send((result, search, reader));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use freshet_format::{Block, BlockKey};
    use freshet_model::{Output, Query, ScalarType, Schema};

    use super::*;

    #[tokio::test]
    async fn an_abandoned_search_lets_go_of_its_snapshot_without_a_pass() {
        let scans = SharedScans::new(Host::virtual_time(0), Arc::default());
        let wait = || {
            let schema = Arc::new(Schema::new(ScalarType::Uint, vec![], vec![]));
            let held = Arc::downgrade(&schema);
            let reader = Reader::new(Arc::new(foldhash::HashMap::<BlockKey, Block>::default()));
            let snapshot = Snapshot::empty(schema);
            let query = Query { filter: None, output: Output::Aggregates(vec![]) };
            let (sender, passed) = oneshot::channel();
            scans.waiting.lock().push_back((
                Box::new(Search::new(snapshot, query)),
                reader,
                sender,
            ));
            (held, passed)
        };
        let ((abandoned, passed), (awaited, _passed)) = (wait(), wait());
        drop(passed);
        assert!(abandoned.upgrade().is_some());
        scans.drop_abandoned();
        assert!(abandoned.upgrade().is_none() && awaited.upgrade().is_some());
    }
}
