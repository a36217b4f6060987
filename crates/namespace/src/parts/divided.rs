//! A query on a spread namespace, at the replica that coordinates it.
//!
//! The replica takes one fresh snapshot and divides it by holder, keeping the tail and the small segments.
//! Each segment is in exactly one part, and each part gives exactly one result: its holder's, or else
//! that of a search here, from the bucket. So no row is missed or counted twice, whatever moves meanwhile.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Rpc, Wire};
use freshet_host::{Account, Host, Lane, Share, planted};
use freshet_model::request::QueryRequest;
use freshet_model::{Answer, Error, Id, Query, QueryOutcome, Row, Schema};
use freshet_search::{Hit, Merged, Partial, Seat, Snapshot, Statistics, check_text_is_indexed};
use freshet_storage::errors::unavailable;
use futures::future::{Either, select, try_join, try_join_all};
use parking_lot::Mutex;

use super::work::Site;
use crate::call::{Call, QueryText};
use crate::context::Context;
use crate::failure::Failure;
use crate::replica::{Freshness, Replica, bind, consider_part};
use crate::spread::Spread;
use crate::spread::layout::Layout;
use crate::spread::messages::{PartCall, PartReply};
use crate::state::Live;
use crate::task::{Found, Task};

/// A part is searched here too if its holder has answered nothing, not even a ping, for this long,
const MAX_SILENCE: Duration = Duration::from_millis(700);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// or has taken several times as long as grouping all of its rows would.
const MIN_PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_NANOS_PER_ROW: u64 = 250;
/// Decoding or merging more than this is done in the query lane.
const MAX_INLINE_BYTES: u64 = 32 << 10;

/// What one part has found, and the share of its blocks that did not come from the bucket.
type Outcome = Result<(Found, f64), Error>;

/// One query's use of a spread namespace. To its caller, that is one part.
pub(crate) struct Divided {
    spread: Arc<Spread>,
    /// These two are fixed, so that all of its tasks number the parts alike.
    layout: Arc<Layout>,
    me: Option<Incarnation>,
    text: QueryText,
    /// For each query, the part and the id of each row that the last search gave.
    origins: Mutex<Vec<Vec<(u32, Id)>>>,
}

/// As [`Replica::query`], whether or not the namespace is spread.
pub(crate) async fn query(
    replica: &Arc<Replica>,
    freshness: &impl Freshness,
    call: &Call,
    request: &QueryRequest,
    was_cold: bool,
) -> Result<QueryOutcome, Failure> {
    match Divided::of(replica, call) {
        None => replica.query(freshness, call.deadline, request, was_cold).await,
        Some(divided) => Box::pin(divided.query(replica, freshness, call, request, was_cold)).await,
    }
}

impl Divided {
    /// `None` unless the namespace is spread.
    pub(crate) fn of(replica: &Replica, call: &Call) -> Option<Box<Self>> {
        let spread = replica.context().spreads.get(replica.name())?;
        let layout = Some(spread.layout()).filter(|layout| layout.has_holders())?;
        let (me, text) = (replica.context().cluster.view().me, call.text.clone());
        Some(Box::new(Self { spread, layout, me, text, origins: Mutex::default() }))
    }

    /// Roughly the memory that it keeps between tasks.
    pub(crate) fn resident_bytes(&self) -> u64 {
        let bytes = |origin: &(u32, Id)| size_of_val(origin) as u64 + origin.1.0.logical_bytes();
        self.text.body.len() as u64 + self.origins.lock().iter().flatten().map(bytes).sum::<u64>()
    }

