//! Keeps a deferred change's body on two nodes, so that the loss of either fails no call.
//!
//! One is the node that received it. The other is the namespace's owner, which checks its backlog as it takes the
//! body. The fetch then travels without the body, so that crosses the network no more often than if it had not been
//! deferred. If the owner received it, the other is the node that placement would choose next.
//!
//! A body is lost only if both processes end. One that is evicted, in a pause or a partition, is still asked for it,
//! until the body would have expired or another process has its address. A node that has no peer keeps the second
//! copy in its [spool].

mod held;
pub(crate) mod spool;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::{Cluster, Incarnation, Member, Role, Service, Standing, Wire};
use freshet_governor::Tenant;
use freshet_host::{Host, Instant};
use freshet_model::Error;
use freshet_ownership::Namespaces;
use freshet_storage::errors::unavailable;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

pub(crate) use self::held::Found;
use self::held::{Charged, HOLD_TIME, HeldBodies};
use self::spool::FileKey;
use crate::endpoint::Operation;
use crate::forward::{Message, Outcome, Request};
use crate::holders::{BodyId, Holders, MAX_CARRIED_BYTES, Offer};
use crate::limits::SMALL_BODY_BYTES;
use crate::reply::Reply;

/// A peer that takes longer to accept a body, beyond its sending, is passed over.
const PEER_PATIENCE: Duration = Duration::from_secs(1);
const MIN_BYTES_PER_SECOND: u32 = 8 << 20;
/// If this many fail, more has been lost than a second copy is for.
const MAX_PEERS_ASKED: usize = 3;
/// How long a body waits for its place on the node that received it.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
/// How long it waits for a second place. That outlasts an eviction, but not an SDK's patience.
const WAIT_FOR_PEER: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(100);
/// An evicted holder is most likely gone, so a fetch waits only this long for it before it looks for a receipt.
const EVICTED_PATIENCE: Duration = Duration::from_millis(500);
/// A number takes about this many times as much in JSON as in the backlog.
const JSON_PER_BACKLOG_BYTE: u64 = 2;
/// Small bodies are released together, since a message for each would cost as much as forwarding its write.
const RELEASE_DELAY: Duration = Duration::from_millis(50);

/// One node's part in holding bodies.
pub(crate) struct Bodies {
    host: Host,
    cluster: Cluster,
    namespaces: Namespaces,
    pub(crate) held: HeldBodies,
    /// The answered bodies that their other holders are about to be told of.
    releases: Arc<Mutex<BTreeMap<Incarnation, Vec<BodyId>>>>,
}

/// What a peer says to an offer.
enum Answer {
    Taken,
    /// It has too little memory ever to hold the body.
    TooLarge,
    None,
}

fn out_of_the_roster() -> Error {
    unavailable("this node is out of the roster")
}

fn offer_of(request: &Request) -> Offer {
    let Request { name, tenant, id, operation, body, .. } = request;
    let bytes = body.len() as u64 / JSON_PER_BACKLOG_BYTE;
    Offer {
        name: name.clone(),
        tenant: *tenant,
        id: *id,
        backlog_bytes: (*operation == Operation::Write).then_some(bytes),
        body: if body.len() > MAX_CARRIED_BYTES { body.clone() } else { Bytes::new() },
    }
}

impl Bodies {
    pub(crate) fn new(host: Host, cluster: Cluster, namespaces: Namespaces) -> Self {
        let held = HeldBodies::new(host.clone(), namespaces.memory().clone());
        Self { host, cluster, namespaces, held, releases: Arc::default() }
    }

