//! Storing one entry, and showing that it counts.
//!
//! A bucket may lose the entry or a seal, or be a copy. So the entry goes under both keys of its slot. A proof
//! then shows that no successor came before those PUTs. Last, the floor is raised, and the store is checked.
//! With sponsors that is two round trips to the bucket, and without them three.
//!
//! The last cannot go beside the PUTs. A floor that landed without them would report a loss that never was,
//! and a check says nothing of where a PUT goes that arrives after it.
//!
//! Until the head says that the log is mirrored, there is one PUT.

use bytes::Bytes;
use freshet_bucket::{Bucket, Created};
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

/// Returns once the entry may be applied: it is in the bucket like all before it, and any successor will replay it.
pub(super) async fn store(
    tenure: &Tenure,
    collector: &Collector,
    position: Position,
    (body, encryption): (Bytes, &Encryption),
) -> Result<(), Error> {
    let marker = tenure.context.persist(|| collector.ensure_marker());
    let puts = collector.put_watched(encryption, |bucket| async move {
        let keys = Side::BOTH.iter().map(|side| side.key(&tenure.name, position));
        let puts = keys.map(|key| Box::pin(put(&tenure.context, &bucket, key, &body)));
        try_join_all(puts).await.map(drop)
    });
    let puts = Box::pin(puts);
    // If we die with only the entry stored, it was never acknowledged, and the census finds it.
    futures::try_join!(marker, collector.watch_slot(position, puts))?;
    tenure.floor.note_stored(position).await;
    Box::pin(tenure.fence.before_acknowledging(Saved::Entry(position))).await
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
