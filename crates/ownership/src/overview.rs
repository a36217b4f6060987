//! Describing many namespaces for the list call, without opening any.
//!
//! A released head has its namespace's size. An open namespace may be ahead of its head, so each owner is
//! asked once about all of its own. If it does not answer, its heads will do.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_cluster::Incarnation;
use freshet_host::Host;
use freshet_model::{Error, Name, Overview};
use freshet_storage::errors::missing;
use freshet_storage::head::SavedHead;
use freshet_storage::lineage::creation;
use freshet_storage::paths;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::peer::{self, Message, Reply, Usage};
use crate::registry::Registry;

/// A page of heads usually takes half a second.
pub(crate) const MAX_TIME: Duration = Duration::from_secs(8);
const CONCURRENT_READS: usize = 512;
const MAX_REPLY_TIME: Duration = Duration::from_millis(500);

/// One for each of `names`. A head that is damaged fails only its own.
pub(crate) async fn gather(
    registry: &Registry,
    names: &[Name],
) -> Result<Vec<Result<Overview, Error>>, Error> {
    let bucket = &registry.context.bucket.sparing();
    let read = |name: Name| async move {
        match read_overview(&registry.context.host, bucket, &name).await {
            Ok((overview, owner)) => Ok((Ok(overview), owner)),
            Err(error @ (Error::Damaged(_) | Error::Unsupported(_))) => Ok((Err(error), None)),
            Err(error) => Err(error),
        }
    };
    let heads = stream::iter(names.to_vec()).map(read).buffered(CONCURRENT_READS);
    let (mut overviews, owners): (Vec<_>, Vec<_>) = heads.try_collect().await?;

    let mut places = BTreeMap::<Incarnation, Vec<usize>>::new();
    for (place, owner) in owners.into_iter().enumerate() {
        owner.into_iter().for_each(|owner| places.entry(owner).or_default().push(place));
    }
    let ask = |(owner, places): (Incarnation, Vec<usize>)| async move {
        let names = places.iter().map(|place| names[*place].clone()).collect();
        places.into_iter().zip(ask_owner(registry, owner, names).await)
    };
    let mut released = Vec::new();
    for (place, found) in join_all(places.into_iter().map(ask)).await.into_iter().flatten() {
        match (&mut overviews[place], found) {
            (Ok(overview), Some((Usage { size, indexed_bytes }, updated_at))) => {
                (overview.rows, overview.logical_bytes) = (size.rows, size.logical_bytes);
                // Rows that were folded since the head was read are neither in that nor in the tail.
                overview.stored_bytes =
                    indexed_bytes.unwrap_or(overview.stored_bytes) + size.unindexed_bytes;
                overview.updated_at = Some(updated_at);
            }
            _ => released.push(place),
        }
    }
    // An owner that has let a namespace go meanwhile has left its size in a newer head.
    let again = stream::iter(released.clone()).map(|place| read(names[place].clone()));
    let again: Vec<_> = again.buffered(CONCURRENT_READS).try_collect().await?;
    for (place, (overview, _)) in released.into_iter().zip(again) {
        overviews[place] = overview;
    }
    Ok(overviews)
}

/// What the bucket says of `name`, and who owns it.
async fn read_overview(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
) -> Result<(Overview, Option<Incarnation>), Error> {
    let saved = SavedHead::read(bucket, name).await?;
    let head = saved.ok_or_else(|| missing(&paths::head(name)))?.head;
    // After an unfinished copy or restore, a first write is acknowledged while the head still looks deleted.
    let is_created = head.is_deleted() && creation::exists(host, bucket, name, &head).await?;
    Ok((if is_created { Overview::default() } else { head.overview() }, head.owner))
}

async fn ask_owner(
    registry: &Registry,
    owner: Incarnation,
    names: Vec<Name>,
) -> Vec<Option<(Usage, i64)>> {
    let (context, view) = (&registry.context, registry.context.cluster.view());
    if view.me == Some(owner) {
        return sizes_here(registry, &names);
    }
    if view.member(owner).is_none() {
        return Vec::new();
    }
    let asked = peer::ask(context, owner, Message::Sizes(names));
    match context.host.timeout(MAX_REPLY_TIME, asked).await {
        Ok(Ok(Reply::Sizes(sizes))) => sizes,
        _ => Vec::new(),
    }
}

/// The size and the last commit stamp of each that is open here. Asking does not count as using it.
pub(crate) fn sizes_here(registry: &Registry, names: &[Name]) -> Vec<Option<(Usage, i64)>> {
    let size = |name| {
        let live =
            registry.serving(name)?.owner.replica().documents().ok()?.into_live(name).ok()?;
        let indexed_bytes = Some(live.snapshot.segments().map(|(it, _)| it.info().bytes).sum());
        Some((Usage { size: live.snapshot.size(), indexed_bytes }, live.updated_at))
    };
    names.iter().map(size).collect()
}
