//! Decides what to do about one namespace that this node owns. It does no I/O and reads no clock.
//!
//! The namespace belongs on the best-ranked node that will have it. If that is another node, it is
//! the *heir*: it is asked to follow, and is promoted once it is warm. A namespace therefore stays away
//! from its preferred node for just as long as that node declines it.

#[cfg(test)]
mod tests;

use freshet_cluster::Incarnation;

use super::messages::Duty;

/// A namespace is offered to this many nodes, best first. A few choices are nearly as good as all.
const MAX_HEIRS_ASKED: usize = 3;

/// One namespace at one moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Facts<'a> {
    /// The other nodes that take namespaces, in placement's order, and then any other follower.
    pub peers: &'a [Peer<'a>],
    pub zone: Option<&'a str>,
    /// How many replicas its use calls for, this one included.
    pub demanded: usize,
    /// How many of those are to share its load. Any other is in case this node fails.
    pub for_load: usize,
    /// How many the user asked for, or zero.
    pub pinned: usize,
    /// It lost a follower a moment ago, and can do without until that node is back.
    pub awaits_lost_follower: bool,
    pub recency: Recency,
    pub condition: Condition,
    pub node: Node,
    /// A sweep or a copy is under way, which a change of owner would make start again.
    pub would_lose_work: bool,
    /// Other moves are using all that the node allows itself at once.
    pub must_queue: bool,
}

/// Another node, and what it has to do with the namespace.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Peer<'a> {
    pub node: Incarnation,
    pub zone: Option<&'a str>,
    pub rank: Rank,
    pub standing: Standing,
    /// The lower, the better it could share the load.
    pub cost: f64,
}

/// How placement ranks a peer against this node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rank {
    Higher,
    Lower,
    /// It is stopping or unhealthy, and takes no namespaces.
    Unranked,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) enum Standing {
    /// It has lately been silent, too slow to warm up, or unwilling even as a last resort.
    Failed,
    /// It has lately declined, for lack of room.
    Declined,
    NotAsked,
    Warming,
    /// It answers queries.
    Ready,
    /// It has also just said that it has the current segments.
    Warm,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Recency {
    /// It is pinned, or was used recently enough to be worth warming an heir for.
    #[default]
    InUse,
    Unused,
    /// It has been idle for long enough, and is compacted. Or the node has too many that are used more.
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Condition {
    #[default]
    Sound,
    /// Nobody could follow it. If it `is_due`, it is opened afresh in case it has been repaired.
    Damaged { is_due: bool },
}

/// What this node has to say about keeping the namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Node {
    #[default]
    Willing,
    /// Its caches overflow, and this is among the namespaces that they are least able to keep.
    LacksRoom,
    /// It takes no namespaces, because it is unhealthy or only routes.
    Closed,
    Stopping,
    /// It cannot read the roster. The bucket is likely out of reach, and leaving would strand queries.
    Unproved,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    /// Ask the node to follow, or to go on following.
    Follow(Incarnation, Duty),
    Unfollow(Incarnation),
    /// Hand the namespace over to this follower.
    Promote(Incarnation),
    Release,
}

pub(crate) fn decide(facts: &Facts) -> Vec<Action> {
    let may_leave = match facts.node {
        Node::Stopping => true,
        Node::Unproved => false,
        _ => !facts.would_lose_work,
    };
    let heir = choose_heir(facts);
    if may_leave && should_release(facts, heir.is_some()) {
        return vec![Action::Release];
    }
    // A move that has begun does not queue again, and one to a ready follower downloads nothing.
    let may_move_to = |heir: &Peer| heir.standing >= Standing::Warming || !facts.must_queue;
    let heir = heir.filter(|(heir, _)| may_leave && may_move_to(heir));
    let chosen = match facts.condition {
        Condition::Sound => choose_followers(facts, heir),
        Condition::Damaged { .. } => Vec::new(),
    };

    let mut actions =
        Vec::from_iter(chosen.iter().map(|(peer, duty)| Action::Follow(peer.node, *duty)));
    let is_any_warming = chosen.iter().any(|(peer, _)| peer.standing < Standing::Ready);
    let is_chosen = |peer: &Peer| chosen.iter().any(|(it, _)| it.node == peer.node);
    for peer in facts.peers.iter().filter(|it| it.standing >= Standing::Warming && !is_chosen(it)) {
        // A follower that is being replaced stays until its replacement is ready.
        if is_any_warming && peer.standing >= Standing::Ready {
            let duty = if facts.for_load > 1 { Duty::Load } else { Duty::Standby };
            actions.push(Action::Follow(peer.node, duty));
        } else {
            actions.push(Action::Unfollow(peer.node));
        }
    }
    if let Some((heir, _)) = heir.filter(|(heir, _)| heir.standing == Standing::Warm) {
        actions.push(Action::Promote(heir.node));
    }
    actions
}

fn should_release(facts: &Facts, has_heir: bool) -> bool {
    if let Condition::Damaged { is_due } = facts.condition {
        return is_due || facts.node == Node::Stopping;
    }
    let is_misplaced = facts.peers.first().is_some_and(|peer| peer.rank == Rank::Higher);
    match facts.recency {
        Recency::Finished => true,
        Recency::Unused => is_misplaced || facts.node == Node::Stopping,
        Recency::InUse => facts.node == Node::Stopping && !has_heir,
    }
}

/// The node that should own the namespace, unless that is this one.
fn choose_heir<'a>(facts: &Facts<'a>) -> Option<(Peer<'a>, Duty)> {
    // One that only a sweep has opened would lose its merges, and be sent straight back.
    if facts.recency != Recency::InUse || facts.condition != Condition::Sound {
        return None;
    }
    let is_eligible = |peer: &&Peer| match peer.rank {
        Rank::Higher => true,
        Rank::Lower => facts.node != Node::Willing,
        Rank::Unranked => false,
    };
    let mut asked = facts.peers.iter().take(MAX_HEIRS_ASKED).filter(is_eligible);
    if let Some(willing) = asked.clone().find(|peer| peer.standing >= Standing::NotAsked) {
        return Some((*willing, Duty::Heir));
    }
    let must_leave = matches!(facts.node, Node::Closed | Node::Stopping);
    let last_resort = asked.find(|peer| must_leave && peer.standing == Standing::Declined)?;
    Some((*last_resort, Duty::LastResort))
}

