//! A process that is alone may be its own sponsor, and is then replaced only once it has ended.

use freshet_cluster::Role;

use super::other_stores::is_answered;
use super::*;

fn alone(plan: &mut Plan) {
    (plan.nodes, plan.indexers, plan.sponsors, plan.vouches_when_alone) = (1, 0, 3, true);
}

async fn create_and_settle(client: &Client) {
    create(client).await;
    sleep(ms(5_000)).await;
    succeed(client, 0, READ).await;
}

async fn waits_for_bucket(client: &Client) -> bool {
    let began = client.fleet.world.now();
    succeed(client, 0, READ).await;
    client.fleet.world.now() - began >= ms(100)
}

fn add_node(client: &Client) -> usize {
    let address = client.fleet.add(Role::Node);
    client.fleet.start(address);
    address
}

#[test]
fn a_lone_node_waits_for_the_bucket_unless_it_may_vouch_for_itself() {
    for may_vouch in [false, true] {
        let adjust = |plan: &mut Plan| {
            alone(plan);
            plan.vouches_when_alone = may_vouch;
        };
        tell(adjust, async |client| {
            create_and_settle(client).await;
            assert_eq!(waits_for_bucket(client).await, !may_vouch);
        });
    }
}

#[test]
fn a_lone_node_answers_nothing_once_its_roster_is_a_second_old() {
    tell(alone, async |client| {
        create_and_settle(client).await;
        let _outage = client.fleet.world.sever(Place::Processes, Place::Bucket);
        assert!(is_answered(&client.try_once(0, NAME, READ, ms(50)).await));
        sleep(ms(1_000)).await;
        assert!(!is_answered(&client.try_once(0, NAME, READ, ms(5_000)).await));
    });
}

#[test]
fn a_second_process_takes_over_the_vouching_and_then_fences_the_first_by_its_word() {
    tell(alone, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        create_and_settle(client).await;
        let second = add_node(client);
        sleep(ms(5_000)).await;
        assert_eq!(world.sponsors_of(0), Some((vec![second], 1)));
        let frozen = fleet.computer(0).unwrap().freeze();
        sleep(ms(5_000)).await;
        succeed(client, second, remove(1)).await;
        drop(frozen);
        client.try_once(0, NAME, READ, ms(5_000)).await;
    });
}

#[test]
fn a_frozen_lone_node_is_not_replaced_until_it_has_heard_of_its_eviction() {
    tell(alone, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        create_and_settle(client).await;
        let (frozen, unaware) =
            (fleet.computer(0).unwrap().freeze(), world.sever(Place::Process(0), Place::Bucket));
        let second = add_node(client);
        sleep(ms(30_000)).await;
        assert_eq!(world.storage.roster().unwrap().unfenced().count(), 1);
        assert!(!is_answered(&client.try_once(second, NAME, remove(1), ms(20_000)).await));
        drop(frozen);
        assert!(is_answered(&client.try_once(0, NAME, READ, ms(50)).await));
        drop(unaware);
        fleet.await_fences().await;
        succeed(client, second, remove(1)).await;
    });
}

#[test]
fn a_lone_node_that_is_killed_is_replaced_on_evidence_and_one_that_stops_at_once() {
    tell(alone, async |client| {
        let fleet = &client.fleet;
        create_and_settle(client).await;
        fleet.replace_all().await;
        succeed(client, 0, remove(1)).await;
        sleep(ms(5_000)).await;
        assert!(!waits_for_bucket(client).await);
        fleet.stop(0).await;
        assert!(fleet.world.storage.roster().unwrap().sponsorships.is_empty());
        fleet.start(0);
        fleet.settle().await;
    });
}
