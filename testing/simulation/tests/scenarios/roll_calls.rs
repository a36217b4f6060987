//! What a query waits for, with sponsors and without.

use freshet_cluster::{ROSTER_FLOOR_KEY, ROSTER_KEY};
use freshet_model::Name;
use freshet_namespace::Call;

use super::*;

/// Less than any request to the bucket takes.
const BETWEEN_PEERS: Duration = ms(99);

fn nodes_and_sponsors(plan: &mut Plan, nodes: usize, sponsors: usize) {
    (plan.nodes, plan.sponsors) = (nodes, sponsors);
}

fn with_sponsors(plan: &mut Plan) {
    nodes_and_sponsors(plan, 4, 3);
}

async fn await_sponsors(fleet: &Fleet) {
    let has_them = |node: &usize| fleet.cluster(*node).is_some_and(|it| it.has_sponsors());
    let all_have = || fleet.node_addresses().iter().all(has_them);
    fleet.world.wait_for(ms(30_000), all_have).await.unwrap();
    // Those that joined first choose again.
    sleep(ms(5_000)).await;
}

/// The slowest of the reads that `node` gets for three seconds.
async fn slowest_read(client: &Client, node: usize, name: &str) -> Duration {
    let world = &client.fleet.world;
    let (end, mut slowest) = (world.now() + ms(3_000), Duration::ZERO);
    while world.now() < end {
        let began = world.now();
        let attempt = client.try_once(node, name, READ, CALM_PATIENCE).await;
        assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        slowest = slowest.max(world.now() - began);
        sleep(ms(50)).await;
    }
    slowest
}

#[test]
fn queries_add_no_reads_of_the_roster_on_4_64_or_256_nodes() {
    for nodes in [4, 64, 256] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            nodes_and_sponsors(&mut plan, nodes, 3);
            let client = Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            let names = Vec::from_iter((0..nodes).map(|number| format!("tenant-{number}")));
            join_all(names.iter().map(|it| client.perform(it, upsert(&client, 0..3, 0)))).await;
            await_sponsors(&client.fleet).await;

            world.storage.take_requests();
            let began = world.now();
            let read = |name| slowest_read(&client, client.fleet.holders(name)[0], name);
            let slowest = join_all(names.iter().map(|it| read(it))).await.into_iter().max();
            assert!(slowest.unwrap() <= BETWEEN_PEERS, "{slowest:?}");
            let (requests, elapsed) = (world.storage.take_requests(), world.now() - began);
            for (key, period_ms) in [(ROSTER_KEY, 200), (ROSTER_FLOOR_KEY, 600)] {
                let reads = requests.iter().filter(|it| it.key == key).count();
                let periods = elapsed.as_millis() as usize / period_ms + 1;
                assert!(reads <= periods * (nodes + 1), "{reads} of {key} in {periods} periods");
            }
            client.check();
        });
        told.unwrap_or_else(|reason| panic!("{nodes} nodes: {reason}"));
    }
}

#[test]
fn writes_on_every_one_of_128_nodes_leave_most_of_the_rosters_key_free() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        nodes_and_sponsors(&mut plan, 128, 3);
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let write = async |number: usize, times| {
            for _ in 0..times {
                client.perform(&format!("tenant-{number}"), upsert(&client, 0..1, 0)).await;
            }
        };
        join_all((0..512).map(|it| write(it, 1))).await;
        world.storage.take_requests();
        let began = world.now();
        join_all((0..512).map(|it| write(it, 4))).await;
        let mut reads = world.storage.take_requests();
        reads.retain(|it| it.key == ROSTER_KEY && (ms(300)..ms(1_300)).contains(&(it.at - began)));
        assert!(reads.len() <= 2_000 + 128, "{} in a second", reads.len());
    });
    told.unwrap();
}

#[test]
fn no_query_waits_for_the_bucket_when_one_sponsor_is_paused_killed_or_stopped() {
    for (place, mishap) in (0..3).flat_map(|place| (0..3).map(move |it| (place, it))) {
        tell(with_sponsors, async |client| {
            let (fleet, (owner, _)) = (&client.fleet, create(client).await);
            await_sponsors(fleet).await;
            let sponsor = fleet.world.sponsors_of(owner).unwrap().0[place];
            let _paused = (mishap == 0).then(|| fleet.computer(sponsor).unwrap().pause());
            let end = async {
                match mishap {
                    1 => fleet.kill(sponsor),
                    2 => fleet.stop(sponsor).await,
                    _ => {}
                }
            };
            let (slowest, ()) = tokio::join!(slowest_read(client, owner, NAME), end);
            assert!(slowest <= BETWEEN_PEERS, "{slowest:?}");
        });
    }
}

