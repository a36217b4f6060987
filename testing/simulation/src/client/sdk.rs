//! Clients that behave like the official SDKs: they send no idempotency key, but number their
//! attempts. The network holds some of those attempts back until long after they were abandoned.

use std::time::Duration;

use tokio::time::sleep;

use super::{Attempt, CALM_PATIENCE, Client, exchange, interpret};
use crate::history::{Event, Numbered};
use crate::reference::{Answer, Operation};
use crate::wire::{Call, Header};
use crate::world::ms;

/// As in the Python SDK.
const MAX_RETRIES: u64 = 4;
/// Long enough for a takeover or a fold to come between an attempt and its resend.
const LONGEST_HOLD: Duration = ms(8_000);

fn retry_count_header(retry_count: u64) -> Option<Header> {
    Some(("x-stainless-retry-count", retry_count))
}

impl Client {
    /// Sends a change until it is answered or the retries run out. The whole call is recorded as one
    /// operation, so it may take effect only once.
    pub async fn perform_as_sdk(&self, namespace: &str, operation: Operation) -> Option<Answer> {
        let (dice, request, began) = (&self.fleet.world.dice, self.unique(), self.moment());
        let record = |began, retry_count, answer: Option<Answer>| {
            let ended = answer.map(|answer| (self.moment(), answer));
            let numbered = Some(Numbered { request, retry_count });
            self.push(namespace, Event { operation: operation.clone(), began, ended, numbered });
        };
        let mut had_doubt = false;
        for retry_count in 0..=MAX_RETRIES {
            let (node, sent) = (self.any_node(), self.moment());
            let attempt = if dice.chance(if retry_count == 0 { 0.5 } else { 0.1 }) {
                self.hold_back(node, Call::of(namespace, &operation), retry_count);
                Attempt::Unknown
            } else {
                let patience = dice.millis(200..=8_000);
                self.send_numbered(node, namespace, &operation, retry_count, patience).await
            };
            match attempt {
                // This changed nothing, and says only that the namespace is gone by now.
                Attempt::Answered(Answer::Absent) if had_doubt => {
                    record(began, 0, None);
                    record(sent, retry_count, Some(Answer::Absent));
                    return Some(Answer::Absent);
                }
                Attempt::Answered(answer) => {
                    record(began, retry_count, Some(answer.clone()));
                    return Some(answer);
                }
                Attempt::Unknown => had_doubt = true,
                Attempt::Refused(_) => {}
            }
            sleep(dice.span(ms(500))).await;
        }
        if had_doubt {
            record(began, 0, None);
        }
        None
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
        let (call, header) = (Call::of(namespace, operation), retry_count_header(retry_count));
        let reply = exchange(self.fleet.clone(), node, call, header, patience).await;
        let attempt = interpret(namespace, operation, reply);
        tracing::debug!(node, namespace, retry_count, ?operation, ?attempt, "client");
        attempt
    }

    /// Delivers an attempt later, and without the hang-up that would withdraw it.
    fn hold_back(&self, node: usize, call: Call, retry_count: u64) {
        let (fleet, delay) = (self.fleet.clone(), self.fleet.world.dice.span(LONGEST_HOLD));
        metrics::counter!("attempts held back").increment(1);
        tokio::spawn(async move {
            sleep(delay).await;
            let header = retry_count_header(retry_count);
            let reply = exchange(fleet, node, call, header, CALM_PATIENCE).await;
            tracing::debug!(node, retry_count, ?reply, "late attempt");
        });
    }
}
