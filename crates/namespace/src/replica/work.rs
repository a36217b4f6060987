//! One task on one part, done on this node.

use std::sync::Arc;
use std::time::Duration;

use freshet_cache::NamespaceCache;
use freshet_format::{Block, BlockKey, ReadError, Reader};
use freshet_host::{Account, Host, Lane};
use freshet_model::{Error, Name, Output, Projection, Query, Schema};
use freshet_search::{
    Bound, Counting, PartSearch, Profiler, Proximity, Search, Seat, Shortlist, Snapshot, Statistics,
};
use freshet_storage::errors::unavailable;
use parking_lot::Mutex;

use super::planning::{lane_for, plan};
use super::{Replica, Usage};
use crate::context::Context;
use crate::loader::Loader;
use crate::pins::MAX_UNCHARGED_BYTES;
use crate::task::{Found, Task};

/// Decoding or merging more than this is done in the query lane.
pub(crate) const MAX_INLINE_BYTES: u64 = 32 << 10;

/// One namespace on this node, which need not have a replica of it.
#[derive(Clone, Copy)]
pub(crate) struct Site<'a> {
    pub context: &'a Context,
    pub name: &'a Name,
    pub cache: &'a NamespaceCache,
    pub usage: &'a Arc<Usage>,
    /// Whether the request that it works for asks for a profile.
    pub is_profiled: bool,
}

/// What a part's earlier tasks have found.
#[derive(Default)]
pub(crate) struct Kept {
    pub shortlists: Vec<Shortlist>,
    /// What the last task had to fetch. The next needs much the same: the lists that were counted, or
    /// the rows whose ids were read.
    pub blocks: Vec<(BlockKey, Block)>,
}

/// One task in progress.
struct Run<'a> {
    site: Site<'a>,
    kept: &'a Mutex<Kept>,
    snapshot: Snapshot,
    loader: Loader<'a>,
    blocks: Vec<(BlockKey, Block)>,
}

impl Kept {
    pub(crate) fn resident_bytes(&self) -> u64 {
        let blocks = self.blocks.iter().map(|(_, block)| block.len() as u64);
        self.shortlists.iter().map(Shortlist::resident_bytes).chain(blocks).sum()
    }
}

impl<'a> Site<'a> {
    pub(crate) fn of(replica: &'a Replica) -> Self {
        let (context, name) = (replica.context(), replica.name());
        Self { context, name, cache: replica.cache(), usage: replica.usage(), is_profiled: false }
    }

    /// Does `task`, and also gives the share of the blocks that did not come from the bucket.
    pub(crate) async fn perform(
        self,
        snapshot: Snapshot,
        kept: &Mutex<Kept>,
        queries: Vec<Query>,
        task: &Task,
    ) -> Result<(Found, f64), Error> {
        let _running = self.usage.begin_search();
        // If the part has another holder, it is searched here because that one has failed.
        let loader =
            Loader::for_query(self.context, self.name, self.cache.clone()).without_holders();
        let blocks = kept.lock().blocks.clone();
        let mut run = Run { site: self, kept, snapshot, loader, blocks };
        let found = run.perform(task, queries).await;
        kept.lock().blocks = run.blocks;
        Ok((found?, run.loader.cache_hit_ratio()))
    }
}

