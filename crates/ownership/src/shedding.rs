//! Placement that copes with skew: an overloaded node hands namespaces to a peer with room. A node is
//! overloaded if they keep too many of its cores busy, or if those in use do not fit in its caches.
//!
//! It does not flap, for three reasons. A move never leaves the receiver busier than the giver. A node
//! offers its room to one peer at a time, and only once its last guests show in its load. And a
//! namespace that has just moved stays put for a while.

use std::sync::Arc;
use std::time::Duration;

use freshet_cache::Residency;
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

/// A move for the sake of cache space leaves the receiver's caches at most this full.
const MAX_RECEIVER_FULLNESS: f64 = 0.9;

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

/// Which of these namespaces to move so that the rest fit in the giver's caches. Each comes with its
/// load, and those that the giver is least able to cache come first. A move never overloads the
/// receiver in any way, so it gives no cause for a move back.
fn choose_moves_for_space(
    mut giver: Load,
    mut receiver: Load,
    namespaces: &[(f64, Residency)],
) -> Vec<usize> {
    let mut moves = |(cores, residency): &(f64, Residency)| {
        let mut with_it = Load { cores: receiver.cores + cores, ..receiver };
        with_it.cache.add(residency);
        let fits = with_it.share() <= 1.0 && with_it.cache.fullness() <= MAX_RECEIVER_FULLNESS;
        let moves = fits && residency.is_in_use() && giver.cache.fullness() > 1.0;
        if moves {
            giver.cache.remove(residency);
            receiver = with_it;
        }
        moves
    };
    let chosen = (0..namespaces.len()).filter(|index| moves(&namespaces[*index]));
    chosen.take(MAX_MOVES_PER_ROUND).collect()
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
        let context = &self.registry.context;
        Load { cores, limit: context.settings.shed_above_cores, cache: context.cache.load() }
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
        let lacks_cores = load.share() > 1.0;
        if !lacks_cores && load.cache.fullness() <= 1.0 {
            return;
        }
        let busyness = |peer: &Load| match lacks_cores {
            true => peer.share(),
            false => peer.share().max(peer.cache.fullness()),
        };
        let Some((receiver, its_load)) = self.find_room(busyness).await else { return };
        let now = self.registry.context.host.now();
        let mut movable = Vec::new();
        for namespace in self.registry.all_serving() {
            let record = namespace.record.lock().clone();
            let is_settled = !record.is_guest || record.owned_for(now) >= SETTLING;
            if is_settled && !namespace.owner.replica().usage().has_long_request() {
                movable.push(((record.load, namespace.owner.replica().residency()), namespace));
            }
        }
        let moves = if lacks_cores {
            movable.sort_by(|((left, _), _), ((right, _), _)| right.total_cmp(left));
            choose_moves(load, its_load, &Vec::from_iter(movable.iter().map(|((it, _), _)| *it)))
        } else {
            let density = |it: &Residency| it.heat / it.bytes().max(1) as f64;
            movable.sort_by(|((_, a), _), ((_, b), _)| density(a).total_cmp(&density(b)));
            choose_moves_for_space(load, its_load, &Vec::from_iter(movable.iter().map(|it| it.0)))
        };
        for index in moves {
            movable[index].1.record.lock().shed_to = Some(receiver);
            metrics::counter!("freshet_shed_namespaces_total").increment(1);
        }
    }

    /// The least busy of a few peers.
    async fn find_room(&self, busyness: impl Fn(&Load) -> f64) -> Option<(Incarnation, Load)> {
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
        offers.into_iter().flatten().min_by(|(_, a), (_, b)| busyness(a).total_cmp(&busyness(b)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(cores: f64) -> Load {
        Load { cores, limit: 2.0, cache: Default::default() }
    }

    /// A node with a disk for 100 bytes.
    fn holding(demand_bytes: u64, cores: f64) -> Load {
        let mut load = load(cores);
        (load.cache.disk.capacity_bytes, load.cache.disk.demand_bytes) = (100, demand_bytes);
        load
    }

    #[test]
    fn only_the_excess_moves_for_space_and_only_where_it_fits() {
        let of = |row_bytes, heat| (0.2, Residency { row_bytes, heat, ..Residency::default() });
        let namespaces = [of(10, 0.0), of(80, 9.0), of(20, 9.0), of(20, 9.0), of(20, 9.0)];
        let moves = |giver, receiver| choose_moves_for_space(giver, receiver, &namespaces);
        assert_eq!(moves(holding(140, 1.0), holding(20, 0.0)), [2, 3]);
        assert_eq!(moves(holding(140, 1.0), holding(60, 0.0)), [2]);
        assert!(moves(holding(140, 1.0), holding(20, 1.9)).is_empty());
        assert!(moves(holding(100, 1.0), holding(0, 0.0)).is_empty());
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