    async fn query(
        &self,
        replica: &Arc<Replica>,
        freshness: &impl Freshness,
        call: &Call,
        request: &QueryRequest,
        was_cold: bool,
    ) -> Result<QueryOutcome, Failure> {
        let Live { snapshot, updated_at, .. } = replica.fresh(freshness, call.deadline).await?;
        let queries = bind(replica.context(), request, &snapshot).await?;
        let _hold = replica.context().holds.for_query(&snapshot);
        replica.cache().note_query();
        queries.iter().try_for_each(|query| check_text_is_indexed(&snapshot, query))?;
        let answers = self.answer(Site::of(replica), &snapshot, &queries).await;
        if matches!(answers, Err(Error::Damaged(_))) {
            replica.check_not_collected(freshness, call.deadline, &snapshot).await?;
        }
        let (answers, ratio) = answers?;
        let (own, _) = self.divide(&snapshot);
        request
            .0
            .iter()
            .zip(&queries)
            .for_each(|(asked, query)| consider_part(replica, &own, asked, query));
        let (schema, size) = (snapshot.schema().clone(), snapshot.size());
        let cache_hit_ratio = if was_cold { 0.0 } else { ratio };
        Ok(QueryOutcome { schema, answers, size, cache_hit_ratio, updated_at })
    }

    /// Counts the keywords if there are any, searches, and reads the winners.
    async fn answer(
        &self,
        site: Site<'_>,
        snapshot: &Snapshot,
        queries: &[Query],
    ) -> Result<(Vec<Answer>, f64), Error> {
        let perform = async |task| self.perform(site, snapshot, queries, &task).await;
        let (seats, mut statistics) = (vec![Seat::default(); queries.len()], Arc::default());
        let (mut found, mut least_ratio) = perform(Task::CountOrSearch(seats.clone())).await?;
        if let Found::Statistics(counted) = found {
            statistics = Arc::new(counted);
            let (searched, ratio) = perform(Task::Search(seats, statistics.clone())).await?;
            (found, least_ratio) = (searched, ratio.min(least_ratio));
        }
        let Found::Partials(partials) = found else { return Err(unusable()) };
        let bytes = partials.iter().map(Partial::resident_bytes).sum();
        let finish = |queries: &[Query], schema: &Schema| {
            let each =
                partials.into_iter().zip(queries).map(|(it, query)| it.finish(query, schema));
            each.collect::<Result<Vec<_>, _>>().map_err(|_| unusable())
        };
        let merged = sized(&site.context.host, bytes, (queries, snapshot), finish).await?;

        let winners = merged.iter().zip(queries).map(|(merged, query)| match merged {
            Merged::Hits(hits) if Hit::lacks_attributes(query) => {
                hits.iter().map(|it| it.position).collect()
            }
            _ => Vec::new(),
        });
        let (found, ratio) = perform(Task::Fetch(winners.collect(), statistics)).await?;
        let Found::Rows(rows) = found else { return Err(unusable()) };
        let answers = merged
            .into_iter()
            .zip(queries)
            .zip(rows)
            .map(|((it, query), rows)| complete(it, query, rows));
        Ok((answers.collect::<Result<_, _>>()?, ratio.min(least_ratio)))
    }

