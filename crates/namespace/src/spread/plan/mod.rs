//! Chooses each segment's holder. It does no I/O and reads no clock.
//!
//! A segment stays where it is unless that node has gone, is leaving, or has clearly more than the others.
//! One without a holder goes to a node that has it cached already, or else to the emptiest. A node's
//! *load* is the share of its [capacity](Capacity) that its segments take.

mod standbys;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_cache::State;
use freshet_cluster::Incarnation;
use freshet_format::ObjectId;
use freshet_host::Instant;

pub(crate) use self::standbys::choose_standbys;
use super::layout::{Capacity, Placement};

/// A namespace is spread once it would load its owner by this much, which leaves time for the moves.
pub(crate) const SPREAD_ABOVE: f64 = 0.75;
/// It is gathered again below this.
const GATHER_BELOW: f64 = 0.4;
/// It takes further nodes until each has this load, so that its queries have many nodes' cores.
const AIMED_LOAD: f64 = 0.125;
/// The smallest segments, up to this load in all, stay with the replicas. Most are soon merged away.
pub(crate) const UNPLACED_LOAD: f64 = 1.0 / 64.0;
/// A node gives segments away only if it has this many times the mean load,
const TOLERATED_SKEW: f64 = 1.08;
/// and only to one that is then left with at most this share of what the giver had.
const WORTHWHILE_MOVE: f64 = 0.98;
/// Moves that only even the load out are begun up to this many at a time.
const MAX_MOVES: usize = 16;
/// A move ends after this long, and the time that its bytes need, even if the new holder is not warm.
const MAX_WARMING: Duration = Duration::from_secs(30);
const MIN_WARMING_BYTES_PER_SECOND: u64 = 10 << 20;

/// A member that has lately answered the owner.
#[derive(Clone)]
pub(crate) struct Node {
    pub id: Incarnation,
    pub capacity: Capacity,
    pub cached: BTreeMap<ObjectId, State>,
    /// It is neither stopping nor unhealthy.
    pub is_willing: bool,
}

/// What a plan goes by.
pub(crate) struct Facts {
    /// The owner, and then the others in the order in which placement ranks them.
    pub nodes: Vec<Node>,
    /// If it is not, nothing is downloaded, and so nothing is waited for.
    pub is_in_use: bool,
    /// Then no node can download anything, so a move is waited for however long it takes.
    pub is_in_outage: bool,
    /// Segments have lacked a holder for so long that it is unlikely to be back.
    pub may_overfill: bool,
    pub now: Instant,
}

impl Node {
    fn state(&self, segment: &Placement) -> State {
        self.cached.get(&segment.info.contents).copied().unwrap_or_default()
    }
}

impl Facts {
    fn place_of(&self, node: Option<Incarnation>) -> Option<usize> {
        self.nodes.iter().position(|it| Some(it.id) == node)
    }

    fn load_of_all(&self, node: usize, segments: &[Placement]) -> f64 {
        let published = segments.iter().filter(|it| it.is_published);
        published.map(|it| self.nodes[node].capacity.share(&it.info)).sum()
    }

    /// Whether the owner can hold all of the namespace again, and does.
    pub(crate) fn is_gathered(&self, segments: &[Placement]) -> bool {
        self.load_of_all(0, segments) < GATHER_BELOW
            && segments.iter().all(|it| it.holder.is_none_or(|it| it == self.nodes[0].id))
    }

    /// Whether some segment's holder has gone.
    pub(crate) fn has_orphans(&self, segments: &[Placement]) -> bool {
        segments.iter().any(|it| it.holder.is_some() && self.place_of(it.holder).is_none())
    }

    /// The nodes that are to have segments. Those that have some already come first.
    fn choose_nodes(&self, segments: &[Placement]) -> Vec<usize> {
        if self.load_of_all(0, segments) < GATHER_BELOW {
            return vec![0];
        }
        let has_any = |node: &Node| {
            let has = |it: &Placement| match it.next.or(it.holder) {
                Some(holder) => holder == node.id,
                None => node.state(it) > State::Cold,
            };
            segments.iter().any(has)
        };
        let willing = (0..self.nodes.len()).filter(|node| self.nodes[*node].is_willing);
        let (mut chosen, others): (Vec<_>, Vec<_>) =
            willing.partition(|it| has_any(&self.nodes[*it]));
        let room = |node: &usize| AIMED_LOAD / self.load_of_all(*node, segments);
        let mut total_room: f64 = chosen.iter().map(room).sum();
        for node in others {
            if total_room < 1.0 {
                total_room += room(&node);
                chosen.push(node);
            }
        }
        chosen
    }
}

