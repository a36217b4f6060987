//! Answering from a snapshot: queries and metadata.
//!
//! A request loads one snapshot, proves it fresh, and uses it to the end. When it is warm, nothing
//! here waits for the bucket.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::Lane;
use freshet_model::request::QueryRequest;
use freshet_model::{Answer, Error, Metadata, Name, Query, QueryOutcome};
use freshet_search::{Search, Snapshot};
use freshet_storage::errors::unavailable;

use crate::Call;
use crate::context::Context;
use crate::failure::Failure;
use crate::loader::Loader;
use crate::replica::shared_scan::is_worth_sharing;
use crate::tenure::Namespace;

/// A search shorter than this may run where it is, on an async thread.
const BRIEF_SEARCH: Duration = Duration::from_micros(500);

/// Roughly the blocks that a query reads, to turn a count of misses into a ratio.
const TYPICAL_BLOCKS: usize = 16;

impl Namespace {
    /// `opened_for_us` says that the request had to wait for the namespace to open.
    pub async fn query(
        self: &Arc<Self>,
        call: &Call,
        request: &QueryRequest,
        opened_for_us: bool,
    ) -> Result<QueryOutcome, Failure> {
        let snapshot = self.fresh_documents(call.deadline).await?.into_live(&self.name)?.snapshot;
        let mut loader = Loader::for_query(&self.context, &self.name);
        let mut answers = Vec::new();
        for query in request.bind(snapshot.schema())? {
            answers.push(self.search(call, &mut loader, &snapshot, query).await?);
        }
        if opened_for_us || loader.from_bucket > 0 {
            self.start_warming();
        }
        let missed = loader.from_bucket as f64 / (loader.fetched + TYPICAL_BLOCKS) as f64;
        let cache_hit_ratio = if opened_for_us { 0.0 } else { 1.0 - missed };
        Ok(QueryOutcome {
            schema: snapshot.schema().clone(),
            answers,
            size: snapshot.size(),
            cache_hit_ratio,
        })
    }

    pub async fn metadata(&self, call: &Call) -> Result<Metadata, Failure> {
        let (documents, up_to_date) =
            self.read(|state| (state.documents.clone(), state.tail.is_empty()))?;
        self.prove(call.deadline).await?;
        let live = documents.into_live(&self.name)?;
        let (schema, size) = (live.snapshot.schema().clone(), live.snapshot.size());
        Ok(Metadata {
            schema,
            size,
            up_to_date,
            created_at: live.created_at,
            updated_at: live.updated_at,
        })
    }

    /// Runs `search`, and counts its time towards the namespace's load.
    pub fn timed<T>(&self, search: impl FnOnce() -> T) -> T {
        let started = self.context.host.now();
        let output = search();
        self.usage.note_search(self.context.host.now() - started);
        output
    }

    pub async fn search(
        self: &Arc<Self>,
        call: &Call,
        loader: &mut Loader<'_>,
        snapshot: &Snapshot,
        query: Query,
    ) -> Result<Answer, Failure> {
        let mut search = plan(&self.context, snapshot.clone(), query).await;
        let answer = if is_worth_sharing(snapshot) {
            let round = |search, reader| self.run_shared(search, reader);
            Box::pin(loader.run_rounds(self.context.cache.reader(), search, round)).await
        } else {
            let lane = if search.cost() > BRIEF_SEARCH { Lane::Query } else { Lane::Brief };
            let namespace = self.clone();
            loader.run(Some(lane), move |reader| namespace.timed(|| search.run(reader))).await
        };
        match answer {
            // A query that outlasts the grace period finds its segments collected. That is no damage.
            Err(Error::Damaged(_))
                if !self.fresh_documents(call.deadline).await?.has_segments_of(snapshot) =>
            {
                Err(unavailable("the query outlasted its snapshot").into())
            }
            answer => Ok(answer?),
        }
    }
}

/// Searches `snapshot` only to bring into the cache what `request` is about to need.
pub async fn rehearse(
    context: &Context,
    name: &Name,
    snapshot: Snapshot,
    request: &QueryRequest,
) -> Result<(), Error> {
    let mut loader = Loader::for_query(context, name);
    for query in request.bind(snapshot.schema())? {
        let mut search = plan(context, snapshot.clone(), query).await;
        loader.run(Some(Lane::Query), move |reader| search.run(reader)).await?;
    }
    Ok(())
}

/// Planning a very long filter where it is would hold up every task on that async thread.
async fn plan(context: &Context, snapshot: Snapshot, query: Query) -> Search {
    if Search::planning_cost(&query) <= BRIEF_SEARCH {
        return Search::new(snapshot, query);
    }
    Box::pin(context.host.compute(Lane::Query, move || Search::new(snapshot, query))).await
}
