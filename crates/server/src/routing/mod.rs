//! Gets a request to a node that can answer it, and holds it while there is none.
//!
//! One loop makes the attempts. It goes by two tables, both learned from replies: the [`routes`] of
//! namespaces, and the load of [`peers`]. A query to a namespace that has followers first goes to
//! the best one or two of its replicas. Every other attempt goes to the owner.
//!
//! The router only guesses where the owner is: the head decides, so a wrong guess costs time and
//! nothing else. Its one guarantee is that it never sends a change again unless the last attempt
//! certainly did nothing or the client gave an idempotency key. Nor does it send a request on that two nodes
//! have [died with](deaths).

mod deaths;
mod overtime;
mod peers;
mod progress;
pub(crate) mod relay;
mod routes;
mod zones;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use freshet_cluster::{Incarnation, Role, Standing, View, Way};
use freshet_host::{Instant, Machine, apart};
use freshet_model::Name;
use futures::future::{Either, select};
use parking_lot::Mutex;

use self::deaths::{Deaths, Verdict};
use self::peers::{Choice, Here, Peers};
pub(crate) use self::progress::{Arrival, in_doubt};
use self::progress::{Next, Progress, QUERY_OVERRUN};
use self::routes::{Route, Routes};
use self::zones::Side;
use crate::admission::{FanoutTurns, Gate};
use crate::endpoint::Operation;
use crate::forward::{Attempt, Outcome, Request};
use crate::handler::Owner;
use crate::reply::Reply;

/// How long past its deadline long work, such as a copy, may still be answered.
/// The sum stays under the SDKs' 60 s.
const LONG_OVERRUN: Duration = Duration::from_secs(30);
/// An attempt that takes longer is watched, so often, in case the bucket and its node have fallen silent.
const USUAL_WAIT: Duration = Duration::from_secs(2);
const OUTAGE_CHECK: Duration = Duration::from_millis(250);
/// A node that wakes has read what was waiting in its sockets within this time.
const TIME_TO_READ: Duration = Duration::from_secs(10);
/// By then its busy namespaces have moved to a new node, or it follows them and knows their owners.
const NEWCOMER_FOR: Duration = Duration::from_secs(3);

const DEADLY: &str = "two nodes died while they had this request, so it is not sent to a third";

pub(crate) struct Router {
    pub(crate) owner: Owner,
    pub(crate) fanout_turns: FanoutTurns,
    /// The process has been told to stop.
    pub(crate) is_stopping: AtomicBool,
    started: Instant,
    routes: Routes,
    peers: Mutex<Peers>,
    gate: Gate,
}

/// Where to send an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Target {
    node: Incarnation,
    may_claim: bool,
    /// See [`Attempt::known_replicas`].
    known_replicas: Option<u64>,
}

impl Router {
    pub(crate) fn new(owner: Owner) -> Self {
        Self {
            started: owner.host.now(),
            gate: Gate::new(owner.namespaces.context().settings.search_threads),
            owner,
            is_stopping: AtomicBool::new(false),
            fanout_turns: FanoutTurns::default(),
            routes: Routes::default(),
            peers: Mutex::default(),
        }
    }

