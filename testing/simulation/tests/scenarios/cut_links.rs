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

#[test]
fn a_copy_goes_around_a_cut_link_between_its_two_owners() {
    tell(copies::adjust, async |client| {
        let (owner, _) = create(client).await;
        let (name, node) = copies::choose_destination(client);
        let (_cut, copy) = (sever(client, owner, node), copies::copy());
        // Nothing shows that the link is cut until a call has been lost on it.
        let attempt = || client.attempt(node, &name, &copy, Some(copies::KEY), ms(30_000));
        let attempts = [attempt().await, attempt().await];
        assert_eq!(attempts[1], Attempt::Answered(Answer::Yes), "{attempts:?}");
        assert_eq!(client.fleet.holders(NAME), [owner]);
    });
}

#[test]
fn a_long_copy_keeps_its_hold_when_the_link_to_its_source_is_cut() {
    tell(copies::adjust, async |client| {
        let (stalled, stall) = copies::Stalled::begin(client, Some(copies::KEY)).await;
        let _cut = sever(client, client.fleet.holders(NAME)[0], stalled.node);
        stalled.churn().await;
        drop(stall);
        assert_eq!(stalled.finish(Some(copies::KEY)).await, stalled.rows);
    });
}

#[test]
fn jobs_go_around_a_cut_link_between_an_owner_and_an_indexer() {
    for (nodes, indexers) in [(3, 1), (3, 2), (1, 2)] {
        let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (nodes, indexers);
        tell(adjust, async |client| {
            let ((owner, _), world) = (create(client).await, &client.fleet.world);
            let _cut = sever(client, owner, nodes);
            let mut slow_rounds = 0;
            for round in 0..12 {
                client.perform(NAME, upsert(client, [round], round)).await;
                let began = world.now();
                client.await_index(NAME).await;
                slow_rounds += u32::from(world.now() - began > ms(10_000));
            }
            // Nothing shows that the link is cut until a job has been lost on it.
            assert!(slow_rounds <= 1, "{slow_rounds} rounds waited for a lost job");
        });
    }
}
