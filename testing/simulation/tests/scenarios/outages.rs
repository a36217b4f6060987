//! Cached namespaces answer while the bucket is slow or gone, and none is stale when only some processes lose it.

use std::cell::Cell;

use freshet_cluster::Role;

use super::other_stores::is_answered;
use super::spreading::create_pinned;
use super::*;

/// Less than any request to the bucket takes.
const BETWEEN_PEERS: Duration = ms(99);

fn with_sponsors(plan: &mut Plan) {
    plan.sponsors = 3;
}

/// An owner and two of its sponsors are exactly half of these.
fn six_processes(plan: &mut Plan) {
    (plan.nodes, plan.indexers, plan.sponsors) = (6, 0, 3);
}

/// Reads through each node in turn, `gap` apart, for this `time`. Every node must be ready, and every answer quick.
async fn expect_quick_answers(client: &Client, time: Duration, gap: Duration) {
    let (fleet, end) = (&client.fleet, client.fleet.world.now() + time);
    for node in fleet.node_addresses().into_iter().cycle().take_while(|_| fleet.world.now() < end) {
        let attempt = client.try_once(node, NAME, READ, BETWEEN_PEERS).await;
        assert!(is_answered(&attempt), "{attempt:?}, {:?} before the end", end - fleet.world.now());
        assert!(fleet.node(node).unwrap().is_ready());
        sleep(gap).await;
    }
}

/// Creates the namespace, and waits until no node wants other sponsors.
async fn create_and_settle(client: &Client) -> (usize, usize) {
    let nodes = create(client).await;
    sleep(ms(8_000)).await;
    nodes
}

/// The bucket goes away under a write and a fold, and comes back after this `time`.
async fn outlast(client: &Client, node: usize, time: Duration, gap: Duration) {
    let world = &client.fleet.world;
    succeed(client, node, remove(1)).await;
    let outage = async {
        sleep(world.dice.millis(0..=300)).await;
        let _outage = world.sever(Place::Processes, Place::Bucket);
        expect_quick_answers(client, time, gap).await;
        assert_eq!(client.try_once(node, NAME, remove(3), ms(99)).await, Attempt::Refused(503));
    };
    tokio::join!(client.try_once(node, NAME, remove(2), ms(1_000)), outage);
    let ended = world.now();
    let write = async {
        client.perform(NAME, remove(4)).await;
        assert!(world.now() < ended + ms(5_000), "writes resumed after {:?}", world.now() - ended);
    };
    tokio::join!(write, expect_quick_answers(client, ms(5_000), ms(20)));
}

#[test]
fn a_cached_namespace_answers_through_every_node_before_in_and_after_an_outage() {
    tell(with_sponsors, async |client| {
        let (_, other) = create_and_settle(client).await;
        outlast(client, other, ms(10_000), ms(20)).await;
    });
}

/// That is longer than a write is tried for, a namespace stays open, and sponsors used to be kept.
#[test]
fn an_outage_of_half_an_hour_closes_no_namespace_however_seldom_it_is_asked_for() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.sponsors, plan.settings.idle_release) = (3, ms(400_000));
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let (_, other) = create_and_settle(&client).await;
        sleep(ms(360_000)).await;
        expect_quick_answers(&client, ms(100), ms(0)).await;
        outlast(&client, other, ms(1_800_000), ms(450_000)).await;
        client.check();
    });
    told.unwrap();
}

/// The entry is in the log when the bucket goes away, and no note of changed names covers it.
#[test]
fn an_outage_that_holds_up_a_change_note_closes_no_namespace() {
    tell(with_sponsors, async |client| {
        let (world, (owner, _)) = (&client.fleet.world, create_and_settle(client).await);
        succeed(client, owner, remove(1)).await;
        let no_notes = world.refuse_markers(owner);
        succeed(client, owner, remove(2)).await;
        sleep(ms(35_000)).await;
        assert_eq!(client.try_once(owner, NAME, remove(3), ms(1_000)).await, Attempt::Unknown);
        let outage = world.sever(Place::Processes, Place::Bucket);
        expect_quick_answers(client, ms(150_000), ms(5_000)).await;
        drop((no_notes, outage));
        client.perform(NAME, remove(4)).await;
    });
}

