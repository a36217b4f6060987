//! Placement that copes with skew: an overloaded node hands namespaces to a peer with room.
//!
//! It does not flap, for three reasons. A move never leaves the receiver busier than the giver. A node
//! offers its room to one peer at a time, and only once its last guests show in its load. And a
//! namespace that has just moved stays put for a while.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Role};
use freshet_host::Instant;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::peer::{self, Load, Message, Reply};
use crate::registry::Registry;

/// Long enough for a round's moves to finish and to show in both nodes' loads.
const ROUND: Duration = Duration::from_secs(8);

/// Added to each round at random, so that nodes do not ask for room in step.
const ROUND_JITTER: Duration = Duration::from_secs(1);

/// A guest is not shed again before this.
const SETTLING: Duration = Duration::from_secs(60);

/// Peers asked in a round, at random. A few choices are nearly as good as all, at any cluster size.
const PEERS_ASKED: usize = 3;
const ASK_LIMIT: Duration = Duration::from_secs(1);
const _: () =
    assert!(ASK_LIMIT.as_secs() < ROUND.as_secs() / 2, "an offer is used before the next");

/// Each move holds a namespace's writes for a moment, so a round makes few, and none for less than
/// this share of the load.
const MAX_MOVES_PER_ROUND: usize = 32;
const MIN_SHARE: f64 = 0.002;

/// Nodes whose loads are closer than this ratio are left alone.
const WORTHWHILE_SKEW: f64 = 1.25;

impl Load {
    fn share(self) -> f64 {
        self.cores / self.limit
    }
}

/// Moves load off this node, and offers its room to others.
pub(crate) struct Shedder {
    registry: Arc<Registry>,
    /// When this node may next offer its room.
    next_offer: Mutex<Instant>,
}

/// Which of the namespaces with these `loads`, heaviest first, to move from `giver` to `receiver`.
fn choose_moves(giver: Load, receiver: Load, loads: &[f64]) -> Vec<usize> {
    if giver.share() <= 1.0 || giver.share() < WORTHWHILE_SKEW * receiver.share() {
        return Vec::new();
    }
    let even_share = (giver.cores + receiver.cores) / (giver.limit + receiver.limit);
    let mut room = giver.cores - even_share * giver.limit;
    let mut fits = |load: f64| {
        let fits = load <= room && load >= MIN_SHARE * giver.cores;
        room -= if fits { load } else { 0.0 };
        fits
    };
    (0..loads.len()).filter(|index| fits(loads[*index])).take(MAX_MOVES_PER_ROUND).collect()
}

impl Shedder {
    pub fn new(registry: Arc<Registry>) -> Arc<Self> {
        Arc::new(Self { registry, next_offer: Mutex::default() })
    }

    pub async fn run(self: Arc<Self>) {
        let host = &self.registry.context.host;
        loop {
            host.sleep(ROUND + host.jitter(ROUND_JITTER)).await;
            self.shed().await;
        }
    }

    fn load(&self) -> Load {
        let cores = self.registry.all_serving().iter().map(|it| it.record.lock().load).sum();
        Load { cores, limit: self.registry.context.settings.shed_above_cores }
    }

    /// Answers an overloaded peer, unless another has just been given the same room.
    pub fn offer_room(&self) -> Option<Load> {
        let now = self.registry.context.host.now();
        let mut next_offer = self.next_offer.lock();
        (now >= *next_offer).then(|| *next_offer = now + ROUND / 2)?;
        Some(self.load())
    }

    /// One round: if this node is overloaded, marks namespaces for housekeeping to hand over.
    async fn shed(&self) {
        let load = self.load();
        metrics::gauge!("freshet_load_cores").set(load.cores);
        if load.share() <= 1.0 {
            return;
        }
        let Some((receiver, its_load)) = self.find_room().await else { return };
        let now = self.registry.context.host.now();
        let mut movable = Vec::new();
        for namespace in self.registry.all_serving() {
            let record = namespace.record.lock().clone();
            let is_settled = !record.is_guest || record.owned_for(now) >= SETTLING;
            if is_settled && !namespace.owner.replica().usage().has_long_request() {
                movable.push((record.load, namespace));
            }
        }
        movable.sort_by(|(left, _), (right, _)| right.total_cmp(left));
        let loads: Vec<f64> = movable.iter().map(|(load, _)| *load).collect();
        for index in choose_moves(load, its_load, &loads) {
            movable[index].1.record.lock().shed_to = Some(receiver);
            metrics::counter!("freshet_shed_namespaces_total").increment(1);
        }
    }

    /// The least busy of a few peers.
    async fn find_room(&self) -> Option<(Incarnation, Load)> {
        let context = &self.registry.context;
        let view = context.cluster.view();
        let members = view.roster.members.iter();
        let nodes = members.filter(|member| member.role == Role::Node && member.weight > 0);
        let mut peers: Vec<_> = nodes.map(|node| node.incarnation).collect();
        peers.retain(|peer| Some(*peer) != view.me);
        peers.sort_by_cached_key(|_| context.host.random());
        let ask = |peer| async move {
            match context.host.timeout(ASK_LIMIT, peer::ask(context, peer, Message::Room)).await {
                Ok(Ok(Reply::Room(load))) => Some((peer, load?)),
                _ => None,
            }
        };
        let offers = join_all(peers.into_iter().take(PEERS_ASKED).map(ask)).await;
        offers.into_iter().flatten().min_by(|(_, a), (_, b)| a.share().total_cmp(&b.share()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(cores: f64) -> Load {
        Load { cores, limit: 2.0 }
    }

    #[test]
    fn nothing_moves_from_a_node_within_its_limit_or_to_one_as_busy() {
        assert!(choose_moves(load(1.9), load(0.0), &[0.5; 3]).is_empty());
        assert!(choose_moves(load(3.0), load(2.7), &[0.1; 30]).is_empty());
    }

    #[test]
    fn a_namespace_too_hot_to_move_is_left_the_node_to_itself() {
        assert_eq!(choose_moves(load(4.0), load(0.0), &[3.0, 0.6, 0.4]), [1, 2]);
    }

    #[test]
    fn moves_never_reverse_the_skew() {
        let loads = [1.2, 0.9, 0.8, 0.5, 0.3, 0.2, 0.1];
        let moved: f64 =
            choose_moves(load(4.0), load(1.0), &loads).iter().map(|it| loads[*it]).sum();
        assert!((1.3..=1.5).contains(&moved), "{moved}");
    }
}
