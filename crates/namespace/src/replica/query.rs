//! Answering from a snapshot: queries and metadata.
//!
//! A request loads one snapshot, and uses it to the end. When it is warm, nothing
//! here waits for the bucket.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use freshet_governor::Stage;
use freshet_host::{Account, Instant, Lane};
use freshet_model::request::QueryRequest;
use freshet_model::{
    Answer, Error, Metadata, Notes, Phase, Profile, Query, QueryOutcome, Selected, Stamps,
};
use freshet_search::{Profiler, Search, Snapshot, check_text_is_indexed};

use super::Replica;
use super::audit::{self, Served};
use super::planning::{bind, lane_for, plan};
use super::shared_scan::{has_large_tail, is_worth_sharing, may_share};
use super::subqueries::fill_here;
use super::summary::Summary;
use super::together::{Found, Together};
use super::work::Site;
use crate::failure::Failure;
use crate::loader::{Loader, MAX_SIDE_BY_SIDE};
use crate::state::{Live, State};
use freshet_storage::errors::not_found;

/// For a proof, to a long query whose deadline has passed.
const TIME_TO_LOOK_AGAIN: Duration = Duration::from_secs(2);

/// A way of knowing that a replica holds every write that any client has been told of.
pub trait Freshness: Sync {
    /// Applies `look` to a state of `replica` that was the newest at some moment during the call.
    fn read<T: Send>(
        &self,
        replica: &Replica,
        deadline: Instant,
        look: fn(&State) -> T,
    ) -> impl Future<Output = Result<T, Failure>> + Send;
}

impl Replica {
    /// Answers one query or several from one fresh snapshot. `was_cold` says that the request had
    /// to wait for the namespace to open.
    pub async fn query(
        self: &Arc<Self>,
        freshness: &impl Freshness,
        deadline: Instant,
        request: &QueryRequest,
        was_cold: bool,
    ) -> Result<QueryOutcome, Failure> {
        let live = self.fresh(freshness, deadline).await?;
        let queries = bind(&self.context, request, &live.snapshot).await?;
        self.answer(freshness, deadline, live, request, queries, was_cold).await
    }

