//! Storing one entry, and showing that it counts.
//!
//! A bucket may lose the entry or a seal, or be a copy. So the entry goes under both keys of its slot, and
//! the store is checked beside those PUTs. A roll call then shows that no successor came before them.
//! That is one round trip to the bucket, in which no key is rewritten.
//!
//! A node without sponsors reads the roster in place of that roll call, and checks the store in that second
//! round trip. Until the head says that the log is mirrored, there is one PUT, and the second round trip
//! also raises the floor.

use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Created, FirstAttempt};
use freshet_model::{Encryption, Error};
use freshet_storage::errors::{unavailable, unreachable};
use freshet_storage::paths::Side;
use freshet_storage::position::Position;
use futures::future::try_join_all;

use crate::context::Context;
use crate::failure::unsettled;
use crate::owner::collect::Collector;
use crate::owner::fence::Saved;
use crate::owner::tenure::Tenure;

/// A PUT that took longer may have been held up on its way, until the endpoint led elsewhere.
const MAX_TIME_BESIDE_CHECK: Duration = Duration::from_secs(1);

/// Returns once the entry may be applied: it is in the bucket like all before it, and any successor will replay it.
pub(super) async fn store(
    tenure: &Tenure,
    collector: &Collector,
    position: Position,
    (body, encryption): (Bytes, &Encryption),
) -> Result<(), Error> {
    let marker = tenure.context.persist(|| collector.ensure_marker());
    // Taken now, since our own entry is in whichever store the endpoint leads to.
    let previous = tenure.floor.last_stored();
    let saved = if tenure.fence.is_mirrored() {
        // If we die with only the entry stored, it was never acknowledged, and the census finds it.
        let puts =
            Box::pin(put_mirrored(tenure, collector, (previous, position), (body, encryption)));
        let ((), is_checked) = futures::try_join!(marker, collector.watch_slot(position, puts))?;
        Saved::Mirrored { previous, is_checked }
    } else {
        marker.await?;
        let (key, first) = (Side::Primary.key(&tenure.name, position), FirstAttempt::default());
        let put = |bucket| put(&tenure.context, bucket, key, body, &first);
        collector.watch_slot(position, Box::pin(collector.put_watched(encryption, put))).await?;
        Saved::Change
    };
    tenure.floor.note_stored(position).await;
    if let Saved::Change = saved {
        tenure.floor.note_log_end(position.next());
    }
    Box::pin(tenure.fence.before_acknowledging(saved)).await?;
    // Before the proof, this could be an entry in place of lost seals, and the floor would refuse the true head.
    tenure.floor.note_log_end(position.next());
    Ok(())
}

/// Stores the entry under both keys. Says whether a check of the store has covered those PUTs.
async fn put_mirrored(
    tenure: &Tenure,
    collector: &Collector,
    (previous, position): (Option<Position>, Position),
    (body, encryption): (Bytes, &Encryption),
) -> Result<bool, Error> {
    let context @ Context { host, cluster, .. } = &*tenure.context;
    let (began, pause) = (host.now(), cluster.last_pause());
    let attempts = &Side::BOTH.map(|side| (side, FirstAttempt::default()));
    let puts = collector.put_watched(encryption, |bucket| async move {
        let puts = attempts.iter().map(|(side, first)| {
            let key = side.key(&tenure.name, position);
            Box::pin(put(context, bucket.clone(), key, body.clone(), first))
        });
        try_join_all(puts).await.map(drop)
    });
    if !cluster.has_sponsors() {
        return puts.await.map(|()| false);
    }
    let check = async {
        for (_, first) in attempts {
            first.sent().await;
        }
        tenure.fence.check_store(previous).await
    };
    futures::try_join!(puts, check)?;
    // An attempt that was sent after the check may have gone to another store.
    let is_prompt = host.now() - began < MAX_TIME_BESIDE_CHECK && cluster.last_pause() == pause;
    Ok(is_prompt && attempts.iter().all(|(_, first)| first.is_saved()))
}

async fn put(
    context: &Context,
    bucket: Bucket,
    key: String,
    body: Bytes,
    first: &FirstAttempt,
) -> Result<(), Error> {
    let create = || async {
        match bucket.create_noting(&key, body.clone(), first).await {
            Created::Ours(_) => Ok(()),
            Created::Theirs(_) => Err(unsettled()),
            Created::Unknown(error) if error.is_key_refused => Err(unreachable(error)),
            Created::Unknown(error) => Err(unavailable(error)),
        }
    };
    context.persist(create).await
}
