//! Making [digests](freshet_storage::receipts::digest) of receipts, and finding a resend's earlier attempt in them.
//!
//! A change is recorded first in the tail, then in an object of receipts, and then in a digest. Each step is one swap
//! of the head, so a look-up that looks in that order misses none. It runs before its attempt is queued, and so
//! holds up no other change.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_format::{Block, ObjectId};
use freshet_governor::{Pool, Reservation, Tenant};
use freshet_host::{Instant, Lane};
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::head::digests::{DigestInfo, Digests};
use freshet_storage::head::{Head, ReceiptsInfo};
use freshet_storage::receipts::brief_answer::BriefAnswer;
use freshet_storage::receipts::digest::{GAP, TRACE_BYTES, Trace, Traces, effect_in};
use freshet_storage::receipts::encrypted_answers::refusal_alias;
use freshet_storage::receipts::{Effect, Gap, Receipt, RequestHash};
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};

use crate::owner::collect::Collector;
use crate::owner::early_receipts::EarlyReceipts;
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::saved_receipts::{has_outline, read_object};
use crate::owner::tenure::Tenure;
use crate::receipts::digesting::{HeldTraces, Records};
use crate::receipts::duplicates::{Earlier, Traced};
use crate::receipts::identity::Identity;
use crate::state::State;

/// Digests are merged up to this size, which is 8 MiB.
const MAX_MERGED_TRACES: usize = 1 << 19;
/// One of up to this size is merged with any newer one, so that a quiet namespace has just one.
const SMALL_TRACES: usize = 1 << 12;
/// A merge holds its input, its traces and its output.
const MERGE_BYTES_PER_TRACE: usize = 3 * TRACE_BYTES;
const CONCURRENT_OBJECTS: usize = 4;
/// For a look-up, which a change waits for.
const CONCURRENT_READS: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// What an earlier attempt did, if the bucket records one.
type Found = Result<Option<Effect>, Error>;

impl Tenure {
    /// Takes over the dropping of those `expired` objects that are `undigested`.
    pub(crate) fn digest_first(&self, expired: &mut Vec<ObjectId>, undigested: &[ReceiptsInfo]) {
        let must_wait = |id: &mut ObjectId| undigested.iter().any(|it| it.object == *id);
        let awaited = Vec::from_iter(expired.extract_if(.., must_wait));
        self.digesting.awaited.send_if_modified(|it| std::mem::replace(it, awaited) != *it);
    }

    /// Spares look-ups the reading of `receipts`, which are being stored as `object`.
    pub(crate) fn keep_traces(&self, object: ObjectId, receipts: &[Receipt]) {
        if self.digesting.has_seen_keys.load(Relaxed) {
            self.digesting.note_stored(object, hold(self, traces_of(self, receipts)));
        }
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
    let old_gap_until = saved.head.digests.gap_until.filter(|until| now < *until);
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
    let encode = move || {
        let traces = Traces::new(traces, now);
        (traces.gap_until(), traces.encode(id))
    };
    let (gap_until, encoded) = context.host.compute(Lane::Background, encode).await;
    if let Some((info, body)) = encoded {
        if tenure.digesting.has_seen_keys.load(Relaxed) {
            let blocks = Block::split(info.first_block(), &body).expect("they were just encoded");
            blocks.into_iter().for_each(|(key, block)| context.cache.keep_block(key, block));
        }
        objects.push(context.bundles.store(bucket, info, body).await?);
    }
    Ok(Digests { objects, through, gap_until: gap_until.max(old_gap_until) })
}

async fn read_traces(tenure: &Tenure, info: ReceiptsInfo) -> Result<Vec<Trace>, Error> {
    let receipts = match read_object(tenure, &info).await {
        Err(Error::Damaged(_)) if !tenure.head.lock().await.head.names_receipts(info.object) => {
            return Err(unavailable("the receipts were collected while they were read"));
        }
        Err(Error::KeyRefused(_))
            if has_outline(&tenure.head.lock().await.head.receipts, &info) =>
        {
            Vec::new()
        }
        Err(Error::KeyRefused(_) | Error::Damaged(_)) => {
            vec![Receipt::gap(Gap::Lost, info.last_issued)]
        }
        read => read?,
    };
    Ok(traces_of(tenure, &receipts))
}

fn traces_of(tenure: &Tenure, receipts: &[Receipt]) -> Vec<Trace> {
    let now = tenure.context.bucket.time_of_day();
    receipts.iter().flat_map(|receipt| Trace::of(receipt, now)).collect()
}

/// Looks for an earlier attempt, if this one's key or count allows that there was one.
pub(crate) async fn find_earlier(
    tenure: &Tenure,
    identity: Identity,
    deadline: Instant,
) -> Earlier {
    let hashes = identity.hashes_if_old();
    if hashes.is_empty() {
        return Ok(None);
    }
    if identity.has_own_key() {
        tenure.digesting.has_seen_keys.store(true, Relaxed);
    }
    let found =
        Box::pin(tenure.context.host.until(deadline, trace(tenure, identity, hashes, deadline)));
    found.await.map_err(|_| unavailable("the record of earlier changes could not be read"))?
}

async fn trace(
    tenure: &Tenure,
    identity: Identity,
    hashes: Vec<RequestHash>,
    deadline: Instant,
) -> Earlier {
    let Some(effect) = (LookUp { tenure, hashes }).run(deadline).await? else { return Ok(None) };
    let Identity::Keyed { mut key, request, .. } = identity else {
        return Ok(Some(Traced::Effect(effect)));
    };
    let mut first_word = Some(effect);
    if effect == Effect::UNKNOWN {
        // So an encrypted answer leaves it. If that was a refusal, its kind is filed apart.
        key = refusal_alias(key);
        first_word = (LookUp { tenure, hashes: vec![key] }).run(deadline).await?;
    }
    let Some(mut brief) = first_word.and_then(BriefAnswer::begin) else {
        return Ok(Some(Traced::Effect(effect)));
    };
    while let Some(hash) = brief.next_hash(key, request) {
        match (LookUp { tenure, hashes: vec![hash] }).run(deadline).await? {
            Some(word) if brief.push(word) => {}
            Some(_) => return Ok(Some(Traced::Effect(Effect::UNKNOWN))),
            // The rest is filed under the hash of the request that was answered.
            None => return Err(Error::KeyReused),
        }
    }
    let answer = brief.finish(&tenure.name).map(|answer| Traced::Answer(answer.into()));
    Ok(Some(answer.unwrap_or(Traced::Effect(Effect::UNKNOWN))))
}

/// Whether any receipts are missing that would still be on record.
pub(crate) async fn has_gap(tenure: &Tenure) -> Result<bool, Error> {
    let look_up = LookUp { tenure, hashes: Vec::new() };
    let records = tenure.digesting.records();
    Ok(look_up.in_digests(&records.digests).await?.is_some()
        || look_up.in_objects(&records).await?.is_some())
}

/// A record that is lost is taken to have held an attempt whose effect is unknown.
struct LookUp<'a> {
    tenure: &'a Tenure,
    hashes: Vec<RequestHash>,
}

