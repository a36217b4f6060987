//! Which nodes should follow a namespace.
//!
//! The first is the node that would take it over, so that a takeover finds it warm. If that node is
//! in the owner's zone, one in another zone is added. The rest go by placement's ranking, except
//! that a node which already follows is kept, since a new one would have to warm up.

use freshet_cluster::Incarnation;

/// A node that could follow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate<'a> {
    pub node: Incarnation,
    pub zone: Option<&'a str>,
}

/// The nodes chosen as followers.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Choice {
    pub nodes: Vec<Incarnation>,
    /// This many of the first are there to survive a failure, and the rest for their cores.
    pub for_failures: usize,
}

/// Chooses followers from `ranked`, best first, so that there are `replicas` with the owner.
pub(super) fn choose_followers(
    replicas: usize,
    owner_zone: Option<&str>,
    ranked: &[Candidate],
    is_following: impl Fn(Incarnation) -> bool,
) -> Choice {
    let (Some((heir, others)), 2..) = (ranked.split_first(), replicas) else {
        return Choice::default();
    };
    let mut others = others.to_vec();
    others.sort_by_key(|candidate| !is_following(candidate.node));

    let mut nodes = vec![heir.node];
    let is_elsewhere = |it: &Candidate| it.zone.is_some() && it.zone != owner_zone;
    if !is_elsewhere(heir)
        && let Some(index) = others.iter().position(is_elsewhere)
    {
        nodes.push(others.remove(index).node);
    }
    let for_failures = nodes.len();
    let missing = (replicas - 1).saturating_sub(for_failures);
    nodes.extend(others.iter().take(missing).map(|candidate| candidate.node));
    Choice { nodes, for_failures }
}

#[cfg(test)]
pub(super) mod tests {
    use freshet_cluster::RosterVersion;

    use super::*;

    pub fn node(token: u64) -> Incarnation {
        Incarnation { admitted: RosterVersion(1), token }
    }

    /// The owner is in the first zone, and nodes 1, 2 and so on in the others.
    fn choose(replicas: usize, zones: &[Option<&str>], following: &[u64]) -> Vec<u64> {
        let candidate = |index: usize| Candidate { node: node(index as u64), zone: zones[index] };
        let ranked: Vec<_> = (1..zones.len()).map(candidate).collect();
        let is_following = |node: Incarnation| following.contains(&node.token);
        let choice = choose_followers(replicas, zones[0], &ranked, is_following);
        choice.nodes.iter().map(|node| node.token).collect()
    }

    #[test]
    fn the_next_owner_always_follows_and_other_followers_are_kept() {
        assert!(choose(1, &[None; 6], &[1]).is_empty());
        assert_eq!(choose(2, &[None; 6], &[4]), [1]);
        assert_eq!(choose(4, &[None; 6], &[4]), [1, 4, 2]);
        assert_eq!(choose(9, &[None; 3], &[]), [1, 2]);
        assert!(choose(2, &[None], &[]).is_empty());
    }

    #[test]
    fn replicas_span_two_zones_if_there_are_two() {
        let (east, west) = (Some("east"), Some("west"));
        assert_eq!(choose(2, &[east, west, east], &[]), [1]);
        assert_eq!(choose(2, &[east, east, east, west], &[]), [1, 3]);
        assert_eq!(choose(3, &[east, east, east, west], &[2]), [1, 3]);
        assert_eq!(choose(2, &[east, east, east], &[]), [1]);
    }
}