impl Run<'_> {
    async fn perform(&mut self, task: &Task, queries: Vec<Query>) -> Result<Found, Error> {
        if let Some(statistics) = task.statistics() {
            let other_words = || unavailable("two nodes divide the query into different words");
            self.snapshot = statistics.apply(&self.snapshot, &queries).ok_or_else(other_words)?;
        }
        let (kept, snapshot) = (self.kept, self.snapshot.clone());
        match task {
            Task::CountOrSearch(_) if Statistics::are_needed_by(&queries) => {
                let mut counting = Counting::new(snapshot, &queries);
                let counted = self.compute(counting.cost(), move |reader| counting.run(reader));
                counted.await.map(Found::Statistics)
            }
            Task::CountOrSearch(seats) | Task::Search(seats, _) => {
                self.search(queries, seats, &[]).await
            }
            Task::SearchWithin(seats, bounds, _) => self.search(queries, seats, bounds).await,
            Task::Locate => {
                let proximity = Proximity::new(snapshot, &queries);
                let located = self.compute(Duration::ZERO, move |reader| proximity.run(reader));
                located.await.map(Found::Distance)
            }
            Task::Fetch(positions, _) => {
                let search = |query: usize, positions: &[u32], projection| {
                    Some(kept.lock().shortlists.get(query)?.fetch(
                        snapshot.clone(),
                        positions,
                        projection,
                    ))
                };
                self.read(queries, positions, search).await
            }
            Task::Read(ids, _) => {
                let search = |_, ids: &[_], projection| {
                    Some(Shortlist::fetch_by_id(snapshot.clone(), ids.iter(), projection))
                };
                self.read(queries, ids, search).await
            }
        }
    }

    async fn search(
        &mut self,
        queries: Vec<Query>,
        seats: &[Seat],
        bounds: &[Option<Bound>],
    ) -> Result<Found, Error> {
        let (mut partials, mut shortlists) = (Vec::new(), Vec::new());
        for (index, (query, &seat)) in queries.into_iter().zip(seats).enumerate() {
            let (snapshot, bound) = (self.snapshot.clone(), bounds.get(index).copied());
            let Site { context, is_profiled, .. } = self.site;
            let profiler = is_profiled.then(|| Profiler::new(index, context.host.stopwatch()));
            let new = move |snapshot, query| {
                let search = PartSearch::new(snapshot, query, seat).profiled(profiler);
                bound.into_iter().fold(search, PartSearch::within)
            };
            let mut search = plan(context, snapshot, query, new).await;
            let (partial, shortlist) =
                self.compute(search.cost(), move |reader| search.run(reader)).await?;
            partials.push(partial);
            shortlists.push(shortlist);
        }
        self.kept.lock().shortlists = shortlists;
        Ok(Found::Partials(partials))
    }

    /// Reads each query's `winners`, with the `search` that finds them.
    async fn read<W>(
        &mut self,
        queries: Vec<Query>,
        winners: &[Vec<W>],
        search: impl Fn(usize, &[W], Projection) -> Option<Search>,
    ) -> Result<Found, Error> {
        let mut rows = vec![Vec::new(); queries.len()];
        for (index, (query, winners)) in queries.into_iter().zip(winners).enumerate() {
            let (Output::Rows { projection, .. }, [_, ..]) = (query.output, &winners[..]) else {
                continue;
            };
            let mut search =
                Box::new(search(index, winners, projection).ok_or(Error::SnapshotLost)?);
            let answer = self.compute(search.cost(), move |reader| search.run(reader)).await?;
            rows[index] = answer.into_rows();
        }
        Ok(Found::Rows(rows))
    }

    /// Runs `step` to its end, with the blocks at hand that earlier ones have fetched.
    async fn compute<T: Send + 'static>(
        &mut self,
        cost: Duration,
        mut step: impl FnMut(&Reader) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let (host, usage) = (self.site.context.host.clone(), self.site.usage.clone());
        let mut blocks = std::mem::take(&mut self.blocks);
        let step = move |reader: &Reader| {
            reader.pin(std::mem::take(&mut blocks));
            let output = usage.timed(&host, || step(reader))?;
            let are_few = reader.pinned_bytes() <= MAX_UNCHARGED_BYTES;
            Ok((output, if are_few { reader.pinned() } else { Vec::new() }))
        };
        let output;
        (output, self.blocks) = self.loader.run(Some(lane_for(cost)), step).await?;
        Account::note_step();
        Ok(output)
    }
}

/// Does `work` on so many `bytes`: here if that is quick, and otherwise in the query lane.
pub(crate) async fn sized<T: Send + 'static>(
    host: &Host,
    bytes: u64,
    (queries, snapshot): (&[Query], &Snapshot),
    work: impl FnOnce(&[Query], &Schema) -> T + Send + 'static,
) -> T {
    if bytes <= MAX_INLINE_BYTES {
        return work(queries, snapshot.schema());
    }
    let (queries, schema) = (queries.to_vec(), snapshot.schema().clone());
    host.compute(Lane::Query, move || work(&queries, &schema)).await
}

pub(crate) fn unusable() -> Error {
    unavailable("the reply for one part of the namespace does not fit the query")
}