/// The other two keep joining, and being evicted.
#[test]
fn two_nodes_that_won_a_split_keep_each_other_as_sponsors() {
    tell(
        |plan| nodes_and_sponsors(plan, 3, 3),
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            create(client).await;
            await_sponsors(fleet).await;
            let _split = [2, INDEXER].map(|it| world.sever(Place::Process(it), Place::Processes));
            let is_paired = |node: usize| world.sponsors_of(node) == Some((vec![1 - node], 1));
            let are_paired = || is_paired(0) && is_paired(1);
            world.wait_for(ms(30_000), are_paired).await.unwrap();
            assert_eq!(world.wait_for(ms(60_000), || !are_paired()).await, None);
        },
    );
}

#[test]
fn an_owner_answers_while_its_handovers_swap_is_in_flight() {
    tell(with_sponsors, async |client| {
        let (fleet, world, (owner, _)) = (&client.fleet, &client.fleet.world, create(client).await);
        await_sponsors(fleet).await;
        slowest_read(client, owner, NAME).await;
        let swap = world.hold_handovers(owner);
        world.storage.take_requests();
        fleet.cluster(owner).unwrap().set_weight(0).await;
        let is_swap = |it: &world::Request| it.verb == Verb::Put && it.key.starts_with("heads/");
        let is_sent = || world.storage.take_requests().iter().any(is_swap);
        world.wait_for(ms(5_000), is_sent).await.unwrap();
        assert!(slowest_read(client, owner, NAME).await <= BETWEEN_PEERS);
        drop(swap);
        client.perform(NAME, remove(1)).await;
        assert_ne!(fleet.holders(NAME), [owner]);
    });
}

#[test]
fn an_owner_that_has_not_heard_of_its_handovers_swap_stops_once_its_successor_serves() {
    tell(with_sponsors, async |client| {
        let (fleet, world, (owner, _)) = (&client.fleet, &client.fleet.world, create(client).await);
        await_sponsors(fleet).await;
        slowest_read(client, owner, NAME).await;
        let _news = world.hide_handovers(owner);
        world.storage.take_requests();
        fleet.cluster(owner).unwrap().set_weight(0).await;
        let is_swap = |it: &world::Request| it.verb == Verb::Put && it.key.starts_with("heads/");
        let is_sent = || world.storage.take_requests().iter().any(is_swap);
        world.wait_for(ms(5_000), is_sent).await.unwrap();
        sleep(ms(300)).await;

        // Routers keep to the old owner, so the successor is made to look at the head.
        let successor = world.network.last_successor().unwrap();
        let (node, host) =
            (fleet.node(successor).unwrap(), fleet.computer(successor).unwrap().host());
        let call = Call {
            payer: None,
            name: Name::new(NAME).unwrap(),
            arrived: host.now(),
            deadline: host.now() + ms(5_000),
            may_claim: true,
            held_bytes: 0,
            ticket: None,
            presence: None,
            text: Default::default(),
        };
        assert!(host.spawn(async move { node.namespaces().metadata(&call).await.is_ok() }).await);
        succeed(client, successor, remove(1)).await;
        // It may refuse. The check of the history fails an answer that still has the row.
        client.try_once(owner, NAME, READ, ms(1_000)).await;
    });
}

#[test]
fn an_unfenced_owners_namespace_takes_no_writes_but_answers_what_is_not_in_doubt() {
    tell(
        |plan| nodes_and_sponsors(plan, 5, 3),
        async |client| {
            let (fleet, world, (owner, _)) =
                (&client.fleet, &client.fleet.world, create(client).await);
            client.await_index(NAME).await;
            await_sponsors(fleet).await;
            let lost = [&[owner], &world.sponsors_of(owner).unwrap().0[..2]].concat();
            lost.iter().for_each(|it| fleet.vanish(*it));
            let survivor = (0..5).find(|it| !lost.contains(it)).unwrap();
            sleep(ms(10_000)).await;

            succeed(client, survivor, READ).await;
            let write = client.try_once(survivor, NAME, remove(1), CALM_PATIENCE).await;
            assert!(matches!(write, Attempt::Refused(503)), "{write:?}");
            succeed(client, survivor, READ).await;
            sleep(ms(70_000)).await;
            assert!(fleet.followers(NAME).is_empty(), "an idle follower was kept");

            succeed(client, survivor, READ).await;
            world.fence_the_vanished().await;
            succeed(client, survivor, remove(1)).await;
            succeed(client, survivor, READ).await;
        },
    );
}

