//! What all of a cache's namespaces share: the three tiers, and the bounds on bytes between them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::Damaged;
use freshet_host::{Host, Lane};
use metrics::counter;

use crate::budget::{Budget, Shares};
use crate::disk::{Disk, DiskTier};
use crate::fetched::FetchError;
use crate::memory::Memory;
use crate::part::length;

/// Checking and copying this much takes about as long as handing it to another thread and back.
const INLINE_BYTES: u64 = 512 << 10;

/// Fewer than the bucket allows in flight. An excess of queries then waits here, where it can change
/// to a faster tier, and does not hold up the opening of namespaces.
const MAX_RECORD_REQUESTS: u64 = 1792;

/// The keys under which the bucket has had a segment, the latest first. There is more than one
/// only if a namespace was given a copy of the same segment twice.
pub(crate) type Keys = Arc<[Arc<str>]>;

#[derive(Clone, Copy)]
pub(crate) enum ReadFor {
    Request,
    Fill,
}

pub(crate) struct Tiers {
    pub host: Host,
    bucket: Bucket,
    pub disk: DiskTier,
    pub memory: Memory,
    // Apart, so that a read from disk never waits for the bucket, nor a query for a download.
    pub bucket_reads: Budget,
    pub disk_reads: Budget,
    /// Counts requests, not bytes.
    pub record_requests: Budget,
    pub filling: Budget,
}

impl Tiers {
    pub(crate) fn new(
        host: Host,
        bucket: Bucket,
        memory_bytes: u64,
        disk: Option<Arc<dyn Disk>>,
    ) -> Self {
        let shares = Shares::of(memory_bytes);
        Self {
            disk: DiskTier::new(host.clone(), disk),
            host,
            bucket,
            memory: Memory::new(shares.blocks),
            bucket_reads: Budget::new(shares.bucket_reads),
            disk_reads: Budget::new(shares.disk_reads),
            record_requests: Budget::new(MAX_RECORD_REQUESTS),
            filling: Budget::new(shares.filling),
        }
    }

    /// Exactly `range` of a segment, not yet verified, and the key that it was found under.
    pub(crate) async fn read_bucket(
        &self,
        reader: ReadFor,
        keys: &Keys,
        range: Range<u64>,
    ) -> Result<(Arc<str>, Bytes), FetchError> {
        for key in keys.iter() {
            let body = match reader {
                ReadFor::Request => self.bucket.get_range(key, range.clone()).await?,
                ReadFor::Fill => self.bucket.download(key, range.clone()).await?,
            };
            let Some(body) = body else { continue };
            if body.len() as u64 != length(&range) {
                return Err(FetchError::Damaged(key.clone(), Damaged::new("truncated object")));
            }
            count_loaded("bucket", body.len() as u64);
            return Ok((key.clone(), body));
        }
        Err(FetchError::Gone(latest(keys)))
    }

    /// As [`Self::process`] for a fill, which no query waits for and so gives way to queries.
    pub(crate) async fn process_in_background<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= INLINE_BYTES { work() } else { self.host.compute(Lane::Background, work).await }
    }

    /// Does `work` on `bytes` bytes, off the async threads unless they are few.
    pub(crate) async fn process<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= INLINE_BYTES { work() } else { self.host.compute(Lane::Write, work).await }
    }
}

pub(crate) fn latest(keys: &Keys) -> Arc<str> {
    keys.first().cloned().unwrap_or_else(|| "of a segment that is not open".into())
}

pub(crate) fn count_loaded(source: &'static str, bytes: u64) {
    counter!("freshet_cache_loaded_bytes_total", "source" => source).increment(bytes);
}
