//! Deleted rows leave the bucket by the documented deadline, whoever dies and whenever a PUT lands.

use freshet_simulation::purge_deadline;
use serde_json::{Value, json};

use super::*;

const HOUR: Duration = ms(3_600_000);

/// The objects of `NAME` that hold a version of row 7.
fn traces(client: &Client) -> Vec<String> {
    let holds_row = |body: &[u8]| {
        body.windows(17).any(|mark| mark.starts_with(b"<mark:") && mark.ends_with(b"/0007"))
    };
    let objects = client.fleet.world.storage.plain_contents().into_iter();
    let found = objects.filter(|(key, body)| key.contains(NAME) && holds_row(body));
    found.map(|(key, _)| key).collect()
}

async fn expect_purge(client: &Client) {
    sleep(purge_deadline(&client.fleet.plan.settings)).await;
    assert_eq!(traces(client), [""; 0], "these outlasted the deadline");
}

/// Waits until a request is sent for a key that contains `part`, and gives it.
async fn await_request(client: &Client, verb: Verb, part: &str) -> world::Request {
    let world = &client.fleet.world;
    let give_up = world.now() + ms(30_000);
    world.storage.take_requests();
    loop {
        let mut sent = world.storage.take_requests().into_iter();
        if let Some(request) = sent.find(|it| it.verb == verb && it.key.contains(part)) {
            return request;
        }
        assert!(world.now() < give_up, "no {verb:?} of {part} was sent");
        sleep(ms(1)).await;
    }
}

/// Shows that the story reached its point: the deleted row is back in the bucket.
async fn await_late_arrival(client: &Client) {
    let arrival = client.fleet.world.wait_for(ms(20_000), || !traces(client).is_empty());
    arrival.await.expect("nothing landed late");
}

/// Stops the indexer as it reads `input`, for an hour during which it hears from nobody and `NAME` is
/// deleted. It then finishes the job, and dies as soon as its segment is stored.
async fn finish_a_job_an_hour_late(client: &Client, input: &str) {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    await_request(client, Verb::Get, input).await;
    let _deaf = world.sever(Place::Process(INDEXER), Place::Processes);
    let _unaware = world.cut(Place::Roster, Place::Process(INDEXER));
    // The bucket has answered by the time of the pause, so the input is in hand on waking.
    let replies = world.cut(Place::Bucket, Place::Process(INDEXER));
    sleep(ms(250)).await;
    let pause = fleet.computer(INDEXER).unwrap().pause();
    drop(replies);
    sleep(ms(30_000)).await;
    client.perform(NAME, Operation::Delete).await;
    sleep(HOUR).await;
    assert!(traces(client).is_empty());
    drop(pause);
    await_late_arrival(client).await;
    fleet.kill(INDEXER);
}

fn purge_soon(plan: &mut Plan) {
    plan.settings.purge_within = ms(240_000);
}

#[test]
fn an_indexer_that_uploads_an_hour_late_and_dies_leaves_nothing() {
    tell(purge_soon, async |client| {
        create(client).await;
        finish_a_job_an_hour_late(client, "tenant/log/").await;
        expect_purge(client).await;
    });
}

#[test]
fn the_output_of_an_abandoned_copy_is_collected() {
    tell(purge_soon, async |client| {
        let written = client.try_once(0, "origin", upsert(client, 0..20, 0), CALM_PATIENCE).await;
        assert!(matches!(written, Attempt::Answered(_)), "{written:?}");
        // The only job of a copy is to fold its source's tail, which the source is kept from doing itself.
        let source = Place::Process(client.fleet.holders("origin")[0]);
        let _no_fold = client.fleet.world.cut(source, Place::Process(INDEXER));
        let copy = Operation::Copy("origin".into(), Default::default());
        tokio::join!(
            client.try_once(0, NAME, copy, ms(5_000)),
            finish_a_job_an_hour_late(client, "origin/log/"),
        );
        expect_purge(client).await;
    });
}