    /// Does `task` on every part of `snapshot`, and merges what they find.
    pub(crate) async fn perform(
        &self,
        site: Site<'_>,
        snapshot: &Snapshot,
        queries: &[Query],
        task: &Task,
    ) -> Outcome {
        let _running = site.usage.begin_search();
        let (own, others) = self.divide(snapshot);
        let elsewhere = others.into_iter().zip(1..).filter_map(|((holder, part), number)| {
            Some(self.delegate(site, holder, part, queries, self.task_of(number, task)?))
        });
        let here = async {
            let Some(task) = self.task_of(0, task) else { return Ok(None) };
            site.perform(own, &Mutex::default(), queries.to_vec(), &task).await.map(Some)
        };
        // The calls go first, since a brief search runs on this very thread.
        let (mut all, own) = try_join(try_join_all(Vec::from_iter(elsewhere)), here).await?;
        all.extend(own);

        let ratio = all.iter().map(|(_, ratio)| *ratio).fold(1.0, f64::min);
        let bytes = all.iter().map(|(found, _)| found.resident_bytes()).sum();
        let sum = match task {
            Task::CountOrSearch(_) if Statistics::are_needed_by(queries) => {
                Found::Statistics(Statistics::default())
            }
            Task::CountOrSearch(_) | Task::Search(..) => {
                Found::Partials(queries.iter().map(|_| Partial::default()).collect())
            }
            Task::Fetch(..) | Task::Read(..) => Found::Rows(vec![Vec::new(); queries.len()]),
        };
        let add_all = |queries: &[Query], schema: &Schema| {
            all.into_iter().try_fold(sum, |sum, (found, _)| add(sum, found, queries, schema))
        };
        let mut sum = sized(&site.context.host, bytes, (queries, snapshot), add_all).await?;
        if let (Found::Partials(partials), Task::CountOrSearch(seats) | Task::Search(seats, _)) =
            (&mut sum, task)
        {
            let origins = partials.iter_mut().zip(seats).map(|(it, seat)| it.renumber(seat.number));
            *self.origins.lock() = origins.collect();
        }
        Ok((sum, ratio))
    }

    /// This node's part, and each other holder's.
    fn divide(&self, snapshot: &Snapshot) -> (Snapshot, Vec<(Incarnation, Snapshot)>) {
        snapshot.divide(|info| self.layout.holder(info.contents).filter(|it| Some(*it) != self.me))
    }

    /// The share of `task` that falls to the part with this `number`, if any does.
    fn task_of(&self, number: u32, task: &Task) -> Option<Task> {
        let own = |seats: &[Seat]| seats.iter().map(|seat| Seat { number, ..*seat }).collect();
        Some(match task {
            Task::CountOrSearch(seats) => Task::CountOrSearch(own(seats)),
            Task::Search(seats, statistics) => Task::Search(own(seats), statistics.clone()),
            // By their ids, any node can read the winners, and so no holder keeps anything for a query.
            Task::Fetch(positions, statistics) => {
                let origins = self.origins.lock();
                let ids =
                    Vec::from_iter(positions.iter().zip(&*origins).map(|(positions, origins)| {
                        let won =
                            positions.iter().filter_map(|position| origins.get(*position as usize));
                        Vec::from_iter(
                            won.filter(|(part, _)| *part == number).map(|(_, id)| id.clone()),
                        )
                    }));
                ids.iter()
                    .any(|ids| !ids.is_empty())
                    .then(|| Task::Read(ids, statistics.clone()))?
            }
            Task::Read(..) => task.clone(),
        })
    }

