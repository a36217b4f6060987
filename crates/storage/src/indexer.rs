//! Running jobs. An indexer keeps nothing between them.
//!
//! Folds, small merges and large merges each have their own memory and threads, so one namespace's
//! large merge never holds up another's fresh log.

use std::sync::Arc;

use bytes::Bytes;
use freshet_bucket::{Bucket, Doubt};
use freshet_format::{Block, BlockKey, ObjectId, ReadError, Reader, envelope};
use freshet_host::{Host, Lane};
use freshet_model::{Changes, Error, Name};
use freshet_search::{Built, SegmentInfo};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::errors::{damaged, missing, unreachable, unreadable};
use crate::job::{Done, Inputs, Job, JobReply, Work};
use crate::log::read_entries;
use crate::marker::{last_time_to_put, put_marker, put_while_watched};
use crate::paths::{self, Part};
use crate::position::Epoch;

/// Memory is shared out in units of this, and every job takes at least one.
const MEMORY_UNIT_BYTES: u64 = 1 << 20;

/// Merges up to this size keep the number of segments down, and must not wait for larger ones.
const SMALL_MERGE_BYTES: u64 = 128 << 20;

/// Input segments read at once. Each is read in parallel parts.
const CONCURRENT_READS: usize = 8;

/// Runs jobs for owners. Cheap to clone.
#[derive(Clone)]
pub struct Indexer {
    host: Host,
    bucket: Bucket,
    /// For folds, small merges and large merges.
    classes: Arc<[Class; 3]>,
}

struct Class {
    lane: Lane,
    memory: Arc<Semaphore>,
    units: u32,
}

impl Indexer {
    /// `memory_bytes` bounds the jobs that run at once; one that is larger runs alone in its class.
    pub fn new(host: Host, bucket: Bucket, memory_bytes: u64) -> Self {
        let class = |lane, quarters: u64| {
            let units = (memory_bytes / 4 * quarters / MEMORY_UNIT_BYTES).clamp(1, 1 << 24) as u32;
            Class { lane, memory: Arc::new(Semaphore::new(units as usize)), units }
        };
        let classes = [class(Lane::Write, 1), class(Lane::Query, 1), class(Lane::Background, 2)];
        Self { host, bucket, classes: Arc::new(classes) }
    }

    /// Answers a `Service::Job` call.
    pub async fn handle(&self, body: Bytes) -> Bytes {
        let result = match envelope::decode(&body) {
            Ok(job) => self.run(job).await.map_err(|error| error.to_string()),
            Err(error) => Err(error.to_string()),
        };
        envelope::encode(&JobReply(result))
    }

    /// The owner may be gone by the time of the upload, and we may die straight after it. So a marker
    /// of our own goes first, which leads a sweep to the segment unless the owner hears of it.
    pub async fn run(&self, job: Job) -> Result<Done, Error> {
        let Job { source, target, output, work, watch_period } = job;
        let Self { host, bucket, .. } = self;
        let markers = Mutex::new(Vec::new());
        let mark = || async {
            let sent = host.now();
            let marker = put_marker(host, bucket, &target, Epoch::of(output)).await?;
            markers.lock().push(marker);
            Ok(last_time_to_put(sent, watch_period))
        };
        let ((built, _memory), allowed_until) =
            futures::try_join!(self.build(&source, output, work), mark())?;
        let (doubt, segment) = (Doubt::default(), built.as_ref().map(|built| built.info.clone()));
        if let Some(Built { bytes, .. }) = built {
            let (bucket, key) = (bucket.reporting_to(&doubt), Part::Segment(output).key(&target));
            let put = async { bucket.put(&key, bytes.into()).await.map_err(unreachable) };
            put_while_watched(host, allowed_until, mark, put).await?;
        }
        let markers = if doubt.take() { Vec::new() } else { markers.into_inner() };
        Ok(Done { segment, markers })
    }

    /// The segment, and the share of memory that it still takes up.
    async fn build(
        &self,
        source: &Name,
        output: ObjectId,
        work: Work,
    ) -> Result<(Option<Built>, OwnedSemaphorePermit), Error> {
        let (kind, bytes) = (work.kind(), work.input_bytes());
        let class = &self.classes[match work.inputs {
            Inputs::Log { .. } => 0,
            Inputs::Segments(_) if bytes <= SMALL_MERGE_BYTES => 1,
            Inputs::Segments(_) => 2,
        }];
        let units = work.memory_bytes() / MEMORY_UNIT_BYTES + 1;
        let memory =
            class.memory.clone().acquire_many_owned(units.min(class.units.into()) as u32).await;
        let memory = memory.expect("the semaphore is never closed");

        // A copied segment's contents have an id that is not its name. So do these, so that code
        // which confuses the two fails at once, and not only after a copy.
        let contents = ObjectId(!output.0);
        let Work { schema, inputs, keep_tombstones, .. } = work;
        // The memory goes with the computation, which outlasts a caller that hangs up.
        let (built, memory) = match inputs {
            Inputs::Log { positions, .. } => {
                let entries = read_entries(&self.host, &self.bucket, source, positions).await?;
                let changes: Vec<Changes> =
                    entries.into_iter().map(|entry| entry.changes).collect();
                let fold = move || {
                    (
                        freshet_search::fold(contents, &schema, changes, keep_tombstones)
                            .map_err(ReadError::from),
                        memory,
                    )
                };
                self.host.compute(class.lane, fold).await
            }
            Inputs::Segments(inputs) => {
                let reader = self
                    .read_segments(
                        source,
                        inputs.iter().map(|(info, _)| info.clone()).collect(),
                        class.lane,
                    )
                    .await?;
                let merge = move || {
                    (
                        freshet_search::merge(contents, &schema, &inputs, keep_tombstones, &reader),
                        memory,
                    )
                };
                self.host.compute(class.lane, merge).await
            }
        };
        let built = built.map_err(|error: ReadError| unreadable(&paths::prefix(source), error))?;
        let built = built.map(|Built { info, bytes }| Built {
            info: SegmentInfo { object: output, ..info },
            bytes,
        });
        let built_bytes = built.as_ref().map_or(0, |built| built.bytes.len() as u64);
        metrics::counter!("freshet_segment_bytes_total", "work" => kind).increment(built_bytes);
        Ok((built, memory))
    }

    async fn read_segments(
        &self,
        name: &Name,
        segments: Vec<SegmentInfo>,
        lane: Lane,
    ) -> Result<Reader, Error> {
        let read = |info: SegmentInfo| async move {
            let key = Part::Segment(info.object).key(name);
            let bytes = self.bucket.get_range(&key, 0..info.bytes).await.map_err(unreachable)?;
            let bytes = bytes.ok_or_else(|| missing(&key))?;
            let split = move || Block::split(BlockKey { object: info.contents, offset: 0 }, &bytes);
            self.host.compute(lane, split).await.map_err(|error| damaged(&key, error))
        };
        let blocks: Vec<_> =
            stream::iter(segments).map(read).buffered(CONCURRENT_READS).try_concat().await?;
        Ok(Reader::new(Arc::new(blocks.into_iter().collect::<foldhash::HashMap<_, _>>())))
    }
}
