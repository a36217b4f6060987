use freshet_cluster::RosterVersion;
use freshet_format::{BlockRef, Unknown};
use freshet_search::SegmentInfo;

use super::*;

const CAPACITY_BYTES: u64 = 10_000;

fn facts(nodes: u64) -> Facts {
    let node = |token| Node {
        id: Incarnation { admitted: RosterVersion(1), token },
        capacity: Capacity { index_bytes: CAPACITY_BYTES, bytes: CAPACITY_BYTES },
        cached: BTreeMap::new(),
        is_willing: true,
    };
    let nodes = (0..nodes).map(node).collect();
    Facts {
        nodes,
        is_in_use: true,
        is_in_outage: false,
        may_overfill: false,
        now: Instant::default(),
    }
}

fn segments(sizes: impl IntoIterator<Item = u64>) -> Vec<Placement> {
    let info = |(bytes, id)| SegmentInfo {
        object: ObjectId(id),
        contents: ObjectId(id),
        bytes,
        rows: 1,
        tombstones: 0,
        detail_offset: None,
        codes_end: None,
        index_offset: bytes,
        directory: BlockRef { offset: 0, payload_bytes: 0 },
        front: Default::default(),
        family: None,
        lender: None,
        written_at: None,
        unknown: Unknown::NONE,
    };
    sizes.into_iter().zip(0..).map(|it| Placement::new(info(it), true)).collect()
}

/// Plans until nothing moves, with each node caching at once just what it is given.
fn settle(facts: &mut Facts, segments: &mut [Placement]) {
    for _ in 0..20 {
        plan(facts, segments);
        for node in &mut facts.nodes {
            let given = segments.iter().filter(|it| [it.holder, it.next].contains(&Some(node.id)));
            node.cached = given.map(|it| (it.info.contents, State::Memory)).collect();
        }
    }
    assert!(segments.iter().all(|it| it.next.is_none()));
}

fn holders(segments: &[Placement]) -> Vec<Option<u64>> {
    segments.iter().map(|it| it.holder.map(|holder| holder.token)).collect()
}

fn bytes_on(token: u64, segments: &[Placement]) -> u64 {
    let held = segments.iter().filter(|it| it.holder.is_some_and(|it| it.token == token));
    held.map(|it| it.info.bytes).sum()
}

/// The same, with the standbys' copies on their disks.
fn settle_with_standbys(facts: &mut Facts, segments: &mut [Placement]) {
    settle(facts, segments);
    choose_standbys(facts, segments, 0);
    for (segment, (standby, _)) in segments.iter().filter_map(|it| Some((it, it.standby?))) {
        let node = facts.place_of(Some(standby)).unwrap();
        facts.nodes[node].cached.insert(segment.info.contents, State::Disk);
    }
    choose_standbys(facts, segments, 0);
}

#[test]
fn a_lost_holders_segments_go_to_their_standbys_which_are_all_the_other_nodes() {
    let (mut facts, mut segments) = (facts(4), segments([500; 24]));
    settle_with_standbys(&mut facts, &mut segments);
    let before = segments.clone();
    assert!(before.iter().all(|it| it.standby.is_some_and(|(node, _)| Some(node) != it.holder)));
    let lost = facts.nodes.pop().map(|node| node.id);
    plan(&facts, &mut segments);
    for (old, new) in before.iter().zip(&segments).filter(|(old, _)| old.holder == lost) {
        assert_eq!(new.holder.map(|holder| (holder, new.state)), old.standby);
    }
    assert!((0..3).all(|node| bytes_on(node, &segments) == 4_000));
}

#[test]
fn standby_copies_fill_no_disk_and_are_not_made_of_an_idle_namespace() {
    for (count, is_in_use, expected) in
        [(24, true, 24), (48, true, 12), (64, true, 0), (24, false, 0)]
    {
        let (mut facts, mut segments) =
            (Facts { is_in_use, ..facts(4) }, segments(vec![500; count]));
        settle_with_standbys(&mut facts, &mut segments);
        let with_standby = segments.iter().filter(|it| it.standby.is_some()).count();
        assert!(
            (expected.max(1) - 1..=expected).contains(&with_standby),
            "{with_standby} of {count}"
        );
    }
}

