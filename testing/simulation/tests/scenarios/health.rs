//! Nodes and links that are sick, but not sick enough for anybody to be evicted.

use super::*;

/// Keeps `NAME` in use through `node` for a while, whatever becomes of the requests.
async fn use_for(client: &Client, node: usize, seconds: u64) {
    let (world, began) = (&client.fleet.world, client.fleet.world.now());
    while world.now() - began < ms(seconds * 1_000) {
        client.try_once(node, NAME, READ, ms(300)).await;
        sleep(ms(200)).await;
    }
}

async fn is_quick(client: &Client, node: usize) -> bool {
    matches!(client.try_once(node, NAME, READ, ms(100)).await, Attempt::Answered(_))
}

fn is_ready(client: &Client, node: usize) -> bool {
    client.fleet.node(node).unwrap().is_ready()
}

/// Cuts the links for 300 ms of every 310, which is how much loss or delay looks through TCP.
async fn stutter(client: &Client, one: Place, other: Place) -> ! {
    loop {
        let cut = client.fleet.world.sever(one, other);
        sleep(ms(300)).await;
        drop(cut);
        sleep(ms(10)).await;
    }
}

#[test]
fn a_node_that_can_read_only_the_roster_gives_way_until_it_has_been_well_for_a_while() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let refusal = fleet.world.refuse_all_but_the_roster(owner);
            client.try_once(other, NAME, remove(1), ms(1_000)).await;
            use_for(client, other, 12).await;
            for _ in 0..10 {
                succeed(client, other, upsert(client, [2], 0)).await;
                assert!(!is_ready(client, owner) && !fleet.holders(NAME).contains(&owner));
                use_for(client, other, 10).await;
            }
            drop(refusal);
            use_for(client, other, 60).await;
            assert_eq!((is_ready(client, owner), fleet.holders(NAME)), (true, vec![owner]));
        },
    );
}

#[test]
fn a_node_with_a_slow_network_hands_its_namespaces_over_and_nobody_is_evicted() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let story = async {
                use_for(client, other, 15).await;
                for _ in 0..10 {
                    assert_eq!(
                        (is_ready(client, owner), is_quick(client, other).await),
                        (false, true)
                    );
                    use_for(client, other, 10).await;
                }
            };
            tokio::select! {
                biased;
                () = story => {}
                never = stutter(client, Place::Process(owner), Place::Processes) => never,
            }
            assert!(!fleet.cluster(other).unwrap().view().roster.has_lost_nodes);
        },
    );
}

#[test]
fn requests_go_round_one_slow_link_and_nothing_moves() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let story = async {
                use_for(client, other, 10).await;
                for _ in 0..20 {
                    assert!(is_quick(client, other).await);
                    sleep(ms(370)).await;
                }
            };
            tokio::select! {
                biased;
                () = story => {}
                never = stutter(client, Place::Process(owner), Place::Process(other)) => never,
            }
            assert!((0..3).all(|node| is_ready(client, node)) && fleet.holders(NAME) == [owner]);
        },
    );
}

#[test]
fn nobody_gives_way_when_the_bucket_refuses_them_all() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            let refuse = |process| fleet.world.refuse_all_but_the_roster(process);
            let refusals = Vec::from_iter(fleet.addresses().map(refuse));
            client.try_once(other, NAME, remove(1), ms(1_000)).await;
            use_for(client, other, 20).await;
            assert!((0..3).all(|node| is_ready(client, node)) && fleet.holders(NAME) == [owner]);
            drop(refusals);
        },
    );
}

/// When calls turn slow, the first reply comes later to some processes than to others.
#[test]
fn nobody_is_evicted_when_the_bucket_turns_slow_for_them_all() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            let version = storage.roster().unwrap().version;
            for _ in 0..30 {
                for latency_ms in [500..=1_200, 100..=200] {
                    storage.set_weather(Weather::fair(latency_ms));
                    sleep(ms(10_000)).await;
                }
            }
            assert_eq!(storage.roster().unwrap().version, version);
        },
    );
}

/// The bucket refuses `victim` all but the roster, and `other` must then be able to write.
async fn lose_the_bucket_for_a_while(client: &Client, victim: usize, other: usize) {
    let _refusal = client.fleet.world.refuse_all_but_the_roster(victim);
    client.try_once(other, NAME, remove(1), ms(1_000)).await;
    use_for(client, other, 20).await;
    succeed(client, other, upsert(client, [2], 0)).await;
}

#[test]
fn a_node_that_loses_the_bucket_a_second_time_gives_way_again() {
    tell(
        |_| {},
        async |client| {
            let (owner, other) = create(client).await;
            for _ in 0..2 {
                assert_eq!(client.fleet.holders(NAME), [owner]);
                lose_the_bucket_for_a_while(client, owner, other).await;
                use_for(client, other, 60).await;
            }
        },
    );
}

#[test]
fn a_node_that_loses_the_bucket_gives_way_to_the_only_other_though_that_is_on_probation() {
    tell(
        |plan| plan.nodes = 2,
        async |client| {
            let (first, _) = create(client).await;
            lose_the_bucket_for_a_while(client, first, 1 - first).await;
            // All this takes less than the first's 30 s of probation.
            let _refusal = client.fleet.world.refuse_all_but_the_roster(1 - first);
            client.try_once(first, NAME, remove(1), ms(1_000)).await;
            use_for(client, first, 15).await;
            let attempt = client.try_once(first, NAME, upsert(client, [3], 0), ms(3_000)).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        },
    );
}

