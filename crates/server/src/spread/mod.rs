//! Spreads the queries of a namespace that has followers over its replicas.
//!
//! A router learns of replicas and their load from replies, so this takes no messages of its own. It
//! asks the replica that the [`Chooser`] picks, and a second if the first fails or is slow. If neither
//! answers, the query goes to the owner like any other request.
//!
//! Every replica proves its own answers fresh, and a query changes nothing. So a stale set or a poor
//! choice can cost time, and nothing else.

mod chooser;
mod known;

use std::pin::pin;
use std::sync::Arc;

use freshet_cluster::{Cluster, Incarnation};
use freshet_host::Host;
use freshet_model::Name;
use freshet_ownership::ReplicaSet;
use futures::future::{Either, select};
use parking_lot::Mutex;

use self::chooser::{Choice, Chooser, Here};
use self::known::{Known, KnownSets};
use crate::forward::Outcome;
use crate::reply::Reply;

pub(crate) struct Spreader {
    host: Host,
    cluster: Cluster,
    sets: KnownSets,
    chooser: Mutex<Chooser>,
}

/// One query to a namespace that has followers.
pub(crate) struct Spread<'a> {
    spreader: &'a Spreader,
    name: &'a Name,
    known: Arc<Known>,
    me: Option<Incarnation>,
    /// The replicas that are still in the cluster.
    members: Vec<Incarnation>,
}

impl Spreader {
    /// `host` must know the node's [search delay](Host::search_delay).
    pub(crate) fn new(host: Host, cluster: Cluster) -> Self {
        Self { host, cluster, sets: KnownSets::default(), chooser: Mutex::default() }
    }

    /// `None` unless the namespace is known to have followers.
    pub(crate) fn begin<'a>(&'a self, name: &'a Name) -> Option<Spread<'a>> {
        let (known, view) = (self.sets.get(name)?, self.cluster.view());
        let members = known.set.nodes().filter(|node| view.member(*node).is_some()).collect();
        Some(Spread { spreader: self, name, known, me: view.me, members })
    }

    /// Takes in what came with a reply from `node`.
    pub(crate) fn learn(&self, name: &Name, node: Incarnation, reply: &Reply) {
        let Some(news) = &reply.news else { return };
        self.chooser.lock().note_reply(node, news.search_delay, self.host.now());
        if let Some(set) = &news.replicas {
            self.sets.learn(name, (**set).clone());
        }
    }
}

impl Spread<'_> {
    /// The [digest](ReplicaSet::digest) of the set that the router knows.
    pub(crate) fn digest(&self) -> u64 {
        self.known.set.digest()
    }

    /// The first reply from one or two replicas, to each of which `send` makes an attempt.
    pub(crate) async fn query<F: Future<Output = Outcome>>(
        &self,
        send: impl Fn(Incarnation) -> F,
    ) -> Option<Reply> {
        let Spreader { host, chooser, sets, .. } = self.spreader;
        let (here, random) = (self.here(), host.random());
        let choice = chooser.lock().first(&self.known.set, &self.members, here, random);
        let Some(choice) = choice else {
            sets.forget(self.name);
            return None;
        };
        let mut first = pin!(self.ask(choice.node, &send));
        let second = loop {
            match host.timeout(self.known.hedge_delay(), &mut first).await {
                Ok(Some(reply)) => return Some(reply),
                Ok(None) => return Box::pin(self.ask(self.second(choice)?, &send)).await,
                Err(_) => {}
            }
            chooser.lock().note_no_reply(choice.node, here.now, host.now());
            let second = self.second(choice);
            if let Some(second) = second.filter(|it| chooser.lock().take_hedge(choice, *it)) {
                break second;
            }
        };
        freshet_host::probe!("hedge", std::time::Duration::ZERO);
        let (reply, winner) = match select(first, Box::pin(self.ask(second, &send))).await {
            Either::Left((Some(reply), _)) => (Some(reply), "first"),
            Either::Right((Some(reply), _)) => (Some(reply), "second"),
            Either::Left((None, second)) => (second.await, "second"),
            Either::Right((None, first)) => (first.await, "first"),
        };
        let winner = if reply.is_some() { winner } else { "neither" };
        metrics::counter!("freshet_hedged_queries_total", "winner" => winner).increment(1);
        reply
    }

    async fn ask<F: Future<Output = Outcome>>(
        &self,
        node: Incarnation,
        send: &impl Fn(Incarnation) -> F,
    ) -> Option<Reply> {
        let Spreader { host, chooser, sets, .. } = self.spreader;
        let sent = host.now();
        match send(node).await {
            Outcome::Replied(reply) => {
                self.known.note_latency(host.now() - sent);
                self.spreader.learn(self.name, node, &reply);
                return Some(reply);
            }
            // The owner is away, and its last writes could change this query's answer.
            Outcome::Elsewhere(_) => {}
            Outcome::NotAReplica => {
                let mut others = self.known.set.nodes().filter(|other| *other != node);
                // If it was the owner, the first follower is the likeliest to have taken its place.
                let (owner, followers) = (others.next()?, others.collect());
                sets.learn(self.name, ReplicaSet { owner, followers, ..self.known.set });
            }
            Outcome::Unavailable(_) | Outcome::Unsettled(_) => {
                chooser.lock().note_no_reply(node, sent, host.now());
            }
        }
        None
    }

    fn second(&self, first: Choice) -> Option<Incarnation> {
        let (here, random) = (self.here(), self.spreader.host.random());
        self.spreader.chooser.lock().second(first.node, &self.members, here, random)
    }

    fn here(&self) -> Here {
        let host = &self.spreader.host;
        Here { node: self.me, search_delay: host.search_delay(), now: host.now() }
    }
}