#[test]
fn five_nodes_worth_fits_six_and_the_smallest_segments_stay_with_the_replicas() {
    let mut segments = segments((0..70).map(|it| 400 + it * 9).chain([50, 20]));
    settle(&mut facts(6), &mut segments);
    assert!((0..6).all(|node| bytes_on(node, &segments) <= CAPACITY_BYTES));
    assert_eq!(holders(&segments).iter().position(Option::is_none), Some(70));
}

#[test]
fn a_warm_holder_serves_a_segment_until_the_next_one_has_it() {
    let (mut facts, mut segments) = (facts(2), segments([4_000, 4_000]));
    facts.nodes[0].cached = segments.iter().map(|it| (it.info.contents, State::Memory)).collect();
    (0..3).for_each(|_| plan(&facts, &mut segments));
    assert_eq!(holders(&segments), [Some(0); 2]);
    settle(&mut facts, &mut segments);
    assert_eq!(bytes_on(1, &segments), 4_000);
}

#[test]
fn no_segment_goes_to_a_cold_node_in_an_outage_or_as_that_ends() {
    for is_in_use in [true, false] {
        let mut facts = Facts { is_in_use, is_in_outage: true, ..facts(2) };
        let mut segments = segments([4_000, 4_000]);
        let cached = segments.iter().map(|it| (it.info.contents, State::Memory));
        facts.nodes[0].cached = cached.collect();
        let mut plan_after = |time, facts: &mut Facts| {
            facts.now = facts.now + time;
            plan(facts, &mut segments);
            bytes_on(1, &segments)
        };
        assert!((0..5).all(|_| plan_after(MAX_WARMING, &mut facts) == 0));
        (facts.is_in_use, facts.is_in_outage) = (true, false);
        assert_eq!(plan_after(MAX_WARMING / 2, &mut facts), 0);
        assert_eq!(plan_after(MAX_WARMING, &mut facts), 4_000);
    }
}

#[test]
fn an_owner_without_a_layout_finds_the_segments_where_they_are_cached() {
    let (mut facts, mut before) = (facts(40), segments([1_000; 20]));
    settle(&mut facts, &mut before);
    facts.nodes.reverse();
    let mut after = segments([1_000; 20]);
    settle(&mut facts, &mut after);
    assert_eq!(holders(&after), holders(&before));
}

#[test]
fn only_the_segments_of_a_node_that_leaves_are_moved() {
    let (mut facts, mut segments) = (facts(4), segments([1_000; 20]));
    settle(&mut facts, &mut segments);
    let before = holders(&segments);
    facts.nodes[3].is_willing = false;
    settle(&mut facts, &mut segments);
    assert!(
        before.iter().zip(holders(&segments)).all(|(old, new)| (*old == new) != (*old == Some(3)))
    );
}

#[test]
fn full_nodes_take_a_lost_nodes_segments_only_once_it_is_unlikely_to_be_back() {
    let (mut facts, mut segments) = (facts(3), segments([3_000; 9]));
    settle(&mut facts, &mut segments);
    facts.nodes.pop();
    settle(&mut facts, &mut segments);
    assert_eq!(bytes_on(2, &segments), 9_000);
    facts.may_overfill = true;
    settle(&mut facts, &mut segments);
    assert!(!facts.has_orphans(&segments));
}

#[test]
fn a_namespace_that_has_shrunk_returns_to_its_owner() {
    let (mut facts, mut segments) = (facts(3), segments([1_000; 9]));
    settle(&mut facts, &mut segments);
    segments.truncate(3);
    assert!(!facts.is_gathered(&segments));
    settle(&mut facts, &mut segments);
    assert!(facts.is_gathered(&segments));
}
