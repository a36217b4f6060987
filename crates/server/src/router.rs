//! Gets a request to its namespace's owner, and holds it while there is none.
//!
//! A query to a namespace that has followers is first [spread](crate::spread) over its replicas.
//!
//! The router only guesses where the owner is: the head decides, so a wrong guess costs time and
//! nothing else. Its one guarantee is that it never sends a change again unless the last attempt
//! certainly did nothing or the client gave an idempotency key.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use freshet_cluster::{Incarnation, Standing, View};
use freshet_host::{Backoff, Instant, planted};
use freshet_model::{Error, Name};
use futures::FutureExt;

use crate::admission::{Refusals, too_many_queries};
use crate::endpoint::Operation;
use crate::forward::{Attempt, Outcome, Request};
use crate::owner::Owner;
use crate::relay::Relay;
use crate::remembered::RememberedOwners;
use crate::reply::Reply;
use crate::spread::{Spread, Spreader};

/// How long a read is held: several takeovers' worth.
const READ_DEADLINE: Duration = Duration::from_secs(10);
/// No change starts later than this. SDKs give up and resend after 60 s.
const CHANGE_DEADLINE: Duration = Duration::from_secs(25);
/// How long past its deadline a query may still be answered, if the owner has begun on it.
const QUERY_OVERRUN: Duration = Duration::from_secs(2);
/// The same for work that may be long, such as a copy. The sum stays under the SDKs' 60 s.
const LONG_OVERRUN: Duration = Duration::from_secs(30);
/// Redirections followed without a pause: remembered owner, then preferred node, then true owner.
const PROMPT_REDIRECTIONS: u32 = 2;
/// A roster change ends a back-off at once, so this bounds only waits that it does not explain.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(200));

pub(crate) struct Router {
    pub(crate) owner: Owner,
    pub(crate) relay: Relay,
    /// The process has been told to stop.
    pub(crate) is_stopping: AtomicBool,
    remembered: RememberedOwners,
    refusals: Refusals,
    spreader: Spreader,
}

/// Where to send an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Target {
    node: Incarnation,
    may_claim: bool,
    /// See [`Attempt::known_replicas`].
    known_replicas: Option<u64>,
}

/// When a request came, by this node's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// When its connection may have been opened. A change is dropped if the node has slept since.
    pub(crate) connected: Instant,
    /// When its body was complete.
    pub(crate) received: Instant,
}

impl Router {
    pub(crate) fn new(owner: Owner) -> Self {
        let relay = Relay::new(owner.host.clone(), owner.cluster.clone());
        let spreader = Spreader::new(owner.host.clone(), owner.cluster.clone());
        Self {
            spreader,
            owner,
            relay,
            is_stopping: AtomicBool::new(false),
            remembered: RememberedOwners::default(),
            refusals: Refusals::default(),
        }
    }

    /// Dropping the future hangs up on the owner too.
    pub(crate) async fn route(&self, request: &Request, arrival: Arrival) -> Reply {
        let progress = Progress::new(request, arrival.received);
        if request.operation == Operation::Query {
            if self.refusals.refuses(request.tenant, &request.name, arrival.received) {
                return too_many_queries().into();
            }
            if let Some(spread) = self.spreader.begin(&request.name)
                && let Some(reply) = self.ask_replicas(request, &progress, spread).boxed().await
            {
                return reply;
            }
        }
        self.ask_owner(request, progress, arrival).await
    }

    async fn ask_replicas(
        &self,
        request: &Request,
        progress: &Progress,
        spread: Spread<'_>,
    ) -> Option<Reply> {
        let (view, known_replicas) = (self.owner.cluster.view(), Some(spread.digest()));
        let target = |node| Target { node, may_claim: false, known_replicas };
        let reply =
            spread.query(|node| self.attempt(request, progress, target(node), &view)).await?;
        self.note_query_reply(request, &reply);
        Some(reply)
    }

