//! Finds out whether a member runs on our store: we write an object under a random name, the
//! *challenge*, and ask the member to read it. The question changes nothing at the member.

use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Unreachable};
use freshet_format::envelope;
use futures::future::join_all;

use super::messages::{Reply, Request};
use super::state::Shared;
use crate::{CallError, Incarnation, Member, Secret, Service, Transport};

/// How many peers are asked to vouch for the store, and how long they have to answer.
const MAX_ASKED: usize = 3;
const ANSWER_LIMIT: Duration = Duration::from_secs(2);

/// The members whose being on another store counts against ours.
#[derive(PartialEq)]
pub(super) enum Witnesses {
    /// One that never shared our store says nothing by not sharing it now.
    Confirmed,
    /// We have been away, and so could not confirm those that joined meanwhile.
    All,
}

/// A member's answer to a challenge.
pub(super) enum Verdict {
    /// It read the challenge. It knows that these members share the store too.
    SameStore { confirmed: Vec<Incarnation> },
    /// Its store has no such object.
    OtherStore,
}

pub(super) fn key(challenge: u64) -> String {
    format!("probes/{challenge:016x}-challenge")
}

pub(super) async fn write(bucket: &Bucket, challenge: u64) -> Result<(), Unreachable> {
    bucket.put(&key(challenge), Bytes::from_static(b"challenge")).await
}

pub(super) async fn delete(bucket: &Bucket, challenge: u64) {
    if let Err(error) = bucket.delete(&[key(challenge)]).await {
        tracing::debug!(%error, "could not delete the challenge");
    }
}

/// Asks `member` to read the challenge.
pub(super) async fn ask(
    transport: &dyn Transport,
    member: &Member,
    secret: &Secret,
    challenge: u64,
) -> Result<Verdict, CallError> {
    send(transport, member, secret, &Request::ReadChallenge(challenge)).await
}

/// What some members say of our store. `None` if none of them can tell.
pub(super) async fn ask_peers(shared: &Shared, witnesses: Witnesses) -> Option<Verdict> {
    let (view, token) = (shared.view.load_full(), shared.host.random());
    let others = view.roster.members.iter().filter(|it| Some(it.incarnation) != view.me);
    let mut peers = Vec::from_iter(others);
    let first = token as usize % peers.len().max(1);
    peers.rotate_left(first);
    peers.truncate(MAX_ASKED);
    if peers.is_empty() || write(&shared.bucket, token).await.is_err() {
        return None;
    }
    let ask = async |peer: &Member| {
        let request = Request::Vouch(token);
        let call = send(&*shared.transport, peer, &view.roster.secret, &request);
        let verdict = shared.host.timeout(ANSWER_LIMIT, call).await.ok()?.ok()?;
        let is_witness =
            witnesses == Witnesses::All || shared.lock().0.confirmed.contains(&peer.incarnation);
        (is_witness || matches!(verdict, Verdict::SameStore { .. })).then_some(verdict)
    };
    let verdicts = join_all(peers.into_iter().map(ask)).await;
    let bucket = shared.bucket.clone();
    shared.host.detach(async move { delete(&bucket, token).await });
    verdicts.into_iter().flatten().max_by_key(|it| matches!(it, Verdict::OtherStore))
}

/// Sends `request`, which asks `member` to read a challenge or a pulse.
pub(super) async fn send(
    transport: &dyn Transport,
    member: &Member,
    secret: &Secret,
    request: &Request,
) -> Result<Verdict, CallError> {
    let reply = transport.call(member, secret, Service::Cluster, envelope::encode(request)).await?;
    match envelope::decode(&reply) {
        Ok(Reply::ChallengeFound { confirmed }) => Ok(Verdict::SameStore { confirmed }),
        Ok(Reply::ChallengeAbsent) => Ok(Verdict::OtherStore),
        _ => Err(CallError::NoReply("it could not read the bucket".into())),
    }
}
