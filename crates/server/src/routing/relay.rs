//! Carries one attempt at a request to another node, and says what a failure means for the request.

use freshet_cluster::{CallError, Cluster, FORMAT_8, Service, Way};
use freshet_host::apart;
use freshet_model::Error;

use crate::arriving::refusal_for;
use crate::forward::{Attempt, Message, Outcome, Request};
use crate::packed;

pub(crate) async fn send(
    cluster: &Cluster,
    request: &Request,
    mut attempt: Attempt,
    way: Way,
) -> Outcome {
    attempt.holders[1] = way.via.or(attempt.holders[1]);
    let may_pack = cluster.view().roster.is_on(FORMAT_8);
    let asked = match may_pack.then(|| packed::pack_query(request, &attempt)).flatten() {
        Some(query) => cluster.call(way, Service::Forward, query).await.and_then(|reply| {
            packed::read_outcome(&reply).map_err(|it| CallError::NoReply(it.to_string()))
        }),
        None => {
            apart(|| cluster.ask(way, Message::Request { request: request.clone(), attempt })).await
        }
    };
    let error = match asked {
        Ok(outcome) => return outcome,
        Err(error) => error,
    };
    tracing::debug!(request = request.id, %error, "forwarding failed");
    // A change whose reply was discarded may be applied, so it must not look refused.
    let may_be_applied = request.operation.changes_state() && error.may_have_run();
    if let Some(no_room) = error.no_room().filter(|_| !may_be_applied) {
        return Error::from(refusal_for(no_room)).into();
    }
    // Clients are not told the transport's reasons, which name addresses inside the cluster.
    match error.may_have_run() {
        true => Outcome::Unsettled("the owner did not reply".into()),
        false => Outcome::Unavailable("the owner cannot be reached".into()),
    }
}