/// The first is the heir, if there is one. Then come the nodes that can best share the load. Then, as standbys,
/// the node that would take the namespace over, one in another zone, and as many as a pin asks for.
/// Among equals a node which already follows is kept, since a new one would have to warm up.
fn choose_followers<'a>(
    facts: &Facts<'a>,
    heir: Option<(Peer<'a>, Duty)>,
) -> Vec<(Peer<'a>, Duty)> {
    let mut chosen = Vec::from_iter(heir);
    let replicas = facts.demanded.max(facts.pinned);
    if replicas < 2 {
        return chosen;
    }
    let least = if facts.awaits_lost_follower { Standing::Warming } else { Standing::NotAsked };
    let is_available = |peer: &&Peer| peer.rank != Rank::Unranked && peer.standing >= least;
    let mut others = Vec::from_iter(facts.peers.iter().filter(is_available).copied());
    others.retain(|peer| heir.is_none_or(|(heir, _)| heir.node != peer.node));
    let successor = others.first().map(|peer| peer.node).filter(|_| heir.is_none());
    others.sort_by_key(|peer| peer.standing == Standing::NotAsked);

    let mut by_cost = others.clone();
    by_cost.sort_by(|a, b| a.cost.total_cmp(&b.cost));
    // An heir that is only being asked must not take the place of one that is warming.
    let sharing = 1 + chosen.iter().filter(|(heir, _)| heir.standing >= Standing::Ready).count();
    by_cost.truncate(facts.for_load.saturating_sub(sharing));
    others.retain(|peer| by_cost.iter().all(|it| it.node != peer.node));
    chosen.extend(by_cost.into_iter().map(|peer| (peer, Duty::Load)));

    // In place of the true successor, any follower is as good as the next in rank.
    let is_first = facts.peers.first().is_some_and(|peer| Some(peer.node) == successor);
    if (chosen.is_empty() || is_first)
        && let Some(index) = others.iter().position(|peer| Some(peer.node) == successor)
    {
        chosen.push((others.remove(index), Duty::Standby));
    }

    let is_elsewhere = |peer: &Peer| peer.zone.is_some() && peer.zone != facts.zone;
    if !chosen.iter().any(|(peer, _)| is_elsewhere(peer))
        && let Some(index) = others.iter().position(is_elsewhere)
    {
        chosen.push((others.remove(index), Duty::Standby));
    }
    others.truncate((replicas - 1).saturating_sub(chosen.len()));
    chosen.extend(others.into_iter().map(|peer| (peer, Duty::Standby)));
    chosen
}
