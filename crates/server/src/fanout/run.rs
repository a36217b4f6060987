//! One run of a query across namespaces: the calls to its parts, a bounded number at a time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::{Ack, Incarnation, Role, Wire};
use freshet_governor::{Reservation, Stages};
use freshet_host::Lane;
use freshet_model::request::{NamespaceKeys, QueryRequest};
use freshet_model::{Error, Name, Phase, QueryOutcome, Tally};
use freshet_namespace::Task;
use freshet_search::Seat;
use freshet_storage::features::FORMAT_9;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::merging::Merging;
use crate::admission::FanoutTurn;
use crate::facts::Search;
use crate::forward::{Message, Outcome, Request};
use crate::limits::sized;
use crate::reply::Reply;
use crate::routing::{Arrival, Router};
use crate::step::Step;

/// A query has at most this many steps in flight, and so opens at most this many cold namespaces at once.
const MAX_STEPS_IN_FLIGHT: usize = 128;
/// That is divided by this after each run that was crowded out.
const NARROWING: usize = 12;
/// Fewer go at once if their copies of a long query would come to more than this.
const MAX_BYTES_IN_FLIGHT: usize = 16 << 20;
/// Roughly what a call in flight takes beside its body.
const CALL_BYTES: usize = 16 << 10;
/// A byte of a step's schema or statistics is copied this often, on its way and where it is decoded.
const COPIES_OF_STEP: usize = 4;
/// A step that gets a 429 is sent again after this pause, until the first such is so long ago.
const REFUSAL_PAUSE: Duration = Duration::from_millis(100);
const MAX_TIME_REFUSED: Duration = Duration::from_secs(5);
/// After so long with no reply, a run gives its turns back. Otherwise one stuck namespace
/// would hold up all its key's queries.
const STALL: Duration = Duration::from_millis(500);
/// A node that is not told of a release within this time lets the snapshots expire.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// What all runs of a query have in common.
pub(super) struct Plan {
    /// The request for a first step, but for its name and that step.
    pub template: Request,
    /// With any name for `$namespace`, since that changes nothing of how answers are merged.
    pub request: Arc<QueryRequest>,
    /// One for each query, if any speaks of that.
    pub namespace_keys: Option<Vec<NamespaceKeys>>,
    /// In ascending order. A part's number is its place here.
    pub names: Vec<Name>,
    /// What the reply calls each.
    pub shown_names: Vec<Name>,
    /// For each query that has a cursor, the namespace of that row.
    pub cursors: Vec<Option<Name>>,
    pub skips_missing: bool,
    pub skips_holds: bool,
    /// The times of all the steps so far, added up.
    pub stages: Mutex<Stages>,
}

/// Why a run gave no answer.
pub(super) enum Setback {
    /// This is the client's answer.
    Refused(Reply),
    /// The coordinator had no memory for merging, which the run's own steps may have taken.
    Crowded(Error),
    /// A part's snapshot is gone, or its node.
    Lost,
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        match error {
            Error::Overloaded { .. } => Self::Crowded(error),
            _ => Self::Refused(error.into()),
        }
    }
}

/// Dropping it releases the parts' snapshots.
pub(super) struct Run<'a> {
    router: &'a Router,
    plan: &'a Plan,
    id: u64,
    max_width: usize,
    turn: Mutex<FanoutTurn>,
    memory: Arc<Reservation>,
    /// The nodes that keep snapshots, once every first step has ended. Until then any node may.
    holders: Option<BTreeSet<Incarnation>>,
}

impl<'a> Run<'a> {
    /// So many earlier runs have been `crowded` out.
    pub fn new(router: &'a Router, plan: &'a Plan, memory: Arc<Reservation>, crowded: u32) -> Self {
        let max_width = MAX_STEPS_IN_FLIGHT.div_ceil(NARROWING.pow(crowded));
        Self {
            router,
            plan,
            id: router.owner.host.random(),
            max_width,
            turn: Mutex::default(),
            memory,
            holders: None,
        }
    }

