//! Which processes a node takes as its sponsors, and when.
//!
//! If a node vanishes together with a quorum of them, its namespaces wait for evidence of its end. So
//! they are spread over zones and machines, and at most one shares the node's own, unless there is no
//! other. No two are in one process, and none is in the node's own. While death is presumed, a node with a quorum on its own machine makes no roll calls.
//!
//! A process that is alone may name itself. Like any sponsor it is struck only once it has ended, or has
//! heard of the eviction, and it stops counting before a swap names others.

use std::time::Duration;

use freshet_host::Instant;

use crate::roster::sponsorship::MAX_SPONSORED;
use crate::{Incarnation, Member, Roster, SponsorSettings, Sponsorship, View};

/// With two, any two processes may vanish together and hold up no write.
pub(super) const QUORUM: usize = 2;

/// Sponsors that work are improved on only once nobody has joined for this long. In a split network,
/// processes keep joining and being evicted, and each choice costs a swap of the roster. So a process
/// that has been evicted again and again waits up to three times as long.
const SETTLED_AFTER: Duration = Duration::from_secs(4);
/// A node counts new sponsors this long after the roster shows them, since it raises the floor first.
const COUNTED_AFTER: Duration = Duration::from_secs(1);

/// What one process wants of sponsors.
pub(super) struct Wishes {
    pub(super) count: usize,
    vouches_when_alone: bool,
    /// The newest member that we have seen, and when we first did.
    newest: Option<Incarnation>,
    last_join: Instant,
    /// How often this process has rejoined.
    evictions: u32,
    /// The sum of the revisions of the records that name us as a sponsor, and when that last changed.
    served: (u64, Instant),
}

impl Wishes {
    pub(super) fn new(settings: &SponsorSettings, now: Instant) -> Self {
        Self {
            count: settings.count,
            vouches_when_alone: settings.vouches_when_alone
                && settings.presumes_death_after.is_none(),
            newest: None,
            last_join: now,
            evictions: 0,
            served: (0, now),
        }
    }

    pub(super) fn on_view(&mut self, view: &View, now: Instant) {
        let roster = &view.roster;
        self.evictions = view.own_incarnations.len().saturating_sub(1) as u32;
        let revisions = served(view).fold(0, |sum, (_, it)| it.revision.wrapping_add(sum));
        if revisions != self.served.0 {
            self.served = (revisions, now);
        }
        let newest = roster.members.last().map(|it| it.incarnation);
        if newest > self.newest {
            (self.newest, self.last_join) = (newest, now);
        }
    }

    pub(super) fn is_settled(&self, now: Instant) -> bool {
        self.count == 0 || now >= self.last_join + SETTLED_AFTER * self.evictions.clamp(1, 3)
    }

    /// Whether a node would have to read the roster if this process stopped now, and soon would not.
    pub(super) fn is_briefly_needed(&self, view: &View, now: Instant) -> bool {
        served(view).any(|(node, record)| {
            let is_other = |it: &&Incarnation| {
                Some(**it) != view.me && view.member(**it).is_some_and(is_staying)
            };
            let has_quorum =
                |all: &[Incarnation]| all.iter().filter(is_other).count() >= record.quorum;
            match has_quorum(&record.sponsors) {
                true => now < self.served.1 + COUNTED_AFTER,
                false => has_quorum(&choose(&view.roster, node, record.quorum + 1)),
            }
        })
    }

    /// The sponsors that the roster should name for `node`, which is this process.
    pub(super) fn sponsors(&self, view: &View, node: &Member, now: Instant) -> Vec<Incarnation> {
        let record = view.roster.sponsorship(node.incarnation);
        let can_wait = match record {
            Some(it) => {
                let mut members = it.sponsors.iter().filter_map(|it| view.member(*it));
                // Without a second sponsor, the loss of two processes needs an operator. But one raises the quorum,
                // and a process that has rejoined unheard may be from the other side of a split.
                let is_fresh = |other: &Member| {
                    !other.has_rejoined
                        && other.incarnation != it.node
                        && !it.sponsors.contains(&other.incarnation)
                };
                let enough =
                    if view.roster.members.iter().any(is_fresh) { QUORUM } else { it.quorum };
                members.clone().count() >= enough && members.all(is_staying)
            }
            // One that has been evicted may well be again.
            None => self.evictions > 0,
        };
        match self.count {
            0 => Vec::new(),
            _ if can_wait && !self.is_settled(now) => {
                record.map(|it| it.sponsors.clone()).unwrap_or_default()
            }
            _ if self.vouches_when_alone && is_alone(&view.roster, node) => vec![node.incarnation],
            count => choose(&view.roster, node, count),
        }
    }
}

