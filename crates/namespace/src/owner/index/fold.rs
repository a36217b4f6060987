//! Running one fold, with a second attempt if it falls behind.
//!
//! Folds run side by side, but are published in log order. So one that meets a slow indexer holds up all later ones,
//! and within seconds the backlog is full. Once a later fold has shown that the work can be done much sooner, this one
//! is also sent to another indexer. While the store or all the indexers are slow, none shows that.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::Instant;
use freshet_storage::indexer::job::{JobError, Work};
use tokio::sync::watch;

use super::dispatch::{Product, RunOn, Whereabouts, build};
use crate::owner::collect::Collector;
use crate::owner::tenure::Tenure;

/// A fold is behind once it has taken this many times as long as a later one of at least half its size.
const LATE_FACTOR: u32 = 2;
/// Less than this holds up nothing, and is as likely to be chance.
const MIN_LATENESS: Duration = Duration::from_secs(1);

/// A fold that was built at its first attempt.
#[derive(Clone, Copy)]
struct Sample {
    began: Instant,
    took: Duration,
    memory_bytes: u64,
}

/// What one namespace's folds know of each other.
pub(super) struct Pace {
    latest: watch::Sender<Option<Sample>>,
    /// The indexers take turns, so that a slow one does not get several folds in a row.
    turn: AtomicU32,
}

impl Pace {
    pub fn new(random: u64) -> Self {
        Self { latest: watch::Sender::new(None), turn: AtomicU32::new(random as u32) }
    }

    /// Has `work` done, and loads the result. An error is that of the first attempt.
    pub async fn fold(
        &self,
        tenure: &Tenure,
        collector: &Arc<Collector>,
        work: Work,
        planned_bytes: u64,
    ) -> Result<Product, JobError> {
        let (host, memory_bytes) = (&tenure.context.host, work.memory_bytes);
        let (began, here) = (host.now(), &Whereabouts::default());
        let turn = self.turn.fetch_add(1, Relaxed).into();
        let first =
            build(tenure, collector, work.clone(), RunOn::Noted { turn, planned_bytes, here });
        let second = async {
            host.sleep_until(self.late_from(began, memory_bytes).await).await;
            let run_on = RunOn::Other { planned_bytes, first: here };
            Box::pin(build(tenure, collector, work, run_on)).await
        };
        tokio::select! {
            biased;
            built = first => built.inspect(|_| {
                self.latest.send_replace(Some(Sample { began, took: host.now() - began, memory_bytes }));
            }),
            Ok(product) = second => {
                metrics::counter!("freshet_folds_rescued_total").increment(1);
                Ok(product)
            }
        }
    }

    /// Waits until the fold that `began` then has been overtaken, and says from when it is behind.
    async fn late_from(&self, began: Instant, memory_bytes: u64) -> Instant {
        let overtakes = |it: &Sample| it.began >= began && 2 * it.memory_bytes >= memory_bytes;
        let mut samples = self.latest.subscribe();
        let sample = samples.wait_for(|it| it.as_ref().is_some_and(overtakes)).await;
        let took = sample.ok().and_then(|it| *it).expect("we hold the sender").took;
        began + (took * LATE_FACTOR).max(took + MIN_LATENESS)
    }
}
