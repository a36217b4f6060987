//! Calls that are safe to repeat: reads, listings, deletes and writes under fresh names.
//!
//! Every call ends in bounded time. Conditional writes are in [`crate::settle`].

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::{Host, Lane};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use parking_lot::Mutex;

use crate::attempts::{Attempts, Kind, NO_REPLY, Unreachable};
use crate::rewrites::RecentSwaps;
use crate::{Doubt, Listed, Object, Precondition, Store, StoreError};

/// A connection carries this in about 20 ms, which is small beside a round trip.
pub const PART_BYTES: u64 = 2 << 20;
/// Parts of one range in flight: enough to fill a network card, and to leave turns for others.
const PARTS_IN_FLIGHT: usize = 64;
/// An upload in parts takes two more round trips, in which one connection carries about this much.
pub(crate) const LARGE_PUT_BYTES: usize = 32 << 20;
/// S3's limit on the keys in one deletion or one page of a listing.
pub(crate) const KEYS_PER_REQUEST: usize = 1000;
const SINGLE_REQUEST_LIMIT: Duration = Duration::from_secs(5);

pub(crate) struct Kinds {
    get: Kind,
    range: Kind,
    download: Kind,
    pub conditional: Kind,
    put: Kind,
    large_put: Kind,
    copy: Kind,
    delete: Kind,
    list: Kind,
}

/// A store with retries, hedging, time limits and metrics. Cheap to clone.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) host: Host,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) kinds: Arc<Kinds>,
    pub(crate) doubt: Doubt,
    pub(crate) recent_swaps: Arc<Mutex<RecentSwaps>>,
}

impl Bucket {
    /// Wraps `store`.
    pub fn new(host: Host, store: Arc<dyn Store>) -> Self {
        let kinds = Kinds {
            get: Kind::urgent("get", 768),
            range: Kind::urgent("range", 2048),
            download: Kind::bulky("download", 384),
            conditional: Kind::urgent("conditional_put", 768),
            put: Kind::urgent("put", 128),
            large_put: Kind::unhedged("large_put", 8, Duration::from_secs(10)),
            copy: Kind::unhedged("copy", 256, Duration::from_secs(10)),
            delete: Kind::unhedged("delete", 64, Duration::from_secs(2)),
            list: Kind::unhedged("list", 64, Duration::from_secs(4)),
        };
        let recent_swaps = Arc::new(Mutex::new(RecentSwaps::new(store.rewrite_interval())));
        Self { host, store, kinds: Arc::new(kinds), doubt: Doubt::default(), recent_swaps }
    }

    /// The same bucket, raising `doubt` whenever one of its PUTs may yet land unobserved.
    pub fn reporting_to(&self, doubt: &Doubt) -> Self {
        Self { doubt: doubt.clone(), ..self.clone() }
    }

    /// See [`Store::location`].
    pub fn location(&self) -> String {
        self.store.location()
    }

    /// The whole object, as of some moment during the call. Hedged.
    pub async fn get(&self, key: &str) -> Result<Option<Object>, Unreachable> {
        let size = AtomicU64::new(0);
        self.call(&self.kinds.get, &size, || self.store.get_announcing(key, &size)).await
    }

    /// As `get`, but exactly one request, with a time limit. It never queues.
    pub async fn get_once(&self, key: &str) -> Result<Option<Object>, Unreachable> {
        counter!("freshet_bucket_requests_total", "kind" => "get_once", "cause" => "first")
            .increment(1);
        let reply = self.host.timeout(SINGLE_REQUEST_LIMIT, self.store.get(key, None)).await;
        reply.unwrap_or_else(|_| Err(StoreError::Failed(NO_REPLY.into()))).map_err(|error| {
            counter!("freshet_bucket_calls_failed_total", "kind" => "get_once").increment(1);
            Unreachable(error.to_string())
        })
    }

    /// Part of an immutable object, cut short at its end. Hedged; a large range is read as
    /// parallel parts.
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unreachable> {
        self.get_range_as(&self.kinds.range, key, range).await
    }

    /// As `get_range`, for filling a cache. It never queues behind the reads of queries, which are
    /// most numerous just when the cache needs filling.
    pub async fn download(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unreachable> {
        self.get_range_as(&self.kinds.download, key, range).await
    }

    async fn get_range_as(
        &self,
        kind: &Kind,
        key: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unreachable> {
        let read = |start: u64| async move {
            let end = range.end.min(start.saturating_add(PART_BYTES));
            let size = AtomicU64::new(end - start);
            let part = self.call(kind, &size, || self.store.get(key, Some(start..end))).await?;
            Ok((end - start, part))
        };
        let starts = (range.start..range.end).step_by(PART_BYTES as usize);
        let mut reads = stream::iter(starts).map(read).buffered(PARTS_IN_FLIGHT);
        let mut parts = Vec::new();
        while let Some((asked_bytes, part)) = reads.try_next().await? {
            let Some(Object { body, .. }) = part else { return Ok(None) };
            let at_end = (body.len() as u64) < asked_bytes;
            parts.push(body);
            if at_end {
                break;
            }
        }
        if parts.len() <= 1 {
            return Ok(Some(parts.pop().unwrap_or_default()));
        }
        Ok(Some(self.host.compute(Lane::Write, move || parts.concat().into()).await))
    }

    /// Stores an object under a fresh name; a large one in parallel parts.
    pub async fn put(&self, key: &str, body: Bytes) -> Result<(), Unreachable> {
        let size = AtomicU64::new(body.len() as u64);
        if body.len() >= LARGE_PUT_BYTES {
            return self
                .call(&self.kinds.large_put, &size, || {
                    self.doubt.watch(self.store.put_large(key, body.clone()))
                })
                .await;
        }
        let attempt = || self.doubt.watch(self.store.put(key, body.clone(), Precondition::None));
        self.call(&self.kinds.put, &size, attempt).await.map(drop)
    }

    /// Has the store copy an immutable object of `bytes` to a fresh name. False if it is absent.
    pub async fn copy(&self, from: &str, to: &str, bytes: u64) -> Result<bool, Unreachable> {
        let attempt = || self.doubt.watch(self.store.copy(from, to));
        self.call(&self.kinds.copy, &AtomicU64::new(bytes), attempt).await
    }

    /// Deletes the keys; absent ones are no error.
    pub async fn delete(&self, keys: &[String]) -> Result<(), Unreachable> {
        for keys in keys.chunks(KEYS_PER_REQUEST) {
            self.call(&self.kinds.delete, &AtomicU64::new(0), || self.store.delete(keys)).await?;
        }
        Ok(())
    }

    /// Up to `limit` (at most 1,000) keys with `prefix` after `after`, in byte order; fewer only
    /// at the end.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, Unreachable> {
        let attempt = || self.store.list(prefix, after, limit.min(KEYS_PER_REQUEST));
        self.call(&self.kinds.list, &AtomicU64::new(0), attempt).await
    }

    /// Repeats `attempt` until one succeeds.
    pub(crate) async fn call<'a, T>(
        &self,
        kind: &Kind,
        bytes: &AtomicU64,
        attempt: impl Fn() -> BoxFuture<'a, Result<T, StoreError>>,
    ) -> Result<T, Unreachable> {
        let mut attempts = Attempts::start(&self.host, kind, bytes, |_| attempt()).await?;
        loop {
            if let Some(output) = attempts.answer().await? {
                return Ok(output);
            }
        }
    }
}