    /// Does what must come before a change's 202. `owner` is a guess. `None` if a token can carry the body.
    pub(crate) async fn prepare_to_defer(
        &self,
        request: &Request,
        owner: Option<Incarnation>,
    ) -> Result<Option<(Holders, Option<FileKey>)>, Reply> {
        let (me, offer) = (self.cluster.view().me, offer_of(request));
        self.check_backlog(&offer)?;
        let owner = owner.filter(|owner| Some(*owner) != me);
        if offer.body.is_empty() {
            if let Some(owner) = owner.filter(|_| offer.backlog_bytes.is_some()) {
                self.make_offer(owner, offer).await?;
            }
            return Ok(None);
        }
        let node = me.ok_or_else(out_of_the_roster)?;
        self.hold_with_patience(&offer).await?;
        let spare = self.find_spare(request, node, owner).await;
        let spare = spare.inspect_err(|_| self.held.release(request.tenant, request.id))?;
        let file_key = match spare {
            Some(_) => None,
            None => self.held.spool((request.tenant, request.id)).await,
        };
        Ok(Some((Holders { node, id: request.id, spare }, file_key)))
    }

    /// `None` only if the roster has no other node that could hold the body. While all that it has are silent,
    /// either they or this `node` are about to be evicted, and this waits to learn which.
    async fn find_spare(
        &self,
        request: &Request,
        node: Incarnation,
        owner: Option<Incarnation>,
    ) -> Result<Option<Incarnation>, Reply> {
        let deadline = self.host.now() + WAIT_FOR_PEER;
        loop {
            let view = self.cluster.view();
            if view.me != Some(node) {
                return Err(out_of_the_roster().into());
            }
            let ranked = || view.ranked(&request.name, Role::Node).into_iter();
            let others = std::iter::once_with(ranked).flatten().map(|it| it.incarnation);
            let others = others.filter(|it| *it != node && Some(*it) != owner);
            let owner = owner.filter(|it| view.member(*it).is_some());
            let mut was_any_silent = false;
            for peer in owner.into_iter().chain(others).take(MAX_PEERS_ASKED) {
                match self.make_offer(peer, offer_of(request)).await? {
                    Answer::Taken => return Ok(Some(peer)),
                    Answer::TooLarge => {}
                    Answer::None => was_any_silent = true,
                }
            }
            if !was_any_silent {
                return Ok(None);
            }
            if self.host.now() >= deadline {
                return Err(unavailable("no other node took a copy of the body").into());
            }
            self.host.sleep(self.host.jitter(PAUSE)).await;
        }
    }

    async fn hold_with_patience(
        &self,
        Offer { tenant, id, body, .. }: &Offer,
    ) -> Result<(), Error> {
        let deadline = self.host.now() + WAIT_FOR_ROOM;
        loop {
            let held = self.held.hold((*tenant, *id), body, Charged::ToRequest);
            if held.is_ok() || self.host.now() >= deadline || !self.held.may_wait(*tenant, body) {
                return held;
            }
            self.host.sleep(self.host.jitter(PAUSE)).await;
        }
    }

    /// The error is a 429, which the client is to get.
    async fn make_offer(&self, peer: Incarnation, offer: Offer) -> Result<Answer, Reply> {
        let bytes = offer.body.len();
        let call = self.cluster.ask(self.cluster.way_to(peer), Message::Offer(offer));
        let patience = PEER_PATIENCE + Duration::from_secs(bytes as u64) / MIN_BYTES_PER_SECOND;
        match self.host.timeout(patience, call).await {
            Ok(Ok(Outcome::Replied(reply))) if reply.status == 429 => Err(reply),
            Ok(Ok(Outcome::Replied(Reply { status: 200, .. }))) => Ok(Answer::Taken),
            Ok(Ok(Outcome::Replied(Reply { status: 413, .. }))) => Ok(Answer::TooLarge),
            _ => Ok(Answer::None),
        }
    }

    /// Answers a peer's offer.
    pub(crate) fn take_offer(&self, offer: &Offer) -> Outcome {
        let taken = self.check_backlog(offer).and_then(|()| match offer.body.is_empty() {
            true => Ok(()),
            false => self.held.hold((offer.tenant, offer.id), &offer.body, Charged::No),
        });
        taken.map_or_else(Outcome::from, |()| Outcome::Replied(Reply::ok(Bytes::new())))
    }

