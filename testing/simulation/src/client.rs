//! Sends operations to nodes, and records what came of them.

pub(crate) mod connection;
mod follower;
pub mod load;
pub(crate) mod sdk;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::sleep;

pub use self::connection::Attempt;
use self::connection::{Socket, exchange};
use crate::checker;
use crate::fleet::Fleet;
use crate::history::{EarlySight, Event, History, Moment};
use crate::reference::{Answer, Operation, Query, Space};
use crate::wire::{self, Call};
use crate::world::ms;

/// A client that has resent a request for this long has shown that the cluster is stuck.
pub(crate) const RESEND_LIMIT: Duration = ms(120_000);
/// Long enough for any request in a cluster without faults.
pub const CALM_PATIENCE: Duration = ms(30_000);
const INDEXING_LIMIT: Duration = ms(60_000);

/// All of a run's clients.
pub struct Client {
    /// The cluster that they use.
    pub fleet: Arc<Fleet>,
    history: Mutex<History>,
    early_sights: Mutex<Vec<EarlySight>>,
    counter: AtomicU64,
}

impl Client {
    /// Clients with no history.
    pub fn new(fleet: Arc<Fleet>) -> Self {
        Self {
            fleet,
            history: Mutex::default(),
            early_sights: Mutex::default(),
            counter: AtomicU64::new(1),
        }
    }

    /// A change to `namespace` that was first sent after the time `since`, and was acknowledged `before` that moment.
    pub(crate) fn change_between(
        &self,
        namespace: &str,
        since: Duration,
        before: Moment,
    ) -> Option<Event> {
        let is_change = |event: &&Event| match (&event.operation, &event.ended) {
            (_, Some((ended, _))) if event.began.time <= since || *ended >= before => false,
            // A resend may stand for an attempt from before that time.
            _ if event.numbered.is_some_and(|it| it.retry_count > 0) => false,
            (Operation::Write(_), Some((_, Answer::Affected(ids)))) => {
                ids.iter().any(|it| !it.is_empty())
            }
            (
                Operation::Delete
                | Operation::Copy(..)
                | Operation::Undelete
                | Operation::Load { .. },
                Some((_, Answer::Yes)),
            ) => true,
            _ => false,
        };
        self.history.lock().get(namespace)?.iter().find(is_change).cloned()
    }

    /// A number that this run has not used.
    pub fn unique(&self) -> u64 {
        self.counter.fetch_add(1, Relaxed)
    }

    /// One attempt at one node, with no idempotency key, recorded.
    pub async fn try_once(
        &self,
        node: usize,
        namespace: &str,
        operation: Operation,
        patience: Duration,
    ) -> Attempt<Answer> {
        self.try_once_under(None, node, namespace, operation, patience).await
    }

    /// As [`Self::try_once`], perhaps with a key, under which the router resends by itself. The client
    /// does not, so a refusal that is untrue shows.
    pub async fn try_once_under(
        &self,
        key: Option<u64>,
        node: usize,
        namespace: &str,
        operation: Operation,
        patience: Duration,
    ) -> Attempt<Answer> {
        let began = self.moment();
        let attempt = self.attempt(node, namespace, &operation, key, patience).await;
        match &attempt {
            Attempt::Answered(answer) => {
                self.record(namespace, operation, began, Some(answer.clone()))
            }
            Attempt::Unknown if !operation.is_read() => {
                self.record(namespace, operation, began, None)
            }
            _ => {}
        }
        attempt
    }

    /// Resends to any node, under one idempotency key, until there is an answer; recorded.
    pub async fn perform(&self, namespace: &str, operation: Operation) -> Answer {
        self.perform_under(self.unique(), namespace, operation).await
    }

    /// As [`Self::perform`], under the given key.
    pub async fn perform_under(&self, key: u64, namespace: &str, operation: Operation) -> Answer {
        self.perform_since(self.moment(), key, namespace, operation).await
    }

