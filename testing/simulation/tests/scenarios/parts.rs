//! One namespace that is too large for any node's caches, and so is spread over several.

use freshet_cache::State;
use freshet_simulation::dead_cache_files;

use super::*;

pub(super) const NODES: usize = 4;
pub(super) const ROWS: u64 = 120;
/// Longer than merging takes, and than a new segment is kept off the disk.
const UNTIL_SETTLED: Duration = ms(60_000);

/// Indexers have so little memory that the rows stay in many segments.
pub(super) fn with_small_nodes(plan: &mut Plan) {
    (plan.nodes, plan.indexer_memory_bytes) = (NODES, 32 << 10);
    (plan.settings.part_limit_bytes, plan.settings.purge_within) = (24 << 10, ms(60_000));
    plan.weather = Weather::fair(5..=20);
}

/// The four nodes have room for two copies, and even such small segments get them.
fn with_room_for_standbys(plan: &mut Plan) {
    with_small_nodes(plan);
    (plan.settings.part_limit_bytes, plan.settings.min_standby_segment_bytes) = (28 << 10, 0);
}

/// The address of each node that has a part, and whether it has all of that cached.
fn parts(client: &Client) -> Vec<(Option<usize>, bool)> {
    let fleet = &client.fleet;
    let address = |holder| {
        fleet
            .addresses()
            .find(|it| fleet.cluster(*it).is_some_and(|it| it.view().me == Some(holder)))
    };
    let status = fleet.node(fleet.holders(NAME)[0]).unwrap().namespaces().status();
    let parts = status.iter().flat_map(|status| &status.parts);
    parts.map(|part| (address(part.holder), part.state >= State::Disk)).collect()
}

async fn read_for(client: &Client, time: Duration) {
    let end = client.fleet.world.now() + time;
    while client.fleet.world.now() < end {
        client.perform(NAME, READ).await;
        sleep(ms(2_000)).await;
    }
}

/// Gives the owner, and another holder.
pub(super) async fn create_spread(client: &Client) -> (usize, usize) {
    for first in (0..ROWS).step_by(10) {
        client.perform(NAME, upsert(client, first..first + 10, 0)).await;
        client.await_index(NAME).await;
    }
    read_for(client, UNTIL_SETTLED).await;
    let (owner, parts) = (client.fleet.holders(NAME)[0], parts(client));
    assert!(parts.len() == NODES && parts.iter().all(|(_, is_warm)| *is_warm), "{parts:?}");
    client.fleet.world.storage.take_requests();
    (owner, (owner + 1) % NODES)
}

pub(super) fn segment_reads(client: &Client) -> usize {
    let requests = client.fleet.world.storage.take_requests();
    requests.iter().filter(|it| it.verb == Verb::Get && it.key.contains("/segments/")).count()
}

#[test]
fn each_segment_is_cached_once_and_neither_queries_nor_writes_read_the_bucket() {
    tell(with_small_nodes, async |client| {
        let fleet = &client.fleet;
        create_spread(client).await;
        let files: usize = (0..NODES).map(|node| fleet.disk(node).files().len()).sum();
        assert_eq!(files, 2 * fleet.world.storage.named_segments(NAME).len());

        fleet.kill(NODES);
        for id in (0..ROWS).step_by(7) {
            let batch = Batch { stamp: client.unique(), score: 1, ..Batch::default() };
            let batch =
                Batch { upserts: vec![id], patches: vec![id + 1], deletes: vec![id + 2], ..batch };
            client.perform(NAME, Operation::Write(batch)).await;
            client.perform(NAME, READ).await;
        }
        assert_eq!(segment_reads(client), 0);
    });
}

#[test]
fn the_part_of_a_holder_that_is_cut_off_is_read_from_the_bucket_and_then_given_to_others() {
    tell(with_small_nodes, async |client| {
        let (owner, holder) = create_spread(client).await;
        let _cut = client.fleet.world.sever(Place::Process(holder), Place::Processes);
        succeed(client, owner, READ).await;
        assert!(segment_reads(client) > 0);
        read_for(client, 2 * UNTIL_SETTLED).await;
        let is_sound = |(node, is_warm): &(Option<usize>, bool)| {
            *is_warm && node.is_some_and(|it| it != holder)
        };
        assert!(parts(client).iter().all(is_sound), "{:?}", parts(client));
    });
}

#[test]
fn with_room_on_the_disks_a_lost_holders_part_is_searched_on_standby_copies() {
    for is_killed in [true, false] {
        tell(with_room_for_standbys, async |client| {
            let (fleet, (owner, holder)) = (&client.fleet, create_spread(client).await);
            let _cut =
                (!is_killed).then(|| fleet.world.sever(Place::Process(holder), Place::Processes));
            if is_killed {
                fleet.kill(holder);
            }
            succeed(client, owner, READ).await;
            assert_eq!(segment_reads(client), 0);
            for _ in 0..200 {
                succeed(client, owner, READ).await;
                sleep(ms(100)).await;
            }
            let is_sound = |(node, is_warm): &(Option<usize>, bool)| {
                *is_warm && node.is_some_and(|it| it != holder)
            };
            assert!(parts(client).iter().all(is_sound), "{:?}", parts(client));
            // For all those queries, no node has read a segment more often than it has parts.
            let mut reads = fleet.world.storage.take_requests();
            reads.retain(|it| {
                it.verb == Verb::Get && it.key.contains("/segments/") && it.from != holder
            });
            reads.sort_by(|one, other| (&one.key, one.from).cmp(&(&other.key, other.from)));
            for copy in reads.chunk_by(|one, other| one.key == other.key && one.from == other.from)
            {
                assert!(copy.len() <= 2, "{} by {}", copy[0].key, copy[0].from);
            }
        });
    }
}

