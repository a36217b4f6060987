//! Running jobs. An indexer keeps nothing between them.
//!
//! Folds, small merges and large merges each have their own memory and threads, so one namespace's
//! large merge never holds up another's fresh log.

use std::sync::Arc;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::{Block, BlockKey, ReadError, Reader, envelope};
use freshet_host::{Host, Lane};
use freshet_model::{Changes, Error, Name};
use freshet_search::{Built, SegmentInfo};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Semaphore, oneshot};

use super::job::{Inputs, Job, JobReply, Work};
use crate::failure::{damaged, missing, unavailable, unreachable};
use crate::keys::{self, Part};
use crate::log::read_entries;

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

    pub(crate) async fn run(&self, job: Job) -> Result<Option<SegmentInfo>, Error> {
        let Job { source, target, output, work } = job;
        let (kind, bytes, deadline) =
            (work.kind(), work.input_bytes(), self.host.now() + work.time_limit());
        let class = &self.classes[match work.inputs {
            Inputs::Log { .. } => 0,
            Inputs::Segments(_) if bytes <= SMALL_MERGE_BYTES => 1,
            Inputs::Segments(_) => 2,
        }];
        let units = work.memory_bytes() / MEMORY_UNIT_BYTES + 1;
        let memory =
            class.memory.clone().acquire_many_owned(units.min(class.units.into()) as u32).await;
        let memory = memory.expect("the semaphore is never closed");

        let Work { schema, inputs, keep_tombstones, .. } = work;
        // The memory goes with the computation, which outlasts a caller that hangs up.
        let (built, memory) = match inputs {
            Inputs::Log { positions, .. } => {
                let entries = read_entries(&self.host, &self.bucket, &source, positions).await?;
                let changes: Vec<Changes> =
                    entries.into_iter().map(|entry| entry.changes).collect();
                let fold = move || {
                    (
                        freshet_search::fold(output, &schema, changes, keep_tombstones)
                            .map_err(ReadError::from),
                        memory,
                    )
                };
                self.host.compute(class.lane, fold).await
            }
            Inputs::Segments(inputs) => {
                let reader = self
                    .read_segments(
                        &source,
                        inputs.iter().map(|(info, _)| info.clone()).collect(),
                        class.lane,
                    )
                    .await?;
                let merge = move || {
                    (
                        freshet_search::merge(output, &schema, &inputs, keep_tombstones, &reader),
                        memory,
                    )
                };
                self.host.compute(class.lane, merge).await
            }
        };
        let built = built.map_err(|error: ReadError| damaged(&keys::prefix(&source), error))?;
        let Some(Built { info, bytes }) = built else { return Ok(None) };
        metrics::counter!("freshet_segment_bytes_total", "work" => kind)
            .increment(bytes.len() as u64);

        let (Self { host, bucket, .. }, key) = (self.clone(), Part::Segment(output).key(&target));
        let (sender, stored) = oneshot::channel();
        self.host.detach(async move {
            let mut result = bucket.put(&key, bytes.into()).await.map_err(unreachable);
            drop(memory);
            if host.now() > deadline {
                result = Err(unavailable("the job ran out of time"));
            }
            // An owner that never hears of the segment cannot publish it, and may be done collecting.
            if result.is_err() | sender.send(result).is_err() {
                let _ = bucket.delete(&[key]).await;
            }
        });
        stored.await.map_err(unavailable)?.map(|()| Some(info))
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
            let split = move || Block::split(BlockKey { object: info.object, offset: 0 }, &bytes);
            self.host.compute(lane, split).await.map_err(|error| damaged(&key, error))
        };
        let blocks: Vec<_> =
            stream::iter(segments).map(read).buffered(CONCURRENT_READS).try_concat().await?;
        Ok(Reader::new(Arc::new(blocks.into_iter().collect::<foldhash::HashMap<_, _>>())))
    }
}