/// The simulated bucket has no parts, so this stages the note that a real store would have saved.
#[test]
fn the_upload_of_an_indexer_that_died_halfway_is_aborted() {
    tell(purge_soon, async |client| {
        let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
        create(client).await;
        let note = await_request(client, Verb::Put, "tenant/segments/").await.key + ".upload-61";
        storage.overwrite(&note, Some(Default::default()));
        fleet.kill(INDEXER);
        client.perform(NAME, Operation::Delete).await;
        expect_purge(client).await;
        assert_eq!(storage.read(&note), None);
    });
}

#[test]
fn a_dead_owners_entry_that_lands_after_the_sweep_is_collected() {
    land_an_entry_after_the_sweep(Some(Duration::ZERO), ms(50_000));
}

/// That keeps the namespace for a minute, and its end may wait as long for a sweep.
#[test]
fn a_dead_owners_late_entry_is_collected_if_the_deletion_could_be_undone_at_first() {
    land_an_entry_after_the_sweep(None, ms(50_000 + 120_000));
}

fn land_an_entry_after_the_sweep(retention: Option<Duration>, collected_within: Duration) {
    let adjust = |plan: &mut Plan| {
        purge_soon(plan);
        plan.settings.retention = retention;
    };
    tell(adjust, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        let (owner, _) = create(client).await;
        let held = world.cut(Place::Process(owner), Place::Bucket);
        // The first of these meets the successor's seal, and the second lands beyond it.
        for _ in 0..2 {
            client.try_once(owner, NAME, upsert(client, [7], 0), ms(200)).await;
        }
        fleet.kill(owner);
        client.perform(NAME, Operation::Delete).await;
        sleep(collected_within).await;
        assert!(traces(client).is_empty());
        drop(held);
        await_late_arrival(client).await;
        expect_purge(client).await;
    });
}

/// Kills the owner of a new namespace while its first marker is refused.
async fn die_without_a_marker(client: &Client) {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    let _refusals: Vec<_> = (0..INDEXER).map(|node| world.refuse_markers(node)).collect();
    // The client gives up, and nobody asks for the namespace again.
    let (attempt, _) = tokio::join!(
        client.try_once(0, NAME, upsert(client, [7], 0), ms(3_000)),
        await_request(client, Verb::Put, "chores/tenant/"),
    );
    assert_eq!(attempt, Attempt::Unknown);
    fleet.kill(fleet.holders(NAME)[0]);
    sleep(ms(1_000)).await;
}

/// That entry is sent beside the marker. Its row must not stay in a namespace that no listing shows.
#[test]
fn a_mirrored_entry_that_it_leaves_is_indexed_and_listed_unprompted() {
    tell(purge_soon, async |client| {
        die_without_a_marker(client).await;
        sleep(purge_deadline(&client.fleet.plan.settings)).await;
        assert_eq!(traces(client), client.fleet.world.storage.named_segments(NAME));
        assert_eq!(client.perform(NAME, Operation::Listed).await, Answer::Yes);
    });
}

#[test]
fn a_failed_attempt_that_lands_after_its_entry_was_collected_is_collected_too() {
    WITHOUT_AND_WITH_UNDO.into_iter().for_each(land_a_failed_attempt_after_a_deletion);
}

fn land_a_failed_attempt_after_a_deletion(undo: fn(&mut Plan)) {
    let adjust = |plan: &mut Plan| {
        purge_soon(plan);
        undo(plan);
    };
    tell(adjust, async |client| {
        let (world, storage) = (&client.fleet.world, &client.fleet.world.storage);
        // It is chance whether an attempt is late enough, so the story is staged until one is.
        for _ in 0..5 {
            create(client).await;
            storage.set_weather(Weather { late_landing: 0.5, ..Weather::fair(100..=200) });
            join_all((0..20).map(async |turn| {
                sleep(ms(50 * turn)).await;
                // Unrecorded, since the deletion hides the order in which they were applied.
                client.insist(client.unique(), NAME, &upsert(client, [7], 0)).await
            }))
            .await;
            storage.set_weather(Weather::fair(100..=200));
            client.perform(NAME, Operation::Delete).await;
            sleep(ms(1_000)).await;
            if world.wait_for(ms(20_000), || !traces(client).is_empty()).await.is_some() {
                break;
            }
        }
        await_late_arrival(client).await;
        expect_purge(client).await;
    });
}

