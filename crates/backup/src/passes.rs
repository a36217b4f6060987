//! Working through many namespaces, so that no failure of one holds up the others.
//!
//! Those that fail are tried again in a further *pass*, with fewer beside them. That covers an outage, and
//! an object that was collected before its turn came.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_model::Error;
use futures::{StreamExt, stream};

use crate::transfer::Transfers;

/// At 200 ms a round trip, 60,000 namespaces that each need one take under a minute.
pub(crate) const CONCURRENT_NAMESPACES: usize = 256;
/// Objects of one namespace that move at once.
pub(crate) const CONCURRENT_OBJECTS: usize = 128;

pub(crate) const MAX_PASSES: u32 = 32;
/// So many passes in a row that get nothing done end the work.
const MAX_IDLE_PASSES: u32 = 5;
const PAUSE: Duration = Duration::from_secs(1);

/// Gives each of the `items` with the last result of `work` on it, in order.
pub(crate) async fn run<'a, Item, T, Work: Future<Output = Result<T, Error>>>(
    transfers: &Transfers,
    items: &'a [Item],
    work: impl Fn(&'a Item) -> Work,
) -> Vec<(&'a Item, Result<T, Error>)> {
    let progress = &*transfers.progress;
    progress.namespaces.store(items.len() as u64, Relaxed);
    let done = || (progress.namespaces_done.load(Relaxed), progress.bytes_done.load(Relaxed));
    let untried = || Err(Error::Unavailable("too many others failed before it".into()));
    let mut results = Vec::from_iter(items.iter().map(|item| (item, untried())));
    let (mut pending, mut idle_passes) = (Vec::from_iter(0..items.len()), 0);
    for pass in 0..MAX_PASSES {
        let (before, mut waiting) = (done(), std::mem::take(&mut pending).into_iter());
        let mut running = stream::FuturesUnordered::new();
        let mut failures_in_a_row = 0;
        loop {
            // In an outage, each would take many seconds to fail.
            let is_out = failures_in_a_row >= CONCURRENT_NAMESPACES;
            while running.len() < (CONCURRENT_NAMESPACES >> pass.min(4))
                && !is_out
                && let Some(index) = waiting.next()
            {
                let work = work(&items[index]);
                running.push(async move { (index, work.await) });
            }
            let Some((index, result)) = running.next().await else { break };
            let is_unavailable = matches!(result, Err(Error::Unavailable(_)));
            failures_in_a_row = if is_unavailable { failures_in_a_row + 1 } else { 0 };
            if may_pass(&result, &results[index].1) {
                pending.push(index);
            } else {
                progress.namespaces_done.fetch_add(1, Relaxed);
            }
            results[index].1 = result;
        }
        pending.splice(0..0, waiting);
        idle_passes = if done() == before { idle_passes + 1 } else { 0 };
        if pending.is_empty() || idle_passes == MAX_IDLE_PASSES {
            break;
        }
        progress.bytes.store(progress.bytes_done.load(Relaxed), Relaxed);
        transfers.host.sleep(PAUSE * idle_passes).await;
    }
    results
}

/// Whether another try may end otherwise.
fn may_pass<T>(result: &Result<T, Error>, previous: &Result<T, Error>) -> bool {
    match result {
        Err(Error::Unavailable(_)) => true,
        Err(error) => may_be_collected(error, previous.as_ref().err()),
        Ok(_) => false,
    }
}

/// A missing object may only have been collected, unless it is missed twice.
pub(crate) fn may_be_collected(error: &Error, previous: Option<&Error>) -> bool {
    matches!(error, Error::Damaged(_)) && previous != Some(error)
}
