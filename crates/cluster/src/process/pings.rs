//! Sends the pings that the [table](crate::peers::table) asks for, and feeds it what they show.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::calls::{ask, compare_clocks};
use super::messages::{Reply, Request};
use super::state::Shared;
use crate::peers::clocks::MAX_READING_AGE;
use crate::peers::detector::WITNESS_WAIT;
use crate::peers::link::{Bridge, MAX_ROUND_TRIP};
use crate::peers::table::{LARGE_PING_INTERVAL, Ping, can_bridge};
use crate::{Incarnation, RosterVersion, Service, Wire};

/// Bounds the pings in flight. Even a late reply is of use: it lengthens the peer's timeout.
pub(super) const PING_LIMIT: Duration = Duration::from_secs(2);
/// More than a jumbo frame holds.
static LARGE_PING: [u8; 9_216] = [0; 9_216];

pub(super) async fn send(shared: Arc<Shared>, due: Ping) {
    match due {
        Ping::Direct { peer, is_watched, samples_link } => {
            let ping = async {
                match is_watched {
                    true => ping(&shared, peer, PING_LIMIT).await,
                    false => ping_unwatched(&shared, peer).await,
                }
            };
            if samples_link { sample_link(&shared, peer, ping).await } else { _ = ping.await }
        }
        Ping::Large(peer) => {
            let body = Bytes::from_static(&LARGE_PING);
            let echo = call_quietly(&shared, peer, Service::Echo, body, LARGE_PING_INTERVAL).await;
            shared.lock().0.peers.on_large_ping(peer, echo.is_some());
        }
        Ping::Indirect { suspect, witnesses } => {
            ping_indirectly(&shared, suspect, &witnesses).await
        }
    }
}

/// Pings `peer` as a watched one. Returns whether it answered within `limit`.
pub(super) async fn ping(shared: &Shared, peer: Incarnation, limit: Duration) -> bool {
    let (sent, request) = (shared.host.now(), Request::Ping(shared.view.load().roster.version));
    let Some(Reply::Pong { version, cut_off_for, signs, uptime }) =
        ask(shared, peer, &request, limit).await
    else {
        let (mut state, now) = shared.lock();
        // A refusal is quick, and says nothing of our network.
        if now - sent >= limit {
            state.peers.on_lost_ping(peer, sent);
        }
        return false;
    };
    shared.hear_from_peer(version);
    if let Some(uptime) = uptime {
        compare_clocks(shared, peer, uptime, sent);
    }
    let (mut state, now) = shared.lock();
    state.peers.on_pong(peer, (cut_off_for, signs), sent, now);
    true
}

async fn ping_unwatched(shared: &Shared, peer: Incarnation) -> bool {
    // The peer may run on another store, so it is told nothing of our roster.
    let (sent, ping) = (shared.host.now(), Request::Ping(RosterVersion(0)).encode());
    let reply = call_quietly(shared, peer, Service::Cluster, ping, MAX_READING_AGE).await;
    if let Some(Ok(Reply::Pong { uptime: Some(uptime), .. })) = reply.as_ref().map(Reply::decode) {
        compare_clocks(shared, peer, uptime, sent);
    }
    reply.is_some()
}

/// Its failure is not held against `peer`, or every node would come to watch a silent one.
async fn call_quietly(
    shared: &Shared,
    peer: Incarnation,
    service: Service,
    body: Bytes,
    limit: Duration,
) -> Option<Bytes> {
    let view = shared.view.load_full();
    let call = shared.transport.call(view.member(peer)?, &view.roster.secret, service, body);
    let reply = shared.host.timeout(limit, call).await.ok()?.ok()?;
    let (mut state, now) = shared.lock();
    state.peers.on_reply(peer, now);
    Some(reply)
}

/// Judges the link to `peer` as soon as `ping` is answered or overdue, and lets that go on.
async fn sample_link(shared: &Shared, peer: Incarnation, ping: impl Future<Output = bool>) {
    let mut ping = std::pin::pin!(ping);
    let early = shared.host.timeout(MAX_ROUND_TRIP + extra_timeout(shared), &mut ping).await.ok();
    let needs_bridge = shared.lock().0.peers.on_link_sample(peer, early != Some(true));
    let search = async {
        if needs_bridge {
            let bridge = find_bridge(shared, peer).await;
            shared.lock().0.peers.on_bridge(peer, bridge);
        }
    };
    futures::join!(search, async { early.is_some() || ping.await });
}

async fn find_bridge(shared: &Shared, peer: Incarnation) -> Bridge {
    let (view, request) = (shared.view.load_full(), Request::IndirectPing(peer));
    let mut thirds = {
        let (state, now) = shared.lock();
        state.peers.witnesses(&view, peer, state.health(now), shared.host.random())
    };
    thirds.retain(|third| can_bridge(&view, *third, peer));
    let ask_one = async |third| (third, ask(shared, third, &request, PING_LIMIT).await);
    let mut replies = FuturesUnordered::from_iter(thirds.into_iter().map(ask_one));
    while let Some((third, reply)) = replies.next().await {
        if reply == Some(Reply::IndirectPong { was_reached: true }) {
            return Bridge::Member(third);
        }
    }
    Bridge::Nobody
}

/// Answers an indirect ping.
pub(super) async fn ping_for_peer(shared: &Shared, suspect: Incarnation) -> Reply {
    if shared.view.load().member(suspect).is_none() {
        return Reply::Declined;
    }
    let before = extra_timeout(shared);
    let was_reached = ping(shared, suspect, WITNESS_WAIT + before).await;
    // A witness that stalled while it waited may simply not have heard the reply.
    if !was_reached && extra_timeout(shared) > before + WITNESS_WAIT {
        return Reply::Declined;
    }
    Reply::IndirectPong { was_reached }
}

/// One witness that reaches the suspect clears it. A witness that is refused is quicker to answer,
/// so the others are waited for, but no longer than a silent suspect would take to be confirmed.
/// But it is no comfort that a witness reaches the suspect if no call can go that way.
/// And a node is not found to have failed unless we or the witness are one too.
async fn ping_indirectly(shared: &Shared, suspect: Incarnation, witnesses: &[Incarnation]) {
    let (asked, request) = (shared.host.now(), Request::IndirectPing(suspect));
    let view = shared.view.load_full();
    let can_confirm =
        |witness| view.me.into_iter().chain([witness]).any(|it| view.can_accuse(it, suspect));
    let ask_one = async |witness| (witness, ask(shared, witness, &request, PING_LIMIT).await);
    let mut replies: FuturesUnordered<_> = witnesses.iter().map(|&it| ask_one(it)).collect();
    let mut outcome = None;
    while outcome != Some(true) {
        let next = match outcome {
            None => replies.next().await,
            Some(_) => shared.host.until(asked + WITNESS_WAIT, replies.next()).await.ok().flatten(),
        };
        let Some((witness, reply)) = next else { break };
        if let Some(Reply::IndirectPong { was_reached }) = reply
            && if was_reached { can_bridge(&view, witness, suspect) } else { can_confirm(witness) }
        {
            outcome = Some(was_reached);
        }
    }
    if let Some(was_reached) = outcome {
        let (mut state, now) = shared.lock();
        state.peers.on_indirect_pong(suspect, was_reached, asked, now);
        shared.watcher_wanted.notify_one();
    }
}

/// What to add to a timeout for our own recent stalls.
fn extra_timeout(shared: &Shared) -> Duration {
    let (state, now) = shared.lock();
    state.stalls.extra_timeout.left(now)
}
