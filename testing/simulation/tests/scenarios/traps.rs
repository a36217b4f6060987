//! Races that are known from other systems, one at a time. See `testing/traps.md`.

use super::*;

#[test]
fn a_deposed_owners_entry_is_not_acknowledged_after_collection() {
    tell(
        |_| {},
        async |client| {
            let (world, (owner, other)) = (&client.fleet.world, create(client).await);
            let cut = world.sever(Place::Process(owner), Place::Bucket);
            let stalled = client.try_once(owner, NAME, upsert(client, [50], 0), CALM_PATIENCE);
            let succession = async {
                world
                    .wait_for(ms(5_000), || world.storage.roster().unwrap().members.len() == 3)
                    .await;
                sleep(ms(500)).await;
                succeed(client, other, upsert(client, [51], 0)).await;
                sleep(ms(10_000)).await;
                let keys = world.storage.objects.contents().into_keys();
                assert_eq!(
                    keys.filter(|key| key.contains("/log/")).count(),
                    2,
                    "only the two keys of the seal are left"
                );
                drop(cut);
            };
            assert_eq!(tokio::join!(stalled, succession).0, Attempt::Unknown);
        },
    );
}

#[test]
fn an_indexer_that_stalls_across_a_collection_changes_nothing() {
    tell(
        |plan| plan.indexers = 2,
        async |client| {
            let world = &client.fleet.world;
            create(client).await;
            // Both are made to stall in turn, since either may be given the job.
            for indexer in [INDEXER, INDEXER + 1] {
                client.perform(NAME, upsert(client, 0..20, 1)).await;
                sleep(ms(2_000) + world.dice.span(ms(400))).await;
                let pause = client.fleet.computer(indexer).unwrap().pause();
                client.perform(NAME, remove(indexer as u64)).await;
                client.await_index(NAME).await;
                sleep(ms(10_000)).await;
                drop(pause);
                client.fleet.settle().await;
                client.perform(NAME, READ).await;
            }
        },
    );
}

#[test]
fn lost_replies_late_landings_and_conflicts_commit_once_and_fence_nobody() {
    let fair = || Weather::fair(100..=200);
    let weathers = [
        Weather { lost_reply: 0.5, ..fair() },
        Weather { late_landing: 0.5, ..fair() },
        Weather { conflict: 0.5, ..fair() },
    ];
    for weather in weathers {
        tell(
            |_| {},
            async |client| {
                let (owner, other) = create(client).await;
                let epoch = || client.fleet.node(owner).unwrap().namespaces().status()[0].epoch;
                let first_epoch = epoch();
                client.fleet.world.storage.set_weather(weather.clone());
                for id in 0..30 {
                    succeed(client, other, upsert(client, [id], 1)).await;
                    succeed(client, other, remove(id)).await;
                }
                client.await_index(NAME).await;
                assert_eq!(epoch(), first_epoch);
            },
        );
    }
}

#[test]
fn a_deposed_owner_never_answers_from_old_state_nor_its_successor_early() {
    for sponsors in [0, 3] {
        let adjust = |plan: &mut Plan| {
            (plan.sponsors, plan.weather, plan.clock_rates) =
                (sponsors, Weather::fair(1..=5), vec![0.9, 1.1]);
        };
        tell(adjust, async |client| {
            let (world, (owner, other)) = (&client.fleet.world, create(client).await);
            let _cuts =
                [Place::Bucket, Place::Processes].map(|to| world.sever(Place::Process(owner), to));
            world.evict(owner);
            let read = async |number: u64| {
                sleep(ms(number * 10)).await;
                client.try_once(number as usize % 3, NAME, READ, ms(3_000)).await
            };
            let write = async {
                sleep(ms(250)).await;
                succeed(client, other, remove(0)).await;
            };
            tokio::join!(join_all((0..300).map(read)), write);
        });
    }
}

#[test]
fn superseded_rows_stay_hidden_on_either_side_of_every_fold_and_merge() {
    tell(
        |_| {},
        async |client| {
            let dice = &client.fleet.world.dice;
            create(client).await;
            for round in 0..30 {
                let id = dice.within(0..=5);
                let change =
                    if dice.chance(0.5) { remove(id) } else { upsert(client, [id], round % 2) };
                client.perform(NAME, change).await;
                // Around the moment at which a fold starts, while it runs, and after it.
                sleep(dice.pick(&[ms(0), ms(1_900), ms(2_200), ms(6_000)])).await;
                for (below, is_exact) in [(None, false), (Some(1), false), (Some(1), true)] {
                    let query = Query::Nearest {
                        space: Space::First,
                        to: vector(1, id),
                        limit: 3,
                        below,
                        is_exact,
                    };
                    client.perform(NAME, Operation::Read(query)).await;
                }
            }
        },
    );
}

