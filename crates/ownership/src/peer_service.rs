//! Passes each call of another node to the part of this one that answers it.

use std::sync::Arc;

use bytes::Bytes;
use freshet_format::envelope;
use freshet_model::Error;
use freshet_namespace::{Failure, answer_cache_call, is_cache_call, no_longer_owner};
use freshet_storage::errors::unavailable;

use crate::cleanup::sweep::Sweeper;
use crate::controller::{handover, larger_node};
use crate::peer::{Message, Reply};
use crate::registry::Registry;
use crate::{controller, copy, follower_rpc, overview, release_request};

pub(crate) async fn answer(registry: &Arc<Registry>, sweeper: &Arc<Sweeper>, body: Bytes) -> Bytes {
    if is_cache_call(&body) {
        return Box::pin(answer_cache_call(&registry.context, body)).await;
    }
    let reply = match envelope::decode(&body) {
        Ok(message) => Box::pin(reply_to(registry, sweeper, message)).await,
        Err(error) => Err(unavailable(error)),
    };
    envelope::encode(&reply.unwrap_or_else(|error| Reply::Failed(error.to_string())))
}

/// The rarer messages have large futures, which are boxed so that a question need not pay for them.
async fn reply_to(
    registry: &Arc<Registry>,
    sweeper: &Arc<Sweeper>,
    message: Message,
) -> Result<Reply, Error> {
    match message {
        Message::Place(orders) => {
            return Ok(Reply::Reports(controller::orders::obey(registry, orders)));
        }
        Message::Prepare(name, prepare) => {
            return Box::pin(handover::prepare(registry, &name, prepare))
                .await
                .map(Reply::Prepared);
        }
        Message::Accept(name, saved) => Box::pin(handover::accept(registry, &name, saved)).await?,
        Message::Confirm { name, may_claim } => {
            return Ok(Box::pin(follower_rpc::confirm(registry, &name, may_claim)).await);
        }
        Message::ConfirmAll { names, .. } => {
            return Ok(follower_rpc::confirm_all(registry, &names).await);
        }
        Message::StillWaiting(name, token) => {
            handover::still_waiting(registry, &name, token).await?
        }
        Message::StandBy(copies) => controller::standby::keep(registry, copies),
        Message::Sizes(names) => {
            return Ok(Reply::Sizes(overview::sizes_here(registry, &names)));
        }
        Message::Changes => return Ok(Reply::Changes(registry.context.changes.unstored())),
        Message::Markers(after) => return sweeper.pages.share(after).await.map(Reply::Markers),
        Message::Measure => return larger_node::measure(registry),
        Message::Pull(name, pull) => return follower_rpc::feed(registry, &name, pull).await,
        Message::PassOn(name, position) => {
            return follower_rpc::pass_on(registry, &name, position).await;
        }
        Message::Describe { name, may_claim, asker } => {
            return Ok(Box::pin(copy::describe(registry, &name, may_claim, asker)).await);
        }
        Message::Lend { name, may_claim, segments, loan } => {
            return Ok(Box::pin(copy::lend(registry, &name, may_claim, segments, loan)).await);
        }
        Message::ForgetCopy { name, may_claim, copy } => {
            return Ok(Box::pin(copy::forget(registry, &name, may_claim, copy)).await);
        }
        Message::Release(name) => {
            return Box::pin(release_request::answer(registry, &name)).await;
        }
        Message::StillCopying(name, _, id) => copy::renew_here(registry, &name, id.as_ref()),
        Message::Visit(name, markers) => {
            match Box::pin(sweeper.visit(&name, markers, false)).await {
                Ok(()) => {}
                Err(Failure::Elsewhere(_)) => return Err(no_longer_owner()),
                Err(Failure::Error(error) | Failure::Lasting(error)) => return Err(error),
            }
        }
    }
    Ok(Reply::Done)
}