#[test]
fn followers_go_on_answering_in_an_outage() {
    tell(with_sponsors, async |client| {
        let (_, follower) = create_pinned(client).await;
        let _outage = client.fleet.world.sever(Place::Processes, Place::Bucket);
        for _ in 0..60 {
            sleep(ms(1_000)).await;
            let attempt = client.try_follower(follower, NAME, READ, BETWEEN_PEERS).await;
            assert!(is_answered(&attempt), "{attempt:?}");
        }
    });
}

#[test]
fn a_bucket_that_takes_seconds_slows_no_warm_query() {
    tell(with_sponsors, async |client| {
        let (storage, (_, other)) = (&client.fleet.world.storage, create_and_settle(client).await);
        storage.set_weather(Weather::fair(1_000..=2_000));
        let writes = async {
            for id in 0..4 {
                succeed(client, other, remove(id)).await;
            }
        };
        tokio::join!(writes, expect_quick_answers(client, ms(30_000), ms(50)));
        storage.set_weather(Weather::fair(100..=200));
    });
}

#[test]
fn the_end_of_an_outage_has_no_head_read() {
    tell(with_sponsors, async |client| {
        let world = &client.fleet.world;
        let names = Vec::from_iter((0..40).map(|number| format!("tenant-{number}")));
        join_all(names.iter().map(|it| client.perform(it, upsert(client, 0..3, 0)))).await;
        join_all(names.iter().map(|it| client.await_index(it))).await;
        sleep(ms(60_000)).await;
        let outage = world.sever(Place::Processes, Place::Bucket);
        sleep(ms(10_000)).await;
        world.storage.take_requests();
        drop(outage);
        for _ in 0..5 {
            sleep(ms(500)).await;
            join_all(names.iter().map(|it| client.perform(it, READ))).await;
        }
        let mut requests = world.storage.take_requests();
        requests.retain(|it| it.key.starts_with("heads/tenant"));
        assert_eq!(requests.len(), 0);
    });
}

#[test]
fn an_outage_stops_queries_if_death_is_presumed_or_the_newest_feature_is_off() {
    let presuming = |plan: &mut Plan| (plan.sponsors, plan.presumes_death) = (3, true);
    let older = |plan: &mut Plan| {
        (plan.sponsors, plan.features) = (3, features::BASELINE);
    };
    for (adjust, answers_for) in [(presuming as fn(&mut Plan), 1_500), (older, 500)] {
        tell(adjust, async |client| {
            let (owner, _) = create_and_settle(client).await;
            let _outage = client.fleet.world.sever(Place::Processes, Place::Bucket);
            expect_quick_answers(client, ms(answers_for), ms(50)).await;
            sleep(ms(500)).await;
            assert_eq!(client.try_once(owner, NAME, READ, ms(5_000)).await, Attempt::Refused(503));
            assert!(!client.fleet.node(owner).unwrap().is_ready());
        });
    }
}

#[test]
fn a_sponsor_may_die_in_an_outage() {
    tell(with_sponsors, async |client| {
        create_and_settle(client).await;
        let _outage = client.fleet.world.sever(Place::Processes, Place::Bucket);
        sleep(ms(5_000)).await;
        client.fleet.kill(INDEXER);
        expect_quick_answers(client, ms(10_000), ms(50)).await;
    });
}

/// The owner and two of its sponsors, and a node that is none of them.
async fn owner_with_quorum(client: &Client) -> (Vec<usize>, usize) {
    let (owner, _) = create_and_settle(client).await;
    let group = [&[owner], &client.fleet.world.sponsors_of(owner).unwrap().0[..2]].concat();
    let outsider = client.fleet.node_addresses().into_iter().find(|it| !group.contains(it));
    (group, outsider.unwrap())
}

/// Keeps asking `owner` until `write` has ended, and a little longer. The check of the history fails a stale answer.
async fn ask_around(client: &Client, owner: usize, write: impl Future) {
    let is_written = Cell::new(false);
    let ask = async {
        while !is_written.get() {
            client.try_once(owner, NAME, READ, ms(100)).await;
            sleep(ms(20)).await;
        }
    };
    let write = async {
        write.await;
        is_written.set(true);
        assert!(!is_answered(&client.try_once(owner, NAME, READ, ms(5_000)).await));
    };
    tokio::join!(ask, write);
    assert!(!client.fleet.node(owner).unwrap().is_ready());
}

