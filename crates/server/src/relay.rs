//! Carries a request to a peer, through a third node while the direct way is broken.
//!
//! When only the link between two nodes has failed, neither is evicted, since witnesses reach both.
//! Without a detour each would fail every request for the other's namespaces.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{CallError, Cluster, Incarnation, Role, Service};
use freshet_host::{Host, Lane, planted, planted_cost};
use parking_lot::RwLock;

use crate::forward::{Attempt, Message, Outcome, Request, Wire};
use crate::limits::sized;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// Copying a byte takes about this many times less than parsing one.
const COPYING_IS_FASTER: usize = 32;

#[derive(Clone)]
pub(crate) struct Relay {
    host: Host,
    cluster: Cluster,
    /// Members whose last call from here failed. Each has a task that tries it again.
    unreachable: Arc<RwLock<BTreeSet<Incarnation>>>,
}

impl Relay {
    pub(crate) fn new(host: Host, cluster: Cluster) -> Self {
        Self { host, cluster, unreachable: Arc::default() }
    }

    pub(crate) async fn deliver(
        &self,
        request: &Request,
        attempt: Attempt,
        to: Incarnation,
    ) -> Outcome {
        match self.detour(to) {
            Some(through) => self.send(request, attempt, through, Some(to)).await,
            None => self.send(request, attempt, to, None).await,
        }
    }

    /// One call to `to`, which is to pass the request on to `onward`, if any.
    pub(crate) async fn send(
        &self,
        request: &Request,
        attempt: Attempt,
        to: Incarnation,
        onward: Option<Incarnation>,
    ) -> Outcome {
        if planted_cost("greet-before-forwarding") {
            let _ =
                Box::pin(self.cluster.call(to, Service::Forward, Message::Probe.encode())).await;
        }
        let began = self.host.now();
        let message = Message::Request { request: request.clone(), attempt, onward };
        let size = request.body.len() / COPYING_IS_FASTER;
        let message = sized(&self.host, Lane::Write, size, || message.encode()).await;
        if request.operation.changes_state()
            && let Err(error) = self.cluster.last_pause().check_change_held_since(began)
        {
            return error.into();
        }
        let error = match self.cluster.call(to, Service::Forward, message).await {
            Ok(bytes) => {
                let unreadable = |error| {
                    Outcome::Unsettled(format!("the owner's reply was unreadable: {error}"))
                };
                return Outcome::decode(&bytes).unwrap_or_else(unreadable);
            }
            Err(error) => error,
        };
        tracing::debug!(request = request.id, %error, "forwarding failed");
        if self.unreachable.write().insert(to) {
            self.host.detach(self.clone().probe(to));
        }
        // Clients are not told the transport's reasons, which name addresses inside the cluster.
        match error {
            CallError::NotDelivered(_) => {
                Outcome::Unavailable("the owner cannot be reached".into())
            }
            CallError::NoReply(_) if onward.is_some() && planted("silent-relay-did-nothing") => {
                Outcome::Unavailable("the owner cannot be reached".into())
            }
            CallError::NoReply(_) => Outcome::Unsettled("the owner did not reply".into()),
        }
    }

    /// A node to go through, if `to` cannot be reached and there is one.
    fn detour(&self, to: Incarnation) -> Option<Incarnation> {
        let unreachable = self.unreachable.read();
        if !unreachable.contains(&to) {
            return None;
        }
        let view = self.cluster.view();
        let nodes = view.roster.members.iter().filter(|member| member.role == Role::Node);
        let others: Vec<_> = (nodes.map(|member| member.incarnation))
            .filter(|node| Some(*node) != view.me && !unreachable.contains(node))
            .collect();
        Some(others[(self.host.random() as usize).checked_rem(others.len())?])
    }

    /// Ends when `peer` answers, or is out of the roster.
    async fn probe(self, peer: Incarnation) {
        while self.cluster.view().member(peer).is_some() {
            let call = self.cluster.call(peer, Service::Forward, Message::Probe.encode());
            if let Ok(Ok(_)) = self.host.timeout(RETRY_TIMEOUT, call).await {
                break;
            }
            self.host.sleep(RETRY_INTERVAL).await;
        }
        self.unreachable.write().remove(&peer);
    }
}