    /// Has `holder` do the task. If it fails or is slow, the task is done here.
    async fn delegate(
        &self,
        site: Site<'_>,
        holder: Incarnation,
        part: Snapshot,
        queries: &[Query],
        task: Task,
    ) -> Outcome {
        let here = |reason: &'static str| {
            metrics::counter!("freshet_spread_fallbacks_total", "holder" => reason).increment(1);
            let mut part = part.clone();
            if planted("lost-part-left-out") {
                part = Snapshot::empty(part.schema().clone());
            }
            let task = &task;
            Box::pin(
                async move { site.perform(part, &Mutex::default(), queries.to_vec(), task).await },
            )
        };
        let asking = pin!(self.ask(site, holder, &part, &task));
        let asking = match select(asking, pin!(until_slow(site.context, holder, &part))).await {
            Either::Left((Some(outcome), _)) => return outcome,
            Either::Left((None, _)) => return here("failed").await,
            Either::Right(((), asking)) => asking,
        };
        match select(asking, here("slow")).await {
            Either::Left((Some(Ok(found)), _)) | Either::Right((Ok(found), _)) => Ok(found),
            Either::Left((_, here)) => here.await,
            Either::Right((failed, asking)) => asking.await.unwrap_or(failed),
        }
    }

    /// `None` if another node might do better.
    async fn ask(
        &self,
        site: Site<'_>,
        holder: Incarnation,
        part: &Snapshot,
        task: &Task,
    ) -> Option<Outcome> {
        let Context { host, cluster, .. } = site.context;
        // The second call builds on no version that the first did.
        for _ in 0..2 {
            let part = self.spread.sent.lock().describe(holder, part, host.random());
            let (version, name, tenant) =
                (part.version, site.name.clone(), Share::current().tenant);
            let call = PartCall { name, tenant, text: self.text.clone(), part, task: task.clone() };
            metrics::counter!("freshet_spread_calls_total").increment(1);
            let body = cluster
                .call(cluster.way_to(holder), PartCall::SERVICE, call.encode())
                .await
                .ok()?;
            let reply = match body.len() as u64 {
                ..=MAX_INLINE_BYTES => PartReply::decode(&body),
                _ => host.compute(Lane::Query, move || PartReply::decode(&body)).await,
            };
            return Some(match reply.ok()? {
                PartReply::Found(found, ratio) => {
                    self.spread.sent.lock().note_arrival(holder, version);
                    Account::note_step();
                    let charged =
                        Account::current().map(|it| it.memory.grow(found.resident_bytes()));
                    charged.transpose().map(|_| (found, ratio)).map_err(Error::from)
                }
                PartReply::UnknownVersion => {
                    self.spread.sent.lock().forget(holder);
                    continue;
                }
                // To read the bucket for every query that a busy holder refuses would only add to the load.
                PartReply::Overloaded(reason, retry_after) => {
                    Err(Error::Overloaded { reason, retry_after })
                }
                PartReply::Invalid(reason) => Err(Error::Invalid(reason)),
                PartReply::TooLarge(reason) => Err(Error::TooLarge(reason)),
                PartReply::Failed => break,
            });
        }
        None
    }
}

/// Ends once `holder` is silent, or has had ample time to search `part`.
async fn until_slow(context: &Context, holder: Incarnation, part: &Snapshot) {
    let Context { host, cluster, .. } = context;
    let asked = host.now();
    let limit =
        asked + MIN_PATIENCE + Duration::from_nanos(part.size().rows * PATIENCE_NANOS_PER_ROW);
    while host.now() < limit.min(cluster.last_heard(holder).max(asked) + MAX_SILENCE) {
        host.sleep(SILENCE_CHECK_INTERVAL).await;
    }
}

/// Does `work` on so many `bytes`: here if that is quick, and otherwise in the query lane.
async fn sized<T: Send + 'static>(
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

fn add(mut sum: Found, found: Found, queries: &[Query], schema: &Schema) -> Result<Found, Error> {
    match (&mut sum, found) {
        (Found::Statistics(ours), Found::Statistics(theirs)) => ours.merge(&theirs),
        (Found::Partials(ours), Found::Partials(theirs)) if ours.len() == theirs.len() => {
            for ((ours, theirs), query) in ours.iter_mut().zip(theirs).zip(queries) {
                ours.merge(theirs, query, schema);
            }
        }
        (Found::Rows(ours), Found::Rows(theirs)) if ours.len() == theirs.len() => {
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.extend(theirs));
        }
        _ => return Err(unusable()),
    }
    Ok(sum)
}

/// Gives each hit its attributes, which are among the `rows`.
fn complete(merged: Merged, query: &Query, rows: Vec<Row>) -> Result<Answer, Error> {
    let hits = match merged {
        Merged::Hits(hits) => hits,
        Merged::Answer(answer) => return Ok(answer),
    };
    let mut rows = BTreeMap::from_iter(rows.into_iter().map(|row| (row.document.id.clone(), row)));
    let rows = hits.into_iter().map(|hit| hit.into_row(query, |id| rows.remove(&id)));
    rows.collect::<Option<_>>().map(Answer::Rows).ok_or_else(unusable)
}

fn unusable() -> Error {
    unavailable("the reply for one part of the namespace does not fit the query")
}
