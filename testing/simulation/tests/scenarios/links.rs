//! Links to the bucket that cannot carry all that is asked of them.

use std::sync::Arc;

use bytes::Bytes;
use freshet_model::Name;
use freshet_simulation::world::World;
use freshet_storage::head::Head;
use freshet_storage::log::Replay;
use freshet_storage::paths::Part;
use freshet_storage::position::Epoch;

use super::long_queries::Stage;
use super::*;

const NODES: usize = 12;
const TENANTS: usize = 24;

/// With no caches to speak of, each query reads its namespace's large rows from the bucket.
async fn cold_tenants(
    world: &Arc<World>,
    nodes: usize,
    sponsors: usize,
    tenants: usize,
) -> (Client, Vec<String>) {
    let mut plan = Plan::default();
    (plan.nodes, plan.sponsors, plan.cache_bytes, plan.has_disks) = (nodes, sponsors, 1, false);
    let client = Client::new(Fleet::launch(world, plan));
    client.fleet.settle().await;
    let names = Vec::from_iter((0..tenants).map(|number| format!("tenant-{number}")));
    for name in &names {
        for id in BALLAST_ID..BALLAST_ID + 3 {
            client.perform(name, upsert(&client, [id], 0)).await;
        }
        client.await_index(name).await;
    }
    (client, names)
}

#[test]
fn a_store_with_half_the_bandwidth_needed_costs_no_member_and_recovers_when_the_load_ends() {
    let told = world::run(0, async |world| {
        let (client, names) = cold_tenants(&world, NODES, 3, TENANTS).await;
        let round = async |second: u64| {
            sleep(ms(1_000 * second)).await;
            let mut attempts = Vec::new();
            for name in &names {
                for operation in [READ, upsert(&client, [second], 0)] {
                    attempts.push(client.try_once(client.any_node(), name, operation, ms(10_000)));
                }
            }
            let attempts = join_all(attempts).await;
            attempts.iter().all(|it| matches!(it, Attempt::Answered(_)))
        };
        let downloaded =
            || (0..NODES).map(|node| world.storage.downloaded_bytes(node)).sum::<usize>();

        let before = downloaded();
        assert!(join_all((0..5).map(round)).await.into_iter().all(|is_served| is_served));
        let needed = (downloaded() - before) as u64 / 5;
        let members = world.storage.roster().unwrap().version;
        let fair = Weather::fair(100..=200);
        world.storage.set_weather(Weather { total_bytes_per_second: Some(needed / 2), ..fair });

        let longest_roster_read = async {
            let host = freshet_host::Host::virtual_time(0);
            let (bystander, mut longest) = (world.bucket(99, &host), Duration::ZERO);
            for _ in 0..100 {
                let began = world.now();
                bystander.get_once(freshet_cluster::ROSTER_KEY).await.unwrap();
                longest = longest.max(world.now() - began);
                sleep(ms(500)).await;
            }
            longest
        };
        let (served, longest) = tokio::join!(join_all((0..60).map(round)), longest_roster_read);
        assert!(served.contains(&false), "the cap must have been felt");

        // Each round has waited up to 10 s for its answers.
        sleep(ms(20_000)).await;
        let began = world.now();
        assert!(round(0).await);
        let took = world.now() - began;
        println!("{needed} B/s needed; roster read in {longest:?}; a round now takes {took:?}");
        assert!(longest < ms(1_000), "a read of the roster took longer than a second");
        assert!(took < ms(4_000), "its bytes alone take 2 s");
        assert_eq!(world.storage.roster().unwrap().version, members);
        client.check();
    });
    told.unwrap();
}

/// Only the reading is staged: the entries are of the right size, and are found damaged.
#[test]
fn four_full_backlogs_are_read_over_one_gigabit_in_little_more_than_the_ideal_time() {
    const ENTRY_BYTES: usize = 4 << 20;
    const ENTRIES: u64 = 64;
    const LINK: u64 = 125_000_000;
    let told = world::run(0, async |world| {
        let host = freshet_host::Host::virtual_time(0);
        let bucket = world.bucket(0, &host);
        let names = ["a", "b", "c", "d"].map(|name| Name::new(name).unwrap());
        let (start, body) = (Epoch(1).start(), Bytes::from(vec![7; ENTRY_BYTES]));
        for name in &names {
            for slot in 0..ENTRIES {
                let key = Part::Log(start.advance(slot)).key(name);
                world.storage.overwrite(&key, Some(body.clone()));
            }
        }
        let fair = Weather::fair(100..=200);
        world.storage.set_weather(Weather { bytes_per_second: Some(LINK), ..fair });
        let head = Head { epoch: Epoch(2), ..Head::unwritten() };

        let began = world.now();
        let replay = async |name| {
            let replay = Replay::read(&host, &bucket, name, start, &head).await.unwrap();
            replay.seal_all(&host, &bucket, name).await.unwrap().len() as u64
        };
        assert_eq!(join_all(names.iter().map(replay)).await, [ENTRIES; 4]);
        let bytes = 4 * ENTRIES as usize * ENTRY_BYTES;
        let (took, ideal) = (world.now() - began, ms(bytes as u64 * 1000 / LINK));
        let carried = world.storage.downloaded_bytes(0);
        println!("{took:?} against {ideal:?}; {carried} bytes carried for {bytes}");
        assert!(took < ideal * 5 / 4 && carried < bytes * 6 / 5);
    });
    told.unwrap();
}