#[test]
fn the_next_owner_leaves_the_parts_where_they_are() {
    tell(with_small_nodes, async |client| {
        let (fleet, (owner, holder)) = (&client.fleet, create_spread(client).await);
        let before = fleet.disk(holder).files();
        fleet.kill(owner);
        read_for(client, ms(10_000)).await;
        let after = fleet.disk(holder).files();
        assert!(parts(client).len() > 2 && before.iter().all(|file| after.contains(file)));
    });
}

#[test]
fn purged_rows_and_deleted_namespaces_leave_the_holders_disks() {
    tell(with_small_nodes, async |client| {
        let fleet = &client.fleet;
        create_spread(client).await;
        let deletes = (0..ROWS).step_by(5).collect();
        client.perform(NAME, Operation::Write(Batch { deletes, ..Batch::default() })).await;
        let before = fleet.world.storage.named_segments(NAME);
        read_for(client, UNTIL_SETTLED).await;
        assert_ne!(fleet.world.storage.named_segments(NAME), before);
        (0..NODES).for_each(|node| assert_eq!(dead_cache_files(fleet, node), []));

        client.perform(NAME, Operation::Delete).await;
        sleep(ms(20_000)).await;
        (0..NODES).for_each(|node| assert_eq!(fleet.disk(node).files(), []));
    });
}

#[test]
fn purged_rows_and_deleted_namespaces_leave_the_standby_copies() {
    tell(with_room_for_standbys, async |client| {
        let fleet = &client.fleet;
        create_spread(client).await;
        let files: usize = (0..NODES).map(|node| fleet.disk(node).files().len()).sum();
        let before = fleet.world.storage.named_segments(NAME);
        assert_eq!(files, 2 * 2 * before.len());
        let deletes = (0..ROWS).step_by(5).collect();
        client.perform(NAME, Operation::Write(Batch { deletes, ..Batch::default() })).await;
        read_for(client, UNTIL_SETTLED).await;
        assert_ne!(fleet.world.storage.named_segments(NAME), before);
        (0..NODES).for_each(|node| assert_eq!(dead_cache_files(fleet, node), []));

        client.perform(NAME, Operation::Delete).await;
        sleep(ms(20_000)).await;
        (0..NODES).for_each(|node| assert_eq!(fleet.disk(node).files(), []));
    });
}

#[test]
fn a_namespace_that_shrinks_is_gathered_on_its_owner() {
    tell(with_small_nodes, async |client| {
        create_spread(client).await;
        let deletes = (3..ROWS).collect();
        client.perform(NAME, Operation::Write(Batch { deletes, ..Batch::default() })).await;
        read_for(client, UNTIL_SETTLED).await;
        assert_eq!(parts(client), []);
    });
}

#[test]
fn a_namespace_that_was_idle_is_found_on_its_holders_by_the_first_query() {
    let with_early_release = |plan: &mut Plan| {
        with_small_nodes(plan);
        plan.settings.idle_release = ms(30_000);
    };
    tell(with_early_release, async |client| {
        create_spread(client).await;
        let is_released = || client.fleet.holders(NAME).is_empty();
        let (world, give_up) = (&client.fleet.world, client.fleet.world.now() + ms(900_000));
        world.wait_for(ms(900_000), is_released).await.unwrap();
        // The nodes forget the layout, unless a sweep opens the namespace meanwhile.
        while world.wait_for(ms(31_000), || !is_released()).await.is_some() {
            world.wait_for(give_up - world.now(), is_released).await.unwrap();
        }
        client.perform(NAME, READ).await;
        let parts = parts(client);
        assert!(parts.len() > 1 && parts.iter().all(|(_, is_warm)| *is_warm), "{parts:?}");
    });
}

#[test]
fn a_stopping_holder_hands_its_segments_over_warm() {
    let with_room = |plan: &mut Plan| {
        with_small_nodes(plan);
        plan.settings.part_limit_bytes = 32 << 10;
    };
    tell(with_room, async |client| {
        let (_, holder) = create_spread(client).await;
        client.fleet.stop(holder).await;
        let parts = parts(client);
        assert!(
            parts.len() > 1 && parts.iter().all(|(node, is_warm)| node.is_some() && *is_warm),
            "{parts:?}"
        );
    });
}

#[test]
fn a_namespace_that_is_reopened_is_not_merged_into_segments_that_no_node_can_hold() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.nodes = NODES;
        (plan.settings.part_limit_bytes, plan.settings.idle_release) = (24 << 20, ms(20_000));
        let client = Client::new(Fleet::launch(&world, plan));
        for id in BALLAST_ID..BALLAST_ID + 60 {
            client.perform(NAME, upsert(&client, [id], 0)).await;
            client.await_index(NAME).await;
        }
        read_for(&client, UNTIL_SETTLED).await;
        sleep(2 * UNTIL_SETTLED).await;
        assert!(client.fleet.holders(NAME).is_empty());
        let before = world.storage.named_segments(NAME);
        assert!(before.len() > 1);
        read_for(&client, UNTIL_SETTLED).await;
        assert_eq!(world.storage.named_segments(NAME).len(), before.len());
    });
    told.unwrap();
}
