//! Carries one attempt at a request to another node, and says what a failure means for the request.

use freshet_cluster::{Cluster, Way};
use freshet_model::Error;

use crate::arriving::refusal_for;
use crate::forward::{Attempt, Message, Outcome, Request};

pub(crate) async fn send(
    cluster: &Cluster,
    request: &Request,
    mut attempt: Attempt,
    way: Way,
) -> Outcome {
    attempt.holders[1] = way.via.or(attempt.holders[1]);
    let message = Message::Request { request: request.clone(), attempt };
    let error = match cluster.ask(way, message).await {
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
