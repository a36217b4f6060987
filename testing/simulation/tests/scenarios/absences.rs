//! A sound node goes on after its pulse has stood still, whatever has become of its peers meanwhile.

use std::any::Any;

use super::*;

#[derive(Clone, Copy, Debug)]
enum Absence {
    Paused,
    Frozen,
    CutOff,
}

const ABSENCES: [Absence; 3] = [Absence::Paused, Absence::Frozen, Absence::CutOff];

impl Absence {
    /// It lasts until the result is dropped.
    fn begin(self, client: &Client, node: usize) -> Box<dyn Any> {
        let (world, computer) = (&client.fleet.world, client.fleet.computer(node).unwrap());
        match self {
            Self::Paused => Box::new(computer.pause()),
            Self::Frozen => Box::new(computer.freeze()),
            Self::CutOff => Box::new(world.sever(Place::Process(node), Place::Bucket)),
        }
    }
}

/// Tells a story of `nodes` nodes for each kind of absence. It is given the owner.
fn tell_of_absences(nodes: usize, story: impl AsyncFn(&Client, usize, Absence)) {
    for (absence, sponsors) in ABSENCES.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        for seed in 0..3 {
            let told = world::run(seed, async |world| {
                let mut plan = Plan::default();
                (plan.nodes, plan.indexers, plan.sponsors) = (nodes, 0, sponsors);
                let client = Client::new(Fleet::launch(&world, plan));
                client.fleet.settle().await;
                let (owner, _) = create(&client).await;
                story(&client, owner, absence).await;
            });
            told.unwrap_or_else(|why| {
                panic!("{absence:?}, {sponsors} sponsors, seed {seed}: {why}")
            });
        }
    }
}

/// Writes to names that any node may own, five times a second for 20 s. Gives those that were acknowledged.
async fn write_through(client: &Client, node: usize) -> Vec<String> {
    let write = async |step: u64| {
        sleep(ms(step * 200)).await;
        let (name, write) = (format!("other-{step}"), upsert(client, [1], step));
        let attempt = client.attempt(node, &name, &write, None, ms(5_000)).await;
        matches!(attempt, Attempt::Answered(_)).then_some(name)
    };
    join_all((0..100).map(write)).await.into_iter().flatten().collect()
}

#[test]
fn a_cluster_that_comes_back_on_its_own_store_goes_on() {
    for nodes in [1, 3] {
        tell_of_absences(nodes, async |client, owner, absence| {
            for absent in [vec![owner], client.fleet.addresses().collect()] {
                let away = Vec::from_iter(absent.iter().map(|it| absence.begin(client, *it)));
                sleep(ms(30_000)).await;
                drop(away);
                sleep(ms(10_000)).await;
                for node in client.fleet.addresses() {
                    assert_eq!(write_through(client, node).await.len(), 100);
                    assert!(client.fleet.node(node).unwrap().is_ready());
                }
            }
        });
    }
}

#[test]
fn a_node_that_comes_back_goes_on_if_its_peers_have_all_died_or_fallen_silent() {
    for is_silent in [false, true] {
        tell_of_absences(3, async |client, owner, absence| {
            let (fleet, away) = (&client.fleet, absence.begin(client, owner));
            sleep(ms(30_000)).await;
            let _cut =
                is_silent.then(|| fleet.world.sever(Place::Process(owner), Place::Processes));
            fleet.addresses().filter(|it| *it != owner).for_each(|it| fleet.kill(it));
            drop(away);
            sleep(ms(20_000)).await;
            succeed(client, owner, remove(1)).await;
        });
    }
}

/// The bucket is copied while the owner is away, and a successor then deletes a row. The owner comes back on the copy.
/// Says whether it answers a query or acknowledges a write there.
async fn serves_from_a_copy(
    client: &Client,
    owner: usize,
    absence: Absence,
    hears_peers: bool,
) -> bool {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    sleep(ms(8_000)).await;
    let away = absence.begin(client, owner);
    sleep(ms(250)).await;
    let copy = world.storage.copy();
    sleep(ms(5_000)).await;
    succeed(client, (owner + 1) % fleet.plan.nodes, remove(1)).await;
    world.storage.lead_to(owner, copy);
    let _cut = (!hears_peers).then(|| world.sever(Place::Process(owner), Place::Processes));
    drop(away);
    let send = async |step: u64| {
        sleep(ms(step * 100)).await;
        let operation = if step % 10 == 5 { remove(2) } else { READ };
        matches!(
            client.attempt(owner, NAME, &operation, None, ms(3_000)).await,
            Attempt::Answered(_)
        )
    };
    join_all((0..100).map(send)).await.contains(&true)
}

#[test]
fn a_node_that_comes_back_on_a_copy_serves_nothing_while_its_peers_know_of_its_eviction() {
    tell_of_absences(3, async |client, owner, absence| {
        // With no clock and no sponsors, nothing makes it doubt the roster until a peer's next ping.
        if !matches!(absence, Absence::Frozen) || client.fleet.plan.sponsors > 0 {
            assert!(!serves_from_a_copy(client, owner, absence, true).await);
        }
    });
}

