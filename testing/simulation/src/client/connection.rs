//! One HTTP request and its reply, on a connection that a node can probe.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_cluster::CallError;
use freshet_server::{Probe, Sender};
use futures::FutureExt;
use http::Request;
use serde_json::Value;
use tokio::time::timeout;

use crate::embedding;
use crate::fleet::Fleet;
use crate::world::{Place, World};

/// What one attempt came to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Attempt<T> {
    /// A final reply.
    Answered(T),
    /// Nothing was done, and the client should try again. The status is 0 if nothing listened.
    Refused(u16),
    /// It may have been done, or may yet be.
    Unknown,
}

/// The client's end of a connection when its request arrives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Socket {
    /// It stays so until the client hangs up.
    Open,
    /// The network holds back the hang-up, so only a probe shows this.
    Closed,
}

struct Connection {
    world: Arc<World>,
    node: usize,
    client_socket: Weak<()>,
}

#[async_trait]
impl Probe for Connection {
    async fn is_client_there(&self) -> bool {
        self.world.travel(Place::Process(self.node), Place::Client).await;
        let is_open = self.client_socket.strong_count() > 0;
        self.world.travel(Place::Client, Place::Process(self.node)).await;
        is_open
    }
}

/// The status and the body, or for a 202 the location. The client hangs up after `patience`.
pub(crate) async fn exchange(
    fleet: Arc<Fleet>,
    node: usize,
    (request, socket): (Request<Bytes>, Socket),
    patience: Duration,
) -> Attempt<(u16, Value)> {
    let (world, open) = (fleet.world.clone(), Arc::new(()));
    let request = if fleet.plan.embeds { request.map(embedding::with_texts) } else { request };
    let client_socket = if socket == Socket::Open { Arc::downgrade(&open) } else { Weak::new() };
    let sender = Sender::new(Connection { world: world.clone(), node, client_socket });
    let accept = move || {
        let (host, node) = (fleet.computer(node)?.host(), fleet.node(node)?);
        Some((host, async move { node.handle_from(Some(&sender), request).await }.boxed()))
    };
    let exchange = world.exchange(Place::Client, Place::Process(node), accept);
    let response = match timeout(patience, exchange).await {
        Ok(Ok(response)) => response,
        Ok(Err(CallError::NotDelivered(_))) => return Attempt::Refused(0),
        Ok(Err(_)) | Err(_) => return Attempt::Unknown,
    };
    world.note(response.body());
    if let Some(location) = response.headers().get("location").filter(|_| response.status() == 202)
    {
        return Attempt::Answered((202, location.to_str().expect("a location is text").into()));
    }
    let reply: Value = serde_json::from_slice(response.body()).expect("every other reply is JSON");
    // Stricter than the API, which lets any 5xx be applied: the router relies on the difference.
    let is_in_doubt = reply["error"].as_str().is_some_and(|it| it.contains("may or may not"));
    match response.status().as_u16() {
        503 if is_in_doubt => Attempt::Unknown,
        status @ (429 | 503) => Attempt::Refused(status),
        status => Attempt::Answered((status, reply)),
    }
}