/// The `count` best sponsors for `node`. Those that it has are kept, unless others would be better.
pub(super) fn choose(roster: &Roster, node: &Member, count: usize) -> Vec<Incarnation> {
    let named = roster.sponsorship(node.incarnation).map_or(&[][..], |it| &it.sponsors);
    let mut candidates = candidates(roster, node);
    let find = |sponsor: &Incarnation| candidates.iter().find(|it| it.incarnation == *sponsor);
    let present = Vec::from_iter(named.iter().filter_map(find).copied());
    let mut chosen: Vec<&Member> = Vec::new();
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
        let best = candidates.swap_remove(best);
        // A fence needs all sponsors but one. So beyond a quorum elsewhere, more of these would only make the zone's loss fatal.
        let beside = chosen.iter().filter(|it| it.zone == node.zone).count();
        if best.zone == node.zone && beside > 0 && chosen.len() - beside >= QUORUM {
            break;
        }
        candidates.retain(|it| !are_one_process(it, best));
        chosen.push(best);
    }
    let is_better =
        chosen.len() != present.len() || Risk::of(node, &chosen) < Risk::of(node, &present);
    if is_better { chosen } else { present }.iter().map(|it| it.incarnation).collect()
}

/// Under `freshet serve`, a node and an indexer are.
pub(crate) fn are_one_process(one: &Member, other: &Member) -> bool {
    one.incarnation == other.incarnation || one.place.is_some() && one.place == other.place
}

fn is_alone(roster: &Roster, node: &Member) -> bool {
    roster.members.iter().all(|it| are_one_process(it, node))
}

/// The other nodes with weight that have this process as a sponsor, and their records.
fn served(view: &View) -> impl Iterator<Item = (&Member, &Sponsorship)> {
    let records = view.roster.sponsorships.iter();
    let ours =
        records.filter(|it| view.me.is_some_and(|me| it.node != me && it.sponsors.contains(&me)));
    ours.filter_map(|it| Some((view.member(it.node).filter(|node| node.weight > 0)?, it)))
}

/// A process gives up its weight when it is stopping or sick.
fn is_staying(member: &Member) -> bool {
    member.weight > 0 || member.is_router
}

fn candidates<'a>(roster: &'a Roster, node: &Member) -> Vec<&'a Member> {
    let sponsored = roster.sponsored_beside(node.incarnation);
    let is_candidate = |it: &&Member| {
        !are_one_process(it, node)
            && sponsored.get(&it.incarnation).is_none_or(|count| *count < MAX_SPONSORED)
    };
    roster.members.iter().filter(is_candidate).collect()
}

/// How likely a node and its sponsors are to go together. The gravest count comes first.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Risk {
    pairs_in_one_process: usize,
    not_staying: usize,
    beyond_one_in_own_zone: usize,
    pairs_in_one_zone: usize,
    in_own_zone: usize,
    pairs_on_one_machine: usize,
    on_own_machine: usize,
    /// These have no weight to give up, and so give no warning.
    routers: usize,
}

impl Risk {
    fn of(node: &Member, sponsors: &[&Member]) -> Self {
        let mut risk = Self::default();
        for (at, sponsor) in sponsors.iter().enumerate() {
            risk.not_staying += usize::from(!is_staying(sponsor));
            risk.routers += usize::from(sponsor.is_router);
            risk.in_own_zone += usize::from(sponsor.zone == node.zone);
            risk.on_own_machine += usize::from(sponsor.machine == node.machine);
            for other in &sponsors[..at] {
                risk.pairs_in_one_process += usize::from(are_one_process(sponsor, other));
                risk.pairs_in_one_zone += usize::from(sponsor.zone == other.zone);
                risk.pairs_on_one_machine += usize::from(sponsor.machine == other.machine);
            }
        }
        Self { beyond_one_in_own_zone: risk.in_own_zone.saturating_sub(1), ..risk }
    }
}
