//! Carries a request to a peer, through a third node while the direct way is broken or slow.
//!
//! When only the link between two nodes is bad, neither is evicted, since witnesses reach both.
//! Without a detour each would fail or delay every request for the other's namespaces.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Cluster, Incarnation, Role, Service};
use freshet_host::{Host, Instant, Lane, planted, planted_cost};
use freshet_model::Error;
use parking_lot::Mutex;

use super::peers::{Link, Peers};
use crate::arriving::refusal_for;
use crate::forward::{Attempt, Message, Outcome, Request, Steps, Wire};
use crate::limits::sized;

/// A round trip that takes longer has met a lost packet, a full queue or a cut.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(150);
/// A link is pinged this often while it is in use, or bad.
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// It is bad once this many of the last eight pings were slow, and until none of them was.
const MAX_SLOW_PINGS: u32 = 3;
/// Copying a byte takes about this many times less than parsing one.
const COPYING_IS_FASTER: usize = 32;

/// The node to call, and the one that it is to pass the message on to, if any.
#[derive(Clone, Copy)]
pub(crate) struct Way {
    to: Incarnation,
    onward: Option<Incarnation>,
}

impl Way {
    /// With no detour.
    pub(crate) fn to(to: Incarnation) -> Self {
        Self { to, onward: None }
    }
}

#[derive(Clone)]
pub(crate) struct Relay {
    host: Host,
    cluster: Cluster,
    peers: Arc<Mutex<Peers>>,
}

impl Relay {
    pub(super) fn new(host: Host, cluster: Cluster, peers: Arc<Mutex<Peers>>) -> Self {
        Self { host, cluster, peers }
    }

    pub(super) fn way_to(&self, to: Incarnation) -> Way {
        self.detour(to).map_or(Way::to(to), |through| Way { to: through, onward: Some(to) })
    }

    /// How far the query has come that was sent this `way`, unless that cannot be learned.
    pub(crate) async fn steps(&self, request: u64, Way { to, onward }: Way) -> Option<u32> {
        let message = Message::Steps { request, onward }.encode();
        Steps::decode(&self.cluster.call(to, Service::Forward, message).await.ok()?).ok()?.taken
    }

    /// Makes one call.
    pub(crate) async fn send(
        &self,
        request: &Request,
        attempt: Attempt,
        Way { to, onward }: Way,
        held_since: Instant,
    ) -> Outcome {
        if planted_cost("greet-before-forwarding") {
            let _ =
                Box::pin(self.cluster.call(to, Service::Forward, Message::Probe.encode())).await;
        }
        let message = Message::Request { request: request.clone(), attempt, onward };
        let size = request.body.len() / COPYING_IS_FASTER;
        let message = sized(&self.host, Lane::Write, size, || message.encode()).await;
        if request.operation.changes_state() {
            if !self.cluster.has_lease() && !Box::pin(self.cluster.look_for_freeze(to)).await {
                return Outcome::Unavailable("a peer cannot be reached".into());
            }
            if let Err(error) = self.cluster.last_pause().check_change_held_since(held_since) {
                return error.into();
            }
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
        // Nothing is wrong with the link or the peer. But a change whose reply was discarded may be applied.
        let may_be_applied = request.operation.changes_state() && error.may_have_run();
        if let Some(no_room) = error.no_room().filter(|_| !may_be_applied) {
            return Error::from(refusal_for(no_room)).into();
        }
        self.use_link(&mut self.peers.lock(), to).is_bad = true;
        // Clients are not told the transport's reasons, which name addresses inside the cluster.
        if !error.may_have_run() || onward.is_some() && planted("silent-relay-did-nothing") {
            return Outcome::Unavailable("the owner cannot be reached".into());
        }
        Outcome::Unsettled("the owner did not reply".into())
    }

    /// A node to go through, if the link to `to` is bad and there is one.
    fn detour(&self, to: Incarnation) -> Option<Incarnation> {
        let mut peers = self.peers.lock();
        if !self.use_link(&mut peers, to).is_bad {
            return None;
        }
        let view = self.cluster.view();
        let nodes = view.roster.members.iter().filter(|member| member.role == Role::Node);
        let mut others = Vec::from_iter(nodes.map(|member| member.incarnation));
        others.retain(|node| Some(*node) != view.me && !peers.link(*node).is_bad);
        let through = others[(self.host.random() as usize).checked_rem(others.len())?];
        self.use_link(&mut peers, through);
        Some(through)
    }

    fn use_link<'a>(&self, peers: &'a mut Peers, peer: Incarnation) -> &'a mut Link {
        let link = peers.link(peer);
        link.is_used = true;
        if !std::mem::replace(&mut link.is_watched, true) {
            self.host.detach(self.clone().watch(peer));
        }
        link
    }

    /// Pings `peer`, since a slow reply to a request may only mean a slow request, and a cut link
    /// gives no reply at all. Ends when the link is good and unused, or `peer` is out of the roster.
    async fn watch(self, peer: Incarnation) {
        // One bit for each of the last eight pings.
        let mut slow_pings = 0_u8;
        let mut next_ping = self.host.now() + PING_INTERVAL;
        while self.cluster.view().member(peer).is_some() {
            self.host.sleep_until(next_ping).await;
            next_ping = self.host.now() + PING_INTERVAL;
            let ping = self.cluster.call(peer, Service::Forward, Message::Probe.encode());
            let is_quick = matches!(self.host.timeout(MAX_ROUND_TRIP, ping).await, Ok(Ok(_)));
            slow_pings = slow_pings << 1 | u8::from(!is_quick);

            let mut peers = self.peers.lock();
            let link = peers.link(peer);
            if slow_pings.count_ones() >= MAX_SLOW_PINGS && !link.is_bad {
                metrics::counter!("freshet_slow_links_total").increment(1);
                link.is_bad = true;
            }
            link.is_bad &= slow_pings != 0;
            if !std::mem::take(&mut link.is_used) && slow_pings == 0 {
                link.is_watched = false;
                return;
            }
        }
    }
}
