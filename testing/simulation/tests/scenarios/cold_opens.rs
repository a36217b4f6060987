//! What it costs to use a namespace that is idle or new, and that the shortcuts miss nothing.

use freshet_simulation::world::Request;
use freshet_storage::head::HeadSummary;
use freshet_storage::log::seal;
use freshet_storage::position::Epoch;

use super::*;

const ROUND_TRIP: Duration = ms(150);
const HEAD: &str = "heads/tenant";
const FLOOR: &str = "floors/tenant";

fn soon_idle(plan: &mut Plan) {
    (plan.sponsors, plan.weather) = (3, Weather::fair(150..=150));
    (plan.settings.idle_release, plan.settings.purge_within) = (ms(3_000), ms(86_400_000));
}

fn head(client: &Client) -> HeadSummary {
    HeadSummary::decode(&client.fleet.world.storage.read(HEAD).unwrap()).unwrap()
}

async fn await_release(client: &Client) {
    sleep(ms(20_000)).await;
    assert_eq!(head(client).owner, None);
}

/// Leaves `NAME` released and in no cache. Gives the node that remembers it.
async fn create_idle(client: &Client) -> usize {
    let (owner, _) = create(client).await;
    make_cold(client).await;
    owner
}

async fn make_cold(client: &Client) {
    await_release(client).await;
    let path = format!("/v1/namespaces/{NAME}/_debug/purge_cache");
    client.manage("GET", path, serde_json::Value::Null).await;
    await_release(client).await;
    client.fleet.world.storage.take_requests();
}

async fn round_trips(client: &Client, operation: Operation) -> u128 {
    let began = client.fleet.world.now();
    let attempt = client.try_once_under(Some(client.unique()), 0, NAME, operation, CALM_PATIENCE);
    assert!(matches!(attempt.await, Attempt::Answered(_)));
    (client.fleet.world.now() - began).as_millis() / ROUND_TRIP.as_millis()
}

fn take_requests(client: &Client) -> Vec<Request> {
    let mut requests = client.fleet.world.storage.take_requests();
    requests.retain(|it| it.key.contains(NAME));
    requests
}

/// Has another node than `away` do `operation`, and release the namespace again.
async fn behind_its_back(client: &Client, away: usize, operation: Operation) {
    let cluster = client.fleet.cluster(away).unwrap();
    cluster.set_weight(0).await;
    sleep(ms(2_000)).await;
    client.perform(NAME, operation).await;
    await_release(client).await;
    cluster.set_weight(1).await;
    sleep(ms(2_000)).await;
}

#[test]
fn a_single_query_to_a_remembered_head_waits_for_no_read_of_it_and_writes_nothing() {
    tell(soon_idle, async |client| {
        create_idle(client).await;
        for _ in 0..2 {
            assert_eq!(round_trips(client, READ).await, 1);
            await_release(client).await;
            assert!(take_requests(client).iter().all(|it| it.verb == Verb::Get));
        }
    });
}

#[test]
fn a_second_query_takes_the_claim_and_none_waits_for_more_than_a_round_trip() {
    tell(soon_idle, async |client| {
        let node = create_idle(client).await;
        for most in [1, 1, 1, 0] {
            assert!(round_trips(client, READ).await <= most);
        }
        sleep(ms(2_000)).await;
        assert_eq!(client.fleet.holders(NAME), [node]);
    });
}

#[test]
fn a_remembered_head_hides_no_write_or_deletion_that_another_node_has_made() {
    for change in [remove(1), Operation::Delete] {
        tell(soon_idle, async |client| {
            let node = create_idle(client).await;
            succeed(client, node, READ).await;
            behind_its_back(client, node, change.clone()).await;
            succeed(client, node, READ).await;
        });
    }
}