#[test]
fn rows_are_purged_though_the_head_names_a_live_node_that_gave_the_namespace_up() {
    tell(purge_soon, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        let (owner, _) = create(client).await;
        client.await_index(NAME).await;
        client.perform(NAME, remove(7)).await;
        // Placement now prefers another node, and the owner cannot settle its next swap of the head.
        fleet.cluster(owner).unwrap().set_weight(0).await;
        world.storage.set_weather(Weather { conflict: 1.0, ..Weather::fair(100..=200) });
        sleep(ms(140_000)).await;
        assert!(!traces(client).is_empty());
        world.storage.set_weather(Weather::fair(100..=200));
        expect_purge(client).await;
    });
}

#[test]
fn owners_that_keep_dying_do_not_put_the_purge_off() {
    tell(purge_soon, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        // One deleted row is too little waste in so large a segment to be merged away early.
        client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
        client.await_index(NAME).await;
        client.perform(NAME, remove(7)).await;
        let deadline = world.now() + fleet.plan.settings.purge_within;
        while !traces(client).is_empty() {
            assert!(world.now() < deadline, "{:?} outlasted the deadline", traces(client));
            sleep(ms(20_000)).await;
            let owner = fleet.holders(NAME)[0];
            fleet.kill(owner);
            fleet.start(owner);
            fleet.settle().await;
            client.perform(NAME, READ).await;
        }
    });
}

#[test]
fn a_row_that_was_deleted_before_its_namespace_turned_read_only_is_purged() {
    tell(purge_soon, async |client| {
        client.perform(NAME, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
        client.await_index(NAME).await;
        client.perform(NAME, remove(7)).await;
        client.perform(NAME, Operation::SetReadOnly(true)).await;
        assert!(!traces(client).is_empty());
        client.fleet.replace_all().await;
        expect_purge(client).await;
    });
}

#[test]
fn a_full_node_purges_what_it_inherits_by_the_deadline() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes, plan.settings.max_open_namespaces) = (1, 2);
        plan.settings.purge_within = ms(20_000);
    };
    tell(adjust, async |client| {
        for name in ["a", "b", "c", "d", "e", "f", "g", "h", NAME] {
            client.perform(name, upsert(client, [7], 0)).await;
        }
        client.perform(NAME, remove(7)).await;
        client.fleet.replace_all().await;
        for name in ["busy-1", "busy-2"] {
            client.perform(name, upsert(client, [0], 0)).await;
        }
        expect_purge(client).await;
    });
}

/// Leaves a node of two places with `count` namespaces to sweep before it comes to `NAME`, and with both
/// places taken.
async fn inherit_on_a_full_node(client: &Client, count: usize) {
    let mut names = Vec::from_iter((0..count).map(|index| format!("left-{index:02}")));
    names.push(NAME.into());
    for name in &names {
        client.perform(name, upsert(client, [7], 0)).await;
    }
    client.perform(NAME, remove(7)).await;
    client.fleet.replace_all().await;
    for name in ["busy-1", "busy-2"] {
        client.perform(name, upsert(client, [0], 0)).await;
    }
}

fn two_places(plan: &mut Plan) {
    (plan.nodes, plan.settings.max_open_namespaces) = (1, 2);
    plan.settings.purge_within = ms(20_000);
}

#[test]
fn unused_namespaces_give_their_places_to_a_sweep_that_waits() {
    tell(two_places, async |client| {
        inherit_on_a_full_node(client, 50).await;
        expect_purge(client).await;
    });
}