#[test]
fn a_node_on_probation_is_ready_once_it_is_the_last() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            lose_the_bucket_for_a_while(client, owner, other).await;
            sleep(ms(3_000)).await;
            (0..3).filter(|node| *node != owner).for_each(|node| fleet.kill(node));
            succeed(client, owner, upsert(client, [2], 0)).await;
            assert!(is_ready(client, owner));
        },
    );
}

/// Whether one of the large writes that are sent through `node` for a minute is acknowledged.
async fn takes_a_large_write(client: &Client, node: usize) -> bool {
    let (world, began) = (&client.fleet.world, client.fleet.world.now());
    while world.now() - began < ms(60_000) {
        let attempt = client.try_once(node, NAME, upsert(client, 0..100, 1), ms(3_000)).await;
        if matches!(attempt, Attempt::Answered(_)) {
            return true;
        }
        sleep(ms(200)).await;
    }
    false
}

/// Whether writes through another node come back while the owner suffers from a `fault`.
fn owner_gives_way<Guard>(fault: impl FnOnce(&Client, usize) -> Guard) -> bool {
    let told = world::run(0, async |world| {
        let client = Client::new(Fleet::launch(&world, Plan::default()));
        client.fleet.settle().await;
        let (owner, other) = create(&client).await;
        assert!(takes_a_large_write(&client, other).await);
        let _fault = fault(&client, owner);
        takes_a_large_write(&client, other).await
    });
    told.unwrap()
}

#[test]
fn a_node_that_alone_cannot_write_its_log_gives_way() {
    assert!(owner_gives_way(|client, owner| client.fleet.world.refuse_all_but_the_roster(owner)));
    let gives_way = owner_gives_way(|client, owner| client.fleet.world.refuse_appends(owner));
    assert!(gives_way);
}

#[test]
fn a_node_that_alone_cannot_read_segments_gives_way_and_returns_once_it_can() {
    tell(
        |_| {},
        async |client| {
            let (world, (owner, other)) = (&client.fleet.world, create(client).await);
            let stall = world.hold_downloads(owner);
            assert!(takes_a_large_write(client, other).await);
            world.wait_for(ms(60_000), || !is_ready(client, owner)).await.unwrap();
            client.await_index(NAME).await;
            sleep(ms(60_000)).await;
            assert!((0..3).all(|node| is_ready(client, node) == (node != owner)));
            drop(stall);
            world.wait_for(ms(60_000), || is_ready(client, owner)).await.unwrap();
        },
    );
}

/// The nodes that have nothing to write cannot know that they share the trouble.
#[test]
fn nobody_gives_way_when_the_bucket_refuses_every_nodes_log_entries() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (_, other)) = (&client.fleet, create(client).await);
            let version = fleet.world.storage.roster().unwrap().version;
            let _refusals = Vec::from_iter((0..3).map(|node| fleet.world.refuse_appends(node)));
            assert!(!takes_a_large_write(client, other).await);
            assert_eq!(fleet.world.storage.roster().unwrap().version, version);
            assert!((0..3).all(|node| is_ready(client, node)));
        },
    );
}

#[test]
fn a_node_that_can_exchange_only_small_packets_with_its_peers_gives_way() {
    let gives_way =
        owner_gives_way(|client, owner| client.fleet.world.network.drop_large_packets(owner));
    assert!(gives_way);
}

#[test]
fn nobody_gives_way_when_the_whole_network_drops_large_packets() {
    tell(
        |plan| plan.nodes = 5,
        async |client| {
            let (fleet, _) = (&client.fleet, create(client).await);
            if fleet.plan.sponsors > 0 {
                // Those that joined first choose their sponsors again.
                sleep(ms(5_000)).await;
            }
            let version = fleet.world.storage.roster().unwrap().version;
            fleet.addresses().for_each(|it| fleet.world.network.drop_large_packets(it));
            sleep(ms(60_000)).await;
            assert_eq!(fleet.world.storage.roster().unwrap().version, version);
            fleet.world.network.pass_large_packets();
        },
    );
}

#[test]
fn a_node_that_dropped_large_packets_returns_once_they_pass_and_no_other_ever_leaves() {
    tell(
        |_| {},
        async |client| {
            let (network, (owner, _)) = (&client.fleet.world.network, create(client).await);
            let unready = || Vec::from_iter((0..3).filter(|node| !is_ready(client, *node)));
            network.drop_large_packets(owner);
            sleep(ms(15_000)).await;
            for _ in 0..90 {
                assert_eq!(unready(), [owner]);
                sleep(ms(1_000)).await;
            }
            network.pass_large_packets();
            sleep(ms(40_000)).await;
            assert!(unready().is_empty());
        },
    );
}

/// Sponsors are chosen meanwhile, so the roster changes, but its members must not.
#[test]
fn a_fault_that_all_share_evicts_nobody_while_sponsors_change() {
    for is_bucket_slow in [true, false] {
        tell(
            |plan| (plan.nodes, plan.sponsors) = (5, 3),
            async |client| {
                let (world, _) = (&client.fleet.world, create(client).await);
                let members = || {
                    let roster = world.storage.roster().unwrap();
                    Vec::from_iter(roster.members.iter().map(|it| it.incarnation))
                };
                let before = members();
                if is_bucket_slow {
                    for latency_ms in [500..=1_200, 100..=200].into_iter().cycle().take(60) {
                        world.storage.set_weather(Weather::fair(latency_ms));
                        sleep(ms(10_000)).await;
                    }
                } else {
                    client.fleet.addresses().for_each(|it| world.network.drop_large_packets(it));
                    sleep(ms(60_000)).await;
                }
                assert_eq!(members(), before);
                world.network.pass_large_packets();
            },
        );
    }
}