/// The evicted sponsors are asked for their word. Of five processes they are even a majority.
#[test]
fn an_owner_that_loses_only_the_bucket_together_with_two_sponsors_is_replaced_unaided() {
    for nodes in [5, 7] {
        let adjust = |plan: &mut Plan| (plan.nodes, plan.indexers, plan.sponsors) = (nodes, 0, 3);
        tell(adjust, async |client| {
            let (world, (group, outsider)) = (&client.fleet.world, owner_with_quorum(client).await);
            let cut = |it: &usize| world.sever(Place::Process(*it), Place::Bucket);
            let _cuts = Vec::from_iter(group.iter().map(cut));
            group.iter().for_each(|it| world.evict(*it));
            sleep(ms(500)).await;
            let began = world.now();
            ask_around(client, group[0], async {
                succeed(client, outsider, remove(1)).await;
                assert!(world.now() < began + ms(5_000), "it took {:?}", world.now() - began);
            })
            .await;
        });
    }
}

#[test]
fn a_lone_node_that_has_given_its_word_vouches_for_itself_no_more() {
    let alone = |plan: &mut Plan| {
        (plan.nodes, plan.indexers, plan.sponsors, plan.vouches_when_alone) = (1, 0, 3, true);
        plan.weather = Weather::fair(2..=5);
    };
    tell(alone, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        create_and_settle(client).await;
        // To a clock that stands still, its last read of the roster stays recent.
        let frozen = fleet.computer(0).unwrap().freeze();
        let _cut = world.sever(Place::Process(0), Place::Roster);
        let second = fleet.add(Role::Node);
        fleet.start(second);
        sleep(ms(30_000)).await;
        drop(frozen);
        succeed(client, second, remove(1)).await;
        assert!(!is_answered(&client.try_once(0, NAME, READ, ms(100)).await));
    });
}

#[test]
fn a_wrong_fence_makes_no_answer_stale_while_half_of_the_members_read_the_roster() {
    tell(six_processes, async |client| {
        let (fleet, (group, outsider)) = (&client.fleet, owner_with_quorum(client).await);
        let (world, owner) = (&fleet.world, fleet.cluster(group[0]).unwrap().view().me.unwrap());
        let outside = fleet.addresses().filter(|it| !group.contains(it)).map(Place::Process);
        let places = Vec::from_iter(outside.chain([Place::Bucket]));
        let cut = |it: &usize| {
            Vec::from_iter(places.iter().map(|place| world.sever(Place::Process(*it), *place)))
        };
        let _cuts = Vec::from_iter(group.iter().map(cut));
        ask_around(client, group[0], async {
            let is_evicted = || world.storage.roster().unwrap().former_member(owner).is_some();
            world.wait_for(ms(20_000), is_evicted).await.unwrap();
            assert!(world.fence(&[owner]).await);
            succeed(client, outsider, remove(1)).await;
        })
        .await;
    });
}

#[test]
#[should_panic(expected = "known bug one_sponsor_ends_outage_queries")]
fn one_of_only_three_processes_may_die_in_an_outage() {
    tell(
        |plan| (plan.nodes, plan.indexers, plan.sponsors) = (2, 1, 3),
        async |client| {
            let (owner, _) = create_and_settle(client).await;
            let _outage = client.fleet.world.sever(Place::Processes, Place::Bucket);
            expect_quick_answers(client, ms(5_000), ms(50)).await;
            client.fleet.kill(client.fleet.plan.nodes);
            sleep(ms(5_000)).await;
            let attempt = client.try_once(owner, NAME, READ, CALM_PATIENCE).await;
            assert!(is_answered(&attempt), "known bug one_sponsor_ends_outage_queries");
        },
    );
}

#[test]
#[should_panic(expected = "known bug outage_has_exceptions")]
fn an_owner_that_pauses_in_an_outage_answers_again_afterwards() {
    tell(with_sponsors, async |client| {
        let (owner, _) = create_and_settle(client).await;
        let _outage = client.fleet.world.sever(Place::Processes, Place::Bucket);
        expect_quick_answers(client, ms(5_000), ms(50)).await;
        let pause = client.fleet.computer(owner).unwrap().pause();
        sleep(ms(5_000)).await;
        drop(pause);
        sleep(ms(10_000)).await;
        let attempt = client.try_once(owner, NAME, READ, CALM_PATIENCE).await;
        assert!(is_answered(&attempt), "known bug outage_has_exceptions");
    });
}