#[test]
fn visits_get_a_place_in_the_order_in_which_they_began_to_wait() {
    tell(two_places, async |client| {
        let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
        let names = Vec::from_iter((0..21).map(|index| format!("left-{index:02}")));
        for name in &names {
            client.perform(name, upsert(client, [7], 0)).await;
            client.await_index(name).await;
        }
        // With no indexer, these keep seven of the sweep's eight places.
        let indexer = fleet.plan.nodes;
        fleet.kill(indexer);
        for index in 0..7 {
            client.perform(&format!("held-{index}"), upsert(client, [7], 0)).await;
        }
        fleet.kill(0);
        fleet.start(0);
        fleet.settle().await;
        for name in ["busy-1", "busy-2"] {
            client.perform(name, upsert(client, [0], 0)).await;
        }
        storage.take_requests();
        // Both stay in use, so the sweep has one place.
        for _ in 0..60 {
            client.perform("busy-1", READ).await;
            client.perform("busy-2", READ).await;
            sleep(ms(1_000)).await;
        }
        let mut claimed = Vec::new();
        for request in storage.take_requests().into_iter().filter(|it| it.verb == Verb::Put) {
            let name = names.iter().find(|name| request.key == format!("heads/{name}"));
            claimed.extend(name.filter(|name| !claimed.contains(name)));
        }
        // The first few found a place free, and raced each other.
        assert!(claimed.len() > 12 && claimed[3..].is_sorted(), "claimed in the order {claimed:?}");
    });
}

#[test]
fn a_deletion_that_an_eviction_interrupts_does_not_hold_up_the_sweep() {
    let adjust = |plan: &mut Plan| (plan.nodes, plan.settings.purge_within) = (1, ms(20_000));
    tell(adjust, async |client| {
        let world = &client.fleet.world;
        succeed(client, 0, upsert(client, 0..20, 0)).await;
        // Until its receipt has expired, the namespace keeps its marker.
        sleep(client.fleet.plan.settings.idempotency_window + ms(20_000)).await;
        let marker = format!("chores/{NAME}/1-{:024x}", 1);
        world.storage.overwrite(&marker, Some(Default::default()));
        await_request(client, Verb::List, "namespaces/tenant/").await;
        // The deletion takes the head's lock while the sweep is listing.
        let evict = async {
            await_request(client, Verb::Put, "chores/").await;
            let _deaf = world.cut(Place::Bucket, Place::Process(0));
            world.evict(0);
            sleep(ms(2_000)).await;
        };
        tokio::join!(client.perform(NAME, Operation::Delete), evict);
        expect_purge(client).await;
        assert_eq!(world.storage.read(&marker), None);
    });
}

/// Deletes row 7 from a segment that is too large to be merged for any other reason.
async fn delete_from_a_large_segment(client: &Client) {
    succeed(client, 0, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
    client.await_index(NAME).await;
    succeed(client, 0, remove(7)).await;
    client.await_index(NAME).await;
}

async fn purge(client: &Client, method: &str, body: Value) -> Value {
    client.manage(method, format!("/v1/namespaces/{NAME}/purge"), body).await
}

fn release_soon(plan: &mut Plan) {
    (plan.settings.purge_within, plan.settings.idle_release) = (ms(1_200_000), ms(5_000));
}

#[test]
fn a_released_namespace_costs_no_request_until_its_purge_is_due() {
    let adjust = |plan: &mut Plan| {
        release_soon(plan);
        // Receipts that outlast the release would need a visit of their own.
        plan.settings.idempotency_window = ms(2_000);
    };
    tell(adjust, async |client| {
        let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
        delete_from_a_large_segment(client).await;
        let deadline = fleet.world.now() + purge_deadline(&fleet.plan.settings);
        sleep(ms(30_000)).await;
        assert_eq!((fleet.holders(NAME).len(), traces(client).len()), (0, 1));
        // Its former owner would otherwise check what it has cached.
        fleet.replace_all().await;
        // A node that starts reads the heads of its namespaces.
        sleep(ms(60_000)).await;
        storage.take_requests();
        sleep(ms(440_000)).await;
        // A hedged PUT leaves a marker, which costs two visits. Nothing else may be asked for.
        let is_marker = |key: &String| key.starts_with("chores/") && !key.contains(".due-");
        let is_watched = storage.objects.contents().keys().any(is_marker);
        let mut requests = storage.take_requests();
        requests.retain(|it| it.key.contains(NAME));
        assert!(is_watched || requests.is_empty());
        assert_eq!(traces(client).len(), 1);
        sleep(deadline - fleet.world.now()).await;
        assert_eq!(traces(client), [""; 0]);
    });
}

#[test]
fn stops_crashes_and_releases_neither_hasten_a_purge_nor_put_it_off() {
    tell(release_soon, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        delete_from_a_large_segment(client).await;
        sleep(ms(5_000)).await;
        let (deleted, segment) = (world.now(), traces(client));
        for round in 0.. {
            if traces(client) != segment {
                break;
            }
            // The wait is half of the time, and then one round.
            assert!(world.now() - deleted < ms(660_000), "the purge was put off");
            client.perform(NAME, READ).await;
            // Unlike a single query, this needs an owner.
            client.perform(NAME, Operation::Read(Query::Size)).await;
            let owner = fleet.holders(NAME)[0];
            match round % 3 {
                0 => fleet.kill(owner),
                1 => fleet.stop(owner).await,
                _ => {}
            }
            fleet.start(owner);
            fleet.settle().await;
            sleep(ms(20_000)).await;
        }
        assert!(world.now() - deleted > ms(590_000), "the segment was rewritten early");
        expect_purge(client).await;
    });
}

