//! What a copy's destination asks of its source's owner, and how that owner answers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Incarnation;
use freshet_format::ObjectId;
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_namespace::{Asker, Failure, MAX_READER_SILENCE, Source, no_longer_owner};
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::SavedHead;
use freshet_storage::paths::Part;
use freshet_storage::retention::copies::CopyId;
use freshet_storage::retention::loan::Loan;

use crate::peer::{self, Message, Reply};
use crate::registry::Registry;
use crate::registry::intent::Intent;
use crate::registry::owned::Owned;

/// How long the source's owner may take to open it.
pub(super) const DESCRIBE_LIMIT: Duration = Duration::from_secs(10);

/// The pause between renewals of a copy, and the limit for each of a renewal's two steps.
const RENEWAL_STEP: Duration = Duration::from_secs(2);
const _: () =
    assert!(2 * 3 * RENEWAL_STEP.as_secs() < MAX_READER_SILENCE.as_secs(), "one renewal may fail");

/// Answers [`Message::Describe`].
pub(crate) async fn describe(
    registry: &Arc<Registry>,
    name: &Name,
    may_claim: bool,
    asker: Asker,
) -> Reply {
    let deadline = registry.context.host.now() + DESCRIBE_LIMIT;
    let describe = async move |owned: Arc<Owned>| {
        Ok(match owned.for_request().describe(asker, deadline).await? {
            Source::Present(description) => Reply::Described(description),
            Source::Past(rewind) => Reply::DescribedPast(rewind),
        })
    };
    answer(registry, name, may_claim, deadline, describe).await
}

/// Answers [`Message::Lend`].
pub(crate) async fn lend(
    registry: &Arc<Registry>,
    name: &Name,
    may_claim: bool,
    segments: Vec<ObjectId>,
    loan: Loan,
) -> Reply {
    let deadline = registry.context.host.now() + DESCRIBE_LIMIT;
    let lend = async move |owned: Arc<Owned>| {
        let is_lent = owned.for_request().lend(segments, loan).await?;
        Ok(if is_lent { Reply::Done } else { Reply::NotFound })
    };
    answer(registry, name, may_claim, deadline, lend).await
}

/// Answers [`Message::ForgetCopy`].
pub(crate) async fn forget(
    registry: &Arc<Registry>,
    name: &Name,
    may_claim: bool,
    copy: CopyId,
) -> Reply {
    let deadline = registry.context.host.now() + DESCRIBE_LIMIT;
    let forget = async move |owned: Arc<Owned>| {
        owned.for_request().forget_copy(copy).await?;
        Ok(Reply::Done)
    };
    answer(registry, name, may_claim, deadline, forget).await
}

/// Opens the source, and gives the `reply` of its owner, or what kept that from replying.
async fn answer<F: Future<Output = Result<Reply, Failure>>>(
    registry: &Arc<Registry>,
    name: &Name,
    may_claim: bool,
    deadline: Instant,
    reply: impl FnOnce(Arc<Owned>) -> F,
) -> Reply {
    match registry.open(name, Intent::existing(may_claim), deadline).await {
        Ok(owned) => reply(owned).await.unwrap_or_else(reply_with),
        Err(failure) => reply_with(failure),
    }
}

/// Sends the `message` to the source's owner, or answers it `here`. Gives that owner, and any reply but a passing failure.
async fn ask<F: Future<Output = Reply>>(
    registry: &Registry,
    source: &Name,
    message: impl Fn(bool) -> Message,
    here: impl Fn(bool) -> F,
) -> Result<(Incarnation, Reply), Error> {
    let asked = peer::ask_owner(&registry.context, source, None, message, here);
    let asked = registry.context.host.timeout(DESCRIBE_LIMIT, asked).await;
    match asked.map_err(|_| unavailable("the source is not open"))?? {
        (_, Reply::Failed(reason)) => Err(unavailable(reason)),
        answered => Ok(answered),
    }
}

