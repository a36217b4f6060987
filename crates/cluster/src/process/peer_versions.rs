//! Asks a few peers which roster they have seen, beside each read that is to give a clearance.
//!
//! A node that was frozen with its clock sees no gap. If it wakes on a copy of the bucket, or the roster and
//! its floor have been put back, every object that it reads is just as it left it. Only a peer knows better.
//!
//! The guarantee: no read clears a node if a peer that has seen its eviction answers in time. Silence clears
//! it, since the peers may all be dead. A peer is quicker than the bucket, so the question seldom takes time.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::messages::{Reply, Request};
use super::state::Shared;
use crate::{Member, RosterVersion, Service, View, Wire};

const MAX_ASKED: usize = 3;
/// A read waits this long for the first answer.
const ANSWER_LIMIT: Duration = Duration::from_millis(500);
/// The first call after a freeze may meet a connection that the peer has closed.
const MAX_CALLS: usize = 2;

/// Gives the outcome of `read`, and the newest version that a peer has mentioned since the call.
pub(super) async fn ask_beside<T>(
    shared: &Shared,
    read: impl Future<Output = T>,
) -> (T, Option<RosterVersion>) {
    let view = shared.view.load_full();
    let ask = |peer| shared.host.timeout(ANSWER_LIMIT, version_of(shared, &view, peer));
    let mut answers = FuturesUnordered::from_iter(choose(shared, &view).into_iter().map(ask));
    let (mut read, mut newest) = (pin!(read), None);
    let outcome = loop {
        tokio::select! {
            biased;
            Some(answer) = answers.next() => newest = newest.max(answer.ok().flatten()),
            outcome = &mut read => break outcome,
        }
    };
    while newest.is_none()
        && let Some(answer) = answers.next().await
    {
        newest = answer.ok().flatten();
    }
    (outcome, newest)
}

/// Those on other machines come first, since the rest would have been frozen with us.
fn choose<'a>(shared: &Shared, view: &'a View) -> Vec<&'a Member> {
    let Some(me) = view.me.and_then(|me| view.member(me)) else { return Vec::new() };
    let (state, _) = shared.lock();
    // The roster of a member that never shared our store says nothing of ours.
    let is_peer = |it: &&Member| {
        it.incarnation != me.incarnation && state.confirmed.contains(&it.incarnation)
    };
    let mut peers = Vec::from_iter(view.roster.members.iter().filter(is_peer));
    drop(state);
    let first = shared.host.random() as usize % peers.len().max(1);
    peers.rotate_left(first);
    peers.sort_by_key(|it| it.machine == me.machine);
    peers.truncate(MAX_ASKED);
    peers
}

/// A failure is not held against `peer`, and it is told nothing of our roster, which may be a copy's.
async fn version_of(shared: &Shared, view: &View, peer: &Member) -> Option<RosterVersion> {
    for _ in 0..MAX_CALLS {
        let ping = Request::Ping(RosterVersion(0)).encode();
        let reply = shared.transport.call(peer, &view.roster.secret, Service::Cluster, ping).await;
        if let Ok(Ok(Reply::Pong { version, .. })) = reply.as_ref().map(Reply::decode) {
            return Some(version);
        }
    }
    None
}
