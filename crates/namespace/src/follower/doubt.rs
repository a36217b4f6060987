//! Answering beside entries in doubt.
//!
//! After a probe, the true state is the confirmed one followed by some number of the entries in
//! doubt, and nobody can say how many. If no entry, judged alone, could change the confirmed state's
//! answer, then that answer is right however many of them count.
//!
//! A score or a count depends on every row, so no entry can be judged alone. Such a query is run in
//! each of the possible states, and answered if the client could not tell the results apart. A fusion
//! shows only the order of a keyword query's rows, which a few more rows seldom change.

use std::sync::Arc;

use freshet_host::{Instant, Lane};
use freshet_model::request::QueryRequest;
use freshet_model::{Answer, Error, QueryOutcome, Row, Stamps};
use freshet_search::{Doubt, Widened};
use freshet_storage::errors::unavailable;

use super::probe::{InDoubt, Probe};
use crate::call::Call;
use crate::failure::Failure;
use crate::parts;
use crate::replica::{Freshness, Replica};
use crate::state::{Live, State};

/// A query is run in at most this many states. An owner has a few entries in flight when it fails.
const MAX_POSSIBLE_STATES: usize = 12;

/// Answers from the confirmed state, or fails with `Unavailable`.
pub(super) async fn answer(
    replica: &Arc<Replica>,
    probe: &Probe,
    call: &Call,
    request: &QueryRequest,
) -> Result<QueryOutcome, Failure> {
    if replica.is_spread() && probe.in_doubt.is_empty() {
        return parts::query(replica, probe, call, request, false).await;
    }
    let (context, name, deadline) = (replica.context(), replica.name(), call.deadline);
    let look = |state: &State| (state.documents.clone(), state.end);
    // The state may have moved on since the probe began, but only by what is confirmed.
    let (documents, end) = probe.read(replica, deadline, look).await?;
    let in_doubt =
        Vec::from_iter(probe.in_doubt.iter().filter(|entry| entry.committed.entry.position >= end));
    replica.check_lease(&documents.encryption(), deadline).await?;
    let live = documents.existing()?.cloned();
    let doubts: Option<Vec<Doubt>> = in_doubt.iter().map(|entry| entry.doubt.clone()).collect();
    let doubts = doubts.ok_or_else(|| refusal("schema"))?;
    let live = live.ok_or_else(|| freshet_storage::errors::not_found(name))?;
    let queries = crate::replica::bind(context, request, &live.snapshot).await?;
    if doubts.is_empty() {
        return replica.answer(probe, deadline, live, request, queries, false).await;
    }
    let widened = Vec::from_iter(queries.iter().cloned().map(Widened::new));
    let unjudged = Vec::from_iter((0..widened.len()).filter(|index| widened[*index].is_none()));
    if !unjudged.is_empty() && in_doubt.len() >= MAX_POSSIBLE_STATES {
        return Err(refusal("query").into());
    }
    let widen = |(query, widened): (_, &Option<Widened>)| {
        widened.as_ref().map_or(query, |widened| widened.query().clone())
    };
    let queries = queries.into_iter().zip(&widened).map(widen).collect();
    let outcome = replica.answer(probe, deadline, live.clone(), request, queries, false).await;
    let mut outcome = outcome.map_err(unless_in_doubt)?;
    let answers = std::mem::take(&mut outcome.answers);
    let judge = move || {
        let judge_one = |(widened, answer): (Option<Widened>, _)| match widened {
            Some(widened) => widened.judge(answer, &doubts),
            None => Some(answer),
        };
        widened.into_iter().zip(answers).map(judge_one).collect::<Option<_>>()
    };
    outcome.answers =
        context.host.compute(Lane::Query, judge).await.ok_or_else(|| refusal("rows"))?;
    for index in unjudged {
        let possible = probe.possible.get_or_try_init(|| states_from(replica, &live, &in_doubt));
        let alone = QueryRequest(vec![request.0[index].clone()]);
        check_in(possible.await?, replica, probe, deadline, &alone, &outcome.answers[index])
            .await?;
    }
    metrics::counter!("freshet_follower_doubts_total", "verdict" => "harmless").increment(1);
    Ok(QueryOutcome { stamps: Stamps::InDoubt, ..outcome })
}

/// `confirmed`, and the state after each entry. They serve all of a probe's queries, since each of
/// those came before the probe began.
async fn states_from(
    replica: &Replica,
    confirmed: &Live,
    in_doubt: &[&InDoubt],
) -> Result<Vec<Live>, Error> {
    let mut states = vec![confirmed.clone()];
    for InDoubt { committed, .. } in in_doubt {
        let (before, schema) = (states.last().cloned(), committed.schema.clone());
        let chunks = vec![committed.chunk.clone()];
        states.push(
            Live::append(replica.context(), replica.name(), before, schema, chunks, 0..=0).await?,
        );
    }
    Ok(states)
}

/// Fails unless `request`, which has one query, gets what looks like `answer` in all the `states`.
async fn check_in(
    states: &[Live],
    replica: &Arc<Replica>,
    probe: &Probe,
    deadline: Instant,
    request: &QueryRequest,
    answer: &Answer,
) -> Result<(), Failure> {
    // The last is the likeliest to differ.
    for live in states.iter().rev() {
        let queries = crate::replica::bind(replica.context(), request, &live.snapshot).await?;
        let other = replica.answer(probe, deadline, live.clone(), request, queries, false).await;
        let other = other.map_err(unless_in_doubt)?;
        if !look_alike(answer, &other.answers[0], request.0[0].is_fused) {
            return Err(refusal("query").into());
        }
    }
    Ok(())
}

fn look_alike(one: &Answer, other: &Answer, is_fused: bool) -> bool {
    let shown = |Row { document, computed, .. }| (document, computed);
    let rows = |answer: &Answer| answer.clone().into_rows().into_iter().map(shown);
    if is_fused { rows(one).eq(rows(other)) } else { one == other }
}

/// A bound query is invalid only for a row that it meets, such as a divisor of zero. The true state
/// may not have that row.
fn unless_in_doubt(failure: Failure) -> Failure {
    match failure {
        Failure::Error(Error::Invalid(_)) => refusal("query").into(),
        other => other,
    }
}

fn refusal(reason: &'static str) -> Error {
    metrics::counter!("freshet_follower_doubts_total", "verdict" => reason).increment(1);
    unavailable("a write that is in doubt could change the answer")
}

/// Fresh only together with the entries in doubt, which [`answer`] sees to.
impl Freshness for Probe {
    async fn read<T: Send>(
        &self,
        replica: &Replica,
        _: Instant,
        look: fn(&State) -> T,
    ) -> Result<T, Failure> {
        let seen = replica.read(|it| (it.generation == self.from.generation).then(|| look(it)))?;
        Ok(seen.ok_or_else(|| unavailable("the namespace was replaced during the probe"))?)
    }
}
