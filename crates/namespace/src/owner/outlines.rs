//! Giving each entry under a customer's key its [outline](put_outline), so that a deletion can keep its receipts
//! though the key is revoked.
//!
//! The outline is sent beside its entry, and a write is acknowledged once both are stored. An owner that dies may
//! leave an entry without one. Its successor answers that write's resends, and so stores what is missing.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_model::{Encryption, Error};
use freshet_storage::features::FORMAT_8;
use freshet_storage::list::list_where;
use freshet_storage::log::put_outline;
use freshet_storage::paths::{self, Part};
use freshet_storage::position::Position;
use freshet_storage::receipts::Receipt;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::oneshot;

use super::collect::Collector;
use super::tenure::Tenure;
use crate::failure::unsettled;
use crate::state::{State, TailEntry};

const CONCURRENT_OUTLINES: usize = 32;

/// Earlier builds would never collect one.
fn are_wanted(tenure: &Tenure, encryption: &Encryption) -> bool {
    encryption.is_some() && tenure.context.cluster.view().roster.is_on(FORMAT_8)
}

/// Sends the outline of a new `entry` at once, if it needs one, and gives the wait for that.
///
/// Nothing cancels it. A revocation ends the tenure with entries in flight, and any of those may count.
pub(super) fn send(
    tenure: &Arc<Tenure>,
    collector: &Arc<Collector>,
    entry: &TailEntry,
    encryption: &Encryption,
) -> impl Future<Output = Result<(), Error>> + use<> {
    let sent = are_wanted(tenure, encryption).then(|| {
        let (done, finished) = oneshot::channel();
        let (position, receipts) = (entry.position, entry.receipts.clone());
        let (owned, collector) = (tenure.clone(), collector.clone());
        tenure.context.host.detach(tenure.share().scope(async move {
            let _ = done.send(put(&owned, &collector, position, &receipts).await);
        }));
        finished
    });
    async move {
        let Some(finished) = sent else { return Ok(()) };
        finished.await.map_err(|_| unsettled())?
    }
}

/// Starts storing the outlines that the tail of `state`, with which the tenure begins, may lack.
pub(super) fn complete_inherited(tenure: &Arc<Tenure>, collector: &Arc<Collector>, state: &State) {
    if state.tail.is_empty() || !are_wanted(tenure, &state.documents.encryption()) {
        return;
    }
    let (host, tenure, collector) = (&tenure.context.host, tenure.clone(), collector.clone());
    host.detach(async move {
        let completed = tokio::select! {
            biased;
            _ = tenure.ended() => Ok(()),
            completed = tenure.context.persist(|| put_missing(&tenure, &collector)) => completed,
        };
        if let Err(error) = completed {
            tracing::warn!(namespace = %tenure.name, %error, "could not complete the log's outlines");
        }
    });
}

async fn put_missing(tenure: &Tenure, collector: &Arc<Collector>) -> Result<(), Error> {
    let Tenure { context, name, epoch, replica, .. } = tenure;
    let listed = list_where(&context.bucket, &paths::outlines_of(name), |_| true).await?;
    let stored = BTreeSet::from_iter(listed.iter().filter_map(|it| Part::parse(name, &it.key)));
    let lacks_one = |entry: &&TailEntry| {
        entry.position.epoch < *epoch && !stored.contains(&Part::Outline(entry.position))
    };
    let missing = replica.read(|it| Vec::from_iter(it.tail.iter().filter(lacks_one).cloned()))?;
    if missing.is_empty() {
        return Ok(());
    }
    // An entry may be indexed and collected before its outline lands, so a sweep must look for that.
    let _marked = collector.keep_marker();
    collector.ensure_marker().await?;
    collector.leave_to_sweep();
    let put_one =
        |it: TailEntry| async move { put(tenure, collector, it.position, &it.receipts).await };
    stream::iter(missing).map(put_one).buffer_unordered(CONCURRENT_OUTLINES).try_collect().await
}

async fn put(
    Tenure { context, name, claims, .. }: &Tenure,
    collector: &Collector,
    position: Position,
    receipts: &[Receipt],
) -> Result<(), Error> {
    let put = |bucket| async move {
        context.persist(|| put_outline(&bucket, (name, claims), position, receipts)).await
    };
    collector.put_watched(&None, put).await
}
