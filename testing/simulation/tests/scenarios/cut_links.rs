//! Links between members that are cut, while some other member still reaches both ends.

use super::*;

fn sever(client: &Client, one: usize, other: usize) -> [world::Cut; 2] {
    client.fleet.world.sever(Place::Process(one), Place::Process(other))
}

/// Each write has a key, since the router may first send it to a node that is trying to return.
async fn serves_all(client: &Client, node: usize, names: &[String]) -> bool {
    let write = async |name| {
        client.attempt(node, name, &upsert(client, [1], 0), Some(client.unique()), ms(10_000)).await
    };
    let attempts = join_all(names.iter().map(|name| write(name))).await;
    attempts.iter().all(|it| matches!(it, Attempt::Answered(_)))
}

#[test]
fn one_side_serves_every_namespace_when_only_indexers_reach_both() {
    for (nodes, indexers) in [(2, 1), (2, 4), (4, 2)] {
        let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (nodes, indexers);
        tell(adjust, async |client| {
            let names = Vec::from_iter((0..12).map(|number| format!("tenant-{number}")));
            join_all(names.iter().map(|name| client.perform(name, upsert(client, 0..3, 0)))).await;
            let version = || client.fleet.world.storage.roster().unwrap().version.0;
            let (before, half) = (version(), nodes / 2);
            let links = (0..half).flat_map(|one| (half..nodes).map(move |other| (one, other)));
            let _cuts = Vec::from_iter(links.map(|(one, other)| sever(client, one, other)));
            for _ in 0..4 {
                sleep(ms(20_000)).await;
                let served = join_all((0..nodes).map(|it| serves_all(client, it, &names))).await;
                assert!(served.contains(&true), "no node serves every namespace");
            }
            assert!(version() - before <= 40, "{} swaps of the roster", version() - before);
        });
    }
}

#[test]
fn a_cut_link_that_a_node_bridges_evicts_nobody_however_many_indexers_there_are() {
    let adjust = |plan: &mut Plan| plan.indexers = 12;
    tell(adjust, async |client| {
        let (owner, router) = create(client).await;
        let version = || client.fleet.world.storage.roster().unwrap().version;
        let (before, _cut) = (version(), sever(client, owner, router));
        client.perform(NAME, READ).await;
        sleep(ms(60_000)).await;
        assert_eq!(version(), before);
    });
}
