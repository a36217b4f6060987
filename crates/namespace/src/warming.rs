//! Telling the cache which segments a namespace has, so that it can keep those and drop the rest.
//!
//! This changes only what is cached, so it can cost time but never affect an answer. Together with
//! the [`Loader`], it is all that a namespace knows of the cache.

use std::sync::Arc;
use std::time::Duration;

use freshet_cache::{NamespaceCache, Residency};
use freshet_model::{Error, Name};
use freshet_search::{Purpose, Segment, SegmentInfo};
use freshet_storage::head::SavedHead;
use futures::{StreamExt, stream};

use crate::context::Context;
use crate::failure::fetch_failed;
use crate::loader::{Loader, segment_ref};
use crate::settings::audit_interval;

/// How late an audit may start, as a fraction of its interval.
const AUDIT_DELAY_FRACTION: u32 = 8;
const MAX_CONCURRENT_AUDITS: usize = 16;
const MAX_FOLLOWER_SPARE_TIME: Duration = Duration::from_secs(30);
/// Followers begin to download a new segment as far apart as it takes at this rate. A store serves one
/// object only so fast, and indexing waits for the owner's download.
const TURN_BYTES_PER_SECOND: u64 = 400 << 20;
/// Meanwhile their tails grow, so the turns wrap around after this time.
const MAX_WAIT_FOR_TURN_MS: u64 = 1000;

/// Says that `segments` are now the namespace's.
pub(crate) fn adopt(cache: &NamespaceCache, name: &Name, segments: &[Arc<Segment>]) {
    cache.set_segments(&Vec::from_iter(segments.iter().map(|it| segment_ref(name, it.info()))));
}

/// The same for segments that are not open. Nothing else on this node may be speaking for the namespace.
pub fn list_segments(context: &Context, name: &Name, segments: &[SegmentInfo]) -> NamespaceCache {
    let cache = context.cache.namespace(name);
    cache.set_segments(&Vec::from_iter(segments.iter().map(|info| segment_ref(name, info))));
    cache
}

/// Caches segments that this node does not search yet but may have to, as far as there is room.
pub(crate) async fn prefetch(
    context: &Context,
    name: &Name,
    segments: &[SegmentInfo],
) -> Result<(), Error> {
    let cache = list_segments(context, name, segments);
    cache.expect_queries();
    context.cache.settle(&cache).await.map_err(fetch_failed)
}

/// Keeps a standby copy of a namespace, of which its owner holds this much: see [`NamespaceCache::stand_by`].
pub fn stand_by(context: &Context, name: &Name, segments: &[SegmentInfo], there: &Residency) {
    let segments = Vec::from_iter(segments.iter().map(|info| segment_ref(name, info)));
    context.cache.namespace(name).stand_by(&segments, there);
}

/// Caches and opens a segment that has just been built, so that publishing it slows no query.
pub(crate) async fn load_built(
    context: &Context,
    name: &Name,
    info: SegmentInfo,
) -> Result<Arc<Segment>, Error> {
    load_new(context, name, info, Duration::ZERO).await
}

/// The same on a follower. No indexing waits for it, and it has the old segments to search meanwhile. If dozens
/// of followers went on with one that is not cached, their queries' reads would swamp the bucket.
pub(crate) async fn load_announced(
    context: &Context,
    name: &Name,
    info: SegmentInfo,
    turn: u32,
) -> Result<Arc<Segment>, Error> {
    let turn_ms = info.bytes / (TURN_BYTES_PER_SECOND / 1000);
    let wait_ms = turn_ms.saturating_mul(turn.into()) % MAX_WAIT_FOR_TURN_MS;
    if wait_ms > 0 {
        context.host.sleep(Duration::from_millis(wait_ms)).await;
    }
    let spare_time = MAX_FOLLOWER_SPARE_TIME.min(audit_interval(&context.settings) / 4);
    load_new(context, name, info, spare_time).await
}

async fn load_new(
    context: &Context,
    name: &Name,
    info: SegmentInfo,
    spare_time: Duration,
) -> Result<Arc<Segment>, Error> {
    let (cache, segment, loading) =
        (context.cache.namespace(name), segment_ref(name, &info), Arc::new(()));
    cache.hold(&segment, Arc::<()>::downgrade(&loading));
    cache.prepare_with(&segment, spare_time).await.map_err(fetch_failed)?;
    // Of one that another node searches, only the ids are needed here.
    let holder = context.spreads.layout(name).and_then(|layout| layout.holder(info.contents));
    let is_elsewhere = holder.is_some_and(|holder| Some(holder) != context.cluster.view().me);
    let purpose = if is_elsewhere { Purpose::Write } else { Purpose::Query };
    Loader::new(context, name).open(&[info], purpose, |mut opened, _| Ok(opened.remove(0))).await
}

/// Drops cached segments that were merged away or deleted while this node was down, or while another
/// node owned their namespace. Runs for ever.
pub async fn audit_cache(context: Arc<Context>) {
    let interval = audit_interval(&context.settings);
    loop {
        let due = stream::iter(context.cache.unconfirmed(interval));
        due.for_each_concurrent(MAX_CONCURRENT_AUDITS, |name| audit_namespace(&context, name))
            .await;
        context.host.sleep(interval / AUDIT_DELAY_FRACTION).await;
    }
}

/// The same for one. A head that cannot be read leaves the namespace unconfirmed, and so is tried again.
pub async fn audit_namespace(context: &Context, name: Name) {
    if let Ok(saved) = SavedHead::read(&context.bucket, &name).await {
        if let Some(SavedHead { head, .. }) = &saved {
            context.keys.note(&name, &head.encryption(), head.segments());
        }
        let listed = saved.iter().flat_map(|saved| saved.head.segments());
        let listed: Vec<_> = listed.map(|info| info.contents).collect();
        context.cache.namespace(&name).retain_segments(&listed);
    }
}
