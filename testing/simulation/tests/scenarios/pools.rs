//! Indexers beside nodes that they cannot reach, whether those are alive or dead.

use super::*;

const SHAPES: [(usize, usize); 4] = [(1, 1), (1, 2), (3, 2), (2, 6)];

fn incarnations(client: &Client) -> Vec<Option<freshet_cluster::Incarnation>> {
    let nodes = client.fleet.node_addresses().into_iter();
    nodes.map(|node| client.fleet.cluster(node).unwrap().view().me).collect()
}

/// Parts every node from every indexer with `part`, and expects the nodes to serve throughout.
fn nodes_outlast<Fault>(part: impl Fn(&Client, usize, usize) -> Fault) {
    for (nodes, indexers) in SHAPES {
        let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (nodes, indexers);
        tell(adjust, async |client| {
            // Of two that have no witness, the later to join gives way.
            client.fleet.stop(0).await;
            client.fleet.start(0);
            client.fleet.settle().await;
            client.perform(NAME, upsert(client, 0..20, 0)).await;
            sleep(ms(5_000)).await;
            let before = incarnations(client);
            let links =
                (0..nodes).flat_map(|it| (0..indexers).map(move |other| (it, nodes + other)));
            let faults = Vec::from_iter(links.map(|(node, indexer)| part(client, node, indexer)));
            for second in 0..60 {
                sleep(ms(1_000)).await;
                assert_eq!(incarnations(client), before, "a node was evicted");
                succeed(client, second % nodes, upsert(client, [1], 0)).await;
                succeed(client, second % nodes, READ).await;
            }
            drop(faults);
            client.fleet.settle().await;
        });
    }
}

#[test]
fn indexers_that_cannot_reach_the_nodes_evict_none() {
    nodes_outlast(|client, node, indexer| {
        client.fleet.world.sever(Place::Process(node), Place::Process(indexer))
    });
}

#[test]
fn indexers_that_a_firewall_refuses_evict_no_node() {
    nodes_outlast(|client, node, indexer| {
        let world = &client.fleet.world;
        [world.break_link(node, indexer), world.break_link(indexer, node)]
    });
}

/// A witness that is refused says so sooner than one that reaches the suspect.
#[test]
fn a_node_that_refuses_two_others_stays_while_a_third_reaches_it() {
    for indexers in [0, 2] {
        let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (4, indexers);
        tell(adjust, async |client| {
            sleep(ms(5_000)).await;
            let before = incarnations(client);
            let links = [(0, 1), (1, 0), (0, 2), (2, 0)];
            let _broken = links.map(|(from, to)| client.fleet.world.break_link(from, to));
            sleep(ms(60_000)).await;
            assert_eq!(incarnations(client), before, "a node was evicted");
        });
    }
}

#[test]
fn the_last_node_evicts_all_the_dead_ones_among_many_indexers() {
    let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (4, 12);
    tell(adjust, async |client| {
        sleep(ms(5_000)).await;
        (1..4).for_each(|node| client.fleet.kill(node));
        let took = client.fleet.settle().await;
        assert!(took < ms(5_000), "{took:?}");
    });
}

#[test]
fn a_node_of_another_name_takes_over_after_every_node_has_died() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            (0..3).for_each(|node| client.fleet.kill(node));
            sleep(ms(60_000)).await;
            let node = client.fleet.add(freshet_cluster::Role::Node);
            client.fleet.start(node);
            let took = client.fleet.settle().await;
            assert!(took < ms(10_000), "{took:?}");
            succeed(client, node, upsert(client, [1], 1)).await;
        },
    );
}

/// Splits two nodes and kills the winner. Gives how long the loser then takes to serve.
async fn time_to_replace_the_winner(client: &Client, heals: bool) -> Duration {
    client.perform(NAME, upsert(client, 0..20, 0)).await;
    sleep(ms(5_000)).await;
    let cut = client.fleet.world.sever(Place::Process(0), Place::Process(1));
    // By now the back-off is at its limit. The winner dies just as one begins.
    sleep(ms(60_000)).await;
    for members in [2, 1] {
        let wait = async {
            while incarnations(client).into_iter().flatten().count() != members {
                sleep(ms(100)).await;
            }
        };
        tokio::time::timeout(ms(30_000), wait).await.expect("the loser tries to return");
    }
    let loser = incarnations(client).iter().position(Option::is_none).unwrap();
    client.fleet.kill(1 - loser);
    let _cut = (!heals).then_some(cut);
    let took = client.fleet.settle().await;
    succeed(client, loser, upsert(client, [1], 1)).await;
    took
}

#[test]
fn the_loser_of_a_split_soon_serves_once_the_winner_has_died() {
    for (indexers, heals) in [(1, false), (2, true), (6, false)] {
        let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (2, indexers);
        tell(adjust, async |client| {
            let took = time_to_replace_the_winner(client, heals).await;
            assert!(took < ms(8_000), "{took:?}");
        });
    }
}

#[test]
fn the_loser_of_a_split_soon_serves_if_no_indexer_can_tell_it_of_the_winners_death() {
    let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (2, 0);
    tell(adjust, async |client| {
        let took = time_to_replace_the_winner(client, false).await;
        assert!(took < ms(8_000), "{took:?}");
    });
}

#[test]
fn a_node_does_not_follow_an_indexer_back_into_a_split() {
    let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (3, 1);
    tell(adjust, async |client| {
        sleep(ms(5_000)).await;
        let world = &client.fleet.world;
        let sever = |(one, other)| world.sever(Place::Process(one), Place::Process(other));
        let _split = [(0, 2), (0, 3), (1, 2), (1, 3)].map(sever);
        let version = || world.storage.roster().unwrap().version.0;
        let before = version();
        sleep(ms(120_000)).await;
        assert!(version() - before <= 40, "{} swaps of the roster", version() - before);
    });
}