impl LookUp<'_> {
    async fn run(&self, deadline: Instant) -> Found {
        let Tenure { context, digesting, clock, replica, .. } = self.tenure;
        // The sequencer has every receipt that will not have expired by then.
        let may_expire =
            |issued| issued + context.settings.idempotency_window <= clock.age_at(deadline);
        let in_tail = replica.read(|state: &State| {
            let old = state.tail_receipts().take_while(|it| may_expire(it.issued));
            let matching = old.flat_map(Receipt::changes).filter(|it| self.hashes.contains(&it.0));
            matching.map(|it| it.1).reduce(Effect::or)
        })?;
        let records = digesting.records();
        let in_objects = async {
            if may_expire(Default::default()) { self.in_objects(&records).await } else { Ok(None) }
        };
        let (in_objects, in_digests) =
            futures::try_join!(in_objects, self.in_digests(&records.digests))?;
        Ok([in_tail, in_objects, in_digests].into_iter().flatten().reduce(Effect::or))
    }

    async fn in_objects(&self, records: &Records) -> Found {
        let objects = || records.undigested.values();
        let read = |(info, held): (ReceiptsInfo, HeldTraces)| async move {
            let read =
                async || read_traces(self.tenure, info).await.map(|it| hold(self.tenure, it));
            held.get_or_try_init(read).await.map(drop)
        };
        let unread = Vec::from_iter(objects().filter(|(_, held)| !held.initialized()).cloned());
        stream::iter(unread).map(read).buffered(CONCURRENT_READS).try_collect::<()>().await?;
        let found = objects().filter_map(|(_, held)| held.get()).filter_map(|(traces, _)| {
            let own = self.hashes.iter().find_map(|hash| traces.effect_of(*hash));
            traces.effect_of(GAP).or(own)
        });
        Ok(found.reduce(Effect::or))
    }

    async fn in_digests(&self, digests: &Digests) -> Found {
        let now = self.tenure.context.bucket.time_of_day();
        if digests.gap_until > Some(now) {
            return Ok(Some(Effect::UNKNOWN));
        }
        let early = self.tenure.early_receipts.lock().clone();
        OptionFuture::from(early.map(EarlyReceipts::await_digests)).await;
        let with_hashes = |info| self.hashes.iter().map(move |hash| (info, *hash));
        let wanted = Vec::from_iter(digests.current(now).into_iter().flat_map(with_hashes));
        let reads = stream::iter(wanted).map(|(info, hash)| self.in_digest(info, hash, now));
        let found: Vec<_> = reads.buffered(CONCURRENT_READS).try_collect().await?;
        Ok(found.into_iter().flatten().reduce(Effect::or))
    }

    async fn in_digest(&self, info: DigestInfo, hash: RequestHash, now: i64) -> Found {
        let (Tenure { context, digesting, .. }, key) = (self.tenure, info.block_for(hash));
        if let Some(block) = context.cache.kept_block(key) {
            return Ok(effect_in(&block, hash, now));
        }
        let _turn = digesting.turns.acquire().await;
        let block = match info.read_block(&context.bucket, key).await {
            Err(Error::Damaged(_)) => return Ok(Some(Effect::UNKNOWN)),
            read => read?,
        };
        context.cache.keep_block(key, block.clone());
        Ok(effect_in(&block, hash, now))
    }
}

fn hold(tenure: &Tenure, traces: Vec<Trace>) -> (Traces, Reservation) {
    let memory = tenure.context.memory.reserve(Pool::Receipts, Tenant::NOBODY);
    memory.inherit((traces.len() * TRACE_BYTES) as u64);
    (Traces::new(traces, tenure.context.bucket.time_of_day()), memory)
}