/// Brings `segments` one step nearer to where they belong.
pub(crate) fn plan(facts: &Facts, segments: &mut [Placement]) {
    segments.iter_mut().for_each(|segment| advance_move(facts, segment));
    let chosen = facts.choose_nodes(segments);
    let mut loads = Loads { facts, chosen, by_node: vec![0.0; facts.nodes.len()] };
    let mut order = Vec::from_iter(0..segments.len());
    order.sort_by_key(|it| segments[*it].info.bytes);
    let (published, built): (Vec<usize>, Vec<_>) =
        order.iter().partition(|it| segments[**it].is_published);

    let (mut unplaced_load, mut placed) = (0.0, Vec::new());
    for index in published {
        let share = facts.nodes[0].capacity.share(&segments[index].info);
        if segments[index].holder.is_none() && unplaced_load + share <= UNPLACED_LOAD {
            unplaced_load += share;
        } else {
            placed.push(index);
        }
    }
    loads.by_node[0] = unplaced_load;
    loads.place_all(segments, &placed);
    let moves = segments.iter().filter(|it| it.next.is_some()).count();
    for _ in moves..MAX_MOVES {
        if loads.begin_best_move(segments).is_none() {
            break;
        }
    }
    // These come last. They will replace others, and so are no reason to move anything.
    loads.place_all(segments, &built);
    for segment in segments {
        let holder = facts.place_of(segment.holder.or(Some(facts.nodes[0].id)));
        segment.state = holder.map_or(State::Cold, |holder| facts.nodes[holder].state(segment));
    }
}

/// Ends the segment's move if its next holder has gone, or would serve it as well as the present one.
fn advance_move(facts: &Facts, segment: &mut Placement) {
    let node = |id| facts.place_of(id).map(|place| &facts.nodes[place]);
    if let Some(next) = node(segment.next) {
        let since = segment.moving_since.filter(|_| !facts.is_in_outage).unwrap_or(facts.now);
        segment.moving_since = Some(since);
        let limit =
            MAX_WARMING + Duration::from_secs(segment.info.bytes / MIN_WARMING_BYTES_PER_SECOND);
        let wanted = node(segment.holder).map_or(State::Cold, |holder| holder.state(segment));
        if (facts.is_in_use || facts.is_in_outage)
            && next.state(segment) < wanted.min(State::Disk)
            && facts.now < since + limit
        {
            return;
        }
        metrics::counter!("freshet_spread_moves_total").increment(1);
        segment.holder = segment.next;
    }
    (segment.next, segment.moving_since) = (None, None);
}

/// The nodes' loads, as they will be once the moves have ended.
struct Loads<'a> {
    facts: &'a Facts,
    chosen: Vec<usize>,
    by_node: Vec<f64>,
}

impl Loads<'_> {
    fn share(&self, node: usize, segment: &Placement) -> f64 {
        self.facts.nodes[node].capacity.share(&segment.info)
    }

    fn with(&self, node: usize, segment: &Placement) -> f64 {
        self.by_node[node] + self.share(node, segment)
    }

    /// Counts the segments at the indexes `by_size`, and finds a node for each that needs one, largest first.
    fn place_all(&mut self, segments: &mut [Placement], by_size: &[usize]) {
        let mut homeless = Vec::new();
        for &index in by_size.iter().rev() {
            let segment = &segments[index];
            match self.facts.place_of(segment.next.or(segment.holder)) {
                Some(node) if self.chosen.contains(&node) => {
                    self.by_node[node] = self.with(node, segment)
                }
                _ => homeless.push(index),
            }
        }
        homeless.into_iter().for_each(|index| self.place(&mut segments[index]));
    }

    fn place(&mut self, segment: &mut Placement) {
        let nodes = &self.facts.nodes;
        let best = self.chosen.iter().copied().min_by(|&one, &other| {
            let warmer = nodes[other].state(segment).cmp(&nodes[one].state(segment));
            warmer.then(self.with(one, segment).total_cmp(&self.with(other, segment)))
        });
        let Some(best) = best else { return };
        // A cache that overflows drops all of the namespace's rows. A node that is only restarting
        // would then have cost far more than its own part.
        // A standby answers for it meanwhile, from room that is spare.
        let is_standby = segment.standby.is_some_and(|(node, _)| node == nodes[best].id);
        let overfills = self.with(best, segment) > self.by_node.iter().copied().fold(1.0, f64::max)
            && (nodes[best].state(segment) == State::Cold || is_standby);
        if segment.holder.is_none() || !overfills || self.facts.may_overfill {
            self.assign(best, segment);
        }
    }

    fn assign(&mut self, node: usize, segment: &mut Placement) {
        self.by_node[node] = self.with(node, segment);
        let id = Some(self.facts.nodes[node].id);
        if self.facts.place_of(segment.holder).is_none() || !segment.is_published {
            segment.holder = id;
        }
        (segment.next, segment.moving_since) = (id.filter(|_| id != segment.holder), None);
    }

    /// Moves a segment from the fullest node to the emptiest, unless that would gain too little.
    fn begin_best_move(&mut self, segments: &mut [Placement]) -> Option<()> {
        let by_load =
            |one: &usize, other: &usize| self.by_node[*one].total_cmp(&self.by_node[*other]);
        let from = self.chosen.iter().copied().max_by(by_load)?;
        let to = self.chosen.iter().copied().min_by(by_load)?;
        let mean = self.by_node.iter().sum::<f64>() / self.chosen.len() as f64;
        let peak =
            |it: &Placement| self.with(to, it).max(self.by_node[from] - self.share(from, it));
        let giver = Some(self.facts.nodes[from].id);
        let movable = segments
            .iter_mut()
            .filter(|it| it.is_published && it.holder == giver && it.next.is_none());
        let segment = movable.min_by(|one, other| peak(one).total_cmp(&peak(other)))?;
        let load = self.by_node[from];
        if load <= mean * TOLERATED_SKEW || peak(segment) > load * WORTHWHILE_MOVE {
            return None;
        }
        self.by_node[from] -= self.share(from, segment);
        self.assign(to, segment);
        Some(())
    }
}
