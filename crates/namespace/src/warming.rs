//! Bringing segments into the caches before a query needs them, and letting replaced ones go.
//!
//! This changes only what is cached, so it can cost time but never affect an answer. Together with
//! the [`Loader`], it is all that a namespace knows of the cache.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Instant, Lane};
use freshet_model::{Error, Name};
use freshet_search::{Purpose, Segment, SegmentInfo};
use parking_lot::Mutex;

use crate::context::{Context, MAX_PREFETCH_OPENING_BYTES};
use crate::loader::Loader;

/// A namespace that does not fit the caches must not be warmed over and over.
const WARMING_INTERVAL: Duration = Duration::from_secs(60);

/// Longer than all but the slowest queries, which would only have to fetch the blocks again.
const FORGET_DELAY: Duration = Duration::from_secs(1);

/// Warms the segments that one replica is already searching.
#[derive(Default)]
pub(crate) struct BackgroundWarming {
    allowed_from: Mutex<Instant>,
}

impl BackgroundWarming {
    /// Starts, unless that was done lately. `segments` is asked only once this namespace has its
    /// turn, by when they may have changed.
    pub fn start(
        &self,
        context: &Arc<Context>,
        name: &Name,
        segments: impl FnOnce() -> Vec<Arc<Segment>> + Send + 'static,
    ) {
        let now = context.host.now();
        let mut allowed_from = self.allowed_from.lock();
        if now < *allowed_from {
            return;
        }
        *allowed_from = now + WARMING_INTERVAL;
        let (host, context, name) = (&context.host, context.clone(), name.clone());
        host.detach(async move {
            let _turn = context.warming.acquire().await;
            if let Err(error) = Loader::new(&context, &name).warm(&segments()).await {
                tracing::debug!(namespace = %name, %error, "warming stopped");
            }
        });
    }
}

/// Opens and warms segments that this node does not search yet, but may have to.
pub(crate) async fn prefetch(
    context: &Context,
    name: &Name,
    segments: &[SegmentInfo],
) -> Result<Vec<Arc<Segment>>, Error> {
    segments.iter().for_each(|info| context.cache.hold_back(info.contents, info.bytes));
    let mut loader = Loader::new(context, name);
    let bytes = segments.iter().map(|info| info.bytes).fold(0, u64::saturating_add);
    let bytes = bytes.min(MAX_PREFETCH_OPENING_BYTES.into()) as u32;
    let turn = context.prefetch_bytes.acquire_many(bytes).await;
    let opened = loader.open(segments, Purpose::Query, |opened, _| Ok(opened)).await?;
    drop(turn);
    loader.warm(&opened).await?;
    Ok(opened)
}

/// What queries now search in place of a segment that is about to be published.
pub(crate) enum Predecessor {
    /// Nobody is searching the namespace.
    Unused,
    /// The tail, all of which is in memory.
    Tail,
    /// The inputs of a merge.
    Segments(Vec<Arc<Segment>>),
}

/// Opens and warms a segment that has just been built, so that publishing it slows no query.
/// It may take from others as much memory as queries now find there of its predecessor.
pub(crate) async fn load_built(
    context: &Context,
    name: &Name,
    info: SegmentInfo,
    predecessor: impl FnOnce() -> Result<Predecessor, Error>,
) -> Result<Arc<Segment>, Error> {
    context.cache.hold_back(info.contents, info.bytes);
    let mut loader = Loader::new(context, name);
    let segment =
        loader.open(&[info], Purpose::Query, |mut opened, _| Ok(opened.remove(0))).await?;
    let claimed_bytes = match predecessor()? {
        Predecessor::Unused => 0,
        Predecessor::Tail => u64::MAX,
        Predecessor::Segments(inputs) => {
            let cache = context.cache.clone();
            let resident = move |input: &Arc<Segment>| {
                cache.resident_bytes_of(input.info().contents, &input.blocks())
            };
            context.host.compute(Lane::Write, move || inputs.iter().map(resident).sum()).await
        }
    };
    loader.warm_claiming(&segment, claimed_bytes).await?;
    Ok(segment)
}

/// Frees the cache space of replaced segments, once the queries that hold them have had time to finish.
pub(crate) fn forget(context: &Context, segments: Vec<Arc<Segment>>) {
    if segments.is_empty() {
        return;
    }
    let (host, cache) = (context.host.clone(), context.cache.clone());
    context.host.detach(async move {
        host.sleep(FORGET_DELAY).await;
        let forget = move || {
            segments.iter().for_each(|old| cache.forget(old.info().contents, &old.blocks()))
        };
        host.compute(Lane::Background, forget).await;
    });
}
