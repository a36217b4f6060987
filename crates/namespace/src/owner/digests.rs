//! Making [digests](freshet_storage::receipts::digest) of receipts, and finding a resend's earlier attempt in them.
//!
//! A change is recorded first in the tail, then in an object of receipts, and then in a digest. Each step is one swap
//! of the head, so a look-up that begins under the head's lock misses none. It runs before its resend is queued, and so
//! holds up no other change.

use std::convert::Infallible;
use std::time::Duration;

use freshet_cluster::FORMAT_7;
use freshet_format::ObjectId;
use freshet_governor::{Pool, Reservation, Tenant};
use freshet_host::{Instant, Lane};
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::head::digests::{DigestInfo, Digests};
use freshet_storage::head::{Head, ReceiptsInfo};
use freshet_storage::receipts::digest::{TRACE_BYTES, Trace, Traces};
use freshet_storage::receipts::{Effect, Receipt, RequestHash, read_receipts};
use futures::{StreamExt, TryStreamExt, stream};

use crate::owner::collect::Collector;
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::tenure::Tenure;
use crate::receipts::identity::Identity;
use crate::state::State;

/// Digests are merged up to this size, which is 8 MiB.
const MAX_MERGED_TRACES: usize = 1 << 19;
/// One of up to this size is merged with any newer one, so that a quiet namespace has just one.
const SMALL_TRACES: usize = 1 << 12;
/// A merge holds its input, its traces and its output.
const MERGE_BYTES_PER_TRACE: usize = 3 * TRACE_BYTES;
const CONCURRENT_OBJECTS: usize = 4;
const CONCURRENT_BLOCKS: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// What an earlier attempt at a resend did, if the bucket records one.
pub(crate) type Earlier = Result<Option<Effect>, Error>;

impl Tenure {
    /// Takes over the dropping of those `expired` objects that are `undigested`.
    pub(crate) fn digest_first(&self, expired: &mut Vec<ObjectId>, undigested: &[ReceiptsInfo]) {
        let is_on = || self.context.cluster.view().roster.is_on(FORMAT_7);
        let must_wait = |id: &mut ObjectId| undigested.iter().any(|it| it.object == *id) && is_on();
        let awaited = Vec::from_iter(expired.extract_if(.., must_wait));
        self.digesting.awaited.send_if_modified(|it| std::mem::replace(it, awaited) != *it);
        self.digesting.read.lock().retain(|id, _| undigested.iter().any(|it| it.object == *id));
    }

    /// Waits until no expired receipts are left to digest.
    pub async fn await_digest(&self) {
        let mut awaited = self.digesting.awaited.subscribe();
        tokio::select! {
            biased;
            _ = self.ended() => {}
            _ = awaited.wait_for(Vec::is_empty) => {}
        }
    }
}

/// Once any object of receipts is awaited, digests all that there are. So that happens about once in a window.
pub(crate) async fn run(tenure: &Tenure, collector: &Collector) -> Result<Infallible, Error> {
    let mut awaited = tenure.digesting.awaited.subscribe();
    loop {
        drop(awaited.wait_for(|it| !it.is_empty()).await);
        match Box::pin(store_digest(tenure)).await {
            Ok(digests) => Box::pin(publish(tenure, collector, digests)).await?,
            Err(error) => {
                tracing::warn!(namespace = %tenure.name, %error, "receipts could not be digested");
                tenure.context.host.sleep(RETRY_PAUSE).await;
            }
        }
    }
}

async fn publish(tenure: &Tenure, collector: &Collector, digests: Digests) -> Result<(), Error> {
    let mut saved = tenure.head.lock().await;
    // Once the tenure has ended, the head may be a successor's.
    tenure.replica.read(|_| ())?;
    let mut head = Head { digests, ..tenure.revise(&saved) };
    // Some may have been stored, and have expired, while the digest was being made.
    let mut dropped = tenure.digesting.awaited.borrow().clone();
    dropped.retain(|id| head.undigested_receipts().iter().all(|info| info.object != *id));
    head.receipts.retain(|info| !dropped.contains(&info.object));
    change_head(tenure, collector, &mut saved, HeadChange::bare(head)).await?;
    tenure.digesting.awaited.send_modify(|it| it.retain(|id| !dropped.contains(id)));
    Ok(())
}

/// Stores a digest of the receipts that are in none, merged with the latest digests while those are not much larger.
async fn store_digest(tenure: &Tenure) -> Result<Digests, Error> {
    let (context, bucket) = (&tenure.context, &tenure.context.bucket);
    let saved = tenure.head.lock().await;
    let (now, undigested) = (bucket.time_of_day(), saved.head.undigested_receipts().to_vec());
    let mut objects = saved.head.digests.current(now);
    let through = undigested.last().map(|info| info.object).or(saved.head.digests.through);
    drop(saved);
    let reads = stream::iter(undigested).map(|info| read_traces(tenure, info));
    let mut traces = reads.buffered(CONCURRENT_OBJECTS).try_concat().await?;
    let memory = context.memory.reserve(Pool::Requests, Tenant::NOBODY);
    while let Some(last) = objects.last().filter(|_| !traces.is_empty())
        && let count = last.traces as usize
        && count <= SMALL_TRACES.max(2 * traces.len())
        && count + traces.len() <= MAX_MERGED_TRACES
        && memory.grow((count * MERGE_BYTES_PER_TRACE) as u64).is_ok()
        && let Ok(mut older) = last.read(bucket).await
    {
        traces.append(&mut older);
        objects.pop();
    }
    let id = ObjectId(context.host.token());
    let encode = move || Traces::new(traces, now).encode(id);
    if let Some((info, body)) = context.host.compute(Lane::Background, encode).await {
        objects.push(context.bundles.store(bucket, info, body).await?);
    }
    Ok(Digests { objects, through })
}