#[test]
fn a_clock_that_is_years_ahead_does_not_put_the_purge_off() {
    tell(
        |plan| (plan.settings.purge_within, plan.settings.idle_release) = (ms(240_000), ms(5_000)),
        async |client| {
            let fleet = &client.fleet;
            (0..3).for_each(|node| fleet.computer(node).unwrap().set_wall_error(1 << 36));
            delete_from_a_large_segment(client).await;
            sleep(ms(30_000)).await;
            assert_eq!((fleet.holders(NAME).len(), traces(client).len()), (0, 1));
            (0..3).for_each(|node| fleet.computer(node).unwrap().set_wall_error(0));
            expect_purge(client).await;
        },
    );
}

#[test]
fn a_namespace_can_be_given_an_hour_where_the_default_is_a_day() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.settings.idle_release = ms(5_000);
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        delete_from_a_large_segment(client).await;
        sleep(HOUR * 2).await;
        assert_eq!(traces(client).len(), 1);
        let status = purge(client, "GET", Value::Null).await;
        assert!(status["within_seconds"] == 86_400 && status["deadline"].is_string(), "{status}");

        // That applies to the rows that are waiting, and to later ones.
        purge(client, "PATCH", json!({"within_seconds": 3_600})).await;
        sleep(ms(60_000)).await;
        assert_eq!(traces(client), [""; 0]);
        succeed(client, 0, upsert(client, [7, BALLAST_ID], 0)).await;
        client.await_index(NAME).await;
        sleep(ms(60_000)).await;
        succeed(client, 0, remove(7)).await;
        sleep(HOUR / 4).await;
        assert_eq!((client.fleet.holders(NAME).len(), traces(client).len()), (0, 1));
        sleep(HOUR * 3 / 4).await;
        assert_eq!(traces(client), [""; 0]);
        client.check();
    });
    told.unwrap();
}

/// Asks for a purge, and overwrites other rows until it is said to be done. The owner dies after `dies_after`.
async fn purge_now(client: &Client, dies_after: Option<Duration>) {
    let (fleet, began) = (&client.fleet, client.fleet.world.now());
    assert_eq!(purge(client, "POST", Value::Null).await["is_purging"], true);
    if let Some(time) = dies_after {
        sleep(time).await;
        let owner = fleet.holders(NAME)[0];
        fleet.kill(owner);
        fleet.start(owner);
        fleet.settle().await;
    }
    while purge(client, "GET", Value::Null).await["is_purging"] == true {
        assert!(fleet.world.now() - began < ms(120_000), "the purge never ended");
        client.perform(NAME, upsert(client, [8 + client.unique() % 12], 0)).await;
    }
    assert_eq!(traces(client), [""; 0], "the purge was said to be done");
}

