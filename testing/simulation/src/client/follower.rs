//! A client that has a follower answer its query, with no router to choose otherwise.

use std::time::Duration;

use freshet_api as api;
use freshet_host::Host;
use freshet_model::request::Collapsing;
use freshet_model::{Error, Name};
use freshet_namespace::{Call, Failure, QueryText};
use freshet_server::Node;
use futures::FutureExt;
use serde_json::Value;
use tokio::time::timeout;

use super::{Attempt, Client, interpret};
use crate::reference::{Answer, Operation};
use crate::wire;
use crate::world::{Place, ms};

/// As long as a router would give it.
const QUERY_LIMIT: Duration = ms(10_000);

impl Client {
    /// One attempt at a query, recorded. It is refused if the follower would forward it.
    pub async fn try_follower(
        &self,
        node: usize,
        namespace: &str,
        read: Operation,
        patience: Duration,
    ) -> Attempt<Answer> {
        let began = self.moment();
        let body = wire::Call::of(namespace, &read).body.expect("only queries go to followers");
        let reply = self.ask_follower(node, namespace, body, patience).await;
        let attempt = interpret(namespace, &read, reply);
        tracing::debug!(node, namespace, ?read, ?attempt, "client of a follower");
        if let Attempt::Answered(answer) = &attempt {
            self.record(namespace, read, began, Some(answer.clone()));
        }
        attempt
    }

    /// The status and the reply that the follower gives to any query, unrecorded.
    pub async fn ask_follower(
        &self,
        node: usize,
        namespace: &str,
        body: Value,
        patience: Duration,
    ) -> Attempt<(u16, Value)> {
        let (fleet, name) = (self.fleet.clone(), Name::new(namespace).expect("the name is valid"));
        let accept = move || {
            let (host, node) = (fleet.computer(node)?.host(), fleet.node(node)?);
            Some((host.clone(), answer(host, node, name, body).boxed()))
        };
        let exchange = self.fleet.world.exchange(Place::Client, Place::Process(node), accept);
        match timeout(patience, exchange).await {
            Ok(Ok(reply)) => reply,
            Ok(Err(_)) | Err(_) => Attempt::Unknown,
        }
    }
}

async fn answer(host: Host, node: Node, name: Name, body: Value) -> Attempt<(u16, Value)> {
    let (request, options) = api::parse_query(body.to_string().as_bytes()).expect("it is valid");
    let arrived = host.now();
    let call = Call {
        payer: None,
        name,
        arrived,
        deadline: arrived + QUERY_LIMIT,
        may_claim: false,
        held_bytes: 0,
        ticket: None,
        presence: None,
        text: QueryText { body: body.to_string().into(), ..QueryText::default() },
    };
    let (status, reply) = match node.namespaces().query_follower(&call, &request).await {
        Ok(mut outcome) => {
            request.finish(&mut outcome.answers).expect("nothing overflows");
            if let Some(collapsing) = Collapsing::of(&request) {
                outcome = collapsing.apply(outcome, host.stopwatch());
            }
            let timing = api::Timing::default();
            (200, api::render_query(&outcome, options, timing))
        }
        // A router takes this to the owner too.
        Err(Failure::Error(Error::SnapshotLost)) => {
            return Attempt::Refused(503);
        }
        Err(Failure::Error(error)) => (api::status(&error), api::render_error(&error)),
        Err(Failure::Elsewhere(_) | Failure::Lasting(_)) => return Attempt::Refused(503),
    };
    match status {
        429 => Attempt::Refused(status),
        _ => Attempt::Answered((status, serde_json::from_slice(&reply).expect("it is JSON"))),
    }
}