#[test]
fn four_full_backlogs_are_read_within_two_minutes_from_a_store_that_takes_three_seconds() {
    const ENTRIES: u64 = 64;
    let told = world::run(0, async |world| {
        let host = freshet_host::Host::virtual_time(0);
        let bucket = world.bucket(0, &host);
        let names = ["a", "b", "c", "d"].map(|name| Name::new(name).unwrap());
        let (start, body) = (Epoch(1).start(), Bytes::from(vec![7; 4 << 20]));
        for (name, slot) in names.iter().flat_map(|it| (0..ENTRIES).map(move |slot| (it, slot))) {
            world.storage.overwrite(&Part::Log(start.advance(slot)).key(name), Some(body.clone()));
        }
        world.storage.set_weather(Weather::fair(2_700..=3_300));
        let (head, began) = (Head { epoch: Epoch(2), ..Head::unwritten() }, world.now());
        let replay = async |name| {
            let replay = Replay::read(&host, &bucket, name, start, &head).await.unwrap();
            replay.seal_all(&host, &bucket, name).await.unwrap().len() as u64
        };
        assert_eq!(join_all(names.iter().map(replay)).await, [ENTRIES; 4]);
        let took = world.now() - began;
        println!("it took {took:?}");
        assert!(took < ms(120_000));
    });
    told.unwrap();
}

#[test]
fn a_replay_keeps_what_it_has_read_through_an_outage() {
    const ENTRIES: u64 = 60;
    let told = world::run(0, async |world| {
        let host = freshet_host::Host::virtual_time(0);
        let (bucket, name) = (world.bucket(0, &host), Name::new(NAME).unwrap());
        let (start, body) = (Epoch(1).start(), Bytes::from(vec![7; 4 << 20]));
        for slot in 0..ENTRIES {
            world.storage.overwrite(&Part::Log(start.advance(slot)).key(&name), Some(body.clone()));
        }
        let slow = Weather { bytes_per_second: Some(20_000_000), ..Weather::fair(100..=200) };
        world.storage.set_weather(slow.clone());
        let outage = async {
            sleep(ms(6_000)).await;
            world.storage.set_weather(Weather { unavailable: 1.0, ..slow.clone() });
            sleep(ms(12_000)).await;
            world.storage.set_weather(slow);
        };
        let head = Head { epoch: Epoch(2), ..Head::unwritten() };
        let (replay, ()) = tokio::join!(Replay::read(&host, &bucket, &name, start, &head), outage);
        let log = replay.unwrap().seal_all(&host, &bucket, &name).await.unwrap();
        assert_eq!(log.len() as u64, ENTRIES);
        assert!(world.storage.downloaded_bytes(0) < ENTRIES as usize * body.len() * 6 / 5);
    });
    told.unwrap();
}

#[test]
fn an_idle_node_answers_a_query_whose_reads_take_twenty_seconds() {
    let is_given_up = Stage::tell(async |stage| {
        let Stage { ref world, ref client, owner, bytes: needed, .. } = *stage;
        let stretch_reads_to = |seconds| {
            let total_bytes_per_second = Some(needed / seconds);
            world.storage.set_weather(Weather { total_bytes_per_second, ..Weather::fair(20..=50) });
        };
        stretch_reads_to(5);
        succeed(client, owner, READ).await;

        stretch_reads_to(20);
        for router in [owner, (owner + 1) % 2] {
            let began = world.now();
            let attempt = client.try_once(router, NAME, READ, ms(60_000)).await;
            assert!(world.now() - began > ms(13_000), "it did not outlast its deadline");
            assert!(matches!(attempt, Attempt::Answered(_)), "through node {router}");
        }

        // One whose reads all but stand still is not waited for without end.
        stretch_reads_to(100);
        let began = world.now();
        let attempt = client.try_once(owner, NAME, READ, ms(120_000)).await;
        !matches!(attempt, Attempt::Answered(_)) && world.now() - began < ms(40_000)
    });
    assert!(is_given_up);
}

/// What became of a node whose link narrowed under a flood of cold queries.
#[derive(Debug)]
struct Flooded {
    /// The first and last times since the narrowing at which it was not ready.
    unready: Option<(Duration, Duration)>,
    are_members_kept: bool,
    answers: usize,
}