#[test]
fn a_purge_that_was_asked_for_is_done_only_once_the_row_has_left_the_bucket() {
    for dies_after in [None, Some(ms(0)), Some(ms(3_000)), Some(ms(6_000))] {
        tell(
            |plan| plan.settings.grace = ms(5_000),
            async |client| {
                succeed(client, 0, upsert(client, (0..20).chain([BALLAST_ID]), 0)).await;
                client.await_index(NAME).await;
                // One version of the row is in a segment, and one in the log.
                succeed(client, 0, upsert(client, [7], 1)).await;
                succeed(client, 0, remove(7)).await;
                purge_now(client, dies_after).await;
            },
        );
    }
}

#[test]
fn a_purge_that_was_asked_for_waits_for_a_merge_that_began_before_the_deletion() {
    tell(
        |plan| plan.indexers = 2,
        async |client| {
            let world = &client.fleet.world;
            for (ids, ballast) in [(0..8, BALLAST_ID), (100..140, BALLAST_ID + 1)] {
                succeed(client, 0, upsert(client, ids.chain([ballast]), 0)).await;
                client.await_index(NAME).await;
            }
            // The merge's indexer is held up, and under some seeds the other folds the deletion.
            sleep(ms(1_000)).await;
            let merger = await_request(client, Verb::Get, "tenant/segments/").await.from;
            assert!(merger >= INDEXER);
            let slow = world.hold_uploads(merger);
            succeed(client, 0, remove(7)).await;
            // Any longer, and the upload would time out and the merge start again.
            let heal = async { (sleep(ms(4_000)).await, drop(slow)) };
            tokio::join!(purge_now(client, None), heal);
        },
    );
}

#[test]
fn all_are_purged_in_the_end_however_many_namespaces_a_lost_node_leaves() {
    let adjust = |plan: &mut Plan| (plan.nodes, plan.settings.purge_within) = (1, ms(20_000));
    tell(adjust, async |client| {
        // With no indexer, every one of them is left with work to do.
        client.fleet.kill(client.fleet.plan.nodes);
        inherit_on_a_full_node(client, 400).await;
        sleep(purge_deadline(&client.fleet.plan.settings)).await;
        sleep(ms(200_000)).await;
        assert_eq!(traces(client), [""; 0], "it was never purged");
    });
}

#[test]
fn a_row_is_purged_though_it_falls_due_long_after_the_last_receipt_has_expired() {
    tell(
        |plan| plan.settings.purge_within = HOUR,
        async |client| {
            let ids = (0..20).chain(BALLAST_ID..BALLAST_ID + 28);
            client.perform(NAME, upsert(client, ids, 0)).await;
            client.await_index(NAME).await;
            client.perform(NAME, remove(7)).await;
            sleep(HOUR / 3).await;
            let mut keys = client.fleet.world.storage.plain_contents().into_keys();
            assert_eq!(keys.find(|key| key.contains("/receipts/")), None);
            assert!(client.fleet.holders(NAME).is_empty(), "it is not released");
            assert!(!traces(client).is_empty(), "it is purged already");
            sleep(purge_deadline(&client.fleet.plan.settings) - HOUR / 3).await;
            assert_eq!(traces(client), [""; 0], "these outlasted the deadline");
        },
    );
}

#[test]
#[should_panic(expected = "known bug purges_take_longer")]
fn the_deadline_holds_however_many_namespaces_a_lost_node_leaves() {
    let adjust = |plan: &mut Plan| (plan.nodes, plan.settings.purge_within) = (1, ms(20_000));
    tell(adjust, async |client| {
        // With no indexer, every one of them is left with work to do.
        client.fleet.kill(client.fleet.plan.nodes);
        inherit_on_a_full_node(client, 400).await;
        sleep(purge_deadline(&client.fleet.plan.settings)).await;
        let was_late = !traces(client).is_empty();
        sleep(ms(200_000)).await;
        assert_eq!(traces(client), [""; 0], "it was never purged");
        assert!(!was_late, "known bug purges_take_longer");
    });
}