    /// `None` if none of the namespaces exists.
    pub async fn answer(mut self) -> Result<Option<QueryOutcome>, Setback> {
        let Plan { request, names, shown_names, namespace_keys, template, .. } = self.plan;
        let (Router { owner, fanout_turns, .. }, width) =
            (self.router, self.width(template.body.len()));
        let turn = fanout_turns.take(&owner.host, template.tenant, width).await;
        *self.turn.get_mut() = turn.map_err(|refusal| Setback::Refused(refusal.into()))?;
        let (shown_names, keys) = (shown_names.clone(), namespace_keys.clone());
        let merging =
            Box::new(Merging::new(request.clone(), shown_names, keys, self.memory.clone()));

        let began = owner.host.now();
        let first = |part| (part, Task::CountOrSearch(self.seats(part)));
        let merging = self.take_steps(merging, (0..names.len()).map(first).collect()).await?;
        if self.holders.insert(merging.holders()).is_empty() {
            return Ok(None);
        }
        let (bytes, body) = (merging.joining_bytes(), template.body.clone());
        let view = owner.cluster.view();
        let may_widen = view.roster.all_have(FORMAT_9)
            && self.holders.iter().flatten().all(|node| view.member(*node).is_some());
        let (merging, unsearched) =
            self.compute(merging, bytes, move |it| it.join_schemas(&body, may_widen)).await?;
        let again = |part| (part, Task::CountOrSearch(self.seats(part)));
        let mut merging =
            self.take_steps(merging, unsearched.into_iter().map(again).collect()).await?;

        let is_profiled = request.is_profiled();
        if is_profiled && merging.counted_parts().next().is_some() {
            let tally = Tally::of_run(0, owner.host.now() - began);
            merging.profile.add((Phase::CountWords, None), tally);
        }
        let statistics = Arc::new(merging.statistics().clone());
        let search = |part| (part, Task::Search(self.seats(part), statistics.clone()));
        let searches = merging.counted_parts().map(search).collect();
        let merging = self.take_steps(merging, searches).await?;

        let (merging, winners) = self.compute(merging, 0, Merging::choose).await?;
        let fetch = |(part, positions)| (part, Task::Fetch(positions, statistics.clone()));
        let (began, rows) = (owner.host.now(), winners.values().flatten().map(Vec::len).sum());
        let mut merging =
            self.take_steps(merging, winners.into_iter().map(fetch).collect()).await?;
        if is_profiled {
            merging
                .profile
                .add((Phase::Fetch, None), Tally::of_run(rows, owner.host.now() - began));
        }
        Ok(Some(self.compute(merging, 0, Merging::finish).await?.1))
    }

    fn width(&self, step_bytes: usize) -> usize {
        let fitting = MAX_BYTES_IN_FLIGHT / step_bytes.max(1);
        fitting.min(self.plan.names.len()).clamp(1, self.max_width)
    }

    fn seats(&self, part: usize) -> Vec<Seat> {
        let seat = |cursor: &Option<Name>| Seat {
            number: part as u32,
            follows_cursor: cursor.as_ref().is_some_and(|name| *name < self.plan.names[part]),
        };
        self.plan.cursors.iter().map(seat).collect()
    }

    /// Has each part do its task, and takes the results in as they come.
    async fn take_steps(
        &self,
        mut merging: Box<Merging>,
        tasks: Vec<(usize, Task)>,
    ) -> Result<Box<Merging>, Setback> {
        let step = |(part, task)| (part, merging.step(self.id, part, task));
        let mut steps = VecDeque::from_iter(tasks.into_iter().map(step));
        let step_bytes = self.largest_bytes(&steps);
        let mut width = self.width(step_bytes).min(steps.len());
        let in_flight_bytes = (width * (step_bytes + CALL_BYTES)) as u64;
        self.memory.grow(in_flight_bytes).map_err(Error::from)?;

        let (host, mut calls, mut first_refusal) =
            (&self.router.owner.host, FuturesUnordered::new(), None);
        loop {
            while calls.len() < width
                && let Some((part, step)) = steps.pop_front()
            {
                let call = self.call(part, step.clone());
                calls.push(call.map(move |reply| (part, step, width, reply)).boxed());
            }
            let ended = match host.timeout(STALL, calls.next()).await {
                Ok(ended) => ended,
                Err(_) => {
                    let tenant = self.plan.template.tenant;
                    self.router.fanout_turns.stall(tenant, &mut self.turn.lock(), calls.len());
                    calls.next().await
                }
            };
            let Some((part, step, width_then, reply)) = ended else { break };
            if matches!(&reply, Err(Setback::Refused(reply)) if reply.status == 429)
                && host.now() < *first_refusal.get_or_insert(host.now()) + MAX_TIME_REFUSED
            {
                // Its own steps may be what crowds it out.
                width = width.min(width_then.div_ceil(2));
                steps.push_back((part, step));
            } else if let Some(body) = reply? {
                let bytes = body.len();
                (merging, ()) =
                    self.compute(merging, bytes, move |it| it.absorb(part, &body)).await?;
            }
        }
        self.memory.shrink(in_flight_bytes);
        Ok(merging)
    }

