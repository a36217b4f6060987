//! Which of the nodes that have left the roster count against a request, and whether they are dead.
//!
//! An eviction is no evidence of a death: the process may be paused or cut off. So its address is asked.
//! It is dead if nothing listens there, if another process does, or if it stays silent for long.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_cluster::{CallError, Cluster, Incarnation, Member, Service, Wire};
use freshet_host::Host;

use crate::forward::{Message, Recalled, Request};

/// For a witness to answer, or a node to show that it is alive.
pub(super) const CALL_LIMIT: Duration = Duration::from_millis(250);
/// A machine that has died refuses no connection. So one that is silent for this long counts as dead.
/// An SDK's last three attempts at a change can be held for nearly as long, so a pause ends no call early.
const DEAD_AFTER: Duration = Duration::from_secs(90);
/// A resend reaches its node at most this long after its first attempt has killed one. That covers the
/// SDKs' longest back-off, and a takeover.
const RESENT_WITHIN: Duration = Duration::from_secs(30);
/// A query can go to another replica before its first victim has been evicted.
const EVICTED_WITHIN: Duration = Duration::from_secs(5);

/// What has become of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Alive,
    Unknown,
    Dead,
}

/// The line that `node` had in the roster, and how long ago it was lost.
pub(super) fn loss_of(recalled: &Recalled, node: Incarnation) -> Option<&(Member, Duration)> {
    recalled.lost.iter().filter(|(it, _)| it.incarnation == node).max_by_key(|(_, ago)| *ago)
}

/// The lost nodes that may have had the first attempt, which left no note, given that a resend then went
/// to `holder`. Only an owner runs a change, and the owner before `holder` most likely outranked it.
pub(super) fn earlier_victims(
    request: &Request,
    recalled: &Recalled,
    holder: &Member,
) -> BTreeSet<Incarnation> {
    let sent = recalled.holders.iter().filter(|(node, _)| *node == holder.incarnation);
    let Some(sent_ago) = sent.map(|(_, ago)| *ago).min() else { return BTreeSet::new() };
    let in_time = sent_ago.saturating_sub(EVICTED_WITHIN)..=sent_ago + RESENT_WITHIN;
    let may_have_had_it = |(node, lost_ago): &&(Member, Duration)| {
        // One that had given up its weight was most likely stopped on purpose.
        node.weight > 0
            && in_time.contains(lost_ago)
            && !(request.operation.changes_state() && holder.outranks(node, &request.name))
    };
    // A witness that was paused sees a loss late, so only the first sighting dates it.
    let losses = recalled.lost.iter().filter_map(|(node, _)| loss_of(recalled, node.incarnation));
    losses.filter(may_have_had_it).map(|(node, _)| node.incarnation).collect()
}

/// The fate of a node that was evicted `lost_ago`.
pub(super) async fn fate_of_lost(
    host: &Host,
    cluster: &Cluster,
    (node, lost_ago): &(Member, Duration),
) -> Fate {
    let probe = || cluster.call_former(node, Service::Forward, Message::Probe.encode());
    // One failure may be that of an old link, which has only now been given up for its silence.
    let probe_twice = async {
        match probe().await {
            Err(_) => probe().await,
            answer => answer,
        }
    };
    match host.timeout(CALL_LIMIT, probe_twice).await {
        Ok(Ok(_)) => Fate::Alive,
        Ok(Err(CallError::NotDelivered(_))) => Fate::Dead,
        _ if *lost_ago >= DEAD_AFTER => Fate::Dead,
        _ => Fate::Unknown,
    }
}
