//! Clients that send no idempotency key. Most behave like the official SDKs, which number their
//! attempts. The network holds some of those attempts back until long after they were abandoned.

use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Method, Request};
use serde_json::Value;
use tokio::time::sleep;

use super::connection::{Socket, exchange};
use super::{Attempt, CALM_PATIENCE, Client, interpret};
use crate::history::{Event, Moment, Numbered};
use crate::reference::{Answer, Operation};
use crate::wire::{Call, Header};
use crate::world::ms;

/// As in the Python SDK.
const MAX_RETRIES: u64 = 4;
/// Long enough for a takeover or a fold to come between an attempt and its resend.
const LONGEST_HOLD: Duration = ms(8_000);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sdk {
    /// It only numbers its attempts, as earlier versions do.
    Counting,
    /// As for Python and TypeScript, it also fetches the location of a 202, with retries of their own.
    /// Its runtime or a proxy may send any request twice.
    Fetching,
}

impl Sdk {
    pub(crate) fn request(self, call: &Call, retry_count: u64) -> Request<Bytes> {
        let mut request = call.clone().into_request(Some(("x-stainless-retry-count", retry_count)));
        let mut add =
            |name, value| request.headers_mut().insert(name, HeaderValue::from_static(value));
        if self == Self::Fetching {
            add("x-stainless-lang", "python");
            if call.method != Method::GET {
                add("prefer", "respond-async");
            }
        }
        request
    }
}

pub(crate) fn fetch_of(location: &Value) -> Call {
    let location = location.as_str().expect("a change's 202 has a location");
    Call::get(format!("/{}", location.trim_start_matches("../")))
}

/// How a loop of retries ended.
struct Retried {
    /// The final reply, with when its attempt was sent, and that attempt's count.
    last: Option<((u16, Value), Moment, u64)>,
    had_doubt: bool,
}

impl Client {
    /// Sends a change until it is answered or the retries run out. The whole call is recorded as one
    /// operation, so it may take effect only once.
    pub async fn perform_as_sdk(&self, namespace: &str, operation: Operation) -> Option<Answer> {
        let (request, began) = (self.unique(), self.moment());
        let record = |began, retry_count, answer: Option<Answer>| {
            let ended = answer.map(|answer| (self.moment(), answer));
            let numbered = Some(Numbered { request, retry_count });
            self.push(namespace, Event { numbered, ..Event::new(operation.clone(), began, ended) });
        };
        let sdk = self.fleet.world.dice.pick(&[Sdk::Counting, Sdk::Fetching]);
        let mut retried = self.retry(sdk, &Call::of(namespace, &operation)).await;
        if let Some(((202, location), ..)) = &retried.last {
            // A fetch is owed the answer of the first that was applied, whatever became of the others.
            retried = self.retry(sdk, &fetch_of(location)).await;
            retried.had_doubt &= retried.last.is_none();
            if let Some(((200, reply), ..)) = &mut retried.last {
                assert_eq!(reply["status"], "finished");
                *reply = reply["result"]["success"].take();
            }
        }
        let Some((reply, sent, retry_count)) = retried.last else {
            retried.had_doubt.then(|| record(began, 0, None));
            return None;
        };
        let Attempt::Answered(answer) = interpret(namespace, &operation, Attempt::Answered(reply))
        else {
            unreachable!("a final reply is an answer")
        };
        if answer == Answer::Absent && retried.had_doubt {
            // This changed nothing, and says only that the namespace is gone by now.
            record(began, 0, None);
            record(sent, retry_count, Some(Answer::Absent));
        } else {
            record(began, retry_count, Some(answer.clone()));
        }
        Some(answer)
    }

    async fn retry(&self, sdk: Sdk, call: &Call) -> Retried {
        let (dice, mut had_doubt) = (&self.fleet.world.dice, false);
        let is_copied = sdk == Sdk::Fetching && dice.chance(0.5);
        for retry_count in 0..=MAX_RETRIES {
            let sent = self.moment();
            if sdk == Sdk::Fetching && dice.chance(0.2) {
                // A proxy's copy, whose connection stays open. That of a fetch may be applied though the SDK's own is refused.
                self.hold_back(sdk.request(call, retry_count), Socket::Open);
                had_doubt |= call.method == Method::GET;
            }
            let mut attempt = self.send_or_hold_back(sdk, call, retry_count).await;
            had_doubt |= attempt == Attempt::Unknown;
            if is_copied && attempt == Attempt::Unknown {
                attempt = self.send_or_hold_back(sdk, call, retry_count).await;
            }
            match attempt {
                Attempt::Answered(reply) => {
                    return Retried { last: Some((reply, sent, retry_count)), had_doubt };
                }
                Attempt::Unknown => had_doubt = true,
                Attempt::Refused(_) => {}
            }
            sleep(dice.span(ms(500))).await;
        }
        Retried { last: None, had_doubt }
    }

