//! Chooses each segment's *standby*: a second node that keeps it on disk, if the disks have room.
//!
//! When a holder is lost, the standbys of its segments answer for them at once, and being warm they
//! become the next holders. So those of one holder's segments are as many different nodes as can be.

use std::collections::BTreeMap;

use freshet_cache::State;

use super::{Facts, Placement, SPREAD_ABOVE};

/// A node takes standby copies until they and its own segments fill this share of its disk.
/// That leaves room for merges.
const ADMITTED_SHARE: f64 = SPREAD_ABOVE;
/// It keeps those that it has up to this share.
const KEPT_SHARE: f64 = 0.85;

/// The bytes on each node's disk.
struct Disks<'a> {
    facts: &'a Facts,
    bytes: Vec<u64>,
    /// The bytes for which each node stands by, by their holder and that node.
    covered: BTreeMap<(Option<usize>, usize), u64>,
}

impl Disks<'_> {
    fn has_room(&self, node: usize, segment: &Placement, share: f64) -> bool {
        let capacity_bytes = self.facts.nodes[node].capacity.bytes;
        (self.bytes[node] + segment.info.bytes) as f64 <= share * capacity_bytes as f64
    }

    fn covered_bytes(&mut self, node: usize, segment: &Placement) -> &mut u64 {
        self.covered.entry((self.facts.place_of(segment.holder), node)).or_default()
    }

    fn assign(&mut self, node: usize, segment: &mut Placement) {
        self.bytes[node] += segment.info.bytes;
        *self.covered_bytes(node, segment) += segment.info.bytes;
        let node = &self.facts.nodes[node];
        segment.standby = Some((node.id, node.state(segment)));
    }
}

/// Gives a standby to as many as it can of the `segments` that have `least_bytes`, once they are [planned](super::plan).
pub(crate) fn choose_standbys(facts: &Facts, segments: &mut [Placement], least_bytes: u64) {
    let chosen = facts.choose_nodes(segments);
    let mut disks = Disks { facts, bytes: vec![0; facts.nodes.len()], covered: BTreeMap::new() };
    for segment in segments.iter().filter(|it| it.is_published) {
        // Each replica has the small ones, and the owner is one.
        let holder = segment.next.or(segment.holder).or(Some(facts.nodes[0].id));
        facts.place_of(holder).into_iter().for_each(|node| disks.bytes[node] += segment.info.bytes);
    }
    let is_fit = |node: usize, it: &Placement| {
        chosen.contains(&node) && it.holder != Some(facts.nodes[node].id)
    };
    let mut lacking = Vec::new();
    for segment in segments.iter_mut().filter(|it| it.is_published && it.holder.is_some()) {
        match facts.place_of(segment.standby.take().map(|(node, _)| node)) {
            Some(node) if is_fit(node, segment) && disks.has_room(node, segment, KEPT_SHARE) => {
                disks.assign(node, segment);
            }
            _ => lacking.push(segment),
        }
    }
    // One that is moving gets its standby once it has arrived.
    for segment in
        lacking.into_iter().filter(|it| it.next.is_none() && it.info.bytes >= least_bytes)
    {
        let is_cold = |node: usize| facts.nodes[node].state(segment) == State::Cold;
        // Nothing is downloaded for a namespace that nobody searches.
        let mut fit = chosen.clone();
        fit.retain(|&node| {
            is_fit(node, segment)
                && disks.has_room(node, segment, ADMITTED_SHARE)
                && (facts.is_in_use || !is_cold(node))
        });
        let best = fit.into_iter().min_by_key(|&node| {
            (is_cold(node), *disks.covered_bytes(node, segment), disks.bytes[node])
        });
        best.into_iter().for_each(|node| disks.assign(node, segment));
    }
}
