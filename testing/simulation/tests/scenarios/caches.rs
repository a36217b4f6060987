//! What leaves the cache disks, and where namespaces go when the caches are too small.

use freshet_simulation::dead_cache_files;

use super::*;

/// Longer than indexing takes, and than a new segment is kept off the disk.
const UNTIL_ON_DISK: Duration = ms(90_000);

fn files_of(client: &Client, node: usize) -> usize {
    client.fleet.disk(node).files().iter().filter(|file| file.namespace.as_str() == NAME).count()
}

#[test]
fn a_deleted_namespace_leaves_the_disk_of_its_owner_and_of_earlier_owners() {
    tell(
        |plan| plan.settings.purge_within = ms(60_000),
        async |client| {
            let (fleet, (first, _)) = (&client.fleet, create(client).await);
            let mut owners = vec![first];
            for is_killed in [true, false] {
                sleep(UNTIL_ON_DISK).await;
                let owner = fleet.holders(NAME)[0];
                match is_killed {
                    true => fleet.kill(owner),
                    false => fleet.cluster(owner).unwrap().set_weight(0).await,
                }
                for _ in 0..20 {
                    client.perform(NAME, READ).await;
                    sleep(ms(500)).await;
                }
                owners.push(fleet.holders(NAME)[0]);
            }
            sleep(UNTIL_ON_DISK).await;
            assert!(owners.iter().all(|owner| files_of(client, *owner) > 0), "{owners:?}");

            client.perform(NAME, Operation::Delete).await;
            sleep(ms(1_000)).await;
            assert_eq!(files_of(client, owners[2]), 0);
            sleep(ms(20_000)).await;
            assert_eq!(files_of(client, owners[1]), 0);
            fleet.start(first);
            sleep(ms(10_000)).await;
            assert_eq!(files_of(client, first), 0);
        },
    );
}

#[test]
fn namespaces_in_use_that_do_not_fit_on_their_node_spread_out_and_then_stay() {
    tell(
        |plan| (plan.cache_bytes, plan.has_disks) = (CACHE_BYTES, false),
        async |client| {
            let (fleet, mut crowded) = (&client.fleet, Vec::new());
            for name in (0..60).map(|number| format!("tenant-{number}")) {
                client.perform(&name, upsert(client, 0..20, 0)).await;
                crowded.extend((fleet.holders(&name) == [0]).then_some(name));
            }
            crowded.truncate(12);
            let owners_after = async |seconds| {
                for _ in 0..seconds / 5 {
                    join_all(crowded.iter().map(|name| client.perform(name, READ))).await;
                    sleep(ms(5_000)).await;
                }
                Vec::from_iter(crowded.iter().flat_map(|name| fleet.holders(name)))
            };
            let owners = owners_after(120).await;
            let stayed = owners.iter().filter(|owner| **owner == 0).count();
            assert!((4..crowded.len()).contains(&stayed), "{owners:?}");
            assert_eq!(owners_after(300).await, owners);
        },
    );
}

/// Holds about half of twelve namespaces of twenty rows.
const CACHE_BYTES: u64 = 24 << 10;

/// With no room in memory segments go straight to the disk, and replaced ones stay in the bucket for a while.
fn with_lingering_segments(plan: &mut Plan) {
    (plan.cache_bytes, plan.weather) = (1, Weather::fair(1..=5));
    plan.settings.grace = ms(30_000);
}

/// Leaves `NAME` with new rows and no segment, and with no indexer to give it one.
async fn replace_contents(client: &Client, owner: usize) {
    client.fleet.kill(client.fleet.plan.nodes);
    succeed(client, owner, Operation::Delete).await;
    succeed(client, owner, upsert(client, 0..3, 1)).await;
}

/// The follower gets to an older head between the preparing of a handover and its swap.
#[test]
fn a_follower_that_was_behind_leaves_no_dead_segment_on_the_disk_of_a_new_owner() {
    tell(
        |plan| {
            with_lingering_segments(plan);
            (plan.nodes, plan.settings.purge_within) = (2, ms(2_000));
        },
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let (owner, _) = create(client).await;
            let (heir, named) = (1 - owner, || world.storage.named_segments(NAME));
            client.await_index(NAME).await;
            fleet.follow(heir, NAME, owner);
            sleep(ms(1_000)).await;

            // It hears of the fold, whose segment it cannot fetch, but not of the merge that purges the row.
            let downloads = world.hold_downloads(heir);
            succeed(client, owner, remove(1)).await;
            world.wait_for(ms(5_000), || named().len() == 2).await.unwrap();
            let _feed = world.hold_feed(heir);
            let fold = world.hold_download(heir, named()[1].clone());
            drop(downloads);
            world.wait_for(ms(5_000), || named().len() == 1).await.unwrap();

            let swap = world.hold_handovers(owner);
            fleet.cluster(owner).unwrap().set_weight(0).await;
            world.storage.take_requests();
            let is_swap =
                |it: &world::Request| it.verb == Verb::Put && it.key.starts_with("heads/");
            let is_prepared = || world.storage.take_requests().iter().any(is_swap);
            world.wait_for(ms(5_000), is_prepared).await.unwrap();
            drop(fold);
            sleep(ms(100)).await;
            drop(swap);
            sleep(ms(60_000)).await;
            assert_eq!(fleet.holders(NAME), [heir]);
            assert_eq!(dead_cache_files(fleet, heir), []);
        },
    );
}

/// The claim loads the segments of the head that it read, after the follower has loaded a newer one.
#[test]
fn a_claim_that_fails_late_leaves_no_dead_segment_on_the_disk_of_a_follower() {
    tell(with_lingering_segments, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        let (owner, _) = create(client).await;
        client.await_index(NAME).await;
        let others = [(owner + 1) % 3, (owner + 2) % 3];
        let mut claims = others.map(|node| Some(world.hold_claims(node)));
        let mut downloads = others.map(|node| Some(world.hold_downloads(node)));
        fleet.kill(owner);
        client.try_once(others[0], NAME, READ, ms(1_000)).await;
        let loser = fleet.holders(NAME)[0];
        let place = usize::from(loser == others[1]);
        let winner = others[1 - place];
        (claims[1 - place], downloads[1 - place]) = (None, None);
        fleet.cluster(loser).unwrap().set_weight(0).await;
        fleet.cluster(winner).unwrap().refresh();
        sleep(ms(300)).await;
        replace_contents(client, winner).await;
        fleet.follow(loser, NAME, winner);
        sleep(ms(200)).await;
        assert_eq!(fleet.followers(NAME), [loser]);

        downloads[place] = None;
        sleep(ms(500)).await;
        claims[place] = None;
        sleep(ms(60_000)).await;
        assert_eq!((fleet.holders(NAME), fleet.followers(NAME)), (vec![winner], vec![loser]));
        assert_eq!(dead_cache_files(fleet, loser), []);
    });
}