    /// Dropping the future hangs up on whoever was asked too.
    pub(crate) async fn route(&self, request: &Request, arrival: Arrival) -> Reply {
        let Owner { host, cluster, .. } = &self.owner;
        let is_query = request.operation == Operation::Query;
        if is_query && let Some(refusal) = self.refusal_at_once(request, arrival.received) {
            return refusal;
        }
        if !is_query {
            self.gate.note_other(request, self.owner.admission.unread_requests());
        }
        let mut progress = Progress::new(request, arrival);
        let mut may_spread = is_query;
        let reply = loop {
            // Before the check, so that a change never goes out under an incarnation newer than it.
            let view = cluster.view();
            if request.operation.changes_state()
                && let Err(error) = cluster.last_pause().check_change_held_since(progress.connected)
            {
                return progress.give_up(error.to_string());
            }
            let mut route = self.routes.get(&request.name);
            if may_spread && route.as_ref().is_none_or(|it| it.set.followers.is_empty()) {
                route = self.learn_from_own_follower(&request.name).or(route);
            }
            // Only once, since a follower that could not answer has already waited for its proof.
            if let Some(route) =
                route.as_ref().filter(|it| may_spread && !it.set.followers.is_empty())
            {
                may_spread = false;
                match apart(|| self.ask_replicas(request, &progress, route, &view)).await {
                    Some(reply) => break reply,
                    None => progress.start_afresh_if_cut_short(host.now()),
                }
                continue;
            }
            let owner = route.map(|route| route.set.owner);
            let outcome = match self.find_owner(&request.name, progress.told, owner, &view) {
                Some(target) => {
                    let outcome = self.attempt(request, &progress, target, &view).await;
                    self.learn(&request.name, owner, target, &outcome);
                    outcome
                }
                None => Outcome::Unavailable("no node can take the namespace".into()),
            };
            match progress.after(outcome, host.now(), || self.is_hopeless(&request.name)) {
                Next::Reply(reply) => break reply,
                Next::Retry => {}
                Next::BackOff(pause) => apart(|| self.back_off(pause, &view)).await,
            }
            metrics::counter!("freshet_router_retries_total").increment(1);
        };
        self.owner.note_entrance(request, &reply, || cluster.view().me);
        if is_query { self.gate.pass_back(request, reply, host.now()) } else { reply }
    }

    /// Makes one attempt at a request that only `node` can answer.
    pub(crate) async fn ask_node(
        &self,
        request: &Request,
        arrival: Arrival,
        node: Incarnation,
    ) -> Outcome {
        let target = Target { node, may_claim: false, known_replicas: None };
        self.attempt(request, &Progress::new(request, arrival), target, &self.owner.cluster.view())
            .await
    }

    /// The refusal, if a query is one too many for this node or for those that it would go to.
    pub(crate) fn refusal_at_once(&self, query: &Request, now: Instant) -> Option<Reply> {
        self.gate.refusal(query, &self.owner.admission, now)
    }

    /// A node that follows `name` knows its replicas before any reply has named them.
    fn learn_from_own_follower(&self, name: &Name) -> Option<Arc<Route>> {
        let namespaces = &self.owner.namespaces;
        let set = namespaces.is_ready_follower(name).then(|| namespaces.replica_set(name))??;
        self.routes.learn(name, (*set).clone());
        self.routes.get(name)
    }

    /// Where a change to `name` would be sent first.
    pub(crate) fn likely_owner(&self, name: &Name) -> Option<Incarnation> {
        let remembered = self.routes.get(name).map(|route| route.set.owner);
        Some(self.find_owner(name, None, remembered, &self.owner.cluster.view())?.node)
    }

    /// The node that we were `told` of, or else the `remembered` one, while that is a member. Otherwise
    /// the node that placement prefers. So a change of placement moves no traffic by itself.
    fn find_owner(
        &self,
        name: &Name,
        told: Option<Option<Incarnation>>,
        remembered: Option<Incarnation>,
        view: &View,
    ) -> Option<Target> {
        let namespaces = &self.owner.namespaces;
        // A newcomer's sweep opens namespaces only to find that they have owners.
        let is_here = |_: &_| {
            namespaces.is_likely_owner(name) && (!self.is_newcomer() || namespaces.owns(name))
        };
        let here = || view.me.filter(is_here);
        let guess =
            told.unwrap_or_else(|| here().or(remembered).or_else(|| self.stand_in(name, view)));
        let preferred = view.preferred(name).map(|member| member.incarnation);
        let node = guess.filter(|node| view.member(*node).is_some()).or(preferred)?;
        Some(Target { node, may_claim: Some(node) == preferred, known_replicas: None })
    }

    fn is_newcomer(&self) -> bool {
        self.owner.host.now() < self.started + NEWCOMER_FOR
    }

    /// A node that has just started is preferred for namespaces that the next in rank still owns.
    /// Asking that one takes a call between peers, where finding out from the head takes the bucket.
    fn stand_in(&self, name: &Name, view: &View) -> Option<Incarnation> {
        if !self.is_newcomer() || Some(view.preferred(name)?.incarnation) != view.me {
            return None;
        }
        let next = view.ranked(name, Role::Node).get(1)?.incarnation;
        // One that joined after us has never stood in for us.
        (Some(next) < view.me).then_some(next)
    }

