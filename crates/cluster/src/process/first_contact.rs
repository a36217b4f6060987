//! The one question that a process asks a member before it knows that they [share a store](super::locality).

use super::messages::{Reply, Request};
use crate::{CallError, Incarnation, Member, Secret, Service, Transport, Wire};

/// What a member says of the store on which it was asked to find a pulse.
pub(super) enum Verdict {
    /// It knows that these members share the store too.
    SameStore {
        confirmed: Vec<Incarnation>,
    },
    OtherStore,
}

/// Asks `member` to find the pulse of the process `first_token`, which it may know as `me`.
pub(super) async fn ask(
    transport: &dyn Transport,
    (member, secret): (&Member, &Secret),
    first_token: u64,
    me: Option<Incarnation>,
) -> Result<Verdict, CallError> {
    let request = Request::ReadPulse { first_token, me }.encode();
    match Reply::decode(&transport.call(member, secret, Service::Cluster, request).await?) {
        Ok(Reply::PulseFound { confirmed }) => Ok(Verdict::SameStore { confirmed }),
        Ok(Reply::PulseAbsent) => Ok(Verdict::OtherStore),
        _ => Err(CallError::NoReply("it could not read the bucket".into())),
    }
}
