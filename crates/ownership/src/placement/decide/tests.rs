use freshet_cluster::RosterVersion;

use super::*;

/// Peers are written in placement's order, as a rank and a standing: `+` ranks higher than this
/// node, `-` lower and `x` not at all. A `*` puts the peer in another zone. They are numbered from 1.
fn peer(number: usize, word: &str) -> Peer<'static> {
    let rank = match &word[..1] {
        "+" => Rank::Higher,
        "-" => Rank::Lower,
        _ => Rank::Unranked,
    };
    let standing = match word[1..].trim_end_matches('*') {
        "failed" => Standing::Failed,
        "declined" => Standing::Declined,
        "warming" => Standing::Warming,
        "ready" => Standing::Ready,
        "warm" => Standing::Warm,
        _ => Standing::NotAsked,
    };
    let node = Incarnation { admitted: RosterVersion(1), token: number as u64 };
    Peer { node, zone: word.ends_with('*').then_some("west"), rank, standing, cost: 0.0 }
}

#[track_caller]
fn check(facts: Facts, table: &[(&str, &str)]) {
    let describe = |action: &Action| match action {
        Action::Follow(node, duty) => format!("{duty:?} {}", node.token),
        Action::Unfollow(node) => format!("Unfollow {}", node.token),
        Action::Promote(node) => format!("Promote {}", node.token),
        Action::Release => "Release".into(),
    };
    for (written, expected) in table {
        let words = written.split_whitespace().zip(1..);
        let peers = Vec::from_iter(words.map(|(word, number)| peer(number, word)));
        let actions = decide(&Facts { peers: &peers, ..facts });
        assert_eq!(Vec::from_iter(actions.iter().map(describe)).join(", "), *expected, "{written}");
    }
}

fn on(node: Node) -> Facts<'static> {
    Facts { node, ..Facts::default() }
}

fn demanding(demanded: usize) -> Facts<'static> {
    Facts { demanded, ..Facts::default() }
}

fn sharing(for_load: usize) -> Facts<'static> {
    Facts { for_load, ..demanding(for_load) }
}

#[test]
fn a_namespace_moves_to_the_best_node_that_will_have_it_once_that_is_warm() {
    let table = [
        ("- -", ""),
        ("+ -", "Heir 1"),
        ("+warming -", "Heir 1"),
        ("+ready -", "Heir 1"),
        ("+warm -", "Heir 1, Promote 1"),
        ("+declined + -", "Heir 2"),
        ("+declined +failed -", ""),
        ("-warming", "Unfollow 1"),
    ];
    check(on(Node::Willing), &table);
}

#[test]
fn a_node_that_lacks_room_offers_a_namespace_to_a_few_and_otherwise_keeps_it() {
    let table = [
        ("- -", "Heir 1"),
        ("-declined -warm", "Heir 2, Promote 2"),
        ("-declined -declined -declined -", ""),
    ];
    check(on(Node::LacksRoom), &table);
}

#[test]
fn a_stopping_node_prefers_room_then_insists_and_in_the_end_releases() {
    let table = [
        ("+declined +", "Heir 2"),
        ("+failed +declined", "LastResort 2"),
        ("+failed +failed", "Release"),
        ("xwarm", "Release"),
        ("", "Release"),
    ];
    check(on(Node::Stopping), &table);
    check(on(Node::Closed), &[("+declined", "LastResort 1"), ("+failed", ""), ("", "")]);
}

#[test]
fn a_move_waits_for_its_turn_for_work_in_hand_and_for_a_proof() {
    let queued = Facts { must_queue: true, ..on(Node::Stopping) };
    check(queued, &[("+", ""), ("+warming", "Heir 1"), ("+warm", "Heir 1, Promote 1")]);
    let working = |node| Facts { would_lose_work: true, demanded: 2, ..on(node) };
    check(working(Node::Willing), &[("+warm", "Standby 1")]);
    check(working(Node::Stopping), &[("+warm", "Heir 1, Promote 1")]);
    check(Facts { recency: Recency::Finished, ..on(Node::Unproved) }, &[("+", "")]);
}

#[test]
fn a_namespace_that_is_unused_or_damaged_is_released_and_never_moved() {
    let with = |recency, node| Facts { recency, ..on(node) };
    check(with(Recency::Unused, Node::Willing), &[("-", ""), ("+", "Release")]);
    check(with(Recency::Unused, Node::LacksRoom), &[("-", "")]);
    check(with(Recency::Finished, Node::Willing), &[("-", "Release")]);
    let damaged = |is_due| Facts { condition: Condition::Damaged { is_due }, ..demanding(2) };
    check(damaged(false), &[("+", ""), ("+warm", "Unfollow 1")]);
    check(damaged(true), &[("+", "Release")]);
}

#[test]
fn the_next_owner_always_follows_and_other_followers_are_kept() {
    check(demanding(1), &[("-ready", "Unfollow 1")]);
    check(demanding(2), &[("- -", "Standby 1"), ("-declined -", "Standby 2"), ("", "")]);
    check(sharing(4), &[("- - - -ready", "Load 4, Load 1, Load 2"), ("-", "Load 1")]);
    check(sharing(2), &[("- -ready", "Load 2, Standby 1"), ("-declined - -ready", "Load 3")]);
    check(Facts { pinned: 4, ..sharing(2) }, &[("- - - -", "Load 1, Standby 2, Standby 3")]);
}

#[test]
fn a_load_is_shared_with_the_nodes_that_cost_least() {
    let costs = [0.2, 0.9, 0.1, 0.5].into_iter().zip(1..);
    let peers = Vec::from_iter(costs.map(|(cost, number)| Peer { cost, ..peer(number, "-") }));
    let follows = |index: usize| Action::Follow(peers[index].node, Duty::Load);
    assert_eq!(decide(&Facts { peers: &peers, ..sharing(3) }), [2, 0].map(follows));
}

#[test]
fn replicas_span_two_zones_if_there_are_two() {
    check(demanding(2), &[("-* -", "Standby 1"), ("- - -*", "Standby 1, Standby 3")]);
    check(demanding(3), &[("-ready -ready -ready*", "Standby 1, Standby 3, Unfollow 2")]);
}

#[test]
fn a_follower_stays_until_its_replacement_is_ready_unless_none_is_needed_yet() {
    let table = [
        ("- xready", "Standby 1, Standby 2"),
        ("-ready xready", "Standby 1, Unfollow 2"),
        ("+warming -ready", "Heir 1, Standby 2"),
    ];
    check(demanding(2), &table);
    let waiting = Facts { awaits_lost_follower: true, ..demanding(2) };
    check(waiting, &[("- xready", "Unfollow 2"), ("+", "Heir 1")]);
}