    /// Asks the best replica, and a second if that fails, refuses or is slow.
    async fn ask_replicas(
        &self,
        request: &Request,
        progress: &Progress,
        route: &Route,
        view: &View,
    ) -> Option<Reply> {
        let Self { owner: Owner { host, cluster, .. }, peers, .. } = self;
        let members = Vec::from_iter(route.set.nodes().filter(|node| view.member(*node).is_some()));
        let bad_links = &cluster.bad_links(&members);
        let has_zone = view.me.is_some_and(|me| side_of(me, view).is_some());
        let side = has_zone.then(|| route.sides.choose(host.random()));
        let is_preferred = |node: &Incarnation| has_zone && side_of(*node, view) == side;
        let preferred = &Vec::from_iter(members.iter().copied().filter(is_preferred));
        let here = || Here {
            node: view.me,
            bad_links,
            preferred,
            search_delay: self.owner.namespaces.query_delay(),
            now: host.now(),
        };
        let ask = |node| self.ask_replica(request, progress, route, node, view);
        let (began, random) = (here(), host.random());
        let mut choice: Choice = peers.lock().first(&route.set, &members, began, random)?;
        // What may have killed a node already must not run on two more at once, as a trial would.
        let may_hedge = request.retry_count.unwrap_or(0) == 0;
        if choice.is_trial && !may_hedge {
            let node = peers.lock().second(choice.node, &members, began, random)?;
            choice = Choice { node, is_trial: false };
        }
        let runner_up = || peers.lock().second(choice.node, &members, here(), host.random());

        let mut first = pin!(ask(choice.node));
        let second = loop {
            match host.timeout(route.hedge_delay(), &mut first).await {
                Ok(Some(reply)) if reply.status != 429 => return Some(reply),
                Ok(refusal) => {
                    let is_hopeless =
                        |node| refusal.is_some() && peers.lock().is_refusing(node, host.now());
                    let Some(second) = runner_up().filter(|node| !is_hopeless(*node)) else {
                        return refusal;
                    };
                    return apart(|| ask(second)).await.or(refusal);
                }
                Err(_) => peers.lock().note_no_reply(choice.node, began.now, host.now()),
            }
            let second = runner_up().filter(|it| may_hedge && peers.lock().take_hedge(choice, *it));
            if let Some(second) = second {
                break second;
            }
        };
        progress.is_hedged.store(true, Ordering::Relaxed);
        let is_answer = |reply: &Option<Reply>| reply.as_ref().is_some_and(|it| it.status != 429);
        let (reply, winner) = match select(first, apart(|| ask(second))).await {
            Either::Left((reply, _)) if is_answer(&reply) => (reply, "first"),
            Either::Right((reply, _)) if is_answer(&reply) => (reply, "second"),
            Either::Left((refusal, second)) => (second.await.or(refusal), "second"),
            Either::Right((refusal, first)) => (first.await.or(refusal), "first"),
        };
        let winner = if reply.is_some() { winner } else { "neither" };
        metrics::counter!("freshet_hedged_queries_total", "winner" => winner).increment(1);
        reply
    }

    async fn ask_replica(
        &self,
        request: &Request,
        progress: &Progress,
        route: &Route,
        node: Incarnation,
        view: &View,
    ) -> Option<Reply> {
        let host = &self.owner.host;
        let sent = host.now();
        let target = Target { node, may_claim: false, known_replicas: Some(route.set.digest()) };
        match self.attempt(request, progress, target, view).await {
            Outcome::Replied(reply) => {
                let side = side_of(node, view).filter(|_| reply.status == 200);
                route.note_latency(host.now() - sent, side);
                self.hear(&request.name, node, &reply);
                return Some(reply);
            }
            // The owner is away, and its last writes could change this query's answer.
            Outcome::Elsewhere(_) => {}
            Outcome::SnapshotLost => {}
            Outcome::NotAReplica => self.routes.forget(&request.name, node),
            Outcome::Unavailable(_) | Outcome::Unsettled(_) => {
                self.peers.lock().note_no_reply(node, sent, host.now());
            }
        }
        None
    }

