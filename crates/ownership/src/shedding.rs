//! A node whose namespaces in use do not fit in its caches hands some to a peer with room. A lack of
//! cores needs no move, since [followers](crate::replicas) then share the queries.
//!
//! It does not flap, for three reasons. A move never overfills the receiver. A node offers its room to
//! one peer at a time, and only once its last guests show in its caches. And a namespace that has just
//! moved stays put for a while.

use std::sync::Arc;
use std::time::Duration;

use freshet_cache::{Load, Residency};
use freshet_cluster::{Incarnation, Role};
use freshet_host::Instant;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::owned::Record;
use crate::peer::{self, Message, Reply};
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

/// Each move holds a namespace's writes for a moment, so a round makes few.
const MAX_MOVES_PER_ROUND: usize = 32;

/// A move leaves the receiver's caches at most this full.
const MAX_RECEIVER_FULLNESS: f64 = 0.9;

/// Moves namespaces off this node, and offers its room to others.
pub(crate) struct Shedder {
    registry: Arc<Registry>,
    /// When this node may next offer its room.
    next_offer: Mutex<Instant>,
}

fn is_movable(record: &Record, now: Instant) -> bool {
    // One that only a sweep has opened would be released, not handed over. That would abandon its
    // merge, and the next sweep would bring it back here to start the same merge again.
    let is_used = record.last_used.is_some();
    let is_settled = !record.is_guest || record.owned_for(now) >= SETTLING;
    is_used && is_settled && !record.is_receiving_copy
}

/// Which of these namespaces to move so that the rest fit in the giver's caches. Those that the
/// giver is least able to cache come first.
fn choose_moves(mut giver: Load, mut receiver: Load, namespaces: &[Residency]) -> Vec<usize> {
    let mut moves = |residency: &Residency| {
        let mut with_it = receiver;
        with_it.add(residency);
        let fits = with_it.fullness() <= MAX_RECEIVER_FULLNESS;
        let moves = fits && residency.is_in_use() && giver.fullness() > 1.0;
        if moves {
            giver.remove(residency);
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

    /// Answers a peer that lacks room, unless another has just been given the same room.
    pub fn offer_room(&self) -> Option<Load> {
        let now = self.registry.context.host.now();
        let mut next_offer = self.next_offer.lock();
        (now >= *next_offer).then(|| *next_offer = now + ROUND / 2)?;
        Some(self.registry.context.cache.load())
    }

    /// One round: if this node lacks room, marks namespaces for housekeeping to hand over.
    async fn shed(&self) {
        let load = self.registry.context.cache.load();
        // Followers give way first, since that moves nothing.
        if load.fullness() <= 1.0 || !self.registry.assignments.read().is_empty() {
            return;
        }
        let Some((receiver, its_load)) = self.find_room().await else { return };
        let now = self.registry.context.host.now();
        let mut movable = Vec::new();
        for namespace in self.registry.all_serving() {
            let record = namespace.record.lock().clone();
            if is_movable(&record, now) {
                movable.push((namespace.owner.replica().residency(), namespace));
            }
        }
        let density = |it: &Residency| it.heat / it.bytes().max(1) as f64;
        movable.sort_by(|(left, _), (right, _)| density(left).total_cmp(&density(right)));
        let residencies: Vec<_> = movable.iter().map(|(residency, _)| *residency).collect();
        for index in choose_moves(load, its_load, &residencies) {
            movable[index].1.record.lock().shed_to = Some(receiver);
            metrics::counter!("freshet_shed_namespaces_total").increment(1);
        }
    }

    /// The least full of a few peers.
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
        offers.into_iter().flatten().min_by(|(_, a), (_, b)| a.fullness().total_cmp(&b.fullness()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node with a disk for 100 bytes.
    fn holding(demand_bytes: u64) -> Load {
        let mut load = Load::default();
        (load.disk.capacity_bytes, load.disk.demand_bytes) = (100, demand_bytes);
        load
    }

    #[test]
    fn a_namespace_that_only_a_sweep_has_opened_stays_to_finish_its_merges() {
        let (swept, now) = (Record::default(), Instant::default());
        assert!(!is_movable(&swept, now));
        assert!(is_movable(&Record { last_used: Some(now), ..swept }, now));
    }

    #[test]
    fn only_the_excess_moves_and_only_where_it_fits() {
        let of = |row_bytes, heat| Residency { row_bytes, heat, ..Residency::default() };
        let namespaces = [of(10, 0.0), of(80, 9.0), of(20, 9.0), of(20, 9.0), of(20, 9.0)];
        let moves = |giver, receiver| choose_moves(giver, receiver, &namespaces);
        assert_eq!(moves(holding(140), holding(20)), [2, 3]);
        assert_eq!(moves(holding(140), holding(60)), [2]);
        assert!(moves(holding(100), holding(0)).is_empty());
    }
}
