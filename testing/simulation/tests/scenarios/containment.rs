//! A namespace that kills whoever reads its log is set aside, as is a job that kills its indexers.
//! Long faults of other kinds set nothing aside.

use super::*;

const MINUTE: Duration = Duration::from_secs(60);

/// Keeps asking for the namespace, and kills each node that reads its log. Counts those.
async fn kill_its_readers(client: &Client, length: Duration) -> usize {
    let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
    let (end, mut victims) = (fleet.world.now() + length, 0);
    let kill = async {
        while fleet.world.now() < end {
            sleep(ms(5)).await;
            let requests = storage.take_requests();
            let mut reads =
                requests.iter().filter(|it| it.verb == Verb::Get && it.key.contains("/log/"));
            let Some(victim) = reads.next().map(|read| read.from) else { continue };
            // Long enough for its claim to land, and too short for it to finish opening.
            sleep(ms(220)).await;
            fleet.kill(victim);
            victims += 1;
            storage.take_requests();
            fleet.start(victim);
        }
    };
    let ask = async {
        for node in (0..3).cycle() {
            client.try_once(node, NAME, READ, ms(1_000)).await;
            sleep(ms(100)).await;
        }
    };
    tokio::select! {
        biased;
        () = kill => {}
        () = ask => {}
    }
    victims
}

/// Leaves the namespace set aside, with a log that is not indexed.
async fn poison(client: &Client) {
    let (owner, _) = create(client).await;
    poison_after(client, owner).await;
}

async fn poison_after(client: &Client, owner: usize) {
    client.fleet.kill(owner);
    client.fleet.start(owner);
    client.fleet.world.storage.take_requests();
    kill_its_readers(client, ms(330_000)).await;
    client.fleet.settle().await;
    for node in 0..3 {
        assert_eq!(client.try_once(node, NAME, READ, CALM_PATIENCE).await, Attempt::Refused(503));
    }
}

fn without_indexers(plan: &mut Plan) {
    plan.indexers = 0;
    plan.weather = Weather::fair(150..=200);
}

#[test]
fn a_namespace_that_nodes_keep_dying_in_is_set_aside_and_later_comes_back_whole() {
    tell(without_indexers, async |client| {
        poison(client).await;
        client.perform("neighbour", upsert(client, 0..3, 0)).await;
        sleep(ms(2_000_000)).await;
        succeed(client, 0, READ).await;
        // The count was cleared, so one more crash is only that.
        client.fleet.replace_all().await;
        succeed(client, 0, READ).await;
    });
}

#[test]
fn a_namespace_that_is_set_aside_can_be_deleted_and_its_name_used_again() {
    tell(without_indexers, async |client| {
        poison(client).await;
        succeed(client, 0, Operation::Delete).await;
        succeed(client, 1, upsert(client, 0..3, 1)).await;
    });
}

/// Tiny memory stands in for the directories of gigabytes that earlier builds could write.
#[test]
fn a_namespace_whose_directories_do_not_fit_is_set_aside_and_can_be_deleted() {
    tell(
        |plan| plan.settings.request_memory_bytes = 100,
        async |client| {
            create(client).await;
            client.await_index(NAME).await;
            client.fleet.replace_all().await;
            sleep(ms(10_000)).await;
            let read = client.try_once(0, NAME, READ, CALM_PATIENCE).await;
            assert_eq!(read, Attempt::Refused(503));
            succeed(client, 0, Operation::Delete).await;
            succeed(client, 1, upsert(client, 0..3, 1)).await;
        },
    );
}

#[test]
fn a_namespace_that_is_deadly_from_its_first_write_is_set_aside_and_can_be_deleted() {
    tell(without_indexers, async |client| {
        let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
        let has_entry = || storage.objects.contents().keys().any(|it| it.contains("tenant/log/"));
        // The owner dies between its first entry and the head that says that the namespace exists.
        let kill = async {
            while !has_entry() {
                sleep(ms(1)).await;
            }
            let owner = fleet.holders(NAME)[0];
            fleet.kill(owner);
            owner
        };
        let write = client.try_once(0, NAME, upsert(client, 0..20, 0), ms(1_200));
        let (_, owner) = tokio::join!(write, kill);
        let head = storage.read(&format!("heads/{NAME}")).unwrap();
        assert!(!freshet_storage::head::HeadSummary::decode(&head).unwrap().exists);
        poison_after(client, owner).await;
        succeed(client, 0, Operation::Delete).await;
        succeed(client, 1, upsert(client, 0..3, 1)).await;
    });
}