    async fn attempt(
        &self,
        request: &Request,
        progress: &Progress,
        target: Target,
        view: &View,
    ) -> Outcome {
        // A read is given up if its node turns out to be silent, which would leave a change in doubt.
        if request.operation.changes_state() && self.is_waiting_in_vain(target.node).await {
            return Outcome::Unavailable("the bucket is unreachable".into());
        }
        if !progress.silent.lock().is_empty() {
            return apart(|| self.resend(request, progress, target, view)).await;
        }
        if progress.is_hedged.load(Ordering::Relaxed) {
            return apart(|| self.send_and_probe(request, progress, target, view)).await;
        }
        let outcome = self.send(request, progress, target, view).await;
        progress.note_silence(target.node, &outcome);
        outcome
    }

    /// Sends a request that may have killed the nodes that had it before.
    async fn resend(
        &self,
        request: &Request,
        progress: &Progress,
        target: Target,
        view: &View,
    ) -> Outcome {
        let silent = progress.silent.lock().clone();
        match Deaths(&self.owner).judge(&silent, target.node).await {
            Verdict::Send => {}
            Verdict::Wait => return Outcome::Unavailable("two nodes failed to reply".into()),
            Verdict::GiveUp => {
                tracing::warn!(request = request.id, namespace = %request.name, "{DEADLY}");
                return Outcome::Replied(Reply {
                    is_final: true,
                    ..progress.give_up(DEADLY.into())
                });
            }
        }
        // Judging took time, in which this process may have been paused.
        if request.operation.changes_state()
            && let Err(error) =
                self.owner.cluster.last_pause().check_change_held_since(progress.connected)
        {
            return error.into();
        }
        self.send_and_probe(request, progress, target, view).await
    }

    /// Holds a node's silence against the request only if the node was alive to take it. When many
    /// lose power together, an innocent request may go to several that are dead already.
    async fn send_and_probe(
        &self,
        request: &Request,
        progress: &Progress,
        target: Target,
        view: &View,
    ) -> Outcome {
        let deaths = Deaths(&self.owner);
        let probe = pin!(deaths.answers_probe(target.node));
        let (was_alive, outcome) =
            match select(probe, pin!(self.send(request, progress, target, view))).await {
                Either::Left((was_alive, sending)) => (was_alive, sending.await),
                Either::Right((outcome, _)) => (false, outcome),
            };
        if was_alive {
            progress.note_silence(target.node, &outcome);
        }
        outcome
    }

    async fn send(
        &self,
        request: &Request,
        progress: &Progress,
        target: Target,
        view: &View,
    ) -> Outcome {
        let host = &self.owner.host;
        let now = host.now();
        let may_be_held = view.me != Some(target.node) && request.operation.changes_state();
        let attempt = Attempt {
            may_claim: target.may_claim,
            known_replicas: target.known_replicas,
            from_memory: progress.told.is_none(),
            holders: [view.latest_me, None],
            unwatched_until: may_be_held
                .then(|| self.unwatched_until(target.node, progress))
                .flatten(),
            refusals: self.gate.take_refusals(request, now).try_into().ok(),
            waited: now - progress.received,
            time_left: progress.deadline - now,
        };
        let overrun = if request.operation.searches() { QUERY_OVERRUN } else { LONG_OVERRUN };
        let limit = progress.deadline + overrun;
        let is_local = view.me == Some(target.node);
        let cluster = &self.owner.cluster;
        let way = (!is_local).then(|| cluster.way_to(target.node));
        let change_held_since = request.operation.changes_state().then_some(progress.connected);
        let mut sending = pin!(match way {
            None => Either::Left(apart(|| self.owner.attempt(request, attempt, progress.received))),
            Some(way) => Either::Right(relay::send(
                cluster,
                request,
                attempt,
                Way { change_held_since, ..way }
            )),
        });
        let usual_wait = if cluster.is_in_outage() { OUTAGE_CHECK } else { USUAL_WAIT };
        let outcome = match host.until(limit.min(now + usual_wait), &mut sending).await {
            Ok(outcome) => outcome,
            Err(_) => tokio::select! {
                biased;
                outcome = sending => outcome,
                outcome = apart(|| self.give_up(request, progress, (target.node, way), now..limit)) => outcome,
            },
        };
        if request.operation.searches() && self.is_cut_short(&outcome, target.node) {
            progress.is_cut_short.store(true, Ordering::Relaxed);
        }
        outcome
    }

