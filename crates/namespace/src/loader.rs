//! The async shell around synchronous work on segments: run it, fetch what it lacked, run it again.

use std::sync::Arc;

use freshet_cache::Fetched;
use freshet_format::{BlockRef, ReadError, Reader};
use freshet_host::Lane;
use freshet_model::{Error, Name};
use freshet_search::{Purpose, Segment, SegmentInfo, ranges_to_open};
use freshet_storage::errors::{damaged, unreadable};
use freshet_storage::paths::{self, Part};
use futures::future::try_join_all;

use crate::context::Context;
use crate::failure::fetch_failed;
use crate::pins::Charge;

/// Every round fetches something new, so only a scan of terabytes could come near this.
const MAX_ROUNDS: usize = 1 << 20;

/// Reads one namespace's blocks for one task.
pub(crate) struct Loader<'a> {
    context: &'a Context,
    name: &'a Name,
    is_query: bool,
    /// Blocks that were not in memory.
    pub fetched: usize,
    /// Those that were not on disk either.
    pub from_bucket: usize,
}

impl<'a> Loader<'a> {
    pub fn new(context: &'a Context, name: &'a Name) -> Self {
        Self { context, name, is_query: false, fetched: 0, from_bucket: 0 }
    }

    /// A loader that waits its turn for memory, since nothing else bounds the number of queries.
    pub fn for_query(context: &'a Context, name: &'a Name) -> Self {
        Self { is_query: true, ..Self::new(context, name) }
    }

    /// A reader over what is in memory, for [`Self::run_rounds`].
    pub fn reader(&self) -> Reader {
        self.context.cache.reader()
    }

    /// Runs `step` until it lacks no block: on `lane`, or with `None` on this thread.
    pub async fn run<T: Send + 'static>(
        &mut self,
        lane: Option<Lane>,
        step: impl FnMut(&Reader) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        self.run_with(self.context.cache.reader(), lane, step).await
    }

    /// Opens segments in one round trip, then runs `step` on them with their fronts at hand.
    pub async fn open<T: Send + 'static>(
        &mut self,
        segments: &[SegmentInfo],
        purpose: Purpose,
        mut step: impl FnMut(Vec<Arc<Segment>>, &Reader) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let (cache, name) = (&self.context.cache, self.name);
        let ranges = ranges_to_open(segments, purpose, cache.memory_bytes() / 8);
        let fetches = ranges.into_iter().map(|(object, range)| async move {
            let key = Part::Segment(object).key(name);
            cache.fetch_range(&key, object, range).await.map_err(|error| fetch_failed(&key, error))
        });
        let mut reader = cache.reader();
        self.fetch_round(&mut reader, fetches.collect()).await?;
        let segments = segments.to_vec();
        self.run_with(reader, Some(Lane::Write), move |reader| {
            let opened: Vec<_> = segments.iter().map(|info| Segment::open(info, reader)).collect();
            step(opened.into_iter().collect::<Result<_, _>>()?, reader)
        })
        .await
    }

    /// Brings whole segments into the caches, without hurry.
    pub async fn warm(&self, segments: &[Arc<Segment>]) -> Result<(), Error> {
        for segment in segments {
            self.warm_claiming(segment, 0).await?;
        }
        Ok(())
    }

    /// The same for one segment, whose most useful `claimed_bytes` go to memory even if it is full.
    pub async fn warm_claiming(&self, segment: &Segment, claimed_bytes: u64) -> Result<(), Error> {
        let object = segment.info().object;
        let key = Part::Segment(object).key(self.name);
        let (cache, blocks) = (self.context.cache.clone(), segment.blocks());
        let warmed = cache.warm(&key, object, &blocks, claimed_bytes).await;
        warmed.map_err(|error| fetch_failed(&key, error))?;
        self.context.host.compute(Lane::Write, move || cache.shelve(object, &blocks)).await;
        Ok(())
    }

    async fn run_with<T: Send + 'static, S>(
        &mut self,
        reader: Reader,
        lane: Option<Lane>,
        step: S,
    ) -> Result<T, Error>
    where
        S: FnMut(&Reader) -> Result<T, ReadError> + Send + 'static,
    {
        let host = &self.context.host;
        let round = |mut step: S, reader: Reader| async move {
            match lane {
                None => (step(&reader), step, reader),
                Some(lane) => host.compute(lane, move || (step(&reader), step, reader)).await,
            }
        };
        self.run_rounds(reader, step, round).await
    }

    /// Passes `work` and `reader` through `round`, which gives them back, until no block is lacking.
    pub async fn run_rounds<T, W, F: Future<Output = (Result<T, ReadError>, W, Reader)>>(
        &mut self,
        mut reader: Reader,
        mut work: W,
        round: impl Fn(W, Reader) -> F,
    ) -> Result<T, Error> {
        let mut charge = None;
        for _ in 0..MAX_ROUNDS {
            let result;
            (result, work, reader) = round(work, reader).await;
            match result {
                Ok(output) => return Ok(output),
                // Boxed, so that the warm path's future stays small.
                Err(ReadError::Missing) => {
                    reader = Box::pin(self.fetch_missing(reader, &mut charge)).await?
                }
                Err(error) => return Err(unreadable(&paths::prefix(self.name), error)),
            }
        }
        Err(damaged(&paths::prefix(self.name), "a read made no progress"))
    }

    async fn fetch_missing(
        &mut self,
        mut reader: Reader,
        charge: &mut Option<Charge<'a>>,
    ) -> Result<Reader, Error> {
        let (cache, name) = (&self.context.cache, self.name);
        let missing = reader.take_missing();
        reader.return_shelves();
        if self.is_query && charge.is_none() {
            *charge = Some(self.context.pins.admit(&self.context.host).await?);
        }
        if let Some(charge) = charge {
            let wanted_bytes: u64 =
                missing.iter().map(|(_, block)| u64::from(block.payload_bytes)).sum();
            charge.set(reader.pinned_bytes() + wanted_bytes);
        }
        let mut fetches = Vec::new();
        for of_one_object in missing.chunk_by(|a, b| a.0 == b.0) {
            let object = of_one_object[0].0;
            let blocks: Vec<BlockRef> = of_one_object.iter().map(|(_, block)| *block).collect();
            fetches.push(async move {
                let key = Part::Segment(object).key(name);
                cache.fetch(&key, object, &blocks).await.map_err(|error| fetch_failed(&key, error))
            });
        }
        self.fetch_round(&mut reader, fetches).await?;
        Ok(reader)
    }

    /// Runs the fetches side by side, and pins what they bring.
    async fn fetch_round(
        &mut self,
        reader: &mut Reader,
        fetches: Vec<impl Future<Output = Result<Fetched, Error>>>,
    ) -> Result<(), Error> {
        let began = self.context.host.now();
        let fetched = try_join_all(fetches).await?;
        let blocks = || fetched.iter().flat_map(|it| &it.blocks);
        tracing::debug!(
            namespace = %self.name,
            for_query = self.is_query,
            blocks = blocks().count(),
            bytes = blocks().map(|(_, block)| block.len()).sum::<usize>(),
            took = ?self.context.host.now() - began,
            "fetched a round"
        );
        for Fetched { blocks, from_bucket } in fetched {
            self.fetched += blocks.len();
            self.from_bucket += from_bucket;
            reader.pin(blocks);
        }
        Ok(())
    }
}
