//! Answering beside entries in doubt.
//!
//! After a probe, the true state is the confirmed one followed by some number of the entries in
//! doubt, and nobody can say how many. If no entry, judged alone, could change the confirmed state's
//! answer, then that answer is right however many of them count.

use std::sync::Arc;

use freshet_host::{Instant, Lane, planted};
use freshet_model::request::QueryRequest;
use freshet_model::{Error, QueryOutcome};
use freshet_search::{Doubt, Widened};
use freshet_storage::errors::unavailable;

use super::probe::Probe;
use crate::failure::Failure;
use crate::replica::{Freshness, Replica};
use crate::state::{Live, State};

/// Answers from the confirmed state, or fails with `Unavailable`.
pub(super) async fn answer(
    replica: &Arc<Replica>,
    probe: &Probe,
    deadline: Instant,
    request: &QueryRequest,
) -> Result<QueryOutcome, Failure> {
    let (context, name) = (replica.context(), replica.name());
    let look = |state: &State| (state.documents.clone(), state.end);
    // The state may have moved on since the probe began, but only by what is confirmed.
    let (documents, end) = probe.read(replica, deadline, look).await?;
    let mut in_doubt =
        Vec::from_iter(probe.in_doubt.iter().filter(|entry| entry.committed.entry.position >= end));
    if planted("ignore-in-doubt") {
        in_doubt.clear();
    }
    let mut live = documents.existing()?.cloned();
    if planted("show-in-doubt") {
        for entry in in_doubt.drain(..).map(|entry| entry.committed.clone()) {
            let (schema, chunks) = (entry.schema, vec![entry.chunk]);
            live = Some(Live::append(context, name, live, schema, chunks, 0).await?);
        }
    }
    let doubts: Option<Vec<Doubt>> = in_doubt.iter().map(|entry| entry.doubt.clone()).collect();
    let doubts = doubts.ok_or_else(|| refusal("schema"))?;
    let live = live.ok_or_else(|| freshet_storage::errors::not_found(name))?;
    let queries = request.bind(live.snapshot.schema())?;
    if doubts.is_empty() {
        return replica.answer(probe, deadline, live, request, queries, false).await;
    }
    let widened: Option<Vec<Widened>> = queries.into_iter().map(Widened::new).collect();
    let widened = widened.ok_or_else(|| refusal("query"))?;
    let queries = widened.iter().map(|widened| widened.query().clone()).collect();
    let mut outcome = replica.answer(probe, deadline, live, request, queries, false).await?;
    let answers = std::mem::take(&mut outcome.answers);
    let judge = move || {
        let answers = widened.into_iter().zip(answers);
        answers.map(|(widened, answer)| widened.judge(answer, &doubts)).collect::<Option<_>>()
    };
    outcome.answers =
        context.host.compute(Lane::Query, judge).await.ok_or_else(|| refusal("rows"))?;
    metrics::counter!("freshet_follower_doubts_total", "verdict" => "harmless").increment(1);
    Ok(outcome)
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
