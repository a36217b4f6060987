//! Which processes a node takes as its sponsors.
//!
//! If a node vanishes together with a quorum of them, its namespaces wait for evidence of its end. So
//! they are spread over zones and machines, and at most one shares the node's own, unless there is no
//! other. The choice bears only on availability.

use std::time::Duration;

use crate::roster::sponsorship::MAX_SPONSORED;
use crate::{Incarnation, Member, Roster};

/// A process with a longer lease reads the roster too seldom to stay fit to answer.
const MAX_SPONSORS_LEASE: Duration = Duration::from_secs(2);

/// The `count` best sponsors for `node`. Those that it has are kept, unless others would be better.
pub(super) fn choose(roster: &Roster, node: &Member, count: usize) -> Vec<Incarnation> {
    let named = roster.sponsorship(node.incarnation).map_or(&[][..], |it| &it.sponsors);
    let mut candidates = candidates(roster, node.incarnation);
    let find = |sponsor: &Incarnation| candidates.iter().find(|it| it.incarnation == *sponsor);
    let present = Vec::from_iter(named.iter().filter_map(find).copied());
    let mut chosen = Vec::new();
    while chosen.len() < count {
        let rank = |candidate: &Member| {
            // The ring of tokens gives each process about as many nodes to answer for.
            let distance = candidate.incarnation.token.wrapping_sub(node.incarnation.token);
            let risk = Risk::of(node, &[&chosen[..], &[candidate]].concat());
            (risk, !named.contains(&candidate.incarnation), distance)
        };
        let Some(best) = (0..candidates.len()).min_by_key(|&at| rank(candidates[at])) else {
            break;
        };
        chosen.push(candidates.swap_remove(best));
    }
    let is_better =
        chosen.len() != present.len() || Risk::of(node, &chosen) < Risk::of(node, &present);
    if is_better { chosen } else { present }.iter().map(|it| it.incarnation).collect()
}

/// Whether some member is about to replace `sponsor` by a better one.
pub(crate) fn is_being_replaced(roster: &Roster, sponsor: Incarnation) -> bool {
    let mut records = roster.sponsorships.iter().filter(|it| it.sponsors.contains(&sponsor));
    records.any(|record| {
        let node = roster.member(record.node);
        node.is_some_and(|node| !choose(roster, node, record.sponsors.len()).contains(&sponsor))
    })
}

fn candidates(roster: &Roster, node: Incarnation) -> Vec<&Member> {
    let sponsored = roster.sponsored_beside(node);
    let is_candidate = |it: &&Member| {
        it.incarnation != node
            && it.lease.is_none_or(|lease| lease <= MAX_SPONSORS_LEASE)
            && sponsored.get(&it.incarnation).is_none_or(|count| *count < MAX_SPONSORED)
    };
    roster.members.iter().filter(is_candidate).collect()
}

/// How likely a node and its sponsors are to go together. The gravest count comes first.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Risk {
    /// A process gives up its weight when it is stopping or sick.
    without_weight: usize,
    pairs_in_one_zone: usize,
    in_own_zone: usize,
    pairs_on_one_machine: usize,
    on_own_machine: usize,
}

impl Risk {
    fn of(node: &Member, sponsors: &[&Member]) -> Self {
        let mut risk = Self::default();
        for (at, sponsor) in sponsors.iter().enumerate() {
            risk.without_weight += usize::from(sponsor.weight == 0);
            risk.in_own_zone += usize::from(sponsor.zone == node.zone);
            risk.on_own_machine += usize::from(sponsor.machine == node.machine);
            for other in &sponsors[..at] {
                risk.pairs_in_one_zone += usize::from(sponsor.zone == other.zone);
                risk.pairs_on_one_machine += usize::from(sponsor.machine == other.machine);
            }
        }
        risk
    }
}