#[test]
fn a_query_that_outlasts_its_segments_loses_no_row() {
    let adjust = |plan: &mut Plan| {
        (plan.cache_bytes, plan.has_disks, plan.settings.grace) = (1, false, ms(0));
        plan.settings.purge_within = ms(100);
    };
    tell(adjust, async |client| {
        let (owner, _) = create(client).await;
        client.fleet.world.storage.set_weather(Weather { slow: 0.1, ..Weather::fair(1..=50) });
        let read = async |number: u64| {
            sleep(ms(number * 50)).await;
            client.try_once(owner, NAME, READ, CALM_PATIENCE).await
        };
        let rewrite = async {
            for id in 0..8 {
                client.perform(NAME, upsert(client, [id], 1)).await;
                client.await_index(NAME).await;
            }
        };
        tokio::join!(join_all((0..600).map(read)), rewrite);
    });
}

#[test]
fn a_namespace_made_again_shows_nothing_from_warm_caches() {
    tell(
        |_| {},
        async |client| {
            for _ in 0..3 {
                create(client).await;
                client.await_index(NAME).await;
                client.perform(NAME, READ).await;
                client.perform(NAME, Operation::Delete).await;
                assert_eq!(client.perform(NAME, READ).await, Answer::Absent);
            }
        },
    );
}

#[test]
fn a_crash_at_any_moment_leaves_batches_whole() {
    tell(
        |_| {},
        async |client| {
            for delay in (0..400).step_by(40) {
                let (owner, other) = create(client).await;
                let write =
                    |ids| client.try_once(other, NAME, upsert(client, ids, 1), CALM_PATIENCE);
                let crash = async {
                    sleep(ms(delay)).await;
                    client.fleet.kill(owner);
                };
                tokio::join!(write(0..15), write(5..20), crash);
                client.perform(NAME, READ).await;
                client.fleet.start(owner);
                client.fleet.settle().await;
                sleep(ms(3_000)).await;
            }
        },
    );
}

#[test]
fn writers_at_the_backlog_limit_are_refused_at_once_before_and_after_a_takeover() {
    write_at_the_backlog_limit_through_a_takeover(|_| {});
}

#[test]
fn without_sponsors_writers_at_the_backlog_limit_are_refused_at_once_too() {
    write_at_the_backlog_limit_through_a_takeover(|plan| plan.sponsors = 0);
}

fn write_at_the_backlog_limit_through_a_takeover(setting: fn(&mut Plan)) {
    let adjust = |plan: &mut Plan| {
        (plan.indexers, plan.settings.backlog_limit_bytes) = (0, 16 << 10);
        setting(plan);
    };
    tell(adjust, async |client| {
        let (owner, other) = create(client).await;
        let write = |node| client.try_once(node, NAME, upsert(client, 0..20, 1), ms(5_000));
        let mut accepted = 0;
        while write(other).await != Attempt::Refused(429) {
            accepted += 1;
            assert!(accepted < 100);
        }
        let latest_me = || client.fleet.cluster(owner).unwrap().view().latest_me;
        let evicted = latest_me();
        client.fleet.world.evict(owner);
        for _ in 0..30 {
            // An eviction may be the only sign that a node has held a write for too long.
            let may_have_frozen = latest_me() == evicted;
            let mut attempts = join_all((0..3).map(write)).await;
            if may_have_frozen && attempts[owner] == Attempt::Refused(503) {
                attempts.remove(owner);
            }
            assert!(attempts.iter().all(|it| *it == Attempt::Refused(429)), "{attempts:?}");
            sleep(ms(100)).await;
        }
    });
}

#[test]
fn warm_queries_and_idle_namespaces_ask_the_bucket_for_nothing_and_only_a_claim_lists() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            storage.take_requests();
            create(client).await;
            client.await_index(NAME).await;
            client.perform(NAME, READ).await;
            let listings = storage.take_requests().into_iter().filter(|it| it.verb == Verb::List);
            assert_eq!(listings.count(), 1, "only the claim lists");
            sleep(ms(10_000)).await;
            storage.take_requests();
            for _ in 0..50 {
                client.perform(NAME, READ).await;
            }
            sleep(ms(60_000)).await;
            assert!(storage.take_requests().iter().all(|request| request.is_for_membership()));
        },
    );
}