#[test]
#[should_panic(expected = "known bug stale_query_during_inquiry")]
fn a_node_that_comes_back_on_a_copy_serves_nothing_though_its_peers_are_silent() {
    tell_of_absences(3, async |client, owner, absence| {
        let serves = serves_from_a_copy(client, owner, absence, false).await;
        assert!(!serves, "known bug stale_query_during_inquiry");
    });
}

/// The misled node has its latest pulse in the copy, so it goes on there, and may change that roster.
#[test]
fn a_node_that_is_led_to_a_copy_in_an_outage_stops_no_other() {
    for nodes in [2, 3, 5] {
        tell_of_absences(nodes, async |client, misled, absence| {
            let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
            let others = || fleet.addresses().filter(|it| *it != misled);
            let away = Vec::from_iter(fleet.addresses().map(|it| absence.begin(client, it)));
            sleep(ms(5_000)).await;
            storage.lead_to(misled, storage.copy());
            drop(away);
            sleep(ms(15_000)).await;
            // Nor does it when one of them is paused later.
            let away = Absence::Paused.begin(client, others().next().unwrap());
            sleep(ms(1_500)).await;
            drop(away);
            sleep(ms(15_000)).await;
            assert!(others().all(|node| fleet.node(node).unwrap().is_ready()));
            fleet.kill(misled);
            sleep(ms(30_000)).await;
            assert!(others().all(|node| fleet.node(node).unwrap().is_ready()));
        });
    }
}

#[test]
fn two_nodes_that_are_led_to_a_copy_in_an_outage_do_not_stop_the_third() {
    tell_of_absences(3, async |client, _, absence| {
        let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
        let [first, second, sound] = [0, 1, 2].map(|it| absence.begin(client, it));
        sleep(ms(5_000)).await;
        let copy = storage.copy();
        (0..2).for_each(|misled| storage.lead_to(misled, copy.clone()));
        drop((first, second));
        sleep(ms(1_000)).await;
        drop(sound);
        sleep(ms(15_000)).await;
        (0..2).for_each(|misled| fleet.kill(misled));
        sleep(ms(30_000)).await;
        assert!(fleet.node(2).unwrap().is_ready());
    });
}

/// The others then hear of a newer roster than their own.
#[test]
fn a_node_that_is_the_first_to_change_the_roster_of_a_copy_stops_no_other() {
    tell_of_absences(3, async |client, misled, absence| {
        let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
        let away = [0, 1, 2].map(|it| absence.begin(client, it));
        sleep(ms(5_000)).await;
        storage.lead_to(misled, storage.copy());
        drop(away);
        fleet.stop(misled).await;
        sleep(ms(45_000)).await;
        let sound = fleet.node((misled + 1) % 3).unwrap();
        assert!(sound.is_ready());
    });
}

#[test]
fn a_node_that_is_paused_again_and_again_still_answers_queries() {
    let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers) = (1, 1);
    tell(adjust, async |client| {
        create(client).await;
        let pauses = async {
            for _ in 0..30 {
                let away = Absence::Paused.begin(client, 0);
                sleep(ms(1_200)).await;
                drop(away);
                sleep(ms(400)).await;
            }
        };
        let query = async |step: u64| {
            sleep(ms(step * 500)).await;
            client.attempt(0, NAME, &READ, None, ms(8_000)).await
        };
        for attempt in futures::join!(join_all((0..60).map(query)), pauses).0 {
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        }
    });
}

/// Its pings then speak of a version that the original may never reach.
#[test]
fn a_node_that_changes_the_roster_of_a_copy_and_runs_on_stops_no_other() {
    plant_named_bug();
    for seed in 0..8 {
        let told = world::run(seed, async |world| {
            let mut plan = Plan::default();
            plan.sponsors = 0;
            let client = &Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            let (fleet, (sound, misled)) = (&client.fleet, create(client).await);
            // Its pulse stands still first, so that the copy has the latest.
            let away = world.sever(Place::Processes, Place::Bucket);
            sleep(ms(5_000)).await;
            world.storage.lead_to(misled, world.storage.copy());
            drop(away);
            sleep(ms(5_000)).await;
            let (host, cluster) = (fleet.computer(misled).unwrap().host(), fleet.cluster(misled));
            let cluster = cluster.unwrap();
            let change = async move {
                cluster.set_weight(2).await;
                cluster.view().roster.version
            };
            assert!(host.spawn(change).await > world.storage.roster().unwrap().version);
            sleep(ms(5_000)).await;
            succeed(client, sound, remove(1)).await;
            succeed(client, sound, READ).await;
        });
        told.unwrap_or_else(|reason| panic!("seed {seed}: {reason}"));
    }
}