/// Has the source's owner end its record of a `copy`.
pub(super) async fn call_off(
    registry: &Arc<Registry>,
    source: &Name,
    copy: CopyId,
) -> Result<(), Error> {
    let message =
        |may_claim| Message::ForgetCopy { name: source.clone(), may_claim, copy: copy.clone() };
    let here = |may_claim| forget(registry, source, may_claim, copy.clone());
    ask(registry, source, message, here).await.map(drop)
}

fn reply_with(failure: Failure) -> Reply {
    match failure {
        Failure::Error(Error::Invalid(reason)) => Reply::Refused(reason),
        Failure::Elsewhere(owner) => Reply::Elsewhere(owner),
        Failure::Error(Error::NotFound(_)) => Reply::NotFound,
        Failure::Error(Error::Damaged(reason)) => Reply::Damaged(reason),
        Failure::Error(Error::KeyRefused(reason)) => Reply::KeyRefused(reason),
        Failure::Error(error) | Failure::Lasting(error) => Reply::Failed(error.to_string()),
    }
}

/// Notes that the copy is still reading `source`, if this node owns that.
pub(crate) fn renew_here(registry: &Registry, source: &Name, id: Option<&CopyId>) {
    if let Some((owned, id)) = registry.serving(source).zip(id) {
        owned.owner.renew_copy(id);
    }
}

/// Keeps telling whoever owns `source` that the copy is still reading its `parts`.
pub(super) async fn renew(
    registry: &Registry,
    source: &Name,
    mut owner: Incarnation,
    parts: Vec<Part>,
    id: Option<CopyId>,
) -> Infallible {
    let context = &*registry.context;
    let host = &context.host;
    loop {
        host.sleep(RENEWAL_STEP).await;
        let head = host.timeout(RENEWAL_STEP, SavedHead::read(&context.bucket, source)).await;
        if let Ok(Ok(Some(saved))) = head {
            owner = saved.head.owner.unwrap_or(owner);
        }
        // Harmless if this node does not own the source.
        renew_here(registry, source, id.as_ref());
        if context.cluster.view().me != Some(owner) {
            let message = Message::StillCopying(source.clone(), parts.clone(), id.clone());
            let _ = host.timeout(RENEWAL_STEP, peer::tell(context, owner, message)).await;
        }
    }
}

/// The source's owner, and its description.
pub(super) async fn ask_owner(
    registry: &Arc<Registry>,
    source: &Name,
    asker: Asker,
) -> Result<(Incarnation, Source), Error> {
    let message =
        |may_claim| Message::Describe { name: source.clone(), may_claim, asker: asker.clone() };
    let here = |may_claim| describe(registry, source, may_claim, asker.clone());
    match ask(registry, source, message, here).await? {
        (owner, Reply::Described(description)) => Ok((owner, Source::Present(description))),
        (owner, Reply::DescribedPast(rewind)) => Ok((owner, Source::Past(rewind))),
        (_, Reply::Refused(reason)) => Err(Error::Invalid(reason)),
        (_, Reply::NotFound) => Err(not_found(source)),
        (_, Reply::Damaged(reason)) => Err(Error::Damaged(reason)),
        (_, Reply::KeyRefused(reason)) => Err(Error::KeyRefused(reason)),
        _ => Err(no_longer_owner()),
    }
}

/// Asks the source's owner to lend `segments`. False if it no longer has them.
pub(super) async fn borrow(
    registry: &Arc<Registry>,
    source: &Name,
    segments: Vec<ObjectId>,
    loan: &Loan,
) -> Result<bool, Error> {
    let message = |may_claim| {
        let (name, segments, loan) = (source.clone(), segments.clone(), loan.clone());
        Message::Lend { name, may_claim, segments, loan }
    };
    let here = |may_claim| lend(registry, source, may_claim, segments.clone(), loan.clone());
    match ask(registry, source, message, here).await?.1 {
        Reply::Done => Ok(true),
        Reply::NotFound => Ok(false),
        Reply::Damaged(reason) => Err(Error::Damaged(reason)),
        _ => Err(no_longer_owner()),
    }
}
