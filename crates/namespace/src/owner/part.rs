//! A namespace's share in a query whose answer is [merged](freshet_search::Partial) from several.
//!
//! Such a query comes back to a namespace up to three times. All of those [`Task`]s use one snapshot,
//! which was proved fresh when the [`Part`] was made. So later ones need no proof, and can be done even
//! if the namespace has a new owner by then.

use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_format::{Block, BlockKey, ReadError, Reader, packed};
use freshet_host::{Account, Instant};
use freshet_model::request::QueryRequest;
use freshet_model::{Error, Output, Query, Row, Schema};
use freshet_search::{
    Counting, PartSearch, Partial, Seat, Shortlist, Snapshot, Statistics, check_text_is_indexed,
};
use freshet_storage::errors::unavailable;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::loader::Loader;
use crate::owner::tenure::Tenure;
use crate::pins::MAX_UNCHARGED_BYTES;
use crate::replica::{Replica, bind, lane_for, plan};
use crate::state::Live;

/// What a part is asked to do for each of a request's queries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Count the keywords. If there are none, there is nothing to wait for, so search.
    CountOrSearch(Vec<Seat>),
    /// Search, with the statistics of all the parts.
    Search(Vec<Seat>, Arc<Statistics>),
    /// Read the rows at these positions of the last search.
    Fetch(Vec<Vec<u32>>, Arc<Statistics>),
}

/// The result of a [`Task`].
#[derive(Serialize, Deserialize)]
pub enum Found {
    /// The part has no rows, so nothing more need be asked of it.
    Nothing,
    /// The request does not fit the part's own schema. It may fit that of all the parts together.
    NeedsSchema,
    /// The counts of the keywords.
    Statistics(Statistics),
    /// One for each query.
    Partials(Vec<Partial>),
    /// Those of each query, in any order.
    Rows(#[serde(with = "packed")] Vec<Vec<Row>>),
}

/// One fresh snapshot of a namespace, and what earlier tasks have found in it.
pub struct Part {
    replica: Arc<Replica>,
    tenure: Weak<Tenure>,
    live: Live,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    shortlists: Vec<Shortlist>,
    /// What the last task had to fetch. The next needs much the same: the lists that were counted, or
    /// the rows whose ids were read.
    blocks: Vec<(BlockKey, Block)>,
}

/// One task in progress.
struct Run<'a> {
    part: &'a Part,
    snapshot: Snapshot,
    loader: Loader<'a>,
    blocks: Vec<(BlockKey, Block)>,
}

impl Part {
    pub(crate) async fn new(tenure: &Arc<Tenure>, deadline: Instant) -> Result<Self, Failure> {
        let replica = tenure.replica.clone();
        let live = replica.fresh(&**tenure, deadline).await?;
        replica.cache().note_query();
        Ok(Self { replica, tenure: Arc::downgrade(tenure), live, kept: Mutex::default() })
    }

    /// Its snapshot.
    pub fn live(&self) -> &Live {
        &self.live
    }

    /// Does `task`, and also gives the share of the blocks that did not come from the bucket. With a
    /// `joint` schema, the attributes that only other parts have are null here. A task may be repeated.
    pub async fn run(
        &self,
        request: &QueryRequest,
        joint: Option<&Schema>,
        task: &Task,
    ) -> Result<(Found, f64), Error> {
        let (context, own) = (self.replica.context(), &self.live.snapshot);
        if own.size().rows == 0 {
            return Ok((Found::Nothing, 1.0));
        }
        let extend = |joint| own.with_schema(Arc::new(own.schema().extended_to(joint)));
        let snapshot = joint.map_or_else(|| own.clone(), extend);
        let queries = match bind(context, request, &snapshot).await {
            Err(Error::Invalid(_)) if joint.is_none() => return Ok((Found::NeedsSchema, 1.0)),
            bound => bound?,
        };
        queries.iter().try_for_each(|query| check_text_is_indexed(&snapshot, query))?;

        let _hold = context.holds.for_query(own);
        let _running = self.replica.usage().begin_search();
        let loader = Loader::for_query(context, self.replica.name(), self.replica.cache().clone());
        let blocks = self.kept.lock().blocks.clone();
        let mut run = Run { part: self, snapshot, loader, blocks };
        let found = run.perform(task, queries).await;
        if matches!(found, Err(Error::Damaged(_))) {
            let tenure = self.tenure.upgrade().ok_or(Error::SnapshotLost)?;
            self.replica.check_not_collected(&*tenure, context.host.now(), own).await?;
        }
        self.kept.lock().blocks = run.blocks;
        Ok((found?, run.loader.cache_hit_ratio()))
    }