/// The handler restarts a search that turns out to be too long for its thread.
#[test]
fn a_query_that_is_restarted_waits_for_no_second_proof() {
    tell(
        |plan| nodes_and_sponsors(plan, 3, 0),
        async |client| {
            let (fleet, (owner, _)) = (&client.fleet, create(client).await);
            let (node, host) = (fleet.node(owner).unwrap(), fleet.computer(owner).unwrap().host());
            let (query, _) = freshet_api::parse_query(br#"{"top_k": 3}"#).unwrap();
            let runs = host.clone().spawn(async move {
                let call = Call {
                    payer: None,
                    name: Name::new(NAME).unwrap(),
                    arrived: host.now(),
                    presence: None,
                    text: Default::default(),
                    ticket: Some(node.cluster().draw_ticket()),
                    deadline: host.now() + CALM_PATIENCE,
                    may_claim: false,
                    held_bytes: 0,
                };
                node.namespaces().query(&call, &query).await.unwrap();
                let proved = host.now();
                node.namespaces().query(&call, &query).await.unwrap();
                (proved - call.arrived, host.now() - proved)
            });
            let (first, second) = runs.await;
            assert!(first > BETWEEN_PEERS && second <= BETWEEN_PEERS, "{first:?}, {second:?}");
        },
    );
}

#[test]
fn a_followers_query_that_is_restarted_asks_no_second_question_but_a_later_query_does() {
    tell(
        |plan| nodes_and_sponsors(plan, 3, 0),
        async |client| {
            let (fleet, (owner, _)) = (&client.fleet, create(client).await);
            let (follower, name) = ((owner + 1) % 3, Name::new(NAME).unwrap());
            let (node, host) =
                (fleet.node(follower).unwrap(), fleet.computer(follower).unwrap().host());
            fleet.follow(follower, NAME, owner);
            let is_ready = || node.namespaces().is_ready_follower(&name);
            fleet.world.wait_for(ms(5_000), is_ready).await.unwrap();
            let (query, _) = freshet_api::parse_query(br#"{"top_k": 3}"#).unwrap();
            let runs = host.clone().spawn(async move {
                let (mut arrived, mut waits) = (host.now(), Vec::new());
                for is_restart in [false, true, false] {
                    arrived = if is_restart { arrived } else { host.now() };
                    // The simulated clock stands still while a query is parsed.
                    host.sleep(ms(1)).await;
                    let began = host.now();
                    let call = Call {
                        payer: None,
                        name: name.clone(),
                        arrived,
                        presence: None,
                        text: Default::default(),
                        ticket: None,
                        deadline: began + CALM_PATIENCE,
                        may_claim: false,
                        held_bytes: 0,
                    };
                    node.namespaces().query_follower(&call, &query).await.unwrap();
                    waits.push(host.now() - began > BETWEEN_PEERS);
                }
                waits
            });
            assert_eq!(runs.await, [true, false, true]);
        },
    );
}

#[test]
fn a_slow_store_gets_no_more_reads_of_the_roster_than_an_idle_node_makes() {
    tell(
        |plan| nodes_and_sponsors(plan, 1, 0),
        async |client| {
            let (world, (owner, _)) = (&client.fleet.world, create(client).await);
            world.storage.set_weather(world::Weather::fair(1_500..=1_600));
            sleep(ms(5_000)).await;
            world.storage.take_requests();
            let began = world.now();
            slowest_read(client, owner, NAME).await;
            let mut reads = world.storage.take_requests();
            reads.retain(|it| it.from == owner && it.key == ROSTER_KEY);
            let periods = (world.now() - began).as_millis() as usize / 200 + 1;
            assert!(reads.len() <= periods, "{} in {periods} periods", reads.len());
        },
    );
}
