//! A client's query to one namespace, which may be spread.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_model::request::QueryRequest;
use freshet_model::{
    Answer, Error, Notes, Phase, Profile, Query, QueryOutcome, Row, Schema, Stamps, Tally,
};
use freshet_search::{Hit, Merged, Partial, Seat, Snapshot, check_text_is_indexed};

use super::divided::Divided;
use crate::call::Call;
use crate::failure::Failure;
use crate::replica::subqueries::Filled;
use crate::replica::work::{Site, sized, unusable};
use crate::replica::{Freshness, Replica, bind, consider_part};
use crate::state::Live;
use crate::task::{Found, Task};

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
        Some(divided) => {
            Box::pin(answer_divided(&divided, replica, freshness, call, request, was_cold)).await
        }
    }
}

async fn answer_divided(
    divided: &Divided,
    replica: &Arc<Replica>,
    freshness: &impl Freshness,
    call: &Call,
    request: &QueryRequest,
    was_cold: bool,
) -> Result<QueryOutcome, Failure> {
    let live = replica.fresh(freshness, call.deadline).await?;
    replica.check_hold(request, &live)?;
    let Live { snapshot, updated_at, .. } = live;
    let queries = bind(replica.context(), request, &snapshot).await?;
    let _hold = replica.context().holds.for_query(&snapshot);
    replica.note_query();
    queries.iter().try_for_each(|query| check_text_is_indexed(&snapshot, query))?;
    let site = Site { is_profiled: request.is_profiled(), ..Site::of(replica) };
    let mut profile = Profile::default();
    let answers = fill_and_take_steps(divided, site, &snapshot, &queries, &mut profile).await;
    if matches!(answers, Err(Error::Damaged(_))) {
        replica.check_not_collected(freshness, call.deadline, &snapshot).await?;
    }
    let (answers, ratio) = answers?;
    let (own, _) = divided.divide(&snapshot);
    for (asked, query) in request.0.iter().zip(&queries) {
        consider_part(replica, &own, asked, query);
    }
    let (schema, size) = (snapshot.schema().clone(), snapshot.size());
    let cache_hit_ratio = if was_cold { 0.0 } else { ratio };
    Ok(QueryOutcome {
        schema,
        answers,
        size,
        cache_hit_ratio,
        stamps: Stamps::One(updated_at),
        lacking: Vec::new(),
        notes: Notes::of(request, profile),
    })
}

async fn fill_and_take_steps(
    divided: &Divided,
    site: Site<'_>,
    snapshot: &Snapshot,
    queries: &[Query],
    profile: &mut Profile,
) -> Result<(Vec<Answer>, f64), Error> {
    if !queries.iter().any(Query::has_subqueries) {
        return take_steps(divided, site, snapshot, queries, profile).await;
    }
    let Filled { queries, selected, cache_hit_ratio, tally } =
        Box::pin(divided.fill(site, snapshot, queries)).await?;
    profile.add((Phase::Select, None), tally);
    let (answers, ratio) =
        take_steps(&divided.after(selected), site, snapshot, &queries, profile).await?;
    Ok((answers, ratio.min(cache_hit_ratio)))
}

/// Counts the keywords if there are any, searches, and reads the winners.
async fn take_steps(
    divided: &Divided,
    site: Site<'_>,
    snapshot: &Snapshot,
    queries: &[Query],
    profile: &mut Profile,
) -> Result<(Vec<Answer>, f64), Error> {
    let perform = async |task| divided.perform(site, snapshot, queries, &task).await;
    let host = &site.context.host;
    let began = host.now();
    let (seats, mut statistics) = (vec![Seat::default(); queries.len()], Arc::default());
    let (mut found, mut least_ratio) = perform(Task::CountOrSearch(seats.clone())).await?;
    if let Found::Statistics(counted) = found {
        if site.is_profiled {
            profile.add((Phase::CountWords, None), Tally::of_run(0, host.now() - began));
        }
        statistics = Arc::new(counted);
        let (searched, ratio) = perform(Task::Search(seats, statistics.clone())).await?;
        (found, least_ratio) = (searched, ratio.min(least_ratio));
    }
    let Found::Partials(mut partials) = found else { return Err(unusable()) };
    partials.iter_mut().for_each(|it| profile.merge(std::mem::take(&mut it.profile)));
    let bytes = partials.iter().map(Partial::resident_bytes).sum();
    let finish = |queries: &[Query], schema: &Schema| {
        let each = partials.into_iter().zip(queries).map(|(it, query)| it.finish(query, schema));
        each.collect::<Result<Vec<_>, _>>().map_err(|_| unusable())
    };
    let merged = sized(host, bytes, (queries, snapshot), finish).await?;

    let winners = merged.iter().zip(queries).map(|(merged, query)| match merged {
        Merged::Hits(hits) if Hit::lacks_attributes(query) => {
            hits.iter().map(|it| it.position).collect()
        }
        _ => Vec::new(),
    });
    let began = host.now();
    let (found, ratio) = perform(Task::Fetch(winners.collect(), statistics)).await?;
    let Found::Rows(rows) = found else { return Err(unusable()) };
    if site.is_profiled {
        let count = rows.iter().map(Vec::len).sum();
        profile.add((Phase::Fetch, None), Tally::of_run(count, host.now() - began));
    }
    let answers = merged
        .into_iter()
        .zip(queries)
        .zip(rows)
        .map(|((it, query), rows)| complete(it, query, rows));
    Ok((answers.collect::<Result<_, _>>()?, ratio.min(least_ratio)))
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