#[test]
fn a_namespace_that_is_set_aside_is_tried_again_when_its_error_says() {
    tell(without_indexers, async |client| {
        poison(client).await;
        // The pause is about as long as the failures lasted, however many epochs they left.
        for _ in 0..20 {
            client.try_once(0, NAME, READ, CALM_PATIENCE).await;
            sleep(ms(30_000)).await;
        }
        succeed(client, 0, READ).await;
    });
}

#[test]
fn a_bucket_that_refuses_most_requests_for_long_sets_no_namespace_aside() {
    tell(
        |plan| plan.settings.grace = ms(30_000),
        async |client| {
            let names = Vec::from_iter((0..8).map(|number| format!("tenant-{number}")));
            for name in &names {
                client.perform(name, upsert(client, 0..3, 0)).await;
            }
            let (world, fair) = (&client.fleet.world, Weather::fair(100..=200));
            world.storage.set_weather(Weather { unavailable: 0.8, ..fair.clone() });
            let end = world.now() + 20 * MINUTE;
            // A request that is dropped halfway is not recorded, though it may take effect.
            let keep_busy = async |name: &String| {
                while world.now() < end {
                    let operation =
                        if world.dice.chance(0.2) { upsert(client, [1], 0) } else { READ };
                    client.try_once(world.dice.pick(&[0, 1, 2]), name, operation, ms(5_000)).await;
                    world.storage.take_requests();
                    sleep(ms(1_000)).await;
                }
            };
            let recover = async {
                sleep(20 * MINUTE).await;
                world.storage.set_weather(fair);
                sleep(ms(30_000)).await;
            };
            tokio::join!(join_all(names.iter().map(keep_busy)), recover);
            for name in &names {
                let attempt = client.try_once(0, name, READ, CALM_PATIENCE).await;
                assert!(matches!(attempt, Attempt::Answered(_)), "{name}: {attempt:?}");
            }
        },
    );
}

/// The nodes die whether or not they are opening the namespace, and the bucket is too slow for any to finish.
#[test]
fn a_namespace_is_served_a_minute_after_nodes_have_long_kept_dying_of_something_else() {
    tell(without_indexers, async |client| {
        let (fleet, world) = (&client.fleet, &client.fleet.world);
        create(client).await;
        let reads = [0, 1, 2].map(|node| world.hold_log_reads(node));
        let end = world.now() + 6 * MINUTE;
        while world.now() < end {
            fleet.replace_all().await;
            client.try_once(0, NAME, READ, ms(3_000)).await;
        }
        drop(reads);
        sleep(MINUTE).await;
        client.perform("neighbour", upsert(client, 0..3, 0)).await;
        let attempt = client.try_once(0, NAME, READ, CALM_PATIENCE).await;
        assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
    });
}

fn with_quick_bucket(plan: &mut Plan) {
    plan.weather = Weather::fair(1..=5);
}

/// For ten minutes, kills each node soon after it has begun to open the namespace. Then lets go of what is
/// `held`, and reads a minute later.
async fn is_served_after_its_owners_kept_dying(client: &Client, held: impl Sized) -> bool {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    let attempts = || {
        let head = world.storage.read(&format!("heads/{NAME}")).unwrap();
        freshet_storage::head::Head::decode(&head).unwrap().failed_opens
    };
    let kill_owner_soon = async || {
        let owners = fleet.holders(NAME);
        sleep(ms(10_000)).await;
        for owner in owners {
            fleet.kill(owner);
            fleet.start(owner);
        }
    };
    let end = world.now() + 10 * MINUTE;
    kill_owner_soon().await;
    while world.now() < end {
        let before = attempts();
        while attempts() == before {
            assert!(world.now() < end + 10 * MINUTE, "it is never tried again: {before:?}");
            sleep(ms(5_000)).await;
            client.try_once(0, NAME, READ, ms(1_000)).await;
        }
        kill_owner_soon().await;
    }
    // Another claim, so that a swap which the dead node had sent can no longer land.
    sleep(ms(5_000)).await;
    client.try_once(0, NAME, READ, ms(1_000)).await;
    drop(held);
    sleep(MINUTE).await;
    matches!(client.try_once(0, NAME, READ, CALM_PATIENCE).await, Attempt::Answered(_))
}

#[test]
fn owners_that_load_a_namespace_but_cannot_swap_its_head_do_not_set_it_aside() {
    tell(with_quick_bucket, async |client| {
        create(client).await;
        let (world, head) = (&client.fleet.world, format!("heads/{NAME}"));
        let swaps = [0, 1, 2].map(|node| world.hold_swaps(node, &head));
        assert!(is_served_after_its_owners_kept_dying(client, swaps).await);
    });
}