    /// Answers `queries`, which are bound from `request`. The caller vouches for `snapshot`.
    pub(crate) async fn answer<'a>(
        self: &'a Arc<Self>,
        freshness: &impl Freshness,
        deadline: Instant,
        live: Live,
        request: &QueryRequest,
        mut queries: Vec<Query>,
        was_cold: bool,
    ) -> Result<QueryOutcome, Failure> {
        self.check_hold(request, &live)?;
        let Live { snapshot, updated_at, .. } = live;
        let mut loader = Loader::for_query(&self.context, &self.name, self.cache.clone());
        let _hold = self.context.holds.for_query(&snapshot);
        self.note_query();
        queries.iter().try_for_each(|query| check_text_is_indexed(&snapshot, query))?;
        let mut best_ratio = if was_cold { 0.0 } else { 1.0 };
        let mut notes = Notes::of(request, Profile::default());
        let mut profile = notes.as_mut().and_then(|it| it.profile.as_mut());
        if queries.iter().any(Query::has_subqueries) {
            let filled = Box::pin(fill_here(Site::of(self), &snapshot, &queries)).await;
            let filled = self.unless_collected(freshness, deadline, &snapshot, filled).await?;
            profile.iter_mut().for_each(|it| it.add((Phase::Select, None), filled.tally));
            (queries, best_ratio) = (filled.queries, filled.cache_hit_ratio.min(best_ratio));
        }
        let searched = &snapshot;
        let search = |mut loader: Loader<'a>, index: usize, query: Query| async move {
            let (answer, served) =
                self.search(freshness, deadline, &mut loader, searched, query).await?;
            if let Some(served) = served {
                audit::consider(self, searched, &request.0[index], served);
            }
            Account::note_step();
            Ok::<_, Failure>((answer, loader))
        };
        let answers = if let Some(profile) = profile {
            let found = self.search_profiled(&mut loader, searched, queries, profile);
            self.unless_collected(freshness, deadline, searched, Box::pin(found).await).await?
        } else if self.may_run_together(searched, &queries) {
            let found = self.search_together(&mut loader, searched, request, queries);
            self.unless_collected(freshness, deadline, searched, Box::pin(found).await).await?
        } else {
            loader.run_each(queries, search).await?
        };
        let cache_hit_ratio = loader.cache_hit_ratio().min(best_ratio);
        Ok(QueryOutcome {
            schema: snapshot.schema().clone(),
            answers,
            size: snapshot.size(),
            cache_hit_ratio,
            stamps: Stamps::One(updated_at),
            lacking: Vec::new(),
            notes,
        })
    }

    /// Whether the namespace, whose documents are `live`, is a legal hold.
    pub(crate) fn is_hold(&self, live: &Live) -> Result<bool, Error> {
        self.read(|state| state.properties.is_hold(live.created_at..=live.updated_at))
    }

    /// A legal hold is missing to a `request` whose token did not name it.
    pub(crate) fn check_hold(&self, request: &QueryRequest, live: &Live) -> Result<(), Error> {
        if request.skips_hold() && self.is_hold(live)? {
            Err(not_found(&self.name))
        } else {
            Ok(())
        }
    }

    /// Describes the namespace, schema included.
    pub async fn metadata(
        &self,
        freshness: &impl Freshness,
        deadline: Instant,
    ) -> Result<Metadata, Failure> {
        let Summary { metadata, .. } = freshness
            .read(self, deadline, Summary::of)
            .await??
            .ok_or_else(|| not_found(&self.name))?;
        Ok(Metadata { recall: self.measurements.measured(&metadata.schema), ..metadata })
    }

    /// Searches only to bring into the cache what `request` is about to need. The answer is thrown
    /// away, so the state need not be fresh.
    pub async fn dry_run<'a>(&'a self, request: &QueryRequest) -> Result<(), Error> {
        if self.is_spread() {
            return Ok(());
        }
        let snapshot = &self.documents()?.into_live(&self.name)?.snapshot;
        let mut loader = Loader::for_dry_run(&self.context, &self.name, self.cache.clone());
        let search = |mut loader: Loader<'a>, _, query: Query| async move {
            check_text_is_indexed(snapshot, &query)?;
            let mut search = plan(&self.context, snapshot.clone(), query, Search::new).await;
            loader.run(Some(Lane::Query), move |reader| search.run(reader)).await?;
            Ok(((), loader))
        };
        let first = Selected::default().next_stage(bind(&self.context, request, snapshot).await?);
        loader.run_each(first.into_queries(), search).await.map(drop)
    }

    /// The documents with every acknowledged write, or an error if the namespace does not exist.
    pub(crate) async fn fresh(
        &self,
        freshness: &impl Freshness,
        deadline: Instant,
    ) -> Result<Live, Failure> {
        let began = self.context.host.now();
        let documents = freshness.read(self, deadline, |state| state.documents.clone()).await?;
        self.check_lease(&documents.encryption(), deadline).await?;
        Account::note(Stage::Freshness, self.context.host.now() - began);
        Ok(documents.into_live(&self.name)?)
    }

    /// Answers `query`. For `ANN` it also says how, for the audits.
    pub(super) async fn search(
        self: &Arc<Self>,
        freshness: &impl Freshness,
        deadline: Instant,
        loader: &mut Loader<'_>,
        snapshot: &Snapshot,
        query: Query,
    ) -> Result<(Answer, Option<Served>), Failure> {
        let _running = self.usage.begin_search();
        let served = audit::served(snapshot, &query);
        let search = plan(&self.context, snapshot.clone(), query, Search::new).await;
        let answer = self.run(loader, snapshot, search).await;
        let (answer, is_approximate) =
            self.unless_collected(freshness, deadline, snapshot, answer).await?;
        Ok((answer, served(is_approximate)))
    }

    /// Runs `search` by itself, unless it turns out to be worth a [shared pass](super::shared_scan).
    async fn run(
        self: &Arc<Self>,
        loader: &mut Loader<'_>,
        snapshot: &Snapshot,
        mut search: Box<Search>,
    ) -> Result<Found, Error> {
        let may_share = has_large_tail(snapshot) && may_share();
        // Without segments a pass has nothing to read, and nothing to do but what it shares.
        if !may_share || snapshot.segments().next().is_some() {
            let (lane, replica, mut held) = (lane_for(search.cost()), self.clone(), Some(search));
            let step = move |reader: &_| {
                replica.usage.timed(&replica.context.host, || {
                    let search = held.as_mut().expect("no step follows the last");
                    if may_share && is_worth_sharing(search)? {
                        return Ok(ControlFlow::Continue(held.take().expect("it is held")));
                    }
                    Ok(ControlFlow::Break((search.run(reader)?, search.is_approximate())))
                })
            };
            search = match loader.run(Some(lane), step).await? {
                ControlFlow::Break(found) => return Ok(found),
                ControlFlow::Continue(search) => search,
            };
        }
        let round = |search, reader| async {
            let (answer, search, reader) = self.scans.run(search, reader).await;
            (answer.map(|answer| (answer, search.is_approximate())), search, reader)
        };
        Box::pin(loader.run_rounds(loader.reader(), search, round)).await
    }

    /// Answers `queries` one after another, so that no time is counted twice.
    async fn search_profiled(
        self: &Arc<Self>,
        loader: &mut Loader<'_>,
        snapshot: &Snapshot,
        queries: Vec<Query>,
        profile: &mut Profile,
    ) -> Result<Vec<Answer>, Error> {
        let (_running, mut answers) = (self.usage.begin_search(), Vec::new());
        for (index, query) in queries.into_iter().enumerate() {
            let mut search = plan(&self.context, snapshot.clone(), query, Search::new).await;
            let mut profiler = Profiler::new(index, self.context.host.stopwatch());
            let (lane, replica) = (lane_for(search.cost()), self.clone());
            let step = move |reader: &_| {
                replica
                    .usage
                    .timed(&replica.context.host, || search.run_profiled(reader, &mut profiler))
            };
            let (answer, steps) = loader.run(Some(lane), step).await?;
            Account::note_step();
            profile.merge(steps);
            answers.push(answer);
        }
        Ok(answers)
    }

    /// From the bucket, each of a few searches needs its own turns and windows.
    fn may_run_together(&self, snapshot: &Snapshot, queries: &[Query]) -> bool {
        (2..=MAX_SIDE_BY_SIDE).contains(&queries.len())
            && !self.cache.lacks_rows()
            && !has_large_tail(snapshot)
    }

    /// Answers `queries`, which are bound from `request`, as one piece of work.
    async fn search_together(
        self: &Arc<Self>,
        loader: &mut Loader<'_>,
        snapshot: &Snapshot,
        request: &QueryRequest,
        queries: Vec<Query>,
    ) -> Result<Vec<Answer>, Error> {
        let _running = self.usage.begin_search();
        let (mut served, mut searches) = (Vec::new(), Vec::new());
        for query in queries {
            served.push(audit::served(snapshot, &query));
            searches.push(plan(&self.context, snapshot.clone(), query, Search::new).await);
        }
        let ((mut together, cost), replica) = (Together::new(searches), self.clone());
        let step =
            move |reader: &_| replica.usage.timed(&replica.context.host, || together.run(reader));
        let found = loader.run(Some(lane_for(cost)), step).await?;
        Account::note_step();
        let audited = found.into_iter().zip(served).zip(request.0.iter());
        let audited = audited.map(|(((answer, is_approximate), served), asked)| {
            if let Some(served) = served(is_approximate) {
                audit::consider(self, snapshot, asked, served);
            }
            answer
        });
        Ok(audited.collect())
    }

    /// The `outcome` of a search of `snapshot`, unless its damage is only that of having been [collected](Self::check_not_collected).
    async fn unless_collected<T>(
        &self,
        freshness: &impl Freshness,
        deadline: Instant,
        snapshot: &Snapshot,
        outcome: Result<T, Error>,
    ) -> Result<T, Error> {
        if matches!(outcome, Err(Error::Damaged(_))) {
            Box::pin(self.check_not_collected(freshness, deadline, snapshot)).await?;
        }
        outcome
    }

    /// Another node's collector knows nothing of a request, and ours waits only so long. So what it
    /// failed to read of `snapshot` is damage only if a fresh state still has those segments.
    pub(crate) async fn check_not_collected(
        &self,
        freshness: &impl Freshness,
        deadline: Instant,
        snapshot: &Snapshot,
    ) -> Result<(), Error> {
        let deadline = deadline.max(self.context.host.now() + TIME_TO_LOOK_AGAIN);
        match freshness.read(self, deadline, |state| state.documents.clone()).await {
            Ok(current) if current.has_segments_of(snapshot) => Ok(()),
            _ => Err(Error::SnapshotLost),
        }
    }
}