    async fn ask_owner(
        &self,
        request: &Request,
        mut progress: Progress,
        arrival: Arrival,
    ) -> Reply {
        let Owner { host, cluster, namespaces, .. } = &self.owner;
        loop {
            let mut is_change = request.operation.changes_state();
            if planted("route-after-pause") {
                is_change = false;
            }
            if is_change
                && let Err(error) = cluster.last_pause().check_change_held_since(arrival.connected)
            {
                return progress.give_up(error.to_string());
            }
            let view = cluster.view();
            let guess = progress.told.unwrap_or_else(|| match view.me {
                Some(me) if namespaces.holds(&request.name) => Some(me),
                _ => self.remembered.get(&request.name),
            });
            let outcome = match choose(&view, &request.name, guess) {
                Some(target) => {
                    let outcome = self.attempt(request, &progress, target, &view).await;
                    self.learn(request, target, &outcome);
                    outcome
                }
                None => Outcome::Unavailable("no node can take the namespace".into()),
            };
            match progress.after(outcome, host.now(), || self.is_hopeless(&request.name)) {
                Next::Reply(reply) => return reply,
                Next::Retry => {}
                Next::BackOff(pause) => Box::pin(self.back_off(pause, &view)).await,
            }
            metrics::counter!("freshet_router_retries_total").increment(1);
        }
    }

    async fn attempt(
        &self,
        request: &Request,
        progress: &Progress,
        target: Target,
        view: &View,
    ) -> Outcome {
        let host = &self.owner.host;
        let now = host.now();
        let attempt = Attempt {
            may_claim: target.may_claim,
            known_replicas: target.known_replicas,
            from_memory: progress.told.is_none(),
            waited: now - progress.received,
            time_left: progress.deadline - now,
        };
        let overrun =
            if request.operation == Operation::Query { QUERY_OVERRUN } else { LONG_OVERRUN };
        let limit = progress.deadline + overrun;
        let mut is_local = view.me == Some(target.node);
        if planted("claim-while-evicted") && view.me.is_none() {
            is_local = true;
        }
        let outcome = if is_local {
            host.until(limit, self.owner.attempt(request, attempt, progress.received).boxed()).await
        } else {
            host.until(limit, self.relay.deliver(request, attempt, target.node)).await
        };
        outcome.unwrap_or_else(|_| Outcome::Unsettled("the owner did not answer in time".into()))
    }

    /// Whether a request that has failed should be refused now, rather than held and tried again.
    fn is_hopeless(&self, name: &Name) -> bool {
        let cluster = &self.owner.cluster;
        // If every node is stopping, to hold it would only delay the restart that it is waiting for.
        let has_nowhere_to_go =
            self.is_stopping.load(Ordering::Relaxed) && cluster.view().preferred(name).is_none();
        has_nowhere_to_go || cluster.is_in_outage()
    }

    async fn back_off(&self, pause: Duration, tried: &Arc<View>) {
        let Owner { host, cluster, .. } = &self.owner;
        let mut roster = cluster.watch();
        let changed = async {
            let newer = roster.wait_for(|view| view.roster.version > tried.roster.version);
            // A stopped cluster reports no more changes, which must not turn waiting into spinning.
            if newer.await.is_err() {
                std::future::pending().await
            }
        };
        let _ = host.timeout(host.jitter(pause), changed).await;
    }

    fn note_query_reply(&self, request: &Request, reply: &Reply) {
        let note = if reply.status == 429 { Refusals::note_refusal } else { Refusals::note_answer };
        note(&self.refusals, request.tenant, &request.name, self.owner.host.now());
    }

