//! The fetch of a deferred change whose body was left with its [holders](Holders).

use std::time::Duration;

use freshet_api as api;
use freshet_model::Error;
use freshet_namespace::Failure;

use super::{Owner, Work};
use crate::deferral::Holders;
use crate::endpoint::Operation;
use crate::facts::Facts;
use crate::forward::Request;
use crate::reply::Reply;

/// The router then tries again, by when a silent holder may have been evicted.
const TIME_TO_COLLECT: Duration = Duration::from_secs(15);

impl Owner {
    pub(super) async fn change_with_held_body(
        &self,
        work: &Work<'_>,
        holders: Holders,
    ) -> Result<Reply, Failure> {
        let Request { tenant, operation, .. } = *work.request;
        let mut memory = self.body_memory(tenant);
        let body = match self.held.get(tenant, holders.id) {
            Some(body) => body,
            None => {
                let deadline = work.call.deadline.min(work.began + TIME_TO_COLLECT);
                match self.collect_body(tenant, holders, deadline).await {
                    Ok(Some(body)) => memory.grow_to(body.len()).map(|()| body)?,
                    Ok(None) => {
                        return self.answer_without_body(work, Error::BodyLost.into()).await;
                    }
                    Err(silence) => return self.answer_without_body(work, silence.into()).await,
                }
            }
        };
        let request = &Request { body, ..work.request.clone() };
        let answer = self.change(&mut Work { request, call: work.call.clone(), ..*work }).await;
        let is_answered = match &answer {
            Ok(reply) => reply.is_final || !matches!(reply.status, 429 | 500..),
            Err(failure) => matches!(failure, Failure::Error(Error::KeyRefused(_))),
        };
        // The reply to anything but a write takes more than a receipt, so its body stays until it expires.
        if is_answered && operation == Operation::Write {
            self.release_body(tenant, holders, request.body.len());
        }
        answer
    }

    /// Repeats the answer that an earlier fetch got, and `otherwise` fails.
    async fn answer_without_body(
        &self,
        work: &Work<'_>,
        otherwise: Failure,
    ) -> Result<Reply, Failure> {
        if work.request.operation != Operation::Write {
            return Err(otherwise);
        }
        match self.namespaces.recall_answer(&work.call, self.identity(work).await).await {
            Ok(outcome) => {
                let mut facts = Facts::default();
                facts.details().note_outcome(&outcome);
                let total = work.attempt.waited + (self.host.now() - work.began);
                Ok(Reply { facts, ..Reply::ok(api::render_write(&outcome, total)) })
            }
            Err(Failure::Error(Error::Ambiguous)) => Err(otherwise),
            Err(failure) => Err(failure),
        }
    }
}