/// Each tenant is asked once a second, for 10 s in fair weather and then for 30 s in this one.
fn flood(sponsors: usize, tenants: usize, weather: Weather) -> Flooded {
    let told = world::run(0, async |world| {
        let (client, names) = cold_tenants(&world, 1, sponsors, tenants).await;
        let members = || {
            Vec::from_iter(world.storage.roster().unwrap().members.iter().map(|it| it.incarnation))
        };
        let before = members();
        let round = async |second: u64| {
            sleep(ms(1_000 * second)).await;
            join_all(names.iter().map(|name| client.try_once(0, name, READ, ms(10_000)))).await
        };
        join_all((0..10).map(round)).await;
        world.storage.set_weather(weather);
        let watch = async {
            let mut unready = None;
            for time in (0..30_000).step_by(10).map(ms) {
                if !client.fleet.node(0).unwrap().is_ready() {
                    unready.get_or_insert((time, time)).1 = time;
                }
                sleep(ms(10)).await;
            }
            unready
        };
        let (unready, rounds) = tokio::join!(watch, join_all((0..30).map(round)));
        let answers =
            rounds.iter().flatten().filter(|it| matches!(it, Attempt::Answered(_))).count();
        Flooded { unready, are_members_kept: members() == before, answers }
    });
    told.unwrap()
}

fn narrow(bytes_per_second: u64) -> Weather {
    Weather { bytes_per_second: Some(bytes_per_second), ..Weather::fair(100..=200) }
}

#[test]
fn cold_queries_over_a_link_that_has_narrowed_cost_no_member_and_the_node_is_soon_ready_again() {
    let cases = [(3, 8, 2_000_000), (0, 8, 1_000_000), (3, 24, 2_000_000), (3, 8, 1_000_000)];
    for (sponsors, tenants, rate) in cases {
        let flooded = flood(sponsors, tenants, narrow(rate));
        let is_soon_ready = flooded.unready.is_none_or(|(_, last)| last < ms(6_000));
        assert!(flooded.are_members_kept && is_soon_ready && flooded.answers > 0, "{flooded:?}");
    }
}

#[test]
fn a_bucket_that_has_become_slow_is_not_taken_for_a_narrow_link() {
    let erratic = Weather { slow: 0.3, ..Weather::fair(100..=200) };
    for weather in [Weather::fair(600..=900), erratic] {
        for sponsors in [0, 3] {
            let flooded = flood(sponsors, 8, weather.clone());
            assert!(flooded.are_members_kept && flooded.answers >= 180, "{sponsors}: {flooded:?}");
        }
    }
}

#[test]
fn a_bucket_whose_delay_varies_widely_costs_no_cold_query() {
    let erratic = Weather { slow: 0.3, ..Weather::fair(100..=200) };
    for (sponsors, weather) in [
        (0, erratic.clone()),
        (0, Weather::fair(100..=900)),
        (3, Weather::fair(100..=900)),
        (3, erratic),
    ] {
        let flooded = flood(sponsors, 8, weather);
        assert!(flooded.are_members_kept && flooded.answers == 8 * 30, "{flooded:?}");
    }
}

#[test]
fn an_outage_that_follows_a_narrow_link_is_noticed_as_soon_as_any_other() {
    for sponsors in [0, 3] {
        let told = world::run(0, async |world| {
            let (client, names) = cold_tenants(&world, 1, sponsors, 8).await;
            world.storage.set_weather(narrow(2_000_000));
            let outage = async {
                sleep(ms(3_000)).await;
                let _cut = world.sever(Place::Processes, Place::Bucket);
                // Replies that are on the link still arrive.
                sleep(ms(4_000)).await;
                client.try_once(0, &names[0], READ, ms(100)).await
            };
            let queries = names.iter().map(|name| client.try_once(0, name, READ, ms(10_000)));
            tokio::join!(join_all(queries), outage).1
        });
        assert_eq!(told.unwrap(), Attempt::Refused(503), "{sponsors} sponsors");
    }
}

#[test]
#[should_panic(expected = "known bug narrow_link_ends_lease")]
fn a_node_stays_a_member_and_ready_through_a_burst_that_takes_its_link_over_ten_seconds() {
    let flooded = flood(0, 24, narrow(500_000));
    assert!(
        flooded.are_members_kept && flooded.unready.is_none(),
        "known bug narrow_link_ends_lease: {flooded:?}"
    );
}

#[test]
fn a_node_with_sponsors_stays_ready_while_cold_queries_fill_a_link_that_has_narrowed() {
    let flooded = flood(3, 8, narrow(2_000_000));
    assert!(flooded.unready.is_none() && flooded.are_members_kept, "{flooded:?}");
}