#[test]
fn a_remembered_head_is_not_believed_if_the_bucket_goes_back_to_it() {
    for keys in [&[HEAD][..], &[HEAD, FLOOR]] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            soon_idle(&mut plan);
            plan.settings.grace = ms(600_000);
            let client = &Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            let node = create_idle(client).await;
            let old = Vec::from_iter(keys.iter().map(|key| (key, world.storage.read(key))));
            behind_its_back(client, node, remove(1)).await;
            old.into_iter().for_each(|(key, body)| world.storage.overwrite_one(key, body));
            let (path, all) = (
                format!("/v2/namespaces/{NAME}/query"),
                serde_json::json!({"rank_by": ["id", "asc"], "top_k": 10}),
            );
            assert_eq!(client.status_of(node, "POST", path, all).await, 500);
        });
        told.unwrap();
    }
}

#[test]
fn a_remembered_head_is_not_believed_on_a_copy_of_the_bucket_that_still_has_it() {
    tell(soon_idle, async |client| {
        let (storage, node) = (&client.fleet.world.storage, create_idle(client).await);
        let copy = storage.copy();
        behind_its_back(client, node, remove(1)).await;
        storage.lead_to(node, copy);
        client.try_once(node, NAME, READ, ms(3_000)).await;
        client.fleet.kill(node);
        sleep(ms(1_000)).await;
        storage.lead_to(node, storage.objects.clone());
    });
}

#[test]
fn a_keyed_write_takes_two_round_trips_to_a_new_or_idle_namespace_and_a_deletion_four() {
    tell(soon_idle, async |client| {
        // The first change after the roster has changed may have to raise its floor.
        client.perform("other", upsert(client, [1], 0)).await;
        sleep(ms(5_000)).await;
        assert_eq!(round_trips(client, upsert(client, [1], 0)).await, 2);
        assert_eq!(round_trips(client, READ).await, 0);
        assert_eq!(round_trips(client, upsert(client, [2], 0)).await, 1);
        await_release(client).await;
        assert_eq!(round_trips(client, upsert(client, [3], 0)).await, 2);
        await_release(client).await;
        assert_eq!(round_trips(client, Operation::Delete).await, 4);
    });
}

#[test]
fn a_creation_that_only_the_log_has_is_listed_whichever_one_object_is_lost() {
    let slot = "namespaces/tenant/log/0000000001/000000000000";
    for lost in ["nothing", HEAD, FLOOR, "names/tenant", slot, &world::mirror_of(slot).unwrap()] {
        tell(soon_idle, async |client| {
            let world = &client.fleet.world;
            let held = Vec::from_iter(client.fleet.addresses().map(|it| world.hold_creations(it)));
            succeed(client, 0, upsert(client, 0..3, 0)).await;
            let owner = client.fleet.holders(NAME)[0];
            let other = (owner + 1) % 3;
            succeed(client, other, READ).await;
            assert!(!head(client).exists);
            let body = world.storage.read(lost);
            world.storage.overwrite_one(lost, None);
            succeed(client, other, Operation::Listed).await;
            world.storage.overwrite_one(lost, body);
            // Its successor's claim does not say that it exists either.
            client.fleet.kill(owner);
            client.try_once(other, NAME, READ, ms(3_000)).await;
            assert!(!head(client).exists && head(client).epoch > 1);
            succeed(client, other, Operation::Listed).await;
            drop(held);
        });
    }
}

#[test]
fn a_name_that_was_only_claimed_is_not_listed_though_rubbish_replaces_one_of_its_seals() {
    let slot = "namespaces/tenant/log/0000000001/000000000000";
    for spoilt in [slot, &world::mirror_of(slot).unwrap()] {
        tell(
            |plan| plan.sponsors = 3,
            async |client| {
                let storage = &client.fleet.world.storage;
                client.perform(NAME, remove(1)).await;
                let owner = client.fleet.holders(NAME)[0];
                client.fleet.kill(owner);
                // As a successor would, before its head says where the log ended.
                let other = (owner + 1) % 3;
                let bucket =
                    client.fleet.world.bucket(other, &client.fleet.computer(other).unwrap().host());
                let name = freshet_model::Name::new(NAME).unwrap();
                assert_eq!(seal(&bucket, &name, Epoch(1).start(), true).await, Ok(true));
                let seal = storage.read(spoilt).unwrap();
                storage.spoil(spoilt, Some(300));
                succeed(client, other, Operation::Listed).await;
                storage.overwrite_one(spoilt, Some(seal));
            },
        );
    }
}