    /// As [`Self::perform_under`], but it believes a refusal of its first attempt and gives up.
    /// Resending would hide a refusal that is untrue, since the key makes the two attempts one.
    pub(crate) async fn perform_unless_refused(
        &self,
        key: u64,
        namespace: &str,
        operation: Operation,
    ) -> Option<Answer> {
        let (began, patience) = (self.moment(), self.fleet.world.dice.millis(300..=8_000));
        match self.attempt(self.any_node(), namespace, &operation, Some(key), patience).await {
            Attempt::Refused(_) => None,
            Attempt::Unknown => Some(self.perform_since(began, key, namespace, operation).await),
            Attempt::Answered(answer) => {
                self.record(namespace, operation, began, Some(answer.clone()));
                Some(answer)
            }
        }
    }

    async fn perform_since(
        &self,
        began: Moment,
        key: u64,
        namespace: &str,
        operation: Operation,
    ) -> Answer {
        let (answer, _) = self.insist(key, namespace, &operation).await;
        self.record(namespace, operation, began, Some(answer.clone()));
        answer
    }

    /// The answer, unrecorded, and whether an earlier attempt ended in doubt.
    pub async fn insist(&self, key: u64, namespace: &str, operation: &Operation) -> (Answer, bool) {
        let (world, mut had_doubt) = (&self.fleet.world, false);
        let (give_up, mut patience) = (world.now() + RESEND_LIMIT, ms(300));
        loop {
            patience += world.dice.span(ms(4_000));
            let node = self.any_node();
            match self.attempt(node, namespace, operation, Some(key), patience).await {
                Attempt::Answered(answer) => return (answer, had_doubt),
                Attempt::Refused(_) => {}
                Attempt::Unknown => had_doubt = true,
            }
            assert!(world.now() < give_up, "stuck: `{namespace}` never answered {operation:?}");
            sleep(world.dice.span(ms(500))).await;
        }
    }

    /// What is sent for `operation`, with neither a key nor a count.
    pub fn plain_request(namespace: &str, operation: &Operation) -> http::Request<bytes::Bytes> {
        Call::of(namespace, operation).into_request(None)
    }

    /// One attempt at one node, unrecorded.
    pub async fn attempt(
        &self,
        node: usize,
        namespace: &str,
        operation: &Operation,
        key: Option<u64>,
        patience: Duration,
    ) -> Attempt<Answer> {
        let reply = self.send(node, Call::of(namespace, operation), key, patience).await;
        let attempt = interpret(namespace, operation, reply);
        tracing::debug!(node, namespace, key, ?operation, ?attempt, "client");
        attempt
    }

    /// One HTTP request, which the client hangs up on after `patience`.
    pub(crate) async fn send(
        &self,
        node: usize,
        call: Call,
        key: Option<u64>,
        patience: Duration,
    ) -> Attempt<(u16, Value)> {
        let header = key.map(|key| ("idempotency-key", key));
        exchange(self.fleet.clone(), node, (call.into_request(header), Socket::Open), patience)
            .await
    }

    /// A request that changes no document, and so is not recorded. It must succeed at once.
    pub async fn manage(&self, method: &str, path: String, body: Value) -> Value {
        let (status, reply) = self.try_to_manage(method, path, body).await;
        assert_eq!(status, 200, "a request failed: {reply}");
        reply
    }

    /// Likewise, but it may be refused. Gives the status too.
    pub async fn try_to_manage(&self, method: &str, path: String, body: Value) -> (u16, Value) {
        let method = method.parse().expect("the method is valid");
        let call = Call { method, path, body: (!body.is_null()).then_some(body) };
        match self.send(self.any_node(), call, None, CALM_PATIENCE).await {
            Attempt::Answered(answer) => answer,
            attempt => panic!("a request failed: {attempt:?}"),
        }
    }

    /// The status of one request, which is not recorded. It must be answered for certain.
    pub async fn status_of(&self, node: usize, method: &str, path: String, body: Value) -> u16 {
        let method = method.parse().expect("the method is valid");
        let call = Call { method, path, body: (!body.is_null()).then_some(body) };
        match self.send(node, call, None, CALM_PATIENCE).await {
            Attempt::Answered((status, _)) | Attempt::Refused(status) => status,
            Attempt::Unknown => panic!("a request got no certain answer"),
        }
    }