    async fn send_or_hold_back(
        &self,
        sdk: Sdk,
        call: &Call,
        retry_count: u64,
    ) -> Attempt<(u16, Value)> {
        let (dice, request) = (&self.fleet.world.dice, sdk.request(call, retry_count));
        if dice.chance(if retry_count == 0 { 0.5 } else { 0.1 }) {
            self.hold_back(request, Socket::Closed);
            return Attempt::Unknown;
        }
        let (node, patience) = (self.any_node(), dice.millis(200..=8_000));
        let attempt = exchange(self.fleet.clone(), node, (request, Socket::Open), patience).await;
        tracing::debug!(node, retry_count, ?call, ?attempt, "client");
        attempt
    }

    /// A call with no header at all, whose first attempt the network holds until its resend has been
    /// answered. Only the resend is recorded, so the first must have no effect.
    pub(crate) async fn perform_with_late_twin(&self, namespace: &str, operation: Operation) {
        let first = Call::of(namespace, &operation).into_request(None);
        let resend = self.try_once(self.any_node(), namespace, operation, CALM_PATIENCE).await;
        if matches!(resend, Attempt::Answered(_)) {
            self.hold_back(first, Socket::Closed);
        }
    }

    /// One numbered attempt at one node, unrecorded.
    pub async fn send_numbered(
        &self,
        node: usize,
        namespace: &str,
        operation: &Operation,
        retry_count: u64,
        patience: Duration,
    ) -> Attempt<Answer> {
        let request = Sdk::Counting.request(&Call::of(namespace, operation), retry_count);
        let reply = exchange(self.fleet.clone(), node, (request, Socket::Open), patience).await;
        let attempt = interpret(namespace, operation, reply);
        tracing::debug!(node, namespace, retry_count, ?operation, ?attempt, "client");
        attempt
    }

    /// The first attempt of an SDK that fetches deferred answers, and its fetch. Neither is retried or recorded.
    pub async fn send_deferrable(
        &self,
        namespace: &str,
        operation: &Operation,
    ) -> Attempt<(u16, Value)> {
        match self.send_unfetched(namespace, operation).await {
            Attempt::Answered((202, location)) => self.fetch(&location).await,
            attempt => attempt,
        }
    }

    /// Only that first attempt.
    pub async fn send_unfetched(
        &self,
        namespace: &str,
        operation: &Operation,
    ) -> Attempt<(u16, Value)> {
        self.send_first(&Call::of(namespace, operation)).await
    }

    /// Only that fetch.
    pub async fn fetch(&self, location: &Value) -> Attempt<(u16, Value)> {
        self.send_first(&fetch_of(location)).await
    }

    async fn send_first(&self, call: &Call) -> Attempt<(u16, Value)> {
        let request = (Sdk::Fetching.request(call, 0), Socket::Open);
        exchange(self.fleet.clone(), self.any_node(), request, CALM_PATIENCE).await
    }

    /// One attempt at one node, unrecorded, whose client has closed its connection already.
    pub async fn send_abandoned(
        &self,
        node: usize,
        namespace: &str,
        operation: &Operation,
        header: Option<Header>,
    ) -> Attempt<Answer> {
        let request = (Call::of(namespace, operation).into_request(header), Socket::Closed);
        let reply = exchange(self.fleet.clone(), node, request, 2 * CALM_PATIENCE).await;
        interpret(namespace, operation, reply)
    }

    /// The same, with a `key` and a count of 0.
    pub async fn send_abandoned_first(
        &self,
        node: usize,
        namespace: &str,
        operation: &Operation,
        key: u64,
    ) -> Attempt<Answer> {
        let mut request = Sdk::Counting.request(&Call::of(namespace, operation), 0);
        request.headers_mut().insert("idempotency-key", key.into());
        let reply =
            exchange(self.fleet.clone(), node, (request, Socket::Closed), 2 * CALM_PATIENCE);
        interpret(namespace, operation, reply.await)
    }

    /// Delivers an attempt later, and without the hang-up that would withdraw it.
    fn hold_back(&self, request: Request<Bytes>, socket: Socket) {
        let (fleet, node) = (self.fleet.clone(), self.any_node());
        let delay = fleet.world.dice.span(LONGEST_HOLD);
        metrics::counter!("attempts held back").increment(1);
        tokio::spawn(async move {
            sleep(delay).await;
            let reply = exchange(fleet, node, (request, socket), CALM_PATIENCE).await;
            tracing::debug!(node, ?reply, "late attempt");
        });
    }
}