    /// Going back to whoever answered last means that a change of placement moves no traffic until
    /// the owner has warmed its successor and points there.
    fn learn(&self, request: &Request, asked: Target, outcome: &Outcome) {
        let name = &request.name;
        if let (Operation::Query, Outcome::Replied(reply)) = (request.operation, outcome) {
            self.note_query_reply(request, reply);
            self.spreader.learn(name, asked.node, reply);
        }
        match outcome {
            Outcome::Replied(reply) if reply.status == 200 => self.remembered.set(name, asked.node),
            Outcome::Elsewhere(Some(owner)) => {
                self.remembered.set(name, *owner);
                if self.owner.cluster.view().standing(*owner) == Standing::Unseen {
                    self.owner.cluster.refresh();
                }
            }
            Outcome::Elsewhere(None) => self.remembered.forget(name),
            _ => {}
        }
    }
}

/// The guessed owner while it is a member, otherwise the node that placement prefers.
fn choose(view: &View, name: &Name, guess: Option<Incarnation>) -> Option<Target> {
    let preferred = view.preferred(name).map(|member| member.incarnation);
    let node = guess.filter(|node| view.standing(*node) == Standing::Member).or(preferred)?;
    Some(Target { node, may_claim: Some(node) == preferred, known_replicas: None })
}

#[derive(Debug, PartialEq, Eq)]
enum Next {
    Reply(Reply),
    Retry,
    BackOff(Duration),
}

/// What the attempts at one request have shown so far.
struct Progress {
    received: Instant,
    deadline: Instant,
    changes_state: bool,
    has_key: bool,
    /// The last redirection, which outranks what this node thinks.
    told: Option<Option<Incarnation>>,
    redirections: u32,
    backoff: Backoff,
    /// An attempt at a change may have been applied.
    unsettled: bool,
}

impl Progress {
    fn new(request: &Request, received: Instant) -> Self {
        let changes_state = request.operation.changes_state();
        Self {
            received,
            deadline: received + if changes_state { CHANGE_DEADLINE } else { READ_DEADLINE },
            changes_state,
            has_key: request.idempotency_key.is_some(),
            told: None,
            redirections: 0,
            backoff: BACKOFF,
            unsettled: false,
        }
    }

    fn after(&mut self, outcome: Outcome, now: Instant, is_hopeless: impl Fn() -> bool) -> Next {
        let reason = match outcome {
            Outcome::Replied(reply) if planted("refusal-after-doubt") && reply.status != 200 => {
                return Next::Reply(reply);
            }
            // A 4xx promises that nothing was applied, which is no longer known.
            Outcome::Replied(reply) if self.unsettled && reply.status != 200 => {
                return Next::Reply(self.give_up("the write was refused when resent".into()));
            }
            // A write that finds no namespace leaves no receipt, so our earlier attempt may yet apply.
            Outcome::Replied(reply) if self.unsettled && reply.changed_nothing => {
                return Next::Reply(self.give_up("the write changed nothing when resent".into()));
            }
            Outcome::Replied(reply) => return Next::Reply(reply),
            Outcome::Elsewhere(owner) => {
                self.told = Some(owner);
                self.redirections += 1;
                if self.redirections <= PROMPT_REDIRECTIONS && now < self.deadline {
                    return Next::Retry;
                }
                "the namespace is changing owners".into()
            }
            Outcome::Unavailable(reason) => reason,
            Outcome::NotAReplica => "the node does not have the namespace".into(),
            Outcome::Unsettled(reason) => {
                self.unsettled = self.changes_state;
                if planted("forget-doubt") && self.has_key {
                    self.unsettled = false;
                }
                let mut may_resend = self.has_key || !self.changes_state;
                if planted("resend-without-key") {
                    may_resend = true;
                }
                if !may_resend {
                    return Next::Reply(self.give_up(reason));
                }
                reason
            }
        };
        let pause = self.backoff.next_pause();
        // Jitter may lengthen the pause by half.
        if now + pause * 2 >= self.deadline || is_hopeless() {
            return Next::Reply(self.give_up(reason));
        }
        Next::BackOff(pause)
    }

    fn give_up(&self, reason: String) -> Reply {
        if self.unsettled {
            tracing::debug!(reason, "a change ended with an unknown outcome");
            return Error::Unsettled("the write may or may not have been applied".into()).into();
        }
        Error::Unavailable(reason).into()
    }
}