    /// Waits until `namespace` says that its index is up to date, or does not exist.
    pub async fn await_index(&self, namespace: &str) {
        let give_up = self.fleet.world.now() + INDEXING_LIMIT;
        loop {
            let reply =
                self.send(self.any_node(), Call::metadata(namespace), None, CALM_PATIENCE).await;
            if let Attempt::Answered((status, metadata)) = &reply
                && (*status == 404 || metadata["index"]["status"] == "up-to-date")
            {
                return;
            }
            assert!(
                self.fleet.world.now() < give_up,
                "stuck: `{namespace}` is not indexed: {reply:?}"
            );
            sleep(ms(500)).await;
        }
    }

    /// The address of a node, running or not.
    pub fn any_node(&self) -> usize {
        self.fleet.world.dice.pick(&self.fleet.node_addresses())
    }

    pub(crate) fn writes_in_doubt(&self, namespace: &str) -> usize {
        let history = self.history.lock();
        let events = history.get(namespace).map_or(&[][..], Vec::as_slice);
        let is_overtaken = |attempt| events.iter().any(|event| event.is_resend_of(attempt));
        events.iter().filter(|event| event.ended.is_none() && !is_overtaken(event)).count()
    }

    pub(crate) fn moment(&self) -> Moment {
        Moment { time: self.fleet.world.now(), sequence: self.unique() }
    }

    pub(crate) fn record(
        &self,
        namespace: &str,
        operation: Operation,
        began: Moment,
        answer: Option<Answer>,
    ) {
        let ended = answer.map(|answer| (self.moment(), answer));
        self.push(namespace, Event::new(operation, began, ended));
    }

    pub(crate) fn record_early_sight(&self, sight: EarlySight) {
        self.early_sights.lock().push(sight);
    }

    fn push(&self, namespace: &str, event: Event) {
        let what = match (&event.ended, event.operation.is_read()) {
            (None, _) => "writes of unknown outcome",
            (_, false) => "writes answered",
            (_, true) => "reads answered",
        };
        metrics::counter!(what).increment(1);
        if let Some(mark) = mark_of(&event) {
            metrics::counter!(mark).increment(1);
        }
        self.history.lock().entry(namespace.into()).or_default().push(event);
    }

    /// Panics unless every namespace's history so far is linearizable. No write may be under way.
    pub fn check(&self) {
        for (namespace, events) in &*self.history.lock() {
            let sights = self.early_sights.lock();
            let reads =
                sights.iter().filter(|it| it.namespace == *namespace).map(|it| it.as_read(events));
            let events = Vec::from_iter(events.iter().cloned().chain(reads));
            checker::check(&events).unwrap_or_else(|reason| panic!("`{namespace}`: {reason}"));
        }
    }
}

/// What to count it as, if it shows that a feature was really searched.
fn mark_of(event: &Event) -> Option<&'static str> {
    if let (Operation::Write(_), Some((_, Answer::ReadOnly))) = (&event.operation, &event.ended) {
        return Some("writes refused as read-only");
    }
    let (Operation::Read(query), Some((_, answer))) = (&event.operation, &event.ended) else {
        return None;
    };
    match (query, answer) {
        (_, Answer::Disallowed) => Some("queries that the schema disallowed"),
        (_, Answer::Ranked(rows)) if !rows.is_empty() => Some("rankings by keywords"),
        (Query::Containing(_), Answer::Rows(rows)) if !rows.is_empty() => Some("matches of tokens"),
        (Query::Nearest { space: Space::Second, .. }, Answer::Rows(_)) => {
            Some("rankings by a second vector")
        }
        _ => None,
    }
}

fn interpret(
    namespace: &str,
    operation: &Operation,
    reply: Attempt<(u16, Value)>,
) -> Attempt<Answer> {
    match reply {
        Attempt::Answered((status, reply)) => {
            match wire::answer(namespace, operation, status, &reply) {
                Some(answer) => Attempt::Answered(answer),
                None => panic!("`{namespace}` replied to {operation:?} with {status} {reply}"),
            }
        }
        Attempt::Refused(status) => Attempt::Refused(status),
        Attempt::Unknown => Attempt::Unknown,
    }
}
