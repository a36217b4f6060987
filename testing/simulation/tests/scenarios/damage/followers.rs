//! A follower that probes the bucket is misled by nothing that a new owner would notice.

use freshet_governor::Gauge;

use freshet_simulation::{NOISY_BALLAST_ID, noise};

use super::*;

const FLOOR: &str = "floors/tenant";

/// Tells a story of an owner, and a follower that hears nothing from it. Nothing is indexed.
fn tell_of_deaf_follower(story: impl AsyncFn(&Client, usize, usize)) {
    tell_of_deaf_follower_with(&[0, 3], story);
}

fn tell_of_deaf_follower_with(sponsors: &[usize], story: impl AsyncFn(&Client, usize, usize)) {
    for &sponsors in sponsors {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.indexers, plan.sponsors) = (0, sponsors);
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

#[test]
fn a_follower_that_probes_asks_the_sponsors() {
    plant_named_bug();
    tell_of_deaf_follower_with(&[3], async |client, owner, follower| {
        let world = &client.fleet.world;
        let _held = world.hold_floor_swaps(owner, FLOOR);
        succeed(client, owner, remove(1)).await;
        world.storage.overwrite(&slot(NAME, 1, 1), None);
        assert!(!answers(client, follower).await, "the deleted row is returned");
    });
}

#[test]
fn a_follower_finds_the_last_entry_under_its_mirror_though_the_floor_has_gone_back() {
    plant_named_bug();
    tell_of_deaf_follower(async |client, owner, follower| {
        let storage = &client.fleet.world.storage;
        let floor = storage.read(FLOOR);
        succeed(client, owner, remove(1)).await;
        storage.overwrite_one(&slot(NAME, 1, 1), None);
        storage.overwrite(FLOOR, floor);
        assert!(!answers(client, follower).await, "the deleted row is returned");
    });
}

/// Rows are deleted one by one. The bucket then loses all those entries but the last, and the floor goes back.
async fn lose_a_run(client: &Client, owner: usize, length: u64, last: Operation) {
    let storage = &client.fleet.world.storage;
    let floor = storage.read(FLOOR);
    for id in 0..length {
        succeed(client, owner, remove(id)).await;
    }
    succeed(client, owner, last).await;
    (1..=length).for_each(|place| storage.overwrite(&slot(NAME, 1, place), None));
    storage.overwrite(FLOOR, floor);
}

#[test]
fn a_follower_notices_a_run_of_lost_entries() {
    // A peek does not read all of a large entry.
    for (length, last) in [(2, 19), (18, 19), (1, NOISY_BALLAST_ID), (2, NOISY_BALLAST_ID)] {
        tell_of_deaf_follower(async |client, owner, follower| {
            sleep(ms(2_000)).await;
            lose_a_run(client, owner, length, upsert(client, [last], 1)).await;
            for _ in 0..3 {
                assert!(!answers(client, follower).await, "deleted rows are returned");
            }
        });
    }
}

#[test]
fn even_if_they_were_written_and_lost_just_after_its_last_probe() {
    tell_of_deaf_follower(async |client, owner, follower| {
        client.fleet.world.storage.set_weather(Weather::fair(1..=1));
        sleep(ms(1_000)).await;
        assert!(answers(client, follower).await);
        lose_a_run(client, owner, 2, remove(19)).await;
        assert!(!answers(client, follower).await, "deleted rows are returned");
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

/// A successor deletes rows. The bucket then loses the `lost` slots, which leave its last entry, and the floor goes back.
fn check_loss_at_a_takeover(lost: &[(u32, u64)]) {
    tell_of_deaf_follower(async |client, owner, follower| {
        let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
        let (floor, third) = (storage.read(FLOOR), 3 - owner - follower);
        let _no_claims = fleet.world.hold_claims(follower);
        fleet.kill(owner);
        fleet.start(owner);
        fleet.settle().await;
        for id in 0..=lost.iter().filter(|(epoch, _)| *epoch == 2).count() as u64 {
            succeed(client, third, remove(1 + id)).await;
        }
        sleep(ms(2_000)).await;
        assert_eq!(fleet.followers(NAME), [follower]);
        lost.iter().for_each(|&(epoch, place)| storage.overwrite(&slot(NAME, epoch, place), None));
        storage.overwrite(FLOOR, floor);
        assert!(!answers(client, follower).await, "the deleted row is returned");
    });
}

#[test]
fn a_follower_notices_a_lost_seal_though_the_floor_has_gone_back() {
    check_loss_at_a_takeover(&[(1, 1)]);
}

#[test]
fn a_follower_notices_the_loss_of_a_successors_first_entries() {
    check_loss_at_a_takeover(&[(2, 0)]);
    check_loss_at_a_takeover(&[(2, 0), (2, 1)]);
    check_loss_at_a_takeover(&[(1, 1), (2, 0)]);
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

/// Whether a follower with `memory_bytes` to spare answers beside an entry of 6 MB that leaves the answer
/// as it is. If that `has_overtaken` another, only a look ahead reads it. Otherwise it is in doubt.
async fn answers_beside_a_large_entry(
    client: &Client,
    (owner, follower): (usize, usize),
    has_overtaken: bool,
    memory_bytes: u64,
) -> bool {
    let world = &client.fleet.world;
    succeed(client, owner, upsert(client, [BALLAST_ID], 1)).await;
    succeed(client, owner, remove(0)).await;
    for _ in 0..3 {
        answers(client, follower).await;
        sleep(ms(1_000)).await;
    }
    client.fleet.node(follower).unwrap().namespaces().memory().set_gauge(Gauge {
        resident_bytes: || Some(0),
        crowded_limit_bytes: memory_bytes,
        limit_bytes: memory_bytes,
    });
    let _held = has_overtaken.then(|| world.hold_append(owner, slot(NAME, 1, 3)));
    client.try_once(owner, NAME, remove(1), ms(1_000)).await;
    let patch = json!({"patch_rows": [{"id": BALLAST_ID, "ballast": noise(6_000_000)}]});
    let write = client.status_of(owner, "POST", format!("/v2/namespaces/{NAME}"), patch);
    let _ = tokio::time::timeout(ms(1_000), write).await;
    assert!(world.storage.read(&slot(NAME, 1, 4)).unwrap().len() > 6_000_000);
    let query = Operation::Read(Query::Among(vec![5]));
    matches!(client.try_follower(follower, NAME, query, ms(3_000)).await, Attempt::Answered(_))
}

fn check_memory_for_a_probe(has_overtaken: bool) {
    for (memory_bytes, fits) in [(1 << 30, true), (4 << 20, false)] {
        tell_of_deaf_follower(async |client, owner, follower| {
            let nodes = (owner, follower);
            let answers = answers_beside_a_large_entry(client, nodes, has_overtaken, memory_bytes);
            assert_eq!(answers.await, fits, "with {memory_bytes} bytes to spare");
        });
    }
}

#[test]
fn a_look_ahead_reads_no_entry_for_which_its_node_has_no_memory() {
    check_memory_for_a_probe(true);
}

#[test]
fn a_probe_loads_no_entry_in_doubt_for_which_its_node_has_no_memory() {
    check_memory_for_a_probe(false);
}

#[test]
fn a_deaf_follower_answers_from_no_entry_for_which_its_node_has_no_memory() {
    for (limit_bytes, complaint) in [(1 << 30, "it has room"), (4 << 20, "it has none")] {
        tell_of_deaf_follower(async |client, owner, follower| {
            succeed(client, owner, upsert(client, [BALLAST_ID], 1)).await;
            let gauge =
                Gauge { resident_bytes: || Some(0), crowded_limit_bytes: limit_bytes, limit_bytes };
            client.fleet.node(follower).unwrap().namespaces().memory().set_gauge(gauge);
            let patch =
                json!({"patch_rows": [{"id": BALLAST_ID, "ballast": "-".repeat(6_000_000)}]});
            let status = client.status_of(owner, "POST", format!("/v2/namespaces/{NAME}"), patch);
            assert_eq!(status.await, 200);
            let mut has_answered = false;
            for _ in 0..5 {
                let query = Operation::Read(Query::Among(vec![5]));
                let attempt = client.try_follower(follower, NAME, query, ms(3_000)).await;
                has_answered |= matches!(attempt, Attempt::Answered(_));
                sleep(ms(1_000)).await;
            }
            assert_eq!(has_answered, limit_bytes > 6_000_000, "{complaint}");
        });
    }
}

#[test]
fn a_gap_that_a_paused_owner_left_costs_a_probe_no_round_trip() {
    // Without sponsors the owner gets 300 ms first.
    for (sponsors, limit) in [(3, ms(460)), (0, ms(720))] {
        tell(
            |plan| (plan.sponsors, plan.settings.grace, plan.indexers) = (sponsors, ms(30_000), 0),
            async |client| {
                let (world, (owner, follower)) =
                    (&client.fleet.world, create_with_follower(client).await);
                let _held = world.hold_append(owner, slot(NAME, 1, 1));
                for id in 0..4 {
                    client.try_once(owner, NAME, remove(id), ms(250)).await;
                }
                assert!(world.storage.read(&slot(NAME, 1, 3)).is_some());
                let _pause = client.fleet.computer(owner).unwrap().pause();
                let began = world.now();
                assert!(answers(client, follower).await);
                assert!(world.now() - began < limit, "it took {:?}", world.now() - began);
            },
        );
    }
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
fn check_follower_on_a_copy(age: Duration, sponsors: &[usize], complaint: &str) {
    tell_of_deaf_follower_with(sponsors, async |client, owner, follower| {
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
    check_follower_on_a_copy(ms(3_000), &[0, 3], "the deleted row is returned");
}

/// The bucket gives each reply that the original would, had nobody written. Only the owner's sponsors know better.
#[test]
fn a_follower_answers_nothing_from_a_copy_that_has_its_latest_pulse() {
    check_follower_on_a_copy(ms(0), &[3], "a stale answer");
}
