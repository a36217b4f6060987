//! A follower that probes the bucket is misled by nothing that a new owner would notice.

use super::*;

const FLOOR: &str = "floors/tenant";

/// Tells a story of an owner, and a follower that hears nothing from it. Nothing is indexed.
fn tell_of_deaf_follower(story: impl AsyncFn(&Client, usize, usize)) {
    for lease in [ms(0), ms(1_000)] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.indexers, plan.lease) = (0, lease);
            let client = Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            let (owner, follower) = create_with_follower(&client).await;
            let _deaf = world.hold_feed(follower);
            sleep(ms(5_000)).await;
            assert!(answers(&client, follower).await, "it answers while nothing is wrong");
            story(&client, owner, follower).await;
        });
        told.unwrap();
    }
}

async fn answers(client: &Client, follower: usize) -> bool {
    matches!(client.try_follower(follower, NAME, READ, ms(3_000)).await, Attempt::Answered(_))
}

#[test]
fn a_follower_notices_a_lost_entry_by_later_ones_though_the_floor_has_gone_back() {
    // If entries are in flight together, only one that follows them shows that the first was applied.
    for in_flight in [1, 5] {
        tell_of_deaf_follower(async |client, owner, follower| {
            let storage = &client.fleet.world.storage;
            let floor = storage.read(FLOOR);
            let write = async |id| {
                sleep(ms(id * 50)).await;
                succeed(client, owner, remove(id)).await;
            };
            join_all((0..in_flight).map(write)).await;
            succeed(client, owner, remove(10)).await;
            sleep(ms(2_000)).await;
            storage.overwrite(&slot(NAME, 1, 1), None);
            storage.overwrite(FLOOR, floor);
            assert!(!answers(client, follower).await, "deleted rows are returned");
        });
    }
}

/// A new owner reads 26 slots beyond an empty one, and a probe only one.
#[test]
#[should_panic(expected = "known bug lost_last_entry")]
fn so_it_does_two_lost_entries_in_a_row() {
    tell_of_deaf_follower(async |client, owner, follower| {
        let storage = &client.fleet.world.storage;
        let floor = storage.read(FLOOR);
        for id in 0..3 {
            succeed(client, owner, remove(id)).await;
        }
        sleep(ms(2_000)).await;
        (1..3).for_each(|place| storage.overwrite(&slot(NAME, 1, place), None));
        storage.overwrite(FLOOR, floor);
        assert!(!answers(client, follower).await, "known bug lost_last_entry: a stale answer");
    });
}

#[test]
fn one_false_404_for_an_entry_does_not_end_a_followers_log() {
    tell_of_deaf_follower(async |client, owner, follower| {
        succeed(client, owner, remove(1)).await;
        client.fleet.world.storage.lie_once(&slot(NAME, 1, 1), None);
        assert!(!answers(client, follower).await, "the deleted row is returned");
    });
}

#[test]
fn a_follower_notices_a_lost_seal_though_the_floor_has_gone_back() {
    tell_of_deaf_follower(async |client, owner, follower| {
        let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
        let (floor, third) = (storage.read(FLOOR), 3 - owner - follower);
        let _no_claims = fleet.world.hold_claims(follower);
        fleet.kill(owner);
        fleet.start(owner);
        fleet.settle().await;
        succeed(client, third, remove(1)).await;
        sleep(ms(2_000)).await;
        assert_eq!(fleet.followers(NAME), [follower]);
        storage.overwrite(&slot(NAME, 1, 1), None);
        storage.overwrite(FLOOR, floor);
        assert!(!answers(client, follower).await, "the deleted row is returned");
    });
}

#[test]
fn a_follower_answers_beside_an_entry_that_has_overtaken_the_one_before() {
    tell_of_deaf_follower(async |client, owner, follower| {
        let world = &client.fleet.world;
        let held = world.hold_append(owner, slot(NAME, 1, 1));
        for id in 0..3 {
            client.try_once(owner, NAME, remove(id), ms(400)).await;
        }
        assert!(world.storage.read(&slot(NAME, 1, 2)).is_some());
        assert!(answers(client, follower).await);
        drop(held);
    });
}

#[test]
fn a_follower_does_not_take_a_namespace_without_a_head_and_a_floor_for_absent() {
    tell(
        |_| {},
        async |client| {
            let (fleet, (owner, other)) = (&client.fleet, create(client).await);
            client.await_index(NAME).await;
            sleep(SWEEPING_TIME).await;
            let rig = Rig { world: fleet.world.clone(), fleet: fleet.clone() };
            let exact = ["heads/tenant", FLOOR].map(|key| (key, rig.replace(key, None)));
            let _deaf = fleet.world.hold_feed(other);
            fleet.follow(other, NAME, owner);
            for _ in 0..10 {
                sleep(ms(1_000)).await;
                assert!(!answers(client, other).await, "it is said not to exist");
            }
            exact.into_iter().for_each(|(key, body)| drop(rig.replace(key, body)));
        },
    );
}

/// A row is deleted, and the follower's endpoint then leads to a copy that was made `age` before that.
fn check_follower_on_a_copy(age: Duration, complaint: &str) {
    tell_of_deaf_follower(async |client, owner, follower| {
        let (world, storage) = (&client.fleet.world, &client.fleet.world.storage);
        let cut = age.is_zero().then(|| world.sever(Place::Process(follower), Place::Bucket));
        sleep(ms(200)).await;
        let copy = storage.copy();
        sleep(age).await;
        succeed(client, owner, remove(1)).await;
        storage.lead_to(follower, copy);
        drop(cut);
        assert!(!answers(client, follower).await, "{complaint}");
    });
}

#[test]
fn a_follower_that_is_led_to_an_old_copy_of_the_bucket_answers_nothing_from_it() {
    check_follower_on_a_copy(ms(3_000), "the deleted row is returned");
}

/// Each of its requests gets the reply that the original would give, had nobody written.
#[test]
#[should_panic(expected = "known bug endpoint_leads_to_copy")]
fn nor_from_a_copy_that_has_its_latest_pulse() {
    check_follower_on_a_copy(ms(0), "known bug endpoint_leads_to_copy: a stale answer");
}