async fn read_traces(tenure: &Tenure, info: ReceiptsInfo) -> Result<Vec<Trace>, Error> {
    let bucket = &tenure.context.bucket;
    let receipts = match read_receipts(bucket, &tenure.name, &info).await {
        Err(Error::Damaged(_)) if !tenure.head.lock().await.head.names_receipts(info.object) => {
            return Err(unavailable("the receipts were collected while they were read"));
        }
        // What a key hides is in its outline too. What is lost has had changes refused for its window.
        Err(Error::KeyRefused(_) | Error::Damaged(_)) => Vec::new(),
        read => read?,
    };
    let now = bucket.time_of_day();
    Ok(receipts.iter().filter_map(|receipt| Trace::of(receipt, now)).collect())
}

/// Looks for an earlier attempt, if this one's count says that there was one.
pub(crate) async fn find_earlier(
    tenure: &Tenure,
    identity: Identity,
    deadline: Instant,
) -> Earlier {
    let hashes = identity.hashes_if_resend();
    if hashes.is_empty() {
        return Ok(None);
    }
    let found = Box::pin(tenure.context.host.until(deadline, look_up(tenure, &hashes, deadline)));
    found.await.map_err(|_| unavailable("the record of earlier changes could not be read"))?
}

/// Whether the resend of this first attempt would pass for that of an earlier call. It must then be deferred, and not refused.
pub(crate) async fn would_stop_resend(tenure: &Tenure, first: Identity, deadline: Instant) -> bool {
    let Identity::Numbered { request, retry_count: 0, may_be_copied } = first else { return false };
    let resend = Identity::Numbered { request, retry_count: 1, may_be_copied };
    matches!(find_earlier(tenure, resend, deadline).await, Ok(Some(_)))
}

async fn look_up(tenure: &Tenure, hashes: &[RequestHash], deadline: Instant) -> Earlier {
    let Tenure { context, digesting, .. } = tenure;
    let (bucket, now) = (&context.bucket, context.bucket.time_of_day());
    // The sequencer has every receipt that will not have expired by then.
    let may_expire =
        |issued| issued + context.settings.idempotency_window <= tenure.clock.age_at(deadline);
    let in_tail = |state: &State| {
        let old = state.tail_receipts().take_while(|it| may_expire(it.issued));
        let matching = old.filter_map(Receipt::change).filter(|it| hashes.contains(&it.0));
        matching.map(|it| it.1).reduce(Effect::or)
    };
    let saved = tenure.head.lock().await;
    let (in_tail, digests) = (tenure.replica.read(in_tail)?, saved.head.digests.current(now));
    let objects =
        saved.head.undigested_receipts().iter().filter(|_| may_expire(Default::default()));
    let with_cell =
        |it: &ReceiptsInfo| (*it, digesting.read.lock().entry(it.object).or_default().clone());
    let objects = Vec::from_iter(objects.map(with_cell));
    drop(saved);

    let in_objects = stream::iter(objects).map(|(info, cell)| async move {
        let (traces, _) = cell.get_or_try_init(|| hold_traces(tenure, info)).await?;
        Ok(hashes.iter().find_map(|hash| traces.effect_of(*hash)))
    });
    let in_digest = |(info, hash): (DigestInfo, RequestHash)| async move {
        let _turn = digesting.turns.acquire().await;
        match info.look_up(bucket, hash, now).await {
            Err(Error::Damaged(_)) => Ok(Some(Effect::UNKNOWN)),
            found => found,
        }
    };
    let blocks =
        Vec::from_iter(digests.iter().flat_map(|info| hashes.iter().map(|hash| (*info, *hash))));
    let (in_objects, in_digests): (Vec<_>, Vec<_>) = futures::try_join!(
        in_objects.buffered(CONCURRENT_OBJECTS).try_collect(),
        stream::iter(blocks).map(in_digest).buffered(CONCURRENT_BLOCKS).try_collect(),
    )?;
    Ok(in_objects.into_iter().chain(in_digests).chain([in_tail]).flatten().reduce(Effect::or))
}

async fn hold_traces(tenure: &Tenure, info: ReceiptsInfo) -> Result<(Traces, Reservation), Error> {
    let traces = read_traces(tenure, info).await?;
    let memory = tenure.context.memory.reserve(Pool::Receipts, Tenant::NOBODY);
    memory.inherit((traces.len() * TRACE_BYTES) as u64);
    Ok((Traces::new(traces, tenure.context.bucket.time_of_day()), memory))
}
