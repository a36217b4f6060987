//! Finds out whether a member runs on our store: we write an object under a random name, the
//! *challenge*, and ask the member to read it. The question changes nothing at the member.

use freshet_bucket::{Bucket, Unreachable};
use freshet_format::envelope;

use super::messages::{Reply, Request};
use crate::{CallError, Incarnation, Member, Secret, Service, Transport};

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
    bucket.put(&key(challenge), freshet_bucket::test_body(b"challenge")).await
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