    /// Only a lack of room counts. Whatever else is wrong is for the fetch to find.
    fn check_backlog(&self, offer: &Offer) -> Result<(), Error> {
        let Some(bytes) = offer.backlog_bytes else { return Ok(()) };
        match self.namespaces.check_backlog(&offer.name, offer.tenant, bytes) {
            full @ Err(Error::Overloaded { .. }) => full,
            _ => Ok(()),
        }
    }

    /// The body, from this node if it has it. `None` if no node has it any more.
    pub(crate) async fn collect_body(
        &self,
        tenant: Tenant,
        holders: Holders,
        deadline: Instant,
    ) -> Result<Option<Bytes>, Error> {
        if let Some(body) = self.held.get(tenant, holders.id) {
            return Ok(Some(body));
        }
        let message = &Message::HeldBody(tenant, holders.id).encode();
        let ask = |peer| self.host.until(deadline, self.ask_holder(peer, message));
        let mut replies = FuturesUnordered::from_iter(holders.nodes().map(ask));
        let mut otherwise = Ok(None);
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(Some(body)) if body.is_empty() => {}
                Ok(Some(body)) => return Ok(Some(body)),
                _ => otherwise = Err(unavailable("the node that holds the body did not reply")),
            }
        }
        otherwise
    }

    /// Its answer to `message`, which is empty if it has no body to give. `None` if it may have one, and is silent.
    async fn ask_holder(&self, holder: Incarnation, message: &Bytes) -> Option<Bytes> {
        let (cluster, view) = (&self.cluster, self.cluster.view());
        if view.own_incarnations.contains(&holder) {
            return Some(Bytes::new());
        }
        if view.standing(holder) != Standing::Evicted {
            return cluster
                .call(cluster.way_to(holder), Service::Forward, message.clone())
                .await
                .ok();
        }
        let lost = view.lost_nodes.iter().find(|(it, _)| it.incarnation == holder);
        let may_run = |(line, since): &&(Member, Instant)| {
            self.host.now() < *since + HOLD_TIME && !view.is_replaced(line)
        };
        let Some((line, _)) = lost.filter(may_run) else { return Some(Bytes::new()) };
        // A failed call shows nothing: a process that wakes declines those that it has held, a link is given up
        // for its silence, and a partition may refuse connections.
        let call = cluster.call_former(line, Service::Forward, message.clone());
        self.host.timeout(EVICTED_PATIENCE, call).await.ok()?.ok()
    }

    /// Frees both copies of a body, of so many `bytes`, whose change has been answered.
    pub(crate) fn release_body(&self, tenant: Tenant, holders: Holders, bytes: usize) {
        self.held.release(tenant, holders.id);
        self.release_on_peers(tenant, holders, bytes);
    }

    /// Frees only the other nodes' copies.
    pub(crate) fn release_on_peers(&self, tenant: Tenant, holders: Holders, bytes: usize) {
        for peer in self.living_peers(holders) {
            let mut unsent = self.releases.lock();
            let bodies = unsent.entry(peer).or_default();
            bodies.push((tenant, holders.id));
            if bytes > SMALL_BODY_BYTES {
                self.send_releases(peer, Duration::ZERO);
            } else if bodies.len() == 1 {
                self.send_releases(peer, RELEASE_DELAY);
            }
        }
    }

    fn send_releases(&self, peer: Incarnation, delay: Duration) {
        let (host, cluster, unsent) =
            (self.host.clone(), self.cluster.clone(), self.releases.clone());
        self.host.detach(async move {
            host.sleep(delay).await;
            let Some(bodies) = unsent.lock().remove(&peer) else { return };
            let message = Message::AllAnswered(bodies).encode();
            let call = cluster.call(cluster.way_to(peer), Service::Forward, message);
            // If this is lost, the bodies expire.
            let _ = host.timeout(HOLD_TIME, call).await;
        });
    }

    fn living_peers(&self, holders: Holders) -> Vec<Incarnation> {
        let view = self.cluster.view();
        let is_evicted = |node| matches!(view.standing(node), Standing::Evicted);
        holders
            .nodes()
            .filter(|it| !view.own_incarnations.contains(it) && !is_evicted(*it))
            .collect()
    }
}
