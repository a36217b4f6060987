//! Storing one entry, and showing that it counts.
//!
//! A bucket may lose the entry or a seal, or be a copy. So the entry goes under both keys of its slot, and
//! the store is checked beside those PUTs. A roll call then shows that no successor came before them, and
//! leaves the entry's [mark](freshet_cluster::Mark) with the sponsors. That is one round trip to the bucket.
//!
//! Without such a roll call, the entry waits for the floor, and the store is checked beside that. The floor
//! cannot go beside the PUTs: if it landed without them, it would report a loss that never was.

use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Created};
use freshet_model::{Encryption, Error};
use freshet_storage::errors::{unavailable, unreachable};
use freshet_storage::paths::Side;
use freshet_storage::position::Position;
use futures::FutureExt;
use futures::future::{OptionFuture, try_join_all};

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
    let Context { host, cluster, .. } = &*tenure.context;
    let (began, pause, has_mark) =
        (host.now(), cluster.last_pause(), cluster.marks().can_be_sent());
    // Taken now, since our own entry is in whichever store the endpoint leads to.
    let previous = tenure.floor.last_stored();
    let marker = tenure.context.persist(|| collector.ensure_marker());
    let puts = collector.put_watched(encryption, |bucket| async move {
        let keys = Side::BOTH.iter().map(|side| side.key(&tenure.name, position));
        let puts = keys.map(|key| Box::pin(put(&tenure.context, &bucket, key, &body)));
        try_join_all(puts).await.map(drop)
    });
    let puts = Box::pin(puts);
    let stored = async {
        // If we die with only the entry stored, it was never acknowledged, and the census finds it.
        futures::try_join!(marker, collector.watch_slot(position, puts))?;
        let is_prompt = host.now() < began + MAX_TIME_BESIDE_CHECK && cluster.last_pause() == pause;
        tenure.floor.note_stored(position).await;
        Ok(is_prompt)
    };
    let check = OptionFuture::from(has_mark.then(|| tenure.fence.check_beside_puts(previous)));
    let (is_prompt, _) = futures::try_join!(stored, Box::pin(check.map(Option::transpose)))?;
    let saved = Saved::Entry { position, is_checked: has_mark && is_prompt };
    Box::pin(tenure.fence.before_acknowledging(saved)).await
}

async fn put(context: &Context, bucket: &Bucket, key: String, body: &Bytes) -> Result<(), Error> {
    let create = || async {
        match bucket.create(&key, body.clone()).await {
            Created::Ours(_) => Ok(()),
            Created::Theirs(_) => Err(unsettled()),
            Created::Unknown(error) if error.is_key_refused => Err(unreachable(error)),
            Created::Unknown(error) => Err(unavailable(error)),
        }
    };
    context.persist(create).await
}