    /// Roughly the memory that it keeps between tasks, beside its snapshot.
    pub fn resident_bytes(&self) -> u64 {
        let Kept { shortlists, blocks } = &*self.kept.lock();
        let blocks = blocks.iter().map(|(_, block)| block.len() as u64);
        size_of::<Self>() as u64
            + shortlists.iter().map(Shortlist::resident_bytes).chain(blocks).sum::<u64>()
    }

    /// Frees what it keeps only to save time.
    pub fn forget_blocks(&self) {
        self.kept.lock().blocks = Vec::new();
    }
}

impl Run<'_> {
    async fn perform(&mut self, task: &Task, queries: Vec<Query>) -> Result<Found, Error> {
        if let Task::Search(_, statistics) | Task::Fetch(_, statistics) = task {
            let other_words = || unavailable("two nodes divide the query into different words");
            self.snapshot = statistics.apply(&self.snapshot, &queries).ok_or_else(other_words)?;
        }
        match task {
            Task::CountOrSearch(_) if Statistics::are_needed_by(&queries) => {
                let mut counting = Counting::new(self.snapshot.clone(), &queries);
                let counted = self.compute(counting.cost(), move |reader| counting.run(reader));
                counted.await.map(Found::Statistics)
            }
            Task::CountOrSearch(seats) | Task::Search(seats, _) => {
                self.search(queries, seats).await
            }
            Task::Fetch(positions, _) => self.fetch(queries, positions).await,
        }
    }

    async fn search(&mut self, queries: Vec<Query>, seats: &[Seat]) -> Result<Found, Error> {
        let (mut partials, mut shortlists) = (Vec::new(), Vec::new());
        for (query, &seat) in queries.into_iter().zip(seats) {
            let snapshot = self.snapshot.clone();
            let new = move |snapshot, query| PartSearch::new(snapshot, query, seat);
            let mut search = plan(self.part.replica.context(), snapshot, query, new).await;
            let (partial, shortlist) =
                self.compute(search.cost(), move |reader| search.run(reader)).await?;
            partials.push(partial);
            shortlists.push(shortlist);
        }
        self.part.kept.lock().shortlists = shortlists;
        Ok(Found::Partials(partials))
    }

    async fn fetch(&mut self, queries: Vec<Query>, positions: &[Vec<u32>]) -> Result<Found, Error> {
        let mut rows = vec![Vec::new(); queries.len()];
        for (index, (query, positions)) in queries.into_iter().zip(positions).enumerate() {
            let (Output::Rows { projection, .. }, [_, ..]) = (query.output, &positions[..]) else {
                continue;
            };
            let fetch = |it: &Shortlist| it.fetch(self.snapshot.clone(), positions, projection);
            let search = self.part.kept.lock().shortlists.get(index).map(fetch);
            let mut search = Box::new(search.ok_or(Error::SnapshotLost)?);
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
        let (replica, mut blocks) = (self.part.replica.clone(), std::mem::take(&mut self.blocks));
        let step = move |reader: &Reader| {
            reader.pin(std::mem::take(&mut blocks));
            let output = replica.usage().timed(&replica.context().host, || step(reader))?;
            let are_few = reader.pinned_bytes() <= MAX_UNCHARGED_BYTES;
            Ok((output, if are_few { reader.pinned() } else { Vec::new() }))
        };
        let output;
        (output, self.blocks) = self.loader.run(Some(lane_for(cost)), step).await?;
        Account::note_step();
        Ok(output)
    }
}
