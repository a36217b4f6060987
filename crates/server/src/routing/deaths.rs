//! Keeps a router from sending a request that kills its node to one node after another.
//!
//! A router knows which nodes took the request that it holds, and never replied. It gives the request up
//! once two of those are known to have died. It remembers nothing afterwards, so a client may send it again.
//!
//! A request can kill a process, but not its machine. So a node has died only if it has left the roster
//! without giving up its weight, and its address says that it is not there. One that is silent may be paused.

use std::time::Duration;

use freshet_cluster::{Ack, CallError, Incarnation, Member, Service, View, Wire};
use futures::future::join_all;

use crate::forward::Message;
use crate::handler::Owner;

/// For a node to show that it is alive.
const PROBE_LIMIT: Duration = Duration::from_millis(250);
/// A request is given up once so many nodes have died with it.
const MAX_DEATHS: usize = 2;

/// Whether an attempt may go to a further node.
pub(super) enum Verdict {
    Send,
    /// Not before it is known whether the nodes that had it are dead.
    Wait,
    GiveUp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// Nothing shows that it has died.
    Spared,
    /// It does not answer, and has yet to be evicted.
    Unknown,
    Dead,
}

/// What one node can find out about the others.
pub(super) struct Deaths<'a>(pub &'a Owner);

impl Deaths<'_> {
    /// Judges an attempt at `target`, after the `silent` nodes took this request and gave no answer.
    pub(super) async fn judge(&self, silent: &[Incarnation], target: Incarnation) -> Verdict {
        if silent.len() < MAX_DEATHS || silent.contains(&target) {
            return Verdict::Send;
        }
        let fates = join_all(silent.iter().map(|node| self.fate(*node))).await;
        let count = |fate| fates.iter().filter(|it| **it == fate).count();
        match count(Fate::Dead) {
            MAX_DEATHS.. => Verdict::GiveUp,
            dead if dead + count(Fate::Unknown) >= MAX_DEATHS => Verdict::Wait,
            _ => Verdict::Send,
        }
    }

    /// Whether `node` is a member, and shows that it is alive.
    pub(super) async fn answers_probe(&self, node: Incarnation) -> bool {
        let (cluster, view) = (&self.0.cluster, self.0.cluster.view());
        if view.own_incarnations.contains(&node) {
            return true;
        }
        view.member(node).is_some() && cluster.ask::<Ack, _>(node, Message::Probe).await.is_ok()
    }

    pub(super) async fn is_alive(&self, node: Incarnation) -> bool {
        self.0.host.timeout(PROBE_LIMIT, self.answers_probe(node)).await.unwrap_or(false)
    }

    async fn fate(&self, node: Incarnation) -> Fate {
        let (cluster, view) = (&self.0.cluster, self.0.cluster.view());
        if was_stopping(node, &view) || self.is_alive(node).await {
            return Fate::Spared;
        }
        if view.member(node).is_some() {
            return Fate::Unknown;
        }
        let Some(line) = line_of(node, &view) else { return Fate::Spared };
        let probe = || cluster.call_former(line, Service::Forward, Message::Probe.encode());
        // One failure may be that of an old link, which has only now been given up for its silence.
        let probe_twice = async {
            match probe().await {
                Err(_) => probe().await,
                answer => answer,
            }
        };
        match self.0.host.timeout(PROBE_LIMIT, probe_twice).await {
            Ok(Err(CallError::NotDelivered(_))) => Fate::Dead,
            _ => Fate::Spared,
        }
    }
}

/// Whether `node` had given up its weight, as one does long before it exits in good order.
pub(super) fn was_stopping(node: Incarnation, view: &View) -> bool {
    line_of(node, view).is_some_and(|it| it.weight == 0 && !it.is_router)
}

/// Its line in the roster, or the last that it had.
fn line_of(node: Incarnation, view: &View) -> Option<&Member> {
    let lost = || view.lost_nodes.iter().map(|(it, _)| it).find(|it| it.incarnation == node);
    view.member(node).or_else(lost)
}
