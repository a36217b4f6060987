//! The messages between followers and owners, at both ends.
//!
//! A question is routed like a query, since it stands for some: if the owner was evicted or has
//! released the namespace, the node that placement prefers claims it. Otherwise followers that answer
//! by probing would leave a namespace without an owner for as long as nobody wrote to it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::Incarnation;
use freshet_model::{Error, Name};
use freshet_namespace::{
    Confirmation, Failure, Follower, News, Pull, Replica, Upstream, no_longer_owner,
};
use freshet_storage::errors::unavailable;
use freshet_storage::position::Position;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::peer::{self, Message, Reply};
use crate::registry::Registry;
use crate::registry::intent::Intent;

/// The follower gives up sooner, and hangs up.
const CONFIRM_LIMIT: Duration = Duration::from_secs(5);
/// The answers to a joint question share a proof, so they are ready together unless one waits for the bucket.
const MAX_WAIT_FOR_OTHERS: Duration = Duration::from_millis(5);

/// A namespace that this node follows.
#[derive(Clone)]
pub struct Following {
    /// Its name.
    pub name: Name,
    /// Who was last heard to own it.
    pub owner: Option<Incarnation>,
    /// Whether the follower has warmed its caches and caught up.
    pub is_ready: bool,
    /// The follower's copy.
    pub replica: Arc<Replica>,
}

impl Following {
    pub(crate) fn of(follower: &Follower) -> Self {
        let replica = follower.replica().clone();
        let (name, owner) = (replica.name().clone(), follower.owner());
        Self { name, owner, is_ready: follower.is_ready(), replica }
    }
}

pub(crate) fn start_follower(registry: &Arc<Registry>, name: Name, owner: Incarnation) -> Follower {
    Follower::start(Replica::new(registry.context.clone(), name), owner, &registry.followers)
}

pub(crate) fn upstream(registry: Weak<Registry>) -> Arc<dyn Upstream> {
    Arc::new(Peers(registry))
}

/// The owner's answer to a question, which counts as use of the namespace.
pub(crate) async fn confirm(registry: &Arc<Registry>, name: &Name, may_claim: bool) -> Reply {
    let deadline = registry.context.host.now() + CONFIRM_LIMIT;
    let confirmed = async {
        let owned = registry.open(name, Intent::existing(may_claim), deadline).await?;
        owned.for_request().confirm(deadline).await
    };
    match confirmed.await {
        Ok(confirmation) => Reply::Confirmed(confirmation),
        Err(Failure::Elsewhere(owner)) => Reply::Elsewhere(owner),
        Err(Failure::Error(error) | Failure::Lasting(error)) => Reply::Failed(error.to_string()),
    }
}

/// The owner's answers to a joint question. It opens no namespace.
pub(crate) async fn confirm_all(registry: &Registry, names: &[Name]) -> Reply {
    let host = &registry.context.host;
    let deadline = host.now() + CONFIRM_LIMIT;
    let confirm = |place: usize| async move {
        let owned = registry.serving(&names[place])?;
        Some((place, owned.for_request().confirm(deadline).await.ok()?))
    };
    let mut pending = FuturesUnordered::from_iter((0..names.len()).map(confirm));
    let (mut answers, mut limit) = (vec![None; names.len()], None);
    while let Some(answer) = match limit {
        None => pending.next().await,
        Some(limit) => host.until(limit, pending.next()).map(Result::unwrap_or_default).await,
    } {
        if let Some((place, confirmation)) = answer {
            answers[place] = Some(confirmation);
            limit.get_or_insert_with(|| host.now() + MAX_WAIT_FOR_OTHERS);
        }
    }
    Reply::ConfirmedAll(answers.into_iter().collect())
}

/// The owner's answer to a pull. Listening alone keeps no namespace open.
pub(crate) async fn feed(registry: &Registry, name: &Name, pull: Pull) -> Result<Reply, Error> {
    let owned = registry.serving(name).ok_or_else(no_longer_owner)?;
    owned.owner.pull(pull).await.map(Reply::News)
}

/// A follower's answer to another that wants an entry.
pub(crate) async fn pass_on(
    registry: &Registry,
    name: &Name,
    position: Position,
) -> Result<Reply, Error> {
    let entry = registry.follower(name).map(|follower| follower.pass_on(position));
    entry.ok_or_else(|| unavailable("it is not followed here"))?.await.map(Reply::Entry)
}

/// The follower's end. The registry holds the follower, so this must not hold the registry.
struct Peers(Weak<Registry>);

impl Upstream for Peers {
    fn ask<'a>(
        &'a self,
        name: &'a Name,
        guess: Option<Incarnation>,
    ) -> BoxFuture<'a, Result<(Incarnation, Confirmation), Error>> {
        Box::pin(async move {
            let registry = self.0.upgrade().ok_or_else(no_longer_owner)?;
            let question = |may_claim| Message::Confirm { name: name.clone(), may_claim };
            let here = |may_claim| confirm(&registry, name, may_claim);
            match peer::ask_owner(&registry.context, name, guess, question, here).await? {
                (owner, Reply::Confirmed(confirmation)) => Ok((owner, confirmation)),
                _ => Err(no_longer_owner()),
            }
        })
    }

    fn ask_jointly(
        &self,
        owner: Incarnation,
        names: Vec<Name>,
    ) -> BoxFuture<'_, Result<Vec<Option<Confirmation>>, Error>> {
        Box::pin(async move {
            let context = self.0.upgrade().ok_or_else(no_longer_owner)?.context.clone();
            match peer::ask(&context, owner, Message::ConfirmAll { names, trusts_clocks: false })
                .await?
            {
                Reply::ConfirmedAll(answers) => Ok(answers.into()),
                _ => Err(no_longer_owner()),
            }
        })
    }

    fn pull<'a>(
        &'a self,
        name: &'a Name,
        owner: Incarnation,
        pull: Pull,
    ) -> BoxFuture<'a, Result<News, Error>> {
        Box::pin(async move {
            let context = self.0.upgrade().ok_or_else(no_longer_owner)?.context.clone();
            match peer::ask(&context, owner, Message::Pull(name.clone(), pull)).await? {
                Reply::News(news) => Ok(news),
                _ => Err(no_longer_owner()),
            }
        })
    }

    fn fetch<'a>(
        &'a self,
        name: &'a Name,
        relay: Incarnation,
        position: Position,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            let context = self.0.upgrade().ok_or_else(no_longer_owner)?.context.clone();
            match peer::ask(&context, relay, Message::PassOn(name.clone(), position)).await? {
                Reply::Entry(body) => Ok(body),
                _ => Err(unavailable("the relay has no such entry")),
            }
        })
    }
}