#[test]
#[should_panic(expected = "known bug killed_openers_prolong_pause")]
fn a_namespace_is_served_a_minute_after_only_those_who_were_loading_it_kept_being_killed() {
    tell(with_quick_bucket, async |client| {
        create(client).await;
        client.await_index(NAME).await;
        let reads = [0, 1, 2].map(|node| client.fleet.world.hold_downloads(node));
        let is_served = is_served_after_its_owners_kept_dying(client, reads).await;
        assert!(is_served, "known bug killed_openers_prolong_pause");
    });
}

#[test]
fn indexing_resumes_soon_after_an_indexer_has_long_kept_losing_the_bucket() {
    tell(
        |_| {},
        async |client| {
            let (world, _) = (&client.fleet.world, create(client).await);
            let uploads = world.hold_uploads(INDEXER);
            let end = world.now() + 15 * MINUTE;
            while world.now() < end {
                succeed(client, 0, upsert(client, [2], 0)).await;
                sleep(world.dice.millis(3_000..=10_000)).await;
                let _cut = world.sever(Place::Process(INDEXER), Place::Bucket);
                sleep(ms(3_000)).await;
            }
            drop(uploads);
            client.await_index(NAME).await;
        },
    );
}

#[test]
fn indexing_resumes_soon_after_indexers_have_long_kept_dying_of_something_else() {
    tell(
        |_| {},
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let uploads = world.hold_uploads(INDEXER);
            create(client).await;
            let end = world.now() + 10 * MINUTE;
            while world.now() < end {
                client.perform(NAME, READ).await;
                sleep(world.dice.millis(2_000..=20_000)).await;
                fleet.kill(INDEXER);
                fleet.start(INDEXER);
            }
            drop(uploads);
            client.await_index(NAME).await;
        },
    );
}

/// Kills the indexer whenever it reads the log of a namespace whose name ends in `NAME`, and counts that.
async fn let_jobs_kill(client: &Client, length: Duration) -> usize {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    let (end, mut deaths) = (world.now() + length, 0);
    while world.now() < end {
        sleep(ms(50)).await;
        let mut requests = world.storage.take_requests().into_iter();
        if requests.any(|it| it.from == INDEXER && it.key.contains("tenant/log/")) {
            deaths += 1;
            fleet.kill(INDEXER);
            fleet.start(INDEXER);
        }
    }
    deaths
}

#[test]
fn a_job_that_kills_each_indexer_is_tried_ever_more_seldom() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let deaths = let_jobs_kill(client, 10 * MINUTE).await;
            assert!((5..=13).contains(&deaths), "{deaths} indexers died");
        },
    );
}

#[test]
fn several_jobs_that_kill_each_indexer_are_tried_ever_more_seldom_and_others_are_done() {
    tell(
        |_| {},
        async |client| {
            let write = async {
                for name in [NAME, "second-tenant", "third-tenant"] {
                    client.perform(name, upsert(client, 0..3, 0)).await;
                    sleep(ms(7_000)).await;
                }
                client.perform("neighbour", upsert(client, 0..3, 0)).await;
                sleep(MINUTE).await;
                client.await_index("neighbour").await;
            };
            let (first, ()) = tokio::join!(let_jobs_kill(client, 5 * MINUTE), write);
            let later = let_jobs_kill(client, 5 * MINUTE).await;
            assert!((5..=33).contains(&first) && later <= 6, "{first} died, and then {later}");
        },
    );
}

/// Each indexer has room for one fold. All of this happens before the held upload times out, and frees that room.
#[test]
fn an_indexer_that_is_stuck_in_one_job_holds_up_no_other_while_another_is_free() {
    tell(
        |plan| (plan.indexers, plan.indexer_memory_bytes) = (2, 8 << 20),
        async |client| {
            let _stall = client.fleet.world.hold_segments(INDEXER);
            let (names, storage) = (["first", "second", "third"], &client.fleet.world.storage);
            for name in names {
                client.perform(name, upsert(client, 0..3, 0)).await;
                sleep(ms(900)).await;
            }
            sleep(ms(2_900)).await;
            let unindexed = names.iter().filter(|it| storage.named_segments(it).is_empty()).count();
            assert!(unindexed <= 1, "{unindexed}");
        },
    );
}

#[test]
#[should_panic(expected = "known bug deadly_namespace")]
fn a_namespace_that_kills_whoever_opens_it_does_not_kill_every_node() {
    tell(without_indexers, async |client| {
        let (owner, _) = create(client).await;
        client.fleet.kill(owner);
        client.fleet.start(owner);
        client.fleet.world.storage.take_requests();
        let deaths = kill_its_readers(client, 2 * MINUTE).await;
        assert!(deaths < client.fleet.plan.nodes, "known bug deadly_namespace: {deaths} deaths");
    });
}