    /// The most that one of a round's `steps` takes. They differ much only in whether they have the joint schema.
    fn largest_bytes(&self, steps: &VecDeque<(usize, Step)>) -> usize {
        match steps.iter().map(|(_, step)| step).max_by_key(|step| step.joint.is_some()) {
            Some(step) if step.handle.is_some() => COPIES_OF_STEP * step.clone().encode().len(),
            _ => self.plan.template.body.len(),
        }
    }

    /// The body of the part's reply, or `None` if the part is missing and may be.
    async fn call(&self, part: usize, step: Step) -> Result<Option<Bytes>, Setback> {
        let Plan { template, names, skips_missing, .. } = self.plan;
        let (host, handle) = (&self.router.owner.host, step.handle);
        let step = Step { skips_hold: self.plan.skips_holds, ..step };
        let (id, name, step) = (host.random(), names[part].clone(), Some(Box::new(step)));
        let request = Request { id, name, step, ..template.clone() };
        // Each step has the time of a whole query, since it may have waited long for its turn.
        let arrival = Arrival { connected: host.now(), received: host.now() };
        let reply = match handle {
            None => self.router.route(&request, arrival).await,
            Some(handle) => {
                let request = Request { body: Bytes::new(), retry_count: None, ..request };
                match self.router.ask_node(&request, arrival, handle.node).await {
                    Outcome::Replied(reply) => reply,
                    _ => return Err(Setback::Lost),
                }
            }
        };
        if let Some(Search(stages, ..)) = reply.facts.search {
            self.plan.stages.lock().include(stages);
        }
        if reply.status == 429 {
            host.sleep(host.jitter(REFUSAL_PAUSE)).await;
        }
        match reply.status {
            200 => Ok(Some(reply.body)),
            404 if *skips_missing && handle.is_none() => Ok(None),
            404 => Err(Setback::Refused(reply)),
            _ => {
                let body = freshet_api::render_error_in(&names[part], &reply.body).into();
                Err(Setback::Refused(Reply { body, ..reply }))
            }
        }
    }

    /// Does `work`, which takes in `bytes` more: here if that is quick, and otherwise in the query lane.
    async fn compute<T: Send + 'static>(
        &self,
        mut merging: Box<Merging>,
        bytes: usize,
        work: impl FnOnce(&mut Merging) -> Result<T, Error> + Send + 'static,
    ) -> Result<(Box<Merging>, T), Error> {
        let bytes = merging.working_bytes().saturating_add(bytes);
        let work = move || work(&mut merging).map(|output| (merging, output));
        sized(&self.router.owner.host, Lane::Query, bytes, work).await
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let (owner, Request { tenant, name, .. }) = (&self.router.owner, &self.plan.template);
        let view = owner.cluster.view();
        let all = || view.ranked(name, Role::Node).iter().map(|it| it.incarnation).collect();
        owner.parts.release((*tenant, self.id));
        for node in self.holders.take().unwrap_or_else(all) {
            if Some(node) != view.me {
                let (cluster, message) =
                    (owner.cluster.clone(), Message::Release(*tenant, self.id));
                let (host, tell) =
                    (owner.host.clone(), async move { cluster.ask::<Ack, _>(node, message).await });
                owner.host.detach(async move { _ = host.timeout(RELEASE_TIMEOUT, tell).await });
            }
        }
    }
}