    /// See [`Attempt::unwatched_until`].
    fn unwatched_until(&self, owner: Incarnation, progress: &Progress) -> Option<Duration> {
        let since = self.owner.cluster.watched_since(owner);
        let may_have_held = progress.connected <= since && progress.received < since + TIME_TO_READ;
        may_have_held.then(|| self.owner.host.now() - since)
    }

    /// Ends when an attempt at `node`, which was sent to last for this `time`, is no longer worth waiting for.
    async fn give_up(
        &self,
        request: &Request,
        progress: &Progress,
        (node, way): (Incarnation, Option<Way>),
        time: Range<Instant>,
    ) -> Outcome {
        let host = &self.owner.host;
        let first_asking =
            Self::first_asking(time.start, time.end).filter(|_| request.operation.searches());
        let overdue = async {
            host.sleep_until(first_asking.unwrap_or(time.end)).await;
            if first_asking.is_some() {
                self.overtime(request.id, way, progress.received, time.end).await;
            }
        };
        let stranded = async {
            while !self.is_waiting_in_vain(node).await {
                host.sleep(OUTAGE_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            () = overdue => Outcome::Unsettled("the owner did not answer in time".into()),
            // A change may yet succeed, which is better than an unknown outcome. A read may have killed
            // that node, so its silence counts like any other.
            () = stranded, if !request.operation.changes_state() => {
                Outcome::Unsettled("the bucket is unreachable".into())
            }
        }
    }

    /// Without the roster we would not hear of a silent node's eviction.
    async fn is_waiting_in_vain(&self, node: Incarnation) -> bool {
        self.owner.cluster.is_in_outage()
            && !apart(|| async move { Deaths(&self.owner).is_alive(node).await }).await
    }

    /// Whether an attempt at `node` came to nothing although all is well. A stopping node waits only
    /// so long for its last requests.
    fn is_cut_short(&self, outcome: &Outcome, node: Incarnation) -> bool {
        match outcome {
            Outcome::SnapshotLost => true,
            Outcome::Unsettled(_) => deaths::was_stopping(node, &self.owner.cluster.view()),
            _ => false,
        }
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

    /// Takes in what came with a reply from `node`.
    fn hear(&self, name: &Name, node: Incarnation, reply: &Reply) {
        let Some(news) = &reply.news else { return };
        let now = self.owner.host.now();
        self.peers.lock().note_reply(node, news.search_delay, reply.status == 429, now);
        if let Some(set) = &news.replicas {
            self.routes.learn(name, (**set).clone());
        }
    }

    /// Takes in the outcome of an attempt at the owner, which was `remembered` to be some node.
    fn learn(
        &self,
        name: &Name,
        remembered: Option<Incarnation>,
        asked: Target,
        outcome: &Outcome,
    ) {
        match outcome {
            Outcome::Replied(reply) => {
                // Nearly every answer confirms what is known, which takes no look at the table.
                if reply.status == 200 && remembered != Some(asked.node) {
                    self.routes.learn_owner(name, asked.node);
                }
                self.hear(name, asked.node, reply);
            }
            Outcome::Elsewhere(Some(owner)) => {
                self.routes.learn_owner(name, *owner);
                if self.owner.cluster.view().standing(*owner) == Standing::Unseen {
                    self.owner.cluster.expect(*owner);
                }
            }
            Outcome::Elsewhere(None) if remembered == Some(asked.node) => {
                self.routes.forget(name, asked.node)
            }
            _ => {}
        }
    }
}

/// `None` if this node has no zone.
fn side_of(node: Incarnation, view: &View) -> Option<Side> {
    let zone = view.member(view.me?)?.zone.as_ref()?;
    Some(if view.member(node)?.zone.as_ref() == Some(zone) { Side::Near } else { Side::Far })
}
