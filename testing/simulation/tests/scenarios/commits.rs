//! What a commit under two keys costs, and what is checked beside its PUTs.

use freshet_bucket::Store;
use freshet_cluster::ROSTER_KEY;
use freshet_simulation::purge_deadline;

use super::*;

const ROUND_TRIP: Duration = ms(150);

fn with_sponsors(plan: &mut Plan) {
    (plan.sponsors, plan.weather) = (3, Weather::fair(150..=150));
}

/// The write is not recorded, so any effect that it has on the original bucket is a violation.
async fn is_acknowledged(client: &Client, owner: usize) -> bool {
    let attempt = client.attempt(owner, NAME, &remove(1), None, ms(3_000)).await;
    let storage = &client.fleet.world.storage;
    client.fleet.kill(owner);
    sleep(ms(1_000)).await;
    storage.lead_to(owner, storage.objects.clone());
    matches!(attempt, Attempt::Answered(_))
}

#[test]
fn a_write_to_an_open_namespace_takes_one_round_trip_however_long_that_has_been_quiet() {
    tell(with_sponsors, async |client| {
        let (world, (owner, _)) = (&client.fleet.world, create(client).await);
        for (id, quiet_ms) in (0..).zip([0, 100, 3_000, 30_000]) {
            sleep(ms(quiet_ms)).await;
            let began = world.now();
            succeed(client, owner, remove(id)).await;
            assert!(world.now() - began < ROUND_TRIP * 2, "after {quiet_ms} ms");
        }
    });
}

#[test]
fn writes_add_no_reads_of_the_roster_and_rewrite_the_floor_under_twice_a_second() {
    tell(with_sponsors, async |client| {
        let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
        sleep(ms(5_000)).await;
        storage.take_requests();
        let write = async |id: u64| {
            sleep(ms(25 * id)).await;
            // Neither changes a row, and the patch needs no entry.
            let patch = Operation::Write(Batch { patches: vec![100 + id], ..Batch::default() });
            let change = if id % 16 < 8 { remove(100 + id) } else { patch };
            let attempt = client.attempt(owner, NAME, &change, None, ms(1_000)).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        };
        let began = client.fleet.world.now();
        join_all((0..380).map(write)).await;
        let half_seconds = (client.fleet.world.now() - began).div_duration_f64(ms(500)) as usize;
        let requests = storage.take_requests();
        let count = |verb, key| {
            requests
                .iter()
                .filter(|it| it.from == owner && it.verb == verb && it.key == key)
                .count()
        };
        // An idle process reads the roster 50 times in those ten seconds.
        let counts = (count(Verb::Get, ROSTER_KEY), count(Verb::Put, "floors/tenant"));
        assert!(counts.0 <= 50 && counts.1 <= 80, "{counts:?}");
        // Those include hedges, which at this even latency are sent at the very instant of the next swap.
        let swaps = requests.iter().filter(|it| it.verb == Verb::Put && it.key == "floors/tenant");
        let mut instants = Vec::from_iter(swaps.map(|it| it.at));
        instants.dedup();
        assert!(instants.len() <= half_seconds, "{instants:?}");
    });
}

/// Switches the endpoint, `lag` after a write, to a copy that lacks it but has the latest pulse.
/// Says whether the next write is acknowledged.
async fn switch_after_a_write(client: &Client, lag: Duration) -> bool {
    let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
    let copy = storage.copy();
    succeed(client, owner, remove(2)).await;
    sleep(lag).await;
    for (key, body) in storage.objects.contents() {
        if key.starts_with("roster") {
            copy.put(&key, body, freshet_bucket::Precondition::None).await.unwrap();
        }
    }
    storage.lead_to(owner, copy);
    is_acknowledged(client, owner).await
}

#[test]
fn no_write_is_acknowledged_on_a_copy_that_has_the_pulse_but_lacks_the_last_entry() {
    for lag in [ms(0), ROUND_TRIP + ms(1), ms(1_500)] {
        tell(with_sponsors, async |client| assert!(!switch_after_a_write(client, lag).await));
    }
}

/// Switches the endpoint to an old copy once `hindrance` has kept a write's PUTs out for a second, long after the
/// reads beside them have been answered. Says whether the write is acknowledged.
async fn switch_amid_a_write<T>(client: &Client, hindrance: impl Fn(usize) -> T) -> bool {
    let (storage, (owner, _)) = (&client.fleet.world.storage, create(client).await);
    let copy = storage.copy();
    sleep(ms(3_000)).await;
    let hindrance = hindrance(owner);
    let switch = async {
        sleep(ms(1_000)).await;
        storage.lead_to(owner, copy);
        drop(hindrance);
    };
    tokio::join!(is_acknowledged(client, owner), switch).0
}

#[test]
fn no_write_is_acknowledged_on_a_copy_that_only_its_resent_puts_reach() {
    tell(with_sponsors, async |client| {
        assert!(!switch_amid_a_write(client, |it| client.fleet.world.refuse_appends(it)).await);
    });
}

#[test]
fn no_write_is_acknowledged_on_a_copy_that_its_puts_reach_after_the_read_of_the_pulse() {
    tell(with_sponsors, async |client| {
        let is_lost = switch_amid_a_write(client, |it| client.fleet.world.hold_appends(it)).await;
        assert!(!is_lost);
    });
}

#[test]
fn a_deletion_whose_owner_died_before_its_marker_landed_is_purged_unprompted() {
    let adjust = |plan: &mut Plan| {
        with_sponsors(plan);
        (plan.settings.purge_within, plan.settings.idle_release) = (ms(120_000), ms(3_600_000));
    };
    tell(adjust, async |client| {
        let (world, (owner, _)) = (&client.fleet.world, create(client).await);
        let has = |part: &str| world.storage.objects.contents().keys().any(|it| it.contains(part));
        sleep(ms(500_000)).await;
        let segment = world.storage.named_segments(NAME).remove(0);
        let refused = world.refuse_markers(owner);
        client.try_once(owner, NAME, remove(1), ms(500)).await;
        client.fleet.kill(owner);
        sleep(ms(1_000)).await;
        assert!(has("/log/") && !has("chores/"), "only the entry was stored");
        drop(refused);
        sleep(purge_deadline(&client.fleet.plan.settings)).await;
        assert!(!has(&segment), "the row is still in the bucket");
    });
}

#[test]
fn a_write_takes_four_round_trips_to_a_new_namespace_and_three_to_an_idle_one() {
    let adjust = |plan: &mut Plan| {
        with_sponsors(plan);
        plan.settings.idle_release = ms(3_000);
    };
    tell(adjust, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        for round_trips in [4, 3] {
            let began = world.now();
            succeed(client, 0, upsert(client, [1], 0)).await;
            let taken = world.now() - began;
            assert!(taken < ROUND_TRIP * (round_trips + 1), "{taken:?} for {round_trips}");
            sleep(ms(20_000)).await;
            assert_eq!(fleet.holders(NAME), [0; 0]);
        }
    });
}
